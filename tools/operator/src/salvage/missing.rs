//! The disks that a salvage would leave out: telling the rule of [`missing_disks`] what the survey has seen.

use std::collections::{BTreeMap, BTreeSet};

use pawl_core::{NodeId, ShardId, Standing};
use pawl_operator_core::{is_behind, missing_disks};

use crate::survey::Survey;
use crate::words;

/// Why a member does not show all that is on its disk.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Gap {
    Unreachable,
    Loading,
    UnreadFiles,
    /// It has come back with an older disk than this command has seen.
    RolledBack,
}

impl Gap {
    pub fn of(survey: &Survey, node: NodeId, shard: ShardId) -> Option<Gap> {
        match survey.report(node, shard) {
            None => Some(Gap::Unreachable),
            Some(_) if survey.membership(shard).is_notary(node) => None,
            Some(report) if report.standing == Standing::Loading => Some(Gap::Loading),
            Some(_) if survey.is_unread(node) => Some(Gap::UnreadFiles),
            Some(now) => {
                let seen = survey.report_at_departure(node, shard)?;
                is_behind(now, &seen).then_some(Gap::RolledBack)
            }
        }
    }

    pub fn mark(self) -> &'static str {
        match self {
            Gap::Unreachable => "unreachable, LEFT OUT",
            Gap::Loading => "has not read its disk, LEFT OUT",
            Gap::UnreadFiles => "has files that it could not read, LEFT OUT",
            Gap::RolledBack => "ROLLED BACK since this command began",
        }
    }
}

/// For each of these shards that `--yes` may not salvage, the members that it lacks.
pub fn find(survey: &Survey, shards: &[ShardId]) -> BTreeMap<ShardId, Vec<NodeId>> {
    let of_shard = |&shard: &ShardId| {
        let mut whole = survey.reports(shard);
        whole.retain(|it| match Gap::of(survey, it.0, shard) {
            Some(Gap::UnreadFiles) => survey.accepts_unread_disks,
            Some(Gap::RolledBack) | None => true,
            Some(Gap::Unreachable | Gap::Loading) => false,
        });
        let membership = survey.membership(shard);
        let running = membership.members().iter().filter(|&&it| is_running(survey, it, shard));
        let running = running.map(|&node| (node, survey.report_at_departure(node, shard)));
        (shard, missing_disks(membership, &whole, &Vec::from_iter(running)))
    };
    shards.iter().map(of_shard).filter(|it| !it.1.is_empty()).collect()
}

/// Only the operator may be cut off from it. A node with an old manifest may not watch it at all.
fn is_running(survey: &Survey, node: NodeId, shard: ShardId) -> bool {
    let reaches_it = |&peer: &NodeId| {
        !survey.lacks_manifest(peer)
            && survey.status(peer).is_ok_and(|it| !it.absent_peers.contains(&node))
    };
    survey.may_have_run(node) || survey.membership(shard).members().iter().any(reaches_it)
}

pub fn refusal(survey: &Survey, missing: &BTreeMap<ShardId, Vec<NodeId>>) -> String {
    let mut by_gap = BTreeMap::<Gap, Vec<NodeId>>::new();
    for (&shard, nodes) in missing {
        for (node, gap) in nodes.iter().filter_map(|&it| Some((it, Gap::of(survey, it, shard)?))) {
            by_gap.entry(gap).or_default().push(node);
        }
    }
    let advice = String::from_iter(by_gap.into_iter().map(|(gap, nodes)| {
        let causes = String::from_iter(BTreeSet::from_iter(nodes.iter().filter_map(|&node| {
            Some(format!("    Node {node}: {}.\n", survey.status(node).err()?))
        })));
        let nodes = words::some("node", nodes);
        match gap {
            Gap::Unreachable => format!(
                "  This command cannot reach {nodes}, which ran after it began. Mend that, and run this again.\n{causes}"
            ),
            Gap::Loading => format!(
                "  The disk of {nodes} is still being read. Wait for it, or mend it if it hangs, and run this again.\n"
            ),
            Gap::RolledBack => format!(
                "  The disk of {nodes} is older than it was when this command began. Put the later disk back before \
                 you run this again, since the next run cannot tell.\n"
            ),
            Gap::UnreadFiles => format!(
                "  Some files could not be read. Mend what the logs of {nodes} say of their disks, restart them, and \
                 run this again. If those files are lost, add --despite-unread-files.\n"
            ),
        }
    }));
    format!(
        "nothing was salvaged in {}, since a disk that may have the last copy of a write would be LEFT OUT, \
         and --yes does not agree to that.\n{advice}  \
         To do without a disk, stop its node first, or run this at a terminal without --yes.",
        words::some("shard", missing.keys().copied())
    )
}
