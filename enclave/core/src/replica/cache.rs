//! What a disk holds of one shard, none of it verified.

use std::sync::Arc;

use super::logged::Logged;
use crate::table::Table;
use crate::{DiskStamp, Entry, Position, Record, Settings, Tag};

/// It is filled apart from its replica, so that nobody who needs the replica waits for the loader.
#[derive(Clone, Hash)]
pub struct Cache {
    table: Table,
    /// Its digest is of the table.
    logged: Logged,
    last_stamp: DiskStamp,
}

impl Cache {
    pub fn new(settings: &Arc<Settings>) -> Cache {
        let (table, logged) = (Table::new(settings), Logged::new(settings));
        Cache { table, logged, last_stamp: DiskStamp::default() }
    }

    /// Takes in entries from the disk, in the order in which they were logged.
    pub fn load(&mut self, entries: impl IntoIterator<Item = Entry>) {
        for entry in entries {
            match entry {
                Entry::Keep(record) => self.keep(&record),
                Entry::Replace(key, record) => {
                    self.logged.note(&key, self.table.newest_tag(&key), Tag::NONE);
                    self.table.remove(&key);
                    record.iter().for_each(|record| self.keep(record));
                }
                Entry::Clear => *self = Cache::new(self.table.settings()),
                Entry::Stamp(stamp) => self.last_stamp = stamp,
            }
        }
    }

    /// Whether the records are exactly those that the replica had when it made the last stamp.
    pub fn is_whole(&self) -> bool {
        self.logged.stamp.digest == self.last_stamp.digest
    }

    /// A disk that is not whole has no horizon, and epoch 0.
    pub(super) fn finish(self, position: Position) -> (Table, Logged) {
        let stamp = if self.is_whole() { self.last_stamp } else { self.logged.stamp };
        let mut logged = self.logged;
        (logged.position, logged.stamp) = (position, stamp);
        (self.table, logged)
    }

    fn keep(&mut self, record: &Record) {
        if let Some(held) = self.table.insert(record, true) {
            self.logged.note(record.key(), held, record.tag());
        }
    }
}
