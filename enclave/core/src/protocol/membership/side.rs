//! One set of replicas and notaries, with its quorums.
//!
//! Safety needs one thing of this file: every write quorum shares a member with every read quorum,
//! and with every other write quorum.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{NodeId, RackId};

const MAX_REPLICAS: usize = 15;
/// How many notaries a shard has, if it has any.
pub const NOTARIES: usize = 3;
const NOTARY_QUORUM: usize = 2;
const FEWEST_RACKS: usize = 3;

/// Which sets of replicas are quorums.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum QuorumRule {
    /// Any `write` replicas write, and any set that is too large to miss them reads.
    Counted { write: usize },
    /// All the replicas outside any one rack write, and any two in different racks read.
    ByRack,
}

/// A shard's replicas and notaries, their racks, and its quorum rule. Only sound ones can be made.
///
/// A membership has one side, or during a move two: the old members and the new.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Side {
    /// The replicas, and then the notaries.
    members: Vec<NodeId>,
    /// One for each member.
    racks: Vec<RackId>,
    replicas: usize,
    rule: QuorumRule,
}

/// What the loss of some members does to a shard, from the least harm up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Harm {
    Nothing,
    StopsWrites,
    Halts,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnsoundMembership {
    #[error("a shard needs from 3 to {MAX_REPLICAS} replicas, not {0}")]
    Replicas(usize),
    #[error("a shard has either {NOTARIES} notaries or none, not {0}")]
    Notaries(usize),
    #[error("node {0} is named twice, but each replica and notary needs a node of its own")]
    Repeated(NodeId),
    #[error(
        "two write quorums of {write} among {replicas} replicas need not overlap: use more than half"
    )]
    NoOverlap { replicas: usize, write: usize },
    #[error(
        "with a write quorum of {write} among {replicas} replicas, one lost node stops all writes: use fewer than all"
    )]
    NoSpare { replicas: usize, write: usize },
    #[error("quorums by rack need replicas in at least {FEWEST_RACKS} racks, and these are in {0}")]
    TooFewRacks(usize),
    #[error("quorums by rack need notaries, because a write may be on as few as two disks")]
    NoNotaries,
    #[error("node {0} cannot change between replica and notary within one move")]
    ChangesKind(NodeId),
}

impl From<UnsoundMembership> for io::Error {
    fn from(cause: UnsoundMembership) -> io::Error {
        io::Error::new(io::ErrorKind::InvalidData, cause)
    }
}

impl Side {
    pub fn new(
        replicas: &[NodeId],
        notaries: &[NodeId],
        rule: QuorumRule,
        rack_of: impl Fn(NodeId) -> RackId,
    ) -> Result<Side, UnsoundMembership> {
        let members = [replicas, notaries].concat();
        let racks = members.iter().map(|&node| rack_of(node)).collect();
        Side { members, racks, replicas: replicas.len(), rule }.checked()
    }

    /// The replicas, and then the notaries.
    pub fn members(&self) -> &[NodeId] {
        &self.members
    }

    pub fn replicas(&self) -> &[NodeId] {
        &self.members[..self.replicas]
    }

    pub fn notaries(&self) -> &[NodeId] {
        &self.members[self.replicas..]
    }

    pub fn rule(&self) -> QuorumRule {
        self.rule
    }

    /// `None` unless the node is a member.
    pub fn rack(&self, node: NodeId) -> Option<RackId> {
        self.members.iter().position(|&member| member == node).map(|seat| self.racks[seat])
    }

    /// A read quorum of the replicas, or two notaries. One of each is neither.
    pub fn is_read_quorum(&self, has: impl Fn(NodeId) -> bool) -> bool {
        let has_replicas = match self.rule {
            QuorumRule::Counted { write } => count(self.replicas(), &has) > self.replicas - write,
            QuorumRule::ByRack => spans_racks(self.replica_racks(&has)),
        };
        has_replicas || count(self.notaries(), &has) >= NOTARY_QUORUM
    }

    /// A write quorum of the replicas, and two notaries if the shard has any.
    pub fn is_write_quorum(&self, has: impl Fn(NodeId) -> bool) -> bool {
        let has_replicas = match self.rule {
            QuorumRule::Counted { write } => count(self.replicas(), &has) >= write,
            QuorumRule::ByRack => !spans_racks(self.replica_racks(&|node| !has(node))),
        };
        has_replicas
            && (self.notaries().is_empty() || count(self.notaries(), &has) >= NOTARY_QUORUM)
    }

    /// Whether these members include all the replicas but one.
    pub fn has_enough_disks(&self, has: impl Fn(NodeId) -> bool) -> bool {
        count(self.replicas(), &has) >= self.replicas - 1
    }

    /// The fewest of these members that would have to restart for the rest to be no read quorum.
    pub fn restarts_to_halt(&self, has: impl Fn(NodeId) -> bool) -> usize {
        let harmless = match self.rule {
            QuorumRule::Counted { write } => self.replicas - write,
            QuorumRule::ByRack => {
                let mates = |rack| self.replica_racks(&has).filter(|&other| other == rack).count();
                self.replica_racks(&has).map(mates).max().unwrap_or(0)
            }
        };
        count(self.replicas(), &has).saturating_sub(harmless)
            + count(self.notaries(), &has).saturating_sub(NOTARY_QUORUM - 1)
    }

    /// The worst that the loss of one rack does, if the members stand in these racks.
    pub fn harm_of_a_rack<R: PartialEq>(&self, rack_of: impl Fn(NodeId) -> R) -> Harm {
        let without_rack_of = |&lost: &NodeId| {
            let is_up = |node| rack_of(node) != rack_of(lost);
            match (self.is_write_quorum(is_up), self.is_read_quorum(is_up)) {
                (true, _) => Harm::Nothing,
                (false, true) => Harm::StopsWrites,
                (false, false) => Harm::Halts,
            }
        };
        self.members.iter().map(without_rack_of).fold(Harm::Nothing, Harm::max)
    }

    fn replica_racks(&self, has: &impl Fn(NodeId) -> bool) -> impl Iterator<Item = RackId> {
        let replicas = self.replicas().iter().zip(&self.racks);
        replicas.filter(|&(&node, _)| has(node)).map(|(_, &rack)| rack)
    }

    fn checked(self) -> Result<Side, UnsoundMembership> {
        let (replicas, notaries) = (self.replicas, self.notaries().len());
        if !(3..=MAX_REPLICAS).contains(&replicas) {
            return Err(UnsoundMembership::Replicas(replicas));
        }
        if ![0, NOTARIES].contains(&notaries) {
            return Err(UnsoundMembership::Notaries(notaries));
        }
        let is_repeated = |node: &&NodeId| count(&self.members, &|other| other == **node) > 1;
        if let Some(&node) = self.members.iter().find(is_repeated) {
            return Err(UnsoundMembership::Repeated(node));
        }
        let mut racks = self.racks[..replicas].to_vec();
        racks.sort_unstable();
        racks.dedup();
        match self.rule {
            QuorumRule::Counted { write } if write <= replicas / 2 => {
                Err(UnsoundMembership::NoOverlap { replicas, write })
            }
            QuorumRule::Counted { write } if write >= replicas => {
                Err(UnsoundMembership::NoSpare { replicas, write })
            }
            QuorumRule::ByRack if racks.len() < FEWEST_RACKS => {
                Err(UnsoundMembership::TooFewRacks(racks.len()))
            }
            QuorumRule::ByRack if notaries == 0 => Err(UnsoundMembership::NoNotaries),
            _ => Ok(self),
        }
    }
}

fn count(nodes: &[NodeId], has: &impl Fn(NodeId) -> bool) -> usize {
    nodes.iter().filter(|&&node| has(node)).count()
}

fn spans_racks(mut racks: impl Iterator<Item = RackId>) -> bool {
    racks.next().is_some_and(|first| racks.any(|rack| rack != first))
}

/// The replicas and the notaries, each with its rack, and the rule.
type Encoded = (Vec<(NodeId, RackId)>, Vec<(NodeId, RackId)>, QuorumRule);

impl BorshSerialize for Side {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut replicas: Vec<_> = self.members.iter().copied().zip(self.racks.clone()).collect();
        let notaries = replicas.split_off(self.replicas);
        Encoded::serialize(&(replicas, notaries, self.rule), writer)
    }
}

impl BorshDeserialize for Side {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Side> {
        let (replicas, notaries, rule) = Encoded::deserialize_reader(reader)?;
        let (members, racks) = replicas.iter().chain(&notaries).copied().unzip();
        let side = Side { members, racks, replicas: replicas.len(), rule };
        Ok(side.checked()?)
    }
}
