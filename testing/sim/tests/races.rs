//! A few seconds of `pawl-sim races`.

use pawl_sim::race::{Deletes, Family, Quorums, Race, Upset};

/// A node that stood still for all of Joint could still leave a versioned write uncertain.
#[test]
fn no_racing_write_fails_in_a_restart_or_a_move() {
    for (upset, quorums, stall_ms) in [
        (Upset::Restart, Quorums::Racks, 150),
        (Upset::MoveOne, Quorums::W3, 30),
        (Upset::MoveThree, Quorums::W4, 30),
        (Upset::MoveAll, Quorums::Racks, 30),
    ] {
        let tally = Race { stall_ms, ..Race::new(upset, quorums) }.play(0..15);
        assert!(tally.writes() > 5_000, "{upset:?}: {tally}");
        assert_eq!((tally.failed(), tally.unchecked), (0, 0), "{upset:?}: {tally}");
    }
}

#[test]
fn no_set_leaves_a_delete_uncertain_in_a_restart_or_a_move() {
    for upset in [Upset::Restart, Upset::MoveAll] {
        let deletes = Some(Deletes::OfNewKeys);
        let tally = Race { stall_ms: 30, deletes, ..Race::new(upset, Quorums::W4) }.play(0..15);
        assert_eq!((tally.failed(), tally.unchecked), (0, 0), "{upset:?}: {tally}");
    }
}

/// The writes of each register come to meet at the first replica, which then restarts.
#[test]
fn no_racing_write_fails_between_nodes_that_are_20_ms_apart() {
    let (upset, deletes) = (Upset::Restart, Some(Deletes::OfOneKey));
    let tally =
        Race { round_trip_ms: 20, stall_ms: 50, deletes, ..Race::new(upset, Quorums::Racks) }
            .play(0..30);
    assert_eq!((tally.failed(), tally.unchecked), (0, 0), "{tally}");
}

/// With one coordinator a write waits for the round ahead and then its own, which is about 0.35 s. Two would duel.
#[test]
fn a_hot_key_has_one_coordinator_again_after_a_stall() {
    let (upset, quorums) = (Upset::Stall, Quorums::Racks);
    let tally = Race { round_trip_ms: 40, stall_ms: 50, ..Race::new(upset, quorums) }.play(0..10);
    assert_eq!((tally.failed(), tally.unchecked), (0, 0), "{tally}");
    assert!(tally.writes() > 1_000 && tally.percentile(99) < 500_000, "{tally}");
}

/// Twelve writers can be too many for one register to serve within a deadline.
#[test]
fn few_racing_writes_fail_between_distant_sites() {
    let race = Race { round_trip_ms: 300, stall_ms: 50, ..Race::new(Upset::None, Quorums::Racks) };
    let tally = race.play(0..30);
    assert!(tally.failed() * 25 < tally.writes(), "{tally}");
}

/// Every write is slow here. A proxy that left the first replica for that would begin a duel.
#[test]
fn a_hot_keys_writes_through_proxies_stay_with_one_coordinator() {
    let (only, usual) = (Some(Family::Conditional), Race::new(Upset::None, Quorums::Racks));
    let tally = Race { round_trip_ms: 80, stall_ms: 50, proxies: 12, only, ..usual }.play(0..20);
    assert_eq!((tally.failed(), tally.unchecked), (0, 0), "{tally}");
    assert!(tally.writes() > 1_000, "{tally}");
}
