//! A node that keeps its identity on a machine with another name.

use pawl_client::folder::ClusterFile;
use pawl_core::NodeId;
use pawl_trust::{Addresses, Error, NodeAddresses};

use super::hosts::{check_host, every_interface};
use crate::OperatorFolder;

impl OperatorFolder {
    /// Signs the node's new host into the manifest, and corrects the files that are here. Its ports stay.
    /// Running nodes have yet to be told.
    ///
    /// The operator's own list is corrected last, so a run that was cut short can be repeated.
    pub fn relocate(&self, node: NodeId, host: &str) -> Result<(), Error> {
        check_host(host)?;
        let mut moved = self.addresses[usize::from(node)].clone();
        self.rename(node, &mut moved, host);
        self.change_manifest(|manifest| {
            manifest.nodes[usize::from(node)].addresses = Some(moved);
            *manifest.relocations.entry(self.manifest.machine_of(node)).or_default() += 1;
            Ok(())
        })?;
        self.list_at(node, host)
    }

    /// The host that the nodes and the clients were last given. This folder's `addresses.toml` may have been
    /// edited since.
    pub fn published_host(&self, node: NodeId) -> Option<String> {
        let place = usize::from(self.manifest.machine_of(node));
        let signed =
            self.manifest.nodes[usize::from(node)].addresses.as_ref().map(|it| it.client.clone());
        let planned = || ClusterFile::load(&self.dir).ok()?.addresses.get(place).cloned();
        signed.or_else(planned).map(|it| it.host)
    }

    /// Corrects the node's host in the files that are here, and signs nothing.
    pub fn list_at(&self, node: NodeId, host: &str) -> Result<(), Error> {
        let folders = self.local_folders().chain([self.dir.clone()]);
        for dir in folders.filter(|dir| dir.join(Addresses::FILE).exists()) {
            let mut listed = Addresses::load(&dir)?;
            if let Some(addresses) =
                listed.nodes.get_mut(usize::from(self.manifest.machine_of(node)))
            {
                self.rename(node, addresses, host);
            }
            if let Some(own) = listed.listen.as_mut().filter(|_| dir == self.dir_of(node)) {
                let sockets = [&mut own.client, &mut own.peer, &mut own.http].into_iter();
                sockets
                    .filter(|it| it.ip().is_unspecified())
                    .for_each(|it| it.set_ip(every_interface(host)));
            }
            listed.save(&dir)?;
        }
        OperatorFolder::open(&self.dir)?.publish_addresses()
    }

    /// An address with another host than this folder has for the node was put there by hand, and stays.
    fn rename(&self, node: NodeId, addresses: &mut NodeAddresses, host: &str) {
        let old = &self.addresses[usize::from(node)].client.host;
        let all = [&mut addresses.client, &mut addresses.peer, &mut addresses.http];
        all.into_iter().filter(|it| it.host == *old).for_each(|it| it.host = host.into());
    }
}
