//! What a process and a voter say to each other.
//!
//! Each sends only the part of its roll that the other is not known to have. So at rest a probe has the
//! same size in a cluster of any size.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Check, ProcessId};
use crate::{Life, Micros, NodeId, Roll};

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LeaseProbe {
    pub(super) life: Life,
    /// If not, it only asks which numbers are taken, and whether another life of its node is heard.
    pub(super) is_announced: bool,
    pub(super) sent_at: Micros,
    /// The latest that its sender had begun.
    pub(super) check: Check,
    /// The process that last answered for this voter. To any other, `have` and `news` mean nothing.
    pub(super) voter: Option<ProcessId>,
    /// The version of that one's roll which the sender has merged.
    pub(super) have: Version,
    pub(super) news: News,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LeaseEcho {
    pub(super) vote: Vote,
    /// The version of the asker's roll which the sender has merged.
    pub(super) have: Version,
    pub(super) news: News,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(super) struct Vote {
    /// These four repeat the probe.
    pub asker: Life,
    pub is_announced: bool,
    pub sent_at: Micros,
    pub check: Check,
    pub voter: Life,
    pub is_admitted: bool,
    /// The number of the voter's cells.
    pub cells: u64,
    /// Another life of the asker's node has lately answered at its address, or else asked for this vote.
    pub hears_another: bool,
}

/// Counts the changes to one process's roll.
pub(super) type Version = u32;

/// The entries that bring its receiver up to `version`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(super) struct News {
    pub version: Version,
    pub lives: Vec<(NodeId, Life)>,
}

/// The highest life of each node that a process has heard of, each with the version that brought it.
#[derive(Clone, Default, Hash)]
pub(super) struct VersionedRoll {
    version: Version,
    entries: BTreeMap<NodeId, (Life, Version)>,
}

impl VersionedRoll {
    pub fn version(&self) -> Version {
        self.version
    }

    pub fn count(&self) -> usize {
        self.entries.len()
    }

    pub fn of(&self, node: NodeId) -> Option<Life> {
        self.entries.get(&node).map(|entry| entry.0)
    }

    pub fn enrol(&mut self, node: NodeId, life: Life) {
        if Some(life) > self.of(node) {
            self.version += 1;
            self.entries.insert(node, (life, self.version));
        }
    }

    pub fn since(&self, version: Version) -> News {
        let mut lives = Vec::new();
        if version < self.version {
            let newer = self.entries.iter().filter(|(_, entry)| entry.1 > version);
            lives.extend(newer.map(|(&node, entry)| (node, entry.0)));
        }
        News { version: self.version, lives }
    }

    pub fn whole(&self) -> Roll {
        self.since(0).lives.into_iter().collect()
    }
}
