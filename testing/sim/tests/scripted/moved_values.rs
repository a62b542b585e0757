//! The leavers drop their copies, so the new side must have the values and not only the tags.
//! The notaries stay, and are of release 0.2.

use pawl_core::{Key, Mover, NodeId, Operation};
use pawl_sim::script::*;

use crate::moves::*;
use crate::{WRITTEN, value};

/// The new side can reach the notaries, and none of the old replicas.
const APART: [&[NodeId]; 2] = [&[X, Y, Z, N1, N2, N3], &OLD];

#[test]
fn a_move_waits_for_values_that_it_has_copied_as_bare_tags() {
    let mut shard = with_a_write_to_copy(&NEW, &NOTARIES).with_old_release(&NOTARIES);
    assert!(!shard.move_on(&mut Mover::new(0), &APART));

    shard.finish_move(&NODES);
    assert_eq!(shard.read(&NEW), value("new"));
}

#[test]
fn a_value_that_is_found_late_is_flushed_before_the_move_goes_on() {
    let (mut shard, mut mover) =
        (with_a_write_to_copy(&NEW, &NOTARIES).with_old_release(&NOTARIES), Mover::new(0));
    shard.move_on(&mut mover, &APART);
    NEW.iter().for_each(|&node| shard.stall_disk(node));
    while shard.move_on(&mut mover, &[&NODES]) {}

    shard.roll_back(&NEW, &shard.disks());
    shard.connect(&NODES);
    assert_eq!(shard.read(&NODES), value("new"));
}

#[test]
fn a_move_waits_though_each_old_replica_lacks_as_many_values_as_the_new_side() {
    let mut shard = moving(&NEW, &NOTARIES, JOINT).with_old_release(&NOTARIES);
    for (key, one, other) in [(KEY, B, C), (b"second", A, C), (b"third", A, B)] {
        let (key, value) = (Key::new(key), Some(&b"new"[..]));
        shard.behind = Some(PREPARING);
        let write = shard.submit(Operation::write(&key, 0, value));
        shard.finish(write, &[one, other, N1, N2, N3]);
    }
    shard.roll_back(&OLD, &shard.disks());
    OLD.iter().for_each(|&node| shard.recover(node, &NOTARIES));

    // The new side gets two values from A. The third is on B and C alone.
    let mut mover = Mover::new(0);
    for _ in 0..4 {
        shard.move_on(&mut mover, &[&[A, X, Y, Z, N1, N2, N3], &[B], &[C]]);
        shard.wait(10_000_000);
    }
    shard.finish_move(&NODES);
    assert_eq!(shard.read(&NEW), value("new"));
}

#[test]
fn the_leavers_stay_while_the_new_side_lacks_a_value() {
    let mut shard = moving(&NEW, &NOTARIES, HANDOVER).with_old_release(&NOTARIES);
    let before = shard.disks();
    shard.announce(&NODES);
    assert_eq!(shard.write(0, "new", &NODES), WRITTEN);
    shard.roll_back(&NEW, &before);

    shard.move_on(&mut Mover::new(0), &APART);
    shard.finish_move(&NODES);
    assert_eq!(shard.read(&NEW), value("new"));
}
