//! A host that tries to bring a revoked password back.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use pawl_chaos::cluster::{Cluster, End, Link, Plan};
use pawl_client::Blocking;
use pawl_plan::OperatorFolder;
use pawl_trust::Role;

use crate::direct::Direct;
use crate::library::config;
use crate::logins::{log_in, password, tls_client};
use crate::support::*;

const FEW: [usize; 2] = [0, 1];
const MANY: [usize; 3] = [2, 3, 4];

#[test]
fn a_removal_is_not_confirmed_by_nodes_that_have_since_forgotten_it() {
    nodes_forget_while_the_command_runs(&Host::new(), "user remove writer");
}

#[test]
fn a_finished_rotation_is_not_confirmed_by_nodes_that_have_since_forgotten_it() {
    let mut host = Host::new();
    succeeds(&host.cluster, "user rotate writer");
    host.old_list = fs::read(host.cluster.dir().join("access.json")).unwrap();
    nodes_forget_while_the_command_runs(&host, "user rotate writer --finish");
}

/// Every node says that it has the change, but no more than three have it at any one time.
fn nodes_forget_while_the_command_runs(host: &Host, command: &str) {
    let cluster = &host.cluster;
    host.let_operator_reach_only(&FEW);
    let running = cluster.begin(&Vec::from_iter(command.split(' '))).unwrap();
    FEW.iter().for_each(|&node| eventually("the new list", || !host.can_log_in(node)));
    // Time for their replies to reach the operator.
    sleep(Duration::from_millis(200));

    cluster.network().isolate(End::Operator);
    cluster.kill(&FEW);
    cluster.network().set(|from, to| from != End::Operator && to != End::Operator, Link::Open);
    host.roll_back(&FEW);
    host.await_recovery(&FEW);
    host.let_operator_reach_only(&MANY);
    let said = running.finish().unwrap();
    assert!(!said.status.success(), "the command succeeded:\n{}", said.stdout);
    assert_says(&said.stderr, "may still work");
    assert_says(&said.stderr, command);

    cluster.kill(&MANY);
    cluster.network().heal();
    host.roll_back(&MANY);
    host.await_recovery(&MANY);
    let thief = &mut open(&tls_client(cluster, 4));
    assert_eq!(ask(thief, &host.old_login), "OK");
    heals(thief, "SET key stolen", "OK");

    succeeds(cluster, command);
    for nodes in [&FEW[..], &MANY] {
        host.roll_back(nodes);
        host.await_recovery(nodes);
    }
    assert!(!ALL.iter().any(|&node| host.can_log_in(node)));
}

#[test]
fn a_resume_that_began_before_a_removal_does_not_undo_it() {
    let host = Host::new();
    let cluster = &host.cluster;
    succeeds(cluster, "stop");
    ALL.iter().for_each(|&node| cluster.wait_for_exit(node).unwrap());
    let mut resume = cluster.begin(&["resume"]).unwrap();
    eventually("the resume to wait for nodes", || resume.stderr().contains("Waiting"));

    // The network cannot tell two commands apart, so a pause stands in for a cut of this one's links.
    resume.pause();
    start(cluster, &ALL);
    assert_says(&is_unconcluded(cluster, "user remove writer"), "served throughout");
    host.roll_back(&ALL);
    resume.unpause();
    resume.finish().unwrap().success().unwrap();

    let thief = &mut open(&tls_client(cluster, 0));
    ask(thief, &host.old_login);
    assert_eq!(ask(thief, "GET key"), "NOAUTH");
}

/// Node 4 brings the list of another copy of the folder: a second operator's, or one from a history that a restore
/// has abandoned. That list has the password, and the highest serial.
#[test]
fn no_list_from_another_copy_of_the_folder_undoes_a_revocation() {
    let mut host = Host::of(plan(&[]));
    succeeds(&host.cluster, "user remove writer");

    let copy = tempfile::tempdir().unwrap();
    fs::create_dir(copy.path().join("operator")).unwrap();
    fs::create_dir(copy.path().join("clients")).unwrap();
    for file in ["operator/keys.json", "manifest.json", "addresses.toml"] {
        fs::copy(host.cluster.dir().join(file), copy.path().join(file)).unwrap();
    }
    fs::write(copy.path().join("access.json"), &host.old_list).unwrap();
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
    let mut second = OperatorFolder::open(copy.path()).unwrap().dated(now);
    let [_, joiner] = ["ann", "bob"].map(|it| second.add_user(it, Role::Reader, vec![]).unwrap());
    host.old_list = second.access.to_json().into();
    host.roll_back(&[4]);
    host.await_recovery(&[4]);

    for node in ALL {
        let log_in = || ask(&mut open(&tls_client(&host.cluster, node)), &format!("AUTH {joiner}"));
        eventually("the other list to spread", || log_in() == "OK");
        assert!(!host.can_log_in(node), "node {node} lets the revoked password in");
    }
}

/// Key `a` is in shard 3, and `b` in shard 0. Only the disk of node 4 has their writes.
#[test]
fn a_salvage_revives_a_revoked_passwords_write_only_if_it_is_told_to() {
    let cluster = &Host::of(plan(&[])).cluster;
    let writer = &mut log_in(cluster, 4, "writer");
    let before = snapshots(cluster);
    heals(writer, "PAWL.SET a 2 late", "OK");
    let library = Blocking::connect(config(cluster, "writer")).unwrap();
    assert_eq!(library.wait(library.rotate("b", 2, "late")), Ok(()));
    succeeds(cluster, "user remove writer");
    cluster.kill(&ALL);
    (0..4).for_each(|node| cluster.restart(node, &before[node]).unwrap());
    start(cluster, &[4]);

    let said = cluster.operate(&["salvage", "--yes"]).unwrap();
    assert_eq!(said.status.code(), Some(1));
    assert_says(&said.stderr, "nothing was salvaged in shards 0, 3");
    assert_says(&said.stdout, "Salvaged, and serving: shards 1");
    for key in ["a", "b"] {
        assert_says(&said.stdout, &format!("version 2, by writer, only on node 4: {key}\n"));
    }

    succeeds(cluster, "salvage --yes --revive-revoked --shard 3");
    cluster.kill(&[4]);
    succeeds(cluster, "salvage --yes");
    start(cluster, &[4]);
    let reader = &mut log_in(cluster, 4, "reader");
    heals(reader, "GET a", "late");
    heals(reader, "GET b", "nil");
}

#[test]
fn a_removal_needs_a_write_quorum_and_a_name_that_was_in_the_list() {
    let cluster = Host::new().cluster;
    assert_says(&fails(&cluster, "user remove wrtier"), "there is no user wrtier");
    cluster.kill(&FEW);
    assert_says(&fails(&cluster, "user remove writer"), "may still work");
    start(&cluster, &[0]);
    assert_says(&is_unconcluded(&cluster, "user remove writer"), "Not reached: node 1");
}

#[test]
fn a_removal_needs_two_notaries_and_then_outlives_all_five_replicas() {
    let host = Host::of(Plan { trust_single_copies: true, ..plan_with_notaries(&[]) });
    let cluster = &host.cluster;
    cluster.kill(&NOTARIES[..2]);
    assert_says(&fails(cluster, "user remove writer"), "may still work");
    start(cluster, &NOTARIES[..1]);
    host.await_recovery(&NOTARIES[..1]);
    assert_says(&is_unconcluded(cluster, "user remove writer"), "Not reached: node 6");

    host.roll_back(&ALL);
    host.await_recovery(&ALL);
    assert!(!ALL.iter().any(|&node| host.can_log_in(node)));
}

/// Node 0 takes its peers for dead, so it does not know that it is cut off.
#[test]
fn a_revoked_password_that_is_welcomed_by_a_node_with_an_old_list_gets_no_read() {
    let host = Host::of(plan(&[]));
    let (cluster, peers, shards) = (&host.cluster, &ALL[1..], 4);
    let mut earlier = Direct::connect_with_a_digest(cluster, 0, &host.old_login);
    eventually("a read", || earlier.can_read(shards));

    cluster.kill(peers);
    cluster.pause(0);
    start(cluster, peers);
    assert_says(&is_unconcluded(cluster, "user remove writer"), "Not reached: node 0");
    cluster.kill(peers);
    cluster.unpause(0);

    let mut thief = Direct::connect_with_a_digest(cluster, 0, &host.old_login);
    for _ in 0..2 {
        assert!(!thief.can_read(shards), "a revoked password was shown a register");
        assert!(!earlier.can_read(shards), "its open connection was shown a register");
    }
}

#[test]
fn a_node_shows_nothing_to_a_read_that_came_after_its_peers_fell_silent() {
    read_beside_silent_peers(plan(&[]));
}

#[test]
fn nor_does_a_node_of_a_cluster_with_notaries() {
    read_beside_silent_peers(plan_with_notaries(&[]));
}

/// The read comes at once, so no clock has run out.
fn read_beside_silent_peers(plan: Plan) {
    let (shards, host) = (plan.shards, Host::of(plan));
    let mut client = Direct::connect_with_a_digest(&host.cluster, 0, &host.old_login);
    eventually("a read", || client.can_read(shards));
    for peer in host.cluster.nodes().skip(1) {
        host.cluster.pause(peer);
        let tasks = format!("/proc/{}/task", host.cluster.pid(peer).unwrap());
        let runs = |task: fs::DirEntry| {
            fs::read_to_string(task.path().join("stat")).is_ok_and(|it| !it.contains(") T "))
        };
        eventually("the pause", || !fs::read_dir(&tasks).unwrap().flatten().any(runs));
    }
    assert_ne!(client.try_read(shards), Some(true));
}

#[test]
fn a_second_rotation_does_not_quietly_retire_the_first_password() {
    let host = Host::new();
    succeeds(&host.cluster, "user rotate writer");
    assert_says(&fails(&host.cluster, "user rotate writer"), "--finish");
    assert!(host.can_log_in(0));
}

#[test]
fn a_password_is_not_called_revoked_if_no_rotation_has_replaced_it() {
    let cluster = Host::new().cluster;
    assert_says(&fails(&cluster, "user rotate writer --finish"), "still works");
    succeeds(&cluster, "user rotate writer");
    succeeds(&cluster, "user rotate writer --finish");
    assert_says(&fails(&cluster, "user rotate writer --finish"), "still works");
}

#[test]
fn an_old_copy_of_the_operators_folder_builds_on_what_it_has_missed() {
    let host = Host::new();
    let cluster = &host.cluster;
    let open = || OperatorFolder::open(&cluster.dir()).unwrap();
    let files = ["access.json", "manifest.json"].map(|file| cluster.dir().join(file));
    let old = files.each_ref().map(|file| fs::read(file).unwrap());
    succeeds(cluster, "user rotate reader");
    succeeds(cluster, "observer");
    let newest = open();
    files.iter().zip(old).for_each(|(file, bytes)| fs::write(file, bytes).unwrap());

    succeeds(cluster, "user remove writer");
    assert!(!host.can_log_in(0));
    assert_eq!(*open().manifest, *newest.manifest);
    assert!(
        open().access.users.iter().eq(newest.access.users.iter().filter(|it| it.name != "writer"))
    );
}

/// It has the password of `writer`, and a list in which that password works.
struct Host {
    cluster: Cluster,
    old_list: Vec<u8>,
    old_login: String,
}

impl Host {
    fn new() -> Host {
        Host::of(Plan { proxied: ALL.map(End::Node).into(), ..plan(&[]) })
    }

    fn of(plan: Plan) -> Host {
        let cluster = Cluster::launch(&Plan { insecure_clients: false, ..plan }).unwrap();
        let old_list = fs::read(cluster.dir().join("access.json")).unwrap();
        let old_login = format!("AUTH writer {}", password(&cluster, "writer"));
        Host { cluster, old_list, old_login }
    }

    /// Cuts these nodes and the operator off from the other nodes.
    fn let_operator_reach_only(&self, nodes: &[usize]) {
        let is_inside = |end| !matches!(end, End::Node(node) if !nodes.contains(&node));
        self.cluster.network().set(|from, to| is_inside(from) != is_inside(to), Link::Cut);
        self.cluster.network().set(|from, to| is_inside(from) == is_inside(to), Link::Open);
    }

    /// Restarts the nodes together with the old list, and leaves their registers alone.
    fn roll_back(&self, nodes: &[usize]) {
        self.cluster.kill(nodes);
        for &node in nodes {
            for dir in [self.cluster.node_dir(node), self.cluster.state_dir(node)] {
                fs::write(dir.join("access.json"), &self.old_list).unwrap();
            }
        }
        start(&self.cluster, nodes);
    }

    /// Not by `pawl status`, which would hand the nodes the new list.
    fn await_recovery(&self, nodes: &[usize]) {
        for &node in nodes {
            let is_ready = || http_get(&self.cluster, node, "/readyz") == "ready\n";
            eventually("a recovery", is_ready);
        }
    }

    fn can_log_in(&self, node: usize) -> bool {
        ask(&mut open(&tls_client(&self.cluster, node)), &self.old_login) == "OK"
    }
}
