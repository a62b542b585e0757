//! Small files: read within a bound, replaced whole, and marked with a format number.

use std::{
    fs::{DirBuilder, File, Permissions},
    io::{
        self,
        ErrorKind::{InvalidInput, ReadOnlyFilesystem},
        Read, Write,
    },
    os::unix::fs::{DirBuilderExt, PermissionsExt},
    path::Path,
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::Error;

/// Of every file but the manifest, which has a number of its own.
const FORMAT: u32 = 1;
const MAX_FILE_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy)]
pub enum Visibility {
    Public,
    Secret,
}

/// A file's content, with the format number beside its own fields.
#[derive(Serialize)]
pub struct Versioned<'a, T> {
    format: u32,
    #[serde(flatten)]
    content: &'a T,
}

/// Parsed before the rest, so that a later format is reported as that and not as damage.
#[derive(Deserialize)]
pub struct Header {
    format: u32,
}

impl<'a, T> Versioned<'a, T> {
    pub fn new(content: &'a T) -> Self {
        Versioned { format: FORMAT, content }
    }
}

impl Header {
    pub fn check(self, path: &Path) -> Result<(), Error> {
        self.check_up_to(FORMAT, path).map(drop)
    }

    /// Returns the format, if it is one that this release reads.
    pub fn check_up_to(self, newest: u32, path: &Path) -> Result<u32, Error> {
        match self.format {
            found if (1..=newest).contains(&found) => Ok(found),
            found => Err(Error::Format { path: path.into(), found, newest }),
        }
    }
}

pub fn read(path: &Path) -> Result<String, Error> {
    read_within(path, MAX_FILE_BYTES)
}

pub(crate) fn read_within(path: &Path, most_bytes: u64) -> Result<String, Error> {
    let mut text = String::new();
    File::open(path)
        .and_then(|file| file.take(most_bytes.saturating_add(1)).read_to_string(&mut text))
        .map_err(failure_at(path))?;
    if text.len() as u64 > most_bytes {
        return Err(Error::malformed(path, format!("it is over {most_bytes} bytes long")));
    }
    // Some editors begin a file with a byte order mark.
    Ok(text.strip_prefix('\u{feff}').map(String::from).unwrap_or(text))
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    parse_versioned(path, &read(path)?)
}

/// For a file that no host can touch, and that may be as long as its writer made it.
pub fn read_own_json<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    parse_versioned(path, &read_within(path, u64::MAX)?)
}

fn parse_versioned<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T, Error> {
    parse_json::<Header>(path, text)?.check(path)?;
    parse_json(path, text)
}

pub fn parse_json<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T, Error> {
    serde_json::from_str(text).map_err(|cause| Error::malformed(path, cause))
}

pub fn to_json(content: &impl Serialize) -> String {
    to_json_in(FORMAT, content)
}

pub fn to_json_in(format: u32, content: &impl Serialize) -> String {
    serde_json::to_string_pretty(&Versioned { format, content }).expect("plain data serialises")
        + "\n"
}

/// Replaces the file durably. A crash leaves the old content or the new. A link to a file stays a link.
pub fn write(path: &Path, text: &str, visibility: Visibility) -> Result<(), Error> {
    let target = path.canonicalize().ok().filter(|it| path.is_symlink() && it.is_file());
    let path = target.as_deref().unwrap_or(path);
    let dir = path.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let mode = match visibility {
        Visibility::Public => 0o644,
        Visibility::Secret => 0o600,
    };
    let replace = || {
        let mut file =
            tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(dir)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(dir)?.sync_all()
    };
    replace().map_err(failure_at(path))
}

/// Makes a file or the names in a folder durable, whoever wrote them.
pub fn flush(path: &Path) -> Result<(), Error> {
    match File::open(path).and_then(|file| file.sync_all()) {
        // Read-only file systems answer so, and have nothing to flush.
        Err(cause) if matches!(cause.kind(), InvalidInput | ReadOnlyFilesystem) => Ok(()),
        other => other.map_err(failure_at(path)),
    }
}

/// The names of the folders that it makes are durable when it returns.
pub fn create_dir(path: &Path, visibility: Visibility) -> Result<(), Error> {
    let mode = match visibility {
        Visibility::Public => 0o755,
        Visibility::Secret => 0o700,
    };
    let whole = std::path::absolute(path).map_err(failure_at(path))?;
    let missing = whole.ancestors().take_while(|folder| !folder.exists()).count();
    DirBuilder::new().recursive(true).mode(mode).create(path).map_err(failure_at(path))?;
    whole.ancestors().skip(1).take(missing).try_for_each(flush)
}

pub fn failure_at(path: &Path) -> impl Fn(io::Error) -> Error {
    move |cause| match cause.kind() {
        io::ErrorKind::NotFound => Error::Missing { path: path.into() },
        _ => Error::Io { path: path.into(), cause },
    }
}
