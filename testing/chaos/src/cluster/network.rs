//! Cuts and slows links without root, by carrying them through TCP proxies.
//!
//! A cut link swallows bytes and says nothing, as a dead route does. TLS cannot resume after a
//! gap, so a connection that lost bytes is reset when its link comes back.

use std::collections::HashMap;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;

/// How soon a quiet connection that lost bytes notices that its link is back.
const POLL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum End {
    Node(usize),
    Operator,
    /// Whoever dials the client addresses that the nodes advertise.
    Clients,
}

/// The condition of one direction of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Link {
    Open,
    Cut,
    /// Holds each burst of bytes this long.
    Slow(Duration),
}

/// The sender and the receiver.
type Direction = (End, End);

/// Dropping it closes the proxies.
#[derive(Default)]
pub struct Network {
    links: Mutex<HashMap<Direction, Arc<Mutex<Link>>>>,
    proxies: Mutex<Vec<SocketAddr>>,
    carried: Arc<AtomicU64>,
}

impl Network {
    /// Sets the condition of all that `from` sends, on the links that have proxies.
    pub fn set_outgoing(&self, from: End, link: Link) {
        self.set(|sender, _| sender == from, link);
    }

    pub fn set_incoming(&self, to: End, link: Link) {
        self.set(|_, receiver| receiver == to, link);
    }

    pub fn isolate(&self, end: End) {
        self.set(|sender, receiver| sender == end || receiver == end, Link::Cut);
    }

    /// By all the proxies, both ways.
    pub fn bytes_carried(&self) -> u64 {
        self.carried.load(Relaxed)
    }

    pub fn heal(&self) {
        self.set(|_, _| true, Link::Open);
    }

    /// Sets the condition of each direction that `chosen` picks by its sender and its receiver.
    ///
    /// # Panics
    /// If none of them has a proxy, since the fault would then quietly not happen.
    pub fn set(&self, chosen: impl Fn(End, End) -> bool, link: Link) {
        let links = self.links.lock();
        let links = links.iter().filter(|((from, to), _)| chosen(*from, *to));
        let changed = links.map(|(_, condition)| *condition.lock() = link).count();
        assert!(changed > 0 || link == Link::Open, "the plan has no proxy on these links");
    }

    /// Opens a proxy by which `dialler` reaches `listener`, and returns its address.
    pub(super) fn proxy(
        &self,
        [dialler, listener]: [End; 2],
        target: SocketAddr,
    ) -> io::Result<SocketAddr> {
        let [there, back] = [(dialler, listener), (listener, dialler)].map(|ends| {
            Arc::downgrade(
                self.links.lock().entry(ends).or_insert_with(|| Arc::new(Link::Open.into())),
            )
        });
        let socket = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let address = socket.local_addr()?;
        self.proxies.lock().push(address);
        let carried = Arc::clone(&self.carried);
        thread::Builder::new().spawn(move || {
            for near in socket.incoming().take_while(|_| there.strong_count() > 0) {
                // If the target is off, the dialler sees its connection closed and tries again.
                let _ = near.and_then(|near| {
                    join(near, TcpStream::connect(target)?, &there, &back, &carried)
                });
            }
        })?;
        Ok(address)
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.links.get_mut().clear();
        // Each listening thread wakes, finds its link gone, and ends.
        self.proxies.get_mut().iter().for_each(|address| drop(TcpStream::connect(address)));
    }
}

type Condition = Weak<Mutex<Link>>;

fn join(
    near: TcpStream,
    far: TcpStream,
    there: &Condition,
    back: &Condition,
    carried: &Arc<AtomicU64>,
) -> io::Result<()> {
    let (near, far) = (Arc::new(near), Arc::new(far));
    for (from, to, link) in [(near.clone(), far.clone(), there.clone()), (far, near, back.clone())]
    {
        let carried = Arc::clone(carried);
        thread::Builder::new().spawn(move || {
            let _ = carry(&from, &to, &link, &carried);
            let _ = (from.shutdown(Shutdown::Both), to.shutdown(Shutdown::Both));
        })?;
    }
    Ok(())
}

fn carry(
    mut from: &TcpStream,
    mut to: &TcpStream,
    link: &Condition,
    carried: &AtomicU64,
) -> io::Result<()> {
    let condition = || link.upgrade().map(|link| *link.lock());
    to.set_nodelay(true)?;
    let mut buffer = vec![0; 256 << 10];
    loop {
        let length = from.read(&mut buffer)?;
        if let Some(Link::Slow(delay)) = condition() {
            thread::sleep(delay);
        }
        match condition() {
            Some(Link::Cut) => break,
            Some(_) if length > 0 => to.write_all(&buffer[..length])?,
            _ => return Ok(()),
        }
        carried.fetch_add(length as u64, Relaxed);
    }
    from.set_read_timeout(Some(POLL))?;
    while condition() == Some(Link::Cut) {
        match from.read(&mut buffer) {
            Ok(1..) => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            // The sender has hung up, which a dead route does not pass on either.
            _ => thread::sleep(POLL),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_one_way_cut_loses_bytes_that_way_only_and_resets_when_healed() {
        let server = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let network = Network::default();
        let proxy = network.proxy([End::Node(0), End::Node(1)], server.local_addr().unwrap());
        let mut near = TcpStream::connect(proxy.unwrap()).unwrap();
        let (mut far, _) = server.accept().unwrap();

        network.set_outgoing(End::Node(0), Link::Cut);
        near.write_all(b"lost").unwrap();
        far.write_all(b"kept").unwrap();
        let mut heard = [0; 4];
        near.read_exact(&mut heard).unwrap();
        assert_eq!(&heard, b"kept");
        far.set_read_timeout(Some(5 * POLL)).unwrap();
        // Unlike `read`, this tries again if a signal interrupts it.
        assert_eq!(far.read_exact(&mut heard[..1]).unwrap_err().kind(), ErrorKind::WouldBlock);

        network.heal();
        far.set_read_timeout(None).unwrap();
        assert_eq!(far.read(&mut heard).unwrap(), 0);
    }
}
