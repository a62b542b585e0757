//! Asks the members of many shards what they would bring to a salvage.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use pawl_core::{Finding, Inquiry, NodeId, Report, ShardId, Standing};
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;

use crate::caller::Caller;
use crate::fleet::Fleet;
use crate::survey::Survey;
use crate::words;

/// The threads mostly wait for replies.
const SHARDS_AT_ONCE: usize = 64;

/// A node reads a kept disk only when it is asked about it.
const LONGEST_READING: Duration = Duration::from_mins(10);

type Ask<'a> = &'a dyn Fn(NodeId, Inquiry) -> Option<Finding>;

#[derive(Debug, thiserror::Error)]
#[error(
    "node {0} restarted or stopped answering while its disk was checked. Run this again.\nNothing was salvaged in {1}."
)]
pub(crate) struct Unanswered(NodeId, String);

/// Runs `find` on the copies that the fleet's survey shows, which are the ones that a salvage then uses.
/// Its error names a member that did not answer.
pub(crate) fn of_each_shard<T: Send>(
    fleet: &Fleet,
    shards: &[ShardId],
    find: impl Fn(ShardId, &[(NodeId, Report)], Ask) -> Result<T, NodeId> + Sync,
) -> anyhow::Result<BTreeMap<ShardId, T>> {
    let survey = &fleet.survey;
    let call = |node| Mutex::new(Some(Caller::new(fleet.credential(), node)));
    let callers = Vec::from_iter(survey.roster.manifest.node_ids().map(call));
    let in_shard = |&shard: &ShardId| {
        let ask_once = |node: NodeId, inquiry| {
            // A node that fails is not waited for again by each of its other shards.
            let mut caller = callers[usize::from(node)].lock().expect("no inquiry panics");
            let answer = caller.as_mut()?.inquire(shard, inquiry).inspect_err(|_| *caller = None);
            let (incarnation, finding) = answer.ok()?;
            (incarnation == survey.report(node, shard)?.incarnation).then_some(finding)
        };
        let found = find(shard, &survey.copies(shard), &|node, inquiry| {
            let began = Instant::now();
            loop {
                match ask_once(node, inquiry.clone())? {
                    Finding::Reading if began.elapsed() < LONGEST_READING => {
                        thread::sleep(Duration::from_micros(pawl_core::INTERVAL))
                    }
                    finding => return Some(finding),
                }
            }
        })?;
        Ok((shard, found))
    };
    let pool = ThreadPoolBuilder::new().num_threads(SHARDS_AT_ONCE.min(shards.len())).build()?;
    let found: Result<_, NodeId> = pool.install(|| shards.par_iter().map(in_shard).collect());
    Ok(found.map_err(|node| Unanswered(node, words::list("shard", shards.iter().copied())))?)
}

impl Survey {
    /// The reports of the members that have read their disks.
    pub fn copies(&self, shard: ShardId) -> Vec<(NodeId, Report)> {
        let mut reports = self.reports(shard);
        reports.retain(|(_, report)| report.standing != Standing::Loading);
        reports
    }
}
