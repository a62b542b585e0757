//! Every scenario of the rollback harness, at its small size. `docs/fault-tests.md` describes them.

use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread::available_parallelism;

use serde_json::Value;

const EVERY_TRIAL: [&str; 3] = ["writes-last", "linearizable", "heals"];
const SILENCE: &[&str] = &["silent-until-recovered"];
const HALT: &[&str] = &["silent-until-recovered", "refuses-past-the-bound"];

/// Each line is a test: the arguments of `pawl chaos`, and the further promises that it must reach.
macro_rules! trials {
    ($($test:ident: $args:literal, $promises:expr;)*) => {
        $(#[test]
        fn $test() {
            trial($args, $promises);
        })*
    };
}

trials! {
    reads_go_on_through_a_rack_event: "rack-event --repeat=10", &[];
    a_rack_recovers_onto_empty_disks: "rack-event-empty", &[];
    a_write_on_four_survives_three_rollbacks: "stale-majority", SILENCE;
    a_write_on_three_survives_two_rollbacks: "stale-majority --write-quorum=3", SILENCE;
    a_restart_loop_heals_while_witnesses_remain: "restart-loop", &[];
    a_restart_loop_halts_when_they_do_not: "restart-storm", HALT;
    five_old_or_empty_disks_halt_the_shard: "total-rollback --trust-single-copies", HALT;
    a_salvage_readmits_half_of_the_voters: "total-rollback", HALT;
    a_disturbed_stop_and_resume_lose_nothing: "planned-stop", HALT;
    a_dropped_reply_cannot_win_a_second_resume: "dropped-reply", SILENCE;
    salvage_from_honest_disks_loses_nothing: "power-cut", HALT;
    salvage_with_three_old_disks_loses_nothing: "power-cut-rollback", HALT;
    an_interrupted_salvage_can_be_run_again: "salvage-interrupted --write-quorum=3", HALT;
    machines_can_be_replaced_under_load: "replace-machines", &[];
    a_rolling_restart_refuses_nothing: "rolling-restart", &[];
    random_faults_with_a_write_quorum_of_four: "random", &[];
    random_faults_with_a_write_quorum_of_three: "random --write-quorum=3", &[];

    a_declared_rack_can_go_and_nothing_is_refused: "declared-rack", &[];
    reads_go_on_through_the_loss_of_a_rack_that_nobody_declared: "undeclared-rack", &[];
    a_zone_can_go_and_nothing_is_refused: "zone-outage", &[];
    a_zone_can_go_under_the_library: "zone-outage --instances=8", &[];
    the_library_rides_out_unreachable_machines: "unreachable", &[];
    a_write_on_two_disks_survives_the_rollback_of_both: "write-in-outage --trust-single-copies", &[];
    that_write_survives_a_readmission_of_half_of_the_voters: "write-in-outage", &[];
    five_honest_disks_heal_with_no_operator: "all-five-honest", &[];
    five_disks_heal_with_three_rolled_back: "all-five-three-old", &[];
    a_restart_loop_through_all_five_heals: "all-five-loop", &[];
    five_old_disks_lose_nothing: "all-five-old", &[];
    five_empty_disks_lose_nothing: "all-five-empty", &[];
    five_replicas_and_two_notaries_halt_until_salvage: "all-five-and-notaries", HALT;
    a_disturbed_stop_with_notaries_loses_nothing: "planned-stop --layout=rack", HALT;
    salvage_with_an_old_rack_loses_nothing: "power-cut-rollback --layout=rack", HALT;
    a_rolling_restart_of_three_zones_refuses_nothing: "rolling-restart --layout=zones", &[];
    random_faults_with_racks_and_notaries: "random --layout=rack", &[];

    a_clone_safe_rack_can_go_and_nothing_is_refused: "declared-rack --clone-safe --instances=8", &[];
    a_clone_safe_rolling_restart_refuses_nothing: "rolling-restart --clone-safe", &[];
    a_clone_safe_cluster_grows_and_shrinks: "grow-and-shrink --clone-safe", &[];

    a_cluster_grows_and_shrinks_and_nothing_is_refused: "grow-and-shrink", &[];
    a_move_can_be_killed_at_every_step_under_the_library: "move-interrupted --instances=8", &[];
    a_move_outlasts_the_outage_of_each_zone: "move-in-outage", &[];
    old_manifests_disks_orders_and_nodes_change_no_answer: "move-replayed", SILENCE;
    spares_take_over_and_the_old_machines_change_no_answer: "spares", &[];
    random_faults_while_nodes_are_replaced: "random-moves", &[];
}

/// A trial is ten or twelve nodes under load, so a small machine runs only one at a time.
fn take_turn() -> MutexGuard<'static, ()> {
    const CORES_FOR_A_TRIAL: usize = 10;
    static QUEUES: [Mutex<()>; 4] = [const { Mutex::new(()) }; 4];
    static BEGUN: AtomicUsize = AtomicUsize::new(0);
    let cores = available_parallelism().map_or(1, usize::from);
    let queue = BEGUN.fetch_add(1, Relaxed) % (cores / CORES_FOR_A_TRIAL).clamp(1, QUEUES.len());
    QUEUES[queue].lock().unwrap_or_else(PoisonError::into_inner)
}

fn trial(args: &str, promises: &[&str]) {
    let _turn = take_turn();
    let reports = concat!(env!("CARGO_TARGET_TMPDIR"), "/chaos-reports");
    let output = Command::new(env!("CARGO_BIN_EXE_pawl"))
        .args(["chaos", "--json", "--duration=8", "--out", reports])
        .args(args.split(' '))
        .output()
        .unwrap();
    let events = String::from_utf8_lossy(&output.stderr);
    let report: Value = serde_json::from_slice(&output.stdout).expect(&events);
    let all = |member: &str| report[member].as_array().unwrap().iter();

    let misses: Vec<_> = all("findings").filter(|finding| finding["passed"] != true).collect();
    assert!(output.status.success(), "{misses:#?}\n{events}\nMore is in {reports}");
    for promise in EVERY_TRIAL.iter().chain(promises) {
        let is_kept = |judged: &Value| judged["promise"] == *promise && judged["verdict"] == "kept";
        assert!(all("promises").any(is_kept), "{args} never tested {promise}");
    }
}
