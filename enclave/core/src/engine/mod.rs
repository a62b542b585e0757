//! One event loop's logic, with no I/O. Messages, clients' operations, the log's durable position and the time go in.
//! Messages and outcomes come out. The server and the simulator both drive it, through [`Host`] and [`Links`].
//!
//! A turn hands it all that has come, calls [`Step::tick`], takes the outcomes, and calls [`Step::end_turn`].

mod departures;
mod forwarding;
mod member;
mod ports;

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use slab::Slab;

use self::departures::Departures;
pub use self::ports::{Host, Links, Origin};
use crate::{
    Advice, BEAT, Coordinator, Failure, Forwarder, Hints, Key, LateChecks, LoopDrain, Message,
    Micros, NodeId, Operation, Outcome, Position, Response, Settings, ShardId, Ticket,
};

/// `R` is the way back to a message's sender.
#[derive(Clone)]
pub struct Engine<R> {
    node: NodeId,
    /// Its place among the node's loops that take writes.
    number: u16,
    settings: Arc<Settings>,
    pub coordinator: Coordinator,
    forwarder: Forwarder,
    /// The writes that were forwarded to this loop, each with its number at the sender.
    relayed: Slab<(R, u64)>,
    /// Of the operations that were refused without being begun.
    refused: Vec<(Ticket, Outcome)>,
    /// Replies that wait for the disk.
    held: Vec<(R, Response)>,
    /// The earliest position that one of them waits for.
    awaited: Position,
    /// Pages that wait for a check of this process.
    unchecked: LateChecks<(R, Message)>,
    departures: Departures<R>,
    /// Of the last list of users that it has sent to its peers.
    announced_version: u64,
    drain: LoopDrain,
    /// For the peers that follow this node's shards, and for this loop itself.
    hints: Hints<R>,
    /// The hints that have come, for the loop's watches to take.
    pub hinted: Vec<(ShardId, Vec<Key>)>,
}

/// An engine at one moment, with what it acts on.
pub struct Step<'a, H, L: Links> {
    pub engine: &'a mut Engine<L::Route>,
    pub host: &'a mut H,
    pub links: &'a mut L,
    pub now: Micros,
}

impl<R> Engine<R> {
    /// `entropy` must be freshly drawn at random.
    pub fn new(
        settings: &Arc<Settings>,
        (node, number): (NodeId, u16),
        access_version: u64,
        entropy: u128,
    ) -> Engine<R> {
        Engine {
            node,
            number,
            settings: Arc::clone(settings),
            coordinator: Coordinator::new(settings, node, entropy).numbered(number),
            forwarder: Forwarder::new(settings.deadline),
            relayed: Slab::new(),
            refused: Vec::new(),
            held: Vec::new(),
            awaited: Position::MAX,
            unchecked: LateChecks::default(),
            departures: Departures::default(),
            announced_version: access_version,
            drain: LoopDrain::default(),
            hints: Hints::default(),
            hinted: Vec::new(),
        }
    }

    /// [`Step::release_durable`] has something to do once the log is durable up to there.
    pub fn awaited_position(&self) -> Position {
        self.awaited
    }

    /// Whether some page waits for a check of this process.
    pub fn awaits_a_check(&self) -> bool {
        !self.unchecked.is_empty()
    }

    /// When it next needs a turn, if nothing comes.
    pub fn wake_at(&self, now: Micros) -> Option<Micros> {
        // Nothing else wakes this loop when the heartbeat finds a forwarded write's peer silent.
        let forwarded = self.forwarder.wake_at().map(|at| at.min(now.saturating_add(BEAT)));
        self.coordinator.wake_at().into_iter().chain(forwarded).min()
    }

    /// The client of these writes has given up.
    pub fn call_off(&mut self, tickets: &BTreeSet<Ticket>) {
        self.coordinator.call_off(tickets);
        self.forwarder.call_off(tickets);
    }

    /// Comes after the last messages of the link that has failed, since one of them may be an outcome.
    pub fn on_link_failed(&mut self, peer: NodeId) {
        self.forwarder.on_link_failed(peer);
    }
}

impl<H: Host, L: Links> Step<'_, H, L> {
    /// Begins a client's operation, which the access list of this version allowed. Exactly one outcome will follow
    /// under `ticket`, which must be below 2^63.
    pub fn submit(
        &mut self,
        ticket: Ticket,
        shard: ShardId,
        operation: Operation,
        access_version: u64,
    ) {
        if let Some(failure) = self.refusal(shard, operation.is_write(), access_version) {
            return self.engine.refused.push((ticket, Outcome::Failed(failure)));
        }
        if let Operation::Write(write) = &operation
            && let Some(peer) = self.peer_for(shard, write)
            && let Operation::Write(write) = operation
        {
            let forward =
                self.engine.forwarder.submit(ticket, peer, shard, write, access_version, self.now);
            return self.forward(peer, forward);
        }
        self.engine.coordinator.submit(ticket, shard, operation, self.now, self.links);
    }

    #[inline]
    pub fn on_message(&mut self, from: Origin<L::Route>, message: Message) {
        self.catch_up();
        if let Some(shard) = message.shard() {
            return self.serve(from, shard, &message);
        }
        match message {
            Message::Hint { shard, keys } => self.engine.hinted.push((shard, keys)),
            Message::Relay(relay) => self.on_relay(from, relay),
            _ => {
                let (sender, coordinator) =
                    ((from.node, from.process), &mut self.engine.coordinator);
                if let Some(vote) =
                    coordinator.on_message(sender, message, self.host, self.now, self.links)
                {
                    self.links.reply(from.route, vote);
                }
            }
        }
    }

    pub fn on_advice(&mut self, advice: &Advice) {
        self.engine.coordinator.on_advice(advice);
        self.engine.forwarder.leave_silent_peers(|peer| self.host.is_absent(peer));
    }

    /// The node has just been cut off from some shards.
    pub fn on_cut_off(&mut self) {
        let is_cut_off = |shard| self.host.is_cut_off_from(shard);
        self.engine.coordinator.refuse_waiting(is_cut_off, self.now, self.links);
    }

    /// Comes after the turn's messages, so that a pause of this process is not taken for the silence of others.
    pub fn tick(&mut self) {
        self.engine.coordinator.tick(self.now, self.links);
        self.engine.forwarder.tick(self.now);
    }

    /// Moves the outcomes of this loop's clients to the end of `into`, and sends those of its peers.
    pub fn take_outcomes(&mut self, into: &mut Vec<(Ticket, Outcome)>) {
        self.redirect_writes();
        into.append(&mut self.engine.refused);
        self.engine.coordinator.take_outcomes(into);
        self.answer_relayed(into);
        self.engine.forwarder.take_outcomes(into);
    }

    /// Comes whenever the messages that have gathered are about to leave.
    pub fn send_checks(&mut self) {
        self.engine.coordinator.send_checks(self.host, self.now, self.links);
    }

    /// Every message that has been read must have been handled.
    pub fn end_turn(&mut self) {
        self.follow_drain();
        self.follow_departures();
        self.release_checked();
        self.send_checks();
    }

    /// Takes up what the node's other threads have learnt. It comes before each message, which may rely on a
    /// manifest that came by another link.
    #[inline]
    pub fn catch_up(&mut self) {
        self.follow_access();
        if let Some(settings) = self.host.take_newer_settings() {
            self.links.follow_manifest();
            self.engine.coordinator.adopt(&settings, self.now, self.links);
            self.engine.settings = settings;
        }
    }

    /// No reply may overtake a newer access list, and none may let a write go on that was admitted under an older one.
    #[inline]
    fn follow_access(&mut self) {
        let version = self.host.access_version();
        if std::mem::replace(&mut self.engine.announced_version, version) != version {
            self.links.announce_access();
            self.engine.coordinator.withdraw_writes();
        }
    }

    fn follow_drain(&mut self) {
        let number = self.host.drains();
        if self.engine.drain.is_new(number) {
            self.follow_access();
        }
        if self.engine.drain.follow(number, &mut self.engine.coordinator, self.links) {
            self.host.on_drained(number);
        }
    }

    /// An operation is refused at once if this node is cut off from its shard, or if it is a write and
    /// the list that allowed it has been replaced.
    fn refusal(&self, shard: ShardId, is_write: bool, access_version: u64) -> Option<Failure> {
        if is_write && access_version < self.host.access_version() {
            Some(Failure::Withdrawn)
        } else {
            self.host.is_cut_off_from(shard).then_some(Failure::NoQuorum)
        }
    }
}

/// For the model checker, which forwards, drains and watches nothing.
impl<R: Hash> Hash for Engine<R> {
    fn hash<S: Hasher>(&self, state: &mut S) {
        (&self.coordinator, &self.held, &self.unchecked).hash(state);
    }
}
