//! A script's members forget their tombstones only when the test says so.

use pawl_core::NodeId;

use super::Script;

impl Script {
    /// Lets `node` forget what it can, by copying `peers`. Every member hears of the limit.
    pub fn collect(&mut self, node: NodeId, peers: &[NodeId]) {
        let period = self.settings.collection_period;
        // The first scan finds the tombstones, and the second finds them a period old.
        for _ in 0..2 {
            self.wait(period);
            self.scan(node);
        }
        // It must go no further without the limit.
        self.poll(node, &[]);
        self.sweep(node);
        self.exchange_all(|envelope| envelope.from == node);
        // It is told that they hold the same, so that it does not catch up instead.
        let (mut hints, own) = (self.reports(peers), self.reports(&[node])[0].1);
        hints.iter_mut().for_each(|(_, report)| report.digest = own.digest);
        self.converse(node, &hints);
        self.finish_scan(node);
        self.wait(period / 2);
        self.scan(node);
    }

    /// Lets `node` ask the first of the `peers` that it chooses for one page, and take that in.
    pub fn recover_one_page(&mut self, node: NodeId, peers: &[NodeId]) {
        let hints = self.claim_serving(peers);
        self.poll(node, &hints);
        self.exchange_all(|envelope| envelope.from == node);
    }

    fn scan(&mut self, node: NodeId) {
        self.poll(node, &[]);
        self.finish_scan(node);
    }

    fn finish_scan(&mut self, node: NodeId) {
        while self.nodes[usize::from(node)].wants_another_turn(0) {
            self.poll(node, &[]);
        }
    }
}
