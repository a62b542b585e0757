//! One more node for a cluster that has been planned.

use std::collections::BTreeSet;
use std::net::IpAddr;

use pawl_core::NodeId;
use pawl_trust::files::{self, Visibility::Public};
use pawl_trust::{Addresses, Authority, EnclaveFile, Error, Listen, Manifest, Member};

use super::hosts::{self, Site};
use super::provision;
use super::racks::{Placed, check_racks};
use crate::folder::{self, node_dir};
use crate::operator::check_hosts;
use crate::rotation::newest_peer_key;
use crate::{OperatorFolder, certificates, keys};

#[derive(Clone, Debug, Default, clap::Args)]
pub struct NewNode {
    /// A name or address that clients and the other nodes can reach [default: loopback]
    pub host: Option<String>,
    /// Its rack. This is needed if the other hosts share racks [default: the host is a rack of its own]
    #[arg(long, value_name = "R")]
    pub rack: Option<String>,
    /// Make a node that is a notary only: it holds no replicas, and has no state folder
    #[arg(long)]
    pub notary: bool,
    /// Make a spare: it runs and holds nothing, until `pawl replace` or `pawl keep` gives it a node's place
    #[arg(long, conflicts_with = "notary")]
    pub spare: bool,
    /// For its certificate, beside its host.
    #[arg(skip)]
    pub aliases: BTreeSet<String>,
}

impl OperatorFolder {
    /// Makes the next node's keys and folder. The node is the last in the manifest that is returned.
    ///
    /// The folder is written first. If the manifest then is not, those keys open nothing, and the
    /// next node to be added takes the same number. The folder gets its manifest last, so one that
    /// was cut short after that can be told, and is finished by the next call.
    pub fn add_node(&self, new: &NewNode) -> Result<OperatorFolder, Error> {
        let listed = self.listing();
        let first = &listed[0].client;
        let is_local = first.host.parse::<IpAddr>().is_ok_and(|host| host.is_loopback());
        if new.host.is_none() && !is_local {
            let reason = "this cluster is not on loopback, so name the new node's host";
            return Err(Error::Request(reason.into()));
        }
        let last = self.manifest.nodes.len() as NodeId - 1;
        let has_keys = self.dir_of(last).join(folder::ENCLAVE).exists();
        let member = &self.manifest.nodes[usize::from(last)];
        if member.addresses.is_some() && !member.retired && has_keys && !self.is_finished(last) {
            self.finish_folder(last)?;
            let site = hosts::added(new, &listed[..last.into()])?;
            let asked = (Some(site.addresses()), site.rack(), site.notary_only);
            if asked == (member.addresses.clone(), &*member.rack, member.notary_only)
                && new.spare == self.manifest.is_spare(last)
            {
                return OperatorFolder::open(&self.dir);
            }
        }
        let digest_key = self.first_digest_key()?;
        let changed = self.change_manifest(|manifest| {
            let node = manifest.nodes.len() as NodeId;
            if self.is_finished(node) {
                return Err(Error::Request(format!(
                    "{} holds the keys of a node that this folder's manifest lacks: put back the \
                     newest manifest, of which that folder has a copy",
                    node_dir(&self.dir, node).display()
                )));
            }
            let site = hosts::added(new, &listed)?;
            if new.spare {
                let reason = "a spare needs a cluster that has been resumed since its upgrade";
                let cells = manifest.cells.as_mut().ok_or_else(|| Error::Request(reason.into()))?;
                cells.machines.spares.insert(node);
            }
            self.check_rack(&site)?;
            let (peer_key, key) = keys::generate_ed25519();
            let (client_key, certified_key) = certificates::generate_key()?;
            let (authority, sealing_key) = (self.authority, keys::random());
            let (authority, set) = match &self.keys.next {
                Some(next) if self.is_finishing_rotation() => {
                    (authority.after_rotation(), &next.keys)
                }
                _ => (Authority { next_operator: None, ..authority }, &self.keys.current),
            };
            let (first_digest_key, next, former_sealing_keys, former_digest_keys) =
                Default::default();
            let mut enclave = EnclaveFile {
                node,
                authority,
                peer_key,
                client_key,
                sealing_key,
                digest_key,
                first_digest_key,
                next,
                former_sealing_keys,
                former_digest_keys,
                stand_ins: None,
            };
            enclave.replace_digest_key(set.later_digest_key);
            // Until a rotation's last step it has both sets of keys, as the other nodes do.
            self.stage(&mut enclave)?;
            let newest = newest_peer_key(&enclave)?;
            let (key, spare) = if self.has_switched_keys() { (newest, key) } else { (key, newest) };
            manifest.spare_keys.iter_mut().for_each(|it| it.nodes.push(spare));
            provision::write_node(&self.dir, &enclave, &site)?;
            self.record_certified_key(node, certified_key)?;
            let next_key = enclave.next.as_ref().map(|it| &it.client_key);
            let keys = next_key
                .into_iter()
                .chain([&enclave.client_key])
                .flat_map(certificates::SubjectKey::of);
            manifest.client_keys.extend(keys.map(|it| it.of_node(node)));
            check_hosts(&[&site.host])?;
            let names = [&site.host].into_iter().chain(&new.aliases).map(String::as_str);
            self.certify(&enclave, &Vec::from_iter(names))?;

            // The addresses are brought up to date below.
            self.write_lists(node, site.listen())?;

            let planned = Member::planned(key, site.rack().into(), site.notary_only);
            manifest.nodes.push(Member { addresses: Some(site.addresses()), ..planned });
            Ok(())
        })?;
        changed.finish_folder(changed.manifest.nodes.len() as NodeId - 1)?;
        Ok(changed)
    }

    fn check_rack(&self, site: &Site) -> Result<(), Error> {
        let others = Vec::from_iter(self.manifest.active_node_ids().map(|node| {
            let index = usize::from(node);
            Placed::node(node, &self.addresses[index].client.host, &self.manifest.nodes[index].rack)
        }));
        let racks = BTreeSet::from_iter(others.iter().map(|it| it.rack));
        let hosts = BTreeSet::from_iter(others.iter().map(|it| it.host));
        if site.named_rack.is_none() && racks.len() < hosts.len() {
            return Err(Error::Request(format!(
                "name the new node's rack with --rack. The others are in {}",
                Vec::from_iter(racks).join(", ")
            )));
        }
        let new = Placed { source: "this command".into(), host: &site.host, rack: site.rack() };
        check_racks(&others, &[new])
    }

    /// Makes the rest of the folder of a node that was added after this copy of the operator's was made,
    /// once its keys have been put back. Any other node's is left alone.
    pub fn restore_node_folder(&self, node: NodeId) -> Result<(), Error> {
        let dir = self.dir_of(node);
        if !dir.join(folder::ENCLAVE).exists() || dir.join(Addresses::FILE).exists() {
            return Ok(());
        }
        if !self.manifest.nodes[usize::from(node)].notary_only {
            files::create_dir(&dir.join(folder::STATE), Public)?;
        }
        self.finish_folder(node)?;
        self.write_lists(node, hosts::listen_for(&self.addresses[usize::from(node)]))
    }

    /// The addresses come last, since they show that a restored folder is whole.
    fn write_lists(&self, node: NodeId, listen: Listen) -> Result<(), Error> {
        let (dir, access) = (self.dir_of(node), self.access_for_hosts(&self.read_access()?));
        files::write(&dir.join(folder::ACCESS), &access, Public)?;
        Addresses { listen: Some(listen), nodes: self.listing() }.save(&dir)
    }

    /// Whether the node's folder is here, with a manifest that names it.
    fn is_finished(&self, node: NodeId) -> bool {
        let copy =
            Manifest::load(&node_dir(&self.dir, node).join(folder::MANIFEST), &self.authority);
        copy.is_ok_and(|manifest| usize::from(node) < manifest.nodes.len())
    }

    fn finish_folder(&self, node: NodeId) -> Result<(), Error> {
        self.publish_addresses()?;
        let path = self.dir_of(node).join(folder::MANIFEST);
        files::write(&path, &Manifest::to_json(self.manifest.signed()), Public)
    }
}
