//! A write, a listing or a poll that a node coordinates for the client, and when it may be sent to another.
//!
//! All but a plain write may be sent any number of times, but a versioned write is refused cleanly only if
//! every copy was. Its first copies only seek the epoch, unless a busy client knows it.
//! A plain write stores nothing until the client accepts an [offer](pawl_core::Offer). If that node then fails, another is
//! asked what became of the offer, and the write begins again only if it can never take effect.

use pawl_core::{
    Accepted, Ask, BRIEF_WAIT, Command, DEADLINE, Epoch, Failure, INTERVAL, Micros, NodeId, Offer,
    Operation, Outcome, Record, TARGET, Voters, Write,
};

use super::nodes::Fault;
use super::{Caller, Context, Hedged};

/// A node waits briefly for the replicas that are gone, and only then refuses.
const TIME_TO_REFUSE: Micros = BRIEF_WAIT + 2 * INTERVAL;

/// A copy of a versioned write takes up to six rounds in a quiet shard, none of them longer than a read.
const READS_PER_WRITE: Micros = 6;

#[derive(Clone)]
pub(super) struct Relay {
    operation: Operation,
    caller: Option<Caller>,
    /// The nodes that have a copy and have not replied.
    awaited: Voters,
    /// The nodes whose copies are older than the one that may store. Their replies are ignored, and until then they
    /// are given no other copy, since the reply would be taken for its outcome.
    superseded: Voters,
    accepted: Accepted,
    /// The node whose offer was accepted last, until it replies.
    offerer: Option<NodeId>,
    /// Its time has run out, so no reply may lead to another copy.
    pub is_over: bool,
    /// A versioned write has been sent with its epoch.
    has_left: bool,
    /// No quorum has shown that epoch to this write.
    is_epoch_guessed: bool,
    copies: u32,
    /// The last was given too little time for its lateness to be held against its node.
    is_hurried: bool,
    /// When the last of them should have ended, if its node is well.
    expected_at: Micros,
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
    pub fn begin(operation: Operation, caller: Option<Caller>, context: &mut Context) -> Relay {
        let mut relay = Relay {
            operation,
            caller,
            awaited: Voters::default(),
            superseded: Voters::default(),
            accepted: Accepted::default(),
            offerer: None,
            is_over: false,
            has_left: false,
            is_epoch_guessed: false,
            copies: 0,
            is_hurried: false,
            expected_at: 0,
            lister: None,
            is_in_doubt: false,
            verdict: None,
            due_at: None,
        };
        context.budgets[Hedged::Relay as usize].on_request(context.now);
        let node = relay.guess_epoch(context);
        relay.send_copy(node, context);
        relay
    }

    /// Saves a versioned write two round trips, and gives its node. A copy that names its epoch is left in doubt by a
    /// node that is dead. So this is only for one that has just replied, to a client that always has writes at risk.
    fn guess_epoch(&mut self, context: &Context) -> Option<NodeId> {
        let Operation::Write(write) = &mut self.operation else { return None };
        if write.version == 0 || context.nodes.is_quiet {
            return None;
        }
        let node = context
            .choose_coordinator(&Voters::default())
            .filter(|&it| context.nodes.peers.quiet_for(it, context.now) < TARGET)?;
        write.last_epoch = Some(context.epochs.likely(context.shard, context.last_epoch)?);
        self.is_epoch_guessed = true;
        Some(node)
    }

    pub fn awaits(&self, node: NodeId) -> bool {
        self.awaited.contains(node) || self.superseded.contains(node)
    }

    /// `outcome` is `None` if the node's connection has failed.
    pub fn on_reply(&mut self, from: NodeId, outcome: Option<Outcome>, context: &mut Context) {
        if !self.awaited.contains(from) {
            return self.superseded.remove(from);
        }
        self.awaited.remove(from);
        self.lister.take_if(|node| *node == from);
        let was_acceptance = self.offerer.take_if(|node| *node == from).is_some();
        let mut outcome = outcome.filter(|outcome| self.may_end_in(outcome));
        if let Operation::Write(write) = &self.operation {
            outcome = outcome.map(|it| self.accepted.on_outcome(write, it, was_acceptance));
        }
        // Nothing was stored under the guess, or can be. So those copies have only sought the epoch.
        if matches!(outcome, Some(Outcome::Epoch(_)))
            && self.is_epoch_guessed
            && !self.may_have_written()
        {
            (self.has_left, self.is_epoch_guessed) = (false, false);
        }
        match outcome {
            // A reset has opened that epoch since it was sent, and the write must not undo that.
            Some(Outcome::Epoch(_)) if self.has_left => {}
            Some(step @ (Outcome::Epoch(_) | Outcome::Offer(_) | Outcome::Resolved(_))) => {
                self.verdict = None;
                if self.is_over || self.go_on(from, step, context).is_none() {
                    self.send_no_more();
                }
                return;
            }
            // Every replica has answered an inquiry, and none could tell.
            Some(doubt @ Outcome::Failed(Failure::Uncertain))
                if !(was_acceptance || self.accepted.is_empty()) =>
            {
                (self.verdict, self.due_at) = (Some(doubt), None);
                return;
            }
            None if self.operation.is_write() && !self.has_left => {}
            None | Some(Outcome::Failed(Failure::Uncertain)) => self.is_in_doubt = true,
            Some(Outcome::Failed(Failure::NoQuorum))
                if !self.may_have_written() && context.is_cell_lost(from) =>
            {
                (self.verdict, self.due_at) = (outcome, None);
                return;
            }
            Some(Outcome::Failed(Failure::NoQuorum | Failure::Withdrawn)) => {}
            Some(Outcome::Failed(Failure::Overloaded)) if self.lister.is_some() => return,

            Some(Outcome::Failed(Failure::Halted)) if context.is_outsider(from) => {}
            Some(outcome) => {
                self.verdict
                    .take_if(|held| matches!(held, Outcome::Failed(_)) || outcome.is_success());
                self.verdict.get_or_insert(outcome);
                self.due_at = None;
                return;
            }
        }
        context.on_refusal(from);
        if self.awaited.is_empty() && self.verdict.is_none() {
            // The first try follows at once, and then the pause doubles.
            let pause = self.copies.checked_sub(2).map_or(0, |tries| TARGET << (tries + 1).min(6));
            self.due_at = Some(context.now.saturating_add(pause));
        }
    }

    pub fn on_timeout(&mut self, time_left: Micros, context: &mut Context) {
        for node in self.awaited.iter().filter(|_| !self.is_hurried) {
            context.nodes.blame(node, Fault::SlowToCoordinate, context.now);
            context.sound_the_accused(node);
        }
        if time_left < TIME_TO_REFUSE && self.is_being_refused() {
            // Another copy would still be out at the end, and make a clean refusal uncertain.
            self.due_at = None;
        } else if self.awaited.is_empty()
            || (!self.would_hedge_in_vain(context)
                && context.may_hedge(Hedged::Relay, context.count_alive(&self.awaited)))
        {
            self.send_copy(None, context);
        } else {
            // A hedge is free if those that are late are dead, which shows once another has answered.
            // A crowd's plain writes wait for that as its reads do, or they would add to its stall.
            if !(self.is_a_plain_write() && context.nodes.is_of_a_crowd())
                || time_left <= DEADLINE / 2 + 2 * INTERVAL
            {
                let other = context.choose_coordinator(&self.awaited);
                self.awaited.iter().chain(other).for_each(|node| context.sound(node));
            }
            self.due_at = Some(context.now.saturating_add(INTERVAL));
        }
    }

    /// The epoch of the offers that it has accepted, if any of them may take effect.
    pub fn accepted_in(&self) -> Option<Epoch> {
        self.accepted.epoch()
    }

    pub fn lister(&self) -> Option<NodeId> {
        self.lister
    }

    /// At the deadline. A connection that has died is found out, even if it carries nothing but relays.
    pub fn sound_the_awaited(&self, context: &mut Context) {
        self.awaited.iter().for_each(|node| context.sound(node));
    }

    /// `None` while it is worth waiting.
    pub fn outcome(&self) -> Option<Outcome> {
        let is_known = match &self.verdict {
            Some(verdict) if self.is_final(verdict) => true,
            Some(_) => self.awaited.is_empty(),
            None => self.awaited.is_empty() && self.due_at.is_none(),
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

    /// Sends `node` the copy that its reply calls for, unless the write may not be made in that epoch.
    fn go_on(&mut self, node: NodeId, reply: Outcome, context: &mut Context) -> Option<()> {
        let Operation::Write(write) = &mut self.operation else { unreachable!("it is a write") };
        if let Outcome::Offer(offer) = reply {
            let period = context.admit(offer.period)?;
            if self.caller.as_ref().is_some_and(Caller::has_given_up) {
                return None;
            }
            let acceptance = self.accepted.accept(write, Offer { period, ..*offer })?;
            self.supersede_copies();
            self.offerer = Some(node);
            self.send(node, acceptance.into(), context);
        } else {
            if let Outcome::Epoch(epoch) = reply {
                write.last_epoch = Some(context.admit(epoch)?);
            }
            self.send_copy(Some(node), context);
        }
        Some(())
    }

    /// It ends once the copies that are out have, as a refusal unless one of them may have been stored.
    fn send_no_more(&mut self) {
        self.verdict.get_or_insert(Outcome::Failed(Failure::NoQuorum));
        self.due_at = None;
    }

    fn supersede_copies(&mut self) {
        self.superseded = self.taken();
        (self.awaited, self.copies, self.is_in_doubt) = Default::default();
    }

    /// Whether no other copy can make this untrue. A version has one winner, but a higher version does not
    /// show who that was.
    fn is_final(&self, verdict: &Outcome) -> bool {
        let has_lost = *verdict == Outcome::Stale { version: self.operation.version() };
        verdict.is_success() || has_lost || !self.may_have_written()
    }

    /// The caller is never given an outcome of the wrong kind, whatever comes from the network.
    fn may_end_in(&self, outcome: &Outcome) -> bool {
        match (&self.operation, outcome) {
            (Operation::Write(write), _) if write.only_seeks_epoch() => {
                matches!(outcome, Outcome::Epoch(_) | Outcome::Failed(_))
            }
            (Operation::Inspect { .. }, Outcome::Inspected { record, .. }) => {
                !record.as_ref().is_some_and(Record::is_bare)
            }
            (Operation::Write(write), Outcome::Epoch(_)) => write.version > 0,
            (Operation::Write(write), Outcome::Offer(_) | Outcome::Resolved(_)) => {
                write.version == 0
            }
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
    /// And a second copy of a plain write would outbid the first, so it only replaces dead ones.
    /// A versioned write's would too, so the first is given the time that its rounds take.
    fn would_hedge_in_vain(&self, context: &Context) -> bool {
        let seems_dead = |node| {
            context.nodes.seems_dead(node, context.now)
                || context.nodes.has_lost_cell(node, context.route)
        };
        let would_raise_doubt = || {
            !self.is_in_doubt && context.choose_coordinator(&self.taken()).is_some_and(seems_dead)
        };
        let is_early = context.now < self.expected_at;
        !self.awaited.iter().all(seems_dead)
            && (self.is_a_plain_write() || (self.has_left && (is_early || would_raise_doubt())))
    }

    fn is_a_plain_write(&self) -> bool {
        matches!(self.operation, Operation::Write(Write { version: 0, .. }))
    }

    fn taken(&self) -> Voters {
        self.awaited.iter().chain(self.superseded.iter()).collect()
    }

    /// Whether this is a write of which some copies have ended, and all of those in a clean refusal.
    fn is_being_refused(&self) -> bool {
        self.operation.is_write()
            && !self.is_in_doubt
            && self.accepted.is_empty()
            && self.copies as usize > self.awaited.iter().count()
    }

    /// Whether some copy of a write has not been refused cleanly.
    fn may_have_written(&self) -> bool {
        !self.accepted.is_empty()
            || (self.has_left && (self.is_in_doubt || !self.awaited.is_empty()))
    }

    fn send_copy(&mut self, to: Option<NodeId>, context: &mut Context) {
        if self.caller.as_ref().is_some_and(Caller::has_given_up) {
            return self.send_no_more();
        }
        let is_listing = matches!(self.operation, Operation::List { .. });
        let mut taken = self.taken();
        if is_listing {
            context.nodes.full_of_listings().for_each(|node| taken.insert(node));
        }
        let Some(node) = to.or_else(|| context.choose_coordinator(&taken)) else {
            self.due_at = Some(context.now.saturating_add(TARGET));
            return;
        };
        let copy = match &self.operation {
            Operation::Write(write) => self.accepted.copy_of(write).into(),
            operation => operation.clone(),
        };
        let may_store =
            matches!(&copy, Operation::Write(it) if it.version > 0 && !it.only_seeks_epoch());
        if is_listing {
            context.nodes.on_listing(node, context.id);
            self.lister = self.lister.or(Some(node).filter(|_| self.copies == 0));
        } else if may_store && !std::mem::replace(&mut self.has_left, true) {
            self.supersede_copies();
        }
        self.send(node, copy, context);
    }

    /// A copy is late after an interval, which is long enough for a flush, and three round trips. But one that only
    /// seeks the epoch is as quick as a read, and a node that has long been quiet may have died unnoticed.
    fn send(&mut self, node: NodeId, copy: Operation, context: &mut Context) {
        let is_a_seek = matches!(&copy, Operation::Write(it) if it.only_seeks_epoch());
        self.is_hurried =
            is_a_seek && self.copies == 0 && context.nodes.is_unheard(node, context.now);
        let patience = if self.is_hurried {
            context.nodes.patience_for_a_read(node, context.route).clamp(2 * TARGET, INTERVAL)
        } else {
            INTERVAL + 3 * context.nodes.longest_patience(context.route).min(INTERVAL)
        };
        // Copies of a distant write that were all under way would outbid each other.
        let for_distance = context.deadline.saturating_sub(DEADLINE) / 2;
        let for_distance = if copy.is_write() { for_distance } else { for_distance / 3 };
        let wait = (patience << self.awaited.iter().count().min(3)) + for_distance;
        let read_time = context.nodes.peers.slowest_usual(context.route.replicas());
        self.expected_at = context.now.saturating_add(READS_PER_WRITE * read_time);
        self.awaited.insert(node);
        self.copies += 1;
        context.call(node, Ask::Run(copy));
        self.due_at = Some(context.now.saturating_add(wait));
    }
}
