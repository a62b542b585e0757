//! The memory that one worker's operations hold while they are under way.
//!
//! Reads and writes each have a pool. As one fills, pipelines go one command at a time, and while the reads that have
//! just begun take much of theirs, clients wait in their sockets. Operations that do not end, such as those of a shard
//! that is down, must not keep other clients waiting. So a shard may hold as much of a pool as is left free, and its
//! further commands are refused.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use pawl_core::{Command, INTERVAL, Micros, Operation, ShardId};

/// Clients wait while the recent reads take one part in so many of their pool.
const WINDOW_PART: usize = 4;
/// Pipelines are held back well before a lone shard's operations would be refused.
const SPARE_PART: usize = 3;
/// Larger commands leave half a pool more to these, so that a flood of hashes refuses no short value.
const SMALL_BYTES: usize = 4 << 10;
/// By which all workers together may pass their pools. It holds one command on the most keys and the largest hashes.
const OVERDRAFT_BYTES: usize = 20 << 20;
/// Its record, and one on the link to each other member. So the writes that are admitted seldom fill the links' pool.
const COPIES_OF_A_WRITE: usize = 6;
/// A read's is in its pipeline, its task and a request.
const COPIES_OF_A_KEY: usize = 3;
/// About what an operation's own state takes, in its pipeline and its coordinator.
const READ_BYTES: usize = 1 << 10;
const WRITE_BYTES: usize = 2 << 10;

pub(super) struct Holdings {
    pub pool_bytes: usize,
    /// That of reads, and that of writes.
    pools: [Pool; 2],
    /// Of the reads that began in this [`INTERVAL`] and in the last.
    recent_bytes: [usize; 2],
    interval: u64,
    /// What it holds beyond its pools, and the sum of that for the node.
    overdrawn: (usize, Arc<AtomicUsize>),
}

#[derive(Clone)]
struct Pool {
    bytes: usize,
    by_shard: Vec<usize>,
}

/// What one operation counts as. The default is nothing.
#[derive(Clone, Copy, Default)]
pub(super) struct Holding {
    pub bytes: usize,
    is_write: bool,
}

impl Holding {
    /// Nobody knows yet what it will find, so that counts as `record_bytes`.
    pub fn of(operation: &Operation, record_bytes: usize) -> Holding {
        let key_bytes = operation.key().map_or(0, |it| it.len());
        let bytes = match operation {
            Operation::Write(write) => {
                let is_blind = matches!(write.command, Command::Put(_));
                let found = if is_blind { 0 } else { record_bytes };
                WRITE_BYTES + COPIES_OF_A_WRITE * (key_bytes + write.command.size_bytes() + found)
            }
            Operation::Read { .. } | Operation::Inspect { .. } => {
                READ_BYTES + COPIES_OF_A_KEY * key_bytes + record_bytes
            }
            // These have limits of their own.
            Operation::List { .. } | Operation::Follow(_) => 0,
        };
        Holding { bytes, is_write: operation.is_write() }
    }
}

impl Holdings {
    pub fn new(shards: usize, pool_bytes: usize, overdrawn: Arc<AtomicUsize>) -> Holdings {
        let pool = Pool { bytes: 0, by_shard: vec![0; shards] };
        Holdings {
            pool_bytes,
            pools: [pool.clone(), pool],
            recent_bytes: [0; 2],
            interval: 0,
            overdrawn: (0, overdrawn),
        }
    }

    /// Comes before any operation begins at this time.
    pub fn age(&mut self, now: Micros) {
        let passed = (now / INTERVAL).abs_diff(self.interval);
        self.interval = now / INTERVAL;
        if passed > 0 {
            self.recent_bytes = [0, if passed == 1 { self.recent_bytes[0] } else { 0 }];
        }
    }

    /// Whether to read more clients.
    pub fn has_room(&self) -> bool {
        self.recent_bytes[0] + self.recent_bytes[1] < self.pool_bytes / WINDOW_PART
    }

    pub fn has_some_to_spare(&self, for_a_write: bool) -> bool {
        self.pools[usize::from(for_a_write)].bytes < self.pool_bytes / SPARE_PART
    }

    /// For the first of a command's operations. One that begins within the pool may end beyond it while the overdraft
    /// lasts, or the largest might never fit.
    pub fn refuses(&self, shard: ShardId, holding: Holding, operations: usize) -> bool {
        let (pool, bytes) =
            (&self.pools[usize::from(holding.is_write)], holding.bytes * operations);
        let claimed = pool.bytes + pool.by_shard[usize::from(shard)];
        let limit = self.pool_bytes + if bytes <= SMALL_BYTES { self.pool_bytes / 2 } else { 0 };
        let is_overdraft_spent = || self.overdrawn.1.load(Relaxed) >= OVERDRAFT_BYTES;
        bytes > 0 && (claimed >= limit || (claimed + bytes > limit && is_overdraft_spent()))
    }

    pub fn on_begun(&mut self, shard: ShardId, holding: Holding) {
        let pool = &mut self.pools[usize::from(holding.is_write)];
        pool.bytes += holding.bytes;
        pool.by_shard[usize::from(shard)] += holding.bytes;
        self.recent_bytes[0] += if holding.is_write { 0 } else { holding.bytes };
        self.count_overdraft();
    }

    pub fn on_ended(&mut self, shard: ShardId, holding: Holding, began: Micros) {
        let pool = &mut self.pools[usize::from(holding.is_write)];
        pool.bytes -= holding.bytes;
        pool.by_shard[usize::from(shard)] -= holding.bytes;
        let age = self.interval.abs_diff(began / INTERVAL) as usize;
        if let Some(recent) = self.recent_bytes.get_mut(age).filter(|_| !holding.is_write) {
            *recent = recent.saturating_sub(holding.bytes);
        }
        self.count_overdraft();
    }

    fn count_overdraft(&mut self) {
        let bytes = self.pools.iter().map(|it| it.bytes.saturating_sub(self.pool_bytes)).sum();
        let before = std::mem::replace(&mut self.overdrawn.0, bytes);
        if bytes != before {
            self.overdrawn.1.fetch_add(bytes.wrapping_sub(before), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES: usize = 2 * SMALL_BYTES;
    const READ: Holding = Holding { bytes: BYTES, is_write: false };
    const WRITE: Holding = Holding { bytes: BYTES, is_write: true };

    /// Gives how many the shard took.
    fn fill(holdings: &mut Holdings, shard: ShardId, holding: Holding) -> usize {
        let begin = |_: &usize| {
            let has_room = !holdings.refuses(shard, holding, 1);
            has_room.then(|| holdings.on_begun(shard, holding)).is_some()
        };
        (0..1_000).take_while(begin).count()
    }

    #[test]
    fn no_shard_takes_all_of_a_pool_and_no_write_takes_the_room_of_a_read() {
        let holdings = &mut Holdings::new(2, 80 * BYTES, Arc::default());
        let taken =
            [(0, WRITE), (1, WRITE), (0, READ)].map(|(shard, it)| fill(holdings, shard, it));
        assert_eq!(taken, [40, 20, 40]);
        assert_eq!(fill(holdings, 0, Holding { bytes: SMALL_BYTES, ..WRITE }), 20);
    }

    #[test]
    fn the_workers_share_one_overdraft() {
        let overdrawn = Arc::default();
        let [one, other] = &mut [(); 2].map(|()| Holdings::new(1, BYTES, Arc::clone(&overdrawn)));
        let large = Holding { bytes: OVERDRAFT_BYTES + BYTES, ..READ };
        one.on_begun(0, large);
        assert!(!other.refuses(0, READ, 1), "it has its own pool");
        assert!(other.refuses(0, READ, 2));
        one.on_ended(0, large, 0);
        assert!(!other.refuses(0, READ, 2));
    }

    #[test]
    fn clients_wait_for_reads_to_end_but_not_for_those_that_are_stuck() {
        let holdings = &mut Holdings::new(1, 8 * BYTES, Arc::default());
        (0..2).for_each(|_| holdings.on_begun(0, READ));
        holdings.age(INTERVAL);
        assert!(!holdings.has_room());
        holdings.on_ended(0, READ, 0);
        assert!(holdings.has_room());
        holdings.on_begun(0, READ);
        assert!(!holdings.has_room());
        holdings.age(2 * INTERVAL);
        assert!(holdings.has_room());
    }
}
