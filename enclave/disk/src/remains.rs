//! What can still be read from the segments that a rebuild is to replace.

use std::collections::HashMap;
use std::path::PathBuf;

use pawl_core::{Entry, Record, ShardId, Tag};

use crate::SealingKey;
use crate::catalog::Closed;
use crate::folder::{FileId, open_segment};
use crate::log::Shared;
use crate::reader::Reader;
use crate::squeeze::register_name;

pub(crate) struct Remains {
    key: SealingKey,
    /// The rank of each register's last record.
    ranks: HashMap<[u8; 16], (Tag, bool)>,
    /// Each segment's file as the catalog had it, and how many entries could be read.
    segments: HashMap<PathBuf, (Option<FileId>, u64)>,
}

impl Remains {
    pub fn read(shared: &Shared, segments: &[Closed]) -> Remains {
        let key = shared.folder.key;
        let mut remains = Remains { key, ranks: HashMap::new(), segments: HashMap::new() };
        for segment in segments {
            shared.health.compaction.start();
            let file = open_segment(&segment.path).ok().flatten();
            let reader = file.and_then(|file| Reader::new(&key, file).ok());
            let mut found = 0;
            // Any further entries may be of a write that failed, which a squeeze leaves out.
            for (shard, entry) in
                reader.into_iter().flatten().flatten().take(segment.entries as usize)
            {
                found += 1;
                if let Entry::Keep(record) | Entry::Replace(_, Some(record)) = entry {
                    remains.ranks.insert(register_name(&key, shard, record.key()), record.rank());
                }
            }
            remains.segments.insert(segment.path.clone(), (segment.id, found));
        }
        remains
    }

    /// If not, moving the live records of all the segments will log this one again.
    pub fn lack(&self, shard: ShardId, record: &Record) -> bool {
        self.ranks.get(&register_name(&self.key, shard, record.key())) != Some(&record.rank())
    }

    /// How many entries a segment must still give, or `None` if it is newer than the rebuild. One that
    /// has since been squeezed has a count of its own.
    pub fn entries_in(&self, segment: &Closed) -> Option<u64> {
        let &(id, found) = self.segments.get(&segment.path)?;
        Some(if id == segment.id { found } else { segment.entries })
    }
}
