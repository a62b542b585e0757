//! What each history had of the registers that a redone salvage left lost, as the operator's folder saves it.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use pawl_core::{Key, Record, ShardId, StoredRecord};
use pawl_operator_core::Dispute;
use pawl_trust::files::{self, Visibility};
use serde::{Deserialize, Serialize};

const FILE: &str = "lost.json";

/// For each key, what was being served, and then what each other history had, the latest first.
pub(crate) struct Histories {
    path: PathBuf,
    keys: BTreeMap<Key, Vec<Record>>,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    registers: Vec<Vec<StoredRecord>>,
}

impl Histories {
    pub fn read(dir: &Path) -> anyhow::Result<Histories> {
        let path = dir.join(FILE);
        // It may be larger than any file that a node reads.
        let text = path
            .exists()
            .then(|| fs::read_to_string(&path).map_err(files::failure_at(&path)))
            .transpose()?;
        let saved = text.map(|it| files::parse_json::<Saved>(&path, &it)).transpose()?;
        let entry = |had: Vec<StoredRecord>| {
            Some((Key::new(had.first()?.0.key()), had.into_iter().map(|it| it.0).collect()))
        };
        let keys = saved.into_iter().flat_map(|it| it.registers).filter_map(entry).collect();
        Ok(Histories { path, keys })
    }

    /// It must be saved before the salvage begins, which overwrites the values that were being served.
    pub fn add(dir: &Path, disputes: &BTreeMap<ShardId, Vec<Dispute>>) -> anyhow::Result<()> {
        let mut lost = disputes.values().flatten().filter(|it| !it.had.is_empty()).peekable();
        if lost.peek().is_none() {
            return Ok(());
        }
        let mut histories = Histories::read(dir)?;
        for Dispute { outcome, had } in lost {
            let saved = histories.keys.entry(Key::new(outcome.key())).or_default();
            // An earlier redo has left it lost, so only this file still has what that one found.
            if had[0].is_bare() && !saved.is_empty() {
                let new = Vec::from_iter(had[1..].iter().filter(|it| !saved.contains(it)).cloned());
                saved.extend(new);
            } else {
                saved.clone_from(had);
            }
        }
        histories.save()
    }

    pub fn erase(dir: &Path, prefixes: &[&[u8]]) -> anyhow::Result<()> {
        let mut histories = Histories::read(dir)?;
        let before = histories.keys.len();
        histories.keys.retain(|key, _| !prefixes.iter().any(|it| key.starts_with(it)));
        if histories.keys.len() < before { histories.save() } else { Ok(()) }
    }

    pub fn of(&self, key: &Key, history: usize) -> Option<&Record> {
        self.keys.get(key)?.get(history).filter(|it| !it.is_bare())
    }

    fn save(self) -> anyhow::Result<()> {
        let stored = |had: Vec<Record>| had.into_iter().map(StoredRecord).collect();
        let saved = Saved { registers: self.keys.into_values().map(stored).collect() };
        // An indented file would give each byte a line.
        let text = serde_json::to_string(&files::Versioned::new(&saved))?;
        Ok(files::write(&self.path, &text, Visibility::Secret)?)
    }
}
