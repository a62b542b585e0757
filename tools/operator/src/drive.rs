//! Runs one [`Procedure`] for each shard, all in step, so that a step costs one flush and one poll.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use pawl_core::{Action, Micros, NodeId, ProcessState, Report, ShardId, Standing};
use pawl_operator_core::{Goal, Ledger, Obstacle, Procedure, Step};
use pawl_wire::Orders;

use crate::fleet::{Fleet, PACE};
use crate::headroom::Headroom;
use crate::ledgers::{Ledgers, old_folder_advice};
use crate::output::println;
use crate::survey::Survey;
use crate::{cells, history, words};

const MOST_TIME_WITHOUT_PROGRESS: Duration = Duration::from_micros(pawl_core::MINUTE);

/// A node that has just started, or has been held up, counts as absent to its peers for a moment.
pub(crate) const LINK_PATIENCE: Duration = Duration::from_micros(pawl_core::HEALING / 2);

/// A server refuses writes until it has heard of a new epoch, and may then end the connections that it has. A
/// program that connects once the command has ended should meet neither.
const NEWS_OF_AN_EPOCH: Duration = Duration::from_micros(2 * pawl_core::TICK);

pub(crate) type Procedures = BTreeMap<ShardId, Procedure>;

/// The first step is taken on the fleet's survey as it stands, so what was shown is what is used.
pub(crate) fn drive(
    fleet: &mut Fleet,
    ledgers: &mut Ledgers,
    goal: Goal,
    shards: impl IntoIterator<Item = ShardId>,
) -> anyhow::Result<()> {
    let procedures = procedures(&fleet.survey, goal, shards);
    drive_procedures(fleet, ledgers, goal, procedures)
}

pub(crate) fn drive_procedures(
    fleet: &mut Fleet,
    ledgers: &mut Ledgers,
    goal: Goal,
    mut running: Procedures,
) -> anyhow::Result<()> {
    let shown = fleet.survey.clone();
    let shards = Vec::from_iter(running.keys().copied());
    if goal == Goal::Salvage {
        cells::readmit(fleet, ledgers, &shown, &shown.cells_of(&shards), &[])?;
        fleet.survey = shown.clone();
    } else if goal == Goal::Resume {
        cells::establish_any(fleet, ledgers, &shards)?;
        running.retain(|&shard, _| fleet.survey.is_quorate_for(shard));
    } else {
        cells::establish(fleet, ledgers, &shards)?;
    }
    let left_out = Vec::from_iter(shards.into_iter().filter(|it| !running.contains_key(it)));
    // The shards get the same ballots, and so share an entry in the log of epochs.
    let issuer =
        fleet.issuer().above(ledgers.shards().iter().map(Ledger::last_ballot).fold(0, u64::max));
    running.values_mut().for_each(|procedure| procedure.set_issuer(issuer));
    let (mut blocked, mut progressed_at) = (Vec::new(), Instant::now());
    let mut held_up_at = None::<Instant>;
    let mut most_done = vec![0; ledgers.shards().len()];
    let (mut headroom, began) = (Headroom::new(&shown), Instant::now());
    loop {
        let now = began.elapsed().as_micros() as Micros;
        headroom.set_time(now);
        // A vouch needs no witness, so nobody else would tell a restarted node of a manifest that was
        // confirmed after this command began. The ledgers' lock keeps the memberships as they are.
        fleet.reread_folder()?;
        ledgers.saved().refuse_if_old(&fleet.survey)?;
        let (mut next, before) = (ledgers.shards().to_vec(), running.len());
        let mut orders = BTreeMap::<NodeId, Orders>::new();
        let failing = fleet.survey.failing_disks();
        let mut unsteady = fleet.survey.with_state(|state| state != ProcessState::Admitted);
        // A member that is left out catches up later, but after a stop its disk would not match.
        unsteady.extend(fleet.survey.stragglers.iter().filter(|_| goal != Goal::Stop));
        running.retain(|&shard, procedure| {
            procedure.note_unsteady(unsteady.iter().copied());
            procedure.set_time(now);
            // Busy nodes answer heartbeats late, and a salvage has no second attempt. So it goes on while it gains.
            let is_gaining = goal == Goal::Salvage
                && most_done[usize::from(shard)] > 0
                && progressed_at.elapsed() < Duration::from_micros(pawl_core::LATE_MEMBER_WAIT);
            procedure.set_broken_links(
                fleet.survey.broken_links_of(shard).into_iter().filter(|_| !is_gaining),
            );
            let mut reports = fleet.survey.reports(shard);
            let (done, most_done) = (work_done(&reports), &mut most_done[usize::from(shard)]);
            if done > *most_done {
                (*most_done, progressed_at) = (done, Instant::now());
            }
            if goal == Goal::Salvage {
                reports.retain(|(node, report)| was_agreed_to(&shown, *node, report));
            }
            let excused = headroom.excused(shard, fleet.survey.membership(shard), &reports);
            procedure.set_failing_disks(failing.iter().copied().chain(excused));
            let step = procedure.step(&mut next[usize::from(shard)], &reports);
            let Step::Send(sends) = step else {
                blocked.extend(obstacle(&step).map(|obstacle| (shard, obstacle)));
                headroom.release(shard);
                return false;
            };
            for (node, order) in sends {
                let salvages = matches!(order.action, Action::Gather { base: Some(_), .. });
                if !salvages || headroom.admit(shard) {
                    orders.entry(node).or_default().replicas.push(order);
                }
            }
            true
        });
        // A vouch that was sent but not recorded could be made a second time, over later writes.
        ledgers.save(next)?;

        if running.is_empty() {
            cells::refuse_if_left_out(&fleet.survey, left_out)?;
            refuse_if_blocked(&fleet.survey, goal, blocked)?;
            mention_failing_disks(&failing);
            if matches!(goal, Goal::Resume | Goal::Reset | Goal::Salvage) {
                thread::sleep(NEWS_OF_AN_EPOCH);
            }
            return Ok(());
        }
        // A salvage's next attempt may do without the node that is cut off.
        let is_cut_off = |&shard: &ShardId| {
            !fleet.survey.has_witnesses(shard) && !fleet.survey.broken_links(&[shard]).is_empty()
        };
        let is_held_up =
            goal == Goal::Salvage && orders.is_empty() && running.keys().all(is_cut_off);
        held_up_at = is_held_up.then(|| held_up_at.unwrap_or_else(Instant::now));
        if running.len() < before {
            progressed_at = Instant::now();
        } else if progressed_at.elapsed() > MOST_TIME_WITHOUT_PROGRESS
            || held_up_at.is_some_and(|it| it.elapsed() > LINK_PATIENCE)
        {
            let shards = Vec::from_iter(running.into_keys());
            let advice = stall_advice(&fleet.survey, &shards);
            bail!("no progress on {}.\n  {advice}", words::list("shard", shards));
        }
        fleet.send(orders);
        thread::sleep(PACE);
    }
}

/// The first step of each shard, with nothing saved or sent.
pub(crate) fn rehearse(survey: &Survey, ledgers: &Ledgers, goal: Goal) -> Vec<(ShardId, Step)> {
    let shards = survey.roster.manifest.shard_ids();
    first_steps(survey, ledgers, &procedures(survey, goal, shards))
}

/// Fails if any shard could not even begin.
pub(crate) fn preflight(survey: &Survey, ledgers: &Ledgers, goal: Goal) -> anyhow::Result<()> {
    ledgers.saved().refuse_if_old(survey)?;
    refuse_if_blocked(survey, goal, obstacles(&rehearse(survey, ledgers, goal)))
}

/// For a command that is about to fence shards that serve. It fails unless every one of them can
/// begin, since the others would stay fenced while it waited.
pub(crate) fn await_start(
    fleet: &mut Fleet,
    ledgers: &Ledgers,
    goal: Goal,
    procedures: &Procedures,
) -> anyhow::Result<()> {
    let shards = Vec::from_iter(procedures.keys().copied());
    cells::establish(fleet, ledgers, &shards)?;
    fleet.wait_until(LINK_PATIENCE, |survey| survey.broken_links(&shards).is_empty());
    fleet.wait_until(MOST_TIME_WITHOUT_PROGRESS, |survey| {
        let steps = first_steps(survey, ledgers, procedures);
        let waiting = waiting(&steps);
        waiting.is_empty()
            || !obstacles(&steps).is_empty()
            || survey.present().any(|(node, status)| {
                status.is_shut_out()
                    && waiting.iter().any(|&it| survey.membership(it).contains(node))
            })
            || !survey.broken_links(&waiting).is_empty()
    });

    let survey = &fleet.survey;
    ledgers.saved().refuse_if_old(survey)?;
    let steps = first_steps(survey, ledgers, procedures);
    refuse_if_blocked(survey, goal, obstacles(&steps))?;
    let waiting = waiting(&steps);
    if let Some(advice) = links_advice(survey, &waiting) {
        bail!("the nodes are cut off from one another.\n  {advice}");
    }
    ensure!(
        waiting.is_empty(),
        "cannot begin on {}.\n  {}",
        words::list("shard", waiting.clone()),
        stall_advice(survey, &waiting)
    );
    Ok(())
}

/// Waits while some shard cannot begin without a disk that is still being read.
pub(crate) fn await_disks(fleet: &mut Fleet, ledgers: &Ledgers, goal: Goal) {
    fleet.await_loading(|survey| {
        if !survey.is_loading() {
            return Vec::new();
        }
        waiting(&rehearse(survey, ledgers, goal))
    });
}

/// For a command that has failed after it fenced shards that served.
pub(crate) fn reopen(
    fleet: &mut Fleet,
    ledgers: &mut Ledgers,
    shards: Vec<ShardId>,
) -> anyhow::Result<()> {
    fleet.poll();
    drive(fleet, ledgers, Goal::Resume, shards)?;
    history::conclude(fleet, ledgers);
    Ok(())
}

pub(crate) fn procedures(
    survey: &Survey,
    goal: Goal,
    shards: impl IntoIterator<Item = ShardId>,
) -> Procedures {
    let begin = |shard| (shard, Procedure::new(survey.membership(shard), shard, goal));
    shards.into_iter().map(begin).collect()
}

fn first_steps(
    survey: &Survey,
    ledgers: &Ledgers,
    procedures: &Procedures,
) -> Vec<(ShardId, Step)> {
    let failing = survey.failing_disks();
    let step = |(&shard, procedure): (&ShardId, &Procedure)| {
        let (mut procedure, mut ledger) =
            (procedure.clone(), ledgers.shards()[usize::from(shard)].clone());
        procedure.set_failing_disks(failing.iter().copied());
        procedure.set_broken_links(survey.broken_links_of(shard));
        (shard, procedure.step(&mut ledger, &survey.reports(shard)))
    };
    procedures.iter().map(step).collect()
}

fn waiting(steps: &[(ShardId, Step)]) -> Vec<ShardId> {
    steps.iter().filter(|(_, step)| *step == Step::Send(Vec::new())).map(|it| it.0).collect()
}

fn obstacles(steps: &[(ShardId, Step)]) -> Vec<(ShardId, Obstacle)> {
    steps.iter().filter_map(|(shard, step)| Some((*shard, obstacle(step)?))).collect()
}

/// What the members that are not serving have got through, by their own counts.
fn work_done(reports: &[(NodeId, Report)]) -> u64 {
    let fenced = reports.iter().filter(|(_, report)| report.standing.serving_epoch().is_none());
    fenced.map(|(_, report)| report.obeyed).sum()
}

fn stall_advice(survey: &Survey, shards: &[ShardId]) -> String {
    let loading = survey.loading(shards);
    let loading = (!loading.is_empty()).then(|| {
        format!(
            "It was waiting for {} to read or to start on its disk. Mend that disk, or stop its node, and run this again.",
            words::list("node", loading)
        )
    });
    let unadmitted = survey.with_state(|state| state != ProcessState::Admitted);
    let admission = (!unadmitted.is_empty()).then(|| {
        format!(
            "It was waiting for {} to be admitted and checked. Mend the links to the voters, or stop any second copy, and run this again.",
            words::list("node", unadmitted)
        )
    });
    links_advice(survey, shards)
        .or_else(|| lost_pages_advice(survey, shards))
        .or(admission)
        .or_else(|| gathering_advice(survey, shards))
        .or(loading)
        .unwrap_or_else(|| {
            let status = words::command("status", &survey.roster.dir);
            format!("See `{status}`; it is safe to run this command again.")
        })
}

fn links_advice(survey: &Survey, shards: &[ShardId]) -> Option<String> {
    survey.describe_cuts(shards).map(|cuts| {
        format!(
            "Mend the network, or stop the nodes on the smaller side, and run this again: {cuts}."
        )
    })
}

fn lost_pages_advice(survey: &Survey, shards: &[ShardId]) -> Option<String> {
    let reports = shards.iter().flat_map(|&shard| survey.reports(shard));
    let (sources, members): (BTreeSet<_>, BTreeSet<_>) =
        reports.filter_map(|(node, report)| Some((report.lost_page_from?, node))).unzip();
    (!sources.is_empty()).then(|| {
        format!(
            "Records from {} do not reach {}, as when a link loses large packets. Mend the network, \
             and run this again.",
            words::list("node", sources),
            words::list("node", members)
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
pub(crate) fn was_agreed_to(shown: &Survey, node: NodeId, report: &Report) -> bool {
    report.standing.serving_epoch().is_some()
        || shown.report(node, report.shard).is_some_and(|was| {
            was.incarnation == report.incarnation && was.standing != Standing::Loading
        })
}

pub(crate) fn obstacle(step: &Step) -> Option<Obstacle> {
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
        Goal::Reset => "reset or erase registers of",
    };
    let lines = words::group(blocked).into_iter().map(|(obstacle, shards)| {
        let shards = words::list("shard", shards);
        format!("cannot {verb} {shards}: {obstacle}.\n  {}", advice(survey, obstacle, "this again"))
    });
    bail!(lines.collect::<Vec<_>>().join("\n"))
}

/// `again` names the command that is to be run once the obstacle is gone.
pub(crate) fn advice(survey: &Survey, obstacle: Obstacle, again: &str) -> String {
    let [status, salvage, resume] =
        ["status", "salvage", "resume"].map(|name| words::command(name, &survey.roster.dir));
    match obstacle {
        Obstacle::NoWriteQuorum => {
            let loading = survey.loading(&Vec::from_iter(survey.roster.manifest.shard_ids()));
            let mut hung = survey.failing_disks();
            hung.retain(|node| loading.contains(node));
            let start = format!("Start {}", words::list("node", survey.absent()));
            let mend =
                format!("whose disk hangs while it is read: {}", words::list("node", hung.clone()));
            let remedy = match (survey.is_complete(), hung.is_empty()) {
                (true, true) => format!(
                    "Every node answers, but some have an earlier manifest. If they are being restored, let that \
                     finish. Otherwise run `{resume}`, and then {again}."
                ),
                (false, true) => format!("{start}, and run {again}."),
                (true, false) => format!("Mend each node {mend}. Then run {again}."),
                (false, false) => {
                    format!("{start}, or mend each node {mend}. Then run {again}.")
                }
            };
            words::group(survey.failures()).into_iter().fold(remedy, |text, (cause, nodes)| {
                format!("{text}\n  As for {}: {cause}.", words::list("node", nodes))
            })
        }
        Obstacle::FailingDisks => {
            let mend = format!(
                "Mend what the logs of {} say of their disks, such as a lack of room, and run {again}.",
                words::list("node", survey.failing_disks())
            );
            if survey.unread_disks().is_empty() || survey.accepts_unread_disks {
                return mend;
            }
            format!(
                "{mend} If the files that {} cannot read are lost, and this is the newest copy of the \
                 operator's folder, `resume`, `salvage` and `readmit` go on with --despite-unread-files.",
                words::list("node", survey.unread_disks())
            )
        }
        Obstacle::AlreadyInitialised => {
            format!("A second init would erase it. `{status}` says what it needs.")
        }
        Obstacle::OldLedger => old_folder_advice(survey),
        Obstacle::Stopped | Obstacle::Resetting => {
            format!("Run `{resume}`, and then run {again}.")
        }
        Obstacle::NotRemembered => format!("`{salvage}` shows what the disks hold."),
        Obstacle::NoMatchingDisk => format!(
            "Start a node with the disk that it stopped with, and run {again}. \
             If there is none, `{salvage}` shows what the disks hold."
        ),
        Obstacle::Interrupted => format!("Once the nodes are steady, run {again}."),
    }
}
