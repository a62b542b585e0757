//! Keeps a member whose node is at its memory quota from growing, whatever room the others have.
//!
//! Such a member is then merely one that misses writes, which the protocol allows of any.

use crate::table::Table;
use crate::table::register::Register;
use crate::{Parent, Record, Report};

/// How some part of a node's memory stands to its limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Quota {
    #[default]
    Free,
    /// Members promise no more room. They still store the writes that are on their way, or those would be in doubt.
    Reached,
    /// The margin for those is used up too.
    Spent,
}

/// What a member's node has room for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Quotas {
    pub registers: Quota,
    /// For the copies that a register holds while a write of it is under way. An overload leaves many.
    pub unsettled: Quota,
    /// The members remember too many recent writes. They forget the older ones early, and new writes wait for that.
    pub must_forget: bool,
    /// The shard cannot finish a half-stored write without this member. Such a write may have been read, so it
    /// cannot be dropped, and a revocation waits for it. The member takes it though its margin is spent.
    pub may_overdraw: bool,
}

impl From<Quota> for Quotas {
    fn from(registers: Quota) -> Quotas {
        Quotas { registers, ..Quotas::default() }
    }
}

impl Quotas {
    pub(super) fn is_reached(self) -> bool {
        self.registers != Quota::Free
    }

    pub(super) fn is_spent(self) -> bool {
        self.registers == Quota::Spent
    }

    /// Whether new writes must wait until some of those under way have settled, or been forgotten.
    pub(super) fn is_crowded(self) -> bool {
        self.unsettled != Quota::Free || self.must_forget
    }

    /// To finish a write is what frees its unsettled records, so those never stand in the way of that.
    pub(super) fn refuses(self, record: &Record, parent: Parent, table: &Table) -> bool {
        let is_finishing = parent.only_finishes();
        let may_not_grow = self.is_spent() && !(is_finishing && self.may_overdraw);
        let may_not_add = self.unsettled == Quota::Spent && !is_finishing;
        let takes_room = |held: Register| {
            let grows = record.rank() > held.rank() && record.size_bytes() > held.size_bytes();
            grows || (may_not_add && held.find(record.tag()).is_none())
        };
        (may_not_grow || may_not_add) && table.get(record.key()).is_none_or(takes_room)
    }

    /// Only a whole transfer lets a member forget deleted keys, so a full one that copied nobody would stay full.
    /// If its node holds more than it would when up to date, then in some shard a peer holds less.
    pub(super) fn may_copy(self, peer: &Report, table: &Table, is_notary: bool) -> bool {
        let (theirs, ours) = (peer.usage, table.usage());
        !self.is_spent()
            || if is_notary {
                theirs.registers <= ours.registers
            } else {
                theirs.bytes <= ours.bytes
            }
    }
}
