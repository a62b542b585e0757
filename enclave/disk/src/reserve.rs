//! Room on the disk that is kept for the day when it is full, since freeing room takes some.

use std::fs::File;

use rustix::fs::{FallocateFlags, fallocate};

use crate::Folder;

/// A file that has no name, so that no copy of the folder includes it and no crash leaves it behind.
#[derive(Default)]
pub(crate) struct Reserve {
    file: Option<File>,
    bytes: u64,
}

impl Reserve {
    /// Does without if the disk has no room, or cannot set any aside.
    pub fn grow(&mut self, folder: &Folder, bytes: u64) {
        if bytes <= self.bytes {
            return;
        }
        self.file = self.file.take().or_else(|| tempfile::tempfile_in(folder.path()).ok());
        let Some(file) = &self.file else { return };
        match fallocate(file, FallocateFlags::empty(), 0, bytes) {
            Ok(()) => self.bytes = bytes,
            // It may have taken all that there was.
            Err(_) => drop(file.set_len(self.bytes)),
        }
    }

    pub fn spend(&mut self) {
        *self = Reserve::default();
    }
}
