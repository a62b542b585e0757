//! Which eras a server had heard of before each connection came, for a port with no TLS.
//!
//! A connection that waits to be accepted came after the listener was last found empty, unless the network has held the
//! end of its handshake. Only the kernel knows how long that took. So the times here are all by the kernel's own clock,
//! whose rate then makes no difference.

use std::collections::VecDeque;

use pawl_core::{Micros, Sightings};

/// A connection that is older than this many changes is taken to be as old as the listener.
const MOST_CHANGES: usize = 256;

#[derive(Default)]
pub struct Arrivals {
    before_listening: Sightings,
    /// Each later count, and a time by which it had been reached. Oldest first.
    changes: VecDeque<(Sightings, Micros)>,
}

impl Arrivals {
    pub fn new(before_listening: Sightings) -> Arrivals {
        Arrivals { before_listening, changes: VecDeque::new() }
    }

    /// The count must be from before the listener was looked at.
    pub fn on_none_waiting(&mut self, sightings: Sightings, now: impl FnOnce() -> Micros) {
        if sightings != self.sightings_before(Micros::MAX) {
            self.changes.drain(..self.changes.len().saturating_sub(MOST_CHANGES - 1));
            self.changes.push_back((sightings, now()));
        }
    }

    /// For a connection that has just been accepted, and whose handshake began no earlier than this.
    pub fn sightings_before(&self, began_at: Micros) -> Sightings {
        let latest = self.changes.iter().rfind(|&&(_, reached_at)| reached_at < began_at);
        latest.map_or(self.before_listening, |&(sightings, _)| sightings)
    }
}
