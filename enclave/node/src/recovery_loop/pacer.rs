//! Sets the pace of recovery and catch-up: a few pages in flight, no more behind one from a witness
//! that is busy, and for a replica only while the disk keeps up.

use std::collections::{HashMap, VecDeque};

use pawl_core::{Condition, Message, Micros, NodeId, Outbox, RoundId, ShardId, serving_peers};

use super::awaited::Awaited;
use crate::peers::Links;
use crate::state::Node;

/// So many shards may await pages at once.
pub(super) const MOST_TRANSFERS: usize = 8;
/// With these on their way, the witness makes one page while this node takes in another.
const NEAR_PAGES_ON_A_LINK: usize = 4;
/// About what a page takes to take in. So a link needs one more for each such part of its round trip.
const PAGE_TIME: Micros = 1_000;
/// The witness would drop what did not fit its link's queue.
const MOST_PAGES_ON_A_LINK: usize = 48;
/// Live writes queue behind whatever recovery has put in the log.
const MAX_BACKLOG_BYTES: u64 = 16 << 20;
/// A page that is this late no longer holds up those from other witnesses.
const OVERDUE: Micros = pawl_core::INTERVAL;

#[derive(Default)]
pub(super) struct Pacer {
    /// Each with its witness.
    asked_at: HashMap<ShardId, (Micros, NodeId)>,
    /// Serving members that were polled while too many pages were in flight. One may be catching up,
    /// which should not wait for the next round.
    deferred: VecDeque<ShardId>,
    /// Serving members that are part of the way through their tombstones.
    scanning: VecDeque<ShardId>,
    awaited: Awaited,
    /// The polls since the loop last waited that have left a member wanting another turn.
    pub unfinished: usize,
}

struct CountingOutbox<'a> {
    node: &'a Node,
    links: &'a mut Links,
    pacer: &'a mut Pacer,
}

impl Pacer {
    /// Call this once the replica has the page, or another loop might meanwhile take it for lost.
    pub fn on_page(&mut self, node: &Node, from: NodeId, shard: ShardId, round: RoundId) {
        self.asked_at.remove(&shard);
        forget(node, &self.awaited.on_page(from, round));
    }

    pub fn note_lost_pages(&mut self, node: &Node, links: &mut Links) {
        forget(node, &self.awaited.give_up(|witness| links.await_reply_from(witness)));
    }

    pub fn has_just_asked(&self, shard: ShardId, now: Micros) -> bool {
        self.asked_at.get(&shard).is_some_and(|&(asked_at, _)| asked_at == now)
    }

    pub fn is_full(&mut self, links: &Links) -> bool {
        self.asked_at.retain(|_, (asked_at, _)| links.now < *asked_at + OVERDUE);
        let is_busy = |&(_, witness): &(_, NodeId)| links.advice.of(witness).pressure > 0;
        self.asked_at.len() >= MOST_TRANSFERS || self.asked_at.values().any(is_busy)
    }

    pub fn poll(&mut self, node: &Node, shard: ShardId, links: &mut Links) {
        self.poll_or_hold(node, shard, false, links);
    }

    /// If it `is_held`, the member asks for no page.
    pub fn poll_or_hold(&mut self, node: &Node, shard: ShardId, is_held: bool, links: &mut Links) {
        let (shards, now) = (&node.shards, links.now);
        let is_disk_behind = match shards.log.0.get() {
            _ if !shards.is_on_disk(shard) => false,
            Some(log) => log.backlog_bytes() > MAX_BACKLOG_BYTES,
            // It has nothing to do yet.
            None => return,
        };
        let is_full = self.is_full(links);
        if is_full && !is_held && shards.is_serving(shard) && !self.deferred.contains(&shard) {
            self.deferred.push_back(shard);
        }
        let layout = node.layout();
        let mut peers = node.view.read().reports(shard, &layout.settings);
        peers.retain(|&(peer, _)| peer != node.id);
        // A handshake takes several round trips, so the next witness is dialled while the first is copied.
        if !shards.is_serving(shard) {
            serving_peers(&peers).1.into_iter().for_each(|peer| links.dial(peer));
        }
        let (must_wait, out) = (
            is_held || is_full || is_disk_behind || !node.leasing.gate().is_leased,
            &mut CountingOutbox { node, links, pacer: self },
        );
        let wants_more = shards.with(shard, |replica| {
            // Under the lock, so that no other loop's older look at the clock can come after this one.
            replica.set_early(!node.leasing.gate().has_opened);
            replica.poll(now, &peers, must_wait, &shards.log, out);
            replica.wants_another_turn(&shards.log)
        });
        if wants_more != Some(true) || must_wait {
            return;
        }
        if !shards.is_serving(shard) {
            self.unfinished += 1;
        } else if !self.scanning.contains(&shard) {
            self.scanning.push_back(shard);
        }
    }

    pub fn is_scanning(&self) -> bool {
        !self.scanning.is_empty()
    }

    pub fn scan_on(&mut self, node: &Node, links: &mut Links) {
        if let Some(shard) = self.scanning.pop_front() {
            self.poll(node, shard, links);
        }
    }

    pub fn poll_deferred(&mut self, node: &Node, links: &mut Links) {
        while !self.is_full(links)
            && let Some(shard) = self.deferred.pop_front()
        {
            self.poll(node, shard, links);
        }
    }
}

impl Outbox for CountingOutbox<'_> {
    fn send(&mut self, to: NodeId, message: Message) {
        let Message::Pull { shard, round, .. } = message else {
            return self.links.send(to, message);
        };
        self.pacer.asked_at.insert(shard, (self.links.now, to));
        self.links.send(to, message);
        if let Some(link) = self.links.await_reply_from(to) {
            self.pacer.awaited.on_pull(to, round, link);
            self.node.pages_coming.lock().insert(round, to);
        }
    }

    fn is_page_coming(&self, round: RoundId) -> bool {
        self.node.pages_coming.lock().contains_key(&round)
    }

    fn owes_a_page(&self, peer: NodeId) -> bool {
        self.node.pages_coming.lock().values().any(|&witness| witness == peer)
    }

    fn has_room_for_page(&self, peer: NodeId) -> bool {
        let to_fill_link = (self.distance_to(peer) / PAGE_TIME) as usize;
        let most = match self.links.advice.of(peer).pressure {
            0 => to_fill_link + NEAR_PAGES_ON_A_LINK,
            1..=Condition::FULL => to_fill_link,
            // It is shedding requests.
            _ => 0,
        };
        self.links.is_connected(peer)
            && self.pacer.awaited.count(peer) < most.min(MOST_PAGES_ON_A_LINK)
    }

    fn distance_to(&self, peer: NodeId) -> Micros {
        self.node.reach.distance_to(peer)
    }
}

fn forget(node: &Node, rounds: &[RoundId]) {
    for round in rounds {
        node.pages_coming.lock().remove(round);
    }
}
