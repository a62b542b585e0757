//! Watches the calls on a real folder, fails some, and works out what a power cut could leave of it.
//!
//! Each sector that is not flushed may be old or new, and so may a file's length. Each name may be as it was at
//! any time since the folder was flushed. What a failed flush should have saved, no later one does.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::thread::{self, Thread};

use parking_lot::Mutex;
use rand::prelude::*;
use tempfile::TempDir;

use super::history::{History, KEYS, SHARDS, load};
use crate::calls::Call;
use crate::log::Shared;

const SECTOR_BYTES: usize = 512;
/// After a fault the power is cut at each of so many steps, and then only between the parts of the work.
const STEPS_AFTER_FAULT: usize = 8;

static DRIVES: Mutex<BTreeMap<PathBuf, Weak<Mutex<Drive>>>> = Mutex::new(BTreeMap::new());

/// So many calls in a row fail.
#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub first: usize,
    pub calls: usize,
    pub kind: ErrorKind,
}

pub struct Drive {
    pub folder: TempDir,
    pub histories: [History; SHARDS],
    /// Only a draft, which is lent the reserve's room, can be written.
    pub is_full: bool,
    /// While this log's reserve is lent, even a full disk takes its writes.
    pub lender: Weak<Shared>,
    /// Each segment of the log refuses its first write as invalid.
    pub refuses_direct_writes: bool,
    /// The process is killed as it begins its next flush, and no later call has any effect.
    pub dies_at_flush: bool,
    pub is_dead: bool,
    /// The next call of the last kind in this list fails, and is taken off it.
    pub fails_next: Vec<Call>,
    pub calls: usize,
    pub has_failed_to_read: bool,
    pub flaw: Option<String>,
    /// To cut short its rest after an error.
    pub writer: Option<Thread>,
    fault: Option<Fault>,
    steps_to_cut: usize,
    random: StdRng,
    /// By inode.
    files: HashMap<u64, Stored>,
    /// In the order of their creation, with what each has named since the folder was flushed.
    names: Vec<(PathBuf, Vec<Option<u64>>)>,
    cached: HashSet<PathBuf>,
    /// How many more reads of each of these files succeed.
    reads_left: HashMap<PathBuf, u32>,
}

struct Stored {
    /// Keeps the contents readable, and the inode taken, once it has no name.
    file: File,
    flushed: Vec<u8>,
    has_failed_flush: bool,
}

pub fn intercept<T>(
    call: Call,
    path: &Path,
    make: impl FnOnce() -> io::Result<T>,
) -> io::Result<T> {
    let drive = path.ancestors().take(2).find_map(|it| DRIVES.lock().get(it)?.upgrade());
    match drive {
        Some(drive) => drive.lock().make(call, path, make),
        None => make(),
    }
}

impl Drive {
    pub fn new(seed: u64, fault: Option<Fault>) -> Arc<Mutex<Drive>> {
        let folder = scratch_folder();
        let path = folder.path().to_owned();
        let drive = Arc::new(Mutex::new(Drive {
            folder,
            histories: Default::default(),
            is_full: false,
            lender: Weak::new(),
            refuses_direct_writes: false,
            dies_at_flush: false,
            is_dead: false,
            fails_next: Vec::new(),
            calls: 0,
            has_failed_to_read: false,
            flaw: None,
            writer: None,
            fault,
            steps_to_cut: if fault.is_some() { 0 } else { usize::MAX },
            random: StdRng::seed_from_u64(seed << 32 | fault.map_or(0, |it| it.first as u64)),
            files: HashMap::new(),
            names: Vec::new(),
            cached: HashSet::new(),
            reads_left: HashMap::new(),
        }));
        DRIVES.lock().insert(path, Arc::downgrade(&drive));
        drive
    }

    /// Judges a copy of what a power cut might leave now.
    pub fn try_power_cut(&mut self) {
        if self.flaw.is_some() || self.fault.is_some_and(|it| self.calls <= it.first) {
            return;
        }
        let copy = scratch_folder();
        for (path, bytes) in self.leftovers() {
            fs::write(copy.path().join(path.file_name().unwrap()), bytes).unwrap();
        }
        let (_, shards) = load(copy.path(), KEYS[0]).unwrap();
        self.flaw = (0..SHARDS).find_map(|shard| {
            let flaw = self.histories[shard].judge(&shards[shard]).err()?;
            Some(format!("after {} calls, shard {shard} {flaw}", self.calls))
        });
    }

    /// For the next process. Unless the power was cut, that finds even what is not flushed.
    pub fn revive(&mut self, has_lost_power: bool) {
        (self.dies_at_flush, self.is_dead) = (false, false);
        self.files.values_mut().for_each(|it| it.has_failed_flush = false);
        if has_lost_power {
            let leftovers = self.leftovers();
            self.names.drain(..).for_each(|(path, _)| _ = fs::remove_file(path));
            for (path, bytes) in leftovers {
                fs::write(&path, bytes).unwrap();
                for call in [Call::Create, Call::Flush, Call::FlushFolder] {
                    self.note(call, &path);
                }
            }
        }
    }

    /// Some fail at their headers, and some further on. Those that were spoilt before are mended.
    pub fn spoil_some_files(&mut self) {
        self.mend_files();
        for (path, _) in &self.names {
            if self.random.random_ratio(1, 4) {
                self.reads_left.insert(path.clone(), self.random.random_range(0..9));
            }
        }
    }

    pub fn mend_files(&mut self) {
        self.reads_left.clear();
    }

    pub fn spoil(&mut self, path: PathBuf) {
        self.reads_left.insert(path, 0);
    }

    fn make<T>(
        &mut self,
        call: Call,
        path: &Path,
        make: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        self.is_dead |= self.dies_at_flush && call == Call::Flush;
        if self.is_dead {
            return Err(ErrorKind::Other.into());
        }
        let outcome = match self.refusal(call, path) {
            None => make().inspect(|_| self.note(call, path)),
            Some(kind) => {
                if call == Call::Write && self.random.random() {
                    make().ok();
                } else if call == Call::Flush {
                    self.stored(path).has_failed_flush = true;
                }
                Err(kind.into())
            }
        };
        let is_step = !matches!(call, Call::List | Call::Stat | Call::Open | Call::Read);
        self.has_failed_to_read |=
            !is_step && outcome.as_ref().is_err_and(|it| it.kind() != ErrorKind::NotFound);
        if is_step && self.steps_to_cut > 0 {
            self.steps_to_cut -= 1;
            self.try_power_cut();
        }
        outcome
    }

    fn refusal(&mut self, call: Call, path: &Path) -> Option<ErrorKind> {
        let fault = self.fault.filter(|it| (it.first..it.first + it.calls).contains(&self.calls));
        self.calls += 1;
        let writes_log = call == Call::Write && is_segment(path);
        if thread::current().name() == Some("log-writer") {
            self.writer = Some(thread::current());
        }
        if let Some(fault) = fault {
            self.steps_to_cut = STEPS_AFTER_FAULT;
            Some(fault.kind)
        } else if let (Call::Read, Some(left)) = (call, self.reads_left.get_mut(path)) {
            (std::mem::replace(left, left.saturating_sub(1)) == 0).then_some(ErrorKind::Other)
        } else if self.fails_next.pop_if(|it| *it == call).is_some() {
            Some(ErrorKind::Other)
        } else if writes_log && self.refuses_direct_writes && self.cached.insert(path.to_owned()) {
            Some(ErrorKind::InvalidInput)
        } else {
            let is_lent =
                self.lender.upgrade().is_some_and(|it| it.reserve_lacks_bytes.load(SeqCst) > 0);
            (writes_log && self.is_full && !is_lent).then_some(ErrorKind::StorageFull)
        }
    }

    /// Of a call that has succeeded.
    fn note(&mut self, call: Call, path: &Path) {
        match call {
            Call::Create | Call::Rename | Call::Remove => {
                if let Some(inode) = inode_at(path) {
                    let (file, flushed) = (File::open(path).unwrap(), Vec::new());
                    self.files.entry(inode).or_insert(Stored {
                        file,
                        flushed,
                        has_failed_flush: false,
                    });
                }
                match self.names.iter_mut().find(|it| it.0 == path) {
                    Some((_, inodes)) => inodes.push(inode_at(path)),
                    None => self.names.push((path.to_owned(), vec![None, inode_at(path)])),
                }
            }
            Call::Flush => {
                let stored = self.stored(path);
                let present = stored.present();
                if stored.has_failed_flush {
                    stored.flushed.resize(present.len(), 0);
                } else {
                    stored.flushed = present;
                }
            }
            Call::FlushFolder => {
                self.names.iter_mut().for_each(|(path, inodes)| *inodes = vec![inode_at(path)]);
                self.names.retain(|it| it.1 != [None]);
                // No power cut can now bring these back, and each takes a file descriptor.
                self.files.retain(|_, it| it.file.metadata().unwrap().nlink() > 0);
            }
            _ => {}
        }
    }

    fn stored(&mut self, path: &Path) -> &mut Stored {
        self.files.get_mut(&inode_at(path).unwrap()).unwrap()
    }

    fn leftovers(&mut self) -> Vec<(PathBuf, Vec<u8>)> {
        let leftover = |(path, inodes): &(PathBuf, Vec<Option<u64>>)| {
            let inode = (*inodes.choose(&mut self.random)?)?;
            Some((path.clone(), self.files[&inode].leftover(&mut self.random)))
        };
        self.names.iter().filter(|it| is_segment(&it.0)).filter_map(leftover).collect()
    }
}

impl Stored {
    fn present(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.file.metadata().unwrap().len() as usize];
        self.file.read_exact_at(&mut bytes, 0).unwrap();
        bytes
    }

    fn leftover(&self, random: &mut StdRng) -> Vec<u8> {
        let (mut old, mut new) = (self.flushed.clone(), self.present());
        if old == new {
            return new;
        }
        let length = if random.random_ratio(1, 4) { old.len() } else { new.len() };
        old.resize(length, 0);
        new.resize(length, 0);
        let sectors = old.chunks(SECTOR_BYTES).zip(new.chunks_mut(SECTOR_BYTES));
        let mut changed = Vec::from_iter(sectors.filter(|(old, new)| old != new));
        // Mostly few are lost, since a frame that has lost any is no longer of interest.
        let lost = [0, 1, 1, 2, random.random_range(0..=changed.len())][random.random_range(0..5)];
        if random.random_ratio(3, 4) {
            changed.shuffle(random);
        }
        changed.into_iter().rev().take(lost).for_each(|(old, new)| new.copy_from_slice(old));
        new
    }
}

fn is_segment(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == "seg")
}

fn inode_at(path: &Path) -> Option<u64> {
    fs::metadata(path).ok().map(|it| it.ino())
}

/// In memory if that can be had, since the real flushes only cost time.
fn scratch_folder() -> TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap()
}
