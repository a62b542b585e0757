//! Reads the folders that `pawl salvage --redo --disk` names, each with its own machine's keys.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use pawl_core::{NodeId, Settings, ShardId};
use pawl_operator_core::{Brought, Ledger};
use pawl_trust::{Enclave, FileEnclave, Manifest};

/// The ledgers and the result are indexed by shard.
pub(crate) fn read(
    dirs: &[PathBuf],
    manifest: &Manifest,
    ledgers: &[Ledger],
) -> anyhow::Result<Vec<Brought>> {
    let mut brought = vec![Brought::default(); ledgers.len()];
    for dir in dirs {
        add(&mut brought, dir, manifest, ledgers).with_context(|| {
            format!("nothing was changed, since --disk {} cannot be used", dir.display())
        })?;
    }
    Ok(brought)
}

fn add(
    brought: &mut [Brought],
    dir: &Path,
    manifest: &Manifest,
    ledgers: &[Ledger],
) -> anyhow::Result<()> {
    let enclave: Arc<dyn Enclave> = Arc::new(FileEnclave::open(&dir.join("enclave.json"))?);
    ensure!(enclave.authority().cluster == manifest.cluster, "it is of another cluster");
    let node = last_number_of(enclave.node(), manifest);
    let last_lacked = |(shard, ledger): (ShardId, &Ledger)| {
        Some((shard, ledger.last_to_lack(node, manifest.membership(shard))?))
    };
    let salvages = BTreeMap::from_iter((0..).zip(ledgers).filter_map(last_lacked));
    ensure!(!salvages.is_empty(), "no salvage is known to have lacked the disk of node {node}");

    let settings = Arc::new(Settings {
        digest_key: enclave.digest_keys()[0],
        other_digest_keys: enclave.digest_keys(),
        ..Settings::new(manifest.memberships().to_vec(), enclave.first_digest_key())
    });
    let (state, shards) = (dir.join("state"), Vec::from_iter(salvages.keys().copied()));
    let disks = pawl_disk::read_folder(&state, &enclave.disk_keys(), &shards, &settings)
        .with_context(|| format!("cannot read {}", state.display()))?;
    for (shard, disk) in disks {
        brought[usize::from(shard)].add((salvages[&shard], node), disk.into());
    }
    Ok(())
}

/// A machine that has been replaced has its spare's number now.
fn last_number_of(machine: NodeId, manifest: &Manifest) -> NodeId {
    let now = manifest.node_of(machine);
    let mut replacements = manifest.cells.iter().flat_map(|it| &it.machines.replacements);
    replacements.find(|it| it.spare == now).map_or(now, |it| it.node)
}
