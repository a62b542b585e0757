//! `pawl salvage --redo` with no snapshot, from the files that the nodes have kept.

use std::fs;

use pawl_chaos::cluster::{Cluster, Disk, ShardState};

use crate::support::*;

#[test]
fn a_node_that_has_rejoined_after_a_mistake_still_has_what_that_lost() {
    let cluster = rejoined();
    heals(&mut connect(&cluster, 0), "PAWL.SET rival 2 mistaken", "OK");
    cut_power(&cluster);
    assert_says(&succeeds(&cluster, "salvage --yes"), "kept for --redo, on node 4");
    cut_power(&cluster);
    // The mistake is no longer the last salvage, and might as well have been a restore.
    let question = fails(&cluster, "salvage --yes --redo");
    let (_, advice) = question.split_once("If it was a mistake, add ").expect(&question);
    let since = advice.split(',').next().unwrap();
    let too_late = format!("salvage --yes --redo --since {}", u64::MAX);
    assert_says(&fails(&cluster, &too_late), "--since is after the last salvage");
    let redo = format!("salvage --yes --redo {since}");
    assert_says(&succeeds(&cluster, &redo), "disagree about 3 registers");

    let client = &mut connect(&cluster, 0);
    heals(client, "GET versioned", "current");
    for command in ["GET plain", "GET deleted", "GET rival", "PAWL.SET rival 1 retired"] {
        assert_eq!(ask(client, command), "LOST");
    }
    assert_says(
        &succeeds(&cluster, "lost --export 1"),
        r#"{"key":"rival","version":2,"value":"mistaken"}"#,
    );
    assert_eq!(ask(client, "SET plain anew"), "OK");
    import_history(&cluster, 2);
    assert_eq!(
        ["plain", "deleted", "rival"].map(|it| ask(client, &format!("GET {it}"))),
        ["anew", "nil", "current"]
    );

    let has_rival = || {
        fs::read_to_string(cluster.dir().join("lost.json")).unwrap().contains("114,105,118,97,108")
    };
    assert!(has_rival());
    assert_says(&succeeds(&cluster, "erase rival --yes"), "--no-redo --yes");
    succeeds(&cluster, "salvage --no-redo --yes");
    eventually("the kept files to go", || kept_files(&cluster) == 0);
    assert!(!has_rival());
}

#[test]
fn the_operators_word_frees_the_kept_files_while_the_shards_serve() {
    let cluster = rejoined();
    assert_says(&succeeds(&cluster, "status"), "kept for --redo, on node 4");
    lacks_consent(&cluster, "salvage --no-redo");
    assert!(kept_files(&cluster) > 0);
    assert_says(&succeeds(&cluster, "salvage --no-redo --yes"), "Deleted");
    eventually("the kept files to go", || kept_files(&cluster) == 0);
}

#[test]
fn a_redo_names_a_disk_that_it_lacks_until_the_operator_says_that_it_is_gone() {
    let cluster = mistaken();
    let others = [0, 1, 2, 3];
    cluster.kill(&others);
    start(&cluster, &others);
    await_halt(&cluster);
    assert_says(&fails(&cluster, "salvage --yes --redo"), "lacked the disk of node 4");
    cluster.restart(4, &Disk::Empty).unwrap();
    drop(connect(&cluster, 4));
    assert_says(&fails(&cluster, "salvage --yes --redo"), "lacked the disk of node 4");
    succeeds(&cluster, "salvage --yes --redo --despite-missing-disks");
    heals(&mut connect(&cluster, 0), "GET versioned", "old");
}

#[test]
fn an_erasure_costs_a_redo_only_the_erased_keys() {
    let cluster = mistaken();
    assert_says(&succeeds(&cluster, "erase rival --yes"), "from before a salvage on node 4");
    start(&cluster, &[4]);
    cluster.wait_until_whole().unwrap();
    assert_says(&succeeds(&cluster, "erase plain --yes"), "from before a salvage on node 4");
    cut_power(&cluster);
    is_mended_by(&cluster, "salvage --yes --redo");
    assert_eq!(ask(&mut connect(&cluster, 0), "EXISTS rival plain"), "0");
}

#[test]
fn the_operator_can_give_up_a_disk_before_it_returns() {
    let cluster = mistaken();
    assert_says(&succeeds(&cluster, "salvage --no-redo --yes"), "lacked the disk of node 4");
    succeeds(&cluster, "reset plain anew --version 0 --yes");
    start(&cluster, &[4]);
    cluster.wait_until_whole().unwrap();
    assert_eq!(kept_files(&cluster), 0);
}

#[test]
fn a_kept_disk_outlasts_a_rotation_of_keys() {
    let cluster = rejoined();
    succeeds(&cluster, "rotate-keys --yes");
    succeeds(&cluster, "rotate-keys --finish --yes");
    eventually("the disks to be resealed", || {
        fails(&cluster, "rotate-keys --forget-disk-keys --yes").contains("--no-redo --yes")
    });
    cut_power(&cluster);
    is_mended_by(&cluster, "salvage --yes --redo");
}

#[test]
fn a_retired_nodes_folder_still_serves_a_redo() {
    for cluster in [mistaken as fn() -> Cluster, rejoined] {
        let cluster = cluster();
        let added = cluster.add(&[]).unwrap();
        start(&cluster, &[added]);
        assert_says(&succeeds(&cluster, "retire --node 4 --yes"), "Keep that machine's folder");
        cluster.wait_until_whole().unwrap();
        let members = [0, 1, 2, 3, added];
        cluster.kill(&members);
        start(&cluster, &members);
        members.into_iter().for_each(|node| drop(connect(&cluster, node)));
        await_halt(&cluster);
        assert_says(&fails(&cluster, "salvage --yes --redo"), "--disk FOLDER");
        let with =
            |node| format!("salvage --yes --redo --disk {}", cluster.node_dir(node).display());
        assert_says(&fails(&cluster, &with(3)), "is from before a salvage");
        is_mended_by(&cluster, &with(4));
    }
}

fn is_mended_by(cluster: &Cluster, redo: &str) {
    succeeds(cluster, redo);
    heals(&mut connect(cluster, 0), "GET versioned", "current");
    assert_eq!(ask(&mut connect(cluster, 0), "GET deleted"), "LOST");
}

fn rejoined() -> Cluster {
    let cluster = mistaken();
    start(&cluster, &[4]);
    cluster.wait_until_whole().unwrap();
    heals(&mut connect(&cluster, 4), "GET versioned", "old");
    cluster
}

/// Node 4 was off for a salvage from old disks, with the only copy of the last writes. It still is.
fn mistaken() -> Cluster {
    let cluster = launch();
    cluster.kill(&[0]);
    for command in
        ["SET plain old", "SET deleted old", "PAWL.SET versioned 1 old", "PAWL.SET rival 1 old"]
    {
        heals(&mut connect(&cluster, 1), command, "OK");
    }
    let [first, second, third, fourth, _] = snapshots(&cluster);
    for command in ["SET plain current", "PAWL.SET versioned 2 current", "PAWL.SET rival 2 current"]
    {
        heals(&mut connect(&cluster, 1), command, "OK");
    }
    heals(&mut connect(&cluster, 1), "DEL deleted", "1");
    cluster.kill(&ALL);
    (0..)
        .zip([first, second, third, fourth])
        .for_each(|(node, it)| cluster.restart(node, &it).unwrap());
    await_halt(&cluster);
    succeeds(&cluster, "salvage --yes");
    cluster
}

/// A command may end before a late node has its epoch. That disk would be of one more history.
fn cut_power(cluster: &Cluster) {
    let is_stored = |node| http_get(cluster, node, "/readyz/disk") == "ready\n";
    eventually("every disk to be whole", || cluster.nodes().all(is_stored));
    restart_replicas(cluster, &ALL.map(|_| Disk::Honest));
    cluster.nodes().for_each(|node| drop(connect(cluster, node)));
    await_halt(cluster);
}

fn await_halt(cluster: &Cluster) {
    eventually("a halt", || cluster.status().unwrap().shards_in(ShardState::Halted).len() == 4);
}

fn kept_files(cluster: &Cluster) -> usize {
    let names = fs::read_dir(cluster.state_dir(4)).unwrap().map(|it| it.unwrap().path());
    names.filter(|it| it.extension().is_some_and(|it| it == "kept" || it == "keeps")).count()
}
