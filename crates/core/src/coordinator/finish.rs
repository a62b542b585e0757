//! Making a record complete: store, settle.
//!
//! A replica may reply to a store, restart, and recover from peers that the record has not reached
//! yet. But it tells those peers its new generation, and their replies carry that. So a reply counts
//! only while no other reply knows of a later generation of its sender.

use super::round::{Context, Reply};
use crate::quorum::Voters;
use crate::{
    Answer, CrashVector, Epoch, Generation, Key, Message, Micros, Record, Request, RoundId,
};

/// Long enough for a flush, so that a store is sent twice only when something is wrong.
const STORE_RETRY: Micros = 25_000;

#[derive(Clone, Hash)]
pub(super) struct Finish {
    epoch: Epoch,
    record: Record,
    round: RoundId,
    /// The replies that count, as seat and generation, in order of seat.
    stored: Vec<(usize, Generation)>,
    latest: CrashVector,
}

impl Finish {
    pub fn begin(epoch: Epoch, record: Record, context: &mut Context) -> Finish {
        let (round, latest) = (context.new_round(), CrashVector::default());
        let finish = Finish { epoch, record, round, stored: Vec::new(), latest };
        finish.retry(context);
        context.retry_in(STORE_RETRY);
        finish
    }

    pub fn awaits(&self, round: RoundId) -> bool {
        round == self.round
    }

    /// Returns the record once it is complete.
    pub fn on_reply(&mut self, reply: Reply, context: &mut Context) -> Option<Record> {
        let Some((_, Answer::Stored { vector })) = reply.answer else { return None };
        let seat = context.shared.settings.seat(context.shard, reply.from)?;
        self.latest.merge(&vector);
        self.stored.push((seat, vector.get(seat)));
        self.stored.retain(|&(seat, generation)| generation == self.latest.get(seat));
        self.stored.sort_unstable();
        self.stored.dedup();
        if self.stored.len() < context.quorums().write() {
            return None;
        }
        self.send_settles(context);
        Some(self.record.clone())
    }

    pub fn retry(&self, context: &mut Context) {
        let mut stored = Voters::default();
        self.stored.iter().for_each(|&(seat, _)| stored.insert(context.replicas()[seat]));
        let request = Request::Store { epoch: self.epoch, record: self.record.clone() };
        context.ask_all_but(&stored, self.round, &request);
    }

    fn send_settles(&self, context: &mut Context) {
        let (shard, key) = (context.shard, Key::new(self.record.key()));
        let settle = Message::Settle { shard, epoch: self.epoch, key, tag: self.record.tag() };
        for &node in context.shared.settings.replicas(shard) {
            context.out.send(node, settle.clone());
        }
    }
}
