//! Why a shard's move does not begin, or does not advance. Each step is judged by the latest survey.

use std::collections::BTreeSet;

use pawl_core::{Membership, MoveStage, NodeId, ShardId, ShardState, Side, Standing};
use pawl_wire::Alarm;

use crate::survey::Survey;
use crate::words;

const NO_WRITES: &str = "it must take writes again, and `pawl status` says what it needs";

/// The nodes that are being retired. They may be dead, so no move waits for them.
pub type Leaving = BTreeSet<NodeId>;

/// Why a node must not be given a shard. It reads as the end of a sentence about that node.
#[derive(Clone, Copy, PartialEq)]
pub enum Unfit {
    Absent,
    CutOff,
    OutOfReach,
    FailingDisk,
    Full,
}

/// `None` if the shard can set out for `new`.
pub fn to_begin(survey: &Survey, shard: ShardId, new: &Side, leaving: &Leaving) -> Option<String> {
    ailment(survey, shard)
        .or_else(|| unfit_newcomers(survey, shard, new, leaving))
        .or_else(|| lack_of_members(survey, shard, new, leaving))
}

/// A move that can still be called off stands still while it has a receiver that is unfit, since it would
/// give up a sound member for that one.
pub fn for_newcomers(survey: &Survey, shard: ShardId, leaving: &Leaving) -> Option<String> {
    let (stage, new) = survey.membership(shard).moving()?;
    (stage != MoveStage::Handover).then(|| unfit_newcomers(survey, shard, new, leaving))?
}

/// Whether the shard would take writes after this step. The last step only lets the old side go.
pub fn would_serve(survey: &Survey, shard: ShardId, next: &Membership) -> bool {
    next.moving().is_none()
        || survey.state_under(next, &survey.reports(shard)) == ShardState::Serving
}

pub fn to_advance(survey: &Survey, shard: ShardId, leaving: &Leaving) -> String {
    let (membership, serving) = (survey.membership(shard), survey.serving(shard));
    let new = membership.destination();
    let held = || for_newcomers(survey, shard, leaving);
    if let Some(reason) = ailment(survey, shard)
        .or_else(held)
        .or_else(|| lack_of_members(survey, shard, new, leaving))
    {
        return reason;
    }
    let is_late = |&node: &NodeId| survey.status(node).is_ok() && !serving.contains(&node);
    let late = Vec::from_iter(new.members().iter().copied().filter(is_late));
    if !late.is_empty() {
        return format!("{} must finish recovering it", words::list("node", late));
    }
    let is_unwritable = |&node: &NodeId| {
        let standing = survey.report(node, shard).map(|report| report.standing);
        matches!(standing, Some(Standing::Serving { writable: false, .. }))
    };
    let unwritable = Vec::from_iter(new.members().iter().copied().filter(is_unwritable));
    if !unwritable.is_empty() {
        return format!("the disk of {} must take writes", words::list("node", unwritable));
    }
    let failing =
        Vec::from_iter(new.replicas().iter().copied().filter(|&it| survey.has_disk_alarm(it)));
    if !new.has_enough_disks(|node| !failing.contains(&node)) {
        return format!("the alarm on the disks of {} must end", words::list("node", failing));
    }
    if let Some(cuts) = survey.describe_cuts(&[shard]) {
        return format!("its new members must finish copying it, and {cuts}");
    }
    "its new members must finish copying it".to_owned()
}

/// The same rule as the core's `Mover` will apply to the members that have their copies.
pub fn lack_of_members(
    survey: &Survey,
    shard: ShardId,
    new: &Side,
    leaving: &Leaving,
) -> Option<String> {
    let is_up = |node| survey.is_linked(node, shard);
    let is_excused = |node| is_up(node) || leaving.contains(&node);
    let has_quorum = new.is_write_quorum(is_up);
    let is_missed = |&node: &NodeId| if has_quorum { !is_excused(node) } else { !is_up(node) };
    let missed = new.members().iter().copied().filter(is_missed);
    (!has_quorum || !new.has_enough_disks(is_excused))
        .then(|| format!("{} cannot be reached", words::list("node", missed)))
}

fn ailment(survey: &Survey, shard: ShardId) -> Option<String> {
    (survey.state(shard) != ShardState::Serving).then(|| NO_WRITES.to_owned())
}

fn unfit_newcomers(
    survey: &Survey,
    shard: ShardId,
    new: &Side,
    leaving: &Leaving,
) -> Option<String> {
    let old = survey.membership(shard).side().members();
    let newcomers = new.members().iter().filter(|it| !old.contains(it) && !leaving.contains(it));
    let judge =
        |&node| Some((node, Unfit::of(survey, shard, node, new.replicas().contains(&node))?));
    let (unfit, nodes) = words::group(newcomers.filter_map(judge)).into_iter().next()?;
    Some(format!("it would move to {}", unfit.describe(nodes)))
}

impl Unfit {
    pub fn of(survey: &Survey, shard: ShardId, node: NodeId, is_replica: bool) -> Option<Unfit> {
        let Some(status) = survey.status(node).ok().filter(|it| !it.is_stopping) else {
            return Some(Unfit::Absent);
        };
        let flaws = [
            (Unfit::CutOff, survey.is_cut_off(node, shard)),
            (Unfit::OutOfReach, survey.is_out_of_reach(node, shard)),
            (Unfit::FailingDisk, is_replica && survey.has_disk_alarm(node)),
            (Unfit::Full, status.alarms.contains(&Alarm::AtMemoryQuota(node))),
        ];
        flaws.into_iter().find_map(|(unfit, applies)| applies.then_some(unfit))
    }

    pub fn describe(self, nodes: impl IntoIterator<Item = NodeId>) -> String {
        let flaw = match self {
            Unfit::Absent => "which cannot be reached: start what is missing, or retire it",
            Unfit::CutOff => "which cannot reach the other members: mend the network",
            Unfit::OutOfReach => "which the other members cannot reach: mend the network",
            Unfit::FailingDisk => "where the disk is full or failing: mend it",
            Unfit::Full => "where memory is full: raise --max-memory",
        };
        format!("{}, {flaw}", words::list("node", nodes))
    }
}
