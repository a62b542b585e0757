//! Asking another member for pages, and waiting for them.

use super::Context;
use crate::flow::timing::is_due;
use crate::{Log, Message, Micros, NodeId, Page, Pull, RoundId, ShardId, Source};

/// How long a first attempt waits for a page. Each failure doubles it, a few times.
///
/// A page that is known to be on its way is not late but slow, and fails no attempt.
const PATIENCE: Micros = crate::TICK / 2;

const MOST_IN_FLIGHT: usize = 64;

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

/// An exchange with one peer.
#[derive(Clone, Hash)]
pub(super) struct Puller {
    pub peer: NodeId,
    source: Source,
    patience: Micros,
    /// Oldest first.
    in_flight: Vec<Asked>,
    /// How many pages may be in flight. Each that comes adds one, and a slow one begins that again.
    window: usize,
    pub is_refused: bool,
}

#[derive(Clone, Hash)]
struct Asked {
    round: RoundId,
    at: Micros,
    pull: Pull,
}

impl Puller {
    pub fn new(peer: NodeId, source: Source, failures: u32) -> Puller {
        let patience = PATIENCE << failures.min(3);
        Puller { peer, source, patience, in_flight: Vec::new(), window: 1, is_refused: false }
    }

    /// Asks for the `next` pages while there is room. That is told whether none is in flight, and gives
    /// `None` if it has nothing to ask.
    pub fn poll(
        &mut self,
        context: &mut Context,
        mut next: impl FnMut(bool) -> Option<Pull>,
    ) -> Progress {
        let is_overdue = |it: &Asked| {
            is_due(it.at.saturating_add(self.patience), self.patience, context.now)
                && !context.out.is_page_coming(it.round)
        };
        if self.is_refused {
            return Progress::Refused;
        }
        if self.in_flight.first().is_some_and(is_overdue) {
            return Progress::TimedOut;
        }
        if self.is_slow(0, context) {
            self.window = 0;
        }
        while !context.must_wait && self.has_room(context) {
            let Some(pull) = next(self.is_idle()) else {
                return if self.is_idle() { Progress::Done } else { Progress::Running };
            };
            let (round, shard) = (context.unique.draw(), context.me.shard);
            self.in_flight.push(Asked { round, at: context.now, pull: pull.clone() });
            let (generation, source) = (context.generation, self.source);
            context.out.send(self.peer, Message::Pull { round, shard, generation, source, pull });
        }
        Progress::Running
    }

    /// The pages in flight will be ignored.
    pub fn begin_again(&mut self) {
        (self.in_flight, self.window) = (Vec::new(), 1);
    }

    fn has_room(&self, context: &Context) -> bool {
        self.in_flight.is_empty()
            || (self.in_flight.len() < self.window && context.out.has_room_for_page(self.peer))
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight.is_empty() && !self.is_refused
    }

    /// Whether a page has been on its way for [`PATIENCE`], doubled so many times.
    pub fn is_slow(&self, doublings: u32, context: &Context) -> bool {
        self.in_flight.first().is_some_and(|oldest| {
            let waited = context.now.abs_diff(oldest.at);
            waited >= PATIENCE.saturating_mul(Micros::saturating_pow(2, doublings))
                && context.out.is_page_coming(oldest.round)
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

    /// Takes the page out of `arrival` if it is awaited, and gives it with its pull.
    pub fn accept(&mut self, arrival: &mut Arrival) -> Option<(Pull, Page)> {
        let is_answered = |it: &Asked| (self.peer, it.round) == (arrival.from, arrival.round);
        let asked = self.in_flight.remove(self.in_flight.iter().position(is_answered)?);
        self.window = MOST_IN_FLIGHT.min(self.window + 1);
        self.is_refused |= arrival.page.is_none();
        Some((asked.pull, arrival.page.take()?))
    }
}
