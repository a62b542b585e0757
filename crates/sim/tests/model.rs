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
    decider: false,
    gives_up: false,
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
    Case { reads: 2, ..SMALLEST }.check(2);
}
