//! A script's operator.

use std::sync::Arc;

use pawl_core::{
    Finding, Inquiry, KeptDisk, Log, Membership, Message, Micros, NodeId, Order, Outbox,
    PasswordId, QuorumRule, RackId,
};
use pawl_operator_core::{
    Dispute, Goal, Issuer, Objection, Procedure, Revival, SalvageChoices, Step, Tenure,
};

use super::{ALL, NOTARIES, Script};
use crate::Image;
use crate::disk::Disk;

/// As between the polls of a real command.
const STEP: Micros = 30_000;

impl Script {
    /// A shard with counted quorums and no notaries, as [`Script::initialised`] leaves it.
    pub fn serving(replicas: NodeId, write: usize) -> Script {
        let membership = Membership::counted(&Vec::from_iter(0..replicas), write);
        Script::initialised(membership.expect("the sizes are safe"))
    }

    /// Five replicas, for a test with many keys.
    pub fn serving_with_buckets(buckets: u16) -> Script {
        let membership = Membership::counted(&ALL, 4).expect("the sizes are safe");
        Script::with_buckets(ALL.len(), membership, buckets).initialise()
    }

    /// Five replicas in these racks, with quorums by rack and three notaries.
    pub fn with_notaries(racks: [RackId; 5]) -> Script {
        let rack_of = |node: NodeId| racks.get(usize::from(node)).copied().unwrap_or(node);
        let membership = Membership::new(&ALL, &NOTARIES, QuorumRule::ByRack, rack_of);
        Script::initialised(membership.expect("there are three racks"))
    }

    /// A shard that serves, and in which every member has settled the value "old".
    pub fn initialised(membership: Membership) -> Script {
        Script::new(membership).initialise()
    }

    /// Runs `init`, and then writes "old".
    pub fn initialise(mut self) -> Script {
        let all = self.membership().members().to_vec();
        assert_eq!(self.operate(Goal::Init, &all), Step::Done);
        self.write(0, "old", &all);
        self
    }

    /// What a salvage of these members would list, if this password were revoked.
    pub fn revivals(
        &self,
        choices: SalvageChoices,
        revoked: PasswordId,
        nodes: &[NodeId],
    ) -> Vec<Revival> {
        let reports = self.reports(nodes);
        let found = choices.revivals(&self.ledger, self.membership(), &reports, |node, inquiry| {
            let node = &self.nodes[usize::from(node)];
            Some(node.replicas[0].as_ref()?.inquire(inquiry, &node.disk, |it| it == revoked).1)
        });
        found.expect("every member answers")
    }

    /// What a salvage of these members would ask the operator.
    pub fn objections(&self, choices: SalvageChoices, nodes: &[NodeId]) -> Vec<Objection> {
        let reports = self.reports(nodes);
        let ask = self.brought.beside(|node, it| self.inquire(node, it), |_| false);
        let found = choices.objections(
            &self.ledger,
            &self.keeper.notes,
            self.membership(),
            &reports,
            &self.brought,
            ask,
        );
        found.expect("every member answers")
    }

    /// The keeper asks these nodes how far their disks have got.
    pub fn take_notes(&mut self, nodes: &[NodeId]) {
        self.operators_clock += STEP;
        for (id, report) in self.checked_reports(nodes) {
            self.nodes[usize::from(id)].show_disk(
                &mut self.keeper,
                &[report],
                self.operators_clock,
            );
        }
    }

    /// What a salvage of these members would change in its base, which is nothing unless it is a redo.
    pub fn disputes(&self, choices: SalvageChoices, nodes: &[NodeId]) -> Vec<Dispute> {
        let reports = self.reports(nodes);
        let ask = self.brought.beside(|node, it| self.inquire(node, it), |_| false);
        choices.disputes(&self.ledger, &reports, &self.brought, ask).expect("every member answers")
    }

    /// As `--disk` does, with the folder of a machine that was this node.
    pub fn bring(&mut self, node: NodeId, image: Image) {
        let tenure = Tenure { node, own: 0..u64::MAX, successors: 0..0 };
        let (disk, settings) = (Disk::new(image), &self.settings);
        let own = Arc::new(KeptDisk::new(disk.load(0, settings), true));
        let kept =
            disk.kept(0).into_iter().filter_map(|it| disk.read_kept(0, it.salvage, settings));
        kept.chain([own]).for_each(|it| _ = self.brought.add(&self.ledger, &tenure, it));
    }

    /// As `pawl salvage` begins one, once the operator has agreed.
    pub fn salvage_with(&mut self, choices: SalvageChoices, nodes: &[NodeId]) -> Procedure {
        let (disputes, reports) = (self.disputes(choices, nodes), self.reports(nodes));
        choices.tell(&mut self.ledger, &reports);
        choices.procedure(self.membership(), 0, &reports).resolving(&disputes)
    }

    /// The members that a salvage would keep, if it would rather do without the `unwanted`.
    pub fn without_superfluous(&self, unwanted: &[NodeId]) -> Vec<NodeId> {
        let (membership, choices) = (self.membership(), SalvageChoices::default());
        let (reports, ask) =
            (self.reports(membership.members()), |node, it| self.inquire(node, it));
        let kept =
            choices.without_superfluous(&self.ledger, membership, &reports, unwanted, &[], ask);
        kept.expect("every member answers").into_iter().map(|it| it.0).collect()
    }

    fn inquire(&self, node: NodeId, inquiry: Inquiry) -> Option<Finding> {
        let node = &self.nodes[usize::from(node)];
        Some(
            node.replicas[0]
                .as_ref()?
                .inquire(inquiry, &node.disk, |it| Some(it) == node.revoked)
                .1,
        )
    }

    pub fn procedure(&self, goal: Goal) -> Procedure {
        Procedure::new(self.membership(), 0, goal)
    }

    /// A whole command, by an operator who can reach only `nodes`.
    pub fn operate(&mut self, goal: Goal, nodes: &[NodeId]) -> Step {
        self.carry_on(&mut self.procedure(goal), nodes)
    }

    /// Steps until the procedure is done or blocked, or is plainly getting nowhere.
    pub fn carry_on(&mut self, procedure: &mut Procedure, nodes: &[NodeId]) -> Step {
        for _ in 0..30 {
            match self.step(procedure, nodes) {
                Step::Send(orders) => self.obey(&orders, nodes),
                end => return end,
            }
        }
        self.step(procedure, nodes)
    }

    /// Steps until the procedure has recorded its vouch, and returns that undelivered.
    pub fn withhold_vouch(
        &mut self,
        procedure: &mut Procedure,
        nodes: &[NodeId],
    ) -> Vec<(NodeId, Order)> {
        for _ in 0..30 {
            let orders = self.next_orders(procedure, nodes);
            if orders.iter().any(|(_, order)| order.action.is_vouch()) {
                return orders;
            }
            self.obey(&orders, nodes);
        }
        panic!("the procedure never vouched");
    }

    /// One step, whose orders are not sent.
    pub fn next_orders(
        &mut self,
        procedure: &mut Procedure,
        nodes: &[NodeId],
    ) -> Vec<(NodeId, Order)> {
        match self.step(procedure, nodes) {
            Step::Send(orders) => orders,
            end => panic!("the procedure ended early: {end:?}"),
        }
    }

    /// Delivers the orders that are for `nodes`, and lets those nodes act on them together.
    pub fn obey(&mut self, orders: &[(NodeId, Order)], nodes: &[NodeId]) {
        for (node, order) in orders.iter().filter(|(node, _)| nodes.contains(node)) {
            let now = self.now;
            self.node(*node).obey(order, now);
        }
        self.connect(nodes);
    }

    /// Delivers the orders, and lets nobody act on them yet.
    pub fn hand_over(&mut self, orders: &[(NodeId, Order)]) {
        for (node, order) in orders {
            let now = self.now;
            self.node(*node).obey(order, now);
        }
    }

    /// Lets a member that gathers ask for so many pages, one at a time, and take them in.
    pub fn copy_pages(&mut self, node: NodeId, pages: usize) {
        for _ in 0..pages {
            let (now, mut out) = (self.now, Unpipelined(Vec::new()));
            self.node(node).poll(0, now, &[], &mut out);
            super::flush(self.node(node), now, &mut out.0);
            self.post(node, out.0);
            self.exchange_all(|envelope| envelope.from == node);
        }
    }

    /// Moves the operator's clock on by one step. The nodes' clocks stay as they are.
    pub fn tick(&mut self, procedure: &mut Procedure) {
        self.operators_clock += STEP;
        procedure.set_time(self.operators_clock);
    }

    pub fn issuer(&mut self) -> Issuer {
        self.operators_clock += STEP;
        Issuer::new(self.operators_clock, 0)
    }

    pub fn step(&mut self, procedure: &mut Procedure, nodes: &[NodeId]) -> Step {
        self.tick(procedure);
        procedure.set_issuer(self.shared_issuer.unwrap_or(Issuer::new(self.operators_clock, 0)));
        let reports = self.checked_reports(nodes);
        procedure.set_broken_links(self.cuts.iter().copied());
        procedure.step(&mut self.ledger, &reports)
    }
}

struct Unpipelined(Vec<(NodeId, Message)>);

impl Outbox for Unpipelined {
    fn send(&mut self, to: NodeId, message: Message) {
        self.0.push((to, message));
    }

    fn has_room_for_page(&self, _: NodeId) -> bool {
        false
    }
}
