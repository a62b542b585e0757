//! Makes a planned cluster's keys and writes its folders.

use std::fs;
use std::path::Path;

use pawl_core::NodeId;
use pawl_trust::files::{
    self,
    Visibility::{Public, Secret},
};
use pawl_trust::{Access, Addresses, ClusterId, EnclaveFile, Error, Manifest, Member, Role};
use rayon::prelude::*;

use super::{Layout, hosts::Site};
use crate::certificates::{self, CertificateAuthority};
use crate::folder::{self, node_dir};
use crate::observer::ObserverKey;
use crate::operator::{OPTIONS, Options};
use crate::operator_keys::{KeySet, OperatorKeys};
use crate::{CloneGuard, Passphrase, keys, users};

pub(super) fn write(
    dir: &Path,
    layout: Layout,
    passphrase: Option<Passphrase>,
) -> Result<(Manifest, CloneGuard), Error> {
    let Layout { sites, cells, shards, insecure_clients, round_trip_ms, guard } = layout;
    claim(dir)?;
    let current = KeySet::generate(0, None)?;
    let (cluster, digest_key) = (ClusterId(keys::random()), keys::random());
    let signer = current.signer(cluster)?;
    let authority = signer.authority;

    let (mut enclaves, mut nodes, mut certified_keys) = (Vec::new(), Vec::new(), Vec::new());
    for (node, site) in (0..NodeId::MAX).zip(&sites) {
        let (peer_key, key) = keys::generate_ed25519();
        let (client_key, certified_key) = certificates::generate_key()?;
        let sealing_key = keys::random();
        enclaves.push(EnclaveFile {
            node,
            authority,
            peer_key,
            client_key,
            sealing_key,
            digest_key,
            first_digest_key: None,
            next: None,
            former_sealing_keys: Vec::new(),
            former_digest_keys: Vec::new(),
            stand_ins: None,
        });
        nodes.push(Member::planned(key, site.rack().into(), site.notary_only));
        certified_keys.push(certified_key);
    }
    let mut manifest =
        Manifest::new(cluster, insecure_clients, nodes, &shards).map_err(Error::Request)?;
    manifest.round_trip_ms = round_trip_ms;
    let (observer_key, observer) = keys::generate_ed25519();
    manifest.observer = Some(observer);
    let addresses: Vec<_> = sites.iter().map(|site| site.addresses()).collect();
    let guard = guard.unwrap_or_else(|| CloneGuard::default_for(&manifest, &addresses));
    guard.apply_with(&cells, &mut manifest);
    let options = files::to_json(&Options { has_named_certificates: true, ..Options::default() });
    files::write(&dir.join(folder::OPERATOR).join(OPTIONS), &options, Secret)?;
    let manifest = signer.sign_and_verify(manifest);

    let issuer = current.issuer(cluster)?;
    let access = signer.sign_access(write_clients(dir, &issuer)?, &manifest.lineage());

    let (manifest_text, access_text) = (Manifest::to_json(manifest.signed()), access.to_json());
    let clients = addresses.iter().map(|node| node.client.clone()).collect();
    folder::ClusterFile {
        cluster: Some(cluster),
        insecure_clients: manifest.insecure_clients,
        addresses: clients,
        retired: Vec::new(),
        retired_keys: Vec::new(),
        retired_names: Vec::new(),
    }
    .save(dir)?;
    let write_shared = |dir: &Path, listen| {
        Addresses { listen, nodes: addresses.clone() }.save(dir)?;
        files::write(&dir.join(folder::ACCESS), &access_text, Public)?;
        files::write(&dir.join(folder::MANIFEST), &manifest_text, Public)
    };
    // In parallel, so that the flushes of a thousand folders overlap.
    (&enclaves, &sites, &certified_keys).into_par_iter().try_for_each(|(enclave, site, key)| {
        write_node(dir, enclave, site)?;
        let dir = node_dir(dir, enclave.node);
        let certificate = issuer.issue(enclave.node, key, &[&site.host])?;
        files::write(&dir.join(folder::CERTIFICATE), &certificate, Public)?;
        write_shared(&dir, Some(site.listen()))
    })?;

    ObserverKey { authority, key: observer_key }.save(dir, manifest.signed(), addresses.clone())?;
    let keys = OperatorKeys {
        cluster,
        current: KeySet { later_digest_key: None, ..current },
        certified_keys,
        digest_key: Some(pawl_trust::Secret(digest_key)),
        next: None,
        planned_operator: None,
        replaced_client_keys: Vec::new(),
        rotation_steps: Vec::new(),
        passphrase,
    };
    keys.save(dir)?;
    write_shared(dir, None)?;
    Ok((manifest.into_body(), guard))
}

/// Makes a node's folder in the plan in `dir`, with its secrets and its empty state.
pub(super) fn write_node(dir: &Path, enclave: &EnclaveFile, site: &Site) -> Result<(), Error> {
    let dir = node_dir(dir, enclave.node);
    files::create_dir(&dir, Public)?;
    if !site.notary_only {
        files::create_dir(&dir.join(folder::STATE), Public)?;
    }
    files::write(&dir.join(folder::ENCLAVE), &files::to_json(enclave), Secret)
}

/// Any part of an earlier plan may be the only copy of a key.
fn claim(dir: &Path) -> Result<(), Error> {
    let parts =
        [folder::MANIFEST, folder::ACCESS, folder::OPERATOR, folder::OBSERVER, folder::CLIENTS];
    let is_part = |name: &str| {
        let node = name.strip_prefix("node-").and_then(|number| number.parse::<NodeId>().ok());
        node.is_some() || parts.contains(&name)
    };
    files::create_dir(dir, Public)?;
    let found: Vec<_> =
        fs::read_dir(dir).and_then(Iterator::collect).map_err(files::failure_at(dir))?;
    if found.iter().any(|entry| entry.file_name().to_str().is_some_and(is_part)) {
        return Err(Error::Request(format!(
            "{} already holds a plan, and its keys cannot be made again: choose another --dir",
            dir.display()
        )));
    }
    files::create_dir(&dir.join(folder::OPERATOR), Secret)
}

/// Writes what the first two users need in order to connect, and returns the list that has them.
fn write_clients(dir: &Path, issuer: &CertificateAuthority) -> Result<Access, Error> {
    files::create_dir(&dir.join(folder::CLIENTS), Public)?;
    files::write(&dir.join(folder::CLIENT_CA), &issuer.root(&[])?, Public)?;

    let mut access = Access { serial: 1, ..Access::default() };
    for (name, role) in [("reader", Role::Reader), ("writer", Role::Writer)] {
        let password = users::add(&mut access, name, role, Vec::new())?;
        files::write(&folder::password_file(dir, name), &password, Secret)?;
    }
    Ok(access)
}
