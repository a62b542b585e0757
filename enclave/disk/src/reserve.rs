//! Room on the disk that is kept for the day when it is full, since freeing room takes some.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;

use rustix::fs::{FallocateFlags, Mode, OFlags, fallocate};

use crate::folder::remove;
use crate::log::Shared;

/// The file outlasts the process, since the disk may fill while the node is off.
const NAME: &str = "reserve";
/// No segment is larger, unless the host has made it so.
const LARGEST_SEGMENT_BYTES: u64 = 24 << 20;

/// A segment is larger than usual only if the disk has free room for so many like it.
const ROOMY_SEGMENTS: u64 = 32;

impl Shared {
    /// The size for a segment that is written in a hurry. The reserve must grow with it.
    pub fn roomy_segment_bytes(&self, usual_bytes: u64, most_bytes: u64) -> u64 {
        let free_bytes = self.folder.free_bytes().unwrap_or(u64::MAX);
        (free_bytes / ROOMY_SEGMENTS).clamp(usual_bytes, most_bytes)
    }

    /// Sets aside enough to write a little of a checkpoint, and then to shrink any segment. Another program may
    /// take that room while it is lent, so a disk with plenty sets aside as much again.
    pub fn keep_reserve(&self) {
        let wanted = self.loan_bytes();
        let has_plenty = self.folder.free_bytes() > Some(4 * wanted);
        let kept = self.grow_reserve(if has_plenty { 2 * wanted } else { wanted });
        self.reserve_lacks_bytes.store(wanted.saturating_sub(kept), SeqCst);
    }

    fn loan_bytes(&self) -> u64 {
        self.catalog.lock().largest_bytes().min(LARGEST_SEGMENT_BYTES) / 4 * 5
    }

    /// How much it could lose, and still have room to shrink any segment.
    pub fn spare_reserve_bytes(&self) -> u64 {
        let reserve_bytes = self.reserve_bytes();
        reserve_bytes.saturating_sub(self.catalog.lock().largest_bytes())
    }

    /// Whether so many more bytes would take room that the reserve lacks. The disk then counts as full,
    /// since without that room it could not free itself.
    pub fn would_take_reserve(&self, bytes: u64) -> bool {
        let lacking = self.reserve_lacks_bytes.load(SeqCst);
        lacking > 0 && self.folder.free_bytes().is_some_and(|free| free < lacking + bytes)
    }

    /// Does without if the disk has no room, or cannot set any aside. Returns how much is set aside.
    fn grow_reserve(&self, bytes: u64) -> u64 {
        let before = self.reserve_bytes();
        if bytes <= before {
            return before;
        }
        let Some(file) = self.open_reserve() else { return before };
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
        let held_back = (bytes / 2).min(bytes.saturating_sub(self.loan_bytes()));
        self.reserve_lacks_bytes.fetch_add(bytes - held_back, SeqCst);
        // A write that began before the reserve lacked anything would take its room.
        drop(self.writing.lock());
        if held_back == 0 || self.open_reserve().is_none_or(|it| it.set_len(held_back).is_err()) {
            remove(&self.reserve_path()).ok();
        }
        let outcome = work();
        self.grow_reserve(
            bytes
                .min(self.folder.free_bytes().map_or(bytes, |free| free.saturating_add(held_back))),
        );
        self.keep_reserve();
        outcome
    }

    fn open_reserve(&self) -> Option<File> {
        let flags =
            OFlags::WRONLY | OFlags::CREATE | OFlags::CLOEXEC | OFlags::NONBLOCK | OFlags::NOFOLLOW;
        rustix::fs::open(self.reserve_path(), flags, Mode::RUSR | Mode::WUSR).ok().map(File::from)
    }

    /// A copy of the file may take no room.
    fn reserve_bytes(&self) -> u64 {
        self.reserve_path().symlink_metadata().map_or(0, |it| it.len().min(it.blocks() * 512))
    }

    fn reserve_path(&self) -> PathBuf {
        self.folder.path().join(NAME)
    }
}
