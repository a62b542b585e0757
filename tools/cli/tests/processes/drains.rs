//! A revocation succeeds only when no write that the password began can still take effect.
//!
//! The tests play an earlier process of node 1, whose frames the host has held up.

use std::net::TcpListener;
use std::thread::{self, sleep};
use std::time::Duration;

use pawl_chaos::cluster::{Cluster, PATIENCE, Plan};
use pawl_core::{Action, Limits, Message, Order, Parent, Record, Report, Request, Standing, Tag};
use pawl_plan::OperatorFolder;
use pawl_trust::{Identity, NodeFolder};
use pawl_wire::{Channel, Frame, Hello, Lane, Orders};

use crate::logins::log_in;
use crate::support::*;

#[test]
fn a_revocation_does_not_succeed_while_a_write_may_be_on_its_way() {
    let cluster = launch_one_shard();
    let mut held = link_of_an_earlier_process(&cluster, || {});
    let refusal = while_heard(&mut held, || is_unconcluded(&cluster, "user remove writer"));
    assert_says(&refusal, "node 0 could not finish");

    store_late(&cluster, &mut held);
    drop(held);
    assert_says(&succeeds(&cluster, "user remove writer"), "for good");
    assert_eq!(ask(&mut log_in(&cluster, 2, "reader"), "GET key"), "late");
}

#[test]
fn a_readers_revocation_waits_for_no_write() {
    let cluster = launch_one_shard();
    let _held = link_of_an_earlier_process(&cluster, || {});
    assert_says(&succeeds(&cluster, "user remove reader"), "for good");
}

/// Its machine has lost its power, so nothing ever comes by the link, not even its end.
#[test]
fn a_revocation_closes_a_link_that_stays_silent_and_succeeds() {
    let cluster = launch_one_shard();
    let mut dead = link_of_an_earlier_process(&cluster, || {});
    assert_says(&succeeds(&cluster, "user remove writer"), "for good");
    await_closing(&mut dead);
}

/// Nobody waits for an admission here, so the sweep has had no time to finish the write by itself.
#[test]
fn a_drain_ends_only_once_what_came_ahead_of_the_mark_has_taken_effect() {
    let cluster = launch_one_shard();
    let (mut held, mut operator) =
        (link_of_an_earlier_process(&cluster, || {}), operator(&cluster));
    let reader = &mut log_in(&cluster, 2, "reader");
    let (begun, _) = drain(&mut operator, true);
    await_mark(&mut held);
    for _ in 0..10 {
        sleep(Duration::from_millis(10));
        assert!(drain(&mut operator, false).1 < begun);
    }
    store_late(&cluster, &mut held);
    held.send(&Frame::Marked).unwrap();
    eventually("the drain to end", || drain(&mut operator, false).1 == begun);
    // A read that met the record at node 0 would finish it.
    cluster.kill(&[0]);
    let read = || Some(ask(reader, "GET key")).filter(|it| it != "TRYAGAIN");
    assert_eq!(within(PATIENCE, "a read", read), "late");
}

/// The link here is like a present process's, whose task sends its store after node 0 has ended its first drain.
#[test]
fn a_second_drain_waits_for_what_was_sent_during_the_first() {
    let cluster = launch_one_shard();
    let mut held = link_of_an_earlier_process(&cluster, || {});
    let reader = &mut log_in(&cluster, 2, "reader");
    thread::scope(|scope| {
        let removal = scope.spawn(|| succeeds(&cluster, "user remove writer"));
        await_mark(&mut held);
        held.send(&Frame::Marked).unwrap();
        await_mark(&mut held);
        store_late(&cluster, &mut held);
        held.send(&Frame::Marked).unwrap();
        assert_says(&removal.join().unwrap(), "for good");
    });
    assert_eq!(ask(reader, "GET key"), "late");
}

#[test]
fn a_revocation_does_not_succeed_if_a_member_has_not_served_throughout() {
    let cluster = launch_one_shard();
    let mut held = link_of_an_earlier_process(&cluster, || {});
    thread::scope(|scope| {
        let removal = scope.spawn(|| is_unconcluded(&cluster, "user remove writer"));
        await_mark(&mut held);
        while_heard(&mut held, || succeeds(&cluster, "reset key reset --version=0 --yes"));
        drop(held);
        assert_says(&removal.join().unwrap(), "served throughout");
    });
}

/// No manifest tells of this epoch, so only the members' own reports can.
#[test]
fn nor_if_its_members_serve_again_in_a_later_epoch() {
    let cluster = launch_one_shard();
    let mut held = link_of_an_earlier_process(&cluster, || {});
    thread::scope(|scope| {
        let removal = scope.spawn(|| is_unconcluded(&cluster, "user remove writer"));
        await_mark(&mut held);
        while_heard(&mut held, || open_epoch_by_hand(&cluster));
        drop(held);
        assert_says(&removal.join().unwrap(), "served throughout");
    });
}

#[test]
fn a_link_whose_handshake_spans_a_drain_is_closed() {
    let cluster = launch_one_shard();
    let mut held = link_of_an_earlier_process(&cluster, || {
        drain(&mut operator(&cluster), true);
    });
    await_closing(&mut held);
}

/// The test plays node 4 too. It listens only once the drain has begun, and answers only once that has ended.
#[test]
fn a_store_that_waits_for_a_dial_does_not_outlast_a_drain() {
    let cluster = launch_one_shard();
    let (writer, mut operator) = (&mut log_in(&cluster, 0, "writer"), operator(&cluster));
    cluster.kill(&[4]);
    // It keeps the loop that writes from doing its part before there is a store.
    let mut held = link_from(&cluster, 4, Lane::Worker(0), || {});
    let (begun, _) = drain(&mut operator, true);
    await_mark(&mut held);
    let listener = TcpListener::bind(cluster.peer_address(4)).unwrap();
    // A dial that has just failed is not made again at once.
    while_heard(&mut held, || {
        for _ in 0..3 {
            sleep(Duration::from_millis(100));
            heals(writer, "SET key value", "OK");
        }
    });
    held.send(&Frame::Marked).unwrap();
    eventually("the drain to end", || drain(&mut operator, false).1 == begun);

    let node = NodeFolder::open(&cluster.node_dir(4)).unwrap();
    let hello = || Hello {
        manifest_serial: 0,
        incarnation: 1,
        lane: Lane::Status,
        access: None,
        outlook: Default::default(),
    };
    listener.set_nonblocking(true).unwrap();
    for socket in Vec::from_iter(listener.incoming().map_while(Result::ok)) {
        socket.set_nonblocking(false).unwrap();
        let opened = Channel::accept(&node, socket, hello).ok();
        let Some((mut link, _)) = opened.filter(|(it, _)| it.peer == Identity::Node(0)) else {
            continue;
        };
        link.send(&Frame::Mark).ok();
        while let Some(frame) = link.receive().ok().filter(|it| !matches!(it, Frame::Marked)) {
            if let Frame::Message(Message::Request { request, .. }) = frame {
                assert!(!matches!(request, Request::Store { .. }), "a store came afterwards");
            }
        }
    }
}

fn launch_one_shard() -> Cluster {
    Cluster::launch(&Plan { shards: 1, insecure_clients: false, ..plan(&[]) }).unwrap()
}

fn operator(cluster: &Cluster) -> Channel {
    link_to(&OperatorFolder::open(&cluster.dir()).unwrap(), 0).unwrap()
}

fn open_epoch_by_hand(cluster: &Cluster) {
    let folder = OperatorFolder::open(&cluster.dir()).unwrap();
    let Report { standing, digest, era, .. } = survey(&mut operator(cluster)).reports[0];
    let ballot = standing.serving_epoch().unwrap() + 1;
    let order_all = |action: Action, is_done: &dyn Fn(Standing) -> bool| {
        for node in 0..5 {
            let link = &mut link_to(&folder, node).unwrap();
            let incarnation = survey(link).reports[0].incarnation;
            let replicas = vec![Order { shard: 0, incarnation, ballot, action: action.clone() }];
            link.send(&Frame::Orders(Box::new(folder.sign(Orders { replicas })))).unwrap();
            eventually("the order's effect", || is_done(survey(link).reports[0].standing));
        }
    };
    let fence = Action::Fence { opened: 0, abandoned: Default::default() };
    order_all(fence, &|it| matches!(it, Standing::Fenced { .. }));
    let (base, resets, erased) = Default::default();
    let gather = Action::Gather {
        sources: vec![0],
        base,
        resets,
        erased,
        may_open: true,
        any_will_do: false,
    };
    order_all(gather, &|it| matches!(it, Standing::Fenced { gathered: true, .. }));
    order_all(Action::Vouch { digest, era, keeping: Default::default() }, &|it| {
        it.serving_epoch() == Some(ballot)
    });
}

/// It waits for longer than a revocation can take to get that far.
fn await_mark(link: &mut Channel) {
    link.socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    while !matches!(link.receive().unwrap(), Frame::Mark) {}
}

fn drain(operator: &mut Channel, begins: bool) -> (u64, u64) {
    operator.send(&Frame::Drain { begins: begins.then(Default::default) }).unwrap();
    let Frame::Drained { begun, ended } = operator.receive().unwrap() else { panic!("no answer") };
    (begun, ended)
}

/// To node 0, in a lane that the present process does not have, so that no new link replaces it.
fn link_of_an_earlier_process(cluster: &Cluster, in_mid_handshake: impl FnOnce()) -> Channel {
    link_from(cluster, 1, Lane::Worker(99), in_mid_handshake)
}

fn link_from(
    cluster: &Cluster,
    node: usize,
    lane: Lane,
    in_mid_handshake: impl FnOnce(),
) -> Channel {
    let node = NodeFolder::open(&cluster.node_dir(node)).unwrap();
    let hello = || {
        in_mid_handshake();
        Hello {
            manifest_serial: 0,
            incarnation: 1,
            lane,
            access: None,
            outlook: Default::default(),
        }
    };
    let mut link = Channel::dial_with(&node, 0, hello).unwrap().0;
    // Any reply, or the end of the link, shows that a loop has taken it up.
    link.send(&Frame::Mark).and_then(|()| link.receive::<Frame>()).ok();
    link
}

/// Keeps frames coming by the link, as if a long queue of them were ahead of its answer to a mark.
fn while_heard<T: Send>(link: &mut Channel, command: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| {
        let command = scope.spawn(command);
        while !command.is_finished() {
            link.send(&Frame::Mark).unwrap();
            sleep(Duration::from_millis(50));
        }
        command.join().unwrap()
    })
}

/// Returns once node 0 has the record, which no other member has.
fn store_late(cluster: &Cluster, link: &mut Channel) {
    let epoch = survey(&mut operator(cluster)).reports[0].standing.serving_epoch().unwrap();
    let tag = Tag { epoch, version: 0, counter: 1, writer: 1 };
    let request = Request::Store {
        epoch,
        record: Record::new(b"key", tag, Some(b"late")),
        parent: Parent::None,
        limits: Limits::default(),
    };
    let message = Message::Request { round: 1, shard: 0, membership: 0, request };
    link.send(&Frame::Message(message)).unwrap();
    while !matches!(link.receive().unwrap(), Frame::Message(Message::Reply { reply: Ok(_), .. })) {}
}
