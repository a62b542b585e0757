//! What every kind of task uses to talk to its shard.

use super::Shared;
use crate::flow::timing::INTERVAL;
use crate::{
    Answer, Epoch, Limits, Membership, Message, Micros, NodeId, Outbox, Request, RoundId, Settings,
    ShardId,
};

/// A reply from one of the shard's members, to a round that the task awaits.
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
    began_at: Micros,
    interval: Micros,
    /// Since the round began.
    timeouts: u8,
    /// Some of its requests have yet to leave with a check.
    pub is_waiting_to_leave: bool,
}

impl Retry {
    pub fn is_at_slowest(&self) -> bool {
        self.interval >= INTERVAL
    }

    pub fn age_of_round(&self, now: Micros) -> Micros {
        now.abs_diff(self.began_at)
    }

    /// The members' time counts from now.
    pub fn on_left(&mut self, now: Micros) {
        if std::mem::take(&mut self.is_waiting_to_leave) && self.timeouts == 0 {
            (self.at, self.began_at) = (now.saturating_add(self.interval), now);
        }
    }

    /// Waits longer than last time, but not past `checkpoint` if that is still to come.
    pub fn back_off(&mut self, now: Micros, checkpoint: Micros) {
        self.timeouts = self.timeouts.saturating_add(1);
        self.interval = (self.interval * 4).min(INTERVAL);
        self.at = now.saturating_add(self.interval);
        if now < checkpoint {
            self.at = self.at.min(checkpoint);
        }
    }
}

pub(super) struct Context<'a> {
    pub shared: &'a mut Shared,
    pub slot: usize,
    pub settings: &'a Settings,
    pub shard: ShardId,
    pub membership: &'a Membership,
    pub retry: &'a mut Retry,
    pub now: Micros,
    pub out: &'a mut dyn Outbox,
}

impl Context<'_> {
    pub fn new_round(&mut self) -> RoundId {
        self.shared.unique.draw_labelled(self.slot as u32)
    }

    /// The highest minimum that the shard's members have lately named for records like those of `version`.
    pub fn minimum(&self, version: u64) -> u64 {
        self.shared.minimums[usize::from(self.shard)].1.of(version)
    }

    /// Returns the new [`Context::minimum`].
    pub fn note_minimum(&mut self, epoch: Epoch, version: u64, minimum: u64) -> u64 {
        let minimums = &mut self.shared.minimums[usize::from(self.shard)];
        raise(minimums, epoch, Limits::new(version, minimum)).of(version)
    }

    /// The shard's limits that are known to be complete, and their epoch.
    pub fn limits(&self) -> (Epoch, Limits) {
        self.shared.limits[usize::from(self.shard)]
    }

    /// These must be complete. Returns the highest that are known in that epoch.
    pub fn note_limits(&mut self, epoch: Epoch, limits: Limits) -> Limits {
        raise(&mut self.shared.limits[usize::from(self.shard)], epoch, limits)
    }

    /// How long to wait for `node` before asking others.
    pub fn patience(&self, node: NodeId) -> Micros {
        self.shared.choice.peers.patience(node)
    }

    /// A round may also have to wait for a packet at each end of the slowest link.
    pub fn retry_in(&mut self, interval: Micros) {
        let (me, advice) = (self.shared.node, &self.shared.choice.peers.advice);
        let members = if advice.is_all_well() { &[] } else { self.membership.members() };
        let pace = members.iter().map(|&node| advice.pace_between(me, node)).max();
        let interval = (interval + 2 * pace.unwrap_or(0)).min(INTERVAL);
        let (at, began_at) = (self.now.saturating_add(interval), self.now);
        *self.retry = Retry { at, began_at, interval, timeouts: 0, ..*self.retry };
    }

    fn message(&self, round: RoundId, request: Request) -> Message {
        Message::Request { round, shard: self.shard, membership: self.membership.number(), request }
    }

    /// For any request but a store.
    #[inline]
    pub fn ask(&mut self, node: NodeId, round: RoundId, request: Request) {
        let message = self.message(round, request);
        let has_left = self.shared.send_with_check((node, round, message), self.now, self.out);
        self.retry.is_waiting_to_leave |= !has_left;
    }

    /// A store needs no check. One that is not hurried may wait for a later packet, so it is not timed.
    pub fn ask_to_store(&mut self, nodes: &[(NodeId, bool)], round: RoundId, store: Request) {
        let has_a_record = matches!(store, Request::Store { .. });
        for &(node, is_hurried) in nodes {
            // A replica's reply to a record waits for the disk, so it says nothing of its speed at reads.
            if is_hurried && (!has_a_record || self.membership.is_notary(node)) {
                self.shared.choice.peers.on_request(node, round, self.now);
            }
        }
        self.out.send_to_each(nodes, self.message(round, store));
    }

    /// Whether a request that `node` has not answered in time is probably only waiting its turn. A
    /// link keeps its order, so a peer that is answering earlier requests will come to this one, and
    /// sending it again would add to an overload. But a broken link loses requests, so at the 4th,
    /// 8th and 16th timeouts none is taken to be waiting.
    pub fn is_queued_at(&self, node: NodeId) -> bool {
        let may_be_lost = self.retry.timeouts >= 4 && self.retry.timeouts.is_power_of_two();
        self.is_on_its_way(node)
            || (!may_be_lost && self.shared.choice.is_answering(node, self.now))
    }

    /// The same, where the queue is too long to leave any doubt.
    pub fn is_on_its_way(&self, node: NodeId) -> bool {
        self.shared.choice.is_on_its_way(node, self.retry.began_at, self.now)
    }

    pub fn tell_all(&mut self, message: &Message) {
        for &node in self.membership.members() {
            self.out.send(node, message.clone());
        }
    }

    /// Silence does not rule a member out, since it may be only a stall.
    pub fn may_answer(&self, node: NodeId) -> bool {
        self.shared.choice.may_answer(self.shard, node, self.now)
    }

    /// Whether a member is cut off, is not serving, or has been silent for long.
    pub fn is_absent(&self, node: NodeId) -> bool {
        self.shared.choice.is_absent(self.shard, node, self.now)
    }
}

/// Counters begin again in each epoch.
pub(super) fn raise((of, known): &mut (Epoch, Limits), epoch: Epoch, limits: Limits) -> Limits {
    if std::mem::replace(of, epoch) != epoch {
        *known = Limits::default();
    }
    known.raise_to(limits);
    *known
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
