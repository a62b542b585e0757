//! Copies of state folders, and what a host may make of them.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use super::Cluster;

/// A copy of one node's state folder, removed when its last clone is dropped.
#[derive(Clone, Debug)]
pub struct Snapshot(Arc<TempDir>);

/// What a node finds in its state folder when it starts.
#[derive(Clone, Debug)]
pub enum Disk {
    /// All that it wrote.
    Honest,
    Empty,
    /// An earlier copy of its own folder, or of another node's.
    Old(Snapshot),
    /// Its own files, each one cut short, scribbled on or spared.
    Torn {
        seed: u64,
    },
    /// Some files of an earlier copy, and some of its own.
    Mixed {
        old: Snapshot,
        seed: u64,
    },
}

impl Cluster {
    /// The node may be running. Then the copy can be torn or lack files, as a host's might.
    pub fn snapshot(&self, node: usize) -> anyhow::Result<Snapshot> {
        let copy = tempfile::Builder::new().prefix("snapshot-").tempdir_in(&self.folder)?;
        copy_files(&self.state_dir(node), copy.path(), || true)
            .context("cannot take a snapshot")?;
        Ok(Snapshot(Arc::new(copy)))
    }

    /// Changes the state folder of a node that is off.
    pub fn restore(&self, node: usize, disk: &Disk) -> anyhow::Result<()> {
        ensure!(self.pid(node).is_none(), "node {node} must be off for its disk to be changed");
        disk.apply(&self.state_dir(node)).context("cannot change a state folder")
    }

    pub fn state_dir(&self, node: usize) -> PathBuf {
        self.node_dir(node).join("state")
    }

    pub(super) fn disk_bytes(&self, node: usize) -> u64 {
        let files = files(&self.state_dir(node)).unwrap_or_default();
        files.iter().filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum()
    }
}

impl Disk {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Honest => "honest",
            Self::Empty => "empty",
            Self::Old(_) => "old",
            Self::Torn { .. } => "torn",
            Self::Mixed { .. } => "mixed",
        }
    }

    fn apply(&self, state: &Path) -> io::Result<()> {
        match self {
            Self::Honest => Ok(()),
            Self::Empty => files(state)?.iter().try_for_each(fs::remove_file),
            Self::Old(old) => {
                Self::Empty.apply(state)?;
                copy_files(old.0.path(), state, || true)
            }
            Self::Torn { seed } => {
                let mut rng = StdRng::seed_from_u64(*seed);
                files(state)?.iter().try_for_each(|file| tear(file, &mut rng))
            }
            Self::Mixed { old, seed } => {
                let mut rng = StdRng::seed_from_u64(*seed);
                files(state)?.iter().filter(|_| rng.random()).try_for_each(fs::remove_file)?;
                copy_files(old.0.path(), state, || rng.random())
            }
        }
    }
}

fn tear(path: &Path, rng: &mut StdRng) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    let offset = rng.random_range(0..=file.metadata()?.len());
    match rng.random_range(0..5) {
        0 | 1 => file.set_len(offset),
        2 | 3 => file.write_all_at(&rng.random::<[u8; 32]>(), offset),
        _ => Ok(()),
    }
}

/// Compaction may remove a file between the listing and its turn.
fn copy_files(from: &Path, to: &Path, mut wanted: impl FnMut() -> bool) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for file in files(from)?.into_iter().filter(|_| wanted()) {
        match fs::copy(&file, to.join(file.file_name().unwrap_or_default())) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

/// In name order, so that a seed always picks the same ones. A missing folder has none.
fn files(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?,
    };
    let mut files = entries.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    files.sort();
    Ok(files)
}
