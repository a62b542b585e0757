//! `pawl export` and `pawl import` amid faults.

use std::fs;
use std::io::{Read, Write};
use std::os::unix::fs::{FileTypeExt, PermissionsExt, symlink};
use std::thread::sleep;
use std::time::Duration;

use pawl_chaos::cluster::{Cluster, Members, Plan};
use rustix::fs::{CWD, Mode, mkfifoat};

use crate::support::*;

#[test]
fn an_export_that_is_interrupted_leaves_no_file() {
    let cluster = launch();
    heals(&mut connect(&cluster, 0), "SET key secret", "OK");
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("backup").display().to_string();
    let count_files = || fs::read_dir(&folder).unwrap().count();

    cluster.kill(&ALL[1..]);
    let refusals = || cluster.metric(0, "pawl_refusals_total").unwrap();
    let (before, export) = (refusals(), cluster.begin(&["export", &path]).unwrap());
    eventually("the export to try", || refusals() > before);
    drop(export);
    assert_eq!(count_files(), 0);
}

#[test]
fn an_export_that_cannot_see_all_it_was_asked_for_leaves_the_earlier_file() {
    let cluster = Cluster::launch(&Plan { insecure_clients: false, ..plan(&[]) }).unwrap();
    for key in ["m:{1}:key", "m:{2}:key"] {
        eventually("a write", || cluster.operate(&["set", key, "value"]).unwrap().status.success());
    }
    succeeds(&cluster, "user add one --role reader --prefix m:{1}:");
    let path = cluster.dir().join("backup");
    let export = format!("export {}", path.display());
    succeeds(&cluster, &export);
    let whole = fs::read(&path).unwrap();
    for (flags, cause) in [
        ("--user=one", "NOPERM"),
        ("--user=one --prefix=m:{1}", "NOPERM"),
        ("--user=one --prefix=m:{2}:", "NOPERM"),
        ("--prefix=m:*", "no wildcard"),
        ("--prefix=m:{3}:", "no register to save begins with `m:{3}:`"),
        ("--prefix=", "a value is required"),
    ] {
        assert_says(&fails(&cluster, &format!("{export} {flags}")), cause);
        assert_eq!(fs::read(&path).unwrap(), whole);
    }
    assert_says(
        &succeeds(&cluster, &format!("{export} --user=one --prefix=m:{{1}}:")),
        "Exported 1 ",
    );
}

#[test]
fn an_import_that_stops_at_the_quota_counts_all_that_it_wrote() {
    let cluster = Cluster::launch(&plan(&["--max-memory=4"])).unwrap();
    let (path, value) = (cluster.dir().join("backup"), "v".repeat(1_000));
    let line = |key| format!("{{\"key\":\"{key}\",\"version\":1,\"value\":\"{value}\"}}\n");
    fs::write(&path, String::from_iter((0..30_000).map(line))).unwrap();
    let number_after = |text: &str, words| -> usize {
        text.split_once(words).expect(text).1.split(' ').next().unwrap().parse().unwrap()
    };
    let report = fails(&cluster, &format!("import {}", path.display()));
    let said = number_after(&report, "stopped after importing ");
    let found = number_after(&succeeds(&cluster, "export /dev/null"), "Exported ");
    assert!(
        (said..=said + report.matches("UNCERTAIN").count()).contains(&found),
        "{found}: {report}"
    );
}

#[test]
fn a_dry_run_of_a_restore_says_what_it_would_delete() {
    let cluster = launch();
    heals(&mut connect(&cluster, 0), "PAWL.SET key 10 live", "OK");
    let path = cluster.dir().join("backup");
    fs::write(&path, r#"{"key":"key","version":9,"deleted":true}"#).unwrap();
    let report =
        succeeds(&cluster, &format!("import {} --restore=changed --dry-run", path.display()));
    assert_says(&report, "key has a value, which would be DELETED");
}

#[test]
fn an_export_reads_client_files_that_have_byte_order_marks() {
    let cluster = Cluster::launch(&Plan { insecure_clients: false, ..plan(&[]) }).unwrap();
    for name in ["clients/cluster.json", "clients/writer.password", "clients/ca.pem"] {
        let path = cluster.dir().join(name);
        let text = fs::read_to_string(&path).unwrap().replace('\n', "\r\n");
        fs::write(path, format!("\u{feff}{text}")).unwrap();
    }
    assert_says(&succeeds(&cluster, "export"), "Exported 0 ");
}

#[test]
fn an_import_that_names_a_key_twice_ends_with_the_later_line() {
    let cluster = Cluster::launch(&Plan { shards: 1, ..plan(&[]) }).unwrap();
    let path = cluster.dir().join("backup");
    let line = |value: usize| format!("{{\"key\":\"key\",\"value\":\"{value}\"}}\n");
    fs::write(&path, String::from_iter((0..50).map(line))).unwrap();
    succeeds(&cluster, &format!("import {}", path.display()));
    succeeds(&cluster, &format!("export {}", path.display()));
    let only: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    assert_eq!([&only["key"], &only["value"]], ["key", "49"]);
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
}

/// Both go on in several lanes at this size.
#[test]
fn a_large_import_keeps_each_keys_order_and_its_export_is_whole() {
    const KEYS: usize = 20_000;
    let cluster = Cluster::launch(&Plan { shards: 2, ..plan(&[]) }).unwrap();
    let path = cluster.dir().join("backup");
    let line = |key: usize, value: usize| format!("{{\"key\":\"{key}\",\"value\":\"{value}\"}}\n");
    let again = (1..=3).flat_map(|value| (KEYS - 200..KEYS + 200).map(move |key| line(key, value)));
    fs::write(&path, String::from_iter((0..KEYS).map(|key| line(key, 0)).chain(again))).unwrap();
    succeeds(&cluster, &format!("import {}", path.display()));
    succeeds(&cluster, &format!("export {}", path.display()));
    let parse = |line: &str| {
        let line: serde_json::Value = serde_json::from_str(line).unwrap();
        ["key", "value"].map(|it| line[it].as_str().unwrap().parse::<usize>().unwrap())
    };
    let text = fs::read_to_string(&path).unwrap();
    assert_says(text.lines().last().unwrap(), r#""registers":20200"#);
    let mut found = Vec::from_iter(text.lines().map(parse));
    found.sort_unstable();
    assert!(
        found
            .into_iter()
            .eq((0..KEYS + 200).map(|key| [key, if key < KEYS - 200 { 0 } else { 3 }]))
    );
}

#[test]
fn an_export_does_not_replace_a_pipe() {
    let cluster = launch();
    heals(&mut connect(&cluster, 0), "SET key secret", "OK");
    let path = cluster.dir().join("pipe");
    mkfifoat(CWD, &path, Mode::RWXU).unwrap();
    let mut pipe = fs::File::options().read(true).write(true).open(&path).unwrap();
    succeeds(&cluster, &format!("export {}", path.display()));
    assert!(fs::metadata(&path).unwrap().file_type().is_fifo());
    assert!(pipe.read(&mut [0; 64]).unwrap() > 0);
}

#[test]
fn an_export_writes_through_a_link() {
    let cluster = launch();
    let [link, backup] = ["link", "volume/backup"].map(|name| cluster.dir().join(name));
    fs::create_dir(backup.parent().unwrap()).unwrap();
    symlink("volume/backup", &link).unwrap();
    for value in ["first", "second"] {
        heals(&mut connect(&cluster, 0), &format!("SET key {value}"), "OK");
        succeeds(&cluster, &format!("export {}", link.display()));
        assert!(link.is_symlink());
        assert_says(&fs::read_to_string(&backup).unwrap(), value);
    }

    // Not /dev/stdout itself, which a failure would replace.
    fs::remove_file(&link).unwrap();
    symlink("/proc/self/fd/1", &link).unwrap();
    let mut export = std::process::Command::new(PAWL);
    export.arg("export").arg(&link).arg("--dir").arg(cluster.dir());
    export.stdout(fs::File::options().append(true).open(&backup).unwrap());
    assert!(export.output().unwrap().status.success());
    assert_eq!(fs::read_to_string(&backup).unwrap().lines().count(), 2);
}

#[test]
fn an_import_sits_out_a_halt() {
    let cluster = launch();
    let path = cluster.dir().join("pipe");
    mkfifoat(CWD, &path, Mode::RWXU).unwrap();
    let import = cluster.begin(&["import", &path.display().to_string()]).unwrap();
    let mut pipe = fs::File::options().write(true).open(&path).unwrap();
    writeln!(pipe, r#"{{"key":"key","value":"before"}}"#).unwrap();
    eventually("the first line", || ask(&mut connect(&cluster, 0), "GET key") == "before");

    stop_and_start(&cluster);
    eventually("a halt", || ask(&mut connect(&cluster, 0), "GET key") == "CLUSTERDOWN");
    let refusals = || ALL.map(|node| cluster.metric(node, "pawl_refusals_total").unwrap_or(0));
    let before: u64 = refusals().iter().sum();
    writeln!(pipe, r#"{{"key":"key","value":"after"}}"#).unwrap();
    drop(pipe);
    eventually("the import to try again", || refusals().iter().sum::<u64>() > before + 20);
    succeeds(&cluster, "resume");
    import.finish().unwrap().success().unwrap();
    heals(&mut connect(&cluster, 0), "GET key", "after");
}

#[test]
fn an_import_that_was_suspended_has_its_patience_left() {
    let cluster = launch();
    let [(mut versioned, mut to_versioned), (mut plain, mut to_plain)] = ["versioned", "plain"]
        .map(|key| {
            let path = cluster.dir().join(key);
            mkfifoat(CWD, &path, Mode::RWXU).unwrap();
            let import = cluster.begin(&["import", &path.display().to_string()]).unwrap();
            let mut pipe = fs::File::options().write(true).open(&path).unwrap();
            writeln!(pipe, r#"{{"key":"{key}","value":"before"}}"#).unwrap();
            let read = || ask(&mut connect(&cluster, 0), &format!("GET {key}"));
            eventually("the first line", || read() == "before");
            (import, pipe)
        });

    // The next lines are under way when the imports are suspended, and have failed when they wake.
    cluster.pause_all(&ALL);
    writeln!(to_versioned, r#"{{"key":"versioned","version":1,"value":"after"}}"#).unwrap();
    writeln!(to_plain, r#"{{"key":"plain","value":"after"}}"#).unwrap();
    drop(to_versioned);
    sleep(Duration::from_secs(1));
    versioned.pause();
    plain.pause();
    sleep(Duration::from_secs(31));
    versioned.unpause();
    plain.unpause();
    sleep(Duration::from_secs(1));
    ALL.iter().for_each(|&node| cluster.unpause(node));
    versioned.finish().unwrap().success().unwrap();
    let reader = &mut connect(&cluster, 0);
    heals(reader, "GET versioned", "after");

    // A plain line that is in doubt must not be repeated. It is named, and the import goes on.
    cluster.wait_until_whole().unwrap();
    writeln!(to_plain, r#"{{"key":"later","value":"after"}}"#).unwrap();
    drop(to_plain);
    let plain = plain.finish().unwrap();
    heals(reader, "GET later", "after");
    if plain.status.success() {
        heals(reader, "GET plain", "after");
    } else {
        assert_says(&plain.stderr, "Gave up on plain: UNCERTAIN");
    }
}

#[test]
fn an_import_goes_on_past_a_shard_that_takes_no_writes_and_names_each_of_its_lines() {
    let members = |replicas: [usize; 5]| Members { replicas: replicas.into(), notaries: vec![] };
    let placement = Some(vec![members(ALL), members([3, 4, 5, 6, 7])]);
    let racks = "abcdefgh".chars().map(String::from).collect();
    let plan = Plan { nodes: 8, shards: 2, racks, notaries: false, placement, ..plan(&[]) };
    let cluster = Cluster::launch(&plan).unwrap();
    let keys_of = |shard| {
        let keys = (0..).map(|number| format!("key{number}"));
        keys.filter(move |key| pawl_resp::shard_of(pawl_resp::slot(key.as_bytes()), 2) == shard)
    };
    let keys = keys_of(0).take(3_000).chain(keys_of(1).take(100));
    let lines = keys.map(|key| format!("{{\"key\":\"{key}\",\"value\":\"new\"}}\n"));
    let path = cluster.dir().join("backup");
    fs::write(&path, String::from_iter(lines)).unwrap();

    cluster.kill(&[1, 2]);
    let mut import = cluster.begin(&["import", &path.display().to_string()]).unwrap();
    within(Duration::from_secs(120), "the import to end", || import.has_exited().then_some(()));
    let import = import.finish().unwrap();
    assert!(!import.status.success());
    let named = |key: &String| import.stderr.contains(&format!("Gave up on {key}:"));
    assert!(keys_of(0).take(3_000).all(|key| named(&key)));
    let reader = &mut connect(&cluster, 5);
    keys_of(1).take(100).for_each(|key| heals(reader, &format!("GET {key}"), "new"));
}
