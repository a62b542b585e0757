//! Checks of rack names. One rack under two names would make a plan promise to survive a loss that it cannot.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use pawl_core::NodeId;
use pawl_trust::Error;

/// A node as the operator has described it.
pub struct Placed<'a> {
    /// Where a message sends the reader, such as "line 4" or "node 3".
    pub source: String,
    pub host: &'a str,
    pub rack: &'a str,
}

impl<'a> Placed<'a> {
    pub fn node(node: NodeId, host: &'a str, rack: &'a str) -> Self {
        Placed { source: format!("node {node}"), host, rack }
    }
}

/// Refuses the first of `new` that contradicts an earlier node. The `settled` ones need not agree among themselves.
pub fn check_racks(settled: &[Placed], new: &[Placed]) -> Result<(), Error> {
    let mut racks = HashMap::<String, Vec<&Placed>>::new();
    let mut hosts = HashMap::<String, Vec<&Placed>>::new();
    for (index, node) in settled.iter().chain(new).enumerate() {
        let Placed { source, host, rack } = node;
        let namesakes = racks.entry(essence(rack)).or_default();
        let neighbours = hosts.entry(host.to_lowercase()).or_default();
        let fault = if index < settled.len() {
            None
        } else if !rack.contains(char::is_alphanumeric) {
            Some(format!("{source} has the rack {rack:?}: a rack's name needs a letter or a digit"))
        } else if let Some(other) = dissenter(namesakes, rack) {
            Some(format!(
                "{source} has the rack {rack:?}, and {} has {:?}: spell them alike, or give them clearly different names",
                other.source, other.rack
            ))
        } else {
            dissenter(neighbours, rack).filter(|_| !is_loopback(host)).map(|other| {
                format!(
                    "{source} puts the host {host} in the rack {rack:?}, and {} puts it in {:?}: a host is in one rack",
                    other.source, other.rack
                )
            })
        };
        if let Some(fault) = fault {
            return Err(Error::Request(fault));
        }
        namesakes.push(node);
        neighbours.push(node);
    }
    Ok(())
}

/// A trial on one machine pretends to have many racks.
pub fn is_loopback(host: &str) -> bool {
    let is_local = |it: IpAddr| it == Ipv4Addr::LOCALHOST || it == Ipv6Addr::LOCALHOST;
    host == "localhost" || host.parse().is_ok_and(is_local)
}

/// One of these nodes, unless any is in this rack.
fn dissenter<'a>(nodes: &[&'a Placed], rack: &str) -> Option<&'a Placed<'a>> {
    nodes.first().copied().filter(|_| nodes.iter().all(|it| it.rack != rack))
}

/// The name without its letter case, punctuation and leading zeros. Numbers stay apart, so `r1-11` is not `r11-1`.
fn essence(name: &str) -> String {
    let letters = Vec::from_iter(name.to_lowercase().chars());
    let runs = letters.chunk_by(|a, b| a.is_ascii_digit() && b.is_ascii_digit());
    let runs = runs.filter(|run| run[0].is_alphanumeric()).map(String::from_iter);
    runs.map(|run| format!("{} ", run.trim_start_matches('0'))).collect()
}
