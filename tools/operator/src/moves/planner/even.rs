//! Evens out the nodes' shares of each role, and leaves no shard with graver flaws for it.
//!
//! The busiest node hands one shard to the least busy that can take it. If none can, it goes along
//! the shortest chain of nodes, each of which takes one shard and gives up another.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use pawl_core::NodeId;

use super::Scope;
use super::draft::{Draft, ROLES, Role, Seats};

/// How many of the shards that could be handed over are compared.
const COMPARED: usize = 24;

struct Handover {
    giver: NodeId,
    shard: usize,
    seats: Seats,
}

/// Returns whether anything changed. Each chain makes one role's shares more even, so this ends.
pub fn out(draft: &mut Draft) -> bool {
    let mut has_changed = false;
    for role in ROLES {
        let mut stuck = BTreeSet::new();
        loop {
            let mut nodes = draft.by_load(role);
            nodes.retain(|node| !stuck.contains(node));
            let Some((&busiest, others)) = nodes.split_last() else { break };
            if draft.load(busiest, role) <= draft.load(nodes[0], role) + 1 {
                break;
            }
            match find_chain(draft, role, busiest, others) {
                Ok(chain) => {
                    chain.into_iter().for_each(|link| draft.set(link.shard, link.seats));
                    has_changed = true;
                }
                Err(reached) => stuck.extend(reached),
            }
        }
    }
    has_changed
}

/// Fails with the nodes that it reached, none of which can shed a shard either.
fn find_chain(
    draft: &Draft,
    role: Role,
    busiest: NodeId,
    others: &[NodeId],
) -> Result<Vec<Handover>, Vec<NodeId>> {
    let mut reached = BTreeMap::<NodeId, Handover>::new();
    let mut queue = VecDeque::from([busiest]);
    while let Some(giver) = queue.pop_front() {
        // Two changes that are each harmless may not be so together, so a chain uses a shard once.
        let links = std::iter::successors(reached.get(&giver), |link| reached.get(&link.giver));
        let used: Vec<_> = links.map(|link| link.shard).collect();
        for &taker in others {
            if reached.contains_key(&taker) {
                continue;
            }
            let Some(link) = best_handover(draft, role, giver, taker, &used) else { continue };
            if draft.load(taker, role) + 1 < draft.load(busiest, role) {
                let chain = std::iter::successors(Some(link), |link| reached.remove(&link.giver));
                return Ok(chain.collect());
            }
            reached.insert(taker, link);
            queue.push_back(taker);
        }
    }
    Err(reached.into_keys().chain([busiest]).collect())
}

fn best_handover(
    draft: &Draft,
    role: Role,
    giver: NodeId,
    taker: NodeId,
    used: &[usize],
) -> Option<Handover> {
    let rank = |&shard: &usize| {
        let present = draft.seats(shard);
        // A notary may become a replica, but evening out notaries must not undo the replicas.
        let may_promote = draft.request.scope == Scope::Everything;
        let is_able = match role {
            Role::Replica if may_promote => !present.replicas.contains(&taker),
            Role::Replica | Role::Notary => !present.contains(taker),
            Role::First => present.replicas.contains(&taker),
        };
        if !is_able
            || draft.standard.would_crowd(present, giver, taker)
            || used.contains(&shard)
            || !draft.may_relieve(shard, giver, role)
        {
            return None;
        }
        let seats = present.exchanging(giver, taker);
        let (before, after) =
            (draft.standard.judge(shard, present), draft.standard.judge(shard, &seats));
        // What the draft has gained in slight flaws is not worth a longer chain.
        let at_first = || {
            let side = &draft.request.sides[shard];
            let is_whole = side.notaries().len() == seats.notaries.len()
                && draft.request.vacancies(shard, &Seats::of(side)) == 0;
            is_whole && after.slight <= draft.standard.judge(shard, &Seats::of(side)).slight
        };
        let is_harmless =
            after.grave <= before.grave && (role != Role::Notary || after <= before || at_first());
        let (was, is) = (draft.effort(shard, present), draft.effort(shard, &seats));
        let has_room = is.new_on_full_nodes <= was.new_on_full_nodes;
        let rank = (
            seats.changes_of_kind(&draft.request.sides[shard]),
            is.cmp(&was),
            after.slight.cmp(&before.slight),
            !draft.is_moving(shard),
            draft.strangers(taker, &seats),
        );
        (is_harmless && has_room).then_some((rank, Handover { giver, shard, seats }))
    };
    let choices = draft.held(giver, role).iter().filter_map(rank).take(COMPARED);
    choices.min_by_key(|choice| choice.0).map(|choice| choice.1)
}
