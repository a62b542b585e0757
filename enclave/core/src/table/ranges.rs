//! Reading, comparing and copying a table by ranges of hash order.

use std::ops::RangeInclusive;
use std::sync::Arc;

use super::segment::Segment;
use super::{Digest, Fingerprint, HashRange, Table};
use crate::table::register::Register;
use crate::{Checksum, Content, Epoch, Key};

impl Table {
    /// In hash order. It takes time only for the registers that are taken from it.
    pub fn between(&self, positions: RangeInclusive<u64>) -> impl Iterator<Item = Register<'_>> {
        self.segments.overlapping(positions.clone()).flat_map(move |segment| {
            segment.registers(segment.slots(positions.clone(), &self.secrets), &self.under_way)
        })
    }

    pub fn range(&self, range: HashRange) -> impl Iterator<Item = Register<'_>> {
        self.between(range.positions())
    }

    pub fn registers_from(&self, position: u64) -> impl Iterator<Item = Register<'_>> {
        self.between(position..=u64::MAX)
    }

    pub fn range_len(&self, range: HashRange) -> usize {
        self.overlapping(range).map(|it| it.slots(range.positions(), &self.secrets).len()).sum()
    }

    /// The widest range that begins at `position`, has at most so many registers, and is within one segment
    /// or one gap between them. Only a single position may have more.
    pub fn range_at(&self, position: u64, max_registers: usize) -> HashRange {
        HashRange::widest_at(position, |range| {
            self.overlapping(range).next().is_none_or(|segment| segment.range.covers(range))
                && self.range_len(range) <= max_registers
        })
    }

    pub fn range_fingerprint(&self, range: HashRange) -> Fingerprint {
        self.secrets.fingerprint(self.hidden_digest(range))
    }

    /// Of a range without registers.
    pub fn empty_fingerprint(&self) -> Fingerprint {
        self.secrets.fingerprint(0)
    }

    /// Of a `part` of a range's registers. The `others` are all the rest.
    pub fn part_fingerprint(
        &self,
        range: HashRange,
        part: &[Register],
        others: &[Register],
    ) -> Fingerprint {
        let (start, fewer) = if part.len() <= others.len() {
            (0, part)
        } else {
            (self.hidden_digest(range), others)
        };
        let add = |sum, register| sum ^ self.secrets.digests_of_register(register).hidden;
        self.secrets.fingerprint(fewer.iter().fold(start, add))
    }

    pub fn checksum(&self, register: &Register) -> Checksum {
        self.secrets.checksum(register)
    }

    pub fn has_same_tags(&self, other: &Table, range: HashRange) -> bool {
        self.hidden_digest(range) == other.hidden_digest(range)
    }

    /// The registers whose newest record is bare.
    pub fn bare_tags(&self, range: HashRange) -> impl Iterator<Item = Register<'_>> {
        let segments = self.overlapping(range).take_while(|_| self.totals().bare > 0);
        let parts =
            segments.filter(|it| it.totals.bare > 0).map(move |it| narrower(it.range, range));
        parts.flat_map(|part| self.range(part)).filter(|it| it.content() == Content::Bare)
    }

    /// The registers whose newest record passes a test of its epoch, and of whether a lift put it there.
    /// It reads no segment that has none.
    pub fn of_epochs(
        &self,
        range: HashRange,
        test: impl Fn(Epoch, bool) -> bool + Copy,
    ) -> impl Iterator<Item = Register<'_>> {
        self.overlapping(range)
            .filter(move |it| it.records.epochs().any(|(epoch, is_lifted)| test(epoch, is_lifted)))
            .flat_map(move |it| self.range(narrower(it.range, range)))
            .filter(move |it| test(it.newest_tag().epoch, it.packed().is_lifted()))
    }

    /// The first range from this position on that may have a tombstone. It has at most a page of registers,
    /// and comes within as many segments.
    pub fn next_with_tombstones(&self, position: u64) -> Option<HashRange> {
        let mut segments = self.segments.overlapping(position..=u64::MAX).enumerate();
        let (_, segment) = segments.find(|(passed, it)| {
            it.totals.live < it.totals.registers || *passed >= self.settings.page_keys
        })?;
        Some(self.range_at(position.max(segment.range.first()), self.settings.page_keys))
    }

    pub fn has_bare_tags(&self, range: HashRange) -> bool {
        self.bare_tags(range).next().is_some()
    }

    /// A table with just the segments that overlap these positions, which it shares with this one.
    pub fn share(&self, positions: impl IntoIterator<Item = RangeInclusive<u64>>) -> Table {
        let mut part = Table { horizon: self.horizon, ..self.emptied() };
        for segment in positions.into_iter().flat_map(|it| self.segments.overlapping(it)) {
            if part.segments.get(segment.range.first()).is_none() {
                part.segments.put(Arc::clone(segment));
            }
        }
        part.under_way.copy(&self.under_way, |position| part.segments.get(position).is_some());
        part
    }

    /// Where the first segment from this position on ends, unless it is the last.
    pub fn end_of_segment(&self, position: u64) -> Option<u64> {
        let mut segments = self.segments.overlapping(position..=u64::MAX);
        segments.next().filter(|_| segments.next().is_some()).map(|it| it.range.last())
    }

    pub fn clear_range(&mut self, range: HashRange) {
        let ranges = self.overlapping(range).map(|segment| segment.range);
        for whole in Vec::from_iter(ranges.filter(|&it| range.covers(it))) {
            if self.segments.take(whole).totals.unsettled > 0 {
                self.under_way.remove_at(|position| whole.contains(position));
            }
        }
        for key in Vec::from_iter(self.range(range).map(|it| Key::new(it.key()))) {
            self.remove(&key);
        }
    }

    /// Puts a range of `other` in place of this table's. Whole segments are shared, and part of one is copied.
    pub fn copy_range(&mut self, other: &Table, range: HashRange) {
        if other.overlapping(range).any(|theirs| range.covers(theirs.range)) {
            while let Some(ours) =
                self.segments.get(range.first()).filter(|it| !range.covers(it.range))
            {
                let ours = self.segments.take(ours.range);
                self.put_halves(&ours, ours.range);
            }
            self.clear_range(range);
            other.overlapping(range).for_each(|theirs| self.segments.put(Arc::clone(theirs)));
            self.under_way.copy(&other.under_way, |position| range.contains(position));
        } else {
            self.clear_range(range);
            for (register, digests) in other.secrets.with_digests(other.range(range)) {
                self.add(&register, digests);
            }
        }
        self.highest_epoch = self.highest_epoch.max(other.highest_epoch);
        self.written_epoch = self.written_epoch.max(other.written_epoch);
    }

    /// Adds the newest record of each register in a range of `other`, as settled.
    pub fn adopt_range(&mut self, other: &Table, range: HashRange) {
        for theirs in other.overlapping(range) {
            let (part, is_settled) = (narrower(theirs.range, range), theirs.totals.unsettled == 0);
            if is_settled && self.range_len(part) == 0 {
                self.copy_range(other, part);
            } else if !is_settled || !self.has_same_tags(other, part) || self.has_bare_tags(part) {
                for register in other.range(part) {
                    self.insert(&register.newest(), true);
                }
            }
        }
    }

    pub fn adopt(&mut self, other: &Table) {
        self.adopt_range(other, HashRange::ALL);
    }

    /// Buckets are the parts in which clients list a shard.
    pub fn bucket_range(&self, bucket: u16) -> HashRange {
        let depth = self.settings.buckets.ilog2();
        HashRange::new(u64::from(bucket).unbounded_shl(u64::BITS - depth), depth as u8)
    }

    /// Of each bucket.
    pub fn fingerprints(&self) -> impl Iterator<Item = Fingerprint> {
        (0..self.settings.buckets).map(|bucket| self.range_fingerprint(self.bucket_range(bucket)))
    }

    /// A bucket's first `limit` registers that follow `after` in hash order, and whether there are more. A bucket that does not exist has none.
    pub fn page(
        &self,
        bucket: u16,
        after: Option<&[u8]>,
        limit: usize,
    ) -> (Vec<Register<'_>>, bool) {
        if bucket >= self.settings.buckets {
            return (Vec::new(), false);
        }
        let (range, after) =
            (self.bucket_range(bucket), after.map(|key| (self.position(key), key)));
        let first = after.map_or(0, |(position, _)| position).clamp(range.first(), range.last());
        let is_listed = |it: &Register| Some((self.position(it.key()), it.key())) <= after;
        let mut rest = self.between(first..=range.last()).skip_while(is_listed);
        (rest.by_ref().take(limit).collect(), rest.next().is_some())
    }

    fn hidden_digest(&self, range: HashRange) -> Digest {
        let of = |it: &Arc<Segment>| it.hidden_digest(range, &self.secrets, &self.under_way);
        self.overlapping(range).fold(0, |sum, it| sum ^ of(it))
    }

    fn overlapping(&self, range: HashRange) -> impl Iterator<Item = &Arc<Segment>> {
        self.segments.overlapping(range.positions())
    }
}

/// What two ranges that overlap have in common.
fn narrower(one: HashRange, other: HashRange) -> HashRange {
    if one.covers(other) { other } else { one }
}
