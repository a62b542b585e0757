//! What this machine knows of a cluster. It is kept outside the operator's folder, which a restore puts back.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::Context;
use pawl_core::{Epoch, Micros};
use pawl_operator_core::Receipt;
use pawl_plan::OperatorFolder;
use pawl_trust::files::{self, Visibility};
use rustix::fs::{Access, access};
use serde::{Deserialize, Serialize};

/// The [`Receipt`] and its file. Moving that file to another machine hands the receipt over.
pub(crate) struct ReceiptFile {
    /// `None` if this machine has nowhere to keep one.
    path: Option<PathBuf>,
    receipt: Receipt,
}

impl ReceiptFile {
    /// One that cannot be read allows nothing.
    pub fn open(folder: &OperatorFolder) -> ReceiptFile {
        let path = path(folder, "receipt");
        let receipt = path.as_ref().and_then(|it| files::read_own_json(it).ok());
        ReceiptFile { path, receipt: receipt.unwrap_or_default() }
    }

    pub fn get(&self) -> &Receipt {
        &self.receipt
    }

    pub fn path(&self) -> Option<&Path> {
        self.path.as_deref()
    }

    /// A receipt that cannot be written is removed, so that a full disk stops no command. It fails only if the old
    /// one stays, since that could be used a second time.
    pub fn change(&mut self, change: impl FnOnce(&mut Receipt)) -> anyhow::Result<()> {
        let before = self.receipt.clone();
        change(&mut self.receipt);
        let Some(path) = self.path.as_ref().filter(|_| self.receipt != before) else {
            return Ok(());
        };
        if files::write(path, &files::to_json(&self.receipt), Visibility::Public).is_err()
            && path.exists()
        {
            fs::remove_file(path)
                .with_context(|| format!("the receipt must be spent, so make its folder writable and run this again: cannot remove {}", path.display()))?;
            files::flush(path.parent().expect("it is in a folder"))?;
        }
        Ok(())
    }
}

/// What any command notes, without the ledgers' lock. It allows nothing by itself, so a failure to save it stops none.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Seen {
    /// A history that begins on this machine takes the place of these.
    pub histories: BTreeSet<u64>,
    /// No number that this machine has issued has a later one.
    pub date: Micros,
    /// The highest serial of a manifest that this machine has handed out, since it last accepted a folder.
    pub manifest: u64,
    /// The same for the version of the list of users.
    pub users: u64,
    /// Whether it has read the ledgers of a finished `init`. Unlike the receipt, this outlasts any restore.
    pub is_initialised: bool,
    /// What the release before receipts recorded: the last epoch of each copy of the folder.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub epochs: BTreeMap<String, Epoch>,
}

impl Seen {
    pub fn read(folder: &OperatorFolder) -> Seen {
        path(folder, "json").and_then(|it| files::read_own_json(&it).ok()).unwrap_or_default()
    }

    pub fn note(folder: &OperatorFolder, date: Micros, history: u64) {
        Seen::change(folder, |seen| {
            seen.date = seen.date.max(date);
            seen.histories.extend(folder.manifest.ancestors.iter().chain([&history]));
        });
    }

    pub fn note_statements(folder: &OperatorFolder) {
        Seen::change(folder, |seen| {
            seen.manifest = seen.manifest.max(folder.manifest.serial);
            seen.users = seen.users.max(folder.access.version);
        });
    }

    /// A move or a revocation opens no epoch, so a backup from before one still matches the receipt.
    pub fn is_later_than(&self, folder: &OperatorFolder) -> bool {
        self.manifest > folder.manifest.serial || self.users > folder.access.version
    }

    pub fn change(folder: &OperatorFolder, change: impl FnOnce(&mut Seen)) {
        let before = Seen::read(folder);
        let mut seen = before.clone();
        change(&mut seen);
        if let Some(path) = path(folder, "json").filter(|_| seen != before) {
            files::write(&path, &files::to_json(&seen), Visibility::Public).ok();
        }
    }
}

fn path(folder: &OperatorFolder, extension: &str) -> Option<PathBuf> {
    let named = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    let home = named.or_else(|| Some(env::home_dir()?.join(".local/state")));
    // It would be backed up and restored with the folder that it dates.
    let home = home.filter(|it| !is_within(it, &folder.dir));
    let is_usable = |dir: &PathBuf| {
        files::create_dir(dir, Visibility::Secret).is_ok() && access(dir, Access::WRITE_OK).is_ok()
    };
    // A service's account may have no home. Anybody can make a folder in /var/tmp, and so plant a receipt.
    let user = rustix::process::geteuid().as_raw();
    let is_private = |dir: &PathBuf| {
        fs::symlink_metadata(dir)
            .is_ok_and(|it| it.is_dir() && it.uid() == user && it.mode() & 0o077 == 0)
    };
    let (home, shared) =
        (home.map(|it| it.join("pawl")), PathBuf::from(format!("/var/tmp/pawl-{user}")));
    let file =
        |dir: &PathBuf, extension| dir.join(format!("{}.{extension}", folder.manifest.cluster));
    // A receipt must be spent where it is, even if that fails. One that was passed over would work again later.
    let has_receipt = |dir: &PathBuf| file(dir, "receipt").exists();
    let dir = (home.clone().filter(has_receipt))
        .or_else(|| Some(shared.clone()).filter(is_private).filter(has_receipt))
        .or_else(|| home.filter(is_usable))
        .or_else(|| Some(shared).filter(is_usable).filter(is_private))?;
    Some(file(&dir, extension))
}

/// The path need not exist yet.
fn is_within(path: &Path, folder: &Path) -> bool {
    let nearest = path.ancestors().find_map(|it| it.canonicalize().ok());
    nearest.zip(folder.canonicalize().ok()).is_some_and(|(path, folder)| path.starts_with(folder))
}
