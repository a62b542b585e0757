//! The client library, by itself and behind the proxy, while nodes fail and passwords change.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use pawl_chaos::cluster::{Cluster, End, Link, Plan};
use pawl_client::{Blocking, Config, ConnectError, Error};
use pawl_core::{Key, Operation, ShardId};
use pawl_trust::Addresses;
use redis::Connection;

use crate::logins::launch_secure;
use crate::proxy::Proxy;
use crate::support::*;

#[test]
fn a_reader_may_not_write_even_what_is_in_force() {
    let cluster = launch_secure();
    let Clients { library, .. } = &mut Clients::new(&cluster, "writer");
    assert_eq!(library.wait(library.rotate("key", 5, "v")), Ok(()));

    let Clients { library, local, .. } = &mut Clients::new(&cluster, "reader");
    assert_eq!(library.wait(library.rotate("key", 5, "v")), Err(Error::Forbidden));
    assert_eq!(library.wait(library.rotate("key", 4, "x")), Err(Error::Forbidden));
    assert_eq!(ask(local, "PAWL.SET key 5 v"), "NOPERM");
}

#[test]
fn a_write_whose_future_was_dropped_accepts_no_offer() {
    let cluster = launch_secure();
    let Clients { library, .. } = &mut Clients::new(&cluster, "writer");
    ALL.into_iter().for_each(|node| cluster.pause(node));
    let write =
        async { tokio::time::timeout(Duration::ZERO, library.set("dropped", Some(b"v"))).await };
    assert!(library.wait(write).is_err());
    ALL.into_iter().for_each(|node| cluster.unpause(node));
    thread::sleep(library.deadline());
    eventually("a read of no value", || {
        library.wait(library.get("dropped")).is_ok_and(|it| it.value().is_none())
    });
}

#[test]
fn a_frozen_node_costs_no_read_and_no_versioned_write() {
    let cluster = launch_secure();
    Clients::new(&cluster, "writer").work_through(|carry_on| {
        for node in ALL {
            cluster.pause(node);
            carry_on();
            cluster.unpause(node);
            cluster.wait_until_whole().unwrap();
        }
    });
}

#[test]
fn a_restart_of_each_node_costs_none_either() {
    let cluster = launch_secure();
    let mut clients = Clients::new(&cluster, "writer");
    clients.work_through(|carry_on| {
        for node in ALL {
            cluster.kill(&[node]);
            carry_on();
            start(&cluster, &[node]);
            cluster.wait_until_whole().unwrap();
        }
    });
    clients.await_connections(5);
}

#[test]
fn nor_does_a_zone_that_is_frozen_and_then_killed() {
    let cluster = launch_with_notaries();
    Clients::new(&cluster, "writer").work_through(|carry_on| {
        RACK.iter().for_each(|&node| cluster.pause(node));
        carry_on();
        RACK.iter().for_each(|&node| cluster.unpause(node));
        cluster.wait_until_whole().unwrap();
        cluster.kill(&RACK);
        carry_on();
        start(&cluster, &RACK);
        cluster.wait_until_whole().unwrap();
    });
}

/// A busy machine can only make a write slower, so one that is quick enough shows the count.
#[test]
fn a_versioned_write_takes_six_round_trips_and_a_plain_one_five() {
    const ROUND_TRIP: Duration = Duration::from_millis(40);
    let proxied = ALL.map(End::Node).into_iter().chain([End::Clients]).collect();
    let cluster = Cluster::launch(&Plan { proxied, ..plan(&[]) }).unwrap();
    let Clients { library, local, .. } = &mut Clients::new(&cluster, "writer");
    cluster.network().set(|_, _| true, Link::Slow(ROUND_TRIP / 2));

    let mut version = 0;
    let mut is_quick = |what: &str, trips: u32, write: &mut dyn FnMut(u64) -> bool| {
        eventually(&format!("{what} in {trips} round trips"), || {
            // A link holds one burst at a time, so the last write's settles must be out of the way.
            thread::sleep(2 * ROUND_TRIP);
            version += 1;
            let began = Instant::now();
            write(version) && began.elapsed() < (trips + 1) * ROUND_TRIP
        })
    };
    is_quick("rotate", 6, &mut |version| library.wait(library.rotate("key", version, "v")).is_ok());
    is_quick("set", 5, &mut |_| library.wait(library.set("plain", Some(b"v"))).is_ok());
    is_quick("PAWL.SET", 6, &mut |version| {
        ask(local, &format!("PAWL.SET key {version} v")) == "OK"
    });
}

#[test]
fn keys_are_listed_by_prefix() {
    let cluster = launch_secure();
    let client = Blocking::connect(config(&cluster, "writer")).unwrap();
    let keys = ["m:{acme2}:a", "m:{acme}:a", "m:{acme}:b", "m:{bolt}:a", "n:{acme}:a"];
    keys.iter().for_each(|key| client.wait(client.rotate(key, 1, "value")).unwrap());
    for (prefix, expected) in [("m:{acme}:", 1..3), ("m:{acme", 0..3), ("", 0..5), ("x", 0..0)] {
        let expected = Vec::from_iter(keys[expected].iter().map(|key| Key::new(key.as_bytes())));
        assert_eq!(client.wait(client.keys(prefix)), Ok(expected), "{prefix}");
    }
}

#[test]
fn a_shard_out_of_range_harms_only_the_caller() {
    let cluster = launch_secure();
    let client = Blocking::connect(config(&cluster, "writer")).unwrap();
    let (shard, read) = (client.shard_count() as ShardId, Operation::Read { key: Key::new(b"") });
    let caller =
        thread::scope(|scope| scope.spawn(|| client.wait(client.begin(shard, read))).join());
    assert_eq!(client.wait(client.rotate("key", 1, "value")), Ok(()));
    assert!(caller.is_err());
}

#[test]
fn a_rotated_password_needs_no_restart() {
    let cluster = launch_secure();
    Clients::new(&cluster, "writer").work_through(|carry_on| {
        succeeds(&cluster, "user rotate writer");
        carry_on();
        succeeds(&cluster, "user rotate writer --finish");
    });
}

#[test]
fn a_revoked_password_stops_working() {
    let cluster = launch_secure();
    let Clients { library, local, .. } = &mut Clients::new(&cluster, "writer");
    assert_eq!(ask(local, "SET key value"), "OK");
    assert!(!succeeds(&cluster, "user remove writer").contains("Not reached"));
    assert_eq!(library.wait(library.get("key")), Err(Error::Forbidden));
    assert_eq!(ask(local, "GET key"), "NOPERM");
    assert_eq!(ask(local, "SET key stolen"), "NOPERM");
}

/// Forty clients of fifteen nodes that take 28 each.
#[test]
fn more_clients_than_a_node_takes_all_get_in_and_lose_no_read_with_a_zone() {
    let racks = Vec::from_iter((0..15).map(|node| format!("zone-{}", node % 3)));
    let plan = Plan { nodes: 15, shards: 30, racks, notaries: true, ..plan(&["--max-clients=28"]) };
    let cluster = Cluster::launch(&Plan { insecure_clients: false, ..plan }).unwrap();
    let join = |_| {
        let mut joined = None;
        eventually("room for a client", || {
            joined = Blocking::connect(config(&cluster, "writer")).ok();
            joined.is_some()
        });
        joined.unwrap()
    };
    let clients = Vec::from_iter((0..40).map(join));
    let keys = Vec::from_iter((0..40).map(|key| format!("key-{key}")));
    for (client, key) in clients.iter().zip(&keys) {
        assert_eq!(client.wait(client.rotate(key, 7, "value")), Ok(()));
    }
    let fetch = |client: &Blocking| {
        assert!(client.wait(client.fetch(&keys)).unwrap().iter().all(|it| it.version() == 7));
    };
    eventually("every client to have the nodes that it wants", || {
        clients.iter().map(|it| it.stats()).all(|it| it.connected == it.nodes)
    });
    clients.iter().for_each(fetch);
    // Any sooner, and they would count as busy.
    thread::sleep(Duration::from_millis(200));
    (0..15).step_by(3).for_each(|node| cluster.pause(node));
    clients.iter().for_each(fetch);
}

/// One request has not the time to be refused by so many nodes in turn.
#[test]
fn one_nodes_word_of_a_revocation_ends_every_connection_with_that_password() {
    let plan = Plan { insecure_clients: false, nodes: 20, shards: 20, ..plan(&[]) };
    let cluster = Cluster::launch(&plan).unwrap();
    let library = Blocking::connect(config(&cluster, "reader")).unwrap();
    eventually("every connection", || library.stats().connected == 20);
    succeeds(&cluster, "user remove reader");
    assert!(library.wait(library.get("key")).is_err());
    eventually("every connection to close", || library.stats().connected == 0);
    eventually("the reason", || library.wait(library.get("key")) == Err(Error::Forbidden));
}

#[test]
fn one_node_with_an_old_list_does_not_make_a_good_password_seem_revoked() {
    let cluster = launch_secure();
    let old_list = std::fs::read(cluster.dir().join("access.json")).unwrap();
    succeeds(&cluster, "user add newcomer --role=reader");
    let library = Blocking::connect(config(&cluster, "newcomer")).unwrap();
    cluster.kill(&ALL);
    for dir in [cluster.node_dir(0), cluster.state_dir(0)] {
        std::fs::write(dir.join("access.json"), &old_list).unwrap();
    }
    start(&cluster, &[0]);
    eventually("a refusal", || cluster.log(0).contains("wrong passwords"));
    assert_ne!(library.wait(library.get("key")), Err(Error::Forbidden));
}

#[test]
fn a_revoked_password_opens_no_connection_at_a_node_that_has_not_heard() {
    let plan = Plan { insecure_clients: false, proxied: vec![End::Node(4)], ..plan(&[]) };
    let cluster = Cluster::launch(&plan).unwrap();
    let thief = config(&cluster, "writer").only(cluster.client_address(4).into());
    assert_eq!(Blocking::connect(thief.clone()).unwrap().stats().connected, 1);
    let serial = || {
        let metrics = http_get(&cluster, 4, "/metrics");
        metrics.lines().find(|line| line.starts_with("pawl_access_serial")).unwrap().to_owned()
    };
    let old_serial = serial();

    // Frozen meanwhile, so that it has had no time to find that it is cut off and refuse everyone.
    cluster.pause(4);
    cluster.network().isolate(End::Node(4));
    assert_says(&is_unconcluded(&cluster, "user remove writer"), "Not reached: node 4");
    cluster.unpause(4);
    assert!(matches!(Blocking::connect(thief), Err(ConnectError::Refused { .. })));
    assert_eq!(serial(), old_serial);
}

#[test]
fn roles_and_prefixes_hold() {
    let cluster = launch_secure();
    assert_says(&succeeds(&cluster, "user add fraud --role=writer --prefix=rules:"), "Every node");
    succeeds(&cluster, "set key value");

    let Clients { library, local, .. } = &mut Clients::new(&cluster, "reader");
    assert_eq!(library.wait(library.rotate("key", 1, "reader")), Err(Error::Forbidden));
    assert_eq!(ask(local, "DEL key"), "NOPERM");
    assert_eq!(ask(local, "GET key"), "value");

    let Clients { library, local, .. } = &mut Clients::new(&cluster, "fraud");
    assert_eq!(ask(local, "SET rules:1 value"), "OK");
    assert_eq!(ask(local, "MGET rules:1 key"), "NOPERM");
    assert_eq!(ask(local, "DEL rules:1 key"), "NOPERM");
    assert_eq!(ask(local, "GET rules:1"), "value");
    assert_eq!(library.wait(library.get("key")), Err(Error::Forbidden));
    assert_eq!(library.wait(library.set("key", None)), Err(Error::Forbidden));
    let listed = (0..library.parts()).flat_map(|part| library.wait(library.list(part)).unwrap());
    assert_eq!(Vec::from_iter(listed.map(|key| key.to_vec())), [b"rules:1"]);
}

#[test]
fn one_node_at_two_addresses_is_not_a_quorum() {
    let cluster = Cluster::plan(&plan(&[])).unwrap();
    launch_at(&cluster, [0, 0, 2, 3, 4].map(|node| cluster.client_address(node)));
    let library = Blocking::connect(config(&cluster, "writer")).unwrap();
    library.wait(library.rotate("key", 1, "value")).unwrap();
    cluster.kill(&ALL[1..]);
    assert_eq!(library.wait(library.get("key")), Err(Error::Unavailable));
    assert!(library.stats().connected <= 1);
}

#[test]
fn a_write_whose_reply_is_lost_is_sent_again() {
    let cluster = Cluster::plan(&plan(&[])).unwrap();
    let heard = Arc::new(Mutex::new(Vec::new()));
    launch_at(&cluster, ALL.map(|node| lose_replies(cluster.client_address(node), &heard)));
    let copies = |value: &str| heard.lock().unwrap().iter().filter(|it| *it == value).count();
    for fault in FAULTS {
        let Clients { library, local, .. } = &mut Clients::new(&cluster, "writer");
        let [first, second, versioned] = [1, 2, 3].map(|number| format!("{fault}{number}"));
        assert_eq!(library.wait(library.set("key", Some(first.as_bytes()))), Ok(()));
        assert_eq!(ask(local, "GET key"), first);
        assert_eq!(ask(local, &format!("SET key {second}")), "OK");
        assert_eq!(library.wait(library.rotate(fault, 1, &versioned)), Ok(()));
        assert_eq!(ask(local, "GET key"), second);
        assert!([first, second, versioned].iter().all(|value| copies(value) > 1));
    }
}

/// The nodes that stay take no new connection, so no fresh map can say where the newcomer is.
#[test]
fn a_move_is_followed_with_only_the_connections_that_are_open() {
    let (cluster, is_shut) = (Cluster::plan(&plan(&[])).unwrap(), Arc::default());
    let mut addresses = ALL.map(|node| cluster.client_address(node));
    addresses[1..].iter_mut().for_each(|address| *address = gate(*address, &is_shut));
    launch_at(&cluster, addresses);
    let mut clients = Clients::new(&cluster, "writer");
    is_shut.store(true, SeqCst);

    start(&cluster, &[cluster.add(&[]).unwrap()]);
    succeeds(&cluster, "retire --node 0 --yes");
    // The proxy's own probes may already have led it to the newcomer, so it need not be seen with four.
    cluster.wait_for_exit(0).unwrap();
    eventually("the library to lose node 0", || clients.library.stats().connected == 4);
    eventually("a read", || clients.library.wait(clients.library.get("key")).is_ok());
    heals(&mut clients.local, "GET key", "nil");
    clients.await_connections(5);
}

/// The library has no folder, so only the old nodes can have told it of the new ones.
#[test]
fn a_client_that_is_idle_while_every_node_is_replaced_finds_the_new_ones() {
    let cluster = launch();
    let addresses = ALL.map(|node| cluster.client_address(node).into());
    let library = Blocking::connect(Config::insecure(addresses.into())).unwrap();
    library.wait(library.rotate("key", 1, "one")).unwrap();
    replace_every_node(&cluster);
    within(HEALING, "a read", || library.wait(library.get("key")).ok());
}

#[test]
fn a_client_that_no_old_node_could_tell_finds_the_new_ones_in_its_folder() {
    let cluster = launch();
    let config = config(&cluster, "writer");
    replace_every_node(&cluster);
    let library = Blocking::connect(config).unwrap();
    within(HEALING, "a read", || library.wait(library.get("key")).ok());
}

fn replace_every_node(cluster: &Cluster) {
    ALL.iter().for_each(|_| start(cluster, &[cluster.add(&[]).unwrap()]));
    succeeds(cluster, "retire --node 0 --node 1 --node 2 --node 3 --node 4 --yes");
    ALL.iter().for_each(|&node| cluster.wait_for_exit(node).unwrap());
}

/// As behind NAT, no address that a node advertises leads anywhere.
#[test]
fn after_a_retirement_every_node_is_still_found_at_its_configured_address() {
    let cluster = Cluster::plan(&plan(&[])).unwrap();
    let added = cluster.add(&[]).unwrap();
    for node in 0..=added {
        edit_addresses(&cluster, node, |it| it.nodes.iter_mut().for_each(|it| it.client.port = 1));
        start(&cluster, &[node]);
    }
    succeeds(&cluster, "init");
    succeeds(&cluster, "retire --node 0 --yes");
    Clients::new(&cluster, "writer").work_through(|_| {});
}

#[test]
fn a_halt_of_every_shard_is_reported_for_as_long_as_it_lasts() {
    let cluster = launch();
    let Clients { library, local, .. } = &mut Clients::new(&cluster, "writer");
    assert_eq!(ask(local, "SET key value"), "OK");
    cluster.kill(&ALL);
    assert_eq!(ask(local, "GET key"), "TRYAGAIN");

    start(&cluster, &ALL);
    heals(local, "GET key", "CLUSTERDOWN");
    assert_eq!(ask(local, "SET key other"), "CLUSTERDOWN");
    assert_eq!(library.wait(library.rotate("versioned", 1, "value")), Err(Error::Halted));

    succeeds(&cluster, "salvage --yes");
    assert_ne!(ask(local, "GET key"), "CLUSTERDOWN");
    heals(local, "GET key", "value");
}

/// The library, and a stock client of a proxy, each connected to all five replicas.
struct Clients {
    library: Blocking,
    local: Connection,
    proxy: Proxy,
}

impl Clients {
    fn new(cluster: &Cluster, user: &str) -> Clients {
        let proxy = Proxy::ready(cluster, &["--user", user]);
        let library = Blocking::connect(config(cluster, user)).unwrap();
        let clients = Clients { library, local: proxy.connect(), proxy };
        clients.await_connections(5);
        clients
    }

    fn await_connections(&self, count: usize) {
        eventually("the library to connect", || self.library.stats().connected == count);
        self.proxy.await_metric(&format!("pawl_proxy_connected_nodes {count}"));
    }

    /// Each way rotates keys and reads what the other wrote, with no retry, for as long as `faults`
    /// runs. That is given a function which waits for some more of this work to be done.
    fn work_through(&mut self, faults: impl FnOnce(&dyn Fn()) + Send) {
        const KEYS: u64 = 16;
        let (rounds, has_failed) = (&AtomicU64::new(0), &AtomicBool::new(false));
        let carry_on = || {
            let goal = rounds.load(SeqCst) + 2 * KEYS;
            eventually("more work", || rounds.load(SeqCst) >= goal || has_failed.load(SeqCst));
        };
        let failure = thread::scope(|scope| {
            let faults = scope.spawn(|| {
                carry_on();
                faults(&carry_on);
                carry_on();
            });
            while !faults.is_finished() {
                let round = rounds.fetch_add(1, SeqCst) + 1;
                if let Err(failure) =
                    self.rotate_and_read(&format!("key-{}", round % KEYS), 2 * round)
                {
                    has_failed.store(true, SeqCst);
                    return Some(failure);
                }
            }
            None
        });
        assert_eq!(failure, None);
    }

    fn rotate_and_read(&mut self, key: &str, version: u64) -> Result<(), String> {
        let Clients { library, local, .. } = self;
        let expect = |what: &str, reply: String, expected: &str| {
            if reply == expected {
                Ok(())
            } else {
                Err(format!("{what} gave {reply}, not {expected}"))
            }
        };
        let (value, next) = (version.to_string(), version + 1);
        let rotated = library.wait(library.rotate(key, version, &value));
        expect("rotate", format!("{rotated:?}"), "Ok(())")?;
        expect("GET", ask(local, &format!("GET {key}")), &value)?;
        expect("PAWL.SET", ask(local, &format!("PAWL.SET {key} {next} {next}")), "OK")?;
        let read = library.wait(library.get(key)).map(|register| register.version());
        expect("get", format!("{read:?}"), &format!("Ok({next})"))
    }
}

pub fn config(cluster: &Cluster, user: &str) -> Config {
    Config::from_folder(cluster.dir(), user).unwrap()
}

/// Starts a planned cluster whose clients are sent to these addresses, by the nodes as well.
fn launch_at(cluster: &Cluster, addresses: [SocketAddr; 5]) {
    for dir in ALL.map(|node| cluster.node_dir(node)).into_iter().chain([cluster.dir()]) {
        let mut file = Addresses::load(&dir).unwrap();
        file.nodes.iter_mut().zip(addresses).for_each(|(node, at)| node.client = at.into());
        file.save(&dir).unwrap();
    }
    start(cluster, &ALL);
    succeeds(cluster, "init");
    cluster.wait_until_whole().unwrap();
}

/// Gives an address that leads to `node`, but for no connection that comes once it `is_shut`.
fn gate(node: SocketAddr, is_shut: &Arc<AtomicBool>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, is_shut) = (listener.local_addr().unwrap(), Arc::clone(is_shut));
    thread::spawn(move || {
        for client in listener.incoming().flatten().filter(|_| !is_shut.load(SeqCst)) {
            let Ok(node) = TcpStream::connect(node) else { continue };
            thread::spawn(move || relay(&client, &node, &Mutex::default()));
        }
    });
    address
}

/// A value is one of these and a digit. It says what becomes of the connection that first carries it.
const FAULTS: [&str; 2] = ["hang-up-", "silence-"];

/// Gives an address that leads to `node`, and notes each such value that passes.
fn lose_replies(node: SocketAddr, heard: &Arc<Mutex<Vec<String>>>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, heard) = (listener.local_addr().unwrap(), Arc::clone(heard));
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let (Ok(node), heard) = (TcpStream::connect(node), Arc::clone(&heard)) else {
                continue;
            };
            thread::spawn(move || relay(&client, &node, &heard));
        }
    });
    address
}

fn relay(client: &TcpStream, node: &TcpStream, heard: &Mutex<Vec<String>>) {
    let is_muted = AtomicBool::new(false);
    let note_values = |bytes: &[u8]| {
        for window in bytes.windows(FAULTS[0].len() + 1) {
            let value = String::from_utf8_lossy(window).into_owned();
            if FAULTS.contains(&value.trim_end_matches(['1', '2', '3'])) {
                let heard = &mut *heard.lock().unwrap();
                if !heard.contains(&value) {
                    is_muted.store(true, SeqCst);
                    value.starts_with(FAULTS[0]).then(|| client.shutdown(Shutdown::Write));
                }
                heard.push(value);
            }
        }
        true
    };
    thread::scope(|scope| {
        scope.spawn(|| copy(node, client, |_| !is_muted.load(SeqCst)));
        copy(client, node, note_values);
    });
}

fn copy(mut from: &TcpStream, mut to: &TcpStream, may_pass: impl Fn(&[u8]) -> bool) {
    let mut chunk = [0; 16 << 10];
    while let Ok(length @ 1..) = from.read(&mut chunk) {
        if may_pass(&chunk[..length]) {
            to.write_all(&chunk[..length]).ok();
        }
    }
    to.shutdown(Shutdown::Write).ok();
}

#[test]
fn a_pinned_client_rotates_a_register_that_has_been_reset() {
    let cluster = launch();
    succeeds(&cluster, "reset key right --version=7 --yes");
    cluster.wait_until_whole().unwrap();
    thread::sleep(Duration::from_secs(1));
    let library =
        Blocking::connect(config(&cluster, "writer").only(cluster.client_address(0).into()))
            .unwrap();
    assert_eq!(library.wait(library.rotate("key", 8, "next")), Ok(()));
}

#[test]
fn a_network_that_has_merely_slowed_costs_no_request() {
    let proxied = ALL.map(End::Node).into_iter().chain([End::Clients]).collect();
    let cluster = Cluster::launch(&Plan { proxied, ..plan(&[]) }).unwrap();
    let Clients { library, .. } = &mut Clients::new(&cluster, "writer");
    cluster.network().set(|_, _| true, Link::Slow(Duration::from_millis(20)));
    let (mut failures, began) = (Vec::new(), Instant::now());
    for version in 1..30 {
        thread::sleep(Duration::from_millis(80));
        let write = library.wait(library.rotate("key", version, "v")).err();
        failures.extend(write.map(|it| ("write", began.elapsed(), it)));
        let read = library.wait(library.get("key")).err();
        failures.extend(read.map(|it| ("read", began.elapsed(), it)));
    }
    assert_eq!(failures, [], "{:?}", library.stats());
}
