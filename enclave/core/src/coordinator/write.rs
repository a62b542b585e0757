//! A write: learn the newest tag, choose a higher one, and finish the record.

use super::finish::Finish;
use super::round::{Context, EpochCheck, Reply};
use crate::record::{HIGHEST_CLOCK, HIGHEST_LEAP};
use crate::timing::SLOW_ROUND;
use crate::voters::Voters;
use crate::{
    Answer, Command, Contents, Epoch, Era, Failure, Membership, Micros, NodeId, Outcome, Period,
    Record, Request, RoundId, Settings, Stamp, Tag, Value, Write,
};

#[derive(Clone, Hash)]
#[expect(clippy::large_enum_variant, reason = "every write that succeeds becomes the larger")]
pub(super) enum Writing {
    Querying(Query),
    /// The record is the client's own, or the one that stands in its way.
    Finishing {
        finish: Finish,
        then: Outcome,
        /// The version of the newest record that the query found.
        found: u64,
        /// That record is this write's own.
        is_repeat: bool,
    },
}

#[derive(Clone, Hash)]
pub(super) struct Query {
    write: Write,
    /// The clock ranks a write that has no stamp above an earlier one that was abandoned. It is read as the
    /// write begins, so that a pause of this node cannot raise it.
    began: Micros,
    round: RoundId,
    epoch: Epoch,
    seen: Seen,
    /// Members that are not asked, since they are ready for a store and the tag is known without them.
    presumed: Voters,
    /// Those that have been asked and have not replied.
    awaited: Voters,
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

impl Writing {
    pub fn begin(write: Write, context: &mut Context) -> Writing {
        Writing::Querying(Query::begin(write, context))
    }

    pub fn awaits(&self, round: RoundId) -> bool {
        match self {
            Writing::Querying(query) => query.awaits(round),
            Writing::Finishing { finish, .. } => finish.awaits(round),
        }
    }

    pub fn key(&self) -> &[u8] {
        match self {
            Writing::Querying(query) => &query.write.key,
            Writing::Finishing { finish, .. } => finish.record().key(),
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
            Writing::Querying(query) => (query.seen.newest.version, query.seen.newest.version),
            Writing::Finishing { finish, found, .. } => (*found, finish.record().tag().version),
        };
        match own {
            // The rider may be small enough to fit, so it is worth trying again.
            Outcome::Failed(Failure::Uncertain | Failure::OutOfMemory) => {
                Outcome::Failed(Failure::NoQuorum)
            }
            // The record may have been complete before the rider began.
            Outcome::Written { .. }
                if matches!(self, Writing::Finishing { is_repeat: true, .. }) =>
            {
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
        matches!(self, Writing::Finishing { then: Outcome::Written { .. }, .. })
    }

    /// A write that has met a record in its way needs no room of its own.
    pub fn lacks_room_at(&self, node: NodeId) -> bool {
        let Writing::Querying(Query { seen, .. }) = self else { return false };
        seen.blocker.is_none() && seen.without_room.contains(node)
    }

    pub fn lacks_only_room(&self, membership: &Membership) -> bool {
        let Writing::Querying(Query { seen, .. }) = self else { return false };
        let has_room = |node| seen.heard.contains(node) && !seen.without_room.contains(node);
        membership.is_write_quorum(|node| seen.heard.contains(node))
            && !membership.is_write_quorum(has_room)
    }

    pub fn into_finish(self) -> Option<Finish> {
        match self {
            Writing::Querying(_) => None,
            Writing::Finishing { finish, .. } => Some(finish),
        }
    }

    pub fn on_reply(&mut self, reply: Reply, context: &mut Context) -> Option<Outcome> {
        match self {
            Writing::Querying(query) => query.hear(reply, context.membership),
            Writing::Finishing { finish, then, .. } => {
                return finish.on_reply(reply, context).map(|_| then.clone());
            }
        }
        self.advance(context)
    }

    /// Does what the replies to its query so far call for.
    pub fn advance(&mut self, context: &mut Context) -> Option<Outcome> {
        let Writing::Querying(query) = self else { return None };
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
        let (found, is_repeat) = (query.seen.newest.version, query.is_repeat(context.settings));
        *self = Writing::Finishing { finish, then, found, is_repeat };
        None
    }

    pub fn begin_again(&mut self, context: &mut Context) {
        match self {
            Writing::Querying(query) => query.begin_again(context),
            Writing::Finishing { finish, .. } => finish.begin_again(context),
        }
    }

    pub fn retry(&mut self, context: &mut Context) {
        match self {
            Writing::Querying(query) if query.presumed.is_empty() => {
                let queued: Voters =
                    query.awaited.iter().filter(|&it| context.is_queued_at(it)).collect();
                query.send(
                    |query, it| !(query.seen.heard.contains(it) || queued.contains(it)),
                    context,
                )
            }
            Writing::Querying(query) if query.awaited.iter().all(|it| context.is_queued_at(it)) => {
            }
            Writing::Querying(query) => query.ask_presumed(context),
            Writing::Finishing { finish, .. } => finish.retry(context),
        }
    }
}

impl Query {
    pub fn begin(write: Write, context: &mut Context) -> Query {
        let (round, epoch, seen, presumed, awaited) = Default::default();
        let mut query = Query { write, began: context.now, round, epoch, seen, presumed, awaited };
        query.begin_again(context);
        query
    }

    pub fn begin_again(&mut self, context: &mut Context) {
        (self.epoch, self.seen, self.awaited) = Default::default();
        (self.round, self.presumed) = (context.new_round(), presume(context));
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
    pub fn take_up(&mut self, write: &Write) -> bool {
        let Write { key, version, command, .. } = std::mem::replace(&mut self.write, write.clone());
        (&key, version, &command) == (&write.key, write.version, &write.command)
    }

    fn send(&mut self, is_chosen: impl Fn(&Query, NodeId) -> bool, context: &mut Context) {
        let value = self.value().flatten().map(Value::as_bytes);
        let size_bytes = Record::size_for(&self.write.key, value) as u32;
        for &node in context.membership.members() {
            if is_chosen(self, node) {
                self.awaited.insert(node);
                let (key, version) = (self.write.key.clone(), self.write.version);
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
        let has_told = |node| seen.heard.contains(node) && membership.is_replica(node);
        let is_up = |node| seen.heard.contains(node) || self.presumed.contains(node);
        let has_room = |node| !seen.without_room.contains(node);
        match &seen.blocker {
            _ if !membership.is_read_quorum(has_told) => Step::Wait,
            _ if self.is_turned_down(context.settings) => {
                Step::Answer(Outcome::Floor(self.period(), seen.newest))
            }
            _ if self.value().is_none() || !self.is_in_its_epoch() => {
                Step::Answer(Outcome::Failed(Failure::NoQuorum))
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
        let seen = &mut self.seen;
        seen.heard.insert(reply.from);
        if era != 0 {
            seen.era = era;
        }
        if no_room {
            seen.without_room.insert(reply.from);
        }
        let is_bare = |blocker: &Option<Record>| blocker.as_ref().is_some_and(Record::is_bare);
        seen.bare.retain(|&(node, _)| node != reply.from);
        seen.bare.extend(is_bare(&blocker).then_some((reply.from, tag)));
        if membership.is_notary(reply.from) || tag < seen.newest {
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

    /// A reset may have opened a later epoch. An announced query can be older than the peek, and what it found may
    /// since have been reset. And a shard that is restored from backups goes back to a lower epoch.
    fn is_in_its_epoch(&self) -> bool {
        !self.write.only_seeks_floor()
            && self.write.last_epoch.is_none_or(|last| last.matches(self.period()))
    }

    /// Such a write is answered with the floor, by which its sender may rank it again.
    fn is_turned_down(&self, settings: &Settings) -> bool {
        if self.is_repeat(settings) && self.is_in_its_epoch() {
            // The copy that stored it has checked the guess. Only that one knows what a delete found.
            return self.value() == Some(None);
        }
        let is_outranked = self.write.version == 0
            && self.seen.blocker.is_none()
            && Some(self.seen.newest.counter) >= self.write.counter();
        self.write.is_guess() && (!self.is_in_its_epoch() || is_outranked)
    }

    /// Whether the newest record is that of another copy of this plain write.
    fn is_repeat(&self, settings: &Settings) -> bool {
        let Write { version: 0, stamp: Some(stamp), .. } = self.write else {
            return false;
        };
        self.seen.newest.counter == stamp.counter
            && self.seen.newest.writer
                == fingerprint(Some(stamp.nonce), self.value().flatten(), settings)
    }

    fn leaps_too_far(&self) -> bool {
        self.write.counter() > Some(HIGHEST_LEAP.max(self.seen.newest.counter + 1))
    }

    fn verdict(&self, blocker: &Record) -> Outcome {
        Contents::of(Some(blocker)).apply(self.write.version, &self.write.command).outcome
    }

    /// `None` for a command that needs the register's value, which no query fetches.
    fn value(&self) -> Option<Option<&Value>> {
        if let Command::Put(value) = &self.write.command { Some(value.as_ref()) } else { None }
    }

    fn record(&self, context: &mut Context) -> Record {
        let Write { ref key, version, authorship, stamp, .. } = self.write;
        let (counter, writer) = match (version, stamp) {
            // A record that outranks this one was not complete when the write began.
            (0, Some(Stamp { nonce, counter, .. })) => {
                (counter, fingerprint(Some(nonce), self.value().flatten(), context.settings))
            }
            (0, None) => {
                let counter = (self.seen.newest.counter + 1).max(self.began.min(HIGHEST_CLOCK));
                (counter, context.shared.unique.draw())
            }
            // Every copy of a versioned write makes the same record, so one that comes late can
            // change nothing, not even the outcome of a contest between two values of one version.
            _ => (0, fingerprint(None, self.value().flatten(), context.settings)),
        };
        let tag = Tag { epoch: self.epoch, version, counter, writer };
        let has_floor = version == 0 && stamp.is_some_and(|it| !it.is_guess);
        assert!(tag > self.seen.newest || has_floor || self.is_repeat(context.settings));
        Contents { version, value: self.value().flatten().cloned() }.to_record(key, tag, authorship)
    }
}

/// The members that a write need not ask: those that are ready, but for a read quorum of replicas.
/// That is the one which this node's reads use, so that the query shares their packets.
fn presume(context: &Context) -> Voters {
    let Context { shard, membership, now, .. } = *context;
    let choice = &context.shared.choice;
    let mut ranked = choice.rank(shard, membership, context.shared.node, now);
    ranked.retain(|node| membership.is_replica(*node));
    let needed = membership.complete_read_quorum(|_| false, &ranked).unwrap_or(ranked);
    let is_spared = |&node: &NodeId| !needed.contains(&node) && choice.is_ready(shard, node, now);
    membership.members().iter().copied().filter(is_spared).collect()
}

/// Keyed, so that nobody can find two values with one tag.
fn fingerprint(nonce: Option<u128>, value: Option<&Value>, settings: &Settings) -> u128 {
    let mut hasher = blake3::Hasher::new_keyed(&settings.digest_key);
    if let Some(nonce) = nonce {
        hasher.update(b"nonce").update(&nonce.to_le_bytes());
    }
    if let Some(Value::Hash(_)) = value {
        hasher.update(b"hash");
    }
    let value = value.map(Value::as_bytes);
    hasher.update(if value.is_some() { b"value" } else { b"tombstone" });
    hasher.update(value.unwrap_or_default());
    u128::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("32 bytes"))
}
