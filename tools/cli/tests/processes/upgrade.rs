//! What an upgrade rests on, and a cluster from before there were notaries.

use std::fs;
use std::path::Path;

use pawl_chaos::cluster::{Cluster, Plan};
use redis::Value;

use crate::logins::log_in;
use crate::support::*;

const STOPPED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/processes/stopped-by-1f44aee");

/// The runbook tells the old nodes from the new by this.
#[test]
fn a_build_with_unreleased_changes_does_not_call_itself_an_earlier_release() {
    let changelog = include_str!("../../../../CHANGELOG.md");
    let status = succeeds(&launch(), "status");
    assert_says(&status, "They run release ");
    for earlier in changelog.lines().filter_map(|line| line.strip_prefix("## ")).skip(1) {
        assert!(!status.contains(&format!("They run release {earlier}.")), "{status}");
    }
}

#[test]
fn an_old_stop_is_resumed_with_its_data_and_counted_quorums() {
    // Of this plan, only the addresses remain.
    let cluster = Cluster::plan(&Plan { shards: 2, insecure_clients: false, ..plan(&[]) }).unwrap();
    copy_over(Path::new(STOPPED), &cluster.dir());
    start(&cluster, &ALL);
    assert_says(&succeeds(&cluster, "resume --accept-old-folder"), "Resumed");
    cluster.wait_until_whole().unwrap();
    assert!(cluster.status().unwrap().shards.iter().all(|shard| shard.notaries.is_empty()));

    let client = &mut log_in(&cluster, 4, "writer");
    assert_eq!(ask(client, "GET plain"), "kept");
    assert_eq!(ask(client, "GET deleted"), "nil");
    let versioned: (u64, String) = redis::cmd("PAWL.GET").arg("versioned").query(client).unwrap();
    assert_eq!(versioned, (7, "seventh".to_owned()));
    let retired: (u64, Value) = redis::cmd("PAWL.GET").arg("retired").query(client).unwrap();
    assert_eq!(retired, (4, Value::Nil));
    assert_eq!(ask(client, "PAWL.SET retired 3 again"), "STALE");

    cluster.kill(&[0]);
    assert_eq!(ask(client, "PAWL.SET versioned 8 eighth"), "OK");
    cluster.kill(&[1]);
    assert_says(&fails(&cluster, "status"), "3 of 5 replicas serve, and writes need 4 replicas");
}

fn copy_over(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let target = to.join(entry.file_name());
        if entry.path().is_dir() {
            copy_over(&entry.path(), &target);
        } else {
            fs::write(target, fs::read(entry.path()).unwrap()).unwrap();
        }
    }
}
