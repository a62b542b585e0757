//! Reads disk formats 1 to 4. `docs/formats.md` describes them.

use borsh::BorshDeserialize;
use pawl_core::legacy::read_record;
use pawl_core::{Entry, Key, ShardId};

use crate::format::{Number, first_number_under};
use crate::section::{Item, write_frame};

/// The low bits of a segment's number count the segments. The rest are the manifest's serial.
const COUNT_BITS: u32 = 40;

pub(crate) fn number(stored: u64) -> Number {
    first_number_under(stored >> COUNT_BITS) | Number::from(stored & ((1 << COUNT_BITS) - 1))
}

/// The entries of an opened frame, as the sections of the present format.
pub(crate) fn convert_frame(mut bytes: &[u8]) -> Option<Vec<u8>> {
    let (mut items, mut sections) = (Vec::new(), Vec::with_capacity(bytes.len()));
    while !bytes.is_empty() {
        items.push(read_item(&mut bytes)?);
    }
    items.sort_by_key(|&(shard, _)| shard);
    let mut items = items.iter().peekable();
    while items.peek().is_some() {
        write_frame(&mut items, &mut sections);
    }
    Some(sections)
}

fn read_item(bytes: &mut &[u8]) -> Option<Item> {
    let (shard, kind) = <(ShardId, u8)>::deserialize(bytes).ok()?;
    let entry = match kind {
        0 => Entry::Keep(read_record(bytes)?),
        1 => match <(Key, bool)>::deserialize(bytes).ok()? {
            (key, true) => Entry::Replace(key, Some(read_record(bytes)?)),
            (key, false) => Entry::Replace(key, None),
        },
        2 => Entry::Clear,
        _ => return None,
    };
    Some((shard, entry))
}
