//! A plan's folder, as the operator reads and changes it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    ops::Deref,
    path::{Path, PathBuf},
    sync::Arc,
};

use pawl_core::{Micros, NodeId};
use pawl_operator_core::Issuer;
use pawl_trust::files::{self, Visibility};
use pawl_trust::tls::PROVIDER;
use pawl_trust::{
    Access, Addresses, ClientKey, EnclaveFile, Error, Manifest, PasswordHash, Role, Roster,
    Signable, Signed, SignedAccess, VerifiedAccess,
};
use rayon::prelude::*;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::certificates::{SubjectKey, check_name, own_names};
use crate::folder::{
    ACCESS, CERTIFICATE, CLIENT_CA, CLIENT_CLUSTER, CLIENTS, ClusterFile, ENCLAVE, MANIFEST,
    OBSERVER, OBSERVER_KEY, OPERATOR, OPERATOR_KEYS, node_dir, password_file,
};
use crate::keys::{self, Signer};
use crate::observer::ObserverKey;
use crate::operator_keys::OperatorKeys;
use crate::planner::check_host;
use crate::vault::{self, Passphrase};
use crate::{CloneGuard, succession, users};

const ADDED_NODES: &str = "added-nodes.json";
const RETIRED_KEYS: &str = "retired-keys.json";
/// Tells the end of a rotation that is run again from one that no rotation came before.
const UNCONFIRMED_ROTATIONS: &str = "unconfirmed-rotations.json";
/// A new password waits here until the nodes have been sent the list that has it.
const UNDELIVERED_PASSWORDS: &str = "undelivered-passwords.json";

/// A node's whole folder must fit in a Kubernetes Secret, which holds 1 MiB. The rest is for the manifest.
const MAX_ACCESS_BYTES_FOR_HOSTS: usize = 64 << 10;

pub(crate) const OPTIONS: &str = "options.json";
/// Before cells, a cluster that had ever been clone-safe required this peer format.
pub const CLONE_SAFE_FORMAT: u32 = 9;

/// The top of a plan, with the keys that command the cluster.
pub struct OperatorFolder {
    /// Dials peer ports as [`Identity::Operator`](pawl_trust::Identity::Operator).
    pub roster: Arc<Roster>,
    pub access: VerifiedAccess,
    pub(crate) keys: OperatorKeys,
    /// During a rotation, that of the set which has signed the manifest.
    pub(crate) signer: Signer,
    /// See [`Self::dated`].
    date: Micros,
}

/// As [`OperatorKeys::certified_keys`], for the nodes that were added after the plan.
#[derive(Default, Serialize, Deserialize)]
struct AddedNodes {
    certified_keys: BTreeMap<String, SubjectKey>,
}

#[derive(Default, Serialize, Deserialize)]
struct RetiredKeys {
    keys: Vec<SubjectKey>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Options {
    /// These two count only while the manifest is from before cells.
    pub clone_safe: bool,
    #[serde(default)]
    pub trust_single_copies: bool,
    /// Release 0.2 did not plan this cluster, so each certificate names its node.
    #[serde(default, rename = "began_with_leases")]
    pub has_named_certificates: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct UserNames {
    names: BTreeSet<String>,
}

#[derive(Default, Serialize, Deserialize)]
struct Passwords {
    by_user: BTreeMap<String, String>,
}

impl Deref for OperatorFolder {
    type Target = Roster;

    fn deref(&self) -> &Roster {
        &self.roster
    }
}

impl OperatorFolder {
    pub fn open(dir: &Path) -> Result<OperatorFolder, Error> {
        let path = dir.join(OPERATOR_KEYS);
        if dir.join(OBSERVER_KEY).exists() && !path.exists() {
            return Err(Error::Request(format!(
                "{} is the observer's folder, which may only look: this command needs the operator's",
                dir.display()
            )));
        }
        let keys = OperatorKeys::load(dir)?;
        let authority = keys.authority()?;
        let manifest = Manifest::load(&dir.join(MANIFEST), &authority)?;
        let next = keys.next.as_ref().map(|it| &it.keys);
        let has_switched = || manifest.signed().clone().verify(&authority.after_rotation()).is_ok();
        let in_use = next.filter(|_| has_switched()).unwrap_or(&keys.current);
        let signer = in_use.signer(keys.cluster)?;
        let (listed, key) = (Addresses::load(dir)?.nodes, in_use.signing_key.for_tls()?);
        let access = VerifiedAccess::load_saved(&dir.join(ACCESS), &authority, || {
            keys.digest_keys(dir, &manifest)
        })?;
        Ok(OperatorFolder {
            access,
            roster: Arc::new(Roster::new(dir, authority, manifest, listed, key, PROVIDER.clone())?),
            keys,
            signer,
            date: 0,
        })
    }

    /// From now on, what it signs outranks all that any copy of the folder has signed before this Unix time.
    /// Otherwise it outranks only what this copy knows of, so that an old copy undoes nothing.
    pub fn dated(self, date: Micros) -> OperatorFolder {
        OperatorFolder { date, ..self }
    }

    fn serial_after(&self, last: u64) -> u64 {
        Issuer::new(self.date, u64::from_le_bytes(keys::random())).after(last)
    }

    pub fn sign<T: Signable>(&self, body: T) -> Signed<T> {
        self.signer.sign(body)
    }

    /// Whether [`Self::open`] would have to ask for one.
    pub fn asks_for_passphrase(dir: &Path) -> bool {
        vault::must_ask(&dir.join(OPERATOR_KEYS))
    }

    pub fn has_passphrase(&self) -> bool {
        self.keys.passphrase.is_some()
    }

    /// Encrypts the operator's keys with it, or stores them in the clear.
    pub fn set_passphrase(&self, passphrase: Option<Passphrase>) -> Result<(), Error> {
        // Without this file, as release 0.1 planned them, clients read the operator's keys.
        if !self.dir.join(CLIENT_CLUSTER).exists() {
            self.publish_addresses()?;
        }
        let (_turn, path) = (self.take_turn()?, self.dir.join(OPERATOR_KEYS));
        let (plain, _) = vault::read(&path)?;
        match passphrase {
            Some(passphrase) => vault::write_and_erase(&path, plain, &passphrase),
            None => vault::write(&path, plain, None),
        }
    }

    /// The folder that holds the keys, and is the place for the operator's own records.
    pub fn private_dir(&self) -> PathBuf {
        OperatorFolder::private_dir_in(&self.dir)
    }

    /// The same, for a folder that has not been opened.
    pub fn private_dir_in(dir: &Path) -> PathBuf {
        dir.join(OPERATOR)
    }

    /// One of the operator's own records, or `None` if it has never been written.
    pub fn read_record<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, Error> {
        match files::read_own_json(&self.private_dir().join(name)) {
            Err(Error::Missing { .. }) => Ok(None),
            other => other.map(Some),
        }
    }

    /// Replaces a record whole, and returns once it is on disk.
    pub fn write_record(&self, name: &str, record: &impl Serialize) -> Result<(), Error> {
        files::write(&self.private_dir().join(name), &files::to_json(record), Visibility::Secret)
    }

    pub fn clone_guard(&self) -> Result<CloneGuard, Error> {
        let options = self.read_record::<Options>(OPTIONS)?.unwrap_or_default();
        Ok(match self.manifest.defence() {
            Some(pawl_core::Defence::Majority) => CloneGuard::Majority,
            Some(pawl_core::Defence::CloneSafe) => CloneGuard::CloneSafe,
            None if options.clone_safe => CloneGuard::CloneSafe,
            None if options.trust_single_copies => CloneGuard::SingleCopies,
            _ if self.manifest.trusts_single_copies => CloneGuard::SingleCopies,
            _ => CloneGuard::Undecided,
        })
    }

    /// For a folder whose manifest is from before cells.
    pub fn set_clone_safe(&self, clone_safe: bool) -> Result<(), Error> {
        let before = self.read_record::<Options>(OPTIONS)?.unwrap_or_default();
        self.write_record(OPTIONS, &Options { clone_safe, ..before })
    }

    /// The list of users as it is now. Another command may have changed it since `open`.
    pub fn read_access(&self) -> Result<VerifiedAccess, Error> {
        VerifiedAccess::load_saved(&self.dir.join(ACCESS), &self.authority, || self.digest_keys())
    }

    /// Merges what nodes know into the folder, and returns whether it lacked any of it. Even a list with a
    /// lower serial may come with a revocation that is new.
    pub fn take_up_access(
        &mut self,
        offered: impl IntoIterator<Item = SignedAccess>,
    ) -> Result<bool, Error> {
        let _turn = self.take_turn()?;
        let before = self.read_access()?;
        let merge = |known: VerifiedAccess, it| {
            known.successor(it, &self.authority).ok().flatten().unwrap_or(known)
        };
        let merged = offered.into_iter().fold(before.clone(), merge);
        let was_behind = merged.version > before.version;
        if was_behind {
            self.save_access(merged)?;
        }
        Ok(was_behind)
    }

    /// Changes the latest manifest on disk, signs it under a new serial and saves it. Returns
    /// the folder as it then is. Nothing is written if the change fails or is unsound. Running
    /// nodes have yet to be told.
    pub fn change_manifest(
        &self,
        change: impl FnOnce(&mut Manifest) -> Result<(), Error>,
    ) -> Result<OperatorFolder, Error> {
        self.change_manifest_as(&self.signer, change)
    }

    pub(crate) fn change_manifest_as(
        &self,
        signer: &Signer,
        change: impl FnOnce(&mut Manifest) -> Result<(), Error>,
    ) -> Result<OperatorFolder, Error> {
        let (_turn, path) = (self.take_turn()?, self.dir.join(MANIFEST));
        self.check_keys()?;
        let before = Manifest::load(&path, &self.authority)?.into_body();
        // The keeper may run beside any command, whose numbers would then name other machines.
        if self.manifest.node_ids().any(|it| before.machine_of(it) != self.manifest.machine_of(it))
        {
            let reason = "a node has been replaced since this command began: run it again";
            return Err(Error::Request(reason.into()));
        }
        let mut manifest = before.clone();
        manifest.set_epochs(before.epochs().into_owned());
        change(&mut manifest)?;
        let active = manifest.active_node_ids().collect();
        let positions = pawl_trust::manifest::positions(
            manifest.nodes.iter().map(|it| (&*it.rack, it.notary_only)),
        );
        if let Some(cells) = &mut manifest.cells {
            cells.seat(&active, |node, all| {
                crate::cell_for(node, all.iter().map(|it| &it.nodes), &positions)
            });
        }
        if !manifest.fits_in_a_frame() {
            let reason = "the change is refused: the manifest would be too large to send";
            return Err(Error::Request(reason.into()));
        }
        manifest.serial = self.serial_after(before.serial);
        manifest.made_from = Some(before.serial);
        let replacements = manifest.cells.iter_mut().flat_map(|it| &mut it.machines.replacements);
        replacements.filter(|it| it.serial == 0).for_each(|it| it.serial = manifest.serial);
        for shard in before.shard_ids() {
            let membership = manifest.membership(shard);
            // Clients go by these numbers, and may know higher ones from the history before.
            if membership != before.membership(shard) || manifest.history != before.history {
                manifest.set_membership(shard, membership.clone().numbered(manifest.serial));
            }
        }
        succession::check(&before, &manifest)
            .map_err(|reason| Error::Request(format!("the change is refused: {reason}")))?;
        self.save_manifest(&signer.sign(manifest))
    }

    /// A command that began before a step of a rotation must sign nothing with the keys of that time.
    fn check_keys(&self) -> Result<(), Error> {
        let now = OperatorFolder::open(&self.dir)?;
        if (now.authority, now.signer.authority) != (self.authority, self.signer.authority) {
            let reason =
                "`pawl rotate-keys` has changed the keys since this command began: run it again";
            return Err(Error::Request(reason.into()));
        }
        Ok(())
    }

    /// Saves the newest genuine one of these manifests, unless this copy of the folder has it already.
    pub fn adopt_manifest(
        &self,
        offered: impl IntoIterator<Item = Signed<Manifest>>,
    ) -> Result<Option<OperatorFolder>, Error> {
        let mut offered = Vec::from_iter(offered);
        offered.sort_by_key(Signed::claimed_serial);
        let newest = offered.into_iter().rev().find_map(|it| self.successor(it).transpose());
        let Some(newest) = newest.transpose()? else {
            return Ok(None);
        };
        let _turn = self.take_turn()?;
        let newer = OperatorFolder::open(&self.dir)?.successor(newest.manifest.signed().clone())?;
        newer.map(|it| self.save_roster(it)).transpose()
    }

    /// Puts an earlier manifest in the place of this one, unless another command has replaced that meanwhile.
    pub fn withdraw_manifest_for(&self, earlier: Roster) -> Result<OperatorFolder, Error> {
        let (_turn, now) = (self.take_turn()?, OperatorFolder::open(&self.dir)?);
        if now.manifest.serial == self.manifest.serial {
            self.save_roster(earlier)
        } else {
            Ok(now)
        }
    }

    fn save_roster(&self, newer: Roster) -> Result<OperatorFolder, Error> {
        // It may give a node a new address, which this file would otherwise hide.
        let (listed, nodes) = (Addresses::load(&self.dir)?, newer.listing());
        if listed.nodes != nodes {
            Addresses { nodes, ..listed }.save(&self.dir)?;
        }
        self.save_manifest(newer.manifest.signed())
    }

    fn save_manifest(&self, manifest: &Signed<Manifest>) -> Result<OperatorFolder, Error> {
        let text = self.manifest_text(manifest);
        files::write(&self.dir.join(MANIFEST), &text, Visibility::Public)?;
        let changed = OperatorFolder::open(&self.dir)?;
        changed.copy_to_local_folders(MANIFEST, &text)?;
        Ok(changed)
    }

    /// Writes the observer's folder with a new key, and shuts out the key before it, if any.
    pub fn replace_observer(&self) -> Result<OperatorFolder, Error> {
        let (key, public) = keys::generate_ed25519();
        let changed = self.change_manifest(|manifest| {
            manifest.observer = Some(public);
            Ok(())
        })?;
        let key = ObserverKey { authority: self.authority, key };
        key.save(&self.dir, changed.manifest.signed(), changed.listing())?;
        Ok(changed)
    }

    /// The folder that the node runs from, which is a spare's once it has been replaced.
    pub fn dir_of(&self, node: NodeId) -> PathBuf {
        node_dir(&self.dir, self.manifest.machine_of(node))
    }

    pub fn password_file(&self, user: &str) -> PathBuf {
        password_file(&self.dir, user)
    }

    /// Whether the nodes and the observer that `earlier` has shut out are shut out here too.
    pub fn keeps_out_all_that(&self, earlier: &OperatorFolder) -> bool {
        let (now, then) = (&self.manifest, &earlier.manifest);
        now.observer == then.observer
            && then
                .node_ids()
                .all(|it| now.is_retired(now.node_of(then.machine_of(it))) || !then.is_retired(it))
    }

    /// Signs the list of users as it is, under a new serial.
    pub fn sign_access_again(&mut self) -> Result<(), Error> {
        self.change_access(|_, _| Ok(()))
    }

    /// Returns the password. As with each change of users, running nodes have yet to be told.
    pub fn add_user(
        &mut self,
        name: &str,
        role: Role,
        prefixes: Vec<String>,
    ) -> Result<String, Error> {
        self.change_access(|folder, access| {
            let password = users::add(access, name, role, prefixes)?;
            // A rotation that an earlier user of this name left unconfirmed is not this one's.
            folder.forget_rotation(name)?;
            // Before the list is saved, which would otherwise have a password that nobody knows.
            folder.save_password(name, password)
        })
    }

    /// Returns a new password. The one before it works until [`Self::finish_rotation`], and stays in the
    /// user's file until [`Self::deliver_password`]. Until then this may be repeated, and gives the same one.
    pub fn rotate_user(&mut self, name: &str) -> Result<String, Error> {
        self.change_access(|folder, access| {
            if let Some(password) = folder.undelivered_password(access, name)? {
                return Ok(password);
            }
            let password = users::rotate(access, name)?;
            folder.record_undelivered(name, Some(&password))?;
            Ok(password)
        })
    }

    /// Puts a rotation's new password in the user's file. Clients read that at every dial, so the nodes
    /// should have the list by now.
    pub fn deliver_password(&self, name: &str) -> Result<(), Error> {
        let _turn = self.take_turn()?;
        let Some(password) = self.undelivered_password(&*self.read_access()?, name)? else {
            return Ok(());
        };
        self.save_password(name, password)?;
        self.record_undelivered(name, None)
    }

    /// May be repeated until [`Self::close_rotation`], since the nodes may not have confirmed it.
    pub fn finish_rotation(&mut self, name: &str) -> Result<(), Error> {
        self.change_access(|folder, access| {
            if folder.undelivered_password(access, name)?.is_some() {
                return Err(Error::Request(format!(
                    "the rotation of {name} was cut short, so its clients may have only the old \
                     password: first run this again without --finish"
                )));
            }
            let had_two_passwords = users::finish_rotation(access, name)?;
            let mut unconfirmed = folder.read_names(UNCONFIRMED_ROTATIONS)?;
            if unconfirmed.names.insert(name.to_owned()) && !had_two_passwords {
                return Err(Error::Request(format!(
                    "{name} has only one password, and it still works: to replace it, first run \
                     this without --finish"
                )));
            }
            folder.write_record(UNCONFIRMED_ROTATIONS, &unconfirmed)
        })
    }

    /// Records that the nodes have confirmed the end of a rotation.
    pub fn close_rotation(&self, name: &str) -> Result<(), Error> {
        let _turn = self.take_turn()?;
        self.forget_rotation(name)
    }

    /// May be repeated, since the nodes may not have confirmed it the first time.
    pub fn remove_user(&mut self, name: &str) -> Result<(), Error> {
        self.change_access(|_, access| users::remove(access, name))?;
        let path = self.password_file(name);
        if path.exists() {
            fs::remove_file(&path).map_err(files::failure_at(&path))?;
        }
        Ok(())
    }

    /// Writes `node-I/certificate.pem` for a node that has moved, or the request for it. During a rotation
    /// it does so for both keys. Returns the files.
    pub fn reissue_certificate(&self, node: NodeId, hosts: &[&str]) -> Result<Vec<PathBuf>, Error> {
        check_hosts(hosts)?;
        if self.needs_enclave_to_certify(node) {
            return self.certify(&self.enclave_of(node)?, hosts);
        }
        let subject = self.subject_of(node)?;
        let dir = self.dir_of(node);
        files::create_dir(&dir, Visibility::Public)?;
        let path = dir.join(CERTIFICATE);
        let issuer = self.keys.current.issuer(self.keys.cluster)?;
        self.replace_certificate(
            &path,
            &issuer.issue(self.manifest.machine_of(node), &subject, hosts)?,
        )?;
        Ok(vec![path])
    }

    /// Refuses a node whose keys this folder lacks.
    pub fn check_can_certify(&self, node: NodeId) -> Result<(), Error> {
        // Those may be the keys of another node of this number, which a restore has undone.
        let has_keys = self.dir_of(node).join(ENCLAVE).exists()
            && self.manifest.active_node_ids().any(|it| it == node);
        if has_keys || self.needs_enclave_to_certify(node) {
            self.enclave_of(node).map(drop)
        } else {
            self.subject_of(node).map(drop)
        }
    }

    fn needs_enclave_to_certify(&self, node: NodeId) -> bool {
        (self.rotation().is_some() || self.has_company_authority())
            && self.manifest.active_node_ids().any(|it| it == node)
    }

    fn subject_of(&self, node: NodeId) -> Result<SubjectKey, Error> {
        if usize::from(node) >= self.manifest.nodes.len() {
            return Err(Error::Request(format!(
                "there is no node {node} in this folder's manifest"
            )));
        }
        self.certified_key(node)?.ok_or_else(|| {
            Error::Request(format!(
                "this folder is older than node {node}, and lacks its key: put back node-{}/{ENCLAVE}",
                self.manifest.machine_of(node)
            ))
        })
    }

    /// Brings the `clients` folder up to the manifest, and lists the added nodes in each
    /// `addresses.toml` that is here. What those list already may have been edited, and is kept.
    pub fn publish_addresses(&self) -> Result<(), Error> {
        let _turn = self.take_turn()?;
        let folders = self.local_folders().chain([self.dir.clone()]);
        let folders = Vec::from_iter(folders.filter(|dir| dir.join(Addresses::FILE).exists()));
        folders.par_iter().try_for_each(|dir| {
            let mut listed = Addresses::load(dir)?;
            let known = listed.nodes.len();
            listed.nodes.extend(self.listing().into_iter().skip(known));
            if listed.nodes.len() > known { listed.save(dir) } else { Ok(()) }
        })?;
        // Another command may have retired a node since this one began, or taken a step of a rotation.
        let now = OperatorFolder::open(&self.dir)?;
        let latest = &now.manifest;
        if now.has_missed_step(latest) {
            // It would trust keys that have been replaced, and may have been given a newer `clients`.
            return Ok(());
        }
        let retired = Vec::from_iter(latest.node_ids().filter(|&it| latest.is_retired(it)));
        let replaced = now.keys.replaced_client_keys.iter();
        let mut retired_keys = BTreeSet::from_iter(replaced.map(SubjectKey::to_string));
        let known = &latest.client_keys | &now.client_keys_of(retired.iter().copied())?;
        let known = known.into_iter().filter(|it| latest.is_retired(latest.node_of(it.node)));
        retired_keys.extend(known.map(|it| hex::encode(it.key)));
        retired_keys.extend(now.record_later_keys(&retired)?.iter().map(SubjectKey::to_string));
        // Clients know them by their certificates and their places in the list.
        let mut retired = Vec::from_iter(retired.into_iter().map(|it| latest.machine_of(it)));
        retired.sort_unstable();
        // A backup may have been made without it.
        files::create_dir(&self.dir.join(CLIENTS), Visibility::Public)?;
        if !retired.is_empty() || now.rotation().is_some() || now.has_rotated() {
            files::write(&self.dir.join(CLIENT_CA), &now.roots(&retired)?, Visibility::Public)?;
        }
        let file = ClusterFile {
            cluster: Some(self.authority.cluster),
            insecure_clients: self.manifest.insecure_clients,
            addresses: self.listing().into_iter().map(|it| it.client).collect(),
            retired_names: own_names(&retired),
            retired,
            retired_keys: retired_keys.into_iter().collect(),
        };
        file.save(&self.dir)
    }

    /// A node that was retired during a rotation has a second key for clients, which only its own folder
    /// knows of. That folder may be deleted at any time. Gives all such keys.
    fn record_later_keys(&self, retired: &[NodeId]) -> Result<Vec<SubjectKey>, Error> {
        let mut record: RetiredKeys = self.read_record(RETIRED_KEYS)?.unwrap_or_default();
        for &node in retired {
            let enclave = files::read_json::<EnclaveFile>(&self.dir_of(node).join(ENCLAVE));
            let newest = enclave.ok().map(|it| it.next.map_or(it.client_key, |it| it.client_key));
            if let Some(key) = newest.and_then(|it| SubjectKey::of(&it))
                && self.certified_key(node)?.as_ref() != Some(&key)
                && !record.keys.contains(&key)
            {
                record.keys.push(key);
                self.write_record(RETIRED_KEYS, &record)?;
            }
        }
        Ok(record.keys)
    }

    /// Whether release 0.2 planned this cluster, and so issued certificates that name no node.
    pub fn may_have_nameless_certificates(&self) -> Result<bool, Error> {
        Ok(!self.read_record::<Options>(OPTIONS)?.unwrap_or_default().has_named_certificates)
    }

    pub(crate) fn certified_key(&self, node: NodeId) -> Result<Option<SubjectKey>, Error> {
        Ok(self.recorded_key(node)?.or_else(|| self.key_in_folder_of(node)))
    }

    /// Those that the manifest lists, and those that only this copy may know.
    pub fn client_keys_of(
        &self,
        nodes: impl Iterator<Item = NodeId>,
    ) -> Result<BTreeSet<ClientKey>, Error> {
        let mut keys = BTreeSet::new();
        for node in nodes {
            let machine = self.manifest.machine_of(node);
            keys.extend(self.manifest.client_keys.iter().filter(|it| it.node == machine).cloned());
            let next =
                self.enclave_of(node).ok().and_then(|it| SubjectKey::of(&it.next?.client_key));
            keys.extend(
                self.certified_key(node)?.into_iter().chain(next).map(|it| it.of_node(machine)),
            );
        }
        Ok(keys)
    }

    /// Records it unless the node has one on record.
    pub(crate) fn remember_certified_key(
        &self,
        node: NodeId,
        key: SubjectKey,
    ) -> Result<(), Error> {
        if self.recorded_key(node)?.is_some() {
            Ok(())
        } else {
            self.record_certified_key(node, key)
        }
    }

    fn recorded_key(&self, node: NodeId) -> Result<Option<SubjectKey>, Error> {
        let mut added: AddedNodes = self.read_record(ADDED_NODES)?.unwrap_or_default();
        let machine = self.manifest.machine_of(node);
        let planned = self.keys.certified_keys.get(usize::from(machine)).cloned();
        let planned = planned.filter(|key| *key != SubjectKey::default());
        Ok(planned.or(added.certified_keys.remove(&machine.to_string())))
    }

    /// For a node that was added after this copy of the operator's folder was made.
    fn key_in_folder_of(&self, node: NodeId) -> Option<SubjectKey> {
        let enclave: EnclaveFile = files::read_json(&self.dir_of(node).join(ENCLAVE)).ok()?;
        let pinned = self.manifest.nodes.get(usize::from(node))?.key.spki();
        let is_genuine = enclave.peer_key.for_tls().ok()?.public_key() == Some(pinned);
        SubjectKey::of(&enclave.client_key).filter(|_| is_genuine)
    }

    /// The retired nodes whose certificates may have no name of their own, and whose keys this folder lacks.
    pub fn unrefusable_nodes(&self) -> Result<Vec<NodeId>, Error> {
        let mut nodes = Vec::new();
        for node in self.manifest.node_ids().filter(|&it| self.manifest.is_retired(it)) {
            let is_nameless = self.may_have_nameless_certificates()?
                || self.keys.sets().any(|it| it.company.is_some());
            nodes.extend(
                (is_nameless && self.client_keys_of(node..=node)?.is_empty()).then_some(node),
            );
        }
        Ok(nodes)
    }

    pub(crate) fn record_certified_key(&self, node: NodeId, key: SubjectKey) -> Result<(), Error> {
        let mut added: AddedNodes = self.read_record(ADDED_NODES)?.unwrap_or_default();
        added.certified_keys.insert(self.manifest.machine_of(node).to_string(), key);
        self.write_record(ADDED_NODES, &added)
    }

    pub(crate) fn first_digest_key(&self) -> Result<[u8; 32], Error> {
        self.keys.first_digest_key(&self.dir, &self.manifest)
    }

    /// During a rotation, the old one and the new.
    pub(crate) fn digest_keys(&self) -> Result<Vec<[u8; 32]>, Error> {
        self.keys.digest_keys(&self.dir, &self.manifest)
    }

    /// That of the set which signs, so whoever can verify a file can open it.
    pub(crate) fn digest_key(&self) -> Result<[u8; 32], Error> {
        Ok(self.digest_keys()?[usize::from(self.has_switched_keys())])
    }

    /// Where the folders of the nodes and the observer are, if they are still on this machine.
    pub(crate) fn local_folders(&self) -> impl Iterator<Item = PathBuf> {
        let nodes = self.manifest.node_ids().map(|node| node_dir(&self.dir, node));
        nodes.chain([self.dir.join(OBSERVER)])
    }

    fn change_access<T>(
        &mut self,
        change: impl FnOnce(&Self, &mut Access) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let _turn = self.take_turn()?;
        self.check_keys()?;
        let mut access = self.read_access()?.into_body();
        let outcome = change(self, &mut access)?;
        access.serial = self.serial_after(access.serial);
        let manifest = Manifest::load(&self.dir.join(MANIFEST), &self.authority)?;
        self.save_access(self.signer.sign_access(access, &manifest.lineage()))?;
        Ok(outcome)
    }

    pub(crate) fn save_access(&mut self, access: VerifiedAccess) -> Result<(), Error> {
        files::write(&self.dir.join(ACCESS), &access.to_json(), Visibility::Public)?;
        self.access = access;
        self.copy_to_local_folders(ACCESS, &self.access_for_hosts(&self.access))
    }

    /// The `access.json` of a node's folder. Prefixes are parts of keys, so a list that has any is sealed.
    pub(crate) fn access_for_hosts(&self, access: &VerifiedAccess) -> String {
        let text = if access.users.iter().all(|user| user.prefixes.is_empty()) {
            Some(access.to_json())
        } else {
            // A folder of release 0.1 may lack the key.
            self.digest_key().ok().map(|key| access.to_sealed_json(&key, keys::random()))
        };
        // A node that starts with an empty list learns the true one from its peers or the operator.
        let text = text.filter(|it| it.len() <= MAX_ACCESS_BYTES_FOR_HOSTS);
        text.unwrap_or_else(|| self.signer.sign_no_users().to_json())
    }

    /// Two changes at once would each lack the other.
    pub(crate) fn take_turn(&self) -> Result<File, Error> {
        let dir = self.private_dir();
        File::open(&dir).and_then(locked).map_err(files::failure_at(&dir))
    }

    /// The same for one record.
    pub(crate) fn lock_record(&self, name: &str) -> Result<File, Error> {
        let path = self.private_dir().join(name).with_extension("lock");
        File::create(&path).and_then(locked).map_err(files::failure_at(&path))
    }

    /// Replaces the file in those folders of the nodes and the observer that are here and have it.
    fn copy_to_local_folders(&self, name: &str, text: &str) -> Result<(), Error> {
        let copies = self.local_folders().map(|dir| dir.join(name));
        let copies: Vec<_> = copies.filter(|copy| copy.exists()).collect();
        copies.par_iter().try_for_each(|copy| files::write(copy, text, Visibility::Public))
    }

    fn forget_rotation(&self, name: &str) -> Result<(), Error> {
        let mut unconfirmed = self.read_names(UNCONFIRMED_ROTATIONS)?;
        if unconfirmed.names.remove(name) {
            self.write_record(UNCONFIRMED_ROTATIONS, &unconfirmed)?;
        }
        Ok(())
    }

    fn read_names(&self, record: &str) -> Result<UserNames, Error> {
        Ok(self.read_record(record)?.unwrap_or_default())
    }

    /// One that the list lacks is from a rotation that was cut short before it changed anything.
    fn undelivered_password(&self, access: &Access, name: &str) -> Result<Option<String>, Error> {
        let mut all: Passwords = self.read_record(UNDELIVERED_PASSWORDS)?.unwrap_or_default();
        let listed = access.users.iter().find(|user| user.name == name).map(|user| user.password);
        Ok(all.by_user.remove(name).filter(|it| Some(PasswordHash::of(it.as_bytes())) == listed))
    }

    fn record_undelivered(&self, name: &str, password: Option<&str>) -> Result<(), Error> {
        let mut all: Passwords = self.read_record(UNDELIVERED_PASSWORDS)?.unwrap_or_default();
        all.by_user.remove(name);
        all.by_user.extend(password.map(|password| (name.to_owned(), password.to_owned())));
        self.write_record(UNDELIVERED_PASSWORDS, &all)
    }

    fn save_password(&self, name: &str, password: String) -> Result<String, Error> {
        files::write(&self.password_file(name), &password, Visibility::Secret)?;
        Ok(password)
    }
}

fn locked(file: File) -> std::io::Result<File> {
    file.lock().map(|()| file)
}

pub(crate) fn check_hosts(hosts: &[&str]) -> Result<(), Error> {
    hosts.iter().try_for_each(|host| check_host(host.strip_prefix("*.").unwrap_or(host)))?;
    hosts.iter().copied().try_for_each(check_name)
}
