//! What a salvage shows before it asks.
//!
//! It has a line for each kind of finding, and not for each shard, so that a warning is never scrolled away.

use std::collections::{BTreeMap, BTreeSet};

use pawl_core::{NodeId, QuorumRule, Report, ShardId, Standing};
use pawl_operator_core::{Loss, Notes, proof_of_loss};

use super::OtherHistory;
use super::missing::{self, Gap};
use crate::ledgers::Ledgers;
use crate::output::println;
use crate::survey::Survey;
use crate::{cells, words};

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
    let found = Vec::from_iter(
        shards.iter().flat_map(|&it| holders(it).into_iter().map(move |node| (node, it))),
    );
    if !found.is_empty() {
        let (nodes, shards) = name_both(&found);
        println!("  Of ANOTHER HISTORY, which a restore left behind: {shards} on {nodes}.");
        let fate = if choice == Some(OtherHistory::Keep) { "kept" } else { "erased" };
        println!("  What was written in that history will be {fate}.");
    }
}

/// Returns how many shards have one.
fn show_proven_losses(
    survey: &Survey,
    ledgers: &Ledgers,
    notes: &Notes,
    shards: &[ShardId],
) -> usize {
    let (mut stopped, mut too_few, mut moved) = (Vec::new(), Vec::new(), Vec::new());
    for &shard in shards {
        let ledger = &ledgers.shards()[usize::from(shard)];
        match proof_of_loss(ledger, notes, survey.membership(shard), &survey.copies(shard)) {
            Some(Loss::NoDiskMatchesStop) => {
                stopped.push((shard, words::planned_stop(ledger.stopped_at())))
            }
            Some(Loss::TooFewIntact(nodes)) => too_few.push((shard, nodes)),
            Some(Loss::FromBeforeMove) => moved.push(shard),
            None => {}
        }
    }
    let count = stopped.len() + too_few.len() + moved.len();
    for (stop, shards) in words::group(stopped) {
        println!(
            "That is KNOWN TO BE FALSE for {}: no copy matches {stop}.\n\
             Expect to lose acknowledged writes. One disk from that stop would let `{}` lose nothing,\n\
             but after a salvage such a disk is overwritten when its node starts.",
            words::some("shard", shards),
            words::command("resume", &survey.roster.dir)
        );
    }
    if !too_few.is_empty() {
        let noted = if notes.is_empty() { "" } else { "behind the keeper's notes, " };
        println!(
            "That is KNOWN TO BE FALSE for {}: the copies on {} are blank, damaged,\n\
             {noted}or older than an epoch that they opened. Expect to lose acknowledged writes.",
            words::some("shard", too_few.iter().map(|it| it.0)),
            words::some("node", too_few.iter().flat_map(|it| it.1.clone()))
        );
    }
    if !moved.is_empty() {
        println!(
            "That is NOT ENOUGH for {}: the keeper's notes show a move that neither this folder nor\n\
             any node in sight has. Expect to lose acknowledged writes, unless you start the nodes on later disks.",
            words::some("shard", moved)
        );
    }
    if count > 0 {
        println!("To salvage all the same takes --accept-loss.");
    }
    count
}

pub fn show_copies(survey: &Survey, shards: &[ShardId]) {
    println!("Found:");
    match shards {
        &[shard] => show_each_copy(survey, shard),
        _ => show_summary(survey, shards),
    }
    let missing = missing::find(survey, shards);
    if !missing.is_empty() {
        println!(
            "  What is left out of {} may be intact, so --yes would not salvage {}.",
            words::some("node", missing.values().flatten().copied()),
            words::some("shard", missing.into_keys())
        );
    }
}

fn show_summary(survey: &Survey, shards: &[ShardId]) {
    let mut marked = BTreeMap::<_, Vec<(NodeId, ShardId)>>::new();
    let agreement = Vec::from_iter(shards.iter().map(|&shard| {
        let membership = survey.membership(shard);
        for &node in membership.members() {
            for mark in marks(survey, node, shard) {
                marked.entry(mark).or_default().push((node, shard));
            }
        }
        let mut copies = survey.copies(shard);
        copies.retain(|it| membership.is_replica(it.0));
        (shard, copies.windows(2).all(|pair| pair[0].1.digest == pair[1].1.digest))
    }));
    for (agree, shards) in words::group(agreement) {
        let count = shards.iter().map(|&it| survey.shard_size(it).registers).sum();
        let verb = if agree { "agree" } else { "differ" };
        println!(
            "  {}: {}, and the copies {verb}",
            words::some("shard", shards),
            words::registers(count)
        );
    }
    for (mark, found) in marked {
        let (nodes, shards) = name_both(&found);
        println!("  {nodes}: {mark}, in {shards}");
    }
    println!(
        "  `{}` shows each copy of a shard.",
        words::command("salvage --dry-run --shard K", &survey.roster.dir)
    );
}

fn show_each_copy(survey: &Survey, shard: ShardId) {
    let membership = survey.membership(shard);
    let describe = |&node: &NodeId| {
        let holdings =
            survey.report(node, shard).and_then(|report| match membership.is_notary(node) {
                true => Some(notary_holdings(report)),
                false => replica_holdings(report),
            });
        let marks = marks(survey, node, shard).into_iter().map(str::to_owned);
        (node, Vec::from_iter(holdings.into_iter().chain(marks)).join(", "))
    };
    for (holdings, nodes) in words::group(membership.members().iter().map(describe)) {
        println!("  shard {shard}, {}: {holdings}", words::list("node", nodes));
    }
}

/// What is unusual about one member's copy.
fn marks(survey: &Survey, node: NodeId, shard: ShardId) -> Vec<&'static str> {
    let mut marks = Vec::from_iter(Gap::of(survey, node, shard).map(Gap::mark));
    let mut disks = survey.copies(shard);
    disks.retain(|it| survey.membership(shard).is_replica(it.0));
    let Some((_, own)) = disks.iter().find(|it| it.0 == node) else { return marks };
    marks.extend(match (own.standing.serving_epoch(), own.disk_epoch) {
        (Some(_), _) => Some("never restarted"),
        (None, 0) if own.usage.registers > 0 => Some("MAY BE INCOMPLETE"),
        (None, 0) if survey.foreign_disks(shard).contains(&node) => {
            Some("has files that its keys do not open, LEFT OUT")
        }
        (None, 0) => Some("blank"),
        (None, epoch) => {
            disks.iter().any(|it| it.1.disk_epoch > epoch).then_some("missed the latest epoch")
        }
    });
    marks
}

pub fn name_both(found: &[(NodeId, ShardId)]) -> (String, String) {
    let (nodes, shards) = (found.iter().map(|it| it.0), found.iter().map(|it| it.1));
    (words::some("node", nodes), words::some("shard", shards))
}

pub fn show_assumptions(survey: &Survey, ledgers: &Ledgers, notes: &Notes, shards: &[ShardId]) {
    println!("\nSalvage keeps the newest record of each register that is on any of these copies.");
    let quorums = shards.iter().map(|&shard| (shard, words::read_quorum(survey.membership(shard))));
    for (quorum, shards) in words::group(quorums) {
        println!(
            "It ASSUMES, for {}, that at least {quorum} have true disks:\n\
             disks that are neither rolled back, damaged nor left out.",
            words::some("shard", shards)
        );
    }
    show_disks_relied_on(survey, shards);
    if show_proven_losses(survey, ledgers, notes, shards) < shards.len() {
        let later = if notes.is_empty() { "" } else { " beyond the keeper's notes" };
        println!(
            "That cannot be checked{later}, even where the copies agree. If it is false, acknowledged writes\n\
         are lost for good, and retired values are served again."
        );
    }
    if !survey.is_quorate() {
        println!("Too few voters stayed up, so it also ASSUMES {}.", cells::ASSUMPTION);
    } else if survey.cells().is_some() {
        // A resume may have begun a generation among second copies.
        println!("It also ASSUMES {}.", cells::ASSUMPTION);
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
            words::some("shard", guarded)
        );
    }
    let is_resetting = |&shard: &ShardId| ledgers.shards()[usize::from(shard)].is_resetting();
    let resetting: Vec<_> = shards.iter().copied().filter(is_resetting).collect();
    if !resetting.is_empty() {
        println!(
            "A reset or an erasure that was cut short will take effect in {}.",
            words::some("shard", resetting)
        );
    }
}

/// They are the replicas that reads go to, and their racks are those of the quorums.
fn show_disks_relied_on(survey: &Survey, shards: &[ShardId]) {
    let (mut disks, mut hidden_mates) = (Vec::new(), Vec::new());
    for &shard in shards {
        let (side, copies) = (survey.membership(shard).side(), survey.copies(shard));
        let mut nodes =
            Vec::from_iter(copies.iter().map(|it| it.0).filter(|it| side.replicas().contains(it)));
        nodes.sort_unstable();
        for (at, &one) in nodes.iter().enumerate().filter(|_| side.rule() == QuorumRule::ByRack) {
            let rack = |node| survey.roster.manifest.rack(node);
            let is_hidden =
                |&&other: &&NodeId| side.rack(one) == side.rack(other) && rack(one) != rack(other);
            hidden_mates
                .extend(nodes[..at].iter().filter(is_hidden).map(|&other| (shard, [other, one])));
        }
        disks.extend(nodes);
    }
    println!("It relies on the disks of {}.", words::list("node", BTreeSet::from_iter(disks)));
    for ([one, other], shards) in words::group(hidden_mates) {
        println!(
            "In {}, nodes {one} and {other} count as ONE rack, as they were when the quorums were made.\n\
             Those two disks alone are not enough.",
            words::some("shard", shards)
        );
    }
}

fn replica_holdings(report: &Report) -> Option<String> {
    let Report { usage, highest_epoch, digest, standing, lost, .. } = report;
    let lost = if *lost > 0 { format!(" ({lost} lost)") } else { String::new() };
    let (registers, digest) = (words::registers(usage.registers), *digest as u32);
    (*standing != Standing::Loading)
        .then(|| format!("{registers}{lost}, epoch {highest_epoch}, digest {digest:08x}"))
}

fn notary_holdings(report: &Report) -> String {
    if remembers(report) {
        format!("a notary that remembers {}", words::registers(report.usage.registers))
    } else {
        "a notary with nothing to rely on".to_owned()
    }
}

fn remembers(report: &Report) -> bool {
    matches!(report.standing, Standing::Serving { .. } | Standing::Fenced { intact: Some(_), .. })
}
