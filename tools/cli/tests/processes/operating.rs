//! The operator's commands.

use std::process::Command;
use std::time::Duration;
use std::{io, thread};

use pawl_chaos::cluster::{Cluster, Disk, End, Link, Plan, ReplicaState, ShardState};

use crate::support::*;

#[test]
fn nothing_serves_before_init_and_a_second_init_is_refused() {
    let cluster = Cluster::plan(&plan(&[])).unwrap();
    start(&cluster, &ALL[..3]);
    assert_says(&fails(&cluster, "init --wait=0"), "cannot initialise shards 0-3");
    assert_says(&fails(&cluster, "status"), "pawl init");
    assert_ne!(ask(&mut connect(&cluster, 0), "GET key"), "nil");

    let waiting = cluster.begin(&["init"]).unwrap();
    start(&cluster, &ALL[3..]);
    waiting.finish().unwrap().success().unwrap();
    assert_eq!(ask(&mut connect(&cluster, 0), "SET key value"), "OK");
    cluster.wait_until_whole().unwrap();
    let status = succeeds(&cluster, "status");
    assert_eq!(Vec::from_iter(status.lines().skip(1)), ["1 rack: 127.0.0.1 (nodes 0-4)."]);
    assert_says(&fails(&cluster, "init"), "initialised already");
    assert_eq!(ask(&mut connect(&cluster, 1), "GET key"), "value");

    cluster.kill(&ALL);
    ALL.iter().for_each(|&node| cluster.restart(node, &Disk::Empty).unwrap());
    eventually("a halt", || cluster.status().unwrap().shards_in(ShardState::Halted).len() == 4);
    assert_says(&fails(&cluster, "init"), "initialised already");
    assert_ne!(ask(&mut connect(&cluster, 0), "GET key"), "nil");
}

#[test]
fn an_init_excludes_other_commands_and_can_be_run_again_if_killed() {
    let cluster = Cluster::plan(&Plan { proxied: vec![End::Operator], ..plan(&[]) }).unwrap();
    start(&cluster, &ALL);
    cluster.network().set_incoming(End::Operator, Link::Slow(Duration::from_millis(200)));
    let first = cluster.begin(&["init"]).unwrap();
    eventually("its first step", || cluster.dir().join("operator/ledgers.json").exists());
    // With no replies it can go no further.
    cluster.network().set_incoming(End::Operator, Link::Cut);
    assert_says(&fails(&cluster, "init"), "another init");
    drop(first);

    cluster.network().heal();
    succeeds(&cluster, "init");
    assert_eq!(ask(&mut connect(&cluster, 0), "SET key value"), "OK");
}

#[test]
fn a_stop_with_one_node_down_resumes_from_one_true_disk_and_only_once() {
    let cluster = launch();
    assert_eq!(ask(&mut connect(&cluster, 0), "SET key old"), "OK");
    cluster.kill(&[4]);
    assert_eq!(ask(&mut connect(&cluster, 0), "SET key stopped"), "OK");
    assert_says(&succeeds(&cluster, "stop"), "node 4");
    ALL.iter().for_each(|&node| cluster.wait_for_exit(node).unwrap());
    assert_eq!(cluster.crashed(), [0; 0]);
    let true_disk = Disk::Old(cluster.snapshot(0).unwrap());

    (0..4).for_each(|node| cluster.restart(node, &Disk::Empty).unwrap());
    start(&cluster, &[4]);
    assert_says(&fails(&cluster, "resume"), "no disk matches");
    cluster.restart(0, &true_disk).unwrap();
    succeeds(&cluster, "resume");
    assert_eq!(ask(&mut connect(&cluster, 4), "GET key"), "stopped");

    heals(&mut connect(&cluster, 4), "SET key new", "OK");
    cluster.kill(&ALL);
    cluster.restore(0, &true_disk).unwrap();
    start(&cluster, &ALL);
    assert_says(&fails(&cluster, "resume"), "no planned stop is on record");
}

#[test]
fn salvage_needs_a_yes_and_outweighs_three_old_disks() {
    let cluster = launch();
    assert_eq!(ask(&mut connect(&cluster, 0), "SET key old"), "OK");
    let old = [0, 1, 2].map(|node| Disk::Old(cluster.snapshot(node).unwrap()));
    assert_eq!(ask(&mut connect(&cluster, 0), "SET key new"), "OK");
    assert_says(&succeeds(&cluster, "salvage --yes"), "nothing to salvage");
    cluster.kill(&ALL);
    (0..3).for_each(|node| cluster.restore(node, &old[node]).unwrap());
    start(&cluster, &ALL);
    eventually("a halt", || cluster.status().unwrap().shards_in(ShardState::Halted).len() == 4);

    assert_says(
        &lacks_consent(&cluster, "salvage"),
        "ASSUMES, for shards 0-3, that at least 2 replicas",
    );
    assert_says(&fails(&cluster, "stop"), "Nothing was changed");
    succeeds(&cluster, "salvage --shard=2 --yes");
    assert_eq!(cluster.status().unwrap().shards_in(ShardState::Halted), [0, 1, 3]);
    succeeds(&cluster, "salvage --yes");
    assert_eq!(ask(&mut connect(&cluster, 0), "GET key"), "new");
}

#[test]
fn a_report_on_200_shards_fits_a_screen_and_one_on_a_single_shard_shows_each_copy() {
    let cluster = Cluster::launch(&Plan { shards: 200, ..plan(&[]) }).unwrap();
    let old = Disk::Old(cluster.snapshot(0).unwrap());
    let mut client = connect(&cluster, 1);
    (0..100).for_each(|key| heals(&mut client, &format!("SET key{key} new"), "OK"));
    cluster.kill(&ALL);
    cluster.restore(0, &old).unwrap();
    cluster.restore(1, &Disk::Empty).unwrap();
    start(&cluster, &ALL[..4]);
    eventually("a halt", || cluster.status().unwrap().shards_in(ShardState::Halted).len() == 200);

    let report = succeeds(&cluster, "salvage --dry-run");
    let rows: usize = report.lines().map(|it| it.len().div_ceil(80).max(1)).sum();
    assert!(rows <= 24, "{report}");
    assert_says(&report, "100 registers, and the copies differ");
    assert_says(&report, "node 1: blank, in shards 0-199");
    assert_says(&report, "node 4: unreachable, LEFT OUT, in shards 0-199");
    assert_says(&succeeds(&cluster, "salvage --dry-run --shard 7"), "shard 7, node 1: 0 registers");
}

#[test]
fn a_slow_salvage_that_succeeds_logs_no_error() {
    let cluster = Cluster::launch(&Plan { proxied: vec![End::Operator], ..plan(&[]) }).unwrap();
    cluster.kill(&ALL);
    let before = ALL.map(|node| cluster.log(node).len());
    let errors = || ALL.map(|node| cluster.log(node)[before[node]..].matches("ERROR").count());
    start(&cluster, &ALL);
    eventually("every node to log the halt", || !errors().contains(&0));
    cluster.network().set_incoming(End::Operator, Link::Slow(Duration::from_millis(500)));
    assert_says(&succeeds(&cluster, "salvage --dry-run"), "Nothing was changed");

    let errors_of_the_halt = errors();
    assert_says(&succeeds(&cluster, "salvage --yes"), "Salvaged");
    let has_healed = |node| cluster.log(node)[before[node]..].contains("a witness to spare");
    eventually("every node to log the end of the halt", || ALL.into_iter().all(has_healed));
    assert_eq!(errors(), errors_of_the_halt, "{}", cluster.log(0));
}

#[test]
fn a_frozen_node_is_unreachable_and_then_no_other_can_stop() {
    let cluster = launch();
    succeeds(&cluster, "status --can-stop=1");
    cluster.pause(2);
    let status = cluster.status().unwrap();
    assert!(status.replicas().all(|it| (it.node == 2) == (it.state == ReplicaState::Unreachable)));
    assert_says(&succeeds(&cluster, "status"), "Unreachable, node 2");
    assert_says(&fails(&cluster, "status --can-stop=1"), "shards 0-3");
    succeeds(&cluster, "status --can-stop=2");
}

#[test]
fn sigterm_answers_every_write_that_it_has_begun() {
    let cluster = launch();
    let mut writer = connect(&cluster, 0);
    let writing = thread::spawn(move || {
        let replies = (0..).map(|count| (count, ask(&mut writer, &format!("SET count {count}"))));
        replies.into_iter().find(|(_, reply)| reply != "OK").unwrap()
    });
    let reader = &mut connect(&cluster, 1);
    eventually("writes", || ask(reader, "GET count").parse().is_ok_and(|count: u64| count > 20));
    cluster.terminate(0).unwrap();
    assert_eq!(cluster.crashed(), [0; 0]);

    let (unanswered, reply) = writing.join().unwrap();
    assert_eq!(reply, "disconnected");
    assert_eq!(ask(reader, "GET count"), (unanswered - 1_u64).to_string());
}

#[test]
fn sigterm_refuses_nothing_that_there_is_time_for() {
    let cluster = launch();
    stop_under_a_pipeline(connect(&cluster, 0), || cluster.terminate(0).unwrap());
}

#[test]
fn a_command_does_its_work_though_nobody_reads_its_output() {
    let cluster = launch();
    assert_eq!(ask(&mut connect(&cluster, 0), "SET key value"), "OK");
    cluster.kill(&ALL);
    start(&cluster, &ALL);
    eventually("a halt", || cluster.status().unwrap().shards_in(ShardState::Halted).len() == 4);

    let dir = format!("--dir={}", cluster.dir().display());
    for words in
        [&["salvage", "--yes", &dir][..], &["user", "list", &dir], &["completions", "bash"]]
    {
        let (_, closed) = io::pipe().unwrap();
        let mut command = Command::new(PAWL);
        command.env("XDG_STATE_HOME", cluster.dir().with_file_name("operator-state"));
        let status = command.args(words).stdout(closed).status().unwrap();
        assert!(status.success(), "{words:?} ended with {status}");
    }
    heals(&mut connect(&cluster, 0), "GET key", "value");
}

#[test]
fn a_node_that_is_given_the_folder_of_the_plan_suggests_its_own() {
    let cluster = Cluster::plan(&plan(&[])).unwrap();
    assert_says(&fails(&cluster, "node"), &cluster.dir().join("node-I").display().to_string());
}

#[test]
fn a_peer_format_is_required_only_once_every_node_speaks_it() {
    let cluster = launch();
    let lowest =
        || pawl_plan::OperatorFolder::open(&cluster.dir()).unwrap().manifest.lowest_peer_format;
    let next = format!("require-format {}", pawl_wire::FORMAT_VERSION + 1);
    assert_says(&fails(&cluster, &next), "still runs on nodes 0-4");
    assert_eq!(lowest(), 0);
    assert_says(&succeeds(&cluster, "require-format"), "shut out for good");
    assert_eq!(lowest(), pawl_wire::FORMAT_VERSION);
    assert_says(&fails(&cluster, "require-format 1"), "can only be raised");
    succeeds(&cluster, "status");
}

/// Vouches for 16,384 shards of twelve members come to as much, but such a cluster is too large to test.
#[test]
fn orders_that_would_not_fit_in_one_frame_are_carried_out() {
    let cluster = launch();
    heals(&mut connect(&cluster, 0), "SET key value", "OK");
    // Every fence lists the ballots of the salvages that were abandoned, in eight bytes each. The last ballot
    // is put above them.
    let last = pawl_wire::MAX_FRAME_BYTES / 8 / 3;
    let path = cluster.dir().join("operator/ledgers.json");
    let ledgers = std::fs::read_to_string(&path).unwrap();
    let ledgers = ledgers
        .replace(r#""ballot": "#, &format!(r#""ballot": {last}"#))
        .replace(r#""unvouched": []"#, &format!(r#""unvouched": {:?}"#, Vec::from_iter(2..last)));
    assert!(8 * ledgers.matches(',').count() > pawl_wire::MAX_FRAME_BYTES);
    std::fs::write(&path, ledgers).unwrap();
    stop_and_start(&cluster);
    succeeds(&cluster, "resume");
    heals(&mut connect(&cluster, 0), "GET key", "value");
}
