//! A read: it goes to one node, and to another as well if that is late or refuses. The first answer stands.
//!
//! Each copy leaves after the read began, and its node makes a whole read of it. So any one answer is right.

use pawl_core::{
    Ask, BRIEF_WAIT, DEADLINE, Failure, INTERVAL, Key, Micros, NodeId, Operation, Outcome, Record,
    TARGET, Voters,
};

use super::nodes::Fault;
use super::{Context, Hedged};

#[derive(Clone)]
pub(super) struct Reading {
    key: Key,
    /// The nodes that have a copy and have not replied.
    awaited: Voters,
    first: Option<NodeId>,
    refusals: u32,
    /// When the last copy left.
    asked_at: Micros,
    pub outcome: Option<Outcome>,
    /// When [`Reading::on_timeout`] is due.
    pub due_at: Micros,
}

impl Reading {
    pub fn begin(key: Key, first: Option<NodeId>, context: &mut Context) -> Reading {
        let awaited = Voters::default();
        let mut reading = Reading {
            key,
            awaited,
            first: None,
            refusals: 0,
            asked_at: 0,
            outcome: None,
            due_at: 0,
        };
        reading.ask(first, context);
        reading
    }

    pub fn awaits(&self, node: NodeId) -> bool {
        self.awaited.contains(node)
    }

    /// `outcome` is `None` if the node's connection has failed.
    pub fn on_reply(&mut self, from: NodeId, outcome: Option<Outcome>, context: &mut Context) {
        if !self.awaits(from) {
            return;
        }
        self.awaited.remove(from);
        let is_final = match &outcome {
            Some(Outcome::Read(record)) => !record.as_ref().is_some_and(Record::is_bare),
            Some(Outcome::Failed(Failure::Lost | Failure::Forbidden)) => true,
            Some(Outcome::Failed(Failure::Halted)) => !context.is_outsider(from),
            Some(Outcome::Failed(Failure::NoQuorum)) => context.is_cell_lost(from),
            // Another node may have room. But if none has, a second try would double the overload.
            Some(Outcome::Failed(Failure::Overloaded)) => {
                context.nodes.blame(from, Fault::Refused, context.now);
                self.awaited.is_empty()
                    && (self.refusals > 0 || !context.may_hedge(Hedged::Read, 1))
            }
            _ => false,
        };
        if is_final {
            // The node was no slower than the others, so the delay was the network's. A quiet client's savings are
            // large beside its traffic, and a crowd that spent them all would turn that delay into a collapse.
            if self.first == Some(from) && !self.awaited.is_empty() && context.nodes.peers.is_quiet
            {
                context.budgets[Hedged::Read as usize].halve();
            }
            let is_replica = context.route.is_replica(from);
            *if is_replica { &mut context.counts.direct } else { &mut context.counts.relayed } += 1;
            self.outcome = outcome;
            return;
        }
        context.on_refusal(from);
        self.refusals += 1;
        // The first other try follows at once, and then the pause doubles.
        let pause = self.refusals.checked_sub(2).map_or(0, |tries| TARGET << (tries + 1).min(6));
        let again_at = context.now.saturating_add(pause);
        self.due_at = if self.awaited.is_empty() { again_at } else { self.due_at.min(again_at) };
    }

    pub fn on_timeout(&mut self, age: Micros, context: &mut Context) {
        let other = context.nodes.choose_reader(context.route, &self.awaited, context.now);
        let cost = context.count_alive(&self.awaited);
        let is_left_behind = context.nodes.peers.is_left_behind(context.now - age);
        if self.awaited.is_empty()
            || (other.is_some()
                && !self.may_be_the_network(context)
                && (is_left_behind || context.may_hedge(Hedged::Read, cost)))
        {
            if !self.awaited.is_empty() {
                context.nodes.hedged_at = Some(context.now);
            }
            self.ask(other, context);
        } else {
            // A hedge is free if those that are late are dead, which shows once another has answered. A crowd
            // that asked at once would add to its own stall.
            let is_time = !context.nodes.peers.is_quiet || age >= DEADLINE / 2;
            let sheds = |node| context.nodes.peers.advice.of(node).shed_percent() > 0;
            let is_flooded = || self.may_be_the_network(context) || self.awaited.iter().any(sheds);
            if is_time
                && !(context.nodes.is_of_a_crowd() && is_flooded())
                && self.awaited.iter().count() == 1
                && context.nodes.is_out_of_touch(context.now)
            {
                other.into_iter().for_each(|node| context.sound(node));
            }
            let patience = self
                .awaited
                .iter()
                .map(|it| context.nodes.peers.patience(it))
                .fold(INTERVAL / 2, Micros::min);
            self.due_at = context.now.saturating_add(2 * patience);
        }
        if age >= DEADLINE / 2 {
            // There is no time left to try the others at leisure.
            self.due_at = self.due_at.min(context.now.saturating_add(INTERVAL));
        }
    }

    /// No node has done better, not even the one that was given the last hedge. They may all be dead, so this holds
    /// another back only for a time. That grows with the crowd, since the quieter its clients are, the more of
    /// them meet a flood with no advice and a full budget of hedges.
    fn may_be_the_network(&self, context: &Context) -> bool {
        let shortest = if context.nodes.is_of_a_crowd() { BRIEF_WAIT } else { BRIEF_WAIT / 2 };
        let longest = (context.nodes.dial_window / 32).clamp(shortest, DEADLINE / 2);
        let (peers, now) = (&context.nodes.peers, context.now);
        // Hedges that leave together share a packet.
        let is_unanswered = |at| at < now && now - at < longest && !peers.is_overtaken(at);
        !peers.is_overtaken(self.asked_at) && context.nodes.hedged_at.is_some_and(is_unanswered)
    }

    fn ask(&mut self, node: Option<NodeId>, context: &mut Context) {
        let Some(node) = node else {
            self.due_at = context.now.saturating_add(TARGET);
            return;
        };
        context.call(node, Ask::Run(Operation::Read { key: self.key.clone() }));
        context.nodes.on_read(node, context.id, context.now, context.out);
        self.first.get_or_insert(node);
        // A register that is being written holds up its reads at every node.
        let patience = context.nodes.patience_for_a_read(node, context.route)
            << self.awaited.iter().count().min(8);
        self.awaited.insert(node);
        (self.asked_at, self.due_at) = (context.now, context.now.saturating_add(patience));
    }
}
