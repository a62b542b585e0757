//! The event loops that carry state in bulk: recovery, catch-up, moves and the operator's
//! gathering.
//!
//! Filling an empty node is mostly decrypting and touching new memory, which one core cannot do
//! within the ten seconds promised. So a recovery loop for each core takes a share of the shards.

mod agenda;
mod awaited;
mod pacer;

use std::io;
use std::sync::Arc;

use mio::Poll;
use pawl_core::{Message, Micros, ShardId};
use pawl_trust::Identity;
use pawl_wire::{Frame, Lane};

use self::agenda::Agenda;
use self::pacer::Pacer;
use crate::peers::Exchange;
use crate::state::{Node, give_way};

/// How often every member is polled. While one is not serving, the status loop calls far more
/// often.
const ROUNDS_INTERVAL: Micros = pawl_core::TICK;
/// Nobody is woken when a pause ends or a page becomes overdue, so a loop that waits for a window looks this often.
const ROOM_INTERVAL: Micros = pawl_core::TARGET;
/// A recovery loop asks for a few pages of a move in this time, so that the witnesses' locks and this
/// node's cores are mostly free for clients.
const MOVE_INTERVAL: Micros = 4 * pawl_core::GRANULE;
const SCAN_TIME: Micros = MOVE_INTERVAL / 4;
/// It tries this many shards for those pages, since some have theirs in flight or lack witnesses.
const MOVES_TRIED: usize = 4;
/// A move adds nothing to the log while this much is waiting, since live writes queue behind it.
const MOVE_BACKLOG_BYTES: u64 = 512 << 10;

pub(crate) struct RecoveryLoop {
    node: Arc<Node>,
    exchange: Exchange,
    pacer: Pacer,
    agenda: Agenda,
    index: usize,
    rounds_at: Micros,
    /// When the next pages of a move are due, if this recovery loop has any moves.
    move_at: Option<Micros>,
    /// Counts the polls for moves, to give each shard its turn.
    move_polls: usize,
    /// When members may next look through their tombstones.
    scan_at: Micros,
}

impl RecoveryLoop {
    pub fn new(node: Arc<Node>, index: u16, poll: Poll) -> io::Result<RecoveryLoop> {
        Ok(RecoveryLoop {
            exchange: Exchange::new(&node, Lane::Recovery(index), poll)?,
            pacer: Pacer::new(index.into()),
            agenda: Agenda::default(),
            index: index.into(),
            rounds_at: 0,
            move_at: None,
            move_polls: 0,
            scan_at: 0,
            node,
        })
    }

    pub fn run(mut self) -> anyhow::Result<()> {
        self.dial_first_witnesses();
        loop {
            let awaits_room = self.pacer.end_turn(&self.node, &self.exchange.links);
            let timers = self.move_at.into_iter().chain(self.agenda.owed_pass_at());
            let timers = timers.chain(self.pacer.is_scanning().then_some(self.scan_at));
            let timers =
                timers.chain(awaits_room.then_some(self.exchange.links.now + ROOM_INTERVAL));
            let due_at = timers.fold(self.rounds_at, Micros::min);
            let due_at = if std::mem::take(&mut self.pacer.unfinished) > 0 { 0 } else { due_at };
            self.exchange.begin_turn(Some(due_at.saturating_sub(self.node.now())), |_, _| {})?;
            for (route, frame) in self.exchange.receive() {
                self.handle(route.from, frame);
            }
            self.pacer.note_lost_pages(&self.node, &mut self.exchange.links);
            self.rebuild();
            self.carry_moves();
            self.scan_for_tombstones();
            self.pacer.poll_deferred(&self.node, &mut self.exchange.links);
            if self.exchange.links.now >= self.rounds_at {
                self.rounds_at = self.exchange.links.now + ROUNDS_INTERVAL;
                for shard in share_of(&self.node, self.index, &self.node.shards.active()) {
                    self.pacer.poll(&self.node, shard, &mut self.exchange.links);
                }
            }
            self.exchange.flush();
        }
    }

    /// While the disk is read, and before any peer has said whether it serves.
    fn dial_first_witnesses(&mut self) {
        if let Some(&shard) = share_of(&self.node, self.index, &self.node.shards.held()).first() {
            let layout = self.node.layout();
            let members = layout.settings.membership(shard).members().iter();
            members.filter(|&&it| it != self.node.id).for_each(|&it| self.exchange.links.dial(it));
        }
    }

    fn handle(&mut self, from: Identity, frame: Frame) {
        if let (Identity::Node(from), Frame::Message(page @ Message::Page { shard, round, .. })) =
            (from, frame)
        {
            give_way();
            self.node.shards.take_page(from, shard, page);
            self.pacer.on_page(&self.node, &self.exchange.links, from, shard, round);
            self.agenda.put_back(shard);
            let is_paced = || self.node.shards.with(shard, |it| it.is_copying()) == Some(true);
            if self.node.shards.is_serving(shard) && !is_paced() {
                self.pacer.poll(&self.node, shard, &mut self.exchange.links);
            }
        }
    }

    fn carry_moves(&mut self) {
        let (node, now) = (&self.node, self.exchange.links.now);
        if self.move_at.is_some_and(|at| now < at) {
            return;
        }
        let shards = share_of(&self.node, self.index, &node.recovery_plan.read().moves);
        self.move_at = (!shards.is_empty()).then_some(now + MOVE_INTERVAL);
        let is_behind =
            node.shards.log.0.get().is_some_and(|log| log.backlog_bytes() > MOVE_BACKLOG_BYTES);
        for _ in 0..shards.len().min(MOVES_TRIED) {
            self.move_polls += 1;
            let shard = shards[self.move_polls % shards.len()];
            let is_held = is_behind && node.shards.is_on_disk(shard);
            self.pacer.poll_or_hold(node, shard, is_held, &mut self.exchange.links);
            if self.pacer.has_just_asked(shard, now) {
                break;
            }
        }
    }

    /// Takes turns for up to [`SCAN_TIME`], and then leaves the rest of a [`MOVE_INTERVAL`] to clients.
    fn scan_for_tombstones(&mut self) {
        let began = self.exchange.links.now;
        if self.pacer.is_scanning() && began >= self.scan_at {
            self.scan_at = began + MOVE_INTERVAL;
            self.pacer.scan_on(&self.node, &mut self.exchange.links);
            while self.pacer.is_scanning() && self.node.now() < began + SCAN_TIME {
                self.pacer.scan_on(&self.node, &mut self.exchange.links);
            }
        }
    }

    /// Keeps recovery's pages flowing.
    fn rebuild(&mut self) {
        let (node, began) = (&self.node, self.node.now());
        let share = || share_of(node, self.index, &node.recovery_plan.read().recoveries);
        let is_a_pass = self.agenda.try_pass(share, began);
        if !self.agenda.is_empty() {
            // The next flush may be the one that makes room, or that ends a recovery.
            self.exchange.await_next_flush();
        }
        while let Some(shard) = self.agenda.take_next() {
            if node.shards.is_serving(shard) || !self.pacer.is_worth_a_poll(shard, began) {
                continue;
            }
            self.pacer.poll(node, shard, &mut self.exchange.links);
            if node.shards.is_serving(shard) {
                node.status_loop.wake();
            }
            // Peers wait for this loop's pages while a member works on its tables.
            if self.pacer.is_full(node, &self.exchange.links) || self.pacer.unfinished > 0 {
                self.agenda.put_back(shard);
                break;
            }
        }
        if is_a_pass {
            self.agenda.on_passed(began, node.now());
        }
    }
}

/// A page returns to the recovery loop that asked, so a shard may change hands at any time.
fn share_of(node: &Node, index: usize, shards: &[ShardId]) -> Vec<ShardId> {
    shards.iter().skip(index).step_by(node.recovery_loops.len()).copied().collect()
}
