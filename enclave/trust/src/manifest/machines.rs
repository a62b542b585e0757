//! Spares, and the [machines](pawl_core::Machines) that have the nodes' numbers.
//!
//! What the protocol deals in goes by node. Folders, certificates and `addresses.toml` go by machine, so a
//! replacement changes none of them.

use pawl_core::{Machines, NodeId, Replacement};

use super::{Manifest, Member};

impl Manifest {
    pub fn spares(&self) -> impl Iterator<Item = NodeId> {
        self.machines().into_iter().flat_map(|it| it.spares.iter().copied())
    }

    pub fn is_spare(&self, node: NodeId) -> bool {
        self.machines().is_some_and(|it| it.spares.contains(&node))
    }

    /// The number of the folder that it runs from.
    pub fn machine_of(&self, node: NodeId) -> NodeId {
        self.machines().map_or(node, |it| it.machine_of(node))
    }

    pub fn node_of(&self, machine: NodeId) -> NodeId {
        self.machines().map_or(machine, |it| it.node_of(machine))
    }

    /// Whether the node is to hold no replicas. That goes with its number, so its first machine decides.
    pub fn is_notary_machine(&self, node: NodeId) -> bool {
        self.first_machine(node).notary_only
    }

    /// The entry of the machine that was made with this number, whichever it has now.
    pub(super) fn first_machine(&self, node: NodeId) -> &Member {
        &self.nodes[usize::from(self.node_of(node))]
    }

    /// The node that a person means. A spare's own number goes on naming its machine.
    pub fn node_named(&self, number: NodeId) -> NodeId {
        if self.is_retired(number) { self.node_of(number) } else { number }
    }

    /// Gives the node's number to the spare, and retires the machine that had it. The replacement gets its serial
    /// when the manifest does.
    pub fn replace(&mut self, node: NodeId, spare: NodeId) -> Result<(), String> {
        let replacement = Replacement { node, spare, serial: 0 };
        let is_active = !self.is_retired(node);
        if !(is_active && self.cells.as_mut().is_some_and(|it| it.machines.replace(replacement))) {
            return Err(format!(
                "node {spare} is no spare that could take the place of node {node}"
            ));
        }
        let (node, spare) = (usize::from(node), usize::from(spare));
        self.nodes.swap(node, spare);
        self.nodes[spare].retired = true;
        self.spare_keys.iter_mut().for_each(|it| it.nodes.swap(node, spare));
        Ok(())
    }

    pub(super) fn check_machines(&self) -> Result<(), String> {
        let mut replacements = self.machines().into_iter().flat_map(|it| &it.replacements);
        if replacements.any(|it| usize::from(it.node.max(it.spare)) >= self.nodes.len()) {
            return Err("a replacement names a node that it lacks".into());
        }
        match self.spares().find(|&it| self.memberships.iter().any(|shard| shard.contains(it))) {
            Some(spare) => Err(format!("node {spare} is a spare, so it cannot hold a shard")),
            None => Ok(()),
        }
    }

    fn machines(&self) -> Option<&Machines> {
        self.cells.as_ref().map(|it| &it.machines)
    }
}
