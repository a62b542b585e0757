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
use pawl_core::{Membership, NodeId, Report, ShardState, lost_registers};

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

    let stays = |other| survey.status(other).is_ok_and(|it| !it.is_stopping);
    let (mut without_quorum, mut without_values) = (Vec::new(), Vec::new());
    for shard in manifest.shard_ids() {
        let mut reports = survey.reports(shard);
        reports.retain(|&(other, _)| other == node || stays(other));
        match Loss::of(manifest.membership(shard), &reports, node) {
            Some(Loss::WriteQuorum) => without_quorum.push(shard),
            Some(Loss::Values) => without_values.push(shard),
            None => {}
        }
    }
    if !without_quorum.is_empty() {
        println!(
            "No: without node {node} there is no write quorum for {}. See `{}`.",
            words::list("shard", without_quorum),
            words::command("status", &survey.roster.dir)
        );
    } else if !without_values.is_empty() {
        println!(
            "No: node {node} has values of {} that the other replicas have yet to fetch from it. \
             Ask again in a few seconds.",
            words::list("shard", without_values)
        );
    } else {
        println!("Yes: every shard keeps its reads and writes without node {node}.");
        return Ok(true);
    }
    Ok(false)
}

/// What a shard would lose, if one of its members left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Loss {
    WriteQuorum,
    Values,
}

impl Loss {
    fn of(membership: &Membership, reports: &[(NodeId, Report)], leaver: NodeId) -> Option<Loss> {
        let staying = Vec::from_iter(reports.iter().copied().filter(|&(node, _)| node != leaver));
        if ShardState::of(membership, &staying) != ShardState::Serving {
            return Some(Loss::WriteQuorum);
        }
        // Reports have only counts, so this misses replicas that lack equally many, but other, values.
        (lost_registers(membership, &staying) > lost_registers(membership, reports))
            .then_some(Loss::Values)
    }
}

#[cfg(test)]
mod tests {
    use pawl_core::{QuorumRule, Standing, Usage};

    use super::*;

    #[test]
    fn a_node_is_needed_while_it_alone_has_some_values() {
        let rule = QuorumRule::Counted { write: 4 };
        let membership = Membership::new(&[0, 1, 2, 3, 4], &[], rule, |_| 0).unwrap();
        let report = |lost| Report {
            shard: 0,
            incarnation: 0,
            membership: membership.number(),
            obeyed: 0,
            lost,
            kept_values: 0,
            standing: Standing::Serving { epoch: 1, writable: true },
            digest: 0,
            usage: Usage::default(),
            highest_epoch: 1,
        };
        let without_first =
            |lost: [u64; 5]| Loss::of(&membership, &Vec::from_iter((0..).zip(lost.map(report))), 0);
        assert_eq!(without_first([0, 7, 7, 7, 7]), Some(Loss::Values));
        assert_eq!(without_first([0, 0, 7, 7, 7]), None);
        assert_eq!(without_first([7, 7, 7, 7, 7]), None, "it does not have them either");
    }
}
