//! `pawl add --spare` and `pawl replace`.

use std::time::{Duration, UNIX_EPOCH};

use pawl_chaos::cluster::ReplicaState;
use pawl_client::{Blocking, Config};
use pawl_operator_core::date_of;
use pawl_wire::introduction;

use super::*;
use crate::rotation::{BEGIN, FINISH, copy_of};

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
    assert_says(&succeeds(&cluster, "replace --node 0 --yes"), "WEAKENED, shards");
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

/// The silent nodes are a majority, so a colleague may be replacing or readmitting a node among them.
#[test]
fn a_minority_signs_a_spare_only_on_the_operators_word_and_outranks_nothing_that_it_missed() {
    let cluster = launch_with_data(&Plan { shards: 1, ..in_three_racks() });
    let before = manifest(&cluster);
    let (shard, all) = (before.membership(0), Vec::from_iter(cluster.nodes()));
    let pairs = shard.replicas().windows(2);
    let pair =
        pairs.into_iter().find(|pair| shard.is_read_quorum(|it| pair.contains(&it))).unwrap();
    cluster.pause_all(&Vec::from_iter(all.into_iter().filter(|&it| !pair.contains(&(it as u16)))));

    assert_says(&fails(&cluster, "add --spare"), "too many voters are silent");
    assert_eq!(manifest(&cluster).serial, before.serial);

    let began = UNIX_EPOCH.elapsed().unwrap();
    succeeds(&cluster, "add --spare --accept-old-folder");
    let after = manifest(&cluster);
    assert_eq!(after.spares().count(), 1);
    assert!(Duration::from_micros(date_of(after.serial)) < began, "its serial has the time in it");
}

#[test]
fn a_salvage_that_lacks_nodes_goes_on_with_a_spare() {
    let cluster = launch_with_data(&Plan { clone_safe: true, ..plan(&[]) });
    let spare = add_and_start(&cluster, &["--spare"]);
    cluster.kill(&Vec::from_iter(cluster.nodes()));
    start(&cluster, &[2, 3, 4, spare]);
    let has_three = |it: &Status| {
        it.members().filter(|it| it.state != ReplicaState::Unreachable).count()
            == 3 * it.shards.len()
    };
    cluster.wait_for_status("three nodes to answer", has_three).unwrap();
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

#[test]
fn a_spare_passes_for_no_other_node_until_it_has_started_afresh() {
    let cluster = launch();
    let spare = add_and_start(&cluster, &["--spare"]) as u16;
    let copy = copy_of(&cluster.dir());
    let folder = OperatorFolder::open(copy.path()).unwrap();
    eventually("the spare to answer", || link_to(&folder, spare).is_ok());
    let replace = |it: &mut Manifest| it.replace(0, spare).map_err(pawl_trust::Error::Request);
    let unsent = folder.change_manifest(replace).unwrap();
    assert!(matches!(link_to(&unsent, 0), Err(pawl_wire::Error::OtherNumber)));

    eventually("the spare to be node 0", || {
        introduction::send(&unsent, 0).is_ok() && link_to(&unsent, 0).is_ok()
    });
    assert!(matches!(link_to(&folder, spare), Err(pawl_wire::Error::OtherNumber)));
}

#[test]
fn a_rival_manifest_that_comes_late_does_not_let_the_old_machine_back_in() {
    let cluster = launch_with_data(&in_three_racks());
    let spare = add_spare(&cluster, "a");
    let copy = copy_of(&cluster.dir());
    cluster.kill(&[0]);
    succeeds(&cluster, "replace --node 0 --yes");
    let later = (UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(60)).as_micros() as u64;
    let colleague = OperatorFolder::open(copy.path()).unwrap().dated(later);
    let rival = colleague.change_manifest(|_| Ok(())).unwrap();
    eventually("the spare to be one again", || {
        introduction::send(&rival, 1).is_ok() && link_to(&rival, spare as u16).is_ok()
    });

    cluster.give_manifest(0, &fs::read(copy.path().join("manifest.json")).unwrap()).unwrap();
    start(&cluster, &[0]);
    let is_refused = |it: &Status| it.more["nodes"][0]["process"] == "replaced";
    cluster.wait_for_status("the voters to refuse the old machine", is_refused).unwrap();
    assert_says(&succeeds(&cluster, "replace --node 0 --yes"), "It has recovered");
    cluster.wait_for_exit(0).unwrap();
    assert_holds(&cluster, spare, 1);
}

#[test]
fn clients_need_no_new_files_though_every_machine_is_replaced_and_keys_still_rotate() {
    let cluster = Cluster::launch(&Plan { insecure_clients: false, clone_safe: true, ..plan(&[]) });
    let cluster = cluster.unwrap();
    let old = copy_of(&cluster.dir());
    let connect =
        |dir: &std::path::Path| Blocking::connect(Config::from_folder(dir, "writer").unwrap());
    let library = connect(old.path()).unwrap();
    let add = || add_and_start(&cluster, &["--spare"]);
    for node in ALL {
        add();
        succeeds(&cluster, &format!("replace --node {node} --yes"));
        cluster.wait_for_exit(node).unwrap();
        eventually("a write", || library.wait(library.rotate("key", node as u64 + 1, "v")).is_ok());
    }
    let clients = ClientSettings::load(&cluster.dir()).unwrap();
    assert_eq!(clients.retired, [0, 1, 2, 3, 4]);
    assert_eq!(
        clients.addresses,
        Vec::from_iter((5..10).map(|it| cluster.client_address(it).into()))
    );

    let spare = add();
    succeeds(&cluster, BEGIN);
    cluster.kill(&[5]);
    succeeds(&cluster, "replace --node 0 --yes");
    succeeds(&cluster, FINISH);
    cluster.restart(spare, &Disk::Honest).unwrap();
    whole(&cluster);
    let library = connect(&cluster.dir()).unwrap();
    eventually("a read", || library.wait(library.get("key")).is_ok_and(|it| it.value().is_some()));
}
