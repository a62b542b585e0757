//! A few seconds of `pawl-sim races`.

use pawl_sim::race::{Quorums, Race, Upset};

/// A node that stood still for all of Joint could still leave a versioned write uncertain.
#[test]
fn no_racing_write_fails_in_a_restart_or_a_move() {
    for (upset, quorums, stall_ms) in [
        (Upset::Restart, Quorums::Racks, 150),
        (Upset::MoveOne, Quorums::W3, 30),
        (Upset::MoveThree, Quorums::W4, 30),
        (Upset::MoveAll, Quorums::Racks, 30),
    ] {
        let tally = Race { upset, quorums, round_trip_ms: 0, stall_ms }.play(0..15);
        assert!(tally.writes() > 5_000, "{upset:?}: {tally}");
        assert_eq!((tally.failed(), tally.unchecked), (0, 0), "{upset:?}: {tally}");
    }
}

/// Twelve writers can be too many for one register to serve within a deadline.
#[test]
fn few_racing_writes_fail_between_distant_sites() {
    let race =
        Race { upset: Upset::None, quorums: Quorums::Racks, round_trip_ms: 300, stall_ms: 50 };
    let tally = race.play(0..30);
    assert!(tally.failed() * 25 < tally.writes(), "{tally}");
}
