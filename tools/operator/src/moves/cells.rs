//! The cells that a plan ends with.

use std::collections::BTreeSet;

use pawl_core::{Cell, NodeId, Side};
use pawl_plan::Groups;
use pawl_trust::Manifest;

use super::planner::Plan;
use crate::survey::Survey;
use crate::words;

pub const UNFINISHED: &str = "A change of the cells is half done, and is to be finished.";

/// The nodes of each cell.
pub fn present(manifest: &Manifest) -> Groups {
    manifest.cells.iter().flat_map(|it| it.cells()).map(|cell| cell.nodes.clone()).collect()
}

/// Gives the plan's cells their voters. A node that is to hold nothing may never have been started, so it must
/// answer to become one. A leaver or a spare has no vote, and stays with most of its cell.
pub fn due(
    manifest: &Manifest,
    survey: &Survey,
    plan: &Plan,
    leaving: &BTreeSet<NodeId>,
) -> Vec<Cell> {
    let mut groups = plan.cells.clone();
    let stands_by = |node: &NodeId| leaving.contains(node) || manifest.is_spare(*node);
    for old in present(manifest) {
        let heir = pawl_plan::nearest_home(&old, &plan.cells);
        groups[heir].extend(old.into_iter().filter(stands_by));
    }
    let ends = manifest.memberships().iter().zip(&plan.routes);
    let ends = ends.map(|(now, route)| route.last().unwrap_or(now.destination()));
    let voters = manifest.cells.iter().flat_map(|it| it.cells()).flat_map(|cell| &cell.voters);
    let in_use =
        BTreeSet::from_iter(ends.clone().flat_map(Side::members).chain(voters.map(|it| &it.node)));
    pawl_plan::with_voters(&groups, manifest, ends, |node| {
        !stands_by(&node) && (in_use.contains(&node) || survey.status(node).is_ok())
    })
}

/// `None` if the cells are to stay as they are.
pub fn describe_change(manifest: &Manifest, plan: &Plan, due: &[Cell]) -> Option<String> {
    let cells = manifest.cells.as_ref()?;
    if cells.cells() == due {
        return cells.is_changing().then(|| UNFINISHED.into());
    }
    let is_new = |it: &&Cell| !cells.cells().iter().any(|old| old.nodes == it.nodes);
    let mut lines = Vec::new();
    if due.len() != cells.cells().len() {
        lines.push(format!(
            "The number of cells goes from {} to {}.",
            cells.cells().len(),
            due.len()
        ));
    }
    for (cell, _) in due.iter().enumerate().filter(|(_, it)| is_new(it)) {
        let nodes = words::list("node", plan.cells[cell].iter().copied());
        lines.push(format!("Cell {cell} is to have {nodes}."));
    }
    lines.push("The voters will be chosen anew.".into());
    Some(lines.join("\n"))
}
