//! The file of the keeper's notes, `keeper/notes.json` in the operator's folder.
//!
//! It is replaced whole and needs no lock. Any version of it is safe, since an older one only has lower notes.
//! A note outlives a move, since a salvage may go by a manifest from before that.

use std::fs;
use std::io::ErrorKind::{AlreadyExists, NotFound};
use std::path::{Path, PathBuf};

use anyhow::ensure;
use pawl_operator_core::Notes;
use pawl_trust::Manifest;
use pawl_trust::files::{self, Header, Versioned, Visibility};
use serde::{Deserialize, Serialize};

const NAME: &str = "notes.json";

#[derive(Serialize, Deserialize)]
struct Content {
    cluster: String,
    notes: Notes,
}

pub(crate) struct NotesFile {
    path: PathBuf,
    cluster: String,
    /// What this process last wrote.
    written: String,
}

impl NotesFile {
    pub fn new(dir: &Path, manifest: &Manifest) -> NotesFile {
        let (path, cluster) = (super::folder_in(dir).join(NAME), manifest.cluster.to_string());
        NotesFile { path, cluster, written: String::new() }
    }

    /// Empty if no keeper of this cluster has run here, or if this process wrote them.
    pub fn read(&self) -> anyhow::Result<Notes> {
        let text = match fs::read_to_string(&self.path) {
            Err(cause) if cause.kind() == NotFound => return Ok(Notes::default()),
            other => other.map_err(files::failure_at(&self.path))?,
        };
        if !text.is_empty() && text == self.written {
            return Ok(Notes::default());
        }
        files::parse_json::<Header>(&self.path, &text)?.check(&self.path)?;
        let Content { cluster, notes } = files::parse_json(&self.path, &text)?;
        Ok(if cluster == self.cluster { notes } else { Notes::default() })
    }

    /// Fails if the keeper cannot write here. Also removes the drafts that killed keepers have left.
    pub fn prepare(&self) -> anyhow::Result<()> {
        let folder = self.make_folder()?;
        tempfile::tempfile_in(folder).map_err(files::failure_at(folder))?;
        for entry in fs::read_dir(folder).map_err(files::failure_at(folder))?.flatten() {
            if entry.file_name().as_encoded_bytes().starts_with(b".tmp") {
                fs::remove_file(entry.path()).ok();
            }
        }
        Ok(())
    }

    pub fn save(&mut self, notes: &Notes, manifest: &Manifest) -> anyhow::Result<()> {
        ensure!(
            manifest.cluster.to_string() == self.cluster,
            "the folder is now another cluster's"
        );
        let content = Content { cluster: self.cluster.clone(), notes: notes.clone() };
        let text = serde_json::to_string(&Versioned::new(&content))? + "\n";
        if fs::read(&self.path).is_ok_and(|it| it == text.as_bytes()) {
            return Ok(());
        }
        self.make_folder()?;
        files::write(&self.path, &text, Visibility::Public)?;
        self.written = text;
        Ok(())
    }

    /// Not the operator's folder itself, which may have been moved aside for a restore.
    fn make_folder(&self) -> anyhow::Result<&Path> {
        let folder = self.path.parent().expect("it is in a folder");
        match fs::create_dir(folder) {
            Err(cause) if cause.kind() == AlreadyExists => {}
            made => {
                made.map_err(files::failure_at(folder))?;
                files::flush(&folder.join(".."))?;
            }
        }
        Ok(folder)
    }
}
