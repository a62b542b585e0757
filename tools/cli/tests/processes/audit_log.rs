//! `--audit-log`, on real nodes that share one file.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use pawl_chaos::cluster::{Cluster, End, Link, PATIENCE, Plan};
use pawl_client::{Blocking, Error};
use redis::Connection;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::library::config;
use crate::logins::{log_in, password, tls_client};
use crate::proxy::Proxy;
use crate::support::*;

fn log_file() -> (TempDir, PathBuf) {
    let dir = TempDir::new().unwrap();
    let path = dir.path().join("audit.jsonl");
    (dir, path)
}

fn plan_with(log: &Path) -> Plan {
    plan(&[&format!("--audit-log={}", log.display())])
}

/// A line that is being written is left out.
fn lines(log: &Path) -> Vec<Value> {
    let text = fs::read_to_string(log).unwrap_or_default();
    let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    whole.map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Those that have all these members.
fn matching(lines: &[Value], members: &Value) -> Vec<Value> {
    let has_all =
        |line: &&Value| members.as_object().unwrap().iter().all(|(name, it)| line[name] == *it);
    lines.iter().filter(has_all).cloned().collect()
}

/// Sends a write again for as long as nothing is written, so that it is acknowledged at most once.
fn write(client: &mut Connection, command: &str) -> String {
    within(PATIENCE, command, || Some(ask(client, command)).filter(|it| it != "TRYAGAIN"))
}

#[test]
fn writes_and_refusals_are_logged_by_every_way_in_with_no_value_and_no_password() {
    let (dir, log) = &log_file();
    let cluster = &Cluster::launch(&Plan { insecure_clients: false, ..plan_with(log) }).unwrap();
    succeeds(cluster, "user add narrow --role=writer --prefix=mine");
    let passwords = ["writer", "reader", "narrow"].map(|user| password(cluster, user));
    let mut expected = Vec::new();

    let stock = &mut log_in(cluster, 0, "writer");
    for (request, command, outcome) in [
        ("SET string s3cret", "set", "ok"),
        ("SET string s3cret NX", "set-if", "unchanged"),
        ("HSET string s3cret s3cret", "set-fields", "wrong-type"),
        ("DELIFEQ string s3cret", "delete-if", "ok"),
        ("SET string s3cret NX", "set-if", "ok"),
        ("HSET hash s3cret s3cret kept 1", "set-fields", "ok"),
        ("HDEL hash s3cret", "delete-fields", "ok"),
        ("PAWL.HSET versioned 7 s3cret s3cret", "set-hash", "ok"),
        ("PAWL.SET versioned 6 s3cret", "set", "stale"),
        ("PAWL.DEL versioned 8", "delete", "ok"),
        ("DEL hash", "delete", "ok"),
    ] {
        let reply = write(stock, request);
        let (key, is_sure) = (request.split(' ').nth(1).unwrap(), reply != "UNCERTAIN");
        let mut line =
            json!({"event": "write", "node": 0, "user": "writer", "key": key, "command": command});
        line["outcome"] = if is_sure { outcome } else { "uncertain" }.into();
        // `PAWL.INFO` and `pawl get` name this very write.
        if line["outcome"] == "ok" {
            let info: Vec<String> =
                within(PATIENCE, key, || redis::cmd("PAWL.INFO").arg(key).query(stock).ok());
            line["time"] = info[7].parse::<u64>().unwrap().into();
            let got: Value =
                serde_json::from_str(&succeeds(cluster, &format!("get {key} --json"))).unwrap();
            assert_eq!(
                (&*info[5], &got["user"], &got["time"]),
                ("writer", &line["user"], &line["time"])
            );
        }
        expected.push(line);
        if !is_sure {
            break;
        }
    }

    let library = Blocking::connect(config(cluster, "narrow")).unwrap();
    eventually("its write", || library.wait(library.rotate("mine", 3, "s3cret")).is_ok());
    heals(&mut Proxy::ready(cluster, &["--user=writer"]).connect(), "SET proxied s3cret", "OK");
    let import = dir.path().join("import");
    fs::write(&import, r#"{"key_base64": "/wo=", "value": "s3cret"}"#).unwrap();
    succeeds(cluster, &format!("import {}", import.display()));
    expected.extend([
        json!({"event": "write", "user": "narrow", "key": "mine", "version": 3}),
        json!({"event": "write", "user": "writer", "key": "proxied", "outcome": "ok"}),
        json!({"event": "write", "user": "writer", "key_hex": "ff0a", "outcome": "ok"}),
    ]);

    let (stranger, secret) = (&mut open(&tls_client(cluster, 1)), &passwords[0]);
    assert_eq!(ask(stranger, "SET key s3cret"), "NOAUTH");
    ask(stranger, "HELLO 2 AUTH reader s3cret");
    ask(stranger, &format!("AUTH {secret} writer"));
    assert_eq!(ask(&mut log_in(cluster, 1, "reader"), "SET key s3cret"), "NOPERM");
    let narrow = &mut log_in(cluster, 1, "narrow");
    assert_eq!(ask(narrow, "MGET mine yours"), "NOPERM");
    eventually("a refusal", || library.wait(library.get("theirs")) == Err(Error::Forbidden));
    let proxy = Proxy::ready(cluster, &["--user=reader"]);
    heals(&mut proxy.connect(), "SET unproxied s3cret", "NOPERM");
    eventually("the removal", || {
        cluster.operate(&["user", "remove", "narrow"]).unwrap().status.success()
    });
    assert_eq!(ask(narrow, "HLEN mine"), "NOAUTH");
    let once = [
        json!({"reason": "not-logged-in", "user": "narrow", "command": "hlen"}),
        json!({"reason": "not-logged-in", "user": null, "command": "set"}),
        json!({"reason": "wrong-password", "user": "reader", "command": "hello"}),
        json!({"reason": "wrong-password", "user": null, "command": "auth"}),
        json!({"reason": "read-only", "user": "reader", "command": "set", "key": "key"}),
        json!({"reason": "outside-prefixes", "user": "narrow", "command": "mget", "key": "yours"}),
    ];
    expected.extend([
        json!({"reason": "outside-prefixes", "user": "narrow", "command": "read", "key": "theirs"}),
        json!({"reason": "read-only", "user": "reader", "command": "write", "key": "unproxied"}),
    ]);

    ALL.iter().for_each(|&node| cluster.terminate(node).unwrap());
    let (lines, text) = (lines(log), fs::read_to_string(log).unwrap());
    for members in expected.iter().chain(&once) {
        let found = matching(&lines, members);
        assert!(
            found.len() == 1 || (found.len() > 1 && !once.contains(members)),
            "{members}:\n{text}"
        );
        assert_says(found[0]["client"].as_str().unwrap(), "127.0.0.1:");
    }
    assert!(!text.contains("s3cret") && !passwords.iter().any(|it| text.contains(it)), "{text}");
    assert_eq!(matching(&lines, &json!({"event": "stop"})).len(), ALL.len());
    assert!(ALL.iter().all(|&node| !cluster.log(node).contains("proxied")));
}

#[test]
fn a_watch_that_is_refused_or_ended_by_a_revocation_is_logged() {
    let (_dir, log) = &log_file();
    let cluster = &Cluster::launch(&Plan { insecure_clients: false, ..plan_with(log) }).unwrap();
    succeeds(cluster, "user add narrow --role=reader --prefix=mine");
    let narrow = &mut log_in(cluster, 0, "narrow");
    assert_eq!(ask(narrow, "PAWL.WATCH 0 mine 0 yours 0"), "NOPERM");
    let first: Vec<(String, String, u64, Option<String>)> = within(PATIENCE, "a cursor", || {
        redis::cmd("PAWL.WATCH").arg(&["0", "mine", "0"]).query(narrow).ok()
    });
    let watch = redis::cmd("PAWL.WATCH").arg(&["600000", "mine", &first[0].1]).get_packed_command();
    narrow.send_packed_command(&watch).unwrap();
    eventually("the removal", || {
        cluster.operate(&["user", "remove", "narrow"]).unwrap().status.success()
    });
    // A stall may end the watch before the revocation does.
    if !format!("{:?}", narrow.recv_response()).contains("NOAUTH") {
        narrow.send_packed_command(&watch).unwrap();
    }
    for mut members in [json!({"key": "yours"}), json!({"reason": "not-logged-in"})] {
        (members["user"], members["command"]) = ("narrow".into(), "pawl.watch".into());
        eventually(&members.to_string(), || !matching(&lines(log), &members).is_empty());
    }
}

#[test]
fn a_forwarded_write_is_logged_where_it_came_in_and_where_it_was_made() {
    let (_dir, log) = &log_file();
    let cluster = Cluster::launch(&Plan { proxied: vec![End::Node(0)], ..plan_with(log) }).unwrap();
    let client = &mut connect(&cluster, 0);
    let is_cut = |from, to| matches!((from, to), (End::Node(0), End::Node(3 | 4)));
    cluster.network().set(|from, to| is_cut(from, to) || is_cut(to, from), Link::Cut);
    eventually("node 0 to be unready", || http_get(&cluster, 0, "/readyz").contains("cut off"));
    heals(client, "SET key value", "OK");
    for mut members in [json!({"node": 0}), json!({"forwarded_by": 0})] {
        (members["key"], members["outcome"]) = ("key".into(), "ok".into());
        eventually(&members.to_string(), || !matching(&lines(log), &members).is_empty());
    }
}

#[test]
fn no_acknowledged_write_is_missing_after_a_full_disk_rotations_and_a_stop() {
    let (dir, log) = &log_file();
    symlink("/dev/full", log).unwrap();
    let cluster = &Cluster::launch(&plan_with(log)).unwrap();
    let (client, mut acknowledged) = (&mut connect(cluster, 0), Vec::new());
    let mut keys = (0..).map(|number| format!("k{number}"));
    let mut write_some = || {
        let is_acknowledged = |key: &String| write(client, &format!("SET {key} value")) == "OK";
        acknowledged.extend(keys.by_ref().filter(is_acknowledged).take(50));
    };
    write_some();
    eventually("a warning", || cluster.log(0).contains("cannot write the audit log"));
    let metrics = http_get(cluster, 0, "/metrics");
    let delay = metrics.lines().find_map(|line| line.strip_prefix("pawl_audit_delay_seconds "));
    assert!(delay.unwrap().parse::<f64>().unwrap() > 0.0);
    fs::remove_file(log).unwrap();
    let files = ["1", "2", "audit.jsonl"].map(|name| dir.path().join(name));
    for old in &files[..2] {
        write_some();
        eventually("a new file", || fs::rename(log, old).is_ok());
    }
    write_some();
    cluster.terminate(0).unwrap();

    let lines = Vec::from_iter(files.iter().flat_map(|file| lines(file)));
    let written = matching(&lines, &json!({"outcome": "ok"}));
    assert_eq!(
        Vec::from_iter(written.iter().map(|line| line["key"].as_str().unwrap())),
        acknowledged
    );
    assert_eq!(matching(&lines, &json!({"node": 0})).pop().unwrap()["event"], "stop");
}

#[test]
fn a_node_does_not_start_without_the_log_that_it_was_asked_for() {
    let cluster = Cluster::plan(&plan_with(Path::new("/no/such/folder/audit.jsonl"))).unwrap();
    cluster.start(0).unwrap();
    eventually("its exit", || cluster.failure(0).is_some());
    assert_says(&cluster.log(0), "cannot open the audit log /no/such/folder/audit.jsonl");
}
