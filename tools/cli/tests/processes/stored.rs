//! Folders and exports that earlier releases wrote must open whole. `testing/stored` has them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::process::Command;

use base64::prelude::{BASE64_STANDARD, Engine};
use pawl_chaos::cluster::{Cluster, Disk, Plan, ShardState};
use pawl_core::Defence;
use pawl_plan::OperatorFolder;
use pawl_trust::{Addresses, Manifest};
use redis::Connection;
use serde::Deserialize;
use serde_json::json;

use crate::logins::{log_in, tls_client};
use crate::support::*;

const ARCHIVES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/stored");
/// Node 0 was retired or replaced.
const NODES: [usize; 8] = [1, 2, 3, 4, 5, 6, 7, 8];

macro_rules! releases {
    ($($module:ident: $name:literal,)*) => {$(
        mod $module {
            #[test]
            fn a_stopped_cluster_resumes() {
                super::opens_whole(concat!($name, "-stopped"), super::resume);
            }

            #[test]
            fn a_crashed_cluster_is_salvaged() {
                super::opens_whole(concat!($name, "-crashed"), super::salvage);
            }

            #[test]
            fn an_export_is_imported() {
                super::imports_whole(concat!($name, "-stopped"));
            }
        }
    )*};
}

releases! {
    by_fbf301c: "fbf301c",
    by_ad3bd54: "ad3bd54",
    by_3fe51b93: "3fe51b93",
    by_3fe51b93_clone_safe: "3fe51b93-clone-safe",
    by_3fe51b93_after_ad3bd54: "3fe51b93-after-ad3bd54",
    by_0_4_0: "0.4.0",
    by_0_4_0_with_hashes: "0.4.0-hashes",
    by_0_4_1: "0.4.1",
    by_0_4_1_after_3fe51b93: "0.4.1-after-3fe51b93",
    by_0_5_0: "0.5.0",
    by_0_5_0_with_cells: "0.5.0-cells",
    by_d3928c8a: "d3928c8a",
    by_d3928c8a_clone_safe: "d3928c8a-clone-safe",
    by_d3928c8a_after_mistakes: "d3928c8a-mistakes",
    by_c68e8da6_with_a_replacement: "c68e8da6",
}

/// Side by side, since each mostly waits for the next collection.
#[test]
fn the_tombstones_of_every_release_are_forgotten() {
    std::thread::scope(|scope| {
        for archive in ["fbf301c-stopped", "3fe51b93-after-ad3bd54-stopped"] {
            scope.spawn(|| forgets_tombstones(archive));
        }
    });
}

#[test]
fn a_reset_that_was_cut_short_takes_effect() {
    opens_whole("3fe51b93-resetting", salvage);
    opens_whole("0.4.1-resetting", salvage);
    opens_whole("0.5.0-resetting", salvage);
}

#[test]
fn a_reset_that_d3928c8a_cut_short_takes_effect() {
    opens_whole("d3928c8a-resetting", salvage);
    opens_whole("d3928c8a-clone-safe-resetting", salvage);
}

/// Each archive was left by a salvage that missed some acknowledged writes.
mod after_a_mistaken_salvage {
    use super::*;

    #[test]
    fn its_own_disks_open_whole() {
        opens_whole("d3928c8a-mistakes-wrong-disks", salvage);
    }

    #[test]
    fn the_right_disks_undo_it() {
        let (cluster, expected) = install("d3928c8a-mistakes-wrong-disks");
        put_in_the_right_disks(&cluster);
        is_redone(&cluster, expected);
    }

    #[test]
    fn mended_files_undo_it() {
        let (cluster, expected) = install("d3928c8a-mistakes-unread-files");
        is_redone(&cluster, expected);
    }

    #[test]
    fn mended_files_can_be_given_up() {
        opens_whole("d3928c8a-mistakes-unread-files", |cluster| {
            await_halt(cluster);
            succeeds(cluster, "salvage --yes --accept-loss --no-redo --accept-old-folder");
        });
    }

    /// The wrong disks have lifted their retired versions into an epoch that never opened.
    #[test]
    fn one_that_was_cut_short_hides_no_write() {
        let (cluster, mut expected) = install("d3928c8a-mistakes-salvaging");
        put_in_the_right_disks(&cluster);
        start(&cluster, &NODES);
        salvage(&cluster);
        expected.take_in_missed();
        expected.check_through_restarts(&cluster);
    }

    #[test]
    fn a_disk_that_was_off_undoes_it() {
        let (cluster, expected) = install("c68e8da6-absent-disk");
        is_redone(&cluster, expected);
    }

    #[test]
    fn a_kept_disk_undoes_it() {
        let (cluster, expected) = install("c68e8da6-kept-disk");
        start(&cluster, &NODES);
        await_halt(&cluster);
        let report = succeeds(&cluster, "salvage --dry-run");
        assert_says(&report, "the disks of shards 0-1 are known to be current");
        redo(&cluster, expected);
    }

    #[test]
    fn the_keepers_notes_expose_disks_that_are_rolled_back_since() {
        let (cluster, _) = install("c68e8da6-kept-disk");
        put_in(&cluster, "behind-notes", &[1, 2, 3, 4, 8]);
        start(&cluster, &NODES);
        await_halt(&cluster);
        let refusal = cluster.operate(&["salvage", "--yes", "--accept-old-folder"]).unwrap();
        assert!(!refusal.status.success());
        assert_says(&refusal.stdout, "ROLLED BACK, by the keeper's notes");
        // Nothing else shows it.
        fs::remove_file(cluster.dir().join("keeper/notes.json")).unwrap();
        salvage(&cluster);
    }

    fn put_in_the_right_disks(cluster: &Cluster) {
        put_in(cluster, "right-disks", &[3, 4]);
    }

    fn put_in(cluster: &Cluster, disks: &str, nodes: &[usize]) {
        for &node in nodes {
            let disk = cluster.dir().join(format!("{disks}/{node}"));
            fs::remove_dir_all(cluster.state_dir(node)).unwrap();
            fs::rename(disk, cluster.state_dir(node)).unwrap();
        }
    }

    fn is_redone(cluster: &Cluster, expected: Expected) {
        start(cluster, &NODES);
        await_halt(cluster);
        assert_says(&fails(cluster, "salvage --yes --accept-loss"), "--redo");
        redo(cluster, expected);
    }

    fn redo(cluster: &Cluster, mut expected: Expected) {
        succeeds(cluster, "salvage --yes --accept-loss --redo --accept-old-folder");
        cluster.wait_until_whole().unwrap();
        expected.take_in_missed();
        // What the mistake's clients wrote is the later, and the other history has the rest.
        let client = &mut log_in(cluster, 1, "writer");
        let lost = succeeds(cluster, "lost");
        for register in &expected.registers {
            let key = String::from_utf8_lossy(&decode(&register.key)).into_owned();
            if !lost.lines().any(|it| it == key) {
                register.check(client);
                continue;
            }
            assert_eq!(register.version, 0, "{key} has a version to go by");
            if expected.written_since.contains(&register.key) {
                let value = register.value.as_deref().map(decode);
                let mut command = redis::cmd(if value.is_some() { "SET" } else { "DEL" });
                command.arg(key).arg(value).exec(client).unwrap();
            }
        }
        import_history(cluster, 2);
        expected.check_through_restarts(cluster);
    }
}

#[test]
fn a_clone_safe_cluster_of_an_earlier_release_keeps_everything_under_new_keys() {
    let (cluster, expected) = install("3fe51b93-clone-safe-stopped");
    start(&cluster, &NODES);
    resume(&cluster);
    succeeds(&cluster, "rotate-keys --yes");
    succeeds(&cluster, "rotate-keys --finish --yes");
    let forget = ["rotate-keys", "--forget-disk-keys", "--yes"];
    eventually("the disks to be resealed", || cluster.operate(&forget).unwrap().status.success());
    succeeds(&cluster, "stop");
    NODES.iter().for_each(|&node| cluster.wait_for_exit(node).unwrap());
    start(&cluster, &NODES);
    resume(&cluster);
    expected.check(&cluster);
}

/// Only the folder that made that choice had a record of it.
#[test]
fn an_old_copy_of_a_folder_from_before_cells_must_be_told_that_it_was_clone_safe() {
    let (cluster, _) = install("d3928c8a-clone-safe-crashed");
    fs::remove_file(cluster.dir().join("operator/options.json")).unwrap();
    fs::remove_file(cluster.dir().join("operator/ledgers.json")).unwrap();
    start(&cluster, &NODES);
    assert_says(&fails(&cluster, "resume --accept-old-folder"), "add --clone-safe");
    assert_says(&fails(&cluster, "resume --accept-old-folder --clone-safe"), "pawl salvage");
    succeeds(&cluster, "salvage --yes --accept-old-folder");
    let manifest = &OperatorFolder::open(&cluster.dir()).unwrap().manifest;
    assert_eq!(manifest.defence(), Some(Defence::CloneSafe));
}

#[test]
fn a_manifest_that_has_outgrown_a_frame_is_replaced() {
    let (cluster, expected) = install("0.4.1-crashed");
    let folder = OperatorFolder::open(&cluster.dir()).unwrap();
    let mut body = serde_json::to_value(Manifest::clone(&folder.manifest)).unwrap();
    let ranges = body["skipped_epochs"].as_array_mut().unwrap();
    // As if each of these resumes had followed the init.
    let added = (1..530_000).map(|it| json!({"start": 2 * it, "end": 2 * it + 1}));
    ranges[0]["start"] = json!(2 * 530_000);
    ranges.splice(..0, added);
    let swollen: Manifest = serde_json::from_value(body).unwrap();
    assert!(!swollen.fits_in_a_frame());
    let text = Manifest::to_json(&folder.sign(swollen));
    for dir in NODES.iter().map(|&node| cluster.node_dir(node)).chain([cluster.dir()]) {
        fs::write(dir.join("manifest.json"), &text).unwrap();
    }
    start(&cluster, &NODES);
    await_halt(&cluster);
    let names = ["manifest.json", "access.json", "operator/ledgers.json"];
    let files = || names.map(|it| fs::read(cluster.dir().join(it)).unwrap());
    let before = files();
    succeeds(&cluster, "salvage --dry-run");
    assert!(files() == before, "a dry run has changed the folder");
    salvage(&cluster);
    expected.check(&cluster);
    assert!(fs::metadata(cluster.dir().join("manifest.json")).unwrap().len() < 100_000);
}

/// That ledger has a hashed era among its epochs, which outranked every later one.
#[test]
fn a_ledger_that_an_upgrade_has_spoilt_can_redo_a_salvage() {
    let (cluster, mut expected) = install("0.4.1-after-3fe51b93-stopped");
    let snapshots = || {
        cluster.wait_until_whole().unwrap();
        NODES.map(|node| Disk::Old(cluster.snapshot(node).unwrap()))
    };
    let halt_on = |disks: &[Disk; 8], nodes: &[usize]| {
        cluster.kill(&NODES);
        for (node, disk) in NODES.into_iter().zip(disks) {
            cluster
                .restart(node, if nodes.contains(&node) { disk } else { &Disk::Honest })
                .unwrap();
        }
        await_halt(&cluster);
    };
    let ask = |command| ask(&mut log_in(&cluster, 1, "writer"), command);
    start(&cluster, &NODES);
    resume(&cluster);
    assert_eq!(ask("PAWL.SET gone:key 6 retired"), "OK");
    let before_the_erasure = snapshots();
    succeeds(&cluster, "erase gone: --yes");
    let wrong = snapshots();
    expected.rewrite_some(&mut log_in(&cluster, 1, "writer"));
    assert_eq!(ask("SET fence on"), "OK");
    let right = snapshots();

    halt_on(&wrong, &NODES);
    succeeds(&cluster, "salvage --yes");
    assert_eq!(ask("SET {fence}:other value"), "OK");
    succeeds(&cluster, "erase {fence}: --yes");
    let mistaken = cluster.status().unwrap().shards[0].replicas[0].node;
    halt_on(&right, &Vec::from_iter(NODES.into_iter().filter(|&it| it != mistaken)));
    assert_says(&fails(&cluster, "salvage --yes --accept-loss"), "--redo");
    succeeds(&cluster, "salvage --yes --accept-loss --redo");
    import_history(&cluster, 2);
    halt_on(&before_the_erasure, &[mistaken]);
    succeeds(&cluster, "salvage --yes --no-redo");
    assert_eq!([ask("EXISTS gone:key {fence}:other"), ask("DEL fence")], ["0", "1"]);
    expected.check(&cluster);
}

#[derive(Deserialize)]
struct Expected {
    registers: Vec<Register>,
    #[serde(default)]
    hashes: BTreeMap<String, BTreeMap<String, String>>,
    logins: Vec<Login>,
    /// The acknowledged writes that a mistaken salvage missed. `registers` has what it served.
    #[serde(default)]
    missed: Vec<Register>,
    /// The keys that were written or deleted after that salvage, in Base64.
    #[serde(default)]
    written_since: BTreeSet<String>,
}

/// The key and the value are in Base64.
#[derive(Debug, Deserialize)]
struct Register {
    key: String,
    version: u64,
    value: Option<String>,
    lost: bool,
}

#[derive(Debug, Deserialize)]
struct Login {
    user: String,
    password: String,
    role: String,
    prefix: String,
    revoked: bool,
}

fn opens_whole(archive: &str, bring_back: fn(&Cluster)) {
    let (cluster, mut expected) = install(archive);
    start(&cluster, &NODES);
    bring_back(&cluster);
    // The others had leases or majorities, or were planned before either.
    let defence =
        if archive.contains("clone-safe") { Defence::CloneSafe } else { Defence::Majority };
    let cells = OperatorFolder::open(&cluster.dir()).unwrap().manifest.cells.clone().unwrap();
    assert_eq!((cells.defence, cells.cells().len()), (defence, 1));
    expected.check_through_restarts(&cluster);
}

/// The release's own disks then come back in a salvage.
fn forgets_tombstones(archive: &str) {
    let (cluster, expected) = install(archive);
    let old_disks = NODES.map(|node| Disk::Old(cluster.snapshot(node).unwrap()));
    let is_kept = |it: &&Register| it.version > 0 || it.value.is_some() || it.lost;
    let kept = expected.registers.iter().filter(is_kept).count();
    assert!(kept < expected.registers.len());
    let held = |node| -> u64 {
        let metrics = ["pawl_registers", "pawl_notary_registers"];
        metrics.iter().map(|name| cluster.metric(node, name).unwrap()).sum()
    };
    let check_once_forgotten = || {
        cluster.wait_until_whole().unwrap();
        eventually("the tombstones to go", || NODES.iter().all(|&it| held(it) as usize == kept));
        expected.check(&cluster);
    };
    start(&cluster, &NODES);
    resume(&cluster);
    check_once_forgotten();

    let replicas = cluster.status().unwrap().shards.remove(0).replicas;
    cluster.kill(&NODES);
    for (node, old) in NODES.into_iter().zip(&old_disks) {
        let is_old = replicas[..2].iter().any(|it| it.node == node);
        cluster.restart(node, if is_old { old } else { &Disk::Honest }).unwrap();
    }
    salvage(&cluster);
    check_once_forgotten();
}

fn imports_whole(archive: &str) {
    let (cluster, folder) = (launch(), tempfile::tempdir().unwrap());
    let expected = unpack(archive, folder.path());
    succeeds(&cluster, &format!("import {}", folder.path().join("export.jsonl").display()));
    let client = &mut connect(&cluster, 0);
    expected.registers.iter().filter(|it| !it.lost).for_each(|it| it.check(client));
    expected.check_hashes(client);
}

/// This machine has no receipt for what an archive holds.
fn resume(cluster: &Cluster) {
    succeeds(cluster, "resume --accept-old-folder");
}

fn salvage(cluster: &Cluster) {
    await_halt(cluster);
    succeeds(cluster, "salvage --yes --accept-old-folder");
}

fn await_halt(cluster: &Cluster) {
    NODES.iter().for_each(|&node| drop(http_get(cluster, node, "/healthz")));
    eventually("a halt", || cluster.status().unwrap().shards_in(ShardState::Halted).len() == 2);
}

/// Only the addresses differ from the archive's, so that the nodes have free ports.
fn install(archive: &str) -> (Cluster, Expected) {
    let cluster = Cluster::plan(&Plan { nodes: 9, insecure_clients: false, ..plan(&[]) }).unwrap();
    let dirs = cluster.nodes().map(|node| cluster.node_dir(node)).chain([cluster.dir()]);
    let addresses = Vec::from_iter(dirs.map(|dir| (Addresses::load(&dir).unwrap(), dir)));
    fs::remove_dir_all(cluster.dir()).unwrap();
    let expected = unpack(archive, &cluster.dir());
    addresses.iter().for_each(|(addresses, dir)| addresses.save(dir).unwrap());
    (cluster, expected)
}

fn unpack(archive: &str, dir: &Path) -> Expected {
    fs::create_dir_all(dir).unwrap();
    let archive = format!("{ARCHIVES}/{archive}.tar.gz");
    assert!(Command::new("tar").args(["xzf", &archive, "-C"]).arg(dir).status().unwrap().success());
    serde_json::from_slice(&fs::read(dir.join("expected.json")).unwrap()).unwrap()
}

impl Expected {
    fn take_in_missed(&mut self) {
        assert!(!self.missed.is_empty());
        for missed in self.missed.drain(..) {
            let served = self.registers.iter_mut().find(|it| it.key == missed.key).unwrap();
            *served = missed;
        }
    }

    fn check_through_restarts(&mut self, cluster: &Cluster) {
        self.check(cluster);
        assert_eq!(BTreeSet::from_iter(cluster.active_nodes().unwrap()), NODES.into());

        // What this build writes must outrank the old records, and both must outlast each kind of restart.
        self.rewrite_some(&mut log_in(cluster, 1, "writer"));
        cluster.kill(&NODES);
        start(cluster, &NODES);
        salvage(cluster);
        self.check(cluster);

        succeeds(cluster, "stop");
        NODES.iter().for_each(|&node| cluster.wait_for_exit(node).unwrap());
        start(cluster, &NODES);
        resume(cluster);
        self.check(cluster);
    }

    fn check(&self, cluster: &Cluster) {
        cluster.wait_until_whole().unwrap();
        let lost = self.registers.iter().filter(|it| it.lost).count();
        assert_eq!(cluster.status().unwrap().lost(), lost);
        for node in NODES {
            eventually("a ready node", || http_get(cluster, node, "/readyz") == "ready\n");
            let client = &mut log_in(cluster, node, "reader");
            self.registers.iter().for_each(|register| register.check(client));
            self.check_hashes(client);
            self.logins.iter().for_each(|login| login.check(cluster, node));
        }

        let export = cluster.operate(&["export", "--skip-lost"]).unwrap().success().unwrap().stdout;
        let mut known = BTreeSet::from_iter(self.registers.iter().map(|it| decode(&it.key)));
        known.extend(self.hashes.keys().cloned().map(Vec::from));
        for line in export.lines() {
            let line: serde_json::Value = serde_json::from_str(line).unwrap();
            let key =
                line["key"].as_str().map(Vec::from).or(line["key_base64"].as_str().map(decode));
            assert!(key.is_none_or(|key| known.contains(&key)), "nobody wrote {line}");
        }
    }

    fn check_hashes(&self, client: &mut Connection) {
        for (key, fields) in &self.hashes {
            let found: BTreeMap<_, _> = redis::cmd("HGETALL").arg(key).query(client).unwrap();
            assert_eq!(found, *fields, "{key}");
        }
    }

    fn rewrite_some(&mut self, client: &mut Connection) {
        let can_rise = |register: &&mut Register| register.version < pawl_core::MAX_VERSION;
        for register in self.registers.iter_mut().step_by(3).filter(can_rise) {
            let version = (register.version > 0).then_some(register.version + 1);
            let mut command = redis::cmd(if version.is_some() { "PAWL.SET" } else { "SET" });
            command.arg(decode(&register.key)).arg(version).arg("rewritten").exec(client).unwrap();
            register.version = version.unwrap_or(0);
            register.value = Some(BASE64_STANDARD.encode("rewritten"));
            register.lost = false;
        }
    }
}

impl Register {
    fn check(&self, client: &mut Connection) {
        let found = redis::cmd("PAWL.GET").arg(decode(&self.key)).query(client);
        let found = found.map_err(|error| error.code().unwrap_or("disconnected").to_owned());
        let whole = (self.version, self.value.as_deref().map(decode));
        assert_eq!(found, if self.lost { Err("LOST".to_owned()) } else { Ok(whole) }, "{self:?}");
    }
}

impl Login {
    fn check(&self, cluster: &Cluster, node: usize) {
        let client = &mut open(&tls_client(cluster, node));
        let mut expect = |command: &str, reply| {
            assert_eq!(ask(client, command), reply, "{command} on node {node} by {self:?}");
        };
        let log_in = format!("AUTH {} {}", self.user, self.password);
        if self.revoked {
            return expect(&log_in, "WRONGPASS");
        }
        expect(&log_in, "OK");
        expect("GET m:{acme}:none", "nil");
        expect("GET m:{other}:none", if self.prefix.is_empty() { "nil" } else { "NOPERM" });
        let refusal = if self.role == "writer" { "STALE" } else { "NOPERM" };
        expect("PAWL.SET m:{acme}:cl\u{e9} 1 retired", refusal);
    }
}

fn decode(base64: &str) -> Vec<u8> {
    BASE64_STANDARD.decode(base64).unwrap()
}
