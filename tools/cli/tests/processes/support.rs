//! A small cluster, and short ways to talk to it.

use std::thread::sleep;
use std::time::{Duration, Instant};
use std::{iter, thread};

use pawl_chaos::cluster::{Cluster, Disk, Finished, Members, PATIENCE, Plan};
use pawl_core::BRIEF_WAIT;
use pawl_trust::{Addresses, Roster};
use pawl_wire::{Channel, Frame, Hello, Lane, Status};
use redis::{Connection, Value};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub const PAWL: &str = env!("CARGO_BIN_EXE_pawl");
pub const ALL: [usize; 5] = [0, 1, 2, 3, 4];
pub const NOTARIES: [usize; 3] = [5, 6, 7];
pub const EVERYONE: [usize; 8] = [0, 1, 2, 3, 4, 5, 6, 7];
/// The replicas that share a rack in [`plan_with_notaries`].
pub const RACK: [usize; 3] = [0, 1, 2];
/// The promise: service is back this soon after a fault ends.
pub const HEALING: Duration = Duration::from_secs(10);

pub fn plan(node_args: &[&str]) -> Plan {
    let node_args = ["--workers=2"].iter().chain(node_args).map(ToString::to_string).collect();
    Plan { node_args, ..Plan::new(PAWL, 5, 4) }
}

/// Two shards with quorums by rack. Their replicas are on [`ALL`], in racks of 3, 1 and 1.
pub fn plan_with_notaries(node_args: &[&str]) -> Plan {
    let members = Members { replicas: ALL.into(), notaries: NOTARIES.into() };
    Plan {
        nodes: 8,
        shards: 2,
        racks: "aaabcdef".chars().map(String::from).collect(),
        notaries: true,
        placement: Some(vec![members; 2]),
        ..plan(node_args)
    }
}

pub fn launch_with_notaries() -> Cluster {
    Cluster::launch(&plan_with_notaries(&[])).unwrap()
}

pub fn launch() -> Cluster {
    Cluster::launch(&plan(&[])).unwrap()
}

pub fn start(cluster: &Cluster, nodes: &[usize]) {
    nodes.iter().for_each(|&node| cluster.start(node).unwrap());
}

/// A planned stop, after which every node is started again.
pub fn stop_and_start(cluster: &Cluster) {
    succeeds(cluster, "stop");
    cluster.nodes().for_each(|node| cluster.wait_for_exit(node).unwrap());
    cluster.nodes().for_each(|node| cluster.start(node).unwrap());
}

/// Cuts the power of all five replicas at one moment, and starts them on these disks.
pub fn restart_replicas(cluster: &Cluster, disks: &[Disk; 5]) {
    cluster.kill(&ALL);
    ALL.iter().for_each(|&node| cluster.restart(node, &disks[node]).unwrap());
}

pub fn snapshots(cluster: &Cluster) -> [Disk; 5] {
    ALL.map(|node| Disk::Old(cluster.snapshot(node).unwrap()))
}

/// Waits for the node to listen.
pub fn connect(cluster: &Cluster, node: usize) -> Connection {
    open(&redis::Client::open(format!("redis://{}", cluster.client_address(node))).unwrap())
}

pub fn open(client: &redis::Client) -> Connection {
    let connection = within(PATIENCE, "a connection", || client.get_connection().ok());
    connection.set_read_timeout(Some(PATIENCE)).unwrap();
    connection
}

/// Sends words parted by spaces. Gives the reply's text, `nil`, or an error's prefix.
pub fn ask(connection: &mut Connection, command: &str) -> String {
    let words: Vec<_> = command.split(' ').collect();
    match redis::cmd(words[0]).arg(&words[1..]).query(connection) {
        Ok(Value::Nil) => "nil".to_owned(),
        Ok(value) => redis::from_redis_value(value).unwrap(),
        Err(error) => {
            error.code().and_then(|it| it.split('\t').next()).unwrap_or("disconnected").to_owned()
        }
    }
}

/// Waits for the node to listen, and gives the body of its response.
/// Stops a server while a long pipeline waits in it. It may refuse those commands only once it is out of time.
pub fn stop_under_a_pipeline(mut client: Connection, stop: impl FnOnce() + Send) {
    const COMMANDS: usize = 200;
    let commands = redis::cmd("SET").arg(&["key", "value"]).get_packed_command().repeat(COMMANDS);
    client.send_packed_command(&commands).unwrap();
    assert_eq!(client.recv_response().unwrap(), Value::Okay);
    let signalled = Instant::now();
    thread::scope(|scope| {
        scope.spawn(stop);
        let mut replies = iter::from_fn(|| client.recv_response().ok());
        let mut count = 1;
        if replies.by_ref().inspect(|_| count += 1).any(|it| format!("{it:?}").contains("stopping"))
        {
            let took = signalled.elapsed();
            assert!(took >= Duration::from_micros(BRIEF_WAIT), "it refused one after {took:?}");
        }
        assert_eq!(count + replies.count(), COMMANDS, "some had no reply");
    });
}

pub fn http_get(cluster: &Cluster, node: usize, path: &str) -> String {
    within(PATIENCE, path, || cluster.http_get(node, path).ok())
}

/// Repeats the command until it has this reply, for as long as the promise allows.
#[track_caller]
pub fn heals(connection: &mut Connection, command: &str, reply: &str) {
    let what = format!("{reply:.20} in reply to {command:.40}");
    within(HEALING, &what, || (ask(connection, command) == reply).then_some(()));
}

/// For what must happen, with no promise of when.
#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    within(PATIENCE, what, || holds().then_some(()));
}

/// Runs `pawl COMMAND --dir D`, and gives all that it printed.
#[track_caller]
pub fn succeeds(cluster: &Cluster, command: &str) -> String {
    operate(cluster, command, true)
}

#[track_caller]
pub fn fails(cluster: &Cluster, command: &str) -> String {
    operate(cluster, command, false)
}

/// For a command that needs a yes and has none. A script must be able to tell that from a failure.
#[track_caller]
pub fn lacks_consent(cluster: &Cluster, command: &str) -> String {
    let Finished { name, status, stdout, stderr } =
        cluster.operate(&Vec::from_iter(command.split(' '))).unwrap();
    assert_eq!(status.code(), Some(2), "{name} ended with {status}:\n{stdout}{stderr}");
    assert_says(&stderr, "run this again with --yes");
    stdout + &stderr
}

/// For a revocation that a write quorum has confirmed, and that some node keeps from ending.
#[track_caller]
pub fn is_unconcluded(cluster: &Cluster, command: &str) -> String {
    let Finished { name, status, stdout, stderr } =
        cluster.operate(&Vec::from_iter(command.split(' '))).unwrap();
    assert_eq!(status.code(), Some(3), "{name} ended with {status}:\n{stdout}{stderr}");
    assert_says(&stdout, "can begin no new request");
    assert!(!stdout.contains("for good"), "{stdout}");
    stderr
}

#[track_caller]
/// Writes what this history had into each register that a redo has left lost.
pub fn import_history(cluster: &Cluster, history: usize) {
    let lines = cluster.operate(&["lost", "--export", &history.to_string()]).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, lines.success().unwrap().stdout).unwrap();
    succeeds(cluster, &format!("import {}", file.path().display()));
}

pub fn assert_says(text: &str, phrase: &str) {
    assert!(text.contains(phrase), "no {phrase:?} in:\n{text}");
}

pub fn await_alarm(cluster: &Cluster, alarm: &str, node: usize) {
    eventually(alarm, || {
        let status = cluster.status().unwrap();
        let alarms = status.more["alarms"].as_array().unwrap();
        alarms.iter().any(|raised| raised["alarm"] == alarm && raised["node"] == node)
    });
}

/// Writes `k0`, `k1` and so on against a quota of 1 MiB, and returns how many it took.
pub fn write_until_out_of_memory(client: &mut Connection, value: &str) -> usize {
    let mut written = 0;
    eventually("a refusal", || {
        (0..32).any(|_| {
            let reply = ask(client, &format!("SET k{written} {value}"));
            assert!(matches!(&*reply, "OK" | "OOM"), "{reply}");
            written += usize::from(reply == "OK");
            reply == "OOM"
        })
    });
    assert!(written > 200, "refused after only {written} writes");
    written
}

/// Dials a node's peer port with the roster's key.
pub fn link_to(roster: &Roster, node: u16) -> Result<Channel, pawl_wire::Error> {
    let manifest_serial = roster.manifest.serial;
    let hello = Hello {
        manifest_serial,
        incarnation: 0,
        lane: Lane::Status,
        access: None,
        outlook: Default::default(),
    };
    Ok(Channel::dial(roster, node, &hello)?.0)
}

/// Fails if any other frame comes first.
pub fn survey(channel: &mut Channel) -> Box<Status> {
    channel.send(&Frame::Survey).unwrap();
    let Frame::Status(status) = channel.receive().unwrap() else { panic!("not a status") };
    status
}

/// Reads until the node ends the link, and fails if it merely stays silent.
pub fn await_closing(channel: &mut Channel) {
    channel.socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let error = std::iter::repeat_with(|| channel.receive::<Frame>()).find_map(Result::err);
    assert_ne!(error.unwrap().kind(), std::io::ErrorKind::WouldBlock);
}

/// A stream that takes no writes.
pub fn full_disk() -> std::fs::File {
    std::fs::File::options().write(true).open("/dev/full").unwrap()
}

/// For a test that opens thousands of connections.
pub fn allow_many_files() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
}

/// Takes effect when the node next starts.
pub fn edit_addresses(cluster: &Cluster, node: usize, edit: impl FnOnce(&mut Addresses)) {
    let mut addresses = Addresses::load(&cluster.node_dir(node)).unwrap();
    edit(&mut addresses);
    addresses.save(&cluster.node_dir(node)).unwrap();
}

#[track_caller]
fn operate(cluster: &Cluster, command: &str, should_succeed: bool) -> String {
    let Finished { name, status, stdout, stderr } =
        cluster.operate(&Vec::from_iter(command.split(' '))).unwrap();
    assert_eq!(status.success(), should_succeed, "{name} ended with {status}:\n{stdout}{stderr}");
    stdout + &stderr
}

#[track_caller]
pub fn within<T>(limit: Duration, what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = attempt() {
            return found;
        }
        assert!(began.elapsed() < limit, "waited {limit:?} for {what}");
        sleep(Duration::from_millis(20));
    }
}

/// The operator's `ledgers.json`, for a test that gives orders itself.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct Ledgers {
    format: u32,
    history: u64,
    pub shards: Vec<pawl_operator_core::Ledger>,
}

impl Ledgers {
    pub fn read(folder: &pawl_plan::OperatorFolder) -> Ledgers {
        serde_json::from_slice(&std::fs::read(folder.private_dir().join("ledgers.json")).unwrap())
            .unwrap()
    }

    pub fn write(&self, folder: &pawl_plan::OperatorFolder) {
        std::fs::write(
            folder.private_dir().join("ledgers.json"),
            serde_json::to_vec(self).unwrap(),
        )
        .unwrap();
    }
}
