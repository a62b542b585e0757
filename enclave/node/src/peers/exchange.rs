//! Carries messages between one event loop's links, its coordinator and the node's replicas.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use mio::event::Event;
use mio::{Events, Poll, Token};
use pawl_core::{
    BEAT, Checked, Clearable, Coordinator, Failure, Forward, Forwarder, HandedOver, Hints, Key,
    LateChecks, LeaseReport, Log, LoopClearing, Message, Micros, NodeId, Operation, Outcome,
    PREFETCH_KEYS, Position, Prospect, Response, SLOW_ROUND, ShardId, Ticket, Write,
};
use pawl_trust::Identity;
use pawl_wire::{Frame, Lane};

use super::departures::Departures;
use super::errands::Errands;
use super::links::FIRST_LINK_TOKEN;
use super::{Links, Route};
use crate::layout::Layout;
use crate::state::{MAIL, Mail, Node, ProcessHandle};

/// Far more than a turn serves, so that the queue of an overloaded node forms here and not in the
/// kernel, where its peers' events would wait behind every client's.
const EVENTS_PER_TURN: usize = 4096;
/// With a disk that hangs, resent stores would pile up without end.
const MAX_HELD: usize = 65_536;

pub(crate) struct Exchange {
    node: Arc<Node>,
    /// The coordinator's. The node's replicas have this one or a newer.
    pub layout: Arc<Layout>,
    poll: Poll,
    events: Events,
    pub links: Links,
    /// A recovery loop begins no operations, so its coordinator stays empty.
    pub coordinator: Coordinator,

    /// Store replies that wait for the disk.
    held: Vec<(Route, Response)>,
    /// The earliest position that one of them waits for.
    awaited: Position,
    /// Answers that wait for a check of this process.
    unchecked: LateChecks<(Route, Frame)>,
    process: ProcessHandle,
    /// Frames that are the owner's to handle.
    others: Vec<(Route, Frame)>,
    /// Of the operations that were refused without being begun.
    refused: Vec<(Ticket, Outcome)>,
    forwarder: Forwarder,
    errands: Errands,
    departures: Departures,
    announced_version: u64,
    advice_serial: u64,
    clearing: LoopClearing,
    /// For the peers that follow this node's shards, and for this loop itself.
    hints: Hints<Route>,
    /// The hints that have come, for a worker to take.
    pub hinted: Vec<(ShardId, Vec<Key>)>,
}

impl Exchange {
    /// `poll` is the one that the lane's mailbox wakes.
    pub fn new(node: &Arc<Node>, lane: Lane, poll: Poll) -> io::Result<Exchange> {
        let layout = node.adopted_layout();
        Ok(Exchange {
            node: Arc::clone(node),
            links: Links::new(node, lane, poll.registry().try_clone()?),
            poll,
            events: Events::with_capacity(EVENTS_PER_TURN),
            coordinator: Coordinator::new(
                &layout.settings,
                node.id,
                node.folder.enclave.random_u128(),
            )
            .numbered(if let Lane::Worker(index) = lane { index } else { 0 }),
            layout,

            held: Vec::new(),
            awaited: Position::MAX,
            unchecked: LateChecks::default(),
            process: ProcessHandle::new(node),
            others: Vec::new(),
            refused: Vec::new(),
            forwarder: Forwarder::new(node.layout().settings.deadline),
            errands: Errands::default(),
            departures: Departures::default(),
            announced_version: node.access_version(),
            advice_serial: 0,
            clearing: LoopClearing::default(),
            hints: Hints::default(),
            hinted: Vec::new(),
        })
    }

    /// Sleeps until there is something to do, or for `longest`, and takes in the events. Those of
    /// the owner's own sockets go to `other`. Returns whether another thread called.
    pub fn begin_turn(
        &mut self,
        longest: Option<Micros>,
        mut other: impl FnMut(&Event, Micros),
    ) -> io::Result<bool> {
        let timeout =
            self.longest_wait().into_iter().chain(longest).min().map(Duration::from_micros);
        match self.poll.poll(&mut self.events, timeout) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => self.links.now = self.node.now(),
        }
        if let Some(advice) = self.node.reach.advice_since(&mut self.advice_serial) {
            self.coordinator.on_advice(&advice);
            self.forwarder.leave_silent_peers(|peer| self.node.reach.is_absent(peer));
            self.links.advice = advice;
        }
        let mut was_called = false;
        for event in &self.events {
            match event.token() {
                MAIL => was_called = true,
                Token(token) if token >= FIRST_LINK_TOKEN => self.links.on_event(event),
                Token(_) => other(event, self.links.now),
            }
        }
        if was_called {
            self.read_mail();
        }
        Ok(was_called)
    }

    /// Sends what the readers of other nodes and of this one wait for.
    pub fn flush_urgent(&mut self) {
        self.coordinator.send_checks(&mut self.process, self.links.now, &mut self.links);
        self.links.flush_urgent();
    }

    /// Ends a turn: what it has stored goes to the disk in one batch, and its frames to the peers.
    pub fn flush(&mut self) {
        self.follow_clearing();
        self.departures.follow(&mut self.coordinator, &mut self.links);
        self.node.shards.log.begin_flush();
        self.release_checked();
        self.coordinator.send_checks(&mut self.process, self.links.now, &mut self.links);
        self.links.flush();
    }

    pub fn had_events(&self) -> bool {
        !self.events.is_empty()
    }

    /// Wakes the loop at the next flush.
    pub fn await_next_flush(&mut self) {
        self.awaited = self.awaited.min(self.node.shards.log.durable() + 1);
    }

    /// Begins a client's operation, which the access list of this version allowed. A write that only a peer
    /// can make is forwarded.
    pub fn submit(
        &mut self,
        ticket: Ticket,
        shard: ShardId,
        operation: Operation,
        access_version: u64,
    ) {
        if let Some(failure) = self.refusal(shard, operation.is_write(), access_version) {
            return self.refused.push((ticket, Outcome::Failed(failure)));
        }
        if operation.is_write()
            && let Some(peer) =
                self.peer_for(shard, &operation).or_else(|| self.own_node_for(&operation))
            && let Operation::Write(write) = operation
        {
            let now = self.links.now;
            let forward = self.forwarder.submit(ticket, peer, shard, write, access_version, now);
            return self.forward(peer, forward);
        }
        self.coordinator.submit(ticket, shard, operation, self.links.now, &mut self.links);
    }

    /// Dials the other members of this node's shards. A distant write has no time left for handshakes.
    pub fn dial_ahead(&mut self) {
        let me = self.node.id;
        let own = self.layout.settings.memberships.iter().filter(|it| it.contains(me));
        for &peer in BTreeSet::from_iter(own.flat_map(|it| it.members())) {
            if peer != me && !self.links.has_link(peer) {
                self.links.dial(peer);
            }
        }
    }

    pub fn call_off(&mut self, tickets: &BTreeSet<Ticket>) {
        self.coordinator.call_off(tickets);
        self.forwarder.call_off(tickets);
    }

    /// An operation is refused at once if this node is cut off from its shard, or if it is a write and
    /// the list that allowed it has been replaced.
    fn refusal(&self, shard: ShardId, is_write: bool, access_version: u64) -> Option<Failure> {
        if is_write && access_version < self.node.access_version() {
            Some(Failure::Withdrawn)
        } else {
            self.node.reach.is_cut_off_from(shard).then_some(Failure::NoQuorum)
        }
    }

    /// The peer to forward a write to, if any is better placed than this node.
    fn peer_for(&mut self, shard: ShardId, write: &Operation) -> Option<NodeId> {
        let (membership, now) = (self.layout.settings.membership(shard), self.links.now);
        if matches!(write, Operation::Write(it) if self.coordinator.is_contested(it, now))
            && self.forwarder.has_room()
        {
            return self
                .node
                .first_writer(shard, self.forwarder.shunned(now))
                .filter(|&it| it != self.node.id);
        }
        self.node.needs_a_deputy(shard, membership).then_some(())?;
        // What waits for a dial may be dropped.
        let merit =
            |&(peer, prospect): &(NodeId, Prospect)| Reverse((prospect, self.links.has_link(peer)));
        self.node.deputies(shard).into_iter().min_by_key(merit).map(|(peer, _)| peer)
    }

    /// Forwards the writes that keep being outbid here, and those that their peers have failed.
    fn redirect_writes(&mut self) {
        let (has_room, now) = (self.forwarder.has_room(), self.links.now);
        let peer_for = |shard| {
            self.node
                .first_writer(shard, self.forwarder.shunned(now))
                .filter(|&it| has_room && it != self.node.id)
        };
        for HandedOver { ticket, peer, shard, write, began } in
            self.coordinator.hand_over(peer_for, now, &mut self.links)
        {
            let forward =
                self.forwarder.submit(ticket, peer, shard, write, self.announced_version, began);
            self.forward(peer, forward);
        }
        for (peer, forward) in
            self.forwarder.reroute(|failed, shard| self.node.first_writer(shard, Some(failed)), now)
        {
            self.forward(peer, Some(forward));
        }
    }

    fn on_forwarded_answer(&mut self, from: NodeId, number: u64, outcome: Outcome) {
        let offer = self.forwarder.offer_to_answer(number, &outcome);
        let (round_trip, now) = (self.node.reach.distance_to(from), self.links.now);
        match (self.forwarder.on_answer(from, number, outcome, round_trip, now), offer) {
            (None, Some(offer)) => self.links.send_frame(from, Frame::Decline(Box::new(offer))),
            (again, _) => self.forward(from, again),
        }
    }

    fn forward(&mut self, peer: NodeId, forward: Option<Forward>) {
        if let Some(Forward { number, shard, access_version, write }) = forward {
            // The peer can compare versions only once it knows all that this node does.
            self.follow_access();
            let write = Box::new(write);
            self.links.send_frame(peer, Frame::Delegate { number, shard, access_version, write });
        }
    }

    /// A write that another of this node's loops is to coordinate is forwarded to the node itself.
    fn own_node_for(&mut self, operation: &Operation) -> Option<NodeId> {
        let Operation::Write(write) = operation else { return None };
        let is_elsewhere = Lane::Worker(self.home_of(write)) != self.links.lane();
        (is_elsewhere && self.forwarder.has_room()).then_some(self.node.id)
    }

    /// An acceptance goes to the loop of its offer. Any other would take it for a new write, which would then wait
    /// behind the offer.
    fn home_of(&mut self, write: &Write) -> u16 {
        let Lane::Worker(me) = self.links.lane() else { return 0 };
        if self.node.workers.len() == 1 {
            return me;
        }
        write.accepts().map(|offer| offer.coordinator()).unwrap_or_else(|| {
            let (now, deadline) = (self.links.now, self.layout.settings.deadline);
            let is_slow = self.coordinator.has_rivals(&write.key, now);
            self.node.key_homes.claim(
                &write.key,
                me,
                if is_slow { deadline } else { SLOW_ROUND },
                now,
            )
        })
    }

    /// The loop that is to handle a frame, unless that is this one. No frame is passed on twice.
    fn other_loop_for(&mut self, route: Route, frame: &Frame) -> Option<Lane> {
        let home = match frame {
            _ if route.lane != self.links.lane() => return None,
            Frame::Delegate { write, .. } => self.home_of(write),
            Frame::Decline(offer) => offer.coordinator(),
            _ => return None,
        };
        Some(Lane::Worker(home % self.node.workers.len() as u16)).filter(|&it| it != route.lane)
    }

    /// A peer's write is treated as a client's would be, but is not forwarded again.
    fn deputise(
        &mut self,
        from: NodeId,
        ticket: Ticket,
        shard: ShardId,
        write: Write,
        access_version: u64,
    ) {
        let is_sound =
            usize::from(shard) < self.layout.settings.memberships.len() && write.relayed.is_some();
        let refusal = if is_sound && (from == self.node.id || !self.node.is_stopping.load(SeqCst)) {
            self.refusal(shard, true, access_version)
        } else {
            Some(Failure::NoQuorum)
        };
        let (now, out) = (self.links.now, &mut self.links);
        match refusal {
            Some(failure) => self.refused.push((ticket, Outcome::Failed(failure))),
            None => self.coordinator.submit(ticket, shard, write.into(), now, out),
        }
    }

    /// Moves the outcomes so far to the end of `into`.
    pub fn take_outcomes(&mut self, into: &mut Vec<(Ticket, Outcome)>) {
        into.append(&mut self.refused);
        self.coordinator.take_outcomes(into);
        self.errands.answer(into, &self.node, &mut self.links);
        self.forwarder.take_outcomes(into);
    }

    /// Handles all that has arrived or fallen due, and returns the frames that are the owner's.
    pub fn receive(&mut self) -> Vec<(Route, Frame)> {
        self.receive_noting(|_| {})
    }

    /// The same, and tells `on_lost` of each peer to which a link has failed.
    pub fn receive_noting(&mut self, mut on_lost: impl FnMut(NodeId)) -> Vec<(Route, Frame)> {
        self.follow_access();
        self.follow_manifest();
        self.release_durable();
        self.links.read();
        let lost = std::mem::take(&mut self.links.lost);
        for &peer in &lost {
            self.coordinator.on_unreachable(peer, self.links.now);
            on_lost(peer);
        }
        self.deliver();
        // Only now, since a link may have brought an outcome before it failed.
        lost.into_iter().for_each(|peer| self.forwarder.on_link_failed(peer));
        // Only now, so that a pause of this process is not taken for the silence of others.
        self.coordinator.tick(self.links.now, &mut self.links);
        self.forwarder.tick(self.links.now);
        self.redirect_writes();
        std::mem::take(&mut self.others)
    }

    /// Empties the inbox, which each message that this node sends to itself fills again.
    pub fn deliver(&mut self) {
        // Nothing is read from a socket meanwhile, so one look at the clock does for every frame.
        let mut gate = None;
        let mut prefetched = 0;
        while prefetched > 0 || self.links.fill_inbox(PREFETCH_KEYS) {
            if prefetched == 0 {
                prefetched = self.prefetch();
            }
            prefetched -= 1;
            let Some((route, frame)) = self.links.inbox.pop_front() else { break };
            self.follow_access();
            self.follow_manifest();

            if let Some(lane) = self.other_loop_for(route, &frame) {
                self.node.mailbox(lane).post(Mail::Frame(route, Box::new(frame)));
                continue;
            }
            match (route.from, frame) {
                (
                    Identity::Node(from),
                    Frame::Message(
                        message @ (Message::Reply { .. } | Message::Check(_) | Message::Vote(_)),
                    ),
                ) => {
                    let (own, now, out) = (&mut self.process, self.links.now, &mut self.links);
                    let vote =
                        self.coordinator.on_message((from, route.process), message, own, now, out);
                    vote.into_iter().for_each(|it| self.links.reply(route, Frame::Message(it)));
                }
                (Identity::Node(_), Frame::Message(Message::Hint { shard, keys }))
                    if matches!(self.links.lane(), Lane::Worker(_)) =>
                {
                    self.hinted.push((shard, keys))
                }
                (Identity::Node(from), Frame::Message(message))
                    if !matches!(message, Message::Page { .. }) =>
                {
                    let Some(shard) = message.shard() else { continue };
                    let leasing = &self.node.leasing;
                    let gate = gate.get_or_insert_with(|| leasing.gate());
                    if let Some(refusal) =
                        gate.refusal(&message, leasing.is_latest(from, route.process))
                    {
                        self.links.reply(route, Frame::Message(refusal));
                        continue;
                    }
                    self.coordinator.overhear(&message);
                    if self.hints.on_message(route, &message).is_some() {
                        self.send_hints(shard);
                    }
                    let response = self.node.shards.receive(from, shard, message);
                    if let Some(response) = response {
                        // Since the check above, another thread may have learnt a newer list from
                        // a witness and put this replica into service.
                        self.follow_access();
                        self.respond(route, response);
                    } else {
                        self.wake_watchers(shard);
                    }
                }
                (Identity::Operator, Frame::Access(access)) => _ = self.node.offer_access(*access),
                (Identity::Node(_), Frame::Access(access)) => {
                    if self.node.offer_access(*access).is_err() {
                        self.links.shut_out(route);
                    }
                }
                (Identity::Node(_) | Identity::Operator, Frame::Manifest(manifest)) => {
                    self.node.offer_manifest(*manifest);
                    self.follow_manifest();
                }
                (Identity::Node(_), Frame::Amendment(amendment)) => {
                    self.node.offer_amendment(&amendment);
                    self.follow_manifest();
                }
                (Identity::Node(_), Frame::Mark) => self.links.reply(route, Frame::Marked),
                (Identity::Node(_), Frame::Marked) => self.links.on_marked(route),
                (Identity::Node(from), Frame::Leaving) => {
                    self.departures.on_leaving(from, route, &mut self.coordinator, &self.links)
                }
                (
                    Identity::Node(from),
                    Frame::Delegate { number, shard, access_version, write },
                ) if matches!(self.links.lane(), Lane::Worker(_)) => {
                    let ticket = self.errands.take_on(route, number, &write, &self.node);
                    self.deputise(from, ticket, shard, *write, access_version)
                }
                (Identity::Node(from), Frame::Delegated { number, outcome }) => {
                    self.on_forwarded_answer(from, number, *outcome)
                }
                (Identity::Node(_), Frame::Decline(offer)) => {
                    self.coordinator.on_declined(*offer, self.links.now, &mut self.links)
                }
                (_, frame) => self.others.push((route, frame)),
            }
        }
    }

    /// Has the processor fetch together what the next few frames will need. Says how many those are.
    fn prefetch(&self) -> usize {
        let frames = self.links.inbox.iter().take(PREFETCH_KEYS);
        let messages = frames.clone().filter_map(|(_, frame)| match frame {
            Frame::Message(message) => Some(message),
            _ => None,
        });
        if frames.len() > 1 {
            self.node.shards.prefetch(messages.clone().filter_map(Message::key_to_prefetch));
            self.coordinator.prefetch(messages);
        }
        frames.len()
    }

    /// Comes before each frame, so that no reply overtakes a newer access list, and none lets a
    /// write go on that was admitted under an older one.
    fn follow_access(&mut self) {
        let serial = self.node.access_version();
        if std::mem::replace(&mut self.announced_version, serial) != serial {
            self.links.announce_access();
            self.coordinator.withdraw_writes();
        }
    }

    /// Comes before each frame too, since the frame may rely on a manifest that came by another
    /// link.
    fn follow_manifest(&mut self) {
        if self.node.layout_edition() > self.layout.edition {
            self.layout = self.node.adopted_layout();
            self.links.follow_manifest();
            self.coordinator.adopt(&self.layout.settings, self.links.now, &mut self.links);
        }
    }

    fn follow_clearing(&mut self) {
        let number = self.node.clearings();
        if self.clearing.is_new(number) {
            self.follow_access();
        }
        if self.clearing.follow(number, &mut self.coordinator, &mut self.links) {
            self.node.mailbox(self.links.lane()).cleared.store(number, SeqCst);
        }
    }

    fn longest_wait(&self) -> Option<Micros> {
        self.node.mailbox(self.links.lane()).await_flush(self.awaited);
        if self.links.has_work() || self.node.shards.log.durable() >= self.awaited {
            return Some(0);
        }
        // Nothing else wakes this loop when the heartbeat finds a forwarded write's peer silent.
        let forwarded = self.forwarder.wake_at().map(|at| at.min(self.links.now + BEAT));
        let due = [self.coordinator.wake_at(), forwarded, self.links.flush_at()];
        due.into_iter().flatten().min().map(|at| at.saturating_sub(self.links.now))
    }

    fn read_mail(&mut self) {
        for mail in self.node.mailbox(self.links.lane()).collect() {
            match mail {
                Mail::Accepted(link) => self.links.on_accepted(*link),
                Mail::Dialled(peer, link) => self.links.on_dialled(peer, link.map(|link| *link)),

                Mail::Gone(peer) => self.links.give_up(peer),
                Mail::Back(peer) => self.links.dial_again(peer),
                Mail::Leave(waiting) => self.departures.begin(waiting, &mut self.links),
                Mail::News(shard) => self.send_hints(shard),
                Mail::Frame(route, frame) => self.links.inbox.push_back((route, *frame)),
                Mail::Reply(route, frame) => {
                    self.follow_access();
                    self.links.reply(route, *frame)
                }
                Mail::ReleaseMemory => {
                    self.links.shrink_buffers();
                    // No other thread can free the pages that this one has allocated from.
                    mimalloc::collect(false);
                }
                Mail::CutOff => {
                    let is_cut_off = |shard| self.node.reach.is_cut_off_from(shard);
                    self.coordinator.refuse_waiting(is_cut_off, self.links.now, &mut self.links);
                }
            }
        }
    }

    fn wake_watchers(&self, shard: ShardId) {
        let is_listener = self.node.shards.take_listeners(shard);
        for (index, worker) in self.node.workers.iter().enumerate() {
            if is_listener(index) {
                worker.mailbox.post(Mail::News(shard));
            }
        }
    }

    /// Also asks to be told of the shard's next news.
    fn send_hints(&mut self, shard: ShardId) {
        let Lane::Worker(worker) = self.links.lane() else { return };
        if !self.hints.has(shard, self.links.now) {
            return;
        }
        let hints = self.node.shards.listen(shard, worker.into(), |it| self.hints.take(shard, it));
        for (route, hint) in hints.unwrap_or_default() {
            self.links.reply(route, Frame::Message(hint));
        }
    }

    /// Sends a frame once the voters have said that this process had not been replaced when it was made.
    pub fn answer(&mut self, route: Route, frame: Frame) {
        self.unchecked.hold((route, frame), &mut self.coordinator, self.links.now);
    }

    fn release_checked(&mut self) {
        while let Some(Checked { answer: (route, frame), has_passed }) =
            self.unchecked.release(&mut self.coordinator, &mut self.process, self.links.now)
        {
            let frame = match frame {
                Frame::Message(answer) => Some(Frame::Message(answer.after_late_check(has_passed))),
                Frame::Status(mut status) if !has_passed => {
                    status.lease = status.lease.map(LeaseReport::lapsed);
                    Some(Frame::Status(status))
                }
                frame => has_passed.then_some(frame),
            };
            frame.into_iter().for_each(|it| self.links.reply(route, it));
        }
    }

    fn respond(&mut self, route: Route, response: Response) {
        if response.after == 0 || response.after <= self.node.shards.log.durable() {
            if response.message.needs_a_late_check() {
                self.answer(route, Frame::Message(response.message));
            } else {
                self.links.reply(route, Frame::Message(response.message));
            }
        } else if self.held.len() < MAX_HELD {
            self.awaited = self.awaited.min(response.after);
            self.held.push((route, response));
        }
    }

    fn release_durable(&mut self) {
        if self.node.shards.log.durable() >= self.awaited {
            self.awaited = Position::MAX;
            for (route, response) in std::mem::take(&mut self.held) {
                self.respond(route, response);
            }
        }
    }
}
