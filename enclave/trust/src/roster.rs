//! A manifest, with all that it takes to reach the nodes that it names.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::{ListedKeys, NodeId};
use rustls::{crypto::CryptoProvider, sign::SigningKey};

use crate::{
    Addresses, Authority, Enclave, Error, Manifest, NodeAddresses, PeerTls, Signed, Verified,
};

/// The cluster as one node, the operator or the observer knows it. A newer manifest gives a new one.
#[derive(Clone)]
pub struct Roster {
    /// The folder that it was first read from.
    pub dir: PathBuf,
    pub authority: Authority,
    /// That authority, less a key that the manifest has left behind.
    pub obeyed: Authority,
    pub manifest: Verified<Manifest>,
    /// One for each node of the manifest: from `addresses.toml`, or else from the manifest.
    pub addresses: Vec<NodeAddresses>,
    pub peer_tls: PeerTls,
    /// From `addresses.toml`, and so by machine. It may list some that this manifest has yet to hear of.
    listed: Vec<NodeAddresses>,
    /// Those that were signed into a manifest which this one has outranked, and so lacks.
    outranked: Relocations,
    own_keys: Vec<Arc<dyn SigningKey>>,
    pub(crate) provider: Arc<CryptoProvider>,
}

/// The machines that have been given other hosts, each with how often, and its latest addresses.
///
/// Operators on both sides of a partition may each sign one, so nodes keep and pass on those of every manifest.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Relocations(pub BTreeMap<NodeId, (u32, NodeAddresses)>);

impl Relocations {
    pub(crate) fn signed_in(manifest: &Manifest) -> Relocations {
        let signed = manifest.relocations.iter().filter_map(|(&machine, &count)| {
            let member = manifest.nodes.get(usize::from(manifest.node_of(machine)))?;
            Some((machine, (count, member.addresses.clone()?)))
        });
        Relocations(signed.collect())
    }
}

impl Roster {
    /// `listed` is from the `addresses.toml` in `dir`.
    pub fn new(
        dir: &Path,
        authority: Authority,
        manifest: Verified<Manifest>,
        listed: Vec<NodeAddresses>,
        own_key: Arc<dyn SigningKey>,
        provider: Arc<CryptoProvider>,
    ) -> Result<Roster, Error> {
        // Taking an entry out shifts the later ones. The manifest would then supply the last node a second time.
        // A new node may also take over the host of an earlier one, so only the last active entry is compared.
        let active = manifest.active_node_ids().map(|it| usize::from(manifest.machine_of(it)));
        let last = active.filter(|&it| it < listed.len()).max();
        if let Some(node) = last.filter(|_| listed.len() < manifest.nodes.len()) {
            let member = |it: usize| &manifest.nodes[usize::from(manifest.node_of(it as NodeId))];
            let has_them = |&it: &usize| member(it).addresses.as_ref() == listed.get(node);
            if let Some(added) = (node + 1..manifest.nodes.len()).find(has_them) {
                let reason = format!(
                    "its entry for node {node} has the addresses of node {added}. Entries count from node 0, \
                     so put back any that was taken out, even a retired node's"
                );
                return Err(Error::malformed(dir.join(Addresses::FILE), reason));
            }
        }
        Roster::with_keys(dir, authority, manifest, listed, vec![own_key], provider)
    }

    /// For a node, which has two keys during a rotation.
    pub(crate) fn with_keys(
        dir: &Path,
        authority: Authority,
        manifest: Verified<Manifest>,
        listed: Vec<NodeAddresses>,
        own_keys: Vec<Arc<dyn SigningKey>>,
        provider: Arc<CryptoProvider>,
    ) -> Result<Roster, Error> {
        let address = |node: usize| {
            let reason = || format!("it lists {} nodes, and lacks node {node}", listed.len());
            let machine = usize::from(manifest.machine_of(node as NodeId));
            let found = listed.get(machine).or(manifest.nodes[node].addresses.as_ref());
            found.cloned().ok_or_else(|| Error::malformed(dir.join(Addresses::FILE), reason()))
        };
        let obeyed = obeyed_under(&manifest, authority);
        Ok(Roster {
            addresses: (0..manifest.nodes.len()).map(address).collect::<Result<_, _>>()?,
            peer_tls: PeerTls::new(&manifest, &obeyed, &own_keys, provider.clone())?,
            dir: dir.into(),
            authority,
            obeyed,
            manifest,
            listed,
            outranked: Relocations::default(),
            own_keys,
            provider,
        })
    }

    /// The addresses in the order of `addresses.toml`, which is by machine.
    pub fn listing(&self) -> Vec<NodeAddresses> {
        let nodes = self.manifest.node_ids().map(|machine| self.manifest.node_of(machine));
        nodes.map(|node| self.addresses[usize::from(node)].clone()).collect()
    }

    /// This manifest, with the keys of the same node's folder as it is now.
    pub fn rekeyed(&self, later: &Roster) -> Result<Roster, Error> {
        let refuse = |reason: &str| Error::Request(reason.into());
        if !self.authority.trusted().may_become(&later.authority.trusted()) {
            return Err(refuse(
                "these keys do not follow those in use. If they are the newest, restart the node",
            ));
        }
        let manifest = self.manifest.signed().clone().verify(&later.authority);
        let manifest =
            manifest.map_err(|_| refuse("a key that they drop has signed its manifest"))?;
        let (listed, keys) = (self.listed.clone(), later.own_keys.clone());
        let provider = self.provider.clone();
        let rekeyed =
            Roster::with_keys(&self.dir, later.authority, manifest, listed, keys, provider)?;
        if !self.manifest.nodes.iter().any(|it| Some(it.key) == rekeyed.peer_tls.shown) {
            return Err(refuse("they lack the key that its manifest has in use"));
        }
        Ok(Roster {
            addresses: self.addresses.clone(),
            outranked: self.outranked.clone(),
            ..rekeyed
        })
    }

    /// If `addresses.toml` and the operator's signature give the node different hosts, with the one that is not
    /// in use. Either may be the later word: a rotation replaces a folder's manifest and leaves its addresses,
    /// and the file is edited when too few nodes answer for a signature.
    pub fn with_other_addresses(&self, node: NodeId) -> Option<Roster> {
        let (place, machine) = (usize::from(node), self.manifest.machine_of(node));
        let member = self.manifest.nodes.get(place).filter(|it| !it.retired)?;
        let signed =
            self.outranked.0.get(&machine).map(|it| &it.1).or(member.addresses.as_ref())?;
        let host = &self.addresses[place].client.host;
        let other = [signed, self.listed.get(usize::from(machine))?]
            .into_iter()
            .find(|it| it.client.host != *host)?;
        let mut roster = self.clone();
        roster.addresses[place] = other.clone();
        Some(roster)
    }

    pub fn relocations(&self) -> Relocations {
        let mut all = Relocations::signed_in(&self.manifest);
        all.0.extend(self.outranked.0.clone());
        all
    }

    /// Those that the operator has yet to sign into this manifest.
    pub fn outranked_relocations(&self) -> &Relocations {
        &self.outranked
    }

    /// `None` unless some of these are news. Those of another history are not, since a restore undoes them.
    pub fn with_relocations(&self, history: u64, offered: &Relocations) -> Option<Roster> {
        let (known, mut roster) = (self.relocations(), None);
        for (&machine, (count, addresses)) in &offered.0 {
            let node = self.manifest.node_of(machine);
            if history == self.manifest.history
                && !self.manifest.is_retired(node)
                && known.0.get(&machine).is_none_or(|it| it.0 < *count)
            {
                let roster = roster.get_or_insert_with(|| self.clone());
                roster.addresses[usize::from(node)] = addresses.clone();
                roster.outranked.0.insert(machine, (*count, addresses.clone()));
            }
        }
        roster
    }

    /// `None` unless the offer follows this manifest and is genuine, and an error if it does but cannot be used.
    /// A node's links need [more than that](pawl_core::Adopter).
    pub fn successor(&self, offered: Signed<Manifest>) -> Result<Option<Roster>, Error> {
        if !offered.claimed_lineage().follows(&self.manifest.lineage()) {
            return Ok(None);
        }
        self.under(offered)
    }

    /// The same for a manifest with any serial.
    pub fn under(&self, offered: Signed<Manifest>) -> Result<Option<Roster>, Error> {
        offered.verify(&self.obeyed).ok().map(|it| self.following(it)).transpose()
    }

    /// `addresses.toml` was written beside an earlier manifest. If the operator has given a node a new
    /// address since, that is most likely the later word. A restore may take it back.
    pub fn following(&self, later: Verified<Manifest>) -> Result<Roster, Error> {
        let (listed, keys) = (self.listed.clone(), self.own_keys.clone());
        let provider = self.provider.clone();
        let mut next = Roster::with_keys(&self.dir, self.authority, later, listed, keys, provider)?;
        for machine in self.manifest.node_ids().take(next.manifest.nodes.len()) {
            let [before, place] =
                [&self.manifest, &next.manifest].map(|it| usize::from(it.node_of(machine)));
            let (old, new) = (&self.manifest.nodes[before], &next.manifest.nodes[place]);
            if new.addresses == old.addresses && !self.outranked.0.contains_key(&machine) {
                next.addresses[place] = self.addresses[before].clone();
            } else if let Some(signed) = &new.addresses {
                next.addresses[place] = signed.clone();
            }
        }
        Ok(next.with_relocations(self.manifest.history, &self.relocations()).unwrap_or(next))
    }

    /// A node's digest key is that of the set which the manifest has in use.
    pub fn digest_key_in(&self, enclave: &dyn Enclave) -> [u8; 32] {
        let has_switched = self.peer_tls.shown == self.peer_tls.newest();
        enclave.next_digest_key().filter(|_| has_switched).unwrap_or(enclave.digest_key())
    }
}

fn obeyed_under(manifest: &Verified<Manifest>, authority: Authority) -> Authority {
    let after = authority.after_rotation();
    let Some(in_use) =
        authority.next_operator.filter(|_| manifest.signed().clone().verify(&after).is_ok())
    else {
        return authority;
    };
    let spare = manifest.spare_keys.as_ref().map(|it| it.operator);
    let operator = authority.trusted().under(ListedKeys { in_use, spare }).current;
    // The next key stays named, so that its signature on a list of users replaces the old key's.
    Authority { operator, next_operator: Some(in_use), ..after }
}
