//! A file that has no name until it is complete, so that nothing is left of it however its writer ends.

use std::fs::{File, Permissions};
use std::io::{self, Seek};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, linkat};
use tempfile::{Builder, NamedTempFile, TempPath, tempfile_in};

pub struct Draft {
    pub file: File,
    path: PathBuf,
    folder: PathBuf,
}

impl Draft {
    pub fn of(path: &Path) -> io::Result<Draft> {
        let path = behind_links(path)?;
        let folder = path.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."));
        let file = tempfile_in(folder)?;
        file.set_permissions(Permissions::from_mode(0o600))?;
        Ok(Draft { file, folder: folder.to_owned(), path })
    }

    /// Once this returns, a power cut brings back neither the file that it replaced nor a part of this one.
    pub fn publish(mut self) -> io::Result<()> {
        self.file.sync_all()?;
        self.link().or_else(|_| self.copy())?.persist(&self.path)?;
        File::open(self.folder)?.sync_all()
    }

    /// A link cannot replace a file, so it is made under a passing name.
    fn link(&self) -> io::Result<TempPath> {
        let own = format!("/proc/self/fd/{}", self.file.as_raw_fd());
        let link = |to: &Path| Ok(linkat(CWD, &own, CWD, to, AtFlags::SYMLINK_FOLLOW)?);
        Ok(Builder::new().make_in(&self.folder, link)?.into_temp_path())
    }

    /// For a file system that cannot give a name to a file that has none.
    fn copy(&mut self) -> io::Result<TempPath> {
        let mut copy = NamedTempFile::new_in(&self.folder)?;
        self.file.rewind()?;
        io::copy(&mut self.file, &mut copy)?;
        copy.as_file().sync_all()?;
        Ok(copy.into_temp_path())
    }
}

/// A rename would replace a symbolic link, and leave the file that it leads to as it was.
fn behind_links(path: &Path) -> io::Result<PathBuf> {
    if !path.is_symlink() {
        return Ok(path.to_owned());
    }
    // This fails for a loop, and for a link that the system would not follow.
    if path.try_exists()? {
        return path.canonicalize();
    }
    behind_links(&path.with_file_name("").join(path.read_link()?))
}
