//! A cluster's health for a person: one line, and then only what is wrong.

use std::fmt::{self, Display, Formatter};

use pawl_core::ShardState;

use super::health::{Health, Member, MemberState, Raised, Shard};
use crate::words::{group, list, registers};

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
        self.write_lost(f)?;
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

    fn write_lost(&self, f: &mut Formatter) -> fmt::Result {
        let shards = self.shards.iter().filter(|shard| shard.lost > 0);
        match shards.clone().map(|shard| shard.lost).sum() {
            0 => Ok(()),
            count => write!(
                f,
                "\nLost, {}: no serving replica has the value of {}.\n  \
                 `{}` lists the keys. Writing a register mends it.",
                list("shard", shards.map(|shard| shard.shard)),
                registers(count),
                self.lost_command
            ),
        }
    }

    fn write_nodes(&self, f: &mut Formatter) -> fmt::Result {
        let errors = self.nodes.iter().filter_map(|node| Some((node.node, node.error.as_ref()?)));
        for (error, nodes) in group(errors) {
            write!(f, "\nUnreachable, {}: {error}.", list("node", nodes))?;
        }
        // Without witnesses nothing is really recovering, and the shard's line has said so.
        if self.shards.iter().any(|shard| shard.state != ShardState::Halted) {
            self.write_recovering(f, "replicas", |shard| &shard.replicas)?;
            self.write_recovering(f, "notaries", |shard| &shard.notaries)?;
        }
        Ok(())
    }

    fn write_recovering(
        &self,
        f: &mut Formatter,
        noun: &str,
        members: fn(&Shard) -> &[Member],
    ) -> fmt::Result {
        let members = self.shards.iter().flat_map(members);
        let recovering = members.filter(|member| member.state == MemberState::Recovering);
        let mut nodes: Vec<_> = recovering.map(|member| member.node).collect();
        let count = nodes.len();
        nodes.sort_unstable();
        nodes.dedup();
        if count > 0 {
            write!(f, "\nRecovering, {}: {count} {noun} to go.", list("node", nodes))?;
        }
        Ok(())
    }
}
