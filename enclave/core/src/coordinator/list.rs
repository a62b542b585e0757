//! Listing a bucket. Every complete write is on some member of any read quorum, so the union of a
//! read quorum's keys misses none.

use std::collections::BTreeSet;

use super::round::{Context, EpochCheck, Reply};
use crate::timing::INTERVAL;
use crate::voters::Voters;
use crate::{Answer, Epoch, Key, Outcome, Request, RoundId};

#[derive(Clone, Hash)]
pub(super) struct List {
    bucket: u16,
    round: RoundId,
    epoch: Epoch,
    keys: BTreeSet<Key>,
    /// The members whose last page has come. Each page is asked for only after the one before.
    finished: Voters,
}

impl List {
    pub fn begin(bucket: u16, context: &mut Context) -> List {
        let round = context.new_round();
        let list =
            List { bucket, round, epoch: 0, keys: BTreeSet::new(), finished: Voters::default() };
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
        let Some((epoch, Answer::Keys { keys, more })) = reply.answer else { return None };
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
        if more {
            let request = Request::List { bucket: self.bucket, after: keys.last().cloned() };
            context.ask(reply.from, self.round, request);
        } else {
            self.finished.insert(reply.from);
        }
        self.keys.extend(keys);
        let is_done = context.membership.is_read_quorum(|node| self.finished.contains(node));
        is_done.then(|| Outcome::Listed(std::mem::take(&mut self.keys).into_iter().collect()))
    }

    pub fn retry(&self, context: &mut Context) {
        context.ask_all_but(
            &self.finished,
            self.round,
            &Request::List { bucket: self.bucket, after: None },
        );
    }
}
