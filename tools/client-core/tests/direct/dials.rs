//! When a client dials the nodes that it lacks.

use pawl_client_core::LinkChange;
use pawl_core::{Advice, Condition};

use super::*;

/// A crowd of this size is given about 20 s.
const CROWD: u64 = 10_000;

/// Each of so many nodes, in three racks, begins one shard's run of replicas and notaries.
pub(super) fn advised(connected: &[NodeId], advice: Advice, nodes: NodeId) -> Rig {
    let shard = |first| {
        let members = Vec::from_iter((first..first + 8).map(|it| it % nodes.max(8)));
        Membership::new(&members[..5], &members[5..], QuorumRule::ByRack, |it| it % 3).unwrap()
    };
    let shards = if nodes > 5 { nodes } else { 1 };
    let mut rig = Rig::new();
    rig.client = DirectClient::new(Vec::from_iter((0..shards).map(shard)), 0x9e37_79b9_7f4a_7c15);
    connected.iter().for_each(|&node| rig.client.on_connected(node));
    connected.iter().for_each(|&node| rig.client.on_welcome(node, advice.clone(), rig.now));
    rig
}

impl Rig {
    fn advise(&mut self, advice: Advice) {
        self.client.on_welcome(0, advice, self.now);
    }

    /// How many dials begin in this time. None of them ends.
    fn dials_within(&mut self, time: Micros) -> usize {
        let (end, mut count) = (self.now + time, 0);
        while let Some(at) = self.client.next_change_at(self.now).filter(|&at| at <= end) {
            self.now = self.now.max(at);
            let changes = std::iter::from_fn(|| self.client.take_change(self.now, &mut self.asked));
            count += changes.filter(|it| matches!(it, LinkChange::Dial { .. })).count();
        }
        self.now = end;
        count
    }
}

#[test]
fn one_of_a_few_clients_dials_every_node_at_once() {
    assert_eq!(advised(&[0], Advice::default().for_a_crowd_of(200), 20).dials_within(0), 19);
}

#[test]
fn one_of_a_crowd_spreads_its_dials_over_the_window() {
    let mut rig = advised(&[0, 1, 2], Advice::default().for_a_crowd_of(CROWD), 403);
    let quarters = [(); 4].map(|()| rig.dials_within(5 * SECOND));
    assert!(quarters.iter().all(|count| (70..130).contains(count)), "{quarters:?}");
    assert_eq!(quarters.iter().sum::<usize>(), 400);
}

#[test]
fn a_client_that_is_short_of_connections_dials_one_node_in_each_interval() {
    let mut rig = advised(&[0], Advice::default().for_a_crowd_of(100 * CROWD), 20);
    assert_eq!(rig.dials_within(250 * MILLISECOND), 3);
    (1..3).for_each(|node| rig.client.on_connected(node));
    assert_eq!(rig.dials_within(SECOND), 0);
}

#[test]
fn a_busy_client_does_not_wait_for_its_turn() {
    let mut rig = advised(&[0, 1, 2], Advice::default().for_a_crowd_of(CROWD), 20);
    (0..200u8).for_each(|key| rig.submit(Operation::Read { key: Key::new(&[key]) }));
    assert_eq!(rig.dials_within(0), 17);
}

#[test]
fn a_node_that_is_called_away_is_dialled_once_it_is_back_or_after_long() {
    let away = || Advice::from_iter([(4, Condition::AWAY)]);
    for (seconds, then) in [(3, Advice::default()), (9, away())] {
        let mut rig = advised(&[0, 1, 2, 3], away(), 5);
        for _ in 0..seconds {
            assert_eq!(rig.dials_within(SECOND), 0);
            rig.advise(away());
        }
        rig.advise(then);
        assert_eq!(rig.dials_within(SECOND), 1);
    }
}

#[test]
fn one_of_a_crowd_puts_off_only_its_redials_of_nodes_that_shed() {
    let shedding = Condition { pressure: Condition::FULL + 10, ..Condition::default() };
    let advice = Advice::from_iter((0..20).map(|node| (node, shedding))).for_a_crowd_of(CROWD);
    let mut rig = advised(&[0, 1, 2, 10, 11], advice.clone(), 20);
    (10..12).for_each(|node| rig.disconnect(node));
    let mut dials_in = |seconds| -> usize {
        let in_a_moment = |_| {
            rig.show_all(&settled(1));
            rig.advise(advice.clone());
            rig.dials_within(50 * MILLISECOND)
        };
        (0..20 * seconds).map(in_a_moment).sum()
    };
    assert_eq!([dials_in(55), dials_in(30)], [15, 2]);
}
