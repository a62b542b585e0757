//! What a replica's disk must hold, for the thread that writes checkpoints.

use super::logged::Logged;
use super::{Crossing, Fenced, Recovering, Replica, State};
use crate::register::Register;
use crate::{DiskStamp, Record, Usage};

/// How far a scan of a shard has come. It stays valid whatever the replica does between two batches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ScanPosition(pub u64);

impl Replica {
    /// Adds the highest record of each of the next few registers to `out`. Gives the stamp once the
    /// scan has ended. Until the shard serves, records that no witness has named are included, since
    /// a salvage may yet want them.
    pub fn scan(&self, next: &mut ScanPosition, out: &mut Vec<Record>) -> Option<DiskStamp> {
        let (table, proven) = self.tables();
        let before = out.len();
        while next.0 < table.settings().buckets.into() {
            if out.len() > before {
                return None;
            }
            let bucket = next.0 as u16;
            let gained = proven.into_iter().flat_map(|it| it.bucket(bucket)).map(Register::newest);
            out.extend(gained.filter(|it| it.outranks(table.newest(it.key()))).cloned());
            let is_highest = |held: &&Record| {
                proven
                    .and_then(|it| it.newest(held.key()))
                    .is_none_or(|it| !it.outranks(Some(held)))
            };
            out.extend(table.bucket(bucket).map(Register::newest).filter(is_highest).cloned());
            next.0 += 1;
        }
        Some(self.logged().map_or_else(DiskStamp::default, |logged| logged.stamp))
    }

    /// A scan has dealt with this key once it has come further than this.
    pub fn scan_position_of(&self, key: &[u8]) -> ScanPosition {
        ScanPosition(self.tables().0.bucket_of(key).into())
    }

    /// Of what a scan would find. During a rebuild that includes what has been copied so far, which
    /// a report leaves out.
    pub fn live_usage(&self) -> Usage {
        match &self.state {
            _ if self.me.is_notary => Usage::default(),
            State::Recovering(Recovering { rebuild, .. })
            | State::Fenced(Fenced { rebuild, .. }) => rebuild.usage_on_disk(),
            State::Loading(_) | State::Serving(_) | State::Crossing(_) => self.tables().0.usage(),
        }
    }

    /// If so it may [defer](crate::Log::defer) more records, and a checkpoint would come too soon.
    pub fn is_recovering(&self) -> bool {
        matches!(self.state, State::Recovering(_))
    }

    pub(super) fn logged(&self) -> Option<&Logged> {
        match &self.state {
            State::Loading(_) => None,
            State::Recovering(Recovering { rebuild, .. })
            | State::Fenced(Fenced { rebuild, .. }) => Some(&rebuild.logged),
            State::Serving(serving) | State::Crossing(Crossing { serving, .. }) => {
                Some(&serving.logged)
            }
        }
    }
}
