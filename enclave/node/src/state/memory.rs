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
        self.quota_after(0)
    }

    /// As it will be once the members hold so much more.
    pub fn quota_after(&self, coming_bytes: u64) -> Quota {
        let quota = self.quota_bytes.load(Relaxed);
        match (self.used_bytes.load(Relaxed) + coming_bytes).checked_sub(quota) {
            None => Quota::Free,
            Some(over) if over < quota / MARGIN_PART + MARGIN_BYTES => Quota::Reached,
            Some(_) => Quota::Spent,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_that_are_on_their_way_use_up_the_margin() {
        let memory = Memory::new();
        memory.set_quota(16 << 20);
        memory.count(&AtomicU64::new(0), 15 << 20);
        let quotas = [0, 5, 6].map(|mib| memory.quota_after(mib << 20));
        assert_eq!(quotas, [Quota::Free, Quota::Reached, Quota::Spent]);
    }

    #[test]
    fn the_margin_has_room_for_the_writes_under_way_however_many_shards_share_it() {
        for (shards, quota_mib, margin_mib) in [(1, 16, 5), (512, 16, 5), (512, 160, 14)] {
            let memory = Memory::new();
            memory.set_quota(quota_mib << 20);
            let members = Vec::from_iter((0..shards).map(|_| AtomicU64::new(0)));
            let mut members = members.iter().cycle().take(100_000);
            let mut fill_while = |quota| {
                let taking = members.by_ref().take_while(|_| memory.quota() == quota);
                taking.map(|it| memory.count(it, it.load(Relaxed) + 4096)).count() as u64 * 4096
            };
            assert_eq!(fill_while(Quota::Free), quota_mib << 20);
            assert_eq!(fill_while(Quota::Reached), margin_mib << 20);
            assert_eq!(memory.quota(), Quota::Spent);
        }
    }
}
