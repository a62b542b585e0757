//! What every command does from a copy of the operator's folder that is behind.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use pawl_chaos::cluster::Cluster;

use self::Duty::*;
use crate::key_procedures::{Company, TAKE_OVER};
use crate::logins::launch_secure;
use crate::rotation::{BEGIN, FINISH, copy_of, files_in, operate_in};
use crate::support::*;

#[derive(Clone, Copy, PartialEq)]
enum Duty {
    /// It only looks, so it says that the copy is behind, and saves nothing.
    Says,
    /// It needs only what a copy can learn from the nodes.
    CatchesUp,
    /// It does that too, but refuses if the copy is behind on keys.
    HandsOutKeys,
}

const COMMANDS: &[(&str, Duty)] = &[
    ("status", Says),
    ("status --json", Says),
    ("status --can-stop 0", Says),
    ("lost", Says),
    ("history", Says),
    ("history --json", Says),
    ("user list", Says),
    ("init", CatchesUp),
    ("resume", CatchesUp),
    ("salvage --dry-run", CatchesUp),
    ("readmit --dry-run", CatchesUp),
    ("rebalance --dry-run", CatchesUp),
    ("replace --node 0 --dry-run", CatchesUp),
    ("reset key value --version 1 --dry-run", CatchesUp),
    ("erase prefix --dry-run", CatchesUp),
    ("require-format", CatchesUp),
    ("user add late --role reader", CatchesUp),
    ("retire --node 0 --dry-run", HandsOutKeys),
    ("rotate-keys --dry-run", HandsOutKeys),
    ("rotate-keys --finish --dry-run", HandsOutKeys),
    ("rotate-keys --forget-disk-keys --dry-run", HandsOutKeys),
    ("certificate --name pawl.example", HandsOutKeys),
    ("certificate --node 0 --host 127.0.0.1", HandsOutKeys),
    ("observer", HandsOutKeys),
    ("add", HandsOutKeys),
    ("stop", CatchesUp),
];
/// These read no more of the operator's folder than `clients`, or only change the form of one file.
/// `keep` never ends, and changes the folder only as `replace` does.
const UNCONCERNED: &str = "dev get set del watch import export plan node proxy encrypt-keys bench check chaos \
                           completions help keep";

#[test]
fn every_command_is_in_the_table() {
    let help = String::from_utf8(Command::new(PAWL).arg("help").output().unwrap().stdout).unwrap();
    let lines = help.lines().skip_while(|it| *it != "Commands:").skip(1);
    let offered = BTreeSet::from_iter(lines.map_while(|it| it.split_whitespace().next()));
    let listed = COMMANDS.iter().filter_map(|it| it.0.split(' ').next());
    assert_eq!(offered, listed.chain(UNCONCERNED.split_whitespace()).collect());
}

#[test]
fn every_command_says_that_its_copy_has_missed_a_change() {
    let cluster = launch_secure();
    let old = copy_of(&cluster.dir());
    for (command, _) in COMMANDS.iter().filter(|it| it.1 == Says) {
        let (code, said) = attempt(old.path(), command);
        assert!(code == 0 && !said.contains("behind:"), "{command}: {said}");
    }
    succeeds(&cluster, "observer");
    for &(command, duty) in COMMANDS {
        let copy = copy_of(old.path());
        let (_, said) = attempt(copy.path(), command);
        let phrase = if duty == Says { "folder is behind" } else { "was behind" };
        assert!(said.contains(phrase), "{command}: {said}");
        assert!(duty != Says || contents(copy.path(), "") == contents(old.path(), ""), "{command}");
    }
}

#[test]
fn no_command_hands_out_keys_from_a_copy_that_has_missed_a_step_of_a_rotation() {
    let (cluster, company) = (launch_secure(), Company::new());
    succeeds(&cluster, BEGIN);
    let old = copy_of(&cluster.dir());
    company.begin_rotation(&cluster, &cluster.dir()).unwrap();
    let signed = company.sign(&cluster.dir(), 0, "next-certificate.csr", 90);
    let install = format!("certificate --install {signed}");
    let real = [BEGIN, FINISH, "retire --node 0 --yes", &install].map(|it| (it, HandsOutKeys));
    for &(command, duty) in real.iter().chain(COMMANDS).filter(|it| it.1 != CatchesUp) {
        let copy = copy_of(old.path());
        let (code, said) = attempt(copy.path(), command);
        assert!(said.contains("a later step of a rotation"), "{command}: {said}");
        assert_eq!(code, i32::from(duty == HandsOutKeys), "{command}: {said}");
        for files in ["keys.json", "enclave.json", "key.json", ".pem", ".csr", "cluster.json"] {
            assert!(contents(copy.path(), files) == contents(old.path(), files), "{command}");
        }
    }
}

#[test]
fn a_copy_lists_the_users_that_are_in_force_or_fails() {
    let cluster = launch_secure();
    let copy = copy_of(&cluster.dir());
    succeeds(&cluster, "user add ann --role reader");
    succeeds(&cluster, "user remove reader");
    let listed = operate_in(copy.path(), "user list");
    assert!(listed.status.success());
    assert_eq!(listed.stdout, operate_in(&cluster.dir(), "user list").stdout);
    assert_says(&String::from_utf8(listed.stderr).unwrap(), "changed the users");
    cluster.kill(&ALL);
    let (code, said) = attempt(copy.path(), "user list");
    assert!(code == 1 && said.contains("may not be the one in force"), "{said}");
}

#[test]
fn a_copy_that_no_node_answers_issues_a_certificate_only_on_the_operators_word_even_after_its_own_stop()
 {
    let cluster = launch_secure();
    let copy = copy_of(&cluster.dir());
    succeeds(&cluster, "stop");
    cluster.nodes().for_each(|node| cluster.wait_for_exit(node).unwrap());
    let (command, before) = ("certificate --name pawl.example", contents(copy.path(), ".pem"));
    let (code, said) = attempt(copy.path(), command);
    assert!(code == 1 && said.contains("no node answers"), "{said}");
    assert!(contents(copy.path(), ".pem") == before);
    assert_eq!(attempt(copy.path(), &format!("{command} --accept-old-folder")).0, 0);
    assert_says(&attempt(&cluster.dir(), command).1, "no node answers");
}

#[test]
fn a_copy_that_has_caught_up_says_that_its_password_is_dead() {
    let cluster = launch_secure();
    let copy = copy_of(&cluster.dir());
    assert!(!succeeds(&cluster, "user rotate writer").contains("behind"));
    for command in ["user rotate writer --finish", "status"] {
        assert_says(&attempt(copy.path(), command).1, "clients/writer.password");
    }
    assert!(!succeeds(&cluster, "status").contains("writer.password"));
}

#[test]
fn another_copy_does_not_take_a_planned_stop_for_a_crash() {
    let (cluster, copy) = stopped_by_another_copy();
    let (_, said) = attempt(copy.path(), "status");
    assert!(said.contains("Use the newest copy") && !said.contains("salvage"), "{said}");
    let (code, said) = attempt(copy.path(), "salvage --yes");
    assert!(code == 1 && said.contains("old copy"), "{said}");
    succeeds(&cluster, "resume");
    assert_eq!(attempt(copy.path(), "resume").0, 0);
}

#[test]
fn it_can_salvage_if_the_copy_that_made_the_stop_is_lost() {
    let (cluster, copy) = stopped_by_another_copy();
    attempt(copy.path(), "resume --accept-old-folder");
    let (code, said) = attempt(copy.path(), "salvage --yes");
    assert_eq!(code, 0, "{said}");
    heals(&mut connect(&cluster, 0), "GET key", "value");
}

#[test]
fn a_dry_run_of_a_rotation_fails_where_the_rotation_would() {
    let cluster = launch();
    let copy = copy_of(&cluster.dir());
    let fails_with = |dir: &Path, phrase| {
        for command in ["rotate-keys --dry-run", BEGIN] {
            let (code, said) = attempt(dir, command);
            assert!(code == 1 && said.contains(phrase), "{command}: {said}");
        }
    };
    cluster.start(cluster.add(&[]).unwrap()).unwrap();
    fails_with(copy.path(), "needs the keys of node 5");
    let before = contents(&cluster.dir(), "keys.json");
    for command in ["rotate-keys --dry-run", &format!("{TAKE_OVER} --dry-run")] {
        succeeds(&cluster, command);
    }
    assert!(contents(&cluster.dir(), "keys.json") == before);
    cluster.kill(&[5]);
    fails_with(&cluster.dir(), "has not heard from node 5");
}

fn stopped_by_another_copy() -> (Cluster, tempfile::TempDir) {
    let cluster = launch();
    let copy = copy_of(&cluster.dir());
    succeeds(&cluster, "set key value");
    stop_and_start(&cluster);
    eventually("the nodes to start", || {
        let (_, said) = attempt(&cluster.dir(), "status");
        said.contains("5 of 5 nodes are up") && said.contains("Halted")
    });
    (cluster, copy)
}

fn attempt(dir: &Path, command: &str) -> (i32, String) {
    let done = operate_in(dir, command);
    (done.status.code().unwrap(), String::from_utf8([done.stdout, done.stderr].concat()).unwrap())
}

/// Of the files whose names end so.
fn contents(dir: &Path, ending: &str) -> BTreeMap<PathBuf, Vec<u8>> {
    let files = files_in(dir).into_iter().filter(|it| it.to_str().unwrap().ends_with(ending));
    files.map(|it| (it.strip_prefix(dir).unwrap().into(), fs::read(it).unwrap())).collect()
}
