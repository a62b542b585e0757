//! Which node to ask about each slot, kept fresh from outside the lanes.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicU64};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use pawl_resp::SLOTS;

use crate::Sample;
use crate::dialer::Dialer;

pub struct SlotMap {
    owners: Vec<AtomicU16>,
    changes: AtomicU64,
}

/// Polling, unlike refreshing after an error, also finds the way round a node that has frozen.
const REFRESH: Duration = Duration::from_millis(500);

impl Default for SlotMap {
    fn default() -> Self {
        Self { owners: (0..SLOTS).map(|_| Sample::NOWHERE.into()).collect(), changes: 0.into() }
    }
}

impl SlotMap {
    pub fn owner(&self, slot: u16) -> Option<usize> {
        let owner = self.owners[usize::from(slot)].load(Relaxed);
        (owner != Sample::NOWHERE).then_some(owner.into())
    }

    /// Rises whenever a slot moves.
    pub fn changes(&self) -> u64 {
        self.changes.load(Relaxed)
    }

    /// Takes the map of the first node that answers.
    pub fn fill(&self, dialer: &Dialer, nodes: &[SocketAddr]) {
        nodes.iter().any(|&node| self.refresh(dialer, nodes, node, 10 * REFRESH));
    }

    /// Keeps asking one node, and turns to the next when it fails, until `ended` hangs up.
    pub fn follow(&self, dialer: &Dialer, nodes: &[SocketAddr], ended: &Receiver<()>) {
        let (mut informant, mut pause) = (0, REFRESH);
        while ended.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
            pause = REFRESH;
            if !self.refresh(dialer, nodes, nodes[informant], REFRESH) {
                informant = (informant + 1) % nodes.len();
                pause = REFRESH / 10;
            }
        }
    }

    fn refresh(
        &self,
        dialer: &Dialer,
        nodes: &[SocketAddr],
        informant: SocketAddr,
        patience: Duration,
    ) -> bool {
        let Ok(ranges) = dialer.fetch_slots(informant, patience) else { return false };
        let mut moved = false;
        for (slots, address) in ranges {
            let known = nodes.iter().position(|&node| node == address);
            let owner = known.map_or(Sample::NOWHERE, |node| node as u16);
            for entry in self.owners.get(slots).unwrap_or_default() {
                if entry.load(Relaxed) != owner {
                    entry.store(owner, Relaxed);
                    moved = true;
                }
            }
        }
        self.changes.fetch_add(moved.into(), Relaxed);
        true
    }
}
