//! The watchers of each register. Most registers have one, which takes eight bytes and no allocation.

use slab::Slab;

use super::WatcherId;
use super::tracker::RegisterId;

/// A watcher, and the register's place among its watches.
pub(super) type Link = (WatcherId, u32);

/// No watcher has these ids.
const NONE: WatcherId = WatcherId::MAX;
const LISTED: WatcherId = WatcherId::MAX - 1;

#[derive(Clone, Default)]
pub(super) struct Links {
    /// By register: its only link, or [`NONE`], or [`LISTED`] and a place in `lists`.
    slots: Vec<Link>,
    lists: Slab<Vec<Link>>,
}

impl Links {
    pub fn of(&self, register: RegisterId) -> &[Link] {
        match self.slots.get(register as usize) {
            None | Some((NONE, _)) => &[],
            Some(&(LISTED, list)) => &self.lists[list as usize],
            Some(only) => std::slice::from_ref(only),
        }
    }

    /// Gives its index among the register's links.
    pub fn push(&mut self, register: RegisterId, link: Link) -> u32 {
        self.slots.resize(self.slots.len().max(register as usize + 1), (NONE, 0));
        let slot = &mut self.slots[register as usize];
        match *slot {
            (NONE, _) => *slot = link,
            (LISTED, list) => self.lists[list as usize].push(link),
            only => *slot = (LISTED, self.lists.insert(vec![only, link]) as u32),
        }
        self.of(register).len() as u32 - 1
    }

    /// Gives the link that now has this index, if one does.
    pub fn swap_remove(&mut self, register: RegisterId, index: u32) -> Option<Link> {
        if let (LISTED, list) = self.slots[register as usize] {
            let links = &mut self.lists[list as usize];
            links.swap_remove(index as usize);
            if !links.is_empty() {
                return links.get(index as usize).copied();
            }
            self.lists.remove(list as usize);
        }
        self.slots[register as usize] = (NONE, 0);
        None
    }
}
