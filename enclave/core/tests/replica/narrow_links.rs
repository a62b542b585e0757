//! Pages that are on their way, but slowly.

use pawl_core::{Outbox, RoundId, Standing};

use super::*;

const SECOND: Micros = 1_000_000;
const TICK: Micros = 50_000;

/// A member's links, each of which brings a page after its own delay.
struct Links {
    delay: fn(NodeId) -> Micros,
    /// The peers that owe this node's other shards a page all along.
    owing: Vec<NodeId>,
    now: Micros,
    coming: Vec<(Micros, NodeId, Message)>,
    asked: Vec<NodeId>,
}

impl Outbox for Links {
    fn send(&mut self, to: NodeId, pull: Message) {
        self.coming.push((self.now + (self.delay)(to), to, pull));
        self.asked.push(to);
    }

    fn is_page_coming(&self, round: RoundId) -> bool {
        self.coming.iter().any(|it| matches!(it.2, Message::Pull { round: r, .. } if r == round))
    }

    fn owes_a_page(&self, peer: NodeId) -> bool {
        self.owing.contains(&peer)
    }
}

impl Links {
    fn new(delay: fn(NodeId) -> Micros, owing: &[NodeId]) -> Links {
        Links { delay, owing: owing.to_vec(), now: 0, coming: Vec::new(), asked: Vec::new() }
    }

    /// Whether an empty replica recovers from these witnesses in that time.
    fn refill(&mut self, witnesses: &[NodeId], time: Micros) -> bool {
        // A replica's pages will do for a notary's.
        let mut peers =
            Vec::from_iter(witnesses.iter().map(|&it| (it, Rig::serving(1, &[record(1)]))));
        let reports = Vec::from_iter(peers.iter().map(|(node, peer)| (*node, peer.report())));
        let mut rig = Rig::recovering(ME, &[]);
        while self.now < time && !rig.replica.is_serving() {
            for (_, to, pull) in self.coming.extract_if(.., |it| it.0 <= self.now) {
                let (_, peer) = peers.iter_mut().find(|it| it.0 == to).unwrap();
                rig.receive(to, peer.receive(ME, pull).unwrap());
            }
            rig.replica.poll(self.now, &reports, false, &rig.disk, self);
            self.now += TICK;
        }
        rig.replica.is_serving()
    }
}

#[test]
fn a_replica_leaves_every_slow_witness_for_a_read_quorum_of_quick_ones() {
    let delay = |node| if node < 6 { 60 * SECOND } else { 0 };
    let mut links = Links::new(delay, &[1, 2, 5]);
    assert!(links.refill(&[1, 2, 5, 6, 7], 2 * SECOND), "it asked {:?}", links.asked);
}

#[test]
fn a_replica_leaves_a_second_slow_witness_that_had_seemed_idle() {
    let delay = |node| if node < 6 { 60 * SECOND } else { 0 };
    let mut links = Links::new(delay, &[]);
    assert!(links.refill(&[1, 2, 5, 6, 7], 5 * SECOND), "it asked {:?}", links.asked);
}

#[test]
fn a_replica_wastes_no_page_while_every_witness_owes_one() {
    let mut links = Links::new(|_| 60 * SECOND, &[1, 2, 5, 6]);
    assert!(links.refill(&[1, 2, 5, 6], 400 * SECOND));
    assert_eq!(links.asked, [1, 1, 1, 2]);
}

#[test]
fn a_replica_recovers_though_each_witness_turns_slow_once_it_is_asked() {
    let mut links = Links::new(|_| 10 * SECOND, &[]);
    assert!(links.refill(&[1, 2], 80 * SECOND), "it asked {:?}", links.asked);
}

#[test]
fn a_page_that_is_no_longer_on_its_way_is_given_up() {
    let (mut rig, peers) = (Rig::recovering(ME, &[]), [1, 2].map(|it| (it, Rig::serving(it, &[]))));
    let (reports, mut links) =
        (peers.each_ref().map(|it| (it.0, it.1.report())), Links::new(|_| SECOND, &[1, 2]));
    for second in 0..60 {
        rig.replica.poll(second * SECOND, &reports, false, &rig.disk, &mut links);
    }
    assert_eq!(links.asked, [1]);

    links.coming.clear();
    rig.replica.poll(60 * SECOND, &reports, false, &rig.disk, &mut links);
    assert_eq!(links.asked, [1, 2]);
}

#[test]
fn a_slow_page_does_not_hide_that_witnesses_are_too_few() {
    let reports = [1, 2].map(|it| (it, Rig::serving(it, &[]).report()));
    let (mut rig, mut links) = (Rig::recovering(ME, &[]), Links::new(|_| SECOND, &[1, 2]));
    rig.replica.poll(0, &reports, false, &rig.disk, &mut links);
    rig.replica.poll(SECOND, &reports[..1], false, &rig.disk, &mut links);
    assert!(matches!(rig.report().standing, Standing::Recovering { lacks_witnesses: true, .. }));
}
