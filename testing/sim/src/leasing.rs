//! One process's lease, and the clock that it goes by.

use std::sync::Arc;

use pawl_core::{
    Advice, Cells, Gate, Lease, LeaseEcho, LeaseProbe, LeaseReport, Micros, NodeId, OwnProcess,
    ProcessId, Roll, Snapshot, Term,
};

#[derive(Clone, Hash)]
pub struct Leasing {
    pub process: ProcessId,
    /// `None` in a cluster without leases.
    lease: Option<Box<Lease>>,
    /// Of its clock, in percent.
    pub rate: Micros,
    /// The voters that its probes do not reach.
    pub unheard_by: Vec<NodeId>,
    /// In hundredths of a microsecond, and the true time at which it read so.
    clock: (u64, Micros),
}

/// Of all the nodes, in order.
pub fn begin_first_generation<'a>(
    all: impl Iterator<Item = &'a mut Leasing>,
    planned: &Cells,
) -> Cells {
    let mut all = Vec::from_iter((0..).zip(all));
    all.iter_mut().for_each(|(id, leasing)| leasing.adopt(*id, planned, 0));
    let reports = Vec::from_iter(all.iter().filter_map(|it| Some((it.0, it.1.report()?))));
    let first = planned.with_new_generation(&reports, 0);
    all.iter_mut().for_each(|(id, leasing)| leasing.adopt(*id, &first, 0));
    first
}

impl OwnProcess for Leasing {
    fn snapshot(&mut self) -> Option<&Arc<Snapshot>> {
        self.lease.as_mut()?.snapshot()
    }

    fn merge(&mut self, vector: &Roll) {
        self.lease.iter_mut().for_each(|lease| lease.merge(vector));
    }
}

impl Leasing {
    pub fn new(process: ProcessId) -> Leasing {
        Leasing { process, lease: None, rate: 100, unheard_by: Vec::new(), clock: (0, 0) }
    }

    pub fn adopt(&mut self, node: NodeId, cells: &Cells, unix_time: Micros) {
        let new = || Box::new(Lease::new(node, self.process.into(), cells, unix_time));
        self.lease.get_or_insert_with(new).adopt(cells);
    }

    pub fn on_advice(&mut self, advice: &Advice) {
        self.lease.iter_mut().for_each(|lease| lease.on_advice(advice));
    }

    pub fn set_time(&mut self, now: Micros) {
        if self.lease.is_some() {
            self.clock = (self.clock.0 + (now - self.clock.1) * self.rate, now);
        }
    }

    pub fn gate(&self) -> Gate {
        self.term().gate(self.now())
    }

    pub fn term(&self) -> Term {
        self.lease.as_deref().map_or(Term::ENDLESS, Lease::term)
    }

    /// A sleep ends after the true time, whatever the clock's rate.
    pub fn until_next_check(&self) -> Option<Micros> {
        Some(self.lease.as_ref()?.wake_at(self.now())?.saturating_sub(self.now()).max(100))
    }

    pub fn latest(&self, node: NodeId) -> ProcessId {
        self.lease.as_ref().map_or(0, |lease| lease.latest(node))
    }

    pub fn is_latest(&self, node: NodeId, process: ProcessId) -> bool {
        self.lease.is_none() || self.latest(node) == process
    }

    pub fn has_ended(&self) -> bool {
        self.lease.as_deref().is_some_and(Lease::has_ended)
    }

    pub fn report(&self) -> Option<LeaseReport> {
        Some(self.lease.as_ref()?.report(self.now()))
    }

    pub fn poll(&mut self) -> Vec<(NodeId, LeaseProbe)> {
        let now = self.now();
        self.lease.as_mut().map_or(Vec::new(), |lease| lease.poll(now))
    }

    pub fn on_probe(&mut self, from: NodeId, probe: LeaseProbe) -> Option<LeaseEcho> {
        let now = self.now();
        self.lease.as_mut()?.on_probe(from, probe, now)
    }

    pub fn on_echo(&mut self, from: NodeId, echo: LeaseEcho) {
        let now = self.now();
        self.lease.as_mut().expect("it has sent a probe").on_echo(from, echo, now);
    }

    pub fn on_hang_up(&mut self, node: NodeId, process: ProcessId) {
        self.lease.iter_mut().for_each(|lease| lease.on_hang_up(node, process));
    }

    fn now(&self) -> Micros {
        self.clock.0 / 100
    }
}
