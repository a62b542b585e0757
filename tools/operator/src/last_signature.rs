//! What this machine has last done to a cluster. It is kept outside the operator's folder, which a restore puts back.
//!
//! It is missing on another machine, or without a home folder that can be written. A resume then asks before it
//! does without a node.

use std::collections::BTreeMap;
use std::env;
use std::fs;
use std::path::{Path, PathBuf};

use pawl_core::{Epoch, Micros};
use pawl_plan::OperatorFolder;
use pawl_trust::files::{self, Visibility};
use serde::{Deserialize, Serialize};

/// No number in it goes down.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct LastSignature {
    pub date: Micros,
    /// The ballot of the last planned stop, which opens no epoch.
    pub stop: Epoch,
    /// The last epoch that a ledger has had, by the place of its folder.
    epochs: BTreeMap<String, Epoch>,
}

impl LastSignature {
    pub fn read(folder: &OperatorFolder) -> LastSignature {
        path(folder).and_then(|it| files::read_own_json(&it).ok()).unwrap_or_default()
    }

    pub fn note_date(folder: &OperatorFolder, date: Micros) {
        LastSignature::raise(folder, date, |it| &mut it.date);
    }

    pub fn note_epoch(folder: &OperatorFolder, epoch: Epoch) {
        LastSignature::raise(folder, epoch, |it| it.epochs.entry(place(folder)).or_default());
    }

    pub fn note_stop(folder: &OperatorFolder, ballot: Epoch) {
        LastSignature::raise(folder, ballot, |it| &mut it.stop);
    }

    /// `None` if this machine has changed no ledger of the cluster.
    pub fn last_epoch(&self) -> Option<Epoch> {
        self.epochs.values().copied().max()
    }

    /// Whether a folder that has passed this one's last `epoch` is still there, and this one has replaced none.
    pub fn has_later_folder(&self, folder: &OperatorFolder, epoch: Epoch) -> bool {
        let mut later = self.epochs.iter().filter(|it| *it.1 > epoch).map(|it| it.0);
        later.clone().all(|it| *it != place(folder)) && later.any(|it| Path::new(it).exists())
    }

    fn raise(
        folder: &OperatorFolder,
        number: u64,
        field: impl FnOnce(&mut LastSignature) -> &mut u64,
    ) -> Option<()> {
        let (path, mut record) = (path(folder)?, LastSignature::read(folder));
        let before = record.clone();
        let field = field(&mut record);
        *field = number.max(*field);
        if record == before {
            return None;
        }
        fs::create_dir_all(path.parent()?).ok()?;
        files::write(&path, &files::to_json(&record), Visibility::Public).ok()
    }
}

fn place(folder: &OperatorFolder) -> String {
    folder.dir.canonicalize().as_ref().unwrap_or(&folder.dir).display().to_string()
}

fn path(folder: &OperatorFolder) -> Option<PathBuf> {
    let named = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    let state = named.or_else(|| Some(env::home_dir()?.join(".local/state")))?;
    Some(state.join(format!("pawl/{}.json", folder.manifest.cluster)))
}
