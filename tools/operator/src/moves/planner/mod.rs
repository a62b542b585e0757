//! Where each shard should be, given where it is now. It asks no node and reads no file.
//!
//! The search starts from the present placement and makes only changes that gain something, so it
//! moves little. It gives each shard a cell (`cells`). There it mends each shard by itself (`mend`), by
//! the standards of `flaws`, and then evens out the nodes' shares without undoing that (`even`).
//! `route` gives the moves on the way.

mod cells;
mod draft;
mod even;
mod flaws;
mod mend;
mod route;
#[cfg(test)]
mod tests;

use pawl_core::{Harm, NOTARIES, NodeId, QuorumRule, RackId, ShardId, Side};

pub use self::cells::plan;
use self::draft::{Draft, Seats};
use crate::words;

/// What the planner knows of a node.
#[derive(Clone, Copy)]
pub struct Site {
    pub rack: RackId,
    pub has_named_rack: bool,
    pub notary_only: bool,
    /// It keeps the seats that it has, and is given another only if a shard has no other way.
    pub is_full: bool,
    pub tenure: Tenure,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Tenure {
    Staying,
    Leaving,
    /// It stays, and is given nothing.
    Spare,
    Retired,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Scope {
    /// Only the shards that have a member who is leaving.
    Leavers,
    Everything,
}

pub struct Request<'a> {
    /// Indexed by node.
    pub sites: &'a [Site],
    /// Where each shard is, or will be once its present move has ended.
    pub sides: &'a [Side],
    pub scope: Scope,
    /// `None` keeps each shard's number of notaries, and its quorum rule.
    pub notaries: Option<usize>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    #[error(
        "a shard's {needed} replicas need a node each, and only {left} that can hold one would be left: add nodes first"
    )]
    TooFewHolders { needed: usize, left: usize },
    #[error(
        "a shard's {replicas} replicas and {NOTARIES} notaries need a node each, and there would be only {left}: add nodes first, or do without notaries by `pawl rebalance --notaries 0`"
    )]
    TooFewNodes { replicas: usize, left: usize },
    #[error(
        "quorums by rack need replicas in three racks, and there would be too few racks for {}: add a node in another rack first",
        words::list("shard", .0.iter().copied())
    )]
    TooFewRacks(Vec<ShardId>),
    #[error("no way was found to move shard {0} with so few nodes to spare: add a node first")]
    NoWay(ShardId),
}

pub struct Plan {
    /// The nodes of each cell, without the leavers and the spares.
    pub cells: pawl_plan::Groups,
    /// For each shard, the sides to move to in turn. There are none if it can stay as it is.
    pub routes: Vec<Vec<Side>>,
    /// The shards that could be placed better, but only by a step that a rack's loss would stop.
    pub held_back: Vec<ShardId>,
}

/// The routes, and the shards that are held back.
fn plan_cell(request: &Request) -> Result<(Vec<Vec<Side>>, Vec<ShardId>), Refusal> {
    let mut draft = Draft::new(request);
    improve(&mut draft);

    let lacks_racks = |&shard: &usize| {
        let is_by_rack = |side: &Side| side.rule() == QuorumRule::ByRack;
        request.is_in_scope(shard)
            && request.notaries != Some(0)
            && is_by_rack(&request.sides[shard])
            && !request.side(shard, draft.seats(shard)).is_some_and(|side| is_by_rack(&side))
    };
    let route = |shard: usize| {
        if !request.is_in_scope(shard) {
            return Ok(Vec::new());
        }
        let seats = draft.seats(shard);
        let is_whole = request.vacancies(shard, seats) == 0;
        let sides = route::to(request, shard, seats).filter(|_| is_whole);
        sides.ok_or(Refusal::NoWay(shard as ShardId))
    };
    let routes = request.shards().map(route).collect::<Result<_, _>>()?;
    let short: Vec<_> = request.shards().filter(lacks_racks).map(|it| it as ShardId).collect();
    if let Some(&first) = short.first() {
        // With racks enough, it is a replica and a notary that could not change places.
        let has_racks = draft.standard.has_racks_for_quorums();
        return Err(if has_racks { Refusal::NoWay(first) } else { Refusal::TooFewRacks(short) });
    }
    Ok((routes, held_back(draft)))
}

fn improve(draft: &mut Draft) {
    // Evening out may free the very node that some shard lacked.
    while mend::all(draft) | even::out(draft) {}
}

/// Goes on from a finished draft with no care for the steps, to see what that care has cost.
fn held_back(mut draft: Draft) -> Vec<ShardId> {
    draft.standard.needs_safe_routes = false;
    improve(&mut draft);
    let request = draft.request;
    let is_unsafe = |&shard: &usize| {
        let route = route::to(request, shard, draft.seats(shard));
        route.is_some_and(|route| !route::is_safe(request, shard, &route))
    };
    request.shards().filter(is_unsafe).map(|shard| shard as ShardId).collect()
}

/// Whether the shard would go on writing while any one rack was off.
pub fn outlasts_a_rack(side: &Side) -> bool {
    side.harm_of_a_rack(|node| side.rack(node)) == Harm::Nothing
}

impl Request<'_> {
    fn shards(&self) -> std::ops::Range<usize> {
        0..self.sides.len()
    }

    /// A shard that is out of scope keeps its quorums, even if its racks have been renamed since.
    fn is_in_scope(&self, shard: usize) -> bool {
        let is_leaving = |&node: &NodeId| self.site(node).tenure != Tenure::Staying;
        self.scope == Scope::Everything || self.sides[shard].members().iter().any(is_leaving)
    }

    fn site(&self, node: NodeId) -> &Site {
        &self.sites[usize::from(node)]
    }

    fn staying(&self) -> impl Iterator<Item = NodeId> {
        (0..self.sites.len() as NodeId).filter(|&node| self.site(node).tenure == Tenure::Staying)
    }

    fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.staying().filter(|&node| !self.site(node).notary_only)
    }

    fn notaries_for(&self, shard: usize) -> usize {
        self.notaries.unwrap_or(self.sides[shard].notaries().len())
    }

    /// Release 0.5.0 could give replicas to a notary machine's successor.
    fn must_give_up(&self, node: NodeId, seats: &Seats) -> bool {
        let site = self.site(node);
        site.tenure != Tenure::Staying || (site.notary_only && seats.replicas.contains(&node))
    }

    /// The seats that are empty, or that must be given up.
    fn vacancies(&self, shard: usize, seats: &Seats) -> usize {
        let leavers = seats.members().filter(|&node| self.must_give_up(node, seats));
        leavers.count() + self.notaries_for(shard) - seats.notaries.len()
    }

    /// Gives these members the shard's quorum rule, or counted quorums if they cannot have it.
    fn side(&self, shard: usize, seats: &Seats) -> Option<Side> {
        let Seats { replicas, notaries } = seats;
        let with = |rule| Side::new(replicas, notaries, rule, |node| self.site(node).rack).ok();
        let (rule, all_but_one) =
            (self.sides[shard].rule(), QuorumRule::Counted { write: replicas.len() - 1 });
        let gains_racks = self.notaries == Some(NOTARIES)
            && replicas.iter().all(|&node| self.site(node).has_named_rack);
        let by_rack = gains_racks.then(|| with(QuorumRule::ByRack)).flatten();
        by_rack.or_else(|| with(rule)).or_else(|| with(all_but_one))
    }

    fn count_nodes(&self) -> Result<(), Refusal> {
        let (holders, left) = (self.holders().count(), self.staying().count());
        for shard in self.shards() {
            let replicas = self.sides[shard].replicas().len();
            if holders < replicas {
                return Err(Refusal::TooFewHolders { needed: replicas, left: holders });
            }
            if left < replicas + self.notaries_for(shard) {
                return Err(Refusal::TooFewNodes { replicas, left });
            }
        }
        Ok(())
    }
}
