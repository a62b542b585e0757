//! The record of the epochs that the operator has opened.
//!
//! The manifest carries it, so every copy of the operator's folder judges old disks by the same facts.
//! A command gives its shards one ballot, and so adds about one entry however many shards there are.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Epoch, NodeId, ShardId, ShardRuns};

/// Of JSON. A node's whole folder must fit in a Kubernetes Secret, which holds 1 MiB.
const MOST_BYTES: usize = 384 << 10;

/// In the order of their last epochs.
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
pub struct EpochLog(Vec<Opening>);

#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Opening {
    pub first: Epoch,
    pub last: Epoch,
    pub cause: Cause,
    pub shards: ShardRuns,
    /// Each of the shards opened this one epoch, on all its members but these. `None` in a summary, which
    /// only says that any of the shards may have opened any of the epochs.
    pub absent: Option<BTreeSet<NodeId>>,
}

/// What an epoch opened with.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Cause {
    /// Every complete write of the epoch before, if there was one.
    Resume,
    /// The same, but some registers were reset or erased.
    Reset,
    /// What some disks of the epoch before had, which may not have been all.
    Salvage,
    /// The same, but the latest disks were of this earlier epoch. 0 if that is not known.
    Rollback { to: Epoch },
    /// What some disks of this epoch had, but where an earlier history disagreed.
    Redo { of: Epoch },
    /// Any of these.
    Unknown,
    /// It follows the entry of a salvage, in the same epoch, if the operator allowed that to be a restore.
    Restore,
}

impl EpochLog {
    /// Joins the entries that differ only in their shards and nodes. If there are too many, a summary takes the
    /// place of the oldest. A salvage then asks more about a disk of their time, and assumes no more.
    pub fn new(openings: impl IntoIterator<Item = Opening>) -> EpochLog {
        let mut alike = BTreeMap::<_, Vec<Opening>>::new();
        for it in openings {
            alike.entry((it.last, it.first, it.cause, it.absent.is_some())).or_default().push(it);
        }
        let mut log = Vec::from_iter(alike.into_values().map(|all| {
            let absent = all.iter().flat_map(|it| &it.absent).flatten().copied();
            let absent = all[0].absent.as_ref().map(|_| absent.collect());
            Opening { shards: ShardRuns::union(all.iter().map(|it| &it.shards)), absent, ..all[0] }
        }));
        let mut bytes: usize = log.iter().map(Opening::most_bytes).sum();
        if bytes <= MOST_BYTES {
            return EpochLog(log);
        }
        let oldest = log.iter().take_while(|it| {
            let must_go = bytes > MOST_BYTES / 2;
            bytes -= it.most_bytes();
            must_go
        });
        let newest = log.split_off(oldest.count());
        let salvages = Vec::from_iter(log.iter().filter(|it| it.cause.may_be_salvage()).cloned());
        let summaries = [summarise(&log, Cause::Reset), summarise(&salvages, Cause::Unknown)];
        EpochLog::new(summaries.into_iter().flatten().chain(newest))
    }

    pub fn openings(&self) -> &[Opening] {
        &self.0
    }

    /// The highest epoch of any shard, or 0.
    pub fn last_epoch(&self) -> Epoch {
        self.0.last().map_or(0, |it| it.last)
    }

    /// The entries of this shard that end with `epoch` or after it.
    pub fn since(
        &self,
        shard: ShardId,
        epoch: Epoch,
    ) -> impl DoubleEndedIterator<Item = &Opening> + Clone {
        let later = &self.0[self.0.partition_point(|it| it.last < epoch)..];
        later.iter().filter(move |it| it.shards.contains(shard))
    }
}

impl Opening {
    pub fn summary(first: Epoch, last: Epoch, cause: Cause, shards: ShardRuns) -> Opening {
        Opening { first, last, cause, shards, absent: None }
    }

    fn most_bytes(&self) -> usize {
        240 + 12 * self.shards.runs() + 18 * self.absent.as_ref().map_or(0, BTreeSet::len)
    }
}

impl Cause {
    pub fn may_be_salvage(self) -> bool {
        !matches!(self, Cause::Resume | Cause::Reset)
    }
}

fn summarise(openings: &[Opening], cause: Cause) -> Option<Opening> {
    let (first, last) = (openings.iter().map(|it| it.first).min()?, openings.last()?.last);
    let shards = ShardRuns::union(openings.iter().map(|it| &it.shards)).without_gaps();
    Some(Opening::summary(first, last, cause, shards))
}
