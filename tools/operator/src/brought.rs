//! The disks that the operator brings to a redo, from machines that no longer hold their shards.
//!
//! This command reads them itself, with each machine's own keys. They then pass for disks that the node has kept.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use pawl_core::{Epoch, Finding, Inquiry, Kept, KeptDisk, NodeId, Report, Settings, ShardId};
use pawl_operator_core::Ledger;
use pawl_plan::OperatorFolder;
use pawl_trust::{Enclave, FileEnclave, Manifest};

#[derive(Default)]
pub(crate) struct Brought {
    /// By a name that no salvage has.
    disks: BTreeMap<(ShardId, NodeId, Epoch), KeptDisk>,
}

impl Brought {
    /// Each of the `dirs` is the folder of a node.
    pub fn read(
        dirs: &[PathBuf],
        folder: &OperatorFolder,
        ledgers: &[Ledger],
    ) -> anyhow::Result<Brought> {
        let mut brought = Brought::default();
        for dir in dirs {
            brought.add(dir, &folder.manifest, ledgers).with_context(|| {
                format!("nothing was changed, since --disk {} cannot be used", dir.display())
            })?;
        }
        Ok(brought)
    }

    /// Answers from these disks, and passes other questions on to those of the `members` that they are for.
    pub fn answer(
        &self,
        folder: &OperatorFolder,
        (shard, members): (ShardId, &[(NodeId, Report)]),
        ask: &dyn Fn(NodeId, Inquiry) -> Option<Finding>,
    ) -> impl Fn(NodeId, Inquiry) -> Option<Finding> {
        move |node, inquiry| {
            if let Some(disk) = inquiry.kept().and_then(|it| self.disks.get(&(shard, node, it))) {
                return Some(disk.answer(inquiry, |id| folder.access.is_revoked(id)));
            }
            let is_member = members.iter().any(|it| it.0 == node);
            match if is_member { ask(node, inquiry)? } else { Finding::Kept(Vec::new()) } {
                Finding::Kept(mut all) => {
                    let names = self.disks.range((shard, node, 0)..=(shard, node, Epoch::MAX));
                    all.extend(names.map(|(name, _)| Kept { salvage: name.2, is_unread: false }));
                    Some(Finding::Kept(all))
                }
                other => Some(other),
            }
        }
    }

    fn add(&mut self, dir: &Path, manifest: &Manifest, ledgers: &[Ledger]) -> anyhow::Result<()> {
        let enclave: Arc<dyn Enclave> = Arc::new(FileEnclave::open(&dir.join("enclave.json"))?);
        ensure!(enclave.authority().cluster == manifest.cluster, "it is of another cluster");
        let node = last_number_of(enclave.node(), manifest);
        let last_lacked = |(shard, ledger): (ShardId, &Ledger)| {
            let lacked = ledger.lacked_disks(|it| manifest.membership(shard).is_replica(it));
            Some((shard, lacked.into_iter().rfind(|it| it.1 == node)?.0))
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
        for (shard, disk) in disks.into_iter().filter(|it| it.1.epoch() < salvages[&it.0]) {
            self.disks.insert((shard, node, Epoch::MAX - self.disks.len() as Epoch), disk);
        }
        Ok(())
    }
}

/// A machine that has been replaced has its spare's number now.
fn last_number_of(machine: NodeId, manifest: &Manifest) -> NodeId {
    let now = manifest.node_of(machine);
    let mut replacements = manifest.cells.iter().flat_map(|it| &it.machines.replacements);
    replacements.find(|it| it.spare == now).map_or(now, |it| it.node)
}
