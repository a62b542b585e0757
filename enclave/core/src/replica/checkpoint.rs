//! What a replica's disk must hold, for the thread that writes checkpoints.

use std::ops::RangeInclusive;

use super::logged::Logged;
use super::{Fenced, Recovering, Replica, State};
use crate::table::Table;
use crate::{DiskStamp, Position, Record, Usage};

/// How far a scan of a shard has come. It stays valid whatever the replica does between two batches.
/// It is half of a position in the table, which leaves room for the end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ScanPosition(pub u64);

const END: ScanPosition = ScanPosition(1 << 63);
const BATCH_BYTES: usize = 48 << 10;

/// The next few registers of a scan, as of one moment. It shares their segments with the replica, so no reader
/// waits while they are copied.
pub struct Scan {
    table: Table,
    proven: Option<Table>,
    /// The tables have all that is before this.
    limit: ScanPosition,
    stamp: DiskStamp,
}

impl Scan {
    /// As [`Replica::scan`].
    pub fn finish(self, next: &mut ScanPosition, out: &mut Vec<Record>) -> Option<DiskStamp> {
        let (table, proven) = (&self.table, self.proven.as_ref());
        let ends = proven.into_iter().chain([table]).filter_map(|it| end_of_batch(it, *next));
        let end = ends.fold(self.limit, ScanPosition::min);
        if let Some(positions) = next.up_to(end) {
            let rank_in = |table: &Table, key| table.get(key).map(|it| it.rank());
            let gained = proven.into_iter().flat_map(|it| it.between(positions.clone()));
            let gained = gained.filter(|it| Some(it.rank()) > rank_in(table, it.key()));
            let held = table.between(positions.clone());
            let held = held.filter(|it| {
                Some(it.rank()) >= proven.and_then(|proven| rank_in(proven, it.key()))
            });
            out.extend(gained.chain(held).map(|it| it.newest()));
            *next = end;
        }
        (end == END).then_some(self.stamp)
    }
}

impl ScanPosition {
    fn after(position: u64) -> ScanPosition {
        ScanPosition((position >> 1) + 1)
    }

    /// The table's positions, if there are any.
    fn up_to(self, end: ScanPosition) -> Option<RangeInclusive<u64>> {
        (self < end).then(|| self.0 << 1..=(end.0 << 1).wrapping_sub(1))
    }
}

impl Replica {
    /// Adds the highest record of each of the next few registers to `out`. Gives the stamp once the
    /// scan has ended. Until the shard serves, records that no witness has named are included, since
    /// a salvage may yet want them.
    pub fn scan(&self, next: &mut ScanPosition, out: &mut Vec<Record>) -> Option<DiskStamp> {
        self.begin_scan(*next).finish(next, out)
    }

    /// The part of that which needs the replica.
    pub fn begin_scan(&self, next: ScanPosition) -> Scan {
        let (table, proven) = self.tables();
        let end_in = |table: &Table| table.end_of_segment(next.0.checked_mul(2)?);
        let end = proven.into_iter().chain([table]).filter_map(end_in).min();
        let limit = end.map_or(END, ScanPosition::after);
        let share = |table: &Table| table.share(next.up_to(limit));
        let stamp = self.logged().map_or_else(DiskStamp::default, |logged| logged.stamp);
        Scan { table: share(table), proven: proven.map(share), limit, stamp }
    }

    /// A scan has dealt with this key once it has come further than this.
    pub fn scan_position_of(&self, key: &[u8]) -> ScanPosition {
        ScanPosition(self.tables().0.position(key) >> 1)
    }

    /// Of what a scan would find. During a rebuild that includes what has been copied so far, which
    /// a report leaves out.
    pub fn live_usage(&self) -> Usage {
        match &self.state {
            _ if self.me.is_notary => Usage::default(),
            State::Recovering(Recovering { rebuild, .. })
            | State::Fenced(Fenced { rebuild, .. }) => rebuild.usage_on_disk(),
            State::Loading(_) | State::Serving(_) => self.tables().0.usage(),
        }
    }

    /// If so it may [defer](crate::Log::defer) more records, and a checkpoint would come too soon.
    pub fn is_recovering(&self) -> bool {
        matches!(self.state, State::Recovering(_))
    }

    /// The disk names the epoch that the replica serves in once the log is durable up to here.
    pub fn named_at(&self) -> Position {
        self.logged().map_or(0, |logged| logged.named_at)
    }

    pub(super) fn logged(&self) -> Option<&Logged> {
        match &self.state {
            State::Loading(_) => None,
            State::Recovering(Recovering { rebuild, .. })
            | State::Fenced(Fenced { rebuild, .. }) => Some(&rebuild.logged),
            State::Serving(serving) => Some(&serving.logged),
        }
    }
}

/// `None` if the rest of the table fits in one batch.
fn end_of_batch(table: &Table, from: ScanPosition) -> Option<ScanPosition> {
    let (mut keys, mut bytes) = (0, 0);
    let last = table.registers_from(from.0.checked_mul(2)?).find(|register| {
        (keys, bytes) = (keys + 1, bytes + register.size_bytes());
        keys >= table.settings().page_keys || bytes >= BATCH_BYTES
    })?;
    Some(ScanPosition::after(table.position(last.key())))
}
