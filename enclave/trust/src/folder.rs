//! A node's folder, read and verified.

use std::{
    collections::BTreeSet,
    fs,
    io::ErrorKind::PermissionDenied,
    ops::Deref,
    path::{Path, PathBuf},
    sync::Arc,
};

use pawl_core::{Era, NodeId, ShardId};
use rustls::{ServerConfig, crypto::CryptoProvider};
use serde::{Deserialize, Serialize};

use crate::{
    Addresses, Authority, Enclave, Error, FileEnclave, Listen, Manifest, PublicKey, Relocations,
    Roster, Verified, VerifiedAccess,
    files::{self, Visibility},
    legacy, tls,
};

pub const MANIFEST: &str = "manifest.json";
pub const ACCESS: &str = "access.json";
pub const CERTIFICATE: &str = "certificate.pem";
/// For the key that a rotation is bringing in.
pub const NEXT_CERTIFICATE: &str = "next-certificate.pem";
pub const ENCLAVE: &str = "enclave.json";
pub const STATE: &str = "state";
const ERAS: &str = "eras.json";

#[derive(Serialize, Deserialize)]
struct SavedEras {
    eras: Vec<(ShardId, Era)>,
}

/// All that a node starts from, checked against its enclave.
#[derive(Clone)]
pub struct NodeFolder {
    /// The number that its manifest gives this machine.
    pub node: NodeId,
    pub enclave: Arc<dyn Enclave>,
    /// From the newest genuine manifest in the folder. Peers may know a newer one.
    pub roster: Arc<Roster>,
    /// Merged from the genuine files in the folder. Peers may know more.
    pub access: VerifiedAccess,
    /// Those that the node knew when it last ran, if the host is honest.
    pub eras: Vec<(ShardId, Era)>,
    pub listen: Listen,
    /// `None` exactly when the manifest allows insecure clients.
    pub client_tls: Option<Arc<ServerConfig>>,
    /// What `client_tls` shows.
    pub certificate: Option<Arc<tls::ShownCertificate>>,
    /// May not exist. A node that is a notary only must not make it.
    pub state_dir: PathBuf,
    /// Whether this node holds no replicas, and so writes nothing to its disk. It is kept apart from
    /// the roster, since the manifest of a restore may not have this node at all.
    pub is_notary_only: bool,
}

impl Deref for NodeFolder {
    type Target = Roster;

    fn deref(&self) -> &Roster {
        &self.roster
    }
}

impl NodeFolder {
    pub fn open(dir: &Path) -> Result<NodeFolder, Error> {
        let enclave = FileEnclave::open(&dir.join(ENCLAVE)).map_err(|error| match error {
            Error::Missing { .. } if has_node_folders(dir) => Error::Request(format!(
                "{} is the folder of the whole plan: run node I with --dir {}",
                dir.display(),
                dir.join("node-I").display()
            )),
            other => other,
        })?;
        NodeFolder::open_in(Arc::new(enclave), dir)
    }

    /// As [`Self::open`], with another enclave than the file in the folder.
    pub fn open_in(enclave: Arc<dyn Enclave>, dir: &Path) -> Result<NodeFolder, Error> {
        NodeFolder::read(Arc::clone(&enclave), dir, tls::provider_in(enclave))
    }

    /// The same node's folder as it is now, with the keys that are now in its file.
    pub fn reopen(&self) -> Result<NodeFolder, Error> {
        let (path, before) = (self.dir.join(ENCLAVE), &self.enclave);
        let enclave = FileEnclave::open(&path)?;
        if (enclave.node(), enclave.first_digest_key())
            != (before.node(), before.first_digest_key())
        {
            return Err(Error::malformed(path, "it is another node's"));
        }
        // No stand-in is enough here, since the operator is told that the files have all come.
        let enclave: Arc<dyn Enclave> = Arc::new(enclave);
        let (authority, digest_keys) = (enclave.authority(), || Ok(enclave.digest_keys()));
        if !Manifest::load(&self.dir.join(MANIFEST), &authority)?.insecure_clients {
            tls::ShownCertificate::load(&self.dir, &enclave.client_keys(), None)?;
        }
        VerifiedAccess::load_saved(&self.dir.join(ACCESS), &authority, digest_keys)?;
        NodeFolder::read(enclave, &self.dir, Arc::clone(&self.provider))
    }

    fn read(
        enclave: Arc<dyn Enclave>,
        dir: &Path,
        provider: Arc<CryptoProvider>,
    ) -> Result<NodeFolder, Error> {
        let authority = enclave.authority();
        let state_dir = dir.join(STATE);
        // A missing, damaged or foreign state folder is ordinary, and must not stop a start.
        let saved =
            saved_file(&state_dir, MANIFEST).and_then(|it| Manifest::load(&it, &authority).ok());
        let load = |authority: &Authority| Manifest::load(&dir.join(MANIFEST), authority);
        let stand_in = || Some(enclave.stand_ins()?.in_place_of(load, &authority)?.0);
        let given = load(&authority).or_else(|error| stand_in().ok_or(error))?;
        // The disk and the saved list of users are of the saved manifest's history.
        let later = saved.filter(|saved| {
            saved.serial != given.serial && !given.lineage().follows(&saved.lineage())
        });
        let manifest = later.as_ref().unwrap_or(&given);
        let node = manifest.node_of(enclave.node());
        let pinned = manifest.nodes.get(usize::from(node)).map(|member| member.key);
        let keys = enclave.peer_keys();
        if pinned.is_none() || !keys.iter().any(|key| PublicKey::of(&**key) == pinned) {
            let reason = format!("its key is not the one that the manifest gives node {node}");
            return Err(Error::malformed(dir.join(ENCLAVE), reason));
        }

        let load = |path: PathBuf, authority: &Authority| {
            VerifiedAccess::load_saved(&path, authority, || Ok(enclave.digest_keys()))
        };
        let load_given = |authority: &Authority| load(dir.join(ACCESS), authority);
        let stand_in = || Some(enclave.stand_ins()?.in_place_of(load_given, &authority)?.1);
        let planned = load_given(&authority).or_else(|error| stand_in().ok_or(error))?;
        let saved = saved_file(&state_dir, ACCESS).and_then(|it| load(it, &authority).ok());
        let access = saved.and_then(|it| planned.successor(it.into_signed(), &authority).ok()?);

        let saved = saved_file(&state_dir, ERAS).and_then(|it| files::read_json(&it).ok());
        let mut eras = saved.map_or(Vec::new(), |SavedEras { eras }| eras);
        eras.retain(|&(shard, _)| usize::from(shard) < manifest.memberships().len());

        let Addresses { listen, nodes } = Addresses::load(dir)?;
        let no_listen = || Error::malformed(dir.join(Addresses::FILE), "it has no [listen] table");
        let stand_in = enclave.stand_ins().and_then(|it| it.certificate.as_deref());
        let certificate = (!manifest.insecure_clients).then(|| {
            tls::ShownCertificate::load(dir, &enclave.client_keys(), stand_in).map(Arc::new)
        });
        let certificate = certificate.transpose()?;
        let client_tls =
            certificate.clone().map(|it| tls::clients::server_config(it, provider.clone()));
        let mut roster = Roster::with_keys(dir, authority, given, nodes, keys, provider)?;
        if let Some(later) = later {
            roster = roster.following(later)?;
        }
        for peer in Vec::from_iter(roster.manifest.active_node_ids()) {
            let path =
                saved_file(&state_dir, &outranked_manifest(roster.manifest.machine_of(peer)));
            if let Some(old) = path.and_then(|it| Manifest::load(&it, &authority).ok()) {
                let moved = roster.with_relocations(old.history, &Relocations::signed_in(&old));
                roster = moved.unwrap_or(roster);
            }
        }
        Ok(NodeFolder {
            node,
            access: access.unwrap_or(planned),
            eras,
            listen: listen.ok_or_else(no_listen)?,
            client_tls: client_tls.transpose()?,
            certificate,
            is_notary_only: roster.manifest.nodes[usize::from(node)].notary_only,
            roster: Arc::new(roster),
            enclave,
            state_dir,
        })
    }

    /// Flushes the files that [`Self::open`] reads, and every folder above them. Whoever copied
    /// them into place may not have, and a power cut would then take the node's keys.
    /// Goes on after a failure, and returns them all.
    pub fn flush(dir: &Path) -> Vec<Error> {
        let saved =
            [ACCESS, MANIFEST].into_iter().filter_map(|name| saved_file(&dir.join(STATE), name));
        NodeFolder::flush_with(dir, saved)
    }

    /// The same without the state folder, whose disk may be failing.
    pub fn flush_keys(dir: &Path) -> Vec<Error> {
        let mut errors = NodeFolder::flush_with(dir, std::iter::empty());
        // A folder far above may be closed to the node. No new file has its name there.
        errors.retain(
            |it| !matches!(it, Error::Io { cause, .. } if cause.kind() == PermissionDenied),
        );
        errors
    }

    fn flush_with(dir: &Path, more: impl Iterator<Item = PathBuf>) -> Vec<Error> {
        let names = [ENCLAVE, MANIFEST, ACCESS, CERTIFICATE, NEXT_CERTIFICATE, Addresses::FILE];
        let files = names.map(|name| dir.join(name)).into_iter().chain(more);
        // A file may be a link to another place, and then both places matter.
        let found: Vec<_> =
            files.chain([dir.into()]).flat_map(|path| path.canonicalize()).collect();
        let paths: BTreeSet<_> = found.iter().flat_map(|path| path.ancestors()).collect();
        paths.into_iter().rev().filter_map(|path| files::flush(path).err()).collect()
    }

    /// Saves an adopted list for the next start, should the host be honest. Waits for the disk.
    /// A node that is a notary only learns the list from its peers again instead.
    pub fn remember_access(&self, access: &VerifiedAccess) -> Result<(), Error> {
        let (path, key) = (saved_file(&self.state_dir, ACCESS), || Ok(self.enclave.digest_keys()));
        // A volume that was mounted late may have more than the node has heard of.
        let saved = path.and_then(|it| VerifiedAccess::load_saved(&it, &self.authority, key).ok());
        let merged = saved
            .as_ref()
            .and_then(|it| access.successor(it.signed().clone(), &self.authority).ok()?);
        if merged.is_some() && merged.as_deref() == saved.as_deref() {
            return Ok(());
        }
        let (key, salt) = (self.digest_key_in(&*self.enclave), self.enclave.random());
        self.remember(ACCESS, &merged.as_ref().unwrap_or(access).to_sealed_json(&key, salt))
    }

    /// The version that need not be saved. A list in the clear is to be replaced at once.
    pub fn saved_access_version(&self) -> u64 {
        let saved = saved_file(&self.state_dir, ACCESS);
        if saved.is_some_and(|it| legacy::access::is_in_the_clear(&it)) {
            0
        } else {
            self.access.version
        }
    }

    /// The same for an adopted manifest.
    pub fn remember_manifest(&self, manifest: &Verified<Manifest>) -> Result<(), Error> {
        let saved = saved_file(&self.state_dir, MANIFEST)
            .and_then(|it| Manifest::load(&it, &self.authority).ok());
        if let Some(saved) = saved {
            if saved.serial > manifest.serial {
                return Ok(());
            }
            for (&node, count) in &saved.relocations {
                if saved.history == manifest.history
                    && manifest.relocations.get(&node) < Some(count)
                {
                    self.remember(&outranked_manifest(node), &Manifest::to_json(saved.signed()))?;
                }
            }
        }
        self.remember(MANIFEST, &Manifest::to_json(manifest.signed()))
    }

    /// The same for the eras of the shards that have been reset. They are no secret, and need no seal.
    pub fn remember_eras(&self, eras: &[(ShardId, Era)]) -> Result<(), Error> {
        self.remember(ERAS, &files::to_json(&SavedEras { eras: eras.into() }))
    }

    fn remember(&self, name: &str, text: &str) -> Result<(), Error> {
        if self.is_notary_only {
            return Ok(());
        }
        files::create_dir(&self.state_dir, Visibility::Public)?;
        files::write(&self.state_dir.join(name), text, Visibility::Public)
    }
}

/// The file of a manifest that gave this node a new host, and that lost to another operator's. The address alone
/// would not do: the operator signs it again, so a host must be unable to forge it.
fn outranked_manifest(node: NodeId) -> String {
    format!("manifest-moving-{node}.json")
}

fn has_node_folders(dir: &Path) -> bool {
    let mut entries = fs::read_dir(dir).into_iter().flatten().flatten();
    entries.any(|entry| entry.file_name().as_encoded_bytes().starts_with(b"node-"))
}

/// `None` unless it is a regular file. To open a FIFO that the host has left there would wait for ever.
fn saved_file(state_dir: &Path, name: &str) -> Option<PathBuf> {
    Some(state_dir.join(name)).filter(|path| path.is_file())
}
