//! One manifest after another.

use std::fs;

use pawl_core::Membership;
use pawl_plan::OperatorFolder;
use pawl_trust::{Amendment, Manifest, Member, PublicKey};

use crate::Cluster;

fn change(
    operator: &OperatorFolder,
    change: impl FnOnce(&mut Manifest),
) -> Result<OperatorFolder, String> {
    let change = |manifest: &mut Manifest| {
        change(manifest);
        Ok(())
    };
    operator.change_manifest(change).map_err(|error| error.to_string())
}

/// A node of a rack of its own, found where node 0 is.
fn added(operator: &OperatorFolder) -> Member {
    let addresses = Some(operator.addresses[0].clone());
    Member {
        key: PublicKey([7; 32]),
        rack: "new".into(),
        notary_only: false,
        retired: false,
        addresses,
    }
}

/// The first step of a move that puts the last node in place of shard 0's first replica.
fn preparing(manifest: &Manifest) -> Membership {
    let old = manifest.membership(0);
    let replicas = [&[manifest.node_ids().last().unwrap()], &old.replicas()[1..]].concat();
    old.preparing_for(&manifest.side(&replicas, old.notaries(), old.rule()).unwrap()).unwrap()
}

#[test]
fn an_added_node_and_a_move_reach_the_folders_and_survive_the_wire() {
    let cluster = Cluster::new();
    let (operator, before) = (cluster.operator(), cluster.node(1));
    change(&operator, |manifest| manifest.nodes.push(added(&operator))).unwrap();
    // The stale folder builds on the first change, and does not undo it.
    let changed = change(&operator, |it| it.set_membership(0, preparing(it))).unwrap();
    assert_eq!(changed.manifest.nodes.len(), operator.manifest.nodes.len() + 1);
    assert_eq!(changed.manifest.membership(0).number(), changed.manifest.serial);
    assert!(changed.manifest.membership(0).moving().is_some());
    assert_eq!(*cluster.node(1).manifest, *changed.manifest);

    let sent = borsh::from_slice(&borsh::to_vec(changed.manifest.signed()).unwrap()).unwrap();
    let after = before.successor(sent).unwrap().unwrap();
    assert_eq!(*after.manifest, *changed.manifest);
    assert_eq!(after.addresses.last(), Some(&operator.addresses[0]));
    assert!(after.successor(changed.manifest.signed().clone()).unwrap().is_none());
}

#[test]
fn an_amendment_rebuilds_the_next_manifest_from_the_one_before_and_from_no_other() {
    let cluster = Cluster::new();
    let planned = cluster.operator();
    let grown = change(&planned, |manifest| manifest.nodes.push(added(&planned))).unwrap();
    let moving = change(&grown, |it| it.set_membership(0, preparing(it))).unwrap();
    let later = change(&moving, |_| {}).unwrap();
    let between = |before: &OperatorFolder, after: &OperatorFolder| {
        Amendment::between(&before.manifest, after.manifest.signed())
    };
    let stricter = change(&later, |manifest| manifest.lowest_peer_format = 1).unwrap();
    assert!(between(&later, &stricter).is_none(), "a setting has changed");
    assert!(between(&later, &grown).is_none(), "it goes back");

    for (before, after) in [(&planned, &grown), (&grown, &moving), (&grown, &later)] {
        let rebuilt = between(before, after).unwrap().apply(&before.manifest).unwrap();
        assert_eq!(
            before.successor(rebuilt).unwrap().unwrap().manifest.signed(),
            after.manifest.signed()
        );
    }
    let step = between(&grown, &moving).unwrap();
    let skipping = between(&moving, &later).unwrap().apply(&grown.manifest).unwrap();
    assert!(grown.successor(skipping).unwrap().is_none());
    assert!(step.apply(&planned.manifest).is_none(), "it names a node that is unknown there");
}

#[test]
fn a_change_that_nodes_could_not_follow_is_refused_and_writes_nothing() {
    let cluster = Cluster::new();
    let operator = cluster.operator();
    let operator = change(&operator, |manifest| {
        manifest.nodes.push(Member { retired: true, ..added(&operator) });
        manifest.lowest_peer_format = 2;
    })
    .unwrap();
    let before = cluster.read("manifest.json");
    let refuses = |reason: &str, edit: &dyn Fn(&mut Manifest)| {
        let error = change(&operator, edit).err().expect(reason);
        assert!(error.contains(reason), "{error}");
    };
    refuses("brought back", &|it| it.nodes.last_mut().unwrap().retired = false);
    refuses("not changed", &|it| it.nodes[0].key = PublicKey([9; 32]));
    refuses("cannot be retired", &|it| it.nodes[0].retired = true);
    refuses("cannot be retired", &|it| it.set_membership(0, preparing(it)));
    refuses("needs addresses", &|it| it.nodes.push(it.nodes[0].clone()));
    refuses("may have 4096 nodes", &|it| it.nodes.resize(4097, added(&operator)));
    refuses("only be raised", &|it| it.lowest_peer_format = 1);
    refuses("a higher number", &|it| {
        let (old, mut replicas) = (it.membership(0), it.replicas(0).to_vec());
        replicas.reverse();
        let side = it.side(&replicas, old.notaries(), old.rule()).unwrap();
        it.set_membership(0, Membership::of(0, side, None).unwrap());
    });
    assert_eq!(cluster.read("manifest.json"), before);
}

#[test]
fn a_manifest_of_release_0_1_can_be_succeeded() {
    let (old, copy) = (crate::upgrading::OLD_PLAN, Cluster(tempfile::tempdir().unwrap()));
    for folder in ["", "operator", "node-0"] {
        fs::create_dir_all(copy.dir().join(folder)).unwrap();
        for file in fs::read_dir(format!("{old}/{folder}")).unwrap().map(Result::unwrap) {
            if file.path().is_file() {
                fs::copy(file.path(), copy.dir().join(folder).join(file.file_name())).unwrap();
            }
        }
    }
    let before = copy.node(0);
    let changed = copy.operator().replace_observer().unwrap();
    let after = before.successor(changed.manifest.signed().clone()).unwrap().unwrap();
    assert_eq!(after.manifest.memberships(), before.manifest.memberships());
    assert!(before.manifest.observer.is_none() && after.manifest.observer.is_some());
}

#[test]
fn renaming_a_rack_changes_no_membership() {
    let cluster = Cluster::planned_with(|args| crate::use_racks(args, "aaabbbccc"));
    let before = OperatorFolder::open(cluster.dir()).unwrap();
    let after = before.change_manifest(|manifest| {
        manifest.nodes.iter_mut().for_each(|node| node.rack = "one".into());
        Ok(())
    });
    assert_eq!(after.unwrap().manifest.memberships(), before.manifest.memberships());
}

#[test]
fn the_manifest_is_still_read_when_the_most_shards_of_the_most_members_all_move() {
    let cluster = Cluster::planned_with(|args| {
        (args.nodes, args.shards, args.replicas) = (Some(18), Some(16384), 15);
    });
    let operator = cluster.operator().add_node(&Default::default()).unwrap();
    let moving = change(&operator, |manifest| {
        for shard in manifest.shard_ids() {
            let side = manifest.membership(shard).side();
            let replicas = [&side.replicas()[1..], &[18]].concat();
            let other = manifest.side(&replicas, side.notaries(), side.rule()).unwrap();
            let next = manifest.membership(shard).preparing_for(&other).unwrap();
            manifest.set_membership(shard, next);
        }
    });
    assert_eq!(cluster.node(0).manifest.serial, moving.unwrap().manifest.serial);
    assert!(cluster.read("manifest.json").len() > 16 << 20, "any file may be that long");
}
