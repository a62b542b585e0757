//! What `pawl status --json` says. The types are the harness's own, so that a change to that
//! output breaks them as it would break a user's script.

use anyhow::Context;
use serde::{Deserialize, Serialize};

use super::{Cluster, wait_for};

#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    pub shards: Vec<ShardStatus>,
    /// The members that the interface does not fix.
    #[serde(flatten)]
    pub more: serde_json::Value,
}

#[derive(Clone, Debug, Deserialize)]
pub struct ShardStatus {
    pub shard: usize,
    pub state: ShardState,
    pub replicas: Vec<ReplicaStatus>,
    pub notaries: Vec<ReplicaStatus>,
    /// How many of its registers are lost.
    pub lost: usize,
    #[serde(flatten)]
    pub more: serde_json::Value,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct ReplicaStatus {
    pub node: usize,
    pub state: ReplicaState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ShardState {
    Serving,
    ReadOnly,
    Unavailable,
    Halted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ReplicaState {
    Serving,
    Recovering,
    Unreachable,
}

impl Cluster {
    pub fn status(&self) -> anyhow::Result<Status> {
        let said = self.operate(&["status", "--json"])?;
        serde_json::from_str(&said.stdout)
            .with_context(|| format!("`pawl status` printed no status: {}", said.stderr))
    }

    pub fn wait_for_status(
        &self,
        what: &str,
        holds: impl Fn(&Status) -> bool,
    ) -> anyhow::Result<Status> {
        wait_for(what, || Ok(Some(self.status()?).filter(&holds)))
    }

    pub fn can_stop(&self, node: usize) -> anyhow::Result<bool> {
        Ok(self.operate(&["status", "--can-stop", &node.to_string()])?.status.success())
    }

    pub fn wait_until_whole(&self) -> anyhow::Result<()> {
        self.wait_for_status("every replica and notary to serve", Status::is_whole).map(drop)
    }
}

impl Status {
    /// Whether every replica and notary of every shard serves.
    pub fn is_whole(&self) -> bool {
        self.members().all(|member| member.state == ReplicaState::Serving)
    }

    pub fn shards_in(&self, state: ShardState) -> Vec<usize> {
        self.shards.iter().filter(|shard| shard.state == state).map(|shard| shard.shard).collect()
    }

    pub fn replicas(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.shards.iter().flat_map(|shard| &shard.replicas)
    }

    /// The replicas and the notaries.
    pub fn members(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.replicas().chain(self.shards.iter().flat_map(|shard| &shard.notaries))
    }

    pub fn lost(&self) -> usize {
        self.shards.iter().map(|shard| shard.lost).sum()
    }
}
