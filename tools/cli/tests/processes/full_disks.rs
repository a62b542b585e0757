//! The operator's commands finish without a replica whose disk takes no writes, or fence nobody.

use pawl_chaos::cluster::{Cluster, Disk, Plan};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use crate::advice::await_advice;
use crate::support::*;

const RESET: &str = "reset key right --version=7 --yes";

#[test]
fn a_stop_and_a_resume_finish_without_a_full_disk() {
    let cluster = launch();
    fill_disks_until_noticed(&cluster, &[4]);
    succeeds(&cluster, "stop");
    cluster.nodes().for_each(|node| cluster.wait_for_exit(node).unwrap());

    start_with_full_disk(&cluster, 4);
    start(&cluster, &[0, 1, 2, 3]);
    succeeds(&cluster, "resume");
    heals(&mut connect(&cluster, 0), "GET key", "value");
    free_disk(&cluster, 4);
    cluster.wait_until_whole().unwrap();
}

#[test]
fn a_node_with_a_full_disk_takes_clients_but_holds_up_a_rolling_restart() {
    let cluster = launch();
    let probe = || http_get(&cluster, 4, "/readyz/disk");
    eventually("a whole disk", || probe() == "ready\n");
    fill_disks_until_noticed(&cluster, &[4]);
    assert_eq!(http_get(&cluster, 4, "/readyz"), "ready\n");
    assert_says(&probe(), "its disk is failing");
    free_disk(&cluster, 4);
    eventually("the disk to catch up", || probe() == "ready\n");
}

#[test]
fn a_node_whose_replicas_cannot_flush_still_takes_part_as_a_notary() {
    let plan = Plan { nodes: 8, shards: 32, notaries: true, ..plan(&[]) };
    let cluster = Cluster::launch(&plan).unwrap();
    fill_disk(&cluster, 4);
    let client = &mut connect(&cluster, 0);
    (0..200).for_each(|key| heals(client, &format!("SET k{key} value"), "OK"));
    await_alarm(&cluster, "disk-failing", 4);
    assert_says(&succeeds(&cluster, "stop"), "full or failing disk: node 4");
}

#[test]
fn a_reset_finishes_without_a_disk_that_fails_only_once_it_is_fenced() {
    let cluster = launch();
    fill_disk(&cluster, 4);
    succeeds(&cluster, RESET);
    heals(&mut connect(&cluster, 0), "GET key", "right");

    // Its replica is now recovering, so only the alarm tells of the disk.
    succeeds(&cluster, "reset key again --version=6 --yes");
    heals(&mut connect(&cluster, 0), "GET key", "again");
    free_disk(&cluster, 4);
    cluster.wait_until_whole().unwrap();
}

#[test]
fn a_stop_or_a_reset_fences_nobody_if_too_few_disks_take_writes() {
    let cluster = launch();
    fill_disks_until_noticed(&cluster, &[3, 4]);
    for command in ["stop", RESET] {
        let refusal = fails(&cluster, command);
        assert_says(&refusal, "nodes 3-4");
        assert_says(&refusal, "Nothing was changed");
        assert!(cluster.status().unwrap().is_whole());
    }
}

#[test]
fn a_salvage_keeps_a_value_that_only_a_full_disk_has() {
    let cluster = launch();
    heals(&mut connect(&cluster, 0), "SET key value", "OK");
    stop_and_start(&cluster);
    succeeds(&cluster, "resume");
    cluster.wait_until_whole().unwrap();

    // The others have a write that the full disk lacks, so it has something to flush.
    let with_key = cluster.snapshot(4).unwrap();
    cluster.kill(&[4]);
    restart_empty_and_write_another(&cluster);
    cluster.restore(4, &Disk::Old(with_key)).unwrap();
    start_with_full_disk(&cluster, 4);
    assert_says(&fails(&cluster, "salvage --yes"), "use --redo");
    assert_says(&fails(&cluster, "salvage --yes --redo"), "lacked the disk of nodes 0-3");
    succeeds(&cluster, "salvage --yes --redo --despite-missing-disks");
    import_history(&cluster, 2);
    heals(&mut connect(&cluster, 0), "GET key", "value");
    heals(&mut connect(&cluster, 0), "GET {key}:other", "value");
}

/// Leaves nodes 0 to 3 halted, with only `{key}:other` on their disks.
fn restart_empty_and_write_another(cluster: &Cluster) {
    let restart = |disk| {
        cluster.kill(&[0, 1, 2, 3]);
        (0..4).for_each(|node| cluster.restart(node, disk).unwrap());
    };
    restart(&Disk::Empty);
    succeeds(cluster, "salvage --yes --accept-empty --accept-loss");
    heals(&mut connect(cluster, 0), "SET {key}:other value", "OK");
    cluster.kill(&[0, 1, 2, 3]);
    start(cluster, &[0, 1, 2, 3]);
}

/// A process votes whatever its disk does, so it admits another while it cannot recover itself.
#[test]
fn an_admission_does_not_wait_for_a_recovery_that_cannot_end() {
    let cluster = Cluster::launch(&Plan { clone_safe: true, ..plan(&[]) }).unwrap();
    fill_disks_until_noticed(&cluster, &[4]);
    // The reset goes on without node 4, which then cannot flush what it recovers.
    succeeds(&cluster, RESET);
    cluster.restart(3, &Disk::Honest).unwrap();
    heals(&mut connect(&cluster, 0), "PAWL.SET key 8 next", "OK");
}

#[test]
fn nor_does_a_readmission() {
    let cluster = Cluster::launch(&Plan { clone_safe: true, ..plan(&[]) }).unwrap();
    fill_disks_until_noticed(&cluster, &[4]);
    // The reset goes on without node 4, which then cannot flush what it recovers.
    succeeds(&cluster, RESET);
    cluster.kill(&[2, 3]);
    start(&cluster, &[2, 3]);
    await_advice(&cluster, "too few voters stayed up to admit nodes 2-3");
    assert_says(&succeeds(&cluster, "readmit --yes"), "Readmitted: nodes 2-3");
    heals(&mut connect(&cluster, 0), "PAWL.SET key 8 next", "OK");
}

#[test]
fn status_names_the_disks_that_keep_a_shard_from_healing() {
    let cluster = launch();
    fill_disks_until_noticed(&cluster, &[4]);
    // The reset goes on without node 4, whose recovery then cannot end.
    succeeds(&cluster, RESET);
    cluster.kill(&[3]);
    await_advice(&cluster, "Free or mend the disks of node 4");
}

#[test]
fn a_command_whose_output_cannot_be_written_does_its_work_and_says_so() {
    let cluster = launch();
    let run = |command: &str| {
        let mut pawl = std::process::Command::new(PAWL);
        pawl.args(command.split(' ')).arg("--dir").arg(cluster.dir());
        let output = pawl.stdout(full_disk()).output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    // It prints between signing the list and handing it to the nodes.
    assert_says(&run("user remove reader"), "All else was done");
    let folder = pawl_plan::OperatorFolder::open(&cluster.dir()).unwrap();
    let observer = pawl_plan::open_observer(&cluster.dir().join(pawl_plan::OBSERVER)).unwrap();
    let status = survey(&mut link_to(&observer.unwrap(), 0).unwrap());
    assert_eq!(status.access_serial, folder.access.serial);

    assert_says(&run("reset key right --version=7"), "Nothing was changed");
    assert_says(&run(RESET), "All else was done");
    heals(&mut connect(&cluster, 0), "GET key", "right");
}

fn fill_disks_until_noticed(cluster: &Cluster, nodes: &[usize]) {
    let client = &mut connect(cluster, 0);
    for &node in nodes {
        fill_disk(cluster, node);
        ask(client, "SET key value");
        await_alarm(cluster, "disk-failing", node);
    }
}

fn start_with_full_disk(cluster: &Cluster, node: usize) {
    start(cluster, &[node]);
    connect(cluster, node);
    fill_disk(cluster, node);
}

fn fill_disk(cluster: &Cluster, node: usize) {
    limit_files(cluster, node, Some(0));
}

fn free_disk(cluster: &Cluster, node: usize) {
    limit_files(cluster, node, getrlimit(Resource::Fsize).current);
}

fn limit_files(cluster: &Cluster, node: usize, current: Option<u64>) {
    let pid = Pid::from_raw(cluster.pid(node).unwrap() as i32);
    prlimit(pid, Resource::Fsize, Rlimit { current, ..getrlimit(Resource::Fsize) }).unwrap();
}
