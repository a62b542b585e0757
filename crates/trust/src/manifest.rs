//! The facts that all nodes must agree on. They are fixed for the life of a cluster.

use std::{collections::HashSet, io};

use borsh::BorshSerialize;
use pawl_core::{NodeId, Quorums, ShardId};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{ClusterId, PublicKey, Signable, signed};

/// One for each Redis Cluster slot.
pub const MAX_SHARDS: usize = 16384;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub struct Manifest {
    pub cluster: ClusterId,
    #[borsh(serialize_with = "Sizes::to_borsh")]
    #[serde(serialize_with = "Sizes::to_serde", deserialize_with = "Sizes::from_serde")]
    pub quorums: Quorums,
    /// Whether clients may connect with neither TLS nor a password.
    pub insecure_clients: bool,
    /// Indexed by [`NodeId`].
    pub nodes: Vec<Member>,
    /// Indexed by [`ShardId`]. The first replica is the slot map's primary, and has no other role.
    pub placement: Vec<Vec<NodeId>>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub struct Member {
    pub key: PublicKey,
    /// The host's name, if the plan named no rack.
    pub rack: String,
}

impl Signable for Manifest {
    const PURPOSE: &'static str = "manifest";
}

impl Manifest {
    /// Equal exactly when the manifests are.
    pub fn fingerprint(&self) -> [u8; 32] {
        blake3::hash(&signed::message(self.cluster, self)).into()
    }

    pub fn node_ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        0..self.nodes.len() as NodeId
    }

    pub fn shard_ids(&self) -> impl Iterator<Item = ShardId> + use<> {
        0..self.placement.len() as ShardId
    }

    /// Empty if there is no such shard.
    pub fn replicas(&self, shard: ShardId) -> &[NodeId] {
        self.placement.get(usize::from(shard)).map_or(&[], Vec::as_slice)
    }
}

/// Quorums overlap only if each shard is on exactly the stated number of distinct nodes.
pub(crate) fn check_placement(
    placement: &[Vec<NodeId>],
    nodes: usize,
    quorums: Quorums,
) -> Result<(), String> {
    if !(1..=MAX_SHARDS).contains(&placement.len()) {
        return Err(format!("it has {} shards, and needs 1 to {MAX_SHARDS}", placement.len()));
    }
    let wanted = quorums.replicas();
    for (shard, replicas) in placement.iter().enumerate() {
        if let Some(node) = replicas.iter().find(|&&node| usize::from(node) >= nodes) {
            return Err(format!("shard {shard} names node {node}, but the last is {}", nodes - 1));
        }
        if replicas.len() != wanted || replicas.iter().collect::<HashSet<_>>().len() != wanted {
            return Err(format!("shard {shard} needs {wanted} different nodes, not {replicas:?}"));
        }
    }
    Ok(())
}

/// [`Quorums`] as they are written down. Reading them back repeats the safety check.
#[derive(BorshSerialize, Serialize, Deserialize)]
struct Sizes {
    replicas: usize,
    write: usize,
}

impl Sizes {
    fn of(quorums: &Quorums) -> Sizes {
        Sizes { replicas: quorums.replicas(), write: quorums.write() }
    }

    fn to_borsh(quorums: &Quorums, writer: &mut impl io::Write) -> io::Result<()> {
        borsh::to_writer(writer, &Sizes::of(quorums))
    }

    fn to_serde<S: Serializer>(quorums: &Quorums, serializer: S) -> Result<S::Ok, S::Error> {
        Serialize::serialize(&Sizes::of(quorums), serializer)
    }

    fn from_serde<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Quorums, D::Error> {
        let Sizes { replicas, write } = Sizes::deserialize(deserializer)?;
        Quorums::new(replicas, write).map_err(de::Error::custom)
    }
}
