//! Fills each shard's vacant seats, and puts right what it can of its spread over the racks.

use std::collections::BTreeMap;

use pawl_core::NodeId;

use super::Scope;
use super::draft::{Draft, Role, Seats};
use super::flaws::Grave;

/// A shard is offered only the least loaded nodes, so that a large cluster is planned quickly.
const OFFERED: usize = 32;
const OFFERED_PER_RACK: usize = 12;

/// Seats that differ by one step, and the node that the step brings in, if any.
type Change = (Seats, Option<(NodeId, Role)>);

/// Returns whether anything changed. Each step leaves a shard with lesser flaws, so this ends.
pub fn all(draft: &mut Draft) -> bool {
    let mut has_changed = false;
    let request = draft.request;
    for shard in request.shards().filter(|&shard| request.is_in_scope(shard)) {
        let tolerated = match request.scope {
            Scope::Everything => draft.standard.unavoidable(shard),
            Scope::Leavers => draft.standard.inherited(shard),
        };
        while let Some(better) = improvement(draft, shard, tolerated) {
            draft.set(shard, better);
            has_changed = true;
        }
    }
    has_changed
}

fn improvement(draft: &Draft, shard: usize, tolerated: Grave) -> Option<Seats> {
    let present = draft.standard.judge(shard, draft.seats(shard)).grave;
    if present <= tolerated {
        return None;
    }
    let rank = |(seats, newcomer): Change| {
        let flaws = draft.standard.judge(shard, &seats);
        let burden = newcomer.map(|(it, role)| (draft.load(it, role), draft.strangers(it, &seats)));
        let grave = flaws.grave.max(tolerated);
        // As in a plan, a notary's place matters more than its node's load, and a replica's less.
        let slight = newcomer.filter(|it| it.1 == Role::Notary).map(|_| flaws.slight);
        (grave < present).then(|| ((grave, draft.effort(shard, &seats), slight, burden), seats))
    };
    let best = |changes: Vec<Change>| {
        changes.into_iter().filter_map(rank).min_by(|a, b| a.0.cmp(&b.0)).map(|(_, seats)| seats)
    };
    best(replacements(draft, shard)).or_else(|| best(changes_of_kind(draft, shard)))
}

/// A free node takes a seat, and a vacant one if there is any.
fn replacements(draft: &Draft, shard: usize) -> Vec<Change> {
    let (request, seats) = (draft.request, draft.seats(shard));
    let is_full = request.vacancies(shard, seats) == 0;
    let may_go = |old: &&NodeId| is_full || request.must_give_up(**old, seats);
    let mut changes = Vec::new();
    for (role, sitting) in [(Role::Replica, &seats.replicas), (Role::Notary, &seats.notaries)] {
        for free in offered(draft, seats, role) {
            let replace = |&old| (seats.exchanging(old, free), Some((free, role)));
            changes.extend(sitting.iter().filter(may_go).map(replace));
            if role == Role::Notary && sitting.len() < request.notaries_for(shard) {
                let notaries = [&sitting[..], &[free]].concat();
                changes.push((Seats { notaries, ..seats.clone() }, Some((free, role))));
            }
        }
    }
    changes
}

/// A replica becomes a notary, or a notary a replica, and the seat that it leaves is filled.
fn changes_of_kind(draft: &Draft, shard: usize) -> Vec<Change> {
    let (seats, mut changes) = (draft.seats(shard), Vec::new());
    let [holders, any] = [Role::Replica, Role::Notary].map(|role| offered(draft, seats, role));
    for &replica in &seats.replicas {
        for &notary in &seats.notaries {
            let swapped = seats.exchanging(replica, notary);
            let refill = |old, free, role| (swapped.exchanging(old, free), Some((free, role)));
            changes.extend(holders.iter().map(|&free| refill(notary, free, Role::Replica)));
            if !draft.request.site(notary).notary_only {
                changes.extend(any.iter().map(|&free| refill(replica, free, Role::Notary)));
                changes.push((swapped, None));
            }
        }
    }
    changes
}

fn offered(draft: &Draft, seats: &Seats, role: Role) -> Vec<NodeId> {
    let (mut of_kind, mut of_rack) = ([0, 0], BTreeMap::<_, usize>::new());
    let mut nodes = draft.by_load(role);
    nodes.retain(|&node| {
        let site = draft.request.site(node);
        let kind = &mut of_kind[usize::from(site.notary_only)];
        let rack = of_rack.entry((site.rack, site.notary_only)).or_default();
        let is_offered = !seats.contains(node) && *rack < OFFERED_PER_RACK && *kind < OFFERED;
        *rack += usize::from(is_offered);
        *kind += usize::from(is_offered);
        is_offered
    });
    nodes
}
