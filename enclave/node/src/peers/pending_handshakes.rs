//! The handshakes under way on the peer port, and who must leave when there are too many.
//!
//! Nobody is authenticated yet, so turning away the newest would let a stranger keep every peer out
//! by holding connections open. Instead the address that holds the most gives up its oldest.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Shutdown, TcpStream};

use pawl_core::Micros;

/// Time for an honest handshake, so that a burst of them from one host do not evict each other.
const GRACE: Micros = pawl_core::CONNECT_WAIT / 3;

pub(super) struct PendingHandshakes {
    places: usize,
    /// In order of arrival.
    handshakes: BTreeMap<u64, Pending>,
    arrivals: u64,
    /// How many have been evicted, and have yet to end.
    leaving: usize,
}

struct Pending {
    socket: TcpStream,
    from: IpAddr,
    since: Micros,
}

impl PendingHandshakes {
    /// A handshake holds two descriptors of its socket, and the one that it evicted may still hold one.
    pub const FILES_PER_PLACE: usize = 3;

    pub fn new(places: usize) -> PendingHandshakes {
        PendingHandshakes { places, handshakes: BTreeMap::new(), arrivals: 0, leaving: 0 }
    }

    /// Gives the number to leave with, or `None` if there is no room.
    pub fn enter(&mut self, socket: &TcpStream, from: IpAddr, now: Micros) -> Option<u64> {
        if self.handshakes.len() >= self.places {
            let whom = self.whom_to_evict(from, now).filter(|_| self.leaving < self.places)?;
            let evicted = self.handshakes.remove(&whom)?;
            self.leaving += 1;
            // Its task wakes with an error, and ends.
            evicted.socket.shutdown(Shutdown::Both).ok();
        }
        self.arrivals += 1;
        let handshake = Pending { socket: socket.try_clone().ok()?, from, since: now };
        self.handshakes.insert(self.arrivals, handshake);
        Some(self.arrivals)
    }

    /// To be called as its task ends.
    pub fn leave(&mut self, number: u64) {
        self.leaving -= usize::from(self.handshakes.remove(&number).is_none());
    }

    fn whom_to_evict(&self, newcomer: IpAddr, now: Micros) -> Option<u64> {
        let mut held = HashMap::<IpAddr, usize>::from([(newcomer, 1)]);
        self.handshakes
            .values()
            .for_each(|handshake| *held.entry(handshake.from).or_default() += 1);
        let most = *held.values().max()?;
        let (&number, oldest) =
            self.handshakes.iter().find(|(_, handshake)| held[&handshake.from] == most)?;
        (held[&newcomer] < most || now >= oldest.since + GRACE).then_some(number)
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    const MOST_HANDSHAKES: usize = 128;

    #[test]
    fn a_flood_makes_way_for_another_address_at_once_and_for_its_own_in_time() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut pending, [peer, flood]) =
            (PendingHandshakes::new(MOST_HANDSHAKES), [1, 2].map(|it| [10, 0, 0, it].into()));
        let first = pending.enter(&socket, peer, 0).unwrap();
        let admitted =
            (0..2 * MOST_HANDSHAKES).filter_map(|_| pending.enter(&socket, flood, 0)).count();
        assert_eq!(admitted, MOST_HANDSHAKES - 1);

        assert!(pending.enter(&socket, peer, 0).is_some());
        assert!(pending.enter(&socket, flood, GRACE - 1).is_none());
        assert!(pending.enter(&socket, flood, GRACE).is_some());
        assert!(
            pending.handshakes.len() == MOST_HANDSHAKES && pending.handshakes.contains_key(&first)
        );
    }

    #[test]
    fn the_evicted_count_until_they_have_ended() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut pending, flood) = (PendingHandshakes::new(MOST_HANDSHAKES), [10, 0, 0, 1].into());
        let arrivals = 0..3 * MOST_HANDSHAKES as u64;
        let admitted =
            Vec::from_iter(arrivals.filter_map(|it| pending.enter(&socket, flood, it * GRACE)));
        assert_eq!(admitted.len(), 2 * MOST_HANDSHAKES);
        pending.leave(admitted[0]);
        assert!(pending.enter(&socket, flood, Micros::MAX).is_some());
    }
}
