//! Which segments count for a shard, as their headers say.

use std::cmp::Reverse;
use std::sync::Arc;

use hashbrown::HashMap;
use pawl_core::ShardId;

use crate::catalog::Closed;
use crate::format::{Checkpoint, Header, count_of};

pub(crate) struct Superseded {
    by_shard: Vec<OfShard>,
    /// See [`Provisional::kept_below`](crate::format::Provisional::kept_below).
    pub kept_below: u64,
}

#[derive(Default)]
struct OfShard {
    /// The segments that complete its checkpoints.
    checkpoints: Vec<Arc<Checkpoint>>,
    /// Those that list it as recovered, with their counts.
    recoveries: Vec<(Arc<Checkpoint>, u64)>,
    /// The runs whose [provisional](crate::provisional) entries count.
    committed_runs: Vec<u64>,
}

impl Superseded {
    pub fn by(segments: &[Closed]) -> Superseded {
        let mut by_shard = Vec::<OfShard>::new();
        let marks = segments.iter().filter_map(|it| it.header.provisional.as_ref());
        let kept_below = marks.map(|it| it.kept_below).max().unwrap_or(0);
        let mut segments = Vec::from_iter(segments);
        segments.sort_by_key(|it| Reverse(count_of(it.header.number)));
        for Closed { header, is_lost, .. } in segments {
            let Some(checkpoint) = &header.checkpoint else { continue };
            for &shard in checkpoint.completes.iter().chain(&checkpoint.commits) {
                by_shard.resize_with(by_shard.len().max(usize::from(shard) + 1), OfShard::default);
                let of_shard = &mut by_shard[usize::from(shard)];
                // A run that could not read this segment has built on those that it would supersede.
                if of_shard.leaves_out(header) {
                    continue;
                }
                of_shard.committed_runs.extend(header.provisional.as_ref().map(|it| it.run));
                if *is_lost {
                    continue;
                }
                of_shard.checkpoints.push(Arc::clone(checkpoint));
                if checkpoint.recovered.binary_search(&shard).is_ok() {
                    of_shard.recoveries.push((Arc::clone(checkpoint), count_of(header.number)));
                }
            }
        }
        Superseded { by_shard, kept_below }
    }

    /// Whether the segment's entries of this shard are garbage.
    pub fn has(&self, Closed { header, .. }: &Closed, shard: ShardId) -> bool {
        self.by_shard.get(usize::from(shard)).is_some_and(|of_shard| {
            (of_shard.leaves_out(header) && count_of(header.number) >= self.kept_below)
                || of_shard.checkpoints.iter().any(|it| it.supersedes(header.name))
        })
    }

    /// Whether a start replays the segment's entries of this shard.
    pub fn counts(&self, segment: &Closed, shard: ShardId) -> bool {
        let is_committed = |run| {
            self.by_shard.get(usize::from(shard)).is_some_and(|it| it.committed_runs.contains(run))
        };
        let mark = segment.header.provisional.as_ref().filter(|it| it.covers(shard));
        mark.is_none_or(|it| is_committed(&it.run))
            && !self.has(segment, shard)
            && !self.keeps(segment, shard)
    }

    /// For each shard that keeps some of these segments, the count of the first recovery that left one out.
    pub fn salvages(&self, segments: &[Closed]) -> HashMap<ShardId, u64> {
        let first = |(shard, of_shard): (ShardId, &OfShard)| {
            let kept = segments.iter().filter(|it| self.keeps(it, shard));
            Some((shard, kept.flat_map(|it| of_shard.left_out_at(&it.header)).min()?))
        };
        let shards = (0..=ShardId::MAX).zip(&self.by_shard);
        shards.filter(|_| self.kept_below > 0).filter_map(first).collect()
    }

    /// Whether the segment is left out of this shard, but [kept](crate::kept).
    pub fn keeps(&self, segment: &Closed, shard: ShardId) -> bool {
        self.by_shard.get(usize::from(shard)).is_some_and(|it| it.leaves_out(&segment.header))
            && !self.has(segment, shard)
    }
}

impl OfShard {
    fn leaves_out(&self, header: &Header) -> bool {
        self.left_out_at(header).next().is_some()
    }

    fn left_out_at(&self, header: &Header) -> impl Iterator<Item = u64> {
        let (count, name) = (count_of(header.number), header.name);
        let recoveries = self.recoveries.iter();
        recoveries.filter(move |(it, below)| count < *below && !it.builds_on(name)).map(|it| it.1)
    }
}
