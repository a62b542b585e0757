//! A client's *cover*: the nodes that it keeps connections to, which between them reach every cell.

use hashbrown::HashSet;
use pawl_core::{NodeId, Route, Routes, Seat};

/// With this many nodes, in two racks, a client has one left whichever rack fails.
pub(super) const FEWEST_NODES: usize = 3;

/// The nodes that hold replicas.
pub(super) fn holders(routes: &Routes) -> Vec<Seat> {
    let mut seen = HashSet::new();
    routes
        .runs()
        .flat_map(|it: &Route| &it.replicas)
        .filter(|it| seen.insert(it.node))
        .copied()
        .collect()
}

/// The first candidate of each cell, and spares until there are `fewest` and they are not all in one rack. Any node
/// serves any shard, so the node of one cell is also a spare for the others.
pub(super) fn of_cells(candidates: &[Seat], fewest: usize) -> Vec<NodeId> {
    let mut cells = HashSet::new();
    let mut chosen = Vec::from_iter(candidates.iter().filter(|it| cells.insert(it.cell)));
    if let Some(rack) =
        chosen.first().map(|it| it.rack).filter(|&rack| chosen.iter().all(|it| it.rack == rack))
    {
        chosen.extend(candidates.iter().find(|it| it.rack != rack));
    }
    for seat in candidates {
        if chosen.len() < fewest && !chosen.contains(&seat) {
            chosen.push(seat);
        }
    }
    chosen.into_iter().map(|it| it.node).collect()
}
