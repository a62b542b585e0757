//! A serving member's promises, and what it has lately been sent under them.
//!
//! All this lasts a second or two, or longer between distant sites. It is never logged or copied.
//! A member keeps the promises that it has forgotten by refusing every record below a *minimum*.

use std::hash::{Hash, Hasher};

use hashbrown::DefaultHashBuilder;
use indexmap::{Equivalent, IndexMap};
use smallvec::SmallVec;

use crate::flow::timing::{BRIEF_WAIT, MEMORY};
use crate::table::{fetch, fetch_next};
use crate::{
    Descent, Epoch, Key, Limits, Micros, Parent, Prepare, Promise, Promised, Proposal, Record,
    Settings, Tag,
};

/// Past this many, the older entries are forgotten early.
const MAX_RECENT: usize = 16_384;
/// More than a register can take before a change's deadline.
const MAX_TRAIL: usize = 8_192;
/// Past this many of one register, the earliest is forgotten.
const MAX_RESERVED: usize = 64;

#[derive(Clone, Default)]
pub(super) struct Promises {
    epoch: Epoch,
    /// The highest that it has stored or copied.
    pub limits: Limits,
    complete_limits: Limits,
    /// For plain records, and for versioned ones.
    minimums: [Proposal; 2],
    /// The highest reservation that it has forgotten.
    reserved: Proposal,
    /// How many its entries have. While there are none, a settle looks no entry up.
    reservations: usize,
    /// Below this counter, versioned records may be complete that no entry here or at another replica shows.
    forgotten: u64,
    /// Above the counter of every versioned record that it has taken.
    above_accepted: u64,
    /// In a move, the highest [`Limits::of_earlier_memberships`] of its witnesses.
    pub copied: u64,
    pub has_copied_all: bool,
    recent: Entries,
    /// Those that have not been used since `aged_at`.
    older: Entries,
    aged_at: Micros,
    /// Of the entries' keys and records.
    heap_bytes: usize,
}

/// In the order in which they came, so that a new one is written next to the last, where the cache is warm.
type Entries = IndexMap<(Key, u64), Entry, DefaultHashBuilder>;

/// Finds an entry without a copy of its key.
#[derive(Hash)]
struct Name<'a>(&'a [u8], u64);

/// Of one version of one register.
#[derive(Clone, Hash)]
struct Entry {
    promised: Proposal,
    reserved: SmallVec<[Proposal; 1]>,
    /// The records that it has been sent, in rising order.
    trail: SmallVec<[Sent; 1]>,
    /// So many of them came before it was last among the older entries.
    aged: usize,
    /// The highest versioned record that it has taken. The table drops that when a higher version settles.
    accepted: Option<Record>,
    /// As in [`Promises`].
    forgotten: u64,
}

#[derive(Clone, Copy, Hash)]
struct Sent {
    proposal: Proposal,
    parent: Parent,
    is_accepted: bool,
}

impl Promises {
    pub fn new(epoch: Epoch) -> Promises {
        Promises { epoch, ..Promises::default() }
    }

    /// Keeps every promise that an earlier process, or a member of another side, can have made.
    pub fn promise_up_to_limits(&mut self) {
        // What is complete under Joint has been taken by the new side too.
        let forgotten = if self.has_copied_all { self.copied } else { self.limits.of(1) };
        self.forgotten = self.forgotten.max(forgotten);
        self.on_new_membership();
        let limit = |version| Proposal { counter: self.limits.of(version), writer: 0 };
        self.minimums = [0, 1].map(|version| self.minimum(version).max(limit(version)));
        self.reserved = self.reserved.max(limit(0));
        for (&(_, version), entry) in self.recent.iter_mut().chain(&mut self.older) {
            entry.promised = entry.promised.max(limit(version));
            entry.forgotten = entry.forgotten.max(forgotten);
            entry.trail.iter_mut().for_each(|sent| sent.is_accepted = false);
        }
    }

    pub fn may_promise_plain(&self, counter: u64) -> bool {
        counter < self.complete_limits.of(0)
    }

    /// For all registers at once: to store no plain record up to this counter. Some member must know that
    /// a limit above it is complete.
    pub fn promise_plain(&mut self, counter: u64) {
        let above = Proposal { counter: counter.saturating_add(1), writer: 0 };
        self.minimums[0] = self.minimums[0].max(above);
        let entries = self.recent.iter_mut().chain(&mut self.older);
        for (_, entry) in entries.filter(|((_, version), _)| *version == 0) {
            entry.promised = entry.promised.max(above);
        }
    }

    pub fn on_new_membership(&mut self) {
        self.limits.of_earlier_memberships = self.above_accepted.max(self.forgotten);
        self.has_copied_all = false;
        self.refuse_versioned_below(self.limits.of_earlier_memberships);
    }

    pub fn on_complete(&mut self, epoch: Epoch, limits: Limits) {
        if epoch == self.epoch {
            self.complete_limits.raise_to(limits);
        }
    }

    pub fn promised(&self, key: &[u8], version: u64) -> Promised {
        let (entry, minimum) = (self.get(key, version), self.minimum(version).counter);
        let counter = entry.map_or(minimum, |entry| entry.promised.counter);
        let own = entry.iter().flat_map(|entry| &entry.reserved).copied();
        let reserved = (version == 0).then(|| own.fold(self.reserved, Proposal::max));
        Promised { counter, minimum, reserved: reserved.unwrap_or_default() }
    }

    /// As in [`Promises::promised`]. Versioned writes reserve nothing, so this looks no entry up for them.
    pub fn reserved(&self, key: &[u8], version: u64) -> Proposal {
        if version == 0 { self.promised(key, 0).reserved } else { Proposal::default() }
    }

    /// Loads this entry, or the place that it will have.
    #[inline]
    pub fn fetch(&self, key: &[u8], version: u64) {
        match self.get(key, version) {
            Some(entry) => fetch(entry),
            None => self.recent.last().into_iter().for_each(|(_, last)| fetch_next(last)),
        }
    }

    /// `newest` is the tag that the reply will give.
    pub fn prepare(
        &mut self,
        key: &[u8],
        version: u64,
        prepare: &Prepare,
        newest: Tag,
        settled: Tag,
    ) -> Promise {
        let &Prepare { proposal, is_a_change, reserves, limits: (epoch, limits), ref attempts } =
            prepare;
        self.on_complete(epoch, limits);
        // Only the coordinator's limit will do. This process may have been replaced since the round began, and have
        // heard of a later limit. Its successor may not have copied that one, and would break the promise.
        let limit = if epoch == self.epoch { limits.of(version) } else { 0 };
        let (known, newest) = (self.complete_limits.of(version), Proposal::of(newest, self.epoch));
        let settled = Some(Proposal::of(settled, self.epoch)).filter(|it| {
            version == 0 && settled.version == 0 && attempts.last().is_some_and(|last| it >= last)
        });
        let entry = self.entry(key, version);
        if proposal < entry.promised {
            Promise::Outbid(settled.map_or(Descent::Unknown, |it| entry.descent(it, attempts)))
        } else if proposal.counter >= limit {
            Promise::OverLimit(known)
        } else {
            if is_a_change {
                entry.promised = proposal;
            }
            if reserves {
                entry.reserved.push(proposal);
            }
            let descent = entry.descent(newest, attempts);
            if entry.reserved.len() > MAX_RESERVED {
                let earliest = entry.reserved.remove(0);
                self.reserved = self.reserved.max(earliest);
            } else {
                self.reservations += usize::from(reserves);
            }
            Promise::Given(descent)
        }
    }

    /// Drops reservations that no write need outrank. One that was merely forgotten would count for every
    /// register, and writes that change nothing would store records to outrank it.
    pub fn release(&mut self, key: &[u8], is_over: impl Fn(Proposal) -> bool) {
        let name = Name(key, 0);
        if self.reservations > 0
            && let Some(entry) = self.recent.get_mut(&name).or_else(|| self.older.get_mut(&name))
        {
            self.reservations -= entry.reserved.len();
            entry.reserved.retain(|it| !is_over(*it));
            self.reservations += entry.reserved.len();
        }
    }

    /// Says whether a record may be stored and acknowledged. One that has been may be again, since every
    /// higher promise was given with it in sight. To hold a higher record is not enough.
    pub fn accept(&mut self, record: &Record, parent: Parent) -> bool {
        let (key, tag, parent) = (record.key(), record.tag(), parent.unrepeated());
        let proposal = Proposal::of(tag, self.epoch);
        let is_a_change = tag.version > 0 || matches!(parent, Parent::Record(_));
        if !is_a_change && self.get(key, tag.version).is_none() {
            return proposal >= self.minimum(tag.version);
        }
        let entry = self.entry(key, tag.version);
        let (is_high_enough, mut sizes) = (proposal >= entry.promised, [0; 2]);
        // So a blind write finds a change even at a replica that was not asked for its promise.
        if is_high_enough && is_a_change {
            let accepted = (tag.version > 0).then(|| record.clone());
            sizes =
                [&entry.accepted, &accepted].map(|it| it.as_ref().map_or(0, Record::size_bytes));
            (entry.promised, entry.accepted) = (proposal, accepted);
        }
        let sent = entry.note(proposal, parent);
        sent.is_accepted |= is_high_enough;
        let is_accepted = sent.is_accepted;
        self.heap_bytes = self.heap_bytes - sizes[0] + sizes[1];
        is_accepted
    }

    pub fn memory_bytes(&self) -> u64 {
        let entries = self.recent.len() + self.older.len();
        (entries * size_of::<((Key, u64), Entry)>() + self.heap_bytes) as u64
    }

    /// A notary must be told too, since a move may copy a read quorum of those alone.
    pub fn on_stored(&mut self, tag: Tag) {
        if tag.version > 0 {
            let above = Proposal::of(tag, self.epoch).counter + 1;
            self.above_accepted = self.above_accepted.max(above);
        }
    }

    /// The highest record of this version that it has taken, if it is sure to know of any from `since` on.
    pub fn accepted(&self, key: &[u8], version: u64, since: Proposal) -> Option<Option<&Record>> {
        let entry = self.get(key, version);
        let forgotten = entry.map_or(self.forgotten, |entry| entry.forgotten);
        (version > 0 && forgotten <= since.counter).then(|| entry?.accepted.as_ref())
    }

    /// Between distant sites, new writes would wait many seconds for promises to grow old.
    pub fn poll(&mut self, now: Micros, settings: &Settings, must_forget: bool) {
        let period = if must_forget { BRIEF_WAIT } else { MEMORY + settings.for_distance() };
        if now.abs_diff(self.aged_at) >= period {
            self.aged_at = now;
            self.forget_older();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.recent.is_empty() && self.older.is_empty()
    }

    fn forget_older(&mut self) {
        let mut forgotten = std::mem::take(&mut self.older);
        for ((key, version), entry) in forgotten.drain(..) {
            self.minimums[usize::from(version > 0)] = self.minimum(version).max(entry.promised);
            self.reservations -= entry.reserved.len();
            self.reserved = entry.reserved.into_iter().fold(self.reserved, Proposal::max);
            self.heap_bytes -= key.len() + entry.accepted.as_ref().map_or(0, Record::size_bytes);
            let above = entry.accepted.map_or(0, |record| record.tag().counter + 1);
            self.forgotten = self.forgotten.max(above);
        }
        self.refuse_versioned_below(self.forgotten);
        forgotten.shrink_to(2 * self.recent.len());
        self.older = std::mem::replace(&mut self.recent, forgotten);
        // A member at rest is not polled again.
        if self.older.is_empty() {
            self.older.shrink_to_fit();
        }
    }

    /// Nobody could later tell an attempt with a lower counter who won its version. The clock usually sees to this,
    /// but after a recovery all counters are ahead of it, and close together.
    fn refuse_versioned_below(&mut self, counter: u64) {
        self.minimums[1] = self.minimums[1].max(Proposal { counter, writer: 0 });
    }

    fn minimum(&self, version: u64) -> Proposal {
        self.minimums[usize::from(version > 0)]
    }

    fn get(&self, key: &[u8], version: u64) -> Option<&Entry> {
        let name = Name(key, version);
        self.recent.get(&name).or_else(|| self.older.get(&name))
    }

    fn entry(&mut self, key: &[u8], version: u64) -> &mut Entry {
        if self.recent.len() >= MAX_RECENT {
            self.forget_older();
        }
        let (promised, forgotten) = (self.minimum(version), self.forgotten);
        let new = || Entry {
            promised,
            reserved: SmallVec::new(),
            trail: SmallVec::new(),
            aged: 0,
            accepted: None,
            forgotten,
        };
        let entry = self.recent.entry((Key::new(key), version));
        entry.or_insert_with_key(|name| {
            let older = self.older.swap_remove(name);
            self.heap_bytes += if older.is_none() { key.len() } else { 0 };
            older.map_or_else(new, Entry::renewed)
        })
    }
}

impl Equivalent<(Key, u64)> for Name<'_> {
    fn equivalent(&self, (key, version): &(Key, u64)) -> bool {
        (self.0, self.1) == (key, *version)
    }
}

impl Entry {
    fn renewed(mut self) -> Entry {
        self.trail.drain(..self.aged.min(self.trail.len()));
        Entry { aged: self.trail.len(), ..self }
    }

    fn note(&mut self, proposal: Proposal, parent: Parent) -> &mut Sent {
        if self.trail.len() >= MAX_TRAIL {
            self.trail.drain(..MAX_TRAIL / 2);
        }
        let index = self.find(proposal).unwrap_or_else(|index| {
            self.trail.insert(index, Sent { proposal, parent, is_accepted: false });
            index
        });
        if parent != Parent::Unknown {
            self.trail[index].parent = parent;
        }
        &mut self.trail[index]
    }

    fn descent(&self, mut of: Proposal, attempts: &[Proposal]) -> Descent {
        while attempts.first().is_some_and(|&first| of >= first) {
            match self.find(of).map(|index| self.trail[index].parent) {
                _ if attempts.contains(&of) => return Descent::From(of),
                Ok(Parent::Record(parent)) if parent < of => of = parent,
                // The trail lacks those that came before the register's first promise.
                _ if of.is_of_a_blind_write() => return Descent::Overwritten,
                _ => return Descent::Unknown,
            }
        }
        Descent::Apart
    }

    fn find(&self, proposal: Proposal) -> Result<usize, usize> {
        self.trail.binary_search_by_key(&proposal, |sent| sent.proposal)
    }
}

/// For the model checker, which must tell states apart.
impl Hash for Promises {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.limits, self.complete_limits, self.minimums, self.reserved).hash(state);
        for entries in [&self.recent, &self.older] {
            entries.iter().collect::<std::collections::BTreeMap<_, _>>().hash(state);
        }
    }
}
