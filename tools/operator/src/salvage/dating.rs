//! What the keeper's notes show of a salvage's disks.

use pawl_core::ShardId;
use pawl_operator_core::Notes;
use pawl_plan::OperatorFolder;

use super::report::name_both;
use crate::keep::NotesFile;
use crate::ledgers::Ledgers;
use crate::output::println;
use crate::survey::Survey;
use crate::words;

/// A file that cannot be read proves nothing against the disks.
pub fn read_notes(folder: &OperatorFolder) -> Notes {
    NotesFile::new(&folder.dir, &folder.manifest).read().unwrap_or_else(|error| {
        println!(
            "Warning: going on without the keeper's notes, so no disk can be dated: {error:#}"
        );
        Notes::default()
    })
}

pub fn show(survey: &Survey, ledgers: &Ledgers, notes: &Notes, shards: &[ShardId]) {
    if notes.is_empty() {
        return;
    }
    let (mut behind, mut dated, mut undated) = (Vec::new(), Vec::new(), Vec::new());
    for &shard in shards {
        let (ledger, membership) =
            (&ledgers.shards()[usize::from(shard)], survey.membership(shard));
        let mut copies = survey.copies(shard);
        copies.retain(|it| membership.is_replica(it.0));
        // The rest are shown as blank or incomplete.
        let whole = copies.iter().filter(|it| it.1.disk_epoch > 0);
        let found = whole.filter(|(node, it)| notes.is_rolled_back(ledger, *node, it));
        behind.extend(found.map(|it| (it.0, shard)));
        match notes.current_until(ledger, membership, &copies) {
            Some(time) => dated.push((time, shard)),
            None => undated.push(shard),
        }
    }
    if !behind.is_empty() {
        let (nodes, shards) = name_both(&behind);
        println!("  {nodes}: ROLLED BACK, by the keeper's notes, in {shards}");
    }
    if let Some(&(time, _)) = dated.iter().min() {
        println!(
            "  By the keeper's notes, the disks of {} are known to be current up to {}.",
            words::some("shard", dated.iter().map(|it| it.1)),
            words::second(time)
        );
    }
    if !undated.is_empty() {
        let shards = words::some("shard", undated);
        println!("  The keeper's notes do not show the disks of {shards} to be current.");
    }
}
