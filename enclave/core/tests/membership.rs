//! Every set of members of every small membership, against what the protocol needs of quorums.

use pawl_core::{Membership, NodeId, QuorumRule, RackId, UnsoundMembership};

const NOTARIES: [NodeId; 3] = [5, 6, 7];

fn by_rack(racks: [RackId; 5]) -> Result<Membership, UnsoundMembership> {
    let rack_of = |node: NodeId| racks.get(usize::from(node)).copied().unwrap_or(node);
    Membership::new(&[0, 1, 2, 3, 4], &NOTARIES, QuorumRule::ByRack, rack_of)
}

/// All that are accepted with up to five replicas.
fn accepted() -> Vec<Membership> {
    let mut all = Vec::new();
    for replicas in (0..=5).map(|count| Vec::from_iter(0..count)) {
        for (write, notaries) in (0..7).flat_map(|write| [(write, 0), (write, 3)]) {
            let rule = QuorumRule::Counted { write };
            all.extend(Membership::new(&replicas, &NOTARIES[..notaries], rule, |_| 0));
        }
    }
    let layouts =
        [[0, 0, 0, 1, 2], [0, 0, 1, 1, 2], [0, 1, 0, 2, 3], [0, 1, 2, 3, 4], [0, 0, 0, 1, 1]];
    all.extend(layouts.into_iter().flat_map(by_rack));
    all
}

fn set(bits: u8) -> impl Fn(NodeId) -> bool {
    move |node| bits >> node & 1 == 1
}

fn these(nodes: &[NodeId]) -> impl Fn(NodeId) -> bool {
    |node| nodes.contains(&node)
}

#[test]
fn every_write_quorum_meets_every_other_quorum() {
    assert_eq!(accepted().len(), 12);
    for membership in accepted() {
        assert!(membership.is_write_quorum(|_| true));
        for bits in (0..=u8::MAX).filter(|&bits| membership.is_write_quorum(set(bits))) {
            assert!(!membership.is_read_quorum(set(!bits)), "{bits:b} of {membership:?}");
            assert!(!membership.is_write_quorum(set(!bits)), "{bits:b} of {membership:?}");
            assert!(membership.can_read(set(bits)));
        }
    }
}

#[test]
fn the_documented_quorums() {
    let rack_event = by_rack([0, 0, 0, 1, 2]).unwrap();
    assert!(rack_event.is_write_quorum(these(&[3, 4, 5, 7])));
    assert!(rack_event.is_write_quorum(these(&[0, 1, 2, 3, 5, 6])));
    assert!(!rack_event.is_write_quorum(these(&[0, 1, 3, 5, 6, 7])));
    assert!(!rack_event.is_write_quorum(these(&[0, 1, 2, 3, 4, 5])));
    assert!(rack_event.can_read(these(&[0, 3])) && rack_event.can_read(these(&[0, 5, 6])));
    assert!(rack_event.is_read_quorum(these(&[5, 6])) && !rack_event.can_read(these(&[5, 6])));
    assert!(!rack_event.is_read_quorum(these(&[0, 1, 2, 5])));
    assert!(rack_event.has_enough_disks(these(&[0, 1, 2, 3])));
    assert!(!rack_event.has_enough_disks(these(&[2, 3, 4, 5, 6, 7])));

    for (write, read) in [(4, 2), (3, 3)] {
        let counted = Membership::counted(&[0, 1, 2, 3, 4], write).unwrap();
        let fewest = |test: &dyn Fn(NodeId) -> bool| (0..=5).find(|&count| test(count)).unwrap();
        assert_eq!(fewest(&|count| counted.is_write_quorum(|node| node < count)), write as u16);
        assert_eq!(fewest(&|count| counted.is_read_quorum(|node| node < count)), read);
    }
}

#[test]
fn restarts_to_halt_is_the_fewest_that_leave_no_read_quorum() {
    for membership in accepted() {
        for up in 0..=u8::MAX {
            let halts = |restarted: &u8| !membership.is_read_quorum(set(up & !restarted));
            let fewest = (0..=u8::MAX).filter(halts).map(u8::count_ones).min().unwrap();
            assert_eq!(membership.restarts_to_halt(set(up)), fewest as usize);
        }
    }
}

#[test]
fn a_read_quorum_is_completed_with_the_first_candidates_that_help() {
    let membership = by_rack([0, 0, 0, 1, 2]).unwrap();
    let complete = |has: &[NodeId], candidates: &[NodeId]| {
        membership.complete_read_quorum(these(has), candidates).map(|chosen| chosen.to_vec())
    };
    assert_eq!(complete(&[], &[0, 1, 2, 3, 4]), Some(vec![0, 3]));
    assert_eq!(complete(&[2], &[0, 5, 4, 3]), Some(vec![4]));
    assert_eq!(complete(&[2], &[0, 7, 5, 3]), Some(vec![7, 5]));
    assert_eq!(complete(&[2, 3], &[0]), Some(vec![]));
    assert_eq!(complete(&[2], &[0, 1, 5]), None);
}

#[test]
fn what_is_unsound_is_refused_however_it_arrives() {
    let new = |notaries, rule| Membership::new(&[0, 1, 2], notaries, rule, |node| node);
    assert_eq!(new(&[], QuorumRule::ByRack), Err(UnsoundMembership::NoNotaries));
    assert_eq!(new(&[3, 4], QuorumRule::ByRack), Err(UnsoundMembership::Notaries(2)));
    assert_eq!(new(&[2, 3, 4], QuorumRule::ByRack), Err(UnsoundMembership::Repeated(2)));
    assert_eq!(by_rack([0, 0, 0, 1, 1]), Err(UnsoundMembership::TooFewRacks(2)));

    for membership in accepted() {
        let mut bytes = borsh::to_vec(&membership).unwrap();
        assert_eq!(borsh::from_slice::<Membership>(&bytes).unwrap(), membership);
        // The first replica becomes the same node as the second.
        bytes[4] = 1;
        assert!(borsh::from_slice::<Membership>(&bytes).is_err());
    }
}
