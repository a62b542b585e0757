//! Too much is refused cleanly, and service is normal afterwards.

use std::array;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, sleep};
use std::time::Duration;

use pawl_chaos::cluster::{Answer, Cluster, Disk, PATIENCE};
use redis::Connection;

use crate::support::*;

#[test]
fn clients_that_never_read_or_never_finish_are_dropped_and_hold_up_nobody() {
    let cluster = launch();
    let client = &mut connect(&cluster, 0);
    assert_eq!(ask(client, &format!("SET big {}", "x".repeat(4096))), "OK");

    // 32 MB of replies, which is more than the kernel will buffer.
    let (deaf, stammering) =
        (format!("MGET{}\r\n", " big".repeat(1000)).repeat(8), "*3\r\n$3\r\nSET");
    let _laggards = [&deaf, &deaf, stammering].map(|input| {
        let mut socket = TcpStream::connect(cluster.client_address(0)).unwrap();
        socket.write_all(input.as_bytes()).unwrap();
        socket
    });
    eventually("them to connect", || connected_clients(client) == 4);
    eventually("them to be dropped", || {
        assert_eq!(ask(client, "SET key value"), "OK");
        connected_clients(client) == 1
    });
}

#[test]
fn a_flood_of_connections_is_turned_away_at_both_doors() {
    let cluster = Cluster::launch(&plan(&["--max-clients=50"])).unwrap();
    let client = &mut connect(&cluster, 0);
    let flood = [cluster.client_address(0), cluster.peer_address(0)]
        .map(|door| Vec::from_iter((0..200).map(|_| TcpStream::connect(door).unwrap())));

    let (mut last, mut reply) = (flood[0].last().unwrap(), String::new());
    last.set_read_timeout(Some(PATIENCE)).unwrap();
    last.read_to_string(&mut reply).unwrap();
    assert_eq!(reply, "-ERR max number of clients reached\r\n");
    assert_eq!(connected_clients(client), 50);
    assert_eq!(ask(client, "SET key during"), "OK");

    drop(flood);
    heals(client, "SET key after", "OK");
    eventually("the flood to drain", || connected_clients(client) == 1);
    assert_eq!(ask(&mut connect(&cluster, 0), "GET key"), "after");
    cluster.wait_until_whole().unwrap();
}

/// Each begins a long TLS record and sends it a byte at a time, so that no timeout ends it.
#[test]
fn a_node_rejoins_while_strangers_hold_every_peer_port() {
    let cluster = launch();
    cluster.kill(&[4]);
    let doors = (0..4).flat_map(|node| [cluster.peer_address(node); 128]);
    let strangers = Vec::from_iter(doors.map(|door| TcpStream::connect(door).unwrap()));
    let say = move |bytes: &[u8]| strangers.iter().for_each(|mut it| drop(it.write(bytes)));
    say(&[22, 3, 1, 60, 0]);
    let (_until_the_end, ended) = mpsc::channel::<()>();
    thread::spawn(move || {
        while ended.recv_timeout(Duration::from_millis(200)) == Err(RecvTimeoutError::Timeout) {
            say(&[0]);
        }
    });

    cluster.start(4).unwrap();
    cluster.wait_until_whole().unwrap();
}

/// One node is sent several times as many writes at once as it will take on for one shard.
#[test]
fn under_too_many_writes_each_gets_a_true_answer() {
    const CLIENTS: usize = 256;
    const WRITES: usize = 256;
    let cluster = launch();
    let key = |client, write| format!("{{hot}}:{client}:{write}");
    let mut clients = Vec::from_iter((0..CLIENTS).map(|_| cluster.client(0).unwrap()));
    // Held still, so that the whole burst is waiting however fast the machine is.
    cluster.pause(0);
    for (index, client) in clients.iter_mut().enumerate() {
        (0..WRITES)
            .for_each(|write| client.send(&[b"SET", key(index, write).as_bytes(), b"1"]).unwrap());
    }
    cluster.unpause(0);
    let replies: Vec<[Answer; WRITES]> =
        clients.iter_mut().map(|client| array::from_fn(|_| client.receive().unwrap())).collect();

    let checker = &mut connect(&cluster, 1);
    heals(&mut connect(&cluster, 0), "SET {hot}:after 1", "OK");
    let mut refused = 0;
    for (client, replies) in replies.iter().enumerate() {
        let mut read = redis::cmd("MGET");
        read.arg(Vec::from_iter((0..WRITES).map(|write| key(client, write))));
        let values: Vec<Option<u8>> = read.query(checker).unwrap();
        for (reply, value) in replies.iter().zip(values) {
            match reply {
                Answer::Text(text) if text == b"OK" => assert_eq!(value, Some(1)),
                Answer::Error(error) if error.starts_with("UNCERTAIN") => {}
                Answer::Error(error) if error.starts_with("TRYAGAIN") => {
                    assert_eq!(value, None);
                    refused += 1;
                }
                other => panic!("a write got {other:?}"),
            }
        }
    }
    assert!(refused > 0, "the node was never overloaded");
}

#[test]
fn a_crowd_of_deep_pipelines_is_shed_but_not_a_few_nor_shallow_ones() {
    let cluster = launch();
    let client = &mut connect(&cluster, 0);
    assert_eq!(ask(client, "SET key value"), "OK");
    // If all four peers fell silent at once, node 0 would take itself to be cut off.
    cluster.kill(&[2, 3, 4]);
    heals(client, "GET key", "value");
    let (few, shallow, crowd) = ([256; 100], [16; 300], [256; 300]);

    assert_eq!(shed_after_a_stall(&cluster, &[&few[..], &shallow].concat()), [0; 400]);

    let shed = shed_after_a_stall(&cluster, &[&crowd[..], &shallow].concat());
    let (of_crowd, of_shallow) = shed.split_at(crowd.len());
    assert!(of_crowd.iter().sum::<usize>() > 300 * 256 / 2, "too few were shed: {of_crowd:?}");
    assert!(of_crowd.iter().all(|&shed| shed <= 256 - 16), "one lost its share: {of_crowd:?}");
    assert_eq!(of_shallow, [0; 300]);
    assert_eq!(ask(client, "GET key"), "value");
}

#[test]
fn at_the_memory_quota_growth_is_refused_until_something_is_deleted() {
    let cluster = Cluster::launch(&plan(&["--max-memory=1"])).unwrap();
    let (client, value) = (&mut connect(&cluster, 0), "x".repeat(4096));
    let written = write_until_out_of_memory(client, &value);
    await_alarm(&cluster, "memory-quota", 0);
    eventually("the metric", || {
        http_get(&cluster, 0, "/metrics").contains("pawl_shard_out_of_room{")
    });
    assert_eq!(ask(client, &format!("GET k{written}")), "nil");
    assert_eq!(ask(client, "GET k0"), value);
    assert_eq!(ask(client, &format!("SET k0 {value}")), "OK");

    (0..written).for_each(|key| assert_eq!(ask(client, &format!("DEL k{key}")), "1"));
    heals(client, &format!("SET k{written} {value}"), "OK");
}

#[test]
fn one_node_at_its_quota_stops_growing_and_no_other_can_then_be_stopped() {
    let mut cluster = launch();
    cluster.kill(&[4]);
    cluster.set_node_args(&["--max-memory=1"]);
    start(&cluster, &[4]);
    cluster.wait_until_whole().unwrap();
    let (client, value) = (&mut connect(&cluster, 0), "x".repeat(4096));
    let mut write = |keys: std::ops::Range<u64>| {
        keys.for_each(|key| heals(client, &format!("SET k{key} {value}"), "OK"))
    };
    write(0..300);
    await_alarm(&cluster, "memory-quota", 4);
    assert_says(&fails(&cluster, "status --can-stop 2"), "raise --max-memory on node 4");
    assert!(cluster.can_stop(4).unwrap());

    write(300..3000);
    assert!(cluster.metric(4, "pawl_registers").unwrap() < 2500);
    assert_eq!(ask(&mut connect(&cluster, 4), "GET k2999"), value);
}

#[test]
fn with_one_node_at_its_quota_and_another_off_the_client_and_the_operator_are_told_of_the_quota() {
    let (cluster, value) = launch_with_node_4_past_its_quota();
    succeeds(&cluster, "status");
    cluster.kill(&[3]);
    let client = &mut connect(&cluster, 0);
    let mut keys = 0..;
    eventually("OOM", || ask(client, &format!("SET k{} {value}", keys.next().unwrap())) == "OOM");
    assert_says(&fails(&cluster, "status"), "Out of room");
}

/// Were it to leave out what does not fit, the shard would have one witness here, and would halt.
#[test]
fn a_node_that_has_recovered_past_its_quota_is_a_witness_to_every_value() {
    let (mut cluster, value) = launch_with_node_4_past_its_quota();
    cluster.set_node_args(&[]);
    cluster.kill(&[0, 1, 2]);
    (0..3).for_each(|node| cluster.restart(node, &Disk::Empty).unwrap());
    cluster.wait_until_whole().unwrap();
    let client = &mut connect(&cluster, 0);
    (0..300).for_each(|key| heals(client, &format!("GET old{key}"), &value));
}

/// Also gives the value of its registers.
fn launch_with_node_4_past_its_quota() -> (Cluster, String) {
    let mut cluster = launch();
    cluster.kill(&[4]);
    let (client, value) = (&mut connect(&cluster, 0), "x".repeat(4096));
    (0..300).for_each(|key| heals(client, &format!("SET old{key} {value}"), "OK"));
    cluster.set_node_args(&["--max-memory=1"]);
    start(&cluster, &[4]);
    cluster.wait_until_whole().unwrap();
    await_alarm(&cluster, "memory-quota", 4);
    (cluster, value)
}

/// Sends a pipeline of each depth while node 0's last peer is held still, and counts what each has
/// shed. Reads of one key run one at a time, so these never fill the coordinator.
fn shed_after_a_stall(cluster: &Cluster, depths: &[usize]) -> Vec<usize> {
    let sockets = depths.iter().map(|_| TcpStream::connect(cluster.client_address(0)).unwrap());
    let sockets = Vec::from_iter(sockets);
    cluster.pause(1);
    for (mut socket, &depth) in sockets.iter().zip(depths) {
        socket.write_all("EXISTS key\r\n".repeat(depth).as_bytes()).unwrap();
    }
    sleep(Duration::from_millis(800));
    cluster.unpause(1);
    let count = |(socket, &depth): (&TcpStream, _)| {
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let replies = BufReader::new(socket).lines().take(depth).map(Result::unwrap);
        let refusals = replies.filter(|reply| reply != ":1");
        refusals.inspect(|refusal| assert_says(refusal, "TRYAGAIN too many requests")).count()
    };
    sockets.iter().zip(depths).map(count).collect()
}

fn connected_clients(client: &mut Connection) -> usize {
    let info: redis::InfoDict = redis::cmd("INFO").query(client).unwrap();
    info.get("connected_clients").unwrap()
}
