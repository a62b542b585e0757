//! `pawl add --spare` and `pawl replace`.

use super::*;

/// Node I is in the rack that has the letter I mod 3.
fn in_three_racks() -> Plan {
    let racks = "abcabcabc".chars().map(String::from).collect();
    let node_args = vec!["--workers=1".into()];
    Plan { nodes: 9, shards: 9, racks, notaries: true, node_args, ..plan(&[]) }
}

fn add_spare(cluster: &Cluster, rack: &str) -> usize {
    add_and_start(cluster, &["--spare", &format!("--rack={rack}")])
}

/// The folder that each node runs from.
fn machines(cluster: &Cluster) -> Vec<u16> {
    let manifest = manifest(cluster);
    manifest.active_node_ids().map(|node| manifest.machine_of(node)).collect()
}

#[test]
fn spares_bring_back_the_writes_that_two_dead_nodes_in_different_racks_had_stopped() {
    let cluster = launch_with_data(&in_three_racks());
    let spares = ["b", "a"].map(|rack| add_spare(&cluster, rack));
    assert_says(&succeeds(&cluster, "rebalance --yes"), "nothing to move");
    assert_says(&succeeds(&cluster, "status"), "Spare: nodes 9-10.");
    let before = cluster.operators_manifest().unwrap();
    cluster.kill(&[0, 1]);
    assert_says(&fails(&cluster, "status"), " replace --dir");
    assert_says(&fails(&cluster, "retire --node 0 --node 1 --yes"), " replace --dir");

    assert_says(&lacks_consent(&cluster, "replace --node 0"), "node-10");
    succeeds(&cluster, "replace --node 0 --yes");
    assert_says(&succeeds(&cluster, "replace --node 0 --yes"), "replaced already");
    let writer = Writer::start(&cluster, spares[1]);
    succeeds(&cluster, "replace --node 1 --yes");
    assert_eq!(machines(&cluster), [10, 9, 2, 3, 4, 5, 6, 7, 8]);
    assert_says(&fails(&cluster, "retire --node 9 --yes"), "has become node 1");

    // The host takes the replacements from an old machine and from a spare.
    [0, spares[0]].iter().for_each(|&node| cluster.give_manifest(node, &before).unwrap());
    start(&cluster, &[0]);
    cluster.wait_for_exit(0).unwrap();
    assert_says(&cluster.log(0), "a spare has taken this node's place");
    cluster.restart(spares[0], &Disk::Empty).unwrap();
    whole(&cluster);
    writer.finish(&cluster, spares[0]);
}

#[test]
fn a_running_node_exits_and_a_command_that_was_killed_uses_one_spare() {
    let cluster = launch_with_data(&in_three_racks());
    let spares = ["b", "b"].map(|rack| add_spare(&cluster, rack));
    let writer = Writer::start(&cluster, 2);
    assert!(kill_after_one_step(&cluster, "replace --node 0 --yes"));
    assert_says(&succeeds(&cluster, "replace --node 0 --yes"), "in another rack");
    cluster.wait_for_exit(0).unwrap();
    assert_eq!(machines(&cluster), [9, 1, 2, 3, 4, 5, 6, 7, 8, 10]);

    succeeds(&cluster, "rebalance --yes");
    succeeds(&cluster, "replace --node 9 --yes");
    cluster.wait_for_exit(spares[0]).unwrap();
    assert_eq!(machines(&cluster), [10, 1, 2, 3, 4, 5, 6, 7, 8]);
    assert!(cluster.crashed().is_empty());
    writer.finish(&cluster, spares[1]);
}

#[test]
fn a_clone_safe_cluster_that_has_lost_two_nodes_and_has_no_spare_needs_a_readmission() {
    let cluster = launch_with_data(&Plan { clone_safe: true, ..plan(&[]) });
    cluster.kill(&[0, 1]);
    assert_says(&fails(&cluster, "replace --node 0 --yes"), "add --spare");
    let spares = [(); 2].map(|()| add_and_start(&cluster, &["--spare"]));
    assert_says(&fails(&cluster, "replace --node 2 --yes"), "Nothing was changed");
    assert_says(&fails(&cluster, "replace --node 0 --yes"), " readmit --dir");
    succeeds(&cluster, "readmit --yes");
    succeeds(&cluster, "replace --node 1 --yes");
    whole(&cluster);
    assert_holds(&cluster, spares[1], 1);
}

#[test]
fn a_cluster_that_trusts_single_copies_replaces_only_a_node_that_is_off() {
    let cluster = launch_with_data(&Plan { trust_single_copies: true, ..plan(&[]) });
    let spare = add_and_start(&cluster, &["--spare"]);
    assert_says(&fails(&cluster, "replace --node 4 --yes"), "stop it first");
    cluster.kill(&[4]);
    assert_says(&lacks_consent(&cluster, "replace --node 4"), "ASSUMES that node 4 is off");
    succeeds(&cluster, "replace --node 4 --yes");

    succeeds(&cluster, "stop");
    let running = [0, 1, 2, 3, spare];
    running.iter().for_each(|&node| cluster.wait_for_exit(node).unwrap());
    start(&cluster, &running);
    succeeds(&cluster, "resume");
    whole(&cluster);
    assert_holds(&cluster, spare, 1);
}

#[test]
fn a_salvage_that_lacks_nodes_goes_on_with_a_spare() {
    let cluster = launch_with_data(&Plan { clone_safe: true, ..plan(&[]) });
    let spare = add_and_start(&cluster, &["--spare"]);
    cluster.kill(&Vec::from_iter(cluster.nodes()));
    start(&cluster, &[2, 3, 4, spare]);
    assert_says(&fails(&cluster, "replace --node 0 --yes"), "--despite-halt");
    succeeds(&cluster, "replace --node 0 --yes --despite-halt");
    succeeds(&cluster, "salvage --yes");
    assert_holds(&cluster, spare, 1);
}

#[test]
fn two_keepers_use_one_spare_for_each_dead_node() {
    let cluster = launch_with_data(&in_three_racks());
    let spares = ["b", "a", "c"].map(|rack| add_spare(&cluster, rack));
    cluster.kill(&[0, 1]);
    let keepers = [(); 2].map(|()| cluster.begin(&["keep", "--after=5"]).unwrap());
    let history = || succeeds(&cluster, "history");
    eventually("two replacements", || history().matches("succeeded    keep replace").count() == 2);
    whole(&cluster);
    assert_eq!(machines(&cluster), [10, 9, 2, 3, 4, 5, 6, 7, 8, 11]);
    assert_holds(&cluster, spares[0], 1);
    succeeds(&cluster, "rebalance --dry-run");
    for mut keeper in keepers {
        keeper.terminate();
        keeper.finish().unwrap().success().unwrap();
    }
}
