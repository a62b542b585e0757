//! Which node to ask about each slot, kept fresh from outside the lanes.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicU64};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;
use std::{iter, thread};

use pawl_resp::SLOTS;
use rand::seq::IndexedRandom;

use crate::Sample;
use crate::dialer::Dialer;

pub struct SlotMap {
    owners: Vec<AtomicU16>,
    changes: AtomicU64,
}

/// Polling, unlike refreshing after an error, also finds the way round a node that has frozen.
const REFRESH: Duration = Duration::from_millis(500);
const ASKED_AT_ONCE: usize = 8;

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
        let mut groups = nodes.chunks(ASKED_AT_ONCE);
        groups.find_map(|informants| self.refresh(dialer, nodes, informants, 10 * REFRESH));
    }

    /// Keeps asking one node until `ended` hangs up. When it fails, several are drawn and asked at
    /// once, because its neighbours in the list have probably failed with it.
    pub fn follow(&self, dialer: &Dialer, nodes: &[SocketAddr], ended: &Receiver<()>) {
        let (mut informant, mut pause) = (None, REFRESH);
        while ended.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
            let draw = || nodes.sample(&mut rand::rng(), ASKED_AT_ONCE).copied().collect();
            let informants = informant.map_or_else(draw, |node| vec![node]);
            informant = self.refresh(dialer, nodes, &informants, REFRESH);
            pause = if informant.is_some() { REFRESH } else { REFRESH / 10 };
        }
    }

    /// Takes the map of the informant that answers first, and names it.
    fn refresh(
        &self,
        dialer: &Dialer,
        nodes: &[SocketAddr],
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
        Some(informant)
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
        let (map, began) = (SlotMap::default(), Instant::now());
        map.fill(&Dialer::new(&Target::new(nodes.clone())).unwrap(), &nodes);
        assert_eq!(map.owner(0), Some(3));
        assert!(began.elapsed() < 10 * REFRESH);
    }
}
