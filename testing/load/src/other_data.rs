//! Looks for data on a target that the load did not put there.
//!
//! Every key is listed, since a sample would miss the few real registers among two million.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Context;
use pawl_resp::client::Reply;

use crate::Target;
use crate::dialer::{Dialer, Refused, Session};
use crate::workload::is_own_key;

const PATIENCE: Duration = Duration::from_secs(5);

/// Some key that is not the load's own and holds a value, if there is one.
pub fn find(target: &Target) -> anyhow::Result<Option<Vec<u8>>> {
    let dialer = Dialer::new(target)?;
    let open = |&node: &SocketAddr| dialer.open(node, PATIENCE);
    let mut any =
        target.nodes.iter().find_map(|node| open(node).ok()).context("no node answers")?;
    match search(&mut any, b"PAWL.SCAN", b"64") {
        Err(error) if error.downcast_ref().is_some_and(Refused::is_unknown_command) => {}
        found => return found,
    }
    // One Pawl node lists the whole cluster, but a Redis node lists only what it holds.
    let found = target.nodes.iter().map(|node| search(&mut open(node)?, b"SCAN", b"10000"));
    found.filter_map(Result::transpose).next().transpose()
}

fn search(session: &mut Session, verb: &[u8], count: &[u8]) -> anyhow::Result<Option<Vec<u8>>> {
    let mut cursor = b"0".to_vec();
    loop {
        let others;
        (cursor, others) = session.call(&[verb, &cursor, b"COUNT", count], page)?;
        for key in others {
            // Pawl lists deleted keys too.
            if session.call(&[b"EXISTS", &key], |reply| Some(reply != Reply::Integer(0)))? {
                return Ok(Some(key));
            }
        }
        if cursor == b"0" {
            return Ok(None);
        }
    }
}

/// The next cursor, and the listed keys that are not the load's own.
fn page(reply: Reply) -> Option<(Vec<u8>, Vec<Vec<u8>>)> {
    let Reply::Array(mut items) = reply else { return None };
    let (Reply::Bulk(cursor), Reply::Array(keys)) = (items.next()?, items.next()?) else {
        return None;
    };
    let mut others = Vec::new();
    for key in keys {
        let Reply::Bulk(key) = key else { return None };
        others.extend((!is_own_key(key)).then(|| key.to_vec()));
    }
    Some((cursor.to_vec(), others))
}
