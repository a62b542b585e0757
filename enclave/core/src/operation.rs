//! What a client may ask of a register, and what it may be told.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Authorship, Command, Key, Period, Record, Tag, Value};

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Operation {
    Read {
        key: Key,
    },
    Write(Write),
    /// Names the registers in one of a shard's [`BUCKETS`](crate::BUCKETS).
    List {
        bucket: u16,
    },
    /// A read that ends as [`Outcome::Inspected`]. Only nodes know the users, so a direct client relays it.
    Inspect {
        key: Key,
    },
    /// Names the registers of a shard that may have changed since the last one, and asks for hints.
    Follow(Box<crate::Follow>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Write {
    pub key: Key,
    /// 0 makes a plain write.
    pub version: u64,
    pub command: Command,
    /// Set by the first node that it comes to, whatever a client has put here.
    pub authorship: Authorship,
    /// The write is stored in no other epoch or era, so a copy that is held up cannot undo a reset or a salvage.
    pub last_epoch: Option<Period>,
    /// `None` while the write is still where it entered Pawl. A coordinator there ranks it by its own query.
    pub stamp: Option<Stamp>,
    /// It has been outbid under its stamp, so it goes on as a change.
    pub was_outbid: bool,
}

/// What a write is given where it enters, in the library or at a node, before any copy of it is sent on.
/// Nobody else changes it, so a copy that is held up cannot outrank what was written meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    /// The same in every copy of this write, and in no other write.
    pub nonce: u128,
    /// A blind write's tag has it, and a change's is above it. It is 0 in a versioned write.
    pub counter: u64,
    /// The epoch and the counter rest on no floor. Unless the coordinator's query bears them out, nothing is
    /// stored, and the outcome is the floor.
    pub is_guess: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// The current record, which may be a tombstone; `None` if there has never been one, or it has been forgotten.
    Read(Option<Record>),
    /// The write took effect, now or before. `existed` is whether it saw a value there.
    Written {
        existed: bool,
    },
    /// Nothing was written, because this version is in force.
    Stale {
        version: u64,
    },
    /// It includes every key written before the listing began, unless its tombstone has been forgotten.
    Listed(crate::Listing),
    Failed(Failure),
    /// This copy stored nothing, since it is a wrong guess, or a delete that met its own tombstone. These are
    /// the shard's epoch, and a tag that is at least that of every record which was complete when the copy arrived.
    Floor(Period, Tag),
    /// A [`Command`] other than `Put` was carried out. Each says what it counts.
    Changed {
        count: u32,
        /// The string that was there, if the command asked for it.
        old: Option<Box<[u8]>>,
    },
    /// What a node's session makes of the read for an [`Operation::Inspect`].
    Inspected {
        record: Option<Record>,
        user: Option<String>,
    },
    Followed(Box<crate::Followed>),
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
    /// The command is for a hash and found a string, or the reverse.
    WrongType,
    /// The hash would be over [`MAX_HASH_BYTES`](crate::MAX_HASH_BYTES).
    HashTooLarge,
}

impl Operation {
    /// See [`Write::new`].
    pub fn write(key: &[u8], version: u64, value: Option<&[u8]>) -> Operation {
        Write::new(key, version, value).into()
    }

    pub fn key(&self) -> Option<&Key> {
        match self {
            Operation::Read { key }
            | Operation::Inspect { key }
            | Operation::Write(Write { key, .. }) => Some(key),
            Operation::List { .. } | Operation::Follow(_) => None,
        }
    }

    pub fn is_write(&self) -> bool {
        matches!(self, Operation::Write(_))
    }

    /// 0 unless it is a versioned write.
    pub(crate) fn version(&self) -> u64 {
        if let Operation::Write(write) = self { write.version } else { 0 }
    }
}

impl From<Write> for Operation {
    fn from(write: Write) -> Operation {
        Operation::Write(write)
    }
}

impl Write {
    /// # Panics
    /// If the key is longer than [`MAX_KEY_BYTES`](crate::MAX_KEY_BYTES).
    pub fn new(key: &[u8], version: u64, value: Option<&[u8]>) -> Write {
        Write::of(key, version, Command::Put(value.map(|value| Value::String(value.into()))))
    }

    /// # Panics
    /// As [`Write::new`].
    pub fn of(key: &[u8], version: u64, command: Command) -> Write {
        let (key, authorship) = (Key::new(key), Authorship::default());
        Write {
            key,
            version,
            command,
            authorship,
            last_epoch: None,
            stamp: None,
            was_outbid: false,
        }
    }

    /// A copy that names no epoch is stored in none. Its sender learns the floor, and risks no doubt.
    pub fn only_seeks_floor(&self) -> bool {
        self.stamp.is_some() && self.last_epoch.is_none()
    }

    /// Whether it needs no promise. Any other write is a change.
    pub(crate) fn is_blind(&self) -> bool {
        self.version == 0 && matches!(self.command, Command::Put(_)) && !self.was_outbid
    }

    /// Whether every copy of it makes the same record.
    pub(crate) fn has_fixed_tag(&self) -> bool {
        self.is_blind() && self.stamp.is_some()
    }

    /// Whether it takes effect at most once, however many copies of it are sent.
    pub(crate) fn is_repeatable(&self) -> bool {
        self.version > 0 || self.has_fixed_tag()
    }

    pub(crate) fn is_guess(&self) -> bool {
        self.stamp.is_some_and(|stamp| stamp.is_guess)
    }

    pub(crate) fn counter(&self) -> Option<u64> {
        self.stamp.map(|stamp| stamp.counter)
    }
}

impl Outcome {
    pub fn is_success(&self) -> bool {
        !matches!(self, Outcome::Stale { .. } | Outcome::Failed(_))
    }
}
