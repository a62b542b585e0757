//! Asking another member for one page, and waiting for it.

use super::Context;
use crate::timing::is_due;
use crate::{Log, Message, Micros, NodeId, Page, Pull, RoundId, ShardId, Source};

/// How long a first attempt waits for a page. Each failure doubles it, a few times.
///
/// A page that is known to be on its way is not late but slow, and fails no attempt.
const PATIENCE: Micros = 250_000;

pub(super) struct Arrival<'a> {
    pub from: NodeId,
    pub round: RoundId,
    pub page: Option<Page>,
    pub shard: ShardId,
    pub log: &'a dyn Log,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Progress {
    Running,
    Done,
    /// The peer is not the source that was asked for.
    Refused,
    TimedOut,
}

/// An exchange with one peer, with at most one page in flight.
#[derive(Clone, Hash)]
pub(super) struct Puller {
    pub peer: NodeId,
    source: Source,
    patience: Micros,
    /// The round in flight, and when to give up on it.
    waiting: Option<(RoundId, Micros)>,
    pub is_refused: bool,
}

impl Puller {
    pub fn new(peer: NodeId, source: Source, failures: u32) -> Puller {
        let patience = PATIENCE << failures.min(3);
        Puller { peer, source, patience, waiting: None, is_refused: false }
    }

    /// If the last page has come, asks for the `next`, which is `None` when there is no more.
    pub fn poll(&mut self, context: &mut Context, next: impl FnOnce() -> Option<Pull>) -> Progress {
        let is_overdue = |(round, deadline)| {
            is_due(deadline, self.patience, context.now) && !context.out.is_page_coming(round)
        };
        if self.is_refused {
            return Progress::Refused;
        }
        if self.waiting.is_some_and(is_overdue) {
            return Progress::TimedOut;
        }
        if self.waiting.is_some() || context.must_wait {
            return Progress::Running;
        }
        let Some(pull) = next() else { return Progress::Done };
        let (round, shard) = (context.unique.draw(), context.me.shard);
        self.waiting = Some((round, context.now.saturating_add(self.patience)));
        context.out.send(self.peer, Message::Pull { round, shard, source: self.source, pull });
        Progress::Running
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_none() && !self.is_refused
    }

    /// Whether a page has been on its way for [`PATIENCE`], doubled so many times.
    pub fn is_slow(&self, doublings: u32, context: &Context) -> bool {
        self.waiting.is_some_and(|(round, deadline)| {
            let waited = context.now.abs_diff(deadline.saturating_sub(self.patience));
            waited >= PATIENCE.saturating_mul(Micros::saturating_pow(2, doublings))
                && context.out.is_page_coming(round)
        })
    }

    /// If the peer is slow, the first of `others` that is worth asking in its place.
    ///
    /// That is one that owes this node no page. If there is none, the narrow link is likely to be this
    /// node's own, and a new page would only queue behind the old. Each of the `departures` so far has
    /// doubled the wait, so that in the end some peer is quick enough.
    pub fn quicker(
        &self,
        mut others: impl Iterator<Item = NodeId>,
        departures: u32,
        context: &Context,
    ) -> Option<NodeId> {
        // It must ask at once, or all of this node's shards would leave for the same idle peer.
        (self.is_slow(departures, context) && !context.must_wait).then_some(())?;
        others.find(|&other| other != self.peer && !context.out.owes_a_page(other))
    }

    /// Takes the page out of `arrival`, if it is the one that is awaited.
    pub fn accept(&mut self, arrival: &mut Arrival) -> Option<Page> {
        self.waiting.take_if(|(round, _)| (self.peer, *round) == (arrival.from, arrival.round))?;
        self.is_refused = arrival.page.is_none();
        arrival.page.take()
    }
}
