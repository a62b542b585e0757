//! Halted shards of which no disk has anything, so that a salvage would open them empty.

use pawl_core::{NodeId, Report, ShardId, Standing};
use pawl_operator_core::Ledger;

use crate::survey::Survey;
use crate::words;

impl Survey {
    /// Why no member in sight has anything of this shard, and what to do. `None` if some member has.
    pub fn loss_of_disks(
        &self,
        shard: ShardId,
        ledger: Option<&Ledger>,
    ) -> Option<(String, String)> {
        let (read, unseen): (Vec<NodeId>, Vec<_>) =
            self.membership(shard).replicas().iter().partition(|&&node| {
                self.report(node, shard).is_some_and(|it| it.standing != Standing::Loading)
            });
        // A damaged disk looks like one of a release without stamps, so the ledger decides if it can.
        let has_stamps = ledger.is_some_and(|it| it.last_stamped(None) > 0);
        if !self.reports(shard).iter().all(|(_, report)| is_blank(report))
            || (!has_stamps && read.iter().any(|&node| self.may_predate_stamps(node)))
        {
            return None;
        }
        let (cause, mend) = match self.foreign_disks(shard) {
            nodes if nodes.is_empty() => (
                "they are empty, or are the wrong ones".to_owned(),
                "Start the nodes on the disks that they had",
            ),
            nodes => (
                format!("the keys of {} do not open the files there", words::list("node", nodes)),
                "Start each node on its own disk, with the `enclave.json` that it had then",
            ),
        };
        let first = if unseen.is_empty() {
            String::new()
        } else {
            format!("First see what is on the disk of {}. ", words::list("node", unseen))
        };
        Some((
            format!("no disk in sight has anything of it: {cause}"),
            format!("{first}{mend}. If you cannot, restore a backup (docs/backup.md)."),
        ))
    }

    /// The replicas that have nothing of this shard, and have files that their keys do not open.
    pub fn foreign_disks(&self, shard: ShardId) -> Vec<NodeId> {
        let mut replicas = self.membership(shard).replicas().to_vec();
        replicas.retain(|&node| {
            self.report(node, shard).is_some_and(is_blank)
                && self.status(node).is_ok_and(|it| it.has_foreign_files)
        });
        replicas
    }

    /// Earlier releases left no trace of a shard without registers.
    fn may_predate_stamps(&self, node: NodeId) -> bool {
        let is_unstamped = |it: &Report| it.disk_epoch == 0 && it.usage.registers > 0;
        self.status(node)
            .is_ok_and(|it| !it.has_foreign_files && it.reports.iter().any(is_unstamped))
    }
}

/// A true disk of a shard without registers still has a stamp.
fn is_blank(report: &Report) -> bool {
    report.usage.registers == 0 && report.disk_epoch == 0
}
