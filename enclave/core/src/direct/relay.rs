//! An operation that a node coordinates for the client, and when it may be sent to another.
//!
//! A read, a listing or a put may be sent any number of times, but a put is refused cleanly only if every copy
//! was. The copies of a plain write are one record, so its [rank](crate::rank) changes only when all have been refused.
//! A change without a version has one copy. If a write's peek found no quorum, its first copies only seek the floor.

use super::nodes::Fault;
use super::{Ask, Context, Hedged};
use crate::timing::{BRIEF_WAIT, DEADLINE, INTERVAL, TARGET};
use crate::voters::Voters;
use crate::{Command, Failure, Micros, NodeId, Operation, Outcome, Record, Write};

/// A node waits briefly for the replicas that are gone, and only then refuses.
const TIME_TO_REFUSE: Micros = BRIEF_WAIT + 2 * INTERVAL;

#[derive(Clone)]
pub(super) struct Relay {
    operation: Operation,
    /// The nodes that have a copy and have not replied.
    awaited: Voters,
    /// The nodes that owe a floor. They are awaited only until the write leaves. Even then they are
    /// given no copy, since their reply would be taken for its outcome.
    finding: Voters,
    /// The write itself has been sent.
    has_left: bool,
    copies: u32,
    /// The node that was first given a listing, until it replies. It ends that itself unless pages are coming.
    lister: Option<NodeId>,
    /// A copy has ended with its outcome unknown.
    is_in_doubt: bool,
    /// A refusal that another try would not change.
    verdict: Option<Outcome>,
    /// When [`Relay::on_timeout`] is due.
    pub due_at: Option<Micros>,
}

impl Relay {
    /// The first copy goes to `first`, if there is one.
    pub fn begin(operation: Operation, first: Option<NodeId>, context: &mut Context) -> Relay {
        let mut relay = Relay {
            operation,
            awaited: Voters::default(),
            finding: Voters::default(),
            has_left: false,
            copies: 0,
            lister: None,
            is_in_doubt: false,
            verdict: None,
            due_at: None,
        };
        context.budgets[Hedged::Relay as usize].on_request(context.now);
        relay.send_copy(first, context);
        relay
    }

    pub fn awaits(&self, node: NodeId) -> bool {
        self.awaited.contains(node) || self.finding.contains(node)
    }

    /// `outcome` is `None` if the node's connection has failed.
    pub fn on_reply(&mut self, from: NodeId, outcome: Option<Outcome>, context: &mut Context) {
        if !self.awaited.contains(from) {
            return self.finding.remove(from);
        }
        self.awaited.remove(from);
        self.lister.take_if(|node| *node == from);
        let was_finding = self.finding.contains(from);
        self.finding.remove(from);
        match outcome.filter(|outcome| self.may_end_in(outcome, was_finding)) {
            // Another copy may have been read and replaced. With a new rank it would take effect twice.
            Some(Outcome::Floor(..)) if self.may_have_written() => {
                self.verdict.get_or_insert(Outcome::Failed(Failure::NoQuorum));
                self.due_at = None;
                return;
            }
            Some(Outcome::Floor(epoch, floor)) => {
                self.verdict = None;
                let Operation::Write(write) = &mut self.operation else {
                    unreachable!("it is a write")
                };
                if !context.rank(write, epoch, floor) {
                    (self.verdict, self.due_at) = (Some(Outcome::Failed(Failure::NoQuorum)), None);
                    return;
                }
                return self.send_copy(Some(from), context);
            }
            None if was_finding => {}
            None | Some(Outcome::Failed(Failure::Uncertain)) => self.is_in_doubt = true,
            Some(Outcome::Failed(Failure::NoQuorum | Failure::Withdrawn)) => {}
            Some(Outcome::Failed(Failure::Overloaded)) if self.lister.is_some() => return,
            // It may have asked members that the shard has left long ago.
            Some(Outcome::Failed(Failure::Halted)) if is_outsider(from, context) => {}
            Some(outcome) => {
                if let (
                    Outcome::Written { .. } | Outcome::Changed { .. },
                    Operation::Write(write),
                ) = (&outcome, &self.operation)
                {
                    context.ranks.on_written(context.shard, write);
                }
                self.verdict
                    .take_if(|held| matches!(held, Outcome::Failed(_)) || outcome.is_success());
                self.verdict.get_or_insert(outcome);
                self.due_at = None;
                return;
            }
        }
        context.nodes.blame(from, Fault::Refused, context.now);
        sound_the_accused(from, context);
        if self.awaited.is_empty() && self.verdict.is_none() {
            // The first try follows at once, and then the pause doubles.
            let pause = self.copies.checked_sub(2).map_or(0, |tries| TARGET << (tries + 1).min(6));
            self.due_at = Some(context.now.saturating_add(pause));
        }
    }

    pub fn on_timeout(&mut self, time_left: Micros, context: &mut Context) {
        for node in self.awaited.iter() {
            context.nodes.blame(node, Fault::SlowToCoordinate, context.now);
            sound_the_accused(node, context);
        }
        if time_left < TIME_TO_REFUSE && self.is_being_refused() {
            // Another copy would still be out at the end, and make a clean refusal uncertain.
            self.due_at = None;
        } else if self.awaited.is_empty()
            || (self.may_repeat()
                && !self.would_hedge_in_vain(context)
                && context.may_hedge(Hedged::Relay, &self.awaited))
        {
            self.send_copy(None, context);
        } else {
            // A hedge is free if those that are late are dead, which shows once another has answered.
            // Plain writes wait for that as a peek does, or they would add to a crowd's stall.
            if !self.is_a_plain_write_out() || time_left <= DEADLINE / 2 + 2 * INTERVAL {
                let other = choose_coordinator(&self.awaited, context);
                self.awaited.iter().chain(other).for_each(|node| context.sound(node));
            }
            self.due_at = Some(context.now.saturating_add(INTERVAL));
        }
    }

    pub fn on_uncertain(&self, context: &mut Context) {
        if let Operation::Write(write) = &self.operation {
            context.ranks.on_uncertain(write);
        }
    }

    pub fn lister(&self) -> Option<NodeId> {
        self.lister
    }

    /// At the deadline. A connection that has died is found out, even if it carries nothing but relays.
    /// A write needs none of this, since the next one peeks at a coordinator that has been late.
    pub fn sound_the_awaited(&self, context: &mut Context) {
        if !self.operation.is_write() {
            self.awaited.iter().for_each(|node| context.sound(node));
        }
    }

    /// `None` while it is worth waiting.
    pub fn outcome(&self) -> Option<Outcome> {
        let is_known = match &self.verdict {
            Some(verdict) if self.is_final(verdict) => true,
            Some(_) => self.awaited.is_empty(),
            None => self.awaited.is_empty() && (self.due_at.is_none() || !self.may_repeat()),
        };
        is_known.then(|| self.give_up())
    }

    /// The most that can be said now.
    pub fn give_up(&self) -> Outcome {
        match &self.verdict {
            Some(verdict) if self.is_final(verdict) => verdict.clone(),
            _ if self.may_have_written() => Outcome::Failed(Failure::Uncertain),
            _ => Outcome::Failed(Failure::NoQuorum),
        }
    }

    /// Whether no other copy can make this untrue. A version has one winner, but a higher version does not
    /// show who that was.
    fn is_final(&self, verdict: &Outcome) -> bool {
        let has_lost = *verdict == Outcome::Stale { version: self.operation.version() };
        verdict.is_success() || has_lost || !self.may_have_written()
    }

    /// The caller is never given an outcome of the wrong kind, whatever comes from the network.
    fn may_end_in(&self, outcome: &Outcome, was_finding: bool) -> bool {
        match (&self.operation, outcome) {
            _ if was_finding => matches!(outcome, Outcome::Floor(..) | Outcome::Failed(_)),
            (Operation::Read { .. }, Outcome::Read(record))
            | (Operation::Inspect { .. }, Outcome::Inspected { record, .. }) => {
                !record.as_ref().is_some_and(Record::is_bare)
            }
            (Operation::Write(write), Outcome::Floor(..)) => write.is_guess() || write.version == 0,
            (Operation::Write(write), Outcome::Written { .. } | Outcome::Changed { .. }) => {
                matches!(write.command, Command::Put(_))
                    == matches!(outcome, Outcome::Written { .. })
            }
            (write, Outcome::Stale { .. }) => write.is_write(),
            (Operation::List { .. }, Outcome::Listed(_))
            | (Operation::Follow(_), Outcome::Followed(_))
            | (_, Outcome::Failed(_)) => true,
            _ => false,
        }
    }

    /// A dead node would never answer its copy, which would make a clean refusal by the others uncertain.
    /// And a second copy of a plain write keeps the first from being ranked anew, so it only replaces dead ones.
    fn would_hedge_in_vain(&self, context: &Context) -> bool {
        let seems_dead = |node| context.nodes.seems_dead(node, context.now);
        let would_raise_doubt = || {
            !self.is_in_doubt && choose_coordinator(&self.taken(), context).is_some_and(seems_dead)
        };
        self.has_left
            && !self.awaited.iter().all(seems_dead)
            && (self.is_a_plain_write_out() || would_raise_doubt())
    }

    /// A second copy of any other command would be applied to what the first had made.
    fn may_repeat(&self) -> bool {
        !self.has_left
            || matches!(&self.operation, Operation::Write(write) if write.is_repeatable())
    }

    fn is_a_plain_write_out(&self) -> bool {
        self.has_left && matches!(self.operation, Operation::Write(Write { version: 0, .. }))
    }

    fn taken(&self) -> Voters {
        self.awaited.iter().chain(self.finding.iter()).collect()
    }

    /// Whether this is a write of which some copies have ended, and all of those in a clean refusal.
    fn is_being_refused(&self) -> bool {
        self.operation.is_write()
            && !self.is_in_doubt
            && self.copies as usize > self.awaited.iter().count()
    }

    /// Whether some copy of a write has not been refused cleanly.
    fn may_have_written(&self) -> bool {
        self.has_left && (self.is_in_doubt || !self.awaited.is_empty())
    }

    /// A copy is late after an interval, which is long enough for a flush, and three round trips.
    fn send_copy(&mut self, to: Option<NodeId>, context: &mut Context) {
        let mut wait = TARGET;
        let is_listing = matches!(self.operation, Operation::List { .. });
        let mut taken = self.taken();
        if is_listing {
            context.nodes.full_of_listings().for_each(|node| taken.insert(node));
        }
        if let Some(node) = to.or_else(|| choose_coordinator(&taken, context)) {
            let copy = self.operation.clone();
            if is_listing {
                context.nodes.on_listing(node, context.id);
                self.lister = self.lister.or(Some(node).filter(|_| self.copies == 0));
            } else if matches!(&copy, Operation::Write(write) if write.only_seeks_floor()) {
                self.finding.insert(node);
            } else if copy.is_write() && !std::mem::replace(&mut self.has_left, true) {
                (self.awaited, self.copies, self.is_in_doubt) = Default::default();
            }
            let patience = INTERVAL
                + 3 * context.nodes.longest_patience(context.membership.replicas()).min(INTERVAL);
            // Copies of a distant write that were all under way would outbid each other.
            let for_distance = context.deadline.saturating_sub(DEADLINE) / 2;
            let for_distance = if copy.is_write() { for_distance } else { for_distance / 3 };
            wait = (patience << self.awaited.iter().count().min(3)) + for_distance;
            wait += 2 * context.nodes.pace(context.now);
            self.awaited.insert(node);
            self.copies += 1;
            context.call(node, Ask::Run(copy));
        }
        self.due_at = Some(context.now.saturating_add(wait));
    }
}

/// A replica makes the best coordinator, and the same one for all clients keeps the writes of a
/// register from meeting each other. A notary is next best. But any node will do, except those that
/// are `awaited` already.
pub(super) fn choose_coordinator(awaited: &Voters, context: &Context) -> Option<NodeId> {
    let Context { membership, nodes, now, .. } = context;
    let replicas = membership.replicas().iter().copied().filter(|&it| nodes.is_connected(it));
    let late = replicas.clone().filter(|&node| nodes.peers.is_late(node, *now));
    let late = Voters::from_iter(late.chain(awaited.iter()));
    let is_doubtful = |node| late.iter().any(|it| nodes.rack(it) == nodes.rack(node));
    let standing = |&node: &NodeId| (nodes.suspicion_as_coordinator(node, *now), is_doubtful(node));
    let is_free = |node: &NodeId| !awaited.contains(*node);
    let best = replicas.clone().filter(is_free).min_by_key(standing);
    let spread =
        |node: &NodeId| (standing(node), !membership.contains(*node), nodes.luck((*node).into()));
    if best.is_some() && replicas.clone().any(|node| nodes.is_promising(node, *now)) {
        return best;
    }
    // The replicas in reach may be the ones that are cut off from the rest.
    let free = || nodes.connected().filter(is_free);
    let promising = free().filter(|&it| nodes.is_promising(it, *now) && nodes.is_in_use(it));
    promising.min_by_key(spread).or(best).or_else(|| free().min_by_key(spread))
}

/// A node that fails the client may be the one that is cut off, so the replicas that it calls away are
/// given the chance to answer for themselves.
fn sound_the_accused(accuser: NodeId, context: &mut Context) {
    for &node in context.membership.replicas() {
        if context.nodes.is_connected(node) && context.nodes.has_yet_to_answer(node, accuser) {
            context.sound(node);
        }
    }
}

/// Whether this node holds nothing, though the client is connected to others that do.
fn is_outsider(node: NodeId, Context { nodes, .. }: &Context) -> bool {
    !nodes.is_in_use(node) && nodes.connected().any(|other| nodes.is_in_use(other))
}
