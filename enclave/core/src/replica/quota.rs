//! Keeps a member whose node is at its memory quota from growing, whatever room the others have.
//!
//! Such a member is then merely one that misses writes, which the protocol allows of any.

use crate::table::Table;
use crate::table::register::Register;
use crate::{Record, Report};

/// How a node's memory stands to its quota.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Quota {
    #[default]
    Free,
    /// Members promise no more room. They still store the writes that are on their way, or those would be in doubt.
    Reached,
    /// The margin for those is used up too.
    Spent,
}

impl Quota {
    pub(super) fn is_reached(self) -> bool {
        self != Quota::Free
    }

    pub(super) fn refuses(self, record: &Record, table: &Table) -> bool {
        let grows =
            |held: Register| record.rank() > held.rank() && record.size_bytes() > held.size_bytes();
        self == Quota::Spent && table.get(record.key()).is_none_or(grows)
    }

    /// Only a whole transfer lets a member forget deleted keys, so a full one that copied nobody would stay full.
    /// If its node holds more than it would when up to date, then in some shard a peer holds less.
    pub(super) fn may_copy(self, peer: &Report, table: &Table, is_notary: bool) -> bool {
        let (theirs, ours) = (peer.usage, table.usage());
        self != Quota::Spent
            || if is_notary {
                theirs.registers <= ours.registers
            } else {
                theirs.bytes <= ours.bytes
            }
    }
}
