//! Making a record complete: store, confirm, settle.
//!
//! Store replies alone prove nothing, because a replica may reply, restart, and recover from peers
//! that the record has not reached yet. So once a write quorum has replied, each is asked whether
//! it is still the incarnation that did. If they all are, then at the instant that round began they
//! were all alive and all held the record, and any that restarts later must recover it.
//!
//! Which quorum confirms, and in what order, is free. A replica that has confirmed makes readers
//! wait until it settles, so a write first tries to *spare* the ones that this node reads from: it
//! leaves its reading partners out, and asks its own replica last. That also keeps those replicas
//! readable if an outage catches the write in flight.

use super::round::{Context, Reply};
use crate::quorum::Voters;
use crate::{Answer, Epoch, Incarnation, Key, Message, Micros, NodeId, Record, Request, RoundId};

/// Long enough for a flush, so that a store is sent twice only when something is wrong.
const STORE_RETRY: Micros = 25_000;
/// How long a write that has a quorum of stores waits for one that would spare readers.
const SPARING_GRACE: Micros = 2_000;

#[derive(Clone, Hash)]
pub(super) struct Finish {
    epoch: Epoch,
    record: Record,
    store_round: RoundId,
    /// The store replies in hand, in order of node, one for each.
    stored: Vec<(NodeId, Incarnation)>,
    confirm: Option<Confirm>,
    asks_self_last: bool,
    /// Until the first retry.
    spares_partners: bool,
}

#[derive(Clone, Hash)]
struct Confirm {
    round: RoundId,
    /// Fixed when the round begins: a store reply that comes later cannot join it.
    members: Vec<(NodeId, Incarnation)>,
    confirmed: Voters,
}

impl Finish {
    /// For a record that readers are waiting for already, or that has waited long.
    pub fn begin(epoch: Epoch, record: Record, context: &mut Context) -> Finish {
        let finish = Finish {
            epoch,
            record,
            store_round: context.new_round(),
            stored: Vec::new(),
            confirm: None,
            asks_self_last: false,
            spares_partners: false,
        };
        finish.send_stores(context);
        context.retry_in(STORE_RETRY);
        finish
    }

    pub fn sparing_readers(self, context: &Context) -> Finish {
        let is_replica = context.replicas().contains(&context.shared.node);
        Finish { asks_self_last: is_replica, spares_partners: is_replica, ..self }
    }

    pub fn awaits(&self, round: RoundId) -> bool {
        round == self.store_round
            || self.confirm.as_ref().is_some_and(|confirm| confirm.round == round)
    }

    /// Returns the record once it is complete.
    pub fn on_reply(&mut self, reply: Reply, context: &mut Context) -> Option<Record> {
        let Reply { from, round, answer } = reply;
        let quorum = context.quorums().write();
        match answer {
            Some((_, Answer::Stored { incarnation })) => {
                self.stored.retain(|&(node, _)| node != from);
                self.stored.push((from, incarnation));
                self.stored.sort_unstable();
            }
            Some((_, Answer::Confirmed)) => {
                let confirmed = &mut self.confirm.as_mut()?.confirmed;
                confirmed.insert(from);
                if confirmed.count() >= quorum {
                    self.send_settles(context);
                    return Some(self.record.clone());
                }
                if self.asks_self_last && confirmed.count() + 1 == quorum {
                    self.send_confirms(context);
                }
            }
            _ if round == self.store_round => {}
            // It has restarted since it stored, so its store reply is worth nothing.
            _ => {
                self.stored.retain(|&(node, _)| node != from);
                self.confirm = None;
            }
        }
        if self.confirm.is_none() && self.stored.len() >= quorum {
            self.choose_members(context);
        }
        None
    }

    pub fn retry(&mut self, context: &mut Context) {
        // The end of the grace is no sign that a store was lost.
        if !(std::mem::take(&mut self.spares_partners) && self.has_quorum(context)) {
            self.send_stores(context);
        }
        if self.is_new_round_promising(context) {
            self.begin_confirm(self.stored.clone(), context);
        } else {
            self.send_confirms(context);
        }
    }

    /// A replica that stored late, or was spared, can stand in for one that has gone quiet. If the
    /// stand-ins are too few, a new round would only expose the record on them too.
    fn is_new_round_promising(&self, context: &Context) -> bool {
        let Some(confirm) = &self.confirm else { return self.has_quorum(context) };
        let is_likely = |store: &&(NodeId, Incarnation)| {
            store.0 == context.shared.node
                || confirm.confirmed.contains(store.0)
                || !confirm.members.contains(store)
        };
        confirm.members != self.stored
            && self.stored.iter().filter(is_likely).count() >= context.quorums().write()
    }

    fn has_quorum(&self, context: &Context) -> bool {
        self.stored.len() >= context.quorums().write()
    }

    fn choose_members(&mut self, context: &mut Context) {
        let mut members = self.stored.clone();
        if self.spares_partners {
            members.retain(|&(node, _)| !context.is_reading_partner(node));
            if members.len() < context.quorums().write() {
                if context.are_all_answering() {
                    return context.retry_in(SPARING_GRACE);
                }
                (members, self.spares_partners) = (self.stored.clone(), false);
            }
        }
        let hedges = members.iter().map(|&(node, _)| context.shared.latencies.hedge(node));
        context.retry_in(2 * hedges.max().unwrap_or(STORE_RETRY));
        self.begin_confirm(members, context);
    }

    fn begin_confirm(&mut self, members: Vec<(NodeId, Incarnation)>, context: &mut Context) {
        let round = context.new_round();
        self.confirm = Some(Confirm { round, members, confirmed: Voters::default() });
        self.send_confirms(context);
    }

    fn send_stores(&self, context: &mut Context) {
        let mut stored = Voters::default();
        self.stored.iter().for_each(|&(node, _)| stored.insert(node));
        let request = Request::Store { epoch: self.epoch, record: self.record.clone() };
        context.ask_all_but(&stored, self.store_round, &request);
    }

    fn send_confirms(&self, context: &mut Context) {
        let Some(confirm) = &self.confirm else { return };
        let (epoch, key, tag) = (self.epoch, Key::new(self.record.key()), self.record.tag());
        let me = context.shared.node;
        let is_own_turn =
            !self.asks_self_last || confirm.confirmed.count() + 1 >= context.quorums().write();
        let is_due = |node| !confirm.confirmed.contains(node) && (node != me || is_own_turn);
        for &(node, incarnation) in confirm.members.iter().filter(|&&(node, _)| is_due(node)) {
            context.ask(
                node,
                confirm.round,
                Request::Confirm { epoch, key: key.clone(), tag, incarnation },
            );
        }
    }

    fn send_settles(&self, context: &mut Context) {
        let (shard, key) = (context.shard, Key::new(self.record.key()));
        let settle = Message::Settle { shard, epoch: self.epoch, key, tag: self.record.tag() };
        for &node in context.shared.settings.replicas(shard) {
            context.out.send(node, settle.clone());
        }
    }
}
