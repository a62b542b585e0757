//! The memory that each user's watches take on one thread.
//!
//! A user may have as much as is left free. So each leaves room for those that come later, however many they are.

use std::collections::BTreeMap;

use slab::Slab;

/// The most that one user can have if there is no other. It holds a million watches with keys of up to 120 bytes.
pub const MAX_WATCH_BYTES: usize = 256 << 20;

pub(super) type AccountId = u16;

#[derive(Clone, Default)]
pub(super) struct Accounts {
    ids: BTreeMap<Box<str>, AccountId>,
    /// By id.
    bytes: Slab<usize>,
    total_bytes: usize,
}

impl Accounts {
    /// The user's account, if it has room for so many more bytes.
    pub fn with_room(&mut self, user: &str, bytes: usize, pool_bytes: usize) -> Option<AccountId> {
        let known = self.ids.get(user).copied();
        let held = known.map_or(0, |id| self.bytes[id.into()]);
        if held + bytes > pool_bytes.saturating_sub(self.total_bytes + bytes) {
            return None;
        }
        known.or_else(|| {
            let id = self.bytes.vacant_key().try_into().ok()?;
            self.bytes.insert(0);
            Some(*self.ids.entry(user.into()).or_insert(id))
        })
    }

    pub fn charge(&mut self, id: AccountId, bytes: usize) {
        self.bytes[id.into()] += bytes;
        self.total_bytes += bytes;
    }

    /// An account is closed once it is empty.
    pub fn refund(&mut self, id: AccountId, bytes: usize) {
        self.bytes[id.into()] -= bytes;
        self.total_bytes -= bytes;
        if self.bytes[id.into()] == 0 {
            self.bytes.remove(id.into());
            self.ids.retain(|_, it| *it != id);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.total_bytes == 0
    }
}
