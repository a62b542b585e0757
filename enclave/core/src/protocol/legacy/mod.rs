//! Reads what earlier releases have stored. `docs/formats.md` describes it.

mod epochs;

use borsh::BorshDeserialize;

pub use self::epochs::{between, log_of_manifest, summaries};
use crate::protocol::record::Parts;
use crate::{Content, Record, Tag};

const TOMBSTONE: u8 = 1;
const LIFTED: u8 = 2;
const BARE: u8 = 4;
const LIFTED_AGAIN: u8 = 8;

/// Takes from the front of `bytes` a record of disk formats 1 to 4, or of a ledger of their time.
pub fn read_record(bytes: &mut &[u8]) -> Option<Record> {
    let length = u16::deserialize(bytes).ok()?;
    let mut rest = bytes.split_off(..usize::from(length))?;
    let (epoch, version, counter, writer, flags, key_length) =
        <(u32, u64, u64, u128, u8, u16)>::deserialize(&mut rest).ok()?;
    let key = rest.split_off(..usize::from(key_length))?;
    let lifts = (flags & (LIFTED | LIFTED_AGAIN)).count_ones() as usize;
    let (body, origins) = rest.split_at(rest.len().checked_sub(lifts * size_of::<u32>())?);
    let origins = origins.as_chunks().0.iter().map(|&it| u32::from_le_bytes(it).into()).collect();
    let content = match flags & (BARE | TOMBSTONE) {
        0 => Content::Value,
        TOMBSTONE => Content::Tombstone,
        _ => Content::Bare,
    };
    let tag = Tag { epoch: epoch.into(), version, counter, writer };
    let parts = Parts { content, body, origins, ..Parts::of(key, tag, None) };
    parts.is_well_formed().then(|| parts.assemble())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StoredRecord;

    /// Of the key `k`, in epoch 9 and version 2.
    fn stored(flags: u8, rest: &[u8]) -> Vec<u8> {
        let length = [40 + rest.len() as u8, 0];
        [&length[..], &[9, 0, 0, 0, 2], &[0; 31], &[flags, 1, 0], b"k", rest].concat()
    }

    #[test]
    fn every_shape_of_record_is_read_from_a_disk_and_from_a_ledger() {
        let tag = |epoch| Tag { epoch, version: 2, ..Tag::NONE };
        let of = |epoch| Record::new(b"k", tag(epoch), Some(b"v"));
        for (bytes, record) in [
            (stored(0, b"v"), of(9)),
            (stored(1, b""), Record::new(b"k", tag(9), None)),
            (stored(4, b""), Record::without_value(b"k", tag(9), Content::Value)),
            (stored(2, b"v\x07\0\0\0"), of(7).lifted(9)),
            (stored(10, b"v\x07\0\0\0\x03\0\0\0"), of(3).lifted(7).lifted(9)),
        ] {
            assert_eq!(read_record(&mut &bytes[..]).as_ref(), Some(&record));
            assert_eq!(read_record(&mut &bytes[..bytes.len() - 1]), None);
            let in_ledger: StoredRecord = serde_json::from_value(bytes.into()).unwrap();
            assert_eq!(in_ledger.0, record);
        }
    }
}
