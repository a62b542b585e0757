//! Registers whose current value is on no disk, which only release 0.2 can have left so.

use std::fs;
use std::process::Command;

use pawl_chaos::cluster::{Cluster, Disk};
use pawl_plan::OBSERVER;
use pawl_wire::LOST_KEYS_PER_PAGE;

use crate::old_release::lose_values;
use crate::proxy::Proxy;
use crate::support::*;

const LOST: [&str; 5] = ["created", "plain", "spare", "two\\x0alines", "versioned"];

#[test]
fn they_are_refused_and_listed_across_a_stop_until_they_are_written() {
    let (cluster, _) = lose_some();
    assert_lost_as_they_were(&cluster);
    stop_and_start(&cluster);
    assert_says(&succeeds(&cluster, "resume"), "has the value of 5 registers.");
    cluster.wait_until_whole().unwrap();
    assert_lost_as_they_were(&cluster);

    let client = &mut connect(&cluster, 0);
    assert_eq!(ask(client, "PAWL.SET versioned 6 sixth"), "OK");
    assert_eq!(ask(client, "GET versioned"), "sixth");
    assert_eq!(ask(client, "SET plain mended"), "OK");
    assert_eq!(ask(client, "GET plain"), "mended");
    assert_eq!(ask(client, "DEL created"), "1");
    assert_eq!(ask(client, "GET created"), "nil");
    assert_eq!(listed(&cluster), ["spare", "two\\x0alines"]);
}

#[test]
fn they_are_counted_until_they_are_written_anew() {
    let (cluster, _) = lose_some();
    let await_count = |count| {
        eventually("the count of lost registers", || {
            cluster.metric(5, "pawl_shard_lost_registers").unwrap() == count
        })
    };
    await_count(5);
    let client = &mut connect(&cluster, 5);
    for command in [
        "GET plain",
        "MGET {plain}none plain",
        "EXISTS plain",
        "PAWL.GET versioned",
        "PAWL.SET versioned 5 fifth",
    ] {
        assert_eq!(ask(client, command), "LOST", "{command}");
    }
    assert_eq!(cluster.metric(5, r#"pawl_refusals_total{reason="lost"}"#).unwrap(), 5);

    for command in ["SET plain 1", "SET spare 1", "SET two\nlines 1", "PAWL.SET versioned 6 1"] {
        assert_eq!(ask(client, command), "OK");
    }
    assert_eq!(ask(client, "DEL created"), "1");
    await_count(0);
}

#[test]
fn a_proxy_refuses_them_as_a_node_does() {
    let (cluster, _) = lose_some();
    let proxy = Proxy::ready(&cluster, &[]);
    let client = &mut proxy.connect();
    for (command, expected) in [
        ("GET untouched", "old"),
        ("GET plain", "LOST"),
        ("MGET {plain}none plain", "LOST"),
        ("PAWL.SET versioned 5 fifth", "LOST"),
        ("PAWL.SET versioned 4 fourth", "LOST"),
        ("SET versioned plain", "LOST"),
        ("PAWL.GET versioned", "LOST"),
        ("PAWL.SET versioned 6 sixth", "OK"),
        ("GET versioned", "sixth"),
    ] {
        // A busy machine may let a request run out of time, which is no answer.
        let is_answer = |reply: &String| !matches!(&**reply, "TRYAGAIN" | "UNCERTAIN");
        let reply = within(HEALING, command, || Some(ask(client, command)).filter(is_answer));
        assert_eq!(reply, expected, "{command}");
    }
}

#[test]
fn the_observer_lists_them() {
    let (cluster, _) = lose_some();
    let observer = cluster.dir().join(OBSERVER);
    let output = Command::new(PAWL).args(["lost", "--dir"]).arg(observer).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(sorted_lines(&String::from_utf8(output.stdout).unwrap()), LOST);
}

#[test]
fn they_move_with_their_shard() {
    let (cluster, _) = lose_some();
    start(&cluster, &[cluster.add(&["--rack=a"]).unwrap()]);
    succeeds(&cluster, "retire --node 0 --yes");
    assert_lost_as_they_were(&cluster);
}

#[test]
fn a_true_disk_that_returns_mends_them() {
    let (cluster, true_disks) = lose_some();
    let client = &mut connect(&cluster, 0);
    cluster.kill(&RACK[1..]);
    assert_eq!(ask(client, "GET plain"), "TRYAGAIN");
    assert_eq!(listed(&cluster), LOST);

    // Each write reached one of these two, since they are in different racks.
    for node in [3, 4] {
        cluster.restart(node, &true_disks[node]).unwrap();
        eventually("a recovery", || !http_get(&cluster, node, "/readyz").contains("not serving"));
    }
    heals(client, "GET plain", "new");
    heals(client, "GET versioned", "fifth");
    eventually("an empty list", || succeeds(&cluster, "lost").is_empty());
    assert_eq!(cluster.status().unwrap().lost(), 0);
}

#[test]
fn an_export_and_an_import_do_not_pass_over_them_in_silence() {
    let (cluster, _) = lose_some();
    let path = cluster.dir().join("registers.jsonl");
    let (file, read) = (path.display(), || fs::read_to_string(&path).unwrap());
    let backup = r#"{"key":"versioned","version":5,"value":"fifth"}
                    {"key":"plain","value":"restored"}"#;
    fs::write(&path, backup).unwrap();
    assert_says(&fails(&cluster, &format!("export {file}")), "--skip-lost");
    assert_eq!(read(), backup);

    assert_says(&fails(&cluster, &format!("import {file}")), "1 were refused");
    assert_says(&succeeds(&cluster, &format!("export {file} --skip-lost")), "Left out 4");
    assert_eq!(
        sorted_lines(&registers_of(&read())),
        [r#"{"key":"plain","value":"restored"}"#, r#"{"key":"untouched","value":"old"}"#]
    );
}

/// While a notary is away, it may have the lost value, so the first line is refused only for now.
#[test]
fn an_import_names_the_line_that_it_gives_up_on_and_writes_the_rest() {
    const MORE_THAN_A_WINDOW: usize = 2_100;
    let (cluster, _) = lose_some();
    cluster.kill(&NOTARIES[2..]);
    let stale = r#"{"key":"versioned","version":5,"value":"fifth"}"#;
    let rest = (1..=MORE_THAN_A_WINDOW).map(|key| format!(r#"{{"key":"k{key}","value":"v"}}"#));
    let path = cluster.dir().join("registers.jsonl");
    fs::write(&path, format!("{stale}\n{}\n", Vec::from_iter(rest).join("\n"))).unwrap();

    let said = fails(&cluster, &format!("import {}", path.display()));
    assert_says(&said, "Gave up on versioned: ");
    assert_says(&said, &format!("Imported {MORE_THAN_A_WINDOW} registers"));
    heals(&mut connect(&cluster, 0), &format!("GET k{MORE_THAN_A_WINDOW}"), "v");
}

#[test]
fn an_export_names_the_registers_that_it_cannot_read_while_a_member_is_away() {
    let (cluster, _) = lose_some();
    cluster.kill(&NOTARIES[2..]);
    let path = cluster.dir().join("registers.jsonl");
    let said = succeeds(&cluster, &format!("export {} --skip-lost", path.display()));
    assert_says(&said, "Left out versioned, which cannot be read though its shard can.");
    let export = registers_of(&fs::read_to_string(path).unwrap());
    assert_says(&export, r#"{"key":"untouched","value":"old"}"#);
}

#[test]
fn a_list_of_several_pages_is_whole() {
    let cluster = launch_with_notaries();
    let keys = Vec::from_iter((0..=LOST_KEYS_PER_PAGE).map(|key| format!("{{one}}{key:0500}")));
    let lines = keys.iter().map(|key| format!("{{\"key\":\"{key}\",\"value\":\"v\"}}\n"));
    let path = cluster.dir().join("registers.jsonl");
    fs::write(&path, String::from_iter(lines)).unwrap();
    succeeds(&cluster, &format!("import {}", path.display()));

    lose_values(&cluster, &EVERYONE, |_| true);
    cluster.wait_until_whole().unwrap();
    assert!(listed(&cluster) == keys);
}

/// An export's lines, without its format and its checksum.
fn registers_of(export: &str) -> String {
    let register = |line| {
        let mut members: serde_json::Map<_, _> = serde_json::from_str(line).unwrap();
        members.retain(|name, _| name != "export" && name != "end");
        serde_json::to_string(&members).unwrap() + "\n"
    };
    export.lines().map(register).collect()
}

/// Loses the registers in [`LOST`], and returns the disks that had them.
fn lose_some() -> (Cluster, [Disk; 5]) {
    let cluster = launch_with_notaries();
    let client = &mut connect(&cluster, 0);
    for key in ["untouched", "plain", "spare", "deleted"] {
        assert_eq!(ask(client, &format!("SET {key} old")), "OK");
    }
    assert_eq!(ask(client, "PAWL.SET versioned 1 retired"), "OK");

    for key in ["plain", "spare", "created", "two\nlines"] {
        assert_eq!(ask(client, &format!("SET {key} new")), "OK");
    }
    assert_eq!(ask(client, "PAWL.SET versioned 5 fifth"), "OK");
    assert_eq!(ask(client, "DEL deleted"), "1");
    let true_disks = snapshots(&cluster);

    lose_values(&cluster, &EVERYONE, |key| key != b"untouched");
    cluster.wait_until_whole().unwrap();
    (cluster, true_disks)
}

fn assert_lost_as_they_were(cluster: &Cluster) {
    assert_eq!(cluster.status().unwrap().lost(), LOST.len());
    assert_says(&succeeds(cluster, "status"), "has the value of 5 registers.");
    assert_eq!(listed(cluster), LOST);

    let client = &mut connect(cluster, 1);
    assert_eq!(ask(client, "GET untouched"), "old");
    assert_eq!(ask(client, "GET deleted"), "nil");
    for command in [
        "GET plain",
        "GET created",
        "GET versioned",
        "PAWL.SET versioned 5 fifth",
        "PAWL.SET versioned 4 fourth",
        "SET versioned plain",
        "DEL versioned",
    ] {
        assert_eq!(ask(client, command), "LOST", "{command}");
    }
}

fn listed(cluster: &Cluster) -> Vec<String> {
    sorted_lines(&cluster.operate(&["lost"]).unwrap().success().unwrap().stdout)
}

fn sorted_lines(text: &str) -> Vec<String> {
    let mut lines = Vec::from_iter(text.lines().map(str::to_owned));
    lines.sort();
    lines
}
