//! What a replacement does to the manifest and the folders.

use pawl_plan::{NewNode, OperatorFolder};
use pawl_trust::{Amendment, Error};

use crate::{Cluster, use_hosts};

pub fn with_a_spare() -> (Cluster, OperatorFolder) {
    let cluster = Cluster::planned_with(|args| use_hosts(args, "a\nb\nc\nd\ne"));
    let new = NewNode { host: Some("spare".into()), spare: true, ..NewNode::default() };
    let operator = cluster.operator().add_node(&new).unwrap();
    (cluster, operator)
}

pub fn replace(operator: &OperatorFolder, node: u16, spare: u16) -> Result<OperatorFolder, Error> {
    operator.change_manifest(|manifest| manifest.replace(node, spare).map_err(Error::Request))
}

#[test]
fn a_node_follows_its_spares_address_and_a_rival_manifest_takes_it_back() {
    let (cluster, operator) = with_a_spare();
    operator.relocate(2, "moved").unwrap();
    let (operator, peer) = (cluster.operator(), cluster.node(0));
    let [before, listed] = ["manifest.json", "addresses.toml"].map(|it| cluster.read(it));
    let replaced = replace(&operator, 2, 5).unwrap();
    assert_eq!([2, 5].map(|folder| cluster.node(folder).node), [5, 2]);
    assert_eq!(cluster.read("addresses.toml"), listed);

    let amendment = Amendment::between(&peer.manifest, replaced.manifest.signed()).unwrap();
    let told = peer.successor(amendment.apply(&peer.manifest).unwrap()).unwrap().unwrap();
    assert_eq!(told.addresses[2].peer.host, "spare");
    assert!(told.with_relocations(0, &peer.relocations()).is_none());

    cluster.write("manifest.json", &before);
    let rival = cluster.operator().dated(1 << 50).change_manifest(|_| Ok(())).unwrap();
    let undone = told.successor(rival.manifest.signed().clone()).unwrap().unwrap();
    assert_eq!(undone.addresses, peer.addresses);
}

#[test]
fn a_command_that_began_before_a_replacement_signs_no_manifest() {
    let (_cluster, operator) = with_a_spare();
    let replaced = replace(&operator, 2, 5).unwrap();
    assert!(operator.relocate(2, "moved").is_err() && replaced.relocate(2, "moved").is_ok());
}

#[test]
fn only_a_spare_replaces_a_node_and_it_is_given_no_shard_or_vote() {
    let (_cluster, operator) = with_a_spare();
    for (node, spare) in [(2, 3), (5, 5), (6, 5), (2, 6)] {
        assert!(replace(&operator, node, spare).is_err(), "{node} by {spare}");
    }
    let with_a_shard = operator.change_manifest(|manifest| {
        let old = manifest.membership(0);
        let side = manifest.side(&[0, 1, 2, 3, 5], &[], old.rule()).unwrap();
        manifest.set_membership(0, old.preparing_for(&side).unwrap());
        Ok(())
    });
    let with_a_vote = operator.change_manifest(|manifest| {
        let cells = manifest.cells.as_ref().unwrap();
        manifest.set_cells(cells.changing_to(vec![pawl_core::Cell::of_equals(0..6)]));
        Ok(())
    });
    for refused in [with_a_shard, with_a_vote] {
        assert!(refused.err().unwrap().to_string().contains("node 5 is a spare"));
    }
}
