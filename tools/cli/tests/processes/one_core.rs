//! Nodes with one core.

use std::thread;

use pawl_chaos::cluster::Disk;
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

use crate::logins::no_waiting_request_outlives_its_password;
use crate::support::*;

#[test]
fn they_write_beside_nodes_that_have_more() {
    let cluster = launch();
    on_one_core(|| [0, 3].map(|node| cluster.restart(node, &Disk::Honest).unwrap()));
    cluster.wait_until_whole().unwrap();
    for (writer, reader) in [(0, 1), (1, 0), (0, 3), (3, 0)] {
        let value = format!("{writer}-to-{reader}");
        heals(&mut connect(&cluster, writer), &format!("SET key {value}"), "OK");
        assert_eq!(ask(&mut connect(&cluster, reader), "GET key"), value);
    }
}

#[test]
fn their_waiting_requests_do_not_outlive_a_password() {
    on_one_core(no_waiting_request_outlives_its_password);
}

/// The processes that `launch` starts are confined to one core.
fn on_one_core<T: Send>(launch: impl FnOnce() -> T + Send) -> T {
    let confined = || {
        let mut core = CpuSet::new();
        core.set(sched_getcpu());
        sched_setaffinity(None, &core).unwrap();
        launch()
    };
    thread::scope(|scope| scope.spawn(confined).join().unwrap())
}
