//! The records of files that an earlier salvage could not read, and that now can be.
//!
//! They may be the only copy of a write that the salvage lost. They may as well be of keys that have since been
//! deleted and forgotten, which they would revive if they were loaded with the rest. So they are held apart, like
//! a disk that missed that salvage. The next one asks about them, and takes them only if it is redone.

use std::iter::successors;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::table::Table;
use crate::{Epoch, HashRange, Prefixes, Record, RecordHeader, Tag};

#[derive(Clone, Hash)]
pub(super) struct Unsalvaged {
    /// Only the records that would change the rest of the disk.
    pub table: Table,
    /// See [`Report::unsalvaged`](crate::Report::unsalvaged).
    pub epochs: (Epoch, Epoch),
}

/// What a redone salvage leaves out of those files, as it would out of an old disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LeftOut {
    /// The epochs of other histories, and of salvages that were cut short.
    pub epochs: Vec<Range<Epoch>>,
    pub erased: Vec<(Epoch, Prefixes)>,
}

impl LeftOut {
    pub fn skips(&self, tag: Tag) -> bool {
        self.epochs.iter().any(|it| it.contains(&tag.epoch))
    }

    pub fn erases(&self, key: &[u8], tag: Tag) -> bool {
        self.erased.iter().any(|(epoch, prefixes)| tag.epoch < *epoch && prefixes.matches(key))
    }
}

impl Unsalvaged {
    /// `rest` is what the disk holds without those `files`.
    pub fn new(files: &Table, epochs: (Epoch, Epoch), rest: &Table) -> Unsalvaged {
        let mut table = Table::new(files.settings());
        let lacked = rest.range(HashRange::ALL).filter(|it| {
            let tag = it.newest().first_tag();
            tag.version == 0 && tag < files.horizon() && files.get(it.key()).is_none()
        });
        let deletes = lacked.map(|it| Record::tombstone(it.key(), files.horizon()));
        for record in files.range(HashRange::ALL).map(|it| it.newest()).chain(deletes) {
            // A fence may first lower what is held, or drop a tombstone that only stands for a horizon.
            let may_replace = |held| {
                successors(Some(held), Record::lowered)
                    .any(|it| it.tag().is_horizon() || replaces(&record, &it))
            };
            if rest.newest(record.key()).is_none_or(may_replace) {
                table.insert(&record, true);
            }
        }
        Unsalvaged { table, epochs }
    }

    /// The records in this range that a redone salvage puts into `rest`. It goes by no horizon of the `void` epochs.
    pub fn additions(
        &self,
        range: HashRange,
        rest: &Table,
        left_out: &LeftOut,
        void: &[Range<Epoch>],
    ) -> Vec<Record> {
        let is_wanted = |record: &Record| {
            let (key, tag) = (record.key(), record.tag());
            let is_void = tag.is_horizon() && void.iter().any(|it| it.contains(&tag.epoch));
            !is_void
                && !left_out.erases(key, tag)
                && rest.newest(key).map_or(tag > rest.horizon(), |held| replaces(record, &held))
        };
        let lowered = self.table.range(range).filter_map(|it| {
            successors(Some(it.newest()), Record::lowered).find(|it| !left_out.skips(it.tag()))
        });
        lowered.filter(is_wanted).collect()
    }
}

fn replaces(record: &Record, held: &Record) -> bool {
    if record.tag() == held.tag() {
        record.rank() > held.rank()
    } else {
        RecordHeader::of(record).replaces(&RecordHeader::of(held))
    }
}
