//! How many requests of one shard may be under way, and the queue of those that must wait.
//!
//! Given more than they can do, nodes would fall behind until every request ran out of time half done,
//! and all their work would be wasted. So a shard may have only as many under way as it has lately
//! ended in one period. By Little's law that keeps a request's time near the period. One that waits here
//! has cost nothing and stored nothing, and is like one that came later.

use std::collections::VecDeque;

use hashbrown::HashMap;

use super::{BRIEF_WAIT, DEADLINE, Micros};
use crate::ShardId;

/// With fewer under way in all shards, nothing is held back. So few are not the cause of an overload,
/// and may be slow only because a disk is, or because a notary is far away.
const FEW: usize = 512;
/// On top of the recent count, so that a quiet shard can begin, and then double its pace each round.
const SPARE: usize = 4;
const LONGEST_QUEUE: Micros = DEADLINE - BRIEF_WAIT;

#[derive(Clone)]
pub struct Admission<T> {
    period: Micros,
    under_way: usize,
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
        Admission { period, under_way: 0, queues: HashMap::new() }
    }

    /// Gives the time at which [`Admission::expire`] will give it back, unless it has been admitted.
    pub fn push(&mut self, shard: ShardId, request: T, now: Micros) -> Micros {
        self.queue(shard, now).waiting.push_back((request, now));
        now.saturating_add(LONGEST_QUEUE)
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
        let waiting = &mut self.queues.get_mut(&shard)?.waiting;
        if now.abs_diff(oldest) >= 2 * BRIEF_WAIT {
            waiting.pop_back()
        } else {
            waiting.pop_front()
        }
    }

    /// Gives a request that has waited too long.
    pub fn expire(&mut self, shard: ShardId, now: Micros) -> Option<T> {
        let waiting = &mut self.queues.get_mut(&shard)?.waiting;
        Some(waiting.pop_front_if(|(_, came_at)| now.abs_diff(*came_at) >= LONGEST_QUEUE)?.0)
    }

    pub fn take_waiting(&mut self, shard: ShardId, is_chosen: impl Fn(&T) -> bool) -> Vec<T> {
        let Some(Queue { waiting, .. }) = self.queues.get_mut(&shard) else { return Vec::new() };
        let chosen: VecDeque<_>;
        (chosen, *waiting) = waiting.drain(..).partition(|(request, _)| is_chosen(request));
        chosen.into_iter().map(|(request, _)| request).collect()
    }

    pub fn on_ended(&mut self, shard: ShardId) {
        let queue = self.queues.get_mut(&shard).expect("a request is under way");
        self.under_way -= 1;
        queue.under_way -= 1;
        queue.ended += 1;
    }

    fn take_room(&mut self, shard: ShardId, now: Micros) -> bool {
        let (period, is_few) = (self.period, self.under_way < FEW);
        let queue = self.queue(shard, now);
        let elapsed = now.abs_diff(queue.period_began);
        if elapsed >= period {
            let ended = std::mem::take(&mut queue.ended) as u64 * period / elapsed;
            (queue.period_began, queue.pace) = (now, ended as usize);
        }
        let has_room = is_few || queue.under_way < SPARE + queue.ended.max(queue.pace);
        queue.under_way += usize::from(has_room);
        self.under_way += usize::from(has_room);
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
