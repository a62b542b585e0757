//! Listing a bucket. Every complete write is on some member of any read quorum, so the union of a
//! read quorum's keys misses none.
//!
//! If a register is at rest on all of a read quorum, a read would return one of their records. So it holds a
//! value if they all have one, and does not if none has.
//!
//! A page that is late is seldom lost, and asking for it again would choke a narrow link. So its member is
//! *sounded* with a request that has a short answer. A link keeps its order, so the page is lost if that comes first.

use std::collections::BTreeMap;

use super::round::{Context, EpochCheck, Reply};
use crate::flow::timing::INTERVAL;
use crate::protocol::voters::Voters;
use crate::{
    Answer, Epoch, Key, Listing, Membership, NO_BUCKET, NodeId, Outcome, Presence, Request,
    RoundId, Settings, Size,
};

#[derive(Clone, Hash)]
pub(super) struct List {
    bucket: u16,
    round: RoundId,
    epoch: Epoch,
    keys: BTreeMap<Key, Holders>,
    /// That of the member which has most registers, and so has missed fewest.
    size: Size,
    /// The members whose last page has come. Each page is asked for only after the one before.
    finished: Voters,
    /// The last key that each of the others has given.
    reached: BTreeMap<NodeId, Key>,
    /// Those whose last reply was a refusal, so that this listing waits in no queue of theirs.
    refused: Voters,
    /// Those that have been asked for a page.
    asked: Voters,
    /// The round in which each member has been sounded, since it was last asked for a page.
    soundings: BTreeMap<NodeId, RoundId>,
}

/// The members that have listed a key as live, and as unsure.
#[derive(Clone, Default, Hash)]
struct Holders {
    live: Voters,
    unsure: Voters,
}

impl List {
    pub fn begin(bucket: u16, context: &mut Context) -> List {
        let round = context.new_round();
        let (keys, size, finished, reached, refused, asked, soundings) = Default::default();
        let mut list = List {
            bucket,
            round,
            epoch: 0,
            keys,
            size,
            finished,
            reached,
            refused,
            asked,
            soundings,
        };
        // Notaries know every key too, but are needed only when the replicas are too few.
        let (membership, mut spared) = (context.membership, Voters::default());
        if membership.is_read_quorum(|node| membership.is_replica(node) && !context.is_absent(node))
        {
            membership.notaries().iter().for_each(|&node| spared.insert(node));
        }
        let members = membership.members().iter().filter(|&&node| !spared.contains(node));
        members.for_each(|&node| list.ask(node, context));
        context.retry_in(INTERVAL);
        list
    }

    pub fn begin_again(&mut self, context: &mut Context) {
        *self = List::begin(self.bucket, context);
    }

    pub fn awaits(&self, round: RoundId) -> bool {
        round == self.round || self.soundings.values().any(|&it| it == round)
    }

    /// Whether this is a new page of a member's that has several.
    pub fn is_further(&self, reply: &Reply, settings: &Settings) -> bool {
        let Some((epoch, Answer::Keys { page, more })) = &reply.answer else { return false };
        let reached = self.reached.get(&reply.from);
        reply.round == self.round
            && *epoch >= self.epoch
            && !self.finished.contains(reply.from)
            && (*more || reached.is_some())
            && page.keys.last().is_some_and(|(last, _)| follows(last, reached, settings))
    }

    pub fn on_reply(&mut self, reply: Reply, context: &mut Context) -> Option<Outcome> {
        if reply.round != self.round {
            if self.soundings.get(&reply.from) == Some(&reply.round) {
                self.ask(reply.from, context);
            }
            return None;
        }
        let Some((epoch, Answer::Keys { page, more })) = reply.answer else {
            self.refused.insert(reply.from);
            return None;
        };
        self.refused.remove(reply.from);
        let is_first = self.epoch == 0;
        match EpochCheck::advance(&mut self.epoch, epoch) {
            EpochCheck::Older => return None,
            // Pages of two epochs do not add up to either, so start again.
            EpochCheck::Newer if !is_first => {
                *self = List { epoch, ..List::begin(self.bucket, context) };
                return None;
            }
            EpochCheck::Same | EpochCheck::Newer => {}
        }
        if !more {
            self.finished.insert(reply.from);
            self.soundings.remove(&reply.from);
        } else if let Some((last, _)) = page
            .keys
            .last()
            .filter(|(it, _)| follows(it, self.reached.get(&reply.from), context.settings))
        {
            // A page that came twice must not start a second chain of requests.
            self.reached.insert(reply.from, last.clone());
            self.ask(reply.from, context);
        }
        self.size = std::cmp::max_by_key(page.size, self.size, |size| size.registers);
        for (key, presence) in page.keys {
            let holders = self.keys.entry(key).or_default();
            match presence {
                Presence::Live => holders.live.insert(reply.from),
                Presence::Unsure => holders.unsure.insert(reply.from),
                Presence::Deleted => {}
            }
        }
        let is_done = context.membership.is_read_quorum(|node| self.finished.contains(node));
        is_done.then(|| Outcome::Listed(self.conclude(context.membership)))
    }

    pub fn retry(&mut self, context: &mut Context) {
        // A member that is working through other listings will come to this one.
        let membership = context.membership;
        let was_asked = |node| membership.is_replica(node) || self.reached.contains_key(&node);
        let is_coming = |&node: &NodeId| {
            let is_awaited = was_asked(node) && !self.refused.contains(node);
            self.finished.contains(node) || (is_awaited && context.is_queued_at(node))
        };
        let coming: Voters = membership.members().iter().copied().filter(is_coming).collect();
        if !membership.is_read_quorum(|node| coming.contains(node)) {
            for &node in membership.members().iter().filter(|&&node| !coming.contains(node)) {
                if self.refused.contains(node) || !self.asked.contains(node) {
                    self.ask(node, context);
                } else {
                    let round = *self.soundings.entry(node).or_insert_with(|| context.new_round());
                    context.ask(node, round, Request::List { bucket: NO_BUCKET, after: None });
                }
            }
        }
    }

    fn conclude(&mut self, membership: &Membership) -> Listing {
        let judge = |(key, Holders { live, unsure })| {
            let has_none = |node| {
                self.finished.contains(node) && !live.contains(node) && !unsure.contains(node)
            };
            if membership.is_read_quorum(|node| live.contains(node)) {
                (key, Presence::Live)
            } else if membership.is_read_quorum(has_none) {
                (key, Presence::Deleted)
            } else {
                (key, Presence::Unsure)
            }
        };
        Listing {
            keys: std::mem::take(&mut self.keys).into_iter().map(judge).collect(),
            size: self.size,
        }
    }

    fn ask(&mut self, node: NodeId, context: &mut Context) {
        self.asked.insert(node);
        self.soundings.remove(&node);
        let after = self.reached.get(&node).cloned();
        context.ask(node, self.round, Request::List { bucket: self.bucket, after });
    }
}

/// In the order in which members list their keys.
fn follows(key: &Key, other: Option<&Key>, settings: &Settings) -> bool {
    other.is_none_or(|other| (settings.position(key), key) > (settings.position(other), other))
}
