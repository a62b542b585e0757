//! The event loop for writes: it coordinates this node's, and answers other nodes'.
//!
//! A write takes 26 messages where a read takes 2, so even a few writes are most of a node's peer
//! traffic. Here no read waits behind them, and they can be batched without delaying one.

use std::io;
use std::num::NonZero;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use mio::Poll;
use parking_lot::Mutex;
use pawl_core::{Failure, Micros, Operation, Outcome, ShardId, Ticket};
use pawl_wire::Lane;

use crate::node::Node;
use crate::peers::Exchange;
use crate::worker::Errand;

/// When busy, the scribe starts a turn this often and is not woken in between. Its peers then pay
/// nothing to wake it, and several messages share each packet. Each hop of a write waits for half
/// of this on average.
const BEAT: Micros = 300;
/// It is busy if it handled this many messages for each beat of the last period.
const MESSAGES_PER_BEAT: u64 = 6;
const PERIOD: Micros = 20_000;
/// The kernel's default of 50 µs would stretch every beat.
const TIMER_SLACK_NS: Option<NonZero<u64>> = NonZero::new(5_000);

/// A client's write, on its way from a worker.
pub(crate) struct Write {
    pub worker: u16,
    pub ticket: u32,
    /// Of the access list that allowed it.
    pub access_serial: u64,
    pub shard: ShardId,
    pub operation: Operation,
}

pub(crate) struct Scribe {
    node: Arc<Node>,
    exchange: Exchange,
    outcomes: Vec<(Ticket, Outcome)>,
    period_began: Micros,
    is_busy: bool,
    /// Until then, workers leave its turns to its own thread.
    is_heavy_until: Micros,
}

impl Scribe {
    pub fn new(node: Arc<Node>, poll: Poll) -> io::Result<Scribe> {
        let exchange = Exchange::new(&node, Lane::Scribe, poll)?;
        Ok(Scribe {
            node,
            exchange,
            outcomes: Vec::new(),
            period_began: 0,
            is_busy: false,
            is_heavy_until: 0,
        })
    }

    pub fn run(scribe: &Mutex<Scribe>) -> anyhow::Result<()> {
        rustix::thread::set_current_timer_slack(TIMER_SLACK_NS)?;
        loop {
            let mut scribe = scribe.lock();
            match scribe.until_next_beat() {
                0 => scribe.take_turn(None)?,
                pause => {
                    drop(scribe);
                    thread::sleep(Duration::from_micros(pause));
                }
            }
        }
    }

    /// For a worker that is polling with nothing to do.
    pub fn take_spare_turn(&mut self, now: Micros) -> io::Result<bool> {
        if now >= self.is_heavy_until {
            self.take_turn(Some(0))?;
            let ended = self.node.now();
            if ended - now > pawl_disk::trial::LEND.get() {
                self.is_heavy_until = ended + 4 * (ended - now).min(1_000);
            }
            return Ok(self.exchange.had_events());
        }
        Ok(false)
    }

    fn take_turn(&mut self, longest: Option<Micros>) -> io::Result<()> {
        if self.exchange.begin_turn(longest, |_, _| {})? {
            self.node.scribe.collect().into_iter().for_each(|write| self.begin(write));
        }
        self.exchange.receive();
        self.node.shards.log.begin_flush();
        self.return_outcomes();
        self.exchange.links.flush();
        Ok(())
    }

    fn begin(&mut self, write: Write) {
        let ticket = Ticket::from(write.worker) << 32 | Ticket::from(write.ticket);
        if write.access_serial < self.node.access_serial() {
            return self.outcomes.push((ticket, Outcome::Failed(Failure::Withdrawn)));
        }
        self.exchange.submit(ticket, write.shard, write.operation);
    }

    fn until_next_beat(&mut self) -> Micros {
        let (turn_began, now) = (self.exchange.links.now, self.node.now());
        if now - self.period_began >= PERIOD {
            let messages = std::mem::take(&mut self.exchange.handled);
            self.is_busy = messages * BEAT >= MESSAGES_PER_BEAT * (now - self.period_began);
            self.period_began = now;
        }
        if self.is_busy {
            (turn_began + pawl_disk::trial::BEAT.get()).saturating_sub(now)
        } else {
            0
        }
    }

    fn return_outcomes(&mut self) {
        self.exchange.take_outcomes(&mut self.outcomes);
        for (ticket, outcome) in self.outcomes.drain(..) {
            self.node.workers[(ticket >> 32) as usize]
                .post([Errand::Written(ticket as u32, outcome)]);
        }
    }
}
