//! One connection's unanswered commands. They finish in any order and are answered in theirs.

use std::collections::VecDeque;
use std::ops::Range;

use pawl_core::{Failure, Key, LONGEST_UNREAD, Micros, Operation, Outcome, ShardId, Write};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::bars::{Arrival, Bars, Cause, End, Hold};
use crate::refusal::Refusal;
use crate::{Binding, Server};

/// `T` is what the reply needs to know about a command, beyond its outcomes.
pub struct Pipeline<T> {
    /// Each command, with the number of steps that it has.
    commands: VecDeque<(T, u32)>,
    steps: VecDeque<Step>,
    front_ticket: u32,
    /// How many steps at the front are known to have their outcome.
    finished: u32,
    /// How many commands have left it.
    answered: u64,
    /// How many steps have begun since input last came.
    fresh: u32,
    bars: Option<Box<Bars>>,
}

/// One operation of a command.
#[derive(Clone)]
pub struct Step {
    pub shard: ShardId,
    key_hash: Option<u64>,
    key: Option<Key>,
    sharing: Sharing,
    outcome: Option<Outcome>,
    halt_check: HaltCheck,
}

/// See [`Pipeline::read_to_share`].
#[derive(Clone, Copy, PartialEq)]
enum Sharing {
    Never,
    /// A command's only read, and how many later steps wait for its outcome.
    Leads(u16),
    /// With the ticket of that read.
    Follows(u32),
}

/// A write is refused if its connection is [outdated](crate::Binding::Outdated). A new connection would not
/// help in a halt, so its key is read to find out which to say.
#[derive(Clone, Copy)]
enum HaltCheck {
    Needless,
    /// The write is bound to an epoch, and may yet find that this has ended. After that time a read would
    /// outlast the client's timeout, and the write has waited long enough to have met a halt itself.
    IfOutdated(Micros),
    /// The operation under way is that read.
    Running,
}

/// With the largest hashes, this holds a connection to about 4 MB under way.
const MAX_STEPS: usize = 256;
/// Commands that were shed have no steps, and only keep their place among the replies.
const MAX_COMMANDS: usize = 1024;
/// So one outcome makes about 64 KB of replies at most, and the rest of a deep pipeline can still be shed.
const MAX_FOLLOWERS: u16 = 15;
const IDLE_CAPACITY: usize = 4;

impl<T> Pipeline<T> {
    pub fn new() -> Self {
        Pipeline {
            commands: VecDeque::new(),
            steps: VecDeque::new(),
            front_ticket: 0,
            finished: 0,
            answered: 0,
            fresh: 0,
            bars: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.commands.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.commands.len() >= MAX_COMMANDS
    }

    pub fn last(&self) -> Option<&T> {
        self.commands.back().map(|(command, _)| command)
    }

    pub fn step_count(&self) -> usize {
        self.steps.len()
    }

    /// Whether a command on `keys` may start now. It waits until any earlier one on the same key has
    /// been answered, even if both only read: two overlapping reads may return the newer value first.
    pub fn admits(&self, keys: &[&[u8]]) -> bool {
        let is_busy = |key: &&[u8]| {
            let hash = Some(xxh3_64(key));
            self.steps.iter().any(|step| step.key_hash == hash)
        };
        let has_room = self.steps.len() + keys.len() <= MAX_STEPS;
        self.is_empty() || (has_room && !keys.iter().any(is_busy))
    }

    /// The ticket of a read whose outcome will also do for a read of `keys`, which then need not wait for it.
    ///
    /// It began after all the input had come, and nothing else on its key lies between the two. It is a whole
    /// command, so the two succeed or fail together, and the second never passes a bar that the first sets.
    pub fn read_to_share(&self, keys: &[&[u8]]) -> Option<u32> {
        let &[key] = keys else { return None };
        let hash = Some(xxh3_64(key));
        let mut fresh = self.steps.iter().enumerate().rev().take(self.fresh as usize);
        let (index, last) = fresh.find(|(_, step)| step.key_hash == hash)?;
        let ticket = match last.sharing {
            Sharing::Never => return None,
            Sharing::Follows(ticket) if last.outcome.is_none() => ticket,
            // A follower that has its outcome stands for its leader, which may have left.
            Sharing::Leads(_) | Sharing::Follows(_) => self.front_ticket.wrapping_add(index as u32),
        };
        let has_room = self.steps.len() < MAX_STEPS && self.followers_of(ticket) < MAX_FOLLOWERS;
        (has_room && last.key.as_deref() == Some(key)).then_some(ticket)
    }

    /// Takes the place of [`Self::start`], for a ticket from [`Self::read_to_share`].
    pub fn share(&mut self, command: T, ticket: u32) {
        let leader = &mut self.steps[ticket.wrapping_sub(self.front_ticket) as usize];
        if let Sharing::Leads(followers) = &mut leader.sharing {
            *followers += 1;
        }
        let follower = Step { sharing: Sharing::Follows(ticket), ..leader.clone() };
        self.push(follower);
        self.commands.push_back((command, 1));
    }

    pub fn followers_of(&self, ticket: u32) -> u16 {
        match self.steps.get(ticket.wrapping_sub(self.front_ticket) as usize) {
            Some(&Step { sharing: Sharing::Leads(followers), .. }) => followers,
            _ => 0,
        }
    }

    pub fn on_input(&mut self) {
        self.fresh = 0;
    }

    /// Why a command on `keys` may not run at all. See [`Bars`].
    pub fn bar_to(&self, keys: &[&[u8]], is_read: bool) -> Option<Refusal> {
        self.bars.as_ref()?.refusal(keys.iter().map(|key| xxh3_64(key)), is_read)
    }

    /// Bars the keys of the latest command, which is refused without being started. One that was itself
    /// barred takes the end of that bar, or a steady stream of reads would never be let through again.
    pub fn bar(&mut self, keys: &[&[u8]], was_barred: bool) {
        let own = End::AfterAnswers(self.answered + self.commands.len() as u64);
        let (bars, hashes) =
            (self.bars.get_or_insert_default(), keys.iter().map(|key| xxh3_64(key)));
        let end = bars.end_of(hashes.clone()).filter(|_| was_barred).unwrap_or(own);
        hashes.for_each(|hash| bars.set(hash, end, Cause::default()));
    }

    pub fn hold_writes(&mut self, hold: Hold) {
        self.bars.get_or_insert_default().hold_writes(hold);
    }

    pub fn end_hold_at(&mut self, sent: u64) -> bool {
        self.bars.as_mut().is_some_and(|bars| bars.end_hold_at(sent))
    }

    pub fn holds_writes(&self) -> bool {
        self.bars.as_ref().is_some_and(|bars| bars.holds_writes())
    }

    pub fn withhold_until(
        &mut self,
        arrival: impl FnOnce() -> Arrival,
        now: Micros,
    ) -> Option<Micros> {
        self.bars.as_mut()?.withhold_until(self.answered, arrival(), now)
    }

    /// The numbers of its commands, if it has some and no bars.
    pub fn unbarred_commands(&self) -> Option<Range<u64>> {
        let numbers = self.answered..self.answered + self.commands.len() as u64;
        (!self.is_empty() && self.bars.is_none()).then_some(numbers)
    }

    /// `place` is where the next command begins in the input.
    pub fn lift_bars(&mut self, place: u64) {
        self.bars.take_if(|bars| !bars.lift(place));
    }

    pub fn start(
        &mut self,
        command: T,
        operations: impl Iterator<Item = (ShardId, Operation)>,
        server: &mut impl Server,
    ) {
        let before = self.steps.len();
        let is_alone = operations.size_hint() == (1, Some(1));
        for (shard, operation) in operations {
            let key_hash = operation.key().map(|key| xxh3_64(key));
            let ticket = self.front_ticket.wrapping_add(self.steps.len() as u32);
            let halt_check = match &operation {
                Operation::Write(Write { last_epoch: Some(_), .. }) => {
                    HaltCheck::IfOutdated(server.now() + LONGEST_UNREAD)
                }
                _ => HaltCheck::Needless,
            };
            let is_shareable = is_alone && matches!(operation, Operation::Read { .. });
            let sharing = if is_shareable { Sharing::Leads(0) } else { Sharing::Never };
            let key = operation.key().cloned();
            self.push(Step { shard, key_hash, key, sharing, outcome: None, halt_check });
            server.submit(ticket, shard, operation);
        }
        self.commands.push_back((command, (self.steps.len() - before) as u32));
    }

    /// Takes the place of [`Self::start`] for `writes` that an outdated connection may not make.
    pub fn start_halt_checks(
        &mut self,
        command: T,
        writes: &[(ShardId, Operation)],
        server: &mut impl Server,
    ) {
        let read = |(shard, write): &(ShardId, Operation)| {
            Some((*shard, Operation::Read { key: write.key()?.clone() }))
        };
        let before = self.steps.len();
        self.start(command, writes.iter().filter_map(read), server);
        self.steps.range_mut(before..).for_each(|step| step.halt_check = HaltCheck::Running);
        self.steps.range_mut(before..).for_each(|step| step.sharing = Sharing::Never);
    }

    /// Gives the outcome to [finish](Self::finish) a step with, or `None` if it has begun a [`HaltCheck`].
    pub fn check_for_halt(
        &mut self,
        ticket: u32,
        outcome: Outcome,
        connected_at: Micros,
        server: &mut impl Server,
    ) -> Option<Outcome> {
        let index = ticket.wrapping_sub(self.front_ticket) as usize;
        let step = self.steps.get_mut(index).expect("a ticket is completed once");
        match (&step.halt_check, outcome) {
            (HaltCheck::IfOutdated(until), Outcome::Failed(Failure::NoQuorum))
                if server.now() <= *until
                    && server.binding(step.shard, connected_at) == Binding::Outdated =>
            {
                let key = step.key.clone().expect("a write has a key");
                server.submit(ticket, step.shard, Operation::Read { key });
                step.halt_check = HaltCheck::Running;
                None
            }
            (HaltCheck::Running, outcome) if outcome != Outcome::Failed(Failure::Halted) => {
                Some(Outcome::Failed(Failure::NoQuorum))
            }
            (_, outcome) => Some(outcome),
        }
    }

    /// Records an outcome, and hands each command that can now be answered to `answer`, which
    /// says whether its keys are to be barred.
    pub fn finish(
        &mut self,
        ticket: u32,
        outcome: Outcome,
        mut answer: impl FnMut(T, &[Step]) -> bool,
    ) {
        let index = ticket.wrapping_sub(self.front_ticket) as usize;
        if self.followers_of(ticket) > 0 {
            let followers =
                self.steps.range_mut(index..).filter(|it| it.sharing == Sharing::Follows(ticket));
            followers.for_each(|it| it.outcome = Some(outcome.clone()));
        }
        self.steps.get_mut(index).expect("a ticket is completed once").outcome = Some(outcome);
        while self.steps.get(self.finished as usize).is_some_and(|step| step.outcome.is_some()) {
            self.finished += 1;
        }
        while let Some((command, count)) = self.commands.pop_front_if(|c| c.1 <= self.finished) {
            let steps: SmallVec<[Step; 4]> = self.steps.drain(..count as usize).collect();
            self.answered += 1;
            if answer(command, &steps) {
                let is_in_doubt = steps.iter().map(Step::outcome).any(|outcome| {
                    matches!(outcome, Outcome::Written { .. } | Outcome::Failed(Failure::Uncertain))
                });
                let bars = self.bars.get_or_insert_default();
                for step in &steps {
                    let is_halted = *step.outcome() == Outcome::Failed(Failure::Halted);
                    if let Some(key) = step.key_hash {
                        bars.set(key, End::AfterAnswers(0), Cause { is_in_doubt, is_halted });
                    }
                }
            }
            self.finished -= count;
            self.front_ticket = self.front_ticket.wrapping_add(count);
        }
    }

    /// Of the records that have been read, and wait for an earlier step.
    pub fn record_bytes(&self) -> usize {
        let bytes = |step: &Step| match &step.outcome {
            Some(Outcome::Read(Some(record))) => record.size_bytes(),
            _ => 0,
        };
        self.steps.iter().map(bytes).sum()
    }

    pub fn discard_records(&mut self) {
        for Step { outcome, .. } in &mut self.steps {
            if matches!(outcome, Some(Outcome::Read(Some(_)))) {
                *outcome = Some(Outcome::Failed(Failure::Overloaded));
            }
        }
    }

    /// Gives back what a burst made it allocate.
    pub fn shrink(&mut self) {
        self.commands.shrink_to(IDLE_CAPACITY);
        self.steps.shrink_to(IDLE_CAPACITY);
    }

    fn push(&mut self, step: Step) {
        self.fresh = self.fresh.saturating_add(1);
        self.steps.push_back(step);
    }
}

impl Step {
    pub fn outcome(&self) -> &Outcome {
        self.outcome.as_ref().expect("only finished steps leave the pipeline")
    }
}
