//! Segments that a salvage did without, because they could not be read, and that now can be.
//!
//! They may be the only true copy, which `salvage --redo` needs. Yet the shard was rebuilt without them, so replayed
//! in their place they would drop its records, or bring back keys whose tombstones it has forgotten. So they are
//! given last, after [`Entry::Unsalvaged`], and the shard gets no checkpoint until it serves.
//!
//! With them come the segments that the salvage did read, if those are still there. Only all together match a stamp,
//! and so show the deletes that the disk had forgotten.

use pawl_core::{Entry, ShardId};

use crate::catalog::Closed;
use crate::section::{Entries, section_of};

/// What a load has found of one shard in such segments.
#[derive(Default)]
pub(crate) struct Kept {
    pub sections: Vec<(Closed, Vec<u8>)>,
}

impl Kept {
    pub fn deliver(mut self, shard: ShardId, deliver: impl Fn(ShardId, Entries)) {
        self.sections.sort_by_cached_key(|it| it.0.replay_order());
        deliver(shard, Entries::of(&section_of(shard, Entry::Unsalvaged)));
        for (_, sections) in self.sections {
            deliver(shard, Entries::of(&sections));
        }
    }
}
