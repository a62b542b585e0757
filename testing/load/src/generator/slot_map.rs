//! Which node to ask about each slot, kept fresh from outside the lanes.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicU64};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;
use std::{iter, thread};

use parking_lot::Mutex;
use pawl_resp::SLOTS;
use rand::seq::IndexedRandom;

use crate::Sample;
use crate::dialer::Dialer;

pub struct SlotMap {
    /// The target's nodes, and then each other node that a map has named. An owner is an index into it.
    nodes: Mutex<Vec<SocketAddr>>,
    owners: Vec<AtomicU16>,
    changes: AtomicU64,
}

/// Polling, unlike refreshing after an error, also finds the way round a node that has frozen.
const REFRESH: Duration = Duration::from_millis(500);
const ASKED_AT_ONCE: usize = 8;

impl SlotMap {
    pub fn new(nodes: &[SocketAddr]) -> Self {
        let owners = (0..SLOTS).map(|_| Sample::NOWHERE.into()).collect();
        Self { nodes: nodes.to_vec().into(), owners, changes: 0.into() }
    }

    pub fn nodes(&self) -> Vec<SocketAddr> {
        self.nodes.lock().clone()
    }

    pub fn owner(&self, slot: u16) -> Option<usize> {
        let owner = self.owners[usize::from(slot)].load(Relaxed);
        (owner != Sample::NOWHERE).then_some(owner.into())
    }

    /// Rises whenever a slot moves.
    pub fn changes(&self) -> u64 {
        self.changes.load(Relaxed)
    }

    /// Takes the map of the first node that answers.
    pub fn fill(&self, dialer: &Dialer) {
        let nodes = self.nodes();
        let mut groups = nodes.chunks(ASKED_AT_ONCE);
        groups.find_map(|informants| self.refresh(dialer, informants, 10 * REFRESH));
    }

    /// Keeps asking one node until `ended` hangs up. When it fails, several are drawn and asked at
    /// once, because its neighbours in the list have probably failed with it.
    pub fn follow(&self, dialer: &Dialer, ended: &Receiver<()>) {
        let (mut informant, mut pause) = (None, REFRESH);
        while ended.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
            let draw = || self.nodes().sample(&mut rand::rng(), ASKED_AT_ONCE).copied().collect();
            let informants = informant.map_or_else(draw, |node| vec![node]);
            informant = self.refresh(dialer, &informants, REFRESH);
            pause = if informant.is_some() { REFRESH } else { REFRESH / 10 };
        }
    }

    /// Takes the map of the informant that answers first, and names it.
    fn refresh(
        &self,
        dialer: &Dialer,
        informants: &[SocketAddr],
        patience: Duration,
    ) -> Option<SocketAddr> {
        let (answer, answers) = mpsc::channel();
        for (&node, answer) in informants.iter().zip(iter::repeat(answer)) {
            let dialer = dialer.clone();
            thread::spawn(move || {
                answer.send((node, dialer.fetch_slots(node, patience).ok()?)).ok()
            });
        }
        let (informant, ranges) = answers.recv().ok()?;
        let mut moved = false;
        for (slots, address) in ranges {
            let owner = self.number(address);
            for entry in self.owners.get(slots).unwrap_or_default() {
                if entry.load(Relaxed) != owner {
                    entry.store(owner, Relaxed);
                    moved = true;
                }
            }
        }
        self.changes.fetch_add(moved.into(), Relaxed);
        Some(informant)
    }

    fn number(&self, address: SocketAddr) -> u16 {
        let mut nodes = self.nodes.lock();
        let known = nodes.iter().position(|&node| node == address);
        known.unwrap_or_else(|| {
            nodes.push(address);
            nodes.len() - 1
        }) as u16
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;
    use std::time::Instant;

    use super::*;
    use crate::Target;

    #[test]
    fn silent_nodes_do_not_hold_up_the_map_of_one_that_answers() {
        let listeners = [(); 4].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let nodes: Vec<_> = listeners.iter().map(|it| it.local_addr().unwrap()).collect();
        let [_silent @ .., answering] = listeners;
        let port = nodes[3].port();
        let slots = format!("*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n$9\r\n127.0.0.1\r\n:{port}\r\n");
        thread::spawn(move || {
            let (mut socket, _) = answering.accept().unwrap();
            for reply in ["+PONG\r\n", &slots] {
                assert!(socket.read(&mut [0; 64]).unwrap() > 0);
                socket.write_all(reply.as_bytes()).unwrap();
            }
        });
        let (map, began) = (SlotMap::new(&nodes), Instant::now());
        map.fill(&Dialer::new(&Target::new(nodes)).unwrap());
        assert_eq!(map.owner(0), Some(3));
        assert!(began.elapsed() < 10 * REFRESH);
    }
}
