//! What stands for a register that a member lacks.
//!
//! A member's *horizon* is a tag. For each key that the member lacks, the highest record up to that tag which is
//! complete, or ever can be, is a tombstone or does not exist. So an absent key is a settled tombstone at the
//! horizon, and outranks the old value of a member that missed the delete.

use crate::{Epoch, Record, Tag};

impl Tag {
    /// Below every write's, but unlike an absent key it does not rise with the horizon.
    pub(crate) const LOWEST: Tag = Tag { writer: 1, ..Tag::NONE };

    /// Above every plain record of this epoch up to this counter, and every record of an earlier epoch.
    pub(crate) fn horizon(epoch: Epoch, counter: u64) -> Tag {
        Tag { epoch, version: 0, counter, writer: u128::MAX }
    }

    /// Whether it may stand for an absent key.
    pub fn is_horizon(self) -> bool {
        self == Tag::NONE || self == Tag::horizon(self.epoch, self.counter)
    }
}

impl Record {
    pub(crate) fn tombstone(key: &[u8], tag: Tag) -> Record {
        Record::new(key, tag, None)
    }
}
