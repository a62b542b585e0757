//! How a node makes itself known to a peer whose manifest is too old to name it.
//!
//! A node that restarts on an old or empty disk may know only nodes that have since been retired,
//! or that have forgotten as much as it has. It then refuses the key of everyone who could bring it
//! up to date. So a node that is refused calls again without TLS, and hands over its manifest.
//!
//! Anyone who knows the knock may do that. The manifest counts only if the operator signed it and it follows
//! the node's own, and the host could as well have put it in the node's folder.
//!
//! An operator whose manifest is from before a rotation knows no node's key, and fetches the manifest in the
//! same way. It holds no secret, and every host has it.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Mutex;
use std::time::Instant;

use pawl_core::NodeId;
use pawl_trust::{Knock, Manifest, Roster, Signed};

use crate::frame::{MAX_FRAME_BYTES, body_length, encode};
use crate::handshake::connect;
use crate::time_limited::{IO_TIMEOUT, TimeLimited};

/// No TLS connection begins with this byte. The cluster's knock, the manifest's serial and the manifest follow it.
pub const OPENING: u8 = b'K';

/// Only one is read and checked at a time, so that callers can tie up the memory of only one
/// manifest, and one core at the most.
static READING: Mutex<()> = Mutex::new(());

/// In the place of a serial, since a plan's manifest is never sent.
const REQUEST: u64 = 0;

/// Hands this roster's manifest to a node. There is no reply.
pub fn send(roster: &Roster, node: NodeId) -> io::Result<()> {
    let mut bytes = opening(roster, roster.manifest.serial);
    encode(roster.manifest.signed(), &mut bytes);
    call(roster, node, &bytes).map(drop)
}

/// Gives a node's manifest, if it has the operator's signature.
pub fn fetch(roster: &Roster, node: NodeId) -> io::Result<Option<Signed<Manifest>>> {
    let socket = &call(roster, node, &opening(roster, REQUEST))?;
    read_manifest(&mut TimeLimited { socket, deadline: Instant::now() + IO_TIMEOUT }, roster)
}

fn opening(roster: &Roster, serial: u64) -> Vec<u8> {
    [&[OPENING][..], &roster.peer_tls.knock.0, &serial.to_le_bytes()].concat()
}

fn call(roster: &Roster, node: NodeId, bytes: &[u8]) -> io::Result<TcpStream> {
    let mut socket = connect(roster, node)?;
    socket.set_write_timeout(Some(IO_TIMEOUT))?;
    socket.write_all(bytes).map(|()| socket)
}

/// Gives the manifest if it is newer than the roster's and has the operator's signature. Gives `None`
/// too if another is being read, for the caller tries again for as long as it is refused. Answers a [`fetch`].
pub fn receive(socket: &TcpStream, roster: &Roster) -> io::Result<Option<Signed<Manifest>>> {
    let mut caller = TimeLimited { socket, deadline: Instant::now() + IO_TIMEOUT };
    let (mut opening, mut serial) = ([0], [0; 8]);
    caller.read_exact(&mut opening)?;
    let mut knock = Knock(Default::default());
    caller.read_exact(&mut knock.0)?;
    if knock != roster.peer_tls.knock {
        return Ok(None);
    }
    caller.read_exact(&mut serial)?;
    let serial = u64::from_le_bytes(serial);
    if serial != REQUEST && serial <= roster.manifest.serial {
        return Ok(None);
    }
    let Ok(_reading) = READING.try_lock() else { return Ok(None) };
    if serial == REQUEST {
        let mut bytes = Vec::new();
        encode(roster.manifest.signed(), &mut bytes);
        return caller.write_all(&bytes).map(|()| None);
    }
    read_manifest(&mut caller, roster)
}

fn read_manifest(
    caller: &mut TimeLimited,
    roster: &Roster,
) -> io::Result<Option<Signed<Manifest>>> {
    let mut length = [0; 4];
    caller.read_exact(&mut length)?;
    let mut body = vec![0; body_length(length, MAX_FRAME_BYTES)?];
    caller.read_exact(&mut body)?;
    let is_genuine = Signed::<Manifest>::is_genuine(&body, &roster.authority);
    is_genuine.then(|| borsh::from_slice(&body)).transpose()
}
