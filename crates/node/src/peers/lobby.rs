//! The handshakes under way on the peer port, and who must leave when there are too many.
//!
//! Nobody is authenticated yet, so turning away the newest would let a stranger keep every peer out
//! by holding connections open. Instead the address that holds the most gives up its oldest.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Shutdown, TcpStream};

use pawl_core::Micros;

const SEATS: usize = 128;
/// Time for an honest handshake, so that a burst of them from one host do not evict each other.
const GRACE: Micros = 500_000;

#[derive(Default)]
pub(super) struct Lobby {
    /// In order of arrival.
    guests: BTreeMap<u64, Guest>,
    arrivals: u64,
}

struct Guest {
    socket: TcpStream,
    from: IpAddr,
    since: Micros,
}

impl Lobby {
    /// Gives the number to leave with, or `None` if there is no room.
    pub fn enter(&mut self, socket: &TcpStream, from: IpAddr, now: Micros) -> Option<u64> {
        if self.guests.len() >= SEATS {
            let evicted = self.guests.remove(&self.whom_to_evict(from, now)?)?;
            // Its thread wakes with an error, and ends.
            evicted.socket.shutdown(Shutdown::Both).ok();
        }
        self.arrivals += 1;
        let guest = Guest { socket: socket.try_clone().ok()?, from, since: now };
        self.guests.insert(self.arrivals, guest);
        Some(self.arrivals)
    }

    pub fn leave(&mut self, number: u64) {
        self.guests.remove(&number);
    }

    fn whom_to_evict(&self, newcomer: IpAddr, now: Micros) -> Option<u64> {
        let mut held = HashMap::<IpAddr, usize>::from([(newcomer, 1)]);
        self.guests.values().for_each(|guest| *held.entry(guest.from).or_default() += 1);
        let most = *held.values().max()?;
        let (&number, oldest) = self.guests.iter().find(|(_, guest)| held[&guest.from] == most)?;
        (held[&newcomer] < most || now >= oldest.since + GRACE).then_some(number)
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_flood_makes_way_for_another_address_at_once_and_for_its_own_in_time() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut lobby, [peer, flood]) = (Lobby::default(), [1, 2].map(|it| [10, 0, 0, it].into()));
        let first = lobby.enter(&socket, peer, 0).unwrap();
        let admitted = (0..2 * SEATS).filter_map(|_| lobby.enter(&socket, flood, 0)).count();
        assert_eq!(admitted, SEATS - 1);

        assert!(lobby.enter(&socket, peer, 0).is_some());
        assert!(lobby.enter(&socket, flood, GRACE - 1).is_none());
        assert!(lobby.enter(&socket, flood, GRACE).is_some());
        assert!(lobby.guests.len() == SEATS && lobby.guests.contains_key(&first));
    }
}
