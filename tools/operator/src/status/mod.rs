//! `pawl status`.

mod cells;
mod diagnosis;
mod health;
mod text;
mod traffic;

use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;
use std::time::Duration;

use anyhow::ensure;
use pawl_core::{NodeId, ShardState};
use serde::Serialize;

pub use self::health::Health;
use self::traffic::Traffic;
use crate::fleet::Fleet;
use crate::output::println;
use crate::{behind, words};

const WATCH_INTERVAL: Duration = Duration::from_micros(pawl_core::TICK);
/// A node that has just started counts as absent to its peers until they have dialled it again.
const REDIAL_PATIENCE: Duration = Duration::from_micros(pawl_core::MEMORY);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

/// Show which shards serve, and for the others why not and what to run
///
/// Exits 0 only if every shard serves reads and writes, and has room for more. Lost registers, slow
/// nodes and the busiest shards are shown, but do not change that.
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
    /// Exit 0 only if every shard would keep its reads, its writes and its values without this node
    #[arg(long, value_name = "NODE", conflicts_with_all = ["json", "watch"])]
    can_stop: Option<NodeId>,
}

/// What `--json` prints.
#[derive(Serialize)]
struct Everything<'a> {
    #[serde(flatten)]
    health: &'a Health,
    #[serde(flatten)]
    traffic: &'a Traffic,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let mut fleet = look(&args.dir, args.can_stop)?;
    let is_well = match args.can_stop {
        Some(node) => can_stop(&fleet, node)?,
        None => show(&mut fleet, args)?,
    };
    Ok(if is_well { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Asks the nodes once.
pub fn health(dir: &Path) -> anyhow::Result<Health> {
    Health::of(&look(dir, None)?)
}

/// Gives the links a moment to come up, but only if the answer would be worse for their being down.
fn look(dir: &Path, leaver: Option<NodeId>) -> anyhow::Result<Fleet> {
    let mut fleet = Fleet::look(dir)?;
    fleet.wait_until(REDIAL_PATIENCE, |survey| {
        survey.roster.manifest.shard_ids().all(|shard| {
            let mut reports = survey.reports(shard);
            reports.retain(|&(node, _)| Some(node) != leaver);
            let is_held_up = || survey.state(shard) != ShardState::Serving;
            !survey.is_split(shard, &reports)
                && (survey.missing_their_witnesses(shard).is_empty() || !is_held_up())
        })
    });
    Ok(fleet)
}

fn show(fleet: &mut Fleet, args: &Args) -> anyhow::Result<bool> {
    let redraws = args.watch && !args.json && io::stdout().is_terminal();
    let mut shown = None;
    loop {
        let (health, traffic) = (&Health::of(fleet)?, &Traffic::of(&fleet.survey));
        let (text, lasting) = if args.json {
            (
                serde_json::to_string(&Everything { health, traffic })?,
                serde_json::to_string(health)?,
            )
        } else {
            (format!("{health}{traffic}"), health.to_string())
        };
        // Rates and times always change, and would fill a log.
        let news = Some((if redraws { text.clone() } else { lasting }, traffic.slow_nodes.clone()));
        if news != shown {
            writeln!(io::stdout(), "{}{text}", if redraws { CLEAR_SCREEN } else { "" })?;
            shown = news;
        }
        if !args.watch {
            return Ok(health.is_serving() && health.has_room());
        }
        thread::sleep(WATCH_INTERVAL);
        fleet.poll();
    }
}

fn can_stop(fleet: &Fleet, node: NodeId) -> anyhow::Result<bool> {
    let survey = &fleet.survey;
    let manifest = &survey.roster.manifest;
    let nodes = manifest.nodes.len();
    ensure!(usize::from(node) < nodes, "there is no node {node}: they run from 0 to {}", nodes - 1);
    let node = manifest.node_named(node);

    behind::mention(fleet)?;
    let stays = |other| survey.status(other).is_ok_and(|it| !it.is_stopping);
    let (mut without_quorum, mut behind) = (Vec::new(), std::collections::BTreeSet::new());
    let (full, mut without_room) = (survey.at_quota(), Vec::new());
    for shard in manifest.shard_ids() {
        let mut reports = survey.reports(shard);
        reports.retain(|&(other, _)| other != node && stays(other));
        if survey.state_among(shard, &reports) != ShardState::Serving {
            without_quorum.push(shard);
        } else if survey.has_room(shard, &survey.reports(shard))
            && !survey.has_room(shard, &reports)
        {
            // A shard that has no room as it is loses nothing, and restarts are how it gets some.
            without_room.push(shard);
        } else if manifest.membership(shard).contains(node) {
            // A disk that has failed may never catch up, and its node must be stopped to mend it.
            let lagging = survey.disks_behind(shard);
            reports.retain(|(other, _)| !lagging.contains(other));
            if (lagging.contains(&node) && !survey.has_disk_alarm(node))
                || survey.state_among(shard, &reports) != ShardState::Serving
            {
                behind.extend(lagging);
            }
        }
    }
    if !without_quorum.is_empty() {
        let cuts = survey.describe_cuts(&without_quorum);
        println!(
            "No: without node {node} there is no write quorum for {}. See `{}`.",
            words::list("shard", without_quorum),
            words::command("status", &survey.roster.dir)
        );
        if survey.is_clone_safe() {
            println!(
                "The cluster is clone-safe, so node {node} might need `pawl readmit` to come back."
            );
        }
        if let Some(cuts) = cuts {
            println!("Links are cut: {cuts}.");
        }
    } else if !survey
        .is_quorate_with(|other| other != node && stays(other) && !survey.is_shut_out(other))
    {
        println!(
            "No: without node {node} too few voters would be left to admit a node after a restart. See `{}`.",
            words::command("status", &survey.roster.dir)
        );
    } else if !without_room.is_empty() {
        println!(
            "No: without node {node} there is no write quorum with room for {}. First raise \
             --max-memory on {}.",
            words::list("shard", without_room),
            words::list("node", full)
        );
    } else if !behind.is_empty() {
        println!(
            "No: what has been recovered is still being written to the disks of {}. Ask again in a few seconds.",
            words::list("node", behind)
        );
    } else {
        println!("Yes: every shard keeps its reads and writes without node {node}.");
        return Ok(true);
    }
    Ok(false)
}
