//! The state folder, and the lock that keeps a second process out of it.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use crate::{Error, Salt, SealingKey};

const SEGMENT_EXTENSION: &str = "seg";

/// A state folder that this process alone uses, until the value is dropped.
pub struct Folder {
    path: PathBuf,
    pub(crate) key: SealingKey,
    pub(crate) draw_salt: Box<dyn Fn() -> Salt + Send + Sync>,
    /// The lock is on the directory itself, so there is no lock file to lose or to copy.
    locked: Mutex<File>,
}

impl Folder {
    /// Locks the folder, after creating it if it is missing. Reads nothing.
    ///
    /// `draw_salt` must give random bytes that the host cannot make repeat.
    pub fn lock(
        path: &Path,
        key: SealingKey,
        draw_salt: impl Fn() -> Salt + Send + Sync + 'static,
    ) -> Result<Folder, Error> {
        let (path, draw_salt) = (path.to_owned(), Box::new(draw_salt));
        match create_and_lock(&path) {
            Ok(locked) => Ok(Folder { path, key, draw_salt, locked: Mutex::new(locked) }),
            Err(TryLockError::WouldBlock) => Err(Error::Locked(path)),
            Err(TryLockError::Error(cause)) => Err(Error::Folder { path, cause }),
        }
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    /// Creates and locks the folder again, if the host has removed or swapped it.
    pub(crate) fn restore(&self) -> io::Result<()> {
        let mut locked = self.locked.lock();
        let held = locked.metadata()?;
        let is_held = |now: fs::Metadata| (now.dev(), now.ino()) == (held.dev(), held.ino());
        if !fs::metadata(&self.path).is_ok_and(is_held) {
            *locked = create_and_lock(&self.path)?;
        }
        Ok(())
    }

    /// Makes the creation and removal of files durable.
    pub(crate) fn sync(&self) -> io::Result<()> {
        open_directory(&self.path)?.sync_all()
    }

    /// The name is for people: order comes from the sealed header. The salt keeps it from
    /// clashing with a file of another node or of another past.
    pub(crate) fn segment_path(&self, number: u64, salt: &[u8]) -> PathBuf {
        self.path.join(format!("{number:010}-{}.{SEGMENT_EXTENSION}", hex::encode(&salt[..6])))
    }
}

/// Opens a regular file that is named like a segment, without waiting on a FIFO or following a
/// link. Gives `None` for everything else.
pub(crate) fn open_segment(path: &Path) -> io::Result<Option<File>> {
    let is_named = path.extension().is_some_and(|extension| extension == SEGMENT_EXTENSION);
    if !is_named || !fs::symlink_metadata(path)?.is_file() {
        return Ok(None);
    }
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NONBLOCK | OFlags::NOFOLLOW;
    Ok(Some(rustix::fs::open(path, flags, Mode::empty())?.into()))
}

/// Removes a file, unless it is gone already.
pub(crate) fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if path.is_file() => Err(error),
        _ => Ok(()),
    }
}

fn create_and_lock(path: &Path) -> Result<File, TryLockError> {
    let create = || {
        if !path.is_dir() {
            fs::create_dir_all(path)?;
        }
        // Whoever put the folder there may not have flushed its name.
        match rustix::fs::fsync(open_directory(&path.join(".."))?) {
            // It may be mounted on a read-only file system, which has nothing to flush.
            Err(Errno::INVAL | Errno::ROFS) => {}
            flushed => flushed?,
        }
        open_directory(path)
    };
    let directory = create().map_err(TryLockError::Error)?;
    directory.try_lock()?;
    Ok(directory)
}

fn open_directory(path: &Path) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::DIRECTORY;
    Ok(rustix::fs::open(path, flags, Mode::empty())?.into())
}
