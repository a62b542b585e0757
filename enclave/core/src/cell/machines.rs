//! Spares, and which machine has each node's number.
//!
//! A *machine* is a set of keys, a folder and an address. It is known for ever by the number that it was first
//! given. A replacement swaps the numbers of a node and a spare, and retires the one that the old machine gets. To
//! the protocol, the spare is then one more process of that node.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::NodeId;

#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Machines {
    /// They hold nothing, and have no vote.
    pub spares: BTreeSet<NodeId>,
    /// The oldest first.
    pub replacements: Vec<Replacement>,
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Replacement {
    pub node: NodeId,
    pub spare: NodeId,
    /// Of the manifest that made it.
    pub serial: u64,
}

/// For each node, the serial of the latest replacement whose spare is known to have announced itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(super) struct Announced(BTreeMap<NodeId, u64>);

impl Machines {
    pub fn is_empty(&self) -> bool {
        self.spares.is_empty() && self.replacements.is_empty()
    }

    pub fn machine_of(&self, node: NodeId) -> NodeId {
        self.replacements.iter().rev().fold(node, |number, it| it.swap(number))
    }

    /// A machine that has been replaced has the number of the spare that took its place.
    pub fn node_of(&self, machine: NodeId) -> NodeId {
        self.replacements.iter().fold(machine, |number, it| it.swap(number))
    }

    /// The serial of the node's last replacement, or 0.
    pub(super) fn replaced_at(&self, node: NodeId) -> u64 {
        self.replacements.iter().rfind(|it| it.node == node).map_or(0, |it| it.serial)
    }

    /// False, and nothing changes, unless the spare is one and the node is not.
    #[must_use]
    pub fn replace(&mut self, replacement: Replacement) -> bool {
        let fits =
            !self.spares.contains(&replacement.node) && self.spares.remove(&replacement.spare);
        self.replacements.extend(fits.then_some(replacement));
        fits
    }
}

impl Replacement {
    fn swap(&self, number: NodeId) -> NodeId {
        match number {
            _ if number == self.node => self.spare,
            _ if number == self.spare => self.node,
            other => other,
        }
    }
}

impl Announced {
    pub fn of(&self, node: NodeId) -> u64 {
        self.0.get(&node).copied().unwrap_or(0)
    }

    pub fn record(&mut self, node: NodeId, serial: u64) {
        if serial > self.of(node) {
            self.0.insert(node, serial);
        }
    }

    pub fn merge(&mut self, other: &Announced) {
        other.0.iter().for_each(|(&node, &serial)| self.record(node, serial));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_number_has_one_machine_however_often_it_is_replaced_and_no_spare_serves_twice() {
        let mut machines = Machines { spares: [5, 6, 7, 8].into(), ..Machines::default() };
        let mut replace = |node, spare| machines.replace(Replacement { node, spare, serial: 1 });
        assert!(replace(2, 6) && replace(0, 5) && replace(2, 7));
        assert!(!replace(1, 6) && !replace(1, 3) && !replace(8, 8));
        let all = Vec::from_iter((0..9).map(|node| machines.machine_of(node)));
        assert_eq!(all, [5, 1, 7, 3, 4, 0, 2, 6, 8]);
        assert!(all.into_iter().map(|machine| machines.node_of(machine)).eq(0..9));
    }
}
