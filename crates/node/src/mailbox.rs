//! How other threads reach an event loop.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst, fence};
use std::sync::mpsc::Sender;

use mio::{Poll, Token, Waker};
use parking_lot::Mutex;
use pawl_core::{NodeId, Position};

use crate::clients::Client;
use crate::peers::Link;

/// Bounded by what it carries: each piece of mail is a connection, or comes once.
pub(crate) struct Mailbox {
    mail: Mutex<Vec<Mail>>,
    waker: Waker,
    /// The log position that the loop is waiting for, if any.
    awaited: AtomicU64,
}

pub(crate) enum Mail {
    Accepted(Box<Link>),
    /// The end of a dial that this loop asked for.
    Dialled(NodeId, Option<Box<Link>>),
    Worker(WorkerMail),
}

pub(crate) enum WorkerMail {
    /// From the door, or from another worker.
    Client(Box<Client>),
    /// Take no more requests, and drop this once those under way have been answered.
    Drain(Sender<()>),
}

/// Every other token is the slot of a link.
pub(crate) const MAIL: Token = Token(usize::MAX);

impl Mailbox {
    pub fn new(poll: &Poll) -> io::Result<Mailbox> {
        let waker = Waker::new(poll.registry(), MAIL)?;
        Ok(Mailbox { mail: Mutex::default(), waker, awaited: AtomicU64::new(Position::MAX) })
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
