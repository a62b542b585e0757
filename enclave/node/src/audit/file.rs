//! The audit log's file, which may be rotated or fill up at any moment.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Seek, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// More than a line, since nodes may share a file, and a power cut may leave zeros at its end.
const TAIL_BYTES: u64 = 1 << 20;

pub(super) struct LogFile {
    path: PathBuf,
    open: Option<(File, Metadata)>,
}

impl LogFile {
    /// A wrong path is an error. A full disk is not, since it must not keep a node from starting.
    pub fn open(path: &Path) -> io::Result<LogFile> {
        let mut file = LogFile { path: path.into(), open: None };
        match file.current().map(drop).map_err(|error| (error.kind(), error)) {
            Ok(()) | Err((ErrorKind::StorageFull | ErrorKind::QuotaExceeded, _)) => Ok(file),
            Err((_, error)) => Err(error),
        }
    }

    /// The end of the file, if it is a regular one that can be read.
    pub fn tail(&self) -> Option<Vec<u8>> {
        let length = self.open.as_ref().filter(|(_, metadata)| metadata.is_file())?.1.len();
        let mut tail = vec![0; length.min(TAIL_BYTES) as usize];
        File::open(&self.path)
            .ok()?
            .read_exact_at(&mut tail, length.saturating_sub(TAIL_BYTES))
            .ok()?;
        Some(tail)
    }

    /// After an error, `lines` is left with those that are not whole in the file.
    pub fn append(&mut self, lines: &mut &[u8]) -> io::Result<()> {
        if lines.is_empty() {
            return Ok(());
        }
        let (mut file, mut written) = (self.current()?, 0);
        let error = loop {
            match file.write(&lines[written..]) {
                Ok(0) => break ErrorKind::WriteZero.into(),
                Ok(length) if written + length == lines.len() => return Ok(()),
                Ok(length) => written += length,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => break error,
            }
        };
        let whole = lines[..written].iter().rposition(|&it| it == b'\n').map_or(0, |at| at + 1);
        *lines = &lines[whole..];
        // If this fails, opening the file again ends the torn line.
        if whole < written && take_back(file, (written - whole) as u64).is_err() {
            self.open = None;
        }
        Err(error)
    }

    pub fn sync(&self) -> io::Result<()> {
        let regular = self.open.as_ref().filter(|(_, metadata)| metadata.is_file());
        regular.map_or(Ok(()), |(file, _)| file.sync_data())
    }

    /// The file that has the name now.
    fn current(&mut self) -> io::Result<&File> {
        let named = fs::metadata(&self.path).ok().map(|it| (it.dev(), it.ino()));
        if named.is_none() || named != self.open.as_ref().map(|(_, it)| (it.dev(), it.ino())) {
            self.sync().ok();
            let mut file =
                File::options().append(true).create(true).mode(0o640).open(&self.path)?;
            let metadata = file.metadata()?;
            if metadata.is_file() && is_torn(&self.path, metadata.len()) {
                file.write_all(b"\n")?;
            }
            // A power cut would take a new file's name, and with it every line that had been flushed.
            if let Some(dir) = self.path.canonicalize().ok().as_deref().and_then(Path::parent) {
                pawl_trust::files::flush(dir).ok();
            }
            self.open = Some((file, metadata));
        }
        Ok(&self.open.as_ref().expect("it has just been opened").0)
    }
}

/// Whether it ends in the middle of a line, as it may after a crash.
fn is_torn(path: &Path, length: u64) -> bool {
    let mut last = [0];
    length > 0
        && File::open(path).and_then(|file| file.read_exact_at(&mut last, length - 1)).is_ok()
        && last != *b"\n"
}

/// Removes the last bytes that were written, unless another node has added to the file since.
fn take_back(mut file: &File, length: u64) -> io::Result<()> {
    let end = file.stream_position()?;
    if end < length || end != file.metadata()?.len() {
        return Err(ErrorKind::Other.into());
    }
    file.set_len(end - length)
}
