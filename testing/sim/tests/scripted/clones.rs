//! A host that starts a node again while its earlier life is still running.

use pawl_core::{Membership, Standing};
use pawl_sim::script::*;

use crate::{WRITTEN, value};

fn serving(write_quorum: usize, is_clone_safe: bool) -> Script {
    let mut shard = Script::new(Membership::counted(&ALL, write_quorum).unwrap());
    shard.is_clone_safe = is_clone_safe;
    shard.initialise()
}

/// The old life of A is cut off with B. The new one helps to complete a write.
#[test]
fn an_earlier_life_and_a_replica_that_missed_a_write_are_no_read_quorum() {
    for (is_clone_safe, expected) in [(false, value("old")), (true, None)] {
        let mut shard = serving(4, is_clone_safe);
        let mut old = shard.clone_node(A);
        shard.connect(&ALL);
        assert_eq!(shard.write(0, "new", &[A, C, D, E]), WRITTEN);
        shard.swap(&mut old);
        assert_eq!(shard.read(&[A, B]), expected);
    }
}

#[test]
fn a_new_life_does_not_serve_until_a_write_quorum_of_the_others_has_admitted_it() {
    let mut shard = serving(4, true);
    shard.clone_node(A);
    shard.connect(&[A, C, D, E]);
    assert_eq!(shard.reports(&[A])[0].1.standing, Standing::Unadmitted { epoch: 1 });
    shard.wait(1_000_000);
    shard.connect(&ALL);
    assert!(shard.is_serving(A));
}

#[test]
fn an_earlier_life_does_not_help_to_complete_a_write() {
    let mut shard = serving(4, true);
    let mut other = shard.clone_node(A);
    shard.connect(&ALL);
    shard.swap(&mut other);
    assert_ne!(shard.write(0, "new", &[A, C, D, E]), WRITTEN);
}

#[test]
fn a_life_that_hears_of_a_later_one_stops_serving() {
    let mut shard = serving(4, true);
    let mut other = shard.clone_node(A);
    shard.connect(&ALL);
    shard.swap(&mut other);
    shard.connect(&ALL);
    assert!(!shard.is_serving(A));
}

#[test]
fn past_the_bound_a_shard_reads_and_waits_for_the_operator() {
    let mut shard = serving(4, true);
    shard.roll_back(&[A, B], &[EMPTY, EMPTY]);
    shard.connect(&ALL);
    assert_eq!(shard.read(&ALL), value("old"));
    assert_ne!(shard.write(0, "new", &ALL), WRITTEN);

    shard.readmit(A);
    shard.wait(1_000_000);
    shard.connect(&ALL);
    assert_eq!(shard.write(0, "new", &ALL), WRITTEN);
}
