//! A node whose reports are made once for all the peers that poll it.

use std::cell::RefCell;
use std::ops::{Deref, DerefMut};

use pawl_core::{Report, ShardId};

use crate::node::Node;

/// Any mutable access to the node drops the reports, so none is ever out of date.
#[derive(Clone)]
pub struct Polled {
    node: Node,
    reports: RefCell<Vec<Report>>,
}

impl Polled {
    pub fn report(&self, shard: ShardId) -> Option<Report> {
        let mut reports = self.reports.borrow_mut();
        let known = reports.iter().find(|report| report.shard == shard).copied();
        known.or_else(|| self.node.report(shard).inspect(|&report| reports.push(report)))
    }
}

impl From<Node> for Polled {
    fn from(node: Node) -> Polled {
        Polled { node, reports: RefCell::default() }
    }
}

impl Deref for Polled {
    type Target = Node;

    fn deref(&self) -> &Node {
        &self.node
    }
}

impl DerefMut for Polled {
    fn deref_mut(&mut self) -> &mut Node {
        self.reports.get_mut().clear();
        &mut self.node
    }
}
