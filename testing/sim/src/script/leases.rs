//! A script whose nodes hold leases.

use pawl_core::{Electorate, INTERVAL, Micros, NodeId, Voter};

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
            for &asker in nodes {
                let probes = self.node(asker).leasing.poll();
                for (voter, probe) in probes.into_iter().filter(|it| nodes.contains(&it.0)) {
                    if let Some(echo) = self.node(voter).leasing.on_probe(asker, probe) {
                        self.node(asker).leasing.on_echo(voter, echo);
                    }
                }
            }
        }
    }

    /// As a virtual machine's may, while it is frozen.
    pub fn stop_lease_clock(&mut self, node: NodeId) {
        self.node(node).leasing.rate = 0;
    }
}
