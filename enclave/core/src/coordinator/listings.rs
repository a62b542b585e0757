//! Lets only a few listings of a shard run at once.
//!
//! A listing costs as much as its bucket holds, and one call asks for dozens. Run together, those of a
//! large shard would all miss the deadline, and would hold up every other request meanwhile.
//!
//! One bucket may be too much for the deadline too. So the first of a scan goes on for as long as pages
//! come, and every call gets somewhere. The rest wait for it, or on a narrow link their pages would make its own late.

use std::collections::{BTreeMap, VecDeque};

use super::{MAX_OPERATIONS, Ticket};
use crate::flow::timing::{BRIEF_WAIT, DEADLINE, INTERVAL};
use crate::{Failure, Micros, ShardId};

const AT_ONCE: usize = 8;
/// One that begins at the last moment still has time to end.
const LONGEST_WAIT: Micros = DEADLINE - BRIEF_WAIT;

#[derive(Clone, Default)]
pub(super) struct Listings {
    shards: BTreeMap<ShardId, Queue>,
    waiting: usize,
}

#[derive(Clone, Default)]
struct Queue {
    /// With when each came, if it is the first of its scan.
    under_way: Vec<(Ticket, Option<Micros>)>,
    /// They take turns, so that each gets its first buckets, however many are ahead of it.
    scans: VecDeque<Scan>,
    /// When the last listing came, and its bucket.
    last: Option<(Micros, u16)>,
    answered_at: Option<Micros>,
    /// When the scans that were late were last brought to the front.
    sorted_at: Micros,
}

/// Listings of consecutive buckets that came together. It is never empty.
#[derive(Clone)]
struct Scan {
    came_at: Micros,
    /// The first of these is the first that came.
    is_whole: bool,
    listings: VecDeque<(Ticket, u16)>,
}

/// What is to become of a listing that has waited.
pub(super) enum Turn {
    Begin { bucket: u16, came_at: Micros, is_first: bool },
    Refuse(Failure),
}

impl Listings {
    /// False if too many wait already.
    pub fn push(&mut self, shard: ShardId, ticket: Ticket, bucket: u16, now: Micros) -> bool {
        if self.waiting >= MAX_OPERATIONS {
            return false;
        }
        self.waiting += 1;
        let Queue { scans, last, .. } = self.shards.entry(shard).or_default();
        let is_first = last.replace((now, bucket)) != Some((now, bucket.wrapping_sub(1)));
        let follows = |&(_, last): &(Ticket, u16)| last.checked_add(1) == Some(bucket);
        match scans.back_mut() {
            Some(scan) if scan.came_at == now && scan.listings.back().is_some_and(follows) => {
                scan.listings.push_back((ticket, bucket))
            }
            _ => scans.push_back(Scan {
                came_at: now,
                is_whole: is_first,
                listings: [(ticket, bucket)].into(),
            }),
        }
        true
    }

    /// One that begins is under way until [`Listings::on_ended`].
    pub fn next(&mut self, shard: ShardId, now: Micros) -> Option<(Ticket, Turn)> {
        let queue = self.shards.get_mut(&shard)?;
        let is_late = |scan: &Scan| now.abs_diff(scan.came_at) >= LONGEST_WAIT;
        if now.abs_diff(queue.sorted_at) >= INTERVAL {
            queue.sorted_at = now;
            queue.scans.make_contiguous().sort_by_key(|scan| !is_late(scan));
        }
        let awaits_its_first = |scan: &Scan| {
            !scan.is_whole && queue.under_way.iter().any(|it| it.1 == Some(scan.came_at))
        };
        let place = queue.scans.iter().position(|it| is_late(it) || !awaits_its_first(it))?;
        (queue.under_way.len() < AT_ONCE || is_late(&queue.scans[place])).then_some(())?;
        let mut scan = queue.scans.remove(place)?;
        let (ticket, bucket) = scan.listings.pop_front().expect("a scan is never empty");
        self.waiting -= 1;
        let turn = if !is_late(&scan) {
            let is_first = std::mem::take(&mut scan.is_whole);
            queue.under_way.push((ticket, is_first.then_some(scan.came_at)));
            Turn::Begin { bucket, came_at: scan.came_at, is_first }
        } else if queue.answered_at.is_some_and(|at| now.abs_diff(at) < BRIEF_WAIT) {
            Turn::Refuse(Failure::Overloaded)
        } else {
            // A shard that has stopped answering must not pass for a busy one.
            Turn::Refuse(Failure::NoQuorum)
        };
        match turn {
            _ if scan.listings.is_empty() => {}
            Turn::Begin { .. } => queue.scans.push_back(scan),
            Turn::Refuse(_) => queue.scans.push_front(scan),
        }
        Some((ticket, turn))
    }

    pub fn on_answered(&mut self, shard: ShardId, now: Micros) {
        self.shards.entry(shard).and_modify(|queue| queue.answered_at = Some(now));
    }

    pub fn on_ended(&mut self, shard: ShardId, ticket: Ticket) {
        let queue = self.shards.get_mut(&shard).expect("a listing of it is under way");
        let place = queue.under_way.iter().position(|it| it.0 == ticket);
        queue.under_way.swap_remove(place.expect("it is under way"));
        if queue.under_way.is_empty() && queue.scans.is_empty() {
            self.shards.remove(&shard);
        }
    }

    /// Chooses by shard, and by when they came.
    pub fn take_waiting(&mut self, is_chosen: impl Fn(ShardId, Micros) -> bool) -> Vec<Ticket> {
        let mut tickets = Vec::new();
        for (&shard, queue) in &mut self.shards {
            queue.scans.retain(|scan| {
                let is_taken = is_chosen(shard, scan.came_at);
                if is_taken {
                    tickets.extend(scan.listings.iter().map(|&(ticket, _)| ticket));
                }
                !is_taken
            });
        }
        self.waiting -= tickets.len();
        tickets
    }
}
