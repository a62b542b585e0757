//! Segments that a salvage did without, because they could not be read, and that now can be.
//!
//! They may be the only true copy, which `salvage --redo` needs. Yet the shard was rebuilt without them, so replayed
//! in their place they would drop its records, or bring back keys whose tombstones it has forgotten. The disk would
//! then match no stamp, and lose its horizon. So they only add records, and none that the horizon shows to be deleted.

use pawl_core::{Entry, ShardId, Tag};

use crate::catalog::Closed;
use crate::replay::{Records, stamp_after};
use crate::section::{Entries, write_frame};

/// What a load has found of one shard in such segments.
#[derive(Default)]
pub(crate) struct Kept {
    pub sections: Vec<(Closed, Vec<u8>)>,
    horizon: Tag,
}

impl Kept {
    /// Must be given the entries of the shard's other segments, in order.
    pub fn note_horizon(&mut self, entries: Entries) {
        let stamp = entries.in_place().filter_map(|it| stamp_after(&it)).last();
        self.horizon = stamp.map_or(self.horizon, |it| it.horizon);
    }

    pub fn deliver(mut self, shard: ShardId, deliver: impl Fn(ShardId, Entries)) {
        self.sections.sort_by_cached_key(|it| it.0.replay_order());
        let mut records = Records::default();
        for (_, sections) in self.sections {
            Entries::of(&sections).for_each(|it| records.apply(it, |_| true));
        }
        let items = Vec::from_iter(additions(records, self.horizon).map(|it| (shard, it)));
        let mut items = items.iter().peekable();
        while items.peek().is_some() {
            let mut frame = Vec::new();
            write_frame(&mut items, &mut frame);
            deliver(shard, Entries::of(&frame));
        }
    }
}

/// What is replayed of the records of kept segments, after all the shard's other entries.
pub(crate) fn additions(kept: Records, horizon: Tag) -> impl Iterator<Item = Entry> {
    kept.into_values().filter(move |it| it.tag() > horizon).map(Entry::Keep)
}
