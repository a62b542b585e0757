//! Which replies answer a read.

use pawl_core::{
    Exposure, Membership, NodeId, QuorumRule, Reading, Readings, Record, Tag, Verdict,
};

/// The version that is the answer, after replies that each give a node, its epoch, and the versions that it has
/// exposed and settled. Nodes 0 and 1 share a rack, and so do 2 and 3.
fn answer(replies: &[(NodeId, u64, u64, u64)]) -> Option<u64> {
    let membership = Membership::new(&[0, 1, 2, 3, 4], &[5, 6, 7], QuorumRule::ByRack, |it| it / 2);
    let tag = |version| Tag { epoch: 1, version, counter: 0, writer: 1 };
    let mut readings = Readings::default();
    for &(node, epoch, exposed, settled) in replies {
        let settled = Some(Record::new(b"key", tag(settled), Some(b"value")));
        let exposed = Exposure::firm(tag(exposed));
        readings.hear(node, epoch, Reading { exposed, settled, ..Reading::default() });
    }
    let Verdict::Current(record) = readings.verdict(&membership.unwrap()) else { return None };
    record.map(|it| it.tag().version)
}

#[test]
fn replies_of_different_epochs_are_no_quorum() {
    for [one, other] in [[1, 2], [2, 1]] {
        assert_eq!(answer(&[(0, one, 1, 1), (2, other, 1, 1)]), None);
        assert_eq!(answer(&[(0, one, 1, 1), (2, other, 1, 1), (4, 2, 2, 2)]), Some(2));
    }
}

#[test]
fn replies_from_one_rack_are_no_quorum() {
    assert_eq!(answer(&[(2, 1, 2, 2), (3, 1, 2, 2)]), None);
}

#[test]
fn two_old_replies_from_one_rack_do_not_outvote_another_rack() {
    assert_eq!(answer(&[(2, 1, 1, 1), (3, 1, 1, 1), (0, 1, 2, 1)]), None);
}
