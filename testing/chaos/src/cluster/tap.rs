//! Records the orders and manifests that the operator sends, so that they can be sent again.
//!
//! It opens both ends of each connection with their own keys. A real host has neither key and cannot
//! get a replay through TLS, so this tests the defence behind that one.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use anyhow::ensure;
use parking_lot::Mutex;
use pawl_core::NodeId;
use pawl_plan::OperatorFolder;
use pawl_trust::{Addresses, NodeFolder, Roster};
use pawl_wire::{Channel, Frame, Hello, Lane};

use super::{Cluster, PATIENCE, wait_for};

/// Dropping it gives the operator the true addresses back.
pub struct Tap<'a> {
    cluster: &'a Cluster,
    relays: BTreeMap<usize, (SocketAddr, Arc<Relay>)>,
}

struct Relay {
    node: NodeId,
    as_node: Arc<Roster>,
    as_operator: Arc<Roster>,
    recorded: Mutex<Vec<Frame>>,
    is_cut: AtomicBool,
    holds_dismissals: AtomicBool,
}

impl<'a> Tap<'a> {
    /// Stands between the operator and each of the nodes, for the commands that begin from now on.
    pub fn open(cluster: &'a Cluster, nodes: &[usize]) -> anyhow::Result<Self> {
        let mut tap = Self { cluster, relays: BTreeMap::new() };
        let as_operator = OperatorFolder::open(&cluster.dir())?.roster;
        for &node in nodes {
            let relay = Arc::new(Relay {
                node: node as NodeId,
                as_node: NodeFolder::open(&cluster.node_dir(node))?.roster,
                as_operator: Arc::clone(&as_operator),
                recorded: Mutex::default(),
                is_cut: false.into(),
                holds_dismissals: false.into(),
            });
            let (listener, weak) =
                (TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?, Arc::downgrade(&relay));
            tap.relays.insert(node, (listener.local_addr()?, relay));
            thread::Builder::new().spawn(move || {
                for socket in listener.incoming().flatten() {
                    let Some(relay) = weak.upgrade() else { return };
                    thread::spawn(move || relay.carry(socket));
                }
            })?;
        }
        tap.route(|_, relay| relay)?;
        Ok(tap)
    }

    /// While it is cut, the operator reaches no node, and so tells none of a newer manifest.
    pub fn set_cut(&self, is_cut: bool) {
        self.relays.values().for_each(|(_, relay)| relay.is_cut.store(is_cut, Relaxed));
    }

    /// From now on, a link falls silent at an order to exit, which is recorded and not passed on.
    pub fn hold_dismissals(&self) {
        self.relays.values().for_each(|(_, relay)| relay.holds_dismissals.store(true, Relaxed));
    }

    /// Sends the node, in order, the `wanted` frames among those that it was ever sent. Returns how
    /// many of them were orders, once it has handled them all.
    pub fn replay(&self, node: usize, wanted: impl Fn(&Frame) -> bool) -> anyhow::Result<usize> {
        let (_, relay) = &self.relays[&node];
        let (mut link, _) = wait_for(&format!("node {node} to listen"), || Ok(relay.dial().ok()))?;
        link.socket.set_read_timeout(Some(PATIENCE))?;
        let mut orders = 0;
        for frame in relay.recorded.lock().iter().filter(|frame| wanted(frame)) {
            link.send(frame)?;
            orders += usize::from(matches!(frame, Frame::Orders(_) | Frame::Dismissal(_)));
        }
        link.send(&Frame::Survey)?;
        ensure!(matches!(link.receive()?, Frame::Status(_)), "node {node} sent no status");
        Ok(orders)
    }

    fn route(&self, address: impl Fn(usize, SocketAddr) -> SocketAddr) -> anyhow::Result<()> {
        let mut addresses = Addresses::load(&self.cluster.dir())?;
        for (&node, &(relay, _)) in &self.relays {
            addresses.nodes[node].peer = address(node, relay).into();
        }
        Ok(addresses.save(&self.cluster.dir())?)
    }
}

impl Drop for Tap<'_> {
    fn drop(&mut self) {
        // If this fails, so does the next command.
        let _ = self.route(|node, _| self.cluster.peer_address(node));
        for (address, relay) in std::mem::take(&mut self.relays).into_values() {
            drop(relay);
            // The listening thread wakes, finds its relay gone, and ends.
            drop(TcpStream::connect(address));
        }
    }
}

impl Relay {
    /// It claims to have the newest manifest, so the node speaks only when it is asked.
    fn dial(&self) -> Result<(Channel, Hello), pawl_wire::Error> {
        let hello = Hello {
            manifest_serial: u64::MAX,
            incarnation: 0,
            lane: Lane::Status,
            access: None,
            outlook: Default::default(),
        };
        Channel::dial(&self.as_operator, self.node, &hello)
    }

    fn carry(&self, socket: TcpStream) -> anyhow::Result<()> {
        let (mut node, hello) = self.dial()?;
        let (mut operator, _) = Channel::accept(&self.as_node, socket, || hello)?;
        operator.socket.set_read_timeout(None)?;
        loop {
            let frame = operator.receive()?;
            ensure!(!self.is_cut.load(Relaxed), "the link is cut");
            if matches!(frame, Frame::Dismissal(_)) && self.holds_dismissals.load(Relaxed) {
                self.recorded.lock().push(frame);
                loop {
                    operator.receive::<Frame>()?;
                }
            }
            node.send(&frame)?;
            match frame {
                Frame::Orders(_) | Frame::Dismissal(_) | Frame::Manifest(_) => {
                    self.recorded.lock().push(frame)
                }
                Frame::Survey | Frame::ListLost { .. } => {
                    operator.send(&node.receive::<Frame>()?)?
                }
                // A newer list of users comes ahead of the reply.
                Frame::Claim { .. } => loop {
                    let reply: Frame = node.receive()?;
                    operator.send(&reply)?;
                    if matches!(reply, Frame::Turn { .. }) {
                        break;
                    }
                },
                _ => {}
            }
        }
    }
}
