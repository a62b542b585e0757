//! This node's replicas and notaries, and the log that the replicas share.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use pawl_core::{
    Cache, DiskStamp, Entry, Epoch, Keeping, Kept, KeptDisk, Log, Membership, Message, NodeId,
    PREFETCH_KEYS, Parts, Position, Record, Refusal, Replica, Report, Request, Response,
    ScanPosition, Settings, ShardId, Usage, Visit,
};
use pawl_disk::{DiskLog, Live, LoadWatch};
use pawl_trust::Enclave;
use pawl_wire::Alarm;
use smallvec::SmallVec;

use super::give_way;
use super::memory::{Memory, Share};
use super::shard_set::ShardSet;
use crate::layout::Layout;

pub(crate) struct Shards {
    /// One for each shard of the cluster, so that a move changes nothing outside a slot's lock.
    slots: Vec<Slot>,
    /// Those that may have changed since they were last found at rest. One is taken out only under its lock.
    active: ShardSet,
    /// Those that have been read since the last beat.
    read: ShardSet,
    node: NodeId,
    enclave: Arc<dyn Enclave>,
    pub log: LateLog,
    pub memory: Memory,
    pub load_watch: OnceLock<Arc<LoadWatch>>,
}

#[derive(Default)]
struct Slot {
    /// `None` where this node has neither a replica nor a notary.
    replica: Mutex<Option<Box<Replica>>>,
    /// Hints that can be read without the lock.
    is_held: AtomicBool,
    is_on_disk: AtomicBool,
    is_serving: AtomicBool,
    /// See [`Replica::named_at`]. The log never gets there while the replica does not serve.
    named_at: AtomicU64,
    /// If a manifest has brought this replica since loading began, and it waits for that to be
    /// saved: the manifest's serial. Otherwise 0.
    awaited_serial: AtomicU64,
    /// A bit for each worker that passes on hints, by its index modulo 64.
    listeners: AtomicU64,
    /// The listeners are to be told.
    has_news: AtomicBool,
    /// Of [`Shards::memory`].
    share: Share,
    /// Coordinators' reads, since the last beat.
    reads: AtomicU64,
    /// The stores that it has been sent while it was not serving.
    missed_stores: AtomicU64,
    /// While its disk was last being read, the shard's writes were waiting for this replica.
    is_awaited: AtomicBool,
}

/// The node answers its peers while it reads its disk, before there is a log to append to. A node
/// that is only a notary never has one.
#[derive(Default)]
pub(crate) struct LateLog(pub OnceLock<DiskLog>);

impl Slot {
    fn publish(&self, replica: Option<&Replica>) {
        self.is_held.store(replica.is_some(), Relaxed);
        self.is_on_disk.store(replica.is_some_and(|it| !it.is_notary()), Relaxed);
        self.is_serving.store(replica.is_some_and(Replica::is_serving), Relaxed);
    }
}

impl Shards {
    pub fn new(settings: &Arc<Settings>, node: NodeId, enclave: Arc<dyn Enclave>) -> Shards {
        let count = settings.memberships.len();
        let active = ShardSet::new(count);
        let slot = |(shard, membership): (ShardId, &Membership)| {
            let (slot, create) =
                (Slot::default(), || Replica::new(settings, node, shard, enclave.random_u128()));
            let replica = membership.contains(node).then(create).map(Box::new);
            active.set(shard, replica.is_some());
            slot.publish(replica.as_deref());
            Slot { replica: Mutex::new(replica), ..slot }
        };
        let slots = (0..).zip(&settings.memberships).map(slot).collect();
        Shards {
            slots,
            active,
            read: ShardSet::new(count),
            node,
            enclave,
            log: LateLog::default(),
            memory: Memory::new(),
            load_watch: OnceLock::new(),
        }
    }

    /// Takes up the memberships that have changed. Returns the replicas and notaries that have no
    /// part in them, for another thread to free.
    pub fn adopt(&self, before: &Settings, layout: &Layout) -> Vec<Replica> {
        let (settings, mut dropped) = (&layout.settings, Vec::new());
        for (shard, slot) in (0..).zip(&self.slots) {
            let membership = settings.membership(shard);
            if membership.number() == before.membership(shard).number() {
                continue;
            }
            let mut replica = slot.replica.lock();
            dropped.extend(replica.take_if(|replica| !replica.adopt(membership)).map(|it| *it));
            if replica.is_none() && membership.contains(self.node) {
                let entropy = self.enclave.random_u128();
                *replica = Some(Box::new(Replica::new(settings, self.node, shard, entropy)));
                slot.awaited_serial.store(layout.serial(), Relaxed);
            }
            slot.publish(replica.as_deref());
            self.memory.count(&slot.share, replica.as_deref());
            self.active.set(shard, true);
        }
        dropped
    }

    /// The replicas that the node has now are to be loaded from its disk, whichever manifest has
    /// brought them. No manifest may be adopted meanwhile.
    pub fn begin_loading(&self) -> Vec<ShardId> {
        self.slots.iter().for_each(|slot| slot.awaited_serial.store(0, Relaxed));
        self.on_disk()
    }

    /// A replica that has come since [`Shards::begin_loading`] begins empty instead: the log is of a
    /// time before the shard came, or came back.
    pub fn finish_loading(&self, shard: ShardId, cache: impl FnOnce() -> Cache) {
        self.with(shard, |replica| {
            let awaited_serial = self.slots[usize::from(shard)].awaited_serial.load(Relaxed);
            if replica.is_loading() && awaited_serial == 0 {
                replica.finish_loading(cache(), self.log.started().loaded_position());
            }
        });
    }

    /// Lets the replicas recover that the manifests up to this one have brought. It must have been
    /// saved, or a restart would have to wait for it.
    pub fn start_new_replicas(&self, saved_serial: u64) {
        for (shard, slot) in (0..).zip(&self.slots) {
            let is_due = || (1..=saved_serial).contains(&slot.awaited_serial.load(Relaxed));
            if is_due() {
                self.with(shard, |replica| {
                    if is_due() && !replica.is_notary() {
                        slot.awaited_serial.store(0, Relaxed);
                        self.log.started().write_under(saved_serial);
                        replica.start_empty(&self.log);
                        self.log.begin_flush();
                    }
                });
            }
        }
    }

    /// Why the operator's commands may have to do without this disk for now. One that was not all loaded
    /// must not pass for a true one in a salvage, until all the replicas have served and the log has
    /// been written afresh from what they hold.
    pub fn disk_alarms(&self) -> impl Iterator<Item = Alarm> {
        let hangs = self.load_watch.get().is_some_and(|watch| watch.hangs());
        let log = self.log.0.get();
        let is_stuck = hangs || log.is_some_and(|it| it.needs_help());
        // First, since it may demand a rebuild. A disk that is also full must still say what it lacks.
        let is_unread =
            log.is_some_and(|it| it.lacks_records(|| !is_stuck && self.all_replicas_serve()));
        let is_failing = is_stuck || log.is_some_and(|it| !it.is_whole());
        let failing = is_failing.then_some(Alarm::DiskFailing(self.node));
        failing.into_iter().chain(is_unread.then_some(Alarm::DiskUnread(self.node)))
    }

    /// See [`DiskLog::excuse`].
    pub fn excuse_disk(&self, held_up: Duration) {
        self.load_watch.get().inspect(|watch| watch.excuse(held_up));
        self.log.0.get().inspect(|log| log.excuse(held_up));
    }

    /// Not so for a node with no replicas, which may merely lack the manifest that gives it some.
    fn all_replicas_serve(&self) -> bool {
        let shards = self.on_disk();
        !shards.is_empty() && shards.iter().all(|&shard| self.is_serving(shard))
    }

    /// The shards of which this node is a replica or a notary, in order.
    pub fn held(&self) -> Vec<ShardId> {
        self.select(|slot| &slot.is_held)
    }

    /// Those that need polls and sweeps, or whose reports may have changed, in order. One may have just left.
    pub fn active(&self) -> Vec<ShardId> {
        self.active.to_vec()
    }

    /// Something outside these shards has changed that bears on them.
    pub fn activate(&self, shards: impl IntoIterator<Item = ShardId>) {
        shards
            .into_iter()
            .filter(|&it| self.is_held(it))
            .for_each(|shard| self.active.set(shard, true));
    }

    /// Gives a member's report. If it is at rest by the other members' reports, the shard is no longer active.
    pub fn review(&self, shard: ShardId, peers: &[(NodeId, Report)]) -> Option<Report> {
        let mut held = self.slot(shard)?.replica.lock();
        let Some(replica) = held.as_mut() else {
            self.active.set(shard, false);
            return None;
        };
        let report = replica.report(&self.log);
        self.active.set(shard, !replica.is_at_rest(&report, peers));
        Some(report)
    }

    /// Those of which it is a replica, in order.
    pub fn on_disk(&self) -> Vec<ShardId> {
        self.select(|slot| &slot.is_on_disk)
    }

    pub fn is_held(&self, shard: ShardId) -> bool {
        self.slot(shard).is_some_and(|slot| slot.is_held.load(Relaxed))
    }

    pub fn is_on_disk(&self, shard: ShardId) -> bool {
        self.slot(shard).is_some_and(|slot| slot.is_on_disk.load(Relaxed))
    }

    pub fn is_serving(&self, shard: ShardId) -> bool {
        self.serving(shard).is_some()
    }

    /// Whether a power cut would cost a serving replica's disk what it has recovered, or its epoch.
    pub fn is_ahead_of_disk(&self, shard: ShardId) -> bool {
        let is_unnamed = |slot: &Slot| slot.named_at.load(Relaxed) > self.log.durable();
        self.is_on_disk(shard)
            && (self.log.is_behind(shard) || self.slot(shard).is_some_and(is_unnamed))
    }

    /// Which members to bring back first. A shard that cannot write is sent stores only to finish a write that its
    /// outage has caught, and readers of that register are waiting. This changes seldom, since orders are made from it.
    pub fn urgency(&self, shard: ShardId) -> u32 {
        self.slot(shard).map_or(0, |slot| {
            let missed = (slot.missed_stores.load(Relaxed) + 1).ilog2();
            u32::from(slot.is_awaited.load(Relaxed)) * u64::BITS + missed
        })
    }

    /// Makes a replica that is being loaded more urgent than any that its shard can write without.
    pub fn set_awaited(&self, shard: ShardId, is_awaited: bool) {
        self.slot(shard).inspect(|slot| slot.is_awaited.store(is_awaited, Relaxed));
    }

    /// See [`Share::is_needed`].
    pub fn set_needed(&self, shard: ShardId, is_needed: bool) {
        self.slot(shard).inspect(|slot| slot.share.is_needed.store(is_needed, Relaxed));
    }

    pub fn is_copying(&self, shard: ShardId) -> bool {
        self.slot(shard)
            .is_some_and(|it| it.replica.lock().as_ref().is_some_and(|it| it.is_copying()))
    }

    /// Runs `action` under the lock of this node's replica or notary of the shard, if it has one.
    pub fn with<T>(&self, shard: ShardId, action: impl FnOnce(&mut Replica) -> T) -> Option<T> {
        let slot = self.slot(shard)?;
        let mut held = slot.replica.lock();
        let replica = held.as_mut()?;
        let result = self.within_quota(slot, replica, action);
        self.active.set(shard, true);
        let named_at = if replica.is_serving() { replica.named_at() } else { Position::MAX };
        slot.named_at.store(named_at, Relaxed);
        slot.is_serving.store(replica.is_serving(), Relaxed);
        Some(result)
    }

    /// For a change that leaves a member's standing as it is, and says whether it did anything. If not, a member at rest stays so.
    pub fn change_if(&self, shard: ShardId, change: impl FnOnce(&mut Replica) -> bool) {
        if self.slot(shard).is_some_and(|it| it.replica.lock().as_deref_mut().is_some_and(change)) {
            self.active.set(shard, true);
        }
    }

    pub fn need_former_digest_key(&self) -> bool {
        self.held().into_iter().filter_map(|shard| self.slot(shard)).any(|slot| {
            slot.replica.lock().as_ref().is_some_and(|it| it.needs_former_digest_key(&self.log))
        })
    }

    /// For any message but a page.
    pub fn receive(&self, from: NodeId, shard: ShardId, message: &Message) -> Option<Response> {
        if let Message::Pull { round, generation, source, ref pull, .. } = *message {
            give_way();
            return Some(
                self.with(shard, |it| it.draft_page(round, generation, source, pull.clone()))?
                    .finish(),
            );
        }
        let slot = self.slot(shard)?;
        // Recovery holds the lock for long, and a worker must not wait to be refused.
        let can_wait = slot.is_serving.load(Relaxed);
        if !can_wait && matches!(message, Message::Request { request: Request::Store { .. }, .. }) {
            slot.missed_stores.fetch_add(1, Relaxed);
        }
        let mut replica = match (slot.replica.try_lock(), message) {
            (Some(replica), _) => replica,
            (None, &Message::Request { round, .. }) if !can_wait => {
                let message = Message::Reply { round, reply: Err(Refusal::Recovering) };
                return Some(Response { message, after: 0 });
            }
            (None, Message::Settle { .. } | Message::Retract { .. } | Message::Release { .. })
                if !can_wait =>
            {
                return None;
            }
            (None, _) => slot.replica.lock(),
        };
        if let Message::Request {
            request: Request::Read { .. } | Request::Compare { .. }, ..
        } = message
        {
            self.count_read(shard, slot);
            return replica.as_mut()?.serve(from, message, &self.log);
        }
        self.active.set(shard, true);
        let replica = replica.as_mut()?;
        let response = self.within_quota(slot, replica, |it| it.serve(from, message, &self.log));
        if response.is_none() && replica.take_news() {
            slot.has_news.store(true, Relaxed);
        }
        response
    }

    pub fn take_page(&self, from: NodeId, shard: ShardId, page: Message) {
        let Some(slot) = self.slot(shard) else { return };
        let mut replica = slot.replica.lock();
        self.active.set(shard, true);
        let Some(replica) = replica.as_mut() else { return };
        self.within_quota(slot, replica, |it| it.receive(from, page, &self.log));
        if replica.take_news() {
            slot.has_news.store(true, Relaxed);
        }
    }

    /// See [`Replica::prefetch`]. It holds several shards' locks for a moment, so it waits for none.
    pub fn prefetch<'a>(&self, visits: impl Iterator<Item = (ShardId, &'a [u8], Visit<'a>)>) {
        let mut wanted = SmallVec::<[_; PREFETCH_KEYS]>::new();
        for (shard, key, visit) in visits {
            wanted.extend(self.slot(shard).map(|slot| (shard, slot, key, visit)));
        }
        if wanted.len() < 2 {
            return;
        }
        // A lock waits for its cache line by itself, where these loads overlap.
        wanted.retain(|it| it.1.is_serving.load(Relaxed));
        let mut locked = SmallVec::<[_; PREFETCH_KEYS]>::new();
        for &(shard, slot, ..) in &wanted {
            locked.extend(slot.replica.try_lock().map(|guard| (shard, guard)));
        }
        let mut visits = SmallVec::<[_; PREFETCH_KEYS]>::new();
        for &(shard, _, key, visit) in &wanted {
            let replica = locked.iter().find(|it| it.0 == shard).and_then(|it| it.1.as_deref());
            visits.extend(replica.map(|it| (it, key, visit)));
        }
        Replica::prefetch(&visits);
    }

    fn within_quota<T>(
        &self,
        slot: &Slot,
        replica: &mut Replica,
        action: impl FnOnce(&mut Replica) -> T,
    ) -> T {
        replica.set_quota(self.memory.quotas_of(&slot.share));
        let result = action(replica);
        self.memory.count(&slot.share, Some(replica));
        result
    }

    fn count_read(&self, shard: ShardId, slot: &Slot) {
        slot.reads.fetch_add(1, Relaxed);
        self.read.set(shard, true);
    }

    /// How many each shard has had since the last call.
    pub fn take_reads(&self) -> Vec<(ShardId, u64)> {
        Vec::from_iter(self.read.to_vec().into_iter().map(|shard| {
            self.read.set(shard, false);
            (shard, self.slots[usize::from(shard)].reads.swap(0, Relaxed))
        }))
    }

    /// Runs `action` on a serving member. `worker` is told of its next news.
    pub fn listen<T>(
        &self,
        shard: ShardId,
        worker: usize,
        action: impl FnOnce(&mut Replica) -> T,
    ) -> Option<T> {
        let slot = self.serving(shard)?;
        let mut replica = slot.replica.lock();
        slot.listeners.fetch_or(1 << (worker % 64), Relaxed);
        Some(action(replica.as_mut()?))
    }

    /// Tells which workers to tell of news, now that a write has ended.
    pub fn take_listeners(&self, shard: ShardId) -> impl Fn(usize) -> bool + use<> {
        let has_news =
            |slot: &&Slot| slot.has_news.load(Relaxed) && slot.has_news.swap(false, Relaxed);
        let bits =
            self.slot(shard).filter(has_news).map_or(0, |slot| slot.listeners.swap(0, Relaxed));
        move |worker: usize| bits >> (worker % 64) & 1 == 1
    }

    pub fn reports(&self) -> Vec<Report> {
        self.slots
            .iter()
            .filter_map(|it| Some(it.replica.lock().as_ref()?.report(&self.log)))
            .collect()
    }

    fn select(&self, flag: impl Fn(&Slot) -> &AtomicBool) -> Vec<ShardId> {
        let slots = (0..).zip(&self.slots);
        slots.filter_map(|(shard, slot)| flag(slot).load(Relaxed).then_some(shard)).collect()
    }

    fn serving(&self, shard: ShardId) -> Option<&Slot> {
        self.slot(shard).filter(|slot| slot.is_serving.load(Relaxed))
    }

    fn slot(&self, shard: ShardId) -> Option<&Slot> {
        self.slots.get(usize::from(shard))
    }
}

impl Live for Shards {
    fn usage(&self) -> Vec<Option<Usage>> {
        let usage = |slot: &Slot| {
            slot.replica.lock().as_deref().filter(|it| !it.is_notary()).map(Replica::live_usage)
        };
        self.slots.iter().map(usage).collect()
    }

    fn scan(
        &self,
        shard: ShardId,
        next: &mut ScanPosition,
        out: &mut Vec<Record>,
    ) -> Option<DiskStamp> {
        give_way();
        let scan =
            |replica: &mut Replica| (!replica.is_notary()).then(|| replica.begin_scan(*next));
        self.with(shard, scan)
            .flatten()
            .map_or(Some(DiskStamp::default()), |it| it.finish(next, out))
    }

    fn is_recovering(&self, shard: ShardId) -> bool {
        self.with(shard, |replica| replica.is_recovering()) == Some(true)
    }

    fn position_of(&self, shard: ShardId, key: &[u8]) -> Option<ScanPosition> {
        self.with(shard, |replica| replica.scan_position_of(key))
    }
}

impl LateLog {
    /// Whoever has had a replica append must call this. Event loops do so in every turn.
    pub fn begin_flush(&self) {
        self.0.get().inspect(|log| log.begin_flush());
    }

    /// See [`DiskLog::losses`].
    pub fn review_foreign(&self, can_be_spared: impl FnOnce() -> bool) {
        if let Some(log) = self.0.get() {
            log.review_foreign(can_be_spared);
        }
    }

    pub fn losses(&self) -> u64 {
        self.0.get().map_or(0, DiskLog::losses)
    }

    fn started(&self) -> &DiskLog {
        self.0.get().expect("a replica appends nothing while it loads")
    }
}

impl Log for LateLog {
    fn append(&self, shard: ShardId, entry: Entry) -> Position {
        self.started().append_quietly(shard, [entry])
    }

    fn append_stamped(&self, shard: ShardId, entry: Entry, stamp: DiskStamp) -> Position {
        self.started().append_quietly(shard, [entry, Entry::Stamp(stamp)])
    }

    fn append_kept(&self, shard: ShardId, records: &[(&Parts, DiskStamp)]) -> Position {
        self.started().append_kept(shard, records)
    }

    fn defer(&self, shard: ShardId) -> bool {
        self.started().defer(shard)
    }

    fn expect_shard(&self, shard: ShardId, bytes: u64) {
        self.started().expect_shard(shard, bytes);
    }

    fn commit(&self, shard: ShardId, stamp: DiskStamp) -> bool {
        self.started().commit(shard, stamp)
    }

    fn has_unread_files(&self) -> bool {
        self.0.get().is_some_and(DiskLog::has_unread_files)
    }

    fn keep(&self, shard: ShardId, kept: Kept) -> bool {
        self.started().keep(shard, kept)
    }

    fn kept(&self, shard: ShardId) -> Vec<Kept> {
        self.0.get().map_or_else(Vec::new, |log| log.kept(shard))
    }

    fn read_kept(
        &self,
        shard: ShardId,
        salvage: Epoch,
        settings: &Arc<Settings>,
    ) -> Option<Arc<KeptDisk>> {
        self.started().read_kept(shard, salvage, settings)
    }

    fn review_kept(&self, shard: ShardId, keeping: Keeping) {
        self.started().review_kept(shard, keeping);
    }

    fn is_behind(&self, shard: ShardId) -> bool {
        self.0.get().is_some_and(|log| log.is_behind(shard))
    }

    fn durable(&self) -> Position {
        self.0.get().map_or(0, DiskLog::durable)
    }

    fn is_backlogged(&self) -> bool {
        self.0.get().is_none_or(DiskLog::is_backlogged)
    }

    fn may_lack_records(&self) -> bool {
        self.0.get().is_none_or(DiskLog::may_lack_records)
    }
}
