//! Opens links, each on a short-lived thread, so that no event loop waits for a name lookup, a
//! dead machine or a handshake.

use std::io::ErrorKind;
use std::net::TcpListener;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use pawl_core::NodeId;
use pawl_trust::Identity;
use pawl_wire::{Channel, Error, Hello, Lane};

use super::Link;
use crate::mailbox::Mail;
use crate::node::Node;

const MAX_HANDSHAKES: usize = 128;

/// Accepts peers and the operator, for ever.
pub(crate) fn accept(node: &Arc<Node>, listener: &TcpListener) -> anyhow::Result<()> {
    let handshakes = Arc::new(());
    loop {
        let Ok((socket, from)) = listener.accept() else {
            thread::sleep(Duration::from_millis(50));
            continue;
        };
        if Arc::strong_count(&handshakes) > MAX_HANDSHAKES {
            continue;
        }
        let (node, handshake) = (Arc::clone(node), Arc::clone(&handshakes));
        spawn(move || {
            let _handshake = handshake;
            let opened = Channel::accept(&node.folder.peer_tls, socket, &node.hello(Lane::Keeper));
            match opened.and_then(|(channel, hello)| admit(&node, channel, hello)) {
                Ok(link) => node.mailbox(link.lane).post(Mail::Accepted(link)),
                Err(error) => log_failure(&from.ip(), &error),
            }
        });
    }
}

/// The result comes to `lane`'s mailbox. False if the dial could not even begin.
pub(super) fn dial(node: &Arc<Node>, peer: NodeId, lane: Lane) -> bool {
    let node = Arc::clone(node);
    spawn(move || {
        let address = &node.folder.addresses[usize::from(peer)].peer;
        let opened = Channel::dial(&node.folder.peer_tls, peer, address, &node.hello(lane));
        let link = opened.and_then(|(channel, hello)| admit(&node, channel, hello));
        let link = link.inspect_err(|error| log_failure(address, error));
        node.mailbox(lane).post(Mail::Dialled(peer, link.ok()));
    })
}

fn admit(node: &Node, channel: Channel, hello: Hello) -> Result<Box<Link>, Error> {
    node.offer_access(hello.access);
    if let Identity::Node(peer) = channel.peer {
        node.sightings.lock().record(peer, hello.incarnation, node.now());
    }
    Ok(Box::new(Link::new(channel, hello.lane)?))
}

fn spawn(body: impl FnOnce() + Send + 'static) -> bool {
    thread::Builder::new().name("handshake".into()).spawn(body).is_ok()
}

/// A peer that is down is reported once, by the keeper. One that answers wrongly needs a person.
fn log_failure(address: &dyn std::fmt::Display, error: &Error) {
    match error {
        Error::Io(error) if error.kind() != ErrorKind::InvalidData => {
            tracing::debug!(%address, %error, "no link")
        }
        _ => tracing::warn!(%address, %error, "refused a peer"),
    }
}
