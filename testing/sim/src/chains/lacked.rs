//! A mistaken salvage for which the only true disk is off, and all that may befall that disk before the redo.

use pawl_core::NodeId;
use pawl_operator_core::{Mistakes, Objection, SalvageChoices};

use super::model::Model;
use super::{Chain, Met, NODES, SHARDS};
use crate::Image;
use crate::script::EMPTY;

impl Chain<'_> {
    /// The operator uses no snapshot, and only follows the redo's advice. Each write on that disk must then be back or `LOST`.
    pub(super) fn lack_the_true_disk(&mut self) {
        self.start_every_node();
        self.await_recoveries();
        let node = self.dice.pick(&NODES);
        // A replica that a move is bringing or taking away may lack some writes.
        let mut memberships = self.shards.iter().map(|it| it.membership());
        if memberships.any(|it| it.is_replica(node) && !it.replicas().contains(&node)) {
            return;
        }
        let (right, wrong) = self.begin_a_mistake();
        let held = (0..SHARDS).filter(|&it| self.shards[it].membership().is_replica(node));
        let held = Vec::from_iter(held);
        self.tell(format!("node {node} goes off, with the only true disk of shards {held:?}"));
        self.off = Some((node, self.events.clone()));
        self.salvage_by_mistake(wrong, None);
        self.changes.clear();

        let mut old_machine = None;
        for _ in 0..self.dice.below(6) {
            match self.dice.below(11) {
                0 => self.reset(),
                1 => self.erase(),
                2 => self.change_hands(),
                3 => self.move_a_shard(),
                4 => self.start_every_node(),
                5 => self.come_back_for_a_resume(),
                6 => self.come_back_unable_to_keep(),
                7 if old_machine.is_none() => old_machine = Some(self.replace(node)),
                _ => self.use_registers(),
            }
            self.check_registers();
        }

        self.cut_power();
        self.admit_nodes();
        let redo = SalvageChoices { redo: Some(true), accept_loss: true, ..Default::default() };
        if self.lacks_disk(node, &held, redo) {
            self.require(self.off.is_some() || old_machine.is_some(), || {
                "that disk is in sight".into()
            });
            self.note(Met::RedoAskedForADisk);
            self.off = None;
            old_machine.iter().for_each(|disks| self.bring(node, disks));
            self.admit_nodes();
            let asks_again = self.lacks_disk(node, &held, redo);
            self.require(!asks_again, || "it has been given that disk".into());
        }
        let mistaken = self.model.clone();
        let mended = Model::after_redo(&self.snapshots[right].model, &mistaken, &self.changes);
        self.model.0.extend(mended.0.into_iter().filter(|it| held.contains(&it.0.0)));
        self.reopen(redo, &|_, _| false);
        self.allow_losses_to_kept_disks(&[right, wrong]);
        self.shards.iter_mut().for_each(|it| it.brought = Default::default());
        for (place, before) in mistaken.0 {
            let is_back = self.look(place).is_some_and(|it| !before.allows(Some(&it)));
            let from = if old_machine.is_some() {
                Met::MendedByOldMachine
            } else {
                Met::MendedByLackedDisk
            };
            self.note_if(is_back, from);
            self.note_if(self.model.0[&place].must_be_lost, Met::TwoValuesOfOneVersion);
        }
    }

    fn lacks_disk(&mut self, node: NodeId, shards: &[usize], redo: SalvageChoices) -> bool {
        let choices =
            SalvageChoices { mistakes: Mistakes::Since(self.first_ballot_of_mistake), ..redo };
        let objections = Vec::from_iter(shards.iter().flat_map(|&it| self.objections(it, choices)));
        objections
            .iter()
            .any(|it| matches!(it, Objection::RedoLacksDisks(_, nodes) if nodes.contains(&node)))
    }

    /// It has no witnesses then, so it is the resume that overwrites its disk.
    fn come_back_for_a_resume(&mut self) {
        if self.off.is_some() && self.stop_unless(0.0) {
            self.tell("every node is started");
            self.off = None;
            self.cut_power();
            self.reopen(SalvageChoices::default(), &|_, _| false);
            self.note(Met::LackedDiskResumed);
        }
    }

    /// It has witnesses, and its folder is too slow or takes no links. It then goes off again.
    fn come_back_unable_to_keep(&mut self) {
        let Some((node, seen)) = self.off.take() else { return };
        self.tell(format!("node {node} runs for a while, and cannot keep its disk"));
        self.shards.iter_mut().for_each(|it| it.restart(node, it.disk(node)));
        self.admit_nodes();
        for shard in 0..SHARDS {
            let members = self.members(shard);
            self.shards[shard].stall_keeping(node);
            self.shards[shard].connect(&members);
            let waits = members.contains(&node) && !self.shards[shard].is_serving(node);
            self.note_if(waits, Met::RecoveryAwaitedKeeping);
        }
        self.cut_power_of(&[node]);
        self.off = Some((node, seen));
    }

    /// As the operator or the keeper does. Returns the old machine's disk of each shard.
    fn replace(&mut self, node: NodeId) -> Vec<Image> {
        self.tell(format!("a spare replaces node {node}"));
        let disks = self.shards.iter().map(|it| it.disk(node)).collect();
        self.off = None;
        self.install(node, self.desk.folder.manifest.clone(), vec![EMPTY; SHARDS]);
        self.await_recoveries();
        disks
    }

    fn bring(&mut self, node: NodeId, disks: &[Image]) {
        self.tell(format!("the old folder of node {node} is brought"));
        for (shard, disk) in disks.iter().enumerate() {
            self.shards[shard].ledger = self.desk.folder.ledgers[shard].clone();
            self.shards[shard].bring(node, disk.clone());
        }
    }
}
