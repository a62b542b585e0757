//! How other threads reach an event loop.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst, fence};
use std::sync::mpsc::Sender;

use mio::{Poll, Token, Waker};
use parking_lot::Mutex;
use pawl_core::{NodeId, Position};
use pawl_wire::Frame;

use crate::connection::{Client, Link, Route};

pub(crate) const MAIL: Token = Token(usize::MAX);

/// What every event loop can be told: of new links, of peers that are lost, and of flushes.
pub(crate) struct Mailbox {
    mail: Mutex<Vec<Mail>>,
    waker: Waker,
    /// The log position that the loop is waiting for, if any.
    awaited: AtomicU64,
    /// The last drain in which the loop has done its part.
    pub drained: AtomicU64,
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
    /// Another loop has read this frame, which is about a write that this one is to coordinate.
    Frame(Route, Box<Frame>),
    /// The answer to a frame that this loop has passed on.
    Reply(Route, Box<Frame>),
}

/// What other threads ask of a worker.
pub(crate) enum WorkerMail {
    /// From the listener, or from another worker.
    Serve(Box<Client>),

    /// Take no more requests, and drop this once those under way have been answered.
    Drain(Sender<()>),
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
            drained: AtomicU64::new(0),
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

    pub fn on_flush(&self, durable: Position) {
        fence(SeqCst);
        if self.awaited.load(SeqCst) <= durable {
            self.wake();
        }
    }
}
