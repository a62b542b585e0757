//! The operator's commands judge a shard by which of its members can reach one another.

use std::net::TcpListener;

use pawl_chaos::cluster::{Cluster, End, Link, Plan, ShardState};
use pawl_trust::{Address, NodeAddresses};

use crate::support::*;

#[test]
fn a_node_that_is_cut_off_is_the_only_one_that_can_stop() {
    let cluster = launch_with_proxies(5);
    cut(&cluster, |one, _| one == 4);
    await_misses(&cluster, [1, 1, 1, 1, 4]);

    assert_says(&fails(&cluster, "status --can-stop 0"), "node 4 cannot reach nodes 0-3");
    succeeds(&cluster, "status --can-stop 4");
    assert_says(&succeeds(&cluster, "status"), "node 4 cannot reach nodes 0-3");
}

#[test]
fn a_node_cannot_stop_while_two_others_need_it_for_their_writes() {
    let cluster = launch_with_proxies(5);
    cut(&cluster, |one, other| (one, other) == (0, 1));
    await_misses(&cluster, [1, 1, 0, 0, 0]);

    succeeds(&cluster, "status");
    fails(&cluster, "status --can-stop 4");
    succeeds(&cluster, "status --can-stop 0");
}

#[test]
fn with_every_link_cut_no_shard_serves_and_none_is_halted() {
    let cluster = launch_with_proxies(5);
    cut(&cluster, |_, _| true);
    await_misses(&cluster, [4; 5]);

    let status = fails(&cluster, "status");
    assert_says(&status, "0 of 4 shards serve");
    assert_says(&status, "Unavailable, shards 0-3: its members are cut off from one another");
    assert_says(&succeeds(&cluster, "salvage --yes"), "nothing to salvage");
    assert_says(&succeeds(&cluster, "salvage --yes --shard 0"), "needs no salvage");

    cluster.network().heal();
    eventually("service", || cluster.status().unwrap().shards_in(ShardState::Serving).len() == 4);
}

#[test]
fn a_split_that_leaves_no_write_quorum_is_read_only() {
    let cluster = launch_with_proxies(5);
    cut(&cluster, |one, other| one < 2 && other >= 2);
    await_misses(&cluster, [3, 3, 2, 2, 2]);
    assert_says(&fails(&cluster, "status"), "Read-only, shards 0-3: its members are cut off");
}

#[test]
fn no_shard_moves_to_a_node_that_is_cut_off() {
    let cluster = launch_with_proxies(6);
    cut(&cluster, |one, _| one == 5);
    await_misses(&cluster, [1, 1, 1, 1, 1, 5]);
    let refusal = fails(&cluster, "retire --node 0 --yes --wait 5");
    assert_says(&refusal, "node 5, which cannot reach");
    assert_says(&refusal, "Nothing was changed");
}

/// The new node can call out, and the operator can call it. The others have had no time to miss it.
#[test]
fn no_shard_moves_to_a_node_that_its_members_cannot_call() {
    let (cluster, nowhere) =
        (Cluster::plan(&plan(&[])).unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let peer = Address::from(nowhere.local_addr().unwrap());
    for node in ALL {
        edit_addresses(&cluster, node, |it| {
            it.nodes.push(NodeAddresses { peer: peer.clone(), ..it.nodes[0].clone() })
        });
    }
    start(&cluster, &ALL);
    succeeds(&cluster, "init");
    start(&cluster, &[cluster.add(&[]).unwrap()]);
    let refusal = fails(&cluster, "retire --node 0 --yes --wait 5");
    assert_says(&refusal, "node 5, which the other members cannot reach");
    assert_says(&refusal, "Nothing was changed");
    assert_says(&succeeds(&cluster, "status"), "nodes 0-4 cannot reach node 5");
}

#[test]
fn a_move_does_not_wait_for_a_member_that_is_cut_off() {
    let cluster = launch_with_proxies(6);
    heals(&mut connect(&cluster, 1), "SET key value", "OK");
    cut(&cluster, |one, _| one == 4);
    await_misses(&cluster, [1, 1, 1, 1, 5, 1]);
    succeeds(&cluster, "retire --node 0 --yes --wait 30");
    heals(&mut connect(&cluster, 1), "GET key", "value");
    heals(&mut connect(&cluster, 1), "SET key new", "OK");
}

#[test]
fn a_format_is_not_required_while_a_node_out_of_sight_may_be_needed() {
    let cluster = launch_with_proxies(5);
    cut(&cluster, |one, _| one == 4);
    await_misses(&cluster, [1, 1, 1, 1, 4]);
    cluster.kill(&[0]);
    assert_says(&fails(&cluster, "require-format"), "Nothing was changed");
}

#[test]
fn a_format_is_not_required_while_a_recovery_waits_for_a_node_out_of_sight() {
    let cluster = launch();
    cluster.pause(4);
    cluster.kill(&RACK);
    start(&cluster, &RACK);
    eventually("a diagnosis", || fails(&cluster, "status").contains("Reconnect node 4"));
    assert_says(&fails(&cluster, "require-format"), "may need the memory of node 4");
    cluster.unpause(4);
    cluster.wait_until_whole().unwrap();
    succeeds(&cluster, "require-format");
}

fn launch_with_proxies(nodes: usize) -> Cluster {
    let proxied = (0..nodes).map(End::Node).collect();
    Cluster::launch(&Plan { nodes, proxied, ..plan(&[]) }).unwrap()
}

/// Cuts both ways between the nodes that `is_chosen` picks. The operator still reaches them all.
fn cut(cluster: &Cluster, is_chosen: impl Fn(usize, usize) -> bool) {
    let is_cut = |from, to| match (from, to) {
        (End::Node(from), End::Node(to)) => is_chosen(from, to) || is_chosen(to, from),
        _ => false,
    };
    cluster.network().set(is_cut, Link::Cut);
}

/// Waits until each node misses that many of its peers.
fn await_misses<const N: usize>(cluster: &Cluster, counts: [usize; N]) {
    for (node, count) in counts.into_iter().enumerate() {
        let line = format!("\npawl_unreachable_peers {count}\n");
        eventually("a cut to be noticed", || http_get(cluster, node, "/metrics").contains(&line));
    }
}
