//! The changes that a rotation makes in a plan's folder. [`pawl_operator_core::Rotation`] chooses their order.
//! Each can be cut short anywhere, and repeated.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use pawl_core::{ListedKeys, NodeId};
use pawl_operator_core::Rotation;
use pawl_trust::files::{
    self,
    Visibility::{Public, Secret as Private},
};
use pawl_trust::tls::read_certificates;
use pawl_trust::{
    EnclaveFile, Error, Manifest, NextKeys, PrivateKey, PublicKey, Secret, Signed, SignedAccess,
    SpareKeys, StandIns, VerifiedAccess,
};
use rayon::prelude::*;

use crate::certificates::{self, SubjectKey};
use crate::certification::{NEXT_REQUEST, REQUEST, is_for};
use crate::folder::{
    ACCESS, CERTIFICATE, ENCLAVE, MANIFEST, NEXT_CERTIFICATE, OBSERVER, OBSERVER_KEY, node_dir,
};
use crate::observer::ObserverKey;
use crate::operator_keys::{KeySet, NextSet, OperatorKeys};
use crate::{OperatorFolder, keys};

/// Who is to certify the nodes' new keys to clients.
pub enum Certifier {
    AsBefore,
    Cluster,
    /// From [`crate::read_authority`].
    Company(String),
}

impl Certifier {
    pub(crate) fn company(&self, before: Option<String>) -> Option<String> {
        match self {
            Certifier::AsBefore => before,
            Certifier::Cluster => None,
            Certifier::Company(roots) => Some(roots.clone()),
        }
    }
}

impl OperatorFolder {
    /// The one that is under way.
    pub fn rotation(&self) -> Option<Rotation<PublicKey>> {
        Some(Rotation { old: self.authority.operator, new: self.authority.next_operator? })
    }

    pub fn listed_keys(&self) -> ListedKeys<PublicKey> {
        let spare = self.manifest.spare_keys.as_ref().map(|it| it.operator);
        ListedKeys { in_use: self.signer.authority.operator, spare }
    }

    /// Whether a rotation is under way, and the nodes are to show their new keys.
    pub fn has_switched_keys(&self) -> bool {
        self.signer.authority.operator != self.authority.operator
    }

    /// Whether a rotation has come so far that no manifest names the old keys.
    pub fn is_finishing_rotation(&self) -> bool {
        self.has_switched_keys() && self.manifest.spare_keys.is_none()
    }

    /// Refuses a folder that lacks some node's keys, which a rotation has to add to.
    /// Gives the newest for peers, of each node that is not retired.
    pub fn check_node_keys(&self) -> Result<BTreeMap<NodeId, PublicKey>, Error> {
        let key_of = |node| Ok((node, newest_peer_key(&self.enclave_of(node)?)?));
        self.manifest.active_node_ids().map(key_of).collect()
    }

    /// Some node may show its new certificate by then.
    pub fn check_certifier(&self, certifier: &Certifier) -> Result<(), Error> {
        let before = self.keys.sets().last().and_then(|it| it.company.clone());
        if self.is_finishing_rotation() && certifier.company(before.clone()) != before {
            let reason = "the last rotation is partly finished, so its authority is fixed: \
                          first run this with --finish alone";
            return Err(Error::Request(reason.into()));
        }
        Ok(())
    }

    /// Makes the operator's next keys, unless it has them, and has clients trust both authorities.
    pub fn begin_rotation(&self, certifier: &Certifier) -> Result<(), Error> {
        self.check_certifier(certifier)?;
        self.save_next_keys(certifier)?;
        let begun = OperatorFolder::open(&self.dir)?;
        begun.publish_addresses()?;
        begun.add_next_keys()
    }

    pub(crate) fn save_next_keys(&self, certifier: &Certifier) -> Result<(), Error> {
        let (_turn, mut keys) = (self.take_turn()?, OperatorKeys::load(&self.dir)?);
        let before = keys.sets().last().and_then(|it| it.company.clone());
        let company = certifier.company(before.clone());
        match &mut keys.next {
            Some(_) if company == before => return Ok(()),
            Some(next) => next.keys.company = company,
            None => {
                let (observer_key, observer) = keys::generate_ed25519();
                let set = KeySet::generate(keys.current.terms.rotations + 1, company)?;
                keys.next = Some(NextSet { keys: set, observer_key, observer });
                keys.digest_key = Some(Secret(self.first_digest_key()?));
            }
        }
        keys.save(&self.dir)
    }

    /// Gives each node's folder its next keys, beside those that it has.
    pub fn add_next_keys(&self) -> Result<(), Error> {
        let _turn = self.take_turn()?;
        self.for_each_enclave(|mut enclave| {
            if self.stage(&mut enclave)? {
                self.save_enclave(&enclave)?;
            }
            self.certify_next_key(&enclave)
        })
    }

    /// Says whether the enclave lacked the keys of the rotation that is under way.
    pub(crate) fn stage(&self, enclave: &mut EnclaveFile) -> Result<bool, Error> {
        if self.rotation().is_none_or(|it| enclave.authority.trusted().trusts(it.new)) {
            return Ok(false);
        }
        let (peer_key, client_key) = (keys::generate_ed25519().0, certificates::generate_key()?.0);
        let sealing_key = Secret(keys::random());
        let digest_key = self.keys.sets().last().and_then(|it| it.later_digest_key);
        enclave.next = Some(NextKeys { peer_key, client_key, sealing_key, digest_key });
        enclave.authority = self.authority;
        Ok(true)
    }

    /// Signs a manifest that names these sets of keys. The new operator's key signs none that has an old
    /// key in use, or the old observer: it would stay genuine after the rotation.
    pub fn list_keys(&self, listed: ListedKeys<PublicKey>) -> Result<(), Error> {
        let is_new = listed.in_use != self.authority.operator;
        let next = self.keys.next.as_ref().expect("a rotation is under way");
        let signer =
            if is_new { &next.keys } else { &self.keys.current }.signer(self.keys.cluster)?;
        let change = |manifest: &mut Manifest| {
            let mut nodes = Vec::from_iter(manifest.nodes.iter().map(|it| it.key));
            if !self.has_switched_keys() {
                for node in Vec::from_iter(manifest.active_node_ids()) {
                    let (key, place) =
                        (newest_peer_key(&self.enclave_of(node)?)?, usize::from(node));
                    *if is_new { &mut manifest.nodes[place].key } else { &mut nodes[place] } = key;
                }
                manifest.observer = if is_new { Some(next.observer) } else { manifest.observer };
            }
            if is_new && let Some(Secret(key)) = &next.keys.later_digest_key {
                self.reseal_removals(manifest, key);
            }
            if self.keys.current.company.is_some() {
                self.list_added_client_keys(manifest)?;
            }
            manifest.spare_keys = listed.spare.map(|operator| SpareKeys { operator, nodes });
            Ok(())
        };
        self.change_manifest_as(&signer, change)?.renew_observer()
    }

    /// Release 0.4.1 listed no key of a node that it added. The last files of this rotation no longer have the
    /// old one, so a backup from before the addition could not tell clients to refuse it.
    fn list_added_client_keys(&self, manifest: &mut Manifest) -> Result<(), Error> {
        let is_added = |&node: &NodeId| {
            usize::from(self.manifest.machine_of(node)) >= self.keys.certified_keys.len()
        };
        for node in self.manifest.active_node_ids().filter(is_added) {
            let EnclaveFile { node: machine, client_key, .. } = self.enclave_of(node)?;
            manifest.client_keys.extend(SubjectKey::of(&client_key).map(|it| it.of_node(machine)));
        }
        Ok(())
    }

    /// Brings the observer's folder up to the rotation, which replaces its key with the nodes'.
    pub fn renew_observer(&self) -> Result<(), Error> {
        if !self.has_switched_keys() {
            return Ok(());
        }
        let next = self.keys.next.as_ref().filter(|it| self.manifest.observer == Some(it.observer));
        let kept = files::read_json::<ObserverKey>(&self.dir.join(OBSERVER).join(OBSERVER_KEY));
        let Some(key) = next.map(|it| it.observer_key.clone()).or(kept.ok().map(|it| it.key))
        else {
            return Ok(());
        };
        let key = ObserverKey { authority: self.authority.after_rotation(), key };
        key.save(&self.dir, self.manifest.signed(), self.listing())
    }

    /// Whether the list of users would still count without the old operator's key.
    pub fn has_new_access(&self) -> bool {
        self.access.signed().clone().verify(&self.authority.after_rotation()).is_ok()
    }

    /// Signs the list of users and the revocations with the key in use, and changes nothing in them. A
    /// new serial would turn away the writes that are under way.
    pub fn endorse_access(&mut self) -> Result<(), Error> {
        let _turn = self.take_turn()?;
        let SignedAccess { list, revocations } = self.read_access()?.into_signed();
        let (signer, by, checked) = (&self.signer, &self.authority, "it has just been checked");
        let list = signer.sign_and_verify(list.verify(by).expect(checked).into_body());
        let bodies = revocations.into_iter().map(|it| it.verify(by).expect(checked).into_body());
        self.save_access(VerifiedAccess::new(list, bodies.map(|it| signer.sign_and_verify(it))))
    }

    /// Takes the old keys out of each node's folder. The node could start after any one write.
    pub fn drop_old_keys(&self) -> Result<(), Error> {
        self.drop_old_keys_of(|_| true)
    }

    pub(crate) fn drop_old_keys_of(
        &self,
        is_due: impl Fn(NodeId) -> bool + Sync,
    ) -> Result<(), Error> {
        let _turn = self.take_turn()?;
        let latest = Manifest::load(&self.dir.join(MANIFEST), &self.authority.after_rotation())?;
        let access = self.access_for_hosts(&self.read_access()?);
        let manifest = self.manifest_text(latest.signed());
        // A node learns the true list from its state folder, its peers or the operator.
        let no_users = self.signer.sign_no_users();
        // If another copy added a node, only its folder may have the key that clients are to refuse.
        for node in self.nodes_here() {
            let enclave = self.enclave_of(node)?;
            if let Some(key) = enclave.next.and(SubjectKey::of(&enclave.client_key)) {
                self.remember_certified_key(node, key)?;
            }
        }
        self.for_each_enclave(|mut enclave| {
            if !is_due(self.node_of(&enclave)) {
                return Ok(());
            }
            let dir = node_dir(&self.dir, enclave.node);
            if let Some(NextKeys { peer_key, client_key, sealing_key, digest_key }) =
                enclave.next.take()
            {
                files::write(&dir.join(MANIFEST), &manifest, Public)?;
                files::write(&dir.join(ACCESS), &access, Public)?;
                let replaced = enclave.authority.operator;
                let certificate = files::read(&dir.join(NEXT_CERTIFICATE)).ok();
                enclave.stand_ins =
                    Some(StandIns::new(replaced, latest.signed(), no_users.signed(), certificate));
                enclave.former_sealing_keys.push(Secret(enclave.sealing_key));
                enclave.former_digest_keys.extend(digest_key.and(Some(Secret(enclave.digest_key))));
                enclave.replace_digest_key(digest_key);
                (enclave.peer_key, enclave.client_key) = (peer_key, client_key);
                (enclave.sealing_key, enclave.authority) =
                    (sealing_key.0, self.authority.after_rotation());
                self.save_enclave(&enclave)?;
            }
            // A copy from the node's machine may have a next certificate that this one has since replaced.
            let chain = read_certificates(&dir.join(CERTIFICATE));
            let is_done = chain.is_ok_and(|it| is_for(&it[0], &enclave.client_key));
            [(NEXT_REQUEST, REQUEST), (NEXT_CERTIFICATE, CERTIFICATE)]
                .into_iter()
                .try_for_each(|(next, own)| rename_or_remove(&dir, next, (!is_done).then_some(own)))
        })
    }

    /// A node's folder must fit in a Kubernetes Secret. So from a rotation on, each shard is on one line, which
    /// saves more room than the manifest among the [`StandIns`] takes.
    pub(crate) fn manifest_text(&self, manifest: &Signed<Manifest>) -> String {
        let text = Manifest::to_json(manifest);
        if !(self.has_rotated() || self.has_switched_keys()) {
            return text;
        }
        text.replace("\n      }", "}").split("\n        ").map(str::trim_start).collect()
    }

    /// Destroys the operator's old keys. No node may still trust them.
    pub fn end_rotation(&self) -> Result<(), Error> {
        self.drop_old_keys()?;
        let turn = self.take_turn()?;
        let mut keys = OperatorKeys::load(&self.dir)?;
        let Some(next) = keys.next.take() else { return Ok(()) };
        for node in self.manifest.node_ids() {
            let new = match self.manifest.is_retired(node) {
                true => self.certified_key(node)?,
                false => SubjectKey::of(&self.enclave_of(node)?.client_key),
            };
            if keys.current.company.is_some() && !self.manifest.is_retired(node) {
                // If another copy added the node, only the manifest may have its old key.
                for key in self.client_keys_of(node..=node)?.into_iter().map(SubjectKey::from) {
                    if Some(&key) != new.as_ref() && !keys.replaced_client_keys.contains(&key) {
                        keys.replaced_client_keys.push(key);
                    }
                }
            }
            let machine = usize::from(self.manifest.machine_of(node));
            keys.certified_keys.resize(keys.certified_keys.len().max(machine + 1), <_>::default());
            keys.certified_keys[machine] = new.unwrap_or_default();
        }
        (keys.current, keys.planned_operator) =
            (next.keys, self.authority.after_rotation().planned_operator);
        keys.save(&self.dir)?;
        drop(turn);
        OperatorFolder::open(&self.dir)?.publish_addresses()
    }

    /// Not so after rotations that release 0.4 began.
    pub fn replaces_digest_key(&self) -> bool {
        self.keys.sets().last().is_some_and(|it| it.later_digest_key.is_some())
    }

    pub fn has_rotated(&self) -> bool {
        self.authority.planned_operator.is_some()
    }

    /// After this, the nodes' keys open no state folder from before the last rotation.
    pub fn forget_disk_keys(&self) -> Result<(), Error> {
        let _turn = self.take_turn()?;
        self.for_each_enclave(|enclave| {
            let (former_sealing_keys, former_digest_keys) = Default::default();
            self.save_enclave(&EnclaveFile { former_sealing_keys, former_digest_keys, ..enclave })
        })
    }

    pub(crate) fn enclave_of(&self, node: NodeId) -> Result<EnclaveFile, Error> {
        let path = self.dir_of(node).join(ENCLAVE);
        let enclave: EnclaveFile = files::read_json(&path).map_err(|error| match error {
            Error::Missing { path } => Error::Request(format!(
                "this needs the keys of node {node}: put its folder back, with {}",
                path.display()
            )),
            other => other,
        })?;
        let own = [public(&enclave.peer_key)?, newest_peer_key(&enclave)?];
        let listed = self.manifest.nodes.get(usize::from(node));
        let is_listed = listed.is_some_and(|it| own.contains(&it.key));
        if !is_listed || !self.authority.trusted().trusts(enclave.authority.operator) {
            return Err(Error::malformed(
                path,
                format!("these are not the keys that node {node} has"),
            ));
        }
        Ok(enclave)
    }

    pub(crate) fn node_of(&self, enclave: &EnclaveFile) -> NodeId {
        self.manifest.node_of(enclave.node)
    }

    fn save_enclave(&self, enclave: &EnclaveFile) -> Result<(), Error> {
        let path = node_dir(&self.dir, enclave.node).join(ENCLAVE);
        files::write(&path, &files::to_json(enclave), Private)
    }

    /// In parallel, so that the flushes overlap.
    fn for_each_enclave(
        &self,
        change: impl Fn(EnclaveFile) -> Result<(), Error> + Sync,
    ) -> Result<(), Error> {
        self.nodes_here().into_par_iter().try_for_each(|node| change(self.enclave_of(node)?))
    }

    /// See [`Self::check_node_keys`] for a step that needs them all.
    fn nodes_here(&self) -> Vec<NodeId> {
        let is_here = |&node: &NodeId| self.dir_of(node).join(ENCLAVE).exists();
        self.manifest.active_node_ids().filter(is_here).collect()
    }
}

pub(crate) fn newest_peer_key(enclave: &EnclaveFile) -> Result<PublicKey, Error> {
    public(enclave.next.as_ref().map_or(&enclave.peer_key, |it| &it.peer_key))
}

fn public(key: &PrivateKey) -> Result<PublicKey, Error> {
    PublicKey::of(&*key.for_tls()?).ok_or_else(|| Error::malformed(ENCLAVE, "a key is not Ed25519"))
}

fn rename_or_remove(dir: &Path, from: &str, to: Option<&str>) -> Result<(), Error> {
    let from = dir.join(from);
    if from.exists() {
        let done = to.map_or_else(|| fs::remove_file(&from), |to| fs::rename(&from, dir.join(to)));
        done.map_err(files::failure_at(&from))?;
        files::flush(dir)?;
    }
    Ok(())
}
