//! No acknowledged write is lost, whatever happens to the disks.

use std::ffi::OsString;
use std::fs;

use pawl_chaos::cluster::{Cluster, Disk, Plan, ShardState};
use redis::Connection;

use crate::support::*;

const KEYS: usize = 60;

#[test]
fn three_are_killed_and_rolled_back_and_then_outlive_the_other_two() {
    let (cluster, rack, survivors) = (launch(), [0, 1, 2], [3, 4]);
    let client = &mut connect(&cluster, 0);
    for key in 0..KEYS {
        assert_eq!(ask(client, &format!("SET k{key} old")), "OK");
    }
    assert_eq!(ask(client, "PAWL.SET version 1 retired"), "OK");
    assert_eq!(ask(client, "SET deleted old"), "OK");
    let old = rack.map(|node| Disk::Old(cluster.snapshot(node).unwrap()));

    for key in 0..2 * KEYS {
        assert_eq!(ask(client, &format!("SET k{key} new")), "OK");
    }
    assert_eq!(ask(client, "PAWL.SET version 2 current"), "OK");
    assert_eq!(ask(client, "DEL deleted"), "1");
    // A write that is caught before its settling has spread can be read only with a write quorum.
    survivors.iter().for_each(|&node| assert_has_it_all(&mut connect(&cluster, node)));

    cluster.kill(&rack);
    for node in survivors {
        let client = &mut connect(&cluster, node);
        assert_has_it_all(client);
        assert_eq!(ask(client, "SET k0 refused"), "TRYAGAIN");
    }
    assert_eq!(cluster.status().unwrap().shards_in(ShardState::ReadOnly).len(), 4);

    rack.iter().zip(&old).for_each(|(&node, disk)| cluster.restart(node, disk).unwrap());
    heals(&mut connect(&cluster, 0), "SET healed yes", "OK");
    cluster.wait_until_whole().unwrap();
    ALL.iter().for_each(|&node| assert_has_it_all(&mut connect(&cluster, node)));

    cluster.kill(&survivors);
    rack.iter().for_each(|&node| assert_has_it_all(&mut connect(&cluster, node)));
}

#[test]
fn five_matching_old_disks_give_no_answer() {
    let cluster = launch();
    assert_eq!(ask(&mut connect(&cluster, 0), "SET key old"), "OK");
    let old = ALL.map(|node| Disk::Old(cluster.snapshot(node).unwrap()));
    assert_eq!(ask(&mut connect(&cluster, 0), "SET key new"), "OK");
    cluster.kill(&ALL);
    ALL.iter().for_each(|&node| cluster.restart(node, &old[node]).unwrap());

    eventually("a halt", || cluster.status().unwrap().shards_in(ShardState::Halted).len() == 4);
    assert_says(&fails(&cluster, "status"), "pawl salvage");
    assert_says(&fails(&cluster, "resume"), "no planned stop is on record");
    for node in ALL {
        let reply = ask(&mut connect(&cluster, node), "GET key");
        assert!(matches!(&*reply, "CLUSTERDOWN" | "TRYAGAIN"), "{reply}");
    }
}

/// The kernel refuses writes past a process's limit on file size, as it does on a full disk.
#[cfg(target_os = "linux")]
#[test]
fn a_full_disk_gives_no_acknowledgement() {
    use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

    let cluster = launch();
    let limit_files = |node, current| {
        let pid = Pid::from_raw(cluster.pid(node).unwrap() as i32);
        prlimit(pid, Resource::Fsize, Rlimit { current, ..getrlimit(Resource::Fsize) }).unwrap();
    };
    let client = &mut connect(&cluster, 0);
    limit_files(4, Some(0));
    assert_eq!(ask(client, "SET kept 1"), "OK");
    await_alarm(&cluster, "disk-failing", 4);

    limit_files(3, Some(0));
    for _ in 0..2 {
        let reply = ask(client, "SET doubtful 1");
        assert!(matches!(&*reply, "UNCERTAIN" | "TRYAGAIN"), "{reply}");
    }
    assert_eq!(ask(client, "GET kept"), "1");
    assert_says(&fails(&cluster, "status"), "disk");

    [3, 4].into_iter().for_each(|node| limit_files(node, getrlimit(Resource::Fsize).current));
    heals(client, "SET kept 2", "OK");
}

#[track_caller]
fn assert_has_it_all(client: &mut Connection) {
    for key in 0..2 * KEYS {
        assert_eq!(ask(client, &format!("GET k{key}")), "new", "k{key}");
    }
    assert_eq!(ask(client, "GET version"), "current");
    assert_eq!(ask(client, "GET deleted"), "nil");
}

#[test]
fn a_recovery_from_an_empty_disk_is_not_compacted_as_garbage() {
    let cluster = Cluster::launch(&Plan { shards: 1, ..plan(&[]) }).unwrap();
    let (mut load, value) = (redis::pipe(), "v".repeat(4096));
    (0..8000).for_each(|key| _ = load.set(key, &value).ignore());
    load.exec(&mut connect(&cluster, 0)).unwrap();

    cluster.restart(4, &Disk::Empty).unwrap();
    cluster.wait_until_whole().unwrap();
    let files = fs::read_dir(cluster.node_dir(4).join("state")).unwrap();
    let names: Vec<_> = files.map(|file| file.unwrap().file_name()).collect();
    let is_first = |name: &OsString| name.to_string_lossy().starts_with("0000000000-");
    assert!(names.iter().any(is_first), "the first segment was rewritten: {names:?}");
}

#[test]
fn the_operator_chooses_between_a_disk_that_matches_a_stop_and_those_that_differ() {
    let cluster = Cluster::launch(&Plan { shards: 1, ..plan(&[]) }).unwrap();
    let await_halt = || {
        eventually("a halt", || cluster.status().unwrap().shards_in(ShardState::Halted) == [0]);
    };
    let wrong = snapshots(&cluster);
    // Otherwise the write could be acknowledged before one of the other four had flushed it.
    cluster.kill(&[4]);
    heals(&mut connect(&cluster, 0), "SET key current", "OK");
    let right = snapshots(&cluster);
    restart_replicas(&cluster, &wrong);
    await_halt();
    succeeds(&cluster, "salvage --yes");
    stop_and_start(&cluster);
    (0..4).for_each(|node| cluster.restart(node, &right[node]).unwrap());
    await_halt();

    let ledgers = || std::fs::read(cluster.dir().join("operator/ledgers.json")).unwrap();
    let before = ledgers();
    let refusal = fails(&cluster, "salvage --yes");
    for phrase in ["shard 0 on node 4", "pawl resume", "--despite-stop"] {
        assert_says(&refusal, phrase);
    }
    assert_eq!(ledgers(), before);
    assert_says(&fails(&cluster, "salvage --yes --despite-stop"), "add --accept-loss");
    assert_says(&fails(&cluster, "salvage --yes --despite-stop --accept-loss"), "use --redo");
    succeeds(&cluster, "salvage --yes --despite-stop --accept-loss --redo");
    import_history(&cluster, 2);
    heals(&mut connect(&cluster, 4), "GET key", "current");
}
