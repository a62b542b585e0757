//! `pawl export` and `pawl import` amid faults.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use pawl_chaos::cluster::{Cluster, Plan};

use crate::support::*;

#[test]
fn an_export_that_is_interrupted_leaves_no_file() {
    let cluster = launch();
    heals(&mut connect(&cluster, 0), "SET key secret", "OK");
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("backup").display().to_string();
    let count_files = || fs::read_dir(&folder).unwrap().count();

    cluster.kill(&ALL[1..]);
    let refusals = || cluster.metric(0, "pawl_refusals_total{reason=\"no_quorum\"}").unwrap();
    let (before, export) = (refusals(), cluster.begin(&["export", &path]).unwrap());
    eventually("the export to try", || refusals() > before);
    drop(export);
    assert_eq!(count_files(), 0);
}

#[test]
fn an_import_that_names_a_key_twice_ends_with_the_later_line() {
    let cluster = Cluster::launch(&Plan { shards: 1, ..plan(&[]) }).unwrap();
    let path = cluster.dir().join("backup");
    let line = |value: usize| format!("{{\"key\":\"key\",\"value\":\"{value}\"}}\n");
    fs::write(&path, String::from_iter((0..50).map(line))).unwrap();
    succeeds(&cluster, &format!("import {}", path.display()));
    succeeds(&cluster, &format!("export {}", path.display()));
    assert_eq!(fs::read_to_string(&path).unwrap(), line(49));
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
}
