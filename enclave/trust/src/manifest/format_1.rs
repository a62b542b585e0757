//! The manifest of a cluster that was planned before there were notaries.
//!
//! Its signature covers these fields in this order, so they must never change.

use std::path::Path;

use borsh::BorshSerialize;
use pawl_core::{NodeId, QuorumRule};
use serde::Deserialize;

use super::ShardEntry;
use crate::{ClusterId, Error, PublicKey, Signable};

#[derive(BorshSerialize, Deserialize)]
pub struct Manifest {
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

impl Signable for Manifest {
    const PURPOSE: &'static str = "manifest";
}

impl Manifest {
    /// The same cluster with the same quorums: counted, and with no notaries.
    pub fn upgrade(self, path: &Path) -> Result<super::Manifest, Error> {
        let rule = QuorumRule::Counted { write: self.quorums.write };
        let member = |Member { key, rack }| super::Member::planned(key, rack, false);
        let entry = |replicas| ShardEntry { replicas, notaries: Vec::new(), rule };
        let nodes = self.nodes.into_iter().map(member).collect();
        let shards: Vec<_> = self.placement.into_iter().map(entry).collect();
        super::Manifest::new(self.cluster, self.insecure_clients, nodes, &shards)
            .map_err(|reason| Error::malformed(path, reason))
    }
}
