//! `pawl rotate-keys`.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{self, sleep};
use std::time::Duration;

use pawl_chaos::cluster::{Cluster, Disk, PATIENCE, Plan};
use pawl_client::{Blocking, Config};
use pawl_plan::OperatorFolder;
use pawl_trust::NodeFolder;
use pawl_wire::{Channel, Frame, Hello, Lane};
use redis::Connection;

use crate::logins::{launch_secure, log_in, tls_client};
use crate::support::*;

pub const BEGIN: &str = "rotate-keys --yes";
pub const FINISH: &str = "rotate-keys --finish --yes";

#[test]
fn every_key_is_replaced_and_no_request_fails() {
    let cluster = Cluster::launch(&Plan { insecure_clients: false, ..plan_with_notaries(&[]) });
    let cluster = &cluster.unwrap();
    let (old_keys, old_client) = (private_keys(&cluster.dir()), tls_client(cluster, 0));
    let library = Blocking::connect(Config::from_folder(cluster.dir(), "writer").unwrap()).unwrap();
    // A new serial would turn writes away, but only those that it caught under way.
    let access_serial = || OperatorFolder::open(&cluster.dir()).unwrap().access.serial;
    let first_serial = access_serial();
    let is_over = &AtomicBool::new(false);
    let load = |round: &mut dyn FnMut(u64)| {
        for count in (1..).take_while(|_| !is_over.load(SeqCst)) {
            round(count);
            sleep(Duration::from_millis(2));
        }
    };
    thread::scope(|scope| {
        for node in [0, 3, 5] {
            let mut kept = log_in(cluster, node, "writer");
            scope.spawn(move || load(&mut |count| write_and_read(&mut kept, node, count)));
        }
        scope.spawn(|| {
            load(&mut |count| write_and_read(&mut log_in(cluster, 1, "writer"), 1, count))
        });
        scope.spawn(|| {
            load(&mut |count| {
                library.wait(library.rotate("versioned", count, b"value")).unwrap();
                assert_eq!(library.wait(library.get("versioned")).unwrap().version(), count);
            })
        });
        let rotations = scope.spawn(|| {
            succeeds(cluster, BEGIN);
            assert!(old_client.get_connection().is_ok(), "it has had no time to get the new file");
            for command in [FINISH, BEGIN, FINISH] {
                succeeds(cluster, command);
            }
        });
        let outcome = rotations.join();
        is_over.store(true, SeqCst);
        outcome.unwrap();
    });
    assert_eq!(&old_keys & &private_keys(&cluster.dir()), BTreeSet::new());
    assert!(old_client.get_connection().is_err());
    assert_eq!(access_serial(), first_serial);
    assert!(operate_in(&cluster.dir().join("observer"), "status").status.success());

    // The library has to dial these again, and was started with another authority.
    for node in ALL {
        cluster.restart(node, &Disk::Honest).unwrap();
        cluster.wait_until_whole().unwrap();
    }
    eventually("a write", || library.wait(library.set("after", Some(b"value"))).is_ok());
}

#[test]
fn a_rotation_replaces_the_digest_key() {
    let cluster = launch();
    succeeds(&cluster, "set key value --version 1");
    let mut seen = BTreeSet::from([agreed_fingerprints(&cluster, &BTreeSet::new())]);
    for _ in 0..2 {
        succeeds(&cluster, BEGIN);
        // Each stop is recorded by nodes that have changed keys as they ran, and checked by new processes.
        stop_and_start(&cluster);
        succeeds(&cluster, "resume");
        let switched = agreed_fingerprints(&cluster, &seen);
        succeeds(&cluster, FINISH);
        cluster.restart(0, &Disk::Empty).unwrap();
        assert_eq!(agreed_fingerprints(&cluster, &seen), switched);
        seen.insert(switched);
    }
    succeeds(&cluster, BEGIN);
    agreed_fingerprints(&cluster, &seen);
    heals(&mut connect(&cluster, 0), "GET key", "value");
}

#[test]
fn the_plans_digest_key_opens_nothing_after_a_rotation() {
    let cluster = launch();
    let first = NodeFolder::open(&cluster.node_dir(0)).unwrap().enclave.digest_key();
    let opened = || {
        let (users, resets) = ("pawl saved list of users 1", "pawl resets and erasures 1");
        let list =
            |name| serde_json::from_slice(&fs::read(cluster.node_dir(0).join(name)).ok()?).ok();
        let removals = NodeFolder::open(&cluster.node_dir(0)).unwrap().manifest.removals.clone();
        [(list("access.json"), users), (list("state/access.json"), users), (removals, resets)]
            .map(|(sealed, purpose)| Some(sealed?.open(purpose, &[first]).is_some()))
    };
    succeeds(&cluster, "user add narrow --role=reader --prefix=mine");
    succeeds(&cluster, "reset key right --version=7 --yes");
    eventually("all three to be sealed", || opened() == [Some(true); 3]);
    let removals =
        || format!("{:?}", OperatorFolder::open(&cluster.dir()).unwrap().removals().unwrap());
    let before = removals();
    for step in [BEGIN, FINISH] {
        succeeds(&cluster, step);
        eventually("all three to be sealed anew", || opened() == [Some(false); 3]);
        assert_eq!(removals(), before);
    }
}

/// Release 0.4.1 indented the manifest, and its folders had to fit in a Kubernetes Secret.
#[test]
fn a_manifest_and_its_stand_in_take_less_room_than_an_indented_one() {
    let cluster = Cluster::launch(&Plan { shards: 200, ..plan(&[]) }).unwrap();
    let read = |name| fs::read_to_string(cluster.node_dir(0).join(name)).unwrap();
    [BEGIN, FINISH].iter().for_each(|it| drop(succeeds(&cluster, it)));
    let manifest: serde_json::Value = serde_json::from_str(&read("manifest.json")).unwrap();
    assert!(
        read("manifest.json").len() + read("enclave.json").len() < format!("{manifest:#}").len()
    );
}

#[test]
fn idle_disks_stay_whole_when_the_former_digest_key_is_dropped() {
    let cluster = launch();
    for command in ["set key value", BEGIN, FINISH] {
        succeeds(&cluster, command);
    }
    let forget = ["rotate-keys", "--forget-disk-keys", "--yes"];
    eventually("the disks to be resealed", || cluster.operate(&forget).unwrap().status.success());
    let enclave = NodeFolder::open(&cluster.node_dir(0)).unwrap().enclave;
    assert!(!enclave.digest_keys().contains(&enclave.first_digest_key()));
    restart_replicas(&cluster, &ALL.map(|_| Disk::Honest));
    assert!(!succeeds(&cluster, "salvage --yes").contains("INCOMPLETE"));
}

#[test]
fn a_node_that_is_added_at_any_point_of_a_rotation_has_its_peers_digest_keys() {
    let cluster = launch();
    let keys = |node| {
        let enclave = NodeFolder::open(&cluster.node_dir(node)).unwrap().enclave;
        (enclave.first_digest_key(), enclave.digest_key(), enclave.next_digest_key())
    };
    for step in [BEGIN, FINISH, BEGIN] {
        succeeds(&cluster, step);
        let added = cluster.add(&[]).unwrap();
        assert_eq!(keys(added), keys(0));
        cluster.start(added).unwrap();
    }
}

#[test]
fn the_digest_key_is_not_replaced_between_a_stop_and_its_resume() {
    let cluster = launch();
    succeeds(&cluster, "set key value");
    stop_and_start(&cluster);
    assert_says(&fails(&cluster, BEGIN), "stopped or halted");
    ["resume", BEGIN].iter().for_each(|it| drop(succeeds(&cluster, it)));
}

/// Of each shard, once every node serves it with the same one, and those are not among the `earlier`.
fn agreed_fingerprints(cluster: &Cluster, earlier: &BTreeSet<Vec<u128>>) -> Vec<u128> {
    let (folder, mut found) = (OperatorFolder::open(&cluster.dir()).unwrap(), None);
    let of = |node| -> Option<Vec<u128>> {
        let reports = survey(&mut link_to(&folder, node).ok()?).reports;
        reports.iter().map(|it| it.standing.serving_epoch().and(Some(it.fingerprint))).collect()
    };
    eventually("the nodes to agree under a new key", || {
        found = of(0).filter(|it| !earlier.contains(it));
        found.is_some() && (1..5).all(|node| of(node) == found)
    });
    found.unwrap()
}

#[test]
fn old_keys_stay_shut_out_after_a_rollback() {
    let cluster = launch();
    assert_eq!(ask(&mut connect(&cluster, 0), "SET key old"), "OK");
    let (before, early) = (copy_of(&cluster.dir()), snapshots(&cluster));
    let old_operator = OperatorFolder::open(before.path()).unwrap();
    let mut open_link = link_to(&old_operator, 0).unwrap();
    succeeds(&cluster, BEGIN);
    let (between, halfway) = (copy_of(&cluster.dir()), snapshots(&cluster));
    // Each knows the nodes' new keys, and shows an old one of its own.
    let thief_of = |key| {
        let it = OperatorFolder::open(between.path()).unwrap();
        let (manifest, tls) = (it.manifest.clone(), pawl_trust::tls::PROVIDER.clone());
        pawl_trust::Roster::new(&it.dir, it.authority, manifest, it.addresses.clone(), key, tls)
            .unwrap()
    };
    let key_in = |file: &str, name: &str| {
        let json: serde_json::Value =
            pawl_trust::files::read_json(&before.path().join(file)).unwrap();
        serde_json::from_value::<pawl_trust::PrivateKey>(json[name].clone())
            .unwrap()
            .for_tls()
            .unwrap()
    };
    let thieves = [
        thief_of(key_in("operator/keys.json", "signing_key")),
        thief_of(key_in("node-4/enclave.json", "peer_key")),
        thief_of(key_in("observer/observer-key.json", "key")),
    ];
    assert!(link_to(&thieves[0], 0).is_ok());
    // On a lane that the true node does not use, or its next call would replace this link.
    let (manifest_serial, lane) = (thieves[1].manifest.serial, Lane::Recovery(999));
    let hello =
        Hello { manifest_serial, incarnation: 0, lane, access: None, outlook: Default::default() };
    let mut stolen_link = Channel::dial(&thieves[1], 1, &hello).unwrap().0;
    stolen_link.send(&Frame::Mark).unwrap();
    while !matches!(stolen_link.receive().unwrap(), Frame::Marked) {}
    succeeds(&cluster, FINISH);
    await_closing(&mut open_link);
    await_closing(&mut stolen_link);
    assert_eq!(ask(&mut connect(&cluster, 0), "SET key new"), "OK");

    // The manifest of the middle of the rotation is genuine for ever, and names the old keys.
    cluster.kill(&[0]);
    let put_back = |from: &Path| {
        fs::copy(from.join("manifest.json"), cluster.node_dir(0).join("manifest.json")).unwrap()
    };
    put_back(before.path());
    let newest = OperatorFolder::open(&cluster.dir()).unwrap().authority;
    let opened = NodeFolder::open(&cluster.node_dir(0)).unwrap();
    assert!(opened.manifest.signed().clone().verify(&newest).is_ok());
    fs::remove_file(cluster.node_dir(0).join("state/manifest.json")).unwrap();
    let opened = NodeFolder::open(&cluster.node_dir(0)).unwrap();
    assert!(opened.manifest.signed().clone().verify(&newest).is_ok());
    assert_says(&opened.reopen().err().unwrap().to_string(), "rotate-keys");
    put_back(between.path());
    cluster.pause_all(&ALL[1..]);
    cluster.restart(0, &halfway[0]).unwrap();
    let operator = OperatorFolder::open(&cluster.dir()).unwrap();
    let mut link = within(PATIENCE, "node 0 to listen", || link_to(&operator, 0).ok());
    let halfway_serial = OperatorFolder::open(between.path()).unwrap().manifest.serial;
    assert_eq!(survey(&mut link).manifest_serial, halfway_serial);
    thieves.iter().for_each(|thief| assert!(link_to(thief, 0).is_err()));
    ALL[1..].iter().for_each(|&node| cluster.unpause(node));
    cluster.wait_until_whole().unwrap();

    cluster.restart(1, &early[1]).unwrap();
    heals(&mut connect(&cluster, 1), "GET key", "new");
    thieves.iter().for_each(|thief| assert!(link_to(thief, 1).is_err()));
    let refused = operate_in(before.path(), "status");
    assert!(!refused.status.success());
    assert_says(&String::from_utf8(refused.stdout).unwrap(), "use the newest copy");
}

#[test]
fn snapshots_from_before_a_rotation_open_until_their_keys_are_dropped() {
    let cluster = launch();
    assert_eq!(ask(&mut connect(&cluster, 0), "SET key early"), "OK");
    succeeds(&cluster, "stop");
    ALL.iter().for_each(|&node| cluster.wait_for_exit(node).unwrap());
    let early = snapshots(&cluster);
    start(&cluster, &ALL);
    for command in ["resume", BEGIN, FINISH] {
        succeeds(&cluster, command);
    }
    restart_replicas(&cluster, &early);
    assert!(!succeeds(&cluster, "salvage --yes --accept-loss").contains("INCOMPLETE"));
    heals(&mut connect(&cluster, 0), "GET key", "early");

    // No write makes a checkpoint due, so only the resealing can carry the value over.
    let forget = ["rotate-keys", "--forget-disk-keys", "--yes"];
    eventually("the disks to be resealed", || cluster.operate(&forget).unwrap().status.success());
    stop_and_start(&cluster);
    succeeds(&cluster, "resume");
    heals(&mut connect(&cluster, 0), "GET key", "early");
    cluster.wait_until_whole().unwrap();
    let complaints = || cluster.log(0).matches("the state folder is not whole").count();
    let before = complaints();
    cluster.restart(0, &early[0]).unwrap();
    eventually("the old segments to be passed over", || complaints() > before);
}

#[test]
fn a_rotation_can_be_killed_at_any_time_and_run_again() {
    let cluster = launch_secure();
    succeeds(&cluster, "user add leaver --role=reader --prefix=secret");
    succeeds(&cluster, "user remove leaver");
    let mut client = log_in(&cluster, 0, "writer");
    for command in [BEGIN, FINISH] {
        for count in 0..12 {
            let running = cluster.begin(&Vec::from_iter(command.split(' '))).unwrap();
            sleep(Duration::from_millis(20 * count));
            drop(running);
            write_and_read(&mut client, 0, count);
            ALL.iter().for_each(|&it| drop(NodeFolder::open(&cluster.node_dir(it)).unwrap()));
        }
        succeeds(&cluster, command);
    }
    assert_says(&succeeds(&cluster, FINISH), "has finished");
    stop_and_start(&cluster);
    succeeds(&cluster, "resume");
    heals(&mut log_in(&cluster, 0, "reader"), "GET k0", "11");
}

#[test]
fn a_rotation_waits_for_nodes_that_run_from_copies_of_their_folders() {
    let cluster = launch_secure();
    let desk = copy_of(&cluster.dir());
    let run = |command| {
        let Output { status, stderr, .. } = operate_in(desk.path(), command);
        (status.code().unwrap(), String::from_utf8(stderr).unwrap())
    };
    let deliver = |node, only| copy_node_files(desk.path(), &cluster.dir(), node, only);
    assert_says(&run(FINISH).1, "without --finish");
    assert_eq!(run("rotate-keys").0, 2);
    assert_eq!(run(BEGIN).0, 3);
    ALL.iter().for_each(|&node| deliver(node, None));
    assert_eq!(run(BEGIN), (0, String::new()));

    // Its folder has only the plan's manifest.
    cluster.restart(2, &Disk::Empty).unwrap();
    eventually("node 2 to serve", || run("status --can-stop 0").0 == 0);
    assert_eq!(run(FINISH).0, 3);
    (0..4).for_each(|node| deliver(node, None));
    deliver(4, Some("enclave.json"));
    let (code, said) = run(FINISH);
    assert_eq!(code, 3);
    assert_says(&said, "Node 4 cannot use the files that it has");
    write_and_read(&mut log_in(&cluster, 4, "writer"), 4, 1);
    deliver(4, None);
    assert_eq!(run(FINISH), (0, String::new()));
}

/// The command then draws the nodes' next keys again, under the same key of the operator's.
#[test]
fn a_rotation_names_no_key_that_its_node_lacks_after_older_folders_are_put_back() {
    let cluster = launch_secure();
    let (desk, backup) = (copy_of(&cluster.dir()), copy_of(&cluster.dir()));
    let run = || operate_in(desk.path(), BEGIN).status.code().unwrap();
    let copy = |from: &Path, to: &Path| ALL.map(|node| copy_node_files(from, to, node, None));
    assert_eq!(run(), 3);
    copy(desk.path(), &cluster.dir());
    for node in ALL {
        eventually("the first draw", || cluster.log(node).contains("took up new keys"));
    }
    copy(backup.path(), desk.path());
    assert_eq!(run(), 3);
    copy(desk.path(), &cluster.dir());
    assert_eq!(run(), 0);
    cluster.restart(0, &Disk::Honest).unwrap();
    eventually("node 0 to serve", || {
        operate_in(desk.path(), "status --can-stop 1").status.success()
    });
}

#[test]
fn a_repeated_finish_succeeds_only_if_no_node_trusts_an_old_key() {
    let cluster = launch();
    succeeds(&cluster, BEGIN);
    let halfway = copy_of(&cluster.dir());
    succeeds(&cluster, FINISH);
    let desk = copy_of(&cluster.dir());
    let finish = || {
        let Output { status, stderr, .. } = operate_in(desk.path(), FINISH);
        (status.code().unwrap(), String::from_utf8(stderr).unwrap())
    };

    // With these files it serves among the rest.
    cluster.kill(&[0]);
    copy_node_files(halfway.path(), &cluster.dir(), 0, None);
    cluster.restart(0, &Disk::Honest).unwrap();
    cluster.wait_until_whole().unwrap();
    let (code, said) = finish();
    assert_eq!(code, 3);
    assert_says(&said, "to reach node 0");
    copy_node_files(desk.path(), &cluster.dir(), 0, None);
    assert_eq!(finish().0, 0);

    succeeds(&cluster, BEGIN);
    assert_eq!(finish().0, 1);
}

#[test]
fn a_node_that_dies_during_a_rotation_can_be_replaced() {
    let cluster = launch_secure();
    succeeds(&cluster, BEGIN);
    cluster.kill(&[4]);
    assert_says(&fails(&cluster, FINISH), "has not heard from node 4");
    let added = cluster.add(&[]).unwrap();
    cluster.start(added).unwrap();
    for command in ["retire --node 4 --yes", FINISH] {
        succeeds(&cluster, command);
    }
    write_and_read(&mut log_in(&cluster, added, "writer"), added, 1);
    succeeds(&cluster, &format!("certificate --node {added} --host 127.0.0.1"));
    NodeFolder::open(&cluster.node_dir(added)).unwrap();
}

fn write_and_read(client: &mut Connection, key: usize, value: u64) {
    assert_eq!(ask(client, &format!("SET k{key} {value}")), "OK");
    assert_eq!(ask(client, &format!("GET k{key}")), value.to_string());
}

pub fn operate_in(dir: &Path, command: &str) -> Output {
    Command::new(PAWL).args(command.split(' ')).arg("--dir").arg(dir).output().unwrap()
}

pub fn copy_node_files(from: &Path, to: &Path, node: usize, only: Option<&str>) {
    let [from, to] = [from, to].map(|it| it.join(format!("node-{node}")));
    for file in fs::read_dir(from).unwrap().flatten() {
        if file.path().is_file() && only.is_none_or(|it| file.file_name() == it) {
            fs::copy(file.path(), to.join(file.file_name())).unwrap();
        }
    }
}

/// Without the state folders.
pub fn copy_of(dir: &Path) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    for file in files_in(dir) {
        let to = copy.path().join(file.strip_prefix(dir).unwrap());
        fs::create_dir_all(to.parent().unwrap()).unwrap();
        fs::copy(file, to).unwrap();
    }
    copy
}

pub fn files_in(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(_) if path.ends_with("state") => Vec::new(),
        Ok(entries) => entries.flat_map(|it| files_in(&it.unwrap().path())).collect(),
        Err(_) => vec![path.into()],
    }
}

/// All that are in use, but the digest key.
fn private_keys(dir: &Path) -> BTreeSet<String> {
    let names = ["signing_key", "client_ca_key", "peer_key", "client_key", "sealing_key", "key"];
    let parse = |file| serde_json::from_slice::<serde_json::Value>(&fs::read(file).unwrap()).ok();
    let files = files_in(dir).into_iter().filter_map(parse);
    let found = files.flat_map(|json| names.map(|name| json[name].as_str().map(String::from)));
    let found = BTreeSet::from_iter(found.flatten());
    assert_eq!(found.len(), 2 + 3 * EVERYONE.len() + 1);
    found
}
