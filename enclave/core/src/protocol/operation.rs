//! What a client may ask of a register, and what it may be told.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Authorship, Command, Key, Offer, OfferId, Period, Proposal, Record, Relayed, Value};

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
    /// `None` while the write is still at the node that read it from a Redis client.
    pub relayed: Option<Relayed>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// The current record, which may be a tombstone; `None` if there has never been one, or it has been forgotten.
    Read(Option<Record>),
    /// The write took effect, now or before. For a plain delete, `existed` is whether it removed a value.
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
    /// This copy of a relayed, versioned write stored nothing, since it does not name the shard's epoch.
    Epoch(Period),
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
    /// A relayed plain write is ready to be stored, if its sender still waits for it.
    Offer(Box<Offer>),
    /// The end of an inquiry: the attempt that has taken effect, or `None` if none has or ever will.
    Resolved(Option<Proposal>),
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
    /// The register's current value is on no disk, or two histories disagree about it. A write that ranks above it mends it.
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
    /// Those that answered lack room, and a silent member might have it. The node, which knows whether others hear
    /// that member, tells its client [`Failure::NoQuorum`] or [`Failure::OutOfMemory`].
    NoRoomInReach,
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
    pub fn version(&self) -> u64 {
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
        Write { key, version, command, authorship, last_epoch: None, relayed: None }
    }

    /// A relayed, versioned write that names no epoch is stored in none. Its sender learns the epoch, and risks no doubt.
    pub fn only_seeks_epoch(&self) -> bool {
        self.version > 0 && self.relayed.is_some() && self.last_epoch.is_none()
    }

    pub fn accepts(&self) -> Option<OfferId> {
        self.relayed.as_ref()?.accepts.as_deref().copied()
    }

    /// See [`Relayed::attempts`].
    pub fn attempts(&self) -> &[Proposal] {
        self.relayed.as_ref().map_or(&[], |relayed| &relayed.attempts)
    }

    /// Whether neither its effect nor its reply depends on what a plain register holds. Any other write is a change,
    /// including a delete, because of its count.
    pub(crate) fn is_blind(&self) -> bool {
        self.version == 0 && matches!(self.command, Command::Put(Some(_)))
    }

    /// A versioned write needs none, since however late it comes it replaces only a lower version.
    pub(crate) fn needs_an_offer(&self) -> bool {
        self.version == 0 && self.relayed.is_some()
    }
}

impl Outcome {
    pub fn is_success(&self) -> bool {
        !matches!(self, Outcome::Stale { .. } | Outcome::Failed(_))
    }
}
