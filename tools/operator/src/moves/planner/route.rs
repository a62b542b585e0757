//! The moves that take a shard to its seats, since no node may change its kind within one move.
//!
//! A node that is to change its kind leaves in one move, and comes back in the next. Meanwhile the
//! seat that waits for it is kept by a member that is leaving anyway, or by a spare node.

use pawl_core::{NodeId, Side};

use super::draft::Seats;
use super::{Request, Tenure};

/// What comes first in choosing who keeps a seat.
#[derive(Clone, Copy, PartialEq)]
enum Priority {
    FewMoves,
    /// A notary that is to become a replica waits until its rack has another notary, and
    /// a spare node may keep a replica's seat, at the cost of one more copy.
    Racks,
}

/// `None` if there are too few nodes to spare. The route is a safe one if either order gives that.
pub fn to(request: &Request, shard: usize, target: &Seats) -> Option<Vec<Side>> {
    let is_safe = |route: &Vec<Side>| is_safe(request, shard, route);
    let quick = walk(request, shard, target, Priority::FewMoves);
    if quick.as_ref().is_some_and(is_safe) {
        return quick;
    }
    walk(request, shard, target, Priority::Racks).filter(is_safe).or(quick)
}

/// Whether no step would fare worse in the loss of a rack than both the start and the end.
pub fn is_safe(request: &Request, shard: usize, route: &[Side]) -> bool {
    let Some((last, steps)) = route.split_last() else { return true };
    // By the racks as they are now named, which an old side may not know.
    let harm = |side: &Side| side.harm_of_a_rack(|node| request.site(node).rack);
    steps.iter().all(|step| harm(step) <= harm(&request.sides[shard]).max(harm(last)))
}

fn walk(request: &Request, shard: usize, target: &Seats, priority: Priority) -> Option<Vec<Side>> {
    let (from, last) = (&request.sides[shard], request.side(shard, target)?);
    // A replica and a notary that change places take three. Waiting for one another takes longer.
    let most_moves = if priority == Priority::FewMoves { 3 } else { 6 };
    let mut route = Vec::new();
    while route.len() < most_moves {
        let present = route.last().unwrap_or(from);
        if target.changes_of_kind(present) == 0 {
            route.extend((!is_same(present, &last)).then_some(last));
            return Some(route);
        }
        route.push(request.side(shard, &step(request, &Seats::of(present), target, priority))?);
    }
    None
}

/// Racks may be numbered differently, so long as they divide the members in the same way.
fn is_same(one: &Side, other: &Side) -> bool {
    let members = one.members();
    let agree = |a, b| (one.rack(a) == one.rack(b)) == (other.rack(a) == other.rack(b));
    Seats::of(one) == Seats::of(other)
        && one.rule() == other.rule()
        && members.iter().all(|&a| members.iter().all(|&b| agree(a, b)))
}

fn step(request: &Request, present: &Seats, target: &Seats, priority: Priority) -> Seats {
    let is_spare = |&node: &NodeId| !present.contains(node) && !target.contains(node);
    let mut spares = Vec::from_iter(request.staying().filter(is_spare));
    spares.sort_by_key(|&node| request.site(node).is_full);
    let fill = |wanted: &[NodeId], barred: &[NodeId], keepers: &[NodeId], apart: bool| {
        let mut seats = Vec::from_iter(wanted.iter().copied().filter(|it| !barred.contains(it)));
        while seats.len() < wanted.len() {
            let rank = |&&node: &&NodeId| {
                let site = request.site(node);
                let mates = seats.iter().filter(|&&it| request.site(it).rack == site.rack).count();
                (apart && mates > 0, target.contains(node), mates, site.tenure != Tenure::Staying)
            };
            let free = keepers.iter().filter(|node| !seats.contains(node));
            let Some(&keeper) = free.min_by_key(rank) else { break };
            seats.push(keeper);
        }
        seats
    };
    let for_racks = priority == Priority::Racks;
    let holders = spares.iter().filter(|&&node| for_racks && !request.site(node).notary_only);
    let keepers = Vec::from_iter(present.replicas.iter().chain(holders).copied());
    let replicas = fill(&target.replicas, &present.notaries, &keepers, false);
    spares.retain(|node| !replicas.contains(node));
    let keepers = [&present.notaries[..], &spares].concat();
    let notaries = match present.notaries[..] {
        [] => Vec::new(),
        _ => fill(&target.notaries, &present.replicas, &keepers, for_racks),
    };
    Seats { replicas, notaries }
}
