//! One connection's unanswered commands. They finish in any order and are answered in theirs.

mod turns;

use std::collections::{HashSet, VecDeque};
use std::ops::Range;

use pawl_core::{
    Content, Failure, Key, Kind, LONGEST_UNREAD, Micros, Operation, Outcome, Record, ShardId, Write,
};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use self::turns::{Link, Turns, Waiting, tickets};
pub use self::turns::{Plan, Shape, Verdict};
use crate::bars::{Arrival, Bars, Cause, End, Hold};
use crate::keyed::Operations;
use crate::refusal::Refusal;
use crate::{Binding, Server, Sightings};

/// `T` is what the reply needs to know about a command, beyond its outcomes.
pub struct Pipeline<T> {
    commands: VecDeque<Entry<T>>,
    steps: VecDeque<Step>,
    front_ticket: u32,
    /// How many operations the server owes an outcome for.
    under_way: u32,
    /// How many more it has kept room for.
    reserved: u32,
    record_bytes: u32,
    /// What else the commands that have ended hold until their replies. It cannot be discarded.
    kept_bytes: u32,
    /// How many commands have left it. That is the number of the first.
    answered: u64,
    turns: Box<Turns>,
    bars: Option<Box<Bars>>,
}

struct Entry<T> {
    command: T,
    first_ticket: u32,
    steps: u32,
    /// How many of those have no outcome.
    unfinished: u32,
    /// What it holds once it has ended, beside the records that it has read.
    kept_bytes: u32,
    /// It [takes turns](turns) with others.
    is_keyed: bool,
    waiting: Option<Box<Waiting>>,
    /// The writes that follow its reads. See [`Plan::ReadFirst`].
    writes: Option<Box<Waiting>>,
}

/// One operation of a command.
pub struct Step {
    pub shard: ShardId,
    /// The low bits of its command's number.
    command: u32,
    key_hash: u64,
    key: Option<Key>,
    link: Link,
    outcome: Option<Outcome>,
    halt_check: HaltCheck,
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

/// A value that waits for its reply takes room too. With the largest hashes, this holds a connection to about 4 MB.
const MAX_UNDER_WAY: usize = 256;
const IDLE_CAPACITY: usize = 4;

/// The most commands, and the most steps. Most only keep their place among the replies, behind a slow one. A proxy has
/// few connections, and each may carry all of a program's requests.
fn max_length(server: &impl Server) -> usize {
    if server.is_proxy() { 4096 } else { 1024 }
}

impl<T> Entry<T> {
    fn span(&self) -> (u32, u32) {
        (self.first_ticket, self.steps)
    }
}

impl<T: From<Refusal>> Pipeline<T> {
    pub fn new() -> Self {
        Pipeline {
            commands: VecDeque::new(),
            steps: VecDeque::new(),
            front_ticket: 0,
            under_way: 0,
            reserved: 0,
            record_bytes: 0,
            kept_bytes: 0,
            answered: 0,
            turns: Box::default(),
            bars: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.commands.is_empty()
    }

    pub fn is_full(&self, server: &impl Server) -> bool {
        self.commands.len() >= max_length(server)
    }

    pub fn last(&self) -> Option<&T> {
        self.commands.back().map(|entry| &entry.command)
    }

    /// If this is the last step that its command waits for: the command, the step's key, and how many others it has.
    pub fn ending_with(&self, ticket: u32) -> Option<(&T, &Key, usize)> {
        let key = self.steps.get(self.index_of(ticket))?.key.as_ref()?;
        let entry = &self.commands[(self.number_of(ticket) - self.answered) as usize];
        (entry.unfinished == 1).then_some((&entry.command, key, entry.steps as usize - 1))
    }

    pub fn step_count(&self) -> usize {
        self.steps.len()
    }

    pub fn under_way(&self) -> usize {
        self.under_way as usize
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
        self.hold_waiting_writes();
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

    /// For a command that takes no turn on any key.
    pub fn start(&mut self, command: T, operations: Operations, server: &mut impl Server) {
        let (_, first) = self.push(command, &operations, false);
        self.begin(first, operations, false, server);
    }

    /// Gives the command's number and its first ticket.
    fn push(&mut self, command: T, operations: &Operations, is_halt_check: bool) -> (u64, u32) {
        let number = self.answered + self.commands.len() as u64;
        let first_ticket = self.front_ticket.wrapping_add(self.steps.len() as u32);
        self.steps.extend(operations.iter().map(|(shard, operation)| Step {
            shard: *shard,
            command: number as u32,
            key_hash: operation.key().map_or(0, |key| xxh3_64(key)),
            key: operation.key().cloned(),
            link: Link::default(),
            outcome: None,
            halt_check: if is_halt_check { HaltCheck::Running } else { HaltCheck::Needless },
        }));
        let steps = operations.len() as u32;
        let (unfinished, is_keyed, waiting, writes) = (steps, false, None, None);
        self.commands.push_back(Entry {
            command,
            first_ticket,
            steps,
            unfinished,
            kept_bytes: 0,
            is_keyed,
            waiting,
            writes,
        });
        (number, first_ticket)
    }

    fn begin(
        &mut self,
        first: u32,
        operations: Operations,
        has_waited: bool,
        server: &mut impl Server,
    ) {
        let (count, inputs) = (operations.len() as u32, self.turns.inputs());
        self.under_way += count;
        server.on_beginning(operations.len());
        for (ticket, (shard, operation)) in tickets(first, count).zip(operations) {
            let step = self.step(ticket);
            match (&operation, step.halt_check) {
                (Operation::Write(Write { last_epoch: Some(_), .. }), _) => {
                    step.halt_check = HaltCheck::IfOutdated(server.now() + LONGEST_UNREAD)
                }
                (Operation::Read { .. }, HaltCheck::Needless) if count == 1 => {
                    step.link.read_at = Some(inputs)
                }
                _ => {}
            }
            if has_waited {
                server.submit_queued(ticket, shard, operation);
            } else {
                server.submit(ticket, shard, operation);
            }
        }
    }

    /// Gives the outcome to [finish](Self::finish) a step with, or `None` if it has begun a [`HaltCheck`].
    pub fn check_for_halt(
        &mut self,
        ticket: u32,
        outcome: Outcome,
        connected_at: &Sightings,
        server: &mut impl Server,
    ) -> Option<Outcome> {
        let step = self.step(ticket);
        match (&step.halt_check, outcome) {
            (HaltCheck::IfOutdated(until), Outcome::Failed(Failure::NoQuorum))
                if server.now() <= *until
                    && server.binding(step.shard, *connected_at) == Binding::Outdated =>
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

    pub fn finish(&mut self, ticket: u32, outcome: Outcome, server: &mut impl Server) {
        self.under_way -= 1;
        let number = self.number_of(ticket);
        let has_many_keys = matches!(self.entry(number), Entry { is_keyed: true, steps: 2.., .. });
        self.set_outcome(ticket, if has_many_keys { without_fields(outcome) } else { outcome });
        if let Entry { unfinished: 0, is_keyed: true, .. } = self.entry(number) {
            self.on_ended(number, server);
        }
    }

    /// Hands each command that can now be answered to `answer`.
    pub fn answer(&mut self, mut answer: impl FnMut(T, &[Step])) {
        while let Some(entry) = self.commands.pop_front_if(|it| it.unfinished == 0) {
            let steps: SmallVec<[Step; 4]> = self.steps.drain(..entry.steps as usize).collect();
            self.record_bytes -=
                steps.iter().map(|it| record_bytes(it.outcome()) as u32).sum::<u32>();
            self.kept_bytes -= entry.kept_bytes;
            self.answered += 1;
            self.front_ticket = self.front_ticket.wrapping_add(entry.steps);
            answer(entry.command, &steps);
        }
    }

    /// Of the records that have been read, and wait for an earlier step.
    pub fn record_bytes(&self) -> usize {
        self.record_bytes as usize
    }

    /// The commands that they were for are refused. One is told to try again only if no later command on its keys
    /// stands, since its second try would then see what it had come before.
    pub fn discard_records(&mut self) {
        let mut later_keys = HashSet::new();
        for (index, entry) in self.commands.iter_mut().enumerate().rev() {
            let start = entry.first_ticket.wrapping_sub(self.front_ticket) as usize;
            let steps = start..start + entry.steps as usize;
            let has_record = |step: &Step| matches!(step.outcome, Some(Outcome::Read(Some(_))));
            let keys = Vec::from_iter(self.steps.range(steps.clone()).map(|it| it.key_hash));
            let stand_in =
                if !self.steps.range(steps.clone()).any(has_record) || entry.writes.is_some() {
                    // Reads that come before writes need no value.
                    later_keys.extend(keys);
                    Outcome::Read(None)
                } else if keys.iter().any(|it| later_keys.contains(it)) {
                    entry.command = Refusal::Discarded.into();
                    Outcome::Read(None)
                } else {
                    let end = End::AfterAnswers(self.answered + index as u64 + 1);
                    for key in keys.into_iter().filter(|_| entry.is_keyed) {
                        self.bars.get_or_insert_default().set(key, end, Cause::default());
                    }
                    Outcome::Failed(Failure::Overloaded)
                };
            for step in self.steps.range_mut(steps).filter(|it| has_record(it)) {
                step.outcome = Some(stand_in.clone());
            }
        }
        self.record_bytes = 0;
    }

    /// Gives back what a burst made it allocate.
    pub fn shrink(&mut self) {
        self.commands.shrink_to(IDLE_CAPACITY);
        self.steps.shrink_to(IDLE_CAPACITY);
        self.turns.shrink_to(IDLE_CAPACITY);
    }

    fn set_outcome(&mut self, ticket: u32, outcome: Outcome) {
        self.record_bytes += record_bytes(&outcome) as u32;
        let kept_bytes = match &outcome {
            Outcome::Changed { old, .. } => old.as_deref().map_or(0, <[u8]>::len),
            Outcome::Inspected { record, .. } => record.as_ref().map_or(0, Record::size_bytes),
            _ => 0,
        };
        assert!(self.step(ticket).outcome.replace(outcome).is_none(), "a ticket is completed once");
        let entry = self.entry(self.number_of(ticket));
        entry.unfinished -= 1;
        entry.kept_bytes += kept_bytes as u32;
        let has_ended = entry.unfinished == 0 && entry.writes.is_none();
        self.kept_bytes += if has_ended { entry.kept_bytes } else { 0 };
    }

    fn index_of(&self, ticket: u32) -> usize {
        ticket.wrapping_sub(self.front_ticket) as usize
    }

    fn step(&mut self, ticket: u32) -> &mut Step {
        let index = self.index_of(ticket);
        self.steps.get_mut(index).expect("a ticket is completed once")
    }

    /// The number of the command that this step is of.
    fn number_of(&self, ticket: u32) -> u64 {
        let low_bits = self.steps[self.index_of(ticket)].command;
        self.answered + u64::from(low_bits.wrapping_sub(self.answered as u32))
    }

    fn entry(&mut self, number: u64) -> &mut Entry<T> {
        &mut self.commands[(number - self.answered) as usize]
    }
}

/// No command on several keys gives a hash's fields, and it would hold them all until its slowest step had ended.
fn without_fields(outcome: Outcome) -> Outcome {
    match outcome {
        Outcome::Read(Some(it)) if it.kind() == Kind::Hash && it.content() == Content::Value => {
            Outcome::Read(Some(Record::hash(it.key(), it.tag(), &[], it.authorship())))
        }
        other => other,
    }
}

fn record_bytes(outcome: &Outcome) -> usize {
    if let Outcome::Read(Some(record)) = outcome { record.size_bytes() } else { 0 }
}

impl Step {
    pub fn outcome(&self) -> &Outcome {
        self.outcome.as_ref().expect("only finished steps leave the pipeline")
    }
}
