//! Finishing the writes that their coordinators have abandoned.
//!
//! That work shares the heartbeat's links, and each record may cross them once for every member. Begun all at
//! once, it would fill a narrow link, run out of time, and be begun again by the next sweep.

use std::collections::VecDeque;

use pawl_core::{Epoch, Record, ShardId};

use crate::peers::Exchange;
use crate::state::Node;

/// Of the records that one sweep takes.
const SWEEP_BYTES: usize = 64 << 10;
/// Of those that are under way at once. Each that ends makes room for the next.
const WINDOW_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(super) struct Sweep {
    waiting: VecDeque<(ShardId, Epoch, Record)>,
    bytes: usize,
}

impl Sweep {
    pub fn add(&mut self, shard: ShardId, epoch: Epoch, record: Record) {
        if self.bytes < SWEEP_BYTES {
            self.bytes += record.size_bytes();
            self.waiting.push_back((shard, epoch, record));
        }
    }

    pub fn begin_more(&mut self, node: &Node, Exchange { engine, links, .. }: &mut Exchange) {
        while let Some((shard, epoch, record)) = self
            .waiting
            .pop_front_if(|it| engine.coordinator.operations() * it.2.size_bytes() < WINDOW_BYTES)
        {
            // A revocation's drain does not wait for this queue, so only a record that is still held may leave it.
            if node.shards.with(shard, |it| it.holds_unsettled(epoch, &record)) == Some(true) {
                engine.coordinator.finish_abandoned(shard, epoch, record, links.now, links);
            }
        }
    }
}
