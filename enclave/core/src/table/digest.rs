//! The keyed hashes that place a register, and that let two tables be compared.

use std::array::from_fn;
use std::ops::{BitXor, BitXorAssign};

use siphasher::sip::SipHasher13;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::lanes::{LANES, keyed_hashes};
use crate::table::register::{Pending, Register};
use crate::{Checksum, Content, MAX_KEY_BYTES, Record, Settings, Tag};

/// To hash all the lanes takes about as long as to hash so many records one by one.
const FEWEST_FOR_LANES: usize = 4;
const WIDE_TAGS_BYTES: usize = 88;
const MAX_INPUT_BYTES: usize = WIDE_TAGS_BYTES + MAX_KEY_BYTES;

/// The XOR of a keyed hash of each register's key, `newest` tag and `settled` tag. It can be kept
/// up to date one register at a time. Values play no part, so a bare tag has the same digest as its
/// record. Whoever watches it change can find writes that cancel, so it is no evidence about a disk.
pub type Digest = u128;

/// A keyed hash of a second such XOR, which never leaves its table. It covers what a digest does. But
/// to see any number of fingerprints shows nothing of the XOR, so it takes the key to forge a match.
pub type Fingerprint = u128;

/// What a table derives from the cluster's digest key.
#[derive(Clone)]
pub(super) struct Secrets {
    position: [u8; 16],
    checksum: u64,
    digest: [u8; 32],
    fingerprint: [u8; 32],
}

/// Three independent digests of the same registers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Digests {
    pub reported: Digest,
    /// Only peers are sent this one. Someone who saw a digest change write by write could work out a
    /// set of writes that leaves it as it was.
    pub secret: Digest,
    /// Not even a peer is sent this one. Fingerprints are made from it.
    pub hidden: Digest,
}

/// What some registers add up to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Totals {
    pub(super) digests: Digests,
    /// Of the newest records.
    pub(super) bytes: u64,
    pub(super) registers: u32,
    /// Those whose newest record is no tombstone.
    pub(super) live: u32,
    pub unsettled: u32,
    /// Those whose newest record is a bare tag.
    pub bare: u32,
    /// Those whose settled record has a value.
    pub settled_values: u32,
}

impl Secrets {
    pub fn new(Settings { digest_key, position_key, .. }: &Settings) -> Secrets {
        let checksum = blake3::derive_key("pawl checksum", digest_key);
        Secrets {
            position: *position_key,
            checksum: u64::from_le_bytes(*checksum.first_chunk().expect("32 bytes")),
            digest: *digest_key,
            fingerprint: blake3::derive_key("pawl fingerprint", digest_key),
        }
    }

    pub fn position(&self, key: &[u8]) -> u64 {
        #[cfg(debug_assertions)]
        crate::table::counts::LOOKUPS.with(|it| it.update(|count| count + 1));
        position(&self.position, key)
    }

    /// No answer rests on it, so it need only be quick, and hard for a client to foresee.
    pub fn checksum(&self, register: &Register) -> Checksum {
        let with_tag = |seed, Tag { epoch, version, counter, writer }| {
            let words = [epoch, version, counter, writer as u64, (writer >> 64) as u64];
            xxh3_64_with_seed(words.map(u64::to_le_bytes).as_flattened(), seed)
        };
        let newest =
            with_tag(xxh3_64_with_seed(register.key(), self.checksum), register.newest_tag());
        register.pending().map_or(newest, |_| with_tag(newest, register.settled_tag())) as Checksum
    }

    pub fn fingerprint(&self, hidden: Digest) -> Fingerprint {
        let hash = blake3::keyed_hash(&self.fingerprint, &hidden.to_le_bytes());
        Fingerprint::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"))
    }

    pub fn fingerprint_with(&self, hidden: Digest, horizon: Tag) -> Fingerprint {
        let mut hasher = blake3::Hasher::new_keyed(&self.fingerprint);
        borsh::to_writer(&mut hasher, &(hidden, horizon)).expect("in memory");
        Fingerprint::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("32 bytes"))
    }

    /// Of a register that is settled at this tag.
    pub fn digests(&self, key: &[u8], tag: Tag) -> Digests {
        #[cfg(debug_assertions)]
        crate::table::counts::DIGESTS.with(|it| it.update(|count| count + 1));
        let (mut hash, mut input) = ([[0; 16]; 3], [0; MAX_INPUT_BYTES]);
        let mut hasher = blake3::Hasher::new_keyed(&self.digest);
        hasher
            .update(digest_input(key, tag, &mut input))
            .finalize_xof()
            .fill(hash.as_flattened_mut());
        let [reported, secret, hidden] = hash.map(Digest::from_le_bytes);
        Digests { reported, secret, hidden }
    }

    /// As [`Secrets::digests`] of each of up to [`LANES`], and several times as fast.
    pub fn digests_of_each<'a>(
        &self,
        records: impl ExactSizeIterator<Item = (&'a [u8], Tag)> + Clone,
    ) -> [Digests; LANES] {
        if records.len() < FEWEST_FOR_LANES {
            let mut each = records.map(|(key, tag)| self.digests(key, tag));
            return from_fn(|_| each.next().unwrap_or_default());
        }
        let mut buffer = vec![0; records.clone().map(|it| WIDE_TAGS_BYTES + it.0.len()).sum()];
        let (mut rest, mut inputs) = (&mut buffer[..], [&[][..]; LANES]);
        for (input, (key, tag)) in inputs.iter_mut().zip(records) {
            let room = rest.split_off_mut(..WIDE_TAGS_BYTES + key.len()).expect("it was counted");
            *input = digest_input(key, tag, room);
        }
        keyed_hashes(&self.digest, inputs).map(|words| {
            let join = |sum, &word| sum << u32::BITS | Digest::from(word);
            let [reported, secret, hidden] =
                from_fn(|at| words[4 * at..][..4].iter().rfold(0, join));
            Digests { reported, secret, hidden }
        })
    }

    /// Each register with the [`Secrets::digests`] of its newest record.
    pub fn with_digests<'a>(
        &self,
        mut registers: impl Iterator<Item = Register<'a>>,
    ) -> impl Iterator<Item = (Register<'a>, Digests)> {
        std::iter::from_fn(move || {
            let group = SmallVec::<[_; LANES]>::from_iter(registers.by_ref().take(LANES));
            group.first()?;
            let digests = self.digests_of_each(group.iter().map(|it| (it.key(), it.newest_tag())));
            Some(group.into_iter().zip(digests))
        })
        .flatten()
    }

    /// As [`Secrets::digests`], or zero for no record.
    pub fn digests_of(&self, record: Option<&Record>) -> Digests {
        record.map(|it| self.digests(it.key(), it.tag())).unwrap_or_default()
    }

    pub fn digests_of_register(&self, register: &Register) -> Digests {
        self.digests_with_newest(register, self.digests(register.key(), register.newest_tag()))
    }

    /// The same, given the digests of its `newest` record.
    pub fn digests_with_newest(&self, register: &Register, newest: Digests) -> Digests {
        register.pending().map_or(newest, |it| self.digests_of(it.settled()) ^ newest.unsettled())
    }
}

impl Digests {
    /// What a record adds to its register's digests while it is the newest but not settled. To derive
    /// that lets a store and its settle share one hash.
    ///
    /// This multiplies by a generator of GF(4). Two states then differ by some record's hash times 1, the
    /// generator or their sum. Each of those is invertible, so the difference is as random as the hash.
    pub fn unsettled(self) -> Digests {
        let [reported, secret, hidden] = [self.reported, self.secret, self.hidden]
            .map(|it| it.rotate_left(64) ^ (it >> 64 << 64));
        Digests { reported, secret, hidden }
    }
}

impl BitXor for Digests {
    type Output = Digests;

    fn bitxor(self, other: Digests) -> Digests {
        Digests {
            reported: self.reported ^ other.reported,
            secret: self.secret ^ other.secret,
            hidden: self.hidden ^ other.hidden,
        }
    }
}

impl BitXorAssign for Digests {
    fn bitxor_assign(&mut self, other: Digests) {
        *self = *self ^ other;
    }
}

impl Totals {
    /// The digests are left at zero.
    pub(super) fn counts_of(register: &Register) -> Totals {
        Totals::counts(register.size_bytes(), register.content(), register.pending())
    }

    /// The same, without reading the pages.
    pub(super) fn counts_with(newest: &Record, pending: Option<&Pending>) -> Totals {
        Totals::counts(newest.size_bytes(), newest.content(), pending.filter(|it| !it.is_over()))
    }

    pub(super) fn counts(size_bytes: usize, content: Content, pending: Option<&Pending>) -> Totals {
        let settled = pending.map_or(Some(content), |it| it.settled().map(Record::content));
        Totals {
            digests: Digests::default(),
            bytes: size_bytes as u64,
            registers: 1,
            live: (content != Content::Tombstone).into(),
            unsettled: pending.is_some().into(),
            bare: (content == Content::Bare).into(),
            settled_values: (settled == Some(Content::Value)).into(),
        }
    }

    pub(super) fn replace(&mut self, old: Totals, new: Totals) {
        self.digests ^= old.digests ^ new.digests;
        self.bytes = self.bytes + new.bytes - old.bytes;
        self.registers = self.registers + new.registers - old.registers;
        self.live = self.live + new.live - old.live;
        self.unsettled = self.unsettled + new.unsettled - old.unsettled;
        self.bare = self.bare + new.bare - old.bare;
        self.settled_values = self.settled_values + new.settled_values - old.settled_values;
    }
}

/// Keys with one position could not be split apart, so a client must not be able to find any.
pub(crate) fn position(secret: &[u8; 16], key: &[u8]) -> u64 {
    SipHasher13::new_with_key(secret).hash(key)
}

/// What is hashed for one record. It is a stored format, since `resume` recomputes a stop's digest.
///
/// The tag comes twice. An epoch that fits in 32 bits is given in both. A wider one follows them, and they
/// then have two different epochs, so no two records give the same bytes.
fn digest_input<'a>(key: &[u8], tag: Tag, input: &'a mut [u8]) -> &'a [u8] {
    let narrow = u32::try_from(tag.epoch).ok();
    let tags = &mut input[..WIDE_TAGS_BYTES];
    for (epoch, bytes) in narrow.map_or([0, u32::MAX], |it| [it; 2]).iter().zip(tags.chunks_mut(36))
    {
        bytes[..4].copy_from_slice(&epoch.to_le_bytes());
        bytes[4..12].copy_from_slice(&tag.version.to_le_bytes());
        bytes[12..20].copy_from_slice(&tag.counter.to_le_bytes());
        bytes[20..].copy_from_slice(&tag.writer.to_le_bytes());
    }
    tags[72..].copy_from_slice([tag.epoch.to_le_bytes(); 2].as_flattened());
    let key_at = if narrow.is_some() { 72 } else { WIDE_TAGS_BYTES };
    input[key_at..][..key.len()].copy_from_slice(key);
    &input[..key_at + key.len()]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_bit_of_a_wide_epoch_counts_in_the_digest() {
        let buffer = &mut [0; MAX_INPUT_BYTES];
        let input = digest_input(b"k", Tag { epoch: 2 << 32 | 1, ..Tag::NONE }, buffer);
        let epoch = [1, 0, 0, 0, 2, 0, 0, 0];
        assert_eq!(*input, [&[0; 36][..], &[0xff; 4], &[0; 32], &epoch, &epoch, b"k"].concat());
    }

    /// If `g * g + g = 1`, then both `g` and `g + 1` are invertible.
    #[test]
    fn no_bit_of_a_hash_is_lost_when_its_record_is_stored_or_settled() {
        for bit in (0..128).map(|shift| 1 << shift) {
            let hash = Digests { reported: bit, secret: bit, hidden: bit };
            assert_eq!(hash.unsettled().unsettled() ^ hash.unsettled(), hash);
        }
    }
}
