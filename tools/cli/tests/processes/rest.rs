//! What a cluster costs while little or nothing happens.

use std::thread::sleep;
use std::time::{Duration, Instant};

use pawl_chaos::cluster::{Cluster, End, Plan};

use crate::support::*;

/// One report of each shard to each peer would be over 600 KB.
#[test]
fn idle_shards_cost_no_traffic_and_no_visits_yet_missed_writes_are_caught_up() {
    let plan = Plan { shards: 1024, proxied: vec![End::Node(0)], ..plan(&[]) };
    let cluster = Cluster::launch(&plan).unwrap();
    let active = |node| cluster.metric(node, "pawl_active_shards").unwrap();
    let assert_comes_to_rest = || {
        eventually("every shard to rest", || ALL.map(active) == [0; 5]);
        let (began, before) = (Instant::now(), cluster.network().bytes_carried());
        sleep(Duration::from_secs(2));
        let bytes = cluster.network().bytes_carried() - before;
        let rate = bytes as f64 / began.elapsed().as_secs_f64();
        assert!((1.0..100e3).contains(&rate), "node 0 sent and received {rate} bytes a second");
        assert_eq!(ALL.map(active), [0; 5]);
    };
    assert_comes_to_rest();

    cluster.network().isolate(End::Node(0));
    let client = &mut connect(&cluster, 1);
    (0..10).for_each(|key| heals(client, &format!("SET key{key} missed"), "OK"));
    eventually("the written shards to rest", || (1..5).all(|node| active(node) == 0));
    assert_eq!(cluster.metric(0, "pawl_registers").unwrap(), 0);
    cluster.network().heal();
    eventually("node 0 to catch up", || cluster.metric(0, "pawl_registers").unwrap() == 10);
    assert_comes_to_rest();
}
