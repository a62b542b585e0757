//! `pawl import` of a backup that is not whole, or that the cluster has moved on from.

use std::fs::{self, File};
use std::io::Write;
use std::process::{Command, Stdio};

use pawl_chaos::cluster::Cluster;
use redis::Connection;

use crate::support::*;

#[test]
fn half_of_an_export_fails_and_from_a_file_writes_nothing() {
    let cluster = launch();
    let client = &mut connect(&cluster, 0);
    let path = back_up(&cluster, &["SET a 1", "SET b 1", "SET c 1", "SET d 1"]);
    let half = String::from_iter(fs::read_to_string(&path).unwrap().split_inclusive('\n').take(2));
    fs::write(&path, &half).unwrap();
    assert_eq!(ask(client, "DEL a b c d"), "4");
    let refusal_of = |input: Stdio| {
        let mut import = Command::new(PAWL);
        let output =
            import.args(["import", "--dir"]).arg(cluster.dir()).stdin(input).output().unwrap();
        assert_eq!(output.status.code(), Some(1));
        String::from_utf8(output.stderr).unwrap()
    };

    assert_says(&fails(&cluster, &format!("import {path}")), "cut short");
    assert_says(&refusal_of(File::open(&path).unwrap().into()), "nothing was imported");
    assert_says(&refusal_of(Stdio::null()), "the input is empty");
    assert_eq!(ask(client, "EXISTS a b c d"), "0");

    let (reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(half.as_bytes()).unwrap();
    drop(writer);
    assert_says(&refusal_of(reader.into()), "importing 2 registers: the export is cut short");
    assert_says(&succeeds(&cluster, &format!("import {path} --edited")), "Imported 2 ");
}

#[test]
fn an_import_names_the_keys_that_it_leaves_and_fails_at_a_conflict() {
    let cluster = launch();
    let path = back_up(&cluster, &["PAWL.SET ahead 5 new", "PAWL.SET torn 3 ours"]);
    fs::write(&path, r#"{"key": "ahead", "value": "plain"}"#).unwrap();
    let said = succeeds(&cluster, &format!("import {path}"));
    assert_says(&said, "Left ahead: version 5 is in force, and its line has no version");
    fs::write(&path, r#"{"key": "torn", "version": "3", "value": "theirs"}"#).unwrap();
    assert_says(&fails(&cluster, &format!("import {path}")), "Conflict at torn: version 3");
    assert_eq!(state(&mut connect(&cluster, 0), ["ahead", "torn"]), ["5 new", "3 ours"]);
}

#[test]
fn a_restore_undoes_deletes_and_only_if_asked_undoes_writes() {
    const KEYS: [&str; 6] = ["deleted", "plain", "rotated", "rewritten", "same", "retired"];
    let cluster = launch();
    let client = &mut connect(&cluster, 0);
    let path = back_up(
        &cluster,
        &[
            "PAWL.SET deleted 5 old",
            "SET plain old",
            "PAWL.SET rotated 5 old",
            "SET rewritten old",
            "PAWL.SET same 5 old",
            "PAWL.DEL retired 5",
        ],
    );
    for command in ["PAWL.DEL deleted 9", "PAWL.SET rotated 6 new", "SET rewritten new"] {
        assert_eq!(ask(client, command), "OK");
    }
    assert_eq!(ask(client, "DEL plain"), "1");

    let said = succeeds(&cluster, &format!("import {path} --restore deleted --dry-run"));
    assert_says(
        &said,
        "deleted has no value. It has version 5 in the file, and would get version 10",
    );
    assert_says(&said, "2 registers would be written");
    assert_eq!(state(client, KEYS), ["9 nil", "0 nil", "6 new", "0 new", "5 old", "5 nil"]);

    for (which, restored) in [
        ("deleted", ["10 old", "0 old", "6 new", "0 new", "5 old", "5 nil"]),
        ("changed", ["10 old", "0 old", "7 old", "0 old", "5 old", "5 nil"]),
    ] {
        for count in ["Imported 2 ", "Imported 0 "] {
            assert_says(&succeeds(&cluster, &format!("import {path} --restore {which}")), count);
            assert_eq!(state(client, KEYS), restored);
        }
    }
}

#[test]
fn a_restore_names_a_register_that_has_no_next_version_and_restores_the_rest() {
    let cluster = launch();
    let client = &mut connect(&cluster, 0);
    let path = back_up(&cluster, &["PAWL.SET frozen 1 old", "PAWL.SET other 1 old"]);
    assert_eq!(ask(client, "PAWL.DEL frozen 9223372036854775807"), "OK");
    assert_eq!(ask(client, "PAWL.DEL other 2"), "OK");
    let said = fails(&cluster, &format!("import {path} --restore deleted"));
    assert_says(&said, "Gave up on frozen: it has the highest version");
    assert_eq!(state(client, ["frozen", "other"]), ["9223372036854775807 nil", "3 old"]);
}

#[test]
fn a_restore_from_two_joined_exports_does_not_bring_back_the_older_value() {
    let cluster = launch();
    let client = &mut connect(&cluster, 0);
    let older = fs::read(back_up(&cluster, &["PAWL.SET key 1 retired"])).unwrap();
    let path = back_up(&cluster, &["PAWL.SET key 2 current"]);
    fs::write(&path, [older, fs::read(&path).unwrap()].concat()).unwrap();
    assert_eq!(ask(client, "PAWL.DEL key 3"), "OK");
    let said = fails(&cluster, &format!("import {path} --restore deleted"));
    assert_eq!(state(client, ["key"]), ["3 nil"]);
    assert_says(&said, "key has more than one line");
}

/// Makes these writes, and gives the path of an export.
fn back_up(cluster: &Cluster, writes: &[&str]) -> String {
    writes.iter().for_each(|write| heals(&mut connect(cluster, 0), write, "OK"));
    let path = cluster.dir().join("backup").display().to_string();
    succeeds(cluster, &format!("export {path}"));
    path
}

/// Each register's version and value.
fn state<const N: usize>(client: &mut Connection, keys: [&str; N]) -> [String; N] {
    keys.map(|key| {
        let found: (u64, Option<String>) = redis::cmd("PAWL.GET").arg(key).query(client).unwrap();
        format!("{} {}", found.0, found.1.as_deref().unwrap_or("nil"))
    })
}
