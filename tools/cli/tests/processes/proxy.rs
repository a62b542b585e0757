//! `pawl proxy` as a local server. What it shares with the library is tested in `library.rs`.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::thread::sleep;
use std::time::{Duration, Instant};

use pawl_chaos::cluster::{Cluster, PATIENCE, Plan, Ports, Running};
use redis::Connection;

use crate::support::*;

pub struct Proxy {
    pub process: Running,
    ports: Ports,
}

impl Proxy {
    /// Returns once it listens, whether or not it has reached the cluster.
    pub fn start(cluster: &Cluster, flags: &[&str]) -> Proxy {
        let ports = Ports::find(2).unwrap();
        let (listen, metrics) = (ports.address(0).to_string(), ports.address(1).to_string());
        let command = [&["proxy", "--listen", &listen, "--metrics", &metrics], flags].concat();
        let process = cluster.begin(&command).unwrap();
        eventually("the proxy to listen", || process.stderr().contains("listening"));
        Proxy { process, ports }
    }

    pub fn ready(cluster: &Cluster, flags: &[&str]) -> Proxy {
        let proxy = Proxy::start(cluster, flags);
        proxy.await_metric("pawl_proxy_connected_nodes 5");
        proxy
    }

    pub fn connect(&self) -> Connection {
        open(&redis::Client::open(format!("redis://{}", self.address())).unwrap())
    }

    #[track_caller]
    pub fn await_metric(&self, sample: &str) {
        eventually(sample, || self.http_get("/metrics").lines().any(|line| line == sample));
    }

    pub fn address(&self) -> SocketAddr {
        self.ports.address(0)
    }

    fn socket(&self) -> TcpStream {
        let socket = TcpStream::connect(self.address()).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket
    }

    fn http_get(&self, path: &str) -> String {
        let mut socket = TcpStream::connect(self.ports.address(1)).unwrap();
        socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
        read_to_end(socket)
    }
}

/// A quiet proxy's caches are cold, so its CPU goes by how often it wakes.
#[test]
fn it_wakes_for_a_read_and_its_two_replies_and_seldom_besides() {
    let cluster = Cluster::launch(&plan(&[])).unwrap();
    let proxy = Proxy::ready(&cluster, &[]);
    let client = &mut proxy.connect();
    let info: redis::InfoDict = redis::cmd("INFO").query(client).unwrap();
    let path = format!("/proc/{}/status", info.get::<u32>("process_id").unwrap());
    let sleeps = || -> u128 {
        let status = std::fs::read_to_string(&path).unwrap();
        let count = status.lines().find_map(|it| it.strip_prefix("voluntary_ctxt_switches:"));
        count.unwrap().trim().parse().unwrap()
    };
    let (before, began) = (sleeps(), std::time::Instant::now());
    for _ in 0..10 {
        assert_eq!(redis::cmd("GET").arg("key").query(client), Ok(None::<String>));
        std::thread::sleep(std::time::Duration::from_millis(300));
    }
    let (wakings, idle) = (sleeps() - before, began.elapsed().as_millis() / 100);
    assert!(wakings <= 3 * 10 + idle, "{wakings}");
}

#[test]
fn it_starts_before_the_cluster_and_says_why_it_cannot_serve() {
    let cluster = Cluster::plan(&plan(&[])).unwrap();
    let proxy = Proxy::start(&cluster, &[]);
    let client = &mut proxy.connect();
    assert_eq!(ask(client, "PING"), "PONG");
    assert_eq!(ask(client, "SET key early"), "TRYAGAIN");
    assert_eq!(ask(client, "PAWL.SCAN 9"), "TRYAGAIN");
    assert_says(&proxy.http_get("/readyz"), "503");

    start(&cluster, &ALL);
    eventually("word of the missing init", || {
        let reply = redis::cmd("GET").arg("key").exec(client);
        reply.unwrap_err().to_string().contains("pawl init")
    });
    eventually("both reasons in the log", || {
        let log = proxy.process.stderr();
        log.contains("no node could be reached") && log.contains("pawl init")
    });
    succeeds(&cluster, "init");
    heals(client, "GET key", "nil");
    assert_says(&proxy.http_get("/readyz"), "200");
}

#[test]
fn in_a_halt_no_proxy_is_ready_and_a_new_one_says_clusterdown() {
    let cluster = Cluster::launch(&Plan { insecure_clients: false, ..plan(&[]) }).unwrap();
    succeeds(&cluster, "user add narrow --role reader --prefix shop:");
    let old = Proxy::ready(&cluster, &["--user", "narrow"]);
    let says = |proxy: &Proxy, text| eventually(text, || proxy.http_get("/readyz").contains(text));
    says(&old, "200 OK");

    cluster.kill(&ALL);
    start(&cluster, &ALL);
    let new = Proxy::start(&cluster, &["--user", "narrow"]);
    let client = &mut new.connect();
    eventually("CLUSTERDOWN", || ask(client, "GET shop:key") == "CLUSTERDOWN");
    says(&new, "503");
    says(&old, "no shard answers");

    // No client uses the old proxy, so it must find out by itself. One shard is enough.
    succeeds(&cluster, "salvage --yes --shard 1");
    says(&old, "200 OK");
}

#[test]
fn it_listens_beyond_loopback_only_if_told_to() {
    let cluster = Cluster::plan(&plan(&[])).unwrap();
    for address in ["0.0.0.0:0", "[::]:0", "192.0.2.1:0"] {
        assert_says(&fails(&cluster, &format!("proxy --listen {address}")), "--allow-remote");
    }
    // No machine has this address, so the flag gets as far as the kernel and opens nothing.
    let refusal = fails(&cluster, "proxy --listen 192.0.2.1:0 --allow-remote");
    assert_says(&refusal, "cannot listen on 192.0.2.1:0");
}

#[test]
fn it_names_the_users_whose_passwords_it_has() {
    let cluster = Cluster::plan(&Plan { insecure_clients: false, ..plan(&[]) }).unwrap();
    fs::remove_file(cluster.dir().join("clients/writer.password")).unwrap();
    assert_says(&fails(&cluster, "proxy"), "has a password for reader. Choose a user with --user");
}

#[test]
fn it_takes_over_the_socket_of_a_dead_proxy_but_not_of_a_live_one() {
    let cluster = launch();
    let path = cluster.dir().join("proxy.sock").display().to_string();
    let client = redis::Client::open(format!("redis+unix://{path}")).unwrap();
    let first = cluster.begin(&["proxy", "--listen", &path]).unwrap();
    heals(&mut open(&client), "PAWL.SET key 1 value", "OK");
    assert_says(&fails(&cluster, &format!("proxy --listen {path}")), "in use");

    drop(first);
    let _second = cluster.begin(&["proxy", "--listen", &path]).unwrap();
    heals(&mut open(&client), "GET key", "value");
}

#[test]
fn it_answers_the_requests_in_hand_before_it_exits() {
    let cluster = launch();
    let mut proxy = Proxy::ready(&cluster, &[]);
    let (mut waiting, _idle) = (proxy.socket(), proxy.socket());
    ALL.iter().for_each(|&node| cluster.pause(node));
    waiting.write_all(b"GET key\r\n").unwrap();
    proxy.await_metric(r#"pawl_proxy_requests_total{kind="read"} 1"#);
    proxy.process.terminate();
    assert_says(&read_to_end(waiting), "-TRYAGAIN");
    proxy.process.finish().unwrap().success().unwrap();
}

#[test]
fn as_it_stops_it_refuses_nothing_that_there_is_time_for() {
    let cluster = launch();
    let mut proxy = Proxy::ready(&cluster, &[]);
    stop_under_a_pipeline(proxy.connect(), || proxy.process.terminate());
}

#[test]
fn it_serves_thousands_of_clients_on_several_threads_up_to_its_limit() {
    const LIMIT: usize = 3_000;
    allow_many_files();
    let cluster = launch();
    assert_eq!(ask(&mut connect(&cluster, 0), "SET key value"), "OK");
    let proxy = Proxy::ready(&cluster, &["--threads=2", &format!("--max-clients={LIMIT}")]);
    let mut clients = Vec::from_iter((0..LIMIT).map(|_| proxy.socket()));
    proxy.await_metric(&format!("pawl_proxy_clients {LIMIT}"));
    assert_says(&read_to_end(proxy.socket()), "max number of clients");
    proxy.await_metric("pawl_proxy_refused_clients_total 1");

    clients.iter_mut().for_each(|client| client.write_all(b"GET key\r\nQUIT\r\n").unwrap());
    clients.into_iter().for_each(|it| assert_eq!(read_to_end(it), "$5\r\nvalue\r\n+OK\r\n"));
    proxy.await_metric("pawl_proxy_clients 0");
    proxy.await_metric(&format!("pawl_proxy_read_duration_seconds_count {LIMIT}"));
}

#[test]
fn a_client_that_does_not_read_is_held_back_and_loses_nothing() {
    const READS: usize = 20_000;
    let cluster = launch();
    let proxy = Proxy::ready(&cluster, &[]);
    let (other, value) = (&mut proxy.connect(), "v".repeat(4_096));
    assert_eq!(ask(other, &format!("SET k {value}")), "OK");
    let mut slow = proxy.socket();
    slow.write_all(format!("MGET{}\r\n", " k".repeat(100)).repeat(READS / 100).as_bytes()).unwrap();
    // These take turns with its commands, so by their end it has begun all that it may.
    (0..READS / 50).for_each(|_| assert_eq!(ask(other, "GET absent"), "nil"));
    let metrics = proxy.http_get("/metrics");
    let begun = metrics
        .lines()
        .find_map(|it| it.strip_prefix(r#"pawl_proxy_requests_total{kind="read"} "#));
    assert!(begun.unwrap().parse::<usize>().unwrap() < READS / 2, "{begun:?} reads were begun");

    slow.shutdown(std::net::Shutdown::Write).unwrap();
    let lines = BufReader::new(slow).lines();
    assert_eq!(lines.filter(|line| *line.as_ref().unwrap() == value).count(), READS);
}

#[test]
fn clients_that_do_not_read_share_a_budget() {
    const HOARDERS: usize = 100;
    let cluster = launch();
    let proxy = Proxy::ready(&cluster, &[]);
    let (other, value) = (&mut proxy.connect(), "v".repeat(4_096));
    assert_eq!(ask(other, &format!("SET k {value}")), "OK");
    // Each reply has 4 MB, and the kernel holds the first one or two.
    let requests = format!("MGET{}\r\n", " k".repeat(1_024)).repeat(4);
    let mut hoarders = Vec::from_iter((0..HOARDERS).map(|_| proxy.socket()));
    proxy.await_metric(&format!("pawl_proxy_clients {}", HOARDERS + 1));
    for hoarder in &mut hoarders {
        hoarder.write_all(requests.as_bytes()).unwrap();
        heals(other, "GET k", &value);
    }
    eventually("most of them to be dropped", || {
        let info = ask(other, "INFO");
        let clients = info.lines().find_map(|line| line.strip_prefix("connected_clients:"));
        clients.unwrap().parse::<usize>().unwrap() < HOARDERS / 2
    });
    // It is the hoarders that go, though this reply has to wait for its reader too.
    let values: Vec<String> = redis::cmd("MGET").arg(&["k"; 1_024][..]).query(other).unwrap();
    assert!(values.iter().all(|it| *it == value));
}

#[test]
fn values_that_wait_behind_a_slow_key_share_a_budget_and_cost_no_connection() {
    const CLIENTS: usize = 160;
    const READS: usize = 248;
    let cluster = launch();
    let (proxy, keys) = (Proxy::ready(&cluster, &[]), ["a", "b", "c", "d", "e", "f", "g", "h"]);
    let set = |key| heals(&mut proxy.connect(), &format!("SET {key} {}", "v".repeat(4_096)), "OK");
    keys.into_iter().for_each(set);
    let reads_served = || {
        let metrics = proxy.http_get("/metrics");
        let count = metrics.split_once("\npawl_proxy_read_duration_seconds_count ").unwrap().1;
        count.lines().next().unwrap().parse::<usize>().unwrap()
    };
    let reads = format!(" {}", keys.join(" ")).repeat(READS / keys.len());
    // Reads go on, and their values wait behind the writes. On a busy machine those may end too soon.
    cluster.pause_all(&[3, 4]);
    eventually("values that were read to be discarded", || {
        let (before, mut clients) = (reads_served(), [(); CLIENTS].map(|()| proxy.connect()));
        for (number, client) in clients.iter_mut().enumerate() {
            let pipeline = format!("SET slow{number} 1\r\nMGET{reads}\r\n");
            client.send_packed_command(pipeline.as_bytes()).unwrap();
        }
        let is_refused = |client: &mut Connection| {
            let [_, values] = [(); 2].map(|()| client.recv_response().unwrap());
            matches!(values, redis::Value::ServerError(_))
        };
        let refused = clients.iter_mut().map(is_refused).filter(|&it| it).count();
        refused > 0 && reads_served() - before == CLIENTS * READS
    });
}

#[test]
fn clients_that_never_read_or_never_finish_are_dropped_and_an_idle_one_is_not() {
    let cluster = launch();
    let proxy = Proxy::ready(&cluster, &[]);
    let idle = &mut proxy.connect();
    heals(idle, &format!("SET k {}", "v".repeat(4_096)), "OK");
    let (mut deaf, mut stammering) = (proxy.socket(), proxy.socket());
    proxy.await_metric("pawl_proxy_clients 3");
    // 32 MB of replies, which is more than the kernel will buffer.
    deaf.write_all(format!("MGET{}\r\n", " k".repeat(1_000)).repeat(8).as_bytes()).unwrap();
    stammering.write_all(b"*3\r\n$3\r\nSET").unwrap();
    proxy.await_metric("pawl_proxy_clients 1");
    assert_eq!(ask(idle, "PING"), "PONG");
}

/// Too slowly for the kernel to report room in a large buffer within 10 s.
#[test]
fn a_client_that_reads_slowly_and_steadily_is_kept_by_a_node_and_by_the_proxy() {
    const READS: usize = 3_000;
    let cluster = launch();
    let (proxy, value) = (Proxy::ready(&cluster, &[]), "v".repeat(4_000));
    heals(&mut proxy.connect(), &format!("SET k {value}"), "OK");
    let mut clients = [proxy.address(), cluster.client_address(0)].map(|address| {
        let mut socket = TcpStream::connect(address).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket.write_all("GET k\r\n".repeat(READS).as_bytes()).unwrap();
        BufReader::new(socket).lines().map(Result::unwrap).filter(|line| !line.starts_with('$'))
    });
    let began = Instant::now();
    for taken in 0..READS {
        clients.iter_mut().for_each(|replies| assert!(replies.next().is_some(), "after {taken}"));
        if began.elapsed() < Duration::from_secs(13) {
            sleep(Duration::from_millis(40));
        }
    }
}

fn read_to_end(mut socket: TcpStream) -> String {
    let mut text = String::new();
    socket.read_to_string(&mut text).unwrap();
    text
}
