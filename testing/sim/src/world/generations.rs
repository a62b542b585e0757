//! Generations that begin while some epoch is open, as after a power cut in a stop or a resume.

use std::sync::Arc;

use pawl_core::{Defence, Epoch, NodeId, ShardId, Snapshot};
use pawl_operator_core::{Goal, may_begin_generation};

use super::World;
use super::events::Event;
use crate::Mark;

impl World {
    /// Only this shard stops. Every node then starts again, and the host may keep its process running.
    pub fn cut_stop_short(&mut self, shard: ShardId) {
        if self.desk(shard).ledger.stopped().is_none() {
            self.command(shard, Goal::Stop);
        }
        if self.operator.ledgers().any(|it| it.stopped().is_some()) {
            let keeps_them = self.plan.has_clones && self.dice.chance(0.7);
            for id in 0..self.plan.nodes as NodeId {
                if keeps_them { self.clone_node(id) } else { self.restart(id, self.plan.downtime) }
            }
        }
    }

    pub fn may_begin_generation(&mut self) -> bool {
        let have_all_restarted = self.have_all_restarted();
        may_begin_generation(self.operator.ledgers(), have_all_restarted)
    }

    /// So far as the operator can see.
    pub fn have_all_restarted(&mut self) -> bool {
        self.plan.has_troubles && {
            let reports = self.process_reports();
            let answers = |id| reports.iter().any(|it| it.0 == id);
            self.shards().all(|shard| self.membership(shard).is_write_quorum(answers))
                && !reports.iter().any(|it| it.1.state.was_admitted())
        }
    }

    pub fn begin_generation(&mut self) {
        if !self.operator.ledgers().all(|it| it.is_at_rest()) {
            self.coverage.hit(Mark::GenerationAmongOpenEpochs);
            self.admissions.has_hidden_epochs = true;
        }
        let cells = self.admissions.signed_cells.last().expect("it has cells").clone();
        let next = cells.with_new_generation(&self.process_reports(), 0);
        self.admissions.generation_began = self.manifests.len();
        self.issue_cells(next);
    }

    /// No check could keep such members from missing each other's writes.
    pub fn assert_epoch_has_one_generation(&mut self, id: NodeId, shard: ShardId, epoch: Epoch) {
        let process = self.machines[usize::from(id)].node.cell_state.known();
        let is_checked =
            |it: &&Arc<Snapshot>| it.is_admitted && it.cells.defence != Defence::TrustSingleCopies;
        if let Some(own) = process.filter(is_checked).map(|it| it.own.generation()) {
            let first = *self.admissions.generations.entry((shard, epoch)).or_insert(own);
            assert_eq!(own, first, "node {id} has joined an epoch of another generation");
        }
    }

    /// A salvage has the operator's word that no node runs twice, and that no running process has been replaced.
    /// Only the processes of earlier generations are held to it, and only if they may have an epoch to serve.
    pub fn take_word_for_salvage(&mut self) {
        let latest = self.admissions.signed_cells.last().map(|it| it.generation);
        let Some(latest) = latest.filter(|_| self.admissions.has_hidden_epochs) else { return };
        for id in 0..self.plan.nodes as NodeId {
            let index = usize::from(id);
            let generation =
                |it: &super::Machine| Some(it.node.cell_state.known()?.own.generation());
            let (ghosts, machine) = (&mut self.ghosts[index], &mut self.machines[index]);
            let count = ghosts.len();
            ghosts.retain(|it| generation(&it.machine) == Some(latest));
            let is_replaced = machine.is_on
                && generation(machine).is_some_and(|it| self.admissions.has_acted_after(id, it));
            if is_replaced {
                machine.is_on = false;
                self.agenda.add(1, Event::Start(id));
            }
            if is_replaced || ghosts.len() < count {
                self.oracle.abandon_requests(id);
            }
        }
    }
}
