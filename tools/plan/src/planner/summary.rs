//! What a plan survives and what it does not, in plain words.
//!
//! Each claim comes from taking real members away from each shard, and asking its [`Membership`]
//! and its [`Cells`] about those that are left.

use std::collections::{BTreeMap, BTreeSet};

use pawl_core::{
    CellId, Cells, DEADLINE, LONGEST_UNREAD, Membership, NodeId, QuorumRule, deadline_for,
};
use pawl_trust::Manifest;

use super::CELL_SIZES;
use crate::clone_guard::{CloneGuard, FEWEST_NODES_FOR_MAJORITIES};

/// What a shard does while some nodes are off, from the best to the worst.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Service {
    #[default]
    Serves,
    OnlyReads,
    Waits,
    Halts,
}

/// What becomes of a shard when some nodes lose power.
#[derive(Clone, Copy, Default, PartialEq)]
struct Outcome {
    service: Service,
    /// Too few voters are left to admit them when they are back.
    needs_readmit: bool,
}

type IsOff<'a> = &'a dyn Fn(NodeId) -> bool;

/// One sentence or two on each line.
pub fn describe(manifest: &Manifest, guard: CloneGuard) -> Vec<String> {
    let cells = manifest.cells.as_ref().expect("a new plan has cells");
    let rack = |node: NodeId| manifest.nodes[usize::from(node)].rack.as_str();
    let node_loss = |most| worst_loss(manifest, cells, most, |node| node);
    let rack_loss = |most| worst_loss(manifest, cells, most, rack);
    let replica_loss = worst(manifest, |shard| {
        let is_off = |node| shard.is_replica(node);
        let of_cells =
            cells_of(shard, cells).into_iter().map(|it| Outcome::of_cell(cells, it, &is_off));
        of_cells.fold(Outcome::of(shard, &is_off), Outcome::and)
    });

    let mut lines = shapes(manifest);
    lines.push(second_copies(manifest, guard));
    lines.extend(stretched_cells(manifest, cells));
    lines.push(node_loss(1).sentence("one node loses power"));
    lines.push(node_loss(2).sentence("two nodes lose power"));
    let has_racks = manifest.node_ids().any(|node| rack(node) != rack(0));
    if has_racks {
        lines.push(rack_loss(1).sentence("one rack loses power"));
        lines.push(rack_loss(2).sentence("two racks lose power"));
    } else {
        lines.push(rack_loss(1).sentence("the one rack that has all the nodes loses power"));
    }
    lines.push(replica_loss.sentence("all of a shard's replicas restart together"));
    lines.extend(halting(manifest));
    if has_racks && rack_loss(1).outcome.service != Service::Serves {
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
    let margins = manifest.cells.as_ref().map(margins).unwrap_or_default();
    match guard {
        CloneGuard::Majority => format!(
            "A node may safely be replaced while it runs, since a majority of its cell's voters admits each \
             process. {margins} While more are off, that cell's shards serve nothing, and then you must run \
             `pawl readmit`, which loses nothing."
        ),
        CloneGuard::CloneSafe => {
            let alternative = match manifest.active_node_ids().count() < FEWEST_NODES_FOR_MAJORITIES
            {
                true => format!(
                    " With {FEWEST_NODES_FOR_MAJORITIES} nodes it could go by majorities instead, and heal from any two restarts at once."
                ),
                false => String::new(),
            };
            format!(
                "No second copy of a node can cause a wrong answer. {margins} Past that, or past one rack of \
                 three or more, a node that restarts waits for `pawl readmit`, which loses nothing.{alternative}"
            )
        }
        CloneGuard::SingleCopies => SINGLE_COPIES.into(),
        CloneGuard::Undecided => ON_LOOPBACK.into(),
    }
}

/// The cells, and how many voters each can spare.
fn margins(cells: &Cells) -> String {
    let span = |count: &dyn Fn(CellId) -> usize| {
        let counts = cells.ids().map(count);
        match (counts.clone().min().unwrap_or(0), counts.max().unwrap_or(0)) {
            (least, most) if least == most => least.to_string(),
            (least, most) => format!("{least} to {most}"),
        }
    };
    let nodes = span(&|cell| cells.cells()[usize::from(cell)].nodes.len());
    let voters = span(&|cell| cells.cells()[usize::from(cell)].voters.len());
    let margin = span(&|cell| cells.margin(cell, |_| true).unwrap_or(0).max(0) as usize);
    let shape = match cells.cells().len() {
        1 => "The nodes form one cell, with".to_owned(),
        count => format!("There are {count} cells of {nodes} nodes, each with"),
    };
    format!("{shape} {voters} voters, of which any {margin} may restart or be lost together.")
}

/// Says so if a cell is larger than usual, or a shard is not inside one.
fn stretched_cells(manifest: &Manifest, cells: &Cells) -> impl Iterator<Item = String> {
    let largest = cells.cells().iter().map(|cell| cell.nodes.len()).max().unwrap_or(0);
    let large = (largest > *CELL_SIZES.end()).then(|| {
        format!(
            "A cell has {largest} nodes, since smaller ones would lack some rack or notary that a shard needs. \
             Its voters are the busier for it."
        )
    });
    let shards = manifest.memberships();
    let spanning = shards.iter().filter(|shard| cells_of(shard, cells).len() > 1).count();
    let spanning = (spanning > 0).then(|| {
        format!(
            "Of the {} shards, {spanning} span cells, and depend on the voters of each. `pawl rebalance` \
             moves a shard into one.",
            shards.len()
        )
    });
    large.into_iter().chain(spanning)
}

fn cells_of(shard: &Membership, cells: &Cells) -> BTreeSet<CellId> {
    shard.members().iter().filter_map(|&node| cells.cell_of(node)).collect()
}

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
    fn of(shard: &Membership, is_off: IsOff) -> Outcome {
        let is_left = |node| !is_off(node);
        let service = if !shard.is_read_quorum(is_left) {
            Service::Halts
        } else if !shard.can_read(is_left) {
            Service::Waits
        } else if !shard.is_write_quorum(is_left) {
            Service::OnlyReads
        } else {
            Service::Serves
        };
        Outcome { service, needs_readmit: false }
    }

    fn of_cell(cells: &Cells, cell: CellId, is_off: IsOff) -> Outcome {
        let is_left = |node| !is_off(node);
        Outcome {
            service: if cells.is_check(cell, is_left) { Service::Serves } else { Service::Waits },
            needs_readmit: !cells.is_admission(cell, is_left),
        }
    }

    /// The worst of both. A salvage admits the nodes too.
    fn and(self, other: Outcome) -> Outcome {
        let service = self.service.max(other.service);
        let needs_readmit =
            (self.needs_readmit || other.needs_readmit) && service != Service::Halts;
        Outcome { service, needs_readmit }
    }
}

/// The worst that the loss of one group of nodes, or of two if `most` is 2, does.
fn worst_loss<G: Ord>(
    manifest: &Manifest,
    cells: &Cells,
    most: usize,
    group: impl Fn(NodeId) -> G,
) -> Worst {
    let among = |nodes: &[NodeId], outcome: &dyn Fn(IsOff) -> Outcome| {
        let groups: BTreeSet<G> = nodes.iter().map(|&node| group(node)).collect();
        let pairs = groups.iter().flat_map(|a| groups.range(a..).map(move |b| [a, b]));
        let losses = pairs.filter(|[a, b]| most > 1 || a == b);
        let outcome = |lost: [&G; 2]| outcome(&|node| lost.contains(&&group(node)));
        losses.map(outcome).fold(Outcome::default(), Outcome::and)
    };
    let of_cells = Vec::from_iter(cells.ids().map(|cell| {
        among(&Vec::from_iter(cells.voters_of(cell)), &|is_off| {
            Outcome::of_cell(cells, cell, is_off)
        })
    }));
    worst(manifest, |shard| {
        let own = among(shard.members(), &|is_off| Outcome::of(shard, is_off));
        cells_of(shard, cells)
            .into_iter()
            .map(|it| of_cells[usize::from(it)])
            .fold(own, Outcome::and)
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
    let outcome = outcomes.iter().copied().fold(Outcome::default(), Outcome::and);
    let is_as_bad = |it: &&Outcome| {
        it.service == outcome.service || (it.needs_readmit && outcome.needs_readmit)
    };
    let at_risk = outcomes.iter().filter(is_as_bad).count();
    Worst { outcome, at_risk, shards: outcomes.len() }
}

impl Worst {
    fn sentence(&self, event: &str) -> String {
        let consequence = match (self.outcome.service, self.outcome.needs_readmit) {
            (Service::Serves, false) => "reads and writes carry on",
            (Service::Serves, true) => {
                "reads and writes carry on, but what was off may serve again only after `pawl readmit`"
            }
            (Service::OnlyReads, false) => {
                "reads carry on, but writes may be refused until power returns"
            }
            (Service::OnlyReads, true) => {
                "reads carry on, but writes may be refused until you run `pawl readmit`"
            }
            (Service::Waits, false) => {
                "a shard may serve nothing for that time, but it heals by itself"
            }
            (Service::Waits, true) => "a shard may serve nothing until you run `pawl readmit`",
            (Service::Halts, _) => "a shard may halt, and need `pawl salvage`",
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
