//! What may differ between one manifest and the next. Nodes skip manifests and rely on these rules.

use pawl_trust::{Manifest, Member};

/// Refuses, with the reason, a manifest that is unsound or may not follow `before`.
pub fn check(before: &Manifest, after: &Manifest) -> Result<(), String> {
    // Reading it back repeats every check that a node will make.
    let read_back = borsh::to_vec(after).and_then(|bytes| borsh::from_slice::<Manifest>(&bytes));
    read_back.map_err(|cause| cause.to_string())?;
    if (after.cluster, after.insecure_clients) != (before.cluster, before.insecure_clients) {
        return Err("the cluster's name and its clients' security are fixed".into());
    }
    if after.lowest_peer_format < before.lowest_peer_format {
        return Err("the lowest peer format can only be raised".into());
    }
    for (node, old) in before.node_ids().zip(&before.nodes) {
        let announced = before.spare_keys.as_ref().and_then(|it| it.nodes.get(usize::from(node)));
        let is_same = |new: &Member| {
            (new.key == old.key || Some(&new.key) == announced)
                && new.notary_only == old.notary_only
                && (new.retired || !old.retired)
        };
        if !after
            .nodes
            .get(usize::from(after.node_of(before.machine_of(node))))
            .is_some_and(is_same)
        {
            return Err(format!("node {node} can be retired, but not changed or brought back"));
        }
    }
    if after.nodes[before.nodes.len()..].iter().any(|added| added.addresses.is_none()) {
        return Err("an added node needs addresses, or its peers could not find it".into());
    }
    for (shard, (new, old)) in after.memberships().iter().zip(before.memberships()).enumerate() {
        if !old.may_lead_to(new) {
            return Err(format!("shard {shard}: a new membership needs a higher number"));
        }
        if let Some(node) = new.members().iter().find(|&&node| after.is_retired(node)) {
            return Err(format!("shard {shard}: its member, node {node}, cannot be retired"));
        }
    }
    Ok(())
}
