//! Which nodes the keeper takes for dead.
//!
//! No answer rests on this, since a host can fake any death, and a replaced node is shut out whether it runs or not.
//! A wrong judgement costs a spare, and a node's memory.

use std::collections::BTreeMap;

use pawl_core::{Micros, NodeId, RackId, TICK};

/// Of a longer gap between two looks, the keeper has seen nothing. It may have been paused.
const LONGEST_GAP: Micros = 4 * TICK;

/// What one look shows of a node or a spare.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    pub node: NodeId,
    /// Changes when the node is replaced.
    pub machine: NodeId,
    /// `None` if the plan named none.
    pub rack: Option<RackId>,
    pub is_spare: bool,
    pub answers_keeper: bool,
    pub answers_a_peer: bool,
}

#[derive(Clone, Debug)]
pub struct Silences {
    patience: Micros,
    looked_at: Micros,
    /// By node and machine.
    lengths: BTreeMap<(NodeId, NodeId), Micros>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verdict {
    /// The keeper may be the one that is cut off, so it judges no node.
    pub is_cut_off: bool,
    /// Apart from spares, and from the nodes of racks that are wholly silent.
    pub silent: Vec<NodeId>,
    /// Those that have been so for long enough. A node comes first if its rack has a spare, which another might take.
    pub overdue: Vec<NodeId>,
}

impl Sighting {
    fn is_silent(&self) -> bool {
        !(self.answers_keeper || self.answers_a_peer)
    }
}

impl Silences {
    pub fn new(patience: Micros) -> Silences {
        Silences { patience, looked_at: 0, lengths: BTreeMap::new() }
    }

    /// `sees_every_shard` says that a read quorum of each serves, and answers the keeper. A node's wait begins again
    /// whenever its silence could be the keeper's or its rack's, so that a rack's first node to boot dooms no other.
    pub fn judge(&mut self, now: Micros, nodes: &[Sighting], sees_every_shard: bool) -> Verdict {
        let gap = now.saturating_sub(std::mem::replace(&mut self.looked_at, now)).min(LONGEST_GAP);
        let members = nodes.iter().filter(|it| !it.is_spare);
        let answering = members.clone().filter(|it| it.answers_keeper).count();
        let is_cut_off = !sees_every_shard || 2 * answering <= members.clone().count();
        let in_rack = |rack| nodes.iter().filter(move |it| it.rack == Some(rack));
        let is_in_dark_rack =
            |it: &Sighting| it.rack.is_some_and(|rack| in_rack(rack).all(Sighting::is_silent));
        let silent = members.filter(|it| !is_cut_off && it.is_silent() && !is_in_dark_rack(it));
        let silent = Vec::from_iter(silent);

        let key = |it: &Sighting| (it.node, it.machine);
        let length = |it| self.lengths.get(&key(it)).map_or(0, |length| length + gap);
        self.lengths = silent.iter().map(|it| (key(it), length(it))).collect();
        let mut overdue = silent.clone();
        overdue.retain(|it| self.lengths[&key(it)] >= self.patience);
        let has_spare = |rack| in_rack(rack).any(|it| it.is_spare && it.answers_keeper);
        overdue.sort_by_key(|it| !it.rack.is_some_and(has_spare));
        let numbers = |nodes: Vec<&Sighting>| nodes.iter().map(|it| it.node).collect();
        Verdict { is_cut_off, silent: numbers(silent), overdue: numbers(overdue) }
    }
}
