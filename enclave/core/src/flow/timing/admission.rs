//! How many requests of one shard may be under way, and the queue of those that must wait.
//!
//! Given more than they can do, nodes would fall behind until every request ran out of time half done,
//! and all their work would be wasted. So a shard may have only as many under way as it has lately
//! ended in one period. By Little's law that keeps a request's time near the period. One that waits here
//! has cost nothing and stored nothing, and is like one that came later.

use std::collections::VecDeque;

use hashbrown::HashMap;

use super::{BRIEF_WAIT, DEADLINE, GRANULE, INTERVAL, MEMORY, Micros, StoreTimes};
use crate::ShardId;

/// With fewer under way in all shards, nothing is held back. So few are not the cause of an overload,
/// and may be slow only because a disk is, or because a notary is far away.
const FEW: usize = 512;
/// So many of a coordinator's writes in one interval are a burst, and so many that wait are a backlog. Each goes to
/// every member, and a narrow link must carry them in time before any has shown how slow it is.
pub const FEW_WRITES: usize = 32;
/// On top of the recent count, so that a quiet shard can begin, and then double its pace each round.
const SPARE: usize = 4;
const LONGEST_QUEUE: Micros = DEADLINE - BRIEF_WAIT;

#[derive(Clone)]
pub struct Admission<T> {
    period: Micros,
    /// In a burst or a backlog, this takes the place of [`FEW`].
    burst: usize,
    spare: usize,
    longest_queue: Micros,
    /// Requests are running out of time, so half as many may be under way.
    is_slow: bool,
    under_way: usize,
    /// Those under way that have [met no queue](Admission::on_prompt).
    prompt: usize,
    waiting: usize,
    backlog_at: Option<Micros>,
    held_up_at: Option<Micros>,
    /// When the interval began, and how many have been admitted in it.
    admitted: (Micros, usize),
    /// Of the shards that have lately had requests.
    queues: HashMap<ShardId, Queue<T>>,
}

#[derive(Clone)]
struct Queue<T> {
    under_way: usize,
    period_began: Micros,
    ended: usize,
    /// As of the last whole period.
    pace: usize,
    /// Oldest first, each with when it came.
    waiting: VecDeque<(T, Micros)>,
}

impl<T> Admission<T> {
    pub fn new(period: Micros) -> Admission<T> {
        Admission {
            period,
            burst: FEW,
            spare: SPARE,
            longest_queue: LONGEST_QUEUE,
            is_slow: false,
            under_way: 0,
            prompt: 0,
            waiting: 0,
            backlog_at: None,
            held_up_at: None,
            admitted: (0, 0),
            queues: HashMap::new(),
        }
    }

    /// For a coordinator. The same pace takes more under way between distant sites, whose deadline is longer.
    pub(crate) fn of_writes(deadline: Micros) -> Admission<T> {
        let for_distance = (deadline.saturating_sub(DEADLINE) / GRANULE) as usize;
        Admission {
            burst: FEW.min(FEW_WRITES + for_distance),
            spare: 1,
            ..Admission::new(BRIEF_WAIT)
        }
    }

    /// The age at which a write is too old to begin its store.
    pub(crate) fn last_start(&self, store_times: &StoreTimes, now: Micros) -> Micros {
        if self.has_a_backlog(now) {
            store_times.last_start_in_a_backlog(now)
        } else {
            store_times.last_start(now)
        }
    }

    /// Keeps no write waiting until it is too late for its store.
    pub(crate) fn heed(&mut self, store_times: &StoreTimes, now: Micros) {
        self.longest_queue = self.last_start(store_times, now).min(LONGEST_QUEUE);
        self.is_slow = self.has_a_backlog(now) && store_times.is_slow(now);
    }

    /// Gives the time at which [`Admission::expire`] will give it back, unless it has been admitted.
    pub fn push(&mut self, shard: ShardId, request: T, now: Micros) -> Micros {
        self.queue(shard, now).waiting.push_back((request, now));
        self.waiting += 1;
        if self.waiting > self.burst {
            self.backlog_at = Some(now);
        }
        now.saturating_add(self.longest_queue)
    }

    /// Counts a new request as under way, if nothing waits ahead of it and there is room.
    pub fn admit_at_once(&mut self, shard: ShardId, now: Micros) -> bool {
        self.queue(shard, now).waiting.is_empty() && self.take_room(shard, now)
    }

    /// Gives a request that is to begin now, and when it came. Behind one that has used up much of its
    /// time, the newest go first, since they still have the time to finish.
    pub fn admit(&mut self, shard: ShardId, now: Micros) -> Option<(T, Micros)> {
        let waiting = &mut self.queues.get_mut(&shard)?.waiting;
        let Some(&(_, oldest)) = waiting.front() else {
            waiting.shrink_to(SPARE);
            return None;
        };
        self.take_room(shard, now).then_some(())?;
        self.waiting -= 1;
        let waiting = &mut self.queues.get_mut(&shard)?.waiting;
        if now.abs_diff(oldest) >= self.longest_queue * 2 * BRIEF_WAIT / LONGEST_QUEUE {
            waiting.pop_back()
        } else {
            waiting.pop_front()
        }
    }

    /// Gives a request that has waited too long.
    pub fn expire(&mut self, shard: ShardId, now: Micros) -> Option<T> {
        let waiting = &mut self.queues.get_mut(&shard)?.waiting;
        let (request, _) = waiting.pop_front_if(|it| now.abs_diff(it.1) >= self.longest_queue)?;
        self.waiting -= 1;
        Some(request)
    }

    pub fn take_waiting(&mut self, shard: ShardId, is_chosen: impl Fn(&T) -> bool) -> Vec<T> {
        let Some(Queue { waiting, .. }) = self.queues.get_mut(&shard) else { return Vec::new() };
        let chosen: VecDeque<_>;
        (chosen, *waiting) = waiting.drain(..).partition(|(request, _)| is_chosen(request));
        self.waiting -= chosen.len();
        chosen.into_iter().map(|(request, _)| request).collect()
    }

    /// A write's query has come back at once, though it left behind the stores of those before it. So the links have room
    /// for another, however long the disks take.
    pub(crate) fn on_prompt(&mut self) {
        self.prompt += 1;
    }

    /// The node itself has stood still, so a backlog may be waiting in its sockets. Between such pauses every query
    /// is prompt, and that shows nothing.
    pub(crate) fn on_held_up(&mut self, now: Micros) {
        (self.held_up_at, self.backlog_at) = (Some(now), Some(now));
    }

    /// Comes just before a prompt write's end.
    pub(crate) fn forget_prompt(&mut self) {
        self.prompt -= 1;
    }

    pub fn on_ended(&mut self, shard: ShardId) {
        self.make_way(shard).ended += 1;
    }

    /// A failure shows no pace that the shard can keep.
    pub(crate) fn on_failed(&mut self, shard: ShardId) {
        self.make_way(shard);
    }

    fn make_way(&mut self, shard: ShardId) -> &mut Queue<T> {
        let queue = self.queues.get_mut(&shard).expect("a request is under way");
        self.under_way -= 1;
        queue.under_way -= 1;
        queue
    }

    fn has_a_backlog(&self, now: Micros) -> bool {
        self.backlog_at.is_some_and(|at| now.abs_diff(at) < 2 * DEADLINE)
    }

    fn take_room(&mut self, shard: ShardId, now: Micros) -> bool {
        let Admission { period, spare, is_slow, .. } = *self;
        if now.abs_diff(self.admitted.0) >= INTERVAL {
            self.admitted = (now, 0);
        }
        let is_a_trickle = self.admitted.1 < self.burst && !self.has_a_backlog(now);
        let is_steady = self.held_up_at.is_none_or(|at| now.abs_diff(at) >= MEMORY);
        let queued = self.under_way - if is_steady { self.prompt } else { 0 };
        let is_few = self.under_way < FEW && (is_a_trickle || queued < self.burst);
        let queue = self.queue(shard, now);
        let elapsed = now.abs_diff(queue.period_began);
        if elapsed >= period {
            let ended = std::mem::take(&mut queue.ended) as u64 * period / elapsed;
            (queue.period_began, queue.pace) = (now, ended as usize);
        }
        let pace = queue.ended.max(queue.pace);
        let has_room = is_few || queue.under_way < spare + if is_slow { pace / 2 } else { pace };
        queue.under_way += usize::from(has_room);
        self.under_way += usize::from(has_room);
        self.admitted.1 += usize::from(has_room);
        has_room
    }

    /// Before the table grows, it drops the idle queues whose pace has faded to that of a new one.
    fn queue(&mut self, shard: ShardId, now: Micros) -> &mut Queue<T> {
        if self.queues.len() == self.queues.capacity() && !self.queues.contains_key(&shard) {
            self.queues.retain(|_, it| {
                let has_faded = now.abs_diff(it.period_began) / self.period > it.ended as u64;
                it.under_way > 0 || !it.waiting.is_empty() || !has_faded
            });
            self.queues.reserve(self.queues.len());
        }
        self.queues.entry(shard).or_insert_with(|| Queue {
            under_way: 0,
            period_began: 0,
            ended: 0,
            pace: 0,
            waiting: VecDeque::new(),
        })
    }
}
