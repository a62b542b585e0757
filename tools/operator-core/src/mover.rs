//! The operator's side of moving one shard, which serves throughout.
//!
//! A membership is made *complete* as a record is: a write quorum of its own has it, and is then
//! seen to be the same incarnations. From then on every read quorum of the membership before it
//! includes a member that refuses to act under that one.
//!
//! 1. *Preparing* lasts until the new side has recovered, so that the next step stalls no write.
//! 2. Once *Joint* is complete, no write can complete on the old side alone. The new side then
//!    copies an old read quorum, and so has all those that did.
//! 3. Once *Committed* is complete, no operator can call the move off. The copy is repeated, since a
//!    member's copy counts only under one membership. It finds little to fetch.
//! 4. Once *Handover* is complete, nobody reads or recovers from the old side, so it can go.
//!
//! Nothing but the membership itself is remembered, so a new run simply repeats the current step.

use pawl_core::{
    Action, Epoch, Incarnation, Membership, MoveStage, NodeId, Order, Report, ShardId, Standing,
    serving_peers,
};

use super::{Issuer, Ledger, Reports};

/// A round begins again with other members if it has stood still for this many steps.
const MOST_STEPS: u32 = 20;

#[derive(Clone, Debug, Hash)]
pub struct Mover {
    shard: ShardId,
    issuer: Issuer,
    round: Option<Round>,
    written_off: Vec<NodeId>,
    failing: Vec<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum MoveStep {
    /// Save the ledger, send these (there may be none), and step again with new reports.
    Send(Vec<(NodeId, Order)>),
    /// Record this as the shard's membership, then send it to the nodes and step again with it.
    Issue(Membership),
    /// No move is under way, and a write quorum serves.
    Done,
}

#[derive(Clone, Debug, Hash)]
enum Round {
    Confirming { ballot: Epoch, members: Vec<(NodeId, Incarnation)>, steps: u32 },
    Copying { ballot: Epoch },
}

impl Mover {
    /// Carries on with whatever move the membership shows. [`Membership::preparing_for`] begins one.
    pub fn new(shard: ShardId) -> Mover {
        Mover {
            shard,
            issuer: Issuer::default(),
            round: None,
            written_off: Vec::new(),
            failing: Vec::new(),
        }
    }

    /// These nodes are being retired, and may be dead. One may keep its seat for a step, while a notary
    /// leaves in order to come back as a replica. The shard is no less durable for that than it was, so
    /// the step does not wait for its disk. It still counts toward no quorum unless it serves.
    pub fn writing_off(self, nodes: impl IntoIterator<Item = NodeId>) -> Mover {
        Mover { written_off: Vec::from_iter(nodes), ..self }
    }

    pub fn set_issuer(&mut self, issuer: Issuer) {
        self.issuer = issuer;
    }

    /// Names the nodes whose disks may never have a whole copy, though they may take writes. This only
    /// decides whom to wait for once there are enough without them, so a wrong list is safe.
    pub fn set_failing_disks(&mut self, nodes: Vec<NodeId>) {
        self.failing = nodes;
    }

    /// `membership` is the latest that the operator has recorded, and only this mover may change it.
    pub fn step(
        &mut self,
        ledger: &mut Ledger,
        membership: &Membership,
        reports: Reports,
    ) -> MoveStep {
        let (_, serving) = serving_peers(reports);
        let is_current = |(node, report): &&(NodeId, Report)| {
            serving.contains(node) && report.membership == membership.number()
        };
        let current: Vec<_> = reports.iter().filter(is_current).copied().collect();
        let is_up = |node| current.iter().any(|it| it.0 == node);
        let is_ready = |has: &dyn Fn(NodeId) -> bool| {
            is_new_side_ready(membership, reports, has, &self.written_off, &self.failing)
        };
        let is_time = match (membership.moving(), &mut self.round) {
            (None, _) if membership.is_write_quorum(is_up) => return MoveStep::Done,
            (None, _) => false,
            (Some((MoveStage::Preparing, _)), _) => is_ready(&is_up),
            (Some(_), None) if membership.is_write_quorum(is_up) => {
                let members = current.iter().map(|(node, it)| (*node, it.incarnation)).collect();
                self.round = Some(Round::Confirming {
                    ballot: ledger.next_ballot(self.issuer),
                    members,
                    steps: 0,
                });
                false
            }
            (Some(_), None) => false,
            // Only the incarnations of the first round are sent this ballot.
            (Some((stage, _)), Some(Round::Confirming { ballot, steps, .. })) => {
                let has_confirmed =
                    |node| current.iter().any(|it| it.0 == node && it.1.obeyed == *ballot);
                let is_complete = membership.is_write_quorum(has_confirmed);
                *steps += 1;
                if is_complete && stage != MoveStage::Handover {
                    self.round = Some(Round::Copying { ballot: ledger.next_ballot(self.issuer) });
                } else if *steps > MOST_STEPS {
                    self.round = None;
                }
                is_complete && stage == MoveStage::Handover
            }
            // One that restarts after this recovers from the old side, which is as good as a copy.
            (Some(_), Some(Round::Copying { ballot })) => {
                let has_copied =
                    |node| current.iter().any(|it| it.0 == node && it.1.obeyed == *ballot);
                is_ready(&has_copied)
            }
        };
        if is_time {
            self.round = None;
            return MoveStep::Issue(membership.advanced());
        }
        MoveStep::Send(self.orders(membership, &current))
    }

    fn orders(&self, membership: &Membership, current: Reports) -> Vec<(NodeId, Order)> {
        let (shard, number) = (self.shard, membership.number());
        let order = |&(node, Report { incarnation, obeyed, .. }): &(NodeId, Report)| {
            let (ballot, action) = match self.round.as_ref()? {
                Round::Confirming { ballot, members, .. }
                    if members.contains(&(node, incarnation)) =>
                {
                    (*ballot, Action::Confirm { membership: number })
                }
                Round::Copying { ballot } if membership.destination().members().contains(&node) => {
                    (*ballot, Action::Copy { membership: number })
                }
                _ => return None,
            };
            (obeyed < ballot).then_some((node, Order { shard, incarnation, ballot, action }))
        };
        current.iter().filter_map(order).collect()
    }
}

/// Safety needs a write quorum. The rest keeps the shard as durable as it was, and leaves behind no
/// member that is there and could keep up.
fn is_new_side_ready(
    membership: &Membership,
    reports: Reports,
    has: &dyn Fn(NodeId) -> bool,
    written_off: &[NodeId],
    failing: &[NodeId],
) -> bool {
    let new = membership.destination();
    let is_on_its_way = |(node, report): &(NodeId, Report)| {
        let has_bad_disk = failing.contains(node) && new.replicas().contains(node);
        let is_able =
            !(has_bad_disk || matches!(report.standing, Standing::Serving { writable: false, .. }));
        new.members().contains(node) && is_able && !report.standing.is_stranded() && !has(*node)
    };
    new.is_write_quorum(has)
        && new.has_enough_disks(|node| has(node) || written_off.contains(&node))
        && !reports.iter().any(is_on_its_way)
}
