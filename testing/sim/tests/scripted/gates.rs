//! What a shard's members may do with and without their cell's consent. The rules of admission are in `admissions.rs`.

use pawl_core::{Micros, NodeId};
use pawl_sim::script::*;

use crate::{WRITTEN, value};

/// For the voters to miss a process, and to admit the next.
const ADMISSION: Micros = 1_500_000;
const OTHERS: [NodeId; 4] = [A, C, D, E];

fn in_one_cell() -> Script {
    Script::serving(5, 4).with_one_cell()
}

/// A is replaced, and its new process helps to write "new", which B misses. The old process is then put back.
fn write_behind_the_back_of_a(shard: &mut Script, polling: &[NodeId]) {
    let mut old = shard.clone_node(A);
    write_with_the_new_process_of_a(shard, polling);
    shard.swap(&mut old);
}

fn write_with_the_new_process_of_a(shard: &mut Script, polling: &[NodeId]) {
    shard.poll_voters(polling, ADMISSION);
    shard.recover(A, &[C, D, E]);
    assert_eq!(shard.write(0, "new", &OTHERS), WRITTEN);
}

#[test]
fn a_replaced_process_and_a_replica_that_was_cut_off_with_it_answer_nothing() {
    let mut shard = in_one_cell();
    write_behind_the_back_of_a(&mut shard, &OTHERS);
    assert_eq!(shard.read(&[A, B]), None);
    assert_eq!(shard.read(&[C, D]), value("new"));
}

#[test]
fn a_replaced_process_does_not_help_to_complete_a_write() {
    let mut shard = in_one_cell();
    let write = shard.begin_write(0, "new", &OTHERS);
    let mut old = shard.clone_node(A);
    shard.poll_voters(&ALL, ADMISSION);
    shard.recover(A, &[B, C]);
    shard.swap(&mut old);
    assert_ne!(shard.finish(write, &OTHERS), WRITTEN);
}

#[test]
fn a_member_that_cannot_reach_its_voters_is_no_witness() {
    let mut shard = in_one_cell();
    shard.isolate_from_voters(A, &[]);
    shard.restart(E, EMPTY);
    shard.poll_voters(&[B, C, D, E], ADMISSION);
    shard.recover(E, &[A, B]);
    assert!(!shard.is_serving(E));
}

#[test]
fn a_recovery_counts_no_witness_that_it_asked_while_the_last_process_could_act() {
    let mut shard = in_one_cell();
    let mut other = shard.clone_node(A);
    shard.recover(A, &[B, C]);
    assert!(!shard.is_serving(A));
    shard.swap(&mut other);
    assert_eq!(shard.write(0, "new", &OTHERS), WRITTEN);
    shard.swap(&mut other);
    shard.poll_voters(&ALL, ADMISSION);
    // Out of reach of C, from which it would soon catch up.
    shard.recover(A, &[B]);
    assert!(!shard.is_serving(A));
    shard.recover(A, &[B, C]);
    assert_eq!(shard.read(&[A, B]), value("new"));
}

fn with_a_thawed() -> Script {
    let mut shard = in_one_cell();
    shard.stop_cell_clock(A);
    write_behind_the_back_of_a(&mut shard, &ALL);
    shard
}

#[test]
fn a_coordinator_does_not_count_a_replaced_process_whose_clock_stood_still() {
    let mut shard = with_a_thawed();
    shard.home = Some(B);
    assert_eq!(shard.read(&[A, B]), None);
}

#[test]
fn a_recovery_does_not_count_a_replaced_process_whose_clock_stood_still() {
    let mut shard = with_a_thawed();
    shard.restart(E, EMPTY);
    shard.poll_voters(&[B, C, D, E], ADMISSION);
    shard.recover(E, &[A, B]);
    assert_ne!(shard.read(&[B, E]), value("old"));
}

/// So a revocation that has drained the node's latest process need not fear the writes of an earlier one.
#[test]
fn a_store_that_a_replaced_process_sent_never_lands() {
    let mut shard = in_one_cell();
    shard.home = Some(A);
    let write = shard.begin_write(0, "revoked", &ALL);
    shard.clone_node(A);
    shard.poll_voters(&ALL, ADMISSION);
    let before = shard.disks();
    assert_ne!(shard.finish(write, &[B, C, D, E]), WRITTEN);
    assert_eq!(shard.disks(), before);
}

/// A and B are frozen and replaced, and "new" is written. They are then thawed out of reach of the rest.
fn with_a_read_quorum_thawed() -> Script {
    let mut shard = in_one_cell();
    let mut old = [A, B].map(|node| {
        shard.stop_cell_clock(node);
        shard.isolate_from_voters(node, &[A, B]);
        shard.clone_node(node)
    });
    shard.poll_voters(&ALL, ADMISSION);
    [A, B].into_iter().for_each(|node| shard.recover(node, &[C, D, E]));
    assert_eq!(shard.write(0, "new", &ALL), WRITTEN);
    old.iter_mut().for_each(|it| shard.swap(it));
    shard
}

#[test]
fn a_whole_read_quorum_whose_clocks_stood_still_answers_nothing() {
    let mut shard = with_a_read_quorum_thawed();
    assert_eq!(shard.read(&[A, B]), None);
    shard.home = Some(A);
    assert_eq!(shard.read(&[A, B]), None);
}

/// The coordinator's own replica has no check, and B hears of the successor only by its own.
#[test]
fn a_replica_gives_no_answer_to_an_asker_that_its_check_shows_to_be_replaced() {
    let mut shard = in_one_cell();
    [A, B].into_iter().for_each(|node| shard.stop_cell_clock(node));
    let mut old = shard.clone_node(A);
    // The others' checks would tell B of the successor.
    OTHERS.into_iter().for_each(|node| shard.isolate_from_voters(node, &OTHERS));
    write_with_the_new_process_of_a(&mut shard, &OTHERS);
    shard.swap(&mut old);
    shard.home = Some(A);
    assert_eq!(shard.read(&[A, B]), None);
}

#[test]
fn a_check_turns_to_other_voters_when_some_are_silent() {
    for heard_by in [[B, C], [D, E], [B, E]] {
        let mut shard = in_one_cell();
        shard.isolate_from_voters(A, &heard_by);
        assert_eq!(shard.read(&[A, B]), value("old"));
    }
}
