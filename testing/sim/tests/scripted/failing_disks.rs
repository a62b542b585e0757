//! The operator's commands, when some replicas cannot flush.

use pawl_core::{NodeId, Record, Tag};
use pawl_operator_core::Goal::{self, Init, Resume, Salvage, Stop};
use pawl_operator_core::{Ledger, Obstacle, Procedure, Step};
use pawl_sim::script::*;

use crate::{WRITTEN, value};

#[test]
fn a_stop_finishes_without_a_failing_disk() {
    let mut shard = Script::serving(5, 4);
    shard.stall_disk(E);
    assert_eq!(shard.write(0, "new", &ALL), WRITTEN);
    assert_eq!(operate(&mut shard, Stop, &[E]), Step::Done);

    shard.roll_back(&ALL, &shard.disks());
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
    assert_eq!(shard.read(&ALL), value("new"));
}

#[test]
fn nobody_is_fenced_while_too_few_disks_take_writes() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(operate(&mut shard, Stop, &[D, E]), Step::Blocked(Obstacle::FailingDisks));
    assert!(ALL.iter().all(|&node| shard.is_serving(node)));
}

#[test]
fn nothing_is_concluded_until_a_write_quorum_has_flushed() {
    let mut shard = Script::serving(5, 4);
    let record = Record::new(KEY, Tag::NONE, Some(b"reset"));
    let mut reset = Procedure::reset(shard.membership(), 0, record);
    [D, E].into_iter().for_each(|node| shard.stall_disk(node));
    assert!(matches!(shard.carry_on(&mut reset, &ALL), Step::Send(_)), "it waits for them");

    let before = shard.ledger.clone();
    reset.set_failing_disks([D, E]);
    assert_eq!(shard.carry_on(&mut reset, &ALL), Step::Blocked(Obstacle::FailingDisks));
    assert_eq!(shard.ledger, before);
}

#[test]
fn a_resume_takes_its_state_from_a_failing_disk_if_no_other_matches() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.operate(Stop, &ALL), Step::Done);
    leave_only_a_failing_disk(&mut shard);
    assert_eq!(operate(&mut shard, Resume, &[E]), Step::Done);
    assert_eq!(shard.read(&[A, B]), value("old"));
}

#[test]
fn a_salvage_keeps_what_only_a_failing_disk_has() {
    let mut shard = Script::serving(5, 4);
    leave_only_a_failing_disk(&mut shard);
    assert_eq!(operate(&mut shard, Salvage, &[E]), Step::Done);
    assert_eq!(shard.read(&[A, B]), value("old"));
}

#[test]
fn init_is_refused_for_data_on_a_failing_disk() {
    let mut shard = Script::serving(5, 4);
    leave_only_a_failing_disk(&mut shard);
    shard.ledger = Ledger::default();
    assert_eq!(operate(&mut shard, Init, &[E]), Step::Blocked(Obstacle::AlreadyInitialised));
}

fn operate(shard: &mut Script, goal: Goal, failing: &[NodeId]) -> Step {
    let mut procedure = shard.procedure(goal);
    procedure.set_failing_disks(failing.iter().copied());
    shard.carry_on(&mut procedure, &ALL)
}

fn leave_only_a_failing_disk(shard: &mut Script) {
    [A, B, C, D].into_iter().for_each(|node| shard.restart(node, EMPTY));
    shard.restart(E, shard.disk(E));
    shard.stall_disk(E);
}
