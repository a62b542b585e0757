//! When a client opens and closes connections, to keep the [cover](super::cover) that the nodes have room for.
//!
//! A whole crowd loses a node, or starts, at one moment. So each client draws its *turn* for each node
//! from a window that the nodes give, and that grows with the crowd. Until then its requests go through
//! the nodes that it has. A node that advice calls away is not dialled, since it is dead or still loading.
//!
//! For the same reason a client reviews its breadth at random times, about once in a window. A node that it
//! has lost stays in its cover, so that the crowd is even again when the node returns.

use std::collections::{BTreeMap, BTreeSet};

use pawl_core::{
    BRIEF_WAIT, Breadth, Calls, INTERVAL, MEMORY, Micros, NodeId, Routes, SLOW_ROUND, Seat,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::cover::{self, FEWEST_NODES};
use super::nodes::Nodes;

/// After this long, a node is dialled once although it is called away. The advice may be wrong.
const LONGEST_DEFERRAL: Micros = 10 * MEMORY;
/// A login costs as much as many reads, so a crowd puts off its return to a node that sheds. A new client does not
/// wait, since it is the lack of connections that makes its reads slow.
const MOST_TURNS_MISSED: Micros = 3;
const SHORTEST_REVIEW: Micros = 5 * MEMORY;

#[derive(Clone)]
pub(super) struct Dials {
    pub breadth: Breadth,
    /// The one node to use, if no other is allowed.
    pinned: Option<NodeId>,
    /// It prefers the nodes that have the lowest hashes under this seed. So a crowd spreads evenly, and few moves
    /// change its covers.
    seed: u64,
    cover: Vec<NodeId>,
    /// The cover, and those that stand in for the nodes of it that are lost.
    pub wanted: BTreeSet<NodeId>,
    /// Those whose connection or last dial has failed, and how many dials have.
    lost: BTreeMap<NodeId, u32>,
    waiting: BTreeMap<NodeId, Dial>,
    /// No turn is taken early before this.
    next_early_at: Micros,
    under_way: BTreeSet<NodeId>,
    /// Open connections that are not wanted.
    pub surplus: Vec<NodeId>,
    /// `None` until a node has welcomed the client.
    review_at: Option<Micros>,
    /// The span from which that time was drawn.
    review_window: Micros,
    /// The review that is due has asked some nodes for their advice.
    has_asked: bool,
    /// Since the last review.
    was_busy: bool,
}

#[derive(Clone, Copy)]
struct Dial {
    wanted_at: Micros,
    /// The end of its pause, which no haste shortens.
    earliest: Micros,
    turn: Micros,
}

impl Dials {
    pub fn new(seed: u64) -> Dials {
        Dials {
            breadth: Breadth::All,
            pinned: None,
            seed,
            cover: Vec::new(),
            wanted: BTreeSet::new(),
            lost: BTreeMap::new(),
            waiting: BTreeMap::new(),
            next_early_at: 0,
            under_way: BTreeSet::new(),
            surplus: Vec::new(),
            review_at: None,
            review_window: 0,
            has_asked: false,
            was_busy: false,
        }
    }

    pub fn pin(&mut self, node: NodeId) {
        self.pinned = Some(node);
    }

    /// A crowd that is starting fills the nodes faster than reviews would find out.
    pub fn on_welcome(&mut self, node: NodeId, map: &Routes, nodes: &mut Nodes, now: Micros) {
        self.under_way.remove(&node);
        self.lost.remove(&node);
        let breadth = self.breadth.min(self.allowed(nodes).1);
        if breadth != self.breadth || self.cover.is_empty() {
            self.breadth = breadth;
            self.choose_cover(map);
        }
        if self.review_at.is_none() && self.pinned.is_none() {
            self.plan_review(nodes, now);
        }
        self.follow_cover(map, nodes, now);
    }

    pub fn on_disconnected(&mut self, node: NodeId, map: &Routes, nodes: &mut Nodes, now: Micros) {
        if self.wanted.contains(&node) {
            self.lost.insert(node, 0);
            // The whole crowd has lost it, so even those that are now short must not all dial at once.
            if nodes.connected().any(|it| nodes.is_promising(it, now)) {
                self.next_early_at = now + nodes.draw_below(nodes.dial_window / 8);
            }
            self.follow_cover(map, nodes, now);
        }
        self.surplus.retain(|&it| it != node);
    }

    pub fn on_dial_failed(&mut self, node: NodeId, map: &Routes, nodes: &mut Nodes, now: Micros) {
        self.under_way.remove(&node);
        let failures = self.lost.entry(node).or_default();
        *failures = failures.saturating_add(1);
        self.follow_cover(map, nodes, now);
    }

    /// The cover changes as little as it can, since the whole crowd hears of a move.
    pub fn on_moved(&mut self, map: &Routes, nodes: &mut Nodes, now: Micros) {
        self.choose_cover(map);
        self.follow_cover(map, nodes, now);
    }

    pub fn on_busy(&mut self, map: &Routes, nodes: &mut Nodes, now: Micros) {
        if !std::mem::replace(&mut self.was_busy, true) {
            self.fit_breadth(map, nodes, now);
        }
    }

    /// A client that is idle hears nothing, and would keep connections that others need. So it asks.
    pub fn review(&mut self, map: &Routes, nodes: &mut Nodes, now: Micros, out: &mut dyn Calls) {
        if self.review_at.is_none_or(|at| now < at) {
            return;
        }
        // It has since heard of a far larger crowd, whose reviews would all come together.
        if nodes.dial_window > 2 * self.review_window && !self.has_asked {
            return self.plan_review(nodes, now);
        }
        self.has_asked = !self.has_asked && nodes.ask_for_room(self.breadth, now, out);
        if self.has_asked {
            self.review_at = Some(now + BRIEF_WAIT);
            return;
        }
        self.fit_breadth(map, nodes, now);
        // One that is not being dialled would stay lost for ever.
        self.lost.retain(|node, _| self.wanted.contains(node));
        self.was_busy = false;
        self.plan_review(nodes, now);
    }

    /// Gives a node that is to be dialled now, and how many dials to it have failed.
    pub fn take_due(&mut self, nodes: &mut Nodes, now: Micros) -> Option<(NodeId, u32)> {
        loop {
            let (node, due_at) = self.next_dial(nodes, now).filter(|&(_, due_at)| due_at <= now)?;
            let condition = nodes.peers.advice.of(node);
            let is_costly = condition.shed_percent() > 0;
            let can_wait = is_costly && self.lost.contains_key(&node) && !self.is_short(nodes, now);
            let deferral = if can_wait { MOST_TURNS_MISSED * nodes.dial_window } else { 0 };
            let deferral = deferral.max(if condition.is_away { LONGEST_DEFERRAL } else { 0 });
            let dial = self.waiting.get_mut(&node).expect("it is waiting");
            if now < dial.wanted_at + deferral {
                dial.earliest = now + INTERVAL;
                dial.turn = dial.earliest + nodes.draw_below(nodes.dial_window);
                continue;
            }
            if due_at < dial.turn {
                self.next_early_at = now + INTERVAL;
            }
            self.waiting.remove(&node);
            self.under_way.insert(node);
            return Some((node, self.failures(node)));
        }
    }

    /// When the next dial or review is due.
    pub fn due_at(&self, nodes: &Nodes, now: Micros) -> Option<Micros> {
        self.next_dial(nodes, now).map(|(_, at)| at).into_iter().chain(self.review_at).min()
    }

    /// Whether too few of the wanted connections work to ride out one more fault. A client then takes one
    /// turn early in each interval, and closes nothing.
    pub fn is_short(&self, nodes: &Nodes, now: Micros) -> bool {
        let wanted = || self.wanted.iter().copied();
        let working = || wanted().filter(|&node| nodes.is_promising(node, now));
        let enough = FEWEST_NODES - usize::from(self.breadth < Breadth::All);
        let rack = working().next().and_then(|node| nodes.rack(node));
        let is_elsewhere = |node| nodes.rack(node) != rack;
        working().take(enough).count() < enough
            || (!working().any(is_elsewhere) && wanted().any(is_elsewhere))
    }

    /// Whether each node that it wants is connected, has failed, or is called away.
    pub fn has_tried_all(&self, nodes: &Nodes) -> bool {
        self.wanted.iter().all(|&node| {
            nodes.is_connected(node)
                || self.lost.contains_key(&node)
                || nodes.peers.advice.of(node).is_away
        })
    }

    /// The least and the most breadth that the nodes' room calls for. A client widens only if all its nodes
    /// ask for that, or nodes that differ would have it change back and forth.
    fn allowed(&self, nodes: &Nodes) -> (Breadth, Breadth) {
        match nodes.least_room().zip(nodes.usual_room()) {
            None => (Breadth::Cells, Breadth::All),
            Some((_, usual)) if self.was_busy => (usual.breadth_when_busy(), Breadth::All),
            Some((least, usual)) => (least.breadths().0, usual.breadths().1),
        }
    }

    fn fit_breadth(&mut self, map: &Routes, nodes: &mut Nodes, now: Micros) {
        let (least, most) = self.allowed(nodes);
        if !(least..=most).contains(&self.breadth) {
            self.breadth = self.breadth.clamp(least, most);
            self.choose_cover(map);
        }
        self.follow_cover(map, nodes, now);
    }

    fn choose_cover(&mut self, map: &Routes) {
        self.cover = match (self.pinned, self.breadth) {
            (Some(node), _) => vec![node],
            (None, Breadth::Cells) => cover::of_cells(&self.candidates(map), FEWEST_NODES),
            (None, Breadth::All) => self.candidates(map).iter().map(|it| it.node).collect(),
        };
    }

    /// The best first.
    fn candidates(&self, map: &Routes) -> Vec<Seat> {
        let mut seats = cover::holders(map);
        seats.sort_by_cached_key(|it| xxh3_64_with_seed(&it.node.to_le_bytes(), self.seed));
        seats
    }

    /// Works out what to open and what to close.
    fn follow_cover(&mut self, map: &Routes, nodes: &mut Nodes, now: Micros) {
        self.wanted = self.cover.iter().copied().chain(self.stand_ins(map, nodes, now)).collect();
        self.surplus = nodes.connected().filter(|node| !self.wanted.contains(node)).collect();
        self.waiting.retain(|&node, _| self.wanted.contains(&node) && !nodes.is_connected(node));
        for &node in self.wanted.difference(&self.under_way) {
            if !nodes.is_connected(node) && !self.waiting.contains_key(&node) {
                let pause = (SLOW_ROUND * ((1 << self.failures(node).min(8)) - 1)).min(MEMORY);
                let earliest = now + pause / 2 + nodes.draw_below(pause / 2);
                let turn = earliest + nodes.draw_below(nodes.dial_window);
                self.waiting.insert(node, Dial { wanted_at: now, earliest, turn });
            }
        }
    }

    /// A client keeps a node of each cell, and two in two racks, among those that it has not lost.
    fn stand_ins(&self, map: &Routes, nodes: &Nodes, now: Micros) -> Vec<NodeId> {
        let is_lost =
            |node: NodeId| self.lost.contains_key(&node) || nodes.peers.is_away(node, now);
        if self.breadth == Breadth::All
            || self.pinned.is_some()
            || !self.cover.iter().any(|&it| is_lost(it))
        {
            return Vec::new();
        }
        let (lost, mut rest): (Vec<_>, Vec<_>) =
            self.candidates(map).into_iter().partition(|it| is_lost(it.node));
        rest.sort_by_cached_key(|it| {
            (!self.cover.contains(&it.node), !nodes.is_connected(it.node))
        });
        let mut chosen = cover::of_cells(&rest, FEWEST_NODES - 1);
        // All have failed, so the others take turns beside the cover.
        let others = lost
            .iter()
            .map(|it| it.node)
            .filter(|node| rest.len() < 2 && !self.cover.contains(node));
        chosen.extend(others.min_by_key(|&node| self.failures(node)));
        chosen
    }

    fn failures(&self, node: NodeId) -> u32 {
        self.lost.get(&node).copied().unwrap_or(0)
    }

    fn plan_review(&mut self, nodes: &mut Nodes, now: Micros) {
        self.review_window = nodes.dial_window.max(SHORTEST_REVIEW);
        self.review_at = Some(now + SHORTEST_REVIEW + nodes.draw_below(self.review_window));
    }

    /// The node that is due first, and when.
    fn next_dial(&self, nodes: &Nodes, now: Micros) -> Option<(NodeId, Micros)> {
        let is_short = !self.waiting.is_empty() && self.is_short(nodes, now);
        let due_at = |dial: &Dial| match () {
            // Busy clients are few, and would overload the few nodes that they had.
            _ if !nodes.is_quiet => dial.earliest,
            _ if is_short => dial.turn.min(dial.earliest.max(self.next_early_at)),
            _ => dial.turn,
        };
        let first = self.waiting.iter().min_by_key(|(_, dial)| (due_at(dial).max(now), dial.turn));
        first.map(|(&node, dial)| (node, due_at(dial)))
    }
}
