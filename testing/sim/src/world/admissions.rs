//! Cells: admissions, and the operator's part in them.

use std::collections::BTreeMap;
use std::sync::Arc;

use pawl_core::{
    Cell, Cells, CrashVector, Defence, Epoch, Message, Micros, NodeId, OwnProcess, ProcessId,
    ProcessNumber, ProcessReport, ProcessState, RackId, RoundId, ShardId, Snapshot, TICK, Voter,
};
use pawl_operator_core::Goal;

use super::calm::PROMISE;
use super::events::{Event, Stimulus};
use super::plan::Plan;
use super::{SECOND, World};
use crate::Mark;
use crate::cell_state::{CellState, Signal};
use crate::dice::Dice;

#[derive(Default)]
pub struct Admissions {
    /// One for each manifest, in a cluster that has cells.
    pub signed_cells: Vec<Cells>,
    /// For each node, the highest process that has been admitted, and all those that have.
    highest: Vec<Option<ProcessNumber>>,
    acted: Vec<Vec<ProcessNumber>>,
    introductions: BTreeMap<ProcessId, CrashVector>,
    /// For each pull, whether the process had been replaced when it first came.
    pulls: BTreeMap<(ProcessId, RoundId), bool>,
    /// The operator gives its last admission until then to work.
    patient_until: Micros,
    /// The id of the first step of a readmission that is under way.
    renumbered: Option<u64>,
    /// The first manifest of the latest generation.
    pub generation_began: usize,
    /// That of each epoch's members.
    pub generations: BTreeMap<(ShardId, Epoch), Epoch>,
    /// Some generation has begun while an epoch was open.
    pub has_hidden_epochs: bool,
}

impl Admissions {
    pub fn new(plan: &Plan, dice: &mut Dice) -> Admissions {
        let first = plan.defence.map(|defence| Cells::new(defence, any_cells(plan, dice)));
        let (signed_cells, nodes) = (Vec::from_iter(first), plan.nodes);
        Admissions {
            signed_cells,
            highest: vec![None; nodes],
            acted: vec![Vec::new(); nodes],
            ..Admissions::default()
        }
    }

    /// Whether a check that began now could pass.
    pub fn would_pass(&self, id: NodeId, process: &CellState) -> bool {
        process.known().is_none_or(|it| {
            let is_trusted = it.cells.defence == Defence::TrustSingleCopies;
            it.is_admitted && (is_trusted || !self.has_replaced(id, it.own))
        })
    }

    pub fn has_acted_after(&self, id: NodeId, generation: Epoch) -> bool {
        self.acted[usize::from(id)].iter().any(|it| it.generation() > generation)
    }

    /// An earlier generation is not held to this, since no epoch has members in both.
    pub fn has_replaced(&self, id: NodeId, number: ProcessNumber) -> bool {
        self.acted[usize::from(id)]
            .iter()
            .any(|&it| it > number && it.generation() == number.generation())
    }
}

type Running<'a> = (NodeId, &'a Snapshot);

/// Whether the votes of the `chosen` and of some `others` would pass a check of the asker's cell.
fn could_pass(asker: Running, chosen: &[Running], others: &[Running]) -> bool {
    let (id, Snapshot { own, cells, .. }) = asker;
    let known = chosen.iter().chain([&asker]).flat_map(|it| it.1.vector().entries());
    let merged = Snapshot::new(*own, true, Arc::clone(cells), known.collect());
    let counts = |&(node, it): &Running| merged.counts(node, it.credentials());
    let is_quorum = |others: &[Running]| {
        let has = |node| chosen.iter().chain(others).any(|it| it.0 == node && counts(it));
        cells.cell_of(id).is_some_and(|cell| cells.is_check(cell, has))
    };
    is_quorum(others)
        && others.split_first().is_none_or(|(next, rest)| {
            could_pass(asker, &[chosen, &[*next]].concat(), rest) || could_pass(asker, chosen, rest)
        })
}

/// Shards are placed without regard to them, so most span several.
fn any_cells(plan: &Plan, dice: &mut Dice) -> Vec<Cell> {
    let count = plan.most_cells - dice.below(plan.most_cells).min(dice.below(plan.most_cells));
    let mut free = dice.nodes(plan.nodes, plan.nodes);
    let mut cells = Vec::new();
    for left in (1..=count).rev() {
        let nodes = free.split_off(free.len() - free.len() / left);
        cells.push(any_voters(nodes, dice));
    }
    cells
}

fn any_voters(nodes: Vec<NodeId>, dice: &mut Dice) -> Cell {
    let (count, racks) = (dice.pick(&[3, 5, usize::MAX, usize::MAX]), dice.pick(&[2, 3, 4, 100]));
    let voter = |(seat, &node): (RackId, _)| Voter {
        node,
        votes: dice.pick(&[1, 1, 1, 2]),
        rack: seat % racks,
    };
    Cell { voters: (0..).zip(&nodes).take(count).map(voter).collect(), nodes }
}

impl World {
    /// Gives a process the cells of its manifest.
    pub fn adopt_cells(&mut self, id: NodeId) {
        let (clock, machine) = (self.clock(id), &mut self.machines[usize::from(id)]);
        if let Some(cells) = self.admissions.signed_cells.get(machine.manifest) {
            machine.node.cell_state.adopt(id, cells, clock);
            self.check_replaced_processes();
        }
    }

    /// No answer rests on a clock, so it may even stand still.
    pub fn skew_cell_clock(&mut self, id: NodeId) {
        let is_wild = self.misfortune(0.3);
        let rate = self.dice.pick(if is_wild { &[0, 30, 400] } else { &[95, 100, 105] });
        let (now, cell_state) = (self.agenda.now(), &mut self.machine(id).node.cell_state);
        cell_state.set_time(now);
        cell_state.rate = rate;
    }

    pub fn send_probes(&mut self, id: NodeId) {
        let life = self.machine(id).life;
        for (voter, probe) in self.machine(id).node.cell_state.poll() {
            self.transmit(voter, Stimulus::Probe(id, life, probe));
        }
    }

    pub fn on_probe(&mut self, id: NodeId, from: NodeId, life: u32, probe: Signal) {
        if self.hears(id, from)
            && let Some(echo) = self.machine(id).node.cell_state.receive(from, probe)
        {
            self.transmit(from, Stimulus::Echo(life, id, echo));
            self.ambush(id, 0.01);
        }
    }

    pub fn on_echo(&mut self, id: NodeId, from: NodeId, echo: Signal) {
        if self.hears(id, from) {
            self.machine(id).node.cell_state.receive(from, echo);
            self.send_probes(id);
        }
    }

    /// What a link carries ahead of the sender's messages.
    pub fn introduce(&mut self, sender: ProcessId, id: NodeId) {
        if let Some(introduction) = self.admissions.introductions.get(&sender) {
            self.machines[usize::from(id)].node.cell_state.merge(introduction);
        }
    }

    /// For each message that a process gets or sends. No page may leave that was made after a successor's admission.
    pub fn check_pages(&mut self, id: NodeId, message: &Message, is_sent: bool) {
        let process = &self.machines[usize::from(id)].node.cell_state;
        match *message {
            Message::Pull { round, generation, .. } if !is_sent => {
                let is_foreign =
                    process.known().is_some_and(|it| it.own.generation() != generation);
                self.coverage.add(Mark::PullAcrossGenerations, is_foreign.into());
                let is_late = process.is_admitted() && !self.admissions.would_pass(id, process);
                self.admissions.pulls.entry((process.process, round)).or_insert(is_late);
            }
            Message::Page { round, page: Some(_), .. } if is_sent => {
                let is_late = self.admissions.pulls[&(process.process, round)];
                assert!(!is_late, "node {id} gave a page after it had been replaced");
            }
            _ => {}
        }
    }

    /// The host can reset a process's connections whether or not it has ended.
    pub fn hang_up(&mut self, id: NodeId) {
        let process = self.machine(id).node.cell_state.process;
        self.machines.iter_mut().for_each(|it| it.node.cell_state.on_hang_up(id, process));
    }

    /// Follows everything that a process does.
    pub fn check_process(&mut self, id: NodeId) {
        let (index, machine) = (usize::from(id), self.machine(id));
        let Some(ProcessReport { state, number, .. }) = machine.node.cell_state.report() else {
            return;
        };
        if machine.node.cell_state.has_ended() && std::mem::take(&mut machine.is_on) {
            self.trace(format_args!("node {id} has been replaced, and starts afresh"));
            self.coverage.hit(Mark::ProcessEnded);
            self.oracle.abandon_requests(id);
            self.agenda.add(1, Event::Start(id));
        }
        let cell_state = &self.machines[index].node.cell_state;
        self.admissions
            .introductions
            .extend(cell_state.introduction().map(|it| (cell_state.process, it)));
        let Admissions { highest, acted, .. } = &mut self.admissions;
        highest[index] = highest[index].max(state.was_admitted().then_some(number));
        match state {
            ProcessState::Admitted if !acted[index].contains(&number) => {
                acted[index].push(number);
                self.coverage.add(Mark::TookOverFromGhost, (!self.ghosts[index].is_empty()).into());
                self.check_replaced_processes();
            }
            ProcessState::Duplicate => self.coverage.hit(Mark::DuplicateWaited),
            _ => {}
        }
    }

    /// No process that has been replaced may be able to pass a check, whichever processes the host lets it reach.
    /// Vectors only grow, so only an admission or a manifest could make that untrue.
    fn check_replaced_processes(&mut self) {
        let ghosts = self.ghosts.iter().map(|it| it.iter().map(|ghost| &ghost.machine));
        let running = (0..).zip(ghosts.zip(&self.machines)).flat_map(|(id, (ghosts, own))| {
            let on = ghosts.chain([own]).filter(|it| it.is_on);
            on.filter_map(move |it| Some((id, &**it.node.cell_state.known()?)))
        });
        let running = Vec::from_iter(running.filter(|it| it.1.is_admitted));
        for &(id, asker) in &running {
            if asker.cells.defence != Defence::TrustSingleCopies
                && self.admissions.has_replaced(id, asker.own)
            {
                let mut unaware = running.clone();
                unaware.retain(|it| it.1.vector().of(id) <= Some(asker.own));
                assert!(
                    !could_pass((id, asker), &[], &unaware),
                    "node {id} could pass a check after it had been replaced"
                );
                self.coverage.hit(Mark::ReplacedProcessTried);
            }
        }
    }

    pub fn change_cells(&mut self) {
        let Some(cells) = self.admissions.signed_cells.last().filter(|it| !it.is_changing()) else {
            return;
        };
        let mut next = any_cells(&self.plan, &mut self.dice);
        if self.dice.chance(0.3) {
            // Only one cell changes, and only in its voters.
            next = cells.cells().to_vec();
            let mut nodes = next.swap_remove(self.dice.below(next.len())).nodes;
            let turn = self.dice.below(nodes.len());
            nodes.rotate_left(turn);
            next.push(any_voters(nodes, &mut self.dice));
        }
        self.coverage.add(Mark::CellsSplit, (next.len() > cells.cells().len()).into());
        self.coverage.add(Mark::CellsMerged, (next.len() < cells.cells().len()).into());
        self.issue_cells(cells.changing_to(next));
    }

    pub fn change_defence(&mut self) {
        let cells = self.admissions.signed_cells.last().expect("it has a defence").clone();
        if !self.shards().all(|shard| self.desk(shard).ledger.is_at_rest()) {
            return self.shards().for_each(|shard| self.command(shard, Goal::Stop));
        }
        let other = match cells.defence {
            Defence::Majority => Defence::CloneSafe,
            _ => Defence::Majority,
        };
        self.coverage.hit(Mark::DefenceChanged);
        self.operator.walk_away();
        self.admissions.generation_began = self.manifests.len();
        let next = cells.with_defence(other, &self.process_reports(), 0);
        self.issue_cells(next);
    }

    /// Once the faults have stopped, the operator admits nobody unless [`World::demand_admissions`] finds it due.
    pub fn step_admissions(&mut self) {
        let Some(cells) = self.admissions.signed_cells.last().cloned() else { return };
        self.send_manifest();
        let reports = self.process_reports();
        if !cells.without_quorum(&reports).is_empty() {
            if self.misfortune(0.7) {
                self.admit(&cells);
            }
        } else if cells.is_changing()
            && let Some(changed) = cells.changed(&reports)
        {
            self.coverage.hit(Mark::VotersChanged);
            let is_clone_safe = cells.defence == Defence::CloneSafe;
            self.coverage.add(Mark::CloneSafeCellsChanged, is_clone_safe.into());
            self.issue_cells(changed);
        }
    }

    /// Gives the time from which the promise runs: now, if no majority has stayed up.
    pub fn demand_admissions(&mut self) -> Micros {
        let (now, mut since) = (self.agenda.now(), self.plan.calm_at);
        self.wait_for("a majority to be admitted", now + PROMISE, |world| {
            let Some(cells) = world.admissions.signed_cells.last().cloned() else { return true };
            let reports = world.process_reports();
            if !cells.without_quorum(&reports).is_empty() {
                since = now;
                world.admit(&cells);
            }
            reports.len() == world.plan.nodes
                && reports.iter().all(|it| it.1.state == ProcessState::Admitted)
        });
        since
    }

    fn admit(&mut self, cells: &Cells) {
        if self.agenda.now() < self.admissions.patient_until {
            return;
        }
        if self.may_begin_generation() {
            self.admissions.patient_until = self.agenda.now() + SECOND;
            return self.begin_generation();
        }
        if self.admissions.renumbered != Some(cells.id()) {
            let first = cells.renumbered();
            self.admissions.renumbered = Some(first.id());
            self.admissions.patient_until = self.agenda.now() + TICK / 5;
            return self.issue_cells(first);
        }
        self.admissions.patient_until = self.agenda.now() + SECOND;
        // The operator's word: no node runs twice, and what runs has not been replaced. It holds only for this instant.
        self.end_ghosts(0..self.plan.nodes as NodeId);
        for (id, machine) in (0..).zip(&mut self.machines) {
            let is_replaced = |it: ProcessReport| {
                it.state.was_admitted()
                    && Some(it.number) < self.admissions.highest[usize::from(id)]
            };
            if machine.node.cell_state.report().is_some_and(is_replaced)
                && std::mem::take(&mut machine.is_on)
            {
                self.oracle.abandon_requests(id);
                self.agenda.add(1, Event::Start(id));
            }
        }
        if self.have_all_restarted() {
            self.begin_generation();
        } else if let Some(next) = cells.readmitting(&self.process_reports()) {
            self.coverage.hit(Mark::VotersReadmitted);
            self.admissions.highest.fill(None);
            // Those that do not run have ended, and a process that is readmitted need not outrank them.
            for (acted, machine) in self.admissions.acted.iter_mut().zip(&self.machines) {
                let running = machine.node.cell_state.known().filter(|_| machine.is_on);
                acted.retain(|&number| running.is_some_and(|it| it.own == number));
            }
            self.issue_cells(next);
        }
    }

    pub fn issue_cells(&mut self, cells: Cells) {
        self.trace(format_args!("MANIFEST {}: {cells:x?}", self.manifests.len()));
        self.manifests.push(Arc::clone(&self.settings));
        self.admissions.signed_cells.push(cells);
        self.delay_manifest();
        self.send_manifest();
    }

    /// The host chooses which process of each node answers the operator.
    pub fn process_reports(&mut self) -> Vec<(NodeId, ProcessReport)> {
        let (now, mut reports) = (self.agenda.now(), Vec::new());
        for id in 0..self.plan.nodes as NodeId {
            let (index, ghost) = (usize::from(id), self.any_ghost(id));
            let machine = ghost.map_or(&self.machines[index], |it| &self.ghosts[index][it].machine);
            if machine.is_on && now >= machine.paused_until.max(self.operator.blind_until[index]) {
                reports.extend(machine.node.cell_state.report().map(|report| (id, report)));
            }
        }
        reports
    }

    fn hears(&mut self, id: NodeId, from: NodeId) -> bool {
        self.agenda.now() >= self.machine(id).deaf_until[usize::from(from)]
    }
}
