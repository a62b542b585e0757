//! The addresses that have fetched this server's slot map, and so may run a cluster client.
//!
//! Such a client's other connections look like a plain client's, and it may add up every node's `DBSIZE`. One
//! refusal spoils that sum, so only the node that gave it the map needs to know.

use std::collections::HashMap;
use std::mem;
use std::net::{IpAddr, SocketAddr};

use parking_lot::Mutex;
use pawl_core::{MINUTE, Micros};

/// A cluster client may connect to a node long after it has fetched the map.
const MEMORY: Micros = 60 * MINUTE;
const MAX_ADDRESSES: usize = 1 << 15;

/// When each last did. Once the first table is full it replaces the second.
#[derive(Default)]
pub struct MapReaders(Mutex<[HashMap<IpAddr, Micros>; 2]>);

impl MapReaders {
    pub(crate) fn note(&self, client: SocketAddr, now: Micros) {
        let [newer, older] = &mut *self.0.lock();
        if newer.len() == MAX_ADDRESSES {
            *older = mem::take(newer);
        }
        newer.insert(client.ip(), now);
    }

    /// It goes by the connection's start, since a cluster client may keep that for days and fetch no other map.
    pub(crate) fn may_own(&self, client: SocketAddr, connected_at: Micros) -> bool {
        let fetched_at = self.0.lock().iter().find_map(|it| it.get(&client.ip()).copied());
        fetched_at.is_some_and(|at| at + MEMORY > connected_at)
    }
}
