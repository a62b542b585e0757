//! What a cluster no longer survives, because its machines do not stand where its quorums take them to be.
//!
//! A replacement changes no membership and no list of voters, so those keep the old machine's rack until a rebalance.

use std::collections::BTreeSet;

use pawl_core::{Cell, Defence, NOTARIES, NodeId, ShardId, Side};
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
        let (site, mut weak_cells, mut guarded) = (self.site(), BTreeSet::new(), BTreeSet::new());
        for (cell, defence) in
            self.cells.iter().flat_map(|it| it.cells().iter().map(|cell| (cell, it.defence)))
        {
            if self.has_weaker_voters(cell, defence) {
                weak_cells.extend(cell.nodes.iter().copied());
            }
            if self.has_replaced_a_remote_notary(cell, &site) {
                guarded.extend(cell.nodes.iter().copied());
            }
        }
        let of_shard = |shard: ShardId| {
            let side: &Side = self.membership(shard).side();
            let is_in =
                |nodes: &BTreeSet<NodeId>| side.members().iter().any(|it| nodes.contains(it));
            let harm = side.harm_of_a_rack(|node| self.rack(node));
            let rack = is_in(&weak_cells) || harm > side.harm_of_a_rack(|node| side.rack(node));
            let is_inside = |&node: &NodeId| site.contains(self.rack(node));
            let site = is_in(&guarded) && side.notaries().iter().any(is_inside);
            [rack.then_some((shard, Weakness::Rack)), site.then_some((shard, Weakness::Site))]
        };
        self.shard_ids().flat_map(of_shard).flatten().collect()
    }

    /// Whether this machine is in none of the racks that have replicas.
    pub fn is_off_site(&self, node: NodeId) -> bool {
        !self.site().contains(self.rack(node))
    }

    /// Where the node's present machine stands.
    pub fn rack(&self, node: NodeId) -> &str {
        &self.nodes[usize::from(node)].rack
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

    /// Whether the cell had enough notary machines outside the site for every shard, and one has been replaced.
    fn has_replaced_a_remote_notary(&self, cell: &Cell, site: &BTreeSet<&str>) -> bool {
        let remote = cell.nodes.iter().copied().filter(|&it| {
            self.is_notary_machine(it) && !site.contains(self.first_machine(it).rack.as_str())
        });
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
