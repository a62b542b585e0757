//! A write: learn the newest tag, choose a higher one, and finish the record.

use super::finish::Finish;
use super::round::{Context, EpochCheck, Reply};
use crate::record::{HIGHEST_CLOCK, HIGHEST_LEAP};
use crate::timing::SLOW_ROUND;
use crate::voters::Voters;
use crate::{
    Answer, Epoch, Era, Failure, Key, Membership, Micros, NodeId, Operation, Outcome, Period,
    Record, Request, RoundId, Settings, Tag,
};

#[derive(Clone, Hash)]
#[expect(clippy::large_enum_variant, reason = "every write that succeeds becomes the larger")]
pub(super) enum Write {
    Querying(Query),
    /// The record is the client's own, or the one that stands in its way.
    Finishing {
        finish: Finish,
        then: Outcome,
        /// The version of the newest record that the query found.
        found: u64,
    },
}

#[derive(Clone, Hash)]
pub(super) struct Query {
    key: Key,
    version: u64,
    value: Option<Box<[u8]>>,
    last_epoch: Option<Period>,
    counter: Counter,
    round: RoundId,
    epoch: Epoch,
    seen: Seen,
    /// Members that are not asked, since they are ready for a store and the tag is known without them.
    presumed: Voters,
    /// Those that have been asked and have not replied.
    awaited: Voters,
}

/// Where a plain write's counter comes from.
#[derive(Clone, Copy, Hash)]
enum Counter {
    /// The clock when the write began. Its only part is to rank a later write above an earlier one that
    /// was abandoned, so a pause of this node must not raise it.
    Clock(Micros),
    /// See [`Operation::RankedWrite`].
    Given(u64),
    Guessed(Period, u64),
    /// See [`Operation::FindFloor`].
    Sought,
}

#[derive(Clone, Default, Hash)]
struct Seen {
    era: Era,
    heard: Voters,
    without_room: Voters,
    /// The members whose newest record is a bare tag, with that tag.
    bare: Vec<(NodeId, Tag)>,
    newest: Tag,
    is_settled: bool,
    has_value: bool,
    blocker: Option<Record>,
}

/// What the replies to a query call for.
enum Step {
    Wait,
    Answer(Outcome),
    /// Give this outcome once the record is complete.
    Finish(Record, Outcome),
}

impl Write {
    pub fn begin(write: Operation, context: &mut Context) -> Write {
        Write::Querying(Query::begin(write, context))
    }

    pub fn awaits(&self, round: RoundId) -> bool {
        match self {
            Write::Querying(query) => query.awaits(round),
            Write::Finishing { finish, .. } => finish.awaits(round),
        }
    }

    pub fn key(&self) -> &[u8] {
        match self {
            Write::Querying(query) => &query.key,
            Write::Finishing { finish, .. } => finish.record().key(),
        }
    }

    /// What becomes of a write of this `version` that was waiting when this one began, and was left to
    /// ride on it. Both are plain, or the rider's version is the lower.
    ///
    /// The query began after the rider did. If it found nothing in the rider's way, the rider is
    /// ordered just before the first record that outranks it, which is this one at the latest. Nothing of
    /// it was ever stored, so if this write fails, however it does, the rider is refused cleanly.
    pub fn outcome_for_rider(&self, version: u64, own: &Outcome) -> Outcome {
        let (found, in_force) = match self {
            Write::Querying(query) => (query.seen.newest.version, query.seen.newest.version),
            Write::Finishing { finish, found, .. } => (*found, finish.record().tag().version),
        };
        match own {
            // The rider may be small enough to fit, so it is worth trying again.
            Outcome::Failed(Failure::Uncertain | Failure::OutOfMemory) => {
                Outcome::Failed(Failure::NoQuorum)
            }
            Outcome::Written { .. } if (1..=found).contains(&version) => {
                Outcome::Stale { version: in_force }
            }
            own => own.clone(),
        }
    }

    /// Whether the client's value has left this node.
    pub fn may_take_effect(&self) -> bool {
        matches!(self, Write::Finishing { then: Outcome::Written { .. }, .. })
    }

    /// A write that has met a record in its way needs no room of its own.
    pub fn lacks_room_at(&self, node: NodeId) -> bool {
        let Write::Querying(Query { seen, .. }) = self else { return false };
        seen.blocker.is_none() && seen.without_room.contains(node)
    }

    pub fn lacks_only_room(&self, membership: &Membership) -> bool {
        let Write::Querying(Query { seen, .. }) = self else { return false };
        let has_room = |node| seen.heard.contains(node) && !seen.without_room.contains(node);
        membership.is_write_quorum(|node| seen.heard.contains(node))
            && !membership.is_write_quorum(has_room)
    }

    pub fn into_finish(self) -> Option<Finish> {
        match self {
            Write::Querying(_) => None,
            Write::Finishing { finish, .. } => Some(finish),
        }
    }

    pub fn on_reply(&mut self, reply: Reply, context: &mut Context) -> Option<Outcome> {
        match self {
            Write::Querying(query) => query.hear(reply, context.membership),
            Write::Finishing { finish, then, .. } => {
                return finish.on_reply(reply, context).map(|_| then.clone());
            }
        }
        self.advance(context)
    }

    /// Does what the replies to its query so far call for.
    pub fn advance(&mut self, context: &mut Context) -> Option<Outcome> {
        let Write::Querying(query) = self else { return None };
        let (record, then) = match query.decide(context) {
            Step::Wait if query.awaited.is_empty() && !query.presumed.is_empty() => {
                query.ask_presumed(context);
                return None;
            }
            Step::Wait => return None,
            Step::Answer(outcome) => return Some(outcome),
            Step::Finish(record, then) => (record, then),
        };
        let finish = Finish::begin(query.epoch, record, context);
        *self = Write::Finishing { finish, then, found: query.seen.newest.version };
        None
    }

    pub fn begin_again(&mut self, context: &mut Context) {
        match self {
            Write::Querying(query) => query.begin_again(context),
            Write::Finishing { finish, .. } => finish.begin_again(context),
        }
    }

    pub fn retry(&mut self, context: &mut Context) {
        match self {
            Write::Querying(query) if query.presumed.is_empty() => {
                let queued: Voters =
                    query.awaited.iter().filter(|&it| context.is_queued_at(it)).collect();
                query.send(
                    |query, it| !(query.seen.heard.contains(it) || queued.contains(it)),
                    context,
                )
            }
            Write::Querying(query) if query.awaited.iter().all(|it| context.is_queued_at(it)) => {}
            Write::Querying(query) => query.ask_presumed(context),
            Write::Finishing { finish, .. } => finish.retry(context),
        }
    }
}

impl Query {
    pub fn begin(write: Operation, context: &mut Context) -> Query {
        let (key, version, value, last_epoch, counter) = match write {
            Operation::Write { key, version, value, last_epoch } => {
                (key, version, value, last_epoch, Counter::Clock(context.now))
            }
            Operation::RankedWrite { key, value, epoch, counter, is_guess: false } => {
                (key, 0, value, Some(epoch), Counter::Given(counter))
            }
            Operation::RankedWrite { key, value, epoch, counter, is_guess: true } => {
                (key, 0, value, None, Counter::Guessed(epoch, counter))
            }
            Operation::FindFloor { key } => (key, 0, None, None, Counter::Sought),
            Operation::Read { .. } | Operation::List { .. } => unreachable!("it is a write"),
        };
        let (round, epoch, seen, presumed, awaited) = Default::default();
        let mut query = Query {
            key,
            version,
            value,
            last_epoch,
            counter,
            round,
            epoch,
            seen,
            presumed,
            awaited,
        };
        query.begin_again(context);
        query
    }

    pub fn begin_again(&mut self, context: &mut Context) {
        (self.epoch, self.seen, self.awaited) = Default::default();
        (self.round, self.presumed) =
            (context.new_round(), presume(self.turns_to_notaries(context), context));
        self.send(|query, node| !query.presumed.contains(node), context);
        self.set_retry(context);
    }

    pub fn awaits(&self, round: RoundId) -> bool {
        self.round == round
    }

    pub fn set_retry(&self, context: &mut Context) {
        let patience = self.awaited.iter().map(|node| context.patience(node)).max();
        let has_spare_replicas = self.presumed.iter().any(|it| context.membership.is_replica(it));
        context.retry_in(patience.filter(|_| has_spare_replicas).unwrap_or(SLOW_ROUND));
    }

    /// False unless this is the write that was announced. Its client's password may have been revoked since
    /// the query, which vouches only for what was sent before it.
    pub fn take_up(&mut self, write: &Operation) -> bool {
        let Operation::Write { key, version, value, last_epoch } = write else { return false };
        self.last_epoch = *last_epoch;
        (key, *version, value) == (&self.key, self.version, &self.value)
    }

    fn send(&mut self, is_chosen: impl Fn(&Query, NodeId) -> bool, context: &mut Context) {
        let size_bytes = Record::size_for(&self.key, self.value.as_deref()) as u32;
        for &node in context.membership.members() {
            if is_chosen(self, node) {
                self.awaited.insert(node);
                let (key, version) = (self.key.clone(), self.version);
                context.ask(node, self.round, Request::Query { key, version, size_bytes });
            }
        }
    }

    /// Those that were asked first are late or have refused, so asking them again can wait a retry.
    fn ask_presumed(&mut self, context: &mut Context) {
        let presumed = std::mem::take(&mut self.presumed);
        self.send(|_, node| presumed.contains(node), context);
        context.retry_in(SLOW_ROUND);
    }

    /// A read quorum of replicas is enough to know the newest tag. But nothing is stored until a
    /// write quorum seems to be up, so that an outage gives a clean refusal and not an uncertain write.
    fn decide(&self, context: &mut Context) -> Step {
        let (membership, seen) = (context.membership, &self.seen);
        if self.turns_to_notaries(context) && membership.can_read(|node| seen.heard.contains(node))
        {
            return Step::Answer(Outcome::Floor(self.period(), seen.newest));
        }
        let has_told = |node| seen.heard.contains(node) && membership.is_replica(node);
        let is_up = |node| seen.heard.contains(node) || self.presumed.contains(node);
        let has_room = |node| !seen.without_room.contains(node);
        match &seen.blocker {
            _ if !membership.is_read_quorum(has_told) => Step::Wait,
            // A reset may have opened a later epoch. An announced query can be older than the peek, and what it
            // found may since have been reset.
            // And a shard that is restored from backups goes back, so that its resets open lower epochs, or this one again.
            _ if self.last_epoch.is_some_and(|last| !last.matches(self.period())) => {
                Step::Answer(Outcome::Failed(Failure::NoQuorum))
            }
            _ if self.seeks_floor() || self.is_wrong_guess() => {
                Step::Answer(Outcome::Floor(self.period(), seen.newest))
            }
            // Without the value there is no telling whether this write is the one in force.
            Some(blocker) if blocker.is_bare() => {
                let lacks_it = |&node: &NodeId| seen.bare.contains(&(node, seen.newest));
                let is_lost = membership.members().iter().all(lacks_it);
                if is_lost { Step::Answer(Outcome::Failed(Failure::Lost)) } else { Step::Wait }
            }
            Some(blocker) if seen.is_settled => Step::Answer(self.verdict(blocker)),
            // The client may act on the answer, so the record that it rests on must be complete.
            Some(blocker) if membership.is_write_quorum(is_up) => {
                Step::Finish(blocker.clone(), self.verdict(blocker))
            }
            None if self.leaps_too_far() => Step::Answer(Outcome::Failed(Failure::NoQuorum)),
            None if !membership.is_write_quorum(has_room) => {
                Step::Answer(Outcome::Failed(Failure::OutOfMemory))
            }
            None if membership.is_write_quorum(|node| is_up(node) && has_room(node)) => {
                Step::Finish(self.record(context), Outcome::Written { existed: seen.has_value })
            }
            _ => Step::Wait,
        }
    }

    pub fn hear(&mut self, reply: Reply, membership: &Membership) {
        self.awaited.remove(reply.from);
        let Some((epoch, Answer::Newest { tag, is_settled, has_value, no_room, blocker, era })) =
            reply.answer
        else {
            return;
        };
        match EpochCheck::advance(&mut self.epoch, epoch) {
            EpochCheck::Older => return,
            EpochCheck::Same => {}
            EpochCheck::Newer => self.seen = Seen::default(),
        }
        // The tag of a notary of release 0.2 would look like a lost value, so it counts only for a floor.
        let counts = self.seeks_floor() || !membership.is_notary(reply.from);
        let seen = &mut self.seen;
        seen.heard.insert(reply.from);
        seen.era = era.0.unwrap_or(seen.era);
        if no_room {
            seen.without_room.insert(reply.from);
        }
        let is_bare = |blocker: &Option<Record>| blocker.as_ref().is_some_and(Record::is_bare);
        seen.bare.retain(|&(node, _)| node != reply.from);
        seen.bare.extend(is_bare(&blocker).then_some((reply.from, tag)));
        if !counts || tag < seen.newest {
            return;
        }
        if (tag, !is_bare(&blocker), is_settled)
            > (seen.newest, !is_bare(&seen.blocker), seen.is_settled)
        {
            (seen.newest, seen.is_settled, seen.has_value, seen.blocker) =
                (tag, is_settled, has_value, blocker);
        }
    }

    fn period(&self) -> Period {
        Period { epoch: self.epoch, era: self.seen.era }
    }

    fn seeks_floor(&self) -> bool {
        matches!(self.counter, Counter::Sought)
    }

    /// A floor is only a tag, so the notaries can give it, as they can a read's, if too few replicas are in reach.
    fn turns_to_notaries(&self, context: &Context) -> bool {
        let is_at_hand = |node| context.membership.is_replica(node) && !context.is_absent(node);
        self.seeks_floor() && !context.membership.is_read_quorum(is_at_hand)
    }

    /// Such a write is answered with the floor, by which its client is to rank it again.
    fn is_wrong_guess(&self) -> bool {
        let Counter::Guessed(epoch, counter) = self.counter else { return false };
        let is_outranked = self.seen.newest.counter >= counter;
        !epoch.matches(self.period()) || (is_outranked && self.seen.blocker.is_none())
    }

    fn leaps_too_far(&self) -> bool {
        let (Counter::Given(counter) | Counter::Guessed(_, counter)) = self.counter else {
            return false;
        };
        counter > HIGHEST_LEAP.max(self.seen.newest.counter + 1)
    }

    fn verdict(&self, blocker: &Record) -> Outcome {
        Outcome::of_blocked_write(self.version, self.value.as_deref(), blocker)
    }

    fn record(&self, context: &mut Context) -> Record {
        let (counter, writer) = match (self.version, self.counter) {
            // A record that outranks this one was not complete when the write began.
            (0, Counter::Given(counter) | Counter::Guessed(_, counter)) => {
                (counter, context.shared.unique.draw())
            }
            (0, Counter::Clock(began)) => {
                let counter = (self.seen.newest.counter + 1).max(began.min(HIGHEST_CLOCK));
                (counter, context.shared.unique.draw())
            }
            // Every copy of a versioned write makes the same record, so one that comes late can
            // change nothing, not even the outcome of a contest between two values of one version.
            _ => (0, fingerprint(self.value.as_deref(), context.settings)),
        };
        let tag = Tag { epoch: self.epoch, version: self.version, counter, writer };
        assert!(tag > self.seen.newest || matches!(self.counter, Counter::Given(_)));
        Record::new(&self.key, tag, self.value.as_deref())
    }
}

/// The members that a write need not ask: those that are ready, but for a read quorum of replicas.
/// That is the one which this node's reads use, so that the query shares their packets.
fn presume(needs_notaries: bool, context: &Context) -> Voters {
    let Context { shard, membership, now, .. } = *context;
    let choice = &context.shared.choice;
    let mut ranked = choice.rank(shard, membership, context.shared.node, now);
    ranked.retain(|node| membership.is_replica(*node));
    let needed = membership.complete_read_quorum(|_| false, &ranked).unwrap_or(ranked);
    let is_needed = |node| needed.contains(&node) || (needs_notaries && membership.is_notary(node));
    let is_spared = |&node: &NodeId| !is_needed(node) && choice.is_ready(shard, node, now);
    membership.members().iter().copied().filter(is_spared).collect()
}

/// Keyed, so that nobody can find two values with one tag.
fn fingerprint(value: Option<&[u8]>, settings: &Settings) -> u128 {
    let mut hasher = blake3::Hasher::new_keyed(&settings.digest_key);
    hasher.update(if value.is_some() { b"value" } else { b"tombstone" });
    hasher.update(value.unwrap_or_default());
    u128::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("32 bytes"))
}
