//! The nodes' leases: their probes take packets too.

use pawl_core::{INTERVAL, NodeId};

use super::network::{End, Lane, Payload, Way};
use super::{Crowd, Event, NODES};
use crate::leasing::begin_first_generation;

impl Crowd {
    pub fn use_leases(&mut self) {
        let cell = pawl_core::Cell::of_equals((0..).take(self.machines.len()));
        let planned = pawl_core::Cells::new(pawl_core::Defence::Majority, vec![cell]);
        begin_first_generation(self.machines.iter_mut().map(|it| &mut it.node.leasing), &planned);
        (0..NODES).for_each(|id| self.poll_lease(id));
    }

    pub(super) fn on_lease_due(&mut self, id: NodeId) {
        let now = self.now();
        if self.machine(id).lease_at.take_if(|at| *at <= now).is_some() {
            self.poll_lease(id);
        }
    }

    pub(super) fn on_lease_packet(&mut self, id: NodeId, way: Way, payloads: Vec<Payload>) {
        let (End::Node(from), now) = (way.from, self.now()) else { unreachable!("it is a node") };
        for payload in payloads {
            let leasing = &mut self.machine(id).node.leasing;
            leasing.set_time(now);
            match payload {
                Payload::LeaseProbe(probe) => {
                    let echo = leasing.on_probe(from, *probe).expect("no node is replaced");
                    self.write(way.back(), Payload::LeaseEcho(Box::new(echo)));
                }
                Payload::LeaseEcho(echo) => leasing.on_echo(from, *echo),
                _ => unreachable!("its link carries nothing else"),
            }
        }
        self.poll_lease(id);
    }

    fn poll_lease(&mut self, id: NodeId) {
        let (now, machine) = (self.now(), self.machine(id));
        machine.node.leasing.set_time(now);
        for (voter, probe) in machine.node.leasing.poll() {
            let way = Way { from: End::Node(id), to: End::Node(voter), lane: Lane::Lease(id) };
            self.write(way, Payload::LeaseProbe(Box::new(probe)));
        }
        self.set_lease_timer(id);
    }

    fn set_lease_timer(&mut self, id: NodeId) {
        let (now, machine) = (self.now(), &mut self.machines[usize::from(id)]);
        machine.node.leasing.set_time(now);
        let wait = machine.node.leasing.until_next_check().unwrap_or(INTERVAL).min(INTERVAL);
        if machine.lease_at.is_none_or(|set| now + wait < set) {
            machine.lease_at = Some(now + wait);
            self.agenda.add(wait, Event::LeaseDue(id));
        }
    }
}
