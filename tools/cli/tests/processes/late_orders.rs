//! An order to exit that a host, or a broken link, holds back.

use pawl_chaos::cluster::{Cluster, Tap};
use pawl_core::{Action, Order};
use pawl_plan::OperatorFolder;
use pawl_wire::{Dismissal, Frame, Orders};

use crate::support::*;

#[test]
fn an_order_to_exit_is_void_after_a_resume() {
    let cluster = launch();
    heals(&mut connect(&cluster, 0), "SET key value", "OK");
    cluster.wait_until_whole().unwrap();
    let tap = Tap::open(&cluster, &ALL).unwrap();
    tap.hold_dismissals();
    assert_says(&succeeds(&cluster, "stop"), "Not seen to exit, and safe to kill: nodes 0-4.");
    succeeds(&cluster, "resume");
    cluster.wait_until_whole().unwrap();

    for node in ALL {
        assert!(tap.replay(node, |frame| matches!(frame, Frame::Dismissal(_))).unwrap() > 0);
        eventually("the order to be heeded", || cluster.log(node).contains(" to exit"));
        assert_says(&cluster.log(node), "ignored an order to exit");
    }
    heals(&mut connect(&cluster, 0), "SET key later", "OK");
    drop(tap);
    stop_and_start(&cluster);
}

/// Or a host that slowed the exit could have the node take part in a resume first.
#[test]
fn a_node_that_has_agreed_to_exit_obeys_no_more_orders() {
    let cluster = launch();
    cluster.wait_until_whole().unwrap();
    // A node may be gone before it can answer.
    eventually("a node to answer as it exits", || {
        let is_serving = dismiss_and_fence(&cluster);
        assert_ne!(is_serving, Some(false));
        cluster.wait_for_exit(0).unwrap();
        start(&cluster, &[0]);
        cluster.wait_until_whole().unwrap();
        is_serving.is_some()
    });
}

/// Node 0 reads both orders in one turn. Says whether it still serves then, if it answers.
fn dismiss_and_fence(cluster: &Cluster) -> Option<bool> {
    let folder = OperatorFolder::open(&cluster.dir()).unwrap();
    let mut link = link_to(&folder, 0).unwrap();
    let status = survey(&mut link);
    let report = status.reports[0];
    let ballots = vec![report.last_ballot(); folder.manifest.memberships().len()];
    let dismissal = Dismissal { process: status.incarnation, ballots };
    let fence = Order {
        shard: report.shard,
        incarnation: report.incarnation,
        ballot: report.last_ballot() + 1,
        action: Action::Fence { opened: 0, abandoned: Default::default() },
    };
    let orders = Orders { replicas: vec![fence] };
    cluster.pause(0);
    link.send(&Frame::Dismissal(Box::new(folder.sign(dismissal)))).unwrap();
    link.send(&Frame::Orders(Box::new(folder.sign(orders)))).unwrap();
    link.send(&Frame::Survey).unwrap();
    cluster.unpause(0);
    let Frame::Status(status) = link.receive().ok()? else { panic!("that is no status") };
    Some(status.reports[0].standing.serving_epoch().is_some())
}
