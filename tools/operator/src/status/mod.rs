//! `pawl status`.

mod diagnosis;
mod health;
mod text;

use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;
use std::time::Duration;

use anstream::println;
use anyhow::ensure;
use pawl_core::{NodeId, ShardId, ShardState};

pub use self::health::Health;
use crate::fleet::Fleet;
use crate::survey::Survey;
use crate::words;

const WATCH_INTERVAL: Duration = Duration::from_millis(500);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

/// Show which shards serve, and for the others why not and what to run
///
/// Exits 0 only if every shard serves reads and writes. Lost registers are shown, but do not change
/// that.
#[derive(clap::Args)]
pub struct Args {
    /// The operator's or the observer's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    dir: PathBuf,
    /// Print every shard, replica, notary, node and alarm, as one line of JSON
    #[arg(long)]
    json: bool,
    /// Keep running, and print again whenever something changes
    #[arg(long)]
    watch: bool,
    /// Exit 0 only if every shard would keep its reads and writes without this node
    #[arg(long, value_name = "NODE", conflicts_with_all = ["json", "watch"])]
    can_stop: Option<NodeId>,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let mut fleet = Fleet::look(&args.dir)?;
    let is_well = match args.can_stop {
        Some(node) => can_stop(&fleet.survey, node)?,
        None => show(&mut fleet, args)?,
    };
    Ok(if is_well { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Asks the nodes once.
pub fn health(dir: &Path) -> anyhow::Result<Health> {
    Health::of(&Fleet::look(dir)?)
}

fn show(fleet: &mut Fleet, args: &Args) -> anyhow::Result<bool> {
    let redraws = args.watch && !args.json && io::stdout().is_terminal();
    let mut shown = String::new();
    loop {
        let health = Health::of(fleet)?;
        let text = if args.json { serde_json::to_string(&health)? } else { health.to_string() };
        if text != shown {
            writeln!(io::stdout(), "{}{text}", if redraws { CLEAR_SCREEN } else { "" })?;
            shown = text;
        }
        if !args.watch {
            return Ok(health.is_serving());
        }
        thread::sleep(WATCH_INTERVAL);
        fleet.poll();
    }
}

fn can_stop(survey: &Survey, node: NodeId) -> anyhow::Result<bool> {
    let manifest = &survey.roster.manifest;
    let nodes = manifest.nodes.len();
    ensure!(usize::from(node) < nodes, "there is no node {node}: they run from 0 to {}", nodes - 1);

    let stays = |other| other != node && survey.status(other).is_ok_and(|it| !it.is_stopping);
    let needs_it = |&shard: &ShardId| {
        let mut reports = survey.reports(shard);
        reports.retain(|&(other, _)| stays(other));
        ShardState::of(manifest.membership(shard), &reports) != ShardState::Serving
    };
    let needy: Vec<_> = manifest.shard_ids().filter(needs_it).collect();
    if needy.is_empty() {
        println!("Yes: every shard keeps its reads and writes without node {node}.");
        return Ok(true);
    }
    println!(
        "No: without node {node} there is no write quorum for {}. See `{}`.",
        words::list("shard", needy),
        words::command("status", &survey.roster.dir)
    );
    Ok(false)
}
