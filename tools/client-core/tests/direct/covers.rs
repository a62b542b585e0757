//! Which connections a client keeps when the nodes are short of room.

use std::collections::BTreeSet;

use pawl_client_core::LinkChange;
use pawl_core::{Advice, Room, Route, Routes};

use super::dials::advised;
use super::*;

/// A client of 30 nodes, whose dials end at once.
struct Covered {
    rig: Rig,
    open: BTreeSet<NodeId>,
    dead: Vec<NodeId>,
    logins: usize,
    room: Room,
}

impl Covered {
    fn new(room: Room) -> Covered {
        let rig = advised(&[0], Advice::default().with_room(room), 30);
        let mut covered = Covered { rig, open: [0].into(), dead: Vec::new(), logins: 1, room };
        covered.pass(0);
        covered
    }

    fn pass(&mut self, time: Micros) {
        let (Rig { client, now, .. }, advice) =
            (&mut self.rig, Advice::default().with_room(self.room));
        let (end, mut soundings) = (*now + time, Vec::new());
        loop {
            while let Some(change) = client.take_change(*now, &mut soundings) {
                match change {
                    LinkChange::Close(node) => assert!(self.open.remove(&node)),
                    LinkChange::Dial { node, .. } if self.dead.contains(&node) => {
                        client.on_dial_failed(node, *now)
                    }
                    LinkChange::Dial { node, .. } => {
                        assert!(self.open.insert(node));
                        self.logins += 1;
                        client.on_connected(node);
                        client.on_welcome(node, advice.clone(), *now);
                    }
                }
            }
            for (node, call) in soundings.drain(..) {
                for reply in [CallReply::Advice(advice.clone()), CallReply::Pong] {
                    client.on_reply(node, call.id, reply, *now, &mut Vec::new());
                }
            }
            let Some(at) = client.next_change_at(*now).filter(|&at| at <= end) else {
                return *now = end;
            };
            *now = at;
        }
    }

    fn kill(&mut self, nodes: Vec<NodeId>) {
        for &node in nodes.iter().filter(|node| self.open.remove(node)) {
            self.rig.disconnect(node);
        }
        self.dead = nodes;
    }
}

#[test]
fn an_idle_client_follows_the_nodes_room() {
    let mut client = Covered::new(Room::Empty);
    let fuller = [(Room::Ample, 30), (Room::Tight, 3), (Room::Full, 3)];
    let emptier = [(Room::Tight, 3), (Room::Ample, 3), (Room::Empty, 30)];
    for (room, connections) in fuller.into_iter().chain(emptier) {
        client.room = room;
        client.pass(60 * SECOND);
        assert_eq!(client.open.len(), connections, "{room:?}");
    }
}

#[test]
fn a_client_has_every_node_only_while_it_is_busy() {
    let mut client = Covered::new(Room::Tight);
    let cover = client.open.clone();
    (0..200u8).for_each(|key| client.rig.submit(Operation::Read { key: Key::new(&[key]) }));
    client.pass(0);
    assert_eq!(client.open.len(), 30);
    client.rig.pass(2 * SECOND);
    for (node, call) in std::mem::take(&mut client.rig.asked) {
        client.rig.client.on_reply(node, call.id, CallReply::Pong, client.rig.now, &mut Vec::new());
    }
    client.pass(30 * SECOND);
    assert_eq!(client.open, cover);
}

#[test]
fn a_connection_is_not_closed_while_a_request_waits_for_it() {
    let mut client = Covered::new(Room::Empty);
    client.rig.submit(Operation::write(b"key", 0, None));
    client.rig.submit(Operation::Read { key: Key::new(b"key") });
    client.room = Room::Full;
    for node in 0..3 {
        client.rig.client.on_welcome(node, Advice::default().with_room(Room::Full), client.rig.now);
    }
    client.pass(SECOND);
    let awaited = client.rig.asked.iter().map(|(node, _)| *node);
    assert_eq!(client.open, client.rig.client.wanted().chain(awaited).collect());
    assert!(client.open.len() > 3);
}

#[test]
fn a_lost_node_is_replaced_only_if_no_spare_is_left_and_only_until_it_returns() {
    for lost in [1, 2] {
        let mut client = Covered::new(Room::Tight);
        let cover = client.open.clone();
        client.kill(Vec::from_iter(cover.iter().copied().take(lost)));
        client.pass(15 * SECOND);
        assert_eq!(BTreeSet::from_iter(client.open.iter().map(|it| it % 3)).len(), 2);
        assert!(client.open.len() <= 3);
        client.dead.clear();
        client.pass(2 * SECOND);
        assert_eq!(client.open, cover);
    }
}

#[test]
fn a_quiet_client_has_one_node_of_each_cell_and_reads_each_shard_through_its_own() {
    let route = |first: NodeId| {
        let nodes = Vec::from_iter(first..first + 5);
        let membership = Membership::new(&nodes, &[100, 101, 102], QuorumRule::ByRack, |it| it % 3);
        Route::of(&membership.unwrap(), |node| node / 10)
    };
    let routes = Vec::from_iter((0..18).map(|shard| route(5 * shard)));
    let mut client = Covered::new(Room::Tight);
    client.rig.client = DirectClient::new(Routes::from_iter(&routes), 1);
    client.open = [0].into();
    client.rig.client.on_connected(0);
    client.rig.client.on_welcome(0, Advice::default().with_room(Room::Tight), client.rig.now);
    client.pass(SECOND);
    assert_eq!(Vec::from_iter(client.open.iter().map(|it| it / 10)), Vec::from_iter(0..9));

    let Rig { client, now, asked, .. } = &mut client.rig;
    for shard in 0..18 {
        client.submit(0, shard, Operation::Read { key: Key::new(&[shard as u8]) }, *now, asked);
        assert_eq!(asked.pop().unwrap().0 / 10, shard / 2);
    }
}

/// Each node of 99, in nine cells, is therefore given 9% of the clients.
#[test]
fn a_crowd_spreads_evenly_and_a_zones_loss_costs_a_dial_for_each_node_that_is_lost() {
    let route = |first: NodeId| {
        let nodes = Vec::from_iter((0..5).map(|place| first / 11 * 11 + (first + place) % 11));
        Route::of(&Membership::counted(&nodes, 4).unwrap(), |node| node / 11)
    };
    let mut routes = Vec::from_iter((0..99).map(route));
    routes.iter_mut().flat_map(|it| &mut it.replicas).for_each(|it| it.rack = it.node % 3);
    let (routes, mut connections) = (Routes::from_iter(&routes), [0; 99]);
    for seed in 0..1_100 {
        let mut client = Covered::new(Room::Tight);
        client.rig.client = DirectClient::new(routes.clone(), seed);
        (client.open, client.logins) = ([0].into(), 1);
        client.rig.client.on_connected(0);
        client.rig.client.on_welcome(0, Advice::default().with_room(Room::Tight), client.rig.now);
        client.pass(SECOND);
        let (cover, logins) = (client.open.clone(), client.logins);
        assert!(cover.len() <= 10 && logins <= cover.len() + 1, "{cover:?}, {logins}");
        cover.iter().for_each(|&node| connections[usize::from(node)] += 1);

        client.kill((0..99).step_by(3).collect());
        let lost = cover.len() - client.open.len();
        client.pass(5 * SECOND);
        assert_eq!(BTreeSet::from_iter(client.open.iter().map(|it| it / 11)).len(), 9);
        client.dead.clear();
        client.pass(15 * SECOND);
        assert!(
            client.open == cover && client.logins <= logins + 2 * lost + 1,
            "{seed}: {} after {logins}, {lost} lost",
            client.logins
        );
    }
    assert!(connections.iter().all(|count| (70..130).contains(count)), "{connections:?}");
}

#[test]
fn a_client_that_loses_its_whole_cover_finds_the_nodes_that_are_left() {
    let mut client = Covered::new(Room::Tight);
    let spared = Vec::from_iter((0..30).filter(|node| !client.open.contains(node)).take(2));
    client.kill((0..30).filter(|node| !spared.contains(node)).collect());
    client.pass(SECOND);
    assert_eq!(Vec::from_iter(client.open.clone()), spared);

    client.kill((0..30).collect());
    client.pass(20 * SECOND);
    client.dead.retain(|&node| node != spared[0]);
    client.pass(20 * SECOND);
    assert_eq!(client.open, [spared[0]].into());
}

#[test]
fn a_map_does_not_grow_with_shards_that_have_the_same_members() {
    let few = advised(&[], Advice::default(), 30).client.routes().clone();
    let many = Routes::from_iter((0..15_000).map(|shard| &few[shard / 500]));
    assert_eq!(many.runs().count(), few.runs().count());
    assert_eq!((many.len(), many.get(15_000)), (15_000, None));
    assert!(many.iter().all(|(shard, membership)| *membership == few[shard / 500]));
    assert_eq!(Routes::of_runs(vec![(1, few[0].clone()), (1, few[1].clone())]), None);
}
