//! What a clone-safe cluster asks of its operator. The independent check runs the clones themselves.

use std::fs;

use pawl_chaos::cluster::{Cluster, Disk, Plan, ShardState};
use pawl_core::{Action, Order, Record, Report, Standing, Tag};
use pawl_plan::OperatorFolder;
use pawl_wire::{Frame, Orders};

use crate::reset::decide_reset;
use crate::support::*;

fn launch_clone_safe(plan: Plan) -> Cluster {
    Cluster::launch(&Plan { clone_safe: true, ..plan }).unwrap()
}

/// Three replicas restart together, from before "new" was written.
fn go_past_the_bound(cluster: &Cluster) {
    let old = snapshots(cluster);
    heals(&mut connect(cluster, 4), "SET key new", "OK");
    cluster.kill(&RACK);
    RACK.iter().for_each(|&node| cluster.restart(node, &old[node]).unwrap());
}

fn await_diagnosis(cluster: &Cluster, phrase: &str) {
    eventually(phrase, || cluster.operate(&["status"]).unwrap().stdout.contains(phrase));
}

fn await_fresh_start(cluster: &Cluster, node: usize) {
    eventually("a fresh start", || cluster.log(node).contains("start afresh"));
    cluster.wait_until_whole().unwrap();
}

#[test]
fn past_the_bound_the_cluster_reads_says_why_it_does_not_write_and_is_readmitted() {
    let cluster = launch_clone_safe(plan(&[]));
    assert_says(&succeeds(&cluster, "status"), "The cluster is clone-safe.");
    assert_says(&succeeds(&cluster, "readmit"), "No node waits");
    go_past_the_bound(&cluster);

    await_diagnosis(&cluster, "Read-only, shards 0-3: too few voters stayed up to admit nodes 0-2");
    assert_eq!(cluster.status().unwrap().shards[0].more["unadmitted"], serde_json::json!(RACK));
    let gauge = r#"pawl_shard_unadmitted{shard="0",node="2"} 1"#;
    eventually(gauge, || http_get(&cluster, 4, "/metrics").contains(gauge));
    eventually("the log to say so", || cluster.log(4).contains("`pawl readmit`"));
    let client = &mut connect(&cluster, 4);
    heals(client, "GET key", "new");
    assert_ne!(ask(client, "SET other value"), "OK");
    assert_says(&fails(&cluster, "stop"), "readmit");
    assert_says(&fails(&cluster, "status --can-stop 3"), "clone-safe");

    assert_says(&lacks_consent(&cluster, "readmit"), "no node is running twice");
    assert_says(&fails(&cluster, "readmit --node 0 --yes"), "to admit nodes 1-2");
    await_diagnosis(&cluster, "to admit nodes 1-2");
    assert_says(&succeeds(&cluster, "readmit --yes"), "Readmitted: nodes 1-2");
    let client = &mut connect(&cluster, 0);
    heals(client, "SET other value", "OK");
    cluster.wait_until_whole().unwrap();
    cluster.kill(&[2, 3, 4]);
    heals(client, "GET key", "new");
}

#[test]
fn status_advises_a_readmission_where_a_frozen_shard_cannot_be_resumed() {
    let cluster = launch_clone_safe(Plan { shards: 1, ..plan(&[]) });
    cluster.wait_until_whole().unwrap();
    decide_reset(&cluster.dir(), Record::new(b"key", Tag::NONE, Some(b"reset")));
    await_diagnosis(&cluster, "pawl resume");
    cluster.kill(&[0, 1]);
    start(&cluster, &[0, 1]);
    await_diagnosis(&cluster, "pawl readmit");
    succeeds(&cluster, "readmit --yes");
    heals(&mut connect(&cluster, 2), "GET key", "reset");
}

#[test]
fn a_rack_is_admitted_without_the_operator_and_all_five_replicas_with() {
    let cluster = launch_clone_safe(plan_with_notaries(&[]));
    go_past_the_bound(&cluster);
    cluster.wait_until_whole().unwrap();

    restart_replicas(&cluster, &ALL.map(|node| if node == 4 { Disk::Honest } else { Disk::Empty }));
    await_diagnosis(&cluster, "to admit nodes 0-4");
    succeeds(&cluster, "readmit --yes");
    heals(&mut connect(&cluster, 0), "GET key", "new");
}

#[test]
fn a_readmission_that_cannot_make_a_write_quorum_says_so_at_once() {
    let cluster = launch_clone_safe(plan(&[]));
    cluster.kill(&[2, 3, 4]);
    start(&cluster, &[2]);
    await_diagnosis(&cluster, "to admit node 2");
    assert_says(&fails(&cluster, "readmit --yes"), "Start nodes 3-4");
    assert_eq!(http_get(&cluster, 2, "/readyz"), "ready\n");
}

/// Node 4 is only paused, so it still serves the epoch that had no defence.
#[test]
fn a_process_that_missed_the_stop_starts_afresh_when_the_option_is_turned_on() {
    let cluster = launch();
    cluster.pause(4);
    succeeds(&cluster, "stop");
    (0..4).for_each(|node| cluster.wait_for_exit(node).unwrap());
    start(&cluster, &[0, 1, 2, 3]);
    assert_says(&succeeds(&cluster, "resume --clone-safe"), "safe against clones");
    cluster.unpause(4);
    await_fresh_start(&cluster, 4);
}

#[test]
fn a_resume_that_cannot_begin_does_not_change_the_choice() {
    let cluster = launch_clone_safe(plan(&[]));
    succeeds(&cluster, "stop");
    ALL.iter().for_each(|&node| cluster.wait_for_exit(node).unwrap());
    start(&cluster, &[0, 1]);
    fails(&cluster, "resume --no-clone-safe --wait 1");
    start(&cluster, &[2, 3, 4]);
    assert_says(&succeeds(&cluster, "resume"), "safe against clones");
}

/// Node 4 is fenced under the ballot that opened the last epoch, as if it had missed that vouch.
#[test]
fn so_does_one_that_may_yet_be_vouched_into_the_last_epoch() {
    let cluster = launch();
    // A stop signs a manifest, which a node would send to a caller that lacked it.
    let open = || OperatorFolder::open(&cluster.dir()).unwrap();
    let report = || survey(&mut link_to(&open(), 4).unwrap()).reports[0];
    cluster.wait_until_whole().unwrap();
    let ballot = report().standing.serving_epoch().unwrap();
    stop_and_start(&cluster);
    let folder = open();
    eventually("a halt", || cluster.status().unwrap().shards_in(ShardState::Halted).len() == 4);
    eventually("node 4 to be fenced", || {
        let Ok(mut link) = link_to(&folder, 4) else { return false };
        let Report { shard, incarnation, .. } = report();
        let fence = Order {
            shard,
            incarnation,
            ballot,
            action: Action::Fence { opened: 0, abandoned: Default::default() },
        };
        link.send(&Frame::Orders(Box::new(folder.sign(Orders { replicas: vec![fence] })))).unwrap();
        matches!(survey(&mut link).reports[0].standing, Standing::Fenced { .. })
    });

    assert_says(&succeeds(&cluster, "resume --clone-safe"), "safe against clones");
    await_fresh_start(&cluster, 4);
}

/// Their earlier lives could go on answering the old password.
#[test]
fn lives_that_were_never_admitted_do_not_confirm_a_revocation() {
    let cluster = launch_clone_safe(plan(&[]));
    go_past_the_bound(&cluster);
    await_diagnosis(&cluster, "to admit nodes 0-2");
    assert_says(&fails(&cluster, "user remove writer"), "too few admitted members");
    succeeds(&cluster, "readmit --yes");
    succeeds(&cluster, "user remove writer");
}

#[test]
fn the_choice_changes_across_a_planned_stop_and_an_old_manifest_does_not_undo_it() {
    let cluster = launch();
    let manifest = fs::read(cluster.node_dir(0).join("manifest.json")).unwrap();
    assert_says(&fails(&cluster, "readmit"), "no node needs admitting");
    assert_says(&fails(&cluster, "resume --clone-safe"), "only across a planned stop");

    stop_and_start(&cluster);
    assert_says(&succeeds(&cluster, "resume --clone-safe"), "safe against clones");
    cluster.wait_until_whole().unwrap();
    cluster.kill(&RACK);
    for node in RACK {
        fs::write(cluster.node_dir(node).join("manifest.json"), &manifest).unwrap();
        cluster.restart(node, &Disk::Empty).unwrap();
    }
    await_diagnosis(&cluster, "to admit nodes 0-2");
    succeeds(&cluster, "readmit --yes");

    stop_and_start(&cluster);
    succeeds(&cluster, "resume --no-clone-safe");
    cluster.wait_until_whole().unwrap();
    go_past_the_bound(&cluster);
    cluster.wait_until_whole().unwrap();
}
