use std::fs;

use clap::Parser;
use pawl_core::QuorumRule::{self, ByRack, Counted};
use pawl_plan::{NewNode, PlanArgs, node_dir, plan};
use tempfile::TempDir;

use crate::{Cluster, use_hosts, use_placement, use_racks};

const SITE_AND_THREE_NOTARIES: &str =
    "a r0\nb r0\nc r1\nd r1\ne r2\nfar0 s0 notary\nfar1 s1 notary\nfar2 s2 notary # small\n";

#[test]
fn ports_and_interfaces_follow_the_node_number() {
    let local = Cluster::new().node(2);
    assert_eq!(local.listen.peer.to_string(), "127.0.0.1:7007");
    assert_eq!(local.addresses[4].http.to_string(), "127.0.0.1:7014");

    let hosts = "# two machines\none\none\n\ntwo\ntwo\ntwo # the last\n";
    let spread = Cluster::planned_with(|args| use_hosts(args, hosts)).node(1);
    assert_eq!(spread.listen.client.to_string(), "[::]:7003");
    assert_eq!(spread.addresses[3].client.to_string(), "two:7009");
    assert_eq!(spread.manifest.nodes[3].rack, "two");
}

#[test]
fn an_explicit_placement_is_kept_as_given() {
    let cluster = Cluster::planned_with(|args| {
        args.nodes = Some(6);
        use_placement(args, "[[5,4,3,2,1],[0,1,2,3,4]]");
    });
    let manifest = cluster.node(0).manifest.clone();
    assert_eq!(manifest.replicas(0), [5, 4, 3, 2, 1]);
    assert!(manifest.shard_ids().filter(|&shard| manifest.replicas(shard).contains(&0)).eq([1]));
}

#[test]
fn a_plan_is_never_overwritten() {
    let cluster = Cluster::new();
    let keys = cluster.read("operator/keys.json");
    let again = plan(&PlanArgs::loopback(cluster.dir(), 5, 8, 7000));
    assert!(again.unwrap_err().to_string().contains("already holds a plan"));
    assert_eq!(cluster.read("operator/keys.json"), keys);
}

#[test]
fn no_part_of_a_plan_is_overwritten() {
    let cluster = Cluster::new();
    for (part, secret) in [
        ("node-3", "enclave.json"),
        ("observer", "observer-key.json"),
        ("clients", "writer.password"),
    ] {
        let (dir, before) = (TempDir::new().unwrap(), cluster.read(&format!("{part}/{secret}")));
        fs::rename(cluster.dir().join(part), dir.path().join(part)).unwrap();
        let again = plan(&PlanArgs::loopback(dir.path(), 5, 8, 7000));
        assert!(again.unwrap_err().to_string().contains("already holds a plan"));
        assert_eq!(fs::read_to_string(dir.path().join(part).join(secret)).unwrap(), before);
    }
}

#[test]
fn an_addition_that_was_cut_short_is_finished_when_it_is_run_again() {
    let cluster = Cluster::new();
    let (manifest, clients) = (cluster.read("manifest.json"), cluster.read("clients/cluster.json"));
    let add = || cluster.operator().add_node(&NewNode::default()).unwrap().manifest.nodes.len();
    assert_eq!(add(), 6);
    let published = cluster.read("clients/cluster.json");
    // Release 0.2 left the earlier manifest in the folder.
    for is_from_0_2 in [false, true] {
        cluster.write("clients/cluster.json", &clients);
        fs::remove_file(cluster.dir().join("node-5/manifest.json")).unwrap();
        if is_from_0_2 {
            cluster.write("node-5/manifest.json", &manifest);
        }
        assert_eq!((add(), cluster.node(5).node), (6, 5));
        assert_eq!(cluster.read("clients/cluster.json"), published);
    }
    assert_eq!(add(), 7);
}

#[test]
fn an_addition_from_an_old_manifest_overwrites_no_keys() {
    let cluster = Cluster::new();
    let manifest = cluster.read("manifest.json");
    cluster.operator().add_node(&NewNode::default()).unwrap();
    let keys = cluster.read("node-5/enclave.json");
    cluster.write("manifest.json", &manifest);
    let again = cluster.operator().add_node(&NewNode::default());
    assert!(again.err().unwrap().to_string().contains("put back the newest manifest"));
    assert_eq!(cluster.read("node-5/enclave.json"), keys);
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
    refused("must look like", |args| {
        use_placement(args, r#"[{"replicas": [0,1,2,3,4], "notary": []}]"#)
    });
    refused("one lost node stops all writes", |args| args.write_quorum = Some(5));
    refused("from 3 to 15 replicas", |args| args.replicas = 0);
    refused("from 3 to 15 replicas", |args| args.replicas = 2);
    refused("0 or 3, not 2", |args| args.notaries = Some(2));
    refused("3 notaries need a node each", |args| args.notaries = Some(3));
    refused("each of the 5 nodes", |args| args.racks = vec!["a".into(); 4]);
    refused("each of the 5 nodes", |args| args.racks = vec![String::new(); 5]);
    refused("line 1", |args| use_hosts(args, "a notary r0\n"));
    refused("can hold one, and there are 4", |args| use_hosts(args, "a\nb\nc\nd\ne notary"));
    plan(&sound).unwrap();
}

#[test]
fn senseless_notaries_are_refused_and_nothing_is_written() {
    let dir = TempDir::new().unwrap();
    let refused = |phrase: &str, placement: Option<&str>, notaries| {
        let mut args = PlanArgs { notaries, ..PlanArgs::loopback(dir.path(), 8, 1, 7000) };
        use_hosts(&mut args, SITE_AND_THREE_NOTARIES);
        if let Some(shard) = placement {
            use_placement(&mut args, &format!("[{shard}]"));
        }
        args.dir.push("plan");
        let message = plan(&args).unwrap_err().to_string();
        assert!(message.contains(phrase), "{message}");
        assert!(!args.dir.exists());
    };
    let with = |notaries| format!(r#"{{"replicas": [0,1,2,3,4], "notaries": {notaries}}}"#);
    refused("node 5 is a notary only, so", None, Some(0));
    refused("node 5 is a notary only, and cannot", Some("[0,1,2,3,5]"), None);
    refused("but --notaries is 3", Some(&with("[]")), Some(3));
    refused("names node 9", Some("[0,1,2,3,9]"), Some(3));
    refused("3 notaries or none", Some(&with("[5,6]")), None);
    refused("node 4 is named twice", Some(&with("[4,5,6]")), None);
    refused("names node 8", Some(&with("[6,7,8]")), None);
}

#[test]
fn quorums_go_by_rack_only_with_notaries_and_three_named_racks() {
    let assert_gets = |notaries: usize, rule: QuorumRule, adjust: fn(&mut PlanArgs)| {
        for shard in Cluster::planned_with(adjust).node(0).manifest.memberships() {
            assert_eq!((shard.notaries().len(), shard.rule()), (notaries, rule));
        }
    };
    let all_but_one = Counted { write: 4 };
    assert_gets(3, ByRack, |args| use_racks(args, "aaabbbcc"));
    assert_gets(3, ByRack, |args| use_hosts(args, SITE_AND_THREE_NOTARIES));
    assert_gets(0, all_but_one, |args| use_racks(args, "aaabbcc"));
    assert_gets(3, all_but_one, |args| use_racks(args, "aaaabbbb"));
    assert_gets(3, all_but_one, |args| args.nodes = Some(8));
    assert_gets(3, all_but_one, |args| use_hosts(args, "a\na\na\nb\nb\nb\nc\nc\nc"));
    assert_gets(0, Counted { write: 2 }, |args| args.replicas = 3);
    assert_gets(0, all_but_one, |args| {
        use_racks(args, "aaabbbcc");
        args.notaries = Some(0);
    });
    assert_gets(3, all_but_one, |args| {
        use_racks(args, "aaabbbcc");
        args.write_quorum = Some(4);
    });
}

#[test]
fn each_entry_of_a_placement_gets_its_own_rule() {
    let cluster = Cluster::planned_with(|args| {
        use_racks(args, "aaabcabc");
        let entries = r#"[{"replicas": [0,1,2,3,4], "notaries": [7,5,6]}, [0,1,2,3,4],
                          {"replicas": [0,1,2,3,6], "notaries": [4,5,7]}]"#;
        use_placement(args, entries);
    });
    let manifest = cluster.node(0).manifest.clone();
    let rules = manifest.memberships().iter().map(|shard| shard.rule());
    assert!(rules.eq([ByRack, Counted { write: 4 }, Counted { write: 4 }]));
    assert_eq!(manifest.membership(0).notaries(), [7, 5, 6]);
    assert!(manifest.membership(1).notaries().is_empty());
    assert!(
        manifest
            .membership(0)
            .is_write_quorum(|node| manifest.nodes[usize::from(node)].rack != "a")
    );
}

#[test]
fn a_plain_placement_gets_notaries_if_they_are_asked_for() {
    let cluster = Cluster::planned_with(|args| {
        (args.nodes, args.notaries) = (Some(12), Some(3));
        use_placement(args, r#"[{"replicas": [0,1,2,3,4], "notaries": [5,6,7]}, [1,2,3,5,6]]"#);
    });
    let manifest = &cluster.node(0).manifest;
    assert_eq!(manifest.membership(0).notaries(), [5, 6, 7]);
    let mut placed = manifest.membership(1).notaries().to_vec();
    placed.sort_unstable();
    assert!(placed[1] - placed[0] >= 4 && placed[2] - placed[1] >= 4, "{placed:?}");
}

#[test]
fn a_notary_only_node_has_no_replicas_and_no_state_folder() {
    let cluster = Cluster::planned_with(|args| use_hosts(args, SITE_AND_THREE_NOTARIES));
    let notary = cluster.node(5);
    assert!(notary.is_notary_only && !cluster.node(4).is_notary_only);
    assert_eq!([5, 6].map(|node| &*notary.manifest.nodes[node].rack), ["s0", "s1"]);
    assert!(notary.manifest.memberships().iter().all(|shard| shard.is_notary(5)));
    notary.remember_access(&notary.access).unwrap();
    assert!(!notary.state_dir.exists() && node_dir(cluster.dir(), 4).join("state").exists());
}

#[test]
fn loopback_has_the_defaults_of_the_command_line() {
    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        args: PlanArgs,
    }
    let parse = |line: &str| Command::parse_from(line.split(' ')).args;
    let loopback = PlanArgs::loopback("d".as_ref(), 9, 4, 7000);
    assert_eq!(
        format!("{:?}", parse("plan --dir d --nodes 9 --shards 4")),
        format!("{loopback:?}")
    );
    assert_eq!(parse("plan --dir d --racks a,b,a").racks, ["a", "b", "a"]);
}

/// The ledgers of the largest plans are longer than any file that a node would read.
#[test]
fn the_operator_reads_any_record_that_it_has_written() {
    let cluster = crate::Cluster::new();
    let record = std::collections::BTreeMap::from([("text".to_owned(), "x".repeat(17 << 20))]);
    #[derive(serde::Deserialize)]
    struct Long {
        text: String,
    }
    cluster.operator().write_record("long.json", &record).unwrap();
    let read: Long = cluster.operator().read_record("long.json").unwrap().unwrap();
    assert_eq!(read.text.len(), 17 << 20);
}
