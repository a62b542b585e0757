//! A node that cannot reach a write quorum hands its clients' writes to a peer that can.

use std::time::{Duration, Instant};

use pawl_chaos::cluster::{Cluster, End, Link, PATIENCE, Plan};
use pawl_client::{Blocking, Config};
use pawl_core::{Accepted, Failure, Forward, Message, Outcome, Relay, Relayed, ShardId, Write};
use pawl_trust::NodeFolder;
use pawl_wire::{Channel, Frame, Hello, Lane};

use crate::logins::log_in;
use crate::support::*;

#[test]
fn a_client_that_stays_with_a_node_that_cannot_write_has_its_writes_made() {
    let cluster = Cluster::launch(&Plan { proxied: vec![End::Node(0)], ..plan(&[]) }).unwrap();
    let client = &mut connect(&cluster, 0);
    assert_eq!(ask(client, "CLIENT SETINFO LIB-NAME ioredis"), "OK");
    let is_cut = |from, to| matches!((from, to), (End::Node(0), End::Node(3 | 4)));
    cluster.network().set(|from, to| is_cut(from, to) || is_cut(to, from), Link::Cut);
    eventually("node 0 to be unready", || http_get(&cluster, 0, "/readyz").contains("cut off"));

    heals(client, "PAWL.SET rotated 2 new", "OK");
    heals(client, "PAWL.SET rotated 1 old", "STALE");
    heals(client, "SET rotated plain", "STALE");
    for value in ["first", "second"] {
        heals(client, &format!("SET plain {value}"), "OK");
        for node in [0, 4] {
            let reader = &mut connect(&cluster, node);
            let read = || Some(ask(reader, "GET plain")).filter(|it| it != "TRYAGAIN");
            assert_eq!(within(PATIENCE, "a read", read), value);
        }
    }
    heals(&mut connect(&cluster, 4), "GET rotated", "new");

    // A busy machine may fail any one write. But if even half were refused, no run would be this long.
    let mut version = 0;
    eventually("forty writes in a row", || {
        (0..40).all(|_| {
            version += 1;
            ask(client, &format!("PAWL.SET counted {version} value")) == "OK"
        })
    });

    let config = Config::from_folder(cluster.dir(), "writer")
        .unwrap()
        .only(cluster.client_address(0).into());
    let library = Blocking::connect(config).unwrap();
    eventually("the library's write", || {
        library.wait(library.set("plain", Some(b"third"))).is_ok()
    });
    heals(client, "GET plain", "third");
}

/// The test plays node 1, whose frame the host may have held up for any time.
#[test]
fn a_peers_write_is_made_only_if_it_is_marked_as_relayed_and_its_list_of_users_is_in_force() {
    let cluster = Plan { shards: 1, insecure_clients: false, ..plan(&[]) };
    let cluster = Cluster::launch(&cluster).unwrap();
    succeeds(&cluster, "user remove writer");
    let peer = NodeFolder::open(&cluster.node_dir(1)).unwrap();
    let serial = peer.access.version;
    let hello = Hello {
        manifest_serial: 0,
        incarnation: 1,
        lane: Lane::Worker(99),
        access: None,
        outlook: Default::default(),
    };
    let mut link = Channel::dial(&peer, 0, &hello).unwrap().0;
    link.socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let mut delegate = |shard: ShardId, access_version, write: Write| {
        link.send(&frame_of(Forward { number: 7, shard, access_version, write })).unwrap();
        loop {
            if let Frame::Message(Message::Relay(Relay::Outcome(7, outcome))) =
                link.receive().unwrap()
            {
                return *outcome;
            }
        }
    };

    assert_eq!(delegate(0, serial - 1, forwarded()), Outcome::Failed(Failure::Withdrawn));
    for (shard, version, relayed) in [(0, 1, None), (0, 0, None), (1, 1, forwarded().relayed)] {
        let outcome = delegate(shard, serial, Write { version, relayed, ..forwarded() });
        assert_eq!(outcome, Outcome::Failed(Failure::NoQuorum));
    }
    let outcome = delegate(0, serial, Write { last_epoch: None, ..forwarded() });
    assert!(
        matches!(outcome, Outcome::Epoch(_) | Outcome::Failed(Failure::NoQuorum)),
        "{outcome:?}"
    );
    heals(&mut log_in(&cluster, 2, "reader"), "GET key", "nil");
    eventually("the write", || delegate(0, serial, forwarded()).is_success());
}

/// The test plays node 1. Two members are paused, so that its write is still in hand when the signal comes.
#[test]
fn a_stopping_node_answers_forwarded_writes_first_and_gives_its_peers_time_to_hear_of_it() {
    let cluster = Cluster::launch(&Plan { shards: 1, ..plan(&[]) }).unwrap();
    let peer = NodeFolder::open(&cluster.node_dir(1)).unwrap();
    let access_version = peer.access.version;
    let hello = Hello {
        manifest_serial: 0,
        incarnation: 1,
        lane: Lane::Worker(99),
        access: None,
        outlook: Default::default(),
    };
    let mut link = Channel::dial(&peer, 0, &hello).unwrap().0;
    link.socket.set_read_timeout(Some(PATIENCE)).unwrap();
    cluster.pause_all(&[3, 4]);
    let write = forwarded();
    link.send(&frame_of(Forward { number: 7, shard: 0, access_version, write })).unwrap();
    link.send(&Frame::Mark).unwrap();
    let mut frames = std::iter::from_fn(|| link.receive().ok());
    let mut heard = Vec::from_iter(frames.by_ref().take_while(|it| !matches!(it, Frame::Marked)));

    let signalled = Instant::now();
    cluster.terminate(0).unwrap();
    let took = signalled.elapsed();
    heard.extend(frames);
    assert!(
        heard.iter().any(|it| matches!(it, Frame::Message(Message::Relay(Relay::Outcome(7, _))))),
        "it gave no answer"
    );
    assert!(took >= Duration::from_secs(1), "it exited after {took:?}");
}

/// The test plays node 1, with a link to each of three workers.
#[test]
fn an_acceptance_reaches_the_worker_of_its_offer_whichever_link_it_comes_by() {
    let cluster =
        Cluster::launch(&Plan { shards: 2, node_args: vec!["--workers=3".into()], ..plan(&[]) })
            .unwrap();
    let peer = NodeFolder::open(&cluster.node_dir(1)).unwrap();
    let mut links = [96, 97, 98].map(|index| {
        let hello = Hello {
            manifest_serial: 0,
            incarnation: 1,
            lane: Lane::Worker(index),
            access: None,
            outlook: Default::default(),
        };
        let link = Channel::dial(&peer, 0, &hello).unwrap().0;
        link.socket.set_read_timeout(Some(PATIENCE)).unwrap();
        link
    });
    let mut delegate = |link: usize, write: Write| {
        let access_version = peer.access.version;
        links[link]
            .send(&frame_of(Forward { number: 7, shard: 1, access_version, write }))
            .unwrap();
        loop {
            if let Frame::Message(Message::Relay(Relay::Outcome(7, outcome))) =
                links[link].receive().unwrap()
            {
                return *outcome;
            }
        }
    };

    for link in 0..3 {
        let key = pawl_core::Key::new(&[link as u8]);
        let plain = Write { key, version: 0, last_epoch: None, ..forwarded() };
        let Outcome::Offer(offer) = delegate(link, plain.clone()) else { panic!("no offer came") };
        assert_eq!(usize::from(offer.id.coordinator()), link);
        let acceptance = Accepted::default().accept(&plain, *offer).unwrap();
        assert_eq!(delegate((link + 1) % 3, acceptance), Outcome::Written { existed: false });
    }
}

fn frame_of(forward: Forward) -> Frame {
    Frame::Message(Message::Relay(Relay::Write(Box::new(forward))))
}

fn forwarded() -> Write {
    let relayed = Some(Relayed::default());
    Write { last_epoch: Some(1.into()), relayed, ..Write::new(b"key", 1, Some(b"value")) }
}
