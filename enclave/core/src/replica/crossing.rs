//! A life that served with a roll, and has missed the copy of a move.
//!
//! It has forgotten nothing, but it may have been outlived on the old side, where no quorum of the new side
//! would show that. So it answers nobody until it has the roll of a *sponsor*: a member of the new side
//! that knows every life which the sides before it admitted.

use super::Context;
use super::serving::Serving;
use crate::timing::{INTERVAL, is_due};
use crate::voters::Voters;
use crate::{Message, Micros, NodeId, Page, Pull, Report, RoundId};

#[derive(Clone, Hash)]
pub(super) struct Crossing {
    pub serving: Serving,
    /// Of the requests under the present membership.
    round: Option<RoundId>,
    asked_at: Option<Micros>,
    refused: Voters,
    pub lacks_sponsor: bool,
}

impl Crossing {
    pub fn new(serving: Serving) -> Crossing {
        let (round, asked_at, refused) = Default::default();
        Crossing { serving, round, asked_at, refused, lacks_sponsor: false }
    }

    pub fn on_new_membership(&mut self) {
        self.serving.on_new_membership();
        (self.round, self.asked_at, self.refused) = Default::default();
    }

    /// Whether this is a sponsor's answer.
    pub fn on_page(&mut self, from: NodeId, round: RoundId, page: Option<&Page>) -> bool {
        let is_answer = self.round == Some(round);
        if is_answer && page.is_none() {
            self.refused.insert(from);
        }
        is_answer && matches!(page, Some(Page::WithRoll(..)))
    }

    pub fn poll(&mut self, peers: &[(NodeId, Report)], context: &mut Context) {
        let (epoch, membership, now) = (self.serving.epoch(), context.membership, context.now);
        let serving = peers.iter().filter(|it| it.1.standing.serving_epoch() == Some(epoch));
        // One that is out of sight may yet be a sponsor, and then the shard needs no salvage.
        let may_sponsor = |&node: &NodeId| {
            let is_serving = serving.clone().any(|it| it.0 == node);
            let is_in_sight = peers.iter().any(|it| it.0 == node);
            node != context.me.node && !self.refused.contains(node) && (is_serving || !is_in_sight)
        };
        self.lacks_sponsor = !membership.side().members().iter().any(may_sponsor);
        if self.asked_at.is_some_and(|at| !is_due(at.saturating_add(INTERVAL), INTERVAL, now)) {
            return;
        }
        let round = *self.round.get_or_insert_with(|| context.unique.draw());
        let (shard, source) = (context.me.shard, context.serving_in(epoch));
        for &(node, _) in serving.filter(|it| it.1.membership == membership.number()) {
            self.asked_at = Some(now);
            context.out.send(node, Message::Pull { round, shard, source, pull: Pull::Sponsor });
        }
    }
}
