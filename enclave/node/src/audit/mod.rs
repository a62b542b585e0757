//! The audit log: a JSON line for each write that this node takes, and for each refusal of access.
//!
//! Only one thread touches the file. The others leave entries in a queue, and what does not fit there is
//! dropped and counted, so no request waits for the file's disk.

mod entry;
mod file;
mod trail;

use std::collections::HashMap;
use std::path::Path;
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{mem, thread};

use anyhow::Context;
use parking_lot::{Condvar, Mutex};
use pawl_core::{Micros, NodeId, PasswordId};
use pawl_metrics::Throttle;

pub(crate) use self::entry::{Attempt, Source};
use self::entry::{Entry, Event};
use self::file::LogFile;
pub(crate) use self::trail::Trail;

/// With the longest keys, these take 40 MB.
const MOST_QUEUED: usize = 65_536;
/// Entries gather for this long, so that a busy node seldom wakes the thread.
const GATHERING: Duration = Duration::from_micros(pawl_core::INTERVAL / 2);
const SYNC_INTERVAL: Duration = Duration::from_micros(2 * pawl_core::TICK);
const CLOSE_TIMEOUT: Duration = Duration::from_micros(pawl_core::EXIT_WAIT);
/// Anyone who reaches the port can be refused, and must not fill the disk or the queue at the network's speed.
const MOST_OF_STRANGERS: u32 = 10_000;
/// Nor must a user, who has a share of its own so that it cannot hide the refusals of others.
const MOST_OF_A_USER: u32 = 1_000;
const REFUSALS_PERIOD: Micros = 10_000_000;

pub(crate) struct AuditLog {
    node: NodeId,
    file: Mutex<LogFile>,
    queue: Mutex<Queue>,
    changed: Condvar,
}

/// Writes out what is queued when it is dropped, however the node's run ends.
pub(crate) struct Closer<'a>(pub &'a AuditLog);

#[derive(Default)]
struct Queue {
    entries: Vec<Entry>,
    /// Since the node started.
    dropped: u64,
    period: Micros,
    /// In that period, by user. `None` is every client with no login.
    refusals: HashMap<Option<Box<str>>, u32>,
    /// When the batch that is not yet in the file was taken from the queue.
    writing_since: Option<Instant>,
    is_closing: bool,
    is_closed: bool,
}

impl AuditLog {
    pub fn open(path: &Path, node: NodeId) -> anyhow::Result<AuditLog> {
        let file = LogFile::open(path)
            .with_context(|| format!("cannot open the audit log {}", path.display()))?;
        let after_gap = entry::ends_in_a_gap(&file.tail().unwrap_or_default(), node);
        let entries = vec![Entry::now(Event::Start { after_gap })];
        let queue = Queue { entries, ..Queue::default() };
        Ok(AuditLog { node, file: file.into(), queue: queue.into(), changed: Condvar::new() })
    }

    pub fn dropped(&self) -> u64 {
        self.queue.lock().dropped
    }

    /// How long the file has kept lines waiting.
    pub fn delay(&self) -> Duration {
        self.queue.lock().writing_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub fn add(&self, entries: impl IntoIterator<Item = Entry>) {
        let mut queue = self.queue.lock();
        for entry in entries {
            if queue.admits(&entry) {
                queue.entries.push(entry);
            } else {
                queue.dropped += 1;
            }
        }
        self.changed.notify_all();
    }

    /// The log's thread. It returns once the log has been closed.
    pub fn write_out(&self, user_of: impl Fn(PasswordId) -> Option<String>) {
        let mut file = self.file.lock();
        let (mut users, mut failures) = (HashMap::new(), Throttle::default());
        let (mut reported, mut sync_at, mut is_closing) = (0, None, false);
        while !is_closing {
            let mut queue = self.queue.lock();
            let is_idle =
                |it: &mut Queue| it.entries.is_empty() && it.dropped == reported && !it.is_closing;
            match sync_at {
                Some(at) => _ = self.changed.wait_while_until(&mut queue, is_idle, at),
                None => self.changed.wait_while(&mut queue, is_idle),
            }
            let mut entries = mem::take(&mut queue.entries);
            let count = queue.dropped - mem::replace(&mut reported, queue.dropped);
            (is_closing, queue.writing_since) = (queue.is_closing, Some(Instant::now()));
            drop(queue);

            entries.extend((count > 0).then(|| Entry::now(Event::Dropped { count })));
            entries.extend(is_closing.then(|| Entry::now(Event::Stop)));
            let mut text = Vec::new();
            for entry in entries {
                let author = match entry.password() {
                    Some(id) => users.entry(id).or_insert_with(|| user_of(id)).as_deref(),
                    None => None,
                };
                entry.write_line(self.node, author, &mut text);
            }
            let mut warn = |error| {
                if failures.count(unix_time()).is_some() {
                    tracing::warn!(%error, "cannot write the audit log");
                }
            };
            let mut rest = &text[..];
            while let Err(error) = file.append(&mut rest) {
                warn(error);
                thread::sleep(GATHERING);
            }
            let due = *sync_at.get_or_insert_with(|| Instant::now() + SYNC_INTERVAL);
            if is_closing || due <= Instant::now() {
                file.sync().unwrap_or_else(warn);
                sync_at = None;
            }
            let mut queue = self.queue.lock();
            (queue.writing_since, queue.is_closed) = (None, is_closing);
            self.changed.notify_all();
            drop(queue);
            thread::sleep(GATHERING);
        }
    }
}

impl Drop for Closer<'_> {
    fn drop(&mut self) {
        let mut queue = self.0.queue.lock();
        queue.is_closing = true;
        self.0.changed.notify_all();
        self.0.changed.wait_while_for(&mut queue, |queue| !queue.is_closed, CLOSE_TIMEOUT);
        if !queue.is_closed {
            tracing::error!("the last lines of the audit log could not be written in time");
        }
    }
}

impl Queue {
    fn admits(&mut self, entry: &Entry) -> bool {
        let Event::Denied { user, .. } = &entry.event else {
            return self.entries.len() < MOST_QUEUED;
        };
        // The clock may be set back.
        if mem::replace(&mut self.period, entry.time / REFUSALS_PERIOD) != self.period {
            self.refusals.clear();
        }
        let user = (!entry.is_of_a_stranger()).then(|| user.clone().unwrap_or_default());
        let most = if user.is_some() { MOST_OF_A_USER } else { MOST_OF_STRANGERS };
        let count = self.refusals.entry(user).or_default();
        *count = count.saturating_add(1);
        // Refusals cost their client far less than writes do, so they get only half the room.
        *count <= most && self.entries.len() < MOST_QUEUED / 2
    }
}

/// By the calendar. The node's own time would stay wrong after its host's clock had been set.
pub(crate) fn unix_time() -> Micros {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as Micros
}

#[cfg(test)]
mod tests;
