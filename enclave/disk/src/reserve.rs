//! Room on the disk that is kept for the day when it is full, since freeing room takes some.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use rustix::fs::{FallocateFlags, Mode, OFlags, fallocate};

use crate::folder::remove;
use crate::log::Shared;

/// The file outlasts the process, since the disk may fill while the node is off.
const NAME: &str = "reserve";

impl Shared {
    /// Does without if the disk has no room, or cannot set any aside. Returns how much is set aside.
    pub fn grow_reserve(&self, bytes: u64) -> u64 {
        let before = self.reserve_bytes();
        if bytes <= before {
            return before;
        }
        let flags =
            OFlags::WRONLY | OFlags::CREATE | OFlags::CLOEXEC | OFlags::NONBLOCK | OFlags::NOFOLLOW;
        let file = rustix::fs::open(self.reserve_path(), flags, Mode::RUSR | Mode::WUSR);
        let Ok(file) = file.map(File::from) else { return before };
        if fallocate(&file, FallocateFlags::empty(), 0, bytes).is_ok() {
            return bytes;
        }
        // It may have taken all that there was.
        file.set_len(before).ok();
        before
    }

    /// Lends the room to `work`, while the writer of a full disk waits, and takes back what is left of it.
    pub fn with_reserve<T>(&self, work: impl FnOnce() -> T) -> T {
        let (_turn, bytes) = (self.reserve_in_use.lock(), self.reserve_bytes());
        remove(&self.reserve_path()).ok();
        let outcome = work();
        self.grow_reserve(bytes.min(self.folder.free_bytes().unwrap_or(bytes)));
        outcome
    }

    /// A copy of the file may take no room.
    fn reserve_bytes(&self) -> u64 {
        self.reserve_path().symlink_metadata().map_or(0, |it| it.len().min(it.blocks() * 512))
    }

    fn reserve_path(&self) -> PathBuf {
        self.folder.path().join(NAME)
    }
}
