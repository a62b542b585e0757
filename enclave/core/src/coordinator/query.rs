//! A write's first round: whom it asks, and what their replies add up to.

use super::round::{Context, EpochCheck, Reply};
use crate::flow::timing::SLOW_ROUND;
use crate::protocol::voters::Voters;
use crate::{
    Answer, Descent, Epoch, Era, Found, Membership, NodeId, Period, Promise, Promised, Proposal,
    Record, Request, RoundId, Tag,
};

#[derive(Clone, Hash)]
pub(super) struct Query {
    request: Request,
    /// A member whose newest record has a higher version tells it nothing.
    highest_version: u64,
    round: RoundId,
    pub seen: Seen,
    /// Members that are not asked, since they are ready for a store and the tag is known without them.
    presumed: Voters,
    /// Those that were presumed at first, and have not replied. They count as ready again once the others have answered.
    spared: Voters,
    /// Those that have been asked and have not replied.
    awaited: Voters,
}

#[derive(Clone, Default, Hash)]
pub(super) struct Seen {
    pub epoch: Epoch,
    era: Era,
    pub heard: Voters,
    /// The replicas whose newest records count. Each has given the promise that was asked for, unless one of
    /// the next two is set.
    pub told: Voters,
    pub is_outbid: bool,
    pub is_over_limit: bool,
    /// The highest that a replica which refused for that reason knows to be complete.
    pub limit: u64,
    /// The highest of each figure.
    pub promised: Promised,
    pub without_room: Voters,
    /// The members whose newest record is a bare tag, with that tag.
    bare: Vec<(NodeId, Tag)>,
    pub newest: Tag,
    pub is_settled: bool,
    /// The most that any reply has shown of the record with that tag.
    pub found: Found,
    pub descent: Descent,
    /// That of a complete record which is below no attempt.
    pub final_descent: Descent,
    /// A record of a version above the highest that counts is complete.
    pub is_overtaken: bool,
}

impl Query {
    pub fn begin(
        request: Request,
        highest_version: u64,
        seen: Seen,
        context: &mut Context,
    ) -> Query {
        let reserves = matches!(&request, Request::Query { prepare: Some(it), .. } if it.reserves);
        let (round, presumed, awaited) =
            (context.new_round(), presume(reserves, context), Voters::default());
        let spared = presumed.clone();
        let mut query = Query { request, highest_version, round, seen, presumed, spared, awaited };
        query.send(|query, node| !query.presumed.contains(node), context);
        query.set_retry(context);
        query
    }

    pub fn awaits(&self, round: RoundId) -> bool {
        self.round == round
    }

    pub fn set_retry(&self, context: &mut Context) {
        let patience = self.awaited.iter().map(|node| context.patience(node)).max();
        let has_spare_replicas = self.presumed.iter().any(|it| context.membership.is_replica(it));
        context.retry_in(patience.filter(|_| has_spare_replicas).unwrap_or(SLOW_ROUND));
    }

    pub fn is_up(&self, node: NodeId, membership: &Membership) -> bool {
        let is_heard_or_spared = |&it| self.seen.heard.contains(it) || self.spared.contains(it);
        self.seen.heard.contains(node)
            || self.presumed.contains(node)
            || (self.awaited.contains(node) && membership.members().iter().all(is_heard_or_spared))
    }

    pub fn has_heard_all(&self, membership: &Membership) -> bool {
        membership.replicas().iter().all(|&node| self.seen.heard.contains(node))
    }

    pub fn has_heard_those_present(&self, context: &Context) -> bool {
        let (membership, has_heard) = (context.membership, |node| self.seen.heard.contains(node));
        membership.is_write_quorum(has_heard)
            && membership.replicas().iter().all(|&node| has_heard(node) || context.is_absent(node))
    }

    /// For when the replies so far are not enough.
    pub fn ask_more(&mut self, context: &mut Context) {
        if self.awaited.is_empty() && !self.presumed.is_empty() {
            self.ask_presumed(context);
        }
    }

    pub fn retry(&mut self, context: &mut Context) {
        let queued: Voters = self.awaited.iter().filter(|&it| context.is_queued_at(it)).collect();
        if self.presumed.is_empty() {
            self.send(|query, it| !(query.seen.heard.contains(it) || queued.contains(it)), context)
        } else if queued != self.awaited {
            self.ask_presumed(context);
        }
    }

    pub fn hear(&mut self, Reply { from, answer, .. }: Reply, membership: &Membership) {
        self.awaited.remove(from);
        self.spared.remove(from);
        let Some((epoch, Answer::Newest(newest))) = answer else { return };
        let seen = &mut self.seen;
        match EpochCheck::advance(&mut seen.epoch, epoch) {
            EpochCheck::Older => return,
            EpochCheck::Same => {}
            EpochCheck::Newer => *seen = Seen::new(epoch, None),
        }
        seen.heard.insert(from);
        seen.era = if newest.era == 0 { seen.era } else { newest.era };
        if newest.no_room {
            seen.without_room.insert(from);
        }
        seen.promised.counter = seen.promised.counter.max(newest.promised.counter);
        seen.promised.minimum = seen.promised.minimum.max(newest.promised.minimum);
        seen.promised.reserved = seen.promised.reserved.max(newest.promised.reserved);
        seen.bare.retain(|&(node, _)| node != from);
        seen.bare.extend(newest.found.is_bare().then_some((from, newest.tag)));
        seen.is_overtaken |= newest.is_settled && newest.tag.version > self.highest_version;
        if membership.is_notary(from) || newest.tag.version > self.highest_version {
            return;
        }
        seen.told.insert(from);
        if newest.tag > seen.newest {
            (seen.newest, seen.is_settled, seen.found, seen.descent) =
                (newest.tag, newest.is_settled, newest.found, Descent::Unknown);
        } else if newest.tag == seen.newest {
            seen.is_settled |= newest.is_settled;
            if detail(&newest.found) > detail(&seen.found) {
                seen.found = newest.found;
            }
        }
        match newest.promise {
            Promise::Outbid(Descent::Unknown) => seen.is_outbid = true,
            Promise::Outbid(descent) => (seen.is_outbid, seen.final_descent) = (true, descent),
            Promise::OverLimit(limit) => {
                (seen.is_over_limit, seen.limit) = (true, seen.limit.max(limit))
            }
            Promise::Given(descent) if newest.tag == seen.newest && descent != Descent::Unknown => {
                seen.descent = descent
            }
            Promise::Given(_) | Promise::None => {}
        }
    }

    fn send(&mut self, is_chosen: impl Fn(&Query, NodeId) -> bool, context: &mut Context) {
        for &node in context.membership.members() {
            if is_chosen(self, node) {
                self.awaited.insert(node);
                context.ask(node, self.round, self.request.clone());
            }
        }
    }

    /// Those that were asked first are late or have refused, so asking them again can wait a retry.
    fn ask_presumed(&mut self, context: &mut Context) {
        let presumed = std::mem::take(&mut self.presumed);
        self.send(|_, node| presumed.contains(node), context);
        context.retry_in(SLOW_ROUND);
    }
}

impl Seen {
    /// `record` is one that some member is known to have stored in that epoch.
    pub fn new(epoch: Epoch, record: Option<Record>) -> Seen {
        let newest = Tag::of(record.as_ref());
        let found = record.map_or(Found::Withheld { has_value: false }, Found::Record);
        Seen { epoch, newest, found, ..Seen::default() }
    }

    pub fn period(&self) -> Period {
        Period { epoch: self.epoch, era: self.era }
    }

    /// The counter that a record of this version must pass. Those of an earlier epoch do not count, so a counter
    /// that a wrong clock has put far ahead spreads no further than its own epoch.
    pub fn highest_counter(&self, version: u64) -> u64 {
        let rival = Some(self.newest).filter(|it| it.version == version).unwrap_or(Tag::NONE);
        Proposal::of(rival, self.epoch)
            .max(self.promised.reserved)
            .counter
            .max(self.promised.counter)
    }

    /// What a plain write must outrank, once a read quorum has told: every record that was complete when the query
    /// began, and every offer that had been made. `None` if a versioned record hides those.
    pub fn floor(&self, membership: &Membership) -> Option<Tag> {
        let is_known =
            self.newest.version == 0 && membership.is_read_quorum(|node| self.told.contains(node));
        is_known.then(|| {
            Proposal::of(self.newest, self.epoch).max(self.promised.reserved).tag(self.epoch, 0)
        })
    }

    /// Once a read quorum has told a plain query: no write that was given up before that began has a higher proposal.
    pub fn reserved(&self, membership: &Membership) -> Option<Tag> {
        let is_known = membership.is_read_quorum(|node| self.told.contains(node));
        is_known.then(|| self.promised.reserved.tag(self.epoch, 0))
    }

    /// Whether the newest record, once it is complete, keeps every plain record up to `tag` from taking effect.
    ///
    /// A horizon does not. It may be one member's alone, and a write whose query misses that member can still build on
    /// a record below it.
    pub fn buries(&self, tag: Tag) -> bool {
        let written = if self.newest.is_horizon() { Tag::NONE } else { self.newest };
        written.version > 0 || Proposal::of(written, self.epoch).tag(self.epoch, 0) >= tag
    }

    /// Whether the register has lately had any. A blind write would hide from them what had become of their attempts.
    pub fn has_changes(&self) -> bool {
        self.promised.counter > self.promised.minimum
    }

    /// Whether some promise is above every record.
    pub fn has_a_change_under_way(&self) -> bool {
        self.promised.counter > self.promised.minimum.max(self.newest.counter)
    }

    /// A disputed register refuses lower versions, but takes its own again, so that a history's value can be imported.
    pub fn version_before(&self, version: u64) -> u64 {
        let is_its_own = self.newest.is_disputed() && self.newest.version == version;
        self.newest.version.saturating_sub(is_its_own.into())
    }

    pub fn is_lost(&self, membership: &Membership) -> bool {
        self.newest.is_disputed()
            || membership.members().iter().all(|&node| self.bare.contains(&(node, self.newest)))
    }
}

/// Ranks what two members have found under one tag.
fn detail(found: &Found) -> u8 {
    match found {
        Found::Withheld { .. } => 0,
        Found::Record(record) if record.is_bare() => 1,
        Found::Record(_) | Found::Nothing => 2,
    }
}

/// Whether every later query meets one of these replicas. A query counts no notary's reply.
pub(super) fn holds_a_reservation(membership: &Membership, has: impl Fn(NodeId) -> bool) -> bool {
    membership.is_write_quorum(|node| has(node) || membership.is_notary(node))
}

/// The members that a write need not ask: those that are ready, but for a read quorum of replicas.
/// That is the one which this node's reads use, so that the query shares their packets.
/// A query that `reserves` needs a write quorum of replicas.
fn presume(reserves: bool, context: &Context) -> Voters {
    let Context { shard, membership, now, .. } = *context;
    let choice = &context.shared.choice;
    let mut ranked = choice.rank(shard, membership, context.shared.node, now);
    ranked.retain(|node| membership.is_replica(*node));
    let needed = if reserves {
        let suffice =
            |&count: &usize| holds_a_reservation(membership, |it| ranked[..count].contains(&it));
        (0..ranked.len()).find(suffice).map(|count| ranked[..count].into())
    } else {
        membership.complete_read_quorum(|_| false, &ranked)
    };
    let needed = needed.unwrap_or(ranked);
    let is_spared = |&node: &NodeId| !needed.contains(&node) && choice.is_ready(shard, node, now);
    membership.members().iter().copied().filter(is_spared).collect()
}
