//! A member's own life and its roll, in a shard that is safe against clones. See [`crate::cell::roll`].
//!
//! A new life takes a number above any that it hears of, and asks the members that serve to *enrol* it.
//! Once a write quorum of them has, not counting its own node, it is *admitted*, and may recover.

use super::Context;
use crate::cell::roll::{Hearing, Life, Roll};
use crate::flow::timing::{INTERVAL, is_due};
use crate::protocol::voters::Voters;
use crate::{
    Epoch, Membership, MembershipNumber, Message, Micros, NodeId, Pull, Report, RoundId, Source,
    Standing,
};

#[derive(Clone, Hash)]
pub(super) struct Lives {
    me: NodeId,
    epoch: Epoch,
    /// `None` until a read quorum has told it which numbers are taken. With fewer it could not recover, and
    /// to announce itself would only put a life that still serves out of service.
    own: Option<Life>,
    answered: Voters,
    roll: Roll,
    /// The members that have shown this life on their rolls, under the present membership.
    enrollers: Voters,
    /// Of the requests to them.
    round: Option<RoundId>,
    is_admitted: bool,
    /// The membership under which a read quorum has witnessed it for a move, or it has been admitted by a write quorum.
    pub proven_under: Option<MembershipNumber>,
    ask_at: Option<Micros>,
}

/// What may be done with a page that came with a roll.
pub(super) struct Finding {
    /// Its sender is that member's latest life, and knows of this one.
    pub is_from_a_witness: bool,
    /// Whatever has been counted from other members is void.
    pub is_news: bool,
}

impl Lives {
    pub fn new(me: NodeId, epoch: Epoch) -> Lives {
        let (own, answered, roll, enrollers, round, proven_under, ask_at) = Default::default();
        Lives {
            me,
            epoch,
            own,
            answered,
            roll,
            enrollers,
            round,
            is_admitted: false,
            proven_under,
            ask_at,
        }
    }

    pub fn vouched(me: NodeId, epoch: Epoch, roll: Roll) -> Lives {
        Lives { own: roll.of(me), roll, is_admitted: true, ..Lives::new(me, epoch) }
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn roll(&self) -> &Roll {
        &self.roll
    }

    /// A later life of this member has been heard of. This one must end before it answers anything
    /// more, since its roll would pass it off as the later one.
    pub fn is_outlived(&self) -> bool {
        self.own.is_some() && self.own < self.roll.of(self.me)
    }

    pub fn is_admitted(&self) -> bool {
        self.is_admitted
    }

    /// If it waits to be admitted and a read quorum has enrolled it. Only then may the operator's word
    /// stand in for the rest.
    pub fn unadmitted(&self, membership: &Membership) -> Option<Standing> {
        let is_known = membership.is_read_quorum(|node| self.enrollers.contains(node));
        let life = self.own.filter(|_| is_known && !self.is_admitted)?;
        Some(Standing::Unadmitted { life, roll: self.roll.digest() })
    }

    /// `readmitted` has every life that the operator has let in during this epoch, and `reported` is the
    /// roll of the report that it has acted on. If those lives are news, that report may have counted
    /// enrollers which they have replaced, and the operator must see another.
    pub fn readmit(&mut self, readmitted: &Roll, reported: u64) {
        for (node, life) in readmitted.entries() {
            if self.enrol(node, life) {
                self.enrollers.remove(node);
            }
        }
        self.is_admitted = self.roll.digest() == reported;
    }

    pub fn on_new_membership(&mut self) {
        (self.enrollers, self.round) = Default::default();
    }

    /// Only what is asked from now on will count, and it may be asked at once.
    pub fn forget_enrollers(&mut self) {
        (self.enrollers, self.round, self.ask_at) = Default::default();
    }

    pub fn enrol(&mut self, node: NodeId, life: Life) -> bool {
        node != self.me && life.epoch == self.epoch && self.roll.enrol(node, life)
    }

    pub fn hear(&mut self, from: NodeId, round: RoundId, theirs: &Roll) -> Finding {
        if from == self.me || theirs.of(from).is_none_or(|life| life.epoch != self.epoch) {
            return Finding { is_from_a_witness: false, is_news: false };
        }
        let Hearing { is_outlived, renewed } = self.roll.hear(from, theirs);
        renewed.iter().for_each(|node| self.enrollers.remove(node));
        self.answered.insert(from);
        let is_from_a_witness =
            !is_outlived && self.own.is_some() && theirs.of(self.me) == self.own;
        if is_from_a_witness && self.round == Some(round) {
            self.enrollers.insert(from);
        }
        Finding { is_from_a_witness, is_news: !renewed.is_empty() }
    }

    /// Asks those that serve to enrol this life, until they all have.
    pub fn seek_enrolment(&mut self, peers: &[(NodeId, Report)], context: &mut Context) {
        let (membership, now) = (context.membership, context.now);
        if !self.is_admitted && membership.is_write_quorum(|node| self.enrollers.contains(node)) {
            (self.is_admitted, self.proven_under) = (true, Some(membership.number()));
        }
        if self.own.is_none() && membership.is_read_quorum(|node| self.answered.contains(node)) {
            let own = Life::after(self.roll.of(self.me), self.epoch, now, context.unique.draw());
            self.roll.enrol(self.me, own);
            (self.own, self.ask_at) = (Some(own), None);
        }
        self.ask_for_enrolment(peers, context);
    }

    /// Shows what a copy for a move would, that a read quorum knows no later life, and needs no disk for it.
    pub fn seek_proof(&mut self, peers: &[(NodeId, Report)], context: &mut Context) {
        let membership = context.membership;
        if membership.is_read_quorum(|node| node == self.me || self.enrollers.contains(node)) {
            self.proven_under = Some(membership.number());
        } else if self.proven_under != Some(membership.number()) {
            self.ask_for_enrolment(peers, context);
        }
    }

    fn ask_for_enrolment(&mut self, peers: &[(NodeId, Report)], context: &mut Context) {
        let round = *self.round.get_or_insert_with(|| context.unique.draw());
        let is_wanted = |node, report: &Report| {
            report.standing.serving_epoch() == Some(self.epoch) && !self.enrollers.contains(node)
        };
        let wanted = peers.iter().filter(|(node, report)| is_wanted(*node, report)).map(|it| it.0);
        self.ask(wanted.collect(), round, context.serving_in(self.epoch), context);
    }

    /// Brings the rolls to agree, which lets the operator compare them by digest, and tells a life that
    /// it has been outlived.
    pub fn compare(&mut self, peers: &[(NodeId, Report)], context: &mut Context) {
        let own = self.roll.digest();
        let differing = peers.iter().filter(|(_, report)| ![0, own].contains(&report.roll));
        self.ask(differing.map(|it| it.0).collect(), 0, Source::Any, context);
    }

    fn ask(&mut self, nodes: Voters, round: RoundId, source: Source, context: &mut Context) {
        if nodes.is_empty() || self.ask_at.is_some_and(|at| !is_due(at, INTERVAL, context.now)) {
            return;
        }
        self.ask_at = Some(context.now.saturating_add(INTERVAL));
        for node in nodes.iter().filter(|&node| node != self.me) {
            let (shard, pull) = (context.me.shard, Pull::Enrol(self.own));
            context.out.send(node, Message::Pull { round, shard, source, pull });
        }
    }
}
