//! Two copies of the operator's folder, and what a command says of a restore.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use pawl_chaos::cluster::{Cluster, Disk, Plan, ShardState};
use pawl_core::{Claim, Dates, Subject};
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
        let dates = Dates::default();
        other.send(&Frame::Claim { claim, dates, access_version: u64::MAX }).unwrap();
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
    let date = minutes_from_now(10);
    take_turn(&cluster, Dates { poll: date, signature: 0 });
    succeeds(&cluster, "add");
    assert!(manifest_date(&cluster) > date);
}

#[test]
fn a_command_outranks_what_another_copy_has_signed_and_not_sent_though_shards_are_halted() {
    let cluster = launch();
    halt_on(&cluster, &snapshots(&cluster));
    let date = minutes_from_now(0);
    take_turn(&cluster, Dates { poll: date, signature: date });
    succeeds(&cluster, "add");
    assert!(manifest_date(&cluster) > date);
    assert!(take_turn(&cluster, Dates::default()).signature >= manifest_date(&cluster));
}

#[test]
fn what_a_lost_copy_with_a_fast_clock_signed_replaces_no_restore_and_gives_way_on_an_order() {
    let cluster = launch();
    let (copy, old) = (copy_of(&cluster), snapshots(&cluster));
    let planned = fs::read(copy.path().join("manifest.json")).unwrap();
    let mut lost = OperatorFolder::open(copy.path()).unwrap().dated(minutes_from_now(29));
    lost.add_user("unwanted", pawl_trust::Role::Reader, Vec::new()).unwrap();
    let lost = lost.change_manifest(|_| Ok(())).unwrap();
    halt_on(&cluster, &old);
    succeeds(&cluster, "salvage --yes");
    let restored = || OperatorFolder::open(&cluster.dir()).unwrap();
    let serial = restored().manifest.serial;
    assert!(serial < lost.manifest.serial);

    cluster.kill(&[4]);
    for name in ["manifest.json", "access.json"] {
        fs::copy(copy.path().join(name), cluster.node_dir(4).join("state").join(name)).unwrap();
    }
    cluster.start(4).unwrap();
    let status = || cluster.operate(&["status"]).unwrap().stdout;
    eventually("a node that is kept apart", || status().contains("another history"));
    succeeds(&cluster, "resume");
    assert!(!attempt(copy.path(), "resume --accept-old-folder --wait 1").status.success());
    assert_eq!(restored().manifest.serial, serial);
    // Nor does a copy that has only the lost list bring that along into the restored history.
    fs::write(copy.path().join("manifest.json"), planned).unwrap();
    cluster.kill(&[4]);
    assert!(!attempt(copy.path(), "resume --wait 1").status.success());
    cluster.start(4).unwrap();
    eventually("a node that is kept apart", || status().contains("another history"));

    succeeds(&cluster, "resume --accept-old-folder");
    cluster.wait_until_whole().unwrap();
    assert!(!succeeds(&cluster, "user list").contains("unwanted"));

    // The next stop's ballot is as far ahead, but its time is true.
    let before = minutes_from_now(0);
    succeeds(&cluster, "stop");
    let ledgers = fs::read(cluster.dir().join("operator/ledgers.json")).unwrap();
    let ledger = &serde_json::from_slice::<serde_json::Value>(&ledgers).unwrap()["shards"][0];
    assert!(ledger["ballot"].as_u64().unwrap() > lost.manifest.serial);
    assert!((before..minutes_from_now(0)).contains(&ledger["stop_time"].as_u64().unwrap()));
}

#[test]
fn a_receipt_that_is_handed_over_works_there_once_and_no_longer_here() {
    let cluster = launch();
    let stopped = succeeds(&cluster, "stop");
    ALL.iter().for_each(|&node| cluster.wait_for_exit(node).unwrap());
    let (backup, colleague) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    copy_tree(&cluster.dir(), backup.path());
    let (_, receipt) = stopped.split_once("The receipt for one resume is ").unwrap();
    let receipt = Path::new(receipt.split_once(".\n").unwrap().0);
    let there = |words: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_pawl"));
        command.args(words.split(' ')).arg("--dir").arg(cluster.dir());
        command.env("XDG_STATE_HOME", colleague.path()).output().unwrap()
    };
    let refusal_there = |words| {
        let output = there(words);
        assert!(!output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    start(&cluster, &ALL);
    await_halt(&cluster);
    assert_says(&refusal_there("resume"), "has no receipt");
    assert_says(&refusal_there("salvage --yes"), "has no receipt");
    fs::rename(receipt, colleague.path().join("pawl").join(receipt.file_name().unwrap())).unwrap();
    assert!(there("resume").status.success());

    cluster.kill(&ALL);
    fs::remove_dir_all(cluster.dir()).unwrap();
    copy_tree(backup.path(), &cluster.dir());
    start(&cluster, &ALL);
    await_halt(&cluster);
    // Nor does the old folder earn one by stopping again.
    assert_says(&succeeds(&cluster, "stop"), "has no receipt");
    cluster.kill(&ALL);
    start(&cluster, &ALL);
    await_halt(&cluster);
    assert_says(&fails(&cluster, "resume"), "has no receipt");
    assert_says(&refusal_there("resume"), "RESTORE");
    assert_says(&refusal_there("salvage --yes"), "RESTORE");
    assert!(there("resume --accept-old-folder").status.success());
}

#[test]
fn a_receipt_is_void_once_a_status_has_seen_that_a_colleague_resumed() {
    let cluster = launch();
    stop_and_start(&cluster);
    let (copy, machine, stopped) =
        (copy_of(&cluster), TempDir::new().unwrap(), snapshots(&cluster));
    let mut resume = Command::new(PAWL);
    resume.args(["resume", "--accept-old-folder", "--dir"]).arg(copy.path());
    assert!(resume.env("XDG_STATE_HOME", machine.path()).output().unwrap().status.success());
    assert_says(&cluster.operate(&["status"]).unwrap().stdout, "folder is behind");

    halt_on(&cluster, &stopped);
    assert_says(&fails(&cluster, "resume"), "has no receipt");
}

#[test]
fn a_node_that_is_younger_than_the_backup_and_was_left_running_exits_after_a_restore() {
    let cluster = launch();
    succeeds(&cluster, "stop");
    ALL.iter().for_each(|&node| cluster.wait_for_exit(node).unwrap());
    let backup = TempDir::new().unwrap();
    copy_tree(&cluster.dir(), backup.path());
    start(&cluster, &ALL);
    succeeds(&cluster, "resume");
    let added = cluster.add(&[]).unwrap();
    start(&cluster, &[added]);
    heals(&mut connect(&cluster, added), "SET key lost", "OK");

    // In reach, it would hand its manifest to the restored nodes, and the restore would be refused.
    cluster.pause(added);
    cluster.kill(&ALL);
    ALL.iter().for_each(|&node| fs::remove_dir_all(cluster.node_dir(node)).unwrap());
    copy_tree(backup.path(), &cluster.dir());
    start(&cluster, &ALL);
    succeeds(&cluster, "resume --accept-old-folder");
    cluster.unpause(added);
    cluster.wait_for_exit(added).unwrap();
    assert_says(&cluster.log(added), "a backup that is older than this node");
}

#[test]
fn a_restore_is_refused_while_a_node_that_could_never_join_it_runs() {
    let cluster = launch();
    succeeds(&cluster, "stop");
    ALL.iter().for_each(|&node| cluster.wait_for_exit(node).unwrap());
    let (backup, later) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    copy_tree(&cluster.dir(), backup.path());
    start(&cluster, &ALL);
    for command in ["resume", crate::rotation::BEGIN, crate::rotation::FINISH] {
        succeeds(&cluster, command);
    }
    cluster.kill(&ALL);
    copy_tree(&cluster.node_dir(4), later.path());
    fs::remove_dir_all(cluster.dir()).unwrap();
    copy_tree(backup.path(), &cluster.dir());
    fs::remove_dir_all(cluster.node_dir(4)).unwrap();
    copy_tree(later.path(), &cluster.node_dir(4));
    start(&cluster, &ALL);
    eventually("node 4 to listen", || cluster.http_get(4, "/healthz").is_ok());

    assert_says(&fails(&cluster, "resume --accept-old-folder"), "other keys are in use at node 4");
    cluster.kill(&[4]);
    succeeds(&cluster, "resume --accept-old-folder");
}

#[test]
fn a_redo_asks_before_it_undoes_a_restore_from_snapshots() {
    let cluster = launch();
    heals(&mut connect(&cluster, 0), "PAWL.SET key 1 backed-up", "OK");
    let old = snapshots(&cluster);
    heals(&mut connect(&cluster, 0), "PAWL.SET key 2 later", "OK");
    cluster.kill(&ALL);
    // At least one of these has that write.
    let later = [3, 4].map(|node| Disk::Old(cluster.snapshot(node).unwrap()));
    halt_on(&cluster, &old);
    succeeds(&cluster, "salvage --yes --accept-old-folder");

    cluster.kill(&ALL);
    start(&cluster, &[0, 1, 2]);
    [3, 4].into_iter().zip(&later).for_each(|(node, it)| cluster.restart(node, it).unwrap());
    await_halt(&cluster);
    assert_says(&fails(&cluster, "salvage --yes --redo"), "If that was a restore");
    succeeds(&cluster, "salvage --yes --redo --other-history=drop");
    heals(&mut connect(&cluster, 0), "GET key", "backed-up");
}

#[test]
fn snapshots_from_before_a_revocation_are_a_restore_though_no_epoch_has_ended() {
    let cluster = launch();
    let (backup, old) = (copy_of(&cluster), snapshots(&cluster));
    succeeds(&cluster, "user remove reader");
    cluster.kill(&ALL);
    for dir in cluster.nodes().map(|node| cluster.node_dir(node)).chain([cluster.dir()]) {
        fs::copy(backup.path().join("access.json"), dir.join("access.json")).unwrap();
    }
    halt_on(&cluster, &old);
    assert_says(&fails(&cluster, "salvage --yes"), "RESTORE");
    succeeds(&cluster, "salvage --yes --accept-old-folder");
    halt_on(&cluster, &snapshots(&cluster));
    succeeds(&cluster, "salvage --yes");
}

#[test]
fn the_folder_that_has_the_receipt_does_not_catch_up_with_a_disk_that_a_restore_has_left_behind() {
    let cluster = launch();
    let (lost, old) = (copy_of(&cluster), snapshots(&cluster));
    take_turn(&cluster, Dates { poll: minutes_from_now(10), signature: 0 });
    run(lost.path(), "reset key lost --version 1 --yes");
    cluster.wait_until_whole().unwrap();
    cluster.kill(&ALL);
    for name in ["manifest.json", "access.json"] {
        fs::remove_file(cluster.state_dir(4).join(name)).ok();
    }
    (0..4).for_each(|node| cluster.restart(node, &old[node]).unwrap());
    await_halt(&cluster);
    succeeds(&cluster, "salvage --yes --accept-old-folder");
    heals(&mut connect(&cluster, 0), "SET key restored", "OK");

    cluster.kill(&ALL);
    start(&cluster, &ALL);
    await_halt(&cluster);
    for command in ["salvage --yes", "resume --accept-old-folder --no-clone-safe"] {
        assert_says(&fails(&cluster, command), "left behind the disk of node 4");
    }
    cluster.kill(&[4]);
    cluster.restart(4, &Disk::Empty).unwrap();
    succeeds(&cluster, "salvage --yes");
    heals(&mut connect(&cluster, 4), "GET key", "restored");
}

#[test]
fn the_record_of_the_release_before_receipts_stands_in_for_one_if_it_has_the_last_epoch() {
    let cluster = launch();
    stop_and_start(&cluster);
    let name = OperatorFolder::open(&cluster.dir()).unwrap().manifest.cluster.to_string();
    let record = cluster.dir().with_file_name("operator-state/pawl").join(name);
    fs::remove_file(record.with_extension("receipt")).unwrap();
    let note = |epoch: u64| {
        let text = serde_json::json!({"format": 1, "date": 0, "epochs": {"/a": 1, "/b": epoch}});
        fs::write(record.with_extension("json"), text.to_string()).unwrap();
    };
    note(9);
    assert_says(&fails(&cluster, "resume"), "--accept-old-folder");
    note(1);
    succeeds(&cluster, "resume");
    assert!(!fs::read_to_string(record.with_extension("json")).unwrap().contains("epochs"));
}

#[test]
fn changes_from_two_copies_at_once_all_last() {
    let cluster = launch();
    let copies = [(); 2].map(|()| copy_of(&cluster));
    std::thread::scope(|scope| {
        for (name, copy) in ["ann", "bob"].into_iter().zip(&copies) {
            scope.spawn(move || {
                (0..3).for_each(|it| {
                    _ = run(copy.path(), &format!("user add {name}{it} --role reader"))
                })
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
    let manifest = fs::read(cluster.dir().join("manifest.json")).unwrap();
    succeeds(&cluster, "reset key true --version 1 --yes");
    cluster.wait_until_whole().unwrap();
    let right = snapshots(&cluster);
    fs::write(&ledgers, &backup).unwrap();
    halt_on(&cluster, &old);
    assert_says(&fails(&cluster, "salvage --yes"), "is an old copy");
    for dir in cluster.nodes().map(|node| cluster.node_dir(node)).chain([cluster.dir()]) {
        fs::write(dir.join("manifest.json"), &manifest).unwrap();
    }
    halt_on(&cluster, &old);
    succeeds(&cluster, "salvage --yes --accept-old-folder");
    // A copy that missed the restore learns of it from the nodes.
    fs::write(&ledgers, backup).unwrap();
    succeeds(&cluster, "resume");

    for (choice, exists) in [("drop", "0"), ("keep", "1")] {
        halt_on(&cluster, &right);
        assert_says(&fails(&cluster, "salvage --yes"), "--other-history=keep");
        succeeds(&cluster, &format!("salvage --yes --accept-loss --other-history={choice}"));
        heals(&mut connect(&cluster, 0), "EXISTS key", exists);
    }
}

#[test]
fn a_colleague_who_only_looks_does_not_spoil_a_restore() {
    let cluster = launch();
    succeeds(&cluster, "stop");
    ALL.iter().for_each(|&node| cluster.wait_for_exit(node).unwrap());
    let backup = TempDir::new().unwrap();
    copy_tree(&cluster.dir(), backup.path());
    start(&cluster, &ALL);
    succeeds(&cluster, "resume");
    succeeds(&cluster, "user add ann --role reader");
    let colleague = copy_of(&cluster);

    cluster.kill(&ALL);
    fs::remove_dir_all(cluster.dir()).unwrap();
    copy_tree(backup.path(), &cluster.dir());
    start(&cluster, &ALL);
    await_halt(&cluster);
    for command in [
        "status",
        "lost",
        "salvage",
        "readmit --dry-run",
        "erase a: --dry-run",
        "rebalance --dry-run",
        "rotate-keys --dry-run",
    ] {
        assert!(
            !String::from_utf8_lossy(&attempt(colleague.path(), command).stderr).contains("Usage")
        );
    }
    succeeds(&cluster, "resume --accept-old-folder");
    assert_eq!(OperatorFolder::open(&cluster.dir()).unwrap().access.users.len(), 2);
}

#[test]
fn a_copy_that_catches_up_keeps_the_choice_to_trust_single_copies() {
    let cluster = Cluster::launch(&Plan { nodes: 7, ..plan(&[]) }).unwrap();
    let copy = copy_of(&cluster);
    stop_and_start(&cluster);
    succeeds(&cluster, "resume --trust-single-copies");
    run(copy.path(), "stop");
    cluster.nodes().for_each(|node| cluster.wait_for_exit(node).unwrap());
    cluster.nodes().for_each(|node| cluster.start(node).unwrap());
    run(copy.path(), "resume");
    assert_eq!(
        OperatorFolder::open(copy.path()).unwrap().manifest.defence(),
        Some(pawl_core::Defence::TrustSingleCopies)
    );
}

#[test]
fn racks_are_not_renamed_where_another_copy_could_miss_it() {
    let cluster = launch();
    cluster.kill(&[3, 4]);
    assert_says(&fails(&cluster, "rebalance --racks a,b,c,d,e --yes"), "Nothing was changed");
    assert_ne!(OperatorFolder::open(&cluster.dir()).unwrap().manifest.nodes[0].rack, "a");
}

#[test]
fn a_ledger_of_a_later_format_is_refused() {
    let cluster = launch();
    fs::write(cluster.dir().join("operator/ledgers.json"), r#"{"format": 4}"#).unwrap();
    assert_says(&fails(&cluster, "stop"), "format 4");
}

/// As another copy of the folder, at one node. Returns the dates of the earlier holders.
fn take_turn(cluster: &Cluster, dates: Dates) -> Dates {
    let mut other = link_to(&OperatorFolder::open(&cluster.dir()).unwrap(), 0).unwrap();
    let mut earlier = Dates::default();
    eventually("a turn", || {
        let claim = Claim { subject: Subject::Cluster, folder: 1 };
        other.send(&Frame::Claim { claim, dates, access_version: u64::MAX }).unwrap();
        let Frame::Turn { is_granted, latest, .. } = other.receive().unwrap() else { return false };
        earlier = latest;
        is_granted
    });
    earlier
}

fn manifest_date(cluster: &Cluster) -> u64 {
    pawl_operator_core::date_of(OperatorFolder::open(&cluster.dir()).unwrap().manifest.serial)
}

fn minutes_from_now(minutes: u64) -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64 + minutes * 60_000_000
}

fn halt_on(cluster: &Cluster, disks: &[Disk; 5]) {
    restart_replicas(cluster, disks);
    await_halt(cluster);
}

fn await_halt(cluster: &Cluster) {
    eventually("a halt", || cluster.status().unwrap().shards_in(ShardState::Halted).len() == 4);
}

fn copy_tree(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}

pub fn copy_of(cluster: &Cluster) -> TempDir {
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

/// Gives what it printed on standard output.
pub fn run(dir: &Path, command: &str) -> String {
    let output = attempt(dir, command);
    assert!(output.status.success(), "{command}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn attempt(dir: &Path, command: &str) -> Output {
    Command::new(PAWL).args(command.split(' ')).arg("--dir").arg(dir).output().unwrap()
}
