//! The keeper's connections, which follow the operator's folder as commands change its keys, or a restore replaces it.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use pawl_plan::OperatorFolder;
use pawl_trust::Addresses;

use super::Trouble;
use crate::fleet::Fleet;
use crate::survey::Survey;

pub struct Lookout {
    dir: PathBuf,
    fleet: Fleet,
    /// From before the fleet was opened.
    modified: [Option<SystemTime>; 3],
    trouble: Trouble,
}

impl Lookout {
    pub fn open(dir: &Path) -> anyhow::Result<Lookout> {
        let modified = modified(dir);
        Ok(Lookout {
            dir: dir.into(),
            fleet: Fleet::look(dir)?,
            modified,
            trouble: Trouble::default(),
        })
    }

    /// The survey leaves out a node that has yet to answer this poll, whose last status would stand for seconds.
    pub fn poll(&mut self) -> (&Fleet, Survey) {
        let (began, modified) = (self.fleet.date(), modified(&self.dir));
        if modified != self.modified
            && let Some(fleet) = self.trouble.note("cannot open the folder", Fleet::look(&self.dir))
        {
            (self.fleet, self.modified) = (fleet, modified);
        } else {
            self.fleet.poll();
        }
        (&self.fleet, self.fleet.survey.among(|node| self.fleet.asked_at(node) >= began))
    }
}

/// Of the files that say whom to call, and with which key.
fn modified(dir: &Path) -> [Option<SystemTime>; 3] {
    let keys = OperatorFolder::private_dir_in(dir).join("keys.json");
    let paths = [keys, dir.join(pawl_trust::folder::MANIFEST), dir.join(Addresses::FILE)];
    paths.map(|path| fs::metadata(path).and_then(|it| it.modified()).ok())
}
