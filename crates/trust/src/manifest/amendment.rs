//! A manifest, told as its difference from the one before.
//!
//! Each step of a move changes a few shards, and crosses every link of the cluster. An amendment is
//! only a shorter way to send it: the receiver rebuilds the whole manifest, and checks the operator's
//! signature on that.

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::ShardId;

use super::written::Shard;
use super::{Manifest, positions_of};
use crate::Signed;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Amendment {
    /// Of the manifest that it leads to. Unverified.
    pub serial: u64,
    shards: Vec<(ShardId, Shard)>,
    signature: [u8; 64],
}

impl Amendment {
    /// `None` unless `after` comes straight after `before`, and changes only memberships.
    pub fn between(before: &Manifest, after: &Signed<Manifest>) -> Option<Amendment> {
        let (signature, after) = (after.signature(), after.claimed());
        let (mut amended, mut shards) = (before.clone(), Vec::new());
        for (shard, (old, new)) in (0..).zip(amended.memberships.iter_mut().zip(&after.memberships))
        {
            if old != new {
                *old = new.clone();
                shards.push((shard, Shard::of(new)));
            }
        }
        amended.serial += 1;
        (amended == *after).then_some(Amendment { serial: after.serial, shards, signature })
    }

    /// The result has yet to be verified, which fails if `before` was the wrong manifest.
    pub fn apply(&self, before: &Manifest) -> Option<Signed<Manifest>> {
        let mut after = Manifest { serial: self.serial, ..before.clone() };
        let nodes = positions_of(&after.nodes);
        for (shard, changed) in &self.shards {
            *after.memberships.get_mut(usize::from(*shard))? = changed.membership(&nodes).ok()?;
        }
        Some(Signed::from_parts(after.cluster, after, self.signature))
    }
}
