//! Keeps many operations under way, each key's in order, and repeats those that meet a passing fault.

use std::collections::{HashMap, HashSet, VecDeque};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use pawl_client::Blocking;
use pawl_core::{DEADLINE, Key, Operation, Outcome, ShardId};
use pawl_resp::Refusal;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::target::check;

/// Long enough to sit out any fault that heals by itself.
pub const PATIENCE: Duration = Duration::from_micros(3 * pawl_core::HEALING);
pub const RETRY_PAUSE: Duration = Duration::from_micros(pawl_core::INTERVAL);
/// The most that one attempt or wait counts for. If it seems longer, this process was suspended.
pub const LONGEST_ATTEMPT: Duration = Duration::from_micros(DEADLINE).saturating_add(RETRY_PAUSE);
/// Enough to keep a cluster busy, and fewer than one node takes from one connection.
pub const REGISTERS_AT_ONCE: usize = 2_048;
const FIRST_SIZE: f64 = 8.0;

/// A plain write that is in doubt is not repeated. A client may have read it and changed the register since, and the
/// repeat would undo that change.
///
/// Repeats have room of their own, so that operations which keep failing hold up no others. One that has
/// used up its [`PATIENCE`] ends with its refusal. So do all of a shard, once it or the whole cluster has
/// answered nothing for that long. New ones are then tried only now and then, so that other shards get their turn.
pub struct Window<'a, T, F> {
    client: &'a Blocking,
    size: Size,
    /// The operations that are to be repeated.
    waiting: VecDeque<Job<T>>,
    running: JoinSet<Attempt<T>>,
    /// How many of those are repeats.
    repeats: usize,
    /// The keys of `waiting` and `running`.
    busy: HashSet<Key>,
    /// Its clock: for how long it has waited in all. A wait for its own caller does not count.
    waited: Duration,
    answered_at: Duration,
    /// The shards that have refused something since their last answer.
    ailing: HashMap<ShardId, Ailment>,
    /// When its caller was last given back control, and for how long that has lately had nothing for it.
    returned_at: Instant,
    spare: Duration,
    on_end: F,
}

/// A job, its result, and how long that took.
type Attempt<T> = (Job<T>, Result<Outcome, Refusal>, Duration);

struct Ailment {
    /// By the window's clock.
    since: Duration,
    /// How it refused a new operation after patience with it had run out, and when it was last tried.
    verdict: Option<(Refusal, Instant)>,
}

struct Job<T> {
    shard: ShardId,
    operation: Operation,
    note: T,
    /// Why its last attempt failed, and how long all that failed have taken.
    failed: Option<(Refusal, Duration)>,
    /// The `UNCERTAIN` of some attempt. That a later one was refused does not show that nothing was written.
    doubt: Option<Refusal>,
}

/// How many operations may be under way. More than a link can carry by the deadline would all time out,
/// and be sent again behind themselves. So this seeks the size at which they take half the time that
/// they can spare. While they are quick, it doubles with each round trip.
struct Size {
    now: f64,
    most: usize,
    quickest: Duration,
    deadline: Duration,
}

impl<'a, T: Send + 'static, F: FnMut(T, Result<Outcome, Refusal>) -> Result<()>> Window<'a, T, F> {
    /// `on_end` is given the note that was pushed with each operation, and its last result.
    pub fn new(client: &'a Blocking, most: usize, on_end: F) -> Self {
        let (waiting, running, repeats, busy, waited, answered_at, ailing) = Default::default();
        let size = Size::new(most, client.deadline());
        Window {
            client,
            size,
            waiting,
            running,
            repeats,
            busy,
            waited,
            answered_at,
            ailing,
            returned_at: Instant::now(),
            spare: Duration::ZERO,
            on_end,
        }
    }

    pub fn push(&mut self, shard: ShardId, operation: Operation, note: T) -> Result<()> {
        self.spare = (self.spare + self.returned_at.elapsed()).min(LONGEST_ATTEMPT);
        let pushed = self.take_on(shard, operation, note).inspect_err(|_| self.stop());
        self.returned_at = Instant::now();
        pushed
    }

    fn take_on(&mut self, shard: ShardId, operation: Operation, note: T) -> Result<()> {
        // A try of a shard with a verdict may have been answered since it was last waited for.
        while let Some(ended) = self.running.try_join_next() {
            self.on_attempt(ended?)?;
        }
        while (self.running.len() - self.repeats >= self.size.now as usize
            && self.verdict(shard).is_none())
            || self.running.len() + self.waiting.len() >= self.size.most
            || operation.key().is_some_and(|key| self.busy.contains(key))
        {
            self.await_one()?;
        }
        let is_hopeless = self.is_stuck()
            && (0..self.client.shard_count()).all(|it| self.verdict(it as ShardId).is_some());
        ensure!(!is_hopeless, "the cluster has served nothing for {PATIENCE:?}");
        self.busy.extend(operation.key().cloned());
        let failed = match self.ailing.get_mut(&shard).and_then(|it| it.verdict.as_mut()) {
            Some((refusal, tried_at)) if tried_at.elapsed() < LONGEST_ATTEMPT => {
                let refusal = refusal.clone();
                let job = Job { shard, operation, note, failed: None, doubt: None };
                return self.end(job, Err(refusal));
            }
            // It runs as a last repeat, so that it takes no room from other shards.
            Some((refusal, tried_at)) => {
                *tried_at = Instant::now();
                self.repeats += 1;
                Some((refusal.clone(), PATIENCE))
            }
            None => None,
        };
        let tried = failed.as_ref().and(operation.key().cloned());
        self.begin(Job { shard, operation, note, failed, doubt: None });
        // After a lull, a whole batch may be right behind this one. So it is worth the time that there is to spare.
        while tried.as_ref().is_some_and(|key| self.busy.contains(key)) && !self.spare.is_zero() {
            let (began, next) = (Instant::now(), self.running.join_next());
            let ended = self.client.wait(async { timeout(self.spare, next).await });
            self.spare = self.spare.saturating_sub(began.elapsed());
            let Ok(Some(ended)) = ended else { break };
            self.on_attempt(ended?)?;
        }
        Ok(())
    }

    fn verdict(&self, shard: ShardId) -> Option<&(Refusal, Instant)> {
        self.ailing.get(&shard)?.verdict.as_ref()
    }

    pub fn finish(mut self) -> Result<()> {
        while !self.running.is_empty() {
            self.await_one().inspect_err(|_| self.stop())?;
        }
        Ok(())
    }

    /// After an error nothing is repeated. But a write that is under way takes effect all the same, so it is
    /// awaited and reported.
    fn stop(&mut self) {
        let refused = |mut job: Job<T>| job.failed.take().map(|(refusal, _)| (job, Err(refusal)));
        let mut ended = Vec::from_iter(self.waiting.drain(..).filter_map(refused));
        let attempts = self.client.wait(std::mem::take(&mut self.running).join_all());
        ended.extend(attempts.into_iter().map(|(job, result, _)| (job, result)));
        for (job, result) in ended.into_iter().filter(|(job, _)| job.operation.is_write()) {
            // The first error is the one that the caller gets.
            self.end(job, result).ok();
        }
    }

    fn begin(&mut self, mut job: Job<T>) {
        let (began, pending) =
            (Instant::now(), self.client.begin(job.shard, job.operation.clone()));
        let attempt = async move {
            let (result, took) = (check(pending.await, job.shard), began.elapsed());
            if let Err(doubt @ Refusal::Uncertain(_)) = &result {
                job.doubt = Some(doubt.clone());
            }
            if result.as_ref().is_err_and(is_passing) {
                sleep(RETRY_PAUSE.saturating_sub(took)).await;
            }
            (job, result, took)
        };
        self.client.wait(async { self.running.spawn(attempt) });
    }

    fn await_one(&mut self) -> Result<()> {
        let (began, ended) = (Instant::now(), self.client.wait(self.running.join_next()));
        self.waited += began.elapsed().min(LONGEST_ATTEMPT);
        self.on_attempt(ended.expect("it is called only while something runs")?)
    }

    fn on_attempt(&mut self, (mut job, result, took): Attempt<T>) -> Result<()> {
        self.repeats -= usize::from(job.failed.is_some());
        match result {
            Err(refusal) if is_passing(&refusal) => {
                let spent = job.failed.map(|(_, spent)| spent);
                if spent.is_none() {
                    self.size.on_failure();
                }
                let is_verdict = spent.is_none() && self.has_given_up(job.shard);
                let ailment = Ailment { since: self.waited, verdict: None };
                let ailment = self.ailing.entry(job.shard).or_insert(ailment);
                if is_verdict {
                    // It is given to operations that are never sent, and so are in no doubt.
                    let verdict = match &refusal {
                        Refusal::Uncertain(_) => Refusal::NoQuorum(job.shard),
                        other => other.clone(),
                    };
                    ailment.verdict = Some((verdict, Instant::now()));
                }
                let took = took.clamp(RETRY_PAUSE, LONGEST_ATTEMPT);
                job.failed = Some((refusal, spent.unwrap_or_default() + took));
                self.waiting.push_back(job);
            }
            answer => {
                self.answered_at = self.waited;
                self.ailing.remove(&job.shard);
                self.size.on_answer(took);
                self.end(job, answer)?;
            }
        }
        while self.repeats < self.size.now as usize
            && let Some(job) = self.waiting.pop_front()
        {
            match job.failed.clone() {
                Some((refusal, spent))
                    if spent >= PATIENCE || self.has_given_up(job.shard) || !job.may_repeat() =>
                {
                    self.end(job, Err(refusal))?
                }
                _ => {
                    self.repeats += 1;
                    self.begin(job);
                }
            }
        }
        Ok(())
    }

    fn is_stuck(&self) -> bool {
        self.waited - self.answered_at >= PATIENCE
    }

    fn has_given_up(&self, shard: ShardId) -> bool {
        self.is_stuck()
            || self.ailing.get(&shard).is_some_and(|it| self.waited - it.since >= PATIENCE)
    }

    fn end(&mut self, job: Job<T>, result: Result<Outcome, Refusal>) -> Result<()> {
        if let Some(key) = job.operation.key() {
            self.busy.remove(key);
        }
        let result = result.map_err(|refusal| match refusal {
            // The register has moved on, whatever became of the earlier attempt.
            Refusal::Stale(_) => refusal,
            _ => job.doubt.unwrap_or(refusal),
        });
        (self.on_end)(job.note, result)
    }
}

impl<T> Job<T> {
    fn may_repeat(&self) -> bool {
        self.doubt.is_none() || !matches!(&self.operation, Operation::Write(it) if it.version == 0)
    }
}

impl Size {
    fn new(most: usize, deadline: Duration) -> Size {
        Size { now: FIRST_SIZE, most, quickest: deadline, deadline }
    }

    fn on_answer(&mut self, took: Duration) {
        self.quickest = self.quickest.min(took);
        let target = (self.quickest + self.deadline) / 2;
        self.add(1.0 - took.div_duration_f64(target));
    }

    fn on_failure(&mut self) {
        self.add(-1.0);
    }

    fn add(&mut self, change: f64) {
        self.now = (self.now + change.max(-1.0)).clamp(1.0, self.most as f64);
    }
}

/// A shard seems to be halted for a moment while a register is reset.
fn is_passing(refusal: &Refusal) -> bool {
    use Refusal::{Halted, NoQuorum, Overloaded, Uncertain, Withdrawn};
    matches!(refusal, NoQuorum(_) | Halted(_) | Overloaded | Withdrawn | Uncertain(_))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_fills_a_narrow_or_distant_link_and_nothing_times_out() {
        for (each_ms, round_trip_ms) in [(0.01, 1.0), (2.0, 1.0), (100.0, 1.0), (2.0, 1_000.0)] {
            let mut size = Size::new(REGISTERS_AT_ONCE, Duration::from_micros(DEADLINE));
            for _ in 0..100 {
                let count = size.now as usize;
                let took = f64::max(round_trip_ms, each_ms * count as f64) / 1_000.0;
                assert!(Duration::from_secs_f64(took) < size.deadline);
                (0..count).for_each(|_| size.on_answer(Duration::from_secs_f64(took)));
            }
            assert!(size.now * each_ms >= round_trip_ms);
        }
    }
}
