//! The machine, rack and ports of each node.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    path::Path,
};

use pawl_core::NodeId;
use pawl_trust::manifest::check_node_count;
use pawl_trust::{Address, Error, Listen, NodeAddresses};
use rustls::pki_types::ServerName;

use super::racks::{Placed, check_racks};
use super::{NewNode, hosts_file};
use crate::certificates::check_name;

const PORTS_PER_NODE: u16 = 3;

pub struct Site {
    pub host: String,
    pub named_rack: Option<String>,
    pub notary_only: bool,
    interface: IpAddr,
    first_port: u16,
}

/// `racks` is empty, or has a name for each node.
pub fn on_loopback(nodes: usize, racks: &[String], base_port: u16) -> Result<Vec<Site>, Error> {
    check_node_count(nodes).map_err(Error::Request)?;
    let named = racks.iter().filter(|rack| !rack.is_empty()).count();
    if !racks.is_empty() && (racks.len() != nodes || named != nodes) {
        return Err(Error::Request(format!(
            "--racks needs a name for each of the {nodes} nodes, with commas between, and is {:?}",
            racks.join(",")
        )));
    }
    let interface = IpAddr::from(Ipv4Addr::LOCALHOST);
    let host = &interface.to_string();
    let placed = racks.iter().enumerate();
    let placed = placed.map(|(node, rack)| Placed::node(node as NodeId, host, rack.trim()));
    check_racks(&[], &Vec::from_iter(placed))?;
    let site = |(node, first_port): (usize, u16)| Site {
        host: host.clone(),
        named_rack: racks.get(node).map(|rack| rack.trim().into()),
        notary_only: false,
        interface,
        first_port,
    };
    Ok(first_ports(nodes, base_port)?.enumerate().map(site).collect())
}

pub fn from_file(path: &Path, base_port: u16, same_ports: bool) -> Result<Vec<Site>, Error> {
    let text = super::read_argument(path)?;
    let lines = hosts_file::parse(&text)
        .map_err(|why| Error::Request(format!("--hosts {}: {why}", path.display())))?;
    check_node_count(lines.len()).map_err(Error::Request)?;
    let hosts = Vec::from_iter(lines.iter().map(|line| &*line.host));
    let port = |node: usize| first_port(&hosts[..node], hosts[node], base_port, same_ports);
    let ports = (0..hosts.len()).map(port).collect::<Result<Vec<_>, _>>()?;
    let sites = lines.into_iter().zip(ports).map(|(line, first_port)| Site {
        interface: every_interface(&line.host),
        host: line.host,
        named_rack: line.rack.map(Into::into),
        notary_only: line.notary_only,
        first_port,
    });
    Ok(sites.collect())
}

/// The site that a plan would have given the node that follows these.
pub fn added(new: &NewNode, earlier: &[NodeAddresses]) -> Result<Site, Error> {
    let base_port = earlier[0].client.port;
    let mut site = on_loopback(1, &[], base_port)?.remove(0);
    if let Some(host) = &new.host {
        (site.host, site.interface) = (parse_host(host)?, every_interface(host));
    }
    let same_ports = earlier[1..].iter().any(|it| it.client.port == base_port);
    let hosts = Vec::from_iter(earlier.iter().map(|it| &*it.client.host));
    site.first_port = first_port(&hosts, &site.host, base_port, same_ports)?;
    let named_rack = new.rack.as_deref().map(str::trim).filter(|rack| !rack.is_empty());
    Ok(Site { named_rack: named_rack.map(Into::into), notary_only: new.notary, ..site })
}

/// Gives every spelling of one host the same form.
pub fn parse_host(host: &str) -> Result<String, Error> {
    check_host(host)?;
    check_name(host)?;
    Ok(host.parse::<IpAddr>().map_or_else(|_| host.to_lowercase(), |it| it.to_string()))
}

pub fn check_host(host: &str) -> Result<(), Error> {
    ServerName::try_from(host).map(drop).map_err(|_| {
        Error::Request(format!("{host:?} must be a host's name or address, with no port"))
    })
}

/// A name may have addresses of either family, and a node that listens on `[::]` takes both.
pub fn every_interface(host: &str) -> IpAddr {
    match host.parse::<Ipv4Addr>() {
        Ok(_) => Ipv4Addr::UNSPECIFIED.into(),
        Err(_) => Ipv6Addr::UNSPECIFIED.into(),
    }
}

/// Where a node listens, if nothing is known of it but these.
pub fn listen_for(NodeAddresses { client, peer, http }: &NodeAddresses) -> Listen {
    let loopback = client.host.parse::<IpAddr>().ok().filter(IpAddr::is_loopback);
    let interface = loopback.unwrap_or_else(|| every_interface(&client.host));
    let [client, peer, http] = [client, peer, http].map(|it| (interface, it.port).into());
    Listen { client, peer, http }
}

impl Site {
    /// Nodes on one host fail together, so a host with no rack is its own.
    pub fn rack(&self) -> &str {
        self.named_rack.as_deref().unwrap_or(&self.host)
    }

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

/// A node's ports follow those of all the earlier nodes, or with `same_ports` only of those on its host.
fn first_port(
    earlier: &[&str],
    host: &str,
    base_port: u16,
    same_ports: bool,
) -> Result<u16, Error> {
    let before = earlier.iter().filter(|&&other| !same_ports || other == host).count();
    Ok(first_ports(before + 1, base_port)?.last().expect("there is at least one"))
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
