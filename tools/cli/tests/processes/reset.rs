//! `pawl reset`, the way back from a version that is too high.

use std::path::Path;

use pawl_chaos::cluster::{Cluster, Disk, End, Link, Plan, ReplicaState, ShardState};
use pawl_core::{Action, Order, Record, Tag};
use pawl_operator_core::{Procedure, Step};
use pawl_plan::OperatorFolder;
use pawl_wire::{Frame, Orders};

use crate::support::*;

const FREEZE: &str = "PAWL.SET key 9223372036854775807 mistake";

#[test]
fn a_frozen_register_goes_back_and_the_others_are_untouched() {
    let cluster = launch_with_notaries();
    let mut client = connect(&cluster, 0);
    heals(&mut client, FREEZE, "OK");
    heals(&mut client, "PAWL.SET {key}:other 9 kept", "OK");
    assert_says(&lacks_consent(&cluster, "reset key right --version=7"), "Nothing was changed");
    assert_says(
        &succeeds(&cluster, "reset key right --version=7 --dry-run"),
        "will have version 7",
    );
    assert_eq!(ask(&mut client, "PAWL.SET key 8 next"), "STALE");

    // A connection that is older than a reset may still read, but not write.
    succeeds(&cluster, "reset key right --version=7 --yes");
    heals(&mut client, "GET key", "right");
    let mut client = connect(&cluster, 0);
    heals(&mut client, "PAWL.SET key 6 old", "STALE");
    heals(&mut client, "PAWL.SET key 8 next", "OK");

    succeeds(&cluster, "reset key --delete --version=0 --yes");
    heals(&mut client, "GET key", "nil");
    let mut client = connect(&cluster, 0);
    heals(&mut client, "SET key plain", "OK");
    heals(&mut client, "PAWL.SET {key}:other 8 old", "STALE");
    stop_and_start(&cluster);
    succeeds(&cluster, "resume");
    heals(&mut connect(&cluster, 0), "GET key", "plain");
    heals(&mut connect(&cluster, 0), "GET {key}:other", "kept");
}

#[test]
fn a_reset_or_a_stop_that_could_not_finish_leaves_the_shard_serving() {
    let proxied = vec![End::Node(3), End::Node(4)];
    let cluster = Cluster::launch(&Plan { proxied, ..plan(&[]) }).unwrap();
    let mut client = connect(&cluster, 0);
    heals(&mut client, FREEZE, "OK");
    cut_proxied_nodes(&cluster, 2);
    for command in ["reset key right --version=7 --yes", "stop"] {
        assert_says(&fails(&cluster, command), "nodes 0-2 cannot reach nodes 3");
        let status = cluster.status().unwrap();
        assert!(status.replicas().all(|it| it.state == ReplicaState::Serving));
    }

    cluster.network().heal();
    succeeds(&cluster, "reset key right --version=7 --yes");
    heals(&mut client, "GET key", "right");
}

#[test]
fn every_command_finishes_without_a_node_that_is_cut_off_from_its_peers() {
    let cluster = Cluster::launch(&Plan { proxied: vec![End::Node(4)], ..plan(&[]) }).unwrap();
    heals(&mut connect(&cluster, 0), FREEZE, "OK");
    // The write needs only four nodes, and the salvage below needs this one to differ from the others.
    eventually("node 4 to have it", || {
        http_get(&cluster, 4, "/metrics").contains("\npawl_registers 1\n")
    });
    cut_proxied_nodes(&cluster, 1);
    succeeds(&cluster, "reset key right --version=7 --yes");
    heals(&mut connect(&cluster, 0), "GET key", "right");

    stop_and_start(&cluster);
    succeeds(&cluster, "resume");
    heals(&mut connect(&cluster, 0), "GET key", "right");

    let halt_on = |disks: &[Disk]| {
        cluster.kill(&ALL);
        ALL.iter()
            .for_each(|&it| cluster.restart(it, disks.get(it).unwrap_or(&Disk::Honest)).unwrap());
        cut_proxied_nodes(&cluster, 1);
        eventually("a halt", || cluster.status().unwrap().shards_in(ShardState::Halted).len() == 4);
    };
    halt_on(&[]);
    succeeds(&cluster, "salvage --yes");
    heals(&mut connect(&cluster, 0), "GET key", "right");

    cluster.network().heal();
    cluster.wait_until_whole().unwrap();
    let old = snapshots(&cluster);
    cluster.kill(&[3]);
    heals(&mut connect(&cluster, 0), "PAWL.SET later 1 value", "OK");
    halt_on(&old[..4]);
    // Now its disk has the last copy of a write, so only the operator may leave it out.
    assert_says(&fails(&cluster, "salvage --yes"), "cannot reach node 4");
    cluster.kill(&[4]);
    assert_says(&succeeds(&cluster, "salvage --yes"), "node 4: unreachable, LEFT OUT");
    heals(&mut connect(&cluster, 0), "GET key", "right");
}

/// The shards list their members in different orders, so they do not all do without the same end.
#[test]
fn a_salvage_of_several_shards_gets_round_one_cut_link() {
    let ends = [End::Node(0), End::Node(2)];
    let cluster =
        Cluster::launch(&Plan { shards: 8, proxied: ends.to_vec(), ..plan(&[]) }).unwrap();
    heals(&mut connect(&cluster, 1), "SET key value", "OK");
    cluster.kill(&ALL);
    start(&cluster, &ALL);
    cluster.network().set(|from, to| ends.contains(&from) && ends.contains(&to), Link::Cut);
    eventually("the cut to be noticed", || {
        http_get(&cluster, 0, "/metrics").contains("\npawl_unreachable_peers 1\n")
    });
    eventually("a halt", || cluster.status().unwrap().shards_in(ShardState::Halted).len() == 8);
    succeeds(&cluster, "salvage --yes");
    heals(&mut connect(&cluster, 1), "GET key", "value");
}

/// The operator still reaches them. Waits until node 0 misses that many.
fn cut_proxied_nodes(cluster: &Cluster, count: usize) {
    cluster.network().set(|from, to| from != End::Operator && to != End::Operator, Link::Cut);
    let line = format!("\npawl_unreachable_peers {count}\n");
    eventually("the cut to be noticed", || http_get(cluster, 0, "/metrics").contains(&line));
}

#[test]
fn a_replayed_reset_does_nothing() {
    let cluster = Cluster::launch(&Plan { shards: 1, ..plan(&[]) }).unwrap();
    let mut client = connect(&cluster, 0);
    heals(&mut client, FREEZE, "OK");
    succeeds(&cluster, "reset key right --version=7 --yes");
    cluster.wait_until_whole().unwrap();
    let folder = OperatorFolder::open(&cluster.dir()).unwrap();

    // The orders that the command signed, made again from what they left in the reports.
    let orders = ALL.map(|node| {
        let report = survey(&mut link_to(&folder, node as u16).unwrap()).reports[0];
        let ballot = report.standing.serving_epoch().unwrap();
        let tag = Tag { epoch: ballot, version: 7, counter: 0, writer: ballot.into() };
        let resets = vec![Record::new(b"key", tag, Some(b"right"))];
        let actions = [
            Action::Fence { opened: 0, abandoned: Default::default() },
            Action::Gather {
                sources: vec![0, 1, 2, 3, 4],
                base: None,
                resets,
                erased: Default::default(),
                may_open: true,
                any_will_do: false,
            },
            Action::Vouch { digest: report.digest, era: report.era, keeping: Default::default() },
        ];
        actions.map(|action| Order { shard: 0, incarnation: report.incarnation, ballot, action })
    });
    heals(&mut connect(&cluster, 0), "PAWL.SET key 8 next", "OK");
    let mut replay = || {
        for (step, node) in (0..3).flat_map(|step| ALL.map(|node| (step, node))) {
            let orders = Orders { replicas: vec![orders[node][step].clone()] };
            let mut link = link_to(&folder, node as u16).unwrap();
            link.send(&Frame::Orders(Box::new(folder.sign(orders)))).unwrap();
            assert!(survey(&mut link).reports[0].standing.serving_epoch().is_some());
        }
        heals(&mut client, "GET key", "next");
    };
    replay();
    cluster.restart(4, &pawl_chaos::cluster::Disk::Empty).unwrap();
    cluster.wait_until_whole().unwrap();
    replay();
}

/// Does what `pawl reset` does, up to the step that puts its record in the ledger.
pub fn decide_reset(dir: &Path, record: Record) {
    let folder = OperatorFolder::open(dir).unwrap();
    let mut stored = Ledgers::read(&folder);
    let ledgers = &mut stored.shards;
    let shard = pawl_resp::shard_of(pawl_resp::slot(record.key()), ledgers.len());
    let ledger = &mut ledgers[usize::from(shard)];
    let mut reset = Procedure::reset(folder.manifest.membership(shard), shard, record);
    let mut links = ALL.map(|node| link_to(&folder, node as u16).unwrap());
    eventually("the reset to be decided", || {
        let reports = links.iter_mut().map(|link| *survey(link).report(shard).unwrap());
        let Step::Send(orders) = reset.step(ledger, &Vec::from_iter((0..).zip(reports))) else {
            panic!("the reset ended");
        };
        for (node, order) in orders {
            let orders = folder.sign(Orders { replicas: vec![order] });
            links[usize::from(node)].send(&Frame::Orders(Box::new(orders))).unwrap();
        }
        ledger.is_resetting()
    });
    stored.write(&folder);
}
