//! Following a move from the operator's folder, which shows each step before any node hears of it.

use std::fs;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use pawl_core::MoveStage;
use pawl_plan::OperatorFolder;
use pawl_trust::Manifest;

use super::{Cluster, PATIENCE, Running};

const MANIFEST: &str = "manifest.json";
/// Well below the time between two steps of a move.
const POLL: Duration = Duration::from_millis(2);

impl Cluster {
    /// The nodes that have not been retired, each by the number of its folder.
    pub fn active_nodes(&self) -> anyhow::Result<Vec<usize>> {
        let manifest = &OperatorFolder::open(&self.dir())?.manifest;
        Ok(manifest.active_node_ids().map(|it| manifest.machine_of(it).into()).collect())
    }

    /// The stage of each shard that is moving.
    pub fn move_stages(&self) -> anyhow::Result<Vec<MoveStage>> {
        let folder = OperatorFolder::open(&self.dir())?;
        Ok(folder.manifest.memberships().iter().filter_map(|it| Some(it.moving()?.0)).collect())
    }

    /// Starts `pawl ARGS`, and returns it as soon as it has issued a manifest, for the caller to
    /// kill or pause. `None` if it has succeeded without issuing one.
    pub fn begin_step(&self, args: &[&str]) -> anyhow::Result<Option<Running>> {
        let before = self.content_of_manifest()?;
        self.await_step(self.begin(args)?, &before)
    }

    /// Without its serials, since to sign it again unchanged is no step.
    pub fn content_of_manifest(&self) -> anyhow::Result<Manifest> {
        let mut manifest = Manifest::clone(&OperatorFolder::open(&self.dir())?.manifest);
        (manifest.serial, manifest.made_from) = (0, None);
        Ok(manifest)
    }

    /// The same for a command that is running, and a manifest that it has issued.
    pub fn await_step(
        &self,
        mut command: Running,
        before: &Manifest,
    ) -> anyhow::Result<Option<Running>> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let has_exited = command.has_exited();
            if self.content_of_manifest()? != *before {
                return Ok(Some(command));
            }
            if has_exited {
                return command.finish()?.success().map(|_| None);
            }
            ensure!(Instant::now() < deadline, "the move stands still: {}", command.stderr());
            thread::sleep(POLL);
        }
    }

    pub fn operators_manifest(&self) -> std::io::Result<Vec<u8>> {
        fs::read(self.dir().join(MANIFEST))
    }

    /// Replaces the manifest in a node's folder. The node takes the one on its disk if that is newer.
    pub fn give_manifest(&self, node: usize, manifest: &[u8]) -> std::io::Result<()> {
        fs::write(self.node_dir(node).join(MANIFEST), manifest)
    }
}
