//! The manifests that earlier releases signed: format 1, from before there were notaries, and format 2.
//!
//! Their signatures cover these fields in this order, so they must never change.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::{NodeId, QuorumRule};
use serde::Deserialize;

use crate::manifest::ShardEntry;
use crate::manifest::written::{Shard, Sides, Written};
use crate::{ClusterId, Error, PublicKey, Signable};

#[derive(BorshSerialize, Deserialize)]
pub struct Format1 {
    cluster: ClusterId,
    quorums: Sizes,
    insecure_clients: bool,
    nodes: Vec<Member>,
    placement: Vec<Vec<NodeId>>,
}

#[derive(BorshSerialize, Deserialize)]
struct Sizes {
    replicas: usize,
    write: usize,
}

#[derive(BorshSerialize, Deserialize)]
struct Member {
    key: PublicKey,
    rack: String,
}

impl Signable for Format1 {
    const PURPOSE: &'static str = "manifest";
}

impl Format1 {
    /// The same cluster with the same quorums: counted, and with no notaries.
    pub fn upgrade(self, path: &Path) -> Result<crate::Manifest, Error> {
        let rule = QuorumRule::Counted { write: self.quorums.write };
        let member = |Member { key, rack }| crate::Member::planned(key, rack, false);
        let entry = |replicas| ShardEntry { replicas, notaries: Vec::new(), rule };
        let nodes = self.nodes.into_iter().map(member).collect();
        let shards: Vec<_> = self.placement.into_iter().map(entry).collect();
        crate::Manifest::new(self.cluster, self.insecure_clients, nodes, &shards)
            .map_err(|reason| Error::malformed(path, reason))
    }
}

#[derive(BorshSerialize, BorshDeserialize, Deserialize)]
pub struct Format2 {
    cluster: ClusterId,
    serial: u64,
    insecure_clients: bool,
    lowest_peer_format: u32,
    observer: Option<PublicKey>,
    nodes: Vec<crate::Member>,
    shards: Vec<CountedShard>,
}

#[derive(BorshSerialize, BorshDeserialize, Deserialize)]
struct CountedShard {
    number: u32,
    #[serde(flatten)]
    sides: Sides,
}

impl Signable for Format2 {
    const PURPOSE: &'static str = crate::Manifest::PURPOSE;
}

impl Format2 {
    /// `None` if the manifest says anything that this format cannot.
    pub fn of(it: &Written) -> Option<Format2> {
        let counted = |Shard { number, step, sides }: &Shard| {
            (*number == u64::from(*step))
                .then(|| CountedShard { number: *step, sides: sides.clone() })
        };
        let has_more = it.electorate.is_some() || it.spare_keys.is_some() || it.round_trip_ms != 0;
        let has_history = it.history != 0 || !it.skipped_epochs.is_empty();
        if has_history || has_more || it.format_4 != Default::default() {
            return None;
        }
        Some(Format2 {
            shards: it.shards.iter().map(counted).collect::<Option<_>>()?,
            cluster: it.cluster,
            serial: it.serial,
            insecure_clients: it.insecure_clients,
            lowest_peer_format: it.lowest_peer_format,
            observer: it.observer,
            nodes: it.nodes.clone(),
        })
    }

    pub fn upgrade(self, path: &Path) -> Result<crate::Manifest, Error> {
        Written::from(self).try_into().map_err(|reason: String| Error::malformed(path, reason))
    }
}

impl From<Format2> for Written {
    fn from(old: Format2) -> Written {
        let shard =
            |CountedShard { number, sides }| Shard { number: number.into(), step: number, sides };
        Written {
            cluster: old.cluster,
            serial: old.serial,
            round_trip_ms: 0,
            history: 0,
            format_4: Default::default(),
            format_5: Default::default(),
            skipped_epochs: Vec::new(),
            insecure_clients: old.insecure_clients,
            lowest_peer_format: old.lowest_peer_format,
            observer: old.observer,
            electorate: None,
            cells: None,
            spare_keys: None,
            nodes: old.nodes,
            shards: old.shards.into_iter().map(shard).collect(),
        }
    }
}
