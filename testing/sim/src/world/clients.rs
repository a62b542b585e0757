//! Clients, who ask any node, in bursts so that their requests overlap.

use pawl_check::NIL;
use pawl_check::changes::{Command, FIELDS, Held, Test};
use pawl_core::{
    BRIEF_WAIT, DEADLINE, FEW_WRITES, Failure, MoveStage, NodeId, Operation, Outcome, QuorumRule,
    ShardId, ShardState, Ticket,
};

use super::direct::Client;
use super::events::Event;
use super::oracle::Intent;
use super::{MILLISECOND, World};
use crate::Mark;
use crate::node::Sent;

impl World {
    pub fn make_requests(&mut self) {
        let longest = if self.dice.chance(0.6) { 8 * MILLISECOND } else { self.plan.request_gap };
        let gap = self.dice.span(longest);
        self.agenda.add(gap, Event::Request);
        self.make_request();
    }

    pub fn make_request(&mut self) {
        let (id, key) = (self.any_node(), self.dice.below(self.plan.keys));
        // Now and then a node is given so many at once that they share rounds.
        for _ in 0..if self.misfortune(self.plan.bursts) { 12 } else { 1 } {
            let intent = self.any_intent(key);
            self.submit(id, key, intent);
        }
    }

    fn any_intent(&mut self, key: usize) -> Intent {
        match self.dice.below(20) {
            0 => Intent::List,
            8..=10 if self.plan.has_changes => self.any_change(key, 0),
            1..=10 => Intent::Read,
            12..=14 if self.plan.rival_loss.is_some() => {
                self.oracle.last_versioned_write(key).unwrap_or(Intent::Read)
            }
            11 => self.oracle.last_versioned_write(key).unwrap_or(Intent::Read),
            _ => {
                // Versions rise slowly and unevenly, so that writes tie and come late.
                let version =
                    self.agenda.now() * self.plan.versions / self.plan.calm_at + self.dice.span(6);
                let version = if self.dice.chance(self.plan.versioned) { version } else { 0 };
                if self.plan.has_changes && self.dice.chance(0.7) {
                    return self.any_change(key, version);
                }
                self.oracle.new_write(version, self.dice.chance(self.plan.deletes))
            }
        }
    }

    /// Most suit the kind of value that the register usually has.
    fn any_change(&mut self, key: usize, version: u64) -> Intent {
        let (new, old) = (self.oracle.new_value(), Test::Equals(self.oracle.last_value(key)));
        let is_hash = (key + self.plan.nodes).is_multiple_of(2) != self.dice.chance(0.05);
        Intent::Change(if version > 0 || (is_hash && self.dice.chance(0.1)) {
            Command::Put { version, value: Held::Hash([new, NIL, new]) }
        } else if is_hash {
            let (field, value) = (self.dice.below(FIELDS), self.dice.pick(&[new, new, NIL]));
            Command::SetField { field, value, overwrites: self.dice.chance(0.7) }
        } else {
            Command::PutIf {
                test: self.dice.pick(&[Test::Always, Test::Absent, Test::Present, old, old]),
                value: if self.dice.chance(0.2) { Held::Nothing } else { Held::String(new) },
                returns_old: self.dice.chance(0.7),
            }
        })
    }

    /// Returns the ticket, unless the node cannot take requests now.
    pub fn submit(&mut self, id: NodeId, key: usize, intent: Intent) -> Option<u64> {
        if !self.clients.is_empty() && self.dice.chance(0.5) {
            return Some(self.submit_directly(usize::from(id) % self.clients.len(), key, intent));
        }
        let ghost = self.any_ghost(id);
        self.as_ghost(id, ghost, |world| world.submit_to_node(id, key, intent))
    }

    fn submit_to_node(&mut self, id: NodeId, key: usize, intent: Intent) -> Option<u64> {
        if !self.machine(id).is_on || self.agenda.now() < self.machine(id).paused_until {
            return None;
        }
        let (ticket, shard, operation) = self.open_request(Some(id), key, intent);
        self.revocations.on_request(ticket);
        self.trace(format_args!("REQUEST {ticket} at {id}: key {key}, {intent:?}"));
        let (clock, mut out) = (self.clock(id), Sent::new());
        self.machine(id).node.submit((ticket, shard, operation), clock, &mut out);
        self.follow_up(id, out);
        Some(ticket)
    }

    /// `node` is `None` for a direct client's request.
    pub fn open_request(
        &mut self,
        node: Option<NodeId>,
        key: usize,
        intent: Intent,
    ) -> (Ticket, ShardId, Operation) {
        let (ticket, shard, operation) = self.oracle.on_request(node, key, intent);
        if let Operation::List { .. } = operation {
            self.listings.insert(ticket, (node, self.time_at(node)));
        }
        (ticket, shard, operation)
    }

    /// By a node's clock, which may jump, or else the true time.
    fn time_at(&self, node: Option<NodeId>) -> pawl_core::Micros {
        node.map_or(self.agenda.now(), |id| self.clock(id))
    }

    pub fn take_outcomes(&mut self, id: NodeId) {
        if self.machine(id).node.engine.coordinator.operations() > FEW_WRITES {
            self.met_a_queue.extend(self.oracle.open_writes());
        }
        let (clock, machine) = (self.clock(id), self.machine(id));
        let outcomes = machine.node.take_outcomes(clock, &mut Sent::new());
        if outcomes.is_empty() || !machine.is_on {
            return;
        }
        let counts = machine.node.engine.coordinator.take_read_counts();
        self.coverage.add(Mark::ReadRepeated, counts.repeated);
        self.coverage.add(Mark::ReadFinishing, counts.finishing);
        self.coverage.add(Mark::ReadShared, counts.shared);
        for (ticket, outcome) in outcomes {
            self.assert_revocations_hold(id, ticket, &outcome);
            let outcome = self.give_to_watches(ticket, outcome);
            if let Some(outcome) = outcome.and_then(|it| self.return_outcome(id, ticket, it)) {
                self.judge(ticket, &outcome);
            }
        }
    }

    pub fn judge(&mut self, ticket: Ticket, outcome: &Outcome) {
        self.trace(format_args!("OUTCOME {ticket}: {outcome:x?}"));
        let is_forgotten = *outcome == Outcome::Read(None) && self.oracle.had_a_record(ticket);
        self.coverage.add(Mark::ReadForgotten, is_forgotten.into());
        let shard = self.oracle.on_outcome(ticket, outcome);
        let has_queued = self.listings.remove(&ticket).is_some_and(|(node, began)| {
            self.time_at(node).abs_diff(began) >= DEADLINE - BRIEF_WAIT
        });
        self.coverage.hit(match outcome {
            Outcome::Read(_) => match self.true_state(shard) {
                ShardState::ReadOnly if self.do_replicas_suffice(shard, None) => Mark::ReadInOutage,
                ShardState::ReadOnly => Mark::ReadThroughNotaries,
                _ => Mark::Read,
            },
            Outcome::Written { .. }
                if self
                    .membership(shard)
                    .moving()
                    .is_some_and(|(stage, _)| stage != MoveStage::Preparing) =>
            {
                Mark::WrittenInAMove
            }
            Outcome::Written { .. } => {
                let (membership, serving) = (self.membership(shard), self.serving(shard));
                let is_whole = membership.has_enough_disks(|id| serving.contains(&id));
                if is_whole || membership.rule() != QuorumRule::ByRack {
                    Mark::Written
                } else {
                    Mark::WrittenWithoutARack
                }
            }
            Outcome::Stale { .. } => Mark::Stale,
            Outcome::Listed(_) => Mark::Listed,
            Outcome::Followed(_) => unreachable!("only watches follow a shard"),
            Outcome::Epoch(_) | Outcome::Offer(_) | Outcome::Resolved(_) => {
                unreachable!("this goes no further than the library")
            }
            Outcome::Failed(Failure::Uncertain) => Mark::Uncertain,
            Outcome::Failed(Failure::NoQuorum) => Mark::RefusedNoQuorum,
            Outcome::Failed(Failure::Halted) => Mark::RefusedHalted,
            Outcome::Failed(Failure::OutOfMemory | Failure::NoRoomInReach) => {
                Mark::RefusedOutOfMemory
            }
            Outcome::Failed(Failure::Lost) => panic!("no disk here has a bare tag"),
            // A node runs only a few of a shard's listings at once, and refuses one that has waited out its time.
            Outcome::Failed(Failure::Overloaded)
                if has_queued || self.met_a_queue.contains(&ticket) =>
            {
                Mark::RefusedNoQuorum
            }
            Outcome::Failed(Failure::Overloaded) => {
                let shed = self.clients.iter().map(Client::shed).sum();
                assert!(self.coverage.count(Mark::Shed) < shed, "a few requests were too many");
                Mark::Shed
            }
            Outcome::Changed { count: 0, .. } => Mark::ChangedNothing,
            Outcome::Changed { .. } => Mark::Changed,
            Outcome::Failed(Failure::WrongType) => Mark::WrongType,
            Outcome::Failed(Failure::HashTooLarge) => panic!("every hash is small"),
            Outcome::Failed(Failure::Withdrawn) => panic!("nobody withdrew a write"),
            Outcome::Failed(Failure::Forbidden) | Outcome::Inspected { .. } => {
                panic!("there are no users here")
            }
        });
    }
}
