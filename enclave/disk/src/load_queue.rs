//! The order of a load's work, which keeps the disk and the cores busy together.
//!
//! Segments that hold many shards are read as fast as the disk goes, and their sections are queued by shard.
//! Meanwhile the shards take turns to replay what has come. No shard is whole until the last such segment has
//! been read. The most urgent goes first throughout, so that little of it is left by then.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use pawl_core::{BEAT, ShardId};

use crate::catalog::Closed;

/// Sections that wait for their replay may take half as much memory as the shards' own segments hold, so that a
/// log of the usual length is read without a pause. Failing that, they get one part in so many of the folder.
const ROOM_PART: u64 = 16;
const SMALLEST_ROOM_BYTES: u64 = 64 << 20;
const SORTING_INTERVAL: Duration = Duration::from_micros(BEAT);

/// Each shard's sections in one segment.
pub(crate) type Sorted = Vec<(ShardId, Vec<u8>)>;

pub(crate) struct LoadQueue<'a> {
    /// In the order of their replay.
    segments: &'a [Closed],
    /// So many of them have been queued by shard.
    queued: usize,
    /// Those that follow, as far as they have been begun. One that is being read is `None`.
    begun: VecDeque<Option<Sorted>>,
    /// How many more may be read at once.
    spare_readers: usize,
    /// A segment that is being read counts whole.
    room_bytes: i128,
    shards: BTreeMap<ShardId, Shard<'a>>,
    /// The shards that wait for a thread, the next one first.
    turns: VecDeque<ShardId>,
    sorted_at: Option<Instant>,
}

#[derive(Default)]
struct Shard<'a> {
    sources: Vec<Source<'a>>,
    /// It waits for a thread, or has one.
    has_turn: bool,
}

/// Where some of a shard's entries are.
pub(crate) enum Source<'a> {
    Sections(Vec<u8>),
    Own(&'a Closed),
}

pub(crate) enum Task<'a> {
    /// The segment at this place. [`LoadQueue::on_read`] must follow.
    Read(usize),
    /// [`LoadQueue::on_replayed`] must follow.
    Replay(ShardId, Vec<Source<'a>>),
    /// All that is left of a shard.
    Finish(ShardId, Vec<Source<'a>>),
}

impl<'a> LoadQueue<'a> {
    pub fn new(segments: &'a [Closed], readers: usize) -> Self {
        let own_bytes = total_bytes(segments.iter().filter(|it| it.only_shard().is_some()));
        let room_bytes = SMALLEST_ROOM_BYTES.max(total_bytes(segments) / ROOM_PART);
        let room_bytes = room_bytes.max(own_bytes / 2).into();
        let (queued, begun, shards, turns, sorted_at) = Default::default();
        let spare_readers = readers;
        LoadQueue { segments, queued, begun, spare_readers, room_bytes, shards, turns, sorted_at }
    }

    /// Whether every task has been given out.
    pub fn is_empty(&self) -> bool {
        self.has_read_all() && self.shards.is_empty()
    }

    /// `None` until some task has ended.
    pub fn next(&mut self, urgency: impl Fn(ShardId) -> u32) -> Option<Task<'a>> {
        while let place = self.queued + self.begun.len()
            && let Some(segment) = self.segments.get(place)
        {
            if segment.only_shard().is_some() {
                self.begun.push_back(Some(Sorted::new()));
                self.queue_by_shard();
            } else if self.spare_readers > 0 && self.room_bytes > 0 {
                self.spare_readers -= 1;
                self.room_bytes -= i128::from(segment.bytes);
                self.begun.push_back(None);
                return Some(Task::Read(place));
            } else {
                break;
            }
        }
        if self.sorted_at.is_none_or(|at| at.elapsed() >= SORTING_INTERVAL) {
            // Until all is read, equals keep their turns, or the first would replay its sections a few at a time.
            let has_read_all = self.has_read_all();
            let place = |&it: &ShardId| (Reverse(urgency(it)), has_read_all.then_some(it));
            self.turns.make_contiguous().sort_by_cached_key(place);
            self.sorted_at = Some(Instant::now());
        }
        let shard = self.turns.pop_front()?;
        let sources = std::mem::take(&mut self.shards.entry(shard).or_default().sources);
        self.room_bytes += sources.iter().map(Source::memory_bytes).sum::<i128>();
        if !self.has_read_all() {
            return Some(Task::Replay(shard, sources));
        }
        self.shards.remove(&shard);
        Some(Task::Finish(shard, sources))
    }

    pub fn on_read(&mut self, place: usize, sorted: Sorted) {
        self.spare_readers += 1;
        self.room_bytes += i128::from(self.segments[place].bytes);
        self.room_bytes -= sorted.iter().map(|it| it.1.capacity() as i128).sum::<i128>();
        self.begun[place - self.queued] = Some(sorted);
        self.queue_by_shard();
    }

    pub fn on_replayed(&mut self, shard: ShardId) {
        self.shards.entry(shard).or_default().has_turn = false;
        if self.has_read_all() || !self.shards[&shard].sources.is_empty() {
            self.push(shard, None);
        }
    }

    fn has_read_all(&self) -> bool {
        self.queued == self.segments.len()
    }

    /// As far as the first segment that is still being read.
    fn queue_by_shard(&mut self) {
        while let Some(sorted) = self.begun.pop_front_if(|it| it.is_some()).flatten() {
            let segment = &self.segments[self.queued];
            self.queued += 1;
            let sorted = sorted.into_iter().map(|(shard, it)| (shard, Source::Sections(it)));
            let own = segment.only_shard().map(|shard| (shard, Source::Own(segment)));
            sorted.chain(own).for_each(|(shard, source)| self.push(shard, Some(source)));
        }
        if self.has_read_all() {
            self.sorted_at = None;
            Vec::from_iter(self.shards.keys().copied()).iter().for_each(|&it| self.push(it, None));
        }
    }

    /// Sees that the shard has a turn.
    fn push(&mut self, shard: ShardId, source: Option<Source<'a>>) {
        let Shard { sources, has_turn } = self.shards.entry(shard).or_default();
        sources.extend(source);
        if !std::mem::replace(has_turn, true) {
            self.turns.push_back(shard);
        }
    }
}

impl Source<'_> {
    fn memory_bytes(&self) -> i128 {
        if let Source::Sections(bytes) = self { bytes.capacity() as i128 } else { 0 }
    }
}

/// The host's files may claim any length.
pub(crate) fn total_bytes<'a>(segments: impl IntoIterator<Item = &'a Closed>) -> u64 {
    segments.into_iter().fold(0, |sum, it| it.bytes.saturating_add(sum))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::{Checkpoint, Header};

    fn segment(only_shard: Option<ShardId>) -> Closed {
        let checkpoint = Checkpoint::new(only_shard, Vec::new(), Vec::new());
        Closed::new("".into(), Header::new([1; 32], &[0; 32], 0, Some(checkpoint.into())), 0)
    }

    /// Sections are shown by their first byte, and a shard's own segment as 0.
    fn next(queue: &mut LoadQueue, urgent: ShardId) -> String {
        let show = |it: &Source| if let Source::Sections(bytes) = it { bytes[0] } else { 0 };
        let show = |sources: Vec<Source>| Vec::from_iter(sources.iter().map(show));
        match queue.next(|shard| (shard == urgent).into()) {
            Some(Task::Read(place)) => format!("read {place}"),
            Some(Task::Replay(shard, sources)) => format!("replay {shard} {:?}", show(sources)),
            Some(Task::Finish(shard, sources)) => format!("finish {shard} {:?}", show(sources)),
            None => if queue.is_empty() { "end" } else { "wait" }.into(),
        }
    }

    #[track_caller]
    fn expect(queue: &mut LoadQueue, tasks: &[&str]) {
        assert_eq!(Vec::from_iter(tasks.iter().map(|_| next(queue, ShardId::MAX))), tasks);
    }

    #[test]
    fn a_shard_is_replayed_in_order_by_one_thread_and_ends_only_once_all_is_read() {
        let segments = [None, Some(7), None, None, None].map(segment);
        let queue = &mut LoadQueue::new(&segments, 2);
        expect(queue, &["read 0", "read 2", "wait"]);
        queue.on_read(2, vec![(7, vec![2]), (8, vec![2])]);
        expect(queue, &["read 3", "wait"]);
        queue.on_read(0, vec![(7, vec![1])]);
        expect(queue, &["read 4", "replay 7 [1, 0, 2]", "replay 8 [2]", "wait"]);
        queue.on_read(3, vec![(7, vec![3])]);
        queue.on_replayed(8);
        expect(queue, &["wait"]);
        queue.on_read(4, Sorted::new());
        expect(queue, &["finish 8 []", "wait"]);
        queue.on_replayed(7);
        expect(queue, &["finish 7 [3]", "end"]);
    }

    #[test]
    fn reading_waits_while_the_sections_fill_their_room() {
        let segments = [None, None].map(segment);
        let queue = &mut LoadQueue::new(&segments, 1);
        expect(queue, &["read 0"]);
        queue.on_read(0, vec![(7, vec![0; SMALLEST_ROOM_BYTES as usize])]);
        expect(queue, &["replay 7 [0]", "read 1"]);
    }

    #[test]
    fn an_urgent_shard_is_replayed_first_while_the_log_is_still_read() {
        let segments = [Some(2), Some(1), Some(3), None].map(segment);
        let queue = &mut LoadQueue::new(&segments, 1);
        let tasks = ["read 3", "replay 3 [0]", "replay 2 [0]", "replay 1 [0]"];
        assert_eq!([3; 4].map(|it| next(queue, it)), tasks);
    }

    #[test]
    fn a_shard_that_becomes_urgent_during_a_load_goes_next() {
        let segments = [2, 1, 3, 0].map(Some).map(segment);
        let queue = &mut LoadQueue::new(&segments, 1);
        assert_eq!([3, 3].map(|it| next(queue, it)), ["finish 3 [0]", "finish 0 [0]"]);
        std::thread::sleep(SORTING_INTERVAL);
        assert_eq!([2, 2, 2].map(|it| next(queue, it)), ["finish 2 [0]", "finish 1 [0]", "end"]);
    }
}
