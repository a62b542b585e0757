//! Finding which registers may have changed, from the members' feeds.
//!
//! Some member of any read quorum holds each complete write. It names the register if that is unsettled,
//! or has settled since the follower's bookmark. So a read quorum of proven bookmarks misses nothing.
//!
//! Every replica is asked, and is waited for briefly once a quorum has answered. That keeps all their bookmarks
//! current, so that another quorum does not make the follower read everything again.

use std::collections::{BTreeMap, BTreeSet};

use super::round::{Context, EpochCheck, Reply};
use crate::flow::timing::SLOW_ROUND;
use crate::protocol::voters::Voters;
use crate::{
    Answer, Bookmark, Epoch, Excerpt, Follow, Followed, Membership, NodeId, Outcome, Request,
    RoundId,
};

#[derive(Clone, Hash)]
pub(super) struct Following {
    follow: Follow,
    round: RoundId,
    epoch: Epoch,
    heard: BTreeMap<NodeId, Excerpt>,
    /// Those that are worth waiting for, even once there is a quorum.
    awaited: Voters,
}

impl Following {
    pub fn begin(follow: Follow, context: &mut Context) -> Following {
        let (round, membership) = (context.new_round(), context.membership);
        let is_present = |&node: &NodeId| !context.is_absent(node);
        let do_replicas_suffice =
            membership.is_read_quorum(|node| membership.is_replica(node) && is_present(&node));
        let asked = if do_replicas_suffice { membership.replicas() } else { membership.members() };
        let awaited = asked.iter().copied().filter(is_present).collect();
        let following = Following { follow, round, epoch: 0, heard: BTreeMap::new(), awaited };
        following.ask(asked, context);
        context.retry_in(2 * SLOW_ROUND);
        following
    }

    pub fn begin_again(&mut self, context: &mut Context) {
        *self = Following::begin(std::mem::take(&mut self.follow), context);
    }

    pub fn awaits(&self, round: RoundId) -> bool {
        round == self.round
    }

    pub fn on_reply(&mut self, reply: Reply, context: &mut Context) -> Option<Outcome> {
        self.awaited.remove(reply.from);
        let had_quorum = self.has_quorum(context.membership);
        if let Some((epoch, Answer::Excerpt(excerpt))) = reply.answer {
            match EpochCheck::advance(&mut self.epoch, epoch) {
                EpochCheck::Older => {}
                EpochCheck::Same => _ = self.heard.insert(reply.from, *excerpt),
                EpochCheck::Newer => self.heard = [(reply.from, *excerpt)].into(),
            }
        }
        let has_quorum = self.has_quorum(context.membership);
        if has_quorum && !had_quorum {
            context.retry_in(2 * SLOW_ROUND);
        }
        (has_quorum && self.awaited.is_empty()).then(|| self.conclude(context.membership))
    }

    /// If it has a quorum, the next reply ends it.
    pub fn retry(&mut self, context: &mut Context) {
        if self.has_quorum(context.membership) {
            self.awaited = Voters::default();
        }
        self.ask(context.membership.members(), context);
    }

    fn has_quorum(&self, membership: &Membership) -> bool {
        membership.is_read_quorum(|node| self.heard.contains_key(&node))
    }

    fn conclude(&self, membership: &Membership) -> Outcome {
        let is_unbroken = |node| self.heard.get(&node).is_some_and(|it| it.keys.is_some());
        let is_proven = |node| self.bookmark(node).is_some_and(|it| it.is_proven);
        let is_whole = membership.is_read_quorum(|node| is_unbroken(node) && is_proven(node));
        // What a member settled before a new bookmark may be too recent for the others' replies. The
        // next follow covers that, and so does a read of everything.
        let moved = self.heard.iter().map(|(&node, excerpt)| Bookmark {
            node,
            position: excerpt.end,
            is_proven: is_unbroken(node) || !is_whole,
        });
        let is_kept =
            |it: &&Bookmark| membership.contains(it.node) && !self.heard.contains_key(&it.node);
        let bookmarks =
            moved.chain(self.follow.bookmarks.iter().filter(is_kept).copied()).collect();
        let named =
            BTreeSet::from_iter(self.heard.values().flat_map(|it| it.keys.iter().flatten()));
        let keys = is_whole.then(|| named.into_iter().cloned().collect());
        Outcome::Followed(Box::new(Followed { bookmarks, keys }))
    }

    /// Hints are asked of a read quorum, since only a write quorum is sent a settle at once.
    fn ask(&self, nodes: &[NodeId], context: &mut Context) {
        let Context { shared, shard, membership, now, .. } = &*context;
        let ranked = shared.choice.rank(*shard, membership, shared.node, *now);
        let hinters = membership.complete_read_quorum(|_| false, &ranked).unwrap_or_default();
        for &node in nodes {
            let request = Request::Follow {
                since: self.bookmark(node).map(|it| it.position),
                interest: self.follow.interest.clone(),
                wants_hints: hinters.contains(&node),
            };
            context.ask(node, self.round, request);
        }
    }

    fn bookmark(&self, node: NodeId) -> Option<&Bookmark> {
        self.follow.bookmarks.iter().find(|it| it.node == node)
    }
}
