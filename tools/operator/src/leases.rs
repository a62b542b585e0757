//! The operator's part in leases: it admits processes when no majority can, and changes the voters.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use pawl_core::{Cell, Cells, Defence, Epoch, LEASE_WAIT, LeaseReport, LeaseState, NodeId};
use pawl_operator_core::{Ledger, Obstacle};

use crate::drive::advice;
use crate::fleet::Fleet;
use crate::ledgers::Ledgers;
use crate::survey::Survey;
use crate::words;

/// For a process to be admitted and to open, or to start afresh.
const PATIENCE: Duration = Duration::from_micros(2 * LEASE_WAIT);
/// Each is spoilt only if processes restart while it is made.
const MOST_ATTEMPTS: usize = 3;

pub(crate) const ASSUMPTION: &str =
    "that no node is running twice, and that no running process has ever been replaced";

impl Survey {
    pub fn cells(&self) -> Option<&Cells> {
        self.roster.manifest.cells.as_ref().filter(|it| it.defence != Defence::TrustSingleCopies)
    }

    /// `None` if the node does not answer, or has no leases.
    pub fn lease(&self, node: NodeId) -> Option<LeaseState> {
        Some(self.status(node).ok()?.lease.as_ref()?.state)
    }

    /// Whether it answers the operator, and nobody else for lack of a lease.
    pub fn is_shut_out(&self, node: NodeId) -> bool {
        self.status(node).is_ok_and(|status| status.is_shut_out())
    }

    /// Whether it ignores orders for lack of a lease, though others have theirs.
    pub fn is_left_out(&self, node: NodeId) -> bool {
        self.lease(node).is_some_and(|state| !state.is_granted()) && self.is_quorate()
    }

    /// Any nodes are, in a cluster without leases.
    pub fn is_majority(&self, has: impl Fn(NodeId) -> bool) -> bool {
        self.cells().is_none_or(|cells| cells.ids().all(|cell| cells.is_check(cell, &has)))
    }

    pub fn has_majority_in_sight(&self) -> bool {
        self.is_majority(|node| self.status(node).is_ok())
    }

    /// Whether the voters in sight can renew leases and admit processes by themselves.
    pub fn is_quorate(&self) -> bool {
        self.is_quorate_with(|_| true)
    }

    pub fn is_quorate_with(&self, stays: impl Fn(NodeId) -> bool) -> bool {
        let mut reports = self.lease_reports();
        reports.retain(|&(node, _)| stays(node));
        self.cells().is_none_or(|cells| cells.without_quorum(&reports).is_empty())
    }

    /// The processes that no majority has admitted.
    pub fn without_admission(&self) -> Vec<NodeId> {
        self.with_lease(|state| !state.is_admitted())
    }

    pub fn with_lease(&self, test: impl Fn(LeaseState) -> bool) -> Vec<NodeId> {
        self.present().map(|it| it.0).filter(|&node| self.lease(node).is_some_and(&test)).collect()
    }

    /// Why it is not quorate, and what to do.
    pub fn lack_of_majority(&self) -> (String, String) {
        let readmit = words::command("readmit", &self.roster.dir);
        let absent = words::list("node", self.absent());
        let restarted = words::list("node", self.without_admission());
        if !self.has_majority_in_sight() {
            return (
                "too few voters answer to renew the nodes' leases".to_owned(),
                format!(
                    "Start or reconnect {absent}, and restart nothing that runs. If too many have restarted, then run `{readmit}`."
                ),
            );
        }
        let first = match self.is_complete() {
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
            && self.with_lease(LeaseState::is_admitted).is_empty()
    }

    /// If so, readmission would bring nothing back.
    fn has_forgotten_every_shard(&self) -> bool {
        self.roster.manifest.shard_ids().all(|shard| {
            self.has_write_quorum(shard)
                && !self.is_remembered(shard)
                && !self.may_be_remembered_out_of_sight(shard)
        })
    }

    fn lease_reports(&self) -> Vec<(NodeId, LeaseReport)> {
        self.present().filter_map(|(node, status)| Some((node, status.lease.clone()?))).collect()
    }
}

/// A node obeys no order without its lease, so this comes before any. It assumes nothing.
pub(crate) fn establish(fleet: &mut Fleet, ledgers: &Ledgers) -> anyhow::Result<()> {
    let survey = &fleet.survey;
    if may_begin_generation(survey, ledgers) {
        begin_generation(fleet, ledgers)
    } else if survey.is_quorate() {
        Ok(())
    } else if survey.has_forgotten_every_shard()
        && ledgers.shards().iter().all(|it| it.stopped().is_none())
    {
        bail!(
            "too few nodes stayed up to remember any shard.\n  {}",
            advice(survey, Obstacle::NotRemembered, "this again")
        )
    } else {
        refuse(survey)
    }
}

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
    let now = Duration::from_micros(fleet.date());
    admit(fleet, ledgers, |cells, reports| {
        Some(cells.with_new_generation(&reports, now.as_secs() as Epoch))
    })
}

/// On the operator's word that no node runs twice, admits those processes that `shown` had. Their nodes
/// must be among the `named`, if there are any.
///
/// If every process has restarted, this may be a restore. A node that returned from a later generation
/// would then end every life, so a new one begins.
pub(crate) fn readmit(
    fleet: &mut Fleet,
    ledgers: &Ledgers,
    shown: &Survey,
    named: &[NodeId],
) -> anyhow::Result<()> {
    if shown.has_all_restarted() {
        fleet.outrank_this_machine();
        return begin_generation(fleet, ledgers);
    }
    let twice = fleet.survey.with_lease(|state| state == LeaseState::Duplicate);
    ensure!(
        twice.is_empty() || fleet.survey.is_quorate(),
        "voters hear a second copy of {}. Stop it, and run this again",
        words::list("node", twice)
    );
    let shown = shown.lease_reports();
    admit(fleet, ledgers, |cells, mut reports| {
        reports.retain(|(node, report)| {
            shown.iter().any(|it| it.0 == *node && it.1.process() == report.process())
                && (report.state.is_admitted() || named.is_empty() || named.contains(node))
        });
        cells.readmitting(&reports)
    })
}

fn admit(
    fleet: &mut Fleet,
    ledgers: &Ledgers,
    next: impl Fn(&Cells, Vec<(NodeId, LeaseReport)>) -> Option<Cells>,
) -> anyhow::Result<()> {
    for _ in 0..MOST_ATTEMPTS {
        let survey = &fleet.survey;
        let Some(cells) = survey.cells().filter(|_| !survey.is_quorate()) else {
            return Ok(());
        };
        ledgers.saved().refuse_if_old(survey)?;
        match next(cells, survey.lease_reports()) {
            Some(next) if survey.has_majority_in_sight() => issue(fleet, next)?,
            _ => break,
        }
        let present = Vec::from_iter(fleet.survey.present().map(|it| it.0));
        fleet.poll();
        // A new generation makes the processes of the last one start afresh, and may need them for a majority.
        let will_do = fleet.survey.cells().is_some_and(Cells::admits_anybody);
        let awaited = if will_do { LeaseState::Held } else { LeaseState::Unadmitted };
        fleet
            .wait_until(PATIENCE, |it| present.iter().all(|&node| it.lease(node) == Some(awaited)));
    }
    if fleet.survey.is_quorate() { Ok(()) } else { refuse(&fleet.survey) }
}

pub(crate) fn refuse(survey: &Survey) -> anyhow::Result<()> {
    let (reason, remedy) = survey.lack_of_majority();
    bail!("{reason}.\n  {remedy}")
}

/// The voters that the cluster is to have, unless it has them. A node that holds nothing may never have
/// been started, so it must answer to be one.
pub(crate) fn due_voters(survey: &Survey, leaving: &BTreeSet<NodeId>) -> Option<Vec<Cell>> {
    let (manifest, cells) = (&survey.roster.manifest, survey.cells()?);
    let is_member = |node| manifest.memberships().iter().any(|it| it.contains(node));
    let due = vec![pawl_plan::one_cell(manifest, |node| {
        !leaving.contains(&node) && (survey.status(node).is_ok() || is_member(node))
    })];
    (cells.is_changing() || due != cells.cells()).then_some(due)
}

/// It first finishes any change that was cut short. The ledgers must be locked.
pub(crate) fn change_voters(fleet: &mut Fleet, leaving: &BTreeSet<NodeId>) -> anyhow::Result<()> {
    let step = |survey: &Survey| {
        let (cells, reports) = (survey.cells()?, survey.lease_reports());
        if cells.is_changing() {
            return cells.changed(&reports);
        }
        // Otherwise every lease would lapse.
        let is_held = |node| survey.lease(node).is_some_and(LeaseState::is_granted);
        Some(cells.changing_to(due_voters(survey, leaving)?))
            .filter(|it| it.ids().all(|cell| it.is_admission(cell, is_held)))
    };
    while due_voters(&fleet.survey, leaving).is_some() {
        fleet.wait_until(2 * PATIENCE, |survey| step(survey).is_some());
        let next = step(&fleet.survey).with_context(|| {
            format!(
                "too few nodes hold leases for the voters to change. See `{}`, and run this again",
                words::command("status", &fleet.folder().dir)
            )
        })?;
        issue(fleet, next)?;
        fleet.poll();
    }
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
