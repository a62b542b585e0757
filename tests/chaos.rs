//! Every scenario of the rollback harness, at its small size. `docs/fault-tests.md` describes them.

use std::process::Command;
use std::sync::{Mutex, PoisonError};

use serde_json::Value;

const EVERY_TRIAL: [&str; 3] = ["writes-last", "linearizable", "heals"];
const SILENCE: &[&str] = &["silent-until-recovered"];
const HALT: &[&str] = &["silent-until-recovered", "refuses-past-the-bound"];

/// Each line is a test: the scenario, the write quorum, and the further promises that it must reach.
macro_rules! trials {
    ($($test:ident: $scenario:literal, $write_quorum:literal, $promises:expr;)*) => {
        $(#[test]
        fn $test() {
            trial($scenario, $write_quorum, $promises);
        })*
    };
}

trials! {
    reads_go_on_through_a_rack_event: "rack-event", 4, &[];
    a_rack_recovers_onto_empty_disks: "rack-event-empty", 4, &[];
    a_write_on_four_survives_three_rollbacks: "stale-majority", 4, SILENCE;
    a_write_on_three_survives_two_rollbacks: "stale-majority", 3, SILENCE;
    a_restart_loop_heals_while_witnesses_remain: "restart-loop", 4, &[];
    a_restart_loop_halts_when_they_do_not: "restart-storm", 4, HALT;
    five_old_or_empty_disks_halt_the_shard: "total-rollback", 4, HALT;
    a_disturbed_stop_and_resume_lose_nothing: "planned-stop", 4, HALT;
    a_dropped_reply_cannot_win_a_second_resume: "dropped-reply", 4, SILENCE;
    salvage_from_honest_disks_loses_nothing: "power-cut", 4, HALT;
    salvage_with_three_old_disks_loses_nothing: "power-cut-rollback", 4, HALT;
    an_interrupted_salvage_can_be_run_again: "salvage-interrupted", 3, HALT;
    machines_can_be_replaced_under_load: "replace-machines", 4, &[];
    a_rolling_restart_refuses_nothing: "rolling-restart", 4, &[];
    random_faults_with_a_write_quorum_of_four: "random", 4, &[];
    random_faults_with_a_write_quorum_of_three: "random", 3, &[];
}

fn trial(scenario: &str, write_quorum: u8, promises: &[&str]) {
    // A trial is ten nodes under load, which is enough for a small machine.
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);

    let reports = concat!(env!("CARGO_TARGET_TMPDIR"), "/chaos-reports");
    let output = Command::new(env!("CARGO_BIN_EXE_pawl"))
        .args(["chaos", scenario, "--json", "--duration=8", "--out", reports])
        .arg(format!("--write-quorum={write_quorum}"))
        .output()
        .unwrap();
    let events = String::from_utf8_lossy(&output.stderr);
    let report: Value = serde_json::from_slice(&output.stdout).expect(&events);
    let all = |member: &str| report[member].as_array().unwrap().iter();

    let misses: Vec<_> = all("findings").filter(|finding| finding["passed"] != true).collect();
    assert!(output.status.success(), "{misses:#?}\n{events}\nMore is in {reports}");
    for promise in EVERY_TRIAL.iter().chain(promises) {
        let is_kept = |judged: &Value| judged["promise"] == *promise && judged["verdict"] == "kept";
        assert!(all("promises").any(is_kept), "{scenario} never tested {promise}");
    }
}
