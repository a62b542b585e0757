//! The operation that finds which of a shard's registers may have changed.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use xxhash_rust::xxh3::xxh3_64;

use super::FeedPosition;
use crate::{Key, NodeId};

/// Beyond this many keys of one shard, it is cheaper to hear of all its writes than to name them.
const MAX_HASHES: usize = 4096;
/// A union of more than this many is kept as a bit for each hash, which takes 8 KB.
const MAX_MERGED_HASHES: usize = 1024;
/// A cache line of hashes.
const NEAR: usize = 32;
/// More than any membership has members.
const MAX_BOOKMARKS: usize = 64;

/// One poll of a watched shard, which asks for the keys that have changed since the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Follow {
    /// As the last one gave them.
    pub bookmarks: Vec<Bookmark>,
    pub interest: Interest,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Followed {
    pub bookmarks: Vec<Bookmark>,
    /// The registers to read again. `None` means all of them.
    pub keys: Option<Vec<Key>>,
}

/// How far one member's feed has been followed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Bookmark {
    pub node: NodeId,
    pub position: FeedPosition,
    /// The follower has been told of all that the member had settled by then, if not by this member.
    pub is_proven: bool,
}

/// A set of keys, which may take in others by chance: their short hashes in order, or `None` for every key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Interest(Option<Hashes>);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Hashes(Arc<[u16]>);

/// The interests that have been added in this generation and in the last.
#[derive(Clone, Default, Hash)]
pub(super) struct RecentInterests([Option<Interests>; 2]);

/// The union of some interests.
#[derive(Clone, Hash)]
enum Interests {
    Listed(Interest),
    Bits(Box<[u64; 1 << 10]>),
}

impl Follow {
    pub fn is_well_formed(&self) -> bool {
        self.bookmarks.len() <= MAX_BOOKMARKS && self.interest.hashes().is_none_or(<[_]>::is_sorted)
    }
}

impl Interest {
    pub fn of<'a>(keys: impl ExactSizeIterator<Item = &'a [u8]>) -> Interest {
        if keys.len() > MAX_HASHES { Interest(None) } else { Interest::of_hashes(keys.map(hash)) }
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.hashes().is_none_or(|hashes| has(hashes, hash(key)))
    }

    pub fn hashes(&self) -> Option<&[u16]> {
        self.0.as_ref().map(|it| &*it.0)
    }

    /// Too many hashes stand for every key.
    pub fn of_given(hashes: Option<Vec<u16>>) -> Interest {
        Interest(hashes.filter(|it| it.len() <= MAX_HASHES).map(|it| Hashes(it.into())))
    }

    fn of_hashes(hashes: impl Iterator<Item = u16>) -> Interest {
        let mut hashes = Vec::from_iter(hashes);
        hashes.sort();
        hashes.dedup();
        Interest(Some(Hashes(hashes.into())))
    }
}

impl RecentInterests {
    pub fn contains(&self, key: &[u8]) -> bool {
        self.0.iter().flatten().any(|it| it.contains(key))
    }

    pub fn add(&mut self, interest: &Interest) {
        match &mut self.0[0] {
            Some(held) => held.add(interest),
            none => *none = Some(Interests::Listed(interest.clone())),
        }
    }

    /// Begins a generation. False if none is left.
    pub fn age(&mut self) -> bool {
        self.0 = [None, self.0[0].take()];
        self.0[1].is_some()
    }
}

impl Interests {
    fn contains(&self, key: &[u8]) -> bool {
        match self {
            Interests::Listed(interest) => interest.contains(key),
            Interests::Bits(words) => {
                let (word, bit) = place_of(hash(key));
                words[word] & bit != 0
            }
        }
    }

    fn add(&mut self, other: &Interest) {
        let Some(theirs) = other.hashes() else { return *self = Interests::Listed(other.clone()) };
        match self {
            Interests::Bits(words) => {
                theirs.iter().map(|&it| place_of(it)).for_each(|(word, bit)| words[word] |= bit);
            }
            Interests::Listed(held) => match held.hashes().filter(|&ours| ours != theirs) {
                None => {}
                Some(ours) if ours.len() + theirs.len() > MAX_MERGED_HASHES => {
                    let both = [held.clone(), other.clone()];
                    *self = Interests::Bits(Box::new([0; _]));
                    both.iter().for_each(|it| self.add(it));
                }
                Some(ours) if theirs.iter().all(|hash| ours.binary_search(hash).is_ok()) => {}
                Some(ours) => *held = Interest::of_hashes(ours.iter().chain(theirs).copied()),
            },
        }
    }
}

/// A derived codec would give the same bytes, but copy one hash at a time.
impl BorshSerialize for Hashes {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.0.len() as u32).serialize(writer)?;
        writer.write_all(Vec::from_iter(self.0.iter().map(|it| it.to_le_bytes())).as_flattened())
    }
}

impl BorshDeserialize for Hashes {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Hashes> {
        let count = u32::deserialize_reader(reader)? as usize;
        if count > MAX_HASHES {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let mut bytes = vec![[0; 2]; count];
        reader.read_exact(bytes.as_flattened_mut())?;
        Ok(Hashes(bytes.into_iter().map(u16::from_le_bytes).collect()))
    }
}

/// Hashes are evenly spread, so it looks first near where this one should be. A plain binary search would miss the
/// cache at most of its steps, since an interest is used about once a second.
fn has(hashes: &[u16], hash: u16) -> bool {
    let guess = (usize::from(hash) * hashes.len()) >> u16::BITS;
    let near = &hashes[guess.saturating_sub(NEAR)..hashes.len().min(guess + NEAR)];
    let is_near = near.first() <= Some(&hash) && Some(&hash) <= near.last();
    if is_near { near } else { hashes }.binary_search(&hash).is_ok()
}

/// The word of [`Interests::Bits`] that has a hash, and its bit there.
fn place_of(hash: u16) -> (usize, u64) {
    (usize::from(hash / 64), 1 << (hash % 64))
}

fn hash(key: &[u8]) -> u16 {
    xxh3_64(key) as u16
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_union_has_every_key_of_its_parts_and_few_others() {
        for (parts, size) in [(3, 10), (10, 500), (2, 3000)] {
            let keys = Vec::from_iter((0..2 * parts * size).map(usize::to_le_bytes));
            let (wanted, others) = keys.split_at(parts * size);
            let mut union = Interests::Listed(Interest::of([].into_iter()));
            wanted
                .chunks(size)
                .for_each(|it| union.add(&Interest::of(it.iter().map(|it| &it[..]))));
            assert!(wanted.iter().all(|key| union.contains(key)));
            assert!(others.iter().filter(|&key| union.contains(key)).count() < others.len() / 8);
            union.add(&Interest::default());
            assert!(others.iter().all(|key| union.contains(key)));
        }
    }

    #[test]
    fn an_interest_is_encoded_as_a_list_of_bounded_length() {
        for count in [0, 3, MAX_HASHES, MAX_HASHES + 1] {
            let interest = Interest::of_hashes(0..count as u16);
            let bytes = borsh::to_vec(&interest).unwrap();
            assert_eq!(bytes, borsh::to_vec(&interest.hashes()).unwrap());
            assert_eq!(borsh::from_slice(&bytes).ok(), (count <= MAX_HASHES).then_some(interest));
        }
    }
}
