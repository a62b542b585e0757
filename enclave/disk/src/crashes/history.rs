//! Every state that the shards have had, and the judge of what a folder loads.

use std::collections::BTreeMap;
use std::path::Path;

use parking_lot::Mutex;
use pawl_core::{DiskStamp, Entry};

use crate::{DiskLog, Folder, SealingKey};

pub const SHARDS: usize = 4;
pub const KEYS: [SealingKey; 2] = [[1; 32], [2; 32]];

#[derive(Clone, Default, PartialEq)]
pub struct State {
    /// The counter of each key's tag.
    pub records: BTreeMap<u8, u64>,
    /// Its digest is this state's place in the history.
    pub stamp: DiskStamp,
}

pub struct History {
    pub states: Vec<State>,
    pub acknowledged: u64,
    /// The places of the states that lacked what could not be read.
    pub partial: Vec<usize>,
    /// The log has said that the disk lacks records of this shard, and has not yet said otherwise.
    pub is_catching_up: bool,
}

impl State {
    pub fn apply(&mut self, entry: &Entry) {
        match entry {
            Entry::Keep(_) => {}
            Entry::Replace(key, _) => drop(self.records.remove(&key[0])),
            Entry::Clear => *self = State::default(),
            Entry::Stamp(stamp) => self.stamp = *stamp,
        }
        if let Entry::Keep(record) | Entry::Replace(_, Some(record)) = entry {
            let counter = self.records.entry(record.key()[0]).or_default();
            *counter = record.tag().counter.max(*counter);
        }
    }
}

impl Default for History {
    fn default() -> History {
        History {
            states: vec![State::default()],
            acknowledged: 0,
            partial: Vec::new(),
            is_catching_up: false,
        }
    }
}

impl History {
    pub fn judge(&self, found: &State) -> Result<(), String> {
        let (place, acknowledged) = (found.stamp.digest, self.acknowledged);
        if place < acknowledged {
            Err(format!("has state {place}, though {acknowledged} was acknowledged"))
        } else if self.partial.contains(&(place as usize)) {
            Err(format!("has state {place}, which was only partly recovered"))
        } else if *found != self.states[place as usize] && !self.is_catching_up {
            Err(format!("does not match its stamp, that of state {place}"))
        } else {
            Ok(())
        }
    }
}

pub fn load(path: &Path, key: SealingKey) -> Result<(DiskLog, [State; SHARDS]), crate::Error> {
    let folder = Folder::lock(path, key, rand::random)?;
    folder.keys.set(key, KEYS.into());
    let ((log, loader), shards) = (folder.open(|_, _| ())?, Mutex::<[State; SHARDS]>::default());
    let apply = |shard: usize, entry| shards.lock()[shard].apply(&entry);
    loader.load(|shard, entries| entries.for_each(|it| apply(shard.into(), it)), drop);
    Ok((log, shards.into_inner()))
}
