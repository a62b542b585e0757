//! Hashes, conditions and `PAWL.INFO` on real nodes, through the library and the command line.

use std::fs;
use std::time::{SystemTime, UNIX_EPOCH};

use pawl_chaos::cluster::{Cluster, Disk, Plan};
use pawl_client::{Blocking, Condition, Config, Error};
use pawl_core::MAX_HASH_BYTES;
use serde_json::{Value, json};

use crate::logins::{launch_secure, log_in};
use crate::proxy::Proxy;
use crate::support::*;

fn library(cluster: &Cluster, user: &str) -> Blocking {
    Blocking::connect(Config::from_folder(cluster.dir(), user).unwrap()).unwrap()
}

#[test]
fn the_library_has_conditions_and_hashes() {
    let cluster = launch();
    let client = library(&cluster, "writer");
    client.wait(async {
        assert_eq!(client.set_if("s", Condition::Present, Some(b"a")).await, Ok(false));
        assert_eq!(client.set_if("s", Condition::Absent, Some(b"a")).await, Ok(true));
        assert_eq!(client.swap_if("s", Condition::Always, Some(b"b")).await, Ok(Some(b"a".into())));
        assert_eq!(client.set_fields("s", [("f", "v")]).await, Err(Error::WrongType));
        assert_eq!(client.get_hash("s").await, Err(Error::WrongType));
        assert_eq!(client.set_if("s", Condition::Equals(b"a"), None).await, Ok(false));
        assert_eq!(client.set_if("s", Condition::Equals(b"b"), None).await, Ok(true));

        assert_eq!(client.set_fields("h", [("a", "1"), ("b", "2")]).await, Ok(2));
        assert_eq!(client.add_fields("h", [("b", "3"), ("c", "4")]).await, Ok(1));
        assert_eq!(client.delete_fields("h", ["a", "z"]).await, Ok(1));
        let large = vec![0; MAX_HASH_BYTES - 5];
        assert_eq!(client.set_fields("h", [("d", &large)]).await, Err(Error::HashTooLarge));
        assert_eq!(client.delete_fields("h", [&large, &large]).await, Err(Error::HashTooLarge));
        assert_eq!(client.rotate_hash("h", 1, [("", ""); 0]).await, Err(Error::NoFields));
        assert_eq!(client.get("h").await, Err(Error::WrongType));
        let hash = client.get_hash("h").await.unwrap();
        assert!(hash.iter().eq([(&b"b"[..], &b"2"[..]), (b"c", b"4")]));

        assert_eq!(client.rotate_hash("h", 2, [("a", "1"), ("b", "2")]).await, Ok(()));
        assert_eq!(client.rotate_hash("h", 2, [("b", "2"), ("a", "1")]).await, Ok(()));
        assert_eq!(
            client.rotate_hash("h", 2, [("a", "1")]).await,
            Err(Error::Stale { version: 2 })
        );
        assert_eq!(client.set_fields("h", [("a", "9")]).await, Err(Error::Stale { version: 2 }));
    });
}

#[test]
fn so_has_the_command_line() {
    let cluster = &launch();
    assert_says(&fails(cluster, "set s a --if-present"), "the condition does not hold");
    succeeds(cluster, "set s a --if-absent");
    fails(cluster, "set s b --if-absent");
    succeeds(cluster, "set s b --if-equals a");
    fails(cluster, "del s --if-equals a");
    assert_says(&fails(cluster, "set s --field a 1"), "WRONGTYPE");
    succeeds(cluster, "del s --if-equals b");

    succeeds(cluster, "set h --field z -1 --field b 2");
    succeeds(cluster, "set h --field a 3");
    succeeds(cluster, "del h --field b");
    assert_eq!(succeeds(cluster, "get h"), "{\"z\":\"-1\",\"a\":\"3\"}\n");
    succeeds(cluster, "set h --field c 4 --version 9");
    assert_says(&fails(cluster, "get h --field a"), "no such field");

    let large = "x".repeat(MAX_HASH_BYTES - 5);
    succeeds(cluster, &format!("reset h --field d {large} --version 2 --yes"));
    heals(&mut connect(cluster, 0), "HGET h d", &large);
    heals(&mut connect(cluster, 0), "PAWL.HSET h 3 e 5", "OK");
}

#[test]
fn the_user_and_the_time_of_a_write_are_given_by_every_way_even_once_the_user_has_gone() {
    let cluster = &launch_secure();
    let millis = |time: SystemTime| time.duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    succeeds(cluster, "user add rotator --role=writer");
    succeeds(cluster, "set key --field a 1");
    let before = millis(SystemTime::now());
    succeeds(cluster, "set key --field b 2 --user rotator");
    let after = millis(SystemTime::now());
    // It changes nothing, and so is not the write in force.
    assert_eq!(ask(&mut log_in(cluster, 1, "writer"), "HSETNX key b 3"), "0");
    succeeds(cluster, "user remove rotator");
    stop_and_start(cluster);
    succeeds(cluster, "resume");

    let line: Value = serde_json::from_str(&succeeds(cluster, "get key --json")).unwrap();
    let time = line["time"].as_u64().unwrap();
    assert!((before..=after).contains(&time), "{time} is not from {before} to {after}");
    let fields = json!({"a": "1", "b": "2"});
    assert_eq!(line, json!({"key": "key", "fields": fields, "user": "rotator", "time": time}));

    let (client, proxy) = (library(cluster, "reader"), Proxy::ready(cluster, &["--user=reader"]));
    let info = client.wait(client.info("key")).unwrap();
    assert_eq!((info.user.as_deref(), info.time.map(millis)), (Some("rotator"), Some(time)));
    for connection in [&mut log_in(cluster, 0, "reader"), &mut proxy.connect()] {
        let words: Vec<String> = redis::cmd("PAWL.INFO").arg("key").query(connection).unwrap();
        assert_eq!(words.join(" "), format!("type hash version 0 user rotator time {time}"));
    }
}

#[test]
fn the_largest_hashes_pass_through_an_import_a_recovery_the_disks_and_an_export() {
    let cluster = &Cluster::launch(&Plan { shards: 1, ..plan(&[]) }).unwrap();
    let path = cluster.dir().join("backup");
    let hash = |it: usize| {
        let value = format!("{it:x<width$}", width = MAX_HASH_BYTES - 5);
        json!({"key": format!("{it:0512}"), "version": 7, "fields": {"f": value}})
    };
    let mut saved = Vec::from_iter((0..1_000).map(hash));
    saved.push(json!({"key": "binary", "fields_base64": {"/w==": "AA=="}}));
    fs::write(&path, String::from_iter(saved.iter().map(|line| format!("{line}\n")))).unwrap();
    succeeds(cluster, &format!("import {}", path.display()));

    for node in ALL {
        cluster.restart(node, &Disk::Empty).unwrap();
        cluster.wait_until_whole().unwrap();
    }
    stop_and_start(cluster);
    succeeds(cluster, "resume");
    succeeds(cluster, &format!("export {}", path.display()));
    let without_marks = |line: &str| {
        let mut line: Value = serde_json::from_str(line).unwrap();
        line.as_object_mut().unwrap().retain(|name, _| name != "export" && name != "end");
        line
    };
    let mut exported =
        Vec::from_iter(fs::read_to_string(&path).unwrap().lines().map(without_marks));
    exported.sort_by_key(|line| line["key"].to_string());
    assert!(exported == saved);

    succeeds(cluster, &format!("del {:0512} --version 8", 5));
    let restore = format!("import --restore changed {}", path.display());
    assert_says(&succeeds(cluster, &restore), "Imported 1 registers");
    assert!(succeeds(cluster, &format!("get {:0512} --field f", 5)).starts_with("5xxx"));
}

#[test]
fn at_the_memory_quota_a_hash_may_shrink_but_not_grow() {
    let cluster = Cluster::launch(&plan(&["--max-memory=1"])).unwrap();
    let (client, value) = (&mut connect(&cluster, 0), "x".repeat(4096));
    heals(client, &format!("HSET h a {value} b {value}"), "2");
    write_until_out_of_memory(client, &value);
    ALL.iter().for_each(|&node| await_alarm(&cluster, "memory-quota", node));
    assert_eq!(ask(client, "HSET h c small"), "OOM");
    assert_eq!(ask(client, "SET new value NX"), "OOM");
    assert_eq!(ask(client, &format!("HSET h a {value}")), "0");
    assert_eq!(ask(client, "HDEL h b c"), "1");
    assert_eq!(ask(client, "HLEN h"), "1");
}
