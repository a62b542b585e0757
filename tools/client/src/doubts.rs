//! The plain writes that this process has given up, and that no later one of its own has shut out.
//!
//! All its clients share them, since a proxy has one on each thread. The replicas shut such a write out by themselves
//! within its epoch, so these matter only to a salvage that is redone.

use std::collections::BTreeMap;

use parking_lot::RwLock;
use pawl_core::{Epoch, Key};

/// At least this many of the latest keys are remembered.
const GENERATION: usize = 1 << 16;

/// The newer generation, and the older. No key is in both.
static DOUBTS: RwLock<[BTreeMap<Key, Doubt>; 2]> = RwLock::new([const { BTreeMap::new() }; 2]);

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Doubt {
    /// The write may have been stored in this one.
    pub epoch: Epoch,
    /// Tells it from a later doubt of the same key.
    id: u64,
}

pub(crate) fn add(key: Key, epoch: Epoch) {
    let [newer, older] = &mut *DOUBTS.write();
    let earlier = newer.remove(&key).or_else(|| older.remove(&key));
    if newer.len() >= GENERATION {
        *older = std::mem::take(newer);
    }
    let epoch = earlier.map_or(epoch, |it| it.epoch.max(epoch));
    newer.insert(key, Doubt { epoch, id: rand::random() });
}

pub(crate) fn of(key: &Key) -> Option<Doubt> {
    DOUBTS.read().iter().find_map(|it| it.get(key)).copied()
}

/// A write that began after this doubt has been acknowledged.
pub(crate) fn end(key: &Key, doubt: Doubt) {
    for generation in DOUBTS.write().iter_mut().filter(|it| it.get(key) == Some(&doubt)) {
        generation.remove(key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_ends_only_the_doubt_that_it_began_after() {
        let key = Key::new(b"twice in doubt");
        let [first, second] = [3, 2].map(|epoch| {
            add(key.clone(), epoch);
            of(&key).unwrap()
        });
        end(&key, first);
        assert_eq!(of(&key).map(|it| it.epoch), Some(3));
        end(&key, second);
        assert!(of(&key).is_none());
    }
}
