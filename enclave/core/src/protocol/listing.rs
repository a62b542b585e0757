//! What a listing of one bucket finds.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::table::Table;
use crate::table::register::Register;
use crate::{Content, Key};

/// A bucket that holds nothing. Listing it asks a read quorum for no more than the shard's [`Size`].
pub const NO_BUCKET: u16 = u16::MAX;
/// A page of keys that is long on its way would be taken for lost and asked for again, and reads wait behind it.
const LISTED_BYTES: usize = 32 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Listing {
    /// In order of their bytes, or in hash order in one member's page.
    pub keys: Vec<(Key, Presence)>,
    pub size: Size,
}

/// Whether a register holds a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Presence {
    Live,
    Deleted,
    /// Only a read can tell, since a write is under way, the members differ, or the value is lost.
    Unsure,
}

/// How many registers one member has of a whole shard. It may lag.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Size {
    pub registers: u64,
    /// Those that are not deleted.
    pub live: u64,
}

impl Listing {
    /// One member's first keys that follow `after`, and whether it has more.
    pub(crate) fn page(table: &Table, bucket: u16, after: Option<&[u8]>) -> (Listing, bool) {
        let (registers, more) = table.page(bucket, after, table.settings().page_keys);
        let mut bytes = 0;
        let fitting = registers.iter().take_while(|register| {
            bytes += register.key().len();
            bytes <= LISTED_BYTES
        });
        let keys = Vec::from_iter(fitting.map(|it| (Key::new(it.key()), Presence::of(it))));
        let more = more || keys.len() < registers.len();
        (Listing { keys, size: table.size() }, more)
    }

    /// Deleted ones included.
    pub fn into_keys(self) -> Vec<Key> {
        self.keys.into_iter().map(|(key, _)| key).collect()
    }
}

/// Of a shard that has only these keys, each with a value.
impl FromIterator<Key> for Listing {
    fn from_iter<I: IntoIterator<Item = Key>>(keys: I) -> Listing {
        let keys = Vec::from_iter(keys.into_iter().map(|key| (key, Presence::Live)));
        Listing { size: Size { registers: keys.len() as u64, live: keys.len() as u64 }, keys }
    }
}

impl Presence {
    fn of(register: &Register) -> Presence {
        match register.content() {
            _ if !register.is_settled() => Presence::Unsure,
            Content::Value => Presence::Live,
            Content::Tombstone => Presence::Deleted,
            Content::Bare => Presence::Unsure,
        }
    }
}
