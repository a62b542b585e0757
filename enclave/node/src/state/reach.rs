//! Whom this node can reach and who is busy, as the status loop's heartbeat last found. Every request
//! looks here, and takes no lock. A wrong or an old entry can cost a refusal, and nothing more.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use pawl_core::{Advice, Heartbeat, Micros, NodeId, ShardId};
use pawl_resp::Isolation;

use crate::layout::Layout;

pub(crate) struct Reach {
    /// Indexed by node.
    peers: Vec<Peer>,
    /// For each shard, whether this node has lost too many of its members to read it.
    cut_off: Vec<AtomicBool>,
    cut_off_shards: AtomicUsize,
    /// See [`Heartbeat::is_stranded`].
    is_stranded: AtomicBool,
    /// Everyone outside its rack has fallen silent at once, so they are likely to be writing without it.
    is_silenced: AtomicBool,
    /// See [`Heartbeat::is_in_touch`].
    is_in_touch: AtomicBool,
    advice: Mutex<Arc<Advice>>,
    /// Counts its changes.
    advice_serial: AtomicU64,
    /// The shards that have made some node busy.
    pub hot_shards: Mutex<Vec<ShardId>>,
}

#[derive(Default)]
struct Peer {
    /// It is silent or down.
    is_absent: AtomicBool,
    /// It has been so for too long to be waited for.
    is_lost: AtomicBool,
    /// See [`pawl_core::Outbox::distance_to`].
    distance: AtomicU64,
    /// When a dial of its own last came through, to any loop.
    called_at: AtomicU64,
}

impl Reach {
    /// There is room for every node that a manifest could add.
    pub fn new(shards: usize) -> Reach {
        Reach {
            peers: (0..=NodeId::MAX).map(|_| Peer::default()).collect(),
            cut_off: (0..shards).map(|_| AtomicBool::new(false)).collect(),
            cut_off_shards: AtomicUsize::new(0),
            is_stranded: AtomicBool::new(false),
            is_silenced: AtomicBool::new(false),
            is_in_touch: AtomicBool::new(false),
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
        self.peers[usize::from(node)].is_absent.load(Relaxed)
    }

    pub fn is_lost(&self, node: NodeId) -> bool {
        self.peers[usize::from(node)].is_lost.load(Relaxed)
    }

    pub fn distance_to(&self, node: NodeId) -> Micros {
        self.peers[usize::from(node)].distance.load(Relaxed)
    }

    pub fn publish_distance(&self, node: NodeId, distance: Micros) {
        self.peers[usize::from(node)].distance.store(distance, Relaxed);
    }

    pub fn called_at(&self, node: NodeId) -> Micros {
        self.peers[usize::from(node)].called_at.load(Relaxed)
    }

    pub fn on_call(&self, node: NodeId, now: Micros) {
        self.peers[usize::from(node)].called_at.store(now, Relaxed);
    }

    pub fn is_cut_off_from(&self, shard: ShardId) -> bool {
        self.cut_off[usize::from(shard)].load(Relaxed)
    }

    pub fn is_silenced(&self) -> bool {
        self.is_silenced.load(Relaxed)
    }

    pub fn is_in_touch(&self) -> bool {
        self.is_in_touch.load(Relaxed)
    }

    pub fn isolation(&self) -> Isolation {
        match self.cut_off_shards.load(Relaxed) {
            shards if shards == self.cut_off.len() => Isolation::Total,
            1.. if self.is_silenced() => Isolation::Partial,
            _ if self.is_stranded.load(Relaxed) => Isolation::Partial,
            _ => Isolation::None,
        }
    }

    /// `cut_off` is what the heartbeat has just found of each shard.
    pub fn publish(&self, heartbeat: &Heartbeat, cut_off: &[bool], layout: &Layout) {
        let absent = BTreeSet::from_iter(heartbeat.absent());
        let lost = BTreeSet::from_iter(heartbeat.lost());
        for (node, peer) in layout.manifest().node_ids().zip(&self.peers) {
            peer.is_absent.store(absent.contains(&node), Relaxed);
            peer.is_lost.store(lost.contains(&node), Relaxed);
        }
        self.cut_off.iter().zip(cut_off).for_each(|(flag, &it)| flag.store(it, Relaxed));
        self.is_silenced.store(heartbeat.is_silenced(), Relaxed);
        self.is_in_touch.store(heartbeat.is_in_touch(), Relaxed);
        self.is_stranded.store(heartbeat.is_stranded(), Relaxed);
        self.cut_off_shards.store(cut_off.iter().filter(|&&it| it).count(), Relaxed);
    }
}
