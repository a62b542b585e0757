//! This node's replicas and notaries, and the log that the replicas share.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use pawl_core::{
    Entry, Log, Message, NodeId, Peeked, Position, Record, Refusal, Replica, Report, Response,
    Settings, ShardId, Tag, Usage,
};
use pawl_disk::{DiskLog, Live};

pub(crate) struct Shards {
    /// Indexed by shard; `None` where this node has neither a replica nor a notary.
    slots: Vec<Option<Slot>>,
    held: Vec<ShardId>,
    on_disk: Vec<ShardId>,
    buckets: u16,
    pub log: LateLog,
}

struct Slot {
    replica: Mutex<Replica>,
    /// A hint that can be read without the lock.
    is_serving: AtomicBool,
    /// A bit for each worker that waits for a write to end, by its index modulo 64. The replica's
    /// lock orders the setting of a bit with the end of the write.
    watchers: AtomicU64,
}

/// The node answers its peers while it reads its disk, before there is a log to append to. A node
/// that is only a notary never has one.
#[derive(Default)]
pub(crate) struct LateLog(pub OnceLock<DiskLog>);

impl Shards {
    pub fn new(settings: &Arc<Settings>, node: NodeId) -> Shards {
        let all = 0..settings.memberships.len() as ShardId;
        let is_held = |shard: &ShardId| settings.membership(*shard).contains(node);
        let is_on_disk = |shard: &ShardId| settings.membership(*shard).is_replica(node);
        let slot = |shard| Slot {
            replica: Mutex::new(Replica::new(settings, node, shard, rand::random())),
            is_serving: AtomicBool::new(false),
            watchers: AtomicU64::new(0),
        };
        Shards {
            slots: all.clone().map(|shard| is_held(&shard).then(|| slot(shard))).collect(),
            held: all.clone().filter(is_held).collect(),
            on_disk: all.filter(is_on_disk).collect(),
            buckets: settings.buckets,
            log: LateLog::default(),
        }
    }

    /// The shards of which this node is a replica or a notary, in order.
    pub fn held(&self) -> &[ShardId] {
        &self.held
    }

    /// Those of which it is a replica, in order.
    pub fn on_disk(&self) -> &[ShardId] {
        &self.on_disk
    }

    pub fn is_on_disk(&self, shard: ShardId) -> bool {
        self.on_disk.binary_search(&shard).is_ok()
    }

    pub fn is_serving(&self, shard: ShardId) -> bool {
        self.serving(shard).is_some()
    }

    /// Runs `action` under the lock of this node's replica or notary of the shard, if it has one.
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

    pub fn peek(&self, shard: ShardId, key: &[u8], wants_value: bool) -> Option<Peeked> {
        self.serving(shard)?.replica.lock().peek(key, wants_value)
    }

    /// If there is no follow-up yet, `worker` becomes one of the shard's watchers.
    pub fn follow_up(&self, shard: ShardId, key: &[u8], tag: Tag, worker: usize) -> Option<Peeked> {
        let slot = self.serving(shard)?;
        let replica = slot.replica.lock();
        let peeked = replica.follow_up(key, tag);
        if peeked.is_none() {
            slot.watchers.fetch_or(1 << (worker % 64), Relaxed);
        }
        peeked
    }

    /// Tells which workers to wake, now that a write has ended.
    pub fn take_watchers(&self, shard: ShardId) -> impl Fn(usize) -> bool + use<> {
        let watchers = self.slot(shard).map_or(0, |slot| slot.watchers.swap(0, Relaxed));
        move |worker| watchers >> (worker % 64) & 1 == 1
    }

    pub fn reports(&self) -> Vec<Report> {
        self.held
            .iter()
            .filter_map(|&shard| self.with(shard, |replica| replica.report(&self.log)))
            .collect()
    }

    fn serving(&self, shard: ShardId) -> Option<&Slot> {
        self.slot(shard).filter(|slot| slot.is_serving.load(Relaxed))
    }

    fn slot(&self, shard: ShardId) -> Option<&Slot> {
        self.slots.get(usize::from(shard))?.as_ref()
    }
}

impl Live for Shards {
    fn usage(&self) -> Usage {
        let usage = |&shard| self.with(shard, |replica| replica.live_usage());
        self.on_disk.iter().filter_map(usage).sum()
    }

    fn rewrite(&self, shard: ShardId, logged: &Record) -> bool {
        self.with(shard, |replica| replica.rewrite(logged, &self.log)).unwrap_or(false)
    }

    fn rewrite_all(&self, pace: &mut dyn FnMut()) {
        for &shard in &self.on_disk {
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
