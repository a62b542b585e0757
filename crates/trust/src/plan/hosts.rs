//! The machine, rack and ports of each node.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    path::Path,
};

use rustls::pki_types::ServerName;

use crate::{Address, Error, Listen, NodeAddresses};

const PORTS_PER_NODE: u16 = 3;

pub struct Site {
    pub host: String,
    pub rack: String,
    interface: IpAddr,
    first_port: u16,
}

pub fn on_loopback(nodes: usize, base_port: u16) -> Result<Vec<Site>, Error> {
    let interface = IpAddr::from(Ipv4Addr::LOCALHOST);
    let host = interface.to_string();
    let site = |first_port| Site { host: host.clone(), rack: host.clone(), interface, first_port };
    Ok(first_ports(nodes, base_port)?.map(site).collect())
}

/// Reads lines of `HOST [RACK]`. Blank lines, and whatever follows a `#`, are skipped.
pub fn from_file(path: &Path, base_port: u16) -> Result<Vec<Site>, Error> {
    let text = super::read_argument(path)?;
    let mut machines = Vec::new();
    for (number, line) in (1..).zip(text.lines()) {
        let content = line.split_once('#').map_or(line, |(content, _)| content);
        match content.split_whitespace().collect::<Vec<_>>()[..] {
            [] => {}
            // Nodes on one host fail together, so a host with no rack is its own.
            [host @ rack] | [host, rack] if ServerName::try_from(host).is_ok() => {
                machines.push((host, rack));
            }
            _ => {
                return Err(Error::Request(format!(
                    "line {number} of {} must be HOST [RACK], with no port, but is {line:?}",
                    path.display()
                )));
            }
        }
    }
    let ports = first_ports(machines.len(), base_port)?;
    let sites = machines.into_iter().zip(ports).map(|((host, rack), first_port)| {
        let interface = match host.parse::<Ipv6Addr>() {
            Ok(_) => Ipv6Addr::UNSPECIFIED.into(),
            Err(_) => Ipv4Addr::UNSPECIFIED.into(),
        };
        Site { host: host.into(), rack: rack.into(), interface, first_port }
    });
    Ok(sites.collect())
}

impl Site {
    pub fn addresses(&self) -> NodeAddresses {
        let [client, peer, http] =
            self.ports().map(|port| Address { host: self.host.clone(), port });
        NodeAddresses { client, peer, http }
    }

    pub fn listen(&self) -> Listen {
        let [client, peer, http] = self.ports().map(|port| (self.interface, port).into());
        Listen { client, peer, http }
    }

    fn ports(&self) -> [u16; 3] {
        [0, 1, 2].map(|offset| self.first_port + offset)
    }
}

fn first_ports(nodes: usize, base_port: u16) -> Result<impl Iterator<Item = u16>, Error> {
    let room = usize::from(u16::MAX - base_port) + 1;
    if base_port == 0 || nodes > room / usize::from(PORTS_PER_NODE) {
        return Err(Error::Request(format!(
            "{nodes} nodes need {PORTS_PER_NODE} ports each between 1 and 65535: choose another --base-port"
        )));
    }
    Ok((0..nodes as u16).map(move |node| base_port + PORTS_PER_NODE * node))
}
