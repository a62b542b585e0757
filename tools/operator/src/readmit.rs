//! `pawl readmit`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use pawl_core::{NodeId, Report, ShardId, ShardState, Standing};
use pawl_operator_core::{Goal, Obstacle, Procedure, Step};

use crate::drive::{advice, drive_procedures, rehearse};
use crate::fleet::Fleet;
use crate::ledgers::Ledgers;
use crate::output::println;
use crate::survey::Survey;
use crate::{Consent, Unread, leases, lost, words};

/// Short, since a shard is to write within ten seconds of the command.
const PATIENCE: Duration = Duration::from_micros(2 * pawl_core::CONNECT_WAIT);
const GRACE: Duration = Duration::from_micros(2 * pawl_core::TICK);
/// A member that has just read its disk takes a moment to find that too few can admit it.
const SETTLING: Duration = Duration::from_micros(4 * pawl_core::TICK);
const RECOVERY: Duration = Duration::from_micros(pawl_core::MINUTE);

/// Let restarted nodes back in, when too few stayed up to admit them
///
/// A node that restarts must be admitted by a majority of the voters. If half of the votes restart
/// together, nothing is served, since the earlier copies of those nodes might still be answering
/// somebody. In a clone-safe cluster it takes a write quorum of each of the node's shards instead,
/// and without one those shards go on reading and stop writing.
///
/// This command gives your word that no other copy of them is running, and that none will start
/// before it ends. They then recover from the members that stayed up, so nothing is lost. If your word
/// is false, a retired value may be served. It changes nothing until you agree.
#[derive(clap::Args)]
pub struct Args {
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    dir: PathBuf,
    /// No other copy of this node is running; may be repeated [default: every node that waits]
    #[arg(long = "node", value_name = "I")]
    nodes: Vec<NodeId>,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    unread: Unread,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let mut fleet = Fleet::connect_to_ask(&args.dir, &args.consent)?;
    let mut ledgers = Ledgers::lock(fleet.folder())?;
    let count = fleet.folder().manifest.nodes.len();
    for &node in &args.nodes {
        ensure!(
            usize::from(node) < count,
            "there is no node {node}: they run from 0 to {}",
            count - 1
        );
    }
    if fleet.survey.cells().is_some() {
        return readmit_voters(&mut fleet, &ledgers, args);
    }
    ensure!(
        ledgers.shards().iter().any(|ledger| ledger.is_clone_safe()),
        "no shard is running as clone-safe, so no node needs admitting. `{}` says what the cluster needs",
        words::command("status", &args.dir)
    );
    fleet.muster(PATIENCE, GRACE);
    args.unread.apply(&mut fleet);
    fleet.wait_until(SETTLING, |survey| {
        let waiting = waiting_shards(survey, &ledgers);
        let is_undecided = |shard| {
            survey.state(shard) != ShardState::Serving
                && survey.has_witnesses(shard)
                && !waiting.contains(&shard)
        };
        !survey.roster.manifest.shard_ids().any(is_undecided)
    });

    let survey = &fleet.survey;
    ledgers.saved().refuse_if_old(survey)?;
    let is_named = |node: &NodeId| args.nodes.is_empty() || args.nodes.contains(node);
    let mut chosen = BTreeMap::new();
    for shard in waiting_shards(survey, &ledgers) {
        let nodes = Vec::from_iter(newcomers(survey, shard).filter(is_named));
        chosen.extend((!nodes.is_empty()).then_some((shard, nodes)));
    }
    if chosen.is_empty() {
        let whom = if args.nodes.is_empty() { "No node" } else { "None of those nodes" };
        println!("{whom} waits to be readmitted.");
        let ailing = survey
            .roster
            .manifest
            .shard_ids()
            .filter(|&it| survey.state(it) != ShardState::Serving);
        let ailing = Vec::from_iter(ailing);
        ensure!(
            ailing.is_empty(),
            "readmission cannot help {}. See `{}`",
            words::list("shard", ailing),
            words::command("status", &args.dir)
        );
        return Ok(());
    }
    let nodes = words::list("node", BTreeSet::from_iter(chosen.values().flatten().copied()));
    let shards = words::list("shard", chosen.keys().copied());
    println!(
        "Waiting to be admitted to {shards}: {nodes}.\n\
         Readmission ASSUMES that every other copy of {nodes} is off, and stays off until this ends.\n\
         That cannot be checked. If it is false, retired values may be served again."
    );
    if !args.consent.ask("readmit on that assumption")? {
        return Ok(());
    }

    let begin =
        |(shard, alone)| (shard, Procedure::readmit(survey.membership(shard), shard, alone));
    let procedures = chosen.into_iter().map(begin).collect();
    fleet.redial();
    drive_procedures(&mut fleet, &mut ledgers, Goal::Readmit, procedures).map_err(|failure| {
        anyhow!(
            "{failure}\nThe nodes that you named are let in all the same, wherever they could be."
        )
    })?;
    crate::history::conclude(&mut fleet, &ledgers);
    println!("Readmitted, and writing again: {shards}.");
    lost::mention(&fleet.survey);
    Ok(())
}

fn readmit_voters(fleet: &mut Fleet, ledgers: &Ledgers, args: &Args) -> anyhow::Result<()> {
    fleet.muster(PATIENCE, GRACE);
    let (shown, status) = (fleet.survey.clone(), words::command("status", &args.dir));
    ledgers.saved().refuse_if_old(&shown)?;
    let ailing = |survey: &Survey| {
        let shards = survey.roster.manifest.shard_ids();
        Vec::from_iter(shards.filter(|&it| survey.state(it) != ShardState::Serving))
    };
    if shown.is_quorate() {
        println!("No node waits to be readmitted.");
    } else if !shown.has_majority_in_sight() {
        return leases::refuse(&shown);
    } else {
        let nodes = words::list("node", shown.without_admission());
        println!(
            "Waiting to be admitted: {nodes}.\nReadmission ASSUMES {}.\n\
             That cannot be checked. If it is false, retired values may be served again.",
            leases::ASSUMPTION
        );
        if !args.consent.ask("readmit on that assumption")? {
            return Ok(());
        }
        fleet.poll_afresh();
        leases::readmit(fleet, ledgers, &shown, &args.nodes)?;
        println!("Readmitted: {nodes}.");
    }
    fleet.wait_until(RECOVERY, |survey| {
        !ailing(survey).iter().any(|&it| survey.has_witnesses(it) && survey.has_write_quorum(it))
    });
    let survey = &fleet.survey;
    let (others, short): (Vec<_>, Vec<_>) =
        ailing(survey).into_iter().partition(|&it| survey.has_write_quorum(it));
    ensure!(
        short.is_empty(),
        "the voters need no more readmission, but too few members of {} answer for a write quorum.\n  {}",
        words::list("shard", short),
        advice(survey, Obstacle::NoWriteQuorum, &format!("`{status}`"))
    );
    ensure!(
        others.is_empty(),
        "readmission cannot help {}. See `{status}`",
        words::list("shard", others)
    );
    Ok(())
}

/// They include any that a stop has frozen, and that `pawl resume` would refuse for want of admitted members.
/// They also include any that writes, if a member cannot reach enough of the others to be admitted.
fn waiting_shards(survey: &Survey, ledgers: &Ledgers) -> Vec<ShardId> {
    let waits = |(shard, step): &(ShardId, Step)| {
        let is_unadmitted = |it: &(_, Report)| matches!(it.1.standing, Standing::Unadmitted { .. });
        *step == Step::Blocked(Obstacle::NotAdmitted)
            || survey.reports(*shard).iter().any(is_unadmitted)
    };
    rehearse(survey, ledgers, Goal::Resume).into_iter().filter(waits).map(|it| it.0).collect()
}

/// The members that can be reached, and are not known to have been admitted.
fn newcomers(survey: &Survey, shard: ShardId) -> impl Iterator<Item = NodeId> {
    let is_admitted = |standing| {
        matches!(standing, Standing::Serving { .. } | Standing::Fenced { intact: Some(_), .. })
    };
    survey.reports(shard).into_iter().filter(move |it| !is_admitted(it.1.standing)).map(|it| it.0)
}
