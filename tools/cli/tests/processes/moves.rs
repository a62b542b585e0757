//! `pawl add`, `rebalance` and `retire`, with a client that writes throughout.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};

use pawl_chaos::cluster::{Answer, Cluster, Disk, Plan, ReplicaStatus, ShardState, Status};
use pawl_client::folder::ClientSettings;
use pawl_core::{MoveStage, QuorumRule};
use pawl_plan::{OBSERVER, OperatorFolder};
use pawl_trust::Manifest;

use crate::support::*;

mod cells;
mod spares;

const KEYS: usize = 40;

/// Rewrites every register with a higher version, over and over.
struct Writer {
    is_done: Arc<AtomicBool>,
    thread: JoinHandle<usize>,
}

impl Writer {
    /// A slow machine may refuse a request, so it is repeated. A wrong answer is never excused.
    fn start(cluster: &Cluster, node: usize) -> Writer {
        let (mut client, is_done) = (connect(cluster, node), Arc::<AtomicBool>::default());
        let mut answer = move |command: String| {
            let mut reply = String::new();
            eventually(&command, || {
                reply = ask(&mut client, &command);
                !matches!(&*reply, "TRYAGAIN" | "UNCERTAIN")
            });
            reply
        };
        let should_stop = Arc::clone(&is_done);
        let thread = thread::spawn(move || {
            let mut version = 1;
            while !should_stop.load(Relaxed) {
                for key in 0..KEYS {
                    assert_eq!(answer(format!("GET k{key}")), version.to_string());
                    assert_eq!(answer(format!("PAWL.SET k{key} {0} {0}", version + 1)), "OK");
                }
                version += 1;
            }
            version
        });
        Writer { is_done, thread }
    }

    fn finish(self, cluster: &Cluster, reader: usize) {
        self.is_done.store(true, Relaxed);
        assert_holds(cluster, reader, self.thread.join().unwrap());
    }
}

/// The registers named `still` are never written again, so only a copy can bring them along.
fn launch_with_data(plan: &Plan) -> Cluster {
    let cluster = Cluster::launch(plan).unwrap();
    let mut client = connect(&cluster, 0);
    for key in 0..KEYS {
        heals(&mut client, &format!("PAWL.SET k{key} 1 1"), "OK");
        heals(&mut client, &format!("PAWL.SET still{key} 1 {key}"), "OK");
    }
    cluster
}

fn assert_holds(cluster: &Cluster, reader: usize, version: usize) {
    let mut client = connect(cluster, reader);
    for key in 0..KEYS {
        heals(&mut client, &format!("GET k{key}"), &version.to_string());
        heals(&mut client, &format!("GET still{key}"), &key.to_string());
    }
}

fn add_and_start(cluster: &Cluster, args: &[&str]) -> usize {
    let node = cluster.add(args).unwrap();
    start(cluster, &[node]);
    node
}

fn manifest(cluster: &Cluster) -> Manifest {
    Manifest::clone(&OperatorFolder::open(&cluster.dir()).unwrap().manifest)
}

fn stages(cluster: &Cluster) -> Vec<MoveStage> {
    cluster.move_stages().unwrap()
}

fn shares<'a>(members: impl Iterator<Item = &'a ReplicaStatus>) -> BTreeMap<usize, usize> {
    let mut shares = BTreeMap::new();
    members.for_each(|member| *shares.entry(member.node).or_default() += 1);
    shares
}

fn whole(cluster: &Cluster) -> Status {
    cluster.wait_for_status("every member to serve", Status::is_whole).unwrap()
}

/// Kills the command as soon as it has issued a manifest. Returns false if it ended by itself.
fn kill_after_one_step(cluster: &Cluster, command: &str) -> bool {
    cluster.begin_step(&Vec::from_iter(command.split(' '))).unwrap().is_some()
}

/// Leaves one shard at this stage of its move, with no command running.
fn move_until(cluster: &Cluster, stage: MoveStage) {
    while stages(cluster) != [stage] {
        let was_killed = kill_after_one_step(cluster, "rebalance --yes --at-once=1");
        assert!(was_killed, "no move was caught at {stage:?}");
    }
}

/// Five nodes that hold every shard, and a sixth that is due to receive most of them.
fn launch_with_a_spare_node() -> Cluster {
    let cluster = launch_with_data(&Plan { shards: 12, ..plan(&[]) });
    add_and_start(&cluster, &[]);
    cluster
}

#[test]
fn a_cluster_grows_and_shrinks_while_it_is_written_to() {
    let cluster = launch_with_data(&Plan { shards: 7, ..plan(&[]) });
    let writer = Writer::start(&cluster, 2);
    let added = [(); 2].map(|()| add_and_start(&cluster, &[]));
    assert_says(&lacks_consent(&cluster, "rebalance"), "10 new replicas");
    assert_says(&succeeds(&cluster, "rebalance --yes --dry-run"), "10 new replicas");
    assert_says(&succeeds(&cluster, "rebalance --yes"), "10 new replicas");
    assert_eq!(shares(whole(&cluster).replicas()), (0..7).map(|node| (node, 5)).collect());
    assert_says(&succeeds(&cluster, "rebalance --yes"), "nothing to move");

    assert_says(&succeeds(&cluster, "retire --node 0 --node 1 --yes"), "Retired for good");
    assert_eq!(shares(whole(&cluster).replicas()), (2..7).map(|node| (node, 7)).collect());
    [0, 1].iter().for_each(|&node| cluster.wait_for_exit(node).unwrap());
    writer.finish(&cluster, added[0]);

    let addresses = Vec::from_iter((2..7).map(|node| cluster.client_address(node).into()));
    assert_eq!(ClientSettings::load(&cluster.dir()).unwrap().addresses, addresses);
}

#[test]
fn the_last_of_the_first_nodes_heals_from_an_empty_disk_with_no_operator() {
    let cluster = launch_with_data(&plan(&[]));
    let manifest_path = cluster.node_dir(0).join("manifest.json");
    let first_manifest = fs::read(&manifest_path).unwrap();
    (0..4).for_each(|_| _ = add_and_start(&cluster, &[]));
    succeeds(&cluster, "retire --node 1 --node 2 --node 3 --node 4 --yes");
    (1..5).for_each(|node| cluster.wait_for_exit(node).unwrap());

    // It is back to a manifest in which it knows nobody alive. No command may run from here on,
    // since each hands the nodes the newest manifest.
    fs::write(manifest_path, first_manifest).unwrap();
    cluster.restart(0, &Disk::Empty).unwrap();
    eventually("recovery", || http_get(&cluster, 0, "/readyz") == "ready\n");
    assert_holds(&cluster, 0, 1);
}

#[test]
fn a_dead_node_is_replaced_by_a_new_identity_and_cannot_come_back() {
    let cluster = launch_with_data(&plan_with_notaries(&[]));
    let (old_disk, dir) = (cluster.snapshot(3).unwrap(), cluster.node_dir(3));
    let old_manifest = fs::read(dir.join("manifest.json")).unwrap();
    cluster.kill(&[3]);
    let writer = Writer::start(&cluster, 0);
    let new = add_and_start(&cluster, &["--rack=b"]);
    assert_says(&succeeds(&cluster, "retire --node 3 --yes"), "2 new replicas and 0 new notaries");
    assert_eq!(shares(whole(&cluster).replicas()), [0, 1, 2, 4, new].map(|it| (it, 2)).into());
    writer.finish(&cluster, new);
    assert_says(&succeeds(&cluster, "retire --node 3 --yes"), "Retired for good");

    fs::write(dir.join("manifest.json"), old_manifest).unwrap();
    cluster.restart(3, &Disk::Old(old_disk)).unwrap();
    eventually("the old node to listen, or to exit", || {
        cluster.client(3).is_ok() || cluster.pid(3).is_none()
    });
    for _ in 0..5 {
        let reply = cluster.client(3).and_then(|mut client| client.call(&[b"GET", b"k0"]));
        assert!(matches!(reply, Err(_) | Ok(Answer::Error(_))), "{reply:?}");
    }
}

#[test]
fn a_retirement_does_not_succeed_until_it_is_confirmed() {
    let cluster = launch_with_a_spare_node();
    succeeds(&cluster, "retire --node 0 --yes");
    cluster.kill(&[1, 2]);
    assert_says(
        &fails(&cluster, "retire --node 0 --yes"),
        "may still be able to bring back node 0",
    );
}

#[test]
fn the_command_can_be_killed_at_each_stage_and_run_again() {
    let cluster = launch_with_a_spare_node();
    let (writer, mut seen) = (Writer::start(&cluster, 1), BTreeSet::new());
    while kill_after_one_step(&cluster, "retire --node 0 --yes --at-once=1") {
        assert!(stages(&cluster).len() <= 1);
        let shards = cluster.status().unwrap().shards;
        let moves = shards.iter().filter_map(|shard| shard.more.get("move"));
        for under_way in moves {
            assert_eq!(
                (&under_way["joining"][0]["node"], &under_way["leaving"][0]["node"]),
                (&5.into(), &0.into())
            );
            seen.insert(under_way["stage"].as_str().unwrap().to_owned());
        }
    }
    assert!(seen.iter().eq(["committed", "handover", "joint", "preparing"]), "{seen:?}");
    assert!(manifest(&cluster).is_retired(0));
    writer.finish(&cluster, 5);
}

#[test]
fn a_move_is_shown_to_the_observer_and_can_be_called_off() {
    let cluster = launch_with_a_spare_node();
    move_until(&cluster, MoveStage::Joint);
    let sides = |manifest: Manifest| {
        Vec::from_iter(manifest.memberships().iter().map(|it| it.side().clone()))
    };
    let before = sides(manifest(&cluster));
    // The command was killed before it told the nodes, from which the observer learns.
    succeeds(&cluster, "resume");
    let observer = cluster.dir().join(OBSERVER);
    let status = std::process::Command::new(PAWL).arg("status").arg("--dir").arg(observer).output();
    let status = String::from_utf8(status.unwrap().stdout).unwrap();
    assert_says(&status, "to node 5: writes go to both sides, and reads to the old");
    assert_says(&status, &format!("They run release {}", env!("CARGO_PKG_VERSION")));

    succeeds(&cluster, "rebalance --abandon --yes");
    let folder = OperatorFolder::open(&cluster.dir()).unwrap();
    let told = survey(&mut link_to(&folder, 5).unwrap());
    assert_eq!(told.manifest_serial, folder.manifest.serial);
    assert_eq!((stages(&cluster), sides(manifest(&cluster))), (vec![], before));
    assert_holds(&cluster, 0, 1);
}

#[test]
fn a_move_past_its_handover_is_finished_and_says_what_it_waits_for() {
    let cluster = launch_with_a_spare_node();
    move_until(&cluster, MoveStage::Handover);
    cluster.kill(&[1, 2]);
    lacks_consent(&cluster, "rebalance --abandon");
    assert_says(&succeeds(&cluster, "rebalance --abandon --dry-run"), "Nothing was changed");
    let said = fails(&cluster, "rebalance --abandon --yes --wait=1");
    assert_says(&said, "Committed to the new members");
    assert_says(&said, "it must take writes again");
    start(&cluster, &[1, 2]);
    succeeds(&cluster, "rebalance --abandon --yes");
    assert!(stages(&cluster).is_empty() && shares(whole(&cluster).replicas()).contains_key(&5));
    assert_holds(&cluster, 5, 1);
}

#[test]
fn no_move_goes_on_to_a_receiver_that_has_died() {
    let cluster = launch_with_a_spare_node();
    let retire = ["retire", "--node=0", "--yes", "--at-once=1", "--wait=5"];
    let mut command = cluster.begin_step(&retire).unwrap().unwrap();
    command.pause();
    let has_left = || manifest(&cluster).memberships().iter().filter(|it| !it.contains(0)).count();
    let before = has_left();
    cluster.kill(&[5]);
    command.unpause();

    let ended = command.finish().unwrap();
    assert!(!ended.status.success());
    assert_says(&ended.stderr, "it would move to node 5, which cannot be reached");
    // The move that was under way may have been past its handover.
    assert!(has_left() <= before + 1 && !manifest(&cluster).is_retired(0));
    start(&cluster, &[5]);
    succeeds(&cluster, "retire --node 0 --yes");
    assert_holds(&cluster, 5, 1);
}

#[test]
fn a_dead_rack_is_retired_although_notaries_must_take_its_replicas() {
    let racks = "abcdabcd".chars().map(String::from).collect();
    let cluster =
        launch_with_data(&Plan { racks, shards: 8, placement: None, ..plan_with_notaries(&[]) });
    cluster.kill(&[2, 6]);
    for rack in ["--rack=b", "--rack=d"] {
        add_and_start(&cluster, &[rack, "--notary"]);
    }
    assert_says(&succeeds(&cluster, "retire --node 2,6 --yes --wait 20"), "Retired for good");
    whole(&cluster);
    assert_holds(&cluster, 0, 1);
}

#[test]
fn a_certificate_for_what_is_no_host_changes_nothing() {
    let cluster = launch();
    cluster.kill(&[4]);
    let manifest = || fs::read(cluster.dir().join("manifest.json")).unwrap();
    let before = manifest();
    for host in ["", "db4:7012", "*.example.net"] {
        let refusal = fails(&cluster, &format!("certificate --node=4 --host={host}"));
        assert_says(&refusal, "must be a host's name or address");
    }
    assert_eq!(manifest(), before);
    succeeds(&cluster, "stop");
}

/// The other nodes have folders of their own, which no command on the operator's machine can edit.
#[test]
fn a_node_is_rebuilt_under_another_name_with_no_edit_or_restart_of_the_others() {
    let cluster = launch_with_data(&plan(&[]));
    let added = add_and_start(&cluster, &[]);
    succeeds(&cluster, "retire --node 4 --yes");
    let files = ["addresses.toml", "manifest.json"].map(|name| cluster.node_dir(0).join(name));
    let installed = files.clone().map(|path| fs::read(path).unwrap());

    for (node, host) in [(added, [127, 0, 0, 2]), (3, [127, 0, 0, 3])] {
        let host = IpAddr::from(host);
        cluster.kill(&[node]);
        succeeds(&cluster, &format!("certificate --node {node} --host {host}"));
        edit_addresses(&cluster, node, |it| it.listen.as_mut().unwrap().peer.set_ip(host));
        cluster.restart(node, &Disk::Empty).unwrap();
        whole(&cluster);
    }
    cluster.kill(&[0]);
    files.iter().zip(installed).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    start(&cluster, &[0]);
    cluster.kill(&[1]);
    [0, 2].iter().for_each(|&node| heals(&mut connect(&cluster, node), "SET key new", "OK"));
}

#[test]
fn a_copy_of_the_observers_folder_finds_a_node_at_its_new_address_at_once() {
    let cluster = launch();
    let (mut status, _copy) = status_from_a_copy_of_the_observers_folder(&cluster);
    rebuild_at_another_address(&cluster, 3);
    whole(&cluster);
    assert_says(
        &String::from_utf8(status.output().unwrap().stdout).unwrap(),
        "5 of 5 nodes are up",
    );
}

#[test]
fn a_move_that_waits_for_a_node_finds_it_at_its_new_address() {
    let cluster = launch_with_a_spare_node();
    let rebalance = cluster.begin_step(&["rebalance", "--yes", "--at-once=1", "--wait=30"]);
    let mut rebalance = rebalance.unwrap().unwrap();
    rebalance.pause();
    cluster.kill(&[5]);
    rebalance.unpause();
    eventually("the move to stall", || rebalance.stderr().contains("Waiting, "));
    rebuild_at_another_address(&cluster, 5);
    rebalance.finish().unwrap().success().unwrap();
}

#[test]
fn a_move_that_waits_for_a_node_outlasts_a_half_edited_list_of_addresses() {
    let cluster = launch_with_a_spare_node();
    let rebalance = cluster.begin_step(&["rebalance", "--yes", "--at-once=1", "--wait=30"]);
    let mut rebalance = rebalance.unwrap().unwrap();
    rebalance.pause();
    cluster.kill(&[5]);
    rebalance.unpause();
    eventually("the move to stall", || rebalance.stderr().contains("Waiting, "));
    let path = cluster.dir().join("addresses.toml");
    let listed = fs::read(&path).unwrap();
    fs::write(&path, "[[nod").unwrap();
    std::thread::sleep(std::time::Duration::from_secs(1));
    fs::write(&path, listed).unwrap();
    cluster.restart(5, &Disk::Empty).unwrap();
    rebalance.finish().unwrap().success().unwrap();
}

fn rebuild_at_another_address(cluster: &Cluster, node: usize) {
    let host = IpAddr::from([127, 0, 0, 2]);
    cluster.kill(&[node]);
    succeeds(cluster, &format!("certificate --node {node} --host {host}"));
    edit_addresses(cluster, node, |it| it.listen.as_mut().unwrap().peer.set_ip(host));
    cluster.restart(node, &Disk::Empty).unwrap();
}

fn status_from_a_copy_of_the_observers_folder(
    cluster: &Cluster,
) -> (std::process::Command, tempfile::TempDir) {
    let copy = tempfile::tempdir().unwrap();
    for file in fs::read_dir(cluster.dir().join(OBSERVER)).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
    }
    let mut status = std::process::Command::new(PAWL);
    status.arg("status").arg("--dir").arg(copy.path());
    (status, copy)
}

#[test]
fn a_copy_of_the_observers_folder_outlasts_the_nodes_that_it_was_made_with() {
    let cluster = launch();
    let (mut status, _copy) = status_from_a_copy_of_the_observers_folder(&cluster);
    (0..5).for_each(|_| _ = add_and_start(&cluster, &[]));
    assert!(status.output().unwrap().status.success());
    succeeds(&cluster, "retire --node 0,1,2,3,4 --yes");
    ALL.iter().for_each(|&node| cluster.wait_for_exit(node).unwrap());
    assert!(status.output().unwrap().status.success());
}

#[test]
fn a_stop_and_a_salvage_work_at_each_stage_of_a_move() {
    let cluster = launch_with_a_spare_node();
    let nodes = Vec::from_iter(cluster.nodes());
    for stage in [MoveStage::Preparing, MoveStage::Joint, MoveStage::Committed, MoveStage::Handover]
    {
        move_until(&cluster, stage);
        stop_and_start(&cluster);
        succeeds(&cluster, "resume");
        whole(&cluster);
        cluster.kill(&nodes);
        start(&cluster, &nodes);
        cluster
            .wait_for_status("a halt", |it| it.shards_in(ShardState::Halted).len() == 12)
            .unwrap();
        succeeds(&cluster, "salvage --yes");
        assert_holds(&cluster, 5, 1);
    }
    succeeds(&cluster, "rebalance --yes");
    assert_eq!(shares(whole(&cluster).replicas()), (0..6).map(|node| (node, 10)).collect());
    assert_holds(&cluster, 5, 1);
}

#[test]
fn a_cluster_without_notaries_is_given_them_and_then_writes_without_a_rack() {
    let cluster = launch_with_data(&Plan { shards: 3, ..plan(&[]) });
    let writer = Writer::start(&cluster, 4);
    for _ in 0..3 {
        add_and_start(&cluster, &["--notary"]);
    }
    assert!(kill_after_one_step(&cluster, "rebalance --notaries=3 --racks=a,a,b,b,c,x,y,z --yes"));
    succeeds(&cluster, "rebalance --yes");
    for shard in manifest(&cluster).memberships() {
        assert_eq!((shard.rule(), shard.notaries().len()), (QuorumRule::ByRack, 3));
    }
    whole(&cluster);
    writer.finish(&cluster, 4);
    cluster.kill(&[0, 1]);
    heals(&mut connect(&cluster, 4), "PAWL.SET rotated 2 new", "OK");
}

#[test]
fn what_is_refused_or_only_shown_changes_nothing() {
    let mut cluster = Cluster::launch(&plan(&[])).unwrap();
    let (mut client, value) = (connect(&cluster, 0), "v".repeat(4000));
    (0..300).for_each(|key| heals(&mut client, &format!("PAWL.SET k{key} 1 {value}"), "OK"));
    assert_says(&fails(&cluster, "retire --node 0 --yes"), "only 4 that can hold one");
    cluster.set_node_args(&["--workers=2", "--max-memory=1"]);
    add_and_start(&cluster, &[]);

    let before = manifest(&cluster);
    assert_says(&fails(&cluster, "retire --node 0 --yes"), "no room on node 5");
    assert_says(&fails(&cluster, "retire --node 6 --yes"), "there is no node 6");
    assert_says(
        &fails(&cluster, "rebalance --notaries=3 --racks=a,b,c,a,b,c --yes"),
        "add nodes first",
    );
    assert_says(&fails(&cluster, "rebalance --racks=a,b --yes"), "each of nodes 0-5");
    assert_says(&lacks_consent(&cluster, "retire --node 5"), "Nothing was changed");
    assert_says(&succeeds(&cluster, "retire --node 5 --dry-run"), "Nothing was changed");
    assert_says(&succeeds(&cluster, "rebalance --abandon --yes"), "No move is under way");
    assert_eq!(manifest(&cluster), before);
}
