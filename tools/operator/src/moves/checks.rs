//! What only the running nodes can say about whether a plan will work.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{bail, ensure};
use pawl_core::{NodeId, ShardState, Side, Usage};

use super::newcomers;
use super::waiting::{Leaving, Unfit, lack_of_members};
use crate::fleet::Fleet;
use crate::survey::Survey;
use crate::words;

/// Lets a node that has just been started come up.
const GRACE: Duration = Duration::from_micros(pawl_core::HEALING);
const MIB: u64 = 1 << 20;

/// The shards that are to move must take writes, their receivers must be fit, and no step on the way
/// may need a node that is away.
pub fn can_begin(fleet: &mut Fleet, routes: &[Vec<Side>], leaving: &Leaving) -> anyhow::Result<()> {
    fleet.wait_until(GRACE, |survey| has_members(survey, routes, leaving).is_ok());
    has_members(&fleet.survey, routes, leaving)
}

fn has_members(survey: &Survey, routes: &[Vec<Side>], leaving: &Leaving) -> anyhow::Result<()> {
    let moving = || (0..).zip(routes).filter(|(_, route)| !route.is_empty());
    let shards = || moving().map(|(shard, _)| shard);
    let ailing = Vec::from_iter(shards().filter(|&it| survey.state(it) != ShardState::Serving));
    ensure!(
        ailing.is_empty(),
        "a shard can move only while it takes writes, and that rules out {}. See `{}`",
        words::list("shard", ailing),
        words::command("status", &survey.roster.dir)
    );

    let unfit = moving().flat_map(|(shard, route)| {
        let judge =
            move |(node, is_replica)| Some((node, Unfit::of(survey, shard, node, is_replica)?));
        newcomers(survey.membership(shard), route).into_iter().filter_map(judge)
    });
    if let Some((unfit, nodes)) = words::group(BTreeMap::from_iter(unfit)).into_iter().next() {
        bail!("shards would move to {}", unfit.describe(nodes));
    }
    let short = moving().filter_map(|(shard, route)| {
        Some((shard, route.iter().find_map(|it| lack_of_members(survey, shard, it, leaving))?))
    });
    if let Some((reason, shards)) = words::group(short).into_iter().next() {
        bail!(
            "too few members would be left to {}, since {reason}: start what is missing, or retire \
             all that are gone in one command",
            words::list("shard", shards)
        );
    }
    Ok(())
}

pub fn has_room(survey: &Survey, routes: &[Vec<Side>]) -> anyhow::Result<()> {
    let Some(Overflow { node, needed_bytes, quota_bytes }) = overflows(survey, routes).next()
    else {
        return Ok(());
    };
    bail!(
        "there is no room on node {node}: it would need {} MiB, and its --max-memory is {}. \
         Raise that, or add more nodes",
        needed_bytes.div_ceil(MIB),
        quota_bytes / MIB
    )
}

/// A node that has no room for the shards that would come to it.
pub struct Overflow {
    pub node: NodeId,
    needed_bytes: u64,
    quota_bytes: u64,
}

/// A node may receive all its shards before it gives any up, so it needs room for both.
pub fn overflows(survey: &Survey, routes: &[Vec<Side>]) -> impl Iterator<Item = Overflow> {
    let mut arriving = BTreeMap::<NodeId, u64>::new();
    for (shard, route) in (0..).zip(routes) {
        for (node, _) in newcomers(survey.membership(shard), route) {
            *arriving.entry(node).or_default() += survey.shard_size(shard).memory_bytes();
        }
    }
    arriving.into_iter().filter_map(|(node, arriving)| {
        let status = survey.status(node).ok()?;
        let held: Usage = status.reports.iter().map(|report| report.usage).sum();
        let (needed_bytes, quota_bytes) = (held.memory_bytes() + arriving, status.quota_bytes);
        (needed_bytes >= quota_bytes).then_some(Overflow { node, needed_bytes, quota_bytes })
    })
}
