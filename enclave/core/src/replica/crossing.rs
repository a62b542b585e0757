//! A life that served with a roll, and has missed the copy of a move.
//!
//! It has forgotten nothing, but it may have been outlived on the old side, where no quorum of the new side
//! would show that. So it answers nobody until it has the roll of a *sponsor*: a member of the new side
//! that knows every life which the sides before it admitted.

use super::Context;
use super::serving::Serving;
use crate::flow::timing::{INTERVAL, is_due};
use crate::protocol::voters::Voters;
use crate::{Epoch, Message, Micros, NodeId, Page, Pull, Report, RoundId, Source};

/// A command that can do without this member has gone on by then. One that cannot is held up no longer.
const LONGEST_DELAY_OF_A_FENCE: Micros = 2 * crate::LATE_MEMBER_WAIT;

#[derive(Clone, Hash)]
pub(super) struct Crossing {
    pub serving: Serving,
    /// Of the requests under the present membership.
    round: Option<RoundId>,
    asked_at: Option<Micros>,
    refused: Voters,
    pub lacks_sponsor: bool,
    /// The last ballot that it has put off, and since when.
    put_off: (Epoch, Micros),
}

impl Crossing {
    pub fn new(serving: Serving) -> Crossing {
        let (round, asked_at, refused) = Default::default();
        Crossing { serving, round, asked_at, refused, lacks_sponsor: false, put_off: (0, 0) }
    }

    /// A fence would end its claim to remember the epoch, as a restart does. Orders are repeated, so it can
    /// wait for a sponsor first.
    pub fn puts_off_fence(&mut self, ballot: Epoch, now: Micros) -> bool {
        if self.put_off.0 < ballot {
            self.put_off = (ballot, now);
        }
        !self.lacks_sponsor && now.abs_diff(self.put_off.1) < LONGEST_DELAY_OF_A_FENCE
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
        let intact = peers.iter().filter(|it| it.1.remembered_epoch() == Some(epoch));
        // One that is out of sight may yet be a sponsor, and then the shard needs no salvage.
        let may_sponsor = |&node: &NodeId| {
            let is_intact = intact.clone().any(|it| it.0 == node);
            let is_in_sight = peers.iter().any(|it| it.0 == node);
            node != context.me.node && !self.refused.contains(node) && (is_intact || !is_in_sight)
        };
        self.lacks_sponsor = !membership.side().members().iter().any(may_sponsor);
        if self.asked_at.is_some_and(|at| !is_due(at.saturating_add(INTERVAL), INTERVAL, now)) {
            return;
        }
        let round = *self.round.get_or_insert_with(|| context.unique.draw());
        let (shard, source) = (context.me.shard, Source::Any);
        for &(node, _) in intact.filter(|it| it.1.membership == membership.number()) {
            self.asked_at = Some(now);
            let pull = Pull::Sponsor { epoch, membership: membership.number() };
            context.out.send(node, Message::Pull { round, shard, source, pull });
        }
    }
}
