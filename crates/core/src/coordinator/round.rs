//! What every kind of task uses to talk to its shard.

use super::Shared;
use crate::quorum::Voters;
use crate::{Answer, Epoch, Message, Micros, NodeId, Outbox, Quorums, Request, RoundId, ShardId};

pub(super) const LONGEST_RETRY_INTERVAL: Micros = 100_000;

/// A reply from one of the shard's replicas, to a round that the task awaits.
pub(super) struct Reply {
    pub from: NodeId,
    pub round: RoundId,
    /// `None` for a refusal.
    pub answer: Option<(Epoch, Answer)>,
}

/// When a task next sends its requests again.
#[derive(Clone, Default, Hash)]
pub(super) struct Retry {
    pub at: Micros,
    interval: Micros,
}

impl Retry {
    pub fn is_at_slowest(&self) -> bool {
        self.interval >= LONGEST_RETRY_INTERVAL
    }

    /// Waits longer than last time, but not past `checkpoint` if that is still to come.
    pub fn back_off(&mut self, now: Micros, checkpoint: Micros) {
        self.interval = (self.interval * 4).min(LONGEST_RETRY_INTERVAL);
        self.at = now.saturating_add(self.interval);
        if now < checkpoint {
            self.at = self.at.min(checkpoint);
        }
    }
}

pub(super) struct Context<'a> {
    pub shared: &'a mut Shared,
    pub slot: usize,
    pub shard: ShardId,
    pub retry: &'a mut Retry,
    pub now: Micros,
    pub out: &'a mut dyn Outbox,
}

impl Context<'_> {
    pub fn quorums(&self) -> Quorums {
        self.shared.settings.quorums
    }

    pub fn replicas(&self) -> &[NodeId] {
        self.shared.settings.replicas(self.shard)
    }

    pub fn new_round(&mut self) -> RoundId {
        self.shared.unique.draw_labelled(self.slot as u32)
    }

    pub fn retry_in(&mut self, interval: Micros) {
        *self.retry = Retry { at: self.now.saturating_add(interval), interval };
    }

    pub fn ask(&mut self, node: NodeId, round: RoundId, request: Request) {
        // A store's reply waits for the disk, so it says nothing about the peer's speed at reads.
        if !matches!(request, Request::Store { .. }) {
            self.shared.latencies.on_request(node, round, self.now);
        }
        self.out.send(node, Message::Request { round, shard: self.shard, request });
    }

    pub fn ask_all_but(&mut self, except: &Voters, round: RoundId, request: &Request) {
        for seat in 0..self.replicas().len() {
            let node = self.replicas()[seat];
            if !except.contains(node) {
                self.ask(node, round, request.clone());
            }
        }
    }

    pub fn tell_all(&mut self, message: &Message) {
        for &node in self.shared.settings.replicas(self.shard) {
            self.out.send(node, message.clone());
        }
    }

    pub fn possible_replicas(&self) -> usize {
        self.shared.latencies.possible(self.shard, self.replicas(), self.now)
    }
}

/// Keeps a quorum within one epoch: a replica left behind in an old epoch must not make up the
/// numbers in a new one.
pub(super) enum EpochCheck {
    Older,
    Same,
    /// All that the task has heard so far is void.
    Newer,
}

impl EpochCheck {
    pub fn advance(current: &mut Epoch, seen: Epoch) -> EpochCheck {
        if seen < *current {
            EpochCheck::Older
        } else if std::mem::replace(current, seen) == seen {
            EpochCheck::Same
        } else {
            EpochCheck::Newer
        }
    }
}
