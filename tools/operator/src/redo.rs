//! What `--redo` and `--no-redo` add to a salvage.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::ensure;
use pawl_core::{Action, NodeId, Order, ShardId};
use pawl_operator_core::{Dispute, SalvageChoices};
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
) -> anyhow::Result<BTreeMap<ShardId, Vec<Dispute>>> {
    let disputes = inquiry::of_each_shard(fleet, shards, |shard, reports, ask| {
        choices.disputes(&ledgers.shards()[usize::from(shard)], reports, ask)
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

/// Says which nodes keep a disk, if any do. Otherwise nobody would know that an erasure ends the chance of a redo.
pub(crate) fn describe_kept(survey: &Survey) -> Option<String> {
    let nodes = keepers(survey, &Vec::from_iter(survey.roster.manifest.shard_ids()));
    (!nodes.is_empty()).then(|| {
        format!(
            "Files from before a salvage are kept for --redo, on {}. If it was right, `{} --no-redo --yes` frees them.",
            words::list("node", nodes.into_keys()),
            words::command("salvage", &survey.roster.dir)
        )
    })
}

/// The operator says that the salvages of these serving shards were right, or of all if none is named.
pub(crate) fn discard_kept(
    fleet: &mut Fleet,
    ledgers: &Ledgers,
    named: &[ShardId],
    consent: &crate::Consent,
) -> anyhow::Result<()> {
    let all = fleet.survey.roster.manifest.shard_ids();
    let shards = Vec::from_iter(all.filter(|it| named.is_empty() || named.contains(it)));
    let nodes = Vec::from_iter(keepers(&fleet.survey, &shards).into_keys());
    if nodes.is_empty() {
        return Ok(());
    }
    println!("Files from before a salvage are kept for --redo, on {}.", words::list("node", nodes));
    if !consent.ask("delete them")? {
        return Ok(());
    }
    let began = Instant::now();
    while let left = keepers(&fleet.survey, &shards)
        && !left.is_empty()
    {
        ensure!(
            began.elapsed() < PATIENCE,
            "{} still kept them. A node deletes none while it has files that it cannot read: mend those, restart it, \
             and run this again.",
            words::list("node", left.keys().copied())
        );
        let order = |(shard, incarnation)| {
            let ballot = ledgers.shards()[usize::from(shard)].last_ballot();
            Order { shard, incarnation, ballot, action: Action::Discard }
        };
        let orders =
            |members: Vec<_>| Orders { replicas: members.into_iter().map(order).collect() };
        fleet.send(left.into_iter().map(|(node, members)| (node, orders(members))).collect());
        std::thread::sleep(Duration::from_micros(pawl_core::INTERVAL));
    }
    println!("Deleted.");
    Ok(())
}

/// The serving replicas of these shards that have a kept disk.
fn keepers(
    survey: &Survey,
    shards: &[ShardId],
) -> BTreeMap<NodeId, Vec<(ShardId, pawl_core::Incarnation)>> {
    let mut keepers = BTreeMap::<_, Vec<_>>::new();
    for (node, report) in shards.iter().flat_map(|&it| survey.reports(it)) {
        if report.has_kept && report.standing.serving_epoch().is_some() {
            keepers.entry(node).or_default().push((report.shard, report.incarnation));
        }
    }
    keepers
}
