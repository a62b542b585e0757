//! Two copies of the operator's folder, and what a command says of a restore.

use std::fs;
use std::path::Path;
use std::process::Command;

use pawl_chaos::cluster::{Cluster, Disk, Plan, ShardState};
use pawl_core::{Claim, Subject};
use pawl_plan::OperatorFolder;
use pawl_wire::Frame;
use tempfile::TempDir;

use crate::support::*;

#[test]
fn a_folder_that_is_behind_learns_all_that_it_needs_from_a_cluster_that_serves() {
    let cluster = Cluster::launch(&Plan { nodes: 6, ..plan(&[]) }).unwrap();
    let copy = copy_of(&cluster);
    fs::remove_file(copy.path().join("operator/ledgers.json")).unwrap();
    succeeds(&cluster, "user add ann --role reader");
    succeeds(&cluster, "reset key first --version 7 --yes");
    succeeds(&cluster, "retire --node 5 --yes");

    run(copy.path(), "user add bob --role reader");
    run(copy.path(), "reset key second --version 6 --yes");
    succeeds(&cluster, "stop");
    ALL.iter().for_each(|&node| cluster.wait_for_exit(node).unwrap());
    start(&cluster, &ALL);
    assert_says(&succeeds(&cluster, "resume"), "Resuming from the planned stop of 2");
    heals(&mut connect(&cluster, 0), "GET key", "second");
    run(copy.path(), "resume");
    for dir in [copy.path(), &cluster.dir()] {
        let folder = OperatorFolder::open(dir).unwrap();
        assert!(folder.manifest.is_retired(5) && folder.access.users.len() == 4);
    }
}

#[test]
fn a_command_waits_for_another_copys_turn_but_a_revocation_does_not() {
    let cluster = launch();
    let mut other = link_to(&OperatorFolder::open(&cluster.dir()).unwrap(), 0).unwrap();
    let mut claim = || {
        let claim = Claim { subject: Subject::Cluster, folder: 1 };
        other.send(&Frame::Claim { claim, date: 0, access_version: u64::MAX }).unwrap();
        matches!(other.receive().unwrap(), Frame::Turn { is_granted: true, .. })
    };
    eventually("a turn", &mut claim);
    assert!(
        !cluster.operate(&["user", "remove", "reader"]).unwrap().stderr.contains("another copy")
    );
    let reset = cluster.begin(&["reset", "key", "value", "--version=1", "--yes"]).unwrap();
    eventually("a wait", || claim() && reset.stderr().contains("another copy"));
    assert_eq!(ask(&mut connect(&cluster, 0), "EXISTS key"), "0");
    drop(other);
    assert!(reset.finish().unwrap().status.success());
}

#[test]
fn a_command_outranks_what_a_copy_with_a_fast_clock_may_have_signed_and_not_sent() {
    let cluster = launch();
    let open = || OperatorFolder::open(&cluster.dir()).unwrap();
    let mut other = link_to(&open(), 0).unwrap();
    let date = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64 + 600_000_000;
    eventually("a turn", || {
        let claim = Claim { subject: Subject::Cluster, folder: 1 };
        other.send(&Frame::Claim { claim, date, access_version: u64::MAX }).unwrap();
        matches!(other.receive().unwrap(), Frame::Turn { is_granted: true, .. })
    });
    drop(other);
    succeeds(&cluster, "add");
    assert!(pawl_core::issued_at(open().manifest.serial) > Some(date));
}

#[test]
fn changes_from_two_copies_at_once_all_last() {
    let cluster = launch();
    let copies = [(); 2].map(|()| copy_of(&cluster));
    std::thread::scope(|scope| {
        for (name, copy) in ["ann", "bob"].into_iter().zip(&copies) {
            scope.spawn(move || {
                (0..3)
                    .for_each(|it| run(copy.path(), &format!("user add {name}{it} --role reader")))
            });
        }
    });
    succeeds(&cluster, "resume");
    assert_eq!(OperatorFolder::open(&cluster.dir()).unwrap().access.users.len(), 2 + 6);
}

#[test]
fn a_copy_that_sees_only_rolled_back_nodes_outranks_nothing_that_it_has_missed() {
    let cluster = launch();
    let (copy, old) = (copy_of(&cluster), snapshots(&cluster));
    succeeds(&cluster, "observer");
    for node in ALL {
        fs::copy(copy.path().join("manifest.json"), cluster.node_dir(node).join("manifest.json"))
            .unwrap();
    }
    // Even `pawl status` would bring the nodes the newer manifest.
    restart_replicas(&cluster, &old);
    run(copy.path(), "add");
    let serial = |dir: &Path| OperatorFolder::open(dir).unwrap().manifest.serial;
    assert!((1..serial(&cluster.dir())).contains(&serial(copy.path())));
}

#[test]
fn a_salvage_says_that_no_disk_matches_the_stop() {
    let cluster = launch();
    let old = snapshots(&cluster);
    assert_eq!(ask(&mut connect(&cluster, 0), "SET key value"), "OK");
    stop_and_start(&cluster);
    halt_on(&cluster, &old);
    assert_says(&succeeds(&cluster, "salvage --dry-run"), "KNOWN TO BE FALSE for shard 3:");
}

#[test]
fn a_salvage_asks_before_it_erases_what_may_be_the_true_history() {
    let cluster = launch();
    let ledgers = cluster.dir().join("operator/ledgers.json");
    let (old, backup) = (snapshots(&cluster), fs::read(&ledgers).unwrap());
    succeeds(&cluster, "reset key true --version 1 --yes");
    cluster.wait_until_whole().unwrap();
    let right = snapshots(&cluster);
    fs::write(&ledgers, &backup).unwrap();
    halt_on(&cluster, &old);
    succeeds(&cluster, "salvage --yes");
    // A copy that missed the restore learns of it from the nodes.
    fs::write(&ledgers, backup).unwrap();
    succeeds(&cluster, "resume");

    for (choice, exists) in [("drop", "0"), ("keep", "1")] {
        halt_on(&cluster, &right);
        assert_says(&fails(&cluster, "salvage --yes"), "--other-history=keep");
        succeeds(&cluster, &format!("salvage --yes --other-history={choice}"));
        heals(&mut connect(&cluster, 0), "EXISTS key", exists);
    }
}

#[test]
fn a_ledger_of_a_later_format_is_refused() {
    let cluster = launch();
    fs::write(cluster.dir().join("operator/ledgers.json"), r#"{"format": 3}"#).unwrap();
    assert_says(&fails(&cluster, "stop"), "format 3");
}

fn halt_on(cluster: &Cluster, disks: &[Disk; 5]) {
    restart_replicas(cluster, disks);
    eventually("a halt", || cluster.status().unwrap().shards_in(ShardState::Halted).len() == 4);
}

fn copy_of(cluster: &Cluster) -> TempDir {
    let copy = TempDir::new().unwrap();
    let parts = ["operator", "clients", "manifest.json", "access.json", "addresses.toml"];
    let copied = Command::new("cp")
        .current_dir(cluster.dir())
        .arg("-r")
        .args(parts)
        .arg(copy.path())
        .status();
    assert!(copied.unwrap().success());
    copy
}

fn run(dir: &Path, command: &str) {
    let mut pawl = Command::new(env!("CARGO_BIN_EXE_pawl"));
    let output = pawl.args(command.split(' ')).arg("--dir").arg(dir).output().unwrap();
    assert!(output.status.success(), "{command}: {}", String::from_utf8_lossy(&output.stderr));
}
