//! Sets what the segments hold beside what memory does, to say what is garbage and what is due for a checkpoint.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};

use pawl_core::{ShardId, Usage};

use crate::Live;
use crate::catalog::Closed;
use crate::format::count_of;
use crate::log::Shared;
use crate::section::SECTION_BYTES;
use crate::superseded::Superseded;
use crate::throttle::Milestone;

/// Below this, waste is not worth a thought.
pub(crate) const FLOOR_BYTES: u64 = 512 << 10;
/// A full disk has a shard written again only if that frees one part in so many.
const WORTHWHILE_PART: u64 = 16;

pub(crate) struct Census {
    pub segments: Vec<Closed>,
    /// The size that the folder would have with no garbage.
    pub needed_bytes: u64,
    /// The same by shard. `None` where the node has no replica.
    shard_bytes: Vec<Option<u64>>,
    pub registers: u64,
    pub superseded: Superseded,
    /// Those that the node holds.
    pub provisional: HashSet<ShardId>,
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
        let held =
            (0..=ShardId::MAX).zip(&shard_bytes).filter_map(|(shard, it)| it.and(Some(shard)));
        let superseded = Superseded::by(&segments);
        let catalog = shared.catalog.lock();
        Census {
            provisional: held.filter(|&it| catalog.is_provisional(it)).collect(),
            superseded,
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

    pub fn is_empty(&self, shard: ShardId) -> bool {
        self.bytes_of(shard) <= Some(SECTION_BYTES as u64)
    }

    /// A provisional shard has no garbage, since a segment that could not be read may commit any of its entries.
    pub fn is_live(&self, segment: &Closed, shard: ShardId) -> bool {
        let is_garbage = self.superseded.has(segment, shard);
        self.bytes_of(shard).is_some() && (self.provisional.contains(&shard) || !is_garbage)
    }

    /// The shards that the next start would take from this segment, and their bytes in it.
    pub fn live_in(&self, segment: &Closed) -> impl Iterator<Item = (ShardId, u64)> {
        let shards = segment.contents.shard_bytes.iter().map(|(&shard, &bytes)| (shard, bytes));
        shards.filter(|&(shard, _)| self.is_live(segment, shard))
    }

    /// From the last shard back, since checkpoints mostly come to that one last.
    pub fn is_dead(&self, segment: &Closed) -> bool {
        !segment.contents.shard_bytes.keys().rev().any(|&shard| self.is_live(segment, shard))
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

    /// For each segment of the log, as if every shard had entries in it.
    pub fn milestones(&self) -> Vec<Milestone> {
        let (mut completed, mut begun) = (HashMap::new(), HashMap::new());
        for Closed { header, bytes, .. } in self.segments.iter().filter(|it| !it.is_lost) {
            let (Some(checkpoint), count) = (&header.checkpoint, count_of(header.number)) else {
                continue;
            };
            for &shard in &checkpoint.completes {
                let latest = completed.entry(shard).or_insert(count);
                *latest = count.max(*latest);
            }
            if let Some(shard) = checkpoint.only_shard {
                let latest = begun.entry(shard).or_insert((count, 0));
                *latest = (count, 0).max(*latest);
                latest.1 += if latest.0 == count { *bytes } else { 0 };
            }
        }
        let mut shards = Vec::from_iter(self.held().map(|shard| {
            let count = completed.get(&shard).copied().unwrap_or(0);
            let written_bytes = begun.get(&shard).filter(|it| it.0 > count).map_or(0, |it| it.1);
            (count, self.bytes_of(shard).unwrap_or(0).saturating_sub(written_bytes))
        }));
        shards.sort_unstable_by_key(|&(count, _)| Reverse(count));
        let (mut work_bytes, mut log_bytes) = (0, 0);
        let milestone = |segment: &Closed| {
            while let Some((_, bytes)) = shards.pop_if(|it| it.0 <= count_of(segment.header.number))
            {
                work_bytes += bytes;
            }
            log_bytes += segment.bytes;
            Milestone { work_bytes, freed_bytes: log_bytes - segment.bytes }
        };
        self.segments.iter().filter(|it| it.is_log()).map(milestone).collect()
    }

    /// The outdated shards that take more room than they need, the most wasteful first.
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
