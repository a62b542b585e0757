//! Compares the folder with the catalog, since the host may change it under a running node.

use std::collections::HashSet;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use crate::folder::{FileId, number_in_name, remove};
use crate::format::BadHeader;
use crate::log::Shared;

impl Shared {
    /// Demands a rebuild if a segment is gone or replaced, or if others have appeared. Only the
    /// checkpointer may call this, since it is the one that deletes and replaces segments.
    pub fn inspect(&self) {
        let changed = self.files().into_iter().filter(|(path, id)| id.has_left(path));
        let changed: HashSet<_> = changed.map(|(path, _)| path).collect();
        if let Some(path) = changed.iter().next() {
            tracing::warn!(?path, "a segment is missing, or has been replaced");
            self.edit_catalog(|catalog| {
                for segment in catalog.closed.iter_mut().filter(|it| changed.contains(&it.path)) {
                    (segment.is_lost, segment.may_hold_more) = (true, true);
                }
            });
            self.demand_rebuild();
        }
        // A folder that cannot be listed is tried again at the next inspection.
        self.look_for_strays().ok();
    }

    /// Finds segments of this node's that it has neither loaded nor written, as on a volume that
    /// was mounted late. They may hold the only copy of a record, so they stay. But they may also
    /// hold entries that drop records, so the whole log is written again after them.
    ///
    /// Another node's segments are noted too, as they would have been at the start.
    pub fn look_for_strays(&self) -> io::Result<()> {
        let paths = self.folder.list()?;
        let known = self.catalog.lock().known();
        for path in paths.into_iter().filter(|path| !known.contains(path)) {
            let number = match self.folder.read_header(&path) {
                Some(Err(BadHeader::Unreadable)) if path.exists() => Some(number_in_name(&path)),
                Some(Err(BadHeader::Foreign)) => {
                    self.catalog.lock().foreign.entry(path).or_insert_with(Instant::now);
                    continue;
                }
                header => header.and_then(Result::ok).map(|it| it.number),
            };
            if let Some(number) = number {
                tracing::warn!(
                    ?path,
                    "a segment has appeared; it will be loaded at the next start"
                );
                // Both at once, so that the writer never acts on one without the other.
                self.edit_catalog(|catalog| {
                    self.begin_segment_from(number.saturating_add(1));
                    catalog.foreign.remove(&path);
                    catalog.aside.insert(path);
                    catalog.has_strays = true;
                });
                self.demand_rebuild();
            }
        }
        Ok(())
    }

    /// Says whether there were any that were due.
    pub fn remove_foreign(&self, needs_room: bool) -> bool {
        // A folder that has been swapped in may be in use by the node that it belongs to.
        if !self.may_drop_foreign.load(SeqCst) || !self.folder.is_locked() {
            return false;
        }
        // They may be the disk that a salvage found missing at another node.
        if self.kept.salvage_in_doubt().is_some() {
            return false;
        }
        let foreign = self.catalog.lock().take_unclaimed(Instant::now(), needs_room);
        for path in &foreign {
            // The disk may have given bad bytes for a good header.
            if let Some(Err(BadHeader::Foreign | BadHeader::Short)) = self.folder.read_header(path)
            {
                let outcome = remove(path);
                tracing::warn!(
                    ?path,
                    ?outcome,
                    "deleting a foreign segment that no one has claimed"
                );
            }
        }
        !foreign.is_empty()
    }

    /// Those that have had something flushed to them.
    fn files(&self) -> Vec<(PathBuf, FileId)> {
        let catalog = self.catalog.lock();
        let closed = catalog
            .closed
            .iter()
            .filter(|it| !it.is_lost)
            .map(|segment| (segment.path.clone(), segment.id));
        let open = catalog.open.clone().filter(|_| catalog.open_bytes > 0);
        closed.chain(open).filter_map(|(path, id)| Some((path, id?))).collect()
    }
}
