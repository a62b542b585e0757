//! Which connections a client keeps when the nodes are short of room.

use std::collections::BTreeSet;

use pawl_client_core::LinkChange;
use pawl_core::{Advice, Breadth, Condition, Room, ShardMap};

use super::dials::advised;
use super::*;

/// A client of 30 nodes, whose dials end at once.
struct Covered {
    rig: Rig,
    open: BTreeSet<NodeId>,
    dead: Vec<NodeId>,
    room: Room,
}

impl Covered {
    fn new(room: Room) -> Covered {
        let rig = advised(&[0], Advice::default().with_room(room), 30);
        let mut covered = Covered { rig, open: [0].into(), dead: Vec::new(), room };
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
                        client.on_connected(node);
                        client.on_welcome(node, advice.clone(), *now);
                    }
                }
            }
            for (node, call) in soundings.drain(..) {
                for reply in [CallReply::Advice(advice.clone()), CallReply::Peeked(None)] {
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

    fn can_peek_everywhere(&self) -> bool {
        let can_peek = |it: &Membership| {
            it.is_read_quorum(|node| it.is_replica(node) && self.open.contains(&node))
        };
        self.rig.client.memberships().runs().all(can_peek)
    }
}

#[test]
fn an_idle_client_follows_the_nodes_room() {
    let mut client = Covered::new(Room::Empty);
    let fuller = [(Room::Ample, 30), (Room::Tight, 12), (Room::Scarce, 4), (Room::Full, 3)];
    let emptier = [(Room::Scarce, 3), (Room::Tight, 4), (Room::Ample, 12), (Room::Empty, 30)];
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
        client.rig.client.on_reply(
            node,
            call.id,
            CallReply::Peeked(None),
            client.rig.now,
            &mut Vec::new(),
        );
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
fn a_lost_node_is_replaced_only_if_there_is_room_and_only_until_it_returns() {
    for room in [Room::Enough, Room::Tight] {
        let mut client = Covered::new(room);
        let cover = client.open.clone();
        client.kill(Vec::from_iter(cover.first().copied()));
        client.pass(15 * SECOND);
        assert_eq!(client.can_peek_everywhere(), room == Room::Enough);
        client.dead.clear();
        client.pass(2 * SECOND);
        assert_eq!(client.open, cover);
    }
}

#[test]
fn a_client_that_loses_its_whole_cover_finds_the_nodes_that_are_left() {
    let mut client = Covered::new(Room::Scarce);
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
fn a_read_does_not_wait_for_a_replica_of_the_cover_that_is_away() {
    let Covered { mut rig, open, .. } = Covered::new(Room::Tight);
    let [one, other] = Vec::from_iter(open.range(..5).copied())[..] else { panic!("{open:?}") };
    let advice = Advice::from_iter([(other, Condition::AWAY)]).with_room(Room::Tight);
    rig.client.on_welcome(one, advice, rig.now);
    rig.submit(Operation::Read { key: Key::new(b"key") });
    assert_eq!(rig.client.breadth(), Breadth::Quorums);
    assert_eq!((rig.peeked_at(), rig.coordinators()), (vec![], vec![one]));
}

#[test]
fn nor_does_it_wait_for_one_that_the_other_replicas_reply_calls_away() {
    let Covered { mut rig, open, .. } = Covered::new(Room::Tight);
    let [one, other] = Vec::from_iter(open.range(..5).copied())[..] else { panic!("{open:?}") };
    // A stall of the client's own process leaves it with long means.
    rig.submit(Operation::Read { key: Key::new(b"key") });
    rig.now += SECOND / 2;
    rig.show_all(&settled(1));
    rig.pass(10 * SECOND);
    rig.asked.clear();

    rig.submit(Operation::Read { key: Key::new(b"key") });
    let advice = Advice::from_iter([(other, Condition::AWAY)]).with_room(Room::Tight);
    rig.client.on_reply(one, 0, CallReply::Advice(advice), rig.now, &mut Vec::new());
    rig.show(one, settled(1));
    rig.pass(SECOND / 100);
    assert_eq!(rig.coordinators(), [one]);
}

#[test]
fn a_map_does_not_grow_with_shards_that_have_the_same_members() {
    let few = advised(&[], Advice::default(), 30).client.memberships().clone();
    let many = ShardMap::from_iter((0..15_000).map(|shard| &few[shard / 500]));
    let bytes = borsh::to_vec(&many).unwrap();
    assert_eq!(bytes.len(), borsh::to_vec(&few).unwrap().len());
    let many: ShardMap = borsh::from_slice(&bytes).unwrap();
    assert_eq!((many.len(), many.get(15_000)), (15_000, None));
    assert!(many.iter().all(|(shard, membership)| *membership == few[shard / 500]));
    let unordered = borsh::to_vec(&vec![(1u16, &few[0]), (1, &few[1])]).unwrap();
    assert!(borsh::from_slice::<ShardMap>(&unordered).is_err());
}
