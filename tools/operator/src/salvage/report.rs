//! What a salvage shows before it asks.

use pawl_core::{NodeId, Report, ShardId, Standing};
use pawl_operator_core::{Loss, proof_of_loss};

use super::OtherHistory;
use crate::ledgers::Ledgers;
use crate::output::println;
use crate::survey::Survey;
use crate::{leases, words};

const LEFT_OUT: &str = "unreachable, LEFT OUT";

pub fn show_other_history(
    survey: &Survey,
    ledgers: &Ledgers,
    shards: &[ShardId],
    choice: Option<OtherHistory>,
) {
    let holders = |shard: ShardId| {
        let mut reports = survey.reports(shard);
        reports.retain(|(_, it)| ledgers.shards()[usize::from(shard)].is_of_another_history(it));
        Vec::from_iter(reports.into_iter().map(|(node, _)| node))
    };
    let found = shards.iter().map(|&shard| (shard, holders(shard))).filter(|it| !it.1.is_empty());
    let groups = words::group(found);
    for (nodes, shards) in groups.iter().cloned() {
        let (nodes, shards) = (words::list("node", nodes), words::list("shard", shards));
        println!("  Of ANOTHER HISTORY, which a restore left behind: {shards} on {nodes}.");
    }
    if !groups.is_empty() {
        let fate = if choice == Some(OtherHistory::Keep) { "kept" } else { "erased" };
        println!("  What was written in that history will be {fate}.");
    }
}

/// Returns how many shards have one.
fn show_proven_losses(survey: &Survey, ledgers: &Ledgers, shards: &[ShardId]) -> usize {
    let proofs = Vec::from_iter(shards.iter().filter_map(|&shard| {
        let ledger = &ledgers.shards()[usize::from(shard)];
        let proof = match proof_of_loss(ledger, survey.membership(shard), &survey.copies(shard))? {
            Loss::NoDiskMatchesStop => format!(
                "no copy matches {}.\n\
                 Expect to lose acknowledged writes. One disk from that stop would let `{}` lose nothing,\n\
                 but after a salvage such a disk is overwritten when its node starts.",
                words::planned_stop(ledger.stopped_at()),
                words::command("resume", &survey.roster.dir)
            ),
            Loss::TooFewIntact(nodes) => format!(
                "the copies on {} are blank, damaged,\n\
                 or older than an epoch that they opened. Expect to lose acknowledged writes.",
                words::list("node", nodes)
            ),
        };
        Some((shard, proof))
    }));
    for (proof, shards) in words::group(proofs.iter().cloned()) {
        println!("That is KNOWN TO BE FALSE for {}: {proof}", words::list("shard", shards));
    }
    if !proofs.is_empty() {
        println!("To salvage all the same takes --accept-loss.");
    }
    proofs.len()
}

pub fn show_copies(survey: &Survey, shards: &[ShardId]) {
    println!("Found:");
    for &shard in shards {
        let describe = |members: &[NodeId], holdings: fn(Option<&Report>) -> String| {
            let copies = members.iter().map(|&node| (node, holdings(survey.report(node, shard))));
            let copies = words::group(copies)
                .into_iter()
                .map(|(holdings, nodes)| format!("{}: {holdings}", words::list("node", nodes)));
            copies.collect::<Vec<_>>().join("; ")
        };
        let membership = survey.membership(shard);
        let (replicas, notaries): (Vec<_>, Vec<_>) =
            membership.members().iter().partition(|&&node| membership.is_replica(node));
        println!("  shard {shard:<4} {}", describe(&replicas, replica_holdings));
        let foreign = survey.foreign_disks(shard);
        if !foreign.is_empty() {
            println!(
                "    LEFT OUT: the files that the keys of {} do not open.",
                words::list("node", foreign)
            );
        }
        if !notaries.is_empty() {
            println!("    notaries {}", describe(&notaries, notary_holdings));
        }
        if membership.moving().is_some() {
            let counted = words::list("node", membership.replicas().iter().copied());
            println!("    It is moving, and what is assumed below is assumed of {counted}.");
        }
    }
}

pub fn show_assumptions(survey: &Survey, ledgers: &Ledgers, shards: &[ShardId]) {
    println!("\nSalvage keeps the newest record of each register that is on any of these copies.");
    let quorums = shards.iter().map(|&shard| (shard, words::read_quorum(survey.membership(shard))));
    for (quorum, shards) in words::group(quorums) {
        println!(
            "It ASSUMES, for {}, that at least {quorum} have true disks:\n\
             disks that are neither rolled back, damaged nor left out.",
            words::list("shard", shards)
        );
    }
    if show_proven_losses(survey, ledgers, shards) < shards.len() {
        println!(
            "That cannot be checked, even where the copies agree. If it is false, acknowledged writes\n\
         are lost for good, and retired values are served again."
        );
    }
    if shards.iter().any(|&shard| ledgers.shards()[usize::from(shard)].is_clone_safe()) {
        println!("It also ASSUMES that no other copy of any of these nodes is running.");
    }
    if !survey.is_quorate() {
        println!("Too few voters stayed up, so it also ASSUMES {}.", leases::ASSUMPTION);
    } else if survey.electorate().is_some() {
        // A resume may have begun a generation among second copies.
        println!("It also ASSUMES {}.", leases::ASSUMPTION);
    }
    let has_notary_that_remembers = |&shard: &ShardId| {
        let mut notaries = survey.membership(shard).notaries().iter();
        notaries.any(|&node| survey.report(node, shard).is_some_and(remembers))
    };
    let guarded: Vec<_> = shards.iter().copied().filter(has_notary_that_remembers).collect();
    if !guarded.is_empty() {
        println!(
            "A notary still remembers {}. A write that it took part in is kept, even if it is\n\
             on no disk. One notary may have missed some writes.",
            words::list("shard", guarded)
        );
    }
    let is_resetting = |&shard: &ShardId| ledgers.shards()[usize::from(shard)].is_resetting();
    let resetting: Vec<_> = shards.iter().copied().filter(is_resetting).collect();
    if !resetting.is_empty() {
        println!(
            "A reset or an erasure that was cut short will take effect in {}.",
            words::list("shard", resetting)
        );
    }
}

fn replica_holdings(report: Option<&Report>) -> String {
    let Some(Report { usage, highest_epoch, digest, standing, lost, disk_epoch, .. }) = report
    else {
        return LEFT_OUT.to_owned();
    };
    if *standing == Standing::Loading {
        return "has not read its disk, LEFT OUT".to_owned();
    }
    let source = match (standing.serving_epoch(), disk_epoch) {
        (Some(_), _) => ", never restarted",
        (None, 0) if usage.registers > 0 => ", MAY BE INCOMPLETE",
        (None, _) => "",
    };
    let lost = if *lost > 0 { format!(" ({lost} lost)") } else { String::new() };
    let (registers, digest) = (words::registers(usage.registers), *digest as u32);
    format!("{registers}{lost}, epoch {highest_epoch}, digest {digest:08x}{source}")
}

fn notary_holdings(report: Option<&Report>) -> String {
    match report {
        None => LEFT_OUT.to_owned(),
        Some(report) if remembers(report) => {
            format!("remembers {}", words::registers(report.usage.registers))
        }
        Some(_) => "nothing to rely on".to_owned(),
    }
}

fn remembers(report: &Report) -> bool {
    matches!(report.standing, Standing::Serving { .. } | Standing::Fenced { intact: Some(_), .. })
}
