//! Whom this node can reach and who is busy, as the status loop's heartbeat last found. Every request
//! looks here, and takes no lock. A wrong or an old entry can cost a refusal, and nothing more.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use pawl_core::{Advice, NodeId, ShardId};
use pawl_resp::Isolation;

use crate::layout::Layout;

pub(crate) struct Reach {
    /// For each node, whether it is silent or down.
    absent: Vec<AtomicBool>,
    /// For each shard, whether this node has lost too many of its members to read it.
    cut_off: Vec<AtomicBool>,
    /// How many those are, if this node is of so little use that its clients should leave. Otherwise 0.
    cut_off_shards: AtomicUsize,
    advice: Mutex<Arc<Advice>>,
    /// Counts its changes.
    advice_serial: AtomicU64,
    /// The shards that have made some node busy.
    pub hot_shards: Mutex<Vec<ShardId>>,
}

impl Reach {
    /// There is room for every node that a manifest could add.
    pub fn new(shards: usize) -> Reach {
        let nodes = usize::from(NodeId::MAX) + 1;
        let flags = |count| (0..count).map(|_| AtomicBool::new(false)).collect();
        Reach {
            absent: flags(nodes),
            cut_off: flags(shards),
            cut_off_shards: AtomicUsize::new(0),
            advice: Mutex::default(),
            advice_serial: AtomicU64::new(0),
            hot_shards: Mutex::default(),
        }
    }

    pub fn advice(&self) -> Arc<Advice> {
        Arc::clone(&self.advice.lock())
    }

    /// `None` unless it has changed since `serial`, which is brought up to date.
    pub fn advice_since(&self, serial: &mut u64) -> Option<Arc<Advice>> {
        let latest = self.advice_serial.load(Relaxed);
        (std::mem::replace(serial, latest) != latest).then(|| self.advice())
    }

    pub fn publish_advice(&self, advice: Advice) {
        let mut published = self.advice.lock();
        if **published != advice {
            *published = Arc::new(advice);
            self.advice_serial.fetch_add(1, Relaxed);
        }
    }

    pub fn is_absent(&self, node: NodeId) -> bool {
        self.absent[usize::from(node)].load(Relaxed)
    }

    pub fn is_cut_off_from(&self, shard: ShardId) -> bool {
        self.cut_off[usize::from(shard)].load(Relaxed)
    }

    pub fn isolation(&self) -> Isolation {
        match self.cut_off_shards.load(Relaxed) {
            0 => Isolation::None,
            shards if shards < self.cut_off.len() => Isolation::Partial,
            _ => Isolation::Total,
        }
    }

    pub fn publish_absent(&self, absent: &[NodeId], layout: &Layout) {
        let nodes = layout.manifest().node_ids().zip(&self.absent);
        nodes.for_each(|(node, it)| it.store(absent.contains(&node), Relaxed));
    }

    /// `shards` says of each whether this node is cut off from it.
    pub fn publish_cut_off(&self, shards: &[bool], is_cut_off: bool) {
        self.cut_off.iter().zip(shards).for_each(|(flag, &it)| flag.store(it, Relaxed));
        let count = shards.iter().filter(|&&it| it && is_cut_off).count();
        self.cut_off_shards.store(count, Relaxed);
    }
}
