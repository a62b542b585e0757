//! One process's place in its cell, and the clock that it goes by.

use std::sync::Arc;

use pawl_core::{
    AdmissionMessage, Cells, CrashVector, Micros, NodeId, OwnProcess, Process, ProcessId,
    ProcessReport, Snapshot, TICK,
};

#[derive(Clone, Hash)]
pub struct CellState {
    pub process: ProcessId,
    /// `None` where the test gives the nodes no cells, so that each is admitted and nothing is checked.
    own: Option<(NodeId, Box<Process>)>,
    polled_at: Option<Micros>,
    /// Of its clock, in percent.
    pub rate: Micros,
    /// The voters that its signals and checks do not reach.
    pub unheard_by: Vec<NodeId>,
    /// In hundredths of a microsecond, and the true time at which it read so.
    clock: (u64, Micros),
}

/// What the status loops say to each other about processes.
#[derive(Clone, Debug)]
pub enum Signal {
    Admission(AdmissionMessage),
    /// Of the receiver's status.
    Poll(ProcessId),
    Vector(CrashVector),
}

/// Of all the nodes, in order.
pub fn begin_first_generation<'a>(
    all: impl Iterator<Item = &'a mut CellState>,
    planned: &Cells,
) -> Cells {
    let mut all = Vec::from_iter((0..).zip(all));
    all.iter_mut().for_each(|(id, cell_state)| cell_state.adopt(*id, planned, 0));
    let reports = Vec::from_iter(all.iter().filter_map(|it| Some((it.0, it.1.report()?))));
    let first = planned.with_new_generation(&reports, 0);
    all.iter_mut().for_each(|(id, cell_state)| cell_state.adopt(*id, &first, 0));
    first
}

impl OwnProcess for CellState {
    fn snapshot(&mut self) -> Option<&Arc<Snapshot>> {
        self.known()
    }

    fn merge(&mut self, vector: &CrashVector) {
        self.own.iter_mut().for_each(|(_, own)| own.merge(vector));
    }
}

impl CellState {
    pub fn new(process: ProcessId) -> CellState {
        CellState {
            process,
            own: None,
            polled_at: None,
            rate: 100,
            unheard_by: Vec::new(),
            clock: (0, 0),
        }
    }

    pub fn adopt(&mut self, node: NodeId, cells: &Cells, unix_time: Micros) {
        let new = || (node, Box::new(Process::new(node, self.process.into(), unix_time)));
        self.own.get_or_insert_with(new).1.adopt(Some(cells));
    }

    pub fn end(&mut self) {
        self.own.iter_mut().for_each(|(_, own)| own.end());
    }

    pub fn set_time(&mut self, now: Micros) {
        if self.own.is_some() {
            self.clock = (self.clock.0 + (now - self.clock.1) * self.rate, now);
        }
    }

    pub fn known(&self) -> Option<&Arc<Snapshot>> {
        Some(self.own.as_ref()?.1.snapshot())
    }

    pub fn is_admitted(&self) -> bool {
        self.known().is_none_or(|it| it.is_admitted)
    }

    pub fn has_ended(&self) -> bool {
        self.own.as_ref().is_some_and(|(_, own)| own.has_ended())
    }

    pub fn introduction(&self) -> Option<CrashVector> {
        self.own.as_ref()?.1.introduction()
    }

    pub fn number(&self) -> Option<pawl_core::ProcessNumber> {
        Some(self.introduction()?.entries().next()?.1)
    }

    pub fn report(&self) -> Option<ProcessReport> {
        Some(self.own.as_ref()?.1.report(self.now()))
    }

    /// Gives what is due to the voters that hear it.
    pub fn poll(&mut self) -> Vec<(NodeId, Signal)> {
        let now = self.now();
        let Some((me, own)) = &mut self.own else { return Vec::new() };
        let requests = own.poll(now).into_iter().map(|(to, it)| (to, Signal::Admission(it)));
        let mut due = Vec::from_iter(requests);
        if self.polled_at.is_none_or(|at| now >= at + TICK) {
            self.polled_at = Some(now);
            let cells = &own.snapshot().cells;
            let voters = cells.cell_of(*me).into_iter().flat_map(|cell| cells.voters_of(cell));
            due.extend(voters.filter(|it| it != me).map(|it| (it, Signal::Poll(self.process))));
        }
        due.retain(|(to, _)| !self.unheard_by.contains(to));
        due
    }

    /// Gives what to send back.
    pub fn receive(&mut self, from: NodeId, signal: Signal) -> Option<Signal> {
        let now = self.now();
        let (_, own) = self.own.as_mut()?;
        match signal {
            Signal::Admission(message) => own.receive(from, message, now).map(Signal::Admission),
            Signal::Poll(process) => own.on_heard(from, process, now).map(Signal::Vector),
            Signal::Vector(vector) => {
                own.merge(&vector);
                None
            }
        }
    }

    pub fn on_hang_up(&mut self, node: NodeId, process: ProcessId) {
        self.own.iter_mut().for_each(|(_, own)| own.on_hang_up(node, process));
    }

    fn now(&self) -> Micros {
        self.clock.0 / 100
    }
}
