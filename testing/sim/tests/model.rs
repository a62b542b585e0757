//! The smallest cases that hold each hazard. `pawl-sim model` runs larger ones.

use pawl_sim::Case;

const SMALLEST: Case = Case {
    replicas: 3,
    write_quorum: 2,
    notaries: false,
    in_one_rack: None,
    restarts: 0,
    reads: 1,
    overlap: false,
    whole_reads: false,
    decider: false,
    gives_up: false,
    depth_first: false,
};

#[test]
fn no_restart_during_a_write_makes_a_read_stale() {
    for decider in [false, true] {
        Case { restarts: 1, decider, ..SMALLEST }.check(2);
    }
}

#[test]
fn no_overlap_with_a_write_makes_a_read_stale() {
    for decider in [false, true] {
        Case { overlap: true, decider, gives_up: true, ..SMALLEST }.check(2);
    }
}

#[test]
fn a_second_read_never_goes_back() {
    for decider in [false, true] {
        Case { reads: 2, decider, ..SMALLEST }.check(8);
    }
}

#[test]
fn a_retraction_never_undoes_what_a_read_has_finished() {
    Case { reads: 2, gives_up: true, depth_first: true, ..SMALLEST }.check(8);
}

#[test]
fn every_read_quorum_of_replicas_or_notaries_meets_a_write() {
    Case { notaries: true, in_one_rack: Some(1), whole_reads: true, ..SMALLEST }.check(2);
}
