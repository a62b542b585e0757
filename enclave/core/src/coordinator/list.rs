//! Listing a bucket. Every complete write is on some member of any read quorum, so the union of a
//! read quorum's keys misses none.

use std::collections::{BTreeMap, BTreeSet};

use super::round::{Context, EpochCheck, Reply};
use crate::timing::INTERVAL;
use crate::voters::Voters;
use crate::{Answer, Epoch, Key, NodeId, Outcome, Request, RoundId};

#[derive(Clone, Hash)]
pub(super) struct List {
    bucket: u16,
    round: RoundId,
    epoch: Epoch,
    keys: BTreeSet<Key>,
    /// The members whose last page has come. Each page is asked for only after the one before.
    finished: Voters,
    /// The last key that each of the others has given.
    reached: BTreeMap<NodeId, Key>,
    /// Those whose last reply was a refusal, so that this listing waits in no queue of theirs.
    refused: Voters,
}

impl List {
    pub fn begin(bucket: u16, context: &mut Context) -> List {
        let round = context.new_round();
        let (keys, finished, reached, refused) = Default::default();
        let list = List { bucket, round, epoch: 0, keys, finished, reached, refused };
        // Notaries know every key too, but are needed only when the replicas are too few.
        let (membership, mut spared) = (context.membership, Voters::default());
        if membership.is_read_quorum(|node| membership.is_replica(node) && !context.is_absent(node))
        {
            membership.notaries().iter().for_each(|&node| spared.insert(node));
        }
        context.ask_all_but(&spared, round, &Request::List { bucket, after: None });
        context.retry_in(INTERVAL);
        list
    }

    pub fn begin_again(&mut self, context: &mut Context) {
        *self = List::begin(self.bucket, context);
    }

    pub fn awaits(&self, round: RoundId) -> bool {
        round == self.round
    }

    pub fn on_reply(&mut self, reply: Reply, context: &mut Context) -> Option<Outcome> {
        let Some((epoch, Answer::Keys { keys, more })) = reply.answer else {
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
        } else if let Some(last) =
            keys.last().filter(|&it| Some(it) > self.reached.get(&reply.from))
        {
            // A page that came twice must not start a second chain of requests.
            self.reached.insert(reply.from, last.clone());
            self.ask(reply.from, context);
        }
        self.keys.extend(keys);
        let is_done = context.membership.is_read_quorum(|node| self.finished.contains(node));
        is_done.then(|| Outcome::Listed(std::mem::take(&mut self.keys).into_iter().collect()))
    }

    pub fn retry(&self, context: &mut Context) {
        // A member that is working through other listings will come to this one.
        let membership = context.membership;
        let was_asked = |node| membership.is_replica(node) || self.reached.contains_key(&node);
        let is_coming = |&node: &NodeId| {
            let is_awaited = was_asked(node) && !self.refused.contains(node);
            self.finished.contains(node) || (is_awaited && context.is_queued_at(node))
        };
        let coming: Voters = membership.members().iter().copied().filter(is_coming).collect();
        if !membership.is_read_quorum(|node| coming.contains(node)) {
            let others = membership.members().iter().filter(|&&node| !coming.contains(node));
            others.for_each(|&node| self.ask(node, context));
        }
    }

    fn ask(&self, node: NodeId, context: &mut Context) {
        let after = self.reached.get(&node).cloned();
        context.ask(node, self.round, Request::List { bucket: self.bucket, after });
    }
}
