//! What `--redo` and `--no-redo` add to a salvage, and what other commands must leave for a redo.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::ensure;
use pawl_core::{Action, NodeId, Order, ShardId};
use pawl_operator_core::{Brought, Dispute, Ledger, SalvageChoices};
use pawl_wire::Orders;

use crate::fleet::Fleet;
use crate::ledgers::Ledgers;
use crate::output::println;
use crate::survey::Survey;
use crate::{inquiry, words};

const PATIENCE: Duration = Duration::from_micros(pawl_core::DEADLINE);

/// Compares the histories, if this is a redo, and says what will come of it.
pub(crate) fn compare(
    fleet: &Fleet,
    ledgers: &Ledgers,
    shards: &[ShardId],
    choices: SalvageChoices,
    brought: &[Brought],
) -> anyhow::Result<BTreeMap<ShardId, Vec<Dispute>>> {
    let access = &fleet.folder().access;
    let disputes = inquiry::of_each_shard(fleet, shards, |shard, reports, ask| {
        let brought = &brought[usize::from(shard)];
        let ask = brought.beside(ask, |it| access.is_revoked(it));
        choices.disputes(&ledgers.shards()[usize::from(shard)], reports, brought, ask)
    })?;
    if choices.redo == Some(true) && disputes.values().all(Vec::is_empty) {
        println!(
            "\nNo disk in sight has anything that an earlier salvage lost, so --redo adds nothing."
        );
    } else if choices.redo == Some(true) {
        let (lost, won): (Vec<_>, Vec<_>) =
            disputes.values().flatten().partition(|it| it.outcome.is_bare());
        println!(
            "\nThis redoes {}, and any later one.\n\
             Another history has a higher version of {}, which will be put in force.\n\
             The histories disagree about {} more, which will read LOST until written.",
            words::salvage(choices.mistakes.first()),
            words::registers(won.len() as u64),
            words::registers(lost.len() as u64),
        );
    }
    Ok(disputes)
}

/// Says which nodes keep a disk, if any do.
pub(crate) fn describe_kept(survey: &Survey) -> Option<String> {
    let nodes = holders(survey, &Vec::from_iter(survey.roster.manifest.shard_ids()));
    (!nodes.is_empty()).then(|| {
        format!(
            "Files from before a salvage are kept for --redo, on {}. If it was right, `{} --no-redo --yes` frees them.",
            words::list("node", nodes),
            words::command("salvage", &survey.roster.dir)
        )
    })
}

/// The nodes that keep a disk for a redo, or will once they are back, in the shards for which they count.
pub(crate) fn keepers(
    survey: &Survey,
    ledgers: &[Ledger],
    counts: impl Fn(ShardId, NodeId) -> bool,
) -> BTreeSet<NodeId> {
    let mut nodes = BTreeSet::new();
    for (shard, ledger) in (0..).zip(ledgers) {
        let keepers = ledger.keepers(survey.membership(shard), &survey.reports(shard));
        nodes.extend(keepers.into_iter().filter(|&node| counts(shard, node)));
    }
    nodes
}

/// For a command that `would_destroy` what some nodes have of some shards. `effect` says how, for the refusal.
pub(crate) fn refuse_to_drop_kept(
    survey: &Survey,
    ledgers: &[Ledger],
    effect: &str,
    would_destroy: impl Fn(ShardId, NodeId) -> bool,
) -> anyhow::Result<()> {
    let nodes = keepers(survey, ledgers, would_destroy);
    let salvage = words::command("salvage", &survey.roster.dir);
    ensure!(
        nodes.is_empty(),
        "{effect} the files from before a salvage on {}, which may have the only copy of a write.\n  \
         If that salvage was right, run `{salvage} --no-redo --yes`, and then this again.\n  \
         If it was wrong, redo it first, as docs/salvage.md says",
        words::list("node", nodes)
    );
    Ok(())
}

/// For a command that shuts this node's machine out.
pub(crate) fn advise_keeping_folder(survey: &Survey, ledgers: &[Ledger], node: NodeId) {
    let was_lacked = |(shard, ledger): (ShardId, &Ledger)| {
        ledger
            .lacked_disks(|it| survey.membership(shard).is_replica(it))
            .iter()
            .any(|it| it.1 == node)
    };
    if (0..).zip(ledgers).any(was_lacked) {
        println!(
            "A salvage lacked the disk of node {node}. Keep that machine's folder, for `pawl salvage --redo --disk`."
        );
    }
}

/// The operator says that the salvages of these serving shards were right, or of all if none is named.
pub(crate) fn discard_kept(
    fleet: &mut Fleet,
    ledgers: &mut Ledgers,
    named: &[ShardId],
    consent: &crate::Consent,
) -> anyhow::Result<()> {
    let survey = &fleet.survey;
    let foreign =
        Vec::from_iter(survey.present().filter(|it| it.1.has_foreign_files).map(|it| it.0));
    let (mut shards, mut lacked, mut told) =
        (Vec::new(), BTreeSet::new(), ledgers.shards().to_vec());
    for (shard, ledger) in
        (0..).zip(&mut told).filter(|it| named.is_empty() || named.contains(&it.0))
    {
        let own = ledger.lacked_disks(|it| survey.membership(shard).is_replica(it));
        let holds_any = !holders(survey, &[shard]).is_empty()
            || (!foreign.is_empty() && ledger.keeping().wants(0));
        if survey.has_witnesses(shard) && (holds_any || !own.is_empty()) {
            shards.push(shard);
            lacked.extend(own.iter().map(|it| it.1));
            ledger.confirm(ledger.last_ballot());
        }
    }
    let nodes = holders(survey, &shards);
    lacked.retain(|it| !nodes.contains(it));
    if !nodes.is_empty() {
        println!(
            "Files from before a salvage are kept for --redo, on {}.",
            words::list("node", nodes)
        );
    }
    if !lacked.is_empty() {
        println!(
            "A salvage lacked the disk of {}, which --redo would ask for.",
            words::list("node", lacked)
        );
    }
    if !(foreign.is_empty() || shards.is_empty()) {
        println!("Another node's files are kept too, on {}.", words::list("node", foreign));
    }
    if shards.is_empty() || !consent.ask("give them up")? {
        return Ok(());
    }
    ledgers.save(told)?;
    let began = Instant::now();
    loop {
        // The others learn it from those that serve.
        let mut orders = BTreeMap::<_, Orders>::new();
        for (node, report) in shards.iter().flat_map(|&it| fleet.survey.reports(it)) {
            let (shard, incarnation) = (report.shard, report.incarnation);
            let ballot = ledgers.shards()[usize::from(shard)].last_ballot();
            if report.standing.serving_epoch().is_some() && report.keeping.confirmed < ballot {
                let order = Order { shard, incarnation, ballot, action: Action::Discard };
                orders.entry(node).or_insert(Orders { replicas: Vec::new() }).replicas.push(order);
            }
        }
        let mut left = holders(&fleet.survey, &shards);
        left.extend(orders.keys());
        if left.is_empty() {
            println!("Deleted.");
            return Ok(());
        }
        ensure!(
            began.elapsed() < PATIENCE,
            "{} still kept them. A node deletes none while it has files that it cannot read: mend those, restart it, \
             and run this again.",
            words::list("node", left)
        );
        fleet.send(orders.into_iter().collect());
        std::thread::sleep(Duration::from_micros(pawl_core::INTERVAL));
    }
}

/// For a salvage with `--no-redo`, whose word is in the ledgers. Kept files may have filled a disk that it needs.
pub(crate) fn free_full_disks(fleet: &mut Fleet, ledgers: &Ledgers, shards: &[ShardId]) {
    let mut orders = BTreeMap::<_, Orders>::new();
    for (node, report) in shards.iter().flat_map(|&it| fleet.survey.reports(it)) {
        if report.has_kept && fleet.survey.is_unwritable(node) {
            let (shard, incarnation) = (report.shard, report.incarnation);
            let ballot = ledgers.shards()[usize::from(shard)].keeping().confirmed;
            let order = Order { shard, incarnation, ballot, action: Action::Discard };
            orders.entry(node).or_insert(Orders { replicas: Vec::new() }).replicas.push(order);
        }
    }
    let nodes = Vec::from_iter(orders.keys().copied());
    if !nodes.is_empty() {
        fleet.send(orders.into_iter().collect());
        fleet.wait_until(2 * PATIENCE, |survey| nodes.iter().all(|&it| !survey.is_unwritable(it)));
    }
}

/// The replicas of these shards that say that they have a kept disk.
fn holders(survey: &Survey, shards: &[ShardId]) -> BTreeSet<NodeId> {
    let reports = shards.iter().flat_map(|&it| survey.reports(it));
    reports.filter(|it| it.1.has_kept).map(|it| it.0).collect()
}
