//! Why a shard's move does not begin, or does not advance.

use pawl_core::{NodeId, ShardId, ShardState, Side, Standing};

use crate::survey::Survey;
use crate::words;

const NO_WRITES: &str = "it must take writes again, and `pawl status` says what it needs";
const LOST: &str = "the registers that `pawl lost` lists must be written anew, or found on a disk";

/// `None` if the shard can set out for `new`.
pub fn to_begin(survey: &Survey, shard: ShardId, new: &Side) -> Option<String> {
    if survey.state(shard) != ShardState::Serving {
        return Some(NO_WRITES.to_owned());
    }
    if survey.lost_registers(shard) > 0 {
        return Some(LOST.to_owned());
    }
    lack_of_members(survey, shard, new)
}

pub fn to_advance(survey: &Survey, shard: ShardId) -> String {
    let (membership, serving) = (survey.membership(shard), survey.serving(shard));
    let new = membership.destination();
    if let Some(reason) = to_begin(survey, shard, new) {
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
    "its new members must finish copying it".to_owned()
}

fn lack_of_members(survey: &Survey, shard: ShardId, new: &Side) -> Option<String> {
    let is_up = |node| survey.status(node).is_ok() && !survey.is_cut_off(node, shard);
    let absent = new.members().iter().copied().filter(|&node| !is_up(node));
    (!new.is_write_quorum(is_up) || !new.has_enough_disks(is_up))
        .then(|| format!("{} cannot be reached", words::list("node", absent)))
}
