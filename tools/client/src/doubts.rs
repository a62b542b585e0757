//! The keys of which this process has given up a write that may have been stored.
//!
//! All its clients share them, since a proxy has one on each thread. Keys that hash alike are taken for one,
//! which only makes a write store a record that it need not have.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::AtomicBool;

static DOUBTS: [AtomicBool; 1 << 16] = [const { AtomicBool::new(false) }; _];

pub(crate) fn of(key: &[u8]) -> &'static AtomicBool {
    &DOUBTS[BuildHasherDefault::<DefaultHasher>::new().hash_one(key) as usize % DOUBTS.len()]
}
