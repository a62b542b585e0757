//! What a disk holds of one shard, none of it verified.

use std::sync::Arc;

use super::logged::Logged;
use super::rebuild::Rebuild;
use crate::table::Table;
use crate::table::register::Summary;
use crate::{
    DiskStamp, Entry, Epoch, Finding, Inquiry, Parts, PasswordId, Position, Settings, Tag,
};

const KEPT_AT_ONCE: usize = 64;

/// It is filled apart from its replica, so that nobody who needs the replica waits for the loader.
#[derive(Clone, Hash)]
pub struct Cache {
    table: Table,
    /// Its digest is of the table.
    logged: Logged,
    last_stamp: DiskStamp,
}

/// What a [kept disk](crate::Kept) holds of one shard.
pub struct KeptDisk {
    table: Table,
    stamp: DiskStamp,
}

impl KeptDisk {
    /// It counts as damaged unless the cache `has_all` of its files.
    pub fn new(mut cache: Cache, has_all: bool) -> KeptDisk {
        if !has_all {
            cache.last_stamp = DiskStamp::default();
        }
        let (table, logged) = cache.verify(0);
        KeptDisk { table, stamp: logged.stamp }
    }

    /// The last epoch in which its replica served, or 0 if it is blank or damaged.
    pub fn epoch(&self) -> Epoch {
        self.stamp.epoch
    }

    pub fn is_blank(&self) -> bool {
        self.stamp.epoch == 0 && self.table.usage().registers == 0
    }

    /// For an inquiry that names it.
    pub fn answer(&self, inquiry: Inquiry, is_revoked: impl Fn(PasswordId) -> bool) -> Finding {
        inquiry.answer(&self.table, self.stamp, Vec::new(), is_revoked)
    }
}

impl Cache {
    pub fn new(settings: &Arc<Settings>) -> Cache {
        let (table, logged) = (Table::new(settings), Logged::new(settings));
        Cache { table, logged, last_stamp: DiskStamp::default() }
    }

    /// Takes in entries from the disk, in the order in which they were logged.
    pub fn load<'a>(&mut self, entries: impl IntoIterator<Item = Entry<Parts<'a>>>) {
        let mut kept = Vec::with_capacity(KEPT_AT_ONCE);
        for entry in entries {
            match entry {
                Entry::Keep(record) => kept.push(record),
                Entry::Replace(key, record) => {
                    self.keep(&mut kept);
                    self.logged.note(&key, self.table.newest_tag(&key), Tag::NONE);
                    self.table.remove(&key);
                    kept.extend(record);
                }
                Entry::Clear => {
                    self.keep(&mut kept);
                    *self = Cache::new(self.table.settings());
                }
                Entry::Stamp(stamp) => self.last_stamp = stamp,
            }
            if kept.len() == KEPT_AT_ONCE {
                self.keep(&mut kept);
            }
        }
        self.keep(&mut kept);
    }

    /// Whether the records are exactly those that the replica had when it made the last stamp.
    pub fn is_whole(&self) -> bool {
        let digest_under = |key| {
            let mut logged = Logged::under(key);
            let registers = self.table.registers_from(0);
            registers.for_each(|it| logged.note(it.key(), Tag::NONE, it.newest_tag()));
            logged.stamp.digest
        };
        let mut others = self.table.settings().other_digest_keys.iter().map(digest_under);
        self.logged.stamp.digest == self.last_stamp.digest
            || others.any(|digest| digest == self.last_stamp.digest)
    }

    pub(super) fn finish(self, position: Position) -> Rebuild {
        let (table, logged) = self.verify(position);
        Rebuild::new(table, logged)
    }

    /// A disk that is not whole has no horizon, and epoch 0.
    fn verify(mut self, position: Position) -> (Table, Logged) {
        let stamp = if self.is_whole() { self.last_stamp } else { self.logged.stamp };
        let mut logged = self.logged;
        (logged.position, logged.stamp) = (position, stamp);
        if stamp.digest != self.logged.stamp.digest {
            logged.rekey(self.logged);
        }
        self.table.set_horizon(stamp.horizon);
        (self.table, logged)
    }

    /// Leaves `records` empty.
    fn keep(&mut self, records: &mut Vec<Parts>) {
        self.table.insert_settled(records, |record, held| {
            self.logged.note(record.key, Summary::tag_of(held), record.tag)
        });
        records.clear();
    }
}
