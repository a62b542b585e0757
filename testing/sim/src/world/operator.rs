//! The operator, who may give any command and walk away from it.

use pawl_core::{
    Action, Key, Membership, MembershipNumber, Micros, NodeId, Order, Report, ShardId, ShardState,
};
use pawl_operator_core::{Goal, Issuer, Ledger, Mover, Obstacle, Procedure, Step};

use super::backups::Backups;
use super::events::{Event, Stimulus};
use super::plan::Plan;
use super::{MILLISECOND, World};
use crate::Mark;

pub struct Operator {
    /// For each node, until when its reports do not reach the operator.
    pub blind_until: Vec<Micros>,
    desks: Vec<Desk>,
    /// The host keeps every order, to send it again.
    pub sent: Vec<(NodeId, Order)>,
}

/// The operator's dealings with one shard.
#[derive(Clone, Default)]
pub struct Desk {
    pub ledger: Ledger,
    pub running: Option<Command>,
    /// The last membership that a move has taken to be complete.
    pub complete: MembershipNumber,
    /// What to try next, if the last remedy was not enough.
    stronger_remedy: Option<Goal>,
    /// The last gathering that was ordered, and whether enough true disks took part in it.
    gathering: Option<(pawl_core::Epoch, bool)>,
    pub vouched: pawl_core::Epoch,
    pub backups: Backups,
}

#[derive(Clone)]
pub enum Command {
    Procedure(Goal, Box<Procedure>),
    Move(Mover),
}

impl Operator {
    pub fn new(plan: &Plan) -> Operator {
        let desks = vec![Desk::default(); plan.shards];
        Operator { blind_until: vec![0; plan.nodes], desks, sent: Vec::new() }
    }

    pub fn ledgers(&self) -> impl Iterator<Item = &Ledger> + Clone {
        self.desks.iter().map(|desk| &desk.ledger)
    }

    pub fn walk_away(&mut self) {
        self.desks.iter_mut().for_each(|desk| desk.running = None);
    }

    pub fn is_running(&self, goals: &[Goal]) -> bool {
        let mut commands = self.desks.iter().filter_map(|desk| desk.running.as_ref());
        commands.any(|it| matches!(it, Command::Procedure(goal, _) if goals.contains(goal)))
    }

    pub fn is_busy(&self, shard: ShardId) -> bool {
        self.desks[usize::from(shard)].running.is_some()
    }
}

impl World {
    pub fn command(&mut self, shard: ShardId, goal: Goal) {
        self.trace(format_args!("COMMAND {goal:?} for shard {shard}"));
        let procedure = Procedure::new(self.membership(shard), shard, goal);
        self.begin_procedure(shard, goal, procedure);
    }

    pub fn begin_procedure(&mut self, shard: ShardId, goal: Goal, procedure: Procedure) {
        self.try_old_ledger(shard, goal, &procedure);
        self.desk(shard).running = Some(Command::Procedure(goal, Box::new(procedure)));
    }

    /// To a version among those that clients write, so that it may be lower than the present one or not.
    pub fn command_reset(&mut self) {
        let (key, version) = (self.dice.below(self.plan.keys), self.dice.pick(&[0, 1, 3, 8]));
        let intent = self.oracle.new_write(version, self.dice.chance(0.15));
        let shard = (key % self.plan.shards) as ShardId;
        let desk = self.desk(shard);
        // A reset takes many steps, and would seldom get through them if the next took its place.
        let is_running = matches!(desk.running, Some(Command::Procedure(Goal::Reset, _)));
        if !desk.ledger.is_initialised() || (is_running && self.dice.chance(0.8)) {
            return;
        }
        if self.plan.collection_period.is_some() && self.dice.chance(0.5) {
            return self.command_erasure(key);
        }
        self.trace(format_args!("COMMAND Reset of key {key}: {intent:?}"));
        let record = self.oracle.on_reset(key, intent);
        let procedure = Procedure::reset(self.membership(shard), shard, record);
        self.begin_procedure(shard, Goal::Reset, procedure);
    }

    /// The member has just been sent a vouch, and may be the first to serve in its epoch.
    pub fn note_vouch(&mut self, id: NodeId, &Order { shard, ballot, .. }: &Order) {
        let node = &mut self.machines[usize::from(id)].node;
        if node.report(shard).and_then(|it| it.standing.serving_epoch()) != Some(ballot) {
            return;
        }
        let tag_of = |key: &Key| node.view(shard, key).expect("it serves").exposed;
        for was_cut_short in self.oracle.on_epoch(shard, ballot, tag_of) {
            self.coverage.hit(if was_cut_short { Mark::ResetTurnedUp } else { Mark::Reset });
            self.coverage.add(Mark::ResetInAMove, self.membership(shard).moving().is_some().into());
        }
        self.assert_no_version_is_buried(id, shard, ballot);
    }

    /// The mildest command that may bring back a shard which waits for the operator.
    pub fn remedy(&mut self, shard: ShardId) {
        let desk = self.desk(shard);
        let mildest = if desk.ledger.is_initialised() { Goal::Resume } else { Goal::Init };
        let goal = desk.stronger_remedy.take().unwrap_or(mildest);
        self.command(shard, goal);
    }

    pub fn step_operator(&mut self) {
        self.step_admissions();
        self.step_revocation();
        self.take_notes();
        for shard in self.shards() {
            let now = self.agenda.now();
            let mut reports = self.reports(shard, None);
            reports.retain(|&(id, _)| now >= self.operator.blind_until[usize::from(id)]);
            if let Some(command) = self.desk(shard).running.take() {
                self.send_manifest();
                match command {
                    Command::Procedure(goal, procedure) => {
                        self.step_procedure(shard, goal, procedure, &reports)
                    }
                    Command::Move(mover) => self.step_mover(shard, mover, &reports),
                }
            } else if (!self.desk(shard).ledger.is_initialised()
                || needs_operator(self.membership(shard), &reports))
                && self.misfortune(0.5)
            {
                self.remedy(shard);
            }
        }
        let is_busy = self.shards().any(|shard| self.operator.is_busy(shard));
        let pause = self.dice.span(if is_busy { 100 } else { 400 } * MILLISECOND);
        self.agenda.add(MILLISECOND + pause, Event::OperatorStep);
    }

    pub fn replay_orders(&mut self) {
        let first = self.dice.below(self.operator.sent.len() + 1);
        for index in (first..self.operator.sent.len()).take(40) {
            let (to, order) = self.operator.sent[index].clone();
            self.coverage.hit(Mark::OrderReplayed);
            self.transmit(to, Stimulus::Order(order));
        }
    }

    /// The ledger is saved first, so a crash may fall between that and any order.
    pub fn send_orders(&mut self, shard: ShardId, orders: Vec<(NodeId, Order)>, command: Command) {
        for (to, order) in orders {
            self.revocations.on_order(&order);
            self.operator.sent.push((to, order.clone()));
            self.transmit(to, Stimulus::Order(order));
            if self.misfortune(self.plan.operator_crash / 4.0) {
                return;
            }
        }
        if !self.misfortune(self.plan.operator_crash / 4.0) {
            self.desk(shard).running = Some(command);
        }
    }

    fn step_procedure(
        &mut self,
        shard: ShardId,
        goal: Goal,
        mut procedure: Box<Procedure>,
        reports: &[(NodeId, Report)],
    ) {
        let machines = (0..).zip(&self.machines);
        let stalled = machines.filter(|(_, machine)| machine.node.disk.is_backlogged);
        procedure.set_failing_disks(stalled.map(|(id, _)| id));
        let (now, mut broken) = (self.agenda.now(), Vec::new());
        for (id, machine) in (0..).zip(&self.machines) {
            let unheard = (0..).zip(&machine.deaf_until).filter(|&(_, &until)| now < until);
            broken.extend(
                unheard.flat_map(|(peer, _)| [(id, peer), (peer, id)]).filter(|it| it.0 != it.1),
            );
        }
        procedure.set_broken_links(broken);
        procedure.set_time(self.agenda.now());
        procedure.set_issuer(Issuer::new(now, now));
        let ledger = &mut self.desk(shard).ledger;
        let was_stopped = ledger.stopped().is_some();
        let step = procedure.step(ledger, reports);
        self.trace(format_args!("{goal:?} of shard {shard}: {step:x?}"));
        match step {
            Step::Send(orders) => {
                self.note_orders(goal, was_stopped, &orders);
                self.send_orders(shard, orders, Command::Procedure(goal, procedure));
            }
            Step::Done if goal == Goal::Stop && !was_stopped => {
                self.coverage.hit(Mark::Stopped);
                self.back_up_ledger(shard);
                self.take_snapshot();
                if self.misfortune(0.7) {
                    (0..self.plan.nodes as NodeId)
                        .for_each(|id| self.restart(id, self.plan.downtime));
                }
            }
            Step::Done if goal == Goal::Reset => self.oracle.assert_reset_took_effect(shard),
            Step::Done | Step::Blocked(Obstacle::NoWriteQuorum | Obstacle::Stopped) => {}
            Step::Blocked(Obstacle::FailingDisks | Obstacle::Resetting) => {}
            Step::Blocked(Obstacle::OldLedger) => self.catch_up_again(shard, reports),
            Step::Blocked(Obstacle::AlreadyInitialised) => {
                self.coverage.hit(Mark::SecondInitRefused)
            }
            Step::Blocked(Obstacle::Interrupted) => self.coverage.hit(Mark::ProcedureInterrupted),
            Step::Blocked(obstacle @ (Obstacle::NoMatchingDisk | Obstacle::NotRemembered)) => {
                self.coverage
                    .add(Mark::NoMatchingDisk, (obstacle == Obstacle::NoMatchingDisk).into());
                self.desk(shard).stronger_remedy = (goal == Goal::Resume).then_some(Goal::Salvage);
            }
        }
    }

    /// Works out what the operator cannot: whether a salvage is within the static bound.
    fn note_orders(&mut self, goal: Goal, was_stopped: bool, orders: &[(NodeId, Order)]) {
        let Some(&(_, Order { shard, ballot, ref action, .. })) = orders.first() else { return };
        if let Action::Gather { resets, .. } = action
            && let Some(record) = resets.iter().find(|it| it.tag().epoch == ballot)
        {
            self.oracle.on_reset_sent(shard, ballot, record);
            self.note_record(record);
        }
        if let Action::Gather { erased, .. } = action
            && let Some((_, erased)) = erased.iter().find(|it| it.0 == ballot)
        {
            self.note_erasure(shard, ballot, erased);
        }
        let backups = &mut self.desk(shard).backups;
        match action {
            Action::Gather { base: Some(_), .. } => backups.unvouched.push(ballot),
            _ if action.is_vouch() => backups.unvouched.retain(|&other| other != ballot),
            _ => {}
        }
        let Desk { gathering, vouched, .. } = *self.desk(shard);
        match action {
            Action::Gather { .. } if gathering.is_none_or(|(last, _)| last < ballot) => {
                if goal == Goal::Salvage {
                    self.take_word_for_salvage();
                    self.note_salvaged_disks(orders);
                    self.check_notes(orders);
                }
                let membership = self.membership(shard);
                let is_true = |id: NodeId| {
                    membership.is_replica(id)
                        && orders.iter().any(|&(member, _)| member == id)
                        && !self.machines[usize::from(id)].has_been_cloned
                        && !self.machines[usize::from(id)].is_false[usize::from(shard)]
                };
                self.desk(shard).gathering = Some((ballot, membership.is_read_quorum(is_true)));
            }
            _ if action.is_vouch() && vouched < ballot => {
                self.desk(shard).vouched = ballot;
                self.take_snapshot();
                self.coverage
                    .add(Mark::VouchedInAMove, self.membership(shard).moving().is_some().into());
                match goal {
                    Goal::Resume if was_stopped => self.coverage.hit(Mark::Resumed),
                    Goal::Resume => self.coverage.hit(Mark::ResumedUnfinishedStop),
                    Goal::Salvage if gathering == Some((ballot, true)) => {
                        self.coverage.hit(Mark::SalvagedWithinBound);
                        let has_horizon =
                            self.machines.iter().any(|it| it.node.disk.horizon(shard).epoch > 0);
                        self.coverage.add(Mark::SalvagedWithAHorizon, has_horizon.into());
                    }
                    Goal::Salvage => {
                        self.trace(format_args!("shard {shard} is salvaged beyond the bound"));
                        self.coverage.hit(Mark::SalvagedBeyondBound);
                        self.oracle.on_salvage_beyond_bound(shard, ballot);
                    }
                    Goal::Init | Goal::Stop | Goal::Reset => {}
                }
            }
            _ => {}
        }
    }

    pub fn desk(&mut self, shard: ShardId) -> &mut Desk {
        &mut self.operator.desks[usize::from(shard)]
    }
}

pub fn needs_operator(membership: &Membership, reports: &[(NodeId, Report)]) -> bool {
    ShardState::of(membership, reports) == ShardState::Halted
}
