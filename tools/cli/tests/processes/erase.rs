//! `pawl erase`, for a merchant who has left.

use std::fs;

use pawl_chaos::cluster::{Cluster, Disk};
use pawl_core::Entry;

use crate::support::*;
use crate::two_folders::{copy_of, run};

fn await_registers(cluster: &Cluster, node: usize, count: usize) {
    eventually("the registers to be freed", || {
        http_get(cluster, node, "/metrics").contains(&format!("\npawl_registers {count}\n"))
    });
}

#[test]
fn erased_registers_are_freed_and_a_member_that_was_away_brings_none_back() {
    let cluster = launch();
    let mut client = connect(&cluster, 0);
    for command in [
        "PAWL.SET m:{1}:key 9 a",
        "PAWL.DEL m:{1}:old 9",
        "SET other:1 b",
        "PAWL.SET m:{10}:key 9 c",
    ] {
        heals(&mut client, command, "OK");
    }
    await_registers(&cluster, 4, 4);
    assert_says(&lacks_consent(&cluster, "erase m:{1}:"), "Nothing was changed");
    assert_says(
        &succeeds(&cluster, "erase m:{1}: --dry-run"),
        "retired version again will succeed",
    );
    assert_says(&fails(&cluster, "erase m:* --yes"), "no wildcard");
    heals(&mut client, "PAWL.SET m:{1}:old 8 late", "STALE");

    cluster.kill(&[4]);
    let list = cluster.dir().join("merchants");
    fs::write(&list, "other:\r\n").unwrap();
    succeeds(&cluster, &format!("erase m:{{1}}: --file={} --yes", list.display()));
    await_registers(&cluster, 0, 1);

    // Node 4 comes back with all four registers on its disk.
    cluster.kill(&[0, 1, 2, 3]);
    start(&cluster, &[0, 1, 2, 3, 4]);
    succeeds(&cluster, "salvage --yes");
    let mut client = connect(&cluster, 4);
    heals(&mut client, "GET m:{1}:key", "nil");
    heals(&mut client, "GET other:1", "nil");
    heals(&mut client, "PAWL.SET m:{10}:key 8 late", "STALE");
    cluster.nodes().for_each(|node| await_registers(&cluster, node, 1));
    heals(&mut client, "PAWL.SET m:{1}:key 1 anew", "OK");
}

#[test]
fn no_file_has_an_erased_value_once_checkpoints_have_replaced_the_log() {
    let cluster = launch();
    let overwrite_until = |is_done: &dyn Fn(usize) -> bool| {
        let mut client = connect(&cluster, 0);
        for round in (0..).take_while(|_| !cluster.nodes().all(is_done)) {
            assert!(round < 50, "20 MB of writes were not enough");
            (0..100)
                .for_each(|_| heals(&mut client, &format!("SET busy {}", "x".repeat(4000)), "OK"));
        }
    };
    let write_secrets = |prefix| {
        let mut client = connect(&cluster, 0);
        (0..10).for_each(|it| heals(&mut client, &format!("PAWL.SET {prefix}{it} 1 secret"), "OK"));
    };
    write_secrets("m:early");
    overwrite_until(&|node| {
        files_with_a_secret(&cluster, node).iter().any(|it| it.contains("checkpoint"))
    });
    write_secrets("m:late");

    // Node 4 learns of the erasure only in its recovery.
    cluster.kill(&[4]);
    succeeds(&cluster, "erase m: --yes");
    assert!(!files_with_a_secret(&cluster, 4).is_empty());
    start(&cluster, &[4]);
    overwrite_until(&|node| files_with_a_secret(&cluster, node).is_empty());
    cluster.kill(&[0, 1, 2, 3, 4]);
    cluster.nodes().for_each(|node| assert_eq!(files_with_a_secret(&cluster, node), [""; 0]));
}

/// Opens them with the node's key, since a copy of a segment has other bytes.
fn files_with_a_secret(cluster: &Cluster, node: usize) -> Vec<String> {
    let enclave = fs::read(cluster.node_dir(node).join("enclave.json")).unwrap();
    let key = serde_json::from_slice::<pawl_trust::EnclaveFile>(&enclave).unwrap().sealing_key;
    let has_secret = |file: &fs::DirEntry| {
        let entries = pawl_disk::decode_segment(&key, &fs::read(file.path()).unwrap_or_default());
        entries.iter().any(|(_, entry)| {
            matches!(entry, Entry::Keep(it) | Entry::Replace(_, Some(it)) if it.value() == Some(b"secret"))
        })
    };
    let files = fs::read_dir(cluster.state_dir(node)).unwrap().map(Result::unwrap);
    files.filter(has_secret).map(|it| it.file_name().into_string().unwrap()).collect()
}

#[test]
fn an_erasure_counts_each_prefix_and_fails_for_one_that_never_matched() {
    let cluster = launch_with_notaries();
    let list = cluster.dir().join("list");
    // More than one page of an inquiry in each shard.
    let line = |it: usize| format!("{{\"key\":\"m:{}:{it}\",\"value\":\"v\"}}\n", it % 10);
    fs::write(&list, String::from_iter((0..10_000).map(line))).unwrap();
    succeeds(&cluster, &format!("import {}", list.display()));
    heals(&mut connect(&cluster, 0), "PAWL.DEL m:0:old 9", "OK");
    let erase = format!("erase --file={} --yes", list.display());

    let merchants = String::from_iter((0..8).map(|it| format!("m:{it}:\n")));
    fs::write(&list, format!("{merchants}m")).unwrap();
    assert_says(&fails(&cluster, &erase), "line 9, `m`");
    fs::write(&list, merchants).unwrap();
    let report = succeeds(&cluster, &format!("{erase} m: n:8: --dry-run"));
    for row in ["m:  10001", "m:0:  1001", "m:7:  1000", "n:8:  0"] {
        assert_says(&report, &format!("  {row} registers\n"));
    }

    for _ in 0..2 {
        assert_says(
            &fails(&cluster, &format!("{erase} n:8:")),
            "no register begins with:\n  n:8:\nThe",
        );
    }
    assert_says(&succeeds(&cluster, &erase), "m:0:  0 registers, after an earlier erasure");
    assert_says(&fails(&cluster, "erase n:8: --yes"), "Nothing was changed");
    assert_says(&succeeds(&cluster, "erase m: --dry-run"), "m:  2000 registers");
}

#[test]
fn a_salvage_does_not_guess_whether_the_last_one_lost_a_key() {
    for (choice, reply) in [("--redo", "LOST"), ("--no-redo", "nil")] {
        let cluster = launch();
        heals(&mut connect(&cluster, 0), "SET key right", "OK");
        cluster.kill(&ALL);
        let [first, second, ..] = snapshots(&cluster);
        restart_replicas(&cluster, &ALL.map(|_| Disk::Empty));
        succeeds(&cluster, "salvage --yes --accept-empty --accept-loss");
        // That raises the horizon at once, as any plain delete does within a minute.
        heals(&mut connect(&cluster, 0), "SET other:1 value", "OK");
        succeeds(&cluster, "erase other: --yes");
        heals(&mut connect(&cluster, 0), "SET later value", "OK");

        restart_replicas(&cluster, &[first, second, Disk::Honest, Disk::Honest, Disk::Honest]);
        cluster.nodes().for_each(|node| drop(connect(&cluster, node)));
        assert_says(&fails(&cluster, "salvage --yes"), "left those out");
        succeeds(&cluster, &format!("salvage --yes {choice}"));
        let mut client = connect(&cluster, 0);
        heals(&mut client, "GET key", reply);
        heals(&mut client, "GET later", "value");
    }
}

#[test]
fn a_restore_brings_back_forgotten_registers_and_can_be_undone_after_it_has_forgotten_others() {
    let cluster = launch();
    heals(&mut connect(&cluster, 0), "PAWL.SET gone:1 9 erased", "OK");
    heals(&mut connect(&cluster, 0), "SET m:1 saved", "OK");
    succeeds(&cluster, "erase gone: --yes");
    cluster.nodes().for_each(|node| await_registers(&cluster, node, 1));
    succeeds(&cluster, "stop");
    cluster.nodes().for_each(|node| cluster.wait_for_exit(node).unwrap());
    let (restored, backups) = (copy_of(&cluster), snapshots(&cluster));

    start(&cluster, &ALL);
    succeeds(&cluster, "resume");
    succeeds(&cluster, "erase m: --yes");
    cluster.nodes().for_each(|node| await_registers(&cluster, node, 0));
    heals(&mut connect(&cluster, 0), "PAWL.SET later 3 value", "OK");
    cluster.kill(&ALL);
    let [first, second, ..] = snapshots(&cluster);

    for file in ["manifest.json", "access.json"] {
        let put_back =
            |node| fs::copy(restored.path().join(file), cluster.node_dir(node).join(file));
        cluster.nodes().for_each(|node| _ = put_back(node).unwrap());
    }
    restart_replicas(&cluster, &backups);
    run(restored.path(), "resume --accept-old-folder");
    let mut client = connect(&cluster, 0);
    for (command, reply) in [("GET m:1", "saved"), ("GET gone:1", "nil"), ("GET later", "nil")] {
        heals(&mut client, command, reply);
    }

    heals(&mut connect(&cluster, 0), "SET other:1 value", "OK");
    run(restored.path(), "erase other: --yes");
    restart_replicas(&cluster, &[first, second, Disk::Honest, Disk::Honest, Disk::Honest]);
    cluster.nodes().for_each(|node| drop(connect(&cluster, node)));
    run(restored.path(), "salvage --yes --other-history=keep --redo");
    heals(&mut connect(&cluster, 0), "GET later", "value");
    heals(&mut connect(&cluster, 0), "GET gone:1", "nil");
}
