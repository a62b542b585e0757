//! `pawl history`.

use std::fs;
use std::path::Path;

use pawl_chaos::cluster::{Cluster, Plan};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::logins::password;
use crate::support::*;
use crate::two_folders::{copy_of, run};

fn entries(dir: &Path, flags: &str) -> Vec<Value> {
    serde_json::from_str(&run(dir, &format!("history --json{flags}"))).unwrap()
}

fn outline(entries: &[Value]) -> Vec<String> {
    let text = |entry: &Value, name| entry[name].as_str().unwrap().to_owned();
    entries.iter().map(|it| format!("{}: {}", text(it, "command"), text(it, "outcome"))).collect()
}

#[test]
fn each_command_is_listed_with_its_shards_and_its_end_and_without_values_or_passwords() {
    let cluster = &Cluster::launch(&Plan { insecure_clients: false, ..plan(&[]) }).unwrap();
    let key = "m:{42}:\n\x1b[2J";
    succeeds(cluster, "user add ann --role reader --prefix a --prefix b");
    fails(cluster, "user remove nobody");
    lacks_consent(cluster, &format!("reset {key} s3cret --version 1"));
    succeeds(cluster, &format!("reset {key} --field s3cret s3cret --version 1 --dry-run"));
    succeeds(cluster, &format!("reset {key} s3cret --version 1 --yes"));
    cluster.operate(&["set", "key", "s3cret"]).unwrap();
    succeeds(cluster, "user list");

    let all = entries(&cluster.dir(), "");
    let ends = [
        "plan: succeeded",
        "init: succeeded",
        "user add: succeeded",
        "user remove: failed",
        "reset: declined",
        "reset: dry-run",
        "reset: succeeded",
    ];
    assert_eq!(outline(&all), ends);
    assert_eq!(all[2]["arguments"], json!(["ann", "--role=reader", "--prefix=a", "--prefix=b"]));
    assert_eq!(all[6]["arguments"], json!([key, "<hidden>", "--version=1", "--yes"]));
    let shard = pawl_resp::shard_of(pawl_resp::slot(key.as_bytes()), 4);
    let shards = Value::from_iter(all.iter().map(|entry| entry["shards"].clone()));
    assert_eq!(shards, json!([[], [0, 1, 2, 3], [], [], [], [], [shard]]));
    assert!(all.iter().all(|it| it["time"].as_u64() <= it["end_time"].as_u64()));
    assert!(all.iter().all(|it| it["user"] != "" && it["folder_was_behind"] == false));

    let text = run(&cluster.dir(), "history");
    assert!(text.lines().count() == ends.len() && !text.contains('\x1b'), "{text}");
    for file in fs::read_dir(cluster.dir().join("operator/history")).unwrap() {
        let text = fs::read_to_string(file.unwrap().path()).unwrap();
        assert!(!text.contains("s3cret") && !text.contains(&password(cluster, "ann")), "{text}");
    }
}

#[test]
fn a_command_with_no_end_is_running_until_its_process_is_gone() {
    // With no node, `init` waits.
    let cluster = &Cluster::plan(&plan(&[])).unwrap();
    let mut init = cluster.begin(&["init"]).unwrap();
    let last = || outline(&entries(&cluster.dir(), "")).pop().unwrap();
    eventually("its beginning", || last() == "init: running");
    let copy = copy_of(cluster);
    let both = entries(copy.path(), &format!(" --dir={}", cluster.dir().display()));
    assert_eq!(outline(&both), ["plan: succeeded", "init: running"]);
    init.signal(Signal::KILL);
    init.finish().unwrap();
    assert_eq!(last(), "init: interrupted");

    fs::write(cluster.dir().join("operator/history/1-0.jsonl"), b"\xff{").unwrap();
    let ends = [": unreadable", "plan: succeeded", "init: interrupted"];
    assert_eq!(outline(&entries(&cluster.dir(), "")), ends);
}

#[test]
fn a_copy_of_the_folder_lists_its_own_commands_and_says_where_it_met_anothers() {
    let cluster = &launch();
    let copy = copy_of(cluster);
    succeeds(cluster, "user add ann --role reader");
    run(copy.path(), "user add bob --role reader");
    let users = |entries: &[Value]| {
        Value::from_iter(entries[2..].iter().map(|it| it["arguments"][0].clone()))
    };
    assert_eq!(users(&entries(&cluster.dir(), "")), json!(["ann"]));
    assert_eq!(users(&entries(copy.path(), "")), json!(["bob"]));
    assert_says(&run(copy.path(), "history"), "from another copy");
    let both = entries(copy.path(), &format!(" --dir={}", cluster.dir().display()));
    assert_eq!(users(&both), json!(["ann", "bob"]));
}

#[test]
fn a_command_that_cannot_be_recorded_warns_and_runs() {
    let cluster = &launch();
    let history = cluster.dir().join("operator/history");
    fs::remove_dir_all(&history).unwrap();
    assert_says(&succeeds(cluster, "history"), "does not go back");
    fs::write(history, "").unwrap();
    assert_says(&succeeds(cluster, "user add ann --role reader"), "cannot record this command");
}
