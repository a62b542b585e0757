//! The operator's steps, where one cell needs them and another does not.

use pawl_chaos::cluster::{Cluster, Disk, Members, Plan, ShardState};
use pawl_core::{Cell, Cells, Defence};
use pawl_plan::OperatorFolder;

use crate::support::*;

const SECOND: [usize; 5] = [5, 6, 7, 8, 9];

/// Key `b` is in the first cell, and key `a` in the second.
fn launch_two_cells() -> Cluster {
    let shard = |nodes: [usize; 5]| Members { replicas: nodes.into(), notaries: Vec::new() };
    let placement = Some(vec![shard(ALL), shard(SECOND)]);
    let cluster = Cluster::plan(&Plan { nodes: 10, shards: 2, placement, ..plan(&[]) }).unwrap();
    let cells = Cells::new(Defence::Majority, vec![Cell::of_equals(0..5), Cell::of_equals(5..10)]);
    let change = |manifest: &mut pawl_trust::Manifest| {
        manifest.set_cells(cells);
        Ok(())
    };
    OperatorFolder::open(&cluster.dir()).unwrap().change_manifest(change).unwrap();
    cluster.nodes().for_each(|node| cluster.start(node).unwrap());
    succeeds(&cluster, "init");
    cluster.wait_until_whole().unwrap();
    answers(&cluster, 0, "SET b first", "OK");
    answers(&cluster, 9, "SET a second", "OK");
    cluster
}

fn restart(cluster: &Cluster, nodes: &[usize]) {
    cluster.kill(nodes);
    nodes.iter().for_each(|&node| cluster.restart(node, &Disk::Empty).unwrap());
}

/// On a new connection each time, since a node closes its connections until it is admitted.
#[track_caller]
fn answers(cluster: &Cluster, node: usize, command: &str, reply: &str) {
    within(HEALING, command, || (ask(&mut connect(cluster, node), command) == reply).then_some(()));
}

fn await_status(cluster: &Cluster, phrase: &str) {
    eventually(phrase, || cluster.operate(&["status"]).unwrap().stdout.contains(phrase));
}

fn assert_never_started_afresh(cluster: &Cluster, nodes: &[usize]) {
    assert!(nodes.iter().all(|&node| !cluster.log(node).contains("start afresh")));
}

#[test]
fn a_cell_is_readmitted_alone_and_meanwhile_the_other_takes_commands() {
    let cluster = launch_two_cells();
    restart(&cluster, &[5, 6, 7]);
    await_status(&cluster, "too few voters stayed up to admit nodes 5-7");
    assert_says(&fails(&cluster, "reset --version 1 a value --yes"), "pawl readmit");
    succeeds(&cluster, "reset --version 1 {b}:other value --yes");
    restart(&cluster, &[0]);
    answers(&cluster, 0, "SET b later", "OK");

    assert_says(&succeeds(&cluster, "readmit --yes"), "Readmitted: nodes 5-7");
    answers(&cluster, 0, "GET a", "second");
    assert_never_started_afresh(&cluster, &[1, 2, 3, 4, 8, 9]);
}

#[test]
fn a_readmission_waits_for_voters_that_are_slow_to_answer() {
    let cluster = launch_two_cells();
    restart(&cluster, &[5, 6, 7]);
    await_status(&cluster, "too few voters stayed up to admit nodes 5-7");
    cluster.pause_all(&[5, 6, 7]);
    await_status(&cluster, "No answer has come from nodes 5-7, which may be busy");
    let mut readmit = cluster.begin(&["readmit", "--yes"]).unwrap();
    // The first such line is that of any command.
    eventually("it to wait for the voters", || {
        readmit.has_exited() || readmit.stderr().matches("Waiting for").count() > 1
    });
    [5, 6, 7].into_iter().for_each(|node| cluster.unpause(node));
    assert_says(&readmit.finish().unwrap().success().unwrap().stdout, "Readmitted");
    answers(&cluster, 0, "GET a", "second");
}

#[test]
fn a_node_that_waits_to_be_admitted_says_so_of_another_cells_keys() {
    let cluster = launch_two_cells();
    restart(&cluster, &[5, 6, 7]);
    eventually("that refusal", || {
        let reply = redis::cmd("GET").arg("b").query::<String>(&mut connect(&cluster, 5));
        reply.is_err_and(|it| it.to_string().contains("has not been admitted"))
    });
}

#[test]
fn a_cell_is_readmitted_or_salvaged_while_the_other_is_off() {
    let cluster = launch_two_cells();
    cluster.kill(&SECOND);
    restart(&cluster, &[0, 1, 2]);
    await_status(&cluster, "too few voters stayed up to admit nodes 0-2");
    let said = fails(&cluster, "readmit --yes");
    assert_says(&said, "Readmitted: nodes 0-2");
    assert_says(&said, "Start or reconnect nodes 5-9");
    answers(&cluster, 0, "SET b later", "OK");

    cluster.kill(&ALL);
    start(&cluster, &ALL);
    eventually("a halt", || cluster.status().unwrap().shards_in(ShardState::Halted) == [0]);
    succeeds(&cluster, "salvage --shard 0 --yes");
    answers(&cluster, 0, "GET b", "later");
}

#[test]
fn a_cell_that_misses_a_resume_keeps_no_other_closed_and_loses_nothing() {
    let cluster = launch_two_cells();
    succeeds(&cluster, "stop");
    cluster.nodes().for_each(|node| cluster.wait_for_exit(node).unwrap());
    start(&cluster, &ALL);
    await_status(&cluster, "pawl resume");
    assert_says(&fails(&cluster, "resume --wait 1"), "cannot resume shard 1");
    answers(&cluster, 0, "SET b later", "OK");

    start(&cluster, &SECOND);
    assert_says(&fails(&cluster, "resume"), "pawl readmit");
    await_status(&cluster, "pawl readmit");
    assert_says(&succeeds(&cluster, "readmit --yes"), "pawl resume");
    succeeds(&cluster, "resume");
    answers(&cluster, 0, "GET a", "second");
    answers(&cluster, 9, "GET b", "later");
}

/// The two might only be cut off, and pass each other's checks.
#[test]
fn a_clone_safe_cell_sheds_two_dead_voters_only_across_a_stop() {
    let placement = Some(vec![Members { replicas: ALL.into(), notaries: Vec::new() }; 4]);
    let cluster =
        Cluster::launch(&Plan { nodes: 7, placement, clone_safe: true, ..plan(&[]) }).unwrap();
    answers(&cluster, 0, "SET key value", "OK");
    cluster.kill(&[5, 6]);
    let retire = "retire --node 5 --node 6 --yes";
    assert_says(&fails(&cluster, retire), "pawl stop");
    answers(&cluster, 0, "GET key", "value");

    succeeds(&cluster, "stop");
    ALL.iter().for_each(|&node| cluster.wait_for_exit(node).unwrap());
    start(&cluster, &ALL);
    succeeds(&cluster, "resume --wait 1");
    succeeds(&cluster, retire);
    restart(&cluster, &[0]);
    answers(&cluster, 0, "GET key", "value");
    cluster.wait_until_whole().unwrap();
}
