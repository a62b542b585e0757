//! Nodes whose clients are spread over several workers, as they are when one cannot keep up.

use std::thread;

use pawl_chaos::cluster::{Cluster, Disk, Plan};

use crate::support::*;

const KEYS: u64 = 64;
const CLIENTS: u64 = 6;

#[test]
fn each_worker_writes_beside_peers_that_have_fewer_or_more() {
    let mut cluster = Cluster::launch(&Plan { shards: 16, ..plan(&[]) }).unwrap();
    for (version, (writer, workers)) in (1..).zip([(0, 2), (1, 1), (2, 3)]) {
        spread_clients(&mut cluster, writer, workers);
        let mut clients = Vec::from_iter((0..workers).map(|_| connect(&cluster, writer)));
        for key in 0..KEYS {
            let client = &mut clients[key as usize % workers];
            heals(client, &format!("PAWL.SET k{key} {version} from-{writer}"), "OK");
        }
        let mut reader = connect(&cluster, 4 - writer / 2);
        for key in 0..KEYS {
            let ask =
                || Some(ask(&mut reader, &format!("GET k{key}"))).filter(|it| it != "TRYAGAIN");
            assert_eq!(within(HEALING, "a read", ask), format!("from-{writer}"));
        }
    }
}

/// Each write replaces another, and no two replace the same.
#[test]
fn a_hot_keys_writes_at_several_workers_each_take_effect_once() {
    let mut cluster = launch();
    spread_clients(&mut cluster, 0, 3);
    heals(&mut connect(&cluster, 0), "SET hot 0", "OK");
    let swap = |client: u64| {
        let mut connection = connect(&cluster, 0);
        let values = (1..=KEYS).map(|it| client * KEYS + it);
        Vec::from_iter(values.map(|it| ask(&mut connection, &format!("SET hot {it} GET"))))
    };
    let mut seen = thread::scope(|scope| {
        let threads = Vec::from_iter((0..CLIENTS).map(|it| scope.spawn(move || swap(it))));
        Vec::from_iter(threads.into_iter().flat_map(|it| it.join().unwrap()))
    });
    seen.push(ask(&mut connect(&cluster, 0), "GET hot"));
    let mut seen = Vec::from_iter(seen.iter().map(|it| it.parse::<u64>().expect(it)));
    seen.sort_unstable();
    assert_eq!(seen, Vec::from_iter(0..=CLIENTS * KEYS));
}

fn spread_clients(cluster: &mut Cluster, node: usize, workers: usize) {
    cluster
        .set_node_args(&[&format!("--workers={workers}"), &format!("--dedicated-cores={workers}")]);
    cluster.restart(node, &Disk::Honest).unwrap();
    cluster.wait_until_whole().unwrap();
}
