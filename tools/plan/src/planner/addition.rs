//! One more node for a cluster that has been planned.

use std::net::IpAddr;

use pawl_core::NodeId;
use pawl_trust::files::{self, Visibility::Public};
use pawl_trust::{Addresses, EnclaveFile, Error, Manifest, Member};

use super::{hosts, provision};
use crate::folder::{self, node_dir};
use crate::{OperatorFolder, certificates, keys};

#[derive(Clone, Debug, Default, clap::Args)]
pub struct NewNode {
    /// A name or address that clients and the other nodes can reach [default: loopback]
    pub host: Option<String>,
    /// Its rack [default: the host is a rack of its own]
    #[arg(long, value_name = "R")]
    pub rack: Option<String>,
    /// Make a node that is a notary only: it holds no replicas, and has no state folder
    #[arg(long)]
    pub notary: bool,
}

impl OperatorFolder {
    /// Makes the next node's keys and folder. The node is the last in the manifest that is returned.
    ///
    /// The folder is written first. If the manifest then is not, those keys open nothing, and the
    /// next node to be added takes the same number.
    pub fn add_node(&self, new: &NewNode) -> Result<OperatorFolder, Error> {
        let first = &self.addresses[0].client;
        let is_local = first.host.parse::<IpAddr>().is_ok_and(|host| host.is_loopback());
        if new.host.is_none() && !is_local {
            let reason = "this cluster is not on loopback, so name the new node's host";
            return Err(Error::Request(reason.into()));
        }
        let digest_key = self.digest_key()?;
        let changed = self.change_manifest(|manifest| {
            let node = manifest.nodes.len() as NodeId;
            let site = hosts::added(new, node, first.port)?;
            let (peer_key, key) = keys::generate_ed25519();
            let (client_key, certified_key) = certificates::generate_key()?;
            let (authority, sealing_key) = (self.authority, keys::random());
            let enclave =
                EnclaveFile { node, authority, peer_key, client_key, sealing_key, digest_key };
            provision::write_node(&self.dir, &enclave, &site)?;
            self.record_certified_key(node, certified_key)?;
            self.reissue_certificate(node, &[&site.host])?;

            // The copies of the manifest and the addresses are brought up to date below.
            let dir = node_dir(&self.dir, node);
            Addresses { listen: Some(site.listen()), nodes: self.addresses.clone() }.save(&dir)?;
            let access = files::to_json(self.read_access()?.signed());
            files::write(&dir.join(folder::ACCESS), &access, Public)?;
            let earlier = Manifest::to_json(self.manifest.signed());
            files::write(&dir.join(folder::MANIFEST), &earlier, Public)?;

            let planned = Member::planned(key, site.rack().into(), site.notary_only);
            manifest.nodes.push(Member { addresses: Some(site.addresses()), ..planned });
            Ok(())
        })?;
        changed.publish_addresses()?;
        Ok(changed)
    }
}
