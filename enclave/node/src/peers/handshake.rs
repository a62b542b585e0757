//! Opens links, each on a short-lived thread, so that no event loop waits for a name lookup, a
//! dead machine or a handshake.

use std::io::ErrorKind;
use std::mem::discriminant;
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

use parking_lot::Mutex;
use pawl_core::{Clearable, NodeId, ProcessId};
use pawl_trust::Identity;
use pawl_wire::{Channel, Error, Hello, Lane, introduction};

use super::pending_handshakes::PendingHandshakes;
use super::porch::{Caller, Porch};
use crate::connection::Link;
use crate::state::{Mail, Node};

const WAITING_PER_PLACE: usize = 2;
/// The most files that callers can hold, for each of the places that [`accept`] is given.
pub(crate) const FILES_PER_PLACE: usize =
    WAITING_PER_PLACE + 2 * PendingHandshakes::FILES_PER_PLACE;

/// Accepts peers, the operator and the observer, for ever. They have this many places for handshakes.
pub(crate) fn accept(node: &Arc<Node>, listener: TcpListener, places: usize) -> anyhow::Result<()> {
    let mut porch = Porch::new(listener, node.folder.peer_tls.knock, WAITING_PER_PLACE * places)?;
    // Each has its own places, so no flood of strangers takes one from a member.
    let [members, strangers] =
        [places; 2].map(|it| Arc::new(Mutex::new(PendingHandshakes::new(it))));
    loop {
        for caller in porch.take_turn()? {
            let pending = if caller.has_knocked { &members } else { &strangers };
            begin_answer(node, caller, pending);
        }
    }
}

fn begin_answer(node: &Arc<Node>, caller: Caller, pending: &Arc<Mutex<PendingHandshakes>>) {
    let Caller { socket, from, .. } = caller;
    let Some(number) = pending.lock().enter(&socket, from, node.now()) else { return };
    let (node, inside) = (Arc::clone(node), Arc::clone(pending));
    let has_begun = spawn(move || {
        match answer(&node, socket) {
            Ok(Some(link)) => node.mailbox(link.lane).post(Mail::Accepted(link)),
            Ok(None) => {}
            Err(error) => log_failure(&node, None, &from, &error),
        }
        inside.lock().leave(number);
    });
    if !has_begun {
        pending.lock().leave(number);
    }
}

/// Gives no link if the caller came only to hand over a manifest.
fn answer(node: &Node, socket: TcpStream) -> Result<Option<Box<Link>>, Error> {
    let (is_introduction, layout) = (introduction::is_coming(&socket)?, node.layout());
    if is_introduction {
        if let Some(manifest) = introduction::receive(&socket, &layout.roster)? {
            node.offer_manifest(manifest);
        }
        return Ok(None);
    }
    let clearings = node.clearings();
    let (channel, hello) =
        Channel::accept(&layout.roster, socket, || node.hello(Lane::Status, &layout))?;
    admit(node, channel, hello, clearings).map(Some)
}

/// The result comes to `lane`'s mailbox. False if the dial could not even begin.
pub(super) fn dial(node: &Arc<Node>, peer: NodeId, lane: Lane) -> bool {
    let node = Arc::clone(node);
    spawn(move || {
        let (layout, clearings) = (node.layout(), node.clearings());
        let Some(address) = layout.roster.addresses.get(usize::from(peer)).map(|it| &it.peer)
        else {
            return node.mailbox(lane).post(Mail::Dialled(peer, None));
        };
        let opened = Channel::dial(&layout.roster, peer, &node.hello(lane, &layout));
        // The status loop dials every peer that matters, and goes on until it is let in. A plan's
        // manifest is news to nobody.
        if opened.as_ref().is_err_and(Error::may_be_unknown_key)
            && lane == Lane::Status
            && layout.serial() > 0
        {
            introduction::send(&layout.roster, peer).ok();
        }
        let link = opened.and_then(|(channel, hello)| admit(&node, channel, hello, clearings));
        let link = link.inspect_err(|error| log_failure(&node, Some(peer), address, error));
        node.mailbox(lane).post(Mail::Dialled(peer, link.ok()));
    })
}

fn admit(node: &Node, channel: Channel, hello: Hello, clearings: u64) -> Result<Box<Link>, Error> {
    if let Some(access) = hello.access.filter(|_| channel.peer != Identity::Observer) {
        node.offer_access(access);
    }
    let mut lane = Lane::Status;
    if let Identity::Node(peer) = channel.peer {
        node.peer_restarts.lock().record(peer, hello.incarnation, node.now());
        lane = hello.lane;
    }
    Ok(Box::new(Link::new(
        channel,
        lane,
        hello.incarnation as ProcessId,
        hello.manifest_serial,
        clearings,
    )?))
}

fn spawn(body: impl FnOnce() + Send + 'static) -> bool {
    thread::Builder::new().name("handshake".into()).spawn(body).is_ok()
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
