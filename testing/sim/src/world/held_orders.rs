//! A host that holds orders back until the operator has been told that all is well.
//!
//! During the faults an order may be replayed too, but any halt is then excused, and is mended.

use pawl_core::ShardId;
use pawl_operator_core::{Goal, Procedure, Step};

use super::calm::PROMISE;
use super::events::Stimulus;
use super::{MILLISECOND, World};

impl World {
    /// No order that was ever given may take a write quorum out of service once a resume has ended.
    pub fn release_held_orders(&mut self) {
        self.trace(format_args!("HELD ORDERS"));
        for shard in self.shards() {
            if self.dice.chance(0.5) {
                self.hold_a_stop(shard);
            }
            self.command(shard, Goal::Resume);
        }
        self.wait_for("the resume to end", self.agenda.now() + PROMISE, |world| {
            !world.operator.is_running(&[Goal::Resume])
        });
        let serving = Vec::from_iter(self.shards().map(|shard| self.true_reports(shard)));
        for (to, order) in std::mem::take(&mut self.operator.sent) {
            self.transmit(to, Stimulus::Order(order));
        }
        self.run_until(self.agenda.now() + 10 * MILLISECOND);
        for (shard, before) in self.shards().zip(serving) {
            let after = self.true_reports(shard);
            let has_served_on = |id| {
                let [was, is] = [&before, &after].map(|all| {
                    let (_, report) = all.iter().find(|it| it.0 == id)?;
                    Some((report.incarnation, report.standing.serving_epoch()?))
                });
                was.is_some() && was == is
            };
            assert!(
                self.membership(shard).is_write_quorum(has_served_on),
                "an order that was held has stopped shard {shard}: {after:x?}"
            );
        }
    }

    /// The operator's link is lost just as the first orders leave, and the command fails.
    fn hold_a_stop(&mut self, shard: ShardId) {
        let mut stop = Procedure::new(self.membership(shard), shard, Goal::Stop);
        let reports = self.true_reports(shard);
        if let Step::Send(orders) = stop.step(&mut self.desk(shard).ledger, &reports) {
            self.operator.sent.extend(orders);
        }
    }
}
