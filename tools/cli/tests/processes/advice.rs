//! What `pawl status` advises must be able to help.

use pawl_chaos::cluster::{Cluster, Disk, End, Link, Plan, ShardState};
use pawl_core::Action;
use pawl_operator_core::{Goal, Procedure, Step};
use pawl_plan::OperatorFolder;
use pawl_wire::{Frame, Orders};

use crate::support::*;

#[test]
fn members_that_cannot_hear_their_witnesses_are_not_said_to_need_nothing() {
    let proxied = vec![End::Node(4)];
    let cluster = Cluster::launch(&Plan { proxied, clone_safe: true, ..plan(&[]) }).unwrap();
    cluster.wait_until_whole().unwrap();
    cluster.kill(&[0, 1, 2]);
    start(&cluster, &[0, 1, 2]);
    await_advice(&cluster, "too few voters stayed up to admit nodes 0-2");

    let ends = |from, to| from == End::Node(4) && matches!(to, End::Node(0..3));
    cluster.network().set(|from, to| ends(from, to) || ends(to, from), Link::Cut);
    await_advice(&cluster, "Mend the links between nodes 0-2 and nodes 3-4");
    cluster.network().heal();
    await_advice(&cluster, "too few voters stayed up to admit nodes 0-2");
}

#[test]
fn a_resume_is_not_advised_alone_if_no_disk_matches_the_stop() {
    let cluster = launch();
    heals(&mut connect(&cluster, 0), "SET key old", "OK");
    stop_and_start(&cluster);
    cluster.kill(&ALL);
    let old = snapshots(&cluster);
    start(&cluster, &ALL);
    succeeds(&cluster, "resume");
    heals(&mut connect(&cluster, 0), "SET key value", "OK");
    succeeds(&cluster, "stop");
    restart_replicas(&cluster, &old);
    await_advice(&cluster, "Start a node with the disk that it stopped with");
    restart_replicas(&cluster, &ALL.map(|_| Disk::Empty));
    await_advice(&cluster, "restore a backup");
}

#[test]
fn with_every_disk_lost_or_unopened_a_restore_is_advised_and_a_salvage_is_refused() {
    let cluster = launch();
    // Three of the four shards have no register, and their true disks must not pass for lost ones.
    heals(&mut connect(&cluster, 0), "SET key value", "OK");
    cluster.wait_until_whole().unwrap();
    cluster.kill(&ALL);
    let own = snapshots(&cluster);
    let mut swapped = snapshots(&cluster);
    swapped.rotate_left(1);
    for (disks, cause) in [
        (ALL.map(|_| Disk::Empty), "they are empty"),
        (swapped, "the keys of nodes 0-4 do not open the files"),
    ] {
        restart_replicas(&cluster, &disks);
        cluster.nodes().for_each(|node| drop(connect(&cluster, node)));
        await_advice(&cluster, cause);
        let advice = fails(&cluster, "status");
        assert!(advice.contains("restore a backup") && !advice.contains("salvage"), "{advice}");
        let refusal = fails(&cluster, "salvage --yes");
        assert!(refusal.contains(cause) && refusal.contains("restore a backup"), "{refusal}");
        assert_ne!(ask(&mut connect(&cluster, 0), "GET key"), "nil");
    }
    restart_replicas(&cluster, &own);
    cluster.nodes().for_each(|node| drop(connect(&cluster, node)));
    await_advice(&cluster, "pawl salvage");
    succeeds(&cluster, "salvage --yes");
    heals(&mut connect(&cluster, 0), "GET key", "value");
}

#[test]
fn a_salvage_is_advised_once_a_fence_has_followed_a_vouch_that_was_never_delivered() {
    let cluster = Cluster::launch(&Plan { shards: 1, ..plan(&[]) }).unwrap();
    heals(&mut connect(&cluster, 0), "SET key value", "OK");
    cluster.wait_until_whole().unwrap();
    let is_gather = |action: &Action| matches!(action, Action::Gather { .. });
    cut_short(&cluster, Goal::Stop, is_gather);
    cut_short(&cluster, Goal::Resume, Action::is_vouch);
    await_advice(&cluster, "pawl resume");
    cut_short(&cluster, Goal::Salvage, is_gather);

    assert_says(&fails(&cluster, "resume"), "too few of its members remember");
    let advice = fails(&cluster, "status");
    assert!(advice.contains("pawl salvage") && !advice.contains("pawl resume"), "{advice}");
    // The commands that this test has played have left no receipt.
    succeeds(&cluster, "salvage --yes --accept-old-folder");
    heals(&mut connect(&cluster, 0), "GET key", "value");
}

#[test]
fn a_resume_is_advised_if_one_was_cut_short_just_before_its_vouch() {
    let cluster = Cluster::launch(&Plan { shards: 1, ..plan(&[]) }).unwrap();
    heals(&mut connect(&cluster, 0), "SET key value", "OK");
    cluster.wait_until_whole().unwrap();
    stop_and_start(&cluster);
    await_advice(&cluster, "it was stopped as planned");
    ALL.into_iter().for_each(|node| drop(http_get(&cluster, node, "/healthz")));
    cut_short(&cluster, Goal::Resume, Action::is_vouch);

    await_advice(&cluster, "cut short just before it would have opened it");
    let advice = fails(&cluster, "status");
    assert!(advice.contains("pawl resume") && !advice.contains("pawl salvage"), "{advice}");
    succeeds(&cluster, "resume");
    heals(&mut connect(&cluster, 0), "GET key", "value");
}

#[test]
fn no_salvage_is_advised_while_a_member_that_may_remember_a_frozen_shard_is_out_of_sight() {
    let cluster = Cluster::launch(&Plan { shards: 1, ..plan(&[]) }).unwrap();
    heals(&mut connect(&cluster, 0), "SET key value", "OK");
    cluster.wait_until_whole().unwrap();
    cut_short(&cluster, Goal::Stop, |action| matches!(action, Action::Gather { .. }));
    cluster.pause(4);
    cluster.kill(&[1, 2, 3]);
    (1..=3).for_each(|node| cluster.restart(node, &Disk::Empty).unwrap());
    eventually("a halt", || cluster.status().unwrap().shards_in(ShardState::Halted).len() == 1);

    await_advice(&cluster, "Reconnect node 4, and restart nothing");
    assert_says(&fails(&cluster, "salvage --yes"), "may still remember");
    assert_says(&lacks_consent(&cluster, "salvage --shard 0"), "Waiting for them loses nothing");
    let refusal = pawl_resp::Refusal::Halted(0).to_string();
    assert!(!refusal.contains("--shard"), "{refusal}");
    cluster.unpause(4);
    await_advice(&cluster, "pawl resume");
    succeeds(&cluster, "resume");
    heals(&mut connect(&cluster, 0), "GET key", "value");
}

pub fn await_advice(cluster: &Cluster, phrase: &str) {
    eventually(phrase, || cluster.operate(&["status"]).unwrap().stdout.contains(phrase));
}

/// Plays a command on shard 0 that dies with its ledger saved, just before it would send such an order.
fn cut_short(cluster: &Cluster, goal: Goal, is_too_late: fn(&Action) -> bool) {
    cut_short_among(5, cluster, goal, is_too_late);
}

/// The same, for a command that reaches only the first so many nodes.
pub fn cut_short_among(
    nodes: u16,
    cluster: &Cluster,
    goal: Goal,
    is_too_late: fn(&Action) -> bool,
) {
    let folder = OperatorFolder::open(&cluster.dir()).unwrap();
    let mut stored = Ledgers::read(&folder);
    let mut procedure = Procedure::new(folder.manifest.membership(0), 0, goal);
    let mut links = Vec::from_iter((0..nodes).map(|node| link_to(&folder, node).unwrap()));
    eventually("the command to get that far", || {
        let reports = Vec::from_iter((0..).zip(links.iter_mut().map(|it| survey(it).reports[0])));
        let Step::Send(orders) = procedure.step(&mut stored.shards[0], &reports) else {
            panic!("the command ended");
        };
        if orders.iter().any(|(_, order)| is_too_late(&order.action)) {
            return true;
        }
        for (node, order) in orders {
            let orders = folder.sign(Orders { replicas: vec![order] });
            links[usize::from(node)].send(&Frame::Orders(Box::new(orders))).unwrap();
        }
        false
    });
    stored.write(&folder);
}

#[test]
fn a_refused_stop_says_why_running_nodes_did_not_answer() {
    let cluster = launch();
    let mut addresses = pawl_trust::Addresses::load(&cluster.dir()).unwrap();
    addresses.nodes.swap(3, 4);
    addresses.save(&cluster.dir()).unwrap();
    assert_says(&fails(&cluster, "stop"), "As for nodes 3-4: it runs, but");
}

#[test]
fn an_entry_that_was_taken_out_of_the_addresses_is_named_after_a_growth_too() {
    let cluster = launch();
    cluster.add(&[]).unwrap();
    let mut addresses = pawl_trust::Addresses::load(&cluster.dir()).unwrap();
    addresses.nodes.remove(2);
    addresses.save(&cluster.dir()).unwrap();
    let said = fails(&cluster, "status");
    assert_says(&said, "addresses.toml");
    assert_says(&said, "node 4 has the addresses of node 5");
}

#[test]
fn so_are_the_entries_of_two_retired_nodes() {
    let cluster = Cluster::launch(&pawl_chaos::cluster::Plan { shards: 1, ..plan(&[]) }).unwrap();
    for old in [1, 4] {
        start(&cluster, &[cluster.add(&[]).unwrap()]);
        let retire = || cluster.operate(&["retire", &format!("--node={old}"), "--yes"]).unwrap();
        eventually("the node to be retired", || retire().status.success());
    }
    let mut addresses = pawl_trust::Addresses::load(&cluster.dir()).unwrap();
    addresses.nodes.remove(4);
    addresses.nodes.remove(1);
    addresses.save(&cluster.dir()).unwrap();
    assert_says(&fails(&cluster, "status"), "node 3 has the addresses of node 5");
}
