//! What a cell with majorities asks of its operator. `testing/bugs/mended` runs the clones themselves.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use pawl_chaos::cluster::{Cluster, Disk, End, Link, Members, Plan};
use pawl_core::DEADLINE;

use crate::support::*;

/// Eight nodes with eleven votes, of which each notary has two.
fn by_majority() -> Plan {
    Plan { trust_single_copies: false, ..plan_with_notaries(&[]) }
}

/// They have six votes, and leave the shards a read quorum.
const HALF: [usize; 4] = [0, 1, 5, 6];

fn restart(cluster: &Cluster, nodes: &[usize]) {
    cluster.kill(nodes);
    nodes.iter().for_each(|&node| cluster.restart(node, &Disk::Empty).unwrap());
}

fn await_status(cluster: &Cluster, phrase: &str) {
    eventually(phrase, || cluster.operate(&["status"]).unwrap().stdout.contains(phrase));
}

fn await_state(cluster: &Cluster, node: usize, state: &str) {
    let gauge = format!("pawl_process_state{{state=\"{state}\"}} 1");
    eventually(&gauge, || http_get(cluster, node, "/metrics").contains(&gauge));
}

fn votes(cluster: &Cluster) -> Vec<u64> {
    let status = cluster.status().unwrap();
    status.more["nodes"]
        .as_array()
        .unwrap()
        .iter()
        .map(|it| it["votes"].as_u64().unwrap())
        .collect()
}

#[test]
fn when_half_of_the_votes_restart_nothing_serves_until_a_readmission_and_nothing_is_lost() {
    let cluster = Cluster::launch(&by_majority()).unwrap();
    assert_says(&succeeds(&cluster, "readmit"), "No node waits");
    heals(&mut connect(&cluster, 4), "SET key new", "OK");
    restart(&cluster, &HALF);

    await_state(&cluster, 4, "cut_off");
    eventually("a count", || cluster.metric(4, "pawl_cut_offs_total").unwrap() == 1);
    await_status(
        &cluster,
        "Unavailable, shards 0-1: too few voters stayed up to admit nodes 0-1, 5-6",
    );
    await_status(
        &cluster,
        "Cell 0 has 4 of its 8 voters, and lacks nodes 0-1, 5-6. That is too few",
    );
    assert_ne!(ask(&mut connect(&cluster, 4), "GET key"), "new");
    assert_says(&fails(&cluster, "stop"), "pawl readmit");
    assert_says(&succeeds(&cluster, "salvage --yes"), "pawl readmit");
    assert_says(&fails(&cluster, "user remove writer"), "may still work");

    assert_says(&lacks_consent(&cluster, "readmit"), "ASSUMES that no node is running twice");
    assert_says(&succeeds(&cluster, "readmit --yes"), "Readmitted: nodes 0-1, 5-6");
    heals(&mut connect(&cluster, 0), "GET key", "new");
    heals(&mut connect(&cluster, 4), "SET key newer", "OK");
    succeeds(&cluster, "user remove writer");
}

#[test]
fn a_node_that_is_cut_off_says_so_and_keeps_its_memory() {
    let cluster = Cluster::launch(&Plan { proxied: vec![End::Node(3)], ..by_majority() }).unwrap();
    cluster.network().isolate(End::Node(3));
    await_state(&cluster, 3, "cut_off");
    cluster.network().heal();
    // It closes new connections until its heartbeat, too, has heard the peers again. So long it is not ready.
    within(HEALING, "readiness", || (http_get(&cluster, 3, "/readyz") == "ready\n").then_some(()));
    await_state(&cluster, 3, "admitted");
    heals(&mut connect(&cluster, 3), "SET key value", "OK");
    assert!(!cluster.log(3).contains("start afresh"));
}

#[test]
fn a_process_of_an_ended_generation_starts_afresh_though_an_upgrade_has_removed_its_program() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let binary = folder.path().join("pawl");
    fs::hard_link(PAWL, &binary).unwrap();
    let cluster = Cluster::launch(&Plan { binary, ..by_majority() }).unwrap();
    cluster.set_binary(PAWL.as_ref());
    drop(folder);

    cluster.pause(3);
    succeeds(&cluster, "stop");
    for node in cluster.nodes().filter(|&node| node != 3) {
        cluster.wait_for_exit(node).unwrap();
        cluster.start(node).unwrap();
    }
    succeeds(&cluster, "resume");
    cluster.unpause(3);
    eventually("the process to end", || cluster.log(3).contains("start afresh"));
    cluster.wait_until_whole().unwrap();
}

#[test]
fn a_node_cannot_be_spared_if_the_voters_need_it() {
    let members = Members { replicas: ALL.into(), notaries: Vec::new() };
    let cluster =
        Cluster::launch(&Plan { nodes: 9, placement: Some(vec![members; 4]), ..plan(&[]) })
            .unwrap();
    cluster.kill(&[5, 6, 7]);
    succeeds(&cluster, "status --can-stop 0");
    cluster.kill(&[8]);
    assert_says(&fails(&cluster, "status --can-stop 0"), "too few voters would be left");
}

#[test]
fn a_stop_goes_on_without_a_member_that_reaches_its_shard_but_too_few_voters() {
    let members = Members { replicas: ALL.into(), notaries: Vec::new() };
    let (placement, proxied) = (Some(vec![members; 4]), vec![End::Node(0)]);
    let cluster = Cluster::launch(&Plan { nodes: 10, placement, proxied, ..plan(&[]) }).unwrap();
    let is_cut = |from, to| {
        matches!((from, to), (End::Node(0), End::Node(5..)) | (End::Node(5..), End::Node(0)))
    };
    cluster.network().set(is_cut, Link::Cut);
    await_status(&cluster, "Shut out, node 0");
    succeeds(&cluster, "stop");
}

#[test]
fn an_added_node_becomes_a_voter_and_a_retired_one_ceases_to_be() {
    let cluster = Cluster::launch(&Plan { nodes: 7, ..plan(&[]) }).unwrap();
    let added = cluster.add(&[]).unwrap();
    cluster.start(added).unwrap();
    cluster.kill(&[0]);
    succeeds(&cluster, "retire --node 0 --yes");
    assert_eq!(votes(&cluster), [1; 7]);

    // Those that are left are no majority of the first voters.
    cluster.kill(&[1, 2, 3]);
    sleep(Duration::from_micros(DEADLINE + DEADLINE / 2));
    assert_eq!(cluster.metric(4, "pawl_cut_offs_total").unwrap(), 0);
}

#[test]
fn the_defence_ends_and_begins_across_a_planned_stop_and_an_old_manifest_does_not_undo_it() {
    let cluster = Cluster::launch(&by_majority()).unwrap();
    assert_says(&fails(&cluster, "resume --trust-single-copies"), "only across a planned stop");
    stop_and_start(&cluster);
    assert_says(&succeeds(&cluster, "resume --trust-single-copies"), "trusts you");
    stop_and_start(&cluster);
    succeeds(&cluster, "resume");
    cluster.wait_until_whole().unwrap();
    restart(&cluster, &HALF);
    cluster.wait_until_whole().unwrap();

    let without_defence = cluster.operators_manifest().unwrap();
    stop_and_start(&cluster);
    assert_says(&succeeds(&cluster, "resume --no-clone-safe"), "one cell, with 8 voters");
    cluster.wait_until_whole().unwrap();
    cluster.kill(&HALF);
    HALF.iter().for_each(|&node| cluster.give_manifest(node, &without_defence).unwrap());
    restart(&cluster, &HALF);
    await_status(&cluster, "too few voters stayed up to admit nodes 0-1, 5-6");
}
