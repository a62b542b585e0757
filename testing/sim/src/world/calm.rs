//! The end of a run: the faults stop, and the ten-second promise falls due.

use pawl_core::{Micros, NodeId, ShardId};

use super::network::LONGEST_DELAY;
use super::operator::needs_operator;
use super::oracle::Intent;
use super::{MILLISECOND, SECOND, World};
use crate::Mark;

pub const PROMISE: Micros = 10 * SECOND;
const GLANCE: Micros = 100 * MILLISECOND;
/// Catching up is not promised by any time. This allows each replica several turns with each peer.
const CATCH_UP: Micros = 90 * SECOND;

impl World {
    /// Clocks are left as wrong as they are, and late messages still arrive.
    pub fn demand_progress(&mut self) {
        self.trace(format_args!("CALM"));
        self.is_calm = true;
        self.operator.walk_away();
        self.end_ghosts(0..self.plan.nodes as NodeId);
        self.operator.blind_until.fill(0);
        for id in 0..self.plan.nodes as NodeId {
            let machine = self.machine(id);
            (machine.paused_until, machine.stalled_until, machine.full_until) = (0, 0, 0);
            machine.deaf_until.fill(0);
            machine.node.cell_state.unheard_by.clear();
            (machine.lags_until, machine.unflushed_until) = (0, 0);
            self.start(id);
            self.skew_cell_clock(id);
        }
        // As any of the operator's commands does, even one that only looks.
        self.send_manifest();
        self.wait(LONGEST_DELAY + 3 * GLANCE);
        let since = self.demand_admissions();
        let bounded: Vec<_> =
            self.shards().filter(|&shard| self.is_within_the_bound(shard)).collect();
        self.wait_for("every shard to serve or halt", since + PROMISE, |world| {
            world.shards().all(|shard| world.is_whole(shard) || world.needs_operator(shard))
        });

        let halted: Vec<_> = self.shards().filter(|&shard| self.needs_operator(shard)).collect();
        assert!(!halted.iter().any(|it| bounded.contains(it)), "a shard halted within the bound");
        let healing: Vec<_> = self.shards().filter(|shard| !halted.contains(shard)).collect();
        self.demand_service(&healing, since);
        self.coverage.add(Mark::HealedAlone, healing.len() as u64);

        if !halted.is_empty() {
            let hesitation = self.dice.span(PROMISE);
            self.wait(hesitation);
            assert!(
                halted.iter().all(|&shard| self.needs_operator(shard)),
                "a halted shard came back"
            );
            let commanded = self.agenda.now();
            self.wait_for("the operator's command to work", commanded + PROMISE, |world| {
                for &shard in &halted {
                    if world.needs_operator(shard) && !world.operator.is_busy(shard) {
                        world.remedy(shard);
                    }
                }
                halted.iter().all(|&shard| world.is_whole(shard))
            });
            self.demand_service(&halted, commanded);
            self.coverage.add(Mark::HealedByOperator, halted.len() as u64);
        }
        self.wait_for("requests to end", self.agenda.now() + PROMISE, |world| {
            !world.oracle.has_open_requests()
        });
        self.wait_for("replicas to agree", self.agenda.now() + CATCH_UP, |world| {
            world.shards().all(|shard| world.is_agreed(shard))
        });
        if self.plan.collection_period.is_some() {
            self.demand_collection();
        }
        self.demand_service(&self.shards().collect::<Vec<_>>(), self.agenda.now());
    }

    /// Every register of these shards must be read, and then written. Where replicas still differ,
    /// only one is written, since writing them all would do the catching up for them.
    pub fn demand_service(&mut self, shards: &[ShardId], since: Micros) {
        let count = self.plan.shards;
        let shard_of = |key: usize| (key % count) as ShardId;
        let keys = (0..self.plan.keys).filter(|&key| shards.contains(&shard_of(key)));
        for is_write in [false, true] {
            let is_due = |&key: &usize| !is_write || key < count || self.is_agreed(shard_of(key));
            let mut tickets: Vec<_> = keys.clone().filter(is_due).map(|key| (key, None)).collect();
            self.wait_for("requests to succeed", since + PROMISE, |world| {
                tickets.retain_mut(|(key, ticket)| {
                    let result = ticket.map_or(Some(false), |it| world.oracle.has_succeeded(it));
                    if result == Some(false) {
                        let write = world.oracle.new_write(world.agenda.now(), false);
                        let id = world.any_node();
                        *ticket =
                            world.submit(id, *key, if is_write { write } else { Intent::Read });
                    }
                    result != Some(true)
                });
                tickets.is_empty()
            });
        }
    }

    fn is_whole(&self, shard: ShardId) -> bool {
        self.serving(shard).len() == self.membership(shard).members().len()
    }

    fn is_within_the_bound(&self, shard: ShardId) -> bool {
        let serving = self.serving(shard);
        self.membership(shard).is_read_quorum(|id| serving.contains(&id))
    }

    fn is_agreed(&self, shard: ShardId) -> bool {
        let reports = self.true_reports(shard);
        reports.iter().all(|(_, report)| report.digest == reports[0].1.digest)
    }

    fn needs_operator(&self, shard: ShardId) -> bool {
        needs_operator(self.membership(shard), &self.true_reports(shard))
    }

    fn wait(&mut self, time: Micros) {
        self.run_until(self.agenda.now() + time);
    }

    pub fn wait_for(
        &mut self,
        what: &str,
        deadline: Micros,
        mut test: impl FnMut(&mut World) -> bool,
    ) {
        while !test(self) {
            if self.agenda.now() >= deadline {
                let reports: Vec<_> = self.shards().map(|shard| self.true_reports(shard)).collect();
                panic!("waited too long for {what}: {reports:x?}");
            }
            self.wait(GLANCE);
        }
    }
}
