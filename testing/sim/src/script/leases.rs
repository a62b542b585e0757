//! A script whose nodes hold leases.

use pawl_core::{Electorate, INTERVAL, Message, Micros, NodeId, ProcessId, Unchecked, Voter};

use super::Script;

impl Script {
    /// Every node has one vote.
    pub fn with_leases(mut self) -> Script {
        let all = Vec::from_iter(0..self.nodes.len() as NodeId);
        let planned = Electorate::new(all.iter().map(|&node| Voter { node, votes: 1 }).collect());
        let report = |&id: &NodeId| {
            let leasing = &mut self.node(id).leasing;
            leasing.adopt(id, &planned, 0);
            Some((id, leasing.report()?))
        };
        let first = planned.with_new_generation(&Vec::from_iter(all.iter().filter_map(report)), 0);
        all.iter().for_each(|&id| self.node(id).leasing.adopt(id, &first, 0));
        self.electorate = Some(first);
        self.renew_leases(&all, INTERVAL);
        self
    }

    /// Lets this much time pass, in which `nodes` get one another's probes.
    pub fn renew_leases(&mut self, nodes: &[NodeId], time: Micros) {
        for _ in 0..time / INTERVAL {
            self.wait(INTERVAL);
            nodes.iter().for_each(|&asker| self.probe(asker, |voter| nodes.contains(&voter)));
        }
    }

    /// From now on, the probes of this node's present life reach only these voters.
    pub fn isolate_lease(&mut self, node: NodeId, heard_by: &[NodeId]) {
        let others = (0..self.nodes.len() as NodeId).filter(|it| !heard_by.contains(it));
        self.node(node).leasing.unheard_by = others.collect();
    }

    /// What leaves `node` in place of a reply that it has just made.
    pub(super) fn after_check(
        &mut self,
        node: NodeId,
        (asker, process): (NodeId, Option<ProcessId>),
        reply: Message,
    ) -> Option<Message> {
        if self.electorate.is_none() || !reply.needs_a_check(asker == node && process.is_some()) {
            return Some(reply);
        }
        let has_passed = self.passes_a_check(node);
        reply.after_check(
            has_passed,
            process.is_none_or(|it| self.node(node).leasing.is_latest(asker, it)),
        )
    }

    /// Only the lease's own clock moves meanwhile, and only for as long as it takes to try every voter.
    pub(super) fn passes_a_check(&mut self, node: NodeId) -> bool {
        let Some(check) = self.node(node).leasing.want_next_check() else { return true };
        let mut unchecked = Unchecked::default();
        unchecked.hold(check, ());
        for _ in 0..self.nodes.len() {
            self.node(node).leasing.await_next_check();
            self.probe(node, |_| true);
            if let Some(released) = unchecked.release(self.node(node).leasing.gate()) {
                return released.has_passed;
            }
        }
        false
    }

    fn probe(&mut self, asker: NodeId, is_reached: impl Fn(NodeId) -> bool) {
        for (voter, probe) in self.node(asker).leasing.poll() {
            if is_reached(voter)
                && !self.node(asker).leasing.unheard_by.contains(&voter)
                && let Some(echo) = self.node(voter).leasing.on_probe(asker, probe)
            {
                self.node(asker).leasing.on_echo(voter, echo);
            }
        }
    }

    /// As a virtual machine's may, while it is frozen.
    pub fn stop_lease_clock(&mut self, node: NodeId) {
        self.node(node).leasing.rate = 0;
    }
}
