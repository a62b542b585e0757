//! What the operator is shown before agreeing.

use pawl_core::{NodeId, QuorumRule, ShardId, Side};
use pawl_trust::Manifest;

use super::planner::{Plan, outlasts_a_rack};
use super::{Intent, newcomers};
use crate::output::println;
use crate::survey::Survey;
use crate::words;

/// Returns whether there is anything to move.
pub fn show(survey: &Survey, plan: &Plan, intent: &Intent) -> bool {
    let Plan { routes, held_back, .. } = plan;
    let manifest = &survey.roster.manifest;
    let before = |shard: ShardId| manifest.membership(shard).destination();
    let after = |shard: ShardId| routes[usize::from(shard)].last().unwrap_or(before(shard));
    let mention = |sentence: &str, applies: &dyn Fn(ShardId) -> bool| {
        let shards = Vec::from_iter(manifest.shard_ids().filter(|&shard| applies(shard)));
        if !shards.is_empty() {
            println!("{sentence}: {}.", words::list("shard", shards.iter().copied()));
        }
        !shards.is_empty()
    };

    let is_resuming = mention("Already moving, and to be finished", &|it| {
        manifest.membership(it).moving().is_some()
    });
    let has_moves = mention("To move", &|shard| !routes[usize::from(shard)].is_empty());
    if has_moves {
        show_copies(survey, routes);
        let [before, after]: [Vec<_>; 2] =
            [manifest.shard_ids().map(before).collect(), manifest.shard_ids().map(after).collect()];
        show_shares(survey, &before, &after);
    } else if !is_resuming {
        println!("There is nothing to move.");
    }
    let is_by_rack = |side: &Side| side.rule() == QuorumRule::ByRack;
    mention("To get quorums by rack", &|it| is_by_rack(after(it)) && !is_by_rack(before(it)));
    mention("To get counted quorums", &|it| is_by_rack(before(it)) && !is_by_rack(after(it)));
    mention("WARNING: these write without any one rack now, and will not afterwards", &|shard| {
        outlasts_a_rack(before(shard)) && !outlasts_a_rack(after(shard))
    });
    if mention("Held back from a better place", &|shard| held_back.contains(&shard)) {
        println!(
            "On the way there, the loss of one rack could stop their writes. To go further, add a node to each small rack and rebalance again."
        );
    }
    if !intent.leaving.is_empty() {
        let nodes = words::list("node", intent.leaving.iter().copied());
        println!("To be shut out for good: {nodes}.");
    }
    has_moves || is_resuming
}

pub fn show_abandonment(early: Vec<ShardId>, late: Vec<ShardId>) {
    if !early.is_empty() {
        println!("To stay with the old members: {}.", words::list("shard", early));
    }
    if !late.is_empty() {
        println!(
            "Committed to the new members, and to be finished: {}.",
            words::list("shard", late)
        );
    }
    println!("Shards that have moved stay where they are, and no others will follow.");
}

/// The earlier names are on record only in the shards that have not moved, so they cannot be put back.
pub fn show_old_racks(manifest: &Manifest) {
    let name = |node: NodeId| &manifest.nodes[usize::from(node)].rack;
    let has_old_racks = |&shard: &ShardId| {
        let side = manifest.membership(shard).side();
        let differ = |a, b| (side.rack(a) == side.rack(b)) != (name(a) == name(b));
        side.members().iter().any(|&a| side.members().iter().any(|&b| differ(a, b)))
    };
    let shards = Vec::from_iter(manifest.shard_ids().filter(has_old_racks));
    if !shards.is_empty() {
        println!(
            "The racks keep their new names, and `pawl rebalance --racks` can change them back. \
             Still placed by the old names: {}.",
            words::list("shard", shards)
        );
    }
}

fn show_copies(survey: &Survey, routes: &[Vec<Side>]) {
    let (mut replicas, mut notaries, mut bytes) = (0, 0, 0);
    for (shard, route) in (0..).zip(routes) {
        for (_, is_replica) in newcomers(survey.membership(shard), route) {
            *(if is_replica { &mut replicas } else { &mut notaries }) += 1;
            bytes += survey.shard_size(shard).bytes;
        }
    }
    let mib = bytes as f64 / f64::from(1 << 20);
    println!(
        "That makes {replicas} new replicas and {notaries} new notaries, and copies about {mib:.1} MiB."
    );
}

/// A line for each group of nodes whose shares change alike.
fn show_shares(survey: &Survey, before: &[&Side], after: &[&Side]) {
    let manifest = &survey.roster.manifest;
    let shares = |sides: &[&Side]| {
        let mut shares = vec![[0; 3]; manifest.nodes.len()];
        for side in sides {
            let roles = [side.replicas(), side.notaries(), &side.replicas()[..1]];
            for (role, nodes) in roles.into_iter().enumerate() {
                nodes.iter().for_each(|&node| shares[usize::from(node)][role] += 1);
            }
        }
        shares
    };
    let changes = (0..NodeId::MAX).zip(shares(before).into_iter().zip(shares(after)));
    println!("  {:<14}{:<14}first replicas", "replicas", "notaries");
    for ((old, new), nodes) in words::group(changes.filter(|(_, (old, new))| old != new)) {
        let [replicas, notaries, first] = [0, 1, 2].map(|at| format!("{} -> {}", old[at], new[at]));
        println!("  {replicas:<14}{notaries:<14}{first:<16}{}", words::list("node", nodes));
    }
}
