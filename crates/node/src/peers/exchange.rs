//! Carries messages between one event loop's links, its coordinator and the node's replicas.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use mio::{Events, Poll, Registry};
use pawl_core::{Coordinator, Log, Message, Position, Response};
use pawl_trust::Identity;
use pawl_wire::{Frame, Lane};

use super::{Links, Route};
use crate::node::Node;

/// With a disk that hangs, resent stores would pile up without end.
const MAX_HELD: usize = 65_536;

pub(crate) struct Exchange {
    node: Arc<Node>,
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
    pub fn new(node: &Arc<Node>, lane: Lane, registry: Registry) -> Exchange {
        Exchange {
            node: Arc::clone(node),
            links: Links::new(node, lane, registry),
            coordinator: Coordinator::new(&node.settings, node.id, rand::random()),
            held: Vec::new(),
            awaited: Position::MAX,
            others: Vec::new(),
            announced_serial: node.access_serial(),
        }
    }

    /// Sleeps until there is something to do, or for `longest`, and starts a turn.
    pub fn wait(
        &mut self,
        poll: &mut Poll,
        events: &mut Events,
        longest: Option<Duration>,
    ) -> io::Result<()> {
        self.node.mailbox(self.links.lane()).await_flush(self.awaited);
        let timeout = if self.links.has_work() || self.node.shards.log.durable() >= self.awaited {
            Some(Duration::ZERO)
        } else {
            let until_tick = self
                .coordinator
                .wake_at()
                .map(|at| Duration::from_micros(at.saturating_sub(self.links.now)));
            until_tick.into_iter().chain(longest).min()
        };
        let polled = poll.poll(events, timeout);
        self.links.now = self.node.now();
        polled.or_else(
            |error| if error.kind() == io::ErrorKind::Interrupted { Ok(()) } else { Err(error) },
        )
    }

    /// Wakes the loop at the next flush.
    pub fn await_next_flush(&mut self) {
        self.awaited = self.awaited.min(self.node.shards.log.durable() + 1);
    }

    /// Handles all that has arrived or fallen due, and passes on what is not a protocol message.
    pub fn receive(&mut self, mut other: impl FnMut(Route, Frame)) {
        let serial = self.node.access_serial();
        if std::mem::replace(&mut self.announced_serial, serial) != serial {
            self.links.announce_access();
        }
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
            match (route.from, frame) {
                (Identity::Node(from), Frame::Message(Message::Reply { round, reply })) => {
                    self.coordinator.on_reply(from, round, reply, self.links.now, &mut self.links);
                }
                (
                    Identity::Node(from),
                    Frame::Message(
                        message @ (Message::Request { shard, .. }
                        | Message::Settle { shard, .. }
                        | Message::Announce { shard, .. }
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
