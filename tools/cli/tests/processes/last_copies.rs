//! No command of the operator's may destroy the last copy of a value. Only in a cluster that has run
//! release 0.2 can there be such a copy.

use pawl_chaos::cluster::{Cluster, Disk, End, Link, Plan, ReplicaState};
use pawl_core::MoveStage;

use crate::old_release::lose_values;
use crate::support::*;

const NEWCOMER: usize = 8;

#[test]
fn the_last_true_disk_is_needed_before_its_replica_serves() {
    let cluster = launch_with_a_version(&[4]);
    rotate(&cluster, 0);
    eventually("the rotation to reach node 4", || {
        cluster.metric(4, "pawl_registers").is_ok_and(|count| count == 2)
    });

    cluster.kill(&[4]);
    lose_values(&cluster, &[0, 1, 2, 3, 5, 6, 7], |_| true);
    await_serving(&cluster, &[0, 1, 2, 3]);
    assert_says(&succeeds(&cluster, "status"), "Short of values, nodes 0-3, 5-7");
    eventually("node 0 to say what it lacks", || {
        http_get(&cluster, 0, "/readyz").contains("lack values")
    });
    assert_says(&fails(&cluster, "status --can-stop=4"), "may have");
    cut_from_peers(&cluster, 4);
    start(&cluster, &[4]);
    http_get(&cluster, 4, "/healthz");
    assert_says(&fails(&cluster, "status --can-stop=4"), "may have");

    cluster.network().heal();
    eventually("leave to wipe node 4", || cluster.can_stop(4).unwrap());
    eventually("node 0 to be ready", || http_get(&cluster, 0, "/readyz") == "ready\n");
    cluster.restart(4, &Disk::Empty).unwrap();
    heals(&mut connect(&cluster, 0), "GET key", "new");
}

#[test]
fn a_notary_that_alone_keeps_a_value_is_needed() {
    let cluster = launch_with_a_version(&[7]);
    rotate(&cluster, 3);
    eventually("notary 7 to have the rotation", || {
        cluster.metric(7, "pawl_notary_kept_values").is_ok_and(|count| count >= 2)
    });
    leave_values_on(&cluster, 7);

    assert_says(&fails(&cluster, "status --can-stop=7"), "may have");
    assert_says(&succeeds(&cluster, "lost"), "may yet hold the values");
    assert_eq!(ask(&mut connect(&cluster, 0), "GET key"), "TRYAGAIN");
    cluster.network().heal();
    heals(&mut connect(&cluster, 0), "GET key", "new");
    eventually("leave to stop notary 7", || cluster.can_stop(7).unwrap());
}

#[test]
fn a_move_is_not_called_off_while_a_newcomer_alone_has_a_value() {
    let cluster = leave_a_value_on_a_newcomer();
    assert_eq!(ask(&mut connect(&cluster, 0), "GET key"), "TRYAGAIN");
    assert_says(&fails(&cluster, "rebalance --abandon --yes"), "node 8 may have the last copy");
    assert_eq!(cluster.move_stages().unwrap(), [MoveStage::Joint]);

    cluster.network().heal();
    eventually("the move to be called off", || {
        cluster.operate(&["rebalance", "--abandon", "--yes"]).unwrap().status.success()
    });
    heals(&mut connect(&cluster, 0), "GET key", "new");
}

#[test]
fn the_values_of_a_newcomer_that_is_gone_can_be_given_up() {
    let cluster = leave_a_value_on_a_newcomer();
    cluster.kill(&[NEWCOMER]);
    assert_says(&fails(&cluster, "rebalance --abandon --yes"), "--accept-loss");
    succeeds(&cluster, "rebalance --abandon --accept-loss --yes");
    heals(&mut connect(&cluster, 0), "GET key", "LOST");
}

/// One shard with notaries, and a proxy in each link of these nodes.
fn launch_with_a_version(proxied: &[usize]) -> Cluster {
    let plan = plan_with_notaries(&[]);
    let placement = plan.placement.clone().map(|shards| shards[..1].into());
    let proxied = proxied.iter().copied().map(End::Node).collect();
    let cluster = Cluster::launch(&Plan { shards: 1, placement, proxied, ..plan }).unwrap();
    heals(&mut connect(&cluster, 0), "PAWL.SET key 1 old", "OK");
    cluster
}

/// A second register follows the first, so that a count shows whom the rotation has reached.
fn rotate(cluster: &Cluster, node: usize) {
    let client = &mut connect(cluster, node);
    heals(client, "PAWL.SET key 2 new", "OK");
    heals(client, "PAWL.SET marker 1 new", "OK");
}

fn leave_a_value_on_a_newcomer() -> Cluster {
    let cluster = launch_with_a_version(&[]);
    assert_eq!(cluster.add(&["--rack=b"]).unwrap(), NEWCOMER);
    cluster.proxy_links(&[End::Node(NEWCOMER)]).unwrap();
    start(&cluster, &[NEWCOMER]);
    // A node takes up its proxies when it starts.
    for node in ALL.into_iter().chain(NOTARIES) {
        cluster.restart(node, &Disk::Old(cluster.snapshot(node).unwrap())).unwrap();
        await_serving(&cluster, &[node]);
    }
    while cluster.move_stages().unwrap() != [MoveStage::Joint] {
        assert!(cluster.begin_step(&["retire", "--node=3", "--yes"]).unwrap().is_some());
    }
    succeeds(&cluster, "status");
    rotate(&cluster, 0);
    eventually("the rotation to reach the newcomer", || {
        cluster.metric(NEWCOMER, "pawl_registers").is_ok_and(|count| count == 2)
    });

    leave_values_on(&cluster, NEWCOMER);
    cluster
}

/// Every other member loses them. This one goes on running, and only the operator reaches it.
fn leave_values_on(cluster: &Cluster, node: usize) {
    cluster.network().set(|from, to| [from, to].contains(&End::Node(node)), Link::Cut);
    let others = Vec::from_iter(EVERYONE.into_iter().filter(|&other| other != node));
    lose_values(cluster, &others, |_| true);
    cluster.network().set(|from, to| (from, to) == (End::Operator, End::Node(node)), Link::Open);
    await_serving(cluster, &others);
}

fn cut_from_peers(cluster: &Cluster, node: usize) {
    let is_its_link = |from, to| [from, to].contains(&End::Node(node));
    let is_between_nodes = |from, to| ![from, to].contains(&End::Operator);
    cluster
        .network()
        .set(|from, to| is_its_link(from, to) && is_between_nodes(from, to), Link::Cut);
}

fn await_serving(cluster: &Cluster, nodes: &[usize]) {
    eventually("a recovery", || {
        let status = cluster.status().unwrap();
        let mut members = status.members().filter(|member| nodes.contains(&member.node));
        members.all(|member| member.state == ReplicaState::Serving)
    });
}
