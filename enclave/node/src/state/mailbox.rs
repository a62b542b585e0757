//! How other threads reach an event loop.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst, fence};
use std::sync::mpsc::Sender;

use mio::{Poll, Token, Waker};
use parking_lot::Mutex;
use pawl_core::{
    Check, Gate, Micros, NodeId, OfferId, Operation, Outcome, Position, ShardId, Ticket, WriteName,
};
use pawl_wire::Lane;

use crate::connection::{Client, Link};

pub(crate) const MAIL: Token = Token(usize::MAX);

/// What every event loop can be told: of new links, of peers that are lost, and of flushes.
pub(crate) struct Mailbox {
    mail: Mutex<Vec<Mail>>,
    waker: Waker,
    /// The log position that the loop is waiting for, if any.
    awaited: AtomicU64,
    /// The same for a check, or 0.
    awaited_check: AtomicU64,
    /// The last clearing in which the loop has done its part.
    pub cleared: AtomicU64,
}

pub(crate) enum Mail {
    Accepted(Box<Link>),
    /// The end of a dial that this loop asked for.
    Dialled(NodeId, Option<Box<Link>>),
    /// The peer has been silent for so long that the link to it is given up.
    Gone(NodeId),
    /// The peer has dialled the status loop, so it has most likely been restarted.
    Back(NodeId),
    /// This node has been cut off from some shards.
    CutOff,
    /// This node is stopping. Drop this once the writes that peers have under way have ended.
    Leave(Sender<()>),
    /// A shard that this worker listens to may have hints to send. It comes once for each time that it listens.
    News(pawl_core::ShardId),
    /// The node holds much more or much less than it did.
    ReleaseMemory,
    /// A peer's write has come by another loop's link.
    Errand(Box<Errand>),
    /// So has its refusal of one of this loop's offers.
    Declined(Box<OfferId>),
    /// Of an errand that this loop passed on.
    Outcome(Ticket, Box<Outcome>),
}

pub(crate) struct Errand {
    /// The loop that will answer the peer, and its name for the write.
    pub from: (Lane, Ticket),
    pub shard: ShardId,
    pub write: pawl_core::Write,
    pub access_version: u64,
}

/// What other threads ask of a worker. Each is a connection or an operation, and those are bounded.
pub(crate) enum WorkerMail {
    /// From the listener, or from another worker.
    Serve(Box<Client>),
    /// From a write loop.
    Written(u32, Outcome),
    /// Take no more requests, and drop this once those under way have been answered.
    Drain(Sender<()>),
}

#[expect(clippy::large_enum_variant, reason = "nearly all are writes")]
pub(crate) enum WriteMail {
    Begin(Write),
    DialAhead,
    CallOff { worker: u16, tickets: BTreeSet<Ticket> },
}

/// A client's write, on its way from a worker.
pub(crate) struct Write {
    pub worker: u16,
    /// `None` if it is only announced.
    pub ticket: Option<u32>,
    pub name: Option<WriteName>,
    /// Of the access list that allowed it.
    pub access_version: u64,
    pub read_at: Micros,
    pub shard: ShardId,
    pub operation: Operation,
}

/// A mailbox, with a queue for work of the loop's own kind.
pub(crate) struct WorkQueue<T> {
    pub mailbox: Mailbox,
    work: Mutex<Vec<T>>,
}

impl<T> WorkQueue<T> {
    pub fn new(poll: &Poll) -> io::Result<WorkQueue<T>> {
        Ok(WorkQueue { mailbox: Mailbox::new(poll)?, work: Mutex::default() })
    }

    pub fn post(&self, more: impl IntoIterator<Item = T>) {
        let mut work = self.work.lock();
        let was_empty = work.is_empty();
        work.extend(more);
        drop(work);
        if was_empty {
            self.mailbox.wake();
        }
    }

    /// Empties `batch`. The loop is woken once at most.
    pub fn post_all(&self, batch: &mut Vec<T>) {
        if !batch.is_empty() {
            self.post(batch.drain(..));
        }
    }

    pub fn collect(&self) -> Vec<T> {
        std::mem::take(&mut self.work.lock())
    }
}

impl Mailbox {
    pub fn new(poll: &Poll) -> io::Result<Mailbox> {
        let waker = Waker::new(poll.registry(), MAIL)?;
        Ok(Mailbox {
            mail: Mutex::default(),
            waker,
            awaited: AtomicU64::new(Position::MAX),
            awaited_check: AtomicU64::new(0),
            cleared: AtomicU64::new(0),
        })
    }

    pub fn post(&self, mail: Mail) {
        self.mail.lock().push(mail);
        self.wake();
    }

    pub fn collect(&self) -> Vec<Mail> {
        std::mem::take(&mut self.mail.lock())
    }

    pub fn wake(&self) {
        self.waker.wake().expect("an event loop's waker stays open");
    }

    /// Asks to be woken once `position` is durable. The caller must then look at the log again, in
    /// case the flush came first.
    pub fn await_flush(&self, position: Position) {
        self.awaited.store(position, SeqCst);
        fence(SeqCst);
    }

    /// As [`Mailbox::await_flush`].
    pub fn await_check(&self, check: Option<Check>) {
        self.awaited_check.store(check.unwrap_or(0), SeqCst);
    }

    pub fn on_gate(&self, gate: Gate) {
        let ends = |check| (check > 0 && gate.ends_wait_for(check)).then_some(0);
        if self.awaited_check.fetch_update(SeqCst, SeqCst, ends).is_ok() {
            self.wake();
        }
    }

    pub fn on_flush(&self, durable: Position) {
        fence(SeqCst);
        if self.awaited.load(SeqCst) <= durable {
            self.wake();
        }
    }
}
