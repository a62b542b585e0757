//! Making a record complete: store, confirm, settle.
//!
//! Store replies alone prove nothing, because a member may reply, restart, and recover from peers
//! that the record has not reached yet. So once a write quorum has replied, each is asked whether
//! it is still the incarnation that did. If they all are, then at the instant that round began they
//! were all alive and all held the record, and any that restarts later must recover it.
//!
//! A replica that has confirmed cannot tell whether the round succeeded, and holds readers up until
//! it hears. So a node that has a replica makes it the round's *decider*: it is asked last, and the
//! round fails without it. Its word that it has not exposed the record then outweighs every other
//! confirmation, and reads that include it never wait for this node's writes, even in an outage.
//! Any coordinator that gives up also says so, which frees the readers of the replicas that are left.

use std::mem::offset_of;

use smallvec::SmallVec;

use super::round::{Context, Reply};
use crate::flow::timing::{BRIEF_WAIT, INTERVAL, SLOW_ROUND};
use crate::protocol::voters::Voters;
use crate::{
    Answer, Confirmation, Epoch, Incarnation, Key, Limits, Membership, Message, Micros, NodeId,
    Parent, Record, Request, RoundId, Tag,
};

/// Each with whether its message is hurried.
type Addressees = SmallVec<[(NodeId, bool); 8]>;

/// Members that have stored, each with the incarnation that did.
#[derive(Clone, Default, PartialEq, Hash)]
#[repr(C)]
struct Stores {
    nodes: Voters,
    /// In order of node.
    incarnations: SmallVec<[Incarnation; 8]>,
}

/// What every reply needs comes first, so that it lies in adjacent cache lines.
#[derive(Clone, Hash)]
#[repr(C)]
pub(super) struct Finish {
    store_round: RoundId,
    /// The members that owe a reply to the store.
    awaited: Voters,
    /// The store replies in hand.
    stored: Stores,
    confirm: Option<Confirm>,
    epoch: Epoch,
    /// It has no tag if only the limits are to be made complete.
    record: Record,
    /// It is sent the record unhurried, while the others seem to be enough.
    spare: Option<NodeId>,
    /// For rounds to come: this node, if it has a replica that has not refused.
    decider: Option<NodeId>,
    /// Names the whole attempt, however many rounds it takes.
    attempt: RoundId,
    pub has_sought_confirmation: bool,
    has_retried: bool,
    /// One of those that have outbid it has promised another change, and has not merely restarted.
    pub has_a_rival: bool,
    limits: Limits,
    parent: Parent,
    /// The members that have promised above the record, and the highest counter that they named.
    outbid: (Voters, u64),
    /// How long the first of those took to reply.
    outbid_after: Micros,
    began_at: Micros,
}

/// Its round, its decider and its members are fixed when it begins.
#[derive(Clone, Hash)]
#[repr(C)]
struct Confirm {
    round: RoundId,
    confirmed: Voters,
    /// How long the latest of those took to reply.
    confirmed_after: Micros,
    /// It need not be a member, so that no write waits for one particular disk.
    decider: Option<NodeId>,
    /// A store reply that comes later cannot join.
    members: Stores,
}

pub(super) enum Finished {
    Complete(Record),
    /// Too many members have promised above it.
    Outbid,
}

impl Finish {
    /// How much of it every reply needs.
    pub const BYTES_FOR_A_REPLY: usize =
        offset_of!(Finish, confirm) + offset_of!(Confirm, members.incarnations);

    pub fn begin(
        epoch: Epoch,
        record: Record,
        parent: Parent,
        limits: Limits,
        context: &mut Context,
    ) -> Finish {
        let attempt = context.new_round();
        let mut finish = Finish {
            epoch,
            record,
            parent,
            limits,
            attempt,
            store_round: attempt,
            outbid: Default::default(),
            outbid_after: 0,
            began_at: context.now,
            has_a_rival: false,
            stored: Stores::default(),
            awaited: Voters::default(),
            spare: choose_spare(context),
            confirm: None,
            decider: Some(context.shared.node).filter(|&me| context.membership.is_replica(me)),
            has_sought_confirmation: false,
            has_retried: false,
        };
        finish.send_stores(context);
        context.retry_in(SLOW_ROUND);
        finish
    }

    pub fn of_limits(epoch: Epoch, limits: Limits, context: &mut Context) -> Finish {
        Finish::begin(epoch, Record::new(b"", Tag::NONE, None), Parent::None, limits, context)
    }

    pub fn age(&self, now: Micros) -> Micros {
        now.abs_diff(self.began_at)
    }

    pub fn outbid_by(&self) -> u64 {
        self.outbid.1
    }

    /// At a timeout: whether the members that still seem to answer are too few without those that have outbid it.
    pub fn needs_an_outbidder(&self, context: &Context) -> bool {
        if may_yet_reply(self.outbid_after, context) {
            return false;
        }
        let has_answered = |node| match &self.confirm {
            Some(confirm) if confirm.has(node) => confirm.counts_on(node),
            _ => self.has_stored(node),
        };
        self.is_outbid(context.membership, |node| has_answered(node) || context.is_queued_at(node))
    }

    pub fn awaits(&self, round: RoundId) -> bool {
        round == self.store_round
            || self.confirm.as_ref().is_some_and(|confirm| confirm.round == round)
    }

    pub fn on_reply(&mut self, reply: &Reply, context: &mut Context) -> Option<Finished> {
        let Reply { from, round, ref answer } = *reply;
        let membership = context.membership;
        if round == self.store_round {
            self.awaited.remove(from);
        }
        match *answer {
            Some((_, Answer::Stored { incarnation, .. })) => self.stored.insert(from, incarnation),
            Some((_, Answer::Confirmed)) => {
                let confirm = self.confirm.as_mut()?;
                confirm.confirmed.insert(from);
                confirm.confirmed_after = context.retry.age_of_round(context.now);
                if confirm.has_succeeded(membership) {
                    self.send_settles(context);
                    context.note_limits(self.epoch, self.limits);
                    return Some(Finished::Complete(self.record.clone()));
                }
                self.ask_decider(context);
            }
            _ => {
                if let Some((epoch, Answer::Outbid(promised))) = *answer {
                    context.note_minimum(epoch, self.record.tag().version, promised.minimum);
                    if self.outbid.0.is_empty() {
                        self.outbid_after = context.now.abs_diff(self.began_at);
                    }
                    self.outbid.0.insert(from);
                    self.has_a_rival |= promised.counter > promised.minimum;
                    self.outbid.1 = self.outbid.1.max(promised.counter);
                }
                let is_likely =
                    |it| !context.is_absent(it) || (self.has_stored(it) && context.may_answer(it));
                if self.is_outbid(membership, is_likely) {
                    return Some(Finished::Outbid);
                }
                self.decider.take_if(|decider| *decider == from);
                self.hurry_spare(context);
                // It has restarted since it stored, so its store reply is worth nothing.
                if round != self.store_round {
                    self.stored.remove(from);
                    self.confirm = None;
                }
            }
        }
        if self.confirm.is_none() && membership.is_write_quorum(|node| self.has_stored(node)) {
            let patience = self.stored.nodes.iter().map(|node| context.patience(node)).max();
            context.retry_in(patience.map_or(SLOW_ROUND, |patience| 2 * patience));
            self.begin_confirm(context);
        }
        None
    }

    pub fn retry(&mut self, context: &mut Context) {
        self.has_retried = true;
        self.hurry_spare(context);
        self.send_stores(context);
        if self.is_new_round_promising(context) {
            self.begin_confirm(context);
        } else {
            self.ask_members(true, context);
            self.ask_decider(context);
        }
    }

    /// A confirm round is of one membership. The attempt keeps its name, so that a retraction covers
    /// all of it. A store reply from before does not count, since its member may have taken on promises since.
    pub fn begin_again(&mut self, context: &mut Context) {
        (self.stored, self.awaited, self.spare, self.confirm) = Default::default();
        self.store_round = context.new_round();
        self.decider.take_if(|&mut me| !context.membership.is_replica(me));
        self.send_stores(context);
        context.retry_in(SLOW_ROUND);
    }

    /// Takes `self`, since no reply may complete the record after this.
    pub fn retract(self, context: &mut Context) {
        if self.has_sought_confirmation {
            let (shard, key) = (context.shard, Key::new(self.record.key()));
            context.tell_all(&Message::Retract { shard, key, attempt: self.attempt });
        }
    }

    /// A replica that stored late can stand in for one that has gone quiet. If the stand-ins are
    /// too few, a new round would only expose the record on them too. And it voids the replies that
    /// are on their way, so a round that may be about to succeed is left alone.
    fn is_new_round_promising(&self, context: &Context) -> bool {
        let Some(confirm) = &self.confirm else { return false };
        let is_likely =
            |node| confirm.counts_on(node) || confirm.members.get(node) != self.stored.get(node);
        let has = |node| self.has_stored(node) && is_likely(node);
        confirm.members != self.stored
            && context.membership.is_write_quorum(has)
            && !confirm.may_soon_succeed(context)
    }

    fn is_outbid(&self, membership: &Membership, is_likely: impl Fn(NodeId) -> bool) -> bool {
        let (outbid, _) = &self.outbid;
        !outbid.is_empty()
            && !membership.is_write_quorum(|it| !outbid.contains(it) && is_likely(it))
    }

    fn store(&self) -> Request {
        let Finish { epoch, parent, limits, .. } = *self;
        match self.record.tag() {
            Tag::NONE => Request::RaiseLimits { epoch, limits },
            _ => Request::Store { epoch, record: self.record.clone(), parent, limits },
        }
    }

    fn has_stored(&self, node: NodeId) -> bool {
        self.stored.nodes.contains(node)
    }

    fn begin_confirm(&mut self, context: &mut Context) {
        self.has_sought_confirmation = true;
        self.confirm = Some(Confirm {
            round: context.new_round(),
            members: self.stored.clone(),
            decider: self.decider,
            confirmed: Voters::default(),
            confirmed_after: 0,
        });
        self.ask_members(false, context);
    }

    fn send_stores(&mut self, context: &mut Context) {
        let mut asked = Addressees::new();
        for &node in context.membership.members() {
            let is_queued = self.awaited.contains(node) && context.is_queued_at(node);
            if !(self.has_stored(node) || is_queued) {
                self.awaited.insert(node);
                asked.push((node, self.spare != Some(node)));
            }
        }
        context.ask_to_store(&asked, self.store_round, self.store());
    }

    fn hurry_spare(&mut self, context: &mut Context) {
        if let Some(node) = self.spare.take().filter(|&it| self.awaited.contains(it)) {
            context.ask_to_store(&[(node, true)], self.store_round, self.store());
        }
    }

    fn ask_members(&self, is_repeat: bool, context: &mut Context) {
        let Some(confirm) = &self.confirm else { return };
        for node in confirm.members.nodes.iter() {
            if !(confirm.counts_on(node) || (is_repeat && context.is_queued_at(node))) {
                self.ask(confirm, node, Key::new(self.record.key()), context);
            }
        }
    }

    /// Only when its word is all that the round still needs.
    fn ask_decider(&self, context: &mut Context) {
        let Some(confirm @ &Confirm { decider: Some(decider), .. }) = self.confirm.as_ref() else {
            return;
        };
        if context.membership.is_write_quorum(|node| confirm.has(node) && confirm.counts_on(node)) {
            self.ask(confirm, decider, Key::new(self.record.key()), context);
        }
    }

    fn ask(&self, confirm: &Confirm, node: NodeId, key: Key, context: &mut Context) {
        let request = Request::Confirm {
            epoch: self.epoch,
            key,
            incarnation: confirm.members.get(node),
            confirmation: Confirmation {
                tag: self.record.tag(),
                attempt: self.attempt,
                decider: confirm.decider.filter(|&decider| decider != node),
            },
        };
        context.ask(node, confirm.round, request);
    }

    fn send_settles(&self, context: &mut Context) {
        let membership = context.membership;
        let is_healthy =
            !self.has_retried && membership.has_enough_disks(|node| self.has_stored(node));
        let (key, tag) = (Key::new(self.record.key()), self.record.tag());
        let settle = Message::Settle {
            shard: context.shard,
            epoch: self.epoch,
            key,
            tag,
            limits: self.limits,
        };
        let mut told = Addressees::new();
        for &node in membership.members() {
            // While the shard is healthy, readers wait only at the replicas that have confirmed.
            let has_confirmed = self.confirm.as_ref().is_some_and(|confirm| confirm.has(node));
            told.push((node, !is_healthy || (has_confirmed && membership.is_replica(node))));
        }
        context.out.send_to_each(&told, settle);
    }
}

/// Between distant nodes, timers end before replies can come. So once a member has replied in this time,
/// the others are given twice as long.
fn may_yet_reply(replied_after: Micros, context: &Context) -> bool {
    context.retry.age_of_round(context.now) < replied_after.saturating_mul(2).min(BRIEF_WAIT)
}

/// In a shard whose members are all ready, the slowest notary is not needed in time. Its store can wait
/// for a packet that goes there anyway, and its reply then shares one too.
fn choose_spare(context: &Context) -> Option<NodeId> {
    let Context { shard, membership, now, .. } = *context;
    let (choice, me) = (&context.shared.choice, context.shared.node);
    if !membership.members().iter().all(|&node| choice.is_ready(shard, node, now)) {
        return None;
    }
    let is_spare = |&node: &NodeId| {
        membership.is_notary(node) && node != me && membership.is_write_quorum(|it| it != node)
    };
    choice.rank(shard, membership, me, now).into_iter().rfind(is_spare)
}

impl Stores {
    fn get(&self, node: NodeId) -> Option<Incarnation> {
        self.nodes.contains(node).then(|| self.incarnations[self.nodes.rank(node)])
    }

    fn insert(&mut self, node: NodeId, incarnation: Incarnation) {
        self.remove(node);
        self.nodes.insert(node);
        self.incarnations.insert(self.nodes.rank(node), incarnation);
    }

    fn remove(&mut self, node: NodeId) {
        if self.nodes.contains(node) {
            self.incarnations.remove(self.nodes.rank(node));
            self.nodes.remove(node);
        }
    }
}

impl Confirm {
    fn has_succeeded(&self, membership: &Membership) -> bool {
        membership.is_write_quorum(|node| self.has(node) && self.confirmed.contains(node))
            && self.decider.is_none_or(|it| self.confirmed.contains(it))
    }

    /// Whether its replies take longer than any timer, and the rest of them may be about to come. Under a
    /// crowd they are late because of queues, and a stand-in's may be shorter.
    fn may_soon_succeed(&self, context: &Context) -> bool {
        let is_prompt = |node| context.may_answer(node) && !context.is_on_its_way(node);
        let is_expected = |node| self.has(node) && (self.counts_on(node) || is_prompt(node));
        self.confirmed_after >= INTERVAL
            && !context.shared.choice.peers.advice.has_a_crowd()
            && may_yet_reply(self.confirmed_after, context)
            && context.membership.is_write_quorum(is_expected)
    }

    fn has(&self, node: NodeId) -> bool {
        self.members.nodes.contains(node)
    }

    /// Whether `node` has confirmed, or is this node's own and will when it is asked.
    fn counts_on(&self, node: NodeId) -> bool {
        self.confirmed.contains(node) || self.decider == Some(node)
    }
}
