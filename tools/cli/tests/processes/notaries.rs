//! Shards with notaries and quorums by rack.

use std::fs;
use std::net::Ipv4Addr;

use pawl_chaos::cluster::{Cluster, Disk, Finished, ReplicaState, ShardState};

use crate::support::*;

#[test]
fn nodes_that_are_notaries_only_witness_with_no_state_folder() {
    let cluster = plan_with_hosts(&["a", "a", "a", "b", "c", "d notary", "e notary", "f notary"]);
    cluster.nodes().for_each(|node| cluster.start(node).unwrap());
    succeeds(&cluster, "init");
    assert_eq!(ask(&mut connect(&cluster, 5), "SET key value"), "OK");
    succeeds(&cluster, "user rotate writer");
    stop_and_start(&cluster);
    succeeds(&cluster, "resume");
    cluster.wait_until_whole().unwrap();

    restart_replicas(&cluster, &[const { Disk::Honest }; 5]);
    heals(&mut connect(&cluster, 6), "GET key", "value");
    assert!(cluster.state_dir(0).exists());
    assert!(!NOTARIES.iter().any(|&node| cluster.state_dir(node).exists()));
}

#[test]
fn all_five_replicas_restart_with_three_old_disks_and_heal_alone() {
    let cluster = launch_with_notaries();
    let client = &mut connect(&cluster, 5);
    assert_eq!(ask(client, "PAWL.SET key 1 retired"), "OK");
    let [a, b, c, ..] = snapshots(&cluster);
    assert_eq!(ask(client, "PAWL.SET key 2 current"), "OK");

    cluster.kill(&ALL);
    assert_says(&fails(&cluster, "status"), "its notaries remember it");
    assert_says(&fails(&cluster, "lost"), "could not judge shards 0-1");
    restart_replicas(&cluster, &[a, b, c, Disk::Honest, Disk::Honest]);
    heals(client, "GET key", "current");
    heals(client, "PAWL.SET key 3 next", "OK");
    cluster.wait_until_whole().unwrap();
    let said = cluster.operate(&["lost"]).and_then(Finished::success).unwrap();
    assert_eq!((&*said.stdout, &*said.stderr), ("", ""));
}

#[test]
fn with_two_notaries_down_reads_work_and_writes_are_refused() {
    let cluster = launch_with_notaries();
    let client = &mut connect(&cluster, 0);
    assert_eq!(ask(client, "SET key old"), "OK");
    succeeds(&cluster, "status --can-stop=5");
    cluster.kill(&[5]);
    assert_eq!(ask(client, "SET key kept"), "OK");
    assert_says(&fails(&cluster, "status --can-stop=6"), "shards 0-1");
    succeeds(&cluster, "status --can-stop=0");
    ALL.iter().for_each(|&node| assert_eq!(ask(&mut connect(&cluster, node), "GET key"), "kept"));

    cluster.kill(&[6]);
    let said = fails(&cluster, "status");
    assert_says(&said, "5 of 5 replicas and 1 of 3 notaries serve, and writes need 2 notaries.");
    let status = cluster.status().unwrap();
    let states = Vec::from_iter(status.shards[0].notaries.iter().map(|it| (it.node, it.state)));
    let (away, serving) = (ReplicaState::Unreachable, ReplicaState::Serving);
    assert_eq!(states, [(5, away), (6, away), (7, serving)]);
    assert_says(&fails(&cluster, "stop"), "Start nodes 5-6");
    assert_eq!(ask(client, "SET key refused"), "TRYAGAIN");
    assert_eq!(ask(client, "GET key"), "kept");

    start(&cluster, &[5]);
    heals(client, "SET other value", "OK");
    assert_eq!(ask(client, "GET key"), "kept");
}

#[test]
fn a_rack_may_be_off_but_then_no_other_replica_can_stop() {
    let cluster = launch_with_notaries();
    cluster.kill(&RACK[..2]);
    succeeds(&cluster, "status --can-stop=2");
    cluster.kill(&RACK[2..]);
    assert_eq!(ask(&mut connect(&cluster, 3), "SET key value"), "OK");
    fails(&cluster, "status --can-stop=3");

    cluster.kill(&[3]);
    assert_says(&fails(&cluster, "status"), "writes need all the replicas outside one rack.");
    heals(&mut connect(&cluster, 4), "GET key", "value");
}

#[test]
fn notaries_at_their_quota_refuse_writes_until_something_is_deleted() {
    let mut cluster = launch_with_notaries();
    cluster.set_node_args(&["--workers=2", "--max-memory=1"]);
    for node in NOTARIES {
        cluster.restart(node, &Disk::Honest).unwrap();
        cluster.wait_until_whole().unwrap();
    }
    cluster.set_node_args(&["--workers=2"]);

    cluster.kill(&RACK);
    let (client, value) = (&mut connect(&cluster, 3), "x".repeat(4096));
    let written = write_until_out_of_memory(client, &value);
    await_alarm(&cluster, "memory-quota", NOTARIES[0]);
    assert_eq!(ask(client, &format!("GET k{written}")), "nil");
    assert_eq!(ask(client, "GET k0"), value);

    start(&cluster, &RACK);
    cluster.wait_until_whole().unwrap();
    assert_eq!(ask(client, &format!("SET k{written} {value}")), "OOM");
    (0..written).for_each(|key| assert_eq!(ask(client, &format!("DEL k{key}")), "1"));
    heals(client, &format!("SET k{written} {value}"), "OK");
}

#[test]
fn five_replicas_and_two_notaries_halt_and_the_third_supplies_what_the_disks_lack() {
    let cluster = launch_with_notaries();
    let client = &mut connect(&cluster, 7);
    // With one notary away, the other two must take each write.
    cluster.kill(&[5]);
    assert_eq!(ask(client, "SET kept value"), "OK");
    assert_eq!(ask(client, "SET key old"), "OK");
    let old = snapshots(&cluster);
    assert_eq!(ask(client, "SET key new"), "OK");

    cluster.kill(&[6]);
    restart_replicas(&cluster, &old);
    start(&cluster, &[5, 6]);
    eventually("a halt", || cluster.status().unwrap().shards_in(ShardState::Halted).len() == 2);
    assert_says(&fails(&cluster, "status"), "0 of 5 replicas and 1 of 3 notaries remember it");
    assert_eq!(ask(client, "GET kept"), "CLUSTERDOWN");

    let shown = succeeds(&cluster, "salvage --dry-run");
    assert_says(&shown, "at least 2 replicas in different racks have true disks");
    assert_says(&shown, "A notary still remembers shards 0-1");
    succeeds(&cluster, "salvage --yes");
    heals(client, "GET kept", "value");
    heals(client, "GET key", "new");
}

/// Plans the cluster again from a hosts file, given each line but for its host.
fn plan_with_hosts(lines: &[&str]) -> Cluster {
    let cluster = Cluster::plan(&plan_with_notaries(&[])).unwrap();
    let (hosts, port) = (cluster.dir().with_file_name("hosts"), cluster.client_address(0).port());
    let lines = lines.iter().map(|line| format!("127.0.0.1 {line}\n"));
    fs::write(&hosts, String::from_iter(lines)).unwrap();
    fs::remove_dir_all(cluster.dir()).unwrap();
    let options = format!("--shards=2 --base-port={port} --insecure-clients");
    succeeds(&cluster, &format!("plan --hosts={} {options}", hosts.display()));
    for node in cluster.nodes() {
        edit_addresses(&cluster, node, |addresses| {
            let listen = addresses.listen.as_mut().unwrap();
            for socket in [&mut listen.client, &mut listen.peer, &mut listen.http] {
                socket.set_ip(Ipv4Addr::LOCALHOST.into());
            }
        });
    }
    cluster
}
