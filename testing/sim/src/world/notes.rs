//! The keeper's notes, which must never count against a true disk.

use pawl_core::{NodeId, Order};

use super::{SECOND, World};
use crate::Mark;

impl World {
    /// It sleeps through every third second, so that salvages also meet old notes.
    pub fn take_notes(&mut self) {
        let now = self.agenda.now();
        for (id, machine) in (0..).zip(&self.machines) {
            if machine.is_on
                && now / SECOND % 3 != 2
                && self.admissions.would_pass(id, &machine.node.cell_state)
            {
                let reports =
                    Vec::from_iter(self.shards().filter_map(|it| machine.node.report(it)));
                machine.node.show_disk(&mut self.keeper, &reports, now);
            }
        }
    }

    /// Takes a salvage's first orders to gather.
    pub fn check_notes(&mut self, orders: &[(NodeId, Order)]) {
        let shard = orders[0].1.shard;
        let (ledger, notes) = (self.desk(shard).ledger.clone(), &self.keeper.notes);
        let (membership, mut reports) = (self.settings.membership(shard), self.true_reports(shard));
        reports.retain(|it| membership.is_replica(it.0));
        for (id, report) in &reports {
            let machine = &self.machines[usize::from(*id)];
            let is_true = !machine.has_been_cloned && !machine.is_false[usize::from(shard)];
            // One that names no epoch has yet to be filled, and no salvage counts it as intact.
            if report.disk_epoch > 0 && notes.is_rolled_back(&ledger, *id, report) {
                assert!(!is_true, "the true disk of node {id} is behind its note: {report:x?}");
                self.coverage.hit(Mark::DiskBehindItsNote);
            }
        }
        let is_dated = notes.current_until(&ledger, membership, &reports).is_some();
        self.coverage.add(Mark::DiskDatedByItsNote, is_dated.into());
    }
}
