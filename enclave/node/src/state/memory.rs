//! What all of a node's members hold together, against its quota.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

use pawl_core::{Quota, Quotas, Replica};

/// For the writes that were promised room, a node may grow by one part in so many, and by these bytes.
const MARGIN_PART: u64 = 16;
const MARGIN_BYTES: u64 = 4 << 20;
/// The members of a full shard have spent their margins on different writes, and each must take the others' too.
const MARGINS_FOR_FINISHING: u64 = 4;
/// The pool for unsettled records is a quarter of the quota, within these limits. The sweep can empty the largest in a few seconds.
const POOL_BYTES: (u64, u64) = (16 << 20, 64 << 20);
/// The workers share an eighth of the quota within these limits, which a container's reserve has room for, and a thirty-second more.
const OPERATIONS_BYTES: (u64, u64) = (8 << 20, 32 << 20);
const WORKER_POOL_BYTES: (u64, u64) = (1 << 20, 256 << 20);
/// For all the workers' slow clients, with a thirty-second of the quota. A client is dropped past it, so it is ample.
const SLOW_BYTES: u64 = 64 << 20;
/// For promises, with an eighth of the quota. Past it, new writes wait up to a second for the older ones to be forgotten.
const PROMISED_BYTES: u64 = 32 << 20;
/// Promises and unsettled records count in these steps, so that most small writes leave the workers' shared total alone.
const STEP_BYTES: u64 = 4 << 10;

pub(crate) struct Memory {
    used_bytes: AtomicU64,
    unsettled_bytes: AtomicU64,
    promised_bytes: AtomicU64,
    slow_bytes: AtomicU64,
    quota_bytes: AtomicU64,
    /// By how much the workers' operations have passed their pools.
    pub overdrawn_bytes: Arc<AtomicUsize>,
    /// Some work has been held back for want of memory. Whoever frees what that leaves behind clears this.
    pub was_short: AtomicBool,
}

/// One member's part in that. Its counts change only under the member's lock.
#[derive(Default)]
pub(crate) struct Share {
    used_bytes: AtomicU64,
    unsettled_bytes: AtomicU64,
    promised_bytes: AtomicU64,
    /// The shard's other members that have room are no write quorum.
    pub is_needed: AtomicBool,
}

impl Memory {
    pub fn new() -> Memory {
        Memory {
            used_bytes: 0.into(),
            unsettled_bytes: 0.into(),
            promised_bytes: 0.into(),
            slow_bytes: 0.into(),
            quota_bytes: u64::MAX.into(),
            overdrawn_bytes: Arc::default(),
            was_short: false.into(),
        }
    }

    pub fn set_quota(&self, bytes: u64) {
        self.quota_bytes.store(bytes, Relaxed);
    }

    /// For the members' unsettled records.
    fn pool_bytes(&self) -> u64 {
        (self.quota_bytes.load(Relaxed) / 4).clamp(POOL_BYTES.0, POOL_BYTES.1)
    }

    /// Each of so many workers has three of these: for its reads under way, its writes, and what its links have yet to send.
    pub fn worker_pool_bytes(&self, workers: usize) -> usize {
        let quota = self.quota_bytes.load(Relaxed);
        let shared = (quota / 8).clamp(OPERATIONS_BYTES.0, OPERATIONS_BYTES.1) + quota / 32;
        (shared / workers as u64).clamp(WORKER_POOL_BYTES.0, WORKER_POOL_BYTES.1) as usize
    }

    /// Counts what one worker's slow clients hold, and gives what the other workers' leave for them.
    pub fn room_for_slow_clients(&self, part: &AtomicU64, held_bytes: usize) -> usize {
        let own = in_steps(held_bytes as u64);
        recount(&self.slow_bytes, part, own);
        let shared = SLOW_BYTES + self.quota_bytes.load(Relaxed) / 32;
        shared.saturating_sub(self.slow_bytes.load(Relaxed) - own) as usize
    }

    pub fn unsettled_bytes(&self) -> u64 {
        self.unsettled_bytes.load(Relaxed)
    }

    pub fn count(&self, share: &Share, member: Option<&Replica>) {
        let (used, unsettled) =
            member.map_or((0, 0), |it| (it.memory_bytes(), it.unsettled_bytes()));
        self.count_bytes(share, used, unsettled);
        self.count_promises(share, member.map_or(0, Replica::promised_bytes));
    }

    fn count_bytes(&self, share: &Share, used: u64, unsettled: u64) {
        recount(&self.used_bytes, &share.used_bytes, used);
        recount(&self.unsettled_bytes, &share.unsettled_bytes, in_steps(unsettled));
    }

    fn count_promises(&self, share: &Share, bytes: u64) {
        recount(&self.promised_bytes, &share.promised_bytes, in_steps(bytes));
    }

    /// A shard may have as much of the pool as is left free, so those that cannot settle leave room for the rest.
    /// The writes that have been promised room may take half a pool more.
    pub fn quotas_of(&self, share: &Share) -> Quotas {
        let claimed = self.unsettled_bytes() + share.unsettled_bytes.load(Relaxed);
        let (pool, registers) = (self.pool_bytes(), self.quota());
        let most_promised = PROMISED_BYTES + self.quota_bytes.load(Relaxed) / 8;
        Quotas {
            registers,
            unsettled: standing(claimed, pool, pool / 2),
            must_forget: self.promised_bytes.load(Relaxed) >= most_promised,
            may_overdraw: registers == Quota::Spent
                && share.is_needed.load(Relaxed)
                && self.within_margins(0, MARGINS_FOR_FINISHING) != Quota::Spent,
        }
    }

    pub fn quota(&self) -> Quota {
        self.quota_after(0)
    }

    /// As it will be once the members hold so much more.
    pub fn quota_after(&self, coming_bytes: u64) -> Quota {
        self.within_margins(coming_bytes, 1)
    }

    fn within_margins(&self, coming_bytes: u64, margins: u64) -> Quota {
        let quota = self.quota_bytes.load(Relaxed);
        let margin = margins * (quota / MARGIN_PART + MARGIN_BYTES);
        standing(self.used_bytes.load(Relaxed) + coming_bytes, quota, margin)
    }
}

fn recount(total: &AtomicU64, part: &AtomicU64, bytes: u64) {
    let before = part.load(Relaxed);
    if bytes != before {
        part.store(bytes, Relaxed);
        total.fetch_add(bytes.wrapping_sub(before), Relaxed);
    }
}

fn in_steps(bytes: u64) -> u64 {
    bytes - bytes % STEP_BYTES
}

fn standing(bytes: u64, limit: u64, margin: u64) -> Quota {
    match bytes.checked_sub(limit) {
        None => Quota::Free,
        Some(over) if over < margin => Quota::Reached,
        Some(_) => Quota::Spent,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_that_are_on_their_way_use_up_the_margin() {
        let memory = Memory::new();
        memory.set_quota(16 << 20);
        memory.count_bytes(&Share::default(), 15 << 20, 0);
        let quotas = [0, 5, 6].map(|mib| memory.quota_after(mib << 20));
        assert_eq!(quotas, [Quota::Free, Quota::Reached, Quota::Spent]);
    }

    #[test]
    fn the_margin_has_room_for_the_writes_under_way_however_many_shards_share_it() {
        for (shards, quota_mib, margin_mib) in [(1, 16, 5), (512, 16, 5), (512, 160, 14)] {
            let memory = Memory::new();
            memory.set_quota(quota_mib << 20);
            let members = Vec::from_iter((0..shards).map(|_| Share::default()));
            let mut members = members.iter().cycle().take(100_000);
            let mut fill_while = |quota| {
                let taking = members.by_ref().take_while(|_| memory.quota() == quota);
                let grow =
                    |it: &Share| memory.count_bytes(it, it.used_bytes.load(Relaxed) + 4096, 0);
                taking.map(grow).count() as u64 * 4096
            };
            assert_eq!(fill_while(Quota::Free), quota_mib << 20);
            assert_eq!(fill_while(Quota::Reached), margin_mib << 20);
            assert_eq!(memory.quota(), Quota::Spent);
        }
    }

    #[test]
    fn a_shard_that_cannot_settle_leaves_the_others_room() {
        let (memory, [sick, sound]) = (Memory::new(), <[Share; 2]>::default());
        let quotas = [31, 32, 48].map(|mib| {
            memory.count_bytes(&sick, 0, mib << 20);
            [&sick, &sound].map(|it| memory.quotas_of(it).unsettled)
        });
        assert_eq!(quotas, [Quota::Free, Quota::Reached, Quota::Spent].map(|it| [it, Quota::Free]));
        memory.count(&sick, None);
        assert_eq!(memory.unsettled_bytes(), 0);
    }

    #[test]
    fn new_writes_wait_while_too_many_recent_ones_are_remembered() {
        let (memory, [busy, other]) = (Memory::new(), <[Share; 2]>::default());
        memory.set_quota(64 << 20);
        let quotas = [39, 40, 400, 0].map(|mib| {
            memory.count_promises(&busy, mib << 20);
            memory.quotas_of(&other).must_forget
        });
        assert_eq!(quotas, [false, true, true, false]);
    }

    #[test]
    fn one_workers_slow_clients_may_have_what_the_others_leave() {
        let (memory, [one, other]) = (Memory::new(), <[AtomicU64; 2]>::default());
        memory.set_quota(32 << 20);
        assert_eq!(memory.room_for_slow_clients(&one, 30 << 20), 65 << 20);
        assert_eq!(memory.room_for_slow_clients(&other, 1 << 20), 35 << 20);
    }

    #[test]
    fn only_a_member_that_is_needed_overdraws_and_only_so_far() {
        let (memory, share) = (Memory::new(), Share::default());
        memory.set_quota(16 << 20);
        let may_overdraw =
            [(false, 21), (true, 21), (true, 35), (true, 36)].map(|(is_needed, mib)| {
                share.is_needed.store(is_needed, Relaxed);
                memory.count_bytes(&share, mib << 20, 0);
                memory.quotas_of(&share).may_overdraw
            });
        assert_eq!(may_overdraw, [false, true, true, false]);
    }
}
