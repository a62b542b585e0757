//! A write that was held up does not replace what was written after its client gave up on it.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::unix::net::UnixStream;
use std::thread::sleep;
use std::time::{Duration, Instant};

use pawl_chaos::cluster::{Answer, Client, Cluster, PATIENCE, Plan};
use pawl_client::{Blocking, Config};
use pawl_core::{LONGEST_UNREAD, SLOW_ROUND};
use pawl_resp::{shard_of, slot};
use redis::Connection;

use crate::proxy::Proxy;
use crate::support::*;

const LONG: Duration = Duration::from_micros(LONGEST_UNREAD * 5 / 4);

fn launch_one_shard() -> Cluster {
    let cluster = Cluster::launch(&Plan { shards: 1, ..plan(&[]) }).unwrap();
    heals(&mut connect(&cluster, 1), "SET key first", "OK");
    cluster
}

#[track_caller]
fn assert_put_off(client: &mut Client) {
    let reply = client.receive().unwrap();
    assert!(matches!(&reply, Answer::Error(text) if text.starts_with("TRYAGAIN")), "{reply:?}");
}

#[test]
fn a_paused_node_refuses_the_writes_that_have_waited_for_it() {
    let cluster = launch_one_shard();
    let mut client = cluster.client(0).unwrap();
    client.call(&[b"PING"]).unwrap();
    cluster.pause(0);
    client.send(&[b"SET", b"key", b"held"]).unwrap();
    heals(&mut connect(&cluster, 1), "SET key later", "OK");
    sleep(LONG);
    cluster.unpause(0);
    assert_put_off(&mut client);
    heals(&mut connect(&cluster, 1), "GET key", "later");
    eventually("a write", || {
        client.call(&[b"SET", b"key", b"new"]).unwrap() == Answer::Text(b"OK".into())
    });
}

#[test]
fn also_on_a_connection_that_was_made_during_the_pause() {
    let cluster = launch_one_shard();
    cluster.pause(0);
    let mut client = cluster.client(0).unwrap();
    client.send(&[b"SET", b"key", b"held"]).unwrap();
    sleep(LONG);
    cluster.unpause(0);
    assert_put_off(&mut client);
}

#[test]
fn so_does_a_paused_proxy() {
    let cluster = launch_one_shard();
    let mut proxy = Proxy::ready(&cluster, &[]);
    let mut client = Client::connect(proxy.address(), PATIENCE).unwrap();
    client.call(&[b"PING"]).unwrap();
    proxy.process.pause();
    sleep(LONG);
    client.send(&[b"SET", b"key", b"held"]).unwrap();
    proxy.process.unpause();
    assert_put_off(&mut client);
    heals(&mut proxy.connect(), "SET key new", "OK");
}

/// As when the network has held both the write and the end of its connection. The brief pause only
/// makes them arrive together.
#[test]
fn a_write_is_refused_if_it_comes_after_a_silence_from_a_client_that_has_hung_up() {
    let cluster = launch_one_shard();
    let mut socket = TcpStream::connect(cluster.client_address(0)).unwrap();
    socket.write_all(b"PING\r\n").unwrap();
    socket.read_exact(&mut [0; 7]).unwrap();
    sleep(LONG);
    cluster.pause(0);
    socket.write_all(b"SET key held\r\n").unwrap();
    socket.shutdown(Shutdown::Write).unwrap();
    cluster.unpause(0);
    let mut reply = String::new();
    socket.read_to_string(&mut reply).unwrap();
    assert_says(&reply, "TRYAGAIN");
}

/// The brief pause only makes the commands and the close arrive together.
#[test]
fn over_tcp_a_half_close_refuses_only_the_writes_with_no_version() {
    let cluster = launch_one_shard();
    let mut proxy = Proxy::ready(&cluster, &[]);
    for (version, address) in [(1, cluster.client_address(0)), (2, proxy.address())] {
        eventually("the replies to a half-closed connection", || {
            let mut socket = TcpStream::connect(address).unwrap();
            cluster.pause(0);
            proxy.process.pause();
            write!(socket, "SET key lost\r\nHSET hash a b\r\nPAWL.SET fence {version} on\r\n")
                .unwrap();
            socket.shutdown(Shutdown::Write).unwrap();
            cluster.unpause(0);
            proxy.process.unpause();
            let replies = Vec::from_iter(BufReader::new(socket).lines().map(Result::unwrap));
            replies[..2].iter().for_each(|it| assert_says(it, "TRYAGAIN"));
            replies[..2].iter().all(|it| it.contains("needs a version")) && replies[2] == "+OK"
        });
    }
    heals(&mut connect(&cluster, 1), "GET key", "first");
}

#[test]
fn over_a_unix_socket_it_refuses_nothing() {
    let cluster = launch_one_shard();
    let path = cluster.dir().join("proxy.sock");
    let _proxy = cluster.begin(&["proxy", "--listen", path.to_str().unwrap()]).unwrap();
    eventually("the replies to a half-closed connection", || {
        let Ok(mut socket) = UnixStream::connect(&path) else { return false };
        socket.write_all(b"SET key second\r\nSET key third\r\nGET key\r\n").unwrap();
        socket.shutdown(Shutdown::Write).unwrap();
        std::io::read_to_string(socket).unwrap() == "+OK\r\n+OK\r\n$5\r\nthird\r\n"
    });
}

/// With two members paused each write takes at least a slow round, and a `SELECT` makes the next wait for it. So the
/// last is still far off at the hang-up. This client only half closes, so that it can wait for the end.
#[test]
fn the_rest_of_a_pipeline_writes_nothing_once_its_client_has_given_up() {
    let cluster = launch_one_shard();
    let proxy = Proxy::ready(&cluster, &[]);
    for address in [cluster.client_address(0), proxy.address()] {
        let mut socket = TcpStream::connect(address).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        [3, 4].into_iter().for_each(|node| cluster.pause(node));
        let count = 10 * LONG.as_micros() as u64 / SLOW_ROUND;
        let slow =
            String::from_iter((0..count).map(|key| format!("SET {key} slow\r\nSELECT 0\r\n")));
        socket.write_all(format!("{slow}SET key held\r\n").as_bytes()).unwrap();
        // The first reply shows that the server has begun.
        let mut replies = BufReader::new(socket.try_clone().unwrap());
        replies.read_line(&mut String::new()).unwrap();
        sleep(LONG);
        socket.shutdown(Shutdown::Write).unwrap();
        [3, 4].into_iter().for_each(|node| cluster.unpause(node));
        let last = replies.lines().last().unwrap().unwrap();
        assert_says(&last, "may have waited too long");
        heals(&mut connect(&cluster, 1), "GET key", "first");
    }
}

fn assert_writes_nothing(connection: &mut Connection) {
    eventually("the connection to close", || {
        let reply = ask(connection, "PAWL.SET key 900 mistake");
        assert!(["TRYAGAIN", "disconnected"].contains(&reply.as_str()), "{reply}");
        reply == "disconnected"
    });
}

/// To the server, these are the same as writes that the network has held since before the reset.
#[test]
fn a_connection_that_is_older_than_a_reset_writes_nothing_after_it() {
    let cluster = launch_one_shard();
    let proxy = Proxy::ready(&cluster, &[]);
    let mut connections = [connect(&cluster, 0), proxy.connect()];
    connections.iter_mut().for_each(|it| heals(it, "GET key", "first"));
    sleep(LONG);
    succeeds(&cluster, "reset key reset --version=8 --yes");
    connections.iter_mut().for_each(assert_writes_nothing);
    heals(&mut connect(&cluster, 0), "PAWL.SET key 9 nine", "OK");
    heals(&mut proxy.connect(), "PAWL.SET key 10 ten", "OK");
}

#[test]
fn nor_does_it_however_young_it_was() {
    let cluster = launch_one_shard();
    let proxy = Proxy::ready(&cluster, &[]);
    let mut youngest = None;
    std::thread::scope(|scope| {
        let mut connect_if_unreset = || {
            let mut connections = [connect(&cluster, 0), proxy.connect()];
            if connections.iter_mut().all(|it| ask(it, "GET key") == "first") {
                youngest = Some(connections);
            }
        };
        eventually("a read", || ask(&mut proxy.connect(), "GET key") == "first");
        connect_if_unreset();
        let reset = scope.spawn(|| succeeds(&cluster, "reset key reset --version=8 --yes"));
        while !reset.is_finished() {
            connect_if_unreset();
            sleep(LONG / 50);
        }
    });
    youngest.expect("the key was read before the reset").iter_mut().for_each(assert_writes_nothing);
}

/// The proxy is idle. On a busy machine the news of the reset may come too late, but not every time.
#[test]
fn a_connection_that_is_newer_than_a_reset_writes_at_once() {
    let cluster = launch_one_shard();
    let proxy = Proxy::ready(&cluster, &[]);
    eventually("a first write", || {
        succeeds(&cluster, "reset key reset --version=8 --yes");
        let mut connections = [proxy.connect(), connect(&cluster, 0)];
        connections.iter_mut().all(|it| ask(it, "PAWL.SET key 9 nine") == "OK")
    });
}

#[test]
fn so_does_the_first_connection_of_a_proxy_that_starts_after_a_reset() {
    let cluster = launch_one_shard();
    succeeds(&cluster, "reset key reset --version=8 --yes");
    let path = cluster.dir().join("proxy.sock");
    eventually("a first write", || {
        std::fs::remove_file(&path).ok();
        let _proxy = cluster.begin(&["proxy", "--listen", path.to_str().unwrap()]).unwrap();
        let began = Instant::now();
        let mut socket = loop {
            match UnixStream::connect(&path) {
                Ok(socket) => break socket,
                Err(error) => assert!(began.elapsed() < PATIENCE, "{error}"),
            }
        };
        socket.write_all(b"PAWL.SET key 9 nine\r\n").unwrap();
        BufReader::new(socket).lines().next().unwrap().unwrap() == "+OK"
    });
}

#[test]
fn nor_does_it_at_a_proxy_that_has_never_touched_the_shard() {
    let cluster = launch_one_shard();
    let proxy = Proxy::ready(&cluster, &[]);
    let mut connection = proxy.connect();
    assert_eq!(ask(&mut connection, "PING"), "PONG");
    sleep(LONG);
    succeeds(&cluster, "reset key reset --version=8 --yes");
    assert_writes_nothing(&mut connection);
}

/// On a busy machine the answer may come too late for a connection, but not for half of them.
#[test]
fn a_proxy_asks_for_all_epochs_so_that_they_do_not_each_end_a_connection() {
    const SHARDS: usize = 16;
    let cluster = Cluster::launch(&Plan { shards: SHARDS, ..plan(&[]) }).unwrap();
    let proxy = Proxy::ready(&cluster, &[]);
    stop_and_start(&cluster);
    succeeds(&cluster, "resume");
    proxy.await_metric("pawl_proxy_connected_nodes 5");

    let (mut connection, mut ended) = (proxy.connect(), 0);
    sleep(LONG);
    for shard in 0..SHARDS {
        let is_there = |key: &String| usize::from(shard_of(slot(key.as_bytes()), SHARDS)) == shard;
        let key = (0..).map(|number| format!("k{number}")).find(is_there).unwrap();
        eventually("a write", || {
            let reply = ask(&mut connection, &format!("PAWL.SET {key} 1 one"));
            if reply == "disconnected" {
                (connection, ended) = (proxy.connect(), ended + 1);
                sleep(LONG);
            }
            reply == "OK"
        });
    }
    assert!(ended < SHARDS / 2, "{ended} connections were ended");
}

/// A write that the node refuses before it has heard of the resume leaves the connection open.
fn assert_outlives(cluster: &Cluster, command: &str, connections: &mut [Connection]) {
    sleep(LONG);
    succeeds(cluster, command);
    for connection in connections {
        eventually("a write", || {
            let reply = ask(connection, "SET other value");
            assert_ne!(reply, "disconnected", "after {command}");
            reply == "OK"
        });
    }
}

#[test]
fn connections_that_wait_for_a_resume_write_after_it_but_a_salvage_ends_them() {
    let cluster = launch_one_shard();
    let proxy = Proxy::ready(&cluster, &[]);
    let at_proxy = proxy.connect();
    stop_and_start(&cluster);
    let mut connections = [connect(&cluster, 0), at_proxy];
    assert_outlives(&cluster, "resume", &mut connections);

    cluster.kill(&ALL);
    start(&cluster, &ALL);
    connections[0] = connect(&cluster, 0);
    let mut only_writes = proxy.connect();
    sleep(LONG);
    succeeds(&cluster, "salvage --yes");
    assert_writes_nothing(&mut only_writes);
    for connection in &mut connections {
        heals(connection, "GET other", "value");
        assert_writes_nothing(connection);
    }
    let mut connections = [connect(&cluster, 0), proxy.connect()];
    sleep(LONG);
    for connection in &mut connections {
        heals(connection, "GET key", "first");
        heals(connection, "SET other new", "OK");
    }
}

#[test]
fn so_do_they_in_a_shard_that_was_reset_before() {
    let cluster = launch_one_shard();
    succeeds(&cluster, "reset key reset --version=0 --yes");
    eventually("the era to be saved", || cluster.state_dir(0).join("eras.json").exists());
    stop_and_start(&cluster);
    assert_outlives(&cluster, "resume", &mut [connect(&cluster, 0)]);
}

#[test]
fn in_a_halt_such_a_connection_is_told_of_the_halt() {
    let cluster = launch_one_shard();
    let proxy = Proxy::ready(&cluster, &[]);
    let mut connections = [connect(&cluster, 0), proxy.connect()];
    connections.iter_mut().for_each(|it| heals(it, "GET key", "first"));
    sleep(LONG);
    succeeds(&cluster, "reset key reset --version=0 --yes");
    connections.iter_mut().for_each(|it| heals(it, "GET key", "reset"));
    sleep(LONG);
    cluster.kill(&[1, 2, 3, 4]);
    start(&cluster, &[1, 2, 3, 4]);
    for connection in &mut connections {
        eventually("the halt", || ask(connection, "GET key") == "CLUSTERDOWN");
        heals(connection, "SET key held", "CLUSTERDOWN");
    }
}

/// A client that may use only one node has no other to turn to.
#[test]
fn a_client_with_one_connection_writes_before_and_after_a_reset() {
    let cluster = launch_one_shard();
    let address = cluster.client_address(0).to_string().parse().unwrap();
    let library = Blocking::connect(Config::insecure(Vec::new()).only(address)).unwrap();
    for value in ["before", "after"] {
        eventually("a write", || library.wait(library.set("key", Some(value.as_bytes()))).is_ok());
        heals(&mut connect(&cluster, 1), "GET key", value);
        succeeds(&cluster, "reset key reset --version=0 --yes");
    }
}
