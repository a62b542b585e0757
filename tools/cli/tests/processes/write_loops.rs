//! Nodes that divide their writes among several loops, as they do when one cannot keep up.

use std::fs;

use pawl_chaos::cluster::{Cluster, Disk, Plan};

use crate::support::*;

const KEYS: u64 = 64;

#[test]
fn each_loop_takes_its_share_beside_peers_that_have_fewer_or_more() {
    let mut cluster = Cluster::launch(&Plan { shards: 16, ..plan(&["--write-loops=2"]) }).unwrap();
    for (node, loops) in [(1, "--write-loops=1"), (2, "--write-loops=3")] {
        cluster.set_node_args(&[loops]);
        cluster.restart(node, &Disk::Honest).unwrap();
        cluster.wait_until_whole().unwrap();
    }
    assert_eq!(wakings(&cluster, 0).len(), 2);
    for (version, writer) in (1..).zip([0, 1, 2]) {
        let (before, mut client) = (wakings(&cluster, writer), connect(&cluster, writer));
        for key in 0..KEYS {
            heals(&mut client, &format!("PAWL.SET k{key} {version} from-{writer}"), "OK");
        }
        // Workers may take the first loop's turns.
        for (before, after) in before.iter().zip(wakings(&cluster, writer)).skip(1) {
            assert!(after >= before + KEYS / 8, "a loop woke only {} times", after - before);
        }
        let mut reader = connect(&cluster, 4 - writer / 2);
        for key in 0..KEYS {
            let ask =
                || Some(ask(&mut reader, &format!("GET k{key}"))).filter(|it| it != "TRYAGAIN");
            assert_eq!(within(HEALING, "a read", ask), format!("from-{writer}"));
        }
    }
}

/// How often each of a node's write loops has slept, in the order in which they were started.
fn wakings(cluster: &Cluster, node: usize) -> Vec<u64> {
    let threads = fs::read_dir(format!("/proc/{}/task", cluster.pid(node).unwrap())).unwrap();
    let count = |thread: std::io::Result<fs::DirEntry>| {
        let status = fs::read_to_string(thread.ok()?.path().join("status")).ok()?;
        let field = |name| status.lines().find_map(|it| Some(it.strip_prefix(name)?.trim()));
        field("Name:").filter(|&name| name == "writes")?;
        field("voluntary_ctxt_switches:")?.parse().ok()
    };
    threads.filter_map(count).collect()
}
