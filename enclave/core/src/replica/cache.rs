//! What a disk holds of one shard, none of it verified.

use std::sync::Arc;

use crate::table::Table;
use crate::{Entry, Settings};

/// It is filled apart from its replica, so that nobody who needs the replica waits for the loader.
#[derive(Clone, Hash)]
pub struct Cache(pub(super) Table);

impl Cache {
    pub fn new(settings: &Arc<Settings>) -> Cache {
        Cache(Table::new(settings))
    }

    /// Takes in entries from the disk, in the order in which they were logged.
    pub fn load(&mut self, entries: impl IntoIterator<Item = Entry>) {
        let Cache(table) = self;
        for entry in entries {
            let record = match entry {
                Entry::Keep(record) => Some(record),
                Entry::Replace(key, record) => {
                    table.remove(&key);
                    record
                }
                Entry::Clear => {
                    table.take();
                    None
                }
            };
            if let Some(record) = record {
                table.insert(&record, true);
            }
        }
    }
}
