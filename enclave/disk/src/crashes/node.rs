//! The least of a node, and the work that it gives its disk. It takes the checkpointer's steps itself.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pawl_core::{DiskStamp, Entry, Key, Log, Position, Record, ScanPosition, ShardId, Tag, Usage};
use rand::prelude::*;

use super::drive::{Drive, Fault};
use super::history::{KEYS, SHARDS, State, load};
use crate::calls::Call;
use crate::catalog::Closed;
use crate::census::Census;
use crate::checkpointer::Task;
use crate::{Checkpointer, DiskLog, Live};

/// The first shard's checkpoint takes two segments. The last two shards are mostly idle.
const REGISTERS: [u8; SHARDS] = [100, 12, 6, 6];
const VALUE: [u8; 4000] = [7; 4000];

pub struct Node {
    pub drive: Arc<Mutex<Drive>>,
    log: DiskLog,
    checkpointer: Task,
    memory: Arc<Memory>,
    appended: Position,
    random: StdRng,
    /// Some of its writes remove keys, and raise the horizon.
    pub forgets_keys: bool,
}

struct Memory {
    shards: Mutex<[State; SHARDS]>,
}

impl Node {
    pub fn new(seed: u64, fault: Option<Fault>) -> Node {
        Node::start(Drive::new(seed, fault), StdRng::seed_from_u64(seed))
    }

    pub fn fill(&mut self) {
        (0..SHARDS).for_each(|shard| (0..REGISTERS[shard]).for_each(|key| self.set(shard, key)));
        self.settle();
    }

    pub fn overwrite_until_a_shared_checkpoint_is_partly_dead(&mut self) {
        let mut rounds = 0;
        self.until(|node| {
            rounds += 1;
            // A fault may have left the idle shards in a segment of their own, where nothing would ever die.
            if rounds % 20 == 0 {
                node.fill();
            }
            node.burst(60);
            node.acknowledge();
            // So that some fall between the segments of one checkpoint.
            for _ in 0..2 {
                node.step();
                node.burst(3);
                node.acknowledge();
            }
            node.settle();
            let census = Census::take(&node.log.shared, &*node.memory);
            census.segments.iter().any(|it| !it.is_log() && census.dead_bytes_in(it) > 0)
        });
    }

    /// It dies between a write and its flush, with a checkpoint due.
    pub fn restart(mut self, loses_power: bool) -> Node {
        self.burst(300);
        self.acknowledge();
        self.drive.lock().dies_at_flush = true;
        self.burst(40);
        self.until(|node| node.drive.lock().is_dead);
        let Node { drive, random, log, checkpointer, memory, .. } = self;
        drop((log, checkpointer));
        drive.lock().revive(loses_power);

        let mut node = Node::start(drive, random);
        if node.log.unloaded_segments() > 0 {
            // As while its shards are halted.
            node.until(Node::step);
            node.drive.lock().try_power_cut();
        }
        node.recover(&memory.shards.lock(), SHARDS);
        node.burst(3);
        node.settle();
        node
    }

    pub fn write_to_a_full_disk(&mut self) {
        self.burst(40);
        self.acknowledge();
        self.drive.lock().is_full = true;
        self.burst(40);
        self.until(|node| node.log.shared.health.is_full());
        for _ in 0..3 {
            self.step();
            self.burst(3);
        }
        self.drive.lock().try_power_cut();
        self.drive.lock().is_full = false;
        self.settle();
    }

    /// Makes garbage twice. The segments of the first time cannot be read, and if `spoils_both` nor can the later ones.
    pub fn overwrite_and_spoil(&mut self, spoils_both: bool) {
        for spoils in [true, spoils_both] {
            let before = self.close_segment().len();
            self.burst(80);
            let segments = self.close_segment();
            for segment in segments.into_iter().skip(before).filter(|_| spoils) {
                self.drive.lock().spoil(segment.path);
            }
        }
    }

    /// The disk stays full until it has freed more than the zeros at the ends of its segments.
    pub fn write_once_records_are_freed(&mut self, writes: usize) {
        let before = self.record_bytes();
        self.drive.lock().lender = Arc::downgrade(&self.log.shared);
        self.drive.lock().is_full = true;
        self.burst(writes);
        self.log.shared.cut();
        self.until(|node| node.log.shared.health.is_full());
        let has_freed = |node: &Node| node.record_bytes() + 20 * (VALUE.len() as u64) < before;
        assert!((0..20).any(|_| self.step_unless(has_freed(self))), "it stays full");
        self.drive.lock().try_power_cut();
        self.drive.lock().is_full = false;
        self.until(|node| !node.log.shared.health.is_full());
    }

    pub fn recover_on_a_full_disk(self) -> Node {
        let peers = self.shards();
        let mut node = self.cut_power();
        let first = node.drive.lock().histories[1].states.len();
        (0..REGISTERS[1]).for_each(|key| node.set(1, key));
        node.drive.lock().histories[1].partial.extend(first..first + usize::from(REGISTERS[1]));
        node.until(|node| node.log.flush(Duration::ZERO));
        node.write_once_records_are_freed(0);
        node.recover(&peers, SHARDS);
        node.settle();
        node
    }

    /// The disk is full for a while, and says whether the first shard has had a checkpoint meanwhile.
    pub fn recover_with_no_room_for_both_states(self) -> (Node, bool) {
        let peers = self.shards();
        let mut node = self.cut_power();
        (0..REGISTERS[0] / 2).for_each(|key| node.set(0, key));
        node.until(|node| node.log.flush(Duration::ZERO));
        node.drive.lock().is_full = true;
        node.set(0, 0);
        node.until(|node| node.log.shared.health.is_full());
        let has_freed = (0..100).any(|_| node.step_unless(node.has_checkpoint_of(0)));
        node.drive.lock().is_full = false;
        node.recover(&peers, SHARDS);
        node.settle();
        (node, has_freed)
    }

    /// A recovery logs the first shard several times over, and never ends. Says whether that shard gets a checkpoint.
    pub fn recover_for_long(self) -> bool {
        let mut node = self.cut_power();
        for _ in 0..5 {
            (0..REGISTERS[0]).for_each(|key| node.set(0, key));
            node.log.shared.cut();
            node.until(|node| node.log.flush(Duration::ZERO));
        }
        (0..20).any(|_| node.step_unless(node.has_checkpoint_of(0)))
    }

    /// The start cannot flush the folder, so every segment is written again, while the disk is full.
    /// If `reads_fail`, none can be read at first.
    pub fn renew_on_a_full_disk(self, reads_fail: bool) -> Node {
        let Node { drive, random, log, checkpointer, .. } = self;
        drop((log, checkpointer));
        drive.lock().fails_next = vec![Call::FlushFolder];
        drive.lock().is_full = true;
        let mut node = Node::start(drive, random);
        let is_renewed =
            |node: &Node| node.log.shared.catalog.lock().closed.iter().all(|it| it.is_flushed);
        assert!(!is_renewed(&node));
        node.burst(20);
        if reads_fail {
            let segments = node.log.shared.catalog.lock().closed.clone();
            segments.into_iter().for_each(|it| node.drive.lock().spoil(it.path));
            for _ in 0..30 {
                node.step();
                _ = node.log.flush(Duration::from_millis(5));
            }
            node.drive.lock().mend_files();
        }
        node.until(|node| node.step_unless(is_renewed(node)));
        node.drive.lock().is_full = false;
        node.settle();
        node
    }

    fn cut_power(self) -> Node {
        let Node { drive, random, log, checkpointer, .. } = self;
        drop((log, checkpointer));
        drive.lock().revive(true);
        Node::start(drive, random)
    }

    /// In a segment that has had another.
    pub fn fail_a_flush(&mut self, calls: &[Call]) {
        for fails in [&[], calls] {
            self.drive.lock().fails_next = fails.to_vec();
            self.set(0, 0);
            self.set(1, 0);
            self.acknowledge();
        }
    }

    pub fn rotate_key(&mut self) {
        self.log.shared.folder.keys.set(KEYS[1], KEYS.into());
        self.settle();
        assert_eq!(self.log.needs_other_keys(), self.log.unloaded_segments() > 0);
    }

    /// Its segments can no longer be read, so it can only write them afresh.
    pub fn rotate_key_on_a_spoilt_disk(&mut self) {
        self.close_segment().into_iter().for_each(|it| self.drive.lock().spoil(it.path));
        self.rotate_key();
    }

    /// The power fails before the log has been written afresh, and the next start cannot read some files.
    pub fn restart_with_unreadable_files(self, peers: &mut [State; SHARDS]) -> Node {
        let Node { drive, random, log, checkpointer, .. } = self;
        drop((log, checkpointer));
        drive.lock().revive(true);
        drive.lock().spoil_some_files();
        let mut node = Node::start(drive, random);
        let recovered = node.random.random_range(0..=SHARDS);
        node.recover(peers, recovered);
        for (shard, peer) in peers.iter_mut().enumerate().take(recovered) {
            let key = node.random.random_range(0..REGISTERS[shard]);
            node.append(shard, Entry::Replace(Key::new(&[key]), None));
            node.set(shard, key / 2);
            node.until(|node| node.log.durable() >= node.appended);
            *peer = node.memory.shards.lock()[shard].clone();
            node.drive.lock().histories[shard].acknowledged = peer.stamp.digest;
        }
        node.log.lacks_records(|| recovered == SHARDS);
        (0..node.random.random_range(0..6)).for_each(|_| _ = node.step());
        node.drive.lock().try_power_cut();
        node
    }

    pub fn shards(&self) -> [State; SHARDS] {
        self.memory.shards.lock().clone()
    }

    /// As when a move brings a shard back.
    pub fn recover_ahead_of_the_disk(&mut self) {
        self.append(3, Entry::Clear);
        self.log.expect_shard(3, u64::MAX);
        self.drive.lock().histories[3].is_catching_up = true;
        for key in 0..3 {
            let entry = Entry::Keep(self.new_record(3, key));
            if self.log.defer(3) { _ = self.change(3, &entry) } else { self.append(3, entry) }
        }
        self.commit(3..4);
        self.set(3, 4);
        self.settle();
    }

    /// How long the checkpointer rests after a step that took this long, and found nothing to free.
    pub fn rest_on_a_full_disk(mut self, step: Duration) -> Duration {
        self.drive.lock().is_full = true;
        self.set(0, 0);
        self.until(|node| node.log.shared.health.is_full());
        let memory = Arc::clone(&self.memory);
        let held_up = memory.shards.lock();
        let _checkpointer = Checkpointer::start(&self.log, memory.clone()).unwrap();
        thread::sleep(step);
        drop(held_up);
        self.until(|node| node.log.shared.health.has_nothing_to_free.swap(false, SeqCst));
        let began = Instant::now();
        self.until(|node| node.log.shared.health.has_nothing_to_free.load(SeqCst));
        began.elapsed()
    }

    /// Gives the number of calls, or the first flaw.
    pub fn finish(self) -> Result<usize, String> {
        drop((self.log, self.checkpointer));
        let mut drive = self.drive.lock();
        drive.flaw.take().map_or(Ok(drive.calls), Err)
    }

    fn start(drive: Arc<Mutex<Drive>>, random: StdRng) -> Node {
        let path = drive.lock().folder.path().to_owned();
        let (log, shards) = (0..10).find_map(|_| load(&path, KEYS[0]).ok()).unwrap();
        let memory = Arc::new(Memory { shards: shards.into() });
        let (checkpointer, appended) = (Task::new(&log, memory.clone()), log.loaded_position());
        Node { drive, log, checkpointer, memory, appended, random, forgets_keys: true }
    }

    /// From peers that have this, and have since forgotten some keys. Only so many shards get to the end.
    fn recover(&mut self, peers: &[State; SHARDS], recovered: usize) {
        for (shard, peer) in peers.iter().enumerate() {
            let first = self.drive.lock().histories[shard].states.len();
            let loaded = self.shards();
            let is_partial = self.drive.lock().histories[shard].judge(&loaded[shard]).is_err();
            for key in 0..REGISTERS[shard] {
                let counter = peer.records.get(&key).filter(|_| shard > 1 || key % 7 > 0);
                if self.memory.shards.lock()[shard].records.get(&key) != counter {
                    let record = counter.map(|&counter| record(key, counter));
                    self.append(shard, Entry::Replace(Key::new(&[key]), record));
                }
            }
            if is_partial {
                let history = &mut self.drive.lock().histories[shard];
                history.partial.extend(first..history.states.len());
            }
        }
        // Long enough for a writer that does not wait for the checkpointer.
        _ = self.log.flush(Duration::from_millis(20));
        (0..4).for_each(|_| self.drive.lock().try_power_cut());
        if self.log.unloaded_segments() > 0 {
            // A checkpoint may fall due in the middle of a recovery.
            self.log.shared.cut();
            _ = self.log.flush(Duration::from_millis(20));
            self.until(Node::step);
            self.drive.lock().try_power_cut();
        }
        self.commit(0..recovered);
    }

    fn commit(&mut self, shards: Range<usize>) {
        self.until(|node| node.step_unless(node.log.durable() >= node.appended));
        for shard in shards {
            // As the one that names the epoch.
            self.append(shard, Entry::Stamp(DiskStamp::default()));
            let stamp = self.memory.shards.lock()[shard].stamp;
            self.until(|node| node.step_unless(node.log.commit(shard as ShardId, stamp)));
        }
    }

    /// Gives all those that are closed.
    fn close_segment(&mut self) -> Vec<Closed> {
        self.acknowledge();
        self.log.shared.cut();
        self.until(|node| node.log.flush(Duration::ZERO));
        self.log.shared.catalog.lock().closed.clone()
    }

    fn has_checkpoint_of(&self, shard: ShardId) -> bool {
        let catalog = self.log.shared.catalog.lock();
        let mut checkpoints = catalog.closed.iter().filter_map(|it| it.header.checkpoint.as_ref());
        checkpoints.any(|it| it.completes.contains(&shard))
    }

    fn record_bytes(&self) -> u64 {
        let catalog = self.log.shared.catalog.lock();
        catalog.closed.iter().flat_map(|it| it.contents.shard_bytes.values()).sum()
    }

    fn burst(&mut self, writes: usize) {
        for _ in 0..writes {
            let shard = usize::from(self.random.random_ratio(1, 4));
            let key = self.random.random_range(0..REGISTERS[shard]);
            if self.random.random_ratio(1, 6) && self.forgets_keys {
                self.append(shard, Entry::Replace(Key::new(&[key]), None));
            } else {
                self.set(shard, key);
            }
        }
    }

    fn set(&mut self, shard: usize, key: u8) {
        self.append(shard, Entry::Keep(self.new_record(shard, key)));
    }

    fn new_record(&self, shard: usize, key: u8) -> Record {
        record(key, self.drive.lock().histories[shard].states.len() as u64)
    }

    fn append(&mut self, shard: usize, entry: Entry) {
        let stamp = Entry::Stamp(self.change(shard, &entry));
        self.appended = self.log.append_quietly(shard as ShardId, [entry, stamp]);
    }

    fn change(&mut self, shard: usize, entry: &Entry) -> DiskStamp {
        let (mut shards, mut drive) = (self.memory.shards.lock(), self.drive.lock());
        let (state, states) = (&mut shards[shard], &mut drive.histories[shard].states);
        state.apply(entry);
        state.stamp.digest = states.len() as u64;
        if matches!(entry, Entry::Replace(..) | Entry::Stamp(_)) {
            state.stamp.horizon = Tag { counter: state.stamp.digest, ..Tag::NONE };
        }
        states.push(state.clone());
        state.stamp
    }

    /// Says whether the checkpointer had nothing to do.
    fn step(&mut self) -> bool {
        self.checkpointer.step().is_ok_and(|pause| pause >= Duration::from_secs(1))
    }

    fn step_unless(&mut self, is_done: bool) -> bool {
        if !is_done {
            self.step();
        }
        is_done
    }

    fn acknowledge(&mut self) {
        self.until(|node| {
            if node.log.shared.has_unflushed.load(SeqCst) {
                node.step();
            }
            node.log.durable() >= node.appended
        });
        let (shards, mut drive) = (self.memory.shards.lock(), self.drive.lock());
        for (history, state) in drive.histories.iter_mut().zip(&*shards) {
            history.acknowledged = state.stamp.digest;
        }
    }

    /// Until the node would be ready, and the checkpointer rests.
    fn settle(&mut self) {
        self.acknowledge();
        self.log.shared.inspect();
        self.until(|node| {
            node.log.lacks_records(|| true);
            node.step() && !node.log.may_lack_records() && !node.log.is_behind(3)
        });
        let mut drive = self.drive.lock();
        if self.log.losses() > 0 && !drive.has_failed_to_read {
            drive.flaw = Some("a sound segment was taken for damaged".into());
        }
        drive.histories.iter_mut().for_each(|it| it.is_catching_up = false);
        drive.try_power_cut();
    }

    #[track_caller]
    fn until(&mut self, mut is_done: impl FnMut(&mut Node) -> bool) {
        let began = Instant::now();
        while !is_done(self) {
            assert!(began.elapsed() < Duration::from_secs(120), "the log is stuck");
            self.log.begin_flush();
            self.drive.lock().writer.iter().for_each(Thread::unpark);
            thread::sleep(Duration::from_micros(500));
        }
    }
}

impl Live for Memory {
    fn usage(&self) -> Vec<Option<Usage>> {
        let usage = |registers| Usage { registers, bytes: registers * VALUE.len() as u64 };
        self.shards.lock().iter().map(|it| Some(usage(it.records.len() as u64))).collect()
    }

    fn scan(
        &self,
        shard: ShardId,
        next: &mut ScanPosition,
        out: &mut Vec<Record>,
    ) -> Option<DiskStamp> {
        let state = &self.shards.lock()[usize::from(shard)];
        let Some((&key, &counter)) = state.records.range(next.0 as u8..).next() else {
            return Some(state.stamp);
        };
        out.push(record(key, counter));
        next.0 = u64::from(key) + 1;
        None
    }

    fn position_of(&self, _: ShardId, key: &[u8]) -> Option<ScanPosition> {
        Some(ScanPosition(key[0].into()))
    }
}

fn record(key: u8, counter: u64) -> Record {
    Record::new(&[key], Tag { counter, ..Tag::NONE }, Some(&VALUE))
}
