//! What only the running nodes can say about whether a plan will work.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::ensure;
use pawl_core::{Membership, NodeId, ShardId, ShardState, Side, Usage};

use super::newcomers;
use crate::fleet::Fleet;
use crate::lost::Inquiry;
use crate::survey::Survey;
use crate::words;

/// Lets a node that has just been started come up.
const GRACE: Duration = Duration::from_secs(10);
const MIB: u64 = 1 << 20;

/// The nodes that are to receive must be running and connected, and the shards that are to move must
/// take writes.
pub fn can_begin(fleet: &mut Fleet, routes: &[Vec<Side>]) -> anyhow::Result<()> {
    let moving = || (0..).zip(routes).filter(|(_, route)| !route.is_empty());
    let absent = |survey: &Survey| {
        let all = moving().flat_map(|(shard, route)| newcomers(survey.membership(shard), route));
        BTreeSet::from_iter(all.map(|it| it.0).filter(|&node| survey.status(node).is_err()))
    };
    let ailing = |survey: &Survey| {
        let shards = moving().map(|(shard, _)| shard);
        Vec::from_iter(shards.filter(|&shard| survey.state(shard) != ShardState::Serving))
    };
    let cut_off = |survey: &Survey| {
        let all = moving().flat_map(|(shard, route)| {
            newcomers(survey.membership(shard), route).into_iter().map(move |it| (it.0, shard))
        });
        BTreeSet::from_iter(
            all.filter(|&(node, shard)| survey.is_cut_off(node, shard)).map(|it| it.0),
        )
    };
    fleet.wait_until(GRACE, |survey| {
        absent(survey).is_empty() && ailing(survey).is_empty() && cut_off(survey).is_empty()
    });

    let (absent, ailing) = (absent(&fleet.survey), ailing(&fleet.survey));
    ensure!(
        ailing.is_empty(),
        "a shard can move only while it takes writes, and that rules out {}. See `{}`",
        words::list("shard", ailing),
        words::command("status", &fleet.folder().dir)
    );
    let shards = moving().map(|(shard, _)| shard);
    let lacking = Vec::from_iter(shards.filter(|&shard| fleet.survey.lost_registers(shard) > 0));
    ensure!(
        lacking.is_empty(),
        "a member that would leave may have the values that {} lost: first mend the registers that `{}` lists",
        words::list("shard", lacking),
        words::command("lost", &fleet.folder().dir)
    );
    ensure!(
        absent.is_empty(),
        "shards would move to {}, which cannot be reached: start what is missing, or retire it",
        words::list("node", absent)
    );
    let cut_off = cut_off(&fleet.survey);
    ensure!(
        cut_off.is_empty(),
        "shards would move to {}, which cannot reach their members: mend the network",
        words::list("node", cut_off)
    );
    Ok(())
}

/// A node may receive all its shards before it gives any up, so it needs room for both.
pub fn has_room(survey: &Survey, routes: &[Vec<Side>]) -> anyhow::Result<()> {
    let mut arriving = BTreeMap::<NodeId, u64>::new();
    for (shard, route) in (0..).zip(routes) {
        for (node, _) in newcomers(survey.membership(shard), route) {
            *arriving.entry(node).or_default() += survey.shard_size(shard).memory_bytes();
        }
    }
    for (node, arriving) in arriving {
        let Ok(status) = survey.status(node) else { continue };
        let held: Usage = status.reports.iter().map(|report| report.usage).sum();
        let needed = held.memory_bytes() + arriving;
        ensure!(
            needed < status.quota_bytes,
            "there is no room on node {node}: it would need {} MiB, and its --max-memory is {}. \
             Raise that, or add more nodes",
            needed.div_ceil(MIB),
            status.quota_bytes / MIB
        );
    }
    Ok(())
}

/// The newcomers drop their copies when these memberships call their moves off.
pub fn can_abandon(fleet: &Fleet, abandoned: &[(ShardId, Membership)]) -> anyhow::Result<()> {
    let (mut inquiry, mut shards, mut nodes) = (Inquiry::new(fleet), Vec::new(), BTreeSet::new());
    for (shard, next) in abandoned {
        let newcomers = fleet.survey.membership(*shard).leavers_for(next);
        let needed = inquiry.holdings(*shard).needed_among(&newcomers);
        shards.extend((!needed.is_empty()).then_some(*shard));
        nodes.extend(needed);
    }
    ensure!(
        shards.is_empty(),
        "{} may have the last copy of values that the old members of {} cannot show, and would drop \
         it.\n  Let them all run and reach each other, and run this again. `{}` says what is wrong.\n  \
         If that cannot be done, --accept-loss gives those values up.\nNothing was changed.",
        words::list("node", nodes),
        words::list("shard", shards),
        words::command("status", &fleet.folder().dir)
    );
    Ok(())
}
