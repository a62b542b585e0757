//! A shard's registers, in buckets whose digests let two replicas find where they differ.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use hashbrown::HashTable;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::exposure::Confirmations;
use crate::register::Register;
use crate::{Content, Epoch, Record, Settings, Tag};

/// The XOR of a keyed hash of each register's key, `newest` tag and `settled` tag. It can be kept
/// up to date one register at a time. Values play no part, so a bare tag has the same digest as its
/// record. Whoever watches it change can find writes that cancel, so it is no evidence about a disk.
pub type Digest = u128;

/// A keyed hash of a second such XOR, which never leaves its table. It covers what a digest does. But
/// to see any number of fingerprints shows nothing of the XOR, so it takes the key to forge a match.
pub type Fingerprint = u128;

/// The newest record of each register, counted.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
pub struct Usage {
    pub registers: u64,
    pub bytes: u64,
}

impl Usage {
    pub(crate) fn of(record: &Record) -> Usage {
        Usage { registers: 1, bytes: record.size_bytes() as u64 }
    }

    /// What counts toward a node's memory quota. Beyond its record, a register costs a fixed part
    /// for its place in the table, and a share of its size for what the allocator wastes.
    pub fn memory_bytes(self) -> u64 {
        const REGISTER_OVERHEAD_BYTES: u64 = 80;
        const BYTES_FOR_EACH_WASTED: u64 = 6;
        self.bytes + self.bytes / BYTES_FOR_EACH_WASTED + self.registers * REGISTER_OVERHEAD_BYTES
    }
}

impl std::ops::Add for Usage {
    type Output = Usage;

    fn add(self, other: Usage) -> Usage {
        Usage { registers: self.registers + other.registers, bytes: self.bytes + other.bytes }
    }
}

impl std::ops::Sub for Usage {
    type Output = Usage;

    fn sub(self, other: Usage) -> Usage {
        Usage { registers: self.registers - other.registers, bytes: self.bytes - other.bytes }
    }
}

impl std::iter::Sum for Usage {
    fn sum<I: Iterator<Item = Usage>>(parts: I) -> Usage {
        parts.fold(Usage::default(), |sum, part| sum + part)
    }
}

#[derive(Clone)]
pub(crate) struct Table {
    settings: Arc<Settings>,
    seed: u64,
    fingerprint_key: [u8; 32],
    buckets: Vec<Bucket>,
    /// Of all the buckets together.
    totals: Totals,
    highest_epoch: Epoch,
    written_epoch: Epoch,
}

/// Also the unit of growth: no insert ever has to move more than one bucket's registers.
///
/// Copies share their registers until one is changed, so to copy a table takes no time or memory to speak of.
#[derive(Clone, Default)]
struct Bucket {
    registers: Arc<HashTable<Register>>,
    totals: Totals,
}

impl Bucket {
    fn registers_mut(&mut self) -> &mut HashTable<Register> {
        Arc::make_mut(&mut self.registers)
    }
}

/// What some registers add up to.
#[derive(Clone, Copy, Default)]
pub(crate) struct Totals {
    pub digest: Digest,
    /// Like `digest`, but independent of it and never reported. Someone who saw a digest change
    /// write by write could work out a set of writes that leaves it as it was.
    pub secret_digest: Digest,
    /// A third, which not even a peer is sent. Fingerprints are made from it.
    hidden_digest: Digest,
    /// Of the newest records.
    bytes: u64,
    registers: u32,
    /// Those whose newest record is no tombstone.
    live: u32,
    pub unsettled: u32,
    /// Those whose newest record is a bare tag.
    pub bare: u32,
    /// Those whose settled record has a value.
    pub settled_values: u32,
}

impl Table {
    pub fn new(settings: &Arc<Settings>) -> Table {
        let seed = blake3::derive_key("pawl bucket seed", &settings.digest_key);
        Table {
            settings: Arc::clone(settings),
            seed: u64::from_le_bytes(*seed.first_chunk().expect("32 bytes")),
            fingerprint_key: blake3::derive_key("pawl fingerprint", &settings.digest_key),
            buckets: vec![Bucket::default(); usize::from(settings.buckets)],
            totals: Totals::default(),
            highest_epoch: 0,
            written_epoch: 0,
        }
    }

    pub fn settings(&self) -> &Arc<Settings> {
        &self.settings
    }

    /// Moves the registers out, and leaves this table empty.
    pub fn take(&mut self) -> Table {
        std::mem::replace(self, Table::new(&self.settings))
    }

    pub fn get(&self, key: &[u8]) -> Option<&Register> {
        let (hash, bucket) = self.locate(key);
        self.buckets[bucket].registers.find(hash, |register| register.key() == key)
    }

    pub fn newest(&self, key: &[u8]) -> Option<&Record> {
        self.get(key).map(Register::newest)
    }

    /// The record with this tag, unless it is bare.
    pub fn whole_record(&self, key: &[u8], tag: Tag) -> Option<&Record> {
        self.get(key)?.find(tag).filter(|record| !record.is_bare())
    }

    pub fn bucket_of(&self, key: &[u8]) -> u16 {
        self.locate(key).1 as u16
    }

    /// Empty for a bucket that does not exist.
    pub fn bucket(&self, bucket: u16) -> impl Iterator<Item = &Register> {
        self.buckets.get(usize::from(bucket)).into_iter().flat_map(|bucket| bucket.registers.iter())
    }

    /// The newest record of each register in a bucket.
    pub fn records(&self, bucket: u16) -> impl Iterator<Item = &Record> {
        self.bucket(bucket).map(Register::newest)
    }

    pub fn bucket_len(&self, bucket: u16) -> usize {
        self.buckets[usize::from(bucket)].registers.len()
    }

    pub fn shares_bucket(&self, other: &Table, bucket: u16) -> bool {
        let bucket = usize::from(bucket);
        Arc::ptr_eq(&self.buckets[bucket].registers, &other.buckets[bucket].registers)
    }

    /// Puts one of `other`'s buckets in place of this table's.
    pub fn copy_bucket(&mut self, other: &Table, bucket: u16) {
        let (ours, theirs) =
            (&mut self.buckets[usize::from(bucket)], &other.buckets[usize::from(bucket)]);
        self.totals.replace(ours.totals, theirs.totals);
        ours.clone_from(theirs);
        self.highest_epoch = self.highest_epoch.max(other.highest_epoch);
        self.written_epoch = self.written_epoch.max(other.written_epoch);
    }

    /// The lowest `limit` registers above `after`, in order, and whether there are more.
    pub fn page(&self, bucket: u16, after: Option<&[u8]>, limit: usize) -> (Vec<&Register>, bool) {
        let is_wanted = |register: &&Register| after.is_none_or(|after| register.key() > after);
        let mut page: Vec<_> = self.bucket(bucket).filter(is_wanted).collect();
        let more = page.len() > limit;
        if more {
            page.select_nth_unstable_by_key(limit, |register| register.key());
            page.truncate(limit);
        }
        page.sort_unstable_by_key(|register| register.key());
        (page, more)
    }

    /// Of each bucket.
    pub fn fingerprints(&self) -> impl Iterator<Item = Fingerprint> {
        self.buckets.iter().map(|it| self.fingerprint_of(&it.totals))
    }

    pub fn bucket_matches(&self, bucket: u16, theirs: Fingerprint) -> bool {
        theirs == self.fingerprint_of(&self.buckets[usize::from(bucket)].totals)
    }

    pub fn has_same_tags(&self, other: &Table, bucket: u16) -> bool {
        let of = |table: &Table| table.buckets[usize::from(bucket)].totals.hidden_digest;
        of(self) == of(other)
    }

    pub fn fingerprint(&self) -> Fingerprint {
        self.fingerprint_of(&self.totals)
    }

    pub fn digest(&self) -> Digest {
        self.totals.digest
    }

    pub fn usage(&self) -> Usage {
        Usage { registers: self.totals.registers.into(), bytes: self.totals.bytes }
    }

    pub fn size(&self) -> crate::Size {
        crate::Size { registers: self.totals.registers.into(), live: self.totals.live.into() }
    }

    pub fn totals(&self) -> &Totals {
        &self.totals
    }

    /// The newest records that are bare.
    pub fn bare_tags(&self) -> impl Iterator<Item = &Record> {
        let buckets = self.buckets.iter().filter(|bucket| bucket.totals.bare > 0);
        let newest = buckets.flat_map(|bucket| bucket.registers.iter()).map(Register::newest);
        newest.filter(|record| record.is_bare())
    }

    pub fn has_bare_tags(&self, bucket: u16) -> bool {
        self.buckets[usize::from(bucket)].totals.bare > 0
    }

    pub fn highest_epoch(&self) -> Epoch {
        self.highest_epoch
    }

    pub fn written_epoch(&self) -> Epoch {
        self.written_epoch
    }

    /// Adds a record, and returns whether it became its register's newest.
    pub fn insert(&mut self, record: &Record, is_settled: bool) -> bool {
        let (tag, key, seed) = (record.tag(), record.key(), self.seed);
        self.highest_epoch = self.highest_epoch.max(tag.epoch);
        if tag.epoch > self.written_epoch && record.shows_service() {
            self.written_epoch = tag.epoch;
        }
        let is_newest = self.update(key, |register| {
            let is_newest = record.outranks(Some(register.newest()));
            register.store(record.clone());
            if is_settled {
                register.settle(tag);
            }
            is_newest
        });
        is_newest.unwrap_or_else(|| {
            let ((hash, bucket), register) =
                (self.locate(key), Register::new(record.clone(), is_settled));
            self.account(bucket, Totals::default(), Totals::of(&register, &self.settings));
            let rehash = |register: &Register| xxh3_64_with_seed(register.key(), seed);
            self.buckets[bucket].registers_mut().insert_unique(hash, register, rehash);
            true
        })
    }

    pub fn settle(&mut self, key: &[u8], tag: Tag) {
        self.update(key, |register| register.settle(tag));
    }

    /// `None` unless a write is under way.
    pub fn confirmations(&mut self, key: &[u8]) -> Option<&mut Confirmations> {
        let (hash, bucket) = self.locate(key);
        self.buckets[bucket]
            .registers_mut()
            .find_mut(hash, |held| held.key() == key)?
            .confirmations()
    }

    /// Makes readers wait for the newest record of every register that has a write under way.
    pub fn expose_unsettled(&mut self) {
        for record in self.select_unsettled(|_| true) {
            self.confirmations(record.key()).expect("it is unsettled").add_firm(record.tag());
        }
    }

    pub fn remove(&mut self, key: &[u8]) {
        let (hash, bucket) = self.locate(key);
        let registers = self.buckets[bucket].registers_mut();
        if let Ok(entry) = registers.find_entry(hash, |register| register.key() == key) {
            let (register, _) = entry.remove();
            self.account(bucket, Totals::of(&register, &self.settings), Totals::default());
        }
    }

    /// Adds the newest record of each register in one of `other`'s buckets, as settled.
    pub fn adopt_bucket(&mut self, other: &Table, bucket: u16) {
        let (ours, theirs) =
            (&self.buckets[usize::from(bucket)], &other.buckets[usize::from(bucket)]);
        if ours.registers.is_empty() && theirs.totals.unsettled == 0 {
            self.copy_bucket(other, bucket);
        } else if ours.totals.hidden_digest != theirs.totals.hidden_digest
            || theirs.totals.unsettled > 0
            || ours.totals.bare > 0
        {
            for register in other.bucket(bucket) {
                self.insert(register.newest(), true);
            }
        }
    }

    pub fn adopt(&mut self, other: &Table) {
        (0..self.settings.buckets).for_each(|bucket| self.adopt_bucket(other, bucket));
    }

    /// The newest record of each register that has a write under way, if `select` accepts it.
    /// `select` must leave the register's records as they are.
    pub fn select_unsettled(
        &mut self,
        mut select: impl FnMut(&mut Register) -> bool,
    ) -> Vec<Record> {
        if self.totals.unsettled == 0 {
            return Vec::new();
        }
        let busy = self.buckets.iter_mut().filter(|bucket| bucket.totals.unsettled > 0);
        busy.flat_map(|bucket| bucket.registers_mut().iter_mut())
            .filter(|register| !register.is_settled())
            .filter_map(|register| select(register).then(|| register.newest().clone()))
            .collect()
    }

    fn fingerprint_of(&self, totals: &Totals) -> Fingerprint {
        let hash = blake3::keyed_hash(&self.fingerprint_key, &totals.hidden_digest.to_le_bytes());
        Fingerprint::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"))
    }

    /// Changes a register, if there is one, and keeps the totals true.
    fn update<T>(&mut self, key: &[u8], change: impl FnOnce(&mut Register) -> T) -> Option<T> {
        let (hash, bucket) = self.locate(key);
        let register =
            self.buckets[bucket].registers_mut().find_mut(hash, |held| held.key() == key)?;
        let before = Totals::of(register, &self.settings);
        let result = change(register);
        let after = Totals::of(register, &self.settings);
        self.account(bucket, before, after);
        Some(result)
    }

    fn account(&mut self, bucket: usize, before: Totals, after: Totals) {
        self.buckets[bucket].totals.replace(before, after);
        self.totals.replace(before, after);
    }

    /// The bucket comes from bits that the hash table does not use.
    fn locate(&self, key: &[u8]) -> (u64, usize) {
        let hash = xxh3_64_with_seed(key, self.seed);
        (hash, (usize::from((hash >> 32) as u16) * self.buckets.len()) >> 16)
    }
}

/// For the model checker, which must tell states apart.
impl Hash for Table {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (0..self.settings.buckets)
            .for_each(|bucket| self.page(bucket, None, usize::MAX).hash(state));
    }
}

impl Totals {
    fn of(register: &Register, settings: &Settings) -> Totals {
        let (newest, settled) = (register.newest(), register.settled());
        let input = digest_input(newest.key(), newest.tag(), Tag::of(settled));
        let mut hash = [[0; 16]; 3];
        let mut hasher = blake3::Hasher::new_keyed(&settings.digest_key);
        hasher.update(&input).finalize_xof().fill(hash.as_flattened_mut());
        let [digest, secret_digest, hidden_digest] = hash.map(Digest::from_le_bytes);
        Totals {
            digest,
            secret_digest,
            hidden_digest,
            bytes: newest.size_bytes() as u64,
            registers: 1,
            live: (newest.content() != crate::Content::Tombstone).into(),
            unsettled: (!register.is_settled()).into(),
            bare: newest.is_bare().into(),
            settled_values: (settled.map(Record::content) == Some(Content::Value)).into(),
        }
    }

    fn replace(&mut self, old: Totals, new: Totals) {
        self.digest ^= old.digest ^ new.digest;
        self.secret_digest ^= old.secret_digest ^ new.secret_digest;
        self.hidden_digest ^= old.hidden_digest ^ new.hidden_digest;
        self.bytes = self.bytes + new.bytes - old.bytes;
        self.registers = self.registers + new.registers - old.registers;
        self.live = self.live + new.live - old.live;
        self.unsettled = self.unsettled + new.unsettled - old.unsettled;
        self.bare = self.bare + new.bare - old.bare;
        self.settled_values = self.settled_values + new.settled_values - old.settled_values;
    }
}

/// What is hashed for one register. It is a stored format, since `resume` recomputes a stop's digest.
///
/// Epochs that fit in 32 bits are given in their tags. Wider ones follow the tags, which then have a
/// settled epoch above the newest. No register has that, so no two registers give the same bytes.
fn digest_input(key: &[u8], newest: Tag, settled: Tag) -> SmallVec<[u8; 128]> {
    let narrow = u32::try_from(newest.epoch).ok().zip(u32::try_from(settled.epoch).ok());
    let epochs = narrow.unwrap_or((0, u32::MAX));
    let mut input = SmallVec::new();
    for (epoch, tag) in [(epochs.0, newest), (epochs.1, settled)] {
        input.extend_from_slice(&epoch.to_le_bytes());
        input.extend_from_slice(&tag.version.to_le_bytes());
        input.extend_from_slice(&tag.counter.to_le_bytes());
        input.extend_from_slice(&tag.writer.to_le_bytes());
    }
    if narrow.is_none() {
        input.extend_from_slice([newest.epoch, settled.epoch].map(u64::to_le_bytes).as_flattened());
    }
    input.extend_from_slice(key);
    input
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn filled(registers: u32) -> Table {
        let settings = Settings::new(Vec::new(), [1; 32]);
        let mut table = Table::new(&Arc::new(settings));
        for key in 0..registers {
            table.insert(&Record::new(&key.to_le_bytes(), Tag::MAX, None), true);
        }
        table
    }

    #[test]
    fn keys_spread_over_every_bucket() {
        let table = filled(10_000);
        assert!((0..crate::BUCKETS).all(|bucket| (10..80).contains(&table.bucket(bucket).count())));
    }

    #[test]
    fn one_register_among_many_shows_in_the_totals_until_it_is_removed() {
        let mut table = filled(10_000);
        let before = (table.digest(), table.usage());
        table.insert(&Record::new(b"one more", Tag::MAX, None), false);
        assert!(table.digest() != before.0 && table.usage() != before.1);
        table.remove(b"one more");
        assert_eq!((table.digest(), table.usage()), before);
    }

    #[test]
    fn a_copy_shares_every_bucket_that_has_not_changed() {
        let (table, mut copy) = (filled(10_000), filled(0));
        copy.adopt(&table);
        copy.insert(&record(1), true);
        assert_eq!((0..crate::BUCKETS).filter(|&it| !copy.shares_bucket(&table, it)).count(), 1);
        assert_eq!((table.newest(b"key"), copy.newest(b"key")), (None, Some(&record(1))));
    }

    #[test]
    fn the_totals_do_not_depend_on_the_way_to_a_state() {
        let (mut direct, mut roundabout) = (filled(0), filled(0));
        direct.insert(&record(2), true);
        for (counter, is_settled) in [(1, false), (1, true), (2, false), (2, true)] {
            roundabout.insert(&record(counter), is_settled);
        }
        let totals = |it: &Table| (it.digest(), it.totals.secret_digest, it.totals.unsettled);
        assert_eq!(totals(&roundabout), totals(&direct));
    }

    #[test]
    fn the_digest_is_the_one_that_release_0_2_recorded() {
        let mut table = filled(0);
        table.insert(&Record::new(&[0; 4], Tag { epoch: u32::MAX.into(), ..Tag::MAX }, None), true);
        let hash = blake3::keyed_hash(&[1; 32], &[&[0xff; 72][..], &[0; 4]].concat());
        assert_eq!(table.digest().to_le_bytes(), hash.as_bytes()[..16]);
    }

    #[test]
    fn every_bit_of_a_wide_epoch_counts_in_the_digest() {
        let of = |epoch| digest_input(b"k", Tag { epoch, ..Tag::NONE }, Tag::NONE).to_vec();
        let wide = [&[0; 36][..], &[0xff; 4], &[0; 32], &[1, 0, 0, 0, 2, 0, 0, 0], &[0; 8], b"k"];
        assert_eq!(of(2 << 32 | 1), wide.concat());
    }

    #[test]
    fn what_is_adopted_ends_up_settled_and_whole() {
        let (whole, bare) =
            (record(1), Record::without_value(b"key", record(1).tag(), Content::Value));
        for held in [None, Some((&whole, false)), Some((&bare, true))] {
            for is_settled in [false, true] {
                let (mut ours, mut theirs) = (filled(0), filled(0));
                held.map(|(record, is_settled)| ours.insert(record, is_settled));
                theirs.insert(&whole, is_settled);
                ours.adopt(&theirs);
                assert_eq!(ours.get(b"key").unwrap().settled(), Some(&whole));
            }
        }
    }

    #[test]
    fn the_quota_counts_a_sixth_more_than_the_records_and_80_bytes_for_each() {
        let parts = [Usage { registers: 3, bytes: 200 }, Usage { registers: 7, bytes: 400 }];
        assert_eq!(parts.into_iter().sum::<Usage>().memory_bytes(), 600 + 100 + 800);
    }

    fn record(counter: u64) -> Record {
        Record::new(b"key", Tag { counter, ..Tag::NONE }, Some(b"value"))
    }
}
