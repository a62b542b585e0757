//! The keys on which one connection's pipeline has broken off.
//!
//! A cluster client sends a refused command again by itself, after the rest of its pipeline. So whatever
//! is behind that command on its keys must be refused too. A command is behind it unless the client can
//! have read the refusal before sending it. So a bar ends at a place in the input: the end of what had
//! arrived when the refusal left. That must be the end of the pipeline too, so the refusal is withheld
//! while more seems to be on its way.
//!
//! That is a guess. A [library](crate::library) that might send a command again is given no refusal for which it would.

use std::collections::HashMap;

use pawl_core::{DEAD_CONNECTION, Failure, Micros, Outcome, TARGET};

use crate::key_filter::KeyFilter;
use crate::pipeline::Step;
use crate::refusal::Refusal;

/// Past this many, the keys share one bar.
const MAX_KEYS: usize = 1024;
/// A client that sends a pipeline a command at a time leaves shorter gaps than this.
const PAUSE: Micros = 2 * TARGET;
/// A connection that many callers share may never pause.
const LONGEST_WITHHELD: Micros = 5 * PAUSE;
/// It may even be in midstream all the time, if its link or this server is the bottleneck.
const LONGEST_OPEN: Micros = DEAD_CONNECTION;

#[derive(Default)]
pub struct Bars {
    /// By the key's hash.
    of_keys: HashMap<u64, Bar>,
    of_the_rest: Option<(KeyFilter, Bar)>,
    /// See [`crate::Session::on_held_up`].
    of_writes: Option<(Hold, End)>,
    /// No bar ends before this place.
    first_end: u64,
    /// The last that was seen, and when it changed.
    arrival: Option<(Arrival, Micros)>,
    midstream_at: Micros,
    withheld_since: Option<Micros>,
}

/// How far a connection's input has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Arrival {
    /// No fewer than have reached this machine, read or not.
    pub bytes: u64,
    /// The client has certainly sent more, or is kept from it by a full socket.
    pub is_midstream: bool,
    /// If not, all that comes in midstream is of one pipeline, however long that takes.
    pub may_be_shared: bool,
}

#[derive(Clone, Copy)]
struct Bar {
    end: End,
    cause: Cause,
}

/// A bar passes through these from the last to the first, so the greater of two ends no sooner.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum End {
    /// Commands that begin at this place in the input, or later, are not barred.
    At(u64),
    /// The refusal has been ready since then.
    Open(Micros),
    /// It is ready once this many of the pipeline's commands have been answered.
    AfterAnswers(u64),
}

/// Which writes are refused for having waited too long. The greater of two covers the other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hold {
    /// Those that begin before this place in the input.
    Before(u64),
    /// Those that the client has sent by now. Unless the server can say which, this is the same as the next.
    Sent,
    /// All, to the end of the pipeline.
    Pipeline,
}

/// What the commands behind a failed one must be told about it.
#[derive(Clone, Copy, Default)]
pub struct Cause {
    /// It is a write that may yet take effect, or has done so in part.
    pub is_in_doubt: bool,
    /// The key's shard is halted.
    pub is_halted: bool,
}

impl Cause {
    /// One for each step of a command that has ended, if it may yet take effect, by itself or because it is sent again.
    pub fn of<'a>(steps: impl Iterator<Item = &'a Step> + Clone) -> Option<Vec<Cause>> {
        let is_open =
            |step: &Step| Refusal::of(step.outcome(), step.shard).is_some_and(|it| it.is_open());
        if !steps.clone().any(is_open) {
            return None;
        }
        let is_in_doubt = steps.clone().map(Step::outcome).any(|outcome| {
            matches!(outcome, Outcome::Written { .. } | Outcome::Failed(Failure::Uncertain))
        });
        let is_halted = |step: &Step| *step.outcome() == Outcome::Failed(Failure::Halted);
        Some(steps.map(|step| Cause { is_in_doubt, is_halted: is_halted(step) }).collect())
    }

    /// A client sends refused commands again in their order. That does not help a read or a condition behind a
    /// write that is in doubt, so it is refused in words that no client takes as a reason to try again.
    pub fn refusal(causes: impl Iterator<Item = Cause>, is_read: bool) -> Option<Refusal> {
        Some(match causes.map(|it| (is_read && it.is_in_doubt, it.is_halted)).max()? {
            (true, _) => Refusal::OutOfOrder,
            (false, true) => Refusal::BehindHalt,
            (false, false) => Refusal::BehindRefusal,
        })
    }
}

impl Bars {
    pub fn set(&mut self, key_hash: u64, end: End, cause: Cause) {
        let new = Bar { end, cause: Cause::default() };
        let bar = if self.of_keys.len() < MAX_KEYS || self.of_keys.contains_key(&key_hash) {
            let bar = self.of_keys.entry(key_hash).or_insert(new);
            bar.cause.is_halted |= cause.is_halted;
            bar
        } else {
            let (keys, bar) = self.of_the_rest.get_or_insert_with(|| (KeyFilter::new(), new));
            keys.insert(key_hash);
            bar
        };
        bar.end = bar.end.max(end);
        bar.cause.is_in_doubt |= cause.is_in_doubt;
    }

    /// The end of the last bar on these keys.
    pub fn end_of(&self, key_hashes: impl Iterator<Item = u64>) -> Option<End> {
        let bars = key_hashes.flat_map(|hash| self.on_key(hash));
        bars.map(|bar| bar.end).max()
    }

    fn on_key(&self, hash: u64) -> impl Iterator<Item = &Bar> {
        let shared = self.of_the_rest.as_ref().filter(|(keys, _)| keys.may_contain(hash));
        self.of_keys.get(&hash).into_iter().chain(shared.map(|(_, bar)| bar))
    }

    pub fn hold_writes(&mut self, hold: Hold) {
        let hold = self.of_writes.map_or(hold, |(earlier, _)| earlier.max(hold));
        self.of_writes = Some((hold, End::AfterAnswers(0)));
    }

    /// Says whether there was a [`Hold::Sent`] to end.
    pub fn end_hold_at(&mut self, sent: u64) -> bool {
        let Some((hold @ Hold::Sent, _)) = &mut self.of_writes else { return false };
        *hold = Hold::Before(sent);
        true
    }

    pub fn holds_writes(&self) -> bool {
        self.of_writes.is_some()
    }

    /// Gives their ends to the bars that can have one now. While one cannot, replies leave only now and
    /// then, so that a client which waits for them is seen to pause.
    pub fn withhold_until(
        &mut self,
        answered: u64,
        arrival: Arrival,
        now: Micros,
    ) -> Option<Micros> {
        self.arrival.take_if(|(last, _)| *last != arrival);
        let (_, heard_at) = *self.arrival.get_or_insert((arrival, now));
        if arrival.is_midstream {
            self.midstream_at = now;
        }
        let paused_at = heard_at.max(self.midstream_at) + PAUSE;
        let mut next_due = None;
        let bars = self.of_keys.values_mut().chain(self.of_the_rest.as_mut().map(|(_, bar)| bar));
        for end in bars.map(|bar| &mut bar.end).chain(self.of_writes.as_mut().map(|(_, end)| end)) {
            let since = match *end {
                End::AfterAnswers(count) if count > answered => continue,
                End::AfterAnswers(_) => now,
                End::Open(since) => since,
                End::At(place) => {
                    *end = End::At(place.min(arrival.bytes));
                    continue;
                }
            };
            let caught_up_at = since.max(self.midstream_at) + LONGEST_WITHHELD;
            let latest = if arrival.may_be_shared { since + LONGEST_OPEN } else { Micros::MAX };
            let due = paused_at.min(caught_up_at).min(latest);
            *end = if now >= due { End::At(arrival.bytes) } else { End::Open(since) };
            next_due = next_due.max((now < due).then_some(due));
        }
        self.first_end = 0;
        let latest = *self.withheld_since.get_or_insert(now) + LONGEST_WITHHELD;
        let until = next_due.map(|due| due.min(latest)).filter(|&until| now < until);
        self.withheld_since.take_if(|_| until.is_none());
        until
    }

    pub fn refusal(&self, key_hashes: impl Iterator<Item = u64>, is_read: bool) -> Option<Refusal> {
        Cause::refusal(key_hashes.flat_map(|hash| self.on_key(hash)).map(|bar| bar.cause), is_read)
    }

    /// Lifts those that do not reach a command at this place in the input. Says whether any is left.
    pub fn lift(&mut self, place: u64) -> bool {
        if place >= self.first_end {
            self.first_end = u64::MAX;
            let mut is_over = |end: End| match end {
                End::At(end) if end > place => {
                    self.first_end = self.first_end.min(end);
                    false
                }
                End::At(_) => true,
                End::AfterAnswers(_) | End::Open(_) => false,
            };
            self.of_keys.retain(|_, bar| !is_over(bar.end));
            self.of_the_rest.take_if(|(_, bar)| is_over(bar.end));
            self.of_writes.take_if(|(_, end)| is_over(*end));
        }
        self.of_writes.take_if(|(hold, _)| *hold <= Hold::Before(place));
        !self.of_keys.is_empty() || self.of_the_rest.is_some() || self.holds_writes()
    }
}
