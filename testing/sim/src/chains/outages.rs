//! The ways in which a chain's whole cluster halts and comes back, and what is promised of each.

use std::collections::BTreeMap;

use pawl_core::NodeId;
use pawl_operator_core::{Ledger, Objection, SalvageChoices};

use super::desk::Machine;
use super::model::{Model, Register};
use super::{Chain, Event, Met, NODES};
use crate::script::Script;

/// Of five, which leaves a read quorum.
const MOST_OLD_DISKS: usize = 3;

impl Chain<'_> {
    pub(super) fn stop_and_resume(&mut self) {
        let has_stopped = self.stop();
        if has_stopped && self.off.is_none() {
            self.take_snapshot();
        }
        if has_stopped && self.dice.chance(0.2) {
            self.tell("the folder is copied to the other machine");
            self.other.folder = self.desk.folder.clone();
            std::mem::swap(&mut self.desk, &mut self.other);
            self.cut_power();
            self.ask_for_a_restore();
        }
        self.lose_power_within_the_bound(true);
    }

    /// Two disks of each shard are intact, and one of those may be of a node that has been off.
    pub(super) fn lose_power_within_the_bound(&mut self, everywhere: bool) {
        let mut nodes = self.pick_running(if everywhere { NODES.len() } else { 4 });
        nodes.extend(self.off.as_ref().map(|it| it.0));
        self.cut_power_of(&nodes);
        let mut seen = Vec::from_iter(self.off.take_if(|_| self.dice.chance(0.7)).map(|it| it.1));
        // A disk that a restore has left behind is not intact.
        let is_one_short = self.off.is_some() || seen.iter().any(|it| !self.events.starts_with(it));
        let count = self.dice.below(MOST_OLD_DISKS + usize::from(!is_one_short));
        for node in self.pick_running(count) {
            let number = self.dice.below(self.snapshots.len());
            self.give_an_old_disk(node, number);
            seen.push(self.snapshots[number].events.clone());
        }
        self.note_if(count == MOST_OLD_DISKS, Met::OutageAtTheBound);
        let (missed, answer) = (self.missed_a_salvage(&seen), self.answers_to_old_disks(&seen));
        let choices = self.reopen(SalvageChoices::default(), &answer);
        self.note_if(choices.redo.is_some(), Met::OlderDiskAskedAbout);
        self.note_if(missed && choices.redo.is_none(), Met::OlderDiskNotAskedAbout);
    }

    /// The folder and every node that runs go back to a backup, perhaps on a machine that knows nothing of the cluster.
    pub(super) fn restore(&mut self) {
        let number = self.dice.below(self.snapshots.len());
        self.tell(format!("restore snapshot {number}"));
        if self.dice.chance(0.4) {
            self.tell("on a new machine");
            self.desk.machine = Machine::default();
        }
        if self.dice.chance(0.4) {
            self.set_the_clock();
        }
        self.cut_power();
        self.roll_back(&self.running(), number);
        let (backup, lost) = (self.snapshots[number].clone(), self.desk.folder.manifest.clone());
        self.lost_folders.push(self.desk.folder.clone());
        (self.desk.folder, self.model, self.events) = (backup.folder, backup.model, backup.events);
        self.ask_for_a_restore();
        self.reopen(SalvageChoices::default(), &self.answers_to_old_disks(&[]));
        let own = self.desk.folder.manifest.clone();
        self.note_if(lost.list > own.list, Met::RestoreUndidAChangeOfUsers);
        let is_outdated = own.lineage.last_epoch < lost.lineage.last_epoch;
        self.note_if(own.memberships != lost.memberships, Met::RestoreUndidAMove);
        self.note_if(is_outdated, Met::RestoreDatedBeforeTheLostHistory);
        if is_outdated && self.dice.chance(0.5) {
            // One shard's epoch then passes those of the lost history, whose nodes take the manifest.
            self.set_the_clock();
            self.reset();
            self.restart_with_a_disk_of(self.snapshots.len() - 1);
        }
    }

    /// Every disk is old. Clients and the operator go on, and the salvage is then redone with the right disks.
    pub(super) fn make_and_mend_a_mistake(&mut self) {
        let (right, wrong) = self.begin_a_mistake();
        self.salvage_by_mistake(wrong, None);
        self.changes.clear();
        for _ in 0..self.dice.below(4) {
            match self.dice.below(10) {
                0 => self.reset(),
                1 => self.erase(),
                2 => self.change_hands(),
                3 => _ = self.take_snapshot(),
                _ => self.use_registers(),
            }
            self.check_registers();
        }

        let keeps_writes_of_mistake = self.dice.chance(0.8);
        self.events.push(Event::Redone { keeps_writes_of_mistake });
        if !keeps_writes_of_mistake {
            // No disk of the mistake is left.
            self.salvage_by_mistake(right, Some(true));
            self.allow_losses_to_kept_disks(&[right]);
        } else {
            self.redo(right);
            self.allow_losses_to_kept_disks(&[right, wrong]);
        }
    }

    /// The mistake serves nobody, and is cut short at any step. The next salvage has right disks, and is redone if it asks.
    pub(super) fn give_up_a_mistake(&mut self) {
        let (right, wrong) = self.begin_a_mistake();
        self.cut_power();
        self.roll_back(&NODES, wrong);
        let mut choices =
            SalvageChoices { accept_loss: true, revive_deleted: true, ..Default::default() };
        self.try_to_reopen(&mut choices, &|_, _| false, 1.0);
        self.events.push(Event::Redone { keeps_writes_of_mistake: true });
        self.cut_power();
        let nodes = self.pick_right_nodes();
        self.roll_back(&nodes, right);
        let choices = self.reopen(choices, &|objection, choices| {
            choices.redo = Some(true);
            matches!(objection, Objection::OlderDisksHaveMore(_))
        });
        self.model.0.values_mut().for_each(|it| it.may_be_lost |= choices.redo.is_some());
        self.note_if(choices.redo.is_some(), Met::RedoOfAMistakeGivenUp);
    }

    /// The snapshots of the right disks and of the wrong ones.
    pub(super) fn begin_a_mistake(&mut self) -> (usize, usize) {
        self.start_every_node();
        let right = self.take_snapshot();
        let is_earlier = |&it: &usize| self.has_lost_nothing_since(&self.snapshots[it].events);
        let wrong = self.dice.pick(&Vec::from_iter((0..=right).filter(is_earlier)));
        self.events.push(Event::Mistaken);
        let ballots = self.desk.folder.ledgers.iter().map(Ledger::last_ballot);
        self.first_ballot_of_mistake = ballots.fold(0, u64::max) + 1;
        (right, wrong)
    }

    /// They are a read quorum of each shard's replicas, and leave out one at least.
    fn pick_right_nodes(&mut self) -> Vec<NodeId> {
        loop {
            let count = 3 + self.dice.below(3);
            let nodes = self.pick_running(count);
            let right = |it: &Script| {
                it.membership().replicas().iter().filter(|it| nodes.contains(it)).count()
            };
            if self.shards.iter().all(|it| (2..5).contains(&right(it))) {
                return nodes;
            }
        }
    }

    /// A redo also compares the disks that these snapshots had kept from earlier salvages, which may differ in anything.
    pub(super) fn allow_losses_to_kept_disks(&mut self, snapshots: &[usize]) {
        for (place, register) in &mut self.model.0 {
            register.may_be_lost |=
                snapshots.iter().any(|&it| self.snapshots[it].has_kept[place.0]);
        }
    }

    fn redo(&mut self, right: usize) {
        let (nodes, mistaken) = (self.pick_right_nodes(), self.model.clone());
        let has_snapshots = self.dice.chance(0.6);
        if !has_snapshots {
            for &node in &nodes {
                self.roll_back(&[node], right);
                self.await_recoveries();
            }
        }
        self.cut_power();
        self.model = Model::after_redo(&self.snapshots[right].model, &mistaken, &self.changes);
        if has_snapshots {
            self.roll_back(&nodes, right);
            self.admit_nodes();
            self.require_questions(&mistaken);
        }
        let redo = SalvageChoices { redo: Some(true), accept_loss: true, ..Default::default() };
        self.reopen(redo, &|_, _| false);
        for (place, register) in self.model.0.clone() {
            let is_back = self.look(place).is_some_and(|it| !mistaken.0[&place].allows(Some(&it)));
            self.note_if(
                is_back,
                if has_snapshots { Met::RegisterMendedByRedo } else { Met::RedoWithoutSnapshots },
            );
            self.note_if(register.must_be_lost, Met::TwoValuesOfOneVersion);
        }
    }

    /// What an operator says of disks that have seen only these events. A salvage may ask nothing else.
    pub(super) fn answers_to_old_disks(
        &self,
        seen: &[Vec<Event>],
    ) -> impl Fn(&Objection, &mut SalvageChoices) -> bool + use<> {
        let missed_a_salvage = self.missed_a_salvage(seen);
        let of_other_histories = seen.iter().filter(|it| !self.events.starts_with(it)).count();
        move |objection, choices| match objection {
            Objection::OlderDisksHaveMore(_) => {
                choices.redo = Some(false);
                missed_a_salvage
            }
            Objection::QuorumOfAnotherHistory => {
                choices.keep_other_history = Some(false);
                of_other_histories >= 2
            }
            _ => false,
        }
    }

    /// The operator gives the flag, at least where it is needed. Without it, a machine must refuse a folder that stands anywhere but where the
    /// machine last saw it.
    fn ask_for_a_restore(&mut self) {
        let knows_no_other = self.desk.machine.edition == Some(self.desk.folder.edition);
        if !self.has_receipt() {
            self.require(!knows_no_other, || "the machine has lost its receipt".into());
            self.note(if self.desk.machine.edition.is_some() {
                Met::RestoreRefused
            } else {
                Met::NewMachineRefused
            });
            self.desk.take_as_newest();
        } else {
            self.require(knows_no_other, || "a restore needs no flag".into());
            if self.dice.chance(0.7) {
                return self.note(Met::RestoreWithoutTheFlag);
            }
        }
        let mut ledgers = self.desk.folder.ledgers.clone();
        ledgers.iter_mut().for_each(Ledger::allow_restore);
        self.desk.save(ledgers);
    }

    /// It serves what those disks had, less what has been reset or erased since. It must object if it can prove a loss.
    pub(super) fn salvage_by_mistake(&mut self, wrong: usize, redo: Option<bool>) {
        self.cut_power();
        self.roll_back(&self.running(), wrong);
        self.admit_nodes();
        self.model = self.snapshots[wrong].model.clone();
        let mut stages =
            BTreeMap::from_iter(self.model.0.iter().map(|(&at, it)| (at, vec![it.clone()])));
        for event in self.events.split_at(self.snapshots[wrong].events.len()).1.to_vec() {
            match event {
                Event::Removed(change) => {
                    self.model.apply(&change);
                    stages.iter_mut().for_each(|(at, it)| it.push(self.model.0[at].clone()));
                }
                Event::Opened { shard, .. } => {
                    let objections = self.objections(shard, SalvageChoices::default());
                    let is_proven = objections.contains(&Objection::ProvenLoss);
                    self.require(is_proven, || format!("shard {shard} shows no loss"));
                    self.note(Met::ProvenLoss);
                }
                _ => {}
            }
        }
        let lacks_removals = self.has_lacked_removals;
        let choices = SalvageChoices { redo, accept_loss: true, ..Default::default() };
        let choices = self.reopen(choices, &|objection, choices| {
            choices.revive_deleted = true;
            lacks_removals && *objection == Objection::UndoesRemoval
        });
        // It has repeated only some of them.
        for (place, stages) in stages.into_iter().filter(|_| choices.revive_deleted) {
            let found = self.look(place);
            if let Some(stage) = stages.into_iter().find(|it| it.allows(found.as_ref())) {
                *self.model.at(place) = stage;
            }
        }
    }

    /// A plain salvage must not drop an acknowledged write of the right disks without asking.
    fn require_questions(&mut self, mistaken: &Model) {
        for (place, Register { sure, uncertain, .. }) in self.model.0.clone() {
            let other = &mistaken.0[&place];
            if uncertain.is_empty() && !other.allows(Some(&sure)) && !other.may_be_lost {
                let objections = self.objections(place.0, SalvageChoices::default());
                let asks =
                    objections.iter().any(|it| matches!(it, Objection::OlderDisksHaveMore(_)));
                self.require(asks, || format!("{place:?} would lose {sure:?} unasked"));
            }
        }
    }

    /// A restore may have gone back to a mistake that was then never redone. Which of two such histories is right, nobody can say.
    fn has_lost_nothing_since(&self, events: &[Event]) -> bool {
        let Some(since) = self.events.strip_prefix(events) else { return false };
        let unmended = since.iter().try_fold(0_u32, |count, event| match event {
            Event::Mistaken => Some(count + 1),
            Event::Redone { keeps_writes_of_mistake: true } => Some(count.saturating_sub(1)),
            Event::Redone { .. } => count.checked_sub(1),
            _ => Some(count),
        });
        unmended == Some(0)
    }

    fn missed_a_salvage(&self, seen: &[Vec<Event>]) -> bool {
        seen.iter().any(|seen| {
            let shared = seen.iter().zip(&self.events).take_while(|(one, other)| one == other);
            self.events[shared.count()..].iter().any(|it| matches!(it, Event::Salvaged(_)))
        })
    }

    fn pick_running(&mut self, count: usize) -> Vec<NodeId> {
        let (mut nodes, running) = (self.dice.nodes(NODES.len(), NODES.len()), self.running());
        nodes.retain(|it| running.contains(it));
        nodes.truncate(count);
        nodes
    }
}
