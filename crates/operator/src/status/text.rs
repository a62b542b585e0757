//! A cluster's health for a person: one line, and then only what is wrong.

use std::fmt::{self, Display, Formatter};

use pawl_core::ShardState;

use super::health::{Health, Raised, ReplicaState};
use crate::words::{group, list};

impl Display for Health {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let serving = self.shards.iter().filter(|shard| shard.state == ShardState::Serving).count();
        let reachable = self.nodes.iter().filter(|node| node.reachable).count();
        write!(
            f,
            "{serving} of {} shards serve reads and writes; {reachable} of {} nodes are up.",
            self.shards.len(),
            self.nodes.len()
        )?;
        for Raised { node, message, .. } in &self.alarms {
            write!(f, "\nALARM, node {node}: {message}.")?;
        }
        self.write_shards(f)?;
        self.write_nodes(f)
    }
}

impl Health {
    fn write_shards(&self, f: &mut Formatter) -> fmt::Result {
        let ailing = self
            .shards
            .iter()
            .filter_map(|shard| Some((shard.shard, (shard.state, shard.diagnosis.as_ref()?))));
        for ((state, diagnosis), shards) in group(ailing) {
            let state = match state {
                ShardState::Serving => "Serving",
                ShardState::ReadOnly => "Read-only",
                ShardState::Unavailable => "Unavailable",
                ShardState::Halted => "Halted",
            };
            let shards = list("shard", shards);
            write!(f, "\n{state}, {shards}: {}.\n  {}", diagnosis.reason, diagnosis.remedy)?;
        }
        Ok(())
    }

    fn write_nodes(&self, f: &mut Formatter) -> fmt::Result {
        let errors = self.nodes.iter().filter_map(|node| Some((node.node, node.error.as_ref()?)));
        for (error, nodes) in group(errors) {
            write!(f, "\nUnreachable, {}: {error}.", list("node", nodes))?;
        }
        let replicas = self.shards.iter().flat_map(|shard| &shard.replicas);
        // Without witnesses nothing is really recovering, and the shard's line has said so.
        let can_heal = self.shards.iter().any(|shard| shard.state != ShardState::Halted);
        let recovering = replicas.filter(|it| can_heal && it.state == ReplicaState::Recovering);
        let mut nodes: Vec<_> = recovering.map(|replica| replica.node).collect();
        let count = nodes.len();
        nodes.sort_unstable();
        nodes.dedup();
        if count > 0 {
            write!(f, "\nRecovering, {}: {count} replicas to go.", list("node", nodes))?;
        }
        Ok(())
    }
}
