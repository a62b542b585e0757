//! A node that is cut off sends its clients elsewhere, and one that can still read does not.

use std::net::TcpListener;
use std::thread::sleep;
use std::time::Duration;

use pawl_chaos::cluster::{Answer, Client, Cluster, End, Link, Members, Plan};
use pawl_resp::{shard_of, slot};
use pawl_trust::NodeFolder;
use pawl_wire::Frame;

use crate::direct::Direct;
use crate::support::*;

/// Well past the time in which a node finds that it is cut off.
const LONG_ENOUGH: Duration = Duration::from_secs(2);

#[test]
fn a_node_that_is_cut_off_refuses_leaves_the_map_and_comes_back() {
    let cluster = Cluster::launch(&Plan { proxied: vec![End::Node(0)], ..plan(&[]) }).unwrap();
    assert_eq!(ask(&mut connect(&cluster, 0), "SET key old"), "OK");
    eventually("node 0 to be in the map", || names(&cluster, 1, 0));
    let mut direct = Direct::connect(&cluster, 0);
    eventually("a read", || direct.can_read(4));

    // Once the node has noticed the cut, it hangs up on a new client's greeting.
    let mut writer = connect(&cluster, 0);
    cluster.network().isolate(End::Node(0));
    assert_eq!(ask(&mut writer, "SET key refused"), "TRYAGAIN");
    await_cut_off(&cluster, 0);
    assert!(!direct.can_read(4));
    let mut client = cluster.client(0).unwrap();
    assert_says(&refusal(&mut client, &[b"GET", b"key"]), "TRYAGAIN this node is cut off");
    assert!(client.receive().is_err());
    (1..5).for_each(|node| eventually("node 0 to leave the map", || !names(&cluster, node, 0)));

    cluster.network().heal();
    eventually("node 0 to serve", || ask(&mut connect(&cluster, 0), "GET key") == "old");
    eventually("a read", || direct.can_read(4));
    eventually("node 0 to be in the map again", || names(&cluster, 1, 0));
}

/// Unanswered requests for its status would also take it out of the map, but a second or more later.
/// A busy machine may miss the time between the two, so the test has many tries.
#[test]
fn a_silent_node_leaves_the_map_before_it_counts_as_unreachable() {
    let cluster = launch();
    let reaches_all = || http_get(&cluster, 1, "/metrics").contains("\npawl_unreachable_peers 0\n");
    eventually("node 0 to leave the map first", || {
        eventually("node 0 to be in the map", || reaches_all() && names(&cluster, 1, 0));
        cluster.pause(0);
        eventually("node 0 to leave the map", || !names(&cluster, 1, 0));
        let was_first = reaches_all();
        cluster.unpause(0);
        was_first
    });
}

#[test]
fn a_whole_rack_finds_that_it_is_cut_off_and_the_survivors_serve() {
    let proxied = RACK.map(End::Node).into();
    let cluster = Cluster::launch(&Plan { proxied, ..plan_with_notaries(&[]) }).unwrap();
    let survivor = &mut connect(&cluster, 3);
    assert_eq!(ask(survivor, "SET key old"), "OK");

    let is_inside = |end| matches!(end, End::Node(node) if RACK.contains(&node));
    cluster.network().set(|from, to| is_inside(from) != is_inside(to), Link::Cut);
    RACK.iter().for_each(|&node| await_cut_off(&cluster, node));
    heals(survivor, "SET key new", "OK");
    eventually("the rack to leave the map", || !RACK.iter().any(|&node| names(&cluster, 3, node)));
    assert!(!NOTARIES.iter().any(|&node| names(&cluster, 3, node)));
}

#[test]
fn a_rack_that_is_cut_off_still_reads_the_shards_that_it_can() {
    let trusting = Plan { trust_single_copies: true, ..plan_with_notaries(&[]) };
    assert_eq!(read_in_a_rack_that_is_cut_off(trusting), "nil");
}

/// It cannot tell that its nodes have not been replaced.
#[test]
fn a_rack_that_is_cut_off_from_the_voters_reads_nothing() {
    for clone_safe in [false, true] {
        let plan = Plan { clone_safe, ..plan_with_notaries(&[]) };
        assert_eq!(read_in_a_rack_that_is_cut_off(plan), "TRYAGAIN");
    }
}

/// Of a shard that has a read quorum there.
fn read_in_a_rack_that_is_cut_off(plan: Plan) -> String {
    let members = |replicas: [usize; 5]| Members { replicas: replicas.into(), notaries: vec![] };
    let cluster = Cluster::launch(&Plan {
        proxied: RACK.map(End::Node).into(),
        notaries: false,
        write_quorum: Some(4),
        placement: Some(vec![members(ALL), members([0, 4, 5, 6, 7])]),
        ..plan
    })
    .unwrap();
    let [near, far] = [0, 1].map(|shard| {
        let mut keys = (0..).map(|number| format!("k{number}"));
        keys.find(|key| shard_of(slot(key.as_bytes()), 2) == shard).unwrap()
    });
    let client = &mut connect(&cluster, 0);

    let is_inside = |end| matches!(end, End::Node(node) if RACK.contains(&node));
    cluster.network().set(|from, to| is_inside(from) != is_inside(to), Link::Cut);
    await_cut_off(&cluster, 0);
    assert_eq!(ask(client, &format!("GET {far}")), "TRYAGAIN");
    ask(client, &format!("GET {near}"))
}

/// To the node, this is the same as a cut that resets its connections.
#[test]
fn a_node_whose_peers_are_killed_is_cut_off_only_once_it_cannot_read() {
    let cluster = launch();
    cluster.kill(&[2, 3, 4]);
    sleep(LONG_ENOUGH);
    heals(&mut connect(&cluster, 0), "GET key", "nil");
    assert_eq!(ask(&mut connect(&cluster, 0), "PING"), "PONG");
    assert_eq!(http_get(&cluster, 0, "/readyz"), "ready\n");
    assert!(names(&cluster, 0, 0) && !names(&cluster, 0, 2));

    cluster.kill(&[1]);
    assert_sends_clients_away(&cluster, 0);
}

#[test]
fn the_nodes_that_are_left_stay_ready_and_hand_out_maps_while_they_can_read_any_shard() {
    let members = |replicas: [usize; 5]| Members { replicas: replicas.into(), notaries: vec![] };
    let cluster = Cluster::launch(&Plan {
        notaries: false,
        write_quorum: Some(4),
        placement: Some(vec![members(ALL), members([0, 4, 5, 6, 7])]),
        trust_single_copies: true,
        ..plan_with_notaries(&[])
    })
    .unwrap();
    // Key `a` is in the second shard, which first keeps a write quorum and then only a read quorum.
    for (killed, command, reply) in [(&[1, 2, 3, 4][..], "SET a one", "OK"), (&[7], "GET a", "one")]
    {
        cluster.kill(killed);
        sleep(LONG_ENOUGH);
        heals(&mut connect(&cluster, 5), command, reply);
        for node in [0, 5, 6] {
            eventually("a node to be ready", || http_get(&cluster, node, "/readyz") == "ready\n");
            assert!((1..5).all(|dead| !names(&cluster, node, dead)));
        }
    }
}

#[test]
fn two_racks_that_are_cut_off_together_send_their_clients_to_the_side_that_writes() {
    let proxied = vec![End::Node(0), End::Node(1)];
    let cluster = Cluster::launch(&Plan { proxied, write_quorum: Some(3), ..plan(&[]) }).unwrap();
    let is_inside = |end| matches!(end, End::Node(0 | 1));
    cluster.network().set(|from, to| is_inside(from) != is_inside(to), Link::Cut);
    (0..2).for_each(|node| assert_sends_clients_away(&cluster, node));
    heals(&mut connect(&cluster, 2), "SET key value", "OK");

    cluster.network().heal();
    eventually("node 0 to be ready", || http_get(&cluster, 0, "/readyz") == "ready\n");
    heals(&mut connect(&cluster, 0), "GET key", "value");
}

#[test]
fn a_node_that_cannot_write_though_its_peers_can_is_not_ready_and_leaves_their_maps() {
    let cluster = Cluster::launch(&Plan { proxied: vec![End::Node(0)], ..plan(&[]) }).unwrap();
    let mut older = connect(&cluster, 0);
    let is_cut = |from, to| matches!((from, to), (End::Node(0), End::Node(3 | 4)));
    cluster.network().set(|from, to| is_cut(from, to) || is_cut(to, from), Link::Cut);
    eventually("node 0 to be unready", || http_get(&cluster, 0, "/readyz").contains("cut off"));
    eventually("node 0 to leave the map", || !names(&cluster, 1, 0));
    heals(&mut connect(&cluster, 1), "SET key value", "OK");
    heals(&mut older, "GET key", "value");
    heals(&mut connect(&cluster, 0), "GET key", "value");

    cluster.network().heal();
    eventually("node 0 to be in the map again", || names(&cluster, 1, 0));
}

#[test]
fn a_node_that_was_paused_does_not_blame_the_network() {
    let cluster = launch();
    for paused in [&[0][..], &ALL] {
        paused.iter().for_each(|&node| cluster.pause(node));
        sleep(LONG_ENOUGH);
        paused.iter().for_each(|&node| cluster.unpause(node));
        heals(&mut connect(&cluster, 0), "SET key value", "OK");
    }
    assert!(!cluster.log(0).contains("cut off"), "{}", cluster.log(0));
}

#[test]
fn a_node_that_stalls_just_after_a_cut_still_notices_it() {
    let cluster = Cluster::launch(&Plan { proxied: vec![End::Node(0)], ..plan(&[]) }).unwrap();
    cluster.network().isolate(End::Node(0));
    // Long enough to ping every peer, and too short to find them silent.
    sleep(Duration::from_millis(200));
    cluster.pause(0);
    sleep(2 * LONG_ENOUGH);
    cluster.unpause(0);
    await_cut_off(&cluster, 0);
}

#[test]
fn a_node_that_is_cut_off_while_its_peers_are_down_notices_it() {
    let cluster = Cluster::launch(&Plan { proxied: vec![End::Node(0)], ..plan(&[]) }).unwrap();
    cluster.kill(&[1, 2, 3, 4]);
    eventually("their loss", || {
        http_get(&cluster, 0, "/metrics").contains("\npawl_unreachable_peers 4\n")
    });
    cluster.network().isolate(End::Node(0));
    start(&cluster, &[1, 2, 3, 4]);
    // Each of them has met the other three, so it is the cut that keeps node 0 from them, and not their death.
    for peer in 1..5 {
        eventually("the peers to meet", || {
            http_get(&cluster, peer, "/metrics").contains("\npawl_unreachable_peers 1\n")
        });
    }
    await_cut_off(&cluster, 0);
    assert_sends_clients_away(&cluster, 0);

    cluster.network().heal();
    eventually("node 0 to take clients", || ask(&mut connect(&cluster, 0), "PING") == "PONG");
}

/// Otherwise a node that started before its peers has only itself in its map just after `init`.
#[test]
fn a_peer_that_makes_itself_heard_is_dialled_without_waiting_for_the_next_survey() {
    let cluster = launch();
    cluster.kill(&[1, 2, 3, 4]);
    let peer = NodeFolder::open(&cluster.node_dir(1)).unwrap();
    let port = TcpListener::bind(peer.listen.peer).unwrap();
    port.set_nonblocking(true).unwrap();
    let (mut link, mut dials) = (link_to(&peer, 0).unwrap(), 0);
    // Each dial fails. The node's own surveys would make only 20 in this time.
    within(HEALING, "40 dials", || {
        link.send(&Frame::StatusPoll(Box::default())).unwrap();
        assert!(matches!(link.receive().unwrap(), Frame::Changes(_)));
        dials += usize::from(port.accept().is_ok());
        (dials == 40).then_some(())
    });
}

#[test]
fn status_does_not_advise_a_resume_that_a_cut_would_hold_up() {
    let proxied = vec![End::Node(0), End::Node(1)];
    let cluster = Cluster::launch(&Plan { proxied, ..plan(&[]) }).unwrap();
    stop_and_start(&cluster);
    let cut_off = |side: &[usize]| {
        let is_in = |end| side.iter().any(|&node| end == End::Node(node));
        let is_cut = |from, to| is_in(from) != is_in(to) && ![from, to].contains(&End::Operator);
        cluster.network().heal();
        cluster.network().set(is_cut, Link::Cut);
    };
    let says = |advice| eventually(advice, || fails(&cluster, "status").contains(advice));
    cut_off(&[0, 1]);
    says("Mend the links that are cut, then run");

    // The others are a write quorum.
    cut_off(&[0]);
    says("as planned.\n  Run `");
    succeeds(&cluster, "resume");
}

fn assert_sends_clients_away(cluster: &Cluster, node: usize) {
    await_cut_off(cluster, node);
    let mut client = cluster.client(node).unwrap();
    assert_says(&refusal(&mut client, &[b"PING"]), "LOADING");
    assert!(client.receive().is_err());
    assert_says(&http_get(cluster, node, "/readyz"), "cut off");
}

fn await_cut_off(cluster: &Cluster, node: usize) {
    eventually("a node to hand out no map", || {
        let map = cluster.client(node).unwrap().call(&[b"CLUSTER", b"SLOTS"]).unwrap();
        matches!(map, Answer::Error(error) if error.contains("cut off"))
    });
}

/// Whether `informant`'s map gives any slot to `node`.
fn names(cluster: &Cluster, informant: usize, node: usize) -> bool {
    let map = ask(&mut connect(cluster, informant), "CLUSTER NODES");
    assert_says(&map, "myself");
    let address = format!(":{}@", cluster.client_address(node).port());
    map.lines().any(|line| line.contains(&address) && !line.ends_with("connected"))
}

fn refusal(client: &mut Client, command: &[&[u8]]) -> String {
    match client.call(command).unwrap() {
        Answer::Error(error) => error,
        other => panic!("not refused: {other:?}"),
    }
}
