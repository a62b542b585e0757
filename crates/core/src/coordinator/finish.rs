//! Making a record complete: store, confirm, settle.
//!
//! Store replies alone prove nothing, because a replica may reply, restart, and recover from peers
//! that the record has not reached yet. So once a write quorum has replied, each is asked whether
//! it is still the incarnation that did. If they all are, then at the instant that round began they
//! were all alive and all held the record, and any that restarts later must recover it.

use super::round::{Context, Reply};
use crate::quorum::Voters;
use crate::{Answer, Epoch, Incarnation, Key, Message, Micros, NodeId, Record, Request, RoundId};

/// Long enough for a flush, so that a store is sent twice only when something is wrong.
const STORE_RETRY: Micros = 25_000;

#[derive(Clone, Hash)]
pub(super) struct Finish {
    epoch: Epoch,
    record: Record,
    store_round: RoundId,
    /// The store replies in hand, in order of node, one for each.
    stored: Vec<(NodeId, Incarnation)>,
    confirm: Option<Confirm>,
}

#[derive(Clone, Hash)]
struct Confirm {
    round: RoundId,
    /// Fixed when the round begins: a store reply that comes later cannot join it.
    members: Vec<(NodeId, Incarnation)>,
    confirmed: Voters,
}

impl Finish {
    pub fn begin(epoch: Epoch, record: Record, context: &mut Context) -> Finish {
        let finish = Finish {
            epoch,
            record,
            store_round: context.new_round(),
            stored: Vec::new(),
            confirm: None,
        };
        finish.send_stores(context);
        context.retry_in(STORE_RETRY);
        finish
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
            }
            _ if round == self.store_round => {}
            // It has restarted since it stored, so its store reply is worth nothing.
            _ => {
                self.stored.retain(|&(node, _)| node != from);
                self.confirm = None;
            }
        }
        if self.confirm.is_none() && self.stored.len() >= quorum {
            self.begin_confirm(context);
            let hedges = self.stored.iter().map(|&(node, _)| context.shared.latencies.hedge(node));
            context.retry_in(2 * hedges.max().unwrap_or(STORE_RETRY));
        }
        None
    }

    pub fn retry(&mut self, context: &mut Context) {
        self.send_stores(context);
        match &self.confirm {
            // A replica that stored late can stand in for one that has since gone quiet.
            Some(confirm) if confirm.members != self.stored => self.begin_confirm(context),
            _ => self.send_confirms(context),
        }
    }

    fn begin_confirm(&mut self, context: &mut Context) {
        let (round, members) = (context.new_round(), self.stored.clone());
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
        for &(node, incarnation) in
            confirm.members.iter().filter(|(node, _)| !confirm.confirmed.contains(*node))
        {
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
