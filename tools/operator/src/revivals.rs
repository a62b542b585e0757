//! The writes of revoked passwords that a salvage could bring back: asking the nodes, and showing what they say.

use std::collections::BTreeMap;
use std::sync::Mutex;

use anyhow::anyhow;
use pawl_core::{NodeId, Revival, ShardId, Standing, find_revivals};
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;

use crate::caller::Caller;
use crate::fleet::Fleet;
use crate::output::println;
use crate::{lost, words};

/// The threads mostly wait for replies.
const SHARDS_AT_ONCE: usize = 64;

/// No shard's list is empty.
#[derive(Default)]
pub(crate) struct Revivals(BTreeMap<ShardId, Vec<Revival>>);

impl Revivals {
    /// On the copies that the fleet's survey shows, which are the ones that a salvage then uses.
    pub fn find(fleet: &Fleet, shards: &[ShardId]) -> anyhow::Result<Revivals> {
        let survey = &fleet.survey;
        if survey.present().all(|(_, status)| status.revoked_passwords == 0) {
            return Ok(Revivals::default());
        }
        let call = |node| Mutex::new(Some(Caller::new(fleet.credential(), node)));
        let callers = Vec::from_iter(survey.roster.manifest.node_ids().map(call));
        let in_shard = |&shard: &ShardId| {
            let mut reports = survey.reports(shard);
            reports.retain(|(_, report)| report.standing != Standing::Loading);
            let found = find_revivals(survey.membership(shard), &reports, |node, inquiry| {
                // A node that fails is not waited for again by each of its other shards.
                let mut caller = callers[usize::from(node)].lock().expect("no inquiry panics");
                let answer =
                    caller.as_mut()?.inquire(shard, inquiry).inspect_err(|_| *caller = None);
                let (incarnation, finding) = answer.ok()?;
                (incarnation == survey.report(node, shard)?.incarnation).then_some(finding)
            })?;
            Ok((shard, found))
        };
        let pool =
            ThreadPoolBuilder::new().num_threads(SHARDS_AT_ONCE.min(shards.len())).build()?;
        let found: Result<BTreeMap<_, _>, NodeId> =
            pool.install(|| shards.par_iter().map(in_shard).collect());
        let mut found = found.map_err(|node| {
            anyhow!(
                "node {node} restarted or stopped answering while its disk was checked for the writes of \
                 revoked passwords. Run this again.\nNothing was salvaged in {}.",
                words::list("shard", shards.iter().copied())
            )
        })?;
        found.retain(|_, revivals| !revivals.is_empty());
        Ok(Revivals(found))
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.0.keys().copied()
    }

    pub fn show(&self, fleet: &Fleet) {
        if self.0.is_empty() {
            return;
        }
        println!("\nIt could REVIVE these writes of revoked passwords:");
        for (shard, revivals) in &self.0 {
            for Revival { record, holders } in revivals {
                let user =
                    fleet.folder().access.user_of(record.password).unwrap_or("an unknown user");
                let (version, key) = (record.tag.version, lost::escape(&record.key));
                let holders = words::list("node", holders.iter().copied());
                println!(
                    "  shard {shard:<4} version {version}, by {user}, only on {holders}: {key}"
                );
            }
        }
        println!(
            "Either such a write never took effect, or it was acknowledged and the other disks have lost it.\n\
             To leave it out, stop the nodes that have it, and start them again after the salvage."
        );
    }
}
