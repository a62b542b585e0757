//! A cluster's health for a person: one line, its racks, and then only what is wrong or under way.

use std::fmt::{self, Display, Formatter};

use pawl_core::{MoveStage, ProcessState, ShardState};

use super::cells;
use super::health::{Build, Health, Member, MemberState, Move, Raised, Shard};
use crate::words::{group, list, registers};

impl Display for Health {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let serves = |shard: &&Shard| shard.state == ShardState::Serving && !shard.out_of_room;
        let serving = self.shards.iter().filter(serves).count();
        let reachable = self.nodes.iter().filter(|node| node.reachable).count();
        write!(
            f,
            "{serving} of {} shards serve reads and writes; {reachable} of {} nodes are up.",
            self.shards.len(),
            self.nodes.len()
        )?;
        self.write_builds(f)?;
        write!(f, "\n{}", self.racks)?;
        self.write_spares(f)?;
        self.weaknesses.iter().try_for_each(|it| write!(f, "\n{it}"))?;
        if self.shards.iter().any(|shard| shard.clone_safe) {
            write!(f, "\nThe cluster is clone-safe.")?;
        }
        if let Some(lag) = &self.folder_is_behind {
            write!(f, "\n{lag}")?;
        }
        self.write_cells(f)?;
        for Raised { node, message, .. } in &self.alarms {
            write!(f, "\nALARM, node {node}: {message}.")?;
        }
        self.write_shards(f)?;
        self.write_lost(f)?;
        if let Some(kept) = &self.kept {
            write!(f, "\n{kept}")?;
        }
        self.write_moves(f)?;
        self.write_nodes(f)
    }
}

impl Health {
    fn write_spares(&self, f: &mut Formatter) -> fmt::Result {
        let spares = Vec::from_iter(self.nodes.iter().filter(|it| it.spare).map(|it| it.node));
        if !spares.is_empty() {
            write!(f, "\nSpare: {}.", list("node", spares))?;
        }
        let replaced = self.nodes.iter().filter(|it| it.folder != it.node);
        let folders = replaced.map(|it| format!("node {} runs from node-{}", it.node, it.folder));
        match Vec::from_iter(folders) {
            none if none.is_empty() => Ok(()),
            all => write!(f, "\nReplaced: {}.", all.join(", ")),
        }
    }

    fn write_cells(&self, f: &mut Formatter) -> fmt::Result {
        if self.awaits_guard {
            write!(
                f,
                "\nA node that is replaced while it runs could serve stale values. \
                 `pawl stop` and `pawl resume` mend that."
            )?;
        }
        for line in cells::describe(&self.cells) {
            write!(f, "\n{line}")?;
        }
        let remark = |state| match state {
            ProcessState::Unadmitted | ProcessState::Admitted => None,
            ProcessState::Duplicate => Some("the voters hear another copy, so stop one of the two"),
            ProcessState::Replaced => Some(
                "a rival manifest has left out its replacement, so run `pawl replace` for it again",
            ),
            ProcessState::CutOff => {
                Some("it reaches too few of its voters, so none of its answers counts")
            }
        };
        let remarks = self.nodes.iter().filter_map(|it| Some((it.node, remark(it.process?)?)));
        for (remark, nodes) in group(remarks) {
            write!(f, "\nShut out, {}: {remark}.", list("node", nodes))?;
        }
        Ok(())
    }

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
        let behind: std::collections::BTreeSet<_> =
            self.shards.iter().flat_map(|shard| shard.disks_behind.iter().copied()).collect();
        if !behind.is_empty() {
            write!(
                f,
                "\nWhat has been recovered is still being written to the disks of {}.",
                list("node", behind)
            )?;
        }
        if !self.has_room() {
            let full = self.shards.iter().filter(|shard| shard.out_of_room);
            write!(
                f,
                "\nOut of room, {}: some nodes, or all, refuse writes that need more memory.\n  \
                 Raise --max-memory on the nodes that have the alarm, or bring back the nodes or links that are away.",
                list("shard", full.map(|shard| shard.shard))
            )?;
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

    fn write_moves(&self, f: &mut Formatter) -> fmt::Result {
        let moves = self.shards.iter().filter_map(|it| Some((it.shard, it.moving.as_ref()?)));
        let remarks = moves.map(|(shard, Move { stage, joining, leaving })| {
            let stage = match stage {
                MoveStage::Preparing => "the new members are recovering it",
                MoveStage::Joint | MoveStage::Committed => {
                    "writes go to both sides, and reads to the old"
                }
                MoveStage::Handover => "writes go to both sides, and reads to the new",
            };
            let clause = |word, members: &[Member]| match members {
                [] => String::new(),
                _ => format!(" {word} {}", list("node", members.iter().map(|it| it.node))),
            };
            (shard, format!("{}{}: {stage}", clause("from", leaving), clause("to", joining)))
        });
        let remarks = group(remarks);
        for (remark, shards) in &remarks {
            write!(f, "\nMoving, {}{remark}.", list("shard", shards.iter().copied()))?;
        }
        if self.cells_are_changing {
            write!(
                f,
                "\nThe cells are changing, and need both their old voters and their new ones."
            )?;
        }
        if !remarks.is_empty() || self.cells_are_changing {
            write!(
                f,
                "\n  If no `pawl rebalance` or `pawl retire` is running, run it again to finish."
            )?;
        }
        Ok(())
    }

    fn write_builds(&self, f: &mut Formatter) -> fmt::Result {
        let builds = self.nodes.iter().filter_map(|node| Some((node.node, node.build.as_ref()?)));
        let builds = group(builds);
        if let [(only, _)] = builds[..] {
            return write!(f, " They run release {}.", only.release);
        }
        for (Build { release, peer_format }, nodes) in builds {
            write!(f, "\nRelease {release} (peer format {peer_format}): {}.", list("node", nodes))?;
        }
        Ok(())
    }

    fn write_nodes(&self, f: &mut Formatter) -> fmt::Result {
        let errors = self.nodes.iter().filter_map(|node| Some((node.node, node.error.as_ref()?)));
        for (error, nodes) in group(errors) {
            write!(f, "\nUnreachable, {}: {error}.", list("node", nodes))?;
        }
        if let Some(cuts) = &self.cuts {
            write!(f, "\nLinks are cut: {cuts}.")?;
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
