//! The file of the operator's keys, which may be encrypted with a passphrase, in the format of age.
//!
//! Both forms have one name, so going from one to the other is a single rename.

use std::fs::{self, File};
use std::io::{self, IsTerminal, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Mutex;
use std::{env, ffi::OsString};

use age::secrecy::{ExposeSecret, SecretString};
use age::{DecryptError, scrypt};
use pawl_trust::Error;
use pawl_trust::files::{self, Visibility};

const ARMOR: &str = "-----BEGIN AGE ENCRYPTED FILE-----";
/// That of the `age` program: 256 MiB, and about a second. It is fixed, so a slow machine weakens no file.
const WORK_FACTOR: u8 = 18;
const MOST_WORK_FACTOR: u8 = 22;
const CURRENT: &str = "PAWL_PASSPHRASE";
const NEW: &str = "PAWL_NEW_PASSPHRASE";

/// A command opens its folder many times, and must ask and decrypt only once.
static LAST_OPENED: Mutex<Option<Opened>> = Mutex::new(None);

#[derive(Clone)]
pub struct Passphrase(SecretString);

struct Opened {
    passphrase: Passphrase,
    encrypted: String,
    plain: String,
}

impl Passphrase {
    /// For keys that have none yet, the variables of the current passphrase will do too.
    pub fn choose(has_one: bool) -> Result<Passphrase, Error> {
        if let Some(given) = from_environment(NEW)? {
            return Ok(given);
        }
        if !has_one && let Some(given) = from_environment(CURRENT)? {
            return Ok(given);
        }
        let variable = if has_one { NEW } else { CURRENT };
        let first = ask("New passphrase for the operator's keys: ", variable)?;
        if ask("The same again: ", variable)?.0.expose_secret() != first.0.expose_secret() {
            return Err(Error::Request("the two passphrases differ. Nothing was changed".into()));
        }
        Ok(first)
    }

    fn new(text: &str, source: &str) -> Result<Passphrase, Error> {
        match text.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']) {
            "" => Err(Error::Request(format!("the passphrase from {source} is empty"))),
            text => Ok(Passphrase(text.into())),
        }
    }
}

pub(crate) fn must_ask(path: &Path) -> bool {
    files::read(path).is_ok_and(|it| it.trim_start().starts_with(ARMOR))
        && matches!(from_environment(CURRENT), Ok(None))
}

/// The file's content, and its passphrase if it has one.
pub(crate) fn read(path: &Path) -> Result<(String, Option<Passphrase>), Error> {
    let text = files::read(path)?;
    if !text.trim_start().starts_with(ARMOR) {
        return Ok((text, None));
    }
    let mut last = LAST_OPENED.lock().expect("no holder panics");
    if let Some(opened) = last.as_ref().filter(|it| it.encrypted == text) {
        return Ok((opened.plain.clone(), Some(opened.passphrase.clone())));
    }
    let passphrase = match from_environment(CURRENT)? {
        Some(given) => given,
        None => ask(&format!("Passphrase for {}: ", path.display()), CURRENT)?,
    };
    let mut identity = scrypt::Identity::new(passphrase.0.clone());
    identity.set_max_work_factor(MOST_WORK_FACTOR);
    let plain = age::decrypt(&identity, text.trim_start().as_bytes()).map_err(|it| match it {
        DecryptError::DecryptionFailed => {
            Error::Request(format!("the passphrase is wrong: it does not open {}", path.display()))
        }
        other => Error::malformed(path, other),
    })?;
    let plain = String::from_utf8(plain).map_err(|cause| Error::malformed(path, cause))?;
    *last = Some(Opened { passphrase: passphrase.clone(), encrypted: text, plain: plain.clone() });
    Ok((plain, Some(passphrase)))
}

pub(crate) fn write(path: &Path, plain: String, with: Option<&Passphrase>) -> Result<(), Error> {
    let Some(passphrase) = with.cloned() else {
        return files::write(path, &plain, Visibility::Secret);
    };
    let mut recipient = scrypt::Recipient::new(passphrase.0.clone());
    recipient.set_work_factor(WORK_FACTOR);
    let encrypted = age::encrypt_and_armor(&recipient, plain.as_bytes());
    let encrypted = encrypted.map_err(|cause| Error::Request(cause.to_string()))?;
    files::write(path, &encrypted, Visibility::Secret)?;
    *LAST_OPENED.lock().expect("no holder panics") = Some(Opened { passphrase, encrypted, plain });
    Ok(())
}

/// As [`write`], and then erases what the file was, and any draft of it that a crash has left.
pub(crate) fn write_and_erase(path: &Path, plain: String, with: &Passphrase) -> Result<(), Error> {
    // A link may lead to the true file, which would otherwise stay as it is.
    let path = &path.canonicalize().map_err(files::failure_at(path))?;
    let open = |path: &Path| File::options().write(true).open(path).ok();
    let mut before = Vec::from_iter(open(path));
    write(path, plain, Some(with))?;
    let dir = path.parent().expect("it is a file");
    for entry in fs::read_dir(dir).map_err(files::failure_at(dir))?.flatten() {
        let (name, draft) = (entry.file_name(), entry.path());
        let has_keys = || fs::read_to_string(&draft).is_ok_and(|it| it.contains("\"signing_key\""));
        if name.as_encoded_bytes().starts_with(b".tmp") && has_keys() {
            before.extend(open(&draft));
            fs::remove_file(&draft).map_err(files::failure_at(&draft))?;
        }
    }
    files::flush(dir)?;
    before.into_iter().try_for_each(erase).map_err(files::failure_at(path))
}

/// A file that still has a name is somebody's backup.
fn erase(mut file: File) -> io::Result<()> {
    let metadata = file.metadata()?;
    if metadata.nlink() == 0 {
        file.write_all(&vec![0; metadata.len() as usize])?;
        file.sync_data()?;
    }
    Ok(())
}

fn from_environment(variable: &str) -> Result<Option<Passphrase>, Error> {
    let get = |name: &str| env::var_os(name).filter(|it: &OsString| !it.is_empty());
    let file_variable = format!("{variable}_FILE");
    if let Some(path) = get(&file_variable) {
        let text = fs::read_to_string(&path).map_err(|cause| {
            Error::Request(format!(
                "cannot read {}, which {file_variable} names: {cause}",
                path.display()
            ))
        })?;
        return Passphrase::new(&text, &file_variable).map(Some);
    }
    let not_text = |_| Error::Request(format!("{variable} is not UTF-8 text"));
    get(variable)
        .map(|it| Passphrase::new(&it.into_string().map_err(not_text)?, variable))
        .transpose()
}

fn ask(prompt: &str, variable: &str) -> Result<Passphrase, Error> {
    let has_terminal = io::stdin().is_terminal() || io::stderr().is_terminal();
    let typed = has_terminal.then(|| rpassword::prompt_password(prompt).ok()).flatten();
    let typed = typed.ok_or_else(|| {
        Error::Request(format!(
            "the operator's keys need a passphrase, and none was typed at a terminal: name a file that \
             holds it in {variable}_FILE, or put it in {variable}"
        ))
    })?;
    Passphrase::new(&typed, "the terminal")
}
