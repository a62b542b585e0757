//! Drops the garbage from closed segments where they are, which needs no flush of the log and no
//! more room than one segment.
//!
//! Memory cannot say what is garbage here, because the records that replace it may still be waiting
//! for the disk. So a record goes only if another entry *on the disk* makes it count for nothing,
//! and after each step the folder loads as it did before.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;

use pawl_core::{Entry, ShardId, Tag};

use crate::catalog::{Closed, Origin};
use crate::folder::{FileId, open_segment, remove};
use crate::format::{Cipher, FORMAT_VERSION, Item, Number, size_bytes};
use crate::log::Shared;
use crate::reader::Reader;
use crate::{Folder, Live, SealingKey};

/// A segment is written again only if that frees one part in so many.
const WORTHWHILE_PART: u64 = 16;

/// Returns how many bytes it has freed.
pub(crate) fn squeeze(shared: &Shared, live: &dyn Live) -> u64 {
    let renewed_bytes = renew_unflushed(shared);
    let dropped_bytes = match drop_for_later_entries(shared, live) {
        0 => drop_for_earlier_entries(shared),
        freed_bytes => freed_bytes,
    };
    renewed_bytes + dropped_bytes
}

/// Puts a flushed copy in the place of each segment that could not be flushed, so that its entries count
/// as on the disk. Returns how many bytes that has freed.
pub(crate) fn renew_unflushed(shared: &Shared) -> u64 {
    let closed = shared.catalog.lock().closed.clone();
    let renew = |segment: &Closed| {
        shared.health.compaction.start();
        let (number, items) = read(&shared.folder, segment)?;
        Some(rewrite(shared, segment, number, &items))
    };
    closed.iter().filter(|segment| !segment.is_flushed).filter_map(renew).sum()
}

fn drop_for_later_entries(shared: &Shared, live: &dyn Live) -> u64 {
    let (folder, closed) = (&shared.folder, shared.catalog.lock().closed.clone());
    let (mut later, mut freed_bytes) = (Later::new(folder.key), 0);
    for segment in closed.iter().rev() {
        shared.health.compaction.start();
        let Some((number, items)) = read(folder, segment) else { continue };
        let is_durable = is_durable(segment);
        let mut kept = Vec::new();
        let items = items.into_iter().rev().filter(|&(shard, _)| live.holds(shard));
        for item in items {
            if let Some(item) = later.what_is_left_of(item) {
                if is_durable {
                    later.add(&item);
                }
                kept.push(item);
            }
        }
        kept.reverse();
        freed_bytes += shrink(shared, segment, number, &kept);
    }
    freed_bytes
}

/// In a folder that mixes two pasts, a record may come after one that outranks it.
///
/// An entry between the two may void the earlier one, so this needs the whole log in sight. And an equal
/// record stays, since compaction may just have moved it, and be about to delete the earlier copy.
fn drop_for_earlier_entries(shared: &Shared) -> u64 {
    let (closed, may_have_gaps) = {
        let catalog = shared.catalog.lock();
        (catalog.closed.clone(), catalog.unloaded() > 0 || !catalog.foreign.is_empty())
    };
    if may_have_gaps || !shared.is_whole() {
        return 0;
    }
    let (folder, mut freed_bytes) = (&shared.folder, 0);
    let mut highest = HashMap::<ShardId, HashMap<[u8; 16], (Tag, bool)>>::new();
    for segment in &closed {
        shared.health.compaction.start();
        let Some((number, mut items)) = read(folder, segment).filter(|_| is_durable(segment))
        else {
            highest.clear();
            continue;
        };
        items.retain(|(shard, entry)| {
            let ranks = highest.entry(*shard).or_default();
            let name = |key: &[u8]| register_name(&folder.key, *shard, key);
            match entry {
                Entry::Clear => ranks.clear(),
                Entry::Replace(key, _) => drop(ranks.remove(&name(key))),
                Entry::Keep(_) => {}
            }
            let (Entry::Keep(record) | Entry::Replace(_, Some(record))) = entry else {
                return true;
            };
            let rank = ranks.entry(name(record.key())).or_insert(record.rank());
            *rank = record.rank().max(*rank);
            *rank == record.rank()
        });
        freed_bytes += shrink(shared, segment, number, &items);
    }
    freed_bytes
}

/// A copy that the host has put in its place may never have been flushed.
fn is_durable(segment: &Closed) -> bool {
    segment.is_flushed && FileId::at(&segment.path).ok() == segment.id
}

/// Leaves only these items in the segment, if that is worth it. Returns how many bytes it has freed.
fn shrink(shared: &Shared, segment: &Closed, number: Number, kept: &[Item]) -> u64 {
    let kept_bytes: u64 = kept.iter().map(|(_, entry)| size_bytes(entry) as u64).sum();
    if kept_bytes + segment.bytes / WORTHWHILE_PART > segment.bytes {
        return 0;
    }
    rewrite(shared, segment, number, kept)
}

fn rewrite(shared: &Shared, segment: &Closed, number: Number, kept: &[Item]) -> u64 {
    // If this one has no room, another may need less.
    let Ok(smaller) = replace(&shared.folder, segment, number, kept) else {
        remove(&shared.folder.draft_path()).ok();
        return 0;
    };
    let freed_bytes = segment.bytes.saturating_sub(smaller.as_ref().map_or(0, |it| it.bytes));
    shared.edit_catalog(|catalog| {
        let index = catalog.closed.iter().position(|it| it.path == segment.path);
        let index = index.expect("only this thread takes segments from the catalog");
        match smaller {
            Some(smaller) => catalog.closed[index] = smaller,
            None => drop(catalog.closed.remove(index)),
        }
    });
    freed_bytes
}

/// The segment's number and its durable entries, unless it is no longer as the catalog has it.
fn read(folder: &Folder, segment: &Closed) -> Option<(Number, Vec<Item>)> {
    let mut reader = Reader::new(&folder.key, open_segment(&segment.path).ok()??).ok()?;
    let mut items = Vec::from_iter(reader.by_ref().flatten());
    let found = items.len() as u64;
    // After damage, there is no telling which entries are those of a write that failed.
    let is_intact = found == segment.entries || (found > segment.entries && !reader.is_damaged);
    items.truncate(segment.entries as usize);
    (is_intact && segment.is_accounted_for(found)).then_some((reader.number, items))
}

/// Puts a file with just these items in the segment's place. Either file will do after a crash,
/// unless the old one was never flushed.
fn replace(
    folder: &Folder,
    segment: &Closed,
    number: Number,
    items: &[Item],
) -> io::Result<Option<Closed>> {
    if items.is_empty() {
        return remove(&segment.path).map(|()| None);
    }
    let salt = (folder.draw_salt)();
    let (cipher, mut sealed) = Cipher::create(&folder.key, salt, FORMAT_VERSION, number)?;
    cipher.seal_frames(items, 0, &mut sealed);
    let draft = folder.draft_path();
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
    file.write_all(&sealed)?;
    file.sync_data()?;
    let id = Some(FileId::of(&file.metadata()?));
    fs::rename(draft, &segment.path)?;
    Ok(Some(Closed {
        path: segment.path.clone(),
        id,
        bytes: sealed.len() as u64,
        entries: items.len() as u64,
        origin: Origin::Written,
        is_flushed: segment.is_flushed || folder.sync().is_ok(),
    }))
}

/// What the entries from some point to the end of the log do to those before it.
struct Later {
    key: SealingKey,
    cleared: HashSet<ShardId>,
    /// For each register, the rank up to which an earlier record is void.
    ranks: HashMap<[u8; 16], (Tag, bool)>,
}

impl Later {
    fn new(key: SealingKey) -> Later {
        Later { key, cleared: HashSet::new(), ranks: HashMap::new() }
    }

    fn what_is_left_of(&self, (shard, entry): Item) -> Option<Item> {
        let rank = |key: &[u8]| self.ranks.get(&register_name(&self.key, shard, key)).copied();
        let entry = match entry {
            _ if self.cleared.contains(&shard) => return None,
            Entry::Keep(record) if rank(record.key()) >= Some(record.rank()) => return None,
            // It must still drop the records before it, which may be higher than any after it.
            Entry::Replace(key, Some(record)) if rank(&key) >= Some(record.rank()) => {
                Entry::Replace(key, None)
            }
            entry => entry,
        };
        Some((shard, entry))
    }

    /// The item must be what is left of one.
    fn add(&mut self, (shard, entry): &Item) {
        let (key, rank) = match entry {
            Entry::Keep(record) => (record.key(), record.rank()),
            Entry::Replace(key, _) => (&**key, (Tag::MAX, true)),
            Entry::Clear => return self.cleared.extend([*shard]),
        };
        self.ranks.insert(register_name(&self.key, *shard, key), rank);
    }
}

/// Smaller than a key, and no client can make two of them meet.
pub(crate) fn register_name(secret: &SealingKey, shard: ShardId, key: &[u8]) -> [u8; 16] {
    let mut hasher = blake3::Hasher::new_keyed(secret);
    let hash = hasher.update(b"pawl register").update(&shard.to_le_bytes()).update(key).finalize();
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::time::Duration;

    use parking_lot::Mutex;
    use pawl_core::{Key, Log, Record, Usage};
    use proptest::prelude::*;

    use super::*;
    use crate::{DiskLog, Loaded};

    /// Holds shards 0 and 1, but not shard 2.
    struct Node;

    impl Live for Node {
        fn usage(&self) -> Usage {
            unreachable!("memory is not asked")
        }

        fn holds(&self, shard: ShardId) -> bool {
            shard < 2
        }

        fn rewrite(&self, _: ShardId, _: &Record) -> bool {
            unreachable!("nothing is appended")
        }

        fn rewrite_all(&self, _: &dyn Fn(ShardId, &Record) -> bool, _: &mut dyn FnMut()) {
            unreachable!("nothing is appended")
        }
    }

    fn items() -> impl Strategy<Value = Item> {
        (0..3_u16, 0..3_u8, 0..4_u64, 0..12).prop_map(|(shard, key, counter, kind)| {
            let record = Record::new(&[key], Tag { counter, ..Tag::NONE }, Some(b"value"));
            let entry = match kind {
                0 => Entry::Clear,
                1 => Entry::Replace(Key::new(&[key]), None),
                2 => Entry::Replace(Key::new(&[key]), Some(record)),
                _ => Entry::Keep(record),
            };
            (shard, entry)
        })
    }

    /// The counter of each register.
    fn load(path: &std::path::Path) -> (Loaded, BTreeMap<(ShardId, u8), u64>) {
        let found = Mutex::new(BTreeMap::new());
        let replay = |shard, entries: Vec<Entry>| {
            let mut found = found.lock();
            for entry in entries {
                match &entry {
                    Entry::Clear => found.retain(|&(of, _), _| of != shard),
                    Entry::Replace(key, _) => found.retain(|&it, _| it != (shard, key[0])),
                    Entry::Keep(_) => {}
                }
                if let Entry::Keep(record) | Entry::Replace(_, Some(record)) = entry {
                    let counter = found.entry((shard, record.key()[0])).or_insert(0);
                    *counter = record.tag().counter.max(*counter);
                }
            }
        };
        let loaded = Folder::lock(path, [1; 32], rand::random).unwrap().load(replay).unwrap();
        (loaded, found.into_inner())
    }

    #[test]
    fn a_replacement_that_has_been_outranked_gives_up_its_record() {
        let state = tempfile::tempdir().unwrap();
        let record = |counter| Record::new(&[0], Tag { counter, ..Tag::NONE }, Some(&[0; 4096]));
        let log = load(state.path()).0.start(|_, _| ()).unwrap();
        for _ in 0..20 {
            log.append(0, Entry::Replace(Key::new(&[0]), Some(record(1))));
            log.append(0, Entry::Keep(record(2)));
        }
        assert!(log.flush(Duration::from_secs(60)));
        drop(log);
        let log = load(state.path()).0.start(|_, _| ()).unwrap();
        squeeze(&log.shared, &Node);
        assert!(log.disk_bytes() < 2 * 4096, "{} bytes are left", log.disk_bytes());
    }

    /// One segment for each entry.
    fn log_of(path: &std::path::Path, entries: impl IntoIterator<Item = Entry>) -> DiskLog {
        for entry in entries {
            let log = load(path).0.start(|_, _| ()).unwrap();
            log.append(0, entry);
            assert!(log.flush(Duration::from_secs(60)));
        }
        load(path).0.start(|_, _| ()).unwrap()
    }

    fn keep(counter: u64) -> Entry {
        Entry::Keep(Record::new(&[0], Tag { counter, ..Tag::NONE }, Some(&[0; 4096])))
    }

    #[test]
    fn a_record_goes_if_an_earlier_one_outranks_it() {
        let state = tempfile::tempdir().unwrap();
        let log = log_of(state.path(), [3, 2, 1].map(keep));
        while squeeze(&log.shared, &Node) > 0 {}
        assert_eq!(log.shared.catalog.lock().closed.len(), 1);
        drop(log);
        assert_eq!(load(state.path()).1[&(0, 0)], 3);
    }

    #[test]
    fn a_record_stays_if_the_earlier_one_is_its_equal_or_may_be_void() {
        let entries = |log: &DiskLog| {
            drop_for_earlier_entries(&log.shared);
            log.shared.catalog.lock().closed.iter().map(|it| it.entries).sum::<u64>()
        };
        let state = tempfile::tempdir().unwrap();
        assert_eq!(entries(&log_of(state.path(), [2, 2].map(keep))), 2);

        // The entry that voids it is lost under the running log, or cannot be read at the start.
        let state = tempfile::tempdir().unwrap();
        let log = log_of(state.path(), [keep(2), Entry::Clear, keep(1)]);
        let clear = log.shared.catalog.lock().closed[1].path.clone();
        fs::write(clear, [0; 4096]).unwrap();
        assert_eq!(entries(&log), 3);
        drop(log);
        assert_eq!(entries(&log_of(state.path(), [])), 2);
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(48))]
        #[test]
        fn a_squeezed_folder_loads_as_it_did_less_the_shards_that_have_left(
            segments in prop::collection::vec(prop::collection::vec(items(), 1..20), 1..4),
        ) {
            let state = tempfile::tempdir().unwrap();
            for items in segments {
                let log = load(state.path()).0.start(|_, _| ()).unwrap();
                items.into_iter().for_each(|(shard, entry)| _ = log.append(shard, entry));
                prop_assert!(log.flush(Duration::from_secs(60)));
            }
            let (loaded, mut before) = load(state.path());
            let log = loaded.start(|_, _| ()).unwrap();
            prop_assert!(squeeze(&log.shared, &Node) > 0);
            drop(log);
            before.retain(|&(shard, _), _| Node.holds(shard));
            prop_assert_eq!(load(state.path()).1, before);
        }

        #[test]
        fn a_folder_loads_as_it_did_without_what_earlier_entries_outrank(
            segments in prop::collection::vec(prop::collection::vec(items(), 1..40), 1..4),
        ) {
            let state = tempfile::tempdir().unwrap();
            for items in segments {
                let log = load(state.path()).0.start(|_, _| ()).unwrap();
                items.into_iter().for_each(|(shard, entry)| _ = log.append(shard, entry));
                prop_assert!(log.flush(Duration::from_secs(60)));
            }
            let (loaded, before) = load(state.path());
            let log = loaded.start(|_, _| ()).unwrap();
            prop_assert!(drop_for_earlier_entries(&log.shared) > 0);
            drop(log);
            prop_assert_eq!(load(state.path()).1, before);
        }
    }
}
