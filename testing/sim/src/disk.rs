//! A node's log, with the gap between appending and flushing in which a power cut loses entries.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use parking_lot::Mutex;
use pawl_core::{
    Cache, Entry, Epoch, Keeping, Kept, KeptDisk, Log, Position, Record, Settings, ShardId, Tag,
};

use crate::kept::KeptDisks;

/// What a state folder holds, and what the host may hand back at a start.
pub type Image = Vec<(ShardId, Entry)>;

#[derive(Default)]
pub struct Disk {
    pub flushed: Image,
    pub kept: Mutex<KeptDisks>,
    unflushed: Mutex<Image>,
    durable: Position,
    pub is_backlogged: bool,
    /// Whoever drives this disk is not to flush it.
    pub is_stalled: bool,
    pub cannot_keep: bool,
    /// Recoveries are told to leave their records to a checkpoint.
    pub defers: bool,
    pub behind: Mutex<BTreeSet<ShardId>>,
}

impl Disk {
    pub fn new(mut flushed: Image) -> Disk {
        let kept = KeptDisks::take_from(&mut flushed).into();
        Disk { flushed, kept, ..Disk::default() }
    }

    /// What a power cut would leave.
    pub fn image(&self) -> Image {
        [self.flushed.clone(), self.kept.lock().image()].concat()
    }

    pub fn unflushed(&self) -> usize {
        self.unflushed.lock().len()
    }

    pub fn appended(&self) -> Position {
        self.durable + self.unflushed() as Position
    }

    /// An entry takes its stamp along.
    pub fn flush(&mut self, entries: usize) {
        let next = self.unflushed.get_mut().get(entries);
        let entries =
            entries + usize::from(entries > 0 && matches!(next, Some((_, Entry::Stamp(_)))));
        self.flushed.extend(self.unflushed.get_mut().drain(..entries));
        self.durable += entries as Position;
    }

    pub fn load(&self, shard: ShardId, settings: &Arc<Settings>) -> Cache {
        let entries = self.flushed.iter().filter(|(of, _)| *of == shard);
        let mut cache = Cache::new(settings);
        cache.load(entries.map(|(_, entry)| entry.parts()));
        cache
    }

    /// By the last stamp that has been flushed.
    pub fn horizon(&self, shard: ShardId) -> Tag {
        let stamp = self.flushed.iter().rev().find_map(|(of, entry)| match entry {
            Entry::Stamp(stamp) if *of == shard => Some(stamp),
            _ => None,
        });
        stamp.map_or(Tag::NONE, |stamp| stamp.horizon)
    }

    /// What a start from the flushed entries would find. This reads the log independently of the
    /// protocol's own loader.
    pub fn record(&self, shard: ShardId, key: &[u8]) -> Option<&Record> {
        self.flushed.iter().filter(|(of, _)| *of == shard).fold(
            None,
            |held: Option<&Record>, (_, entry)| match entry {
                Entry::Keep(record) if record.key() == key => {
                    held.into_iter().chain([record]).max_by_key(|record| record.rank())
                }
                Entry::Replace(replaced, record) if **replaced == *key => record.as_ref(),
                Entry::Clear => None,
                _ => held,
            },
        )
    }
}

impl Log for Disk {
    fn append(&self, shard: ShardId, entry: Entry) -> Position {
        self.unflushed.lock().push((shard, entry));
        self.appended()
    }

    fn defer(&self, shard: ShardId) -> bool {
        self.behind.lock().extend(self.defers.then_some(shard));
        self.defers
    }

    fn keep(&self, shard: ShardId, kept: Kept) -> bool {
        if !self.cannot_keep {
            self.kept.lock().keep(shard, kept, &self.flushed);
        }
        self.kept(shard).iter().any(|it| it.salvage == kept.salvage)
    }

    fn kept(&self, shard: ShardId) -> Vec<Kept> {
        self.kept.lock().of(shard)
    }

    fn read_kept(
        &self,
        shard: ShardId,
        salvage: Epoch,
        settings: &Arc<Settings>,
    ) -> Option<Arc<KeptDisk>> {
        let mut cache = Cache::new(settings);
        cache.load(self.kept.lock().entries(shard, salvage).iter().map(Entry::parts));
        Some(Arc::new(KeptDisk::new(cache, true)))
    }

    fn review_kept(&self, shard: ShardId, keeping: Keeping) {
        self.kept.lock().review(shard, keeping);
    }

    fn is_behind(&self, shard: ShardId) -> bool {
        self.behind.lock().contains(&shard)
    }

    fn durable(&self) -> Position {
        self.durable
    }

    fn is_backlogged(&self) -> bool {
        self.is_backlogged
    }
}

impl Clone for Disk {
    fn clone(&self) -> Disk {
        let unflushed = Mutex::new(self.unflushed.lock().clone());
        let behind = Mutex::new(self.behind.lock().clone());
        Disk {
            flushed: self.flushed.clone(),
            kept: Mutex::new(self.kept.lock().clone()),
            unflushed,
            behind,
            ..*self
        }
    }
}

impl Hash for Disk {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.flushed, &*self.unflushed.lock(), self.durable, &*self.behind.lock()).hash(state);
    }
}
