//! The smallest cases that hold each hazard. `pawl-sim model` runs larger ones.

use pawl_sim::Case;

const SMALLEST: Case = Case {
    replicas: 3,
    write_quorum: 2,
    restarts: 0,
    reads: 1,
    overlap: false,
    decider: false,
    gives_up: false,
};

#[test]
fn no_restart_during_a_write_makes_a_read_stale() {
    check(Case { restarts: 1, ..SMALLEST });
}

#[test]
fn no_overlap_with_a_write_makes_a_read_stale() {
    check(Case { overlap: true, ..SMALLEST });
}

#[test]
fn a_second_read_never_goes_back() {
    check(Case { reads: 2, ..SMALLEST });
}

#[test]
fn a_retraction_never_undoes_what_a_read_has_finished() {
    Case { reads: 2, gives_up: true, ..SMALLEST }.check(2);
}

fn check(case: Case) {
    for decider in [false, true] {
        Case { decider, ..case }.check(2);
    }
}
