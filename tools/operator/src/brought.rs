//! Reads the folders that `pawl salvage --redo --disk` names, each with its own machine's keys.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use pawl_core::{Epoch, NodeId, Settings};
use pawl_operator_core::{Brought, Ledger, Tenure};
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
    let settings = Arc::new(Settings {
        digest_key: enclave.digest_keys()[0],
        other_digest_keys: enclave.digest_keys(),
        ..Settings::new(manifest.memberships().to_vec(), enclave.first_digest_key())
    });
    let (state, shards) = (dir.join("state"), Vec::from_iter(manifest.shard_ids()));
    let disks = pawl_disk::read_folder(&state, &enclave.disk_keys(), &shards, &settings)
        .with_context(|| format!("cannot read {}", state.display()))?;
    let (tenure, mut has_any) = (tenure_of(enclave.node(), manifest), false);
    for (shard, disk) in disks {
        let shard = usize::from(shard);
        has_any |= brought[shard].add(&ledgers[shard], &tenure, disk.into());
    }
    ensure!(has_any, "nothing that can be read there is from before a salvage");
    Ok(())
}

fn tenure_of(machine: NodeId, manifest: &Manifest) -> Tenure {
    // A machine that has been replaced has its spare's number now.
    let now = manifest.node_of(machine);
    let mut all = manifest.cells.iter().flat_map(|it| &it.machines.replacements);
    let node = all.find(|it| it.spare == now).map_or(now, |it| it.node);
    let mut later = machines_of(node, manifest).skip_while(|it| it.0 != machine).map(|it| it.1);
    let [from, until, next] = [(); 3].map(|()| later.next().unwrap_or(u64::MAX));
    Tenure { node, own: from..until, successors: until..next }
}

/// Oldest first, each with the serial of the manifest that gave it the number.
fn machines_of(node: NodeId, manifest: &Manifest) -> impl Iterator<Item = (NodeId, u64)> {
    let all = manifest.cells.iter().flat_map(|it| &it.machines.replacements);
    let spares = all.filter(move |it| it.node == node).map(|it| (it.spare, it.serial));
    [(node, 0)].into_iter().chain(spares)
}

/// For a node that had been replaced before this salvage, a sentence that names its folders.
pub(crate) fn name_machines(manifest: &Manifest, node: NodeId, salvage: Epoch) -> Option<String> {
    let machines = Vec::from_iter(machines_of(node, manifest).filter(|it| it.1 < salvage));
    let [.., (earlier, _), (then, _)] = machines[..] else { return None };
    Some(format!(" Node {node} then ran from node-{then}, which had replaced node-{earlier}."))
}
