//! Who holds a shard, and which sets of them are quorums. Nothing else counts replies.
//!
//! A set of members is passed as a test, `has`. Each member is put to it once, so a repeated reply
//! cannot count twice and an outsider cannot count at all.
//!
//! A shard at rest has one [`Side`]. A move takes it to another through a series of memberships,
//! in which each write quorum meets every read quorum of the membership before.
//!
//! | Stage     | Writes need a quorum of | Reads and recovery use |
//! |-----------|-------------------------|------------------------|
//! | Preparing | the old side            | the old side           |
//! | Joint     | both                    | the old side           |
//! | Committed | both                    | the old side           |
//! | Handover  | both                    | the new side           |
//! | Steady    | the new side            | the new side           |

mod side;

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

pub use self::side::{Harm, NOTARIES, QuorumRule, Side, UnsoundMembership};

/// A node's number in the manifest. Links authenticate it; an address never stands in for it.
pub type NodeId = u16;
/// Retired ones count too. Clients keep tables that are indexed by node, and a plan gives each node a list of all.
pub const MAX_NODES: usize = 4096;
pub type ShardId = u16;
/// Equal for nodes that are expected to fail together.
pub type RackId = u16;
/// Orders a shard's memberships. It is the serial of the manifest that brought one, so no two have the same.
pub type MembershipNumber = u64;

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
pub enum MoveStage {
    /// The newcomers recover and are sent writes, but no quorum needs them yet.
    Preparing,
    Joint,
    Handover,
    /// Comes between Joint and Handover, with Joint's quorums. It cannot be abandoned.
    Committed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Membership {
    number: MembershipNumber,
    /// How many came before it.
    step: u32,
    /// Neighbouring shards mostly have the same, and each node holds several copies of the manifest.
    sides: Arc<Sides>,
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Sides {
    /// The side that reads and recovery use.
    side: Side,
    /// During a move, its stage and the other side.
    moving: Option<(MoveStage, Side)>,
    /// Those of `side`, and then those of the other side alone.
    members: Vec<NodeId>,
}

impl Membership {
    /// A shard's first membership.
    pub fn new(
        replicas: &[NodeId],
        notaries: &[NodeId],
        rule: QuorumRule,
        rack_of: impl Fn(NodeId) -> RackId,
    ) -> Result<Membership, UnsoundMembership> {
        Membership::of(0, Side::new(replicas, notaries, rule, rack_of)?, None)
    }

    /// A first membership with counted quorums, no notaries and no racks.
    pub fn counted(replicas: &[NodeId], write: usize) -> Result<Membership, UnsoundMembership> {
        Membership::new(replicas, &[], QuorumRule::Counted { write }, |_| 0)
    }

    /// Puts together again what [`Self::step`], [`Self::side`] and [`Self::moving`] gave. Its step stands for
    /// its number until it is [`Self::numbered`].
    pub fn of(
        step: u32,
        side: Side,
        moving: Option<(MoveStage, Side)>,
    ) -> Result<Membership, UnsoundMembership> {
        let mut members = side.members().to_vec();
        if let Some((_, other)) = &moving {
            for &node in other.members() {
                if !members.contains(&node) {
                    members.push(node);
                } else if side.notaries().contains(&node) != other.notaries().contains(&node) {
                    return Err(UnsoundMembership::ChangesKind(node));
                }
            }
        }
        Ok(Membership {
            number: step.into(),
            step,
            sides: Arc::new(Sides { side, moving, members }),
        })
    }

    pub fn numbered(self, number: MembershipNumber) -> Membership {
        Membership { number, ..self }
    }

    /// Saves memory, if the two have the same members.
    pub fn share_with(&mut self, other: &Membership) {
        if self.sides == other.sides {
            self.sides = Arc::clone(&other.sides);
        }
    }

    pub fn step(&self) -> u32 {
        self.step
    }

    pub fn number(&self) -> MembershipNumber {
        self.number
    }

    /// The side that reads and recovery use.
    pub fn side(&self) -> &Side {
        &self.sides.side
    }

    /// During a move, its stage and the side that reads do not use.
    pub fn moving(&self) -> Option<(MoveStage, &Side)> {
        self.sides.moving.as_ref().map(|(stage, other)| (*stage, other))
    }

    /// Where the shard will be once the move under way, if any, has ended.
    pub fn destination(&self) -> &Side {
        match self.moving() {
            Some((MoveStage::Preparing | MoveStage::Joint | MoveStage::Committed, new)) => new,
            Some((MoveStage::Handover, _)) | None => &self.sides.side,
        }
    }

    /// The first step of a move. A move that is under way must be ended or abandoned first.
    pub fn preparing_for(&self, new: &Side) -> Result<Membership, UnsoundMembership> {
        assert!(self.sides.moving.is_none(), "a shard makes one move at a time");
        Membership::of(
            self.step + 1,
            self.sides.side.clone(),
            Some((MoveStage::Preparing, new.clone())),
        )
    }

    /// Calls a move off. `None` unless one is under way and not yet committed. Another operator may have
    /// signed the next step unseen, but that too reads from the old side, so there is nothing to wait for.
    pub fn abandoned(&self) -> Option<Membership> {
        let is_early = matches!(self.moving(), Some((MoveStage::Preparing | MoveStage::Joint, _)));
        is_early.then(|| self.next(self.sides.side.clone(), None))
    }

    /// Whether this is Committed, and `later` reads from another side because of this very move. If that
    /// were abandoned, the next could hand over no sooner than four steps from here.
    pub(crate) fn is_handed_over_by(&self, later: &Membership) -> bool {
        matches!(self.sides.moving, Some((MoveStage::Committed, _)))
            && later.sides.side != self.sides.side
            && (self.step + 1..self.step + 4).contains(&later.step)
    }

    /// False if `other` takes back a step of a move.
    pub fn may_lead_to(&self, other: &Membership) -> bool {
        self.number <= other.number
            && (self.step < other.step || self.clone().numbered(other.number) == *other)
    }

    /// Whether the shard may have left this side and come back by `later`. Handovers are at least four steps apart.
    pub(crate) fn may_move_twice_by(&self, later: &Membership) -> bool {
        later.step > self.step + 4
    }

    /// The next step of a move. Only the operator's `Mover` knows when that is safe.
    pub fn advanced(&self) -> Membership {
        let (side, (stage, other)) =
            (self.sides.side.clone(), self.sides.moving.clone().expect("it is moving"));
        match stage {
            MoveStage::Preparing => self.next(side, Some((MoveStage::Joint, other))),
            MoveStage::Joint => self.next(side, Some((MoveStage::Committed, other))),
            MoveStage::Committed => self.next(other, Some((MoveStage::Handover, side))),
            MoveStage::Handover => self.next(side, None),
        }
    }

    /// Of both sides. Those of the side that reads come first, and its replicas first of all.
    pub fn members(&self) -> &[NodeId] {
        &self.sides.members
    }

    /// Of the side that reads.
    pub fn replicas(&self) -> &[NodeId] {
        self.sides.side.replicas()
    }

    /// Of the side that reads.
    pub fn notaries(&self) -> &[NodeId] {
        self.sides.side.notaries()
    }

    /// Of the side that reads.
    pub fn rule(&self) -> QuorumRule {
        self.sides.side.rule()
    }

    pub fn contains(&self, node: NodeId) -> bool {
        is_among(&self.sides.members, node)
    }

    /// On either side.
    pub fn is_replica(&self, node: NodeId) -> bool {
        self.sides().any(|side| is_among(side.replicas(), node))
    }

    /// On either side.
    pub fn is_notary(&self, node: NodeId) -> bool {
        self.sides().any(|side| is_among(side.notaries(), node))
    }

    pub fn share_a_rack(&self, one: NodeId, other: NodeId) -> bool {
        self.sides.side.rack(one).is_some()
            && self.sides.side.rack(one) == self.sides.side.rack(other)
    }

    pub fn is_read_quorum(&self, has: impl Fn(NodeId) -> bool) -> bool {
        self.sides.side.is_read_quorum(has)
    }

    pub fn is_write_quorum(&self, has: impl Fn(NodeId) -> bool) -> bool {
        self.writing_sides().all(|side| side.is_write_quorum(&has))
    }

    /// Reads go to a replica for the value, since a notary may be of release 0.2, and have none.
    pub fn can_read(&self, has: impl Fn(NodeId) -> bool) -> bool {
        self.is_read_quorum(&has) && self.replicas().iter().any(|&node| has(node))
    }

    /// Whether these members include all the replicas but one, of each side that writes need.
    pub fn has_enough_disks(&self, has: impl Fn(NodeId) -> bool) -> bool {
        self.writing_sides().all(|side| side.has_enough_disks(&has))
    }

    /// The fewest of these members that would have to restart for the rest to be no read quorum.
    pub fn restarts_to_halt(&self, has: impl Fn(NodeId) -> bool) -> usize {
        self.sides.side.restarts_to_halt(has)
    }

    /// Whom to add to `has` to make a read quorum, favouring the first of `candidates`. Each one
    /// chosen is needed. `None` if all of them together are too few.
    pub fn complete_read_quorum(
        &self,
        has: impl Fn(NodeId) -> bool,
        candidates: &[NodeId],
    ) -> Option<SmallVec<[NodeId; 8]>> {
        let suffice =
            |added: &[NodeId]| self.is_read_quorum(|node| is_among(added, node) || has(node));
        let length = (0..=candidates.len()).find(|&length| suffice(&candidates[..length]))?;
        let mut chosen = SmallVec::from_slice(&candidates[..length]);
        for index in (0..length.saturating_sub(1)).rev() {
            let candidate = chosen.remove(index);
            if !suffice(&chosen) {
                chosen.insert(index, candidate);
            }
        }
        Some(chosen)
    }

    fn sides(&self) -> impl Iterator<Item = &Side> {
        std::iter::once(&self.sides.side).chain(self.moving().map(|(_, other)| other))
    }

    fn writing_sides(&self) -> impl Iterator<Item = &Side> {
        let other = self.moving().filter(|&(stage, _)| stage != MoveStage::Preparing);
        std::iter::once(&self.sides.side).chain(other.map(|(_, other)| other))
    }

    fn next(&self, side: Side, moving: Option<(MoveStage, Side)>) -> Membership {
        Membership::of(self.step + 1, side, moving).expect("these sides went together before")
    }
}

#[inline]
#[expect(clippy::manual_contains, reason = "that is made for long slices, and is slow for these")]
fn is_among(nodes: &[NodeId], node: NodeId) -> bool {
    nodes.iter().any(|&other| other == node)
}

impl BorshSerialize for Membership {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(
            &(&self.sides.side, &self.sides.moving, self.number, self.step),
            writer,
        )
    }
}

impl BorshDeserialize for Membership {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Membership> {
        let (side, moving, number, step) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Membership::of(step, side, moving)?.numbered(number))
    }
}
