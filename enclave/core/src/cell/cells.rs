//! The cells, their voters, and what the operator has told them. It is part of the manifest.
//!
//! Under every defence but [`Defence::TrustSingleCopies`], **each check of a cell meets each admission, and any
//! two admissions meet.**

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{CrashVector, Epoch, Machines, Micros, NodeId, RackId};

/// The low bits of a process's number, below [`Cells::number`]. A clock fills half of them at most, so no run of
/// restarts can reach the numbers of the next cells.
const CLOCK_BITS: u32 = 43;

/// An index into [`Cells::cells`]. It may mean another cell once [`Cells::number`] has changed.
pub type CellId = u16;

/// The default has no cell, so it admits nobody and passes no check.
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
pub struct Cells {
    /// It rises whenever the voters change, or the operator admits anybody.
    pub(super) number: u64,
    /// Two copies of the operator's folder can give different cells one number, but not one id. A plan's is 0.
    pub(super) id: u64,
    /// The ids of the latest cells that these were made from.
    pub(super) ancestors: Vec<u64>,
    /// Each `init` and each `resume` of a stopped cluster begins one, which ends every earlier process.
    pub generation: Epoch,
    pub defence: Defence,
    pub(super) cells: Vec<Cell>,
    /// In the first step of a change, those that it replaces. Otherwise it is empty.
    pub(super) former: Vec<Cell>,
    /// What earlier voters knew, and the processes that the operator saw when it admitted any.
    pub(super) vector: CrashVector,
    /// The processes that the operator has admitted, since no voters could.
    pub(super) admitted: CrashVector,
    #[serde(default, skip_serializing_if = "Machines::is_empty")]
    pub machines: Machines,
}

/// What keeps a second copy of a node from causing a wrong answer.
#[derive(
    Clone,
    Copy,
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
#[serde(rename_all = "snake_case")]
pub enum Defence {
    /// A check and an admission each take more than half of the votes.
    #[default]
    Majority,
    /// A check takes two racks, and an admission every voter outside one rack. With fewer than three racks,
    /// each voter counts as one.
    CloneSafe,
    /// The operator's word that no node runs twice. Neither takes any vote.
    TrustSingleCopies,
}

#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Cell {
    /// With the voters.
    pub nodes: Vec<NodeId>,
    pub voters: Vec<Voter>,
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
pub struct Voter {
    pub node: NodeId,
    pub votes: u8,
    pub rack: RackId,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnsoundCells {
    #[error("a cell has no voter")]
    NoVoter,
    #[error("a cell's nodes and voters must each be in order, and listed once")]
    Unordered,
    #[error("node {0} is a voter outside its cell, or has no votes")]
    BadVoter(NodeId),
    #[error("node {0} is in two cells")]
    InTwo(NodeId),
    #[error("node {0} is in no cell")]
    InNone(NodeId),
    #[error("node {0} belongs to a cell, so it cannot be retired or unknown")]
    Stranger(NodeId),
    #[error("node {0} is a spare, so it cannot vote, or be retired or unknown")]
    BadSpare(NodeId),
}

impl Cells {
    pub fn new(defence: Defence, cells: Vec<Cell>) -> Cells {
        Cells { defence, cells: in_order(cells), ..Cells::default() }
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn id(&self) -> u64 {
        self.id
    }

    /// Whether these are the cells with that id, or were made from them.
    pub(super) fn descend_from(&self, id: u64) -> bool {
        id == self.id || self.ancestors.contains(&id)
    }

    /// During a change, the new ones.
    pub fn cells(&self) -> &[Cell] {
        &self.cells
    }

    pub fn ids(&self) -> impl Iterator<Item = CellId> + Clone + use<> {
        0..self.cells.len() as CellId
    }

    /// During a change, its new one.
    pub fn cell_of(&self, node: NodeId) -> Option<CellId> {
        self.ids().find(|&cell| self.cells[usize::from(cell)].contains(node))
    }

    pub fn is_changing(&self) -> bool {
        !self.former.is_empty()
    }

    /// Each once, with those of every old cell that gives it a node.
    pub fn voters_of(&self, cell: CellId) -> impl Iterator<Item = NodeId> + use<> {
        let voters = self.deciding(cell).flat_map(|it| &it.voters);
        BTreeSet::from_iter(voters.map(|voter| voter.node)).into_iter()
    }

    /// Whether these voters are enough to say that no process of the cell has been replaced.
    pub fn is_check(&self, cell: CellId, has: impl Fn(NodeId) -> bool) -> bool {
        self.has(cell) && self.deciding(cell).all(|it| it.is_check(self.defence, &has))
    }

    /// Whether these voters are enough to admit a process to the cell.
    pub fn is_admission(&self, cell: CellId, has: impl Fn(NodeId) -> bool) -> bool {
        self.has(cell) && self.deciding(cell).all(|it| it.is_admission(self.defence, &has))
    }

    /// Refuses them unless each of the nodes that are not retired is in exactly one cell, and no other is in any.
    pub fn validate(&self, active: &BTreeSet<NodeId>) -> Result<(), UnsoundCells> {
        nodes_of(&self.former, active)?;
        let voters = self.cells.iter().chain(&self.former).flat_map(|it| &it.voters);
        let is_bad = |&&it: &&NodeId| !active.contains(&it) || voters.clone().any(|v| v.node == it);
        if let Some(&spare) = self.machines.spares.iter().find(is_bad) {
            return Err(UnsoundCells::BadSpare(spare));
        }
        match active.difference(&nodes_of(&self.cells, active)?).next() {
            Some(&node) => Err(UnsoundCells::InNone(node)),
            None => Ok(()),
        }
    }

    /// Every process that is announced under these cells is above this number, and every earlier one is below it.
    /// A readmitted process gets just this.
    pub(super) fn lowest_number(&self) -> u64 {
        self.number.min(u64::MAX >> (CLOCK_BITS + 1)) << CLOCK_BITS
    }

    /// The least number for a process that started at this Unix time.
    pub(super) fn number_at(&self, started_at: Micros) -> u64 {
        self.lowest_number() + (started_at / 1_000).clamp(1, 1 << (CLOCK_BITS - 1))
    }

    fn has(&self, cell: CellId) -> bool {
        usize::from(cell) < self.cells.len()
    }

    /// The cell, and every old one that gives it a node. A process of that node may go by either.
    pub(super) fn deciding(&self, cell: CellId) -> impl Iterator<Item = &Cell> {
        self.cells.get(usize::from(cell)).into_iter().flat_map(|new| {
            let gives = |old: &&Cell| old.nodes.iter().any(|&node| new.contains(node));
            self.former.iter().filter(gives).chain([new])
        })
    }
}

impl Cell {
    /// Each of them has one vote, and a rack of its own.
    pub fn of_equals(nodes: impl IntoIterator<Item = NodeId>) -> Cell {
        let nodes = Vec::from_iter(nodes);
        let voters = nodes.iter().map(|&node| Voter { node, votes: 1, rack: node }).collect();
        Cell { nodes, voters }
    }

    pub(super) fn contains(&self, node: NodeId) -> bool {
        self.nodes.binary_search(&node).is_ok()
    }

    pub fn is_check(&self, defence: Defence, has: impl Fn(NodeId) -> bool) -> bool {
        match defence {
            Defence::Majority => self.is_majority(has),
            Defence::CloneSafe => self.is_more_than_can_be_spared(has),
            Defence::TrustSingleCopies => true,
        }
    }

    pub fn is_admission(&self, defence: Defence, has: impl Fn(NodeId) -> bool) -> bool {
        match defence {
            Defence::Majority => self.is_majority(has),
            Defence::CloneSafe => !self.is_more_than_can_be_spared(|node| !has(node)),
            Defence::TrustSingleCopies => true,
        }
    }

    fn is_majority(&self, has: impl Fn(NodeId) -> bool) -> bool {
        let lead = |voter: &Voter| i64::from(voter.votes) * if has(voter.node) { 1 } else { -1 };
        self.voters.iter().map(lead).sum::<i64>() > 0
    }

    /// An admission may do without one of three or more racks, or else one of three or more voters. With two,
    /// each could admit a clone of the other.
    fn is_more_than_can_be_spared(&self, has: impl Fn(NodeId) -> bool) -> bool {
        let mut chosen = self.voters.iter().filter(|voter| has(voter.node));
        let Some(first) = chosen.next() else { return false };
        if self.has_three_racks() {
            chosen.any(|voter| voter.rack != first.rack)
        } else {
            self.voters.len() < 3 || chosen.next().is_some()
        }
    }

    fn has_three_racks(&self) -> bool {
        let mut racks = self.voters.iter().map(|voter| voter.rack);
        let first = racks.next();
        let second = racks.find(|&rack| Some(rack) != first);
        racks.any(|rack| ![first, second].contains(&Some(rack)))
    }
}

pub(super) fn in_order(mut cells: Vec<Cell>) -> Vec<Cell> {
    for cell in &mut cells {
        cell.nodes.sort_unstable();
        cell.voters.sort_by_key(|voter| voter.node);
    }
    cells
}

/// A voter outside its cell would be admitted by others, who need not know whom it had admitted.
fn nodes_of(cells: &[Cell], active: &BTreeSet<NodeId>) -> Result<BTreeSet<NodeId>, UnsoundCells> {
    let mut seen = BTreeSet::new();
    for cell @ Cell { nodes, voters } in cells {
        if voters.is_empty() {
            return Err(UnsoundCells::NoVoter);
        }
        if !(nodes.is_sorted_by(|a, b| a < b) && voters.is_sorted_by(|a, b| a.node < b.node)) {
            return Err(UnsoundCells::Unordered);
        }
        if let Some(voter) = voters.iter().find(|it| it.votes == 0 || !cell.contains(it.node)) {
            return Err(UnsoundCells::BadVoter(voter.node));
        }
        for &node in nodes {
            if !active.contains(&node) {
                return Err(UnsoundCells::Stranger(node));
            }
            if !seen.insert(node) {
                return Err(UnsoundCells::InTwo(node));
            }
        }
    }
    Ok(seen)
}
