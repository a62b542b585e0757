//! Runs clients' operations against the replicas. Any node may coordinate any operation, even
//! while its own replicas recover, and a node may run several coordinators at once.

mod finish;
mod latency;
mod list;
mod read;
mod round;
mod work;
mod write;

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use slab::Slab;

use self::finish::Finish;
use self::latency::Latencies;
use self::list::List;
use self::read::Read;
use self::round::{Context, LONGEST_RETRY_INTERVAL, Reply, Retry};
use self::work::Work;
use self::write::Write;
use crate::time::is_due;
use crate::unique::Unique;
use crate::voters::Voters;
use crate::{
    Answer, Epoch, Failure, Membership, Micros, NodeId, Operation, Outbox, Outcome, Record,
    Refusal, RoundId, Settings, ShardId,
};

/// The caller's name for an operation.
pub type Ticket = u64;

/// How long an operation waits when too many replicas are known to be gone. It outlasts a short outage,
/// and ends before the shortest timeout of any stock client.
const BRIEF_WAIT: Micros = 400_000;
/// How long it waits when they are only slow or silent.
const LONGEST_WAIT: Micros = 1_800_000;

/// A tick looks at every task, and in an outage thousands wait, each for its own moment.
const SHORTEST_TICK: Micros = 500;

const MAX_TASKS: usize = 32_768;
/// Room for more than this is given back after a burst, since a tick looks at the empty slots too.
const RESTING_TASKS: usize = 1_024;
/// Finishing abandoned writes is not urgent, and an overload leaves many. Those past this number
/// wait for a later sweep, so that the work cannot keep a cluster overloaded.
const MAX_ABANDONED: usize = 512;
/// A shard that is down fills up with waiting operations, and must leave room for the others.
const MAX_TASKS_PER_SHARD: u32 = 8_192;

#[derive(Clone)]
pub struct Coordinator {
    settings: Arc<Settings>,
    shared: Shared,
    tasks: Slab<Task>,
    tasks_per_shard: Vec<u32>,
    outcomes: Vec<(Ticket, Outcome)>,
    wake_at: Option<Micros>,
}

/// What all of a coordinator's tasks use.
#[derive(Clone)]
struct Shared {
    node: NodeId,
    unique: Unique,
    latencies: Latencies,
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
}

#[derive(Clone, Hash)]
struct Task {
    /// `None` when finishing an abandoned write, which nobody waits for.
    ticket: Option<Ticket>,
    shard: ShardId,
    started: Micros,
    retry: Retry,
    stranded: Voters,
    work: Work,
}

impl Coordinator {
    /// `entropy` must be freshly drawn at random.
    pub fn new(settings: &Arc<Settings>, node: NodeId, entropy: u128) -> Coordinator {
        Coordinator {
            settings: Arc::clone(settings),
            shared: Shared {
                node,
                unique: Unique::new(entropy),
                latencies: Latencies::new(settings),
                read_counts: ReadCounts::default(),
            },
            tasks: Slab::new(),
            tasks_per_shard: vec![0; settings.memberships.len()],
            outcomes: Vec::new(),
            wake_at: None,
        }
    }

    /// Begins an operation. Exactly one outcome will follow under `ticket`.
    ///
    /// `now` should be close to the Unix time, which orders abandoned plain writes sensibly.
    pub fn submit(
        &mut self,
        ticket: Ticket,
        shard: ShardId,
        operation: Operation,
        now: Micros,
        out: &mut dyn Outbox,
    ) {
        self.begin(Some(ticket), shard, now, out, |context| match operation {
            Operation::Read { key } => Work::Read(Read::begin(key, context)),
            Operation::Write { key, version, value, last_epoch } => {
                Work::Write(Box::new(Write::begin(key, version, value, last_epoch, context)))
            }
            Operation::List { bucket } => Work::List(Box::new(List::begin(bucket, context))),
        });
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
        if self.tasks.len() < MAX_ABANDONED {
            self.begin(None, shard, now, out, |context| {
                Work::Abandoned(Box::new(Finish::begin(epoch, record, context)))
            });
        }
    }

    pub fn on_reply(
        &mut self,
        from: NodeId,
        round: RoundId,
        reply: Result<(Epoch, Answer), Refusal>,
        now: Micros,
        out: &mut dyn Outbox,
    ) {
        self.shared.latencies.on_reply(from, round, now);
        if let Ok((_, Answer::Stored { at_quota, .. })) = reply {
            self.shared.latencies.on_quota(from, at_quota);
        }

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
                self.shared.latencies.on_store_reply(task.shard, from, true)
            }
            Err(Refusal::Backlogged | Refusal::Outdated) => {
                self.shared.latencies.on_store_reply(task.shard, from, false)
            }
            Err(Refusal::Recovering | Refusal::Stranded) => {
                self.shared.latencies.on_refusal(task.shard, from, now)
            }
            _ => {}
        }
        if reply == Err(Refusal::Stranded) && task.is_halted_without(from, membership) {
            let failure = task.work.failure(Failure::Halted);
            self.end(slot, failure);
            return;
        }
        let context =
            &mut self.shared.context(&self.settings, slot, task.shard, &mut task.retry, now, out);
        let outcome = task.work.on_reply(Reply { from, round, answer: reply.ok() }, context);
        self.advance(slot, outcome);
    }

    /// Takes up newer memberships. Work on a shard that has one begins its phase again, since a
    /// quorum is of one membership. A record that is being finished keeps its tag.
    pub fn adopt(&mut self, settings: &Arc<Settings>, now: Micros, out: &mut dyn Outbox) {
        let before = std::mem::replace(&mut self.settings, Arc::clone(settings));
        self.shared.latencies.on_new_memberships(settings);
        for slot in self.tasks.iter().map(|(slot, _)| slot).collect::<Vec<_>>() {
            let task = &mut self.tasks[slot];
            if settings.membership(task.shard).number() != before.membership(task.shard).number() {
                task.stranded = Voters::default();
                let context =
                    &mut self.shared.context(settings, slot, task.shard, &mut task.retry, now, out);
                task.work.begin_again(context);
                self.advance(slot, None);
            }
        }
    }

    /// A hint that nothing sent to `node` will arrive for now, so that reads go elsewhere.
    pub fn on_unreachable(&mut self, node: NodeId) {
        self.shared.latencies.on_unreachable(node);
    }

    /// A hint that `node` has stopped answering. It is asked last, but it is not ruled out.
    pub fn on_silent(&mut self, node: NodeId) {
        self.shared.latencies.on_silent(node);
    }

    /// Gives up at once on the chosen shards' operations, except writes that may take effect.
    pub fn refuse_waiting(
        &mut self,
        is_chosen: impl Fn(ShardId) -> bool,
        now: Micros,
        out: &mut dyn Outbox,
    ) {
        let is_refused = |task: &Task| is_chosen(task.shard) && !task.work.may_take_effect();
        let slots: Vec<usize> =
            self.tasks.iter().filter(|(_, task)| is_refused(task)).map(|(slot, _)| slot).collect();
        slots.into_iter().for_each(|slot| self.give_up(slot, now, out));
    }

    /// Refuses every write that has stored nothing yet.
    pub fn withdraw_writes(&mut self) {
        let is_unstored =
            |task: &Task| matches!(&task.work, Work::Write(write) if !write.may_take_effect());
        let slots: Vec<usize> =
            self.tasks.iter().filter(|(_, task)| is_unstored(task)).map(|(slot, _)| slot).collect();
        for slot in slots {
            self.end(slot, Outcome::Failed(Failure::Withdrawn));
        }
    }

    /// When [`Coordinator::tick`] next has something to do.
    pub fn wake_at(&self) -> Option<Micros> {
        self.wake_at
    }

    /// Hedges, retries and gives up, as each falls due. If the clock can go back, call it now and
    /// then even before [`Coordinator::wake_at`].
    pub fn tick(&mut self, now: Micros, out: &mut dyn Outbox) {
        let has_come = |deadline| is_due(deadline, LONGEST_RETRY_INTERVAL, now);
        if !self.wake_at.is_some_and(has_come) {
            return;
        }
        let due: Vec<usize> = self
            .tasks
            .iter()
            .filter(|(_, task)| has_come(task.retry.at))
            .map(|(slot, _)| slot)
            .collect();
        for slot in due {
            let task = &mut self.tasks[slot];
            let waited = now.abs_diff(task.started);
            let context = &mut self.shared.context(
                &self.settings,
                slot,
                task.shard,
                &mut task.retry,
                now,
                out,
            );
            // If this process was itself held up, the time has gone and the replicas are not to
            // blame. A write that was moving gets a few more tries before it is called uncertain.
            let is_moving = task.work.may_take_effect() && !context.retry.is_at_slowest();
            if (waited >= LONGEST_WAIT && !is_moving)
                || (waited >= BRIEF_WAIT && !task.work.could_succeed(context))
            {
                self.give_up(slot, now, out);
            } else {
                task.stranded = Voters::default();
                context.retry.back_off(now, task.started.saturating_add(BRIEF_WAIT));
                task.work.retry(context);
            }
        }
        let next = self.tasks.iter().map(|(_, task)| task.retry.at).min();
        self.wake_at = next.map(|next| next.max(now.saturating_add(SHORTEST_TICK)));
    }

    /// Moves the outcomes so far to the end of `into`.
    pub fn take_outcomes(&mut self, into: &mut Vec<(Ticket, Outcome)>) {
        into.append(&mut self.outcomes);
    }

    /// The counts since the last call.
    pub fn take_read_counts(&mut self) -> ReadCounts {
        std::mem::take(&mut self.shared.read_counts)
    }

    fn begin(
        &mut self,
        ticket: Option<Ticket>,
        shard: ShardId,
        now: Micros,
        out: &mut dyn Outbox,
        work: impl FnOnce(&mut Context) -> Work,
    ) {
        let of_shard = &mut self.tasks_per_shard[usize::from(shard)];
        if self.tasks.len() >= MAX_TASKS || *of_shard >= MAX_TASKS_PER_SHARD {
            return self
                .outcomes
                .extend(ticket.map(|ticket| (ticket, Outcome::Failed(Failure::Overloaded))));
        }
        *of_shard += 1;
        let (slot, mut retry) = (self.tasks.vacant_key(), Retry::default());
        let work =
            work(&mut self.shared.context(&self.settings, slot, shard, &mut retry, now, out));
        self.tasks.insert(Task {
            ticket,
            shard,
            started: now,
            retry,
            stranded: Voters::default(),
            work,
        });
        self.advance(slot, None);
    }

    /// Ends a task if it has an outcome, and otherwise sees that it will be woken.
    fn advance(&mut self, slot: usize, outcome: Option<Outcome>) {
        if let Some(outcome) = outcome {
            self.end(slot, outcome);
        } else {
            let at = self.tasks[slot].retry.at;
            self.wake_at = Some(self.wake_at.map_or(at, |wake_at| wake_at.min(at)));
        }
    }

    fn give_up(&mut self, slot: usize, now: Micros, out: &mut dyn Outbox) {
        let failure = self.tasks[slot].work.failure(Failure::NoQuorum);
        let Task { shard, mut retry, work, .. } = self.end(slot, failure);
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

    fn end(&mut self, slot: usize, outcome: Outcome) -> Task {
        let task = self.tasks.remove(slot);
        self.tasks_per_shard[usize::from(task.shard)] -= 1;
        self.outcomes.extend(task.ticket.map(|ticket| (ticket, outcome)));
        if self.tasks.is_empty() {
            self.wake_at = None;
            if self.tasks.capacity() > RESTING_TASKS {
                self.tasks = Slab::new();
            }
        }
        task
    }
}

impl Task {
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

/// For the model checker, which must tell states apart. Latencies only steer, so are left out.
impl Hash for Coordinator {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.tasks.iter().for_each(|task| task.hash(state));
        (&self.shared.unique, &self.outcomes).hash(state);
    }
}
