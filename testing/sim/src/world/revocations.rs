//! Revocations. A list of users is only its version here, and a request is checked against it as it ends.

use std::collections::{BTreeMap, HashMap};

use pawl_core::{NodeId, Order, Outcome, ProcessId, ShardId, Ticket};
use pawl_operator_core::{Confirmations, Ledger};

use super::World;
use super::events::Stimulus;
use super::offers::Trouble;
use crate::Mark;

#[derive(Default)]
pub struct Revocations {
    /// The operator's version, and the last that it has called confirmed.
    signed: u64,
    confirmed: u64,
    /// The processes that had it in the last survey.
    holders: BTreeMap<NodeId, ProcessId>,
    /// The version that went ahead of each order when it was first sent.
    ahead_of: HashMap<Order, u64>,
    /// The version that was confirmed when each request began.
    due: BTreeMap<Ticket, u64>,
}

impl Revocations {
    pub fn revoke(&mut self) {
        self.signed += 1;
        self.holders.clear();
    }

    pub fn on_order(&mut self, order: &Order) {
        self.ahead_of.entry(order.clone()).or_insert(self.signed);
    }

    pub fn ahead_of(&self, order: &Order) -> u64 {
        self.ahead_of.get(order).copied().unwrap_or(self.signed)
    }

    pub fn on_request(&mut self, ticket: Ticket) {
        self.due.extend((self.confirmed > 0).then_some((ticket, self.confirmed)));
    }
}

impl World {
    /// Says whether what follows the list on its link counts.
    pub fn offer_users(&mut self, id: NodeId, version: u64) -> bool {
        if self.trouble(id) != Some(Trouble::OldKeys) {
            self.machine(id).users = self.machine(id).users.max(version);
        }
        self.machine(id).users >= version
    }

    /// One survey. The host chooses which process of each node answers it.
    pub fn step_revocation(&mut self) {
        let Revocations { signed, confirmed, .. } = self.revocations;
        if signed == confirmed {
            return;
        }
        let (now, mut seen) = (self.agenda.now(), BTreeMap::new());
        for id in 0..self.plan.nodes as NodeId {
            if self.agenda.now() >= self.operator.blind_until[usize::from(id)] {
                self.transmit(id, Stimulus::Users(signed));
                seen.insert(id, self.any_ghost(id));
            }
        }
        let life = |(id, ghost): (NodeId, Option<usize>)| {
            let index = usize::from(id);
            let it = ghost.map_or(&self.machines[index], |it| &self.ghosts[index][it].machine);
            (it.is_on && now >= it.paused_until).then_some((id, it))
        };
        let seen = BTreeMap::from_iter(seen.into_iter().filter_map(life));
        let holders = seen.iter().filter(|it| it.1.users >= signed);
        let holders =
            BTreeMap::from_iter(holders.map(|(&id, it)| (id, it.node.cell_state.process)));
        let before = std::mem::replace(&mut self.revocations.holders, holders.clone());
        let confirmations = Confirmations {
            defence: self.admissions.signed_cells.last().map(|it| it.defence),
            is_at_rest: self.operator.ledgers().all(Ledger::is_at_rest),
            has_kept_it: &|id| holders.get(&id).is_some_and(|it| before.get(&id) == Some(it)),
            // The operator's link brings the manifest first.
            is_checked: &|id| {
                seen.get(&id).is_some_and(|it| {
                    it.manifest >= self.admissions.generation_began
                        && self.admissions.would_pass(id, &it.node.cell_state)
                })
            },
        };
        let is_covered = |(shard, ledger)| {
            let reports = seen.iter().filter_map(|(&id, it)| Some((id, it.node.report(shard)?)));
            confirmations.cover(self.membership(shard), ledger, &Vec::from_iter(reports))
        };
        if self.shards().zip(self.operator.ledgers()).all(is_covered) {
            self.trace(format_args!("REVOCATION {signed} is confirmed"));
            self.coverage.hit(Mark::RevocationConfirmed);
            self.revocations.confirmed = signed;
            self.shards().for_each(|shard| self.assert_no_quorum_lacks(signed, shard));
        }
    }

    /// The host could lead a request to just the processes that lack it.
    fn assert_no_quorum_lacks(&self, version: u64, shard: ShardId) {
        let (membership, mut lacking) = (self.membership(shard), BTreeMap::<_, Vec<_>>::new());
        for &id in membership.members() {
            let ghosts = self.ghosts[usize::from(id)].iter().map(|it| &it.machine);
            for it in ghosts.chain([&self.machines[usize::from(id)]]) {
                let report =
                    it.node.report(shard).filter(|it| it.membership == membership.number());
                if it.is_on
                    && it.users < version
                    && self.admissions.would_pass(id, &it.node.cell_state)
                    && let Some(epoch) = report.and_then(|it| it.standing.serving_epoch())
                {
                    lacking.entry(epoch).or_default().push(id);
                }
            }
        }
        let is_quorum = |nodes: &Vec<_>| membership.is_read_quorum(|id| nodes.contains(&id));
        assert!(!lacking.values().any(is_quorum), "shard {shard} lacks a revocation: {lacking:x?}");
    }

    pub fn assert_revocations_hold(&mut self, id: NodeId, ticket: Ticket, outcome: &Outcome) {
        if let Some(due) = self.revocations.due.remove(&ticket)
            && !matches!(outcome, Outcome::Failed(_))
        {
            assert!(self.machine(id).users >= due, "node {id} has served a revoked password");
            self.coverage.hit(Mark::ServedAfterRevocation);
        }
    }
}
