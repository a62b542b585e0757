//! The I/O around one event loop's [`Engine`]: its poll, its links and its mail.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::Sender;
use std::time::Duration;

use mio::event::Event;
use mio::{Events, Poll, Token};
use pawl_core::{
    Checked, Engine, LateChecks, Log, Marks, Message, Micros, NodeId, Origin, OwnProcess,
    PREFETCH_KEYS, Position, Step,
};
use pawl_trust::Identity;
use pawl_wire::{Frame, Lane};

use super::host::Host;
use super::links::FIRST_LINK_TOKEN;
use super::record_sizes::RecordSizes;
use super::timer::{TIMER, Timer};
use super::{Links, Route};
use crate::state::{MAIL, Mail, Node};

/// Far more than a turn serves, so that the queue of an overloaded node forms here and not in the
/// kernel, where its peers' events would wait behind every client's.
const EVENTS_PER_TURN: usize = 4096;

pub(crate) struct Exchange {
    node: Arc<Node>,
    poll: Poll,
    events: Events,
    timer: Timer,
    /// Another thread has called since the turn began.
    has_mail: bool,
    pub engine: Engine<Route>,
    pub host: Host,
    pub links: Links,
    pub record_sizes: RecordSizes,
    /// The position of the log that the owner waits for.
    awaited: Position,
    /// The owner's answers that wait for a check of this process.
    unchecked: LateChecks<(Route, Frame)>,
    /// Frames that are the owner's to handle.
    others: Vec<(Route, Frame)>,
    /// While this node is stopping. It is dropped once every peer has answered.
    leaving: Option<Sender<()>>,
    advice_serial: u64,
}

impl Exchange {
    /// `poll` is the one that the lane's mailbox wakes.
    pub fn new(node: &Arc<Node>, lane: Lane, poll: Poll) -> io::Result<Exchange> {
        let (host, entropy) = (Host::new(node, lane), node.folder.enclave.random_u128());
        let place = (node.id, if let Lane::Worker(index) = lane { index } else { 0 });
        Ok(Exchange {
            node: Arc::clone(node),
            engine: Engine::new(&host.layout.settings, place, node.access_version(), entropy),
            host,
            links: Links::new(node, lane, poll.registry().try_clone()?),
            record_sizes: RecordSizes::default(),
            timer: Timer::new(poll.registry())?,
            has_mail: false,
            poll,
            events: Events::with_capacity(EVENTS_PER_TURN),
            awaited: Position::MAX,
            unchecked: LateChecks::default(),
            others: Vec::new(),
            leaving: None,
            advice_serial: 0,
        })
    }

    pub fn step(&mut self) -> Step<'_, Host, Links> {
        let now = self.links.now;
        Step { engine: &mut self.engine, host: &mut self.host, links: &mut self.links, now }
    }

    /// Sleeps until there is something to do, or for `longest`, and takes in the events. Those of
    /// the owner's own sockets go to `other`. Returns whether another thread called.
    pub fn begin_turn(
        &mut self,
        longest: Option<Micros>,
        other: impl FnMut(&Event, Micros),
    ) -> io::Result<bool> {
        let now = self.node.now();
        let due = self.due_at().into_iter().chain(longest.map(|it| now.saturating_add(it))).min();
        let timeout = due.filter(|&at| at <= now).map(|_| Duration::ZERO);
        if let Some(at) = due.filter(|_| timeout.is_none()) {
            self.timer.ring_by(at, now)?;
        }
        self.take_events(timeout, other)?;
        if let Some(advice) = self.node.reach.advice_since(&mut self.advice_serial) {
            self.step().on_advice(&advice);
            self.links.advice = advice;
        }
        let was_called = std::mem::take(&mut self.has_mail);
        if was_called {
            self.read_mail();
        }
        Ok(was_called)
    }

    /// Takes in every event that has come by now. The links that have one are read in the next turn.
    pub fn take_late_events(&mut self, mut other: impl FnMut(&Event, Micros)) -> io::Result<()> {
        while self.take_events(Some(Duration::ZERO), &mut other)? == EVENTS_PER_TURN {}
        Ok(())
    }

    /// Gives how many there were.
    fn take_events(
        &mut self,
        timeout: Option<Duration>,
        mut other: impl FnMut(&Event, Micros),
    ) -> io::Result<usize> {
        match self.poll.poll(&mut self.events, timeout) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => self.links.now = self.node.now(),
        }
        for event in &self.events {
            match event.token() {
                MAIL => self.has_mail = true,
                TIMER => self.timer.on_event(),
                Token(token) if token >= FIRST_LINK_TOKEN => self.links.on_event(event),
                Token(_) => other(event, self.links.now),
            }
        }
        Ok(self.events.iter().count())
    }

    /// Sends what the readers of other nodes and of this one wait for.
    pub fn flush_urgent(&mut self) {
        self.step().send_checks();
        self.links.flush_urgent();
    }

    /// Ends a turn: what it has stored goes to the disk in one batch, and its frames to the peers.
    pub fn flush(&mut self) {
        self.node.shards.log.begin_flush();
        self.release_checked();
        self.step().end_turn();
        self.leaving.take_if(|_| !self.links.await_marks());
        self.links.flush();
    }

    pub fn has_work(&self) -> bool {
        !self.events.is_empty() || self.links.has_work()
    }

    /// Wakes the loop at the next flush.
    pub fn await_next_flush(&mut self) {
        self.awaited = self.awaited.min(self.node.shards.log.durable() + 1);
    }

    /// Dials the other members of this node's shards. A distant write has no time left for handshakes.
    pub fn dial_ahead(&mut self) {
        let me = self.node.id;
        let own = self.host.layout.settings.memberships.iter().filter(|it| it.contains(me));
        for &peer in BTreeSet::from_iter(own.flat_map(|it| it.members())) {
            if peer != me && !self.links.has_link(peer) {
                self.links.dial(peer);
            }
        }
    }

    /// Handles all that has arrived or fallen due, and returns the frames that are the owner's.
    pub fn receive(&mut self) -> Vec<(Route, Frame)> {
        self.receive_noting(|_| {})
    }

    /// The same, and tells `on_lost` of each peer to which a link has failed.
    pub fn receive_noting(&mut self, on_lost: impl FnMut(NodeId)) -> Vec<(Route, Frame)> {
        self.read();
        self.handle(on_lost)
    }

    /// The first half of that. Says whether the links may have brought anything.
    pub fn read(&mut self) -> bool {
        self.step().catch_up();
        self.step().release_durable();
        if self.node.shards.log.durable() >= self.awaited {
            self.awaited = Position::MAX;
        }
        let has_input = self.links.has_work();
        self.links.read();
        has_input
    }

    /// The second half.
    pub fn handle(&mut self, mut on_lost: impl FnMut(NodeId)) -> Vec<(Route, Frame)> {
        let lost = std::mem::take(&mut self.links.lost);
        for &peer in &lost {
            self.engine.coordinator.on_unreachable(peer, self.links.now);
            on_lost(peer);
        }
        self.deliver();
        lost.into_iter().for_each(|peer| self.engine.on_link_failed(peer));
        self.step().tick();
        std::mem::take(&mut self.others)
    }

    /// Empties the inbox, which each message that this node sends to itself fills again.
    pub fn deliver(&mut self) {
        let mut prefetched = 0;
        while prefetched > 0 || self.links.fill_inbox(PREFETCH_KEYS) {
            if prefetched == 0 {
                prefetched = self.prefetch();
            }
            prefetched -= 1;
            let Some((route, frame)) = self.links.inbox.pop_front() else { break };
            match (route.from, frame) {
                (Identity::Node(node), Frame::Message(message)) if self.is_for_engine(&message) => {
                    self.record_sizes.on_message(&message);
                    self.step().on_message(Origin { node, process: route.process, route }, message)
                }
                (_, frame) => self.on_frame(route, frame),
            }
        }
    }

    /// Sends a frame once the voters have said that this process had not been replaced when it was made.
    pub fn answer(&mut self, route: Route, frame: Frame) {
        self.unchecked.hold((route, frame), &mut self.engine.coordinator, self.links.now);
    }

    fn is_for_engine(&self, message: &Message) -> bool {
        match message {
            Message::Page { .. } => false,
            Message::Hint { .. } | Message::Relay(_) => {
                matches!(self.links.lane(), Lane::Worker(_))
            }
            _ => true,
        }
    }

    fn on_frame(&mut self, route: Route, frame: Frame) {
        self.step().catch_up();
        match (route.from, frame) {
            (Identity::Node(_), Frame::Vector(vector)) => self.host.merge(&vector),
            (Identity::Node(_), Frame::Mark) => self.links.reply(route, Frame::Marked),
            (Identity::Node(_), Frame::Marked) => self.links.on_marked(route),
            (Identity::Node(node), Frame::Leaving) => {
                self.step().on_leaving(Origin { node, process: route.process, route })
            }
            (_, frame) => self.others.push((route, frame)),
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
            self.engine.coordinator.prefetch(messages);
        }
        frames.len()
    }

    fn due_at(&self) -> Option<Micros> {
        let awaited = self.awaited.min(self.engine.awaited_position());
        self.node.mailbox(self.links.lane()).await_flush(awaited);
        if self.has_mail || self.links.has_work() || self.node.shards.log.durable() >= awaited {
            return Some(0);
        }
        let due = [self.engine.wake_at(self.links.now), self.links.flush_at()];
        due.into_iter().flatten().min()
    }

    fn read_mail(&mut self) {
        for mail in self.node.mailbox(self.links.lane()).collect() {
            match mail {
                Mail::Accepted(link) => self.links.on_accepted(*link),
                Mail::Dialled(peer, link) => self.links.on_dialled(peer, link.map(|link| *link)),
                Mail::Gone(peer) => self.links.give_up(peer),
                Mail::Back(peer) => self.links.dial_again(peer),
                Mail::Leave(waiting) => {
                    self.links.announce_leaving();
                    self.leaving = Some(waiting);
                }
                Mail::News(shard) => self.step().send_hints(shard),
                Mail::Frame(route, frame) => self.links.inbox.push_back((route, *frame)),
                Mail::Reply(route, frame) => {
                    self.step().catch_up();
                    self.links.reply(route, *frame)
                }
                Mail::ReleaseMemory => {
                    self.links.shrink_buffers();
                    // No other thread can free the pages that this one has allocated from.
                    mimalloc::collect(false);
                }
                Mail::CutOff => self.step().on_cut_off(),
            }
        }
    }

    fn release_checked(&mut self) {
        while let Some(Checked { answer: (route, frame), has_passed }) = self
            .unchecked
            .release(&mut self.engine.coordinator, &mut self.host, self.links.now)
            .or_else(|| {
                self.node.process.is_cut_off.load(SeqCst).then(|| self.unchecked.give_up())?
            })
        {
            let frame = match frame {
                Frame::Status(mut status) if !has_passed => {
                    status.process = status.process.cut_off();
                    Some(Frame::Status(status))
                }
                frame => has_passed.then_some(frame),
            };
            frame.into_iter().for_each(|it| self.links.reply(route, it));
        }
    }
}
