//! Keeps many operations under way, each key's in order, and repeats those that meet a passing fault.

use std::collections::{HashSet, VecDeque};
use std::time::{Duration, Instant};

use anyhow::Result;
use pawl_client::Blocking;
use pawl_core::{DEADLINE, Key, Operation, Outcome, ShardId};
use pawl_resp::Refusal;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::target::check;

/// Long enough to sit out any fault that heals by itself.
pub const PATIENCE: Duration = Duration::from_secs(30);
pub const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// Enough to keep a cluster busy, and fewer than one node takes from one connection.
pub const REGISTERS_AT_ONCE: usize = 2_048;
const FIRST_SIZE: f64 = 8.0;

/// Its operations must bear being sent twice. A write does, since the library ranks each above the last.
///
/// An operation that has used up its [`PATIENCE`] ends with its refusal, and holds up no other. The
/// window itself gives up only when nothing at all has been answered for that long.
pub struct Window<'a, F> {
    client: &'a Blocking,
    size: Size,
    waiting: VecDeque<Job>,
    /// Each gives its result, and how long that took.
    running: JoinSet<(Job, Result<Outcome, Refusal>, Duration)>,
    /// The keys of `waiting` and `running`.
    busy: HashSet<Key>,
    failing_since: Option<Instant>,
    on_end: F,
}

struct Job {
    shard: ShardId,
    operation: Operation,
    /// On attempts that failed.
    spent: Duration,
}

/// How many operations may be under way. More than a link can carry by the deadline would all time out,
/// and be sent again behind themselves. So this seeks the size at which they take half the time that
/// they can spare. While they are quick, it doubles with each round trip.
struct Size {
    now: f64,
    most: usize,
    quickest: Duration,
}

impl<'a, F: FnMut(Option<&Key>, Result<Outcome, Refusal>) -> Result<()>> Window<'a, F> {
    /// `on_end` is given each operation's key, if it has one, and its last result.
    pub fn new(client: &'a Blocking, most: usize, on_end: F) -> Self {
        let (waiting, running, busy, failing_since) = Default::default();
        Window { client, size: Size::new(most), waiting, running, busy, failing_since, on_end }
    }

    /// Returns once the operation has begun.
    pub fn push(&mut self, shard: ShardId, operation: Operation) -> Result<()> {
        while self.waiting.len() + self.running.len() >= self.size.most
            || operation.key().is_some_and(|key| self.busy.contains(key))
        {
            self.await_one()?;
        }
        self.busy.extend(operation.key().cloned());
        self.waiting.push_back(Job { shard, operation, spent: Duration::ZERO });
        self.begin_waiting();
        while self.waiting.iter().rev().any(|job| job.spent.is_zero()) {
            self.await_one()?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<()> {
        while !self.running.is_empty() {
            self.await_one()?;
        }
        Ok(())
    }

    fn begin_waiting(&mut self) {
        while self.running.len() < self.size.now as usize
            && let Some(mut job) = self.waiting.pop_front()
        {
            let (began, pending) =
                (Instant::now(), self.client.begin(job.shard, job.operation.clone()));
            let attempt = async move {
                let (result, took) = (check(pending.await, job.shard), began.elapsed());
                if result.as_ref().is_err_and(is_passing) {
                    sleep(RETRY_PAUSE.saturating_sub(took)).await;
                    job.spent += took.max(RETRY_PAUSE);
                }
                (job, result, took)
            };
            self.client.wait(async { self.running.spawn(attempt) });
        }
    }

    fn await_one(&mut self) -> Result<()> {
        let ended = self.client.wait(self.running.join_next());
        let (job, result, took) = ended.expect("it is called only while something runs")?;
        let handled = self.on_attempt(job, result, took);
        // After an error, nothing more is reported or repeated.
        if handled.is_err() {
            (self.waiting, self.running) = Default::default();
        }
        self.begin_waiting();
        handled
    }

    fn on_attempt(
        &mut self,
        job: Job,
        result: Result<Outcome, Refusal>,
        took: Duration,
    ) -> Result<()> {
        let result = match result {
            Err(refusal) if is_passing(&refusal) => {
                self.size.on_failure();
                let failing_since = *self.failing_since.get_or_insert_with(Instant::now);
                if job.spent < PATIENCE && failing_since.elapsed() < PATIENCE {
                    self.waiting.push_back(job);
                    return Ok(());
                } else if job.spent < PATIENCE {
                    return Err(refusal.into());
                }
                Err(refusal)
            }
            answer => {
                self.failing_since = None;
                self.size.on_answer(took);
                answer
            }
        };
        let key = job.operation.key().and_then(|key| self.busy.take(key));
        (self.on_end)(key.as_ref(), result)
    }
}

impl Size {
    const DEADLINE: Duration = Duration::from_micros(DEADLINE);

    fn new(most: usize) -> Size {
        Size { now: FIRST_SIZE, most, quickest: Size::DEADLINE }
    }

    fn on_answer(&mut self, took: Duration) {
        self.quickest = self.quickest.min(took);
        let target = (self.quickest + Size::DEADLINE) / 2;
        self.add(1.0 - took.div_duration_f64(target));
    }

    fn on_failure(&mut self) {
        self.add(-1.0);
    }

    fn add(&mut self, change: f64) {
        self.now = (self.now + change.max(-1.0)).clamp(1.0, self.most as f64);
    }
}

fn is_passing(refusal: &Refusal) -> bool {
    use Refusal::{NoQuorum, Overloaded, Uncertain, Withdrawn};
    matches!(refusal, NoQuorum(_) | Overloaded | Withdrawn | Uncertain(_))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_fills_a_narrow_or_distant_link_and_nothing_times_out() {
        for (each_ms, round_trip_ms) in [(0.01, 1.0), (2.0, 1.0), (100.0, 1.0), (2.0, 1_000.0)] {
            let mut size = Size::new(REGISTERS_AT_ONCE);
            for _ in 0..100 {
                let count = size.now as usize;
                let took = f64::max(round_trip_ms, each_ms * count as f64) / 1_000.0;
                assert!(Duration::from_secs_f64(took) < Size::DEADLINE);
                (0..count).for_each(|_| size.on_answer(Duration::from_secs_f64(took)));
            }
            assert!(size.now * each_ms >= round_trip_ms);
        }
    }
}
