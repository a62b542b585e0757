//! Keeps many operations under way, each key's in order, and repeats those that meet a passing fault.

use std::collections::{HashSet, VecDeque};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use pawl_client::{Blocking, Pending};
use pawl_core::{Key, Operation, Outcome, ShardId};
use pawl_resp::Refusal;

use super::target::check;

/// Long enough to sit out any fault that heals by itself.
pub const PATIENCE: Duration = Duration::from_secs(30);
pub const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// Enough to keep a cluster busy, and fewer than one node takes from one connection.
pub const REGISTERS_AT_ONCE: usize = 2_048;

/// Its operations must bear being sent twice.
pub struct Window<'a, F> {
    client: &'a Blocking,
    size: usize,
    running: VecDeque<Attempt>,
    /// The keys of `running`.
    busy: HashSet<Key>,
    on_end: F,
}

struct Attempt {
    shard: ShardId,
    operation: Operation,
    pending: Pending,
    began: Instant,
    failing_since: Option<Instant>,
}

impl<'a, F: FnMut(Option<&Key>, Result<Outcome, Refusal>) -> Result<()>> Window<'a, F> {
    /// `on_end` is given each operation's key, if it has one, and its last result.
    pub fn new(client: &'a Blocking, size: usize, on_end: F) -> Self {
        Window { client, size, running: VecDeque::new(), busy: HashSet::new(), on_end }
    }

    pub fn push(&mut self, shard: ShardId, operation: Operation) -> Result<()> {
        let key = key_of(&operation);
        while self.running.len() >= self.size || key.is_some_and(|key| self.busy.contains(key)) {
            self.await_oldest()?;
        }
        self.busy.extend(key.cloned());
        self.begin(shard, operation, None);
        Ok(())
    }

    pub fn finish(mut self) -> Result<()> {
        while !self.running.is_empty() {
            self.await_oldest()?;
        }
        Ok(())
    }

    fn begin(&mut self, shard: ShardId, operation: Operation, failing_since: Option<Instant>) {
        let (pending, began) = (self.client.begin(shard, operation.clone()), Instant::now());
        self.running.push_back(Attempt { shard, operation, pending, began, failing_since });
    }

    fn await_oldest(&mut self) -> Result<()> {
        let Attempt { shard, operation, pending, began, failing_since } =
            self.running.pop_front().expect("it is called only while something runs");
        let result = check(self.client.wait(pending), shard);
        let is_patient = failing_since.is_none_or(|since| since.elapsed() < PATIENCE);
        if is_patient && result.as_ref().is_err_and(is_passing) {
            sleep(RETRY_PAUSE.saturating_sub(began.elapsed()));
            self.begin(shard, operation, failing_since.or(Some(Instant::now())));
            return Ok(());
        }
        let key = key_of(&operation).and_then(|key| self.busy.take(key));
        // After an error, nothing more is reported or repeated.
        (self.on_end)(key.as_ref(), result).inspect_err(|_| self.running.clear())
    }
}

fn key_of(operation: &Operation) -> Option<&Key> {
    match operation {
        Operation::Read { key } | Operation::Write { key, .. } => Some(key),
        Operation::List { .. } => None,
    }
}

fn is_passing(refusal: &Refusal) -> bool {
    use Refusal::{NoQuorum, Overloaded, Uncertain, Withdrawn};
    matches!(refusal, NoQuorum(_) | Overloaded | Withdrawn | Uncertain(_))
}
