//! The operator's commands. Any of them may be cut short, and is then run again.

use pawl_core::{
    Action, HEALING, MINUTE, Membership, Order, Prefixes, Record, Tag, is_remembered, serving_peers,
};
use pawl_operator_core::{
    Goal, Issuer, Mistakes, MoveStep, Mover, Objection, Obstacle, Procedure, SalvageChoices, Step,
};

use super::model::{Change, Held};
use super::{Chain, Event, KEYS, Met, SHARDS, draw_members};

/// Far more than any command takes.
const MOST_STEPS: usize = 100;
const CUT_SHORT: f64 = 0.25;

/// Says what the operator answers to a salvage's objection, by changing the choices. False if it had no cause.
pub type Answer<'a> = &'a dyn Fn(&Objection, &mut SalvageChoices) -> bool;

impl Chain<'_> {
    pub(super) fn reset(&mut self) {
        let place = (self.dice.below(SHARDS), self.dice.pick(&KEYS));
        let (version, value) =
            (place.1.ends_with('v').into(), format!("reset {}", self.fresh_number()));
        self.tell(format!("{value} of {place:?}"));
        let record =
            Record::new(place.1.as_bytes(), Tag { version, ..Tag::NONE }, Some(value.as_bytes()));
        let changes = [Change::PutBack(place, Held { version, value: Some(value) })];
        self.put_back(&[place.0], &changes, |it| Procedure::reset(it, 0, record.clone()));
    }

    pub(super) fn erase(&mut self) {
        let first = self.dice.below(SHARDS);
        let shards = Vec::from_iter((0..SHARDS).filter(|&it| it == first || self.dice.chance(0.5)));
        let prefix = self.dice.pick(&["a:", "b:"]);
        self.tell(format!("erase {prefix} in {shards:?}"));
        let places =
            self.model.0.keys().filter(|it| shards.contains(&it.0) && it.1.starts_with(prefix));
        let changes = Vec::from_iter(places.map(|&it| Change::PutBack(it, Held::default())));
        self.put_back(&shards, &changes, |it| {
            Procedure::erase(it, 0, Prefixes::from_iter([prefix]))
        });
    }

    /// Returns whether every shard has stopped.
    pub(super) fn stop(&mut self) -> bool {
        self.stop_unless(CUT_SHORT)
    }

    /// It is cut short at these odds.
    pub(super) fn stop_unless(&mut self, odds: f64) -> bool {
        self.tell("stop");
        let procedures =
            Vec::from_iter((0..SHARDS).map(|it| (it, self.shards[it].procedure(Goal::Stop))));
        let issuer = self.issuer();
        let has_ended = self.drive(procedures, issuer, odds);
        self.note_edition();
        has_ended
    }

    /// Takes one shard some of the way to other nodes, or carries on with its move.
    pub(super) fn move_a_shard(&mut self) {
        let (shard, nodes) = (1 + self.dice.below(SHARDS - 1), self.running());
        // Only the shards without notaries move, since no node is left to take a notary's place.
        let target = draw_members(&mut self.dice, shard);
        let present = self.shards[shard].membership().clone();
        let first =
            present.moving().is_none().then(|| present.preparing_for(target.side()).ok()).flatten();
        // A move waits for its new members.
        let is_due =
            |it: &Membership| it.destination().replicas().iter().all(|node| nodes.contains(node));
        if !is_due(first.as_ref().unwrap_or(&present)) {
            return;
        }
        let reports = self.shards[shard].reports(&self.members(shard));
        let keepers = self.desk.folder.ledgers[shard].keepers(&present, &reports);
        let end = first.as_ref().unwrap_or(&present).destination();
        if keepers.iter().any(|it| !end.replicas().contains(it)) {
            return self.note(Met::MoveRefusedForAKeptDisk);
        }
        self.tell(format!("move shard {shard}"));
        first.into_iter().for_each(|it| self.issue(shard, it));
        let mut mover = Mover::new(0);
        mover.set_issuer(self.issuer());
        for _ in 0..MOST_STEPS {
            let (script, mut ledgers) = (&mut self.shards[shard], self.desk.folder.ledgers.clone());
            let step =
                mover.step(&mut ledgers[shard], script.membership(), &script.reports(&nodes));
            self.desk.save(ledgers);
            match step {
                MoveStep::Send(orders) => self.shards[shard].obey(&orders, &nodes),
                MoveStep::Issue(next) => {
                    self.issue(shard, next);
                    if self.dice.chance(0.1) {
                        return self.await_recoveries();
                    }
                }
                MoveStep::Done => return self.note(Met::Move),
            }
        }
        self.fail("the move never ended");
    }

    /// The other desk gives the next commands. Its folder catches up, unless a restore has left it behind.
    pub(super) fn change_hands(&mut self) {
        self.tell("change hands");
        std::mem::swap(&mut self.desk, &mut self.other);
        let (newest, own) = (&self.other.folder, &self.desk.folder.manifest);
        let reports = Vec::from_iter(self.shards.iter().map(|it| it.reports(&self.running())));
        for (shard, reports) in reports.iter().enumerate() {
            let mut ledger = self.desk.folder.ledgers[shard].clone();
            if serving_peers(reports).0 > ledger.last_ballot() {
                let step = self.shards[shard].procedure(Goal::Stop).step(&mut ledger, reports);
                self.require(step == Step::Blocked(Obstacle::OldLedger), || {
                    format!("it may {step:?}")
                });
                *self.tally.entry(Met::OldFolderRefused).or_default() += 1;
            }
        }
        let follows = newest.manifest.may_replace(own);
        self.require(follows || !newest.manifest.is_made_from(own), || {
            "the folder cannot catch up".into()
        });
        if follows {
            self.desk.catch_up(&newest.manifest, &reports);
            self.desk.folder.edition = newest.edition;
            self.note(Met::CatchUp);
        } else {
            self.desk.folder = newest.clone();
            self.tell("that folder is of another history, and is copied afresh");
        }
        self.desk.take_as_newest();
    }

    pub(super) fn change_users(&mut self) {
        self.tell("change users");
        let issuer = self.issuer();
        self.desk.sign_users(issuer);
        self.hand_out();
    }

    /// As `salvage --no-redo` does while the shards serve.
    pub(super) fn discard_kept_disks(&mut self) {
        self.tell("discard the disks that were kept");
        let mut ledgers = self.desk.folder.ledgers.clone();
        ledgers.iter_mut().for_each(|it| it.confirm(it.last_ballot()));
        self.desk.save(ledgers);
        for shard in 0..SHARDS {
            let (members, ballot) =
                (self.members(shard), self.desk.folder.ledgers[shard].last_ballot());
            let reports = self.shards[shard].reports(&members).into_iter();
            let order =
                |incarnation| Order { shard: 0, incarnation, ballot, action: Action::Discard };
            let orders = Vec::from_iter(reports.map(|(node, it)| (node, order(it.incarnation))));
            self.shards[shard].obey(&orders, &members);
        }
    }

    /// A clock that is right is set back, and one that is behind is put right.
    pub(super) fn set_the_clock(&mut self) {
        let minutes = if self.desk.machine.slow_by == 0 { self.dice.span(1000) } else { 0 };
        self.tell(format!("the machine's clock is {minutes} minutes behind"));
        self.desk.machine.slow_by = minutes * MINUTE;
    }

    /// Whether the halted shards may open, without the operator's word that this may be a restore.
    pub(super) fn has_receipt(&self) -> bool {
        let ledgers = &self.desk.folder.ledgers;
        let is_stopped = ledgers.iter().all(|it| it.stopped().is_some());
        let goals: &[_] = if is_stopped { &[Goal::Resume] } else { &[Goal::Resume, Goal::Salvage] };
        goals.iter().all(|&goal| self.desk.machine.receipt.allows(goal, ledgers, !self.is_down()))
    }

    /// Resumes the shards that can be resumed and salvages the rest, as often as it takes. Returns the choices made.
    pub(super) fn reopen(&mut self, mut choices: SalvageChoices, answer: Answer) -> SalvageChoices {
        while !self.try_to_reopen(&mut choices, answer, CUT_SHORT) {
            if self.dice.chance(0.6) {
                self.cut_power();
            }
        }
        self.conclude();
        choices
    }

    /// False if it was cut short, which it is at these odds.
    pub(super) fn try_to_reopen(
        &mut self,
        choices: &mut SalvageChoices,
        answer: Answer,
        odds: f64,
    ) -> bool {
        self.require(self.has_receipt(), || "an ordinary command needs --accept-old-folder".into());
        // A member forgets a fence that no gathering has followed.
        self.shards.iter_mut().for_each(|it| it.wait(HEALING));
        self.admit_nodes();
        let issuer = self.issuer_of_history(0);
        let mut halted = Vec::from_iter(0..SHARDS);
        halted.retain(|&shard| {
            let (script, ledger) = (&self.shards[shard], &self.desk.folder.ledgers[shard]);
            let reports = script.reports(&self.members(shard));
            let is_owed = reports.iter().any(|(node, it)| ledger.owes_vouch(*node, it));
            let is_resumable = ledger.stopped().is_some() && choices.redo != Some(true);
            !(is_resumable || is_owed || is_remembered(script.membership(), &reports))
        });
        choices.mistakes = Mistakes::last_of(&self.desk.folder.ledgers);
        for &shard in &halted {
            for objection in self.objections(shard, *choices) {
                self.tell(format!("shard {shard} meets {objection:?}"));
                if !matches!(
                    objection,
                    Objection::RedoUndoesRestore(_)
                        | Objection::RedoUndoesEarlierSalvage(..)
                        | Objection::RedoLacksDisks(..)
                ) {
                    self.require(answer(&objection, choices), || "that has no cause".into());
                }
            }
        }
        // The disks that this mistake lacked are in sight by now.
        for &shard in &halted {
            for objection in self.objections(shard, *choices) {
                if let Objection::RedoLacksDisks(_, nodes) = objection {
                    let has_cause = nodes.iter().all(|it| self.lacked.contains(it));
                    self.require(has_cause, || "no salvage has lacked that disk".into());
                    choices.despite_missing_disks = true;
                }
            }
        }
        for &shard in &halted {
            if let [.., Objection::RedoUndoesEarlierSalvage(..)] =
                self.objections(shard, *choices)[..]
            {
                self.note(Met::RedoAskedAboutAnEarlierSalvage);
                choices.mistakes = Mistakes::Since(self.first_ballot_of_mistake);
            }
        }
        // Every restore of a chain is meant.
        for &shard in &halted {
            if let [Objection::RedoUndoesRestore(_)] = self.objections(shard, *choices)[..] {
                self.require(!self.lost_folders.is_empty(), || "nothing was restored".into());
                self.note(Met::RedoAskedAboutARestore);
                choices.keep_other_history = Some(false);
            }
        }
        if self.is_down() {
            self.desk.begin_history(issuer, &[]);
            self.hand_out();
        }
        self.tell(format!("salvage {halted:?} with redo: {:?}, and resume the rest", choices.redo));
        let (mut ledgers, mut procedures) = (self.desk.folder.ledgers.clone(), Vec::new());
        for (shard, ledger) in ledgers.iter_mut().enumerate() {
            let (members, mut procedure) =
                (self.members(shard), self.shards[shard].procedure(Goal::Resume));
            if halted.contains(&shard) {
                let left = self.objections(shard, *choices);
                self.require(left.is_empty(), || format!("it still meets {left:?}"));
                procedure = self.shards[shard].salvage_with(*choices, &members);
                choices.tell(ledger, &self.shards[shard].reports(&members));
            }
            procedures.push((shard, procedure));
        }
        self.desk.save(ledgers);
        self.lacked.extend(self.off.iter().filter(|_| !halted.is_empty()).map(|it| it.0));
        let reports = halted.iter().flat_map(|&it| self.shards[it].reports(&self.members(it)));
        let blank = reports.filter(|it| it.1.disk_epoch == 0 && it.1.usage.registers == 0);
        self.lacked.extend(Vec::from_iter(blank.map(|it| it.0)));
        let number = self.fresh_number();
        self.events.extend((!halted.is_empty()).then_some(Event::Salvaged(number)));
        self.note_if(!halted.is_empty() && !self.is_down(), Met::SalvageBesideShardsThatServe);
        self.drive(procedures, issuer, odds)
    }

    pub(super) fn objections(&mut self, shard: usize, choices: SalvageChoices) -> Vec<Objection> {
        self.shards[shard].ledger = self.desk.folder.ledgers[shard].clone();
        self.shards[shard].objections(choices, &self.members(shard))
    }

    /// A reset or an erasure that is cut short takes effect with the next vouch, or never.
    fn put_back(
        &mut self,
        shards: &[usize],
        changes: &[Change],
        procedure: impl Fn(&Membership) -> Procedure,
    ) {
        let procedures =
            Vec::from_iter(shards.iter().map(|&it| (it, procedure(self.shards[it].membership()))));
        let issuer = self.issuer();
        let has_ended = self.drive(procedures.clone(), issuer, CUT_SHORT);
        if has_ended {
            self.conclude();
        } else {
            if self.dice.chance(0.5) {
                self.cut_power();
            }
            self.reopen(SalvageChoices::default(), &self.answers_to_old_disks(&[]));
            for &shard in shards {
                let mut after = self.model.clone();
                changes.iter().for_each(|it| after.apply(it));
                let fits = [&self.model, &after].map(|model| {
                    let mut registers = model.0.iter().filter(|it| it.0.0 == shard);
                    registers.all(|(&place, it)| it.allows(self.look(place).as_ref()))
                });
                self.require(fits.contains(&true), || format!("shard {shard} has a part of it"));
                self.note_if(fits == [false, true], Met::CutRemovalTookEffect);
                self.note_if(fits == [true, false], Met::CutRemovalCameToNothing);
            }
            self.tell("run it again");
            let issuer = self.issuer();
            self.drive(procedures, issuer, 0.0);
            self.conclude();
        }
        for change in changes {
            self.change(change.clone());
            self.events.push(Event::Removed(change.clone()));
        }
    }

    /// Steps the shards together, and saves before it sends. False if it was cut short, which it is at these odds.
    fn drive(
        &mut self,
        mut procedures: Vec<(usize, Procedure)>,
        issuer: Issuer,
        odds: f64,
    ) -> bool {
        let last_step = self.dice.chance(odds).then(|| self.dice.below(6));
        for count in 0..MOST_STEPS {
            let (mut ledgers, mut sends) = (self.desk.folder.ledgers.clone(), Vec::new());
            for (shard, mut procedure) in std::mem::take(&mut procedures) {
                let reports = self.shards[shard].reports(&self.members(shard));
                self.shards[shard].tick(&mut procedure);
                procedure.set_issuer(issuer);
                match procedure.step(&mut ledgers[shard], &reports) {
                    Step::Send(orders) => {
                        sends.push((shard, orders));
                        procedures.push((shard, procedure));
                    }
                    Step::Done => {}
                    Step::Blocked(obstacle) => self.fail(format!("shard {shard}: {obstacle}")),
                }
            }
            self.desk.save(ledgers);
            if procedures.is_empty() {
                return true;
            }
            let mut reached = self.running();
            if last_step == Some(count) {
                reached.retain(|_| self.dice.chance(0.5));
                self.tell(format!(
                    "it is cut short at step {count}, which reaches nodes {reached:?}"
                ));
            }
            for (shard, orders) in sends {
                if orders.iter().any(|it| it.1.action.is_vouch()) {
                    let number = self.fresh_number();
                    self.events.push(Event::Opened { shard, number });
                    self.note_edition();
                }
                self.shards[shard].obey(&orders, &reached);
            }
            if last_step == Some(count) {
                self.note(Met::CommandCutShort);
                return false;
            }
        }
        self.fail("the command never ended")
    }

    fn conclude(&mut self) {
        let (issuer, has_room) = (self.issuer(), self.dice.chance(0.8));
        self.has_lacked_removals |= !has_room;
        self.desk.publish_epochs(issuer, has_room);
        self.await_recoveries();
    }

    fn issue(&mut self, shard: usize, membership: Membership) {
        let issuer = self.issuer();
        self.desk.sign(issuer);
        let manifest = &mut self.desk.folder.manifest;
        manifest.memberships[shard] = membership.numbered(manifest.lineage.serial);
        self.hand_out();
    }

    fn is_down(&self) -> bool {
        let nodes = self.running();
        !self.shards.iter().any(|shard| {
            shard.membership().is_read_quorum(|it| nodes.contains(&it) && shard.is_serving(it))
        })
    }

    fn note_edition(&mut self) {
        self.desk.folder.edition = self.fresh_number();
        self.desk.machine.edition = Some(self.desk.folder.edition);
    }

    fn issuer(&mut self) -> Issuer {
        self.now += MINUTE;
        self.desk.issuer(self.now, self.dice.entropy() as u64)
    }

    pub(super) fn issuer_of_history(&mut self, above: u64) -> Issuer {
        self.now += MINUTE;
        self.desk.issuer_of_history(self.now, self.dice.entropy() as u64, above)
    }
}
