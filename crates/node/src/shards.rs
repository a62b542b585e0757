//! This node's replicas and the log that they share.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use pawl_core::{
    Entry, Log, Message, NodeId, Position, Refusal, Replica, Report, Response, Settings, ShardId,
    Tag, Usage,
};
use pawl_disk::{DiskLog, Live};

pub(crate) struct Shards {
    /// Indexed by shard; `None` where this node has no replica.
    slots: Vec<Option<Slot>>,
    held: Vec<ShardId>,
    buckets: u16,
    pub log: LateLog,
}

struct Slot {
    replica: Mutex<Replica>,
    /// A hint that can be read without the lock.
    is_serving: AtomicBool,
}

/// The node answers its peers while it reads its disk, before there is a log to append to.
#[derive(Default)]
pub(crate) struct LateLog(pub OnceLock<DiskLog>);

impl Shards {
    pub fn new(settings: &Arc<Settings>, node: NodeId) -> Shards {
        let all = 0..settings.placement.len() as ShardId;
        let is_held = |shard: &ShardId| settings.replicas(*shard).contains(&node);
        let slot = |shard| Slot {
            replica: Mutex::new(Replica::new(settings, node, shard, rand::random())),
            is_serving: AtomicBool::new(false),
        };
        Shards {
            slots: all.clone().map(|shard| is_held(&shard).then(|| slot(shard))).collect(),
            held: all.filter(is_held).collect(),
            buckets: settings.buckets,
            log: LateLog::default(),
        }
    }

    /// In order.
    pub fn held(&self) -> &[ShardId] {
        &self.held
    }

    pub fn is_serving(&self, shard: ShardId) -> bool {
        self.slot(shard).is_some_and(|slot| slot.is_serving.load(Relaxed))
    }

    /// Runs `action` under the replica's lock, if this node has that replica.
    pub fn with<T>(&self, shard: ShardId, action: impl FnOnce(&mut Replica) -> T) -> Option<T> {
        let slot = self.slot(shard)?;
        let mut replica = slot.replica.lock();
        let result = action(&mut replica);
        slot.is_serving.store(replica.is_serving(), Relaxed);
        Some(result)
    }

    pub fn receive(&self, from: NodeId, shard: ShardId, message: Message) -> Option<Response> {
        let slot = self.slot(shard)?;
        // Loading and recovery hold the lock for long, and a worker must not wait to be refused.
        let can_wait = slot.is_serving.load(Relaxed);
        let mut replica = match (slot.replica.try_lock(), &message) {
            (Some(replica), _) => replica,
            (None, &Message::Request { round, .. }) if !can_wait => {
                let message = Message::Reply { round, reply: Err(Refusal::Recovering) };
                return Some(Response { message, after: 0 });
            }
            (None, Message::Settle { .. } | Message::Retract { .. }) if !can_wait => return None,
            (None, _) => slot.replica.lock(),
        };
        replica.receive(from, message, &self.log)
    }

    pub fn reports(&self) -> Vec<Report> {
        self.held
            .iter()
            .filter_map(|&shard| self.with(shard, |replica| replica.report(&self.log)))
            .collect()
    }

    fn slot(&self, shard: ShardId) -> Option<&Slot> {
        self.slots.get(usize::from(shard))?.as_ref()
    }
}

impl Live for Shards {
    fn usage(&self) -> Usage {
        self.held.iter().filter_map(|&shard| self.with(shard, |replica| replica.live_usage())).sum()
    }

    fn rewrite(&self, shard: ShardId, key: &[u8], tag: Tag) -> bool {
        self.with(shard, |replica| replica.rewrite(key, tag, &self.log)).unwrap_or(false)
    }

    fn rewrite_all(&self, pace: &mut dyn FnMut()) {
        for &shard in &self.held {
            for bucket in 0..self.buckets {
                self.with(shard, |replica| replica.rewrite_bucket(bucket, &self.log));
                pace();
            }
        }
    }
}

impl Log for LateLog {
    fn append(&self, shard: ShardId, entry: Entry) -> Position {
        self.0.get().expect("a replica appends nothing while it loads").append(shard, entry)
    }

    fn durable(&self) -> Position {
        self.0.get().map_or(0, DiskLog::durable)
    }

    fn is_backlogged(&self) -> bool {
        self.0.get().is_none_or(DiskLog::is_backlogged)
    }
}
