//! Room on the disk that is kept for the day when it is full, since freeing room takes some.

use std::fs::File;

use rustix::fs::{FallocateFlags, Mode, OFlags, fallocate};

use crate::Folder;
use crate::folder::remove;

/// The file outlasts the process, since the disk may fill while the node is off.
const NAME: &str = "reserve";

#[derive(Default)]
pub(crate) struct Reserve {
    /// How much this run has set aside.
    bytes: u64,
}

impl Reserve {
    /// Does without if the disk has no room, or cannot set any aside.
    pub fn grow(&mut self, folder: &Folder, bytes: u64) {
        if bytes <= self.bytes {
            return;
        }
        let flags =
            OFlags::WRONLY | OFlags::CREATE | OFlags::CLOEXEC | OFlags::NONBLOCK | OFlags::NOFOLLOW;
        let file = rustix::fs::open(folder.path().join(NAME), flags, Mode::RUSR | Mode::WUSR);
        let Ok(file) = file.map(File::from) else { return };
        let Ok(before) = file.metadata() else { return };
        match fallocate(&file, FallocateFlags::empty(), 0, bytes) {
            Ok(()) => self.bytes = bytes,
            // It may have taken all that there was.
            Err(_) => drop(file.set_len(before.len())),
        }
    }

    pub fn spend(&mut self, folder: &Folder) {
        remove(&folder.path().join(NAME)).ok();
        self.bytes = 0;
    }
}
