//! Where a key lives: Redis Cluster's slots, divided evenly among the shards.

use std::ops::Range;

use crc::{CRC_16_XMODEM, Crc};
use pawl_core::ShardId;

pub const SLOTS: usize = 16_384;

/// Only the text inside a key's first `{...}` counts, if there is any.
pub fn slot(key: &[u8]) -> u16 {
    static CRC: Crc<u16> = Crc::<u16>::new(&CRC_16_XMODEM);
    CRC.checksum(hash_tag(key).unwrap_or(key)) % SLOTS as u16
}

pub fn shard_of(slot: u16, shards: usize) -> ShardId {
    (usize::from(slot) * shards / SLOTS) as ShardId
}

/// The slots that [`shard_of`] gives to `shard`.
pub fn slots_of(shard: ShardId, shards: usize) -> Range<u16> {
    let first = |shard: usize| (shard * SLOTS).div_ceil(shards) as u16;
    first(shard.into())..first(usize::from(shard) + 1)
}

/// The shards that can hold a key which begins with `prefix`. Nothing that follows a whole hash tag
/// can change it, so a prefix that contains one has a single shard.
pub fn shards_of_prefix(prefix: &[u8], shards: usize) -> Range<ShardId> {
    let home = shard_of(slot(prefix), shards);
    if hash_tag(prefix).is_some() { home..home + 1 } else { 0..shards as ShardId }
}

fn hash_tag(key: &[u8]) -> Option<&[u8]> {
    let inside = &key[key.iter().position(|&byte| byte == b'{')? + 1..];
    let length = inside.iter().position(|&byte| byte == b'}')?;
    (length > 0).then(|| &inside[..length])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_are_those_of_redis_cluster() {
        assert_eq!(slot(b"123456789"), 0x31C3);
        assert_eq!(slot(b"foo"), 12_182);
        assert_eq!(slot(b"m:{foo}:{fence}"), 12_182);
        assert_eq!(slot(b"foo{{bar}}zap"), slot(b"{bar"));
        assert_eq!(slot(b"foo{}{bar}"), 8363);
    }

    #[test]
    fn only_a_whole_hash_tag_ties_a_prefix_to_one_shard() {
        assert_eq!(shards_of_prefix(b"m:{foo}:", SLOTS), 12_182..12_183);
        for prefix in ["", "foo", "m:{foo", "m:}foo{", "m:{}{foo}"] {
            assert_eq!(shards_of_prefix(prefix.as_bytes(), 7), 0..7, "{prefix}");
        }
    }

    #[test]
    fn the_shards_divide_all_slots_among_them() {
        for shards in [1, 3, 200, 1000, SLOTS] {
            let owned = (0..shards as ShardId)
                .flat_map(|shard| slots_of(shard, shards).map(move |slot| (slot, shard)));
            assert!(owned.eq((0..SLOTS as u16).map(|slot| (slot, shard_of(slot, shards)))));
        }
    }
}
