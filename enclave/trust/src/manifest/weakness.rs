//! What a cluster no longer survives, because its machines do not stand where its quorums take them to be.
//!
//! A replacement changes no membership and no list of voters, so those keep the old machine's rack until a rebalance.

use std::collections::BTreeSet;

use pawl_core::{Cell, Defence, NOTARIES, NodeId, ShardId};
use serde::Serialize;

use super::Manifest;

/// A loss that a shard survives less well than it was placed to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Weakness {
    Rack,
    /// Of all the racks that have replicas.
    Site,
}

impl Weakness {
    pub fn name(self) -> &'static str {
        match self {
            Weakness::Rack => "rack",
            Weakness::Site => "site",
        }
    }
}

impl Manifest {
    /// In the order of the shards.
    pub fn weaknesses(&self) -> Vec<(ShardId, Weakness)> {
        let Some(cells) = &self.cells else { return Vec::new() };
        let (site, mut found) = (self.site(), BTreeSet::new());
        for cell in cells.cells() {
            let sides = self.shard_ids().map(|shard| (shard, self.membership(shard).side()));
            let sides = Vec::from_iter(
                sides.filter(|it| it.1.members().iter().any(|it| cell.nodes.contains(it))),
            );
            // A rebalance gives the quorums the new racks, even if it can mend nothing.
            let first_rack = |node| self.first_machine(node).rack.as_str();
            let has_strayed =
                cell.nodes.iter().any(|&it| !self.is_spare(it) && self.rack(it) != first_rack(it));
            let at_first = sides
                .iter()
                .filter(|_| has_strayed)
                .map(|it| it.1.harm_of_a_rack(first_rack))
                .min();
            let has_weaker_voters = self.has_weaker_voters(cell, cells.defence);
            let is_guarded = self.has_replaced_a_remote_notary(cell, &site);
            for (shard, side) in sides {
                let placed = side.harm_of_a_rack(|node| side.rack(node));
                let harm = side.harm_of_a_rack(|node| self.rack(node));
                if has_weaker_voters || harm > at_first.map_or(placed, |it| it.min(placed)) {
                    found.insert((shard, Weakness::Rack));
                }
                if is_guarded && side.notaries().iter().any(|&it| site.contains(self.rack(it))) {
                    found.insert((shard, Weakness::Site));
                }
            }
        }
        Vec::from_iter(found)
    }

    /// Whether it is a notary machine whose number's first machine was in none of the racks that have replicas.
    pub fn belongs_off_site(&self, node: NodeId) -> bool {
        self.belongs_outside(&self.site(), node)
    }

    /// Whether this machine is in none of the racks that have replicas.
    pub fn is_off_site(&self, node: NodeId) -> bool {
        !self.site().contains(self.rack(node))
    }

    /// Where the node's present machine stands.
    pub fn rack(&self, node: NodeId) -> &str {
        &self.nodes[usize::from(node)].rack
    }

    /// The operator's word on where the node stands and belongs. A notary machine that has come into the site still
    /// belongs outside it.
    pub fn name_rack(&mut self, node: NodeId, rack: &str) {
        let has_strayed = self.rack(node) != self.first_machine(node).rack;
        if !(has_strayed && self.is_notary_machine(node)) {
            let first = usize::from(self.node_of(node));
            self.nodes[first].rack = rack.into();
        }
        self.nodes[usize::from(node)].rack = rack.into();
    }

    /// The racks of the nodes that may hold replicas. One of those that moves in with a notary machine does not make
    /// that rack a part of the site.
    fn site(&self) -> BTreeSet<&str> {
        let nodes = self.active_node_ids().filter(|&it| !self.is_spare(it));
        let (notaries, holders): (Vec<_>, Vec<_>) =
            nodes.partition(|&it| self.is_notary_machine(it));
        let first_racks = |nodes: &[NodeId]| {
            BTreeSet::from_iter(nodes.iter().map(|&it| self.first_machine(it).rack.as_str()))
        };
        let (mut site, remote) = (first_racks(&holders), first_racks(&notaries));
        site.extend(holders.iter().map(|&it| self.rack(it)).filter(|it| !remote.contains(it)));
        site
    }

    fn belongs_outside(&self, site: &BTreeSet<&str>, node: NodeId) -> bool {
        self.is_notary_machine(node) && !site.contains(self.first_machine(node).rack.as_str())
    }

    /// Whether the cell had enough notary machines outside the site for every shard, and one has been replaced.
    fn has_replaced_a_remote_notary(&self, cell: &Cell, site: &BTreeSet<&str>) -> bool {
        let remote = cell.nodes.iter().copied().filter(|&it| self.belongs_outside(site, it));
        remote.clone().count() >= NOTARIES && remote.clone().any(|it| self.machine_of(it) != it)
    }

    fn has_weaker_voters(&self, cell: &Cell, defence: Defence) -> bool {
        let survives = |share_a_rack: &dyn Fn(usize, usize) -> bool| {
            let without = |lost: usize| {
                move |node| {
                    cell.voters
                        .iter()
                        .position(|it| it.node == node)
                        .is_some_and(|it| !share_a_rack(it, lost))
                }
            };
            let mut losses = 0..cell.voters.len();
            let checks = losses.clone().all(|it| cell.is_check(defence, without(it)));
            (checks, losses.all(|it| cell.is_admission(defence, without(it))))
        };
        let voters = &cell.voters;
        survives(&|a, b| self.rack(voters[a].node) == self.rack(voters[b].node))
            < survives(&|a, b| voters[a].rack == voters[b].rack)
    }
}
