//! Checks, and the votes that pass them.
//!
//! A *check* asks a cell's voters what they know of its processes. One that has passed has shown every process of
//! the cell that was admitted before it began. No clock plays a part.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{CellId, CrashVector, Credentials, NodeId, OwnProcess, RoundId, Snapshot};

/// A coordinator's rounds and checks are numbered together, in the order in which they began.
pub(crate) type Ordinal = u64;

/// Asks for a [`Vote`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CheckRequest {
    pub id: RoundId,
    /// Of the asker's crash vector.
    pub digest: u128,
    /// That vector, if this voter's last vote showed that theirs differed.
    pub vector: Option<CrashVector>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub id: RoundId,
    pub voter: Credentials,
    /// The voter's crash vector, unless the asker had the same.
    pub vector: Option<CrashVector>,
}

impl CheckRequest {
    pub fn answer(self, own: &mut dyn OwnProcess) -> Option<Vote> {
        self.vector.iter().for_each(|vector| own.merge(vector));
        let snapshot = own.snapshot()?;
        let vector = (snapshot.digest() != self.digest).then(|| snapshot.vector().clone());
        Some(Vote { id: self.id, voter: snapshot.credentials(), vector })
    }
}

/// The votes that one loop has had, under one list of cells.
#[derive(Clone, Hash)]
pub(crate) struct Tally {
    me: NodeId,
    snapshot: Arc<Snapshot>,
    /// Checks up to this one began under other lists, and a quorum of these need not meet the admissions of those.
    since: Ordinal,
    /// Indexed by node.
    nodes: Vec<Voter>,
    /// For each cell, its voters, and the latest check that has passed.
    voters: Vec<Vec<NodeId>>,
    passed: Vec<Ordinal>,
}

#[derive(Clone, Default, Hash)]
struct Voter {
    cell: Option<CellId>,
    /// Its vote on the latest check that it has answered, which does for the earlier ones too.
    vote: Option<(Ordinal, Credentials)>,
    /// That check, or 0 if the vote does not count under the snapshot.
    counted: Ordinal,
}

impl Tally {
    pub fn new(me: NodeId, snapshot: &Arc<Snapshot>, since: Ordinal) -> Tally {
        let cells = &snapshot.cells;
        let voters = Vec::from_iter(cells.ids().map(|id| Vec::from_iter(cells.voters_of(id))));
        let listed = cells.cells().iter().flat_map(|cell| cell.nodes.iter().copied());
        let last = listed.chain(voters.iter().flatten().copied()).fold(me, Ord::max);
        let voter = |node| Voter { cell: cells.cell_of(node), ..Voter::default() };
        let (nodes, passed) = ((0..=last).map(voter).collect(), vec![0; voters.len()]);
        let mut tally = Tally { me, snapshot: Arc::clone(snapshot), since, nodes, voters, passed };
        tally.follow(snapshot);
        tally
    }

    pub fn snapshot(&self) -> &Arc<Snapshot> {
        &self.snapshot
    }

    /// Whether only the crash vector differs.
    pub fn can_follow(&self, new: &Snapshot) -> bool {
        let old = &self.snapshot;
        old.cells == new.cells && (old.own, old.is_admitted) == (new.own, new.is_admitted)
    }

    /// A vote stops counting as soon as its voter is known to have been replaced.
    pub fn follow(&mut self, snapshot: &Arc<Snapshot>) {
        self.snapshot = Arc::clone(snapshot);
        // The snapshot is fetched again before each use, so this process's own vote is never old.
        self.nodes[usize::from(self.me)].vote = Some((Ordinal::MAX, snapshot.credentials()));
        (0..self.nodes.len()).for_each(|node| self.judge(node as NodeId));
        (0..self.passed.len()).for_each(|cell| _ = self.count(cell as CellId));
    }

    /// The snapshot must have the vote's vector already. [`Tally::count`] comes next.
    pub fn record(&mut self, from: NodeId, check: Ordinal, voter: Credentials) {
        let Some(Voter { vote, .. }) = self.nodes.get_mut(usize::from(from)) else { return };
        if check > self.since && vote.is_none_or(|(last, _)| last < check) {
            *vote = Some((check, voter));
            self.judge(from);
        }
    }

    /// Passes the latest check on which enough voters have voted, and says whether that is news.
    pub fn count(&mut self, cell: CellId) -> bool {
        // A copy that nobody has heard of could otherwise begin a write that no revocation waits for.
        if !self.may_act() {
            return false;
        }
        let (cells, passed) = (&self.snapshot.cells, &mut self.passed[usize::from(cell)]);
        let counted = |node: NodeId| self.nodes[usize::from(node)].counted;
        let mut next = Some(Ordinal::MAX);
        while let Some(check) = next.filter(|check| *check > *passed) {
            if cells.is_check(cell, |node| counted(node) >= check) {
                *passed = check;
                return true;
            }
            next = self.voters[usize::from(cell)]
                .iter()
                .copied()
                .map(counted)
                .filter(|&it| it < check)
                .max();
        }
        false
    }

    /// Whether this process has been admitted, and has no known successor.
    pub fn may_act(&self) -> bool {
        self.snapshot.counts(self.me, self.snapshot.credentials())
    }

    pub fn voters_of(&self, cell: CellId) -> &[NodeId] {
        &self.voters[usize::from(cell)]
    }

    pub fn node_count(&self) -> usize {
        self.nodes.len()
    }

    pub fn cell_of(&self, node: NodeId) -> Option<CellId> {
        self.nodes.get(usize::from(node))?.cell
    }

    /// Whether a check has passed that began after this round did.
    pub fn covers(&self, cell: CellId, round: Ordinal) -> bool {
        self.passed[usize::from(cell)] > round
    }

    /// Whether its last answer was no vote.
    pub fn has_abstained(&self, node: NodeId) -> bool {
        self.nodes.get(usize::from(node)).is_some_and(|it| it.vote.is_some() && it.counted == 0)
    }

    fn judge(&mut self, node: NodeId) {
        let Voter { vote, counted, .. } = &mut self.nodes[usize::from(node)];
        *counted = vote.filter(|vote| self.snapshot.counts(node, vote.1)).map_or(0, |vote| vote.0);
    }
}
