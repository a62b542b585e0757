//! The operator's commands, when a member answers them but takes no fence, or keeps restarting.

use pawl_core::{Procedure, Record, Step, Tag};
use pawl_sim::script::*;

use crate::value;

const STEADY: [pawl_core::NodeId; 4] = [A, B, C, D];

#[test]
fn a_reset_does_without_a_member_that_takes_no_fence() {
    assert_reset_ends(|_| {});
}

#[test]
fn a_reset_does_without_a_member_that_keeps_restarting() {
    assert_reset_ends(|shard| shard.restart(E, EMPTY));
}

#[test]
fn an_unsteady_member_takes_part_if_the_rest_are_too_few() {
    let mut shard = Script::serving(5, 4);
    let mut reset = reset(&shard);
    reset.note_unsteady([D, E]);
    assert_eq!(shard.carry_on(&mut reset, &ALL), Step::Done);
}

fn assert_reset_ends(after_each_step: impl Fn(&mut Script)) {
    let mut shard = Script::serving(5, 4);
    let mut reset = reset(&shard);
    let has_vouched = (0..200).any(|_| {
        let orders = shard.next_orders(&mut reset, &ALL);
        shard.obey(&orders, &STEADY);
        after_each_step(&mut shard);
        orders.iter().any(|it| it.1.action.is_vouch())
    });
    assert!(has_vouched);
    assert_eq!(shard.read(&STEADY), value("reset"));
}

fn reset(shard: &Script) -> Procedure {
    Procedure::reset(shard.membership(), 0, Record::new(KEY, Tag::NONE, Some(b"reset")))
}
