//! Runs one [`Procedure`] for each shard, all in step, so that a step costs one flush and one poll.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::{Duration, Instant};

use anstream::println;
use anyhow::bail;
use pawl_core::{Goal, NodeId, Obstacle, Procedure, Report, ShardId, Standing, Step};
use pawl_wire::Orders;

use crate::fleet::{Fleet, PACE};
use crate::ledgers::Ledgers;
use crate::survey::Survey;
use crate::words;

/// Long enough for the largest gather, during which a replica reports no progress.
const MOST_TIME_WITHOUT_PROGRESS: Duration = Duration::from_secs(60);

/// A node that has just started, or has been held up, counts as absent to its peers for a moment.
const LINK_PATIENCE: Duration = Duration::from_secs(5);

/// The first step is taken on the fleet's survey as it stands, so what was shown is what is used.
pub(crate) fn drive(
    fleet: &mut Fleet,
    ledgers: &mut Ledgers,
    goal: Goal,
    shards: impl IntoIterator<Item = ShardId>,
) -> anyhow::Result<()> {
    let begin = |shard| (shard, Procedure::new(fleet.survey.membership(shard), shard, goal));
    let procedures = shards.into_iter().map(begin).collect();
    drive_procedures(fleet, ledgers, goal, procedures)
}

pub(crate) fn drive_procedures(
    fleet: &mut Fleet,
    ledgers: &mut Ledgers,
    goal: Goal,
    mut running: BTreeMap<ShardId, Procedure>,
) -> anyhow::Result<()> {
    let (shown, is_clone_safe) = (fleet.survey.clone(), fleet.folder().is_clone_safe()?);
    for (&shard, procedure) in &mut running {
        // Only a planned stop may turn it off, even if the record of the choice is lost.
        procedure
            .set_clone_safe(is_clone_safe || ledgers.shards()[usize::from(shard)].is_clone_safe());
    }
    let (mut blocked, mut progressed_at) = (Vec::new(), Instant::now());
    loop {
        // A vouch needs no witness, so nobody else would tell a restarted node of a manifest that was
        // confirmed after this command began. The ledgers' lock keeps the memberships as they are.
        fleet.reread_folder()?;
        let (mut next, before) = (ledgers.shards().to_vec(), running.len());
        let mut orders = BTreeMap::<NodeId, Orders>::new();
        let failing = fleet.survey.failing_disks();
        running.retain(|&shard, procedure| {
            procedure.set_failing_disks(failing.iter().copied());
            let mut reports = fleet.survey.reports(shard);
            if goal == Goal::Salvage {
                reports.retain(|(node, report)| was_agreed_to(&shown, *node, report));
            }
            let step = procedure.step(&mut next[usize::from(shard)], &reports);
            let Step::Send(sends) = step else {
                blocked.extend(obstacle(&step).map(|obstacle| (shard, obstacle)));
                return false;
            };
            for (node, order) in sends {
                orders.entry(node).or_default().replicas.push(order);
            }
            true
        });
        // A vouch that was sent but not recorded could be made a second time, over later writes.
        ledgers.save(next)?;

        if running.is_empty() {
            refuse_if_blocked(&fleet.survey, goal, blocked)?;
            mention_failing_disks(&failing);
            return Ok(());
        }
        if running.len() < before {
            progressed_at = Instant::now();
        } else if progressed_at.elapsed() > MOST_TIME_WITHOUT_PROGRESS {
            let shards = Vec::from_iter(running.into_keys());
            let advice = links_advice(&fleet.survey, &shards);
            let advice = advice.or_else(|| gathering_advice(&fleet.survey, &shards));
            let advice = advice.unwrap_or_else(|| {
                let status = words::command("status", &fleet.folder().dir);
                format!("See `{status}`; it is safe to run this command again.")
            });
            bail!("no progress on {}.\n  {advice}", words::list("shard", shards));
        }
        fleet.send(orders);
        thread::sleep(PACE);
    }
}

/// The first step of each shard, with nothing saved or sent.
pub(crate) fn rehearse(survey: &Survey, ledgers: &Ledgers, goal: Goal) -> Vec<(ShardId, Step)> {
    let failing = survey.failing_disks();
    let step = |(shard, mut ledger)| {
        let mut procedure = Procedure::new(survey.membership(shard), shard, goal);
        procedure.set_failing_disks(failing.iter().copied());
        (shard, procedure.step(&mut ledger, &survey.reports(shard)))
    };
    (0..).zip(ledgers.shards().iter().cloned()).map(step).collect()
}

/// Fails if any shard could not even begin.
pub(crate) fn preflight(survey: &Survey, ledgers: &Ledgers, goal: Goal) -> anyhow::Result<()> {
    let steps = rehearse(survey, ledgers, goal);
    let blocked = steps.iter().filter_map(|(shard, step)| Some((*shard, obstacle(step)?)));
    refuse_if_blocked(survey, goal, blocked.collect())
}

/// The same for one procedure.
pub(crate) fn preflight_procedure(
    survey: &Survey,
    ledgers: &Ledgers,
    goal: Goal,
    (shard, mut procedure): (ShardId, Procedure),
) -> anyhow::Result<()> {
    procedure.set_failing_disks(survey.failing_disks());
    let mut ledger = ledgers.shards()[usize::from(shard)].clone();
    let step = procedure.step(&mut ledger, &survey.reports(shard));
    refuse_if_blocked(survey, goal, Vec::from_iter(obstacle(&step).map(|it| (shard, it))))
}

/// For a command that is about to fence shards that serve. All who are fenced must copy from one
/// another, so with a broken link between two of them, the shard would stay fenced.
pub(crate) fn require_links(fleet: &mut Fleet, shards: &[ShardId]) -> anyhow::Result<()> {
    fleet.wait_until(LINK_PATIENCE, |survey| survey.broken_links(shards).is_empty());
    match links_advice(&fleet.survey, shards) {
        Some(advice) => {
            bail!("the nodes are cut off from one another.\n  {advice}\nNothing was changed.")
        }
        None => Ok(()),
    }
}

fn links_advice(survey: &Survey, shards: &[ShardId]) -> Option<String> {
    survey.describe_cuts(shards).map(|cuts| {
        format!(
            "Mend the network, or stop the nodes on the smaller side, and run this again: {cuts}."
        )
    })
}

/// A disk that hangs gives no error, and so raises no alarm.
fn gathering_advice(survey: &Survey, shards: &[ShardId]) -> Option<String> {
    let reports = shards.iter().flat_map(|&shard| survey.reports(shard));
    let late =
        reports.filter(|it| matches!(it.1.standing, Standing::Fenced { gathered: false, .. }));
    let late = BTreeSet::from_iter(late.map(|(node, _)| node));
    (!late.is_empty()).then(|| {
        format!(
            "It was waiting for {} to copy and flush. Mend any disk that hangs, or stop its node, \
             and run this again.",
            words::list("node", late)
        )
    })
}

fn mention_failing_disks(failing: &[NodeId]) {
    if !failing.is_empty() {
        println!(
            "Not waited for, because of a full or failing disk: {}. \
             A node catches up by itself once its disk takes writes.",
            words::list("node", failing.iter().copied())
        );
    }
}

/// A yes covers the disks that were shown. A replica that has restarted since may hold another,
/// and counts again only once it has recovered.
fn was_agreed_to(shown: &Survey, node: NodeId, report: &Report) -> bool {
    report.standing.serving_epoch().is_some()
        || shown.report(node, report.shard).is_some_and(|was| was.incarnation == report.incarnation)
}

fn obstacle(step: &Step) -> Option<Obstacle> {
    match step {
        Step::Blocked(obstacle) => Some(*obstacle),
        Step::Send(_) | Step::Done => None,
    }
}

fn refuse_if_blocked(
    survey: &Survey,
    goal: Goal,
    blocked: Vec<(ShardId, Obstacle)>,
) -> anyhow::Result<()> {
    if blocked.is_empty() {
        return Ok(());
    }
    let verb = match goal {
        Goal::Init => "initialise",
        Goal::Stop => "stop",
        Goal::Resume => "resume",
        Goal::Salvage => "salvage",
        Goal::Reset => "open a new epoch in",
        Goal::Readmit => "readmit enough members of",
    };
    let lines = words::group(blocked).into_iter().map(|(obstacle, shards)| {
        let shards = words::list("shard", shards);
        format!("cannot {verb} {shards}: {obstacle}.\n  {}", advice(survey, obstacle))
    });
    bail!(lines.collect::<Vec<_>>().join("\n"))
}

fn advice(survey: &Survey, obstacle: Obstacle) -> String {
    let [status, salvage, lost, resume, readmit] =
        ["status", "salvage", "lost", "resume", "readmit"]
            .map(|name| words::command(name, &survey.roster.dir));
    match obstacle {
        Obstacle::NoWriteQuorum => {
            format!("Start {}, and run this again.", words::list("node", survey.absent()))
        }
        Obstacle::FailingDisks => format!(
            "Make room for {} to write, and run this again.",
            words::list("node", survey.failing_disks())
        ),
        Obstacle::AlreadyInitialised => {
            format!("A second init would erase it. `{status}` says what it needs.")
        }
        Obstacle::Stopped => format!("Run `{resume}`, and then run this again."),
        Obstacle::NotRemembered => format!("`{salvage}` shows what the disks hold."),
        Obstacle::LostRegisters => format!(
            "Bring all of its replicas and notaries back, or write anew the registers that `{lost}` lists. \
             Then run this again."
        ),
        Obstacle::NoMatchingDisk => format!(
            "Start a node with the disk that it stopped with, and run this again. \
             If there is none, `{salvage}` shows what the disks hold."
        ),
        Obstacle::NotAdmitted => format!(
            "Bring back any node that is only cut off. `{readmit}` names those that have restarted, and lets them in."
        ),
        Obstacle::Interrupted => "Once the nodes are steady, run this again.".to_owned(),
    }
}
