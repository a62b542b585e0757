//! One worker's clients.

mod address_round;
mod buffers;
mod holdings;
mod listener;
mod queue;
mod reply_wait;
mod requests;
mod stalls;
mod watching;

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::mem::replace;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use mio::Registry;
use mio::event::Event;
use pawl_core::{BEAT, INTERVAL, Micros, Outcome, Ticket};
use pawl_resp::{HangUp, SlowClients};
use slab::Slab;

use self::address_round::AddressRound;
use self::buffers::Buffers;
pub(crate) use self::listener::Listener;
use self::queue::{Queue, Turn};
use self::reply_wait::ReplyWait;
use self::requests::{Purpose, Requests};
use self::stalls::Stalls;
use crate::connection::{Client, SHARE};
use crate::peers::Exchange;
use crate::state::Node;

/// The most that one client may send in one turn, so that a pipeline cannot starve the others.
const READ_BYTES: usize = 16 << 10;
/// A turn takes on no more than this, so that work under way is finished before more is begun.
/// Otherwise replies would be late only because this node is busy, and their retries would swamp
/// it.
const CLIENTS_PER_TURN: usize = 256;
const OPERATIONS_PER_TURN: u64 = 256;
/// For one worker's slow clients together, unless the other workers' have left less.
const BUDGET_BYTES: usize = 32 << 20;
/// A short request can have a long reply, so a turn that has built this much sends it, and applies
/// the budget, before it builds more.
const UNFLUSHED_BYTES: usize = BUDGET_BYTES / 8;

pub(crate) struct Clients {
    node: Arc<Node>,
    requests: Requests,
    all: Slab<Client>,
    slow_clients: SlowClients,
    /// Their part in the node's count.
    slow_bytes: AtomicU64,
    stalls: Stalls,
    reply_wait: ReplyWait,
    worker: usize,
    registry: Registry,
    /// Counts the clients placed anew, to deal them out evenly.
    dealt: usize,
    address_round: AddressRound,
    /// The count of sightings of epochs that the direct clients have been told of, and when it was last looked at.
    eras_given: (u64, Micros),
    /// Those with input to take.
    ready: Queue,
    /// Those with output to send or a state to review.
    touched: Vec<usize>,
    /// Those with writes under way that may have hung up since [`Clients::call_off_writes`] last looked.
    unsure: BTreeSet<usize>,
    /// Those whose replies are held back or on their way, each after the time to look at it again.
    withheld: BTreeSet<(Micros, usize)>,
    /// The replies that have been built since the last flush.
    unflushed_bytes: usize,
    outcomes: Vec<(Ticket, Outcome)>,
    scratch: Box<[u8]>,
    buffers: Buffers,
}

impl Clients {
    pub fn new(node: &Arc<Node>, worker: u16, registry: Registry) -> Clients {
        Clients {
            node: Arc::clone(node),
            requests: Requests::new(node, worker),
            all: Slab::new(),
            slow_clients: SlowClients::new(BUDGET_BYTES),
            slow_bytes: 0.into(),
            stalls: Stalls::default(),
            reply_wait: ReplyWait::default(),
            worker: worker.into(),
            registry,
            dealt: 0,
            address_round: AddressRound::default(),
            eras_given: (0, 0),
            ready: Queue::default(),
            touched: Vec::new(),
            unsure: BTreeSet::new(),
            withheld: BTreeSet::new(),
            unflushed_bytes: 0,
            outcomes: Vec::new(),
            scratch: vec![0; READ_BYTES].into(),
            buffers: Buffers::default(),
        }
    }

    pub fn add(&mut self, mut client: Client, exchange: &mut Exchange) {
        let slot = self.all.vacant_key();
        client.join(&self.registry, slot, self.stalls.earliest_connection());
        self.all.insert(client);
        // It may have been between two workers while each told its own.
        self.give_eras_to(slot, exchange);
        self.touch(slot);
    }

    /// Comes before anything else in a turn. After a stall, all that waits in the sockets is under suspicion.
    pub fn begin_turn(&mut self, now: Micros) {
        let holdings = &mut self.requests.holdings;
        holdings.pool_bytes = self.node.worker_pool_bytes();
        holdings.age(now);
        if !(holdings.has_some_to_spare(false) && holdings.has_some_to_spare(true)) {
            self.node.shards.memory.was_short.store(true, Relaxed);
        }
        let left = self
            .node
            .shards
            .memory
            .room_for_slow_clients(&self.slow_bytes, self.slow_clients.held_bytes());
        self.slow_clients.budget_bytes = left.clamp(2 * UNFLUSHED_BYTES, BUDGET_BYTES);
        if self.stalls.on_turn(now) {
            for slot in Vec::from_iter(self.all.iter().map(|(slot, _)| slot)) {
                self.all[slot].session.on_held_up();
                self.touch(slot);
            }
        }
    }

    pub fn on_event(&mut self, event: &Event, now: Micros) {
        let slot = event.token().0;
        let Some(client) = self.all.get_mut(slot) else { return };
        client.on_event(event, now);
        if !replace(&mut client.is_ready, true) {
            self.ready.push(slot, now);
        }
        self.suspect(slot);
    }

    /// Whether a hang-up could call anything off.
    pub fn has_writes(&self) -> bool {
        self.requests.has_writes()
    }

    /// Comes after the peers' replies have been read and the clients' events taken, and before those replies are used.
    pub fn call_off_writes(&mut self, exchange: &mut Exchange) {
        let mut tickets = BTreeSet::new();
        while let Some(slot) = self.unsure.pop_first() {
            let Some(client) = self.all.get_mut(slot) else { continue };
            client.look_for_end_of_tls(exchange.links.now);
            tickets.extend(self.requests.take_called_off(slot, client.session.hang_up()));
        }
        if !tickets.is_empty() {
            exchange.engine.call_off(&tickets);
        }
    }

    pub fn has_work(&self) -> bool {
        !self.touched.is_empty() || (!self.ready.is_empty() && self.requests.holdings.has_room())
    }

    /// How long the worker may sleep, if no event comes.
    pub fn longest_wait(&self, now: Micros) -> Option<Micros> {
        if self.has_work() {
            return Some(0);
        }
        let deadlines = self.slow_clients.deadline().into_iter();
        let deadlines = deadlines.chain(self.withheld.first().map(|&(until, _)| until));
        let deadlines = deadlines.chain(self.requests.watching.wake_at());
        let deadlines = deadlines.chain(self.address_round.due_at());
        // A longer sleep could not be told from a stall.
        Some(deadlines.fold(now + INTERVAL, Micros::min).saturating_sub(now))
    }

    /// For a node that is stopping, so that no client waits for another that is slow. True once none is left.
    pub fn close_answered(&mut self) -> bool {
        let mut are_all_closed = true;
        for (_, client) in &mut self.all {
            let now = self.node.now();
            if client.session.is_idle()
                && !client.session.has_a_write_under_way(now)
                && !client.lingers(now)
                && client.output.is_empty()
            {
                client.close();
            } else {
                are_all_closed = false;
            }
        }
        are_all_closed
    }

    /// Reads once each of the clients whose turn has come, and starts their requests.
    pub fn receive(&mut self, exchange: &mut Exchange) {
        self.requests.refresh_access();
        let enough = self.requests.taken_on + OPERATIONS_PER_TURN;
        let (mut arrivals, mut last_came_at) = (0, 0);
        let mut has_met_a_large_input = false;
        for _ in 0..CLIENTS_PER_TURN {
            let (has_room, now) = (self.requests.holdings.has_room(), exchange.links.now);
            let next = (self.requests.taken_on < enough).then(|| self.ready.pop(has_room, now));
            let Some(turn @ Turn { slot, since, .. }) = next.flatten() else { break };
            // A client that has left since it was queued may have passed its slot on.
            let Some(client) = self.all.get_mut(slot).filter(|client| client.is_ready) else {
                continue;
            };
            (client.is_ready, client.backlog.is_too_late) = (false, turn.is_too_late);
            // Not by the time of this turn, since the process may have been paused after it began.
            client.on_turn(since, self.node.now());
            let (taken_on, unsent) = (self.requests.taken_on, client.output.len());
            let coordinated = self.requests.coordinated;
            self.buffers.lend(&mut client.output);
            // One that goes on with the input that it has is read in its next turn. Any other that can be read must be,
            // or it would be queued for ever.
            let is_read_due = client.is_unpaused || !client.can_resume();
            if client.can_resume() {
                client.is_unpaused = false;
                let server = &mut self.requests.serve(slot, &mut client.backlog, exchange);
                client.session.resume(server, &mut client.output);
            }
            if is_read_due
                && client.can_read()
                && (!self.node.is_stopping.load(Relaxed)
                    || client.session.has_a_write_under_way(since))
                && let Client { stream: Some(stream), session, output, backlog, activity, .. } =
                    client
            {
                backlog.on_read(session.unanswered(), since);
                let read = loop {
                    let read = stream.read(&mut self.scratch, |input, has_hung_up| {
                        if has_hung_up {
                            activity.on_hang_up(session, HangUp::HalfOrFull, since);
                        }
                        let server = &mut self.requests.serve(slot, backlog, exchange);
                        session.receive(input, server, output)
                    });
                    // In turns, many long requests would all be half read at once, and pass the budget.
                    let is_unfinished = session.is_in_a_long_request() && output.is_empty();
                    if !(read.is_ok() && is_unfinished && stream.is_readable()) {
                        break read;
                    }
                };
                match read {
                    Ok(()) => {}
                    Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                        client.on_end_of_input(since);
                        client.is_finished = true;
                    }
                    Err(_) => client.on_failed(),
                }
                client.activity.on_read(since);
            }
            self.ready.on_served(&turn, self.requests.taken_on - taken_on);
            has_met_a_large_input |= self.requests.taken_on - taken_on > SHARE as u64;
            // A login or a goodbye is no load that advice could hold back.
            if self.requests.taken_on > taken_on {
                let relays = self.requests.coordinated - coordinated;
                arrivals += pawl_core::Load::arrivals_of(if client.session.is_direct() {
                    relays
                } else {
                    0
                });
                last_came_at = since;
            }
            self.on_replies(slot, unsent, exchange.links.now);
        }
        if has_met_a_large_input || !self.requests.holdings.has_room() {
            self.ready.sort(|slot| self.all.get(slot).map_or(0, input_bytes));
        }
        if arrivals > 0 {
            let now = exchange.links.now;
            let wait = self.reply_wait.least(now).max(now - last_came_at);
            self.requests.meter().count_arrivals(arrivals, wait);
        }
    }

    /// Hands outcomes to their clients. True if there were any, since they may start more requests.
    pub fn complete(&mut self, exchange: &mut Exchange) -> bool {
        exchange.deliver();
        self.requests.refresh_access();
        let mut outcomes = std::mem::take(&mut self.outcomes);
        exchange.step().take_outcomes(&mut outcomes);
        outcomes.append(&mut self.requests.refused);
        let were_any = !outcomes.is_empty();
        if were_any {
            self.requests.meter().count_reads(exchange.engine.coordinator.take_read_counts());
        }
        for (ticket, outcome) in outcomes.drain(..) {
            let outcome = self.requests.qualify(ticket, outcome, exchange);
            let purpose = self.requests.finish(ticket, &outcome, exchange.links.now);
            let (slot, ticket) = match purpose {
                Purpose::Client(caller) => caller,
                Purpose::Watches(ticket) => {
                    self.requests.watching.on_outcome(ticket, outcome, exchange.links.now);
                    continue;
                }
            };
            let client = &mut self.all[slot];
            self.buffers.lend(&mut client.output);
            client.look_for_giving_up(exchange.links.now);
            self.requests.shedder.on_outcome(&client.backlog, &outcome, exchange.links.now);
            let server = &mut self.requests.serve(slot, &mut client.backlog, exchange);
            let unsent = client.output.len();
            client.session.complete(ticket, outcome, server, &mut client.output);
            self.on_replies(slot, unsent, exchange.links.now);
        }
        self.outcomes = outcomes;
        were_any
    }

    /// Most clients are told along with a reply. One that has just come from another worker has been touched too.
    pub fn give_new_addresses(&mut self, exchange: &mut Exchange) {
        let node_count = exchange.host.layout.roster.addresses.len();
        self.address_round.follow(node_count, self.all.iter().map(|(slot, _)| slot));
        let next = self.address_round.take_due(self.node.worker_count.active(), exchange.links.now);
        if let Some(slot) = next.filter(|&slot| self.all.contains(slot)) {
            self.touch(slot);
        }
        for &slot in &self.touched {
            let client = &mut self.all[slot];
            let node = &self.requests.serve(slot, &mut client.backlog, exchange);
            client.session.give_new_addresses(node, &mut client.output);
        }
    }

    pub fn give_new_eras(&mut self, exchange: &mut Exchange) {
        let (given, looked_at) = &mut self.eras_given;
        if exchange.links.now.abs_diff(*looked_at) < BEAT {
            return;
        }
        *looked_at = exchange.links.now;
        let sightings = self.node.view.read().epochs.sightings();
        if replace(given, sightings) != sightings {
            Vec::from_iter(self.all.iter().map(|(slot, _)| slot))
                .into_iter()
                .for_each(|slot| self.give_eras_to(slot, exchange));
        }
    }

    fn give_eras_to(&mut self, slot: usize, exchange: &mut Exchange) {
        let client = &mut self.all[slot];
        let node = &self.requests.serve(slot, &mut client.backlog, exchange);
        if client.session.give_new_eras(node, &mut client.output) {
            self.touch(slot);
        }
    }

    /// Sends replies, and decides what comes next for each client that this turn touched.
    pub fn flush(&mut self, now: Micros) {
        let active = self.node.worker_count.active();
        let is_stopping = self.node.is_stopping.load(Relaxed);
        let needs_login = !self.node.folder.manifest.insecure_clients;
        self.unflushed_bytes = 0;
        while let Some(&(until, slot)) = self.withheld.first().filter(|(until, _)| *until <= now) {
            self.withheld.remove(&(until, slot));
            if self.all.contains(slot) {
                self.touch(slot);
            }
        }
        let mut answered = None;
        let is_strained = self.node.worker_count.is_strained();
        for slot in self.touched.drain(..) {
            let client = &mut self.all[slot];
            // When the number of workers changes, a client moves only to a newcomer or from one
            // stood down.
            if client.placed_among != active {
                self.dealt += 1;
                let (worker, before) =
                    (self.dealt % active, replace(&mut client.placed_among, active));
                client.moving_to = (worker >= before || self.worker >= active).then_some(worker);
            }
            client.is_touched = false;
            client.review_busy(now);
            let unsent = client.output.len();
            let gathers_until = client.gathers_until(is_strained, now);
            let until = gathers_until.or_else(|| client.withholds_until(now));
            self.withheld.extend(until.map(|until| (until, slot)));
            let is_sent = until.is_none() && client.send();
            if is_sent {
                self.buffers.take_back(&mut client.output);
                if answered.is_none() && unsent > 0 && client.session.is_direct() {
                    answered = Some(slot);
                }
            }
            if until.is_none() {
                let again_at =
                    client.review_pause(client.output.len() < unsent, || self.node.now());
                self.withheld.extend(again_at.map(|at| (at, slot)));
            }
            // Replies may be withheld when there are none, and the client would then be dropped for not reading them.
            let keeps_up = is_sent || gathers_until.is_some() || !client.has_unsent();
            let lag = client.lag(needs_login, keeps_up, client.output.len() < unsent, now);
            let filled = lag.filter(|lag| !keeps_up && lag.since == now);
            self.withheld.extend(filled.map(|lag| (lag.settles_at(), slot)));
            let is_over =
                client.stream.is_none() || client.is_finished || client.session.should_close();
            if is_over || client.session.hang_up() != HangUp::None {
                self.requests.watching.hurry(slot, now);
            }
            let can_leave = is_sent && client.session.is_idle();
            let lingers = is_over && client.session.is_idle() && client.lingers(now);
            if lingers {
                self.withheld.insert(((now + 1).next_multiple_of(BEAT), slot));
            }
            let is_gone = is_over && can_leave && !lingers;
            let destination = client.moving_to.filter(|_| can_leave && !lingers);
            let is_staying = !is_gone && destination.is_none();
            self.slow_clients.update(slot, &mut client.lag, lag.filter(|_| is_staying));
            if !is_staying {
                self.requests.shedder.forget(&mut client.backlog);
            }
            if is_gone {
                self.all.remove(slot).close();
                self.node.clients.fetch_sub(1, Relaxed);
            } else if let Some(worker) = destination {
                let mut client = self.all.remove(slot);
                client.leave(&self.registry, now);
                self.node.hand_over(client, worker);
            } else if !client.is_ready
                && (client.can_resume()
                    || (client.can_read()
                        && (!is_stopping || client.session.has_a_write_under_way(now))))
            {
                client.is_ready = true;
                self.ready.push(slot, now);
            }
        }

        if let Some(slot) = answered.filter(|_| self.reply_wait.wants_a_reply(now)) {
            let delivery = |slot| Some(self.all.get(slot)?.stream.as_ref()?.delivery());
            self.reply_wait.on_reply(slot, delivery, self.node.now());
        }
        let mut with_values = None;
        while let Some(mut slot) = self.slow_clients.overdue(now) {
            let client = &mut self.all[slot];
            if client.awaits_its_turn(needs_login, now)
                && client.lag.is_some_and(|lag| self.slow_clients.pass_over(slot, lag))
            {
                continue;
            }
            // It may be about to read, and values that wait can be discarded without dropping anybody.
            if client.has_unsent() && client.lag.is_some_and(|lag| now < lag.settles_at()) {
                let has_values = |&slot: &usize| self.all[slot].session.waiting_bytes() > 0;
                let slots = with_values.get_or_insert_with(|| {
                    Vec::from_iter(self.slow_clients.slots().rev().filter(has_values))
                });
                slot = std::iter::from_fn(|| slots.pop()).find(has_values).unwrap_or(slot);
            }
            let client = &mut self.all[slot];
            let (unsent, had_values) = (client.output.len(), client.session.waiting_bytes() > 0);
            client.session.discard_waiting();
            let was_blocked = client.has_unsent();
            let is_sent = client.withholds_until(now).is_none() && client.send();
            // A socket reports room only once much of its buffer is free, so a steady reader can seem deaf.
            // But one that has just filled often takes a little more, which shows nothing.
            let is_telling = client.is_ready || client.lag.is_some_and(|it| now >= it.deadline());
            let has_read = (was_blocked && is_sent) || (is_telling && client.output.len() < unsent);
            if !(had_values || has_read) {
                tracing::debug!("dropped a client that did not log in, finish a request or read");
                client.on_failed();
                client.output = Vec::new();
            }
            let lag = client.lag(needs_login, !client.has_unsent(), has_read, now);
            self.slow_clients.update(slot, &mut client.lag, lag);
            self.touch(slot);
        }
    }

    /// Follows each call of a session. `unsent` is the length that its output had before.
    fn on_replies(&mut self, slot: usize, unsent: usize, now: Micros) {
        if let Some(audit) = &mut self.requests.audit {
            audit.on_served(self.all[slot].session.address());
        }
        self.unflushed_bytes += self.all[slot].output.len() - unsent;
        self.touch(slot);
        if self.unflushed_bytes > UNFLUSHED_BYTES {
            self.flush(now);
        }
    }

    fn touch(&mut self, slot: usize) {
        if !replace(&mut self.all[slot].is_touched, true) {
            self.touched.push(slot);
        }
        self.suspect(slot);
    }

    fn suspect(&mut self, slot: usize) {
        if self.requests.has_writes_of(slot) {
            self.unsure.insert(slot);
        }
    }
}

/// What it has sent, and has not been taken on.
fn input_bytes(client: &Client) -> usize {
    client.session.buffered_bytes() + client.stream.as_ref().map_or(0, |it| it.unread().in_socket)
}
