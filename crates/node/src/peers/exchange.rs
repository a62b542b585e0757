//! Carries messages between one event loop's links, its coordinator and the node's replicas.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use mio::{Events, Poll};
use pawl_core::{Coordinator, Log, Message, Micros, Position, Response};
use pawl_trust::Identity;
use pawl_wire::{Frame, Lane};

use super::{Links, Route};
use crate::mailbox::{MAIL, Mail, WorkerMail};
use crate::node::Node;

/// With a disk that hangs, resent stores would pile up without end.
const MAX_HELD: usize = 65_536;

pub(crate) struct Exchange {
    node: Arc<Node>,
    pub poll: Poll,
    events: Events,
    pub links: Links,
    pub coordinator: Coordinator,
    /// Store replies that wait for the disk.
    held: Vec<(Route, Response)>,
    /// The earliest position that one of them waits for.
    awaited: Position,
    /// Frames that are the owner's to handle.
    others: Vec<(Route, Frame)>,
    announced_serial: u64,
}

impl Exchange {
    /// `poll` is the one that the lane's mailbox wakes.
    pub fn new(node: &Arc<Node>, lane: Lane, poll: Poll) -> io::Result<Exchange> {
        Ok(Exchange {
            node: Arc::clone(node),
            links: Links::new(node, lane, poll.registry().try_clone()?),
            poll,
            events: Events::with_capacity(256),
            coordinator: Coordinator::new(&node.settings, node.id, rand::random()),
            held: Vec::new(),
            awaited: Position::MAX,
            others: Vec::new(),
            announced_serial: node.access_serial(),
        })
    }

    /// How long the loop may sleep, if no event comes.
    pub fn longest_wait(&self, now: Micros) -> Option<Micros> {
        self.node.mailbox(self.links.lane()).await_flush(self.awaited);
        if self.links.has_work() || self.node.shards.log.durable() >= self.awaited {
            return Some(0);
        }
        let deadlines = [self.coordinator.wake_at(), self.links.unhurried_due];
        deadlines.into_iter().flatten().min().map(|at| at.saturating_sub(now))
    }

    /// Takes in events, waiting for them for `timeout`, or not even looking if that is `None`.
    /// Returns the mail that is not about links.
    pub fn begin_turn(&mut self, timeout: Option<Duration>) -> io::Result<Vec<WorkerMail>> {
        self.events.clear();
        if timeout.is_some()
            && let Err(error) = self.poll.poll(&mut self.events, timeout)
            && error.kind() != io::ErrorKind::Interrupted
        {
            return Err(error);
        }
        self.links.now = self.node.now();
        let mut others = Vec::new();
        for event in &self.events {
            if event.token() != MAIL {
                self.links.on_event(event);
                continue;
            }
            for mail in self.node.mailbox(self.links.lane()).collect() {
                match mail {
                    Mail::Accepted(link) => self.links.on_accepted(*link),
                    Mail::Dialled(peer, link) => {
                        self.links.on_dialled(peer, link.map(|link| *link))
                    }
                    Mail::Worker(mail) => others.push(mail),
                }
            }
        }
        Ok(others)
    }

    /// Wakes the loop at the next flush.
    pub fn await_next_flush(&mut self) {
        self.awaited = self.awaited.min(self.node.shards.log.durable() + 1);
    }

    /// Handles all that has arrived or fallen due, and passes on what is not a protocol message.
    pub fn receive(&mut self, mut other: impl FnMut(Route, Frame)) {
        self.follow_access();
        self.release_durable();
        self.links.read();
        self.links.lost.drain(..).for_each(|peer| self.coordinator.on_unreachable(peer));
        self.deliver();
        // Only now, so that a pause of this process is not taken for the silence of others.
        self.coordinator.tick(self.links.now, &mut self.links);
        self.others.drain(..).for_each(|(route, frame)| other(route, frame));
    }

    /// Empties the inbox, which each message that this node sends to itself fills again.
    pub fn deliver(&mut self) {
        while let Some((route, frame)) = self.links.inbox.pop_front() {
            self.follow_access();
            match (route.from, frame) {
                (Identity::Node(from), Frame::Message(Message::Reply { round, reply })) => {
                    self.coordinator.on_reply(from, round, reply, self.links.now, &mut self.links);
                }
                (
                    Identity::Node(from),
                    Frame::Message(
                        message @ (Message::Request { shard, .. }
                        | Message::Settle { shard, .. }
                        | Message::Pull { shard, .. }),
                    ),
                ) => {
                    if let Some(response) = self.node.shards.receive(from, shard, message) {
                        self.respond(route, response);
                    }
                }
                (_, Frame::Access(access)) => self.node.offer_access(*access),
                (_, frame) => self.others.push((route, frame)),
            }
        }
    }

    /// Comes before each frame, so that no reply overtakes a newer access list, and none lets a
    /// write go on that was admitted under an older one.
    fn follow_access(&mut self) {
        let serial = self.node.access_serial();
        if std::mem::replace(&mut self.announced_serial, serial) != serial {
            self.links.announce_access();
            self.coordinator.withdraw_writes();
        }
    }

    fn respond(&mut self, route: Route, response: Response) {
        if response.after == 0 || response.after <= self.node.shards.log.durable() {
            self.links.reply(route, Frame::Message(response.message));
        } else if self.held.len() < MAX_HELD {
            self.awaited = self.awaited.min(response.after);
            self.held.push((route, response));
        }
    }

    fn release_durable(&mut self) {
        let durable = self.node.shards.log.durable();
        if durable < self.awaited {
            return;
        }
        for (route, response) in self.held.extract_if(.., |(_, response)| response.after <= durable)
        {
            self.links.reply(route, Frame::Message(response.message));
        }
        self.awaited =
            self.held.iter().map(|(_, response)| response.after).min().unwrap_or(Position::MAX);
    }
}
