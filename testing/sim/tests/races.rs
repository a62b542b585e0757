//! A few seconds of `pawl-sim races`.

use pawl_sim::race::{Deletes, Quorums, Race, Upset};

/// A node that stood still for all of Joint could still leave a versioned write uncertain.
#[test]
fn no_racing_write_fails_in_a_restart_or_a_move() {
    for (upset, quorums, stall_ms) in [
        (Upset::Restart, Quorums::Racks, 150),
        (Upset::MoveOne, Quorums::W3, 30),
        (Upset::MoveThree, Quorums::W4, 30),
        (Upset::MoveAll, Quorums::Racks, 30),
    ] {
        let tally = Race { upset, quorums, round_trip_ms: 0, stall_ms, deletes: None }.play(0..15);
        assert!(tally.writes() > 5_000, "{upset:?}: {tally}");
        assert_eq!((tally.failed(), tally.unchecked), (0, 0), "{upset:?}: {tally}");
    }
}

#[test]
fn no_set_leaves_a_delete_uncertain_in_a_restart_or_a_move() {
    for upset in [Upset::Restart, Upset::MoveAll] {
        let deletes = Some(Deletes::OfNewKeys);
        let tally = Race { upset, quorums: Quorums::W4, round_trip_ms: 0, stall_ms: 30, deletes }
            .play(0..15);
        assert_eq!((tally.failed(), tally.unchecked), (0, 0), "{upset:?}: {tally}");
    }
}

/// The writes of each register come to meet at the first replica, which then restarts.
#[test]
fn no_racing_write_fails_between_nodes_that_are_20_ms_apart() {
    let (upset, deletes) = (Upset::Restart, Some(Deletes::OfOneKey));
    let tally = Race { upset, quorums: Quorums::Racks, round_trip_ms: 20, stall_ms: 50, deletes }
        .play(0..30);
    assert_eq!((tally.failed(), tally.unchecked), (0, 0), "{tally}");
}

/// With one coordinator a write waits for the round ahead and then its own, which is about 0.35 s. Two would duel.
#[test]
fn a_hot_key_has_one_coordinator_again_after_a_stall() {
    let (upset, quorums) = (Upset::Stall, Quorums::Racks);
    let tally = Race { upset, quorums, round_trip_ms: 40, stall_ms: 50, deletes: None }.play(0..10);
    assert_eq!((tally.failed(), tally.unchecked), (0, 0), "{tally}");
    assert!(tally.writes() > 1_000 && tally.percentile(99) < 500_000, "{tally}");
}

/// Twelve writers can be too many for one register to serve within a deadline.
#[test]
fn few_racing_writes_fail_between_distant_sites() {
    let race = Race {
        upset: Upset::None,
        quorums: Quorums::Racks,
        round_trip_ms: 300,
        stall_ms: 50,
        deletes: None,
    };
    let tally = race.play(0..30);
    assert!(tally.failed() * 25 < tally.writes(), "{tally}");
}
