//! A cell that has lost its majority fails no request of another, and its own are refused quickly.

use pawl_client_core::LinkChange;
use pawl_core::{Advice, Condition, Room, Route, Routes, ShardId};

use super::*;

/// Those of cell 0 are the first eleven. Shard N has its replicas from node N on.
const NODES: NodeId = 22;
const CELL: NodeId = 11;
const WRITTEN: Outcome = Outcome::Written { existed: true };

/// A client, and nodes that answer within a millisecond if they can.
struct Split {
    rig: Rig,
    /// They hear only each other, and the client.
    cut_off: Vec<NodeId>,
    are_dead: bool,
    /// A node holds the requests that it cannot serve, until it has given up the others.
    refuses: bool,
    advice: Advice,
}

impl Split {
    fn new(first: NodeId, cut_off: &[NodeId], advice: &Advice, seed: u64) -> Split {
        let route = |first: NodeId| {
            let seat = |place| first / CELL * CELL + (first + place) % CELL;
            let nodes = Vec::from_iter((0..8).map(seat));
            let membership = Membership::new(&nodes[..5], &nodes[5..], QuorumRule::ByRack, |it| {
                nodes.iter().position(|&node| node == it).unwrap() as u16 % 3
            });
            Route::of(&membership.unwrap(), |node| node / CELL)
        };
        let routes = Routes::from_iter(&Vec::from_iter((0..NODES).map(route)));
        let rig = Rig { client: DirectClient::new(routes, seed), ..Rig::new() };
        let (cut_off, advice) = (cut_off.to_vec(), advice.clone());
        let mut split = Split { rig, cut_off, are_dead: false, refuses: true, advice };
        split.welcome(first);
        split
    }

    fn hears(&self, node: NodeId, other: NodeId) -> bool {
        self.cut_off.contains(&node) == self.cut_off.contains(&other)
    }

    fn advice_of(&self, node: NodeId) -> Advice {
        let unheard = (0..NODES).filter(|&it| !self.hears(node, it));
        let advice = Advice::from_iter(unheard.map(|it| (it, Condition::AWAY)));
        advice.with_room(self.advice.room).for_a_crowd_of(self.advice.clients())
    }

    fn welcome(&mut self, node: NodeId) {
        self.rig.client.on_connected(node);
        self.rig.client.on_welcome(node, self.advice_of(node), self.rig.now);
    }

    fn take_turn(&mut self) {
        let now = self.rig.now;
        while let Some(change) = self.rig.client.take_change(now, &mut self.rig.asked) {
            match change {
                LinkChange::Dial { node, .. } if self.are_dead && self.cut_off.contains(&node) => {
                    self.rig.client.on_dial_failed(node, now)
                }
                LinkChange::Dial { node, .. } => self.welcome(node),
                LinkChange::Close(_) => {}
            }
        }
        for (node, call) in std::mem::take(&mut self.rig.asked) {
            let voters = call.shard / CELL * CELL..(call.shard / CELL + 1) * CELL;
            let has_majority = voters.filter(|&it| self.hears(node, it)).count() > 5;
            let reply = match () {
                _ if call.ask == Ask::Ping => CallReply::Pong,
                _ if !has_majority && !self.refuses => continue,
                _ if !has_majority => CallReply::Ran(writes::NO_QUORUM),
                _ if is_brief(&call) => settled(1).reply_to(&call),
                _ => CallReply::Ran(WRITTEN),
            };
            for reply in [CallReply::Advice(self.advice_of(node)), reply] {
                self.rig.client.on_reply(node, call.id, reply, now, &mut self.rig.asked);
            }
        }
        self.rig.client.before_sending();
        self.rig.pass(MILLISECOND);
    }

    /// Gives the outcome, and how long it took.
    fn run(&mut self, shard: ShardId, operation: Operation) -> (Outcome, Micros) {
        let began = self.rig.now;
        self.rig.client.submit(0, shard, operation, began, &mut self.rig.asked);
        loop {
            self.take_turn();
            if let Some(outcome) = self.rig.outcomes().pop() {
                return (outcome, self.rig.now - began);
            }
        }
    }
}

/// A few clients, and a crowd that keeps only a node of each cell.
fn sizes() -> [Advice; 2] {
    [Advice::default(), Advice::default().with_room(Room::Tight).for_a_crowd_of(10_000)]
}

fn operations() -> [(Operation, Outcome); 3] {
    let write = |version| (Operation::write(b"key", version, None), WRITTEN);
    [(read(), found(1)), write(0), write(5)]
}

const MOST_OF_CELL_0: &[NodeId] = &[0, 1, 3, 4, 6, 7];

/// In the last, a few nodes of cell 1 are cut off with those.
fn cuts() -> [(&'static [NodeId], Advice); 3] {
    let [few, crowd] = sizes();
    [(MOST_OF_CELL_0, few.clone()), (MOST_OF_CELL_0, crowd), (&[0, 1, 3, 4, 6, 7, 11, 15], few)]
}

#[test]
fn a_new_client_is_served_by_the_other_cell_whichever_node_it_meets_first() {
    for (cut, size) in cuts() {
        for (first, shard) in (0..NODES).flat_map(|it| (CELL..NODES).map(move |shard| (it, shard)))
        {
            for (operation, outcome) in operations() {
                let mut split = Split::new(first, cut, &size, (first * NODES + shard).into());
                let (ended, _) = split.run(shard, operation);
                assert_eq!(ended, outcome, "shard {shard}, from node {first}");
            }
        }
    }
}

#[test]
fn so_is_an_old_one_that_uses_both_cells_even_before_the_nodes_refuse_anything() {
    for (cut, size) in cuts() {
        for (seed, refuses) in (0..20).map(|seed| (seed, seed % 2 == 0)) {
            let mut split = Split::new(0, &[], &size, seed);
            (0..500).for_each(|_| split.take_turn());
            (split.cut_off, split.refuses) = (cut.to_vec(), refuses);
            for (shard, (operation, outcome)) in
                (CELL..NODES).flat_map(|shard| operations().map(|it| (shard, it)))
            {
                split.run(shard - CELL, read());
                assert_eq!(split.run(shard, operation).0, outcome, "shard {shard}, seed {seed}");
            }
        }
    }
}

#[test]
fn a_lost_cells_requests_are_refused_without_waiting_for_their_deadline() {
    for size in sizes() {
        let mut split = Split::new(20, MOST_OF_CELL_0, &size, 1);
        split.are_dead = true;
        (0..500).for_each(|_| split.take_turn());
        for (operation, outcome) in operations() {
            let (ended, took) = split.run(0, operation.clone());
            assert!(ended == writes::NO_QUORUM && took < 10 * MILLISECOND, "{ended:?} in {took}");
            assert_eq!(split.run(CELL, operation).0, outcome);
        }
        (split.cut_off, split.are_dead) = (Vec::new(), false);
        assert_eq!(split.run(0, read()).0, found(1));
    }
}
