//! `pawl erase`.

use std::collections::{BTreeMap, VecDeque};
use std::ffi::OsString;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, anyhow, bail, ensure};
use pawl_core::{Goal, MAX_KEY_BYTES, Prefixes, Procedure, ShardId};

use crate::drive::{Procedures, await_start, drive_procedures, reopen};
use crate::fleet::Fleet;
use crate::ledgers::Ledgers;
use crate::output::println;
use crate::{Consent, words};

/// So many shards are held still at once, unless their prefixes would take more than one order may.
const SHARDS_AT_ONCE: usize = 16;
const PREFIXES_SHOWN: usize = 5;

/// Remove every register under some prefixes, versions included, as for a merchant who has left
///
/// Each shard that may hold one refuses requests for the moment that it takes. A prefix with a whole
/// {hash tag} has one shard, and any other has them all. It changes nothing until you agree.
#[derive(clap::Args)]
pub struct Args {
    /// Such as 'm:{42}:'. It is matched as it is, with no wildcards
    #[arg(value_name = "PREFIX", required_unless_present = "file")]
    prefixes: Vec<OsString>,
    /// Take further prefixes from this file, one on a line, or from standard input if it is -
    #[arg(long, value_name = "FILE")]
    file: Option<PathBuf>,
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    dir: PathBuf,
    #[command(flatten)]
    consent: Consent,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let prefixes = read_prefixes(args)?;
    let mut fleet = Fleet::connect(&args.dir)?;
    let mut ledgers = Ledgers::lock(fleet.folder())?;
    let mut waiting = by_shard(&prefixes, ledgers.shards().len());
    let resume = words::command("resume", &args.dir);
    let is_stopped = |&shard: &ShardId| ledgers.shards()[usize::from(shard)].stopped().is_some();
    let stopped = Vec::from_iter(waiting.keys().copied().filter(is_stopped));
    ensure!(
        stopped.is_empty(),
        "a planned stop holds {}: run `{resume}` first",
        words::list("shard", stopped)
    );
    let shards = words::list("shard", waiting.keys().copied());
    describe(&prefixes, &shards);
    if !args.consent.ask("erase them")? {
        return Ok(());
    }

    let mut state = "Nothing was changed.";
    while !waiting.is_empty() {
        // The first step acts on the survey as it stands.
        fleet.poll_afresh();
        let procedures = next_procedures(&mut waiting, &fleet);
        let held = Vec::from_iter(procedures.keys().copied());
        await_start(&mut fleet, &ledgers, Goal::Reset, &procedures)
            .map_err(|refusal| anyhow!("{refusal}\n{state}"))?;
        state = "Some of the registers may have been erased. It is safe to run this again.";
        if let Err(failure) = drive_procedures(&mut fleet, &mut ledgers, Goal::Reset, procedures) {
            let service = match reopen(&mut fleet, &mut ledgers, held) {
                Ok(()) => "The shards are back in service.".to_owned(),
                Err(_) => format!("If a shard is frozen, `{resume}` puts it back into service."),
            };
            bail!("{failure}\n{service} {state}");
        }
    }
    println!("Erased, from {shards}.");
    Ok(())
}

fn describe(prefixes: &Prefixes, shards: &str) {
    println!("Every register whose key begins with one of these will be erased, version and all:");
    for prefix in prefixes.iter().take(PREFIXES_SHOWN) {
        println!("  {}", prefix.escape_ascii());
    }
    if let more @ 1.. = prefixes.iter().len().saturating_sub(PREFIXES_SHOWN) {
        println!("  and {more} more");
    }
    println!(
        "This cannot be undone, and it gives up what the versions protect: a writer that sends a \
         retired version again will succeed. Stop the writers of these keys first.\n\
         For a moment, {shards} will refuse requests. Connections that write there must then be made again."
    );
}

fn read_prefixes(args: &Args) -> anyhow::Result<Prefixes> {
    let given = args.prefixes.iter().map(|it| check(it.as_encoded_bytes()).map(Vec::from));
    let mut prefixes = given.collect::<anyhow::Result<Vec<_>>>()?;
    if let Some(path) = &args.file {
        let lines = read(path).map_err(anyhow::Error::from).and_then(|bytes| parse_lines(&bytes));
        prefixes.extend(lines.with_context(|| format!("cannot use {}", path.display()))?);
    }
    ensure!(!prefixes.is_empty(), "the file has no prefix");
    Ok(Prefixes::from_iter(prefixes))
}

fn read(path: &Path) -> io::Result<Vec<u8>> {
    if path != Path::new("-") {
        return fs::read(path);
    }
    let mut bytes = Vec::new();
    io::stdin().read_to_end(&mut bytes).map(|_| bytes)
}

fn parse_lines(bytes: &[u8]) -> anyhow::Result<Vec<Vec<u8>>> {
    let text = str::from_utf8(bytes).ok().filter(|text| !text.contains('\0'));
    let text = text.context("it is not UTF-8 text")?.trim_start_matches('\u{feff}');
    let lines = (1..).zip(text.lines().flat_map(|line| line.split('\r')));
    let parse = |(number, line): (u64, &str)| {
        // To drop the space would widen the prefix, and to keep it would probably erase nothing.
        ensure!(line == line.trim(), "line {number} begins or ends with a space");
        ensure!(!line.starts_with(['"', '\'']), "line {number} is in quotes");
        check(line.as_bytes()).map(Vec::from).with_context(|| format!("line {number}"))
    };
    lines.filter(|(_, line)| !line.trim().is_empty()).map(parse).collect()
}

fn check(prefix: &[u8]) -> anyhow::Result<&[u8]> {
    ensure!(!prefix.is_empty(), "an empty prefix would erase every register");
    ensure!(prefix.len() <= MAX_KEY_BYTES, "a prefix has at most {MAX_KEY_BYTES} bytes");
    ensure!(!prefix.ends_with(b"*"), "a prefix takes no wildcard: leave out the *");
    Ok(prefix)
}

type Waiting<'a> = BTreeMap<ShardId, VecDeque<&'a [u8]>>;

fn by_shard(prefixes: &Prefixes, shards: usize) -> Waiting<'_> {
    let mut waiting = Waiting::new();
    for prefix in prefixes.iter() {
        for shard in pawl_resp::shards_of_prefix(prefix, shards) {
            waiting.entry(shard).or_default().push_back(prefix);
        }
    }
    waiting
}

/// One node may be a member of all these shards, and its orders go in one frame.
fn next_procedures(waiting: &mut Waiting, fleet: &Fleet) -> Procedures {
    let (mut procedures, mut room) = (Procedures::new(), Prefixes::MAX_BYTES);
    for (&shard, prefixes) in waiting.iter_mut().take(SHARDS_AT_ONCE) {
        let fitting = prefixes.iter().map_while(|prefix| {
            room.checked_sub(Prefixes::size_bytes(prefix)).map(|rest| room = rest)
        });
        let count = fitting.count();
        // A shard is held still twice only if one order cannot take its prefixes.
        if count < prefixes.len() && !procedures.is_empty() {
            break;
        }
        let erased = Prefixes::from_iter(prefixes.drain(..count));
        procedures.insert(shard, Procedure::erase(fleet.survey.membership(shard), shard, erased));
    }
    waiting.retain(|_, prefixes| !prefixes.is_empty());
    procedures
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_as_people_save_it_gives_the_same_prefixes_or_names_its_fault() {
        for text in ["a:\nb c:", "\u{feff}a:\r\n\r\nb c:\r\n", "a:\rb c:\r", "a:\n \nb c:\n"] {
            assert_eq!(parse_lines(text.as_bytes()).unwrap(), [&b"a:"[..], b"b c:"]);
        }
        for (text, fault) in [
            (&b"a:\nb: \n"[..], "line 2 begins or ends with a space"),
            (b"\"a:\"", "line 1 is in quotes"),
            (b"a:*", "line 1: a prefix takes no wildcard: leave out the *"),
            (b"\xff\xfea\0", "it is not UTF-8 text"),
        ] {
            assert_eq!(format!("{:#}", parse_lines(text).unwrap_err()), fault);
        }
    }
}
