//! The writes of revoked passwords that a salvage could bring back: asking the nodes, and showing what they say.

use std::collections::BTreeMap;

use pawl_core::{Revival, ShardId, find_revivals};

use crate::fleet::Fleet;
use crate::output::println;
use crate::{inquiry, lost, words};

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
        let mut found = inquiry::of_each_shard(fleet, shards, |shard, reports, ask| {
            find_revivals(survey.membership(shard), reports, ask)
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
