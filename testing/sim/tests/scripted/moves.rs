//! What the tests of moves share. Each side has three replicas, of which any two are a quorum.

use pawl_core::{Membership, MembershipNumber, NodeId, QuorumRule, Side};
use pawl_operator_core::Mover;
use pawl_sim::script::*;

pub const X: NodeId = 3;
pub const Y: NodeId = 4;
pub const Z: NodeId = 8;
pub const OLD: [NodeId; 3] = [A, B, C];
pub const NEW: [NodeId; 3] = [X, Y, Z];
/// Both sides, and the notaries if the shard has any.
pub const NODES: [NodeId; 9] = [A, B, C, X, Y, Z, N1, N2, N3];

// The numbers of the memberships in a shard's first move.
pub const PREPARING: MembershipNumber = 1;
pub const JOINT: MembershipNumber = 2;
pub const COMMITTED: MembershipNumber = 3;
pub const HANDOVER: MembershipNumber = 4;
pub const MOVED: MembershipNumber = 5;

pub fn side(replicas: &[NodeId], notaries: &[NodeId]) -> Side {
    Side::new(replicas, notaries, QuorumRule::Counted { write: 2 }, |node| node).unwrap()
}

/// A shard that holds "old", on its way from A, B and C to `replicas`. The membership with this
/// number has been issued, and every node has the one before it.
pub fn moving(replicas: &[NodeId], notaries: &[NodeId], number: MembershipNumber) -> Script {
    let first = Membership::of(0, side(&OLD, notaries), None).unwrap();
    let mut shard = Script::among(NODES.len(), first).initialise();
    shard.issue(shard.membership().preparing_for(&side(replicas, notaries)).unwrap());
    while shard.membership().number() < number {
        assert!(shard.move_on(&mut Mover::new(0), &[&NODES]));
    }
    shard
}

/// Joint has been issued, and then "new" has been written without it, on A, B and any notaries.
pub fn with_a_write_to_copy(replicas: &[NodeId], notaries: &[NodeId]) -> Script {
    let mut shard = moving(replicas, notaries, JOINT);
    shard.behind = Some(PREPARING);
    assert_eq!(shard.write(0, "new", &[A, B, N1, N2, N3]), crate::WRITTEN);
    shard
}
