//! `pawl erase`.

mod count;
mod prefix_list;

use std::collections::{BTreeMap, VecDeque};
use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::{anyhow, bail, ensure};
use pawl_core::{Prefixes, ShardId};
use pawl_operator_core::{Goal, Procedure};

use crate::command_log::{self, ErasedPrefixes};
use crate::drive::{Procedures, await_start, drive_procedures, reopen};
use crate::fleet::Fleet;
use crate::ledgers::Ledgers;
use crate::output::println;
use crate::{Consent, redo, words};

/// So many shards are held still at once, unless their prefixes would take more than one order may.
const SHARDS_AT_ONCE: usize = 16;

/// Remove every register under some prefixes, versions included, as for a merchant who has left
///
/// Each shard that may hold one refuses requests for the moment that it takes. A prefix with a whole
/// {hash tag} has one shard, and any other has them all. It shows how many registers each
/// prefix matches, and changes nothing until you agree. If one matches nothing, the others are erased
/// and the command fails, unless this folder has erased that prefix before.
#[derive(clap::Args)]
pub struct Args {
    /// Such as 'm:{42}:'. It is matched as it is, with no wildcards
    #[arg(value_name = "PREFIX", required_unless_present = "file")]
    prefixes: Vec<OsString>,
    /// Take further prefixes from this file, one on a line, or from standard input if it is -. Each
    /// must end in : / | or } and a line end, so that a heading or a cut line erases nothing
    #[arg(long, value_name = "FILE")]
    file: Option<PathBuf>,
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    dir: PathBuf,
    #[command(flatten)]
    consent: Consent,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let prefixes = prefix_list::read(&args.prefixes, args.file.as_deref())?;
    let mut fleet = Fleet::connect_to_ask(&args.dir, &args.consent)?;
    let mut ledgers = Ledgers::lock(fleet.folder())?;
    let asked = by_shard(prefixes.iter().map(Vec::as_slice), ledgers.shards().len());
    let resume = words::command("resume", &args.dir);
    let is_stopped = |&shard: &ShardId| ledgers.shards()[usize::from(shard)].stopped().is_some();
    let stopped = Vec::from_iter(asked.keys().copied().filter(is_stopped));
    ensure!(
        stopped.is_empty(),
        "a planned stop holds {}: run `{resume}` first",
        words::list("shard", stopped)
    );
    let counts = count_matches(&mut fleet, &ledgers, &asked)
        .map_err(|refusal| anyhow!("{refusal}\nNothing was changed."))?;
    let earlier = ErasedPrefixes::read(&args.dir);
    let (mut wanted, mut unmatched) = (Vec::new(), Vec::new());
    println!("Every register whose key begins with one of these will be erased, version and all:");
    for (&prefix, &count) in &counts {
        // The earlier run may have been interrupted with its shards held still, so this one does it all again.
        let is_repeat = count == 0 && earlier.contains(prefix);
        let remark = if is_repeat { ", after an earlier erasure" } else { "" };
        println!("  {}  {}{remark}", prefix.escape_ascii(), words::registers(count));
        if count > 0 || is_repeat { wanted.push(prefix) } else { unmatched.push(prefix) }
    }
    if wanted.is_empty() {
        let is_dry_run = !args.consent.without_asking();
        return if is_dry_run { Ok(()) } else { fail_if_any(&unmatched, "Nothing was changed.") };
    }
    let mut waiting = by_shard(wanted.iter().copied(), ledgers.shards().len());
    let shards = words::list("shard", waiting.keys().copied());
    println!(
        "This cannot be undone, and it gives up what the versions protect: a writer that sends a \
         retired version again will succeed. Stop the writers of these keys first.\n\
         For a moment, {shards} will refuse requests. Connections that write there must then be made again."
    );
    // The shards share their files, so those that are kept for any shard count.
    let keepers = redo::keepers(&fleet.survey, ledgers.shards(), |_, _| true);
    if !keepers.is_empty() {
        println!(
            "No redo brings them back, but they stay in the files from before a salvage on {}, until `{} --no-redo --yes`.",
            words::list("node", keepers),
            words::command("salvage", &args.dir)
        );
    }
    if !args.consent.ask("erase them")? {
        return Ok(());
    }

    command_log::note_erasure(&wanted);
    crate::histories::Histories::erase(&args.dir, &wanted)?;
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
    crate::history::conclude(&mut fleet, &ledgers);
    println!("Erased, from {shards}.");
    fail_if_any(&unmatched, "The other prefixes were erased.")
}

/// Waits for the shards as the erasure would, and fails in the same words.
fn count_matches<'a>(
    fleet: &mut Fleet,
    ledgers: &Ledgers,
    waiting: &Waiting<'a>,
) -> anyhow::Result<BTreeMap<&'a [u8], u64>> {
    count::matches(fleet, waiting).or_else(|shard| {
        fleet.poll_afresh();
        let procedures = next_procedures(&mut [(shard, waiting[&shard].clone())].into(), fleet);
        await_start(fleet, ledgers, Goal::Reset, &procedures)?;
        count::matches(fleet, waiting)
            .map_err(|shard| anyhow!("too few replicas of shard {shard} say what they hold"))
    })
}

fn fail_if_any(unmatched: &[&[u8]], state: &str) -> anyhow::Result<()> {
    let lines = String::from_iter(unmatched.iter().map(|it| format!("  {}\n", it.escape_ascii())));
    ensure!(unmatched.is_empty(), "no register begins with:\n{lines}{state}");
    Ok(())
}

type Waiting<'a> = BTreeMap<ShardId, VecDeque<&'a [u8]>>;

fn by_shard<'a>(prefixes: impl Iterator<Item = &'a [u8]>, shards: usize) -> Waiting<'a> {
    let mut waiting = Waiting::new();
    for prefix in prefixes {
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
        let count = take_fitting(prefixes, &mut room);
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

/// How many of the first prefixes fit in `room`, which they use up.
fn take_fitting(prefixes: &VecDeque<&[u8]>, room: &mut usize) -> usize {
    let fitting = prefixes.iter().map_while(|prefix| {
        room.checked_sub(Prefixes::size_bytes(prefix)).map(|rest| *room = rest)
    });
    fitting.count()
}
