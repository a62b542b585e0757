//! `pawl salvage`.

use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::time::Duration;

use anstream::{print, println};
use anyhow::{bail, ensure};
use pawl_core::{Goal, Report, ShardId, ShardState};

use crate::drive::drive;
use crate::fleet::Fleet;
use crate::ledgers::Ledgers;
use crate::survey::Survey;
use crate::words;

/// Short, since a shard is to serve within ten seconds of the command.
const PATIENCE: Duration = Duration::from_secs(3);
const GRACE: Duration = Duration::from_secs(2);
/// A replica that has just read its disk takes a moment to find that it has no witnesses.
const SETTLING: Duration = Duration::from_secs(1);

/// Reopen halted shards with the newest records on their disks, on your word
///
/// Nobody can prove that a disk is current. A salvage loses no acknowledged write if fewer than a
/// write quorum of a shard's disks are rolled back, damaged or left out. It shows what it found,
/// and changes nothing until you agree.
#[derive(clap::Args)]
pub struct Args {
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_trust::DEFAULT_DIR, value_name = "D")]
    pub dir: PathBuf,
    /// Salvage this shard; may be repeated [default: every halted shard]
    #[arg(long = "shard", value_name = "K")]
    pub shards: Vec<ShardId>,
    /// Agree without being asked. Without this or a terminal, it only reports
    #[arg(long)]
    pub yes: bool,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let mut fleet = Fleet::connect(&args.dir)?;
    let mut ledgers = Ledgers::lock(&fleet.folder)?;
    fleet.muster(PATIENCE, GRACE);
    fleet.wait_until(SETTLING, |survey| {
        let undecided = survey.shards_in(ShardState::Unavailable);
        !undecided.into_iter().any(|shard| survey.has_write_quorum(shard))
    });

    let shards = choose(&fleet.survey, &args.shards)?;
    if shards.is_empty() {
        println!("There is nothing to salvage.");
        return Ok(());
    }
    show(&fleet.survey, &ledgers, &shards);
    if !(args.yes || agrees()?) {
        println!("Nothing was changed. To go ahead, run this again with --yes.");
        return Ok(());
    }
    drive(&mut fleet, &mut ledgers, Goal::Salvage, shards.iter().copied())?;
    println!("Salvaged, and serving: {}.", words::list("shard", shards));
    Ok(())
}

/// A shard that is not proven halted may yet heal with nothing assumed, so it has to be named.
fn choose(survey: &Survey, named: &[ShardId]) -> anyhow::Result<Vec<ShardId>> {
    let (mut halted, doubtful) =
        (survey.shards_in(ShardState::Halted), survey.shards_in(ShardState::Unavailable));
    if named.is_empty() {
        if !doubtful.is_empty() {
            let note = format!(
                "left out, as unavailable but not known to be halted: {}. \
                 Start the missing nodes, or name a shard with --shard",
                words::list("shard", doubtful)
            );
            ensure!(!halted.is_empty(), note);
            println!("Note: {note}.");
        }
        return Ok(halted);
    }
    halted.extend(doubtful);
    for shard in named.iter().filter(|shard| !halted.contains(shard)) {
        match survey.folder.manifest.placement.len() {
            count if usize::from(*shard) >= count => {
                bail!("there is no shard {shard}: they run from 0 to {}", count - 1)
            }
            _ => println!("Shard {shard} still has its witnesses, and needs no salvage."),
        }
    }
    halted.retain(|shard| named.contains(shard));
    Ok(halted)
}

fn show(survey: &Survey, ledgers: &Ledgers, shards: &[ShardId]) {
    let manifest = &survey.folder.manifest;
    println!("Found:");
    for &shard in shards {
        let copies = manifest
            .replicas(shard)
            .iter()
            .map(|&node| (node, holdings(survey.report(node, shard))));
        let copies = words::group(copies)
            .into_iter()
            .map(|(holdings, nodes)| format!("{}: {holdings}", words::list("node", nodes)));
        println!("  shard {shard:<4} {}", copies.collect::<Vec<_>>().join("; "));
    }
    let (replicas, write) = (manifest.quorums.replicas(), manifest.quorums.write());
    println!(
        "\nSalvage keeps the newest record of each register that is on any of these copies.\n\
         It ASSUMES that at most {} of each shard's {replicas} copies are rolled back, damaged or left out.\n\
         That cannot be checked, even where the copies agree. If it is false, acknowledged writes\n\
         are lost for good, and retired values are served again.",
        write - 1
    );
    let is_stopped = |&shard: &ShardId| ledgers.shards()[usize::from(shard)].stopped().is_some();
    let stopped: Vec<_> = shards.iter().copied().filter(is_stopped).collect();
    if !stopped.is_empty() {
        println!(
            "A planned stop is on record for {}. Try `{}` first: it assumes nothing.",
            words::list("shard", stopped),
            words::command("resume", &survey.folder.dir)
        );
    }
}

fn holdings(report: Option<&Report>) -> String {
    let Some(Report { usage, highest_epoch, digest, standing, .. }) = report else {
        return "unreachable, LEFT OUT".to_owned();
    };
    let source = if standing.serving_epoch().is_some() { ", never restarted" } else { "" };
    let (registers, digest) = (usage.registers, *digest as u32);
    format!("{registers} registers, epoch {highest_epoch}, digest {digest:08x}{source}")
}

fn agrees() -> io::Result<bool> {
    let mut answer = String::new();
    if io::stdin().is_terminal() {
        print!("Type yes to salvage on that assumption: ");
        io::stdout().flush()?;
        io::stdin().read_line(&mut answer)?;
    }
    Ok(answer.trim() == "yes")
}
