use std::fs;

use pawl_trust::{Error, PlanArgs, plan};
use tempfile::TempDir;

use crate::{Cluster, use_hosts};

fn use_placement(args: &mut PlanArgs, json: &str) {
    let path = args.dir.join("placement");
    fs::write(&path, json).unwrap();
    (args.shards, args.placement) = (None, Some(path));
}

#[test]
fn ports_and_interfaces_follow_the_node_number() {
    let local = Cluster::new().node(2);
    assert_eq!(local.listen.peer.to_string(), "127.0.0.1:7007");
    assert_eq!(local.addresses[4].http.to_string(), "127.0.0.1:7014");

    let hosts = "# two machines\none r1\none r1\n\ntwo\ntwo\ntwo # the last\n";
    let spread = Cluster::planned_with(|args| use_hosts(args, hosts)).node(1);
    assert_eq!(spread.listen.client.to_string(), "0.0.0.0:7003");
    assert_eq!(spread.addresses[3].client.to_string(), "two:7009");
    assert_eq!(spread.manifest.nodes[3].rack, "two");
}

#[test]
fn an_explicit_placement_is_kept_as_given() {
    let cluster = Cluster::planned_with(|args| {
        args.nodes = Some(6);
        use_placement(args, "[[5,4,3,2,1],[0,1,2,3,4]]");
    });
    let manifest = cluster.node(0).manifest;
    assert_eq!(manifest.replicas(0), [5, 4, 3, 2, 1]);
    assert!(manifest.shard_ids().filter(|&shard| manifest.replicas(shard).contains(&0)).eq([1]));
}

#[test]
fn a_plan_is_never_overwritten() {
    let cluster = Cluster::new();
    let keys = cluster.read("operator/keys.json");
    let again = plan(&PlanArgs::loopback(cluster.dir(), 5, 8, 7000));
    assert!(matches!(again, Err(Error::AlreadyPlanned { .. })));
    assert_eq!(cluster.read("operator/keys.json"), keys);
}

#[test]
fn unsound_arguments_are_refused_and_can_be_corrected() {
    let dir = TempDir::new().unwrap();
    let sound = PlanArgs::loopback(dir.path(), 5, 8, 65521);
    let refused = |phrase: &str, spoil: fn(&mut PlanArgs)| {
        let mut args = sound.clone();
        spoil(&mut args);
        let message = plan(&args).unwrap_err().to_string();
        assert!(message.contains(phrase), "{message}");
    };
    refused("need not overlap", |args| args.write_quorum = Some(2));
    refused("add nodes", |args| args.nodes = Some(4));
    refused("--shards", |args| args.shards = Some(0));
    refused("--shards", |args| args.shards = Some(16385));
    refused("--base-port", |args| args.base_port += 1);
    refused("line 2", |args| use_hosts(args, "a\nb:7000\n"));
    refused("node 3 is named twice", |args| use_placement(args, "[[0,1,2,3,3]]"));
    refused("--replicas is 5", |args| use_placement(args, "[[0,1,2,3]]"));
    refused("names node 5", |args| use_placement(args, "[[1,2,3,4,5]]"));
    plan(&sound).unwrap();
}
