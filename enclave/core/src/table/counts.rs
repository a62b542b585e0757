//! Counts of the table's work, for the test of what a request costs. A release build has none.

use std::cell::Cell;

thread_local! {
    /// Each hashes a key, and searches a table for it.
    pub static LOOKUPS: Cell<u64> = const { Cell::new(0) };
    /// Each is a BLAKE3 hash of a key and a tag.
    pub static DIGESTS: Cell<u64> = const { Cell::new(0) };
}
