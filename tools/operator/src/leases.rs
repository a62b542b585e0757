//! The operator's part in the cells: it admits processes when no voters can, and changes the cells.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use pawl_core::{
    Cell, CellId, Cells, Epoch, NodeId, ProcessId, ProcessReport, ProcessState, ShardId,
};
use pawl_operator_core::{Ledger, Obstacle};
use pawl_plan::CloneGuard;

use crate::drive::advice;
use crate::fleet::Fleet;
use crate::ledgers::Ledgers;
use crate::survey::Survey;
use crate::words;

/// For a process to be admitted, or to start afresh.
const PATIENCE: Duration = Duration::from_micros(pawl_core::HEALING / 2);
/// Each is spoilt only if processes restart while it is made.
const MOST_ATTEMPTS: usize = 3;

pub(crate) const ASSUMPTION: &str =
    "that no node is running twice, and that no running process has ever been replaced";

impl Survey {
    pub fn cells(&self) -> Option<&Cells> {
        self.roster.manifest.cells.as_ref()
    }

    /// `None` if the node does not answer.
    pub fn lease(&self, node: NodeId) -> Option<ProcessState> {
        Some(self.status(node).ok()?.process.state)
    }

    /// Whether it answers the operator, and nobody else since its cell shuts it out.
    pub fn is_shut_out(&self, node: NodeId) -> bool {
        self.status(node).is_ok_and(|status| status.is_shut_out())
    }

    /// Whether it is unadmitted or cut off, though its cell has a quorum.
    pub fn is_left_out(&self, node: NodeId) -> bool {
        self.lease(node).is_some_and(|state| state != ProcessState::Admitted)
            && self.is_quorate_in(&self.cell_of(node))
    }

    /// The voters of every cell are enough to admit the rest.
    pub fn has_majority_in_sight(&self) -> bool {
        let answers = |node| self.status(node).is_ok();
        self.cells().is_none_or(|cells| cells.ids().all(|cell| cells.is_admission(cell, answers)))
    }

    /// Whether the voters in sight can pass checks, and admit the processes that wait, in every cell.
    pub fn is_quorate(&self) -> bool {
        self.is_quorate_in(&self.all_cells())
    }

    /// The same, in the cells of a shard's members.
    pub fn is_quorate_for(&self, shard: ShardId) -> bool {
        self.is_quorate_in(&self.cells_of(&[shard]))
    }

    fn is_quorate_in(&self, cells: &[CellId]) -> bool {
        !self.is_before_cells() && self.without_quorum(cells).is_empty()
    }

    /// Whether every cell could still admit a process with these voters.
    pub fn is_quorate_with(&self, stays: impl Fn(NodeId) -> bool) -> bool {
        let votes = |node| stays(node) && self.lease(node).is_some_and(ProcessState::was_admitted);
        self.cells().is_none_or(|cells| cells.ids().all(|cell| cells.is_admission(cell, votes)))
    }

    fn is_before_cells(&self) -> bool {
        self.roster.manifest.cells.is_none()
    }

    fn all_cells(&self) -> Vec<CellId> {
        self.cells().into_iter().flat_map(Cells::ids).collect()
    }

    fn cell_of(&self, node: NodeId) -> Vec<CellId> {
        self.cells().and_then(|cells| cells.cell_of(node)).into_iter().collect()
    }

    /// Those of the shards' members.
    pub fn cells_of(&self, shards: &[ShardId]) -> Vec<CellId> {
        let members = shards.iter().flat_map(|&shard| self.membership(shard).members());
        let cells = BTreeSet::from_iter(members).into_iter().flat_map(|&node| self.cell_of(node));
        BTreeSet::from_iter(cells).into_iter().collect()
    }

    fn without_quorum(&self, among: &[CellId]) -> Vec<CellId> {
        let lacks = |&cell: &CellId| {
            let reports = self.reports_in(&[cell]);
            self.cells().is_some_and(|cells| !cells.is_quorate(cell, &reports))
        };
        among.iter().copied().filter(lacks).collect()
    }

    fn has_check_in_sight(&self, cell: CellId) -> bool {
        self.cells().is_none_or(|cells| cells.is_check(cell, |node| self.status(node).is_ok()))
    }

    /// The cells that need the operator, and of which enough voters answer.
    pub fn readmissible(&self) -> Vec<CellId> {
        let lacking = self.without_quorum(&self.all_cells()).into_iter();
        lacking.filter(|&cell| self.has_check_in_sight(cell)).collect()
    }

    /// The processes of these cells that nobody has admitted.
    pub fn waiting_in(&self, cells: &[CellId]) -> Vec<NodeId> {
        let reports = self.reports_in(cells).into_iter();
        reports.filter(|it| !it.1.state.was_admitted()).map(|it| it.0).collect()
    }

    pub fn with_lease(&self, test: impl Fn(ProcessState) -> bool) -> Vec<NodeId> {
        self.present().map(|it| it.0).filter(|&node| self.lease(node).is_some_and(&test)).collect()
    }

    /// Why it is not quorate, and what to do.
    pub fn lack_of_majority(&self) -> (String, String) {
        if self.is_before_cells() {
            return (
                "the cluster has not served since it was upgraded".to_owned(),
                format!("`{}` says what it needs.", words::command("status", &self.roster.dir)),
            );
        }
        let readmit = words::command("readmit", &self.roster.dir);
        let (lacking, helped) = (self.without_quorum(&self.all_cells()), self.readmissible());
        let away = self.nodes_of(&lacking).into_iter().filter(|&node| self.status(node).is_err());
        let away = Vec::from_iter(away);
        let (is_whole, absent) = (away.is_empty(), words::list("node", away));
        let restarted = words::list("node", self.waiting_in(&helped));
        if helped.is_empty() {
            return (
                "too few voters answer to check the nodes".to_owned(),
                format!(
                    "Start or reconnect {absent}, and restart nothing that runs. If too many have restarted, then run `{readmit}`."
                ),
            );
        }
        let first = match is_whole {
            true => "Make".to_owned(),
            false => format!("Bring back {absent}, if only cut off. Or make"),
        };
        (
            format!("too few voters stayed up to admit {restarted} after a restart"),
            format!("{first} sure that no node is running twice, and run `{readmit}`."),
        )
    }

    /// If so, the lives that a new generation would end are no read quorum of any shard.
    fn has_all_restarted(&self) -> bool {
        !self.is_quorate()
            && self.has_write_quorums()
            && self.with_lease(ProcessState::was_admitted).is_empty()
    }

    /// If so, readmission would bring nothing back.
    fn has_forgotten_every_shard(&self) -> bool {
        self.roster.manifest.shard_ids().all(|shard| {
            self.has_write_quorum(shard)
                && !self.is_remembered(shard)
                && !self.may_be_remembered_out_of_sight(shard)
        })
    }

    fn nodes_of(&self, among: &[CellId]) -> BTreeSet<NodeId> {
        let nodes = |&cell| self.cells().into_iter().flat_map(move |cells| cells.concerned(cell));
        among.iter().flat_map(nodes).collect()
    }

    fn reports_in(&self, cells: &[CellId]) -> Vec<(NodeId, ProcessReport)> {
        let report = |node| Some((node, self.status(node).ok()?.process.clone()));
        self.nodes_of(cells).into_iter().filter_map(report).collect()
    }

    fn lease_reports(&self) -> Vec<(NodeId, ProcessReport)> {
        self.reports_in(&self.all_cells())
    }
}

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
    // A power cut in a stop or a resume leaves only some shards stopped.
    let is_cut_short =
        ledgers.shards().iter().any(|it| it.stopped().is_some()) && survey.has_all_restarted();
    is_cut_short || ledgers.shards().iter().all(Ledger::is_at_rest)
}

fn begin_generation(fleet: &mut Fleet, ledgers: &Ledgers) -> anyhow::Result<()> {
    upgrade(fleet, ledgers)?;
    let (fresh, all) = (fresh_generation(fleet), fleet.survey.all_cells());
    admit(fleet, ledgers, &all, |cells, reports| Some(cells.with_new_generation(&reports, fresh)))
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
    let (fresh, reports) = (fresh_generation(fleet), fleet.survey.lease_reports());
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
        let is_current = |it: &ProcessReport| Some(it.life.generation()) >= manifest.generation();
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
        twice.retain(|&node| fleet.survey.lease(node) == Some(ProcessState::Duplicate));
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
                || shown.lease(*node).is_some_and(ProcessState::was_admitted)
        });
        admit(fleet, ledgers, among, |cells, mut reports| {
            reports.retain(|(node, it)| {
                seen.get(node).is_some_and(|&seen| seen as ProcessId == it.process())
            });
            cells.readmitting(&reports)
        })?;
    }
    if fleet.survey.is_quorate_in(among) { Ok(()) } else { refuse(&fleet.survey) }
}

/// Issues `next` while it could help any of these cells.
fn admit(
    fleet: &mut Fleet,
    ledgers: &Ledgers,
    among: &[CellId],
    next: impl Fn(&Cells, Vec<(NodeId, ProcessReport)>) -> Option<Cells>,
) -> anyhow::Result<()> {
    for _ in 0..MOST_ATTEMPTS {
        let survey = &fleet.survey;
        let can_be_helped = survey.readmissible().iter().any(|cell| among.contains(cell));
        let Some(cells) = survey.cells().filter(|_| can_be_helped) else { break };
        ledgers.saved().refuse_if_old(survey)?;
        let reports = survey.reports_in(among);
        let present = Vec::from_iter(reports.iter().map(|it| it.0));
        let Some(next) = next(cells, reports) else { break };
        issue(fleet, next.clone())?;
        fleet.poll();
        // A new generation makes the processes of the last one start afresh, and may need them for a quorum.
        let is_done = |survey: &Survey, node| match survey.lease(node) {
            _ if !present.iter().any(|&it| next.admits(it)) => {
                survey.lease(node) == Some(ProcessState::Unadmitted)
            }
            Some(ProcessState::Admitted) => true,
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

/// It first finishes any change that was cut short. Cells that stay as they are take no part. The ledgers must be
/// locked.
pub(crate) fn change_cells(fleet: &mut Fleet, wanted: Vec<Cell>) -> anyhow::Result<()> {
    finish_change(fleet)?;
    let Some(cells) = fleet.survey.roster.manifest.cells.clone() else {
        return refuse(&fleet.survey);
    };
    let next = cells.changing_to(wanted);
    if !next.is_changing() {
        return Ok(());
    }
    // Otherwise the step would stop their service.
    let can_serve = |survey: &Survey| {
        let votes = |node| survey.lease(node) == Some(ProcessState::Admitted);
        let mut new = next.ids().zip(next.cells()).filter(|it| !cells.cells().contains(it.1));
        new.all(|(cell, _)| next.is_check(cell, votes))
    };
    ensure!(
        fleet.wait_until(2 * PATIENCE, can_serve),
        "too few voters are admitted for the cells to change. See `{}`, and run this again",
        words::command("status", &fleet.folder().dir)
    );
    issue(fleet, next)?;
    fleet.poll();
    finish_change(fleet)
}

fn finish_change(fleet: &mut Fleet) -> anyhow::Result<()> {
    let changing = fleet.survey.roster.manifest.cells.clone().filter(Cells::is_changing);
    let Some(cells) = changing else { return Ok(()) };
    fleet.wait_until(2 * PATIENCE, |survey| cells.changed(&survey.lease_reports()).is_some());
    let dir = &fleet.folder().dir;
    let next = cells.changed(&fleet.survey.lease_reports()).with_context(|| {
        format!(
            "too few of the old voters answer to hand over to the new ones.\n  Bring them back, or if they are \
             gone for good, run `{}` and `{}`. Then run this again",
            words::command("stop", dir),
            words::command("resume", dir)
        )
    })?;
    issue(fleet, next)?;
    fleet.poll();
    Ok(())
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
