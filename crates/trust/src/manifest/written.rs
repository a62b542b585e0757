//! A manifest as it is signed and stored. Reading one back repeats every check.

use std::io;

use borsh::BorshSerialize;
use pawl_core::Membership;
use serde::{Deserialize, Serialize};

use super::{Manifest, Member, ShardEntry};
use crate::ClusterId;

#[derive(BorshSerialize, Serialize, Deserialize)]
pub struct Written {
    cluster: ClusterId,
    insecure_clients: bool,
    nodes: Vec<Member>,
    shards: Vec<ShardEntry>,
}

impl From<Manifest> for Written {
    fn from(Manifest { cluster, insecure_clients, nodes, memberships }: Manifest) -> Written {
        let entry = |shard: &Membership| ShardEntry {
            replicas: shard.replicas().into(),
            notaries: shard.notaries().into(),
            rule: shard.rule(),
        };
        Written {
            cluster,
            insecure_clients,
            nodes,
            shards: memberships.iter().map(entry).collect(),
        }
    }
}

impl TryFrom<Written> for Manifest {
    type Error = String;

    fn try_from(written: Written) -> Result<Manifest, String> {
        Manifest::new(written.cluster, written.insecure_clients, written.nodes, &written.shards)
    }
}

/// The signature covers what the file says, so it outlives changes to how peers send a membership.
impl BorshSerialize for Manifest {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        borsh::to_writer(writer, &Written::from(self.clone()))
    }
}
