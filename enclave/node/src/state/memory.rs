//! What all of a node's members hold together, against its quota.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pawl_core::Quota;

/// For the writes that were promised room, a node may grow by one part in so many, and by these bytes.
const MARGIN_PART: u64 = 16;
const MARGIN_BYTES: u64 = 4 << 20;

pub(crate) struct Memory {
    used_bytes: AtomicU64,
    quota_bytes: AtomicU64,
}

impl Memory {
    pub fn new() -> Memory {
        Memory { used_bytes: 0.into(), quota_bytes: u64::MAX.into() }
    }

    pub fn set_quota(&self, bytes: u64) {
        self.quota_bytes.store(bytes, Relaxed);
    }

    /// `counted` is one member's share, and must not change meanwhile.
    pub fn count(&self, counted: &AtomicU64, bytes: u64) {
        let before = counted.load(Relaxed);
        if bytes != before {
            counted.store(bytes, Relaxed);
            self.used_bytes.fetch_add(bytes.wrapping_sub(before), Relaxed);
        }
    }

    pub fn quota(&self) -> Quota {
        let quota = self.quota_bytes.load(Relaxed);
        match self.used_bytes.load(Relaxed).checked_sub(quota) {
            None => Quota::Free,
            Some(over) if over < quota / MARGIN_PART + MARGIN_BYTES => Quota::Reached,
            Some(_) => Quota::Spent,
        }
    }
}
