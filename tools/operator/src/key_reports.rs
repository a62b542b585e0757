//! Asks the nodes which keys they use.

use std::collections::BTreeMap;
use std::thread;

use pawl_core::NodeId;
use pawl_plan::KeyReports as Reports;

use crate::caller::Caller;
use crate::fleet::Fleet;

#[derive(Default)]
pub(crate) struct KeyCallers(BTreeMap<NodeId, Caller>);

impl KeyCallers {
    /// Asks each of them once.
    pub fn ask(&mut self, fleet: &Fleet, nodes: impl Iterator<Item = NodeId>) -> Reports {
        let credential = fleet.credential();
        let asked = thread::scope(|scope| {
            let asking = Vec::from_iter(nodes.map(|node| {
                let mut caller =
                    self.0.remove(&node).unwrap_or_else(|| Caller::new(credential, node));
                caller.credential = credential.clone();
                scope.spawn(move || (node, caller.keys().ok().flatten(), caller))
            }));
            Vec::from_iter(asking.into_iter().map(|it| it.join().expect("no caller panics")))
        });
        let mut reports = Reports::new();
        for (node, report, caller) in asked {
            self.0.insert(node, caller);
            reports.extend(report.map(|it| (node, it)));
        }
        reports
    }
}

/// Of the nodes that have answered the fleet's survey.
pub(crate) fn of_present_nodes(fleet: &Fleet) -> Reports {
    KeyCallers::default().ask(fleet, fleet.survey.present().map(|(node, _)| node))
}
