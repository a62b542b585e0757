//! What this machine has last signed for a cluster. It is kept outside the operator's folder, which a restore puts back.
//!
//! It is missing on another machine, or without a home folder that can be written. No command fails for that.

use std::env;
use std::fs;
use std::path::PathBuf;

use pawl_core::Micros;
use pawl_trust::ClusterId;
use pawl_trust::files::{self, Visibility};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LastSignature {
    /// As in the manifest.
    pub history: u64,
    pub date: Micros,
}

impl LastSignature {
    pub fn read(cluster: ClusterId) -> LastSignature {
        path(cluster).and_then(|it| files::read_own_json(&it).ok()).unwrap_or_default()
    }

    /// Neither number goes down.
    pub fn save(self, cluster: ClusterId) -> Option<()> {
        let (path, before) = (path(cluster)?, LastSignature::read(cluster));
        let (history, date) = (self.history.max(before.history), self.date.max(before.date));
        fs::create_dir_all(path.parent()?).ok()?;
        files::write(&path, &files::to_json(&LastSignature { history, date }), Visibility::Public)
            .ok()
    }
}

fn path(cluster: ClusterId) -> Option<PathBuf> {
    let named = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    let state = named.or_else(|| Some(env::home_dir()?.join(".local/state")))?;
    Some(state.join(format!("pawl/{cluster}.json")))
}
