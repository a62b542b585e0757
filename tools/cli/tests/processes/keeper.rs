//! `pawl keep`, on real nodes.

use std::fs;
use std::time::UNIX_EPOCH;

use pawl_chaos::cluster::{Cluster, Disk, Plan, ShardState};

use crate::support::*;

/// On one machine they would otherwise trust single copies.
fn five_nodes() -> Cluster {
    Cluster::launch(&Plan { clone_safe: true, ..plan(&[]) }).unwrap()
}

/// Until every note is from after this call.
fn await_notes(cluster: &Cluster) {
    let now = UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
    eventually("new notes", || {
        let text = fs::read(cluster.dir().join("keeper/notes.json")).unwrap_or_default();
        let file: serde_json::Value = serde_json::from_slice(&text).unwrap_or_default();
        let groups = file["notes"].as_array().map_or(&[][..], Vec::as_slice);
        let new = groups.iter().filter(|it| it["time"].as_u64() > Some(now));
        new.map(|it| it["positions"].as_array().unwrap().len()).sum::<usize>() == 4 * ALL.len()
    });
}

fn power_cut(cluster: &Cluster, disks: &[Disk; 5]) {
    restart_replicas(cluster, disks);
    eventually("a halt", || cluster.status().unwrap().shards_in(ShardState::Halted).len() == 4);
}

#[test]
fn a_salvage_refuses_disks_that_are_behind_the_notes_and_takes_true_ones() {
    let cluster = five_nodes();
    let _keeper = cluster.begin(&["keep"]).unwrap();
    assert_eq!(ask(&mut connect(&cluster, 0), "PAWL.SET key 1 retired"), "OK");
    await_notes(&cluster);
    let old = snapshots(&cluster);
    assert_eq!(ask(&mut connect(&cluster, 0), "PAWL.SET key 2 current"), "OK");
    for (node, disk) in [(0, &old[0]), (1, &Disk::Empty)] {
        cluster.restart(node, disk).unwrap();
        cluster.wait_until_whole().unwrap();
    }
    await_notes(&cluster);
    cluster.kill(&ALL);
    let current = snapshots(&cluster);

    power_cut(&cluster, &old);
    for _ in 0..2 {
        let refusal = fails(&cluster, "salvage --yes");
        assert_says(&refusal, "ROLLED BACK, by the keeper's notes");
        assert_says(&refusal, "add --accept-loss");
        power_cut(&cluster, &snapshots(&cluster));
    }

    power_cut(&cluster, &current);
    let report = succeeds(&cluster, "salvage --yes");
    assert_says(&report, "the disks of shards 0-3 are known to be current up to 2");
    assert!(!report.contains("ROLLED BACK"), "{report}");
    heals(&mut connect(&cluster, 2), "GET key", "current");
}

#[test]
fn the_notes_from_before_a_restore_refuse_no_later_disk() {
    let cluster = five_nodes();
    let mut keeper = cluster.begin(&["keep"]).unwrap();
    let backup = snapshots(&cluster);
    (0..20).for_each(|key| heals(&mut connect(&cluster, 0), &format!("SET k{key} lost"), "OK"));
    await_notes(&cluster);
    keeper.terminate();
    keeper.finish().unwrap().success().unwrap();

    power_cut(&cluster, &backup);
    fails(&cluster, "salvage --yes");
    succeeds(&cluster, "salvage --yes --accept-loss");
    cluster.wait_until_whole().unwrap();
    cluster.kill(&ALL);
    power_cut(&cluster, &snapshots(&cluster));
    assert_says(
        &succeeds(&cluster, "salvage --dry-run"),
        "notes do not show the disks of shards 0-3",
    );
    fs::write(cluster.dir().join("keeper/notes.json"), "{").unwrap();
    assert_says(&succeeds(&cluster, "salvage --yes"), "going on without the keeper's notes");
}

#[test]
fn a_cluster_that_trusts_single_copies_can_have_no_keeper() {
    let cluster = Cluster::plan(&Plan { trust_single_copies: true, ..plan(&[]) }).unwrap();
    assert_says(&fails(&cluster, "keep"), "trusts single copies");
}
