//! Runs clients' operations against the replicas. Any node may coordinate any operation, even
//! while its own replicas recover, and a node may run several coordinators at once.

mod batch;
mod checks;
mod choice;
mod contests;
mod finish;
mod follow;
pub(crate) mod forwarder;
mod list;
mod listings;
mod offering;
mod query;
mod read;
mod round;
mod sharing;
mod work;
mod write;

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::hint::black_box;
use std::mem::offset_of;
use std::sync::Arc;

use slab::Slab;
use smallvec::SmallVec;

use self::checks::Checks;
use self::choice::Choice;
pub use self::contests::HandedOver;
use self::listings::{Listings, Turn};
use self::round::{Context, Reply, Retry};
use self::work::Work;
use self::write::Writing;
use crate::flow::rounds::Rounds;
use crate::flow::timing::{
    Admission, BRIEF_WAIT, GRANULE, INTERVAL, SLOW_ROUND, StoreTimes, is_due,
};
use crate::protocol::unique::Unique;
use crate::protocol::voters::Voters;
use crate::{
    Advice, Answer, Contests, Epoch, Failure, Limits, Membership, Message, Micros, NodeId,
    Operation, Outbox, Outcome, PREFETCH_KEYS, ProcessId, Record, Refusal, RoundId, Settings,
    ShardId,
};

/// The caller's name for an operation.
pub type Ticket = u64;

/// An [`OfferId`](crate::OfferId) has room for the slots of twice as many.
const MAX_OPERATIONS: usize = 32_768;
/// Room for more than this is given back after a burst, since a tick looks at the empty slots too.
const RESTING_TASKS: usize = 1_024;
/// Finishing abandoned writes is not urgent, and an overload leaves many. Those past this number
/// wait for a later sweep, so that the work cannot keep a cluster overloaded.
const MAX_ABANDONED: usize = 512;
/// A shard that is down fills up with waiting operations, and must leave room for the others.
const MAX_OPERATIONS_PER_SHARD: u32 = 8_192;

#[derive(Clone)]
pub struct Coordinator {
    settings: Arc<Settings>,
    number: u16,
    shared: Shared,
    tasks: Slab<Task>,
    /// These two count the writes that wait to begin as well.
    operations: usize,
    operations_per_shard: Vec<u32>,
    /// For each shard, when a task last ended for want of members.
    refused_at: Vec<Option<Micros>>,
    /// For each shard, when a task last found it halted, unless a later reply has put that in doubt.
    halted_at: Vec<Option<Micros>>,
    admission: Admission<(Ticket, Operation)>,
    /// Those that wait are not counted as operations, so that they leave room for reads and writes.
    listings: Listings,
    /// Those of reads, and those of writes. A round is named by its task's slot.
    rounds: [Rounds; 2],
    outcomes: Vec<(Ticket, Outcome)>,
    wake_at: Option<Micros>,
}

/// What all of a coordinator's tasks use.
#[derive(Clone)]
struct Shared {
    node: NodeId,
    unique: Unique,
    choice: Choice,
    checks: Checks,
    /// For each shard, what counters must pass in an epoch. It only saves writes from being outbid.
    minimums: Vec<(Epoch, Limits)>,
    /// For each shard, the limits that are known to be complete. Nothing is promised above those that a query names.
    limits: Vec<(Epoch, Limits)>,
    contests: Contests,
    store_times: StoreTimes,
    read_counts: ReadCounts,
}

/// How many reads have been answered in each way.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadCounts {
    pub one_round: u64,
    /// Asked again, because a replica was slow or a write was about to settle.
    pub repeated: u64,
    /// Had to finish another client's write.
    pub finishing: u64,
    /// Joined another read's round.
    pub shared: u64,
}

/// `work` comes last, so that a reply to a write need load only the start of it.
#[derive(Clone, Hash)]
#[repr(C)]
struct Task {
    /// `None` if nobody waits for it, as for a write that is abandoned or on offer.
    ticket: Option<Ticket>,
    /// The requests that share its round, in the order in which they came.
    riders: Vec<Option<Ticket>>,
    shard: ShardId,
    /// Its deadline counts from then.
    started: Micros,
    /// It is a write whose sender has left an offer unanswered, so it has given up its place in the admission.
    has_made_way: bool,
    /// It is a write that the admission counts as [prompt](Admission::on_prompt).
    is_prompt: bool,
    /// It is a listing whose time begins again with each page.
    is_patient: bool,
    retry: Retry,
    stranded: Voters,
    is_marked: bool,
    /// All its writes have been [called off](Coordinator::call_off).
    is_called_off: bool,
    /// It had stored something when the others were [withdrawn](Coordinator::withdraw_writes).
    has_old_rights: bool,
    work: Work,
}

impl Coordinator {
    /// `entropy` must be freshly drawn at random.
    pub fn new(settings: &Arc<Settings>, node: NodeId, entropy: u128) -> Coordinator {
        Coordinator {
            settings: Arc::clone(settings),
            number: 0,
            shared: Shared {
                node,
                unique: Unique::new(entropy),
                choice: Choice::new(settings),
                checks: Checks::default(),
                minimums: vec![Default::default(); settings.memberships.len()],
                limits: vec![Default::default(); settings.memberships.len()],
                contests: Contests::new(settings.deadline),
                store_times: StoreTimes::new(settings.deadline),
                read_counts: ReadCounts::default(),
            },
            tasks: Slab::new(),
            operations: 0,
            operations_per_shard: vec![0; settings.memberships.len()],
            refused_at: vec![None; settings.memberships.len()],
            halted_at: vec![None; settings.memberships.len()],
            admission: Admission::of_writes(settings.deadline),
            listings: Listings::default(),
            rounds: [Rounds::of_reads(), Rounds::of_writes()],
            outcomes: Vec::new(),
            wake_at: None,
        }
    }

    /// For one of several that take a node's writes. Its offers carry the number.
    pub fn numbered(self, number: u16) -> Coordinator {
        Coordinator { number, ..self }
    }

    /// Begins an operation. Exactly one outcome will follow under `ticket`.
    ///
    /// `now` should be close to the Unix time, since writes are outbid less often if the nodes agree on it.
    pub fn submit(
        &mut self,
        ticket: Ticket,
        shard: ShardId,
        operation: Operation,
        now: Micros,
        out: &mut dyn Outbox,
    ) {
        if matches!(&operation, Operation::Write(it) if self.take_acceptance(ticket, it, now, out))
        {
            return;
        }
        if let Operation::List { bucket } = operation {
            if !self.listings.push(shard, ticket, bucket, now) {
                self.outcomes.push((ticket, Outcome::Failed(Failure::Overloaded)));
            }
            self.admit_listings(shard, now, out);
        } else if !self.make_room(shard) {
            self.outcomes.push((ticket, Outcome::Failed(Failure::Overloaded)));
        } else if operation.is_write() {
            self.admission.push(shard, (ticket, operation), now);
            self.admit_writes(shard, now, out);
        } else {
            self.share_or_begin(ticket, shard, operation, now, now, out);
        }
    }

    /// Completes a write that its own coordinator left half done, so that reads need not.
    pub fn finish_abandoned(
        &mut self,
        shard: ShardId,
        epoch: Epoch,
        record: Record,
        now: Micros,
        out: &mut dyn Outbox,
    ) {
        if self.tasks.len() < MAX_ABANDONED && self.make_room(shard) {
            self.begin(None, shard, now, now, out, |context| {
                Work::Abandoned(Box::new(Writing::of_unsettled(epoch, record, context)))
            });
        }
    }

    /// Makes the calls of [`Coordinator::on_reply`] for these messages quicker, and has no other effect.
    pub fn prefetch<'a>(&self, messages: impl Iterator<Item = &'a Message>) {
        let mut replies = SmallVec::<[_; PREFETCH_KEYS]>::new();
        for message in messages {
            if let Message::Reply { round, reply } = message {
                replies.push((self.shared.unique.label(*round) as usize, reply));
            }
        }
        // With no branch on what they load, these misses overlap.
        black_box(replies.iter().filter(|it| self.tasks.contains(it.0)).count());
        let mut tasks = SmallVec::<[_; PREFETCH_KEYS]>::new();
        for &(slot, reply) in &replies {
            if let Some(task) = self.tasks.get(slot) {
                match reply {
                    Ok((_, Answer::Read(_) | Answer::AtRest(..))) => crate::table::fetch(task),
                    _ => crate::table::fetch_start(
                        task,
                        offset_of!(Task, work) + 2 * size_of::<u128>(),
                    ),
                }
                tasks.push((task, reply));
            }
        }
        for &(task, reply) in &tasks {
            match (&task.work, reply) {
                (Work::Read(read), _) => read.touch(),
                (Work::Write(writing), Ok((_, answer))) => writing.fetch_for(answer),
                _ => {}
            }
        }
    }

    /// Of a message for this node's member. A settle tells of complete limits, which spares the next change a round.
    pub fn overhear(&mut self, message: &Message) {
        if let &Message::Settle { shard, epoch, limits, .. } = message
            && let Some(known) = self.shared.limits.get_mut(usize::from(shard))
        {
            round::raise(known, epoch, limits);
        }
    }

    /// For [`Replica::wanted_limits`](crate::Replica::wanted_limits). No outcome follows.
    pub fn raise_limits(
        &mut self,
        shard: ShardId,
        (epoch, limits): (Epoch, crate::Limits),
        now: Micros,
        out: &mut dyn Outbox,
    ) {
        if self.tasks.len() < MAX_ABANDONED && self.make_room(shard) {
            self.begin(None, shard, now, now, out, |context| {
                Work::Abandoned(Box::new(Writing::of_limits(epoch, limits, context)))
            });
        }
    }

    /// As [`Coordinator::on_message`], for a coordinator that belongs to no process, and so makes no checks.
    pub fn on_reply(
        &mut self,
        from: NodeId,
        round: RoundId,
        reply: Result<(Epoch, Answer), Refusal>,
        now: Micros,
        out: &mut dyn Outbox,
    ) {
        self.on_reply_from((from, 0), round, reply, now, out);
    }

    fn on_reply_from(
        &mut self,
        (from, process): (NodeId, ProcessId),
        round: RoundId,
        reply: Result<(Epoch, Answer), Refusal>,
        now: Micros,
        out: &mut dyn Outbox,
    ) {
        self.shared.choice.on_reply(from, round, now);
        match reply {
            Ok((_, Answer::Stored { lacks_room, .. })) => {
                self.shared.choice.on_room(from, !lacks_room, now)
            }
            Err(Refusal::Backlogged) => self.shared.choice.on_room(from, false, now),
            _ => {}
        }
        self.check_reply((from, process), round, reply, now, out);
    }

    fn use_reply(
        &mut self,
        from: NodeId,
        round: RoundId,
        reply: Result<(Epoch, Answer), Refusal>,
        now: Micros,
        out: &mut dyn Outbox,
    ) {
        let slot = self.shared.unique.label(round) as usize;
        let Some(task) = self.tasks.get_mut(slot).filter(|task| task.work.awaits(round)) else {
            return;
        };
        let membership = self.settings.membership(task.shard);
        if !membership.contains(from) {
            return;
        }
        match reply {
            Ok((_, Answer::Stored { .. })) => {
                self.shared.choice.on_store_reply(task.shard, from, true)
            }
            Err(Refusal::Outdated) => self.shared.choice.on_store_reply(task.shard, from, false),
            Err(Refusal::Backlogged) => self.shared.choice.on_backlog(task.shard, from, now),
            Err(Refusal::Recovering | Refusal::Stranded) => {
                self.shared.choice.on_refusal(task.shard, from, now)
            }
            _ => {}
        }
        let (shard, deadline) = (task.shard, self.settings.deadline);
        let last_start = || self.admission.last_start(&self.shared.store_times, now);
        let is_recovering = matches!(reply, Err(Refusal::Recovering));
        let is_halted =
            matches!(reply, Err(Refusal::Stranded)) && task.is_halted_without(from, membership);
        let outcome = if is_halted {
            Some(task.work.failure(Failure::Halted))
        } else if task.work.is_querying()
            && (task.is_called_off || task.is_too_late(last_start(), deadline, now))
        {
            // After a pause, replies come ahead of the tick. They may show writes that were made
            // since this one's client gave up, and it must not be ranked above those.
            Some(task.work.failure(Failure::NoQuorum))
        } else {
            let context =
                &mut self.shared.context(&self.settings, slot, shard, &mut task.retry, now, out);
            let is_shunned = task.work.is_write()
                && context.shared.choice.was_leaving_before(from, task.started);
            let reply = Reply { from, round, answer: reply.ok().filter(|_| !is_shunned) };
            if task.is_patient
                && matches!(&task.work, Work::List(it) if it.is_further(&reply, context.settings))
            {
                task.started = now;
            }
            task.work.on_reply(reply, context)
        };
        if outcome.is_some() || is_recovering {
            self.halted_at[usize::from(shard)] = is_halted.then_some(now);
        }
        self.after_step(slot, outcome, now, out);
    }

    fn after_step(
        &mut self,
        slot: usize,
        outcome: Option<Outcome>,
        now: Micros,
        out: &mut dyn Outbox,
    ) {
        let Some(outcome) = outcome else {
            self.send_offers(slot);
            self.wake_for(slot);
            return self.admit_behind(slot, now, out);
        };
        let shard = self.tasks[slot].shard;
        if matches!(outcome, Outcome::Listed(_)) {
            self.listings.on_answered(shard, now);
        }
        self.release_reservations(slot, out);
        if let (_, Some(held)) = self.end(slot, outcome) {
            self.release(held, now, out);
        }
        self.admit_writes(shard, now, out);
        self.admit_listings(shard, now, out);
    }

    /// Takes up newer memberships. Work on a shard that has one begins its phase again, since a
    /// quorum is of one membership. A record that is being finished keeps its tag.
    pub fn adopt(&mut self, settings: &Arc<Settings>, now: Micros, out: &mut dyn Outbox) {
        let before = std::mem::replace(&mut self.settings, Arc::clone(settings));
        self.shared.choice.on_new_memberships(settings);
        for slot in self.tasks.iter().map(|(slot, _)| slot).collect::<Vec<_>>() {
            let shard = self.tasks[slot].shard;
            if settings.membership(shard).number() != before.membership(shard).number() {
                self.begin_again(slot, now, out);
            }
        }
    }

    /// A hint that nothing sent to `node` will arrive for now, so that reads go elsewhere.
    pub fn on_unreachable(&mut self, node: NodeId, now: Micros) {
        self.shared.choice.on_unreachable(node, now);
    }

    /// The nodes that it calls away are asked last, but are not ruled out.
    pub fn on_advice(&mut self, advice: &Advice) {
        self.shared.choice.peers.heed(advice);
    }

    /// Gives up at once on the chosen shards' operations, except writes that may take effect.
    pub fn refuse_waiting(
        &mut self,
        is_chosen: impl Fn(ShardId) -> bool,
        now: Micros,
        out: &mut dyn Outbox,
    ) {
        // Asked once for each shard, since another thread may change the answer.
        let chosen: Vec<bool> =
            (0..self.operations_per_shard.len() as ShardId).map(is_chosen).collect();
        let is_chosen = |shard: ShardId| chosen[usize::from(shard)];
        self.refuse_queued(|shard, _| is_chosen(shard), Failure::NoQuorum);
        self.refuse_listings(|shard, _| is_chosen(shard));
        let is_refused = |task: &Task| is_chosen(task.shard) && !task.work.may_take_effect();
        let slots: Vec<usize> =
            self.tasks.iter().filter(|(_, task)| is_refused(task)).map(|(slot, _)| slot).collect();
        slots.into_iter().for_each(|slot| self.give_up(slot, now, out));
    }

    /// Refuses every write that has stored nothing yet.
    pub fn withdraw_writes(&mut self) {
        self.refuse_queued(|_, _| true, Failure::Withdrawn);
        let is_unstored = |task: &Task| task.work.is_write() && !task.work.may_take_effect();
        let slots: Vec<usize> =
            self.tasks.iter().filter(|(_, task)| is_unstored(task)).map(|(slot, _)| slot).collect();
        for slot in slots {
            self.end(slot, Outcome::Failed(Failure::Withdrawn));
        }
        self.tasks.iter_mut().for_each(|(_, task)| task.has_old_rights = true);
    }

    /// The client of these writes has given up, so they are ranked no more. Others in their rounds go on without them.
    pub fn call_off(&mut self, tickets: &BTreeSet<Ticket>) {
        let mut shared = Vec::new();
        for (slot, task) in self.tasks.iter_mut().filter(|(_, task)| task.work.is_write()) {
            let all = [&task.ticket].into_iter().chain(&task.riders).enumerate();
            let chosen = all.filter(|(_, ticket)| ticket.is_some_and(|it| tickets.contains(&it)));
            let places = Vec::from_iter(chosen.map(|(place, _)| (slot, place)));
            if places.len() == task.work.writes().count() {
                task.is_called_off = true;
            } else {
                shared.extend(places);
            }
        }
        shared.into_iter().rev().for_each(|(slot, place)| self.leave_round(slot, place));
        self.refuse_queued(|_, ticket| tickets.contains(&ticket), Failure::NoQuorum);
    }

    /// Marks all that is under way, since a read too may go on to store a record that it has heard of.
    /// A listing is left out. It stores nothing, and lasts for as long as its pages come.
    pub fn mark_tasks(&mut self) {
        for (_, task) in self.tasks.iter_mut() {
            task.is_marked = !matches!(task.work, Work::List(_));
        }
    }

    /// How many are under way, or wait to begin.
    pub fn operations(&self) -> usize {
        self.operations
    }

    pub fn has_marked_tasks(&self) -> bool {
        self.tasks.iter().any(|(_, task)| task.is_marked)
    }

    /// The node waits only for the writes that have begun. Until it is unreachable, later ones do not count on it.
    pub fn on_leaving(&mut self, node: NodeId, now: Micros) {
        self.shared.choice.on_leaving(node, now);
    }

    pub fn has_a_write_begun_by(&self, time: Micros) -> bool {
        self.tasks.iter().any(|(_, task)| task.work.is_write() && task.started <= time)
    }

    /// When [`Coordinator::tick`] or [`Coordinator::send_checks`] next has something to do.
    pub fn wake_at(&self) -> Option<Micros> {
        self.wake_at.into_iter().chain(self.shared.checks.wake_at()).min()
    }

    /// Hedges, retries and gives up, as each falls due. If the clock can go back, call it now and
    /// then even before [`Coordinator::wake_at`].
    pub fn tick(&mut self, now: Micros, out: &mut dyn Outbox) {
        let has_come = |deadline| is_due(deadline, INTERVAL, now);
        if !self.wake_at.is_some_and(has_come) {
            return;
        }
        if self.wake_at.is_some_and(|at| now.abs_diff(at) >= INTERVAL) {
            self.admission.on_held_up(now);
        }
        let due: Vec<usize> = self
            .tasks
            .iter()
            .filter(|(_, task)| has_come(task.retry.at))
            .map(|(slot, _)| slot)
            .collect();
        for slot in due {
            if self.awaits_its_turn(slot, now) {
                continue;
            }
            if matches!(self.tasks[slot].work, Work::Held(..)) {
                self.release(slot, now, out);
                continue;
            }
            let task = &mut self.tasks[slot];
            let (shard, waited) = (task.shard, now.abs_diff(task.started));
            // Nobody is late yet, and more requests would only join the same packets.
            if task.retry.is_waiting_to_leave && waited < BRIEF_WAIT {
                task.retry.at = now.saturating_add(GRANULE);
                continue;
            }
            let context =
                &mut self.shared.context(&self.settings, slot, shard, &mut task.retry, now, out);
            // If this process was itself held up, the time has gone and the replicas are not to
            // blame. A write that was moving gets a few more tries before it is called uncertain.
            let is_moving = task.work.may_take_effect() && !context.retry.is_at_slowest();
            // A restart takes seconds. If every request waited through that, one shard's would take up
            // all of a client's pooled connections.
            let refused_at = &mut self.refused_at[usize::from(shard)];
            let is_down = refused_at.is_some_and(|at| now.abs_diff(at) < BRIEF_WAIT);
            let timeout =
                if is_down && !task.work.may_take_effect() { SLOW_ROUND } else { BRIEF_WAIT };
            let is_hopeless = waited >= timeout
                && (!task.work.could_succeed(context)
                    || (!task.work.may_take_effect()
                        && context.shared.has_lost_cell_of(context.membership, now)));
            *refused_at = is_hopeless.then_some(now).or(*refused_at);
            if is_hopeless || (waited >= context.settings.deadline && !is_moving) {
                if is_hopeless && matches!(task.work, Work::List(_)) {
                    self.refuse_listings(|of, came_at| {
                        of == shard && now.abs_diff(came_at) >= BRIEF_WAIT
                    });
                }
                self.give_up(slot, now, out);
            } else {
                task.stranded = Voters::default();
                context.retry.back_off(now, task.started.saturating_add(BRIEF_WAIT));
                task.work.retry(context);
                self.make_way_if_unanswered(slot, now);
            }
            // These wait only behind others of their shard, so they need no timers of their own.
            self.admit_writes(shard, now, out);
            self.admit_listings(shard, now, out);
        }
        let next = self.tasks.iter().map(|(_, task)| task.retry.at).min();
        // A tick looks at every task, and in an outage thousands wait, each for its own moment.
        self.wake_at = next.map(|next| next.max(now.saturating_add(GRANULE)));
    }

    /// Moves the outcomes so far to the end of `into`.
    pub fn take_outcomes(&mut self, into: &mut Vec<(Ticket, Outcome)>) {
        into.append(&mut self.outcomes);
    }

    /// The counts since the last call.
    pub fn take_read_counts(&mut self) -> ReadCounts {
        std::mem::take(&mut self.shared.read_counts)
    }

    /// The replies that the task has in hand count no longer.
    fn begin_again(&mut self, slot: usize, now: Micros, out: &mut dyn Outbox) {
        let Task { shard, retry, stranded, work, .. } = &mut self.tasks[slot];
        *stranded = Voters::default();
        work.begin_again(&mut self.shared.context(&self.settings, slot, *shard, retry, now, out));
        self.wake_for(slot);
    }

    /// Counts one more operation, unless there are too many. A shard may hold no more than is left
    /// free, so several that are down leave as many slots free as each of them has taken.
    fn make_room(&mut self, shard: ShardId) -> bool {
        let of_shard = &mut self.operations_per_shard[usize::from(shard)];
        let free = (MAX_OPERATIONS - self.operations) as u32;
        let has_room = *of_shard < free.min(MAX_OPERATIONS_PER_SHARD);
        self.operations += usize::from(has_room);
        *of_shard += u32::from(has_room);
        has_room
    }

    fn conclude(&mut self, ticket: Option<Ticket>, shard: ShardId, outcome: Outcome) {
        self.operations -= 1;
        self.operations_per_shard[usize::from(shard)] -= 1;
        self.outcomes.extend(ticket.map(|ticket| (ticket, outcome)));
    }

    fn admit_writes(&mut self, shard: ShardId, now: Micros, out: &mut dyn Outbox) {
        self.admission.heed(&self.shared.store_times, now);
        while let Some((ticket, _)) = self.admission.expire(shard, now) {
            self.conclude(Some(ticket), shard, Outcome::Failed(Failure::Overloaded));
        }
        while let Some(((ticket, write), came_at)) = self.admission.admit(shard, now) {
            self.share_or_begin(ticket, shard, write, came_at, now, out);
        }
    }

    fn admit_behind(&mut self, slot: usize, now: Micros, out: &mut dyn Outbox) {
        let Task { shard, is_prompt, has_made_way, work, .. } = &mut self.tasks[slot];
        if matches!(work, Work::Write(it) if it.has_queried_promptly(now))
            && !*has_made_way
            && !std::mem::replace(is_prompt, true)
        {
            let shard = *shard;
            self.admission.on_prompt();
            self.admit_writes(shard, now, out);
        }
    }

    fn admit_listings(&mut self, shard: ShardId, now: Micros, out: &mut dyn Outbox) {
        while let Some((ticket, turn)) = self.listings.next(shard, now) {
            let failure = match turn {
                Turn::Begin { bucket, came_at, is_first } if self.make_room(shard) => {
                    let slot = self.begin(Some(ticket), shard, came_at, now, out, |context| {
                        Work::begin(Operation::List { bucket }, Vec::new(), context)
                    });
                    self.tasks[slot].is_patient = is_first;
                    continue;
                }
                Turn::Begin { .. } => {
                    self.listings.on_ended(shard, ticket);
                    Failure::Overloaded
                }
                Turn::Refuse(failure) => failure,
            };
            self.outcomes.push((ticket, Outcome::Failed(failure)));
        }
    }

    fn refuse_listings(&mut self, is_chosen: impl Fn(ShardId, Micros) -> bool) {
        let refusal = |ticket| (ticket, Outcome::Failed(Failure::NoQuorum));
        self.outcomes.extend(self.listings.take_waiting(is_chosen).into_iter().map(refusal));
    }

    fn refuse_queued(&mut self, is_chosen: impl Fn(ShardId, Ticket) -> bool, failure: Failure) {
        for shard in 0..self.operations_per_shard.len() as ShardId {
            for (ticket, _) in self.admission.take_waiting(shard, |it| is_chosen(shard, it.0)) {
                self.conclude(Some(ticket), shard, Outcome::Failed(failure));
            }
        }
    }

    /// Gives the new task's slot.
    fn begin(
        &mut self,
        ticket: Option<Ticket>,
        shard: ShardId,
        started: Micros,
        now: Micros,
        out: &mut dyn Outbox,
        work: impl FnOnce(&mut Context) -> Work,
    ) -> usize {
        let (slot, mut retry) = (self.tasks.vacant_key(), Retry::default());
        let work =
            work(&mut self.shared.context(&self.settings, slot, shard, &mut retry, now, out));
        let (riders, stranded, is_marked) = Default::default();
        self.tasks.insert(Task {
            ticket,
            riders,
            shard,
            started,
            has_made_way: false,
            is_prompt: false,
            is_patient: false,
            retry,
            stranded,
            is_marked,
            is_called_off: false,
            has_old_rights: false,
            work,
        });
        self.wake_for(slot);
        slot
    }

    fn wake_for(&mut self, slot: usize) {
        let at = self.tasks[slot].retry.at;
        self.wake_at = Some(self.wake_at.map_or(at, |wake_at| wake_at.min(at)));
    }

    fn give_up(&mut self, slot: usize, now: Micros, out: &mut dyn Outbox) {
        let Task { shard, work, .. } = &self.tasks[slot];
        let lacks_room = work.lacks_only_room(self.settings.membership(*shard));
        // A write is hopeless after fewer refusals than prove a halt, so it may end before a slow member's has come.
        let is_halted = self.halted_at[usize::from(*shard)]
            .is_some_and(|at| now.abs_diff(at) < self.settings.deadline);
        let cause = if is_halted { Failure::Halted } else { Failure::NoQuorum };
        let failure = work.failure(if lacks_room { Failure::NoRoomInReach } else { cause });
        self.release_reservations(slot, out);
        let (Task { shard, mut retry, work, .. }, _) = self.end(slot, failure);
        if let Some(finish) = work.into_finish() {
            finish.retract(&mut self.shared.context(
                &self.settings,
                slot,
                shard,
                &mut retry,
                now,
                out,
            ));
        }
    }

    /// Of a task that is about to end. A replica would otherwise count them against every register of the shard.
    fn release_reservations(&self, slot: usize, out: &mut dyn Outbox) {
        let Task { shard, ref work, .. } = self.tasks[slot];
        if let Some(release) = work.writing().and_then(|it| it.release(shard)) {
            for &node in self.settings.membership(shard).replicas() {
                out.send(node, release.clone());
            }
        }
    }

    /// Also gives the slot of a held round that has been waiting for this one.
    fn end(&mut self, slot: usize, outcome: Outcome) -> (Task, Option<usize>) {
        let task = self.tasks.remove(slot);
        let held = self.end_round(slot, &task, &outcome);
        if task.is_prompt {
            self.admission.forget_prompt();
        }
        if task.work.is_write() && !task.has_made_way {
            match outcome {
                Outcome::Failed(_) => self.admission.on_failed(task.shard),
                _ => self.admission.on_ended(task.shard),
            }
        } else if let (Work::List(_), Some(ticket)) = (&task.work, task.ticket) {
            self.listings.on_ended(task.shard, ticket);
        }
        self.conclude(task.ticket, task.shard, task.work.outcome_of(0, outcome));
        if self.tasks.is_empty() {
            self.wake_at = None;
            if self.tasks.capacity() > RESTING_TASKS {
                self.tasks = Slab::new();
            }
        }
        (task, held)
    }
}

fn is_awaited(tasks: &Slab<Task>, unique: &Unique, round: RoundId) -> bool {
    tasks.get(unique.label(round) as usize).is_some_and(|task| task.work.awaits(round))
}

impl Task {
    /// To be given a tag. A write that is in doubt already loses nothing by going on until its deadline.
    fn is_too_late(&self, last_start: Micros, deadline: Micros, now: Micros) -> bool {
        let is_in_doubt = self.work.may_take_effect() || self.work.is_an_inquiry();
        let limit = if is_in_doubt { deadline } else { last_start };
        now.abs_diff(self.started) >= limit
    }

    /// Notes that a member is stranded, and says whether the rest are too few to bring it back.
    fn is_halted_without(&mut self, node: NodeId, membership: &Membership) -> bool {
        self.stranded.insert(node);
        !membership.is_read_quorum(|node| !self.stranded.contains(node))
    }
}

impl Shared {
    fn context<'a>(
        &'a mut self,
        settings: &'a Settings,
        slot: usize,
        shard: ShardId,
        retry: &'a mut Retry,
        now: Micros,
        out: &'a mut dyn Outbox,
    ) -> Context<'a> {
        let membership = settings.membership(shard);
        Context { shared: self, slot, settings, shard, membership, retry, now, out }
    }
}

/// For the model checker, which must tell states apart. The choice of members only steers, so is left out. So
/// are the queues of writes and listings, which stay empty at its sizes, and the rounds, which follow from the tasks.
impl Hash for Coordinator {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.tasks.iter().for_each(|task| task.hash(state));
        (&self.shared.unique, &self.shared.checks, &self.shared.limits, &self.outcomes).hash(state);
    }
}
