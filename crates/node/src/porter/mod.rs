//! The event loops that carry state in bulk: recovery, catch-up and the operator's gathering.
//!
//! Filling an empty node is mostly decrypting and touching new memory, which one core cannot do
//! within the ten seconds promised. So a few porters divide the shards among themselves.

mod pacer;

use std::io;
use std::sync::Arc;

use mio::Poll;
use pawl_core::{Message, Micros, ShardId};
use pawl_trust::Identity;
use pawl_wire::{Frame, Lane};

use self::pacer::{MAX_PAGES_IN_FLIGHT, Pacer};
use crate::node::Node;
use crate::peers::Exchange;

/// How often every member is polled. While one is not serving, the keeper calls far more often.
const ROUNDS_INTERVAL: Micros = 500_000;

pub(crate) struct Porter {
    node: Arc<Node>,
    exchange: Exchange,
    pacer: Pacer,
    index: usize,
    /// Counts the pages that have come, to give each of the last shards its turn.
    pages: usize,
    rounds_at: Micros,
}

impl Porter {
    pub fn new(node: Arc<Node>, index: u16, poll: Poll) -> io::Result<Porter> {
        Ok(Porter {
            exchange: Exchange::new(&node, Lane::Porter(index), poll)?,
            pacer: Pacer::default(),
            index: index.into(),
            pages: 0,
            rounds_at: 0,
            node,
        })
    }

    pub fn run(mut self) -> anyhow::Result<()> {
        loop {
            let until_rounds = self.rounds_at.saturating_sub(self.node.now());
            self.exchange.begin_turn(Some(until_rounds), |_, _| {})?;
            for (route, frame) in self.exchange.receive() {
                self.handle(route.from, frame);
            }
            self.rebuild();
            self.pacer.poll_deferred(&self.node, &mut self.exchange.links);
            if self.exchange.links.now >= self.rounds_at {
                self.rounds_at = self.exchange.links.now + ROUNDS_INTERVAL;
                for shard in self.share_of(self.node.shards.held()) {
                    self.pacer.poll(&self.node, shard, &mut self.exchange.links);
                }
            }
            self.exchange.links.flush();
        }
    }

    fn handle(&mut self, from: Identity, frame: Frame) {
        if let (Identity::Node(from), Frame::Message(page @ Message::Page { shard, .. })) =
            (from, frame)
        {
            self.pages += 1;
            self.pacer.on_page(shard);
            self.node.shards.receive(from, shard, page);
            if self.node.shards.is_serving(shard) {
                self.pacer.poll(&self.node, shard, &mut self.exchange.links);
            }
        }
    }

    /// A page returns to the porter that asked, so a shard may change hands at any time.
    fn share_of(&self, shards: &[ShardId]) -> Vec<ShardId> {
        shards.iter().skip(self.index).step_by(self.node.porters.len()).copied().collect()
    }

    /// Keeps recovery's pages flowing. Shards go in order, so the first are back soonest. But a
    /// shard has one page in flight, and a few that were left till last would crawl. So the last
    /// ones take turns, and end together.
    fn rebuild(&mut self) {
        let node = &self.node;
        let mut shards = self.share_of(&node.agenda.read());
        shards.retain(|&shard| !node.shards.is_serving(shard));
        if let count @ 1.. = shards.len()
            && count <= 2 * MAX_PAGES_IN_FLIGHT
        {
            shards.rotate_left(self.pages % count);
        }
        for shard in shards {
            // The next flush may be the one that makes room, or that ends this recovery.
            self.exchange.await_next_flush();
            self.pacer.poll(node, shard, &mut self.exchange.links);
            if node.shards.is_serving(shard) {
                node.keeper.wake();
            }
            if self.pacer.is_full(self.exchange.links.now) {
                break;
            }
        }
    }
}
