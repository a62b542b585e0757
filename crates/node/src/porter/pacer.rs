//! Sets the pace of recovery and catch-up: a few pages in flight, and only while the disk keeps up.

use std::collections::HashMap;

use pawl_core::{Entry, Log, Message, Micros, NodeId, Outbox, Position, ShardId};

use crate::node::Node;
use crate::peers::Links;
use crate::shards::LateLog;

pub(super) const MAX_PAGES_IN_FLIGHT: usize = 8;
/// Live writes queue behind whatever recovery has put in the log.
const MAX_BACKLOG_BYTES: u64 = 16 << 20;
/// A page that is this late no longer holds up those from other witnesses.
const OVERDUE: Micros = 100_000;

#[derive(Default)]
pub(super) struct Pacer {
    asked_at: HashMap<ShardId, Micros>,
}

/// A replica asks for no page while the log says that it is backlogged.
struct PacedLog<'a> {
    log: &'a LateLog,
    must_wait: bool,
}

struct CountingOutbox<'a> {
    links: &'a mut Links,
    pacer: &'a mut Pacer,
}

impl Pacer {
    pub fn on_page(&mut self, shard: ShardId) {
        self.asked_at.remove(&shard);
    }

    pub fn is_full(&mut self, node: &Node, now: Micros) -> bool {
        self.asked_at.retain(|_, asked_at| now < *asked_at + OVERDUE);
        self.asked_at.len() >= MAX_PAGES_IN_FLIGHT
            || node.shards.log.0.get().is_none_or(|log| log.backlog_bytes() > MAX_BACKLOG_BYTES)
    }

    pub fn poll(&mut self, node: &Node, shard: ShardId, links: &mut Links) {
        let mut peers = node.view.read().reports(shard, node.settings.replicas(shard));
        peers.retain(|&(peer, _)| peer != node.id);
        let now = links.now;
        let log = PacedLog { log: &node.shards.log, must_wait: self.is_full(node, now) };
        let out = &mut CountingOutbox { links, pacer: self };
        node.shards.with(shard, |replica| replica.poll(now, &peers, &log, out));
    }
}

impl Log for PacedLog<'_> {
    fn append(&self, shard: ShardId, entry: Entry) -> Position {
        self.log.append(shard, entry)
    }

    fn durable(&self) -> Position {
        self.log.durable()
    }

    fn is_backlogged(&self) -> bool {
        self.must_wait || self.log.is_backlogged()
    }
}

impl Outbox for CountingOutbox<'_> {
    fn send(&mut self, to: NodeId, message: Message) {
        if let Message::Pull { shard, .. } = message {
            self.pacer.asked_at.insert(shard, self.links.now);
        }
        self.links.send(to, message);
    }
}
