//! The writes of one register that share a round, and what they make of the record that it finds.

use std::cmp::Reverse;

use smallvec::SmallVec;

use super::query::Seen;
use crate::rank::LEEWAY;
use crate::record::HIGHEST_LEAP;
use crate::{
    Authorship, Command, Contents, Failure, Outcome, Proposal, Record, Settings, Value, Write,
};

/// One for each write, in the order in which they came.
pub(super) type Each<T> = SmallVec<[T; 1]>;

/// All are plain, or all are versioned. It is empty for a round that only finishes another's record.
#[derive(Clone, Default, Hash)]
pub(super) struct Batch {
    /// In the order in which they are applied, each with its place in the order in which they came.
    writes: Each<(usize, Write)>,
}

/// What the writes do, if the query's newest record comes just before them.
#[derive(Clone, Hash)]
pub(super) struct Effect {
    pub outcomes: Each<Outcome>,
    /// The writes that the new value would show something of.
    pub shown: Each<usize>,
}

impl Batch {
    /// The highest version goes first, since only that is promised. Plain writes go by their stamps, so that
    /// a copy which was held up comes before its client's later writes.
    pub fn new(writes: impl IntoIterator<Item = Write>) -> Batch {
        let mut writes = Each::from_iter(writes.into_iter().enumerate());
        writes.sort_by_key(|(_, it)| (Reverse(it.version), it.counter().unwrap_or(u64::MAX)));
        Batch { writes }
    }

    pub fn writes(&self) -> impl DoubleEndedIterator<Item = &Write> {
        self.writes.iter().map(|(_, write)| write)
    }

    pub fn version(&self) -> u64 {
        self.writes().next().map_or(0, |write| write.version)
    }

    pub fn is_unconditional(&self) -> bool {
        self.writes().all(|write| matches!(write.command, Command::Put(_)))
    }

    /// Whether anything depends on the value of the newest record.
    pub fn needs_value(&self, seen: &Seen) -> bool {
        self.writes().next().is_none_or(|first| {
            !matches!(first.command, Command::Put(_)) || seen.newest.version >= first.version.max(1)
        })
    }

    /// The most that the new record can take.
    pub fn size_bytes(&self) -> u32 {
        match self.leader().map(|(_, write)| (&write.key, &write.command)) {
            Some((key, Command::Put(value))) => {
                Record::size_for(key, value.as_ref().map(Value::as_bytes)) as u32
            }
            _ => u32::MAX,
        }
    }

    /// The one that every copy of a stamped blind write has. It is keyed, so that nobody can find two
    /// values with one tag.
    pub fn fixed_proposal(&self, settings: &Settings) -> Option<Proposal> {
        let (_, write) = self.leader().filter(|(_, write)| write.has_fixed_tag())?;
        let (stamp, mut hasher) = (write.stamp?, blake3::Hasher::new_keyed(&settings.digest_key));
        borsh::to_writer(&mut hasher, &(b"nonce", stamp.nonce, &write.command)).expect("in memory");
        let writer = *hasher.finalize().as_bytes().first_chunk().expect("32 bytes");
        Some(Proposal { counter: stamp.counter, writer: u128::from_le_bytes(writer) })
    }

    /// The outcomes of the writes that may not be applied now. `fixed` is the proposal of a stamped blind
    /// write, unless that has been outbid.
    pub fn refusals(&self, seen: &Seen, fixed: Option<Proposal>) -> Each<Option<Outcome>> {
        let (floor, refused) =
            (Outcome::Floor(seen.period(), seen.floor()), Outcome::Failed(Failure::NoQuorum));
        let refusal = |write: &Write| {
            if !is_in_its_epoch(write, seen) {
                return Some(if write.is_guess() { &floor } else { &refused });
            }
            let stamp = write.stamp.filter(|_| write.version == 0 && seen.newest.version == 0)?;
            if !write.is_blind() {
                let was_held_up = seen.newest.counter >= stamp.counter.saturating_add(LEEWAY);
                return was_held_up.then_some(&floor);
            }
            let Some(fixed) = fixed else { return Some(&floor) };
            if fixed.tag(seen.epoch, 0) == seen.newest {
                // Another copy has checked the guess, and only that one knows what a delete found. The
                // record may have been complete before the other writes began.
                let is_delete = write.command == Command::Put(None);
                let is_rider = stamp.counter < fixed.counter;
                if is_rider { Some(&refused) } else { is_delete.then_some(&floor) }
            } else if stamp.is_guess && seen.newest.counter >= fixed.counter
                || seen.promised.counter >= fixed.counter
                || seen.has_changes()
            {
                Some(&floor)
            } else {
                (fixed.counter > HIGHEST_LEAP.max(seen.floor().counter + 1)).then_some(&refused)
            }
        };
        let mut refusals = Each::from_elem(None, self.writes.len());
        self.writes.iter().for_each(|(place, write)| refusals[*place] = refusal(write).cloned());
        refusals
    }

    /// Also gives the authorship of the last write, if any has written.
    pub fn apply(
        &self,
        contents: &mut Contents,
        mut outcomes: Each<Option<Outcome>>,
    ) -> (Effect, Option<Authorship>) {
        let (mut shown, mut authorship) = (Each::new(), None);
        for (place, write) in &self.writes {
            outcomes[*place].get_or_insert_with(|| {
                let applied = contents.apply(write.version, &write.command);
                if applied.has_written {
                    if matches!(write.command, Command::Put(_)) {
                        shown.clear();
                    }
                    shown.push(*place);
                    authorship = Some(write.authorship);
                }
                applied.outcome
            });
        }
        (Effect { outcomes: outcomes.into_iter().flatten().collect(), shown }, authorship)
    }

    /// For a write of which nothing was stored. One that is not the cause of a lack of room may fit by itself.
    pub fn clean_failure(&self, place: usize, failure: Failure) -> Failure {
        let is_leader = self.leader().is_some_and(|leader| leader.0 == place);
        match failure {
            Failure::Uncertain => Failure::NoQuorum,
            Failure::OutOfMemory if !is_leader => Failure::NoQuorum,
            failure => failure,
        }
    }

    /// The write whose value is stored, if none has a condition.
    fn leader(&self) -> Option<&(usize, Write)> {
        if self.version() > 0 { self.writes.first() } else { self.writes.last() }
    }
}

/// A reset may have opened a later epoch. An announced query can be older than the peek, and what it found may
/// since have been reset. And a shard that is restored from backups goes back to a lower epoch.
fn is_in_its_epoch(write: &Write, seen: &Seen) -> bool {
    !write.only_seeks_floor() && write.last_epoch.is_none_or(|last| last.matches(seen.period()))
}
