//! Which segments count for a shard, as their headers say.

use std::cmp::Reverse;
use std::sync::Arc;

use pawl_core::ShardId;

use crate::catalog::Closed;
use crate::format::{Checkpoint, Header, count_of};

pub(crate) struct Superseded {
    by_shard: Vec<OfShard>,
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
        Superseded { by_shard }
    }

    /// Whether the segment's entries of this shard are garbage.
    pub fn has(&self, Closed { header, .. }: &Closed, shard: ShardId) -> bool {
        self.by_shard.get(usize::from(shard)).is_some_and(|of_shard| {
            of_shard.leaves_out(header)
                || of_shard.checkpoints.iter().any(|it| it.supersedes(header.name))
        })
    }

    /// Whether the shard was rebuilt by a run that had not loaded the segment.
    pub fn leaves_out(&self, segment: &Closed, shard: ShardId) -> bool {
        self.by_shard.get(usize::from(shard)).is_some_and(|it| it.leaves_out(&segment.header))
    }

    /// Whether a start replays the segment's entries of this shard.
    pub fn counts(&self, segment: &Closed, shard: ShardId) -> bool {
        let is_committed = |run| {
            self.by_shard.get(usize::from(shard)).is_some_and(|it| it.committed_runs.contains(run))
        };
        let mark = segment.header.provisional.as_ref().filter(|it| it.covers(shard));
        mark.is_none_or(|it| is_committed(&it.run)) && !self.has(segment, shard)
    }
}

impl OfShard {
    fn leaves_out(&self, header: &Header) -> bool {
        let (count, name) = (count_of(header.number), header.name);
        self.recoveries.iter().any(|(it, below)| count < *below && !it.builds_on(name))
    }
}
