//! A plan's folder, as the operator reads and changes it.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    path::{Path, PathBuf},
};

use pawl_core::NodeId;
use rayon::prelude::*;
use ring::signature::Ed25519KeyPair;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{ACCESS, CERTIFICATE, MANIFEST, OPERATOR, OPERATOR_KEYS, node_dir, password_file};
use crate::{
    Access, Addresses, Authority, ClusterId, Error, Manifest, NodeAddresses, PeerTls, Role,
    Signable, Signed, Verified,
    files::{self, Visibility},
    keys::{self, PrivateKey},
    tls::clients::{CertificateAuthority, SubjectKey},
};

const REMOVED_USERS: &str = "removed-users.json";

/// The top of a plan, with the keys that command the cluster.
pub struct OperatorFolder {
    pub dir: PathBuf,
    pub authority: Authority,
    pub manifest: Verified<Manifest>,
    pub access: Verified<Access>,
    /// One for each node of the manifest.
    pub addresses: Vec<NodeAddresses>,
    /// Dials peer ports as [`Identity::Operator`](crate::Identity::Operator).
    pub peer_tls: PeerTls,
    keys: OperatorKeys,
    signer: Ed25519KeyPair,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct OperatorKeys {
    pub cluster: ClusterId,
    pub signing_key: PrivateKey,
    pub client_ca_key: PrivateKey,
    /// By node, so that a certificate can be reissued without that node's secrets.
    pub certified_keys: Vec<SubjectKey>,
}

/// Tells a removal that is run again from one whose name is misspelt.
#[derive(Default, Serialize, Deserialize)]
struct RemovedUsers {
    names: BTreeSet<String>,
}

impl OperatorFolder {
    pub fn open(dir: &Path) -> Result<OperatorFolder, Error> {
        let path = dir.join(OPERATOR_KEYS);
        let keys: OperatorKeys = files::read_json(&path)?;
        let signer = Ed25519KeyPair::from_pkcs8(&keys.signing_key.0)
            .map_err(|cause| Error::malformed(&path, cause))?;
        let authority = Authority { cluster: keys.cluster, operator: keys::public_key(&signer) };
        let manifest = Manifest::load(&dir.join(MANIFEST), &authority)?;
        Ok(OperatorFolder {
            dir: dir.into(),
            access: Verified::load(&dir.join(ACCESS), &authority)?,
            addresses: Addresses::load_for(dir, manifest.nodes.len())?.nodes,
            peer_tls: PeerTls::new(&manifest, &authority, keys.signing_key.for_tls()?)?,
            authority,
            manifest,
            keys,
            signer,
        })
    }

    pub fn sign<T: Signable>(&self, body: T) -> Signed<T> {
        Verified::sign(body, self.authority.cluster, &self.signer).into_signed()
    }

    /// The folder that holds the keys, and is the place for the operator's own records.
    pub fn private_dir(&self) -> PathBuf {
        self.dir.join(OPERATOR)
    }

    /// One of the operator's own records, or `None` if it has never been written.
    pub fn read_record<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, Error> {
        match files::read_json(&self.private_dir().join(name)) {
            Err(Error::Missing { .. }) => Ok(None),
            other => other.map(Some),
        }
    }

    /// Replaces a record whole, and returns once it is on disk.
    pub fn write_record(&self, name: &str, record: &impl Serialize) -> Result<(), Error> {
        files::write(&self.private_dir().join(name), &files::to_json(record), Visibility::Secret)
    }

    /// The list of users as it is now. Another command may have changed it since `open`.
    pub fn read_access(&self) -> Result<Verified<Access>, Error> {
        Verified::load(&self.dir.join(ACCESS), &self.authority)
    }

    pub fn password_file(&self, user: &str) -> PathBuf {
        password_file(&self.dir, user)
    }

    /// Returns the password. As with each change of users, running nodes have yet to be told.
    pub fn add_user(
        &mut self,
        name: &str,
        role: Role,
        prefixes: Vec<String>,
    ) -> Result<String, Error> {
        let password = self.change_access(|_, access| access.add(name, role, prefixes))?;
        self.save_password(name, password)
    }

    /// Returns a new password. The one before it works until [`Self::finish_rotation`].
    pub fn rotate_user(&mut self, name: &str) -> Result<String, Error> {
        let password = self.change_access(|_, access| access.rotate(name))?;
        self.save_password(name, password)
    }

    pub fn finish_rotation(&mut self, name: &str) -> Result<(), Error> {
        self.change_access(|_, access| access.finish_rotation(name))
    }

    /// May be repeated, since the nodes may not have confirmed it the first time.
    pub fn remove_user(&mut self, name: &str) -> Result<(), Error> {
        self.change_access(|folder, access| {
            let mut removed: RemovedUsers = folder.read_record(REMOVED_USERS)?.unwrap_or_default();
            let is_repeated = !removed.names.insert(name.to_owned());
            access
                .remove(name)
                .or_else(|unknown| if is_repeated { Ok(()) } else { Err(unknown) })?;
            folder.write_record(REMOVED_USERS, &removed)
        })?;
        let path = self.password_file(name);
        if path.exists() {
            fs::remove_file(&path).map_err(files::failure_at(&path))?;
        }
        Ok(())
    }

    /// Writes `node-I/certificate.pem` for a node that has moved, and returns its path.
    pub fn reissue_certificate(&self, node: NodeId, hosts: &[&str]) -> Result<PathBuf, Error> {
        let subject = self.keys.certified_keys.get(usize::from(node));
        let subject = subject.ok_or_else(|| Error::Request(format!("there is no node {node}")))?;
        let issuer = CertificateAuthority::new(self.keys.cluster, &self.keys.client_ca_key)?;
        let dir = node_dir(&self.dir, node);
        files::create_dir(&dir, Visibility::Public)?;
        let path = dir.join(CERTIFICATE);
        files::write(&path, &issuer.issue(subject, hosts)?, Visibility::Public)?;
        Ok(path)
    }

    fn change_access<T>(
        &mut self,
        change: impl FnOnce(&Self, &mut Access) -> Result<T, Error>,
    ) -> Result<T, Error> {
        // Nodes could never agree between two lists of one serial, so changes take turns.
        let keys = self.dir.join(OPERATOR_KEYS);
        let turn = File::open(&keys).map_err(files::failure_at(&keys))?;
        turn.lock().map_err(files::failure_at(&keys))?;

        let mut access = self.read_access()?.into_body();
        let outcome = change(self, &mut access)?;
        access.serial += 1;
        let access = Verified::sign(access, self.authority.cluster, &self.signer);
        let text = files::to_json(access.signed());
        files::write(&self.dir.join(ACCESS), &text, Visibility::Public)?;
        self.access = access;

        let copies = self.manifest.node_ids().map(|node| node_dir(&self.dir, node).join(ACCESS));
        let copies: Vec<_> = copies.filter(|copy| copy.exists()).collect();
        copies.par_iter().try_for_each(|copy| files::write(copy, &text, Visibility::Public))?;
        Ok(outcome)
    }

    fn save_password(&self, name: &str, password: String) -> Result<String, Error> {
        files::write(&self.password_file(name), &password, Visibility::Secret)?;
        Ok(password)
    }
}
