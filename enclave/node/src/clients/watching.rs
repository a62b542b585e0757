//! The watches of one worker's Redis clients, and the hints for its direct clients.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;

use pawl_core::{Listeners, Micros, Outcome, Ticket, WatchAnswer, WatcherId, Watches};
use pawl_resp::{Refusal, WatchRequest};

use super::Clients;
use crate::peers::Exchange;

/// A client that watches this many keys goes to the last worker, which takes other clients only when all the
/// rest are full. Its lists then hold up no reads here, and nor do its polls at the replicas.
const LONG_LIST: usize = 64;

pub(super) struct Watching {
    watches: Watches,
    /// By slot, and the reverse.
    watchers: HashMap<usize, WatcherId>,
    slots: HashMap<WatcherId, usize>,
    /// The slots of direct clients. One that has passed to another client costs that a needless hint.
    pub listeners: Listeners<usize>,
    /// Of the access list under which every watcher's login was last found good.
    access_version: u64,
}

impl Watching {
    pub fn new(entropy: u64, deadline: Micros) -> Watching {
        let mut watches = Watches::new(entropy);
        watches.deadline = deadline;
        let (watchers, slots, listeners, access_version) = Default::default();
        Watching { watches, watchers, slots, listeners, access_version }
    }

    pub fn begin(
        &mut self,
        slot: usize,
        request: WatchRequest,
        pool_bytes: usize,
        now: Micros,
    ) -> Result<(), Refusal> {
        self.watches.most_bytes = pool_bytes;
        let id = self.watches.add(request.user, &request.keys).ok_or(Refusal::TooManyWatches)?;
        self.watchers.insert(slot, id);
        self.slots.insert(id, slot);
        *self.watches.last_answer(id) = request.last_answer;
        self.watches.wait(id, Some(request.timeout), now);
        Ok(())
    }

    /// The client has hung up, though it may still be reading.
    pub fn hurry(&mut self, slot: usize, now: Micros) {
        self.watchers.get(&slot).into_iter().for_each(|&id| self.watches.hurry(id, now));
    }

    pub fn on_outcome(&mut self, ticket: Ticket, outcome: Outcome, now: Micros) {
        self.watches.on_outcome(ticket, outcome, now);
    }

    pub fn wake_at(&self) -> Option<Micros> {
        self.watches.wake_at()
    }
}

impl Clients {
    /// Passes hints on, answers watchers, and begins their operations. True if it did either of the last two.
    pub fn watch(&mut self, exchange: &mut Exchange) -> bool {
        let now = exchange.links.now;
        self.requests.watching.listeners.age(now);
        if !exchange.engine.hinted.is_empty() {
            self.pass_on_hints(exchange);
        }
        let Some(wake_at) = self.requests.watching.wake_at() else { return false };
        let has_ended = self.end_unwanted_watches(exchange);
        if wake_at > now {
            return has_ended;
        }
        let (mut operations, mut answers) = (Vec::new(), Vec::new());
        self.requests.watching.watches.poll(now, &mut operations);
        self.requests.watching.watches.take_answers(&mut answers);
        for (ticket, shard, operation) in operations {
            self.requests.begin_own(super::Purpose::Watches(ticket), shard, operation, exchange);
        }
        for (id, answer) in answers {
            self.end_watch(self.requests.watching.slots[&id], Ok(answer), exchange);
        }
        self.requests.meter().watches.store(self.requests.watching.watches.count() as u64, Relaxed);
        true
    }

    fn pass_on_hints(&mut self, exchange: &mut Exchange) {
        for (shard, keys) in std::mem::take(&mut exchange.engine.hinted) {
            let watching = &mut self.requests.watching;
            watching.watches.on_hint(shard, &keys);
            for (slot, keys) in Vec::from_iter(watching.listeners.hints(shard, &keys)) {
                let Some(client) = self.all.get_mut(slot) else { continue };
                let server = &self.requests.serve(slot, &mut client.backlog, exchange);
                let unsent = client.output.len();
                client.session.give_hint(shard, keys, server, &mut client.output);
                self.on_replies(slot, unsent, exchange.links.now);
            }
        }
    }

    /// Those whose passwords have been revoked, or all if the node is stopping. True if there were any.
    fn end_unwanted_watches(&mut self, exchange: &mut Exchange) -> bool {
        let (version, is_stopping) =
            (self.requests.access_version(), self.node.is_stopping.load(Relaxed));
        let watching = &mut self.requests.watching;
        if std::mem::replace(&mut watching.access_version, version) == version && !is_stopping {
            return false;
        }
        let mut has_ended = false;
        for slot in Vec::from_iter(watching.watchers.keys().copied()) {
            let client = &mut self.all[slot];
            let server = &self.requests.serve(slot, &mut client.backlog, exchange);
            if !client.session.may_go_on_watching(server) || is_stopping {
                self.end_watch(slot, Err(Refusal::Stopping), exchange);
                has_ended = true;
            }
        }
        has_ended
    }

    fn end_watch(
        &mut self,
        slot: usize,
        answer: Result<WatchAnswer, Refusal>,
        exchange: &mut Exchange,
    ) {
        let watching = &mut self.requests.watching;
        let id = watching.watchers.remove(&slot).expect("the client is watching");
        watching.slots.remove(&id);
        let is_long = watching.watches.count_of(id) >= LONG_LIST;
        let client = &mut self.all[slot];
        *client.session.last_watch_answer() = *watching.watches.last_answer(id);
        watching.watches.remove(id);
        if is_long {
            client.moving_to = Some(self.node.workers.len() - 1).filter(|&it| it != self.worker);
            client.placed_among = self.node.worker_count.active();
        }
        self.buffers.lend(&mut client.output);
        let server = &mut self.requests.serve(slot, &mut client.backlog, exchange);
        let unsent = client.output.len();
        client.session.end_watch(answer, server, &mut client.output);
        self.on_replies(slot, unsent, exchange.links.now);
    }
}
