//! Sets what the segments hold beside what memory does, to say what is garbage and what is due for a checkpoint.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use pawl_core::{ShardId, Usage};

use crate::Live;
use crate::catalog::Closed;
use crate::format::Name;
use crate::log::Shared;
use crate::section::SECTION_BYTES;

/// Below this, waste is not worth a thought.
pub(crate) const FLOOR_BYTES: u64 = 512 << 10;
/// A full disk has a shard written again only if that frees one part in so many.
const WORTHWHILE_PART: u64 = 16;

/// For each shard, the segments that each of its checkpoints names.
pub(crate) struct Superseded(HashMap<ShardId, Vec<Arc<HashSet<Name>>>>);

pub(crate) struct Census {
    pub segments: Vec<Closed>,
    /// The size that the folder would have with no garbage.
    pub needed_bytes: u64,
    /// The same by shard. `None` where the node has no replica.
    shard_bytes: Vec<Option<u64>>,
    pub registers: u64,
    superseded: Superseded,
}

impl Superseded {
    pub fn by(segments: &[Closed]) -> Superseded {
        let mut named = HashMap::<_, Vec<_>>::new();
        let present = segments.iter().filter(|it| !it.is_lost);
        for checkpoint in present.flat_map(|it| &it.header.checkpoint) {
            let names = Arc::new(HashSet::from_iter(checkpoint.supersedes.iter().copied()));
            for &shard in &checkpoint.completes {
                named.entry(shard).or_default().push(Arc::clone(&names));
            }
        }
        Superseded(named)
    }

    pub fn has(&self, segment: &Closed, shard: ShardId) -> bool {
        self.0.get(&shard).into_iter().flatten().any(|it| it.contains(&segment.header.name))
    }
}

impl Census {
    /// The segments come first, so that none has entries of a shard that came after memory was asked.
    pub fn take(shared: &Shared, live: &dyn Live) -> Census {
        let segments = shared.catalog.lock().closed.clone();
        let size = |usage: Option<Usage>| Some(usage?.bytes + SECTION_BYTES as u64);
        let usage = live.usage();
        let registers = usage.iter().flatten().map(|it| it.registers).sum();
        let shard_bytes = Vec::from_iter(usage.into_iter().map(size));
        let needed_bytes = FLOOR_BYTES + shard_bytes.iter().flatten().sum::<u64>();
        Census {
            superseded: Superseded::by(&segments),
            segments,
            needed_bytes,
            shard_bytes,
            registers,
        }
    }

    pub fn held(&self) -> impl Iterator<Item = ShardId> {
        (0..=ShardId::MAX).zip(&self.shard_bytes).filter_map(|(shard, it)| it.and(Some(shard)))
    }

    pub fn bytes_of(&self, shard: ShardId) -> Option<u64> {
        *self.shard_bytes.get(usize::from(shard))?
    }

    pub fn is_live(&self, segment: &Closed, shard: ShardId) -> bool {
        self.bytes_of(shard).is_some() && !self.superseded.has(segment, shard)
    }

    /// The shards that the next start would take from this segment, and their bytes in it.
    pub fn live_in(&self, segment: &Closed) -> impl Iterator<Item = (ShardId, u64)> {
        let shards = segment.contents.shard_bytes.iter().map(|(&shard, &bytes)| (shard, bytes));
        shards.filter(|&(shard, _)| self.is_live(segment, shard))
    }

    pub fn dead_bytes_in(&self, segment: &Closed) -> u64 {
        let shards = segment.contents.shard_bytes.iter();
        shards.filter(|it| !self.is_live(segment, *it.0)).map(|it| it.1).sum()
    }

    /// The shards whose checkpoints would let some segment go, those of the oldest segment first.
    pub fn outdated(&self) -> Vec<ShardId> {
        let (mut numbers, mut seen, mut shards) = (HashMap::new(), HashSet::new(), Vec::new());
        let mut add = |shard| shards.extend(seen.insert(shard).then_some(shard));
        for segment in &self.segments {
            let is_due = segment.is_log() || self.dead_bytes_in(segment) > 0;
            let number = segment.header.number;
            for (shard, _) in self.live_in(segment) {
                // A crash, or a mix of snapshots, leaves a shard with two checkpoints.
                if is_due || *numbers.entry(shard).or_insert(number) != number {
                    add(shard);
                }
            }
        }
        shards
    }

    /// Those of them that take more room than they need, the most wasteful first.
    pub fn wasteful(&self) -> Vec<ShardId> {
        let mut on_disk = BTreeMap::<_, u64>::new();
        for (shard, bytes) in self.segments.iter().flat_map(|it| self.live_in(it)) {
            *on_disk.entry(shard).or_default() += bytes;
        }
        let waste = |shard: &ShardId| {
            let needed = self.bytes_of(*shard).unwrap_or(0);
            on_disk[shard].saturating_sub(needed + needed / WORTHWHILE_PART)
        };
        let mut shards = self.outdated();
        shards.retain(|shard| waste(shard) > 0);
        shards.sort_by_cached_key(|shard| Reverse(waste(shard)));
        shards
    }
}
