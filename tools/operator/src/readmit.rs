//! `pawl readmit`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use pawl_core::{Defence, NodeId, Report, ShardState, Standing, is_remembered};
use pawl_operator_core::{Goal, Obstacle};

use crate::drive::{advice, drive};
use crate::fleet::Fleet;
use crate::ledgers::Ledgers;
use crate::output::println;
use crate::survey::Survey;
use crate::{Consent, Unread, cells, words};

/// Short, since a shard is to write within ten seconds of the command.
const PATIENCE: Duration = Duration::from_micros(2 * pawl_core::CONNECT_WAIT);
const GRACE: Duration = Duration::from_micros(2 * pawl_core::TICK);
const RECOVERY: Duration = Duration::from_micros(pawl_core::MINUTE);

/// Let restarted nodes back in, when too few stayed up to admit them
///
/// A node that restarts must be admitted by a majority of its cell's voters. If half of their votes
/// restart together, that cell serves nothing, since the earlier copies of those nodes might still be answering
/// somebody. In a clone-safe cluster it takes all the voters but one, or but one rack.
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
    ensure!(
        fleet.folder().manifest.defence() != Some(Defence::TrustSingleCopies),
        "this cluster trusts that no node runs twice, so no node needs admitting. `{}` says what it needs",
        words::command("status", &args.dir)
    );
    args.unread.apply(&mut fleet);
    readmit_voters(&mut fleet, &mut ledgers, args)
}

fn readmit_voters(fleet: &mut Fleet, ledgers: &mut Ledgers, args: &Args) -> anyhow::Result<()> {
    fleet.muster(PATIENCE, GRACE);
    cells::await_voters(fleet, &fleet.survey.all_cells());
    let (shown, status) = (fleet.survey.clone(), words::command("status", &args.dir));
    ledgers.saved().refuse_if_old(&shown)?;
    let mut stopped = Vec::from_iter(shown.roster.manifest.shard_ids());
    stopped.retain(|&shard| ledgers.shards()[usize::from(shard)].stopped().is_some());
    let ailing = |survey: &Survey| {
        let shards = survey.roster.manifest.shard_ids();
        let is_ailing = |it: &_| survey.state(*it) != ShardState::Serving && !stopped.contains(it);
        Vec::from_iter(shards.filter(is_ailing))
    };
    let helped = shown.readmissible();
    if shown.is_quorate() {
        println!("No node waits to be readmitted.");
    } else if helped.is_empty() {
        return cells::refuse(&shown);
    } else {
        let nodes = words::list("node", shown.waiting_in(&helped));
        println!(
            "Waiting to be admitted: {nodes}.\nReadmission ASSUMES {}.\n\
             That cannot be checked. If it is false, retired values may be served again.",
            cells::ASSUMPTION
        );
        if !args.consent.ask("readmit on that assumption")? {
            return Ok(());
        }
        fleet.poll_afresh();
        cells::readmit(fleet, ledgers, &shown, &helped, &args.nodes)?;
        println!("Readmitted: {nodes}.");
        if !fleet.survey.is_quorate() {
            return cells::refuse(&fleet.survey);
        }
        // A command that was cut short has frozen these, and no resume could end that without the admissions.
        let survey = &fleet.survey;
        let mut frozen = ailing(survey);
        frozen.retain(|&it| {
            !survey.has_witnesses(it) && is_remembered(survey.membership(it), &survey.reports(it))
        });
        if !frozen.is_empty() {
            drive(fleet, ledgers, Goal::Resume, frozen)?;
            crate::history::conclude(fleet, ledgers);
        }
    }
    fleet.wait_until(RECOVERY, |survey| {
        let is_on_its_way = |&shard: &_| {
            let recovers = |(node, report): &(NodeId, Report)| {
                matches!(report.standing, Standing::Recovering { .. })
                    && !survey.is_left_out(*node)
                    && !survey.has_disk_alarm(*node)
            };
            survey.has_witnesses(shard)
                && (survey.has_write_quorum(shard) || survey.reports(shard).iter().any(recovers))
        };
        !ailing(survey).iter().any(is_on_its_way)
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
    if !stopped.is_empty() {
        let resume = words::command("resume", &args.dir);
        println!("Still stopped: {}. Run `{resume}`.", words::list("shard", stopped));
    }
    Ok(())
}
