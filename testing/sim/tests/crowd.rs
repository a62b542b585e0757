//! What a thousand quiet clients are served when each node may send 6,000 packets a second.
//! The counts repeat exactly. `pawl-sim crowd` prints any of these runs second by second.

use std::ops::Range;

use pawl_sim::crowd::{Case, LEAD_IN, MILLISECOND, Seconds, Trial};

/// Counted from when the case begins.
fn seconds(range: Range<usize>) -> Range<usize> {
    LEAD_IN + range.start..LEAD_IN + range.end
}

fn play(trial: Trial) -> Seconds {
    let run = trial.play();
    println!("{trial:?}\n{run}");
    run
}

#[test]
fn with_packets_to_spare_a_read_is_two_round_trips_and_no_node_is_busy() {
    let run = play(Trial { packets: 0, ..Trial::of(Case::Steady, 0) });
    let all = run.over(0..LEAD_IN + 5);
    assert_eq!((all.failed(), all.pressure), (0, 0));
    assert!(all.reads.p99() < MILLISECOND / 2);
}

/// A round trip takes 0.2 ms here, and a flush 1. A third of the writes are versioned, and take two for
/// their epochs. The rest take one for their offers. A quiet shard adds three for its limit. A few of either kind wait for another's flush.
#[test]
fn a_write_takes_five_or_six_round_trips_and_a_flush() {
    let run = play(Trial { packets: 0, load: 0.2, clients: 200, ..Trial::of(Case::Steady, 3) });
    let times = run.over(seconds(0..3)).writes.served;
    for (trips, ninths) in [(5, 3), (6, 5), (9, 7)] {
        let prompt = times.iter().filter(|&&time| time <= trips * 200 + MILLISECOND).count();
        assert!(9 * prompt > ninths * times.len(), "{prompt} of {} took {trips}", times.len());
    }
}

#[test]
fn checks_leave_room_for_the_usual_load() {
    let run = play(Trial { checks: true, tail: 2, ..Trial::of(Case::Hot, 3) });
    assert_eq!(run.over(0..LEAD_IN + 5).failed(), 0);
    assert!(run.worst_read_p99(seconds(0..5)) < 100 * MILLISECOND);
}

#[test]
fn a_hot_merchant_fails_no_request() {
    for case in [Case::Hot, Case::HotZipf, Case::HotThree] {
        let run = play(Trial::of(case, 4));
        assert_eq!(run.over(seconds(0..9)).failed(), 0);
        assert!(run.worst_read_p99(seconds(0..9)) < 50 * MILLISECOND);
    }
}

#[test]
fn nor_does_one_that_keeps_changing() {
    let run = play(Trial::of(Case::HotMoving, 8));
    let during = run.over(seconds(0..8));
    assert_eq!(run.over(seconds(0..13)).failed(), 0);
    assert!(during.reads.p99() < 50 * MILLISECOND);
}

/// The nodes have carried nothing yet, so all of it looks like a surge.
#[test]
fn nor_does_one_that_finds_the_cluster_idle() {
    assert_eq!(play(Trial::of(Case::HotFromIdle, 4)).over(seconds(0..9)).failed(), 0);
}

#[test]
fn an_overload_costs_only_the_excess() {
    let at = |load| play(Trial { load, ..Trial::of(Case::Steady, 6) });
    let carried = at(1.4).over(seconds(0..6));
    assert_eq!(carried.failed(), 0);
    for run in [2.0, 4.0].map(at) {
        let (all, settled) = (run.over(seconds(0..6)), run.over(seconds(2..6)));
        assert!(all.reads.served.len() >= carried.reads.served.len());
        assert!(all.writes.served.len() >= carried.writes.served.len());
        assert!(settled.reads.p99().max(settled.writes.p99()) < 250 * MILLISECOND);
        assert!(all.reads.refusal_p99() < MILLISECOND);
        assert!(100 * all.writes.uncertain < all.writes.served.len());
        assert_eq!(run.over(seconds(9..11)).failed(), 0);
        assert!(run.worst_read_p99(seconds(6..11)) < 50 * MILLISECOND);
    }
}

#[test]
fn ten_times_the_load_is_served_the_usual_one_and_is_soon_forgotten() {
    let run = play(Trial { checks: true, load: 10.0, ..Trial::of(Case::Steady, 5) });
    let usual = run.over(LEAD_IN - 1..LEAD_IN);
    for second in (0..5).map(|at| run.over(seconds(at..at + 1))) {
        assert!(second.reads.served.len() > usual.reads.served.len());
        assert!(second.writes.served.len() > usual.writes.served.len());
    }
    assert_eq!(run.over(seconds(8..10)).failed(), 0);
    assert!(run.worst_read_p99(seconds(8..10)) < 50 * MILLISECOND);
}

/// Queues of over a second form before any client has heard, and the advice must then wait in them.
#[test]
fn a_flood_that_outruns_its_advice_does_not_last() {
    let run = play(Trial { load: 6.0, ..Trial::of(Case::Steady, 6) });
    assert!(run.worst_read_p99(seconds(4..6)) < 250 * MILLISECOND);
    assert_eq!(run.over(seconds(4..6)).writes.uncertain, 0);
}

#[test]
fn nor_does_one_of_eight_times_the_load() {
    let run = play(Trial { load: 8.0, ..Trial::of(Case::Steady, 2) });
    let failed = run.over(seconds(5..7)).failed();
    assert!(failed == 0, "{failed} requests failed 3 s after the flood");
}

/// Requests that find no connection free wait for one, as in the real crowd.
#[test]
fn ten_times_the_load_leaves_no_backlog_behind_pools_of_connections() {
    let run = play(Trial { load: 10.0, connections: 8, ..Trial::of(Case::Steady, 2) });
    let settled = run.over(seconds(1..2));
    assert_eq!(run.over(seconds(5..7)).failed(), 0);
    assert!(settled.reads.p99() < 250 * MILLISECOND);
    assert!(settled.reads.refusal_p99() < 50 * MILLISECOND);
    assert_eq!(run.over(seconds(0..7)).writes.uncertain, 0);
}

/// Their requests reach the nodes in bursts, and their advice is late.
#[test]
fn nor_does_a_flood_of_clients_that_are_short_of_cores() {
    let trial = Trial { load: 4.0, connections: 8, client_cores: 7, ..Trial::of(Case::Steady, 3) };
    let run = play(trial);
    assert_eq!(run.over(seconds(6..8)).failed(), 0);
    assert!(run.worst_read_p99(seconds(1..3)) < 250 * MILLISECOND);
    assert!(run.over(seconds(1..3)).reads.served.len() > 2 * 27_000);
    assert_eq!(run.over(seconds(0..8)).writes.uncertain, 0);
    assert!(run.worst_read_p99(seconds(6..8)) < 10 * MILLISECOND);
}

/// Each asks once in 2.7 s, so most meet the flood unwarned, and their advice lapses between their requests.
#[test]
fn nor_does_that_of_the_quietest_crowd() {
    let run = play(Trial { load: 8.0, clients: 40_000, tail: 12, ..Trial::of(Case::Steady, 2) });
    let after = run.over(seconds(12..14));
    assert!(after.failed() == 0, "{} requests failed 10 s after the flood", after.failed());
}

/// Its first tenth of a second leaves queues that take three more to drain.
#[test]
fn nor_does_one_of_twenty_times() {
    let run = play(Trial { load: 20.0, tail: 7, ..Trial::of(Case::Steady, 1) });
    let failed = run.over(seconds(6..8)).failed();
    assert!(failed == 0, "{failed} requests failed 5 s after the flood");
}

/// Most reads must be relayed while the zone is out, and its clients all dial when it returns.
#[test]
fn a_crowd_that_was_too_much_from_the_start_is_still_served_when_a_zone_fails_and_returns() {
    let trial =
        Trial { load: 3.0, clients: 4_000, full_percent: 80, ..Trial::of(Case::Saturated, 9) };
    let run = play(trial);
    let (fewest_reads, is_over) = (
        seconds(0..9).map(|at| run.over(at..at + 1).reads.served.len()).min(),
        run.over(seconds(12..14)).failed() == 0,
    );
    assert!(is_over && seconds(0..9).all(|at| run.over(at..at + 1).writes.served.len() > 750));
    assert!(fewest_reads > Some(15_000));
}

#[test]
fn a_stall_is_soon_forgotten() {
    let run = play(Trial::of(Case::Stall, 1));
    let all = run.over(seconds(0..6));
    assert!(200 * all.failed() < all.reads.served.len());
    assert!(run.worst_read_p99(seconds(2..6)) < 50 * MILLISECOND);
}

#[test]
fn a_slow_network_is_not_taken_for_an_overload() {
    assert_eq!(play(Trial::of(Case::Delay, 4)).over(seconds(0..9)).failed(), 0);
}

#[test]
fn nor_is_an_uneven_one() {
    let trial =
        Trial { checks: true, packets: 0, load: 0.3, tail: 0, ..Trial::of(Case::Jitter, 4) };
    let all = play(trial).over(seconds(0..4));
    assert!(all.failed() == 0 && all.pressure < 25, "{}", all.pressure);
}

/// No node is short of packets, so every refusal is a mistake.
#[test]
fn nor_are_machines_that_keep_losing_their_cores() {
    let run = play(Trial { packets: 0, ..Trial::of(Case::Noisy, 8) });
    let (whole, without_a_zone) = (run.over(seconds(0..4)).reads, run.over(seconds(4..8)).reads);
    assert!(1_000 * whole.failed() < whole.served.len());
    assert!(50 * without_a_zone.failed() < without_a_zone.served.len());
}

#[test]
fn a_zone_comes_back_without_being_noticed() {
    for case in [Case::ZoneFrozen, Case::ZoneReturns, Case::ZoneRestarts] {
        let run = play(Trial { packets: 8_000, ..Trial::of(case, 4) });
        assert_eq!(run.over(seconds(0..9)).reads.failed(), 0);
        assert_eq!(run.over(seconds(1..9)).failed(), 0);
        assert_has_its_share(&run, 0, seconds(8..9));
        assert!(run.worst_read_p99(seconds(0..9)) < 50 * MILLISECOND);
    }
}

#[test]
fn so_does_a_slow_node() {
    let run = play(Trial { packets: 8_000, ..Trial::of(Case::NodeSlow, 4) });
    assert_eq!(run.over(seconds(0..9)).failed(), 0);
    assert!(run.worst_read_p99(seconds(0..9)) < 50 * MILLISECOND);
    assert_has_its_share(&run, 1, seconds(8..9));
}

/// Clients keep a quorum of each shard, or one member of it.
#[test]
fn clients_that_keep_a_cover_lose_no_read_with_a_zone() {
    for full_percent in [80, 95] {
        let run = play(Trial { packets: 0, full_percent, ..Trial::of(Case::ZoneReturns, 3) });
        assert_eq!(run.over(seconds(0..8)).reads.failed(), 0);
        assert!(full_percent > 80 || run.over(0..LEAD_IN).reads.p99() < MILLISECOND / 2);
    }
}

#[test]
fn a_deploy_fails_no_request() {
    let run = play(Trial::of(Case::Deploy, 6));
    assert_eq!(run.over(seconds(0..11)).failed(), 0);
    assert!(run.worst_read_p99(seconds(0..3)) < 50 * MILLISECOND);
    assert!(run.worst_read_p99(seconds(4..11)) < 50 * MILLISECOND);
}

#[test]
fn nor_does_one_whose_reads_are_checked() {
    let run = play(Trial { checks: true, tail: 3, ..Trial::of(Case::Deploy, 2) });
    assert_eq!(run.over(seconds(0..5)).failed(), 0);
    assert!(run.worst_read_p99(seconds(3..5)) < 100 * MILLISECOND);
}

/// The cases of `journal/crowd-refusals.md`.
mod refusals {
    use super::*;

    fn assert_none_fails(trial: Trial) {
        let whole = seconds(0..(trial.seconds + trial.tail) as usize);
        let failed = play(trial).over(whole).failed();
        assert!(failed == 0, "{failed} requests failed");
    }

    #[test]
    fn a_stall_of_half_a_second_fails_nothing() {
        assert_none_fails(Trial { tail: 1, ..Trial::of(Case::Stall, 1) });
    }

    /// A write whose rounds each wait for a machine that has lost its cores can run out of time.
    #[test]
    fn noisy_machines_fail_no_read_and_few_writes() {
        let all =
            play(Trial { packets: 0, tail: 0, ..Trial::of(Case::Noisy, 8) }).over(seconds(0..8));
        assert_eq!(all.reads.failed(), 0);
        assert!(400 * all.writes.failed() < all.writes.served.len());
    }

    #[test]
    fn a_zone_that_is_lost_when_the_links_are_nearly_full_fails_nothing() {
        assert_none_fails(Trial { packets: 4_300, tail: 1, ..Trial::of(Case::ZoneRestarts, 3) });
    }

    /// One core is too few for the usual load. Each turn then waits a second, and a write needs more of them than a read.
    #[test]
    fn nor_does_a_deploy_of_clients_that_are_short_of_cores() {
        let on = |client_cores| Trial { client_cores, tail: 0, ..Trial::of(Case::Deploy, 2) };
        assert_none_fails(on(2));
        assert_eq!(play(on(1)).over(seconds(0..2)).reads.failed(), 0);
    }

    #[test]
    fn nodes_with_checks_carry_as_much_as_others() {
        assert_none_fails(Trial { checks: true, load: 1.4, tail: 0, ..Trial::of(Case::Steady, 2) });
    }

    #[test]
    fn and_as_quiet_a_crowd() {
        assert_none_fails(Trial {
            checks: true,
            clients: 40_000,
            tail: 0,
            ..Trial::of(Case::Steady, 3)
        });
    }

    #[test]
    fn and_bear_as_slow_a_network() {
        assert_none_fails(Trial { checks: true, tail: 0, ..Trial::of(Case::Delay, 2) });
    }
}

fn assert_has_its_share(run: &Seconds, node: usize, second: Range<usize>) {
    let [before, after] = [LEAD_IN - 1..LEAD_IN, second].map(|it| run.over(it).packets[node]);
    assert!(after > before * 3 / 4, "it sent {before} packets a second, and now sends {after}");
}
