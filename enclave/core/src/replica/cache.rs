//! What a disk holds of one shard, none of it verified.

use std::sync::Arc;

use super::logged::Logged;
use super::rebuild::Rebuild;
use super::unsalvaged::Unsalvaged;
use crate::table::Table;
use crate::table::register::Summary;
use crate::{Content, DiskStamp, Entry, Epoch, Forgotten, Parts, Position, Record, Settings, Tag};

const KEPT_AT_ONCE: usize = 64;

/// It is filled apart from its replica, so that nobody who needs the replica waits for the loader.
#[derive(Clone, Hash)]
pub struct Cache {
    table: Table,
    /// Its digest is of the table.
    logged: Logged,
    last_stamp: DiskStamp,
    pub(super) forgotten: Option<Arc<Forgotten>>,
    /// The first epoch that a stamp has named.
    first_epoch: Option<Epoch>,
    /// What came before [`Entry::Unsalvaged`], if that has come.
    rest: Option<Box<Cache>>,
    /// The tombstones that have been removed since then. Files that are not whole have no horizon to stand for them.
    removed: Vec<Record>,
}

impl Cache {
    pub fn new(settings: &Arc<Settings>) -> Cache {
        let (table, logged) = (Table::new(settings), Logged::new(settings));
        Cache {
            table,
            logged,
            last_stamp: DiskStamp::default(),
            forgotten: None,
            first_epoch: None,
            rest: None,
            removed: Vec::new(),
        }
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
                    if self.rest.is_some() && record.is_none() {
                        let held = self.table.newest(&key).filter(|it| it.tag().version == 0);
                        self.removed
                            .extend(held.filter(|it| it.parts().content == Content::Tombstone));
                    }
                    self.table.remove(&key);
                    kept.extend(record);
                }
                Entry::Clear => {
                    self.keep(&mut kept);
                    *self = Cache { rest: self.rest.take(), ..Cache::new(self.table.settings()) };
                }
                Entry::Stamp(stamp) => {
                    self.first_epoch =
                        self.first_epoch.or((stamp.epoch > 0).then_some(stamp.epoch));
                    self.last_stamp = stamp;
                }
                Entry::Unsalvaged => {
                    self.keep(&mut kept);
                    let empty = Cache::new(self.table.settings());
                    let rest = std::mem::replace(self, empty);
                    self.forgotten.clone_from(&rest.forgotten);
                    self.rest = Some(rest.into());
                }
                Entry::Forgotten(it) if self.rest.is_none() => self.forgotten = Some(it),
                Entry::Forgotten(_) => {}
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

    pub(super) fn finish(mut self, position: Position) -> Rebuild {
        let (rest, first) = (self.rest.take(), self.first_epoch.unwrap_or(0));
        let last = self.last_stamp.epoch.max(self.table.highest_epoch());
        let removed = std::mem::take(&mut self.removed);
        let (mut table, logged) = self.verify(position);
        let Some(rest) = rest else { return Rebuild::new(table, logged) };
        removed.iter().for_each(|it| _ = table.insert(it, true));
        // Whole files have been through all that came before their last stamp.
        let first = first.max(logged.stamp.epoch);
        let mut rebuild = rest.finish(position);
        rebuild.unsalvaged = Some(Unsalvaged::new(&table, (first, last), rebuild.cached()).into());
        rebuild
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
