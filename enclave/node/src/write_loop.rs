//! An event loop for writes: it coordinates this node's, and answers other nodes'.
//!
//! A write takes some 20 messages where a read takes 2, so even a few writes are most of a node's
//! peer traffic. This loop has a thread of its own, so that a worker which falls behind can leave
//! the writes to it. But a worker that is awake anyway takes this loop's turns between its own,
//! which costs no more CPU and is quicker than waking a thread. A node with one core has no use for
//! any of this, and its workers coordinate their own writes.
//!
//! The first loop has all the shards until it cannot keep up, since more writes then share each packet.
//! After that the shards are divided among several, and each talks to the peers' loops of its own number.

use std::io;
use std::num::NonZero;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use mio::Poll;
use parking_lot::Mutex;
use pawl_core::{Failure, LONGEST_UNREAD, Micros, Outcome, Ticket};
use pawl_wire::Lane;

use crate::peers::Exchange;
use crate::state::{Node, WorkerLoad, WorkerMail, Write, WriteMail};

/// When busy, the thread takes a turn only if none has begun for this long, and is not woken in
/// between. Its peers then pay nothing to wake it, and several messages share each packet.
const BEAT: Micros = 300;
const LONGEST_BEAT: Micros = pawl_core::GRANULE;
/// It is busy if it handled this many messages for each beat of the last period.
const MESSAGES_PER_BEAT: u64 = 6;
const PERIOD: Micros = 4 * pawl_core::TARGET;
/// A turn longer than a beat holds reads up. Workers then leave the loop to its thread for this
/// long.
const REST_AFTER_LONG_TURN: Micros = 2 * pawl_core::GRANULE;
/// The kernel's default of 50 µs would stretch every beat.
const TIMER_SLACK_NS: Option<NonZero<u64>> = NonZero::new(5_000);

pub(crate) struct WriteLoop(Mutex<Loop>);

struct Loop {
    node: Arc<Node>,
    index: usize,
    exchange: Exchange,
    outcomes: Vec<(Ticket, Outcome)>,
    /// This turn's outcomes, for each worker.
    mail: Vec<Vec<WorkerMail>>,
    load: WorkerLoad,
    period_began: Micros,
    is_busy: bool,
    workers_rest_until: Micros,
}

impl WriteLoop {
    pub fn new(node: Arc<Node>, index: u16, poll: Poll) -> io::Result<WriteLoop> {
        Ok(WriteLoop(Mutex::new(Loop {
            exchange: Exchange::new(&node, Lane::Writes(index), poll)?,
            mail: node.workers.iter().map(|_| Vec::new()).collect(),
            load: WorkerLoad::default(),
            node,
            index: index.into(),
            outcomes: Vec::new(),
            period_began: 0,
            is_busy: false,
            workers_rest_until: 0,
        })))
    }

    /// The loop's own thread. Unless the loop is busy, this holds the lock while it waits for
    /// events.
    pub fn run(&self) -> anyhow::Result<()> {
        rustix::thread::set_current_timer_slack(TIMER_SLACK_NS)?;
        loop {
            let mut held = self.0.lock();
            match held.until_next_beat() {
                0 => held.take_turn(None)?,
                pause => {
                    drop(held);
                    thread::sleep(Duration::from_micros(pause));
                }
            }
        }
    }

    /// For a worker with time to spare. It never waits.
    pub fn take_spare_turn(&self, now: Micros) -> io::Result<()> {
        let Some(mut held) = self.0.try_lock().filter(|held| now >= held.workers_rest_until) else {
            return Ok(());
        };
        held.take_turn(Some(0))?;
        let ended = held.node.now();
        if ended - now > BEAT {
            held.workers_rest_until = ended + REST_AFTER_LONG_TURN;
        }
        Ok(())
    }
}

impl Loop {
    fn take_turn(&mut self, longest: Option<Micros>) -> io::Result<()> {
        if self.exchange.begin_turn(longest, |_, _| {})? {
            self.node.write_loops[self.index].collect().into_iter().for_each(|it| self.on_mail(it));
        }
        self.exchange.receive();
        let (began, handled) = (self.exchange.links.now, self.node.now());
        // The settles leave first. If this node died between the two, a write could be acknowledged
        // and yet be unreadable at the replicas that are left.
        self.exchange.flush();
        self.return_outcomes();
        let now = self.node.now();
        self.load.record(now - began, handled - began, now, &self.node.write_loop_count);
        Ok(())
    }

    fn on_mail(&mut self, mail: WriteMail) {
        match mail {
            WriteMail::Begin(write) => self.begin(write),
            WriteMail::DialAhead => self.exchange.dial_ahead(),
            WriteMail::CallOff { worker, tickets } => self
                .exchange
                .call_off(&tickets.into_iter().map(|it| own_ticket(worker, it)).collect()),
        }
    }

    fn begin(&mut self, write: Write) {
        let ticket = write.ticket.map(|ticket| own_ticket(write.worker, ticket.into()));
        if self.exchange.links.now.saturating_sub(write.read_at) > LONGEST_UNREAD {
            let refusal = |ticket| (ticket, Outcome::Failed(Failure::NoQuorum));
            return self.outcomes.extend(ticket.map(refusal));
        }
        self.exchange.submit(
            ticket,
            write.name,
            write.shard,
            write.operation,
            write.access_version,
        );
    }

    fn until_next_beat(&mut self) -> Micros {
        let (turn_began, now) = (self.exchange.links.now, self.node.now());
        // Several loops have no more messages between them than one would, and must not send more packets.
        let beat = (BEAT * self.node.write_loop_count.active() as Micros).min(LONGEST_BEAT);
        if now - self.period_began >= PERIOD {
            let messages = std::mem::take(&mut self.exchange.handled);
            self.is_busy = messages * beat >= MESSAGES_PER_BEAT * (now - self.period_began);
            self.period_began = now;
        }
        if self.is_busy { (turn_began + beat).saturating_sub(now) } else { 0 }
    }

    fn return_outcomes(&mut self) {
        self.exchange.take_outcomes(&mut self.outcomes);
        for (ticket, outcome) in self.outcomes.drain(..) {
            self.mail[(ticket >> 32) as usize].push(WorkerMail::Written(ticket as u32, outcome));
        }
        self.node.workers.iter().zip(&mut self.mail).for_each(|(it, mail)| it.post_all(mail));
    }
}

fn own_ticket(worker: u16, ticket: Ticket) -> Ticket {
    Ticket::from(worker) << 32 | ticket
}
