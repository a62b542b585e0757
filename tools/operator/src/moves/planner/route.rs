//! The moves that take a shard to its seats, since no node may change its kind within one move.
//!
//! A node that is to change its kind leaves in one move, and comes back in the next. Meanwhile the
//! seat that waits for it is kept by a member that is leaving anyway, or by a spare node.

use pawl_core::{NodeId, Side};

use super::draft::Seats;
use super::{Request, Tenure};

/// A replica and a notary that change places take three.
const MOST_MOVES: usize = 3;

/// `None` if there are too few nodes to spare.
pub fn to(request: &Request, shard: usize, target: &Seats) -> Option<Vec<Side>> {
    let (from, last) = (&request.sides[shard], request.side(shard, target)?);
    let mut route = Vec::new();
    while route.len() < MOST_MOVES {
        let present = route.last().unwrap_or(from);
        if target.changes_of_kind(present) == 0 {
            route.extend((!is_same(present, &last)).then_some(last));
            return Some(route);
        }
        route.push(request.side(shard, &step(request, &Seats::of(present), target))?);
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

fn step(request: &Request, present: &Seats, target: &Seats) -> Seats {
    let is_spare = |&node: &NodeId| !present.contains(node) && !target.contains(node);
    let spares = Vec::from_iter(request.staying().filter(is_spare));
    let fill = |wanted: &[NodeId], sitting: &[NodeId], barred: &[NodeId], spares: &[NodeId]| {
        let mut seats = Vec::from_iter(wanted.iter().copied().filter(|it| !barred.contains(it)));
        while seats.len() < wanted.len() {
            let rank = |&&node: &&NodeId| {
                let site = request.site(node);
                let mates = seats.iter().filter(|&&it| request.site(it).rack == site.rack).count();
                (target.contains(node), mates, site.tenure != Tenure::Staying)
            };
            let free = sitting.iter().chain(spares).filter(|node| !seats.contains(node));
            let Some(&keeper) = free.min_by_key(rank) else { break };
            seats.push(keeper);
        }
        seats
    };
    let replicas = fill(&target.replicas, &present.replicas, &present.notaries, &[]);
    let notaries = match present.notaries[..] {
        [] => Vec::new(),
        _ => fill(&target.notaries, &present.notaries, &present.replicas, &spares),
    };
    Seats { replicas, notaries }
}
