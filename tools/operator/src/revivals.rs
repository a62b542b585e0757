//! The writes of revoked passwords that a salvage could bring back: asking the nodes, and showing what they say.

use std::collections::BTreeMap;

use pawl_core::ShardId;
use pawl_operator_core::{Revival, SalvageChoices};
use pawl_plan::OperatorFolder;

use crate::fleet::Fleet;
use crate::ledgers::Ledgers;
use crate::output::println;
use crate::{inquiry, lost, words};

/// No shard's list is empty.
#[derive(Default)]
pub(crate) struct Revivals(BTreeMap<ShardId, Vec<Revival>>);

impl Revivals {
    /// On the copies that the fleet's survey shows, which are the ones that a salvage then uses.
    pub fn find(
        fleet: &Fleet,
        ledgers: &Ledgers,
        shards: &[ShardId],
        choices: SalvageChoices,
    ) -> anyhow::Result<Revivals> {
        let survey = &fleet.survey;
        // Releases before 0.4 stamped no disks, and recorded no revocations.
        let mut reports = survey.present().flat_map(|(_, status)| &status.reports);
        let doubts_unknown_authors = may_have_revoked(fleet.folder())
            && reports.any(|it| it.disk_epoch == 0 && it.usage.registers > 0);
        if !doubts_unknown_authors && survey.present().all(|it| it.1.revoked_passwords == 0) {
            return Ok(Revivals::default());
        }
        let mut found = inquiry::of_each_shard(fleet, shards, |shard, reports, ask| {
            let ledger = &ledgers.shards()[usize::from(shard)];
            let mut found = choices.revivals(ledger, survey.membership(shard), reports, ask)?;
            found.retain(|it| doubts_unknown_authors || it.record.password != 0);
            Ok(found)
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

/// A plan's list has two users and the serial 1, and each change raises that. Only a new user raises both.
fn may_have_revoked(folder: &OperatorFolder) -> bool {
    !folder.manifest.insecure_clients && folder.access.serial >= folder.access.users.len() as u64
}
