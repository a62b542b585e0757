//! A write: learn the newest tag, choose a higher one, and finish the record.

use super::finish::Finish;
use super::round::{Context, EpochCheck, Reply};
use crate::voters::Voters;
use crate::{
    Answer, Epoch, Failure, Key, Membership, Micros, Outcome, Record, Request, RoundId, Settings,
    Tag,
};

const QUERY_RETRY: Micros = 25_000;

/// However far the host moves the clock, it leaves most of the counter's range unused.
const HIGHEST_CLOCK: Micros = 1 << 62;

#[derive(Clone, Hash)]
pub(super) enum Write {
    Querying(Query),
    /// The record is the client's own, or the one that stands in its way.
    Finishing {
        finish: Finish,
        then: Outcome,
    },
}

#[derive(Clone, Hash)]
pub(super) struct Query {
    key: Key,
    version: u64,
    value: Option<Box<[u8]>>,
    round: RoundId,
    epoch: Epoch,
    seen: Seen,
    /// Notaries that took a store just now. They are not asked, since they may be far away.
    presumed: Voters,
}

#[derive(Clone, Default, Hash)]
struct Seen {
    heard: Voters,
    without_room: Voters,
    /// The replicas whose newest record is the bare tag of `newest`.
    without_value: Voters,
    newest: Tag,
    is_settled: bool,
    has_value: bool,
    blocker: Option<Record>,
}

impl Write {
    pub fn begin(key: Key, version: u64, value: Option<Box<[u8]>>, context: &mut Context) -> Write {
        let (latencies, mut presumed) = (&context.shared.latencies, Voters::default());
        for &node in context.membership.members() {
            if context.membership.is_notary(node)
                && latencies.is_ready(context.shard, node, context.now)
            {
                presumed.insert(node);
            }
        }
        let query = Query {
            presumed,
            key,
            version,
            value,
            round: context.new_round(),
            epoch: 0,
            seen: Seen::default(),
        };
        query.send(&query.presumed, context);
        context.retry_in(QUERY_RETRY);
        Write::Querying(query)
    }

    pub fn awaits(&self, round: RoundId) -> bool {
        match self {
            Write::Querying(query) => query.round == round,
            Write::Finishing { finish, .. } => finish.awaits(round),
        }
    }

    /// Whether the client's value has left this node.
    pub fn may_take_effect(&self) -> bool {
        matches!(self, Write::Finishing { then: Outcome::Written { .. }, .. })
    }

    pub fn into_finish(self) -> Option<Finish> {
        match self {
            Write::Querying(_) => None,
            Write::Finishing { finish, .. } => Some(finish),
        }
    }

    pub fn on_reply(&mut self, reply: Reply, context: &mut Context) -> Option<Outcome> {
        let query = match self {
            Write::Querying(query) => query,
            Write::Finishing { finish, then } => {
                return finish.on_reply(reply, context).map(|_| then.clone());
            }
        };
        let membership = context.membership;
        query.hear(reply, membership);
        let seen = &query.seen;
        let has_told = |node| seen.heard.contains(node) && membership.is_replica(node);
        let is_up = |node| seen.heard.contains(node) || query.presumed.contains(node);
        let has_room = |node| !seen.without_room.contains(node);
        // A read quorum is enough to know the newest tag. But nothing is stored until a write quorum
        // seems to be up, so that an outage gives a clean refusal and not an uncertain write.
        let (record, then) = match &seen.blocker {
            // Without the value there is no telling whether this write is the one in force.
            Some(blocker) if blocker.is_bare() => {
                let is_lost =
                    membership.replicas().iter().all(|&node| seen.without_value.contains(node));
                return is_lost.then_some(Outcome::Failed(Failure::Lost));
            }
            Some(blocker) if seen.is_settled && membership.is_read_quorum(has_told) => {
                return Some(query.verdict(blocker));
            }
            // The client may act on the answer, so the record that it rests on must be complete.
            Some(blocker) if membership.is_write_quorum(is_up) => {
                (blocker.clone(), query.verdict(blocker))
            }
            None if !membership.is_write_quorum(has_room) => {
                return Some(Outcome::Failed(Failure::OutOfMemory));
            }
            None if membership.is_write_quorum(|node| is_up(node) && has_room(node)) => {
                (query.record(context), Outcome::Written { existed: seen.has_value })
            }
            _ => return None,
        };
        let finish = Finish::begin(query.epoch, record, context);
        *self = Write::Finishing { finish, then };
        None
    }

    pub fn begin_again(&mut self, context: &mut Context) {
        match self {
            Write::Querying(Query { key, version, value, .. }) => {
                *self = Write::begin(key.clone(), *version, value.take(), context)
            }
            Write::Finishing { finish, .. } => finish.begin_again(context),
        }
    }

    pub fn retry(&mut self, context: &mut Context) {
        match self {
            Write::Querying(query) => {
                query.presumed = Voters::default();
                query.send(&query.seen.heard, context);
            }
            Write::Finishing { finish, .. } => finish.retry(context),
        }
    }
}

impl Query {
    fn send(&self, except: &Voters, context: &mut Context) {
        let size_bytes = Record::size_for(&self.key, self.value.as_deref()) as u32;
        let request = Request::Query { key: self.key.clone(), version: self.version, size_bytes };
        context.ask_all_but(except, self.round, &request);
    }

    fn hear(&mut self, reply: Reply, membership: &Membership) {
        let Some((epoch, Answer::Newest { tag, is_settled, has_value, no_room, blocker })) =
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
        if no_room {
            seen.without_room.insert(reply.from);
        }
        // A notary's tag is left out, since it would look like a lost value. The replicas will do.
        if membership.is_notary(reply.from) || tag < seen.newest {
            return;
        }
        let is_bare = |blocker: &Option<Record>| blocker.as_ref().is_some_and(Record::is_bare);
        if tag > seen.newest {
            seen.without_value = Voters::default();
        }
        if is_bare(&blocker) {
            seen.without_value.insert(reply.from);
        }
        if (tag, !is_bare(&blocker), is_settled)
            > (seen.newest, !is_bare(&seen.blocker), seen.is_settled)
        {
            (seen.newest, seen.is_settled, seen.has_value, seen.blocker) =
                (tag, is_settled, has_value, blocker);
        }
    }

    /// The answer when `blocker`, whose version is at least this write's, is in force.
    fn verdict(&self, blocker: &Record) -> Outcome {
        let version = blocker.tag().version;
        if version == self.version && blocker.value() == self.value.as_deref() {
            Outcome::Written { existed: self.seen.has_value }
        } else {
            Outcome::Stale { version }
        }
    }

    fn record(&self, context: &mut Context) -> Record {
        let (counter, writer) = match self.version {
            // The clock's only part is to rank a later write above an earlier one that was abandoned.
            0 => {
                let counter = (self.seen.newest.counter + 1).max(context.now.min(HIGHEST_CLOCK));
                (counter, context.shared.unique.draw())
            }
            // Every copy of a versioned write makes the same record, so one that comes late can
            // change nothing, not even the outcome of a contest between two values of one version.
            _ => (0, fingerprint(self.value.as_deref(), context.settings)),
        };
        let tag = Tag { epoch: self.epoch, version: self.version, counter, writer };
        assert!(tag > self.seen.newest);
        Record::new(&self.key, tag, self.value.as_deref())
    }
}

/// Keyed, so that nobody can find two values with one tag.
fn fingerprint(value: Option<&[u8]>, settings: &Settings) -> u128 {
    let mut hasher = blake3::Hasher::new_keyed(&settings.digest_key);
    hasher.update(if value.is_some() { b"value" } else { b"tombstone" });
    hasher.update(value.unwrap_or_default());
    u128::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("32 bytes"))
}
