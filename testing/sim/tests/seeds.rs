//! A few seconds of the simulator. `pawl-sim run` does the same for as many seeds as you like.

#[test]
fn seeded_runs_keep_every_promise_and_reach_every_hard_state() {
    use pawl_sim::Mark::*;
    let with_changes = pawl_sim::sweep(1000..1400, 2);
    for fault in [TookOverFromGhost, ProcessEnded, Moved, Reset, Resumed, SalvagedWithinBound] {
        assert!(with_changes.count(fault) > 0, "no run with changes met {fault:?}");
    }
    let coverage = pawl_sim::sweep(0..600, 2).merge(with_changes);
    let coverage = coverage.merge(pawl_sim::sweep(2950..3050, 2));
    let coverage = coverage.merge(pawl_sim::sweep(4850..5150, 2));
    let coverage = coverage.merge(pawl_sim::sweep(16_950..17_050, 2));
    assert_eq!(coverage.unreached(), [], "\n{coverage}");
    assert_eq!(coverage.count(pawl_sim::Mark::Undecided), 0, "\n{coverage}");
}

#[test]
fn writes_that_are_held_up_anywhere_replace_nothing_later() {
    let coverage = pawl_sim::sweep(6850..7150, 2);
    assert!(coverage.count(pawl_sim::Mark::Uncertain) > 300, "\n{coverage}");
    assert_eq!(coverage.count(pawl_sim::Mark::Undecided), 0);
}

#[test]
fn what_is_left_behind_a_partition_replaces_nothing_later() {
    let coverage = pawl_sim::sweep(9000..9400, 2);
    assert!(coverage.count(pawl_sim::Mark::Uncertain) > 300, "\n{coverage}");
}

#[test]
fn a_node_that_cannot_take_a_manifest_never_carries_on_without_it() {
    use pawl_sim::Mark::*;
    let coverage = pawl_sim::sweep(16_000..16_200, 2);
    for met in [
        ManifestUnverified,
        ManifestUnusable,
        AmendmentMisfit,
        GenerationAmongOpenEpochs,
        ServedAfterRevocation,
    ] {
        assert!(coverage.count(met) > 0, "no run met {met:?}");
    }
}

/// Few seeds lead a reader to a record that is withheld. See journal/reserve-every-write.md.
#[test]
fn a_reader_among_rival_versions_forgets_none() {
    pawl_sim::simulate(8_953, false);
}

/// See journal/harness-findings.md.
#[test]
fn a_register_may_be_called_lost_if_it_was_when_the_request_began() {
    pawl_sim::simulate(646_237, false);
}

/// This and the next are in journal/release-suites.md.
#[test]
fn a_ledger_is_refused_for_an_order_of_the_lost_one_that_it_replaced() {
    pawl_sim::simulate(930_226, false);
}

#[test]
fn a_listing_waits_by_its_nodes_clock() {
    pawl_sim::simulate(109_148, false);
}

/// See journal/bug-ended-generation-joins-later-epoch.md.
#[test]
fn a_process_of_an_ended_generation_joins_no_later_epoch() {
    pawl_sim::simulate(41_939, false);
}

#[test]
fn a_seed_decides_its_whole_run() {
    for seed in 0..10 {
        assert_eq!(pawl_sim::simulate(seed, false), pawl_sim::simulate(seed, false));
    }
}
