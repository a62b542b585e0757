//! The two steps that change the cells.

use anyhow::{Context, ensure};
use pawl_core::{Cell, Cells, ProcessState};

use super::{PATIENCE, issue, refuse};
use crate::fleet::Fleet;
use crate::survey::Survey;
use crate::words;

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
        let votes = |node| survey.process_state(node) == Some(ProcessState::Admitted);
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
    fleet.wait_until(2 * PATIENCE, |survey| cells.changed(&survey.process_reports()).is_some());
    let dir = &fleet.folder().dir;
    let next = cells.changed(&fleet.survey.process_reports()).with_context(|| {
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
