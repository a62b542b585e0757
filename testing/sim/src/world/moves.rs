//! Moving shards, and the manifests that carry their memberships to the nodes.

use std::sync::Arc;

use pawl_core::{
    Action, Membership, Message, MoveStage, NodeId, Report, Request, Settings, ShardId,
};
use pawl_operator_core::{Issuer, MoveStep, Mover};

use super::calm::PROMISE;
use super::events::{Event, Stimulus};
use super::operator::Command;
use super::plan::Layout;
use super::{MILLISECOND, SECOND, World};
use crate::Mark;
use crate::node::{Sent, View};

impl World {
    /// The manifest that a node has in force.
    pub fn known_to(&self, id: NodeId) -> Arc<Settings> {
        Arc::clone(&self.manifests[self.machines[usize::from(id)].manifest])
    }

    /// It takes the place of any other command, as it would take the operator's lock.
    pub fn command_move(&mut self, shard: ShardId) {
        let (membership, desk) = (self.membership(shard).clone(), self.desk(shard));
        let is_running = matches!(desk.running, Some(Command::Move(_)));
        if !desk.ledger.is_initialised() || (is_running && self.dice.chance(0.8)) {
            return;
        }
        if membership.moving().is_none() {
            let layout =
                if self.dice.chance(0.7) { self.plan.layout } else { Layout::draw(&mut self.dice) };
            let Some(side) = layout.place(self.plan.nodes, Some(membership.side()), &mut self.dice)
            else {
                return;
            };
            self.issue(shard, membership.preparing_for(&side).expect("no node changes its kind"));
        } else if let Some(abandoned) = membership.abandoned().filter(|_| self.dice.chance(0.3)) {
            self.coverage.hit(Mark::MoveAbandoned);
            self.issue(shard, abandoned);
        }
        self.desk(shard).running = Some(Command::Move(Mover::new(shard)));
    }

    pub fn step_mover(&mut self, shard: ShardId, mut mover: Mover, reports: &[(NodeId, Report)]) {
        let membership = self.membership(shard).clone();
        mover.set_issuer(Issuer::new(self.agenda.now(), self.agenda.now()));
        let step = mover.step(&mut self.desk(shard).ledger, &membership, reports);
        self.trace(format_args!("move of shard {shard}: {step:x?}"));
        let is_complete = match &step {
            MoveStep::Send(orders) => {
                orders.iter().any(|it| matches!(it.1.action, Action::Copy { .. }))
            }
            MoveStep::Issue(next) => next.moving().is_none(),
            MoveStep::Done => false,
        };
        if is_complete {
            self.desk(shard).complete = membership.number();
            self.assert_no_quorum_is_stale(shard);
        }
        match step {
            MoveStep::Send(orders) => self.send_orders(shard, orders, Command::Move(mover)),
            MoveStep::Issue(next) => {
                let has_moved = next.moving().is_none();
                self.coverage.add(Mark::Moved, has_moved.into());
                self.coverage
                    .add(Mark::MovedAmongClones, (has_moved && self.plan.has_clones).into());
                self.issue(shard, next);
                self.send_orders(shard, Vec::new(), Command::Move(mover));
            }
            MoveStep::Done => {}
        }
    }

    pub fn send_manifest(&mut self) {
        let latest = self.manifests.len() - 1;
        for id in 0..self.plan.nodes as NodeId {
            let is_cut_off = self.agenda.now() < self.operator.blind_until[usize::from(id)];
            if self.machine(id).manifest < latest && !is_cut_off {
                self.transmit(id, Stimulus::Manifest(latest));
            }
        }
    }

    /// A node saves a manifest as it takes it up. What it has dropped no longer counts as a true disk.
    pub fn adopt(&mut self, id: NodeId, manifest: usize, out: &mut Sent) {
        self.trace(format_args!("node {id} adopts manifest {manifest}"));
        let (settings, clock) = (Arc::clone(&self.manifests[manifest]), self.clock(id));
        let (entropy, machine) = (self.dice.entropy(), self.machine(id));
        machine.manifest = manifest;
        for shard in machine.node.adopt(&settings, entropy, clock, out) {
            machine.is_false[usize::from(shard)] = true;
        }
        self.adopt_cells(id);
        // A move's rules matter only for the requests and restarts that fall between its steps.
        self.shards().for_each(|shard| self.keep_report(id, shard));
        if self.misfortune(0.3) {
            self.agenda.add(self.dice.span(20 * MILLISECOND), Event::ExtraRequest);
        }
        self.ambush(id, 1.0);
    }

    pub fn is_sabotaged(&mut self, to: NodeId, message: &Message) -> bool {
        let is_target = match *message {
            Message::Settle { shard, .. } => self.membership(shard).moving().is_some(),
            Message::Request { shard, membership, request: Request::Store { .. }, .. } => {
                let mut issued = self.manifests.iter().map(|it| it.membership(shard));
                let named = issued.find(|it| it.number() == membership).expect("it was issued");
                matches!(named.moving(), Some((MoveStage::Preparing, _)))
                    && !named.side().members().contains(&to)
            }
            _ => false,
        };
        is_target && self.misfortune(self.plan.sabotage)
    }

    /// Finds a stale read without waiting for a client to be so unlucky.
    pub fn assert_no_quorum_is_stale(&mut self, shard: ShardId) {
        if self.membership(shard).number() == 0 && !self.plan.has_clones {
            return;
        }
        let last_complete = self.desk(shard).complete;
        let mut issued =
            Vec::from_iter(self.manifests.iter().map(|it| it.membership(shard).clone()));
        issued.dedup();
        for (key, complete) in self.oracle.complete_tags(shard) {
            for membership in &issued {
                for mut views in self.views_under(membership, shard, &key) {
                    let is_over = membership.number() < last_complete;
                    assert!(
                        !(is_over && could_read(membership, &views)),
                        "{membership:?} lives on: {views:x?}"
                    );
                    views.retain(|(_, view)| view.exposed < complete);
                    assert!(
                        !could_read(membership, &views),
                        "{membership:?} misses {complete:x?}: {views:x?}"
                    );
                }
            }
        }
    }

    /// The shards have served in whatever stage the faults left them. Now each move must end.
    pub fn finish_moves(&mut self) {
        let is_moving = |world: &World, shard| world.membership(shard).moving().is_some();
        let moving: Vec<_> = self.shards().filter(|&shard| is_moving(self, shard)).collect();
        for &shard in &moving {
            self.desk(shard).running = Some(Command::Move(Mover::new(shard)));
        }
        self.wait_for("moves to end", self.agenda.now() + 3 * PROMISE, |world| {
            !moving.iter().any(|&shard| world.operator.is_busy(shard))
        });
        self.demand_service(&moving, self.agenda.now());
    }

    fn issue(&mut self, shard: ShardId, membership: Membership) {
        self.trace(format_args!(
            "MANIFEST {}: shard {shard} has {membership:?}",
            self.manifests.len()
        ));
        Arc::make_mut(&mut self.settings).memberships[usize::from(shard)] = membership;
        self.manifests.push(Arc::clone(&self.settings));
        self.admissions.signed_cells.extend(self.admissions.signed_cells.last().cloned());
        self.delay_manifest();
        self.assert_no_quorum_is_stale(shard);
        self.oracle.assert_on_disks(shard, self.settings.membership(shard).side(), &self.machines);
    }

    pub fn delay_manifest(&mut self) {
        for id in 0..self.plan.nodes as NodeId {
            if self.misfortune(self.plan.lag) {
                self.machine(id).lags_until = self.agenda.now() + self.dice.span(2 * SECOND);
            }
        }
    }

    /// For the host to pass off later as current.
    fn keep_report(&mut self, id: NodeId, shard: ShardId) {
        let report = self.machine(id).node.report(shard);
        self.old_reports[usize::from(shard)].extend(report.map(|report| (id, report)));
    }
}

/// The host could lead a reader to just these.
fn could_read(membership: &Membership, views: &[(NodeId, View)]) -> bool {
    views.iter().any(|&(_, View { epoch, .. })| {
        membership.is_read_quorum(|id| views.iter().any(|it| it.0 == id && it.1.epoch == epoch))
    })
}
