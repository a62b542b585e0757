//! The keys that seal a folder, and moving its segments to a new one.

use std::io;

use parking_lot::RwLock;

use crate::census::Census;
use crate::log::Shared;
use crate::{DiskLog, SealingKey};

/// The first seals new segments. The rest only open those from before a rotation.
pub struct SealingKeys(RwLock<Vec<SealingKey>>);

impl SealingKeys {
    pub(crate) fn new(key: SealingKey) -> SealingKeys {
        SealingKeys(RwLock::new(vec![key]))
    }

    pub fn set(&self, current: SealingKey, others: Vec<SealingKey>) {
        *self.0.write() = [vec![current], others].concat();
    }

    pub(crate) fn current(&self) -> SealingKey {
        self.0.read()[0]
    }

    pub(crate) fn all(&self) -> Vec<SealingKey> {
        self.0.read().clone()
    }
}

impl Shared {
    /// Takes one step toward a folder that only the current key has sealed. Says whether one was needed.
    pub fn reseal(&self, census: &Census) -> io::Result<bool> {
        let key = self.folder.keys.current();
        if self.catalog.lock().is_open_under_another(&key) {
            self.cut();
            return Ok(true);
        }
        let Some(segment) = census.segments.iter().find(|it| it.header.key != key && !it.is_lost)
        else {
            return Ok(false);
        };
        self.renew(segment).map(|()| true)
    }
}

impl DiskLog {
    /// Whether the next start might miss something if it had only the current key.
    pub fn needs_other_keys(&self) -> bool {
        let (key, catalog) = (self.shared.folder.keys.current(), self.shared.catalog.lock());
        catalog.is_open_under_another(&key)
            || catalog.unloaded() > 0
            || catalog.closed.iter().any(|it| it.header.key != key)
    }
}
