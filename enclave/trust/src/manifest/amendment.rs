//! A manifest, told as its difference from the one before.
//!
//! Each step of a move changes a few shards, and crosses every link of the cluster. An amendment is
//! only a shorter way to send it: the receiver rebuilds the whole manifest, and checks the operator's
//! signature on that.

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::{Cells, Epoch, EpochLog, Lineage, NodeId, ShardId};

use super::written::Shard;
use super::{ClientKey, Manifest, Member, positions_of};
use crate::{Sealed, Signed};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Amendment {
    /// Of the manifest that it leads to. Unverified.
    pub lineage: Lineage,
    made_from: Option<u64>,
    rotation_step: u64,
    last_stop: Epoch,
    /// If it has changed.
    epochs: Option<EpochLog>,
    /// The same.
    removals: Option<Option<Sealed>>,
    /// The same.
    cells: Option<Option<Cells>>,
    /// Those that are new.
    client_keys: Vec<ClientKey>,
    /// Those that have changed, and then those that have been added.
    nodes: Vec<(NodeId, Member)>,
    shards: Vec<(ShardId, Shard)>,
    signature: [u8; 64],
}

impl Amendment {
    /// `None` unless `after` is the later, has the same settings, and lacks none of the nodes.
    pub fn between(before: &Manifest, after: &Signed<Manifest>) -> Option<Amendment> {
        let (signature, after) = (after.signature(), after.claimed());
        let settings = |it: &Manifest| (it.insecure_clients, it.lowest_peer_format, it.observer);
        let fits = after.serial > before.serial
            && after.nodes.len() >= before.nodes.len()
            && after.skipped_epochs == before.skipped_epochs
            && after.trusts_single_copies == before.trusts_single_copies
            && after.electorate == before.electorate
            && after.relocations == before.relocations
            && after.spare_keys == before.spare_keys
            && after.client_keys.is_superset(&before.client_keys)
            && settings(after) == settings(before);
        fits.then(|| Amendment {
            lineage: after.lineage(),
            made_from: after.made_from,
            rotation_step: after.rotation_step,
            last_stop: after.last_stop,
            epochs: (after.epochs != before.epochs).then(|| after.epochs.clone()),
            removals: (after.removals != before.removals).then(|| after.removals.clone()),
            cells: (after.cells != before.cells).then(|| after.cells.clone()),
            client_keys: after.client_keys.difference(&before.client_keys).cloned().collect(),
            nodes: changed(&before.nodes, &after.nodes, Member::clone),
            shards: changed(&before.memberships, &after.memberships, Shard::of),
            signature,
        })
    }

    /// The result has yet to be verified, which fails if `before` was the wrong manifest.
    pub fn apply(&self, before: &Manifest) -> Option<Signed<Manifest>> {
        let &Amendment { made_from, rotation_step, last_stop, .. } = self;
        let Lineage { serial, history, ancestors, .. } = self.lineage.clone();
        let mut after = Manifest {
            serial,
            made_from,
            history,
            ancestors,
            rotation_step,
            last_stop,
            ..before.clone()
        };
        after.client_keys.extend(self.client_keys.iter().cloned());
        if let Some(epochs) = &self.epochs {
            after.epochs.clone_from(epochs);
        }
        if let Some(removals) = &self.removals {
            after.removals.clone_from(removals);
        }
        if let Some(cells) = &self.cells {
            after.cells.clone_from(cells);
        }
        for (node, member) in &self.nodes {
            match after.nodes.get_mut(usize::from(*node)) {
                Some(known) => *known = member.clone(),
                None => after.nodes.push(member.clone()),
            }
        }
        let nodes = positions_of(&after.nodes);
        for (shard, changed) in &self.shards {
            *after.memberships.get_mut(usize::from(*shard))? = changed.membership(&nodes).ok()?;
        }
        Some(Signed::from_parts(after.cluster, after, self.signature))
    }
}

fn changed<T: PartialEq, U>(before: &[T], after: &[T], write: fn(&T) -> U) -> Vec<(u16, U)> {
    let places = after.iter().enumerate().filter(|&(place, it)| before.get(place) != Some(it));
    places.map(|(place, it)| (place as u16, write(it))).collect()
}
