//! Opens links. All handshakes share one thread, so that no event loop waits for a name lookup, a
//! dead machine or a handshake, and a node's threads do not grow with its peers.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::mem::discriminant;
use std::net::{SocketAddr, TcpListener};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::anyhow;
use parking_lot::Mutex;
use pawl_core::{Drainable, INTERVAL, Lineage, MEMORY, NodeId, ProcessId, Untaken};
use pawl_trust::{Address, Identity, Roster};
use pawl_wire::{CONNECT_TIMEOUT, Channel, Error, Hello, Lane, Opening, introduction};
use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::{TcpSocket, TcpStream};
use tokio::runtime::{self, Runtime};
use tokio::task::spawn_blocking;
use tokio::time::{timeout, timeout_at};

use super::pending_handshakes::PendingHandshakes;
use super::porch::{Caller, Porch};
use crate::connection::Link;
use crate::layout::Layout;
use crate::state::{Mail, Node};

/// Name lookups and introductions block, so each has a thread while it lasts.
const MOST_BLOCKING_THREADS: usize = 64;
/// The size that Linux falls back to if it is set to look for black holes. The SYN names it, so it binds both ends.
const SMALL_SEGMENT_BYTES: u32 = 1024;
const WAITING_PER_PLACE: usize = 2;
/// The most files that callers can hold, for each of the places that [`accept`] is given.
pub(crate) const FILES_PER_PLACE: usize =
    WAITING_PER_PLACE + 2 * PendingHandshakes::FILES_PER_PLACE;

/// For [`Node::handshakes`].
pub(crate) fn new_runtime() -> io::Result<Runtime> {
    let mut builder = runtime::Builder::new_current_thread();
    builder.enable_all().max_blocking_threads(MOST_BLOCKING_THREADS).thread_name("lookup").build()
}

/// Accepts peers, the operator and the observer, for ever. They have this many places for handshakes.
pub(crate) fn accept(node: &Arc<Node>, listener: TcpListener, places: usize) -> anyhow::Result<()> {
    let mut porch = Porch::new(listener, node.folder.peer_tls.knock, WAITING_PER_PLACE * places)?;
    // Each has its own places, so no flood of strangers takes one from a member.
    let [members, strangers] =
        [places; 2].map(|it| Arc::new(Mutex::new(PendingHandshakes::new(it))));
    node.handshakes.spawn(super::moved::follow_peers(Arc::clone(node)));
    loop {
        for caller in porch.take_turn()? {
            let pending = if caller.has_knocked { &members } else { &strangers };
            begin_answer(node, caller, pending);
        }
    }
}

fn begin_answer(node: &Arc<Node>, caller: Caller, pending: &Arc<Mutex<PendingHandshakes>>) {
    let Some(number) = pending.lock().enter(&caller.socket, caller.from, node.now()) else {
        return;
    };
    let (runtime, node, pending) = (&node.handshakes, Arc::clone(node), Arc::clone(pending));
    runtime.spawn(async move {
        let from = caller.from;
        match answer(&node, caller).await {
            Ok(Some(link)) => node.mailbox(link.lane).post(Mail::Accepted(link)),
            Ok(None) => {}
            Err(error) => log_failure(&node, None, &from, &error),
        }
        pending.lock().leave(number);
    });
}

/// Gives no link if the caller came only to hand over a manifest, or to fetch one.
async fn answer(node: &Arc<Node>, caller: Caller) -> Result<Option<Box<Link>>, Error> {
    let (layout, drains) = (node.layout(), node.drains());
    if caller.is_introduction {
        let node = Arc::clone(node);
        let receive = move || {
            caller.socket.set_nonblocking(false)?;
            if let Some(manifest) = introduction::receive(&caller.socket, &layout.roster)? {
                // Nothing follows it.
                node.offer_manifest(manifest, &caller.from).ok();
            }
            Ok(None)
        };
        return spawn_blocking(receive).await.map_err(io::Error::from)?;
    }
    let opening = Opening::accept(&layout.roster, || node.hello(Lane::Status, &layout))?;
    let (channel, hello) = open(TcpStream::from_std(caller.socket)?, opening).await?;
    admit(node, &layout, channel, hello, drains).map(Some)
}

/// The result comes to `lane`'s mailbox.
pub(super) fn dial(node: &Arc<Node>, peer: NodeId, lane: Lane, has_small_packets: bool) {
    let (runtime, node) = (&node.handshakes, Arc::clone(node));
    runtime.spawn(async move {
        let link = call(&node, peer, lane, has_small_packets).await;
        node.mailbox(lane).post(Mail::Dialled(peer, link));
    });
}

async fn call(
    node: &Arc<Node>,
    peer: NodeId,
    lane: Lane,
    has_small_packets: bool,
) -> Option<Box<Link>> {
    let (layout, drains) = (node.layout(), node.drains());
    let address = &layout.roster.addresses.get(usize::from(peer))?.peer;
    let mut opening = pin!(async {
        let socket = connect(address, has_small_packets).await?;
        open(socket, Opening::dial(&layout.roster, peer, || node.hello(lane, &layout))?).await
    });
    // A frozen machine would hold this up for seconds after a spare had taken its place.
    let opened = loop {
        if let Ok(opened) = timeout(Duration::from_micros(INTERVAL), &mut opening).await {
            break opened;
        }
        if node.layout().roster.addresses.get(usize::from(peer))?.peer != *address {
            return None;
        }
    };
    // The status loop dials every peer that matters, and goes on until it is let in. A plan's
    // manifest is news to nobody.
    if opened.as_ref().is_err_and(Error::may_need_manifest) && lane == Lane::Status {
        if layout.serial() > 0 && !node.is_disputed(&layout) {
            let roster = Arc::clone(&layout.roster);
            spawn_blocking(move || introduction::send(&roster, peer)).await.ok();
        }
        let node = Arc::clone(node);
        spawn_blocking(move || ask_whether_replaced(&node, peer));
    }
    let link = opened.and_then(|(channel, hello)| admit(node, &layout, channel, hello, drains));
    link.inspect_err(|error| log_failure(node, Some(peer), address, error)).ok()
}

/// Nobody calls a machine that has been replaced while it was away, or that is younger than a restored backup. Until
/// it knows, it holds on to its clients.
fn ask_whether_replaced(node: &Node, peer: NodeId) {
    let now = node.now();
    if node.asked_at.fetch_update(SeqCst, SeqCst, |at| (now >= at + MEMORY).then_some(now)).is_ok()
    {
        let (roster, machine) = (&node.layout().roster, node.folder.enclave.node());
        let theirs = introduction::fetch(roster, peer).ok().flatten();
        let theirs = theirs.and_then(|it| it.verify(&roster.obeyed).ok());
        let Some(manifest) = theirs.filter(|it| it.lineage().follows(&roster.manifest.lineage()))
        else {
            return;
        };
        if manifest.history != roster.manifest.history
            && manifest.nodes.len() <= usize::from(machine)
        {
            let cause = anyhow!(
                "the cluster has been restored from a backup that is older than this node, so it has no place \
                 in it. To use its machine again, run `pawl add`"
            );
            node.stop.try_send(Err(cause)).ok();
        } else if manifest.node_of(machine) != node.id {
            node.offer_manifest(manifest.into_signed(), &Identity::Node(peer)).ok();
        }
    }
}

/// Hangs up once the peer has proved its key, since a whole link would replace one that is in use.
pub(super) async fn answers(roster: &Roster, peer: NodeId) -> Result<(), Error> {
    let socket = connect(&roster.addresses[usize::from(peer)].peer, false).await?;
    let mut tls = roster.peer_tls.dial(peer)?;
    let handshake = async {
        while tls.is_handshaking() {
            socket.ready(interest(tls.wants_write())).await?;
            match tls.complete_io(&mut Unwaiting(&socket)) {
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
                _ => {}
            }
        }
        Ok(())
    };
    Ok(timeout(CONNECT_TIMEOUT, handshake).await.map_err(io::Error::from)??)
}

fn interest(wants_write: bool) -> Interest {
    if wants_write { Interest::WRITABLE } else { Interest::READABLE }
}

/// Tries each of the peer's addresses until its machine answers. A refusal is an answer: the node is off.
async fn connect(address: &Address, has_small_packets: bool) -> io::Result<TcpStream> {
    let found = match address.host.parse() {
        Ok(ip) => vec![SocketAddr::new(ip, address.port)],
        Err(_) => {
            let address = address.clone();
            spawn_blocking(move || address.resolve()).await??
        }
    };
    let mut outcome = Err(ErrorKind::AddrNotAvailable.into());
    for next in found {
        let connecting = async {
            let socket = if next.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            if has_small_packets {
                SockRef::from(&socket).set_tcp_mss(SMALL_SEGMENT_BYTES).ok();
            }
            socket.connect(next).await
        };
        outcome = timeout(CONNECT_TIMEOUT, connecting)
            .await
            .unwrap_or_else(|elapsed| Err(elapsed.into()));
        if outcome.as_ref().err().is_none_or(|it| it.kind() == ErrorKind::ConnectionRefused) {
            break;
        }
    }
    outcome
}

async fn open(
    socket: TcpStream,
    mut opening: Opening<'_, impl FnOnce() -> Hello>,
) -> Result<(Channel, Hello), Error> {
    socket.set_nodelay(true)?;
    while !opening.is_open() {
        let interest = interest(opening.wants_write());
        let ready = timeout_at(opening.step_deadline().into(), socket.ready(interest));
        ready.await.map_err(io::Error::from)??;
        match opening.step(&mut Unwaiting(&socket)) {
            Err(Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => {}
            stepped => stepped?,
        }
    }
    Ok(opening.finish(socket.into_std()?))
}

struct Unwaiting<'a>(&'a TcpStream);

impl Read for Unwaiting<'_> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.0.try_read(bytes)
    }
}

impl Write for Unwaiting<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.try_write(bytes)
    }

    fn write_vectored(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        self.0.try_write_vectored(pieces)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// `layout` is the one that this node's hello told of.
fn admit(
    node: &Node,
    layout: &Layout,
    channel: Channel,
    hello: Hello,
    drains: u64,
) -> Result<Box<Link>, Error> {
    let (mut lane, own, theirs) = (Lane::Status, layout.manifest().lineage(), &hello.outlook);
    let is_node = matches!(channel.peer, Identity::Node(_));
    let refuse_rival = || {
        *node.rivalled_history.lock() = Some(own.history);
        Err(Error::OtherHistory)
    };
    if is_node && own.is_apart_from(&theirs.lineage) {
        return refuse_rival();
    }
    if is_node
        && theirs.is_disputed
        && theirs.lineage.history != own.history
        && theirs.lineage.follows(&own)
    {
        return Err(Error::OtherHistory);
    }
    // The operator sends its list in a frame.
    match hello.access.filter(|_| is_node).map(|it| node.offer_access(it, &channel.peer)) {
        None | Some(Ok(())) => {}
        Some(Err(Untaken::OtherHistory)) => return refuse_rival(),
        Some(Err(_)) => return Err(Error::UnverifiedList),
    }
    if let Identity::Node(peer) = channel.peer {
        node.take_up_relocations(theirs);
        node.peer_restarts.lock().record(peer, hello.incarnation, node.now());
        lane = hello.lane;
    }
    let process = hello.incarnation as ProcessId;
    let known = Lineage { serial: hello.manifest_serial, ..hello.outlook.lineage };
    Ok(Box::new(Link::new(channel, lane, process, known, own.history, drains)?))
}

/// A peer that is down is reported once, by the status loop. One that answers wrongly needs a
/// person.
fn log_failure(
    node: &Node,
    dialled: Option<NodeId>,
    address: &dyn std::fmt::Display,
    error: &Error,
) {
    let is_wrong = !matches!(error, Error::Io(error) if error.kind() != ErrorKind::InvalidData);
    let kind = (dialled, discriminant(error));
    match is_wrong.then(|| node.refusals.lock().entry(kind).or_default().count(node.now())) {
        Some(Some(count)) => tracing::warn!(%address, %error, count, "refused a peer"),
        _ => tracing::debug!(%address, %error, "no link"),
    }
}
