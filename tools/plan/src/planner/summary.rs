//! What a plan survives and what it does not, in plain words.
//!
//! Each claim comes from taking real members away from each shard, and asking its [`Membership`]
//! about those that are left.

use std::collections::{BTreeMap, BTreeSet};

use pawl_core::{
    DEADLINE, Defence, LONGEST_UNREAD, Membership, NodeId, QuorumRule, Voter, deadline_for,
};
use pawl_trust::Manifest;

use crate::clone_guard::{CloneGuard, FEWEST_NODES_FOR_LEASES};

/// What becomes of a shard when some of its members lose power, from the best to the worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    Serves,
    OnlyReads,
    Waits,
    LeasesLapse,
    Halts,
}

/// One sentence or two on each line.
pub fn describe(manifest: &Manifest, guard: CloneGuard) -> Vec<String> {
    let rack = |node: NodeId| manifest.nodes[usize::from(node)].rack.as_str();
    let node_loss = |most| worst_loss(manifest, most, |node| node);
    let rack_loss = |most| worst_loss(manifest, most, rack);
    let replica_loss = worst(manifest, |shard| {
        let is_off = |node| shard.is_replica(node);
        Outcome::of(shard, is_off).max(Outcome::for_leases(manifest, is_off))
    });

    let mut lines = shapes(manifest);
    lines.push(second_copies(manifest, guard));
    lines.push(node_loss(1).sentence("one node loses power", guard));
    lines.push(node_loss(2).sentence("two nodes lose power", guard));
    let has_racks = manifest.node_ids().any(|node| rack(node) != rack(0));
    if has_racks {
        lines.push(rack_loss(1).sentence("one rack loses power", guard));
        lines.push(rack_loss(2).sentence("two racks lose power", guard));
    } else {
        lines.push(rack_loss(1).sentence("the one rack that has all the nodes loses power", guard));
    }
    lines.push(replica_loss.sentence("all of a shard's replicas restart together", guard));
    lines.extend(halting(manifest));
    if has_racks && rack_loss(1).outcome != Outcome::Serves {
        lines.push(RACK_ADVICE.into());
    }
    lines.extend(imbalance(manifest));
    lines
}

/// What a long round trip asks of the clients, if the plan states one.
pub(super) fn distance(manifest: &Manifest) -> Option<String> {
    let (round_trip, deadline) = (manifest.round_trip_ms, deadline_for(manifest.round_ms()));
    let timeout = (LONGEST_UNREAD + deadline + 1_000 * u64::from(round_trip)).div_ceil(1_000_000);
    (deadline > DEADLINE).then(|| {
        format!(
            "With a round trip of {round_trip} ms, a request may take {:.1} s. A Redis client that \
             writes needs a timeout of {timeout} s or more.",
            deadline as f64 / 1e6
        )
    })
}

/// What a second copy of a node can do, and what that costs.
pub fn second_copies(manifest: &Manifest, guard: CloneGuard) -> String {
    let voters = voters(manifest);
    let votes: u32 = voters.clone().map(|voter| u32::from(voter.votes)).sum();
    match guard {
        CloneGuard::Leases => format!(
            "A node may safely be replaced while it runs, since each process needs a lease from a majority \
             of the voters. {} nodes have {votes} votes. While {} of those are out nothing serves, and if \
             that many restart together you must run `pawl readmit`, which loses nothing.",
            voters.count(),
            votes.div_ceil(2)
        ),
        CloneGuard::CloneSafe if manifest.active_node_ids().count() < FEWEST_NODES_FOR_LEASES => {
            format!(
                "{CLONE_SAFE} With {FEWEST_NODES_FOR_LEASES} nodes it could have leases instead, and heal from three restarts at once."
            )
        }
        CloneGuard::CloneSafe => CLONE_SAFE.into(),
        CloneGuard::SingleCopies => SINGLE_COPIES.into(),
        CloneGuard::Undecided => ON_LOOPBACK.into(),
    }
}

fn voters(manifest: &Manifest) -> impl Iterator<Item = &Voter> + Clone {
    manifest.cells.iter().flat_map(|it| it.cells()).flat_map(|cell| &cell.voters)
}

const CLONE_SAFE: &str = "No second copy of a node can cause a wrong answer. In return, a shard heals by \
    itself only while a write quorum of it stays up. Past that it waits for `pawl readmit`, which loses nothing.";

const SINGLE_COPIES: &str = "This cluster trusts you that no node ever runs twice. If a node is replaced \
    while it still runs, stale values may be served.";

const ON_LOOPBACK: &str = "This small cluster on loopback trusts that no node runs twice, since a second \
    start fails on the first one's ports.";

const RACK_ADVICE: &str = "To keep writing without a rack, name three or more racks of similar size, \
    have three nodes to spare for notaries, and leave out --placement, --notaries and --write-quorum.";

pub const UNNAMED_RACKS: &str = "No rack is named. If some of these nodes do share one, it can \
    still take two of a shard's notaries, and that shard then refuses writes until it is back. \
    Name the racks, or at least list the hosts rack by rack.";

impl Outcome {
    fn of(shard: &Membership, is_off: impl Fn(NodeId) -> bool) -> Outcome {
        let is_left = |node| !is_off(node);
        if !shard.is_read_quorum(is_left) {
            Outcome::Halts
        } else if !shard.can_read(is_left) {
            Outcome::Waits
        } else if !shard.is_write_quorum(is_left) {
            Outcome::OnlyReads
        } else {
            Outcome::Serves
        }
    }

    fn for_leases(manifest: &Manifest, is_off: impl Fn(NodeId) -> bool) -> Outcome {
        let has_majority = manifest.cells.iter().all(|it| {
            it.defence != Defence::Majority
                || it.ids().all(|cell| it.is_admission(cell, |node| !is_off(node)))
        });
        if has_majority { Outcome::Serves } else { Outcome::LeasesLapse }
    }
}

/// The worst that the loss of one group of nodes, or of two if `most` is 2, does.
fn worst_loss<G: Ord>(manifest: &Manifest, most: usize, group: impl Fn(NodeId) -> G) -> Worst {
    type IsOff<'a> = &'a dyn Fn(NodeId) -> bool;
    let among = |nodes: &[NodeId], outcome: &dyn Fn(IsOff) -> Outcome| {
        let groups: BTreeSet<G> = nodes.iter().map(|&node| group(node)).collect();
        let pairs = groups.iter().flat_map(|a| groups.range(a..).map(move |b| [a, b]));
        let losses = pairs.filter(|[a, b]| most > 1 || a == b);
        let outcome = |lost: [&G; 2]| outcome(&|node| lost.contains(&&group(node)));
        losses.map(outcome).max().unwrap_or(Outcome::Serves)
    };
    let voters = Vec::from_iter(voters(manifest).map(|it| it.node));
    let for_all = among(&voters, &|is_off| Outcome::for_leases(manifest, is_off));
    worst(manifest, |shard| {
        among(shard.members(), &|is_off| Outcome::of(shard, is_off)).max(for_all)
    })
}

/// The worst outcome for any shard, and how many of them risk it.
struct Worst {
    outcome: Outcome,
    at_risk: usize,
    shards: usize,
}

fn worst(manifest: &Manifest, outcome: impl Fn(&Membership) -> Outcome) -> Worst {
    let outcomes: Vec<_> = manifest.memberships().iter().map(outcome).collect();
    let outcome = outcomes.iter().copied().max().unwrap_or(Outcome::Serves);
    let at_risk = outcomes.iter().filter(|&&other| other == outcome).count();
    Worst { outcome, at_risk, shards: outcomes.len() }
}

impl Worst {
    fn sentence(&self, event: &str, guard: CloneGuard) -> String {
        let is_clone_safe = guard == CloneGuard::CloneSafe;
        let consequence = match self.outcome {
            Outcome::Serves => "reads and writes carry on",
            Outcome::OnlyReads if is_clone_safe => {
                "reads carry on, but writes may be refused until you run `pawl readmit`"
            }
            Outcome::Waits if is_clone_safe => {
                "a shard may serve nothing until you run `pawl readmit`"
            }
            Outcome::OnlyReads => "reads carry on, but writes may be refused until power returns",
            Outcome::Waits => "a shard may serve nothing for that time, but it heals by itself",
            Outcome::LeasesLapse => "nothing may be served until you run `pawl readmit`",
            Outcome::Halts => "a shard may halt, and need `pawl salvage`",
        };
        let Worst { at_risk, shards, .. } = self;
        if at_risk == shards {
            format!("If {event}, {consequence}.")
        } else {
            format!("If {event}, {consequence}. That applies to {at_risk} of the {shards} shards.")
        }
    }
}

/// A line for each kind of membership in the plan.
fn shapes(manifest: &Manifest) -> Vec<String> {
    let mut counts: BTreeMap<String, usize> = BTreeMap::new();
    for shard in manifest.memberships() {
        let notaries = match shard.notaries().len() {
            0 => "no".into(),
            count => count.to_string(),
        };
        let rule = match shard.rule() {
            QuorumRule::ByRack => "quorums by rack".into(),
            QuorumRule::Counted { write } => {
                format!("counted quorums (a write needs {write} replicas)")
            }
        };
        let shape = format!("{} replicas, {notaries} notaries and {rule}", shard.replicas().len());
        *counts.entry(shape).or_default() += 1;
    }
    let line = |(shape, count)| match count {
        _ if count == manifest.memberships().len() => format!("Each shard has {shape}."),
        1 => format!("One shard has {shape}."),
        _ => format!("{count} shards have {shape}."),
    };
    counts.into_iter().map(line).collect()
}

/// The fewest restarts that halt any shard.
fn halting(manifest: &Manifest) -> Option<String> {
    let shard =
        manifest.memberships().iter().min_by_key(|shard| shard.restarts_to_halt(|_| true))?;
    let replicas = shard.restarts_to_halt(|node| shard.is_replica(node));
    let notaries = match shard.restarts_to_halt(|node| shard.is_notary(node)) {
        0 => String::new(),
        count => format!(" and {count} of its notaries"),
    };
    Some(format!(
        "To halt a shard, at least {replicas} of its replicas{notaries} must restart together."
    ))
}

/// Names the busiest node, if it holds over half as much again as its share.
fn imbalance(manifest: &Manifest) -> Option<String> {
    let mut load = vec![0_usize; manifest.nodes.len()];
    let replicas = manifest.memberships().iter().flat_map(Membership::replicas);
    replicas.for_each(|&node| load[usize::from(node)] += 1);
    let holders = manifest.nodes.iter().filter(|node| !node.notary_only).count();
    let share = load.iter().sum::<usize>().div_ceil(holders);
    let (node, most) = load.into_iter().enumerate().max_by_key(|&(_, load)| load)?;
    (2 * most > 3 * share).then(|| {
        format!(
            "Node {node} holds {most} replicas where {share} would be its share. Racks of equal size, with no --placement, balance best."
        )
    })
}
