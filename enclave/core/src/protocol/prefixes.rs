//! The keys that an erasure removes.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::Content;
use crate::table::register::Register;

/// In order, and none begins with another.
#[derive(
    Clone, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(try_from = "Vec<String>", into = "Vec<String>")]
pub struct Prefixes(Vec<Vec<u8>>);

impl Prefixes {
    /// One erasure's order must fit in a frame, beside a salvage's resets.
    pub const MAX_BYTES: usize = 1 << 20;

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.0.iter().map(Vec::as_slice)
    }

    /// What a prefix takes in an order.
    pub fn size_bytes(prefix: &[u8]) -> usize {
        size_of::<u32>() + prefix.len()
    }

    pub fn matches(&self, key: &[u8]) -> bool {
        let up_to_key = &self.0[..self.0.partition_point(|prefix| prefix.as_slice() <= key)];
        up_to_key.last().is_some_and(|prefix| key.starts_with(prefix))
    }

    /// A plain tombstone is all that an erasure leaves, so there is nothing in it to remove.
    pub(crate) fn would_remove(&self, register: &Register) -> bool {
        let is_empty = register.is_settled()
            && register.content() == Content::Tombstone
            && register.newest_tag().version == 0;
        !is_empty && self.matches(register.key())
    }
}

impl<P: Into<Vec<u8>>> FromIterator<P> for Prefixes {
    fn from_iter<I: IntoIterator<Item = P>>(prefixes: I) -> Prefixes {
        let mut prefixes = Vec::from_iter(prefixes.into_iter().map(P::into));
        prefixes.sort_unstable();
        prefixes.dedup_by(|later, kept| later.starts_with(kept));
        Prefixes(prefixes)
    }
}

/// In a ledger each byte is the character with that number.
impl From<Prefixes> for Vec<String> {
    fn from(prefixes: Prefixes) -> Vec<String> {
        prefixes.iter().map(|prefix| prefix.iter().copied().map(char::from).collect()).collect()
    }
}

impl TryFrom<Vec<String>> for Prefixes {
    type Error = std::char::TryFromCharError;

    fn try_from(stored: Vec<String>) -> Result<Prefixes, Self::Error> {
        let bytes = |text: &String| text.chars().map(u8::try_from).collect::<Result<Vec<u8>, _>>();
        stored.iter().map(bytes).collect()
    }
}

// Keys stay out of logs and panic messages.
impl std::fmt::Debug for Prefixes {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Prefixes({})", self.0.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_matches_whichever_prefix_it_begins_with() {
        let prefixes = Prefixes::from_iter(["m:1:a", "m:1:", "m:1:b", "n"]);
        let keys = ["m:1:", "m:1:c", "nn", "m:1", "m:10:", "m:2:", "", "o"];
        assert_eq!(
            keys.map(|key| u8::from(prefixes.matches(key.as_bytes()))),
            [1, 1, 1, 0, 0, 0, 0, 0]
        );
    }

    #[test]
    fn any_bytes_come_back_from_a_ledger() {
        let prefixes = Prefixes::from_iter([Vec::from_iter(0..=255), "é".into()]);
        let json = serde_json::to_string(&prefixes).unwrap();
        assert_eq!(serde_json::from_str::<Prefixes>(&json).unwrap(), prefixes);
    }
}
