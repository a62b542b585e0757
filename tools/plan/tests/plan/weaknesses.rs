//! What a replacement takes from the losses that a cluster survives.

use std::collections::BTreeSet;

use pawl_core::NodeId;
use pawl_plan::NewNode;
use pawl_trust::{Manifest, Weakness};

use crate::{Cluster, use_hosts};

/// Each node is replaced in turn by a spare in the rack that is given.
fn after(racks: &[&str], replacements: &[(NodeId, &str)]) -> Manifest {
    let hosts =
        racks.iter().enumerate().map(|(node, rack)| format!("db{node}.example.net {rack}\n"));
    let cluster = Cluster::planned_with(|args| use_hosts(args, &String::from_iter(hosts)));
    for (index, &(node, rack)) in replacements.iter().enumerate() {
        let host = Some(format!("spare{index}.example.net"));
        let new = NewNode { host, rack: Some(rack.into()), spare: true, ..NewNode::default() };
        let folder = cluster.operator().add_node(&new).unwrap();
        let spare = folder.manifest.node_ids().last().unwrap();
        folder
            .change_manifest(|it| it.replace(node, spare).map_err(pawl_trust::Error::Request))
            .unwrap();
    }
    Manifest::clone(&cluster.operator().manifest)
}

fn kinds(manifest: &Manifest) -> Vec<Weakness> {
    Vec::from_iter(BTreeSet::from_iter(manifest.weaknesses().into_iter().map(|it| it.1)))
}

const THREE_RACKS: [&str; 9] = ["a", "b", "c", "a", "b", "c", "a", "b", "c"];

#[test]
fn only_a_spare_that_joins_another_rack_weakens_the_cluster() {
    for harmless in [&[][..], &[(0, "a")], &[(0, "d")], &[(0, "c"), (0, "a")]] {
        assert_eq!(kinds(&after(&THREE_RACKS, harmless)), [], "{harmless:?}");
    }
    assert_eq!(kinds(&after(&THREE_RACKS, &[(0, "c")])), [Weakness::Rack]);
    assert_eq!(kinds(&after(&["a", "b", "c", "d", "e"], &[(0, "e")])), [Weakness::Rack]);
}

#[test]
fn a_rack_that_comes_to_have_most_of_the_votes_weakens_every_shard() {
    let manifest = after(&THREE_RACKS, &[(0, "c"), (1, "c")]);
    assert!(manifest.weaknesses().iter().map(|it| it.0).eq(manifest.shard_ids()));
}

#[test]
fn a_notary_machines_successor_is_one_and_must_stand_outside_the_site() {
    let racks = [&THREE_RACKS[..], &["x notary", "y notary", "z notary"]].concat();
    let manifest = after(&racks, &[(9, "x"), (10, "w"), (9, "x"), (0, "a")]);
    let notaries = manifest.active_node_ids().filter(|&it| manifest.is_notary_machine(it));
    assert_eq!((Vec::from_iter(notaries), kinds(&manifest)), (vec![9, 10, 11], vec![]));
    assert_eq!(kinds(&after(&racks, &[(9, "a")])), [Weakness::Site]);
    assert_eq!(kinds(&after(&racks, &[(9, "y")])), [Weakness::Rack]);
}
