//! The state folder, and the lock that keeps a second process out of it.

use std::fs::{self, File, TryLockError};
use std::io;
use std::io::ErrorKind::{NotADirectory, NotFound, StaleNetworkFileHandle};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use crate::calls::{Call, Reading};
use crate::catalog::Closed;
use crate::format::{BadHeader, Header, Number, count_of, unsealed};
use crate::reader::Reader;
use crate::{Error, LoadWatch, Salt, SealingKey, SealingKeys};

const SEGMENT_EXTENSION: &str = "seg";
/// A segment that is written in one go has this name until it is whole.
const DRAFT: &str = "segment.draft";

/// A file's device and inode, which tell it from a copy that has taken its name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct FileId(u64, u64);

/// A state folder that this process alone uses, until the value is dropped.
pub struct Folder {
    path: PathBuf,
    pub keys: Arc<SealingKeys>,
    pub(crate) draw_salt: Box<dyn Fn() -> Salt + Send + Sync>,
    pub(crate) watch: Arc<LoadWatch>,
    /// The lock is on the directory itself, so there is no lock file to lose or to copy.
    locked: Mutex<File>,
    /// The folder's own name could not be flushed at the start, and has not been since.
    is_name_unflushed: AtomicBool,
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
            Ok(locked) => Ok(Folder {
                // A disk that fails its flushes may still have the only true copy of a shard.
                is_name_unflushed: flush_name(&path).is_err().into(),
                path,
                keys: Arc::new(SealingKeys::new(key)),
                draw_salt,
                watch: Arc::default(),
                locked: Mutex::new(locked),
            }),
            Err(TryLockError::WouldBlock) => Err(Error::Locked(path)),
            Err(TryLockError::Error(cause)) => Err(Error::Folder { path, cause }),
        }
    }

    pub fn watch(&self) -> Arc<LoadWatch> {
        Arc::clone(&self.watch)
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    /// Creates and locks the folder again, if the host has removed or swapped it. Says whether it had.
    pub(crate) fn restore(&self) -> io::Result<bool> {
        let mut locked = self.locked.lock();
        let is_another = FileId::of(&locked.metadata()?).has_left(&self.path);
        if is_another {
            let another = create_and_lock(&self.path)?;
            flush_name(&self.path)?;
            *locked = another;
        }
        Ok(is_another)
    }

    /// Whether the folder that now has the path is the one that this process has locked.
    pub(crate) fn is_locked(&self) -> bool {
        let locked = self.locked.lock().metadata();
        locked.is_ok_and(|it| FileId::at(&self.path).ok() == Some(FileId::of(&it)))
    }

    /// As [`Folder::sync`], but a flush that failed when the folder was locked fails this one too.
    pub(crate) fn first_sync(&self) -> io::Result<()> {
        if self.is_name_unflushed.load(SeqCst) {
            return Err(io::Error::other("its own name could not be flushed"));
        }
        self.sync()
    }

    /// Makes the creation and removal of files durable. No segment counts until this has succeeded.
    pub(crate) fn sync(&self) -> io::Result<()> {
        if self.is_name_unflushed.load(SeqCst) {
            flush_name(&self.path)?;
            self.is_name_unflushed.store(false, SeqCst);
        }
        Call::FlushFolder.on(&self.path, || open_directory(&self.path)?.sync_all())
    }

    /// Order comes from the sealed header, and from the name only if that cannot be read. The salt
    /// keeps the name from clashing with a file of another node or of another past.
    pub(crate) fn segment_path(&self, header: &Header) -> PathBuf {
        let (count, name) = (count_of(header.number), hex::encode(&header.name[..6]));
        let kind = if header.checkpoint.is_some() { ".checkpoint" } else { "" };
        self.path.join(format!("{count:010}-{name}{kind}.{SEGMENT_EXTENSION}"))
    }

    /// `None` also where the file system does not say how large it is.
    pub(crate) fn free_bytes(&self) -> Option<u64> {
        let volume = rustix::fs::statvfs(&self.path).ok().filter(|it| it.f_blocks > 0)?;
        Some(volume.f_bavail.saturating_mul(volume.f_frsize))
    }

    pub(crate) fn draft_path(&self) -> PathBuf {
        self.path.join(DRAFT)
    }

    pub(crate) fn list(&self) -> io::Result<Vec<PathBuf>> {
        Call::List.on(&self.path, || fs::read_dir(&self.path)?.map(|it| Ok(it?.path())).collect())
    }

    /// `None` for something that is no segment.
    pub(crate) fn read_header(&self, path: &Path) -> Option<Result<Header, BadHeader>> {
        let file = open_segment(path).map_err(|_| BadHeader::Unreadable).transpose()?;
        let read = |file| Reader::new(&self.keys.all(), Reading(file, path.to_owned()));
        Some(file.and_then(read).map(|reader| reader.header))
    }

    pub(crate) fn read(&self, segment: &Closed) -> Result<Reader<Reading<File>>, BadHeader> {
        self.read_through(segment, |file| file)
    }

    pub(crate) fn read_through<R: io::Read>(
        &self,
        segment: &Closed,
        source: impl FnOnce(File) -> R,
    ) -> Result<Reader<Reading<R>>, BadHeader> {
        let file = open_segment(&segment.path).ok().flatten().ok_or(BadHeader::Unreadable)?;
        let reader = Reader::new(&self.keys.all(), Reading(source(file), segment.path.clone()))?;
        if reader.header.name == segment.header.name {
            Ok(reader)
        } else {
            Err(BadHeader::Replaced)
        }
    }
}

impl FileId {
    pub fn of(metadata: &fs::Metadata) -> FileId {
        FileId(metadata.dev(), metadata.ino())
    }

    /// Whether the path is known to name another file now, or none. A call that merely fails shows nothing.
    pub fn has_left(self, path: &Path) -> bool {
        FileId::at(path).map_or_else(|error| means_missing(&error), |found| found != self)
    }

    pub fn at(path: &Path) -> io::Result<FileId> {
        Call::Stat.on(path, || FileId::look_up(path))
    }

    fn look_up(path: &Path) -> io::Result<FileId> {
        // Once a file's times have been read, Linux updates its inode on the very next write.
        #[cfg(target_os = "linux")]
        {
            use rustix::fs::{AtFlags, CWD, StatxFlags, makedev, statx};
            if let Ok(it) = statx(CWD, path, AtFlags::empty(), StatxFlags::INO) {
                return Ok(FileId(makedev(it.stx_dev_major, it.stx_dev_minor), it.stx_ino));
            }
        }
        fs::metadata(path).map(|metadata| FileId::of(&metadata))
    }
}

/// For a segment that cannot be read, so that later ones are numbered after it. A name has no say
/// in the manifest's serial, which a node waits for.
pub(crate) fn number_in_name(path: &Path) -> Number {
    let claimed = || path.file_name()?.to_str()?.split_once('-')?.0.parse().ok();
    claimed().map_or(0, unsealed)
}

pub(crate) fn is_named_as_segment(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == SEGMENT_EXTENSION)
}

pub(crate) fn open_segment(path: &Path) -> io::Result<Option<File>> {
    if is_named_as_segment(path) { open_regular(path) } else { Ok(None) }
}

/// Opens a regular file, without waiting on a FIFO or following a link. Gives `None` for everything else.
pub(crate) fn open_regular(path: &Path) -> io::Result<Option<File>> {
    if !Call::Stat.on(path, || fs::symlink_metadata(path))?.is_file() {
        return Ok(None);
    }
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NONBLOCK | OFlags::NOFOLLOW;
    Call::Open.on(path, || Ok(Some(rustix::fs::open(path, flags, Mode::empty())?.into())))
}

pub(crate) fn create(path: &Path) -> io::Result<File> {
    Call::Create.on(path, || File::options().write(true).create_new(true).mode(0o600).open(path))
}

pub(crate) fn rename(from: &Path, to: &Path) -> io::Result<()> {
    Call::Rename.on(to, || fs::rename(from, to))
}

/// Removes a file, unless it is gone already.
pub(crate) fn remove(path: &Path) -> io::Result<()> {
    let may_be_file = || {
        let found = Call::Stat.on(path, || fs::metadata(path));
        found.map_or_else(|error| !means_missing(&error), |it| it.is_file())
    };
    match Call::Remove.on(path, || fs::remove_file(path)) {
        Err(error) if may_be_file() => Err(error),
        _ => Ok(()),
    }
}

fn means_missing(error: &io::Error) -> bool {
    matches!(error.kind(), NotFound | NotADirectory | StaleNetworkFileHandle)
}

/// A child that another thread is starting shares the open file, and would keep the lock until it had begun.
impl Drop for Folder {
    fn drop(&mut self) {
        self.locked.get_mut().unlock().ok();
    }
}

fn create_and_lock(path: &Path) -> Result<File, TryLockError> {
    let create = || {
        if !path.is_dir() {
            fs::create_dir_all(path)?;
        }
        open_directory(path)
    };
    let directory = create().map_err(TryLockError::Error)?;
    directory.try_lock()?;
    Ok(directory)
}

/// Whoever put the folder there may not have flushed its name.
fn flush_name(path: &Path) -> io::Result<()> {
    match rustix::fs::fsync(open_directory(&path.join(".."))?) {
        // It may be mounted on a read-only file system, which has nothing to flush.
        Err(Errno::INVAL | Errno::ROFS) => Ok(()),
        flushed => Ok(flushed?),
    }
}

fn open_directory(path: &Path) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::DIRECTORY;
    Ok(rustix::fs::open(path, flags, Mode::empty())?.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::{advance, first_number_under, manifest_serial};

    #[test]
    fn the_lock_ends_with_the_folder_though_a_child_process_has_its_file() {
        let state = tempfile::tempdir().unwrap();
        let lock = || Folder::lock(state.path(), [1; 32], rand::random);
        let _inherited = lock().unwrap().locked.lock().try_clone().unwrap();
        assert!(lock().is_ok());
    }

    #[test]
    fn one_failed_flush_of_the_folders_name_leaves_its_segments_unflushed() {
        let state = tempfile::tempdir().unwrap();
        let header = crate::format::tests::segment_of(crate::FORMAT_VERSION, &[]);
        fs::write(state.path().join("first.seg"), header).unwrap();
        let folder = Folder::lock(state.path(), [1; 32], rand::random).unwrap();
        folder.is_name_unflushed.store(true, SeqCst);
        assert_eq!(folder.open(|_, _| ()).unwrap().1.load(|_, _| (), drop).unflushed, 1);
    }

    #[test]
    fn a_name_may_raise_the_count_of_the_next_segment_but_never_its_serial() {
        let after = |next, named: u64| {
            advance(next, number_in_name(Path::new(&format!("{named}-00.seg"))) + 1)
        };
        let next = first_number_under(7) + 3;
        assert_eq!(after(next, (9 << 40) + 50), first_number_under(7) + 51);
        assert_eq!(after(next, u64::MAX), next);
        let later = advance(after(0, (7 << 40) + 50), first_number_under(7));
        assert!(later > first_number_under(7) + 50 && manifest_serial(later) == 7);
    }
}
