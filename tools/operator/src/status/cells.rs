//! Each cell's margin, and what to do about one that has too few voters.

use pawl_core::{CellHealth, Cells, Defence, NodeId, ShardState};
use serde::Serialize;

use crate::survey::Survey;
use crate::words::{self, list};

#[derive(Serialize)]
pub(super) struct Cell {
    #[serde(flatten)]
    pub health: CellHealth,
    /// Only if it has too few voters, and no shard of it has a remedy to tell.
    #[serde(skip_serializing_if = "Option::is_none")]
    remedy: Option<String>,
}

/// Summed over the cells of a cluster that goes by majorities.
#[derive(Serialize)]
pub(super) struct Votes {
    total: u32,
    needed: u32,
    /// Those of the voters that answer, and have been admitted.
    admitted: u32,
}

/// There are none if the defence needs no voter.
pub(super) fn of(survey: &Survey) -> Vec<Cell> {
    let manifest = &survey.roster.manifest;
    let cell = |health: CellHealth| {
        let mut own =
            manifest.shard_ids().filter(|&it| health.has_any(survey.membership(it).members()));
        let is_untold = health.margin < 0 && own.all(|it| survey.state(it) == ShardState::Serving);
        Cell { remedy: is_untold.then(|| remedy(survey, &health)), health }
    };
    let is_admitted = |node| Some(survey.process_state(node)?.was_admitted());
    manifest.cells.iter().flat_map(|it| it.health(is_admitted)).map(cell).collect()
}

fn remedy(survey: &Survey, cell: &CellHealth) -> String {
    let readmit = words::command("readmit", &survey.roster.dir);
    let mut away = cell.absent_voters.clone();
    away.retain(|node| !cell.unadmitted.contains(node));
    match (away.is_empty(), cell.unadmitted.is_empty()) {
        (true, _) => format!("Make sure that no node is running twice, and run `{readmit}`."),
        (false, true) => format!(
            "Start or reconnect {}, and restart nothing that runs. If they have restarted, then run `{readmit}`.",
            list("node", away)
        ),
        (false, false) => format!(
            "Bring back {}, if only cut off. Or make sure that no node is running twice, and run `{readmit}`.",
            list("node", away)
        ),
    }
}

/// A line for each cell that lacks a voter, and one for all the rest.
pub(super) fn describe(cells: &[Cell]) -> Vec<String> {
    let (whole, short): (Vec<_>, Vec<_>) =
        cells.iter().partition(|it| it.health.absent_voters.is_empty());
    let margins =
        whole.iter().map(|Cell { health, .. }| (health.cell, (health.margin, health.voters.len())));
    let whole = words::group(margins).into_iter().map(|((margin, voters), alike)| {
        let each = if alike.len() > 1 { "each of " } else { "" };
        format!(
            "In {each}{}, any {margin} of the {voters} voters may restart or be lost together.",
            list("cell", alike)
        )
    });
    let short = short.into_iter().map(|Cell { health, remedy }| {
        let CellHealth { cell, voters, absent_voters, margin, .. } = health;
        let consequence = match margin {
            _ if !health.passes_checks => "That is too few, so none of its nodes serves".to_owned(),
            ..0 => "That is too few to admit a node after a restart".to_owned(),
            0 => "It cannot spare another".to_owned(),
            _ => format!("Any {margin} more may restart or be lost"),
        };
        format!(
            "Cell {cell} has {} of its {} voters, and lacks {}. {consequence}.{}",
            voters.len() - absent_voters.len(),
            voters.len(),
            list("node", absent_voters.iter().copied()),
            remedy.as_ref().map(|it| format!("\n  {it}")).unwrap_or_default()
        )
    });
    whole.chain(short).collect()
}

/// 0 for a node that is no voter, and for all if the defence needs none.
pub(super) fn votes_of(cells: &Cells, node: NodeId) -> u32 {
    let mut voters = cells.cells().iter().flat_map(|cell| &cell.voters);
    let voter = voters.find(|it| it.node == node && cells.defence != Defence::TrustSingleCopies);
    voter.map_or(0, |it| it.votes.into())
}

impl Votes {
    pub fn of(cells: &Cells, seen: &[Cell]) -> Option<Votes> {
        let sum = |nodes: &[NodeId]| nodes.iter().map(|&node| votes_of(cells, node)).sum::<u32>();
        let totals = seen.iter().map(|cell| sum(&cell.health.nodes));
        let is_absent =
            |node: &NodeId| seen.iter().any(|it| it.health.absent_voters.contains(node));
        let mut present = Vec::from_iter(seen.iter().flat_map(|it| &it.health.nodes).copied());
        present.retain(|node| !is_absent(node));
        (cells.defence == Defence::Majority).then(|| Votes {
            total: totals.clone().sum(),
            needed: totals.map(|total| total / 2 + 1).sum(),
            admitted: sum(&present),
        })
    }
}
