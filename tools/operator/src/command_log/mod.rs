//! The record of the operator's commands, which `pawl history` lists.
//!
//! Each command has a file of its own in `operator/history/`, so two copies of the folder can be merged.
//! It adds a line as it begins, as it learns more, and as it ends, and holds the file's lock meanwhile.
//! A file with no end and no lock is that of a command which was interrupted.

pub mod list;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::{env, mem};

use pawl_core::ShardId;
use pawl_plan::OperatorFolder;
use pawl_trust::files::{self, Visibility};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::NoConsent;
use crate::keep::Needless;
use crate::output::eprintln;
use crate::turn::unix_time;
use crate::user::Unconcluded;

/// A process runs one command at a time.
static CURRENT: Mutex<Option<Recording>> = Mutex::new(None);

/// What was asked for. The caller leaves out secrets and registers' values.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Invocation {
    pub command: String,
    pub arguments: Vec<String>,
}

/// Times are in milliseconds since 1970.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line {
    Began(Beginning),
    /// These are about to be given orders, or other members.
    Shards(BTreeSet<ShardId>),
    /// The nodes knew of changes that this copy of the folder had not made.
    FolderWasBehind,
    /// The prefixes that are about to be erased, each by its [`digest`].
    Erasing(Vec<String>),
    Ended {
        time: u64,
        outcome: Outcome,
    },
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Beginning {
    time: u64,
    user: String,
    sudo_user: Option<String>,
    host: String,
    #[serde(flatten)]
    invocation: Invocation,
}

/// An error's text is not kept, since it may quote a file or an argument.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Outcome {
    Unreadable,
    Interrupted,
    Running,
    Succeeded,
    DryRun,
    /// It needed a yes, or the keeper found it [`Needless`].
    Declined,
    /// See [`Unconcluded`].
    Unfinished,
    Failed,
}

struct Recording {
    file: File,
    shards: BTreeSet<ShardId>,
    was_behind: bool,
}

/// The prefixes that commands from this folder have begun to erase.
pub(crate) struct ErasedPrefixes(BTreeSet<String>);

/// Runs a command, and records it in the operator's folder. If that cannot be done it warns, since a
/// full disk must not keep an operator from revoking a password or from looking at a salvage.
pub fn record<T>(
    dir: &Path,
    invocation: Invocation,
    command: impl FnOnce() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let is_dry_run = invocation.arguments.iter().any(|it| it == "--dry-run");
    let beginning = Beginning::of(invocation);
    let has_folder = || OperatorFolder::private_dir_in(dir).is_dir();
    let begin =
        || update(|current| Recording::begin(dir, &beginning).map(|it| *current = Some(it)));
    let had_folder = has_folder();
    if had_folder {
        begin();
    }
    let result = command();
    // `plan` has made it.
    if !had_folder && has_folder() {
        begin();
    }
    let outcome = match &result {
        Ok(_) if is_dry_run => Outcome::DryRun,
        Ok(_) => Outcome::Succeeded,
        Err(error) if error.is::<NoConsent>() || error.is::<Needless>() => Outcome::Declined,
        Err(error) if error.is::<Unconcluded>() => Outcome::Unfinished,
        Err(_) => Outcome::Failed,
    };
    let end = Line::Ended { time: unix_time() / 1_000, outcome };
    update(|current| current.take().map_or(Ok(()), |mut it| it.add(&end)));
    result
}

pub(crate) fn note_shards(shards: impl IntoIterator<Item = ShardId>) {
    update(|current| {
        let Some(recording) = current else { return Ok(()) };
        let new = BTreeSet::from_iter(shards.into_iter().filter(|&it| recording.shards.insert(it)));
        if new.is_empty() { Ok(()) } else { recording.add(&Line::Shards(new)) }
    });
}

pub(crate) fn note_erasure(prefixes: &[&[u8]]) {
    let line = Line::Erasing(prefixes.iter().map(|prefix| digest(prefix)).collect());
    update(|current| current.as_mut().map_or(Ok(()), |recording| recording.add(&line)));
}

pub(crate) fn note_folder_was_behind() {
    update(|current| {
        let Some(recording) = current else { return Ok(()) };
        let is_known = mem::replace(&mut recording.was_behind, true);
        if is_known { Ok(()) } else { recording.add(&Line::FolderWasBehind) }
    });
}

fn update(change: impl FnOnce(&mut Option<Recording>) -> anyhow::Result<()>) {
    if let Err(error) = change(&mut CURRENT.lock().expect("no holder panics")) {
        eprintln!("Warning: cannot record this command for `pawl history`: {error:#}");
    }
}

fn folder_in(dir: &Path) -> PathBuf {
    OperatorFolder::private_dir_in(dir).join("history")
}

/// A crash may have torn the last line.
fn parse(text: &[u8]) -> impl Iterator<Item = Line> {
    text.split(|&byte| byte == b'\n').flat_map(serde_json::from_slice)
}

/// So that the record does not spell out a file's list of erased merchants.
fn digest(prefix: &[u8]) -> String {
    format!("{:032x}", xxh3_128(prefix))
}

impl ErasedPrefixes {
    /// A record that cannot be read only makes a repeated erasure look like a mistaken one.
    pub fn read(dir: &Path) -> ErasedPrefixes {
        let mut digests = BTreeSet::new();
        for (_, path) in list::files_in(&folder_in(dir)).unwrap_or_default() {
            for line in parse(&fs::read(path).unwrap_or_default()) {
                if let Line::Erasing(erased) = line {
                    digests.extend(erased);
                }
            }
        }
        ErasedPrefixes(digests)
    }

    pub fn contains(&self, prefix: &[u8]) -> bool {
        self.0.contains(&digest(prefix))
    }
}

impl Invocation {
    pub fn of(command: &str) -> Invocation {
        Invocation { command: command.into(), arguments: Vec::new() }
    }
}

impl Beginning {
    fn of(invocation: Invocation) -> Beginning {
        let uid = rustix::process::getuid().as_raw().to_string();
        let accounts = fs::read_to_string("/etc/passwd").unwrap_or_default();
        let account = accounts.lines().find(|line| line.split(':').nth(2) == Some(&uid));
        // An account from a directory service is not in that file.
        let name = account.and_then(|line| line.split(':').next().map(String::from));
        Beginning {
            time: unix_time() / 1_000,
            user: name.or(env::var("USER").ok()).unwrap_or(format!("uid {uid}")),
            sudo_user: env::var("SUDO_USER").ok(),
            host: rustix::system::uname().nodename().to_string_lossy().into(),
            invocation,
        }
    }
}

impl Recording {
    fn begin(dir: &Path, beginning: &Beginning) -> anyhow::Result<Recording> {
        let folder = folder_in(dir);
        files::create_dir(&folder, Visibility::Secret)?;
        let path = folder.join(format!("{}-{:08x}.jsonl", beginning.time, rand::random::<u32>()));
        let file = File::options().append(true).create_new(true).mode(0o600).open(&path);
        let file = file.map_err(files::failure_at(&path))?;
        file.lock()?;
        let mut recording = Recording { file, shards: BTreeSet::new(), was_behind: false };
        recording.add(&Line::Began(beginning.clone()))?;
        files::flush(&folder)?;
        Ok(recording)
    }

    fn add(&mut self, line: &Line) -> anyhow::Result<()> {
        self.file.write_all((serde_json::to_string(line)? + "\n").as_bytes())?;
        Ok(self.file.sync_data()?)
    }
}
