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

    /// Whether this record was found in the segments, and has not been moved since.
    pub fn have(&self, shard: ShardId, record: &Record) -> bool {
        self.ranks.get(&register_name(&self.key, shard, record.key())) == Some(&record.rank())
    }

    pub fn forget(&mut self, shard: ShardId, moved: &Record) {
        self.ranks.remove(&register_name(&self.key, shard, moved.key()));
    }

    /// How many entries a segment must still give, or `None` if it is newer than the rebuild. One that
    /// has since been squeezed has a count of its own.
    pub fn entries_in(&self, segment: &Closed) -> Option<u64> {
        let &(id, found) = self.segments.get(&segment.path)?;
        Some(if id == segment.id { found } else { segment.entries })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::{Duration, Instant};

    use parking_lot::Mutex;
    use pawl_core::{Log, Usage};

    use super::*;
    use crate::squeeze::squeeze;
    use crate::{Compactor, DiskLog, Folder, Live};

    /// Holds one record. Its disk is squeezed as soon as a rebuild has read it.
    struct Node(DiskLog, Record);

    impl Live for Node {
        fn usage(&self) -> Usage {
            Usage { registers: 1, bytes: self.1.size_bytes() as u64 }
        }

        fn holds(&self, _: ShardId) -> bool {
            true
        }

        fn rewrite(&self, shard: ShardId, logged: &Record) -> bool {
            self.0.append(shard, Entry::Keep(logged.clone())) > 0
        }

        fn rewrite_all(&self, is_wanted: &dyn Fn(ShardId, &Record) -> bool, _: &mut dyn FnMut()) {
            if is_wanted(0, &self.1) {
                self.rewrite(0, &self.1);
            }
            squeeze(&self.0.shared, self);
        }
    }

    #[test]
    fn a_record_is_logged_again_though_a_squeeze_drops_the_cleared_copy_that_was_counted_on() {
        let (state, patience) = (tempfile::tempdir().unwrap(), Duration::from_secs(60));
        let record = Record::new(b"key", Tag::MAX, Some(b"value"));
        let start = || {
            let (found, folder) =
                (Mutex::new(Vec::new()), Folder::lock(state.path(), [1; 32], rand::random));
            let loaded = folder.unwrap().load(|_, entries| found.lock().extend(entries)).unwrap();
            (loaded.start(|_, _| ()).unwrap(), found.into_inner())
        };
        let node = Arc::new(Node(start().0, record.clone()));
        // The copy that followed these was in a segment that has been lost.
        node.0.append(0, Entry::Keep(record.clone()));
        node.0.append(0, Entry::Clear);
        assert!(node.0.flush(patience));
        node.0.shared.demand_rebuild();
        let (compactor, began) = (Compactor::start(&node.0, node.clone()).unwrap(), Instant::now());
        while !node.0.is_whole() {
            assert!(began.elapsed() < patience);
            std::thread::sleep(Duration::from_millis(5));
        }
        drop((compactor, node));
        assert_eq!(start().1, [Entry::Keep(record)]);
    }
}
