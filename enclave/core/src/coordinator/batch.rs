//! The writes of one register that share a round, and what they make of the record that it finds.

use std::cmp::Reverse;

use smallvec::SmallVec;

use super::query::Seen;
use crate::{
    Applied, Authorship, Command, Contents, Failure, Found, Outcome, Record, Value, Write,
};

/// One for each write, in the order in which they came.
pub(super) type Each<T> = SmallVec<[T; 1]>;

/// All are plain, or all are versioned. It is empty for a round that only finishes another's record.
#[derive(Clone, Default, Hash)]
pub(super) struct Batch {
    /// In the order in which they are applied, each with its place in the order in which they came.
    writes: Each<(usize, Write)>,
    /// How many came, including those that have been dropped.
    places: usize,
}

/// What the writes do, if the query's newest record comes just before them.
#[derive(Clone, Hash)]
pub(super) struct Effect {
    pub outcomes: Each<Outcome>,
    /// The writes that the new value, or another's outcome, would show something of.
    pub shown: Each<usize>,
}

/// What the register is to hold after the writes.
pub(super) struct Plan {
    pub contents: Contents,
    /// Of the last write, if any has written.
    pub authorship: Option<Authorship>,
    pub effect: Effect,
}

impl Batch {
    /// The highest version goes first, since only that is promised.
    pub fn new(writes: impl IntoIterator<Item = Write>) -> Batch {
        let mut writes = Each::from_iter(writes.into_iter().enumerate());
        writes.sort_by_key(|(_, it)| Reverse(it.version));
        Batch { places: writes.len(), writes }
    }

    /// Of a plain batch, whose writes are in the order of their places.
    pub fn at(&self, place: usize) -> Option<&Write> {
        let index = self.writes.binary_search_by_key(&place, |(place, _)| *place).ok()?;
        Some(&self.writes[index].1)
    }

    pub fn drop_places(&mut self, places: &[usize]) {
        self.writes.retain(|(place, _)| !places.contains(place));
    }

    pub fn writes(&self) -> impl DoubleEndedIterator<Item = &Write> {
        self.writes.iter().map(|(_, write)| write)
    }

    pub fn version(&self) -> u64 {
        self.writes().next().map_or(0, |write| write.version)
    }

    pub fn is_an_inquiry(&self) -> bool {
        self.writes().any(|it| !it.attempts().is_empty())
    }

    pub fn is_blind(&self) -> bool {
        self.writes().all(Write::is_blind)
    }

    /// The most that the new record can take, or 0 if it only finishes another's.
    pub fn size_bytes(&self) -> u32 {
        match self.leader().map(|(_, write)| (&write.key, &write.command)) {
            Some((key, Command::Put(value))) => {
                Record::size_for(key, value.as_ref().map(Value::as_bytes)) as u32
            }
            None if self.places == 0 => 0,
            _ => u32::MAX,
        }
    }

    /// The outcomes of the writes that may not be applied: those of another epoch, and those that were dropped.
    ///
    /// A reset may have opened a later epoch. And a shard that is restored from backups goes back to a lower epoch.
    pub fn refusals(&self, seen: &Seen) -> Each<Option<Outcome>> {
        let mut refusals = Each::from_elem(Some(Outcome::Failed(Failure::NoQuorum)), self.places);
        for (place, write) in &self.writes {
            let is_in_its_epoch = write.last_epoch.is_none_or(|last| last.matches(seen.period()));
            if is_in_its_epoch && !write.only_seeks_epoch() {
                refusals[*place] = None;
            } else if write.version > 0 && write.relayed.is_some() {
                refusals[*place] = Some(Outcome::Epoch(seen.period()));
            }
        }
        refusals
    }

    /// `None` if anything depends on contents that the replies do not show. A plain delete that finds no record writes
    /// only its author's name, so it does without that where a member has no room.
    pub fn apply(&self, seen: &Seen, mut outcomes: Each<Option<Outcome>>) -> Option<Plan> {
        let (mut contents, mut shown, mut authorship) = (seen.found.contents(), Each::new(), None);
        // Of several plain `SET`s only the last needs an offer. But once one sender has failed to accept, all are
        // asked at once, or each write of a dead client would hold up the rest in turn.
        let shows_only_the_last = self.is_blind() && self.writes.len() == self.places;
        let has_no_room = seen.found == Found::Nothing && !seen.without_room.is_empty();
        for (place, write) in &self.writes {
            let outcome @ None = &mut outcomes[*place] else { continue };
            if !write.attempts().is_empty() {
                *outcome = Some(Outcome::Resolved(None));
                continue;
            }
            let applied = match (&mut contents, &write.command) {
                (Some(contents), command) => contents.apply(write.version, command),
                (None, Command::Put(value))
                    if seen.version_before(write.version) < write.version.max(1) =>
                {
                    contents = Some(Contents { version: write.version, value: value.clone() });
                    let outcome = Outcome::Written { existed: seen.found.has_value() };
                    Applied { outcome, has_written: true }
                }
                (None, _) => return None,
            };
            let is_still_unwritten = authorship.is_none() && contents == Some(Contents::default());
            if applied.has_written && !(has_no_room && is_still_unwritten) {
                if shows_only_the_last {
                    shown.clear();
                }
                shown.push(*place);
                authorship = Some(write.authorship);
            }
            *outcome = Some(applied.outcome);
        }
        let effect = Effect { outcomes: outcomes.into_iter().flatten().collect(), shown };
        Some(Plan { contents: contents?, authorship, effect })
    }

    /// For a write of which nothing was stored. One that is not the cause of a lack of room may fit by itself.
    pub fn clean_failure(&self, place: usize, failure: Failure) -> Failure {
        let is_leader = self.leader().is_some_and(|leader| leader.0 == place);
        match failure {
            Failure::Uncertain if !self.is_an_inquiry() => Failure::NoQuorum,
            Failure::OutOfMemory | Failure::NoRoomInReach if !is_leader => Failure::NoQuorum,
            failure => failure,
        }
    }

    /// The write whose value is stored, if none has a condition.
    fn leader(&self) -> Option<&(usize, Write)> {
        if self.version() > 0 { self.writes.first() } else { self.writes.last() }
    }
}
