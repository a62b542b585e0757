//! The names by which clients know a node. A certificate that loses one cuts those clients off.

use std::collections::BTreeSet;
use std::fs;
use std::net::IpAddr;

use pawl_core::NodeId;
use pawl_trust::tls::read_certificates;

use crate::folder::CERTIFICATE;
use crate::staleness::{KeyReports, shown_chain};
use crate::{OperatorFolder, chains};

impl OperatorFolder {
    /// Its host, the names in its certificate, and those that its authority has been asked for.
    pub fn names_of(&self, node: NodeId) -> BTreeSet<String> {
        let chain = read_certificates(&self.dir_of(node).join(CERTIFICATE));
        let mut names = chains::hosts_of(&chain.unwrap_or_default());
        let request = self.request_of(node).and_then(|it| fs::read_to_string(it).ok());
        names.extend(request.and_then(|it| chains::hosts_requested_by(&it)).unwrap_or_default());
        // The cluster's own authority adds these by itself, and a company's would refuse them.
        names.retain(|it| !is_local(it) || is_local(self.host_of(node)));
        names.insert(self.host_of(node).into());
        names
    }

    /// The names that every node has, here or in the certificate that it shows, such as a load balancer's.
    pub fn shared_names(&self, reports: &KeyReports) -> BTreeSet<String> {
        let aliases = reports.keys().map(|&node| self.aliases_of(node, reports));
        aliases.reduce(|one, other| &one & &other).filter(|_| reports.len() > 1).unwrap_or_default()
    }

    /// Those of a node's names that are no node's host.
    pub fn aliases_of(&self, node: NodeId, reports: &KeyReports) -> BTreeSet<String> {
        let mut names = self.names_of(node);
        names.extend(
            reports.get(&node).into_iter().flat_map(|it| chains::hosts_of(&shown_chain(it))),
        );
        names.retain(|it| !is_local(it) && self.addresses.iter().all(|at| at.client.host != *it));
        names
    }

    pub(crate) fn host_of(&self, node: NodeId) -> &str {
        &self.addresses[usize::from(node)].client.host
    }
}

pub(crate) fn is_local(name: &str) -> bool {
    name == "localhost" || name.parse().is_ok_and(|it: IpAddr| it.is_loopback())
}
