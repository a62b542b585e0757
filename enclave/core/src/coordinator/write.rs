//! A write: find the newest record, make a higher one, and finish that.
//!
//! A blind write needs only the newest tag. A [change](crate::protocol::proposal) needs the record, and promises with it.
//! Whoever is outbid pauses and goes on as a change, even a reader that was only finishing another's record.
//! Every plain write also reserves its proposal, so that later writes outrank it even if it is given up. One that is
//! relayed [offers](crate::protocol::offer) it to its sender before each store.

mod decision;

use xxhash_rust::xxh3::xxh3_64;

use self::decision::{Step, can_bid_blind};
use super::batch::{Batch, Each, Effect};
use super::finish::{Finish, Finished};
use super::offering::{Offering, offer_timeout};
use super::query::{Query, Seen};
use super::round::{Context, Reply};
use crate::flow::timing::{GRANULE, INTERVAL, SLOW_ROUND};
use crate::protocol::record::HIGHEST_CLOCK;
use crate::table::fetch_start;
use crate::{
    Answer, Descent, Epoch, Failure, Key, Limits, Membership, Message, Micros, NodeId, Offer,
    OfferId, Outcome, Parent, Period, Prepare, Proposal, Record, Request, RoundId, Settings,
    ShardId, Tag, Write,
};

/// Its stage comes first, and a [`Finish`] first in that, so that most replies need load only the start of it.
#[derive(Clone, Hash)]
#[repr(C)]
pub(super) struct Writing {
    stage: Stage,
    key: Key,
    batch: Batch,
    began: Micros,
    /// Of the record that it means to store.
    version: u64,
    /// False while it is blind, or only finishes another's record.
    is_a_change: bool,
    /// `None` while it only finishes another's record, or asks for the epoch.
    proposal: Option<Proposal>,
    proposed_at: Micros,
    /// A counter that its next proposal must pass.
    above: u64,
    /// As its first query found it. What later ones find above this has overlapped its writes.
    floor: Option<Tag>,
    /// The highest reservation that its first query found, if its writes are plain.
    reserved: Option<Tag>,
    losses: u32,
    /// Its age at the end of its last wait for another's offer. It grows even if the clock does not.
    waited: Micros,
    /// It need only learn what became of its attempts, since it is an inquiry or is to be handed over.
    pub is_leaving: bool,
    /// Until this age it bids nothing, and only asks whether a rival's record has settled that.
    watches_until: Option<Micros>,
    /// Once it has sent a record, it goes on in no other.
    epoch: Option<Epoch>,
    /// Another's record that it has tried to finish. What it completes is at least this.
    helped: Option<Record>,
    /// Its records that have left this node, or those that an inquiry names, lowest first, and what each would mean.
    attempts: Each<(Proposal, Effect)>,
    /// The proposals that it has reserved, and made no record of.
    unused: Each<Proposal>,
}

#[derive(Clone, Hash)]
#[repr(u8)]
enum Stage {
    Querying(Query),
    RaisingLimit(Finish),
    Offering(Offering),
    /// With the outcomes to give once the record is complete.
    Finishing(Finish, Each<Outcome>),
    /// With what is left of the pause after the timer that is set.
    Pausing(Micros),
    /// To another's offer. It will repeat its query, and bid no higher.
    GivingWay,
    Ended(Each<Outcome>),
}

impl Writing {
    pub fn begin(first: Write, others: Vec<Write>, context: &mut Context) -> Writing {
        let (key, mut attempts) = (first.key.clone(), first.attempts().to_vec());
        let epoch = first.last_epoch.filter(|_| !attempts.is_empty()).map(|it| it.epoch);
        attempts.sort_unstable();
        let attempts = Each::from_iter(attempts.into_iter().map(|attempt| {
            let outcomes = [Outcome::Resolved(Some(attempt))].into();
            (attempt, Effect { outcomes, shown: Each::new() })
        }));
        let batch = Batch::new([first].into_iter().chain(others));
        let mut writing = Writing { epoch, attempts, ..Writing::new(key, batch, context) };
        let may_be_blind = can_bid_blind(context)
            && context.shared.contests.touch(&writing.key, context.now).is_none();
        let needs_no_promise =
            |it: &Write| (it.is_blind() && may_be_blind) || it.only_seeks_epoch();
        if !(writing.attempts.is_empty() && writing.batch.writes().all(needs_no_promise)) {
            writing.propose(context);
        } else if writing.reserves() {
            writing.bid(context);
        } else {
            writing.query(context);
        }
        writing
    }

    /// Ends as a read of a complete record, which is this one or a higher one.
    pub fn of_unsettled(epoch: Epoch, record: Record, context: &mut Context) -> Writing {
        let mut writing = Writing::new(Key::new(record.key()), Batch::default(), context);
        writing.help(epoch, record, Each::new(), context);
        writing
    }

    /// Only makes these limits complete.
    pub fn of_limits(epoch: Epoch, limits: Limits, context: &mut Context) -> Writing {
        let stage = Stage::Finishing(Finish::of_limits(epoch, limits, context), Each::new());
        Writing { stage, ..Writing::new(Key::new(b""), Batch::default(), context) }
    }

    fn new(key: Key, batch: Batch, context: &Context) -> Writing {
        Writing {
            key,
            version: batch.version(),
            is_leaving: batch.is_an_inquiry(),
            watches_until: None,
            batch,
            began: context.now,
            is_a_change: false,
            proposal: None,
            proposed_at: context.now,
            above: 0,
            floor: None,
            reserved: None,
            losses: 0,
            waited: 0,
            epoch: None,
            helped: None,
            attempts: Each::new(),
            unused: Each::new(),
            stage: Stage::Pausing(0),
        }
    }

    pub fn awaits(&self, round: RoundId) -> bool {
        match &self.stage {
            Stage::Querying(query) => query.awaits(round),
            Stage::RaisingLimit(finish) | Stage::Finishing(finish, _) => finish.awaits(round),
            Stage::Offering(_) | Stage::Pausing(_) | Stage::GivingWay | Stage::Ended(_) => false,
        }
    }

    /// Begins to load what this answer will need.
    pub fn fetch_for(&self, answer: &Answer) {
        let is_short = matches!(answer, Answer::Stored { .. } | Answer::Confirmed);
        let start = align_of::<Finish>() + Finish::BYTES_FOR_A_REPLY;
        fetch_start(self, if is_short { start } else { usize::MAX });
    }

    pub fn key(&self) -> &Key {
        &self.key
    }

    /// Its writes in the order in which they came, if they are plain.
    pub fn writes(&self) -> impl Iterator<Item = &Write> {
        self.batch.writes()
    }

    pub fn is_versioned(&self) -> bool {
        self.version > 0
    }

    pub fn is_finishing(&self) -> bool {
        matches!(self.stage, Stage::Finishing(..))
    }

    pub fn may_hold_up_reads(&self) -> bool {
        matches!(&self.stage, Stage::Finishing(finish, _) if finish.has_sought_confirmation)
    }

    pub fn has_queried_promptly(&self, now: Micros) -> bool {
        matches!(self.stage, Stage::Offering(_) | Stage::Finishing(..))
            && now.abs_diff(self.proposed_at) < SLOW_ROUND
    }

    pub fn is_pausing(&self) -> bool {
        matches!(self.stage, Stage::Pausing(_) | Stage::GivingWay)
    }

    /// Whether a client's value has left this node.
    pub fn may_take_effect(&self) -> bool {
        self.attempts.iter().any(|(_, effect)| !effect.shown.is_empty())
    }

    /// Whether it is a plain change that has yet to store, so that the register's next round would outbid it.
    pub fn is_worth_waiting_for(&self, settings: &Settings, now: Micros) -> bool {
        match &self.stage {
            _ if self.version > 0 || !self.is_a_change || self.watches_until.is_some() => false,
            Stage::Offering(offering) => !offering.is_overdue(settings, now),
            _ => !self.is_finishing(),
        }
    }

    pub fn offered_at(&self) -> Option<Micros> {
        if let Stage::Offering(offering) = &self.stage { Some(offering.made_at) } else { None }
    }

    /// Those that have not been accepted. `slot` is for [`OfferId::slot`].
    pub fn offers(&self, slot: u32) -> Each<Offer> {
        let Stage::Offering(offering) = &self.stage else { return Each::new() };
        let offer = |&place: &usize| offering.offer(slot, place, self.attempts_of(place).collect());
        offering.awaited.iter().map(offer).collect()
    }

    /// False unless that offer is open, and was made to this write.
    pub fn on_accepted(&mut self, id: OfferId, write: &Write, context: &mut Context) -> bool {
        let Stage::Offering(offering) = &mut self.stage else { return false };
        let is_same = self.batch.at(id.place as usize).is_some_and(|it| {
            (&it.key, &it.command, it.authorship.password)
                == (&write.key, &write.command, write.authorship.password)
        });
        let is_open = is_same && id.proposal == offering.proposal();
        let Some(index) =
            offering.awaited.binary_search(&(id.place as usize)).ok().filter(|_| is_open)
        else {
            return false;
        };
        offering.awaited.remove(index);
        self.store_once_accepted(context);
        true
    }

    /// The round goes on without that write, under a new proposal. False if it has no other.
    pub fn on_declined(&mut self, id: OfferId, context: &mut Context) -> bool {
        if let Stage::Offering(offering) = &mut self.stage
            && id.proposal == offering.proposal()
            && let Ok(index) = offering.awaited.binary_search(&(id.place as usize))
        {
            offering.is_declined = true;
            self.batch.drop_places(&[offering.awaited.remove(index)]);
            if self.writes().next().is_none() {
                return false;
            }
            self.store_once_accepted(context);
        }
        true
    }

    /// No record that has yet to leave this node will show that write.
    pub fn drop_write(&mut self, place: usize) {
        self.batch.drop_places(&[place]);
        if let Stage::Offering(offering) = &mut self.stage {
            offering.is_declined = true;
        }
    }

    /// What becomes of the write that came at this place, now that the round has had this `end`.
    pub fn outcome_of(&self, place: usize, end: &Outcome) -> Outcome {
        let has_left = self.attempts_of(place).next().is_some();
        match (&self.stage, end) {
            (Stage::Ended(outcomes), _) => outcomes[place].clone(),
            (_, &Outcome::Failed(failure)) if !has_left => {
                Outcome::Failed(self.batch.clean_failure(place, failure))
            }
            _ => Outcome::Failed(Failure::Uncertain),
        }
    }

    /// A write that has been sent the newest record may need no room of its own.
    pub fn lacks_room_at(&self, node: NodeId) -> bool {
        let Some(Query { seen, .. }) = self.querying() else { return false };
        seen.found.record().is_none() && seen.without_room.contains(node)
    }

    pub fn lacks_only_room(&self, membership: &Membership) -> bool {
        let Some(Query { seen, .. }) = self.querying() else { return false };
        let has_room = |node| seen.heard.contains(node) && !seen.without_room.contains(node);
        membership.is_write_quorum(|node| seen.heard.contains(node))
            && !membership.is_write_quorum(has_room)
    }

    pub fn into_finish(self) -> Option<Finish> {
        if let Stage::Finishing(finish, _) = self.stage { Some(finish) } else { None }
    }

    /// Takes in a reply to its query, and does nothing about it.
    fn hear(&mut self, reply: Reply, context: &mut Context) {
        if let Stage::Querying(query) = &mut self.stage {
            query.hear(reply, context.membership);
            let promised = &mut query.seen.promised;
            let known = context.note_minimum(query.seen.epoch, self.version, promised.minimum);
            (promised.counter, promised.minimum) = (promised.counter.max(known), known);
        }
    }

    /// Names the proposals that it has reserved in vain, if there are any.
    pub fn release(&self, shard: ShardId) -> Option<Message> {
        let proposals = Some(&self.unused).filter(|it| !it.is_empty())?.to_vec();
        Some(Message::Release { shard, key: self.key.clone(), proposals })
    }

    pub fn on_reply(&mut self, reply: Reply, context: &mut Context) -> Option<Outcome> {
        let (Stage::RaisingLimit(finish) | Stage::Finishing(finish, _)) = &mut self.stage else {
            self.hear(reply, context);
            return self.advance(context);
        };
        match (finish.on_reply(&reply, context)?, &mut self.stage) {
            (Finished::Outbid, _) => self.pause(context),
            (Finished::Complete(record), Stage::Finishing(_, outcomes)) => {
                let outcomes = std::mem::take(outcomes);
                if let Some(age) = self.age_of_store(context.now) {
                    context.shared.store_times.on_ended(age, context.now);
                }
                self.unused.retain(|it| it.tag(record.tag().epoch, 0) > record.tag());
                return Some(self.end(outcomes, Some(record)));
            }
            (Finished::Complete(_), _) => self.bid(context),
        }
        None
    }

    pub fn begin_again(&mut self, context: &mut Context) {
        match &mut self.stage {
            Stage::Querying(_) => self.query(context),
            Stage::RaisingLimit(finish) | Stage::Finishing(finish, _) => {
                finish.begin_again(context)
            }
            Stage::Offering(_) | Stage::Pausing(_) | Stage::GivingWay | Stage::Ended(_) => {}
        }
    }

    pub fn retry(&mut self, context: &mut Context) {
        if let Some(age) = self.age_of_store(context.now) {
            context.shared.store_times.on_waiting(age, context.now);
        }
        match &mut self.stage {
            Stage::Querying(query) => query.retry(context),
            Stage::Finishing(finish, _) if finish.needs_an_outbidder(context) => {
                self.pause(context)
            }
            Stage::RaisingLimit(finish) | Stage::Finishing(finish, _) => finish.retry(context),
            // An offer that holds up no other write stays open until the deadline.
            Stage::Offering(offering) => {
                let has_others = self.batch.writes().count() > offering.awaited.len();
                if has_others && offering.is_overdue(context.settings, context.now) {
                    self.batch.drop_places(&offering.awaited);
                    self.bid(context);
                }
            }
            Stage::GivingWay => self.query(context),
            Stage::Pausing(0) if self.is_leaving && !self.attempts.is_empty() => {
                self.watches_until = Some(self.age(context.now) + offer_timeout(context.settings));
                self.proposal = Some(Proposal::default());
                self.query(context);
            }
            Stage::Pausing(0) => self.propose(context),
            &mut Stage::Pausing(left) => self.pause_for(left, context),
            Stage::Ended(_) => {}
        }
    }

    /// Of the record that shows its writes, if it is finishing that.
    fn age_of_store(&self, now: Micros) -> Option<Micros> {
        let Stage::Finishing(finish, _) = &self.stage else { return None };
        self.may_take_effect().then(|| finish.age(now))
    }

    fn querying(&self) -> Option<&Query> {
        if let Stage::Querying(query) = &self.stage { Some(query) } else { None }
    }

    fn reserves(&self) -> bool {
        self.version == 0 && self.batch.writes().any(|it| it.attempts().is_empty())
    }

    fn attempts_of(&self, place: usize) -> impl Iterator<Item = Proposal> {
        self.attempts.iter().filter(move |(_, effect)| effect.shown.contains(&place)).map(|it| it.0)
    }

    /// Does what the replies to its query so far call for.
    fn advance(&mut self, context: &mut Context) -> Option<Outcome> {
        self.floor = self.floor.or(self.querying()?.seen.floor(context.membership));
        if self.version == 0 && self.reserved.is_none() {
            self.reserved = self.querying()?.seen.reserved(context.membership);
        }
        let Seen { final_descent, epoch, .. } = self.querying()?.seen;
        // The members of a later epoch know nothing of what became of its attempts.
        let is_in_its_epoch = self.epoch.is_none_or(|own| own == epoch);
        if final_descent == Descent::Apart && is_in_its_epoch && !self.batch.is_an_inquiry() {
            self.attempts.clear();
        }
        let query @ Query { seen, .. } = self.querying()?;
        if seen.is_outbid && seen.has_changes() {
            self.on_rival(context);
        }
        let (step, gives_way) = (self.decide(query, context), self.gives_way(seen, context));
        let Stage::Querying(query) = &mut self.stage else { unreachable!("it has just decided") };
        let period @ Period { epoch, .. } = query.seen.period();
        self.above = self.above.max(query.seen.highest_counter(self.version));
        match step {
            Step::Wait => query.ask_more(context),
            Step::Answer(outcomes) => {
                let (record, tag) = (query.seen.found.record().cloned(), query.seen.newest);
                // A member that had missed the settle would otherwise find the record abandoned at every sweep.
                if query.seen.is_settled && self.helped.as_ref().is_some_and(|it| it.tag() == tag) {
                    let (shard, key, limits) = (context.shard, self.key.clone(), Limits::default());
                    context.tell_all(&Message::Settle { shard, epoch, key, tag, limits });
                }
                return Some(self.end(outcomes, record));
            }
            Step::Fail(failure) => return Some(Outcome::Failed(failure)),
            Step::RaiseLimit => {
                let heard = Limits::new(self.version, query.seen.limit);
                let known = context.note_limits(epoch, heard).of(self.version);
                if self.proposal.is_some_and(|it| it.counter < known) {
                    self.query(context);
                } else {
                    let finish = Finish::of_limits(epoch, self.next_limits(context), context);
                    self.stage = Stage::RaisingLimit(finish);
                }
            }
            Step::Propose(_) | Step::Pause if gives_way => {
                let age = self.age(context.now);
                let wait = (age / 4).clamp(GRANULE, SLOW_ROUND);
                (self.waited, self.stage) = (age.saturating_add(wait), Stage::GivingWay);
                context.retry_in(wait);
            }
            Step::Propose(version) => {
                self.version = version;
                self.propose(context);
            }
            Step::Reserve => self.bid(context),
            Step::Pause => self.pause(context),
            Step::Help(record, outcomes) => self.help(epoch, record, outcomes, context),
            Step::Store(record, parent, effect) => {
                let needs_an_offer =
                    |&place: &usize| self.batch.at(place).is_some_and(Write::needs_an_offer);
                let awaited = effect.shown.iter().copied().filter(needs_an_offer).collect();
                let made_at = context.now;
                self.unused.retain(|it| Some(*it) != self.proposal);
                self.stage = Stage::Offering(Offering {
                    period,
                    record,
                    parent,
                    effect,
                    made_at,
                    awaited,
                    is_declined: false,
                });
                self.store_once_accepted(context);
            }
        }
        None
    }

    /// No write's own record leaves this node in any other way.
    fn store_once_accepted(&mut self, context: &mut Context) {
        match std::mem::replace(&mut self.stage, Stage::Pausing(0)) {
            Stage::Offering(offering) if offering.awaited.is_empty() => {
                if offering.is_declined {
                    return self.bid(context);
                }
                let (proposal, epoch) = (offering.proposal(), offering.period.epoch);
                let Offering { record, parent, effect, .. } = offering;
                let limits = self.proposal.map(|_| self.next_limits(context)).unwrap_or_default();
                let outcomes = effect.outcomes.clone();
                if !effect.shown.is_empty() {
                    self.attempts.push((proposal, effect));
                }
                let finish = Finish::begin(epoch, record, parent, limits, context);
                (self.epoch, self.stage) = (Some(epoch), Stage::Finishing(finish, outcomes));
            }
            waiting => {
                self.stage = waiting;
                context.retry_in(INTERVAL);
            }
        }
    }

    /// Whether to leave another's promise alone while its offer goes to the sender and back. A change that has lost
    /// bids ahead of the clock, and is given until then. But its sender or its node may have died.
    fn gives_way(&self, seen: &Seen, context: &Context) -> bool {
        if let Some(until) = self.watches_until {
            return seen.has_changes()
                && self.age(context.now) < until
                && !self.attempts.is_empty();
        }
        let offered = seen.promised.reserved;
        let is_open = seen.has_a_change_under_way()
            && offered.is_of_a_change()
            && offered.counter == seen.promised.counter;
        let is_anothers =
            self.proposal < Some(offered) && self.attempts.iter().all(|it| it.0 != offered);
        is_open
            && is_anothers
            && context.now < offered.counter
            && self.waited < offer_timeout(context.settings)
    }

    fn age(&self, now: Micros) -> Micros {
        self.waited.max(now.abs_diff(self.began))
    }

    /// Another change has outbid it. While turns are quick, that is no reason to depend on another node.
    fn on_rival(&self, context: &mut Context) {
        if self.version == 0 && self.writes().next().is_some() && self.age(context.now) >= INTERVAL
        {
            context.shared.contests.add(&self.key, context.now);
        }
    }

    /// Goes on as a change.
    fn propose(&mut self, context: &mut Context) {
        self.is_a_change = true;
        self.bid(context);
    }

    /// A change that has lost bids ahead of the clock by more than its age, so that newer ones give way to it.
    fn bid(&mut self, context: &mut Context) {
        let age = if self.losses > 0 { context.now.abs_diff(self.began) } else { 0 };
        let clock = self.counter_at(context.now) + age.min(context.settings.deadline / 4) * 2;
        self.above = self.above.max(context.minimum(self.version));
        self.above = clock.max(self.above + 1 + u64::from(self.losses));
        if let Some(contest) =
            context.shared.contests.touch(&self.key, context.now).filter(|_| self.version == 0)
        {
            // A counter that a wrong clock has put far ahead must not outlive its epoch.
            self.above = self.above.max(contest.counter.min(clock + context.settings.deadline) + 1);
            contest.counter = self.above;
        }
        let (counter, writer) = (self.above, context.shared.unique.draw());
        self.proposal = Some(if self.is_a_change {
            Proposal::for_a_change(counter, writer)
        } else {
            Proposal { counter, writer }
        });
        self.unused.extend(self.proposal.filter(|_| self.reserves()));
        (self.proposed_at, self.watches_until) = (context.now, None);
        self.query(context);
    }

    /// A blind write bids behind the clock. It is then outbid by any change that its query came too early to find,
    /// and does not hide from that change what became of its attempt.
    fn counter_at(&self, time: Micros) -> u64 {
        time.min(HIGHEST_CLOCK).saturating_sub(if self.is_a_change { 0 } else { INTERVAL })
    }

    fn query(&mut self, context: &mut Context) {
        let prepare = self.proposal.map(|proposal| {
            let attempts = self.attempts.iter().map(|attempt| attempt.0).collect();
            let (is_a_change, reserves) = (self.is_a_change, self.reserves());
            let limits = context.limits();
            Prepare { proposal, is_a_change, reserves, limits, attempts }
        });
        let (key, size_bytes) = (self.key.clone(), self.batch.size_bytes());
        let request = Request::Query { key, version: self.version, size_bytes, prepare };
        // A higher version does not show whether an attempt took effect before it.
        let highest_version = if self.attempts.is_empty() { u64::MAX } else { self.version };
        let seen = Seen::new(self.epoch.unwrap_or(0), self.helped.clone());
        self.stage = Stage::Querying(Query::begin(request, highest_version, seen, context));
    }

    fn help(&mut self, epoch: Epoch, record: Record, then: Each<Outcome>, context: &mut Context) {
        (self.version, self.above) = (record.tag().version, record.tag().counter);
        (self.epoch, self.helped) = (Some(epoch), Some(record.clone()));
        let finish = Finish::begin(epoch, record, Parent::Unknown, Limits::default(), context);
        self.stage = Stage::Finishing(finish, then);
    }

    /// For a random time, which grows with its losses and with how long the last try took. Rivals outbid each
    /// other for ever unless it can last several round trips.
    fn pause(&mut self, context: &mut Context) {
        if let Stage::Finishing(finish, _) = std::mem::replace(&mut self.stage, Stage::Pausing(0)) {
            self.above = self.above.max(finish.outbid_by());
            if finish.has_a_rival {
                self.on_rival(context);
            }
            finish.retract(context);
        }
        let most = INTERVAL + context.settings.for_distance() / 2;
        let took = context.now.abs_diff(self.proposed_at).clamp(GRANULE, most);
        let longest = (took << self.losses.min(3)).min(most);
        let luck = xxh3_64(&context.shared.unique.draw().to_le_bytes());
        self.losses += 1;
        self.pause_for(1 + luck % longest, context);
    }

    /// No timer is longer than an interval.
    fn pause_for(&mut self, time: Micros, context: &mut Context) {
        self.stage = Stage::Pausing(time.saturating_sub(INTERVAL));
        context.retry_in(time);
    }

    /// Each change puts the limit a deadline ahead of the clock. A restart pushes counters up to that, and the
    /// clock must have caught up before a client gives up on a write and makes another.
    fn next_limits(&self, context: &Context) -> Limits {
        let lead = context.now.min(HIGHEST_CLOCK) + context.settings.deadline;
        Limits::new(self.version, lead.max(self.above + INTERVAL))
    }

    fn end(&mut self, outcomes: Each<Outcome>, record: Option<Record>) -> Outcome {
        self.stage = Stage::Ended(outcomes);
        Outcome::Read(record)
    }
}
