//! Nobody who can connect to a node can make it hold memory or threads without bound, or stall it.

use std::fs;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use pawl_chaos::cluster::{Cluster, PATIENCE};
use pawl_client::folder::ClientSettings;
use pawl_plan::OperatorFolder;
use pawl_trust::Manifest;
use rustix::process::{Pid, Signal, kill_process};
use socket2::{Domain, Socket, Type};

use crate::logins::{launch_secure, log_in, password};
use crate::support::*;

#[test]
fn unfinished_handshakes_share_a_budget_and_keep_no_prompt_client_out() {
    allow_many_files();
    let cluster = launch_secure();
    let before = peak_mib(&cluster);
    // All but the end of a ClientHello of 65,000 bytes, in four records.
    let record = [&[22, 3, 1, 0x3e, 0x80][..], &[0; 16_000]].concat();
    let mut hello = record.repeat(4);
    hello[5..9].copy_from_slice(&[1, 0, 0xfd, 0xe8]);
    let _strangers = Vec::from_iter((0..4_000).map(|_| say(cluster.client_address(0), &hello)));
    heals(&mut log_in(&cluster, 0, "writer"), "SET key value", "OK");
    let grown_mib = peak_mib(&cluster) - before;
    assert!(grown_mib < 160, "it grew by {grown_mib} MiB");
}

#[test]
fn a_user_that_leaves_a_long_tls_record_unfinished_is_dropped() {
    let cluster = launch_secure();
    let (settings, address) = (ClientSettings::load(&cluster.dir()), cluster.client_address(0));
    let tls = settings.unwrap().start_tls(&address.into()).unwrap().unwrap();
    let mut stream = rustls::StreamOwned::new(tls, say(address, b""));
    write!(stream, "AUTH {}\r\n", password(&cluster, "reader")).unwrap();
    let mut reply = [0; 5];
    stream.read_exact(&mut reply).unwrap();
    assert_eq!(&reply, b"+OK\r\n");
    stream.sock.write_all(&[&[23, 3, 3, 0x3e, 0x80][..], &[0; 15_000]].concat()).unwrap();
    await_hang_up(stream.sock);
}

#[test]
fn a_trickle_of_bytes_does_not_keep_a_peers_handshake_open() {
    let cluster = launch();
    let mut stranger = say(cluster.peer_address(0), &[22, 3, 1, 60, 0]);
    eventually("the node to hang up", || stranger.write_all(&[0]).is_err());
}

/// Each stranger has an address of its own, as the caller has, and none has been there long.
#[test]
fn a_flood_from_many_addresses_keeps_no_new_link_out() {
    allow_many_files();
    let cluster = launch();
    let operator = OperatorFolder::open(&cluster.dir()).unwrap();
    for opening in [&[][..], &[22, 3, 1, 60, 0], &[], &[22, 3, 1, 60, 0]] {
        let call = |number: u16| {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            let [high, low] = number.to_be_bytes();
            socket.bind(&SocketAddr::from(([127, 1 + high, low, 1], 0)).into()).unwrap();
            socket.connect(&cluster.peer_address(0).into()).unwrap();
            socket.send(opening).ok();
            socket
        };
        let _strangers = Vec::from_iter((0..600).map(call));
        survey(&mut link_to(&operator, 0).expect("the operator is let in"));
    }
}

#[test]
fn a_stranger_that_stalls_in_a_manifest_holds_up_no_members() {
    let cluster = launch();
    let operator = OperatorFolder::open(&cluster.dir()).unwrap();
    let mut next = Manifest::clone(&operator.manifest);
    next.serial += 1;
    let later = operator.successor(operator.sign(next)).unwrap().unwrap();
    let _stranger = say(cluster.peer_address(0), &[&b"K"[..], &[0xff; 40]].concat());
    // Time for the node to begin reading.
    sleep(Duration::from_millis(300));
    pawl_wire::introduction::send(&later, 0).unwrap();
    eventually("the manifest to be adopted", || {
        cluster.log(0).contains("adopted a newer manifest")
    });
}

#[test]
fn strangers_and_clients_together_leave_a_node_with_few_files_those_that_it_needs() {
    const FILES: usize = 1_024;
    allow_many_files();
    let cluster = launch();
    cluster.kill(&[0]);
    let mut node = Command::new("sh");
    node.args(["-c", &format!("ulimit -n {FILES} && exec \"$@\""), "sh", PAWL, "node"]);
    node.args(["--tethered", "--workers=2", "--dir"]).arg(cluster.node_dir(0));
    let mut node = node.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    cluster.wait_until_whole().unwrap();
    let clients = Vec::from_iter((0..600).map(|_| say(cluster.client_address(0), b"PING\r\n")));
    let is_served = |mut client: &TcpStream| {
        let mut reply = [0];
        client.read_exact(&mut reply).is_ok() && &reply == b"+"
    };
    assert!(clients.iter().filter(|client| is_served(client)).count() >= FILES / 2);

    let knock = OperatorFolder::open(&cluster.dir()).unwrap().peer_tls.knock;
    let mut callers = Vec::new();
    for opening in [&[&b"K"[..], &knock.0].concat()[..], &[22, 3, 1, 60, 0], &[]] {
        for _ in 0..6 {
            callers.extend((0..50).map(|_| say(cluster.peer_address(0), opening)));
            sleep(Duration::from_millis(10));
            // Only root may list a node's files. From Linux 6.2, the folder's size is their number.
            let files = format!("/proc/{}/fd", node.id());
            let size = |_| fs::metadata(&files).unwrap().len() as usize;
            let open = fs::read_dir(&files).map_or_else(size, Iterator::count);
            assert!((1..FILES - 64).contains(&open), "it has {open} files open");
        }
    }
    drop(node.stdin.take());
    node.wait().unwrap();
}

#[test]
fn a_node_does_not_start_with_too_few_files_for_its_links() {
    let cluster = launch();
    cluster.kill(&[0]);
    // With its input closed, a node that did start would exit without a word of files.
    let mut node = Command::new("sh");
    node.args(["-c", "ulimit -n 256 && sleep 2 | \"$@\"", "sh", PAWL, "node"]);
    node.args(["--tethered", "--workers=8", "--dir"]).arg(cluster.node_dir(0));
    let output = node.output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains("may open only 256 files"), "{said}");
}

/// Asks for more than its socket holds, and waits for the first of it. Also gives the replies' length.
fn fill_socket(cluster: &Cluster) -> (TcpStream, u64) {
    let request = format!("MGET{}\r\n", " k".repeat(1_000)).repeat(3);
    let client = say(cluster.client_address(0), request.as_bytes());
    client.peek(&mut [0]).unwrap();
    (client, 3 * ("*1000\r\n".len() + 1_000 * ("$4096\r\n\r\n".len() + 4_096)) as u64)
}

fn is_served_whole((client, bytes): &(TcpStream, u64)) -> bool {
    io::copy(&mut client.take(*bytes), &mut io::sink()).is_ok_and(|read| read == *bytes)
}

#[test]
fn a_client_whose_socket_has_just_filled_is_not_dropped_for_others_waiting_values() {
    let cluster = launch();
    heals(&mut connect(&cluster, 0), &format!("SET k {}", "x".repeat(4_096)), "OK");
    // Reads go on, and their values wait behind the writes.
    cluster.pause_all(&[3, 4]);
    let pipeline = |number| format!("SET small{number} 1\r\nMGET{}\r\n", " k".repeat(255));
    let send = |number| say(cluster.client_address(0), pipeline(number).as_bytes());
    let began = Instant::now();
    let prompt = fill_socket(&cluster);
    let _others = Vec::from_iter((0..40).map(send));
    sleep(Duration::from_millis(150));
    // A client has half a second, which a busy machine may not leave this one.
    assert!(is_served_whole(&prompt) || began.elapsed() > Duration::from_millis(500));
}

/// An open bug: see `journal/bug-prompt-client-dropped.md`.
#[test]
#[should_panic(expected = "were dropped")]
fn nor_are_many_whose_sockets_fill_at_once() {
    let cluster = launch();
    heals(&mut connect(&cluster, 0), &format!("SET k {}", "x".repeat(4_096)), "OK");
    let clients = Vec::from_iter((0..40).map(|_| fill_socket(&cluster)));
    let dropped = clients.iter().filter(|client| !is_served_whole(client)).count();
    assert!(dropped == 0, "{dropped} were dropped");
}

#[test]
fn replies_that_fall_due_together_are_not_all_built_at_once() {
    allow_many_files();
    let cluster = launch();
    let client = &mut connect(&cluster, 0);
    heals(client, &format!("SET k {}", "x".repeat(4_096)), "OK");
    let before = peak_mib(&cluster);
    // Each reply of 1 MB waits behind a write, and the writes end together.
    cluster.pause_all(&[3, 4]);
    let pipeline = |number| format!("SET small{number} 1\r\nMGET{}\r\n", " k".repeat(255));
    let send = |number| say(cluster.client_address(0), pipeline(number).as_bytes());
    let clients = Vec::from_iter((0..500).map(send));
    sleep(Duration::from_millis(200));
    [3, 4].into_iter().for_each(|node| cluster.unpause(node));
    clients.iter().for_each(|client| drop(client.peek(&mut [0])));
    let grown_mib = peak_mib(&cluster) - before;
    assert!(grown_mib < 200, "it grew by {grown_mib} MiB");
    heals(client, "SET key value", "OK");
}

#[test]
fn strangers_on_the_peer_port_are_logged_sparingly() {
    let cluster = launch();
    (0..100).for_each(|_| await_hang_up(say(cluster.peer_address(0), HTTP)));
    cluster.terminate(0).unwrap();
    assert_eq!(cluster.log(0).matches("refused a peer").count(), 1);
}

#[test]
fn a_node_whose_log_is_not_read_goes_on_serving_and_can_be_stopped() {
    let cluster = launch();
    cluster.kill(&[0]);
    let mut node = Command::new(PAWL);
    node.args(["node", "--tethered", "--log-level=debug", "--dir"]).arg(cluster.node_dir(0));
    let mut node = node.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    cluster.wait_until_whole().unwrap();
    // At this level each is logged, and together they are more than a pipe holds.
    (0..1_000).for_each(|_| await_hang_up(say(cluster.peer_address(0), HTTP)));

    cluster.kill(&[4]);
    cluster.start(4).unwrap();
    cluster.wait_until_whole().unwrap();
    heals(&mut connect(&cluster, 0), "SET key value", "OK");
    kill_process(Pid::from_child(&node), Signal::TERM).unwrap();
    assert!(within(PATIENCE, "the node to exit", || node.try_wait().unwrap()).success());
}

const HTTP: &[u8] = b"GET / HTTP/1.0\r\n\r\n";

/// The node may hang up before it has taken it all.
fn say(address: SocketAddr, bytes: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.write_all(bytes).ok();
    socket
}

#[track_caller]
fn await_hang_up(mut socket: TcpStream) {
    let ended = socket.read_to_end(&mut Vec::new());
    assert!(!ended.is_err_and(|it| it.kind() == ErrorKind::WouldBlock), "the node did not hang up");
}

/// The most memory that node 0 has had.
fn peak_mib(cluster: &Cluster) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.pid(0).unwrap())).unwrap();
    let kib = status.split_once("VmHWM:").unwrap().1.split_whitespace().next();
    kib.unwrap().parse::<u64>().unwrap() >> 10
}
