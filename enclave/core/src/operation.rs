//! What a client may ask of a register, and what it may be told.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::record::HIGHEST_CLOCK;
use crate::{Key, Micros, Period, Record, Tag};

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Operation {
    Read {
        key: Key,
    },
    /// A `version` of 0 makes a plain write, and a `value` of `None` a delete.
    Write {
        key: Key,
        version: u64,
        value: Option<Box<[u8]>>,
        /// In any other epoch or era the write is refused. A client that may send a write twice sets this,
        /// so that a copy which is held up cannot undo a reset or a salvage.
        last_epoch: Option<Period>,
    },
    /// Names the registers in one of a shard's [`BUCKETS`](crate::BUCKETS).
    List {
        bucket: u16,
    },
    /// A plain write whose rank was fixed before it left its client. However long it is held up, it
    /// cannot outrank what was written meanwhile, as it would if its coordinator chose the rank.
    RankedWrite {
        key: Key,
        value: Option<Box<[u8]>>,
        epoch: Period,
        counter: u64,
        /// The rank rests on no floor. Unless it proves to be the highest, and of the right epoch, nothing
        /// is stored and the outcome is the floor.
        is_guess: bool,
    },
    /// Only the first round of a write, for a client that cannot peek at a read quorum.
    FindFloor {
        key: Key,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// The current record, which may be a tombstone; `None` if there has never been one.
    Read(Option<Record>),
    /// The write took effect, now or before. `existed` is whether it saw a value there.
    Written {
        existed: bool,
    },
    /// Nothing was written, because this version is in force.
    Stale {
        version: u64,
    },
    /// In order. It includes every key written before the listing began, even if deleted since.
    Listed(Vec<Key>),
    Failed(Failure),
    /// The shard's epoch, and a tag that no record was above which was complete when this began.
    Floor(Period, Tag),
}

/// After any of these but `Uncertain`, nothing was written and nothing will be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Failure {
    /// Too few replicas answered in time.
    NoQuorum,
    /// Too many requests are waiting already.
    Overloaded,
    /// Too few replicas remember the shard, so it waits for the operator.
    Halted,
    /// The register's current value is on no disk. A write that ranks above it mends it.
    Lost,
    /// Enough replicas and notaries answered, but too many of them are at their memory quota.
    OutOfMemory,
    /// This node called the write off, since its client may have lost the right to make it.
    Withdrawn,
    /// The client's user may not do this. Only a direct client is told so in this form.
    Forbidden,
    /// The write left this node, and may or may not take effect.
    Uncertain,
}

impl Operation {
    pub fn key(&self) -> Option<&Key> {
        match self {
            Operation::Read { key }
            | Operation::Write { key, .. }
            | Operation::RankedWrite { key, .. }
            | Operation::FindFloor { key } => Some(key),
            Operation::List { .. } => None,
        }
    }

    /// Whether it is a write, or a part of one.
    pub fn is_write(&self) -> bool {
        !matches!(self, Operation::Read { .. } | Operation::List { .. })
    }

    /// A write as one node hands it to another. Its epoch and its counter are fixed, so that it outranks
    /// nothing that is written while it is held up. `None` if it may not run in the epoch that was `found`.
    ///
    /// The floor must have been found after the write began, which was at `began`.
    pub fn ranked(&self, found: Period, floor: Tag, began: Micros) -> Option<Operation> {
        let epoch = match *self {
            Operation::Write { last_epoch: Some(named), .. } if !named.matches(found) => {
                return None;
            }
            // Members that do not know their era leave it to the deputy to check the caller's.
            Operation::Write { last_epoch: Some(named), .. } if found.era == 0 => named,
            _ => found,
        };
        match self.clone() {
            Operation::Write { key, version: 0, value, .. } => {
                let counter = floor.counter.saturating_add(1).max(began.min(HIGHEST_CLOCK));
                // A versioned floor may yet be retracted, and hides the counter of the record below it.
                let is_guess = floor.version > 0;
                Some(Operation::RankedWrite { key, value, epoch, counter, is_guess })
            }
            Operation::Write { key, version, value, .. } => {
                Some(Operation::Write { key, version, value, last_epoch: Some(epoch) })
            }
            ranked @ Operation::RankedWrite { .. } => Some(ranked),
            _ => None,
        }
    }

    /// 0 unless it is a versioned write.
    pub(crate) fn version(&self) -> u64 {
        if let Operation::Write { version, .. } = *self { version } else { 0 }
    }

    /// The counter that its client has given it.
    pub(crate) fn counter(&self) -> Option<u64> {
        if let Operation::RankedWrite { counter, .. } = *self { Some(counter) } else { None }
    }
}

impl Outcome {
    /// The answer to a write when `blocker`, whose version is at least the write's, is in force.
    pub(crate) fn of_blocked_write(
        version: u64,
        value: Option<&[u8]>,
        blocker: &Record,
    ) -> Outcome {
        if version == blocker.tag().version && value == blocker.value() {
            Outcome::Written { existed: value.is_some() }
        } else {
            Outcome::Stale { version: blocker.tag().version }
        }
    }

    pub fn is_success(&self) -> bool {
        !matches!(self, Outcome::Stale { .. } | Outcome::Failed(_))
    }
}
