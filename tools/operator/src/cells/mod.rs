//! The operator's part in the cells: it admits processes when no voters can, and changes the cells.

mod change;
mod quorums;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{bail, ensure};
use pawl_core::{CellId, Cells, Epoch, NodeId, ProcessId, ProcessReport, ProcessState, ShardId};
use pawl_operator_core::Obstacle;
use pawl_plan::CloneGuard;

pub(crate) use self::change::change_cells;
use crate::drive::advice;
use crate::fleet::{Fleet, QUIET};
use crate::ledgers::Ledgers;
use crate::output::eprintln;
use crate::survey::Survey;
use crate::words;

/// For a process to be admitted, or to start afresh.
const PATIENCE: Duration = Duration::from_micros(pawl_core::HEALING / 2);
const SLOW_VOTERS: Duration = Duration::from_micros(2 * pawl_core::HEALING);
/// Each is spoilt only if processes restart while it is made.
const MOST_ATTEMPTS: usize = 3;

pub(crate) const ASSUMPTION: &str =
    "that no node is running twice, and that no running process has ever been replaced";

/// A process obeys no order until it is admitted, so this comes before any to these shards. It assumes nothing.
pub(crate) fn establish(
    fleet: &mut Fleet,
    ledgers: &Ledgers,
    shards: &[ShardId],
) -> anyhow::Result<()> {
    establish_any(fleet, ledgers, shards)?;
    let survey = &fleet.survey;
    if survey.is_quorate_in(&survey.cells_of(shards)) { Ok(()) } else { refuse(survey) }
}

/// The same, for a command that goes on with whichever of the shards it can.
pub(crate) fn establish_any(
    fleet: &mut Fleet,
    ledgers: &Ledgers,
    shards: &[ShardId],
) -> anyhow::Result<()> {
    if may_begin_generation(&fleet.survey, ledgers) {
        begin_generation(fleet, ledgers)?;
    }
    let survey = &fleet.survey;
    if shards.is_empty() || shards.iter().any(|&shard| survey.is_quorate_for(shard)) {
        Ok(())
    } else if survey.has_forgotten_every_shard()
        && ledgers.shards().iter().all(|it| it.stopped().is_none() && it.is_initialised())
    {
        bail!(
            "too few nodes stayed up to remember any shard.\n  {}",
            advice(survey, Obstacle::NotRemembered, "this again")
        )
    } else {
        refuse(survey)
    }
}

pub(crate) fn refuse_if_left_out(survey: &Survey, shards: Vec<ShardId>) -> anyhow::Result<()> {
    if shards.is_empty() {
        return Ok(());
    }
    let (reason, remedy) = survey.lack_of_majority();
    bail!(
        "cannot resume {}: {reason}.\n  {remedy} Then run this again.",
        words::list("shard", shards)
    )
}

/// A cell that misses the start of a generation needs the operator's word, so this waits for them all.
pub(crate) fn can_establish(survey: &Survey, ledgers: &Ledgers) -> bool {
    survey.is_quorate() || (survey.has_majority_in_sight() && may_begin_generation(survey, ledgers))
}

fn may_begin_generation(survey: &Survey, ledgers: &Ledgers) -> bool {
    pawl_operator_core::may_begin_generation(ledgers.shards().iter(), survey.has_all_restarted())
}

fn begin_generation(fleet: &mut Fleet, ledgers: &Ledgers) -> anyhow::Result<()> {
    upgrade(fleet, ledgers)?;
    let (fresh, all) = (fresh_generation(fleet), fleet.survey.all_cells());
    admit(fleet, ledgers, &all, |fleet| {
        let reports = fleet.survey.process_reports();
        Ok(fleet.survey.cells().map(|it| it.with_new_generation(&reports, fresh)))
    })
}

fn fresh_generation(fleet: &Fleet) -> Epoch {
    Duration::from_micros(fleet.date()).as_secs() as Epoch
}

/// Gives a manifest from before cells one cell, with the defence that the cluster had. One that had none by default
/// gets today's default.
fn upgrade(fleet: &mut Fleet, ledgers: &Ledgers) -> anyhow::Result<()> {
    if !fleet.survey.is_before_cells() {
        return Ok(());
    }
    ledgers.saved().refuse_if_old(&fleet.survey)?;
    let folder = fleet.folder();
    let guard = match folder.clone_guard()? {
        CloneGuard::Undecided => CloneGuard::default_for(&folder.manifest, &folder.addresses),
        chosen => chosen,
    };
    change_defence(fleet, guard)
}

/// Unless the defence stays as it is, no shard may have an open epoch.
pub(crate) fn change_defence(fleet: &mut Fleet, guard: CloneGuard) -> anyhow::Result<()> {
    let present = Vec::from_iter(fleet.survey.present().map(|it| it.0));
    let (fresh, reports) = (fresh_generation(fleet), fleet.survey.process_reports());
    fleet.change_manifest(|manifest| {
        match &manifest.cells {
            None => guard.apply_to(manifest),
            Some(cells) if cells.defence == guard.defence() => {}
            Some(cells) => manifest.set_cells(cells.with_defence(guard.defence(), &reports, fresh)),
        }
        manifest.trusts_single_copies = guard == CloneGuard::SingleCopies;
        Ok(())
    })?;
    fleet.poll();
    // The processes that had been admitted start afresh.
    fleet.wait_until(PATIENCE, |survey| {
        let manifest = &survey.roster.manifest;
        let is_current = |it: &ProcessReport| Some(it.number.generation()) >= manifest.generation();
        present.iter().all(|&node| {
            survey
                .status(node)
                .is_ok_and(|it| it.manifest_serial >= manifest.serial && is_current(&it.process))
        })
    });
    Ok(())
}

/// On the operator's word that no node runs twice, admits those processes of these cells that `shown` had. Their
/// nodes must be among the `named`, if there are any.
///
/// If every process has restarted, this may be a restore. A node that returned from a later generation
/// would then end every process, so a new one begins.
pub(crate) fn readmit(
    fleet: &mut Fleet,
    ledgers: &Ledgers,
    shown: &Survey,
    among: &[CellId],
    named: &[NodeId],
) -> anyhow::Result<()> {
    let is_restore = shown.has_all_restarted();
    if is_restore {
        fleet.outrank_this_machine();
    }
    upgrade(fleet, ledgers)?;
    let among = &if shown.is_before_cells() { fleet.survey.all_cells() } else { among.to_vec() };
    if is_restore {
        begin_generation(fleet, ledgers)?;
    } else {
        let mut twice = fleet.survey.waiting_in(&fleet.survey.without_quorum(among));
        twice.retain(|&node| fleet.survey.process_state(node) == Some(ProcessState::Duplicate));
        ensure!(
            twice.is_empty(),
            "voters hear a second copy of {}. Stop it, and run this again",
            words::list("node", twice)
        );
        let mut seen =
            BTreeMap::from_iter(shown.present().map(|(node, it)| (node, it.incarnation)));
        seen.retain(|node, _| {
            named.is_empty()
                || named.contains(node)
                || shown.process_state(*node).is_some_and(ProcessState::was_admitted)
        });
        let reports = |survey: &Survey| {
            let mut reports = survey.reports_in(among);
            reports.retain(|(node, it)| {
                seen.get(node).is_some_and(|&seen| seen as ProcessId == it.process())
            });
            reports
        };
        await_voters(fleet, among);
        admit(fleet, ledgers, among, |fleet| prepare_readmission(fleet, among, reports))?;
        await_voters(fleet, among);
    }
    if fleet.survey.is_quorate_in(among) { Ok(()) } else { refuse(&fleet.survey) }
}

/// Busy nodes are slow to answer, above all when they have just restarted. So unless something can be done for these
/// cells already, this waits for the voters that nothing shows to be off.
pub(crate) fn await_voters(fleet: &mut Fleet, among: &[CellId]) {
    let is_decided = |survey: &Survey| {
        survey.readmissible().iter().any(|cell| among.contains(cell))
            || survey.awaited_voters(among).is_empty()
    };
    if !is_decided(&fleet.survey) {
        eprintln!("Waiting for {} ...", words::list("node", fleet.survey.awaited_voters(among)));
        fleet.wait_until(SLOW_VOTERS, is_decided);
    }
}

/// Hands out the first step, and gives the second.
fn prepare_readmission(
    fleet: &mut Fleet,
    among: &[CellId],
    reports: impl Fn(&Survey) -> Vec<(NodeId, ProcessReport)>,
) -> anyhow::Result<Option<Cells>> {
    let Some(first) = fleet.survey.cells().map(Cells::renumbered) else { return Ok(None) };
    issue(fleet, first.clone())?;
    fleet.poll();
    let all_have_it = |survey: &Survey| reports(survey).iter().all(|it| it.1.has(&first));
    fleet.wait_until(SLOW_VOTERS, |it| {
        first.readmitting(&reports(it)).is_some()
            || (all_have_it(it) && it.awaited_voters(among).is_empty())
    });
    fleet.wait_until(QUIET, all_have_it);
    Ok(first.readmitting(&reports(&fleet.survey)))
}

/// Issues `next` while it could help any of these cells.
fn admit(
    fleet: &mut Fleet,
    ledgers: &Ledgers,
    among: &[CellId],
    next: impl Fn(&mut Fleet) -> anyhow::Result<Option<Cells>>,
) -> anyhow::Result<()> {
    for _ in 0..MOST_ATTEMPTS {
        let survey = &fleet.survey;
        if !survey.readmissible().iter().any(|cell| among.contains(cell)) {
            break;
        }
        ledgers.saved().refuse_if_old(survey)?;
        let Some(next) = next(fleet)? else { break };
        let present = Vec::from_iter(fleet.survey.reports_in(among).iter().map(|it| it.0));
        issue(fleet, next.clone())?;
        fleet.poll();
        // A new generation makes the processes of the last one start afresh, and may need them for a quorum.
        let is_done = |survey: &Survey, node| match survey.process_state(node) {
            _ if !present.iter().any(|&it| next.admits(it)) => {
                survey.process_state(node) == Some(ProcessState::Unadmitted)
            }
            Some(ProcessState::Admitted) => true,
            _ if survey.is_passed_over(node) && survey.is_quorate_in(&survey.cell_of(node)) => true,
            Some(_) if next.admits(node) => {
                next.cell_of(node).is_some_and(|it| !survey.has_check_in_sight(it))
            }
            Some(_) => !survey.is_quorate_in(&survey.cell_of(node)),
            None => false,
        };
        fleet.wait_until(PATIENCE, |survey| present.iter().all(|&node| is_done(survey, node)));
    }
    Ok(())
}

pub(crate) fn refuse(survey: &Survey) -> anyhow::Result<()> {
    let (reason, remedy) = survey.lack_of_majority();
    bail!("{reason}.\n  {remedy}")
}

fn issue(fleet: &mut Fleet, next: Cells) -> anyhow::Result<()> {
    let before = fleet.survey.roster.manifest.cells.clone();
    fleet.change_manifest(|manifest| {
        if manifest.cells.replace(next) == before {
            return Ok(());
        }
        Err(pawl_trust::Error::Request("another command has just run: run this again".into()))
    })
}
