//! One process of a node: its number, its crash vector, and whether its cell has admitted it.
//!
//! A host can start a node again and leave the earlier process running. So the voters of a cell record each new
//! process before it may vote or serve, and every later check of the cell learns of it. Clocks only decide when to
//! ask again, and which of two copies waits. `docs/protocol.md` has the argument.

mod admission;
mod report;
mod sightings;

use std::sync::Arc;

use self::admission::Votes;
pub use self::admission::{AdmissionMessage, AdmissionRequest, AdmissionVote};
pub use self::report::{ProcessReport, ProcessState};
use self::sightings::Sightings;
use super::machines::Announced;
use crate::{
    Cells, CrashVector, Defence, Incarnation, Message, Micros, NodeId, ProcessNumber, Refusal,
    Request, Snapshot,
};

/// The low half of a process's incarnation, which also breaks ties between equal numbers.
pub type ProcessId = u64;

#[derive(Clone, Hash)]
pub struct Process {
    me: NodeId,
    /// The one that had its number under its first manifest.
    machine: Option<NodeId>,
    /// In this generation. It outlasts a manifest that leaves one of those replacements out.
    spares: Announced,
    /// The Unix time. It only helps to rank this process above earlier ones that no voter tells it of.
    started_at: Micros,
    stage: Stage,
    snapshot: Arc<Snapshot>,
    votes: Votes,
    sightings: Sightings,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    /// Nobody has been told of its number, so it can still take a higher one.
    Asking,
    Announced,
    Admitted,
    Ended,
}

impl Process {
    /// It has no cell until it [adopts](Self::adopt) some.
    pub fn new(me: NodeId, incarnation: Incarnation, unix_time: Micros) -> Process {
        let own = ProcessNumber::after(None, 0, 0, incarnation);
        Process {
            me,
            machine: None,
            spares: Announced::default(),
            started_at: unix_time,
            stage: Stage::Asking,
            snapshot: Arc::new(Snapshot::new(own, false, Arc::default(), CrashVector::default())),
            votes: Votes::default(),
            sightings: Sightings::default(),
        }
    }

    /// It must be published before anything that this process has said since the last one leaves.
    pub fn snapshot(&self) -> &Arc<Snapshot> {
        &self.snapshot
    }

    /// It has been replaced, and will never act again. The program must start afresh.
    pub fn has_ended(&self) -> bool {
        self.stage == Stage::Ended
    }

    /// For one that served on the operator's word that no node runs twice, once that word is withdrawn. It may have
    /// missed a stop, and must not be admitted with what its members remember.
    pub fn end(&mut self) {
        self.stage = Stage::Ended;
        self.publish(self.snapshot.own, self.snapshot.vector().clone());
    }

    /// Once it has been admitted, what each link must carry ahead of its next message. A peer that knew only the
    /// process before it would otherwise take this one for a replaced copy.
    pub fn introduction(&self) -> Option<CrashVector> {
        (self.stage == Stage::Admitted)
            .then(|| CrashVector::from_iter([(self.me, self.snapshot.own)]))
    }

    pub fn report(&self, now: Micros) -> ProcessReport {
        let Snapshot { own, is_admitted, cells, .. } = &*self.snapshot;
        let state = match self.stage {
            _ if *is_admitted => ProcessState::Admitted,
            Stage::Asking | Stage::Announced if self.is_ousted() => ProcessState::Replaced,
            Stage::Asking if self.votes.tell_of_another(now) => ProcessState::Duplicate,
            Stage::Asking | Stage::Announced => ProcessState::Unadmitted,
            Stage::Admitted | Stage::Ended => ProcessState::CutOff,
        };
        let vector = self.snapshot.vector().clone();
        ProcessReport { state, number: *own, cells: cells.id(), vector }
    }

    /// Takes up those of a newer manifest. One from before cells has none, and so admits nobody.
    pub fn adopt(&mut self, cells: Option<&Cells>) {
        let (before, cells) = (Arc::clone(&self.snapshot), cells.cloned().unwrap_or_default());
        let machine = cells.machines.machine_of(self.me);
        if *self.machine.get_or_insert(machine) != machine {
            return self.end();
        }
        if cells == *before.cells {
            return;
        }
        // A restore may have gone back to an earlier generation. And the quorums of one defence need not meet
        // those of another, so no check might tell this process of its successor.
        let is_fresh_start = cells.generation != before.cells.generation
            || cells.defence != before.cells.defence
            || cells.cells().is_empty();
        // Another copy of the operator's folder may count on this process never to vote under the lists that it had left.
        let is_rival = !cells.descend_from(before.cells.id());
        if (is_fresh_start || is_rival) && self.has_begun() {
            self.stage = Stage::Ended;
        }
        if is_fresh_start {
            self.spares = Announced::default();
        }
        let vector = if is_fresh_start { CrashVector::default() } else { before.vector().clone() };
        self.snapshot = Arc::new(Snapshot::new(before.own, false, Arc::new(cells), vector.clone()));
        self.publish(before.own, vector);
        // It must outrank the processes that are known only to voters whom these cells have done without.
        if !self.has_begun() {
            self.take_a_higher_number();
        }
        let cells = Arc::clone(&self.snapshot.cells);
        self.merge(&cells.vector);
        if let Some(number) = cells.admitted.of(self.me)
            && number.process() == before.own.process()
            && number.epoch == cells.generation
            && Some(number) >= self.snapshot.vector().of(self.me)
            && !self.has_begun()
            && self.keeps_a_vector()
        {
            self.enter(Stage::Admitted, number);
        }
    }

    /// Takes in what another process knows. If that is a successor of this one, it ends.
    pub fn merge(&mut self, theirs: &CrashVector) {
        // A later generation comes with its manifest. Until then it may be one that a restore has undone.
        let generation = self.snapshot.cells.generation;
        let mut vector = self.snapshot.vector().clone();
        for (node, number) in theirs.entries().filter(|it| it.1.epoch <= generation) {
            vector.record(node, number);
        }
        if !self.keeps_a_vector() || vector == *self.snapshot.vector() {
            return;
        }
        let own = self.snapshot.own;
        let has_successor = vector.of(self.me) > Some(own);
        if has_successor && self.has_begun() {
            self.stage = Stage::Ended;
        }
        self.publish(own, vector);
        if has_successor && !self.has_begun() {
            self.take_a_higher_number();
        }
    }

    /// Gives the requests that are due. Call it after each vote or manifest, and every so often.
    pub fn poll(&mut self, now: Micros) -> Vec<(NodeId, AdmissionMessage)> {
        let Snapshot { own, is_admitted, cells, .. } = &*self.snapshot;
        if *is_admitted || self.has_ended() || !self.votes.begin_asking(now) {
            return Vec::new();
        }
        let request = AdmissionRequest {
            process: *own,
            cells: cells.id(),
            replaced_at: cells.machines.replaced_at(self.me),
            is_announced: self.stage == Stage::Announced,
            sent_at: now,
        };
        let voters = cells.cell_of(self.me).into_iter().flat_map(|cell| cells.voters_of(cell));
        let others = voters.filter(|&voter| voter != self.me);
        others.map(|voter| (voter, AdmissionMessage::Request(request))).collect()
    }

    /// Gives what to send back.
    pub fn receive(
        &mut self,
        from: NodeId,
        message: AdmissionMessage,
        now: Micros,
    ) -> Option<AdmissionMessage> {
        match message {
            AdmissionMessage::Request(request) => {
                Some(AdmissionMessage::Vote(self.vote(from, request, now)))
            }
            AdmissionMessage::Vote(vote) => {
                self.count(from, vote, now);
                None
            }
        }
    }

    /// A process has called. If its node has a later one, this gives what tells it so.
    pub fn on_heard(
        &mut self,
        node: NodeId,
        process: ProcessId,
        now: Micros,
    ) -> Option<CrashVector> {
        let latest = self.snapshot.vector().of(node)?;
        if latest.process() != process {
            return Some(CrashVector::from_iter([(node, latest)]));
        }
        self.sightings.on_heard(node, process, now);
        None
    }

    /// A process has answered a call to its node's address.
    pub fn on_reached(&mut self, node: NodeId, process: ProcessId, now: Micros) {
        self.sightings.on_reached(node, process, now);
    }

    /// The connection of a process has closed, so its successor need not wait for it to fall silent.
    pub fn on_hang_up(&mut self, node: NodeId, process: ProcessId) {
        self.sightings.forget(node, process);
    }

    fn vote(&mut self, from: NodeId, request: AdmissionRequest, now: Micros) -> AdmissionVote {
        let asker = request.process;
        if request.is_announced {
            self.merge(&CrashVector::from_iter([(from, asker)]));
            self.on_heard(from, asker.process(), now);
            if asker.epoch == self.snapshot.cells.generation {
                self.spares.record(from, request.replaced_at);
            }
        }
        let vector = self.snapshot.is_admitted.then(|| self.snapshot.vector().clone());
        AdmissionVote {
            request,
            voter: self.snapshot.credentials(),
            hears_another: self.sightings.of(from, now).is_some_and(|it| it != asker.process()),
            vector: vector.unwrap_or_default(),
            spares: self.spares.clone(),
        }
    }

    fn count(&mut self, from: NodeId, vote: AdmissionVote, now: Micros) {
        // Its node's last process may have voted for others, which only these vectors can tell it of.
        self.merge(&vote.vector);
        let (snapshot, request) = (Arc::clone(&self.snapshot), vote.request);
        if vote.voter.process.epoch == snapshot.cells.generation {
            self.spares.merge(&vote.spares);
        }
        let is_current = request.process == snapshot.own && request.cells == snapshot.cells.id();
        if self.has_begun() || !is_current {
            return;
        }
        self.votes.record(from, &vote);
        let Some(cell) = snapshot.cells.cell_of(self.me) else { return };
        let is_admission = |agrees: &dyn Fn(NodeId) -> bool| {
            let counts = |node| self.votes.voter(node).is_some_and(|it| snapshot.counts(node, it));
            snapshot.cells.is_admission(cell, |node| counts(node) && agrees(node))
        };
        match self.stage {
            _ if self.is_ousted() => {}
            // To announce itself any sooner could only end a process that serves, or begin a duel with it.
            Stage::Asking if is_admission(&|node| self.votes.says_it_is_alone(node, now)) => {
                self.enter(Stage::Announced, snapshot.own)
            }
            Stage::Announced if is_admission(&|node| self.votes.has_recorded_it(node)) => {
                self.enter(Stage::Admitted, snapshot.own)
            }
            _ => {}
        }
    }

    /// Whether its number has gone to a spare, by a later replacement than its own manifest knows of.
    fn is_ousted(&self) -> bool {
        self.spares.of(self.me) > self.snapshot.cells.machines.replaced_at(self.me)
    }

    /// Whether voters or the operator have admitted it, so that it may have served.
    fn has_begun(&self) -> bool {
        matches!(self.stage, Stage::Admitted | Stage::Ended)
    }

    /// Where an admission takes no vote, nothing ranks a process above the last. A node whose clock had gone back
    /// would take its dead predecessor for a successor.
    fn keeps_a_vector(&self) -> bool {
        self.snapshot.cells.defence != Defence::TrustSingleCopies
    }

    /// A process that was never admitted has done nothing, so it can go on as a later one.
    fn take_a_higher_number(&mut self) {
        let (Snapshot { own, cells, .. }, vector) = (&*self.snapshot, self.snapshot.vector());
        let own = own.above(vector.of(self.me), cells.generation, cells.number_at(self.started_at));
        (self.stage, self.votes) = (Stage::Asking, Votes::default());
        self.publish(own, vector.clone());
    }

    fn enter(&mut self, stage: Stage, own: ProcessNumber) {
        (self.stage, self.votes) = (stage, Votes::default());
        self.spares.record(self.me, self.snapshot.cells.machines.replaced_at(self.me));
        let mut vector = self.snapshot.vector().clone();
        vector.record(self.me, own);
        self.publish(own, vector);
    }

    fn publish(&mut self, own: ProcessNumber, vector: CrashVector) {
        let is_admitted = match self.stage {
            Stage::Asking | Stage::Announced => !self.keeps_a_vector(),
            Stage::Admitted => true,
            Stage::Ended => false,
        };
        let cells = Arc::clone(&self.snapshot.cells);
        self.snapshot = Arc::new(Snapshot::new(own, is_admitted, cells, vector));
    }
}

impl Snapshot {
    /// What to send back in place of handling a message that must have no effect.
    ///
    /// That is a store whose sender has a successor, since a revocation drains only the latest processes. It is also a
    /// pull from another generation. The checks of one never learn of the processes of the other, so no epoch may
    /// have members in both.
    ///
    /// Other requests are answered. A process that is about to be admitted looks like a replaced one, and its first
    /// clients would be refused. It can use no reply until then, and so sends no store.
    #[inline]
    pub fn refusal(
        &self,
        (from, process): (NodeId, ProcessId),
        message: &Message,
    ) -> Option<Message> {
        match *message {
            Message::Request { round, request: Request::Store { .. }, .. }
                if !self.is_latest(from, process) =>
            {
                Some(Message::Reply { round, reply: Err(Refusal::Recovering) })
            }
            Message::Pull { round, shard, generation, .. } if generation != self.own.epoch => {
                Some(Message::Page { round, shard, generation: self.own.epoch, page: None })
            }
            _ => None,
        }
    }
}
