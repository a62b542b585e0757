//! `pawl history`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::ensure;
use pawl_core::ShardId;
use pawl_plan::OperatorFolder;
use pawl_trust::files::failure_at;
use serde::Serialize;

use super::{Beginning, Invocation, Line, Outcome, folder_in, parse};
use crate::fleet::Fleet;
use crate::output::{eprintln, println};
use crate::{behind, words};

/// List the commands that the operator has run on this cluster, oldest first
///
/// It shows when each began, who ran it, the shards that it gave orders to, and how it ended. Commands
/// that only look, such as `status`, are left out. It needs no node, but says if those that run show
/// the folder to be behind.
///
/// The record is kept in the operator's folder, so it has the commands that were run from that copy, and from
/// the original until the copy was made. Give --dir once for each copy to see them all in one list.
#[derive(clap::Args)]
pub struct Args {
    /// The operator's folder, from `pawl plan` or `pawl dev`; may be repeated
    #[arg(long = "dir", default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    dirs: Vec<PathBuf>,
    /// Print a JSON array, with times in milliseconds since 1970
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Entry {
    #[serde(flatten)]
    began: Beginning,
    shards: BTreeSet<ShardId>,
    outcome: Outcome,
    end_time: Option<u64>,
    folder_was_behind: bool,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let mut entries: BTreeMap<(u64, String), Entry> = BTreeMap::new();
    for dir in &args.dirs {
        let is_folder = OperatorFolder::private_dir_in(dir).is_dir();
        ensure!(is_folder, "{} is not an operator's folder: give one with --dir", dir.display());
        for (id, path) in files_in(&folder_in(dir))? {
            let Some(entry) = Entry::read(&path, id.0).map_err(failure_at(&path))? else {
                continue;
            };
            // A copy that was made while a command ran lacks its end.
            let progress = |entry: &Entry| (entry.outcome, entry.shards.len());
            if entries.get(&id).is_none_or(|known| progress(known) < progress(&entry)) {
                entries.insert(id, entry);
            }
        }
    }
    let lag = |dir: &PathBuf| {
        let fleet =
            (!OperatorFolder::asks_for_passphrase(dir)).then(|| Fleet::look(dir).ok())??;
        behind::describe(&fleet).ok()?
    };
    if let Some(lags) = args.dirs.iter().map(lag).collect::<Option<Vec<_>>>() {
        eprintln!("{}\n  The commands that did so are missing here.", lags[0]);
    }
    eprintln!("A command that was run from any other copy of the folder is listed only there.");
    if args.json {
        println!("{}", serde_json::to_string_pretty(&Vec::from_iter(entries.values()))?);
        return Ok(());
    }
    entries.values().for_each(Entry::print);
    if !entries.values().any(|entry| entry.began.invocation.command == "plan") {
        eprintln!("The record does not go back to this cluster's plan.");
    }
    Ok(())
}

/// Each with the time and the random number in its name.
pub(super) fn files_in(folder: &Path) -> anyhow::Result<Vec<((u64, String), PathBuf)>> {
    let listed = match fs::read_dir(folder).and_then(Iterator::collect::<io::Result<Vec<_>>>) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        other => other.map_err(failure_at(folder))?,
    };
    let identify = |file: fs::DirEntry| {
        let name = file.file_name();
        let (time, number) = name.to_str()?.strip_suffix(".jsonl")?.split_once('-')?;
        Some(((time.parse().ok()?, number.into()), file.path()))
    };
    Ok(listed.into_iter().filter_map(identify).collect())
}

impl Entry {
    /// `None` if the file is empty: its command has yet to begin, or could not be recorded.
    fn read(path: &Path, time: u64) -> io::Result<Option<Entry>> {
        let file = File::open(path)?;
        if file.metadata()?.len() == 0 {
            return Ok(None);
        }
        // Its command took the lock before the first line, and keeps it until after the last.
        let is_running = matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
        let mut entry = Entry {
            began: Beginning { time, ..Beginning::default() },
            shards: BTreeSet::new(),
            outcome: Outcome::Unreadable,
            end_time: None,
            folder_was_behind: false,
        };
        for line in parse(&fs::read(path)?) {
            match line {
                Line::Began(began) => {
                    entry.began = began;
                    entry.outcome =
                        if is_running { Outcome::Running } else { Outcome::Interrupted };
                }
                Line::Shards(shards) => entry.shards.extend(shards),
                Line::FolderWasBehind => entry.folder_was_behind = true,
                Line::Erasing(_) => {}
                Line::Ended { time, outcome } => {
                    (entry.end_time, entry.outcome) = (Some(time), outcome)
                }
            }
        }
        Ok(Some(entry))
    }

    fn print(&self) {
        let Beginning { time, user, sudo_user, host, invocation } = &self.began;
        let Invocation { command, arguments } = invocation;
        if self.folder_was_behind {
            println!("(The next command found changes made from another copy of the folder.)");
        }
        let epoch = time::OffsetDateTime::UNIX_EPOCH;
        let at = epoch.saturating_add(Duration::from_millis(*time).try_into().unwrap_or_default());
        let (date, (hour, minute, second)) = (at.date(), at.to_hms());
        let mut who = format!("{}@{}", quoted(user), quoted(host));
        if let Some(sudo_user) = sudo_user {
            who = format!("{} as {who}", quoted(sudo_user));
        }
        let outcome = match self.outcome {
            Outcome::Unreadable => "unreadable",
            Outcome::Interrupted => "interrupted",
            Outcome::Running => "running",
            Outcome::Succeeded => "succeeded",
            Outcome::DryRun => "dry-run",
            Outcome::Declined => "declined",
            Outcome::Unfinished => "unfinished",
            Outcome::Failed => "failed",
        };
        let words = command.split(' ').chain(arguments.iter().map(String::as_str));
        let mut what = Vec::from_iter(words.map(quoted)).join(" ");
        if !self.shards.is_empty() {
            what += &format!("  [{}]", words::list("shard", self.shards.iter().copied()));
        }
        println!("{date} {hour:02}:{minute:02}:{second:02} UTC  {who}  {outcome:11}  {what}");
    }
}

/// So that no word can pass for two, for another line, or for an order to the terminal.
fn quoted(word: &str) -> String {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.,:/={}<>".contains(&byte);
    if !word.is_empty() && word.bytes().all(is_plain) { word.into() } else { format!("{word:?}") }
}
