//! A script's clients.

use std::sync::Arc;

use pawl_core::{
    Coordinator, Key, Message, Micros, NodeId, Operation, Outcome, OwnProcess, ProcessId, Reading,
    Record,
};

use super::checks::Outsider;
use super::{Round, Script, entropy};
use crate::node::Sent;

/// The register that a script reads and writes unless it names another.
pub const KEY: &[u8] = b"key";

/// A request that has been submitted.
#[derive(Clone, Copy, Debug, Hash)]
pub struct Job(pub(crate) NodeId);

#[derive(Clone, Hash)]
pub(super) struct Client {
    pub home: NodeId,
    /// That of its home, when it began.
    pub process: Option<ProcessId>,
    outsider: Outsider,
    coordinator: Coordinator,
    /// What its clock reads, except at a timeout.
    time: Micros,
    /// The latest that it has read, which paces its checks.
    latest: Micros,
    outcome: Option<Outcome>,
}

impl Script {
    /// Sets the clock of the next request's coordinator. It is otherwise 0, and plays no part in the order of tags.
    pub fn at_time(&mut self, time: Micros) -> &mut Script {
        self.next_time = time;
        self
    }

    pub fn submit(&mut self, operation: Operation) -> Job {
        let job = Job((self.nodes.len() + self.clients.len()) as NodeId);
        let home = self.home.take().unwrap_or(job.0);
        let number = self.behind.take().unwrap_or(self.membership().number());
        let coordinator = match self.after.take() {
            Some(earlier) => self.client(earlier).coordinator.clone(),
            None => Coordinator::new(&self.settings_with(number), home, entropy(job.0, 0)),
        };
        let home_in_a_cell = self.nodes.get(usize::from(home)).filter(|_| self.cells.is_some());
        let process = home_in_a_cell.map(|node| node.cell_state.process);
        let time = std::mem::take(&mut self.next_time);
        self.clients.push(Arc::new(Client {
            home,
            process,
            outsider: Outsider::default(),
            coordinator,
            time,
            latest: time,
            outcome: None,
        }));
        self.submit_to(job, operation);
        job
    }

    /// Gives a request's coordinator another, whose outcome takes the place of the first's.
    pub fn submit_to(&mut self, job: Job, operation: Operation) {
        let client = Arc::make_mut(&mut self.clients[usize::from(job.0) - self.nodes.len()]);
        let time = client.time;
        client.outcome = None;
        self.drive(job, |coordinator, out| coordinator.submit(0, 0, operation, time, out));
    }

    /// Lets `nodes` answer a write's first round, and leaves its stores in flight.
    pub fn begin_write(&mut self, version: u64, value: &str, nodes: &[NodeId]) -> Job {
        let job = self.submit(Operation::write(KEY, version, Some(value.as_bytes())));
        self.deliver(Round::Query, nodes);
        self.in_flight.retain(|envelope| envelope.round() != Round::Query);
        job
    }

    /// As [`Script::begin_write`], for any write, and however often it has to bid again.
    pub fn begin_change(&mut self, write: impl Into<Operation>, nodes: &[NodeId]) -> Job {
        let job = self.submit(write.into());
        self.bid(job, nodes);
        job
    }

    /// Takes a request as far as its next stores.
    pub fn bid(&mut self, job: Job, nodes: &[NodeId]) {
        self.deliver_for(job, Round::Query, nodes);
        while !self.in_flight.iter().any(|it| it.from == job.0 && it.round() == Round::Store) {
            assert_eq!(self.outcome(job), None);
            self.retry(job);
            self.deliver_for(job, Round::Query, nodes);
        }
        self.in_flight.retain(|it| it.from != job.0 || it.round() != Round::Query);
    }

    /// The members to which a request has something in flight.
    pub fn asked_by(&self, job: Job) -> Vec<NodeId> {
        self.in_flight.iter().filter(|it| it.from == job.0).map(|it| it.to).collect()
    }

    /// Delivers only what this request has sent.
    pub fn deliver_for(&mut self, job: Job, round: Round, nodes: &[NodeId]) {
        self.exchange_all(|it| it.from == job.0 && it.round() == round && nodes.contains(&it.to));
    }

    /// A whole write, which reaches `nodes` and no others.
    pub fn write(&mut self, version: u64, value: &str, nodes: &[NodeId]) -> Outcome {
        let job = self.begin_write(version, value, nodes);
        self.finish(job, nodes)
    }

    /// A whole delete, which only `nodes` hear of.
    pub fn delete(&mut self, version: u64, nodes: &[NodeId]) -> Outcome {
        let delete = Operation::write(KEY, version, None);
        let job = self.submit(delete);
        self.finish(job, nodes)
    }

    /// Leaves a read in flight to every member, so that any read quorum may answer it. Its first
    /// requests are lost, since a read turns to the other replicas and then to the notaries.
    pub fn begin_read(&mut self) -> Job {
        let job = self.submit(Operation::Read { key: Key::new(KEY) });
        for _ in 0..if self.membership().notaries().is_empty() { 1 } else { 2 } {
            self.in_flight.retain(|envelope| envelope.from != job.0);
            self.retry(job);
        }
        job
    }

    /// A whole read, which reaches `nodes` and no others. `None` if it is refused.
    pub fn read(&mut self, nodes: &[NodeId]) -> Option<String> {
        let job = self.submit(Operation::Read { key: Key::new(KEY) });
        let Outcome::Read(record) = self.finish(job, nodes) else { return None };
        let value = record.as_ref().and_then(Record::value).unwrap_or(b"nil");
        Some(String::from_utf8_lossy(value).into())
    }

    /// What the replica of `node` would tell a reader.
    pub fn reading(&self, node: NodeId) -> Option<Reading> {
        self.clone().node(node).replicas[0].as_ref()?.reading(KEY)
    }

    /// Runs a request to its end, retries and all. What it sends to other nodes is lost.
    pub fn finish(&mut self, job: Job, nodes: &[NodeId]) -> Outcome {
        for _ in 0..super::MOST_POLLS {
            self.exchange_all(|envelope| envelope.from == job.0 && nodes.contains(&envelope.to));
            self.in_flight.retain(|envelope| envelope.from != job.0);
            if let Some(outcome) = self.outcome(job) {
                return outcome.clone();
            }
            self.retry(job);
        }
        panic!("a request never ended");
    }

    /// Moves the coordinator's clock on to its next timeout.
    pub fn retry(&mut self, job: Job) {
        let Some(now) = self.client(job).coordinator.wake_at() else { return };
        self.drive_at(job, now, |coordinator, _, out| coordinator.tick(now, out));
    }

    /// Lets the coordinator time out. Of what it sends meanwhile, only its retraction is not lost.
    pub fn give_up(&mut self, job: Job) {
        let mut now = 0;
        while self.outcome(job).is_none() {
            now += 10_000_000;
            self.drive(job, |coordinator, out| {
                coordinator.tick(now, out);
                out.retain(|(_, message)| matches!(message, Message::Retract { .. }));
            });
        }
    }

    /// Gives the coordinator the latest membership.
    pub fn update(&mut self, job: Job) {
        let settings = Arc::clone(&self.settings);
        self.drive(job, |coordinator, out| coordinator.adopt(&settings, 0, out));
    }

    pub fn withdraw(&mut self, job: Job) {
        self.drive(job, |coordinator, _| coordinator.withdraw_writes());
    }

    pub fn outcome(&self, job: Job) -> Option<&Outcome> {
        self.client(job).outcome.as_ref()
    }

    pub fn is_acknowledged(&self, job: Job) -> bool {
        matches!(self.outcome(job), Some(Outcome::Written { .. }))
    }

    pub(super) fn reply_to_client(
        &mut self,
        from: (NodeId, ProcessId),
        to: NodeId,
        message: Message,
    ) {
        let time = self.client(Job(to)).time;
        self.drive_at(Job(to), time, |coordinator, own, out| {
            coordinator.on_message(from, message, own, time, out);
        });
    }

    fn client(&self, job: Job) -> &Client {
        &self.clients[usize::from(job.0) - self.nodes.len()]
    }

    fn drive(&mut self, job: Job, step: impl FnOnce(&mut Coordinator, &mut Sent)) {
        self.drive_at(job, self.client(job).time, |coordinator, _, out| step(coordinator, out));
    }

    fn drive_at(
        &mut self,
        job: Job,
        now: Micros,
        step: impl FnOnce(&mut Coordinator, &mut dyn OwnProcess, &mut Sent),
    ) {
        let client = Arc::make_mut(&mut self.clients[usize::from(job.0) - self.nodes.len()]);
        let (home, mut out, mut outcomes) = (client.home, Sent::new(), Vec::new());
        if let Some(cells) = &self.cells
            && let Some(any) =
                self.nodes.iter().filter_map(|it| it.cell_state.report()).map(|it| it.number).max()
        {
            client.outsider.follow(any, &Arc::new(cells.clone()), client.process.is_some());
        }
        let own: &mut dyn OwnProcess = match self.nodes.get_mut(usize::from(home)) {
            Some(node) if Some(node.cell_state.process) == client.process => {
                &mut Arc::make_mut(node).cell_state
            }
            _ => &mut client.outsider,
        };
        client.latest = client.latest.max(now);
        client.coordinator.send_checks(own, client.latest, &mut out);
        step(&mut client.coordinator, own, &mut out);
        client.coordinator.send_checks(own, client.latest, &mut out);
        client.coordinator.take_outcomes(&mut outcomes);
        if let Some((_, outcome)) = outcomes.pop() {
            client.outcome = Some(outcome);
        }
        self.post(job.0, out);
        if !self.holds_checks {
            self.deliver_checks(job.0, home);
        }
    }
}
