//! Sets the pace of recovery and catch-up: a few shards at a time, no more pages than each witness's
//! [window](PageWindow) has room for, and for a replica only while the disk keeps up.

use std::collections::{HashMap, VecDeque};

use pawl_core::{
    Message, Micros, NodeId, Outbox, Pull, Quota, Replica, RoundId, ShardId, serving_peers,
};

use super::awaited::Awaited;
use crate::layout::is_newcomer;
use crate::peers::Links;
use crate::state::{Node, OVERDUE, PAGE_TIME, PageWindow, Path};

/// So many shards may await full pages at once.
const MOST_TRANSFERS: f32 = 8.0;
/// And so many from peers that are busy, unless writes await the recovery.
const MOST_FROM_BUSY_PEERS: f32 = 1.0;
/// A fingerprint, or all of a tiny shard, counts as so much of a page. Otherwise each would cost a round trip.
const LEAST_WEIGHT: f32 = 1.0 / 16.0;
/// How long a member waits before it leaves a slow peer.
const LOOK_INTERVAL: Micros = pawl_core::TICK / 2;
/// With these on their way, the witness makes one page while this node takes in another.
const NEAR_PAGES_ON_A_LINK: usize = 4;
/// The witness would drop what did not fit its link's queue.
const MOST_PAGES_ON_A_LINK: usize = 48;
/// Live writes queue behind whatever recovery has put in the log.
const MAX_BACKLOG_BYTES: u64 = 16 << 20;
/// If writes wait for the recovery itself, one of the log's largest batches fills while another is flushed.
const AWAITED_BACKLOG_BYTES: u64 = 2 * pawl_disk::LARGEST_BATCH_BYTES;

#[derive(Default)]
pub(super) struct Pacer {
    /// Of its recovery loop.
    index: usize,
    /// The witness in whose window's queue this loop has a place.
    queued_for: Option<NodeId>,
    /// The shard of the present poll has been told to wait for that.
    is_turned_away: bool,
    /// The witnesses whose windows may have gained room in this turn.
    eased: Vec<NodeId>,
    /// The last pull of each shard that awaits a page.
    asked: HashMap<ShardId, Asked>,
    /// When each shard that awaits a page, however late, is next worth a poll.
    look_at: HashMap<ShardId, Micros>,
    /// Serving members that were polled while too many pages were in flight. One may be catching up,
    /// which should not wait for the next round. Ahead of them is any member that waits for a window.
    deferred: VecDeque<ShardId>,
    /// Serving members that are part of the way through their tombstones.
    scanning: VecDeque<ShardId>,
    awaited: Awaited,
    /// The polls since the loop last waited that have left a member wanting another turn.
    pub unfinished: usize,
}

struct Asked {
    at: Micros,
    witness: NodeId,
    /// How much of a full page its answer can be.
    weight: f32,
}

struct CountingOutbox<'a> {
    node: &'a Node,
    links: &'a mut Links,
    pacer: &'a mut Pacer,
    shard: ShardId,
    /// Of a page of that shard's records.
    weight: f32,
    /// At the quota. One that is new to a move, or fenced and not gathering, goes at the operator's pace, and might never pass a turn on.
    takes_turns: bool,
    /// It recovers, and holds more than any peer does.
    shrinks: bool,
}

impl Pacer {
    pub fn new(index: usize) -> Pacer {
        Pacer { index, ..Pacer::default() }
    }

    /// Call this once the replica has the page, or another loop might meanwhile take it for lost.
    pub fn on_page(
        &mut self,
        node: &Node,
        links: &Links,
        from: NodeId,
        shard: ShardId,
        round: RoundId,
    ) {
        self.asked.remove(&shard);
        self.look_at.remove(&shard);
        with_window(node, links, from, |window, path| window.on_page(round, path, links.now));
        let rounds = self.awaited.on_page(from, round);
        self.forget(node, rounds);
    }

    pub fn note_lost_pages(&mut self, node: &Node, links: &mut Links) {
        let rounds = self.awaited.give_up(|witness| links.await_reply_from(witness));
        if !rounds.is_empty() {
            self.look_at.clear();
        }
        self.forget(node, rounds);
    }

    /// Passes on the room that this loop has not used. True if it is itself waiting for room.
    pub fn end_turn(&mut self, node: &Node, links: &Links) -> bool {
        let has_missed_room = self.queued_for.is_some() && !self.awaits_room(node, links);
        if has_missed_room {
            self.leave_queue(node);
            // The room may have come after the last poll.
            self.unfinished += 1;
        }
        for witness in self.eased.drain(..) {
            let admitted = with_window(node, links, witness, |window, path| {
                Vec::from_iter(window.admitted(path, links.now))
            });
            admitted.into_iter().for_each(|index| node.recovery_loops[index].wake());
        }
        self.queued_for.is_some()
    }

    /// A member that awaits a page can do nothing but leave a slow peer. To poll hundreds at each pass would take
    /// the cores that those pages need.
    pub fn is_worth_a_poll(&mut self, shard: ShardId, now: Micros) -> bool {
        let Some(at) = self.look_at.get_mut(&shard) else { return true };
        let is_due = now >= *at;
        if is_due {
            *at = now + LOOK_INTERVAL;
        }
        is_due
    }

    pub fn has_just_asked(&self, shard: ShardId, now: Micros) -> bool {
        self.asked.get(&shard).is_some_and(|it| it.at == now)
    }

    pub fn is_full(&mut self, node: &Node, links: &Links) -> bool {
        self.asked.retain(|_, it| links.now < it.at + OVERDUE);
        let is_awaited = node.recovery_plan.read().is_awaited;
        let is_busy = |it: &&Asked| path_to(node, links, it.witness).is_too_busy();
        let of_busy = self.asked.values().filter(is_busy).map(|it| it.weight);
        self.asked.values().map(|it| it.weight).sum::<f32>() >= MOST_TRANSFERS
            || (!is_awaited && of_busy.sum::<f32>() >= MOST_FROM_BUSY_PEERS)
            || self.awaits_room(node, links)
    }

    pub fn poll(&mut self, node: &Node, shard: ShardId, links: &mut Links) {
        self.poll_or_hold(node, shard, false, links);
    }

    /// If it `is_held`, the member asks for no page.
    pub fn poll_or_hold(&mut self, node: &Node, shard: ShardId, is_held: bool, links: &mut Links) {
        let (shards, now) = (&node.shards, links.now);
        let is_disk_behind = match shards.log.0.get() {
            _ if !shards.is_on_disk(shard) => false,
            Some(log) if node.recovery_plan.read().is_awaited => {
                log.backlog_bytes() > AWAITED_BACKLOG_BYTES
            }
            Some(log) => log.backlog_bytes() > MAX_BACKLOG_BYTES,
            // It has nothing to do yet.
            None => return,
        };
        let is_full = self.is_full(node, links);
        let layout = node.layout();
        let mut peers = node.view.read().reports(shard, &layout.settings);
        peers.retain(|&(peer, _)| peer != node.id);
        // A handshake takes several round trips, so the next witness is dialled while the first is copied.
        if !shards.is_serving(shard) {
            serving_peers(&peers).1.into_iter().for_each(|peer| links.dial(peer));
        }
        let most_bytes = peers.iter().map(|it| it.1.usage.bytes).max().unwrap_or(u64::MAX);
        let most_held = peers.iter().map(|it| it.1.usage.memory_bytes()).max().unwrap_or(u64::MAX);
        let weight =
            (most_bytes as f32 / layout.settings.page_bytes as f32).clamp(LEAST_WEIGHT, 1.0);
        let (must_wait, out) = (
            is_held || is_full || is_disk_behind || node.process.is_shut_out(),
            &mut CountingOutbox {
                node,
                links,
                pacer: self,
                shard,
                weight,
                takes_turns: false,
                shrinks: false,
            },
        );
        let can_flush =
            !(shards.is_on_disk(shard) && shards.log.0.get().is_some_and(|it| it.is_failing()));
        let is_recovering =
            |it: &Replica| it.can_recover() && can_flush && !is_newcomer(it.membership(), node.id);
        let polled = shards.with(shard, |replica| {
            out.takes_turns = replica.is_serving() || is_recovering(replica);
            out.shrinks = is_recovering(replica) && replica.memory_bytes() > most_held;
            // Under the lock, so that no other loop's older look can come after this one.
            replica.set_early(!node.process.is_admitted());
            replica.set_generation(node.process.generation());
            replica.set_process(node.process.number());
            replica.poll(now, &peers, must_wait, &shards.log, out);
            let wants_more = replica.wants_another_turn(&shards.log);
            let is_catching_up = replica.is_serving() && (wants_more || replica.is_transferring());
            (wants_more, is_catching_up || is_recovering(replica))
        });
        let (wants_more, needs_its_turn) = polled.unwrap_or_default();
        let is_done = |it| (it == shard && !needs_its_turn) || !shards.is_held(it);
        self.deferred.extend(node.copy_turns.lock().pass_on_if(is_done));
        if std::mem::take(&mut self.is_turned_away) {
            self.deferred.retain(|&it| it != shard);
            self.deferred.push_front(shard);
        } else if is_full && !is_held && shards.is_serving(shard) && !self.deferred.contains(&shard)
        {
            self.deferred.push_back(shard);
        }
        if !wants_more || must_wait {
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
        while !self.is_full(node, links)
            && let Some(shard) = self.deferred.pop_front()
        {
            self.poll(node, shard, links);
        }
    }

    fn awaits_room(&self, node: &Node, links: &Links) -> bool {
        self.queued_for.is_some_and(|witness| !self.has_room(node, links, witness))
    }

    fn has_room(&self, node: &Node, links: &Links, witness: NodeId) -> bool {
        with_window(node, links, witness, |it, path| it.has_room_for(self.index, path, links.now))
    }

    fn leave_queue(&mut self, node: &Node) {
        if let Some(witness) = self.queued_for.take() {
            node.page_windows.lock().entry(witness).or_default().leave_queue(self.index);
            self.eased.push(witness);
        }
    }

    fn forget(&mut self, node: &Node, rounds: Vec<RoundId>) {
        for round in rounds {
            let Some(witness) = node.pages_coming.lock().remove(&round) else { continue };
            node.page_windows.lock().entry(witness).or_default().forget(round);
            self.eased.extend((!self.eased.contains(&witness)).then_some(witness));
        }
    }
}

impl CountingOutbox<'_> {
    /// The pages on their way count too, or each loop would have asked for several by the time that the margin
    /// was used up.
    fn has_memory_for_page(&self) -> bool {
        let Node { shards, copy_turns, page_windows, .. } = self.node;
        if !self.takes_turns {
            return true;
        }
        let pages: f32 = page_windows.lock().values().map(PageWindow::pages_awaited).sum();
        let coming_bytes = pages * self.node.layout().settings.page_bytes as f32;
        shards.memory.quota_after(coming_bytes as u64) != Quota::Spent
            || copy_turns.lock().take(self.shard, self.shrinks)
    }
}

impl Outbox for CountingOutbox<'_> {
    fn send(&mut self, to: NodeId, message: Message) {
        let Message::Pull { shard, round, ref pull, .. } = message else {
            return self.links.send(to, message);
        };
        let is_for_records = matches!(pull, Pull::Ranges(..));
        let weight = if is_for_records { self.weight } else { LEAST_WEIGHT };
        self.pacer.look_at.entry(shard).or_insert(self.links.now + LOOK_INTERVAL);
        self.pacer.asked.insert(shard, Asked { at: self.links.now, witness: to, weight });
        self.links.send(to, message);
        if let Some(link) = self.links.await_reply_from(to) {
            self.pacer.awaited.on_pull(to, round, link);
            self.node.pages_coming.lock().insert(round, to);
            if is_for_records {
                self.node.page_windows.lock().entry(to).or_default().on_pull(
                    round,
                    weight,
                    self.node.now(),
                );
            }
        }
    }

    fn is_page_coming(&self, round: RoundId) -> bool {
        self.node.pages_coming.lock().contains_key(&round)
    }

    fn owes_a_page(&self, peer: NodeId) -> bool {
        self.node.pages_coming.lock().values().any(|&witness| witness == peer)
    }

    fn take_turn_for_page(&mut self, peer: NodeId) -> bool {
        if !self.has_memory_for_page() {
            return false;
        }
        let CountingOutbox { node, links, pacer, .. } = self;
        if pacer.queued_for != Some(peer) {
            pacer.leave_queue(node);
        }
        let has_room = with_window(node, links, peer, |window, path| {
            window.take_turn(pacer.index, path, links.now)
        });
        pacer.queued_for = (!has_room).then_some(peer);
        pacer.is_turned_away |= !has_room;
        has_room
    }

    fn has_room_for_page(&self, peer: NodeId) -> bool {
        let CountingOutbox { node, links, pacer, .. } = self;
        let most = (self.distance_to(peer) / PAGE_TIME) as usize + NEAR_PAGES_ON_A_LINK;
        links.is_connected(peer)
            && pacer.awaited.count(peer) < most.min(MOST_PAGES_ON_A_LINK)
            && pacer.queued_for != Some(peer)
            && pacer.has_room(node, links, peer)
            && self.has_memory_for_page()
    }

    fn distance_to(&self, peer: NodeId) -> Micros {
        self.node.reach.distance_to(peer)
    }
}

fn path_to(node: &Node, links: &Links, peer: NodeId) -> Path {
    let plan = node.recovery_plan.read();
    let (is_urgent, is_overdue) = (plan.is_awaited, plan.is_overdue);
    drop(plan);
    let condition = if is_overdue { Default::default() } else { links.advice.of(peer) };
    Path { distance: node.reach.distance_to(peer), condition, is_urgent }
}

fn with_window<T>(
    node: &Node,
    links: &Links,
    peer: NodeId,
    act: impl FnOnce(&mut PageWindow, Path) -> T,
) -> T {
    let path = path_to(node, links, peer);
    act(node.page_windows.lock().entry(peer).or_default(), path)
}
