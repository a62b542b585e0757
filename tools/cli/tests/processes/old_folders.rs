//! Commands that are given from a backup of the operator's folder.

use std::fs;
use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use pawl_chaos::cluster::{Cluster, Disk, End, Link, Plan, ShardState};
use pawl_core::Action;
use pawl_operator_core::Goal;

use crate::advice::cut_short_among;
use crate::support::*;

const OLD: &str = "is an old copy";

#[test]
fn a_backup_from_the_last_stop_opens_no_halted_shard_until_the_newest_is_given_up() {
    let cluster = launch();
    assert_eq!(ask(&mut connect(&cluster, 0), "SET key retired"), "OK");
    succeeds(&cluster, "stop");
    cluster.nodes().for_each(|node| cluster.wait_for_exit(node).unwrap());
    let backup = fs::read(ledgers(&cluster)).unwrap();
    start(&cluster, &ALL[..4]);
    succeeds(&cluster, "resume");
    heals(&mut connect(&cluster, 0), "SET key current", "OK");

    fs::write(ledgers(&cluster), &backup).unwrap();

    // Node 4's disk still matches the backup's digest. Only one of the four shards has had a write.
    cluster.kill(&ALL[..4]);
    start(&cluster, &ALL);
    eventually("a halt", || cluster.status().unwrap().shards_in(ShardState::Halted).len() == 4);
    assert_says(&fails(&cluster, "status"), OLD);
    for command in ["resume", "salvage --yes", "stop"] {
        assert_says(&fails(&cluster, command), OLD);
    }
    assert_eq!(fs::read(ledgers(&cluster)).unwrap(), backup);

    assert_says(&fails(&cluster, "resume --accept-old-folder"), "pawl salvage");
    succeeds(&cluster, "salvage --yes");
    heals(&mut connect(&cluster, 4), "GET key", "current");
    stop_and_start(&cluster);
    succeeds(&cluster, "resume");
    heals(&mut connect(&cluster, 4), "GET key", "current");
}

#[test]
fn a_stop_is_not_resumed_twice_though_no_disk_shows_a_write() {
    let cluster = launch();
    assert_eq!(ask(&mut connect(&cluster, 0), "SET key retired"), "OK");
    stop_and_start(&cluster);
    let backup = fs::read(ledgers(&cluster)).unwrap();
    succeeds(&cluster, "resume");
    stop_and_start(&cluster);
    let main = fs::read(ledgers(&cluster)).unwrap();
    fs::write(ledgers(&cluster), backup).unwrap();
    assert_says(&fails(&cluster, "resume"), OLD);
    fs::write(ledgers(&cluster), &main).unwrap();
    succeeds(&cluster, "resume");
    heals(&mut connect(&cluster, 0), "SET key current", "OK");

    fs::write(ledgers(&cluster), main).unwrap();
    stop_and_start(&cluster);
    succeeds(&cluster, "resume");
    heals(&mut connect(&cluster, 4), "GET key", "current");
}

#[test]
fn a_backup_that_is_accepted_asks_about_a_salvage_that_may_have_been_finished() {
    let cluster = launch();
    // The key is in shard 0.
    assert_eq!(ask(&mut connect(&cluster, 4), "SET b value"), "OK");
    stop_and_start(&cluster);
    let backup = fs::read(ledgers(&cluster)).unwrap();
    let await_halt = || {
        eventually("a halt", || cluster.status().unwrap().shards_in(ShardState::Halted).len() == 4)
    };
    await_halt();
    cut_short_among(4, &cluster, Goal::Salvage, Action::is_vouch);
    fs::write(ledgers(&cluster), backup).unwrap();
    cluster.kill(&ALL[..4]);
    start(&cluster, &ALL[..4]);
    await_halt();

    assert_says(&fails(&cluster, "salvage --yes"), OLD);
    assert_says(&fails(&cluster, "resume --accept-old-folder --no-clone-safe"), "pawl salvage");
    assert_says(&fails(&cluster, "salvage --yes"), "whether that was finished: shard 0 on node 4");
    for redoes in ["--redo", "--other-history=keep"] {
        assert_says(&fails(&cluster, &format!("salvage --yes --no-redo {redoes}")), redoes);
    }
    succeeds(&cluster, "salvage --yes --no-redo");
    heals(&mut connect(&cluster, 4), "GET b", "value");
}

#[test]
fn a_backup_from_before_the_option_does_not_turn_clone_safety_off() {
    let cluster = launch();
    succeeds(&cluster, "require-format");
    stop_and_start(&cluster);
    let manifest = cluster.dir().join("manifest.json");
    let backup = [ledgers(&cluster), manifest.clone()].map(|it| (fs::read(&it).unwrap(), it));
    succeeds(&cluster, "resume --clone-safe");
    heals(&mut connect(&cluster, 0), "SET key value", "OK");
    let newest = fs::read(&manifest).unwrap();
    cluster.kill(&ALL);
    start(&cluster, &ALL);
    eventually("a halt", || cluster.status().unwrap().shards_in(ShardState::Halted).len() == 4);

    backup.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    assert_says(&fails(&cluster, "salvage --yes"), OLD);
    fs::write(&manifest, newest).unwrap();
    assert_says(&fails(&cluster, "resume --accept-old-folder"), "pawl salvage");
    succeeds(&cluster, "salvage --yes");
    assert!(cluster.status().unwrap().shards.iter().all(|it| it.more["clone_safe"] == true));
}

#[test]
fn nor_does_one_from_before_it_was_turned_off_turn_it_on() {
    let cluster = launch();
    stop_and_start(&cluster);
    succeeds(&cluster, "resume --clone-safe");
    let backup = fs::read(ledgers(&cluster)).unwrap();
    stop_and_start(&cluster);
    succeeds(&cluster, "resume --no-clone-safe");
    heals(&mut connect(&cluster, 0), "SET key value", "OK");
    cluster.kill(&ALL);
    start(&cluster, &ALL);
    eventually("a halt", || cluster.status().unwrap().shards_in(ShardState::Halted).len() == 4);

    fs::write(ledgers(&cluster), backup).unwrap();
    assert_says(&fails(&cluster, "resume --accept-old-folder --no-clone-safe"), "pawl salvage");
    succeeds(&cluster, "salvage --yes");
    let status = succeeds(&cluster, "status --json");
    assert!(!status.replace(' ', "").contains("\"clone_safe\":true"), "{status}");
}

#[test]
fn a_backup_that_is_accepted_finds_the_nodes_that_were_rebuilt_under_other_names() {
    let cluster = launch();
    let files = ["addresses.toml", "clients/cluster.json"].map(|name| cluster.dir().join(name));
    let read = || files.each_ref().map(|file| fs::read(file).unwrap());
    let backup = read();
    for (node, host) in [(2, [127, 0, 0, 2]), (3, [127, 0, 0, 3])] {
        let host = IpAddr::from(host);
        cluster.kill(&[node]);
        succeeds(&cluster, &format!("certificate --node {node} --host {host}"));
        edit_addresses(&cluster, node, |it| it.listen.as_mut().unwrap().peer.set_ip(host));
        cluster.restart(node, &Disk::Empty).unwrap();
        cluster.wait_until_whole().unwrap();
    }
    let newest = read();

    files.iter().zip(backup).for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
    succeeds(&cluster, "resume --accept-old-folder --wait 5");
    assert_eq!(read(), newest);
}

#[test]
fn a_backup_that_is_accepted_does_not_go_on_with_a_retirement_that_was_called_off() {
    let cluster = Cluster::launch(&Plan { nodes: 6, ..plan(&[]) }).unwrap();
    let backup = r#"{"format": 1, "leaving": [5], "notaries": null}"#;
    fs::write(cluster.dir().join("operator/moves.json"), backup).unwrap();
    assert_says(&succeeds(&cluster, "rebalance --dry-run"), "shut out for good: node 5");

    succeeds(&cluster, "resume --accept-old-folder");
    let preview = succeeds(&cluster, "rebalance --dry-run");
    assert!(!preview.contains("shut out"), "{preview}");
}

#[test]
fn a_backup_that_is_accepted_lists_and_can_install_a_node_that_was_added_since() {
    let cluster = launch();
    let files = ["addresses.toml", "clients/cluster.json"].map(|name| cluster.dir().join(name));
    let read = || files.each_ref().map(|file| fs::read_to_string(file).unwrap());
    let backup = read();
    let node = cluster.add(&[]).unwrap();
    let (newest, dir) = (read(), cluster.node_dir(node));
    let keys = fs::read(dir.join("enclave.json")).unwrap();

    files.iter().zip(backup).for_each(|(file, text)| fs::write(file, text).unwrap());
    fs::remove_file(cluster.dir().join("operator/added-nodes.json")).unwrap();
    fs::remove_dir_all(&dir).unwrap();
    succeeds(&cluster, "resume --accept-old-folder --wait 5");
    let listed = read();

    fs::create_dir(&dir).and_then(|()| fs::write(dir.join("enclave.json"), keys)).unwrap();
    succeeds(&cluster, &format!("certificate --node {node} --host 127.0.0.1"));
    assert!(dir.join("access.json").exists());
    start(&cluster, &[node]);
    succeeds(&cluster, "rebalance --yes");
    cluster.wait_until_whole().unwrap();
    assert_eq!(listed, newest);
}

/// Release 0.2 too leaves a `clients` folder that lacks the key.
#[test]
fn accepting_a_backup_or_ending_an_upgrade_withdraws_the_clients_trust_in_retired_nodes() {
    let cluster =
        Cluster::launch(&Plan { nodes: 6, insecure_clients: false, ..plan(&[]) }).unwrap();
    let files = ["clients/cluster.json", "clients/ca.pem"].map(|name| cluster.dir().join(name));
    let read = || files.each_ref().map(|file| fs::read_to_string(file).unwrap());
    let backup = read();
    cluster.kill(&[5]);
    succeeds(&cluster, "retire --node 5 --yes");
    let [newest, _] = read();

    for command in ["resume --accept-old-folder", "require-format"] {
        files.iter().zip(&backup).for_each(|(file, text)| fs::write(file, text).unwrap());
        assert_says(&succeeds(&cluster, command), "Give every client the new");
        let [listed, authority] = read();
        assert!(listed == newest && authority != backup[1], "{listed}");
    }

    fs::remove_dir_all(cluster.dir().join("clients")).unwrap();
    succeeds(&cluster, "resume --accept-old-folder");
    assert_eq!(read()[0], newest);
}

#[test]
fn an_old_folder_signs_nothing_out_of_sight_and_catches_up_from_far_away() {
    let cluster = Cluster::launch(&Plan { proxied: vec![End::Operator], ..plan(&[]) }).unwrap();
    let files = ["access.json", "manifest.json"].map(|file| cluster.dir().join(file));
    let read = || files.each_ref().map(|file| fs::read(file).unwrap());
    let [old_list, _] = read();
    succeeds(&cluster, "user remove reader");
    fs::write(&files[0], old_list).unwrap();
    let before = read();

    cluster.network().set_incoming(End::Operator, Link::Cut);
    for command in ["user remove writer", "observer", "add"] {
        assert_says(&fails(&cluster, command), "too few members");
    }
    assert_eq!(read(), before);

    cluster.network().set_incoming(End::Operator, Link::Slow(Duration::from_millis(400)));
    succeeds(&cluster, "user remove writer");
    assert_eq!(pawl_plan::OperatorFolder::open(&cluster.dir()).unwrap().access.users, []);
}

#[test]
fn a_distant_operator_sees_every_node() {
    let cluster = Cluster::launch(&Plan { proxied: vec![End::Operator], ..plan(&[]) }).unwrap();
    cluster.wait_until_whole().unwrap();
    cluster.network().set_incoming(End::Operator, Link::Slow(Duration::from_millis(400)));
    let status = succeeds(&cluster, "status");
    assert!(!status.contains("Unreachable"), "{status}");
}

fn ledgers(cluster: &Cluster) -> PathBuf {
    cluster.dir().join("operator/ledgers.json")
}
