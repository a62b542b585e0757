//! Programs that watch registers, and the judge of what they are told.
//!
//! Each node and each direct client is a *site*, with [`Watches`] of its own. A program takes its cursors
//! from one site to another, as a Redis client does, and sometimes stays, as a stream does.

use pawl_core::{
    Cursor, Key, Micros, NodeId, Outcome, Record, ShardId, Tag, Ticket, WatchAnswer, WatcherId,
    Watches,
};

use super::events::Event;
use super::{MILLISECOND, SECOND, World};
use crate::Mark;
use crate::node::Sent;

/// Tickets from here up are for watches. They hold the site's generation, and then its own ticket.
const FIRST_WATCH_TICKET: Ticket = 1 << 62;
const PROMISE: Micros = 2 * SECOND;
const PROGRAMS: usize = 3;
const GLANCE: Micros = 100 * MILLISECOND;

#[derive(Default)]
pub struct Watching {
    /// The nodes', and then the direct clients'. There are none in a run without watches.
    sites: Vec<Site>,
    programs: Vec<Program>,
    /// By key.
    registers: Vec<Register>,
    generations: u64,
}

struct Site {
    watches: Watches,
    /// Never the same for two sets of watches.
    generation: u64,
    /// Of its node.
    life: u32,
    outcomes: Vec<(Ticket, Outcome)>,
}

struct Register {
    key: Key,
    shard: ShardId,
    /// Every record that has been stored or read.
    records: Vec<(Tag, Cursor)>,
    /// Tags that were complete, and by when.
    complete: Vec<(Micros, Tag)>,
}

#[derive(Default)]
struct Program {
    /// Each key, with what it was last given.
    held: Vec<(usize, Option<(Cursor, Tag)>)>,
    watcher: Option<(usize, WatcherId)>,
    /// When its wait began, and its timeout.
    wait: Option<(Micros, Option<Micros>)>,
    failed_at: Micros,
}

#[derive(Debug)]
pub enum WatchEvent {
    /// Every site and program takes a turn.
    Glance,
    Turn(usize),
    Wait(usize),
}

impl World {
    pub fn begin_watching(&mut self) {
        let count = self.plan.nodes + self.clients.len();
        self.watching.sites = (0..count).map(|_| self.new_site(0)).collect();
        self.watching.registers = Vec::from_iter((0..self.plan.keys).map(|index| Register {
            key: Key::new(&vec![b'k'; index]),
            shard: (index % self.plan.shards) as ShardId,
            records: vec![(Tag::NONE, Cursor::of(None))],
            complete: Vec::new(),
        }));
        for _ in 0..PROGRAMS {
            let count = self.dice.span(self.plan.keys as u64) as usize;
            let keys = self.dice.nodes(count, self.plan.keys).into_iter();
            let held = keys.map(|key| (key.into(), None)).collect();
            self.watching.programs.push(Program { held, ..Program::default() });
        }
        self.agenda.add(0, Event::Watch(WatchEvent::Glance));
    }

    /// Once all is well again, every program must go without an error for longer than the promise allows a delay.
    pub fn demand_watches(&mut self) {
        let since = self.agenda.now();
        self.wait_for("watches to work", since + super::calm::PROMISE, |world| {
            let is_well =
                |it: &Program| world.agenda.now() > it.failed_at.max(since) + PROMISE + GLANCE;
            world.watching.programs.iter().all(is_well)
        });
    }

    pub fn on_watch_event(&mut self, event: WatchEvent) {
        match event {
            WatchEvent::Glance => self.glance(),
            WatchEvent::Turn(site) => self.take_turn(site),
            WatchEvent::Wait(program) => self.begin_wait(program),
        }
    }

    fn glance(&mut self) {
        (0..PROGRAMS).for_each(|program| self.begin_wait(program));
        (0..self.watching.sites.len()).for_each(|site| self.take_turn(site));
        for program in 0..PROGRAMS {
            let long_ago = self.agenda.now().saturating_sub(PROMISE);
            if self.watching.programs[program].wait.is_some_and(|(began, _)| began < long_ago) {
                self.assert_told(program, long_ago);
            }
        }
        self.agenda.add(GLANCE, Event::Watch(WatchEvent::Glance));
    }

    /// Gives the outcome back unless it was for watches.
    pub fn give_to_watches(&mut self, ticket: Ticket, outcome: Outcome) -> Option<Outcome> {
        if let Outcome::Read(Some(record)) = &outcome {
            self.note_record(record);
            self.note_complete(record.key(), record.tag());
        }
        let Some(ticket) = ticket.checked_sub(FIRST_WATCH_TICKET) else { return Some(outcome) };
        let site = self.watching.sites.iter().position(|site| site.generation == ticket >> 32)?;
        if let Outcome::Followed(followed) = &outcome {
            self.coverage.hit(if followed.keys.is_some() {
                Mark::Followed
            } else {
                Mark::FollowedAnew
            });
        }
        self.watching.sites[site].outcomes.push((ticket & Ticket::from(u32::MAX), outcome));
        self.agenda.add(1, Event::Watch(WatchEvent::Turn(site)));
        None
    }

    pub fn note_record(&mut self, record: &Record) {
        if let Some(register) = self.watching.registers.get_mut(record.key().len())
            && !register.records.iter().any(|(tag, _)| *tag == record.tag())
        {
            register.records.push((record.tag(), Cursor::of(Some(record))));
        }
    }

    pub fn note_complete(&mut self, key: &[u8], tag: Tag) {
        let now = self.agenda.now();
        self.watching
            .registers
            .get_mut(key.len())
            .into_iter()
            .for_each(|it| it.complete.push((now, tag)));
    }

    pub fn on_hint(&mut self, site: usize, shard: ShardId, keys: &[Key]) {
        self.coverage.hit(Mark::Hinted);
        self.watching.sites[site].watches.on_hint(shard, keys);
        self.agenda.add(1, Event::Watch(WatchEvent::Turn(site)));
    }

    /// Passes on the hints that have come to a node.
    pub fn take_hints(&mut self, id: NodeId) {
        let (now, machine) = (self.agenda.now(), self.machine(id));
        machine.listeners.age(now);
        for (shard, keys) in std::mem::take(&mut machine.node.engine.hinted) {
            self.on_hint(id.into(), shard, &keys);
            self.pass_on_hint(id, shard, &keys);
        }
    }

    fn new_site(&mut self, life: u32) -> Site {
        self.watching.generations += 1;
        let (watches, generation) =
            (Watches::new(self.dice.entropy() as u64), self.watching.generations);
        Site { watches, generation, life, outcomes: Vec::new() }
    }

    /// If it does not run, its programs find that out by their connections or their own timers.
    fn is_running(&mut self, site: usize) -> bool {
        let now = self.agenda.now();
        let (life, is_up) = match self.machines.get(site) {
            Some(machine) => (machine.life, machine.is_on && now >= machine.paused_until),
            None => (0, true),
        };
        let is_new = life != self.watching.sites[site].life;
        if is_new || !is_up {
            for program in &mut self.watching.programs {
                if let Some((_, id)) = program.watcher.take_if(|it| it.0 == site) {
                    self.watching.sites[site].watches.remove(id);
                    (program.wait, program.failed_at) = (None, now);
                }
            }
        }
        if is_new {
            self.watching.sites[site] = self.new_site(life);
        }
        is_up
    }

    fn begin_wait(&mut self, index: usize) {
        if self.watching.programs[index].wait.is_some() {
            return;
        }
        let held = self.watching.programs[index].watcher.map(|it| it.0);
        let site = held
            .filter(|_| self.dice.chance(0.7))
            .unwrap_or(self.dice.below(self.watching.sites.len()));
        let (now, stays) = (self.agenda.now(), self.dice.chance(0.5));
        let timeout = self.dice.pick(&[None, Some(0), Some(300 * MILLISECOND), Some(3 * SECOND)]);
        if !self.is_running(site) {
            return;
        }
        let Watching { sites, programs, registers, .. } = &mut self.watching;
        let program = &mut programs[index];
        if let Some((old, id)) = program.watcher.take_if(|it| it.0 != site || !stays) {
            sites[old].watches.remove(id);
        }
        let watch = |&(key, given): &(usize, Option<(Cursor, Tag)>)| {
            (registers[key].shard, registers[key].key.clone(), given.map(|it| it.0))
        };
        let (keys, watches) =
            (Vec::from_iter(program.held.iter().map(watch)), &mut sites[site].watches);
        let (_, id) = *program
            .watcher
            .get_or_insert_with(|| (site, watches.add("user", &keys).expect("they are few")));
        watches.wait(id, timeout, now);
        program.wait = Some((now, timeout));
        self.agenda.add(1, Event::Watch(WatchEvent::Turn(site)));
    }

    fn take_turn(&mut self, site: usize) {
        if !self.is_running(site) {
            return;
        }
        let (now, mut operations, mut answers) = (self.agenda.now(), Vec::new(), Vec::new());
        let Site { watches, outcomes, generation, .. } = &mut self.watching.sites[site];
        outcomes.drain(..).for_each(|(ticket, outcome)| watches.on_outcome(ticket, outcome, now));
        watches.poll(now, &mut operations);
        watches.take_answers(&mut answers);
        let first = FIRST_WATCH_TICKET + (*generation << 32);
        let program_of =
            |id| self.watching.programs.iter().position(|it| it.watcher == Some((site, id)));
        for (program, answer) in
            Vec::from_iter(answers.into_iter().map(|(id, it)| (program_of(id), it)))
        {
            let program = program.expect("only a watcher is answered");
            self.judge_answer(program, answer);
            if self.watching.programs[program].failed_at < now
                && self.dice.chance(0.5)
                && !self.is_calm
            {
                self.agenda.add(1, Event::Watch(WatchEvent::Wait(program)));
            }
        }
        for (ticket, shard, operation) in operations {
            if let Some(client) = site.checked_sub(self.plan.nodes) {
                self.submit_for_watches(client, first + ticket, shard, operation);
            } else {
                let (id, mut out) = (site as NodeId, Sent::new());
                let clock = self.clock(id);
                self.machine(id).node.submit((first + ticket, shard, operation), clock, &mut out);
                self.follow_up(id, out);
            }
        }
    }

    fn judge_answer(&mut self, index: usize, answer: WatchAnswer) {
        self.trace(format_args!("WATCH {index}: {answer:x?}"));
        let (now, program) = (self.agenda.now(), &mut self.watching.programs[index]);
        let (began, timeout) = program.wait.take().expect("a wait has one answer");
        let Ok(changes) = answer else {
            program.failed_at = now;
            return self.coverage.hit(Mark::WatchFailed);
        };
        for change in &changes {
            let (key, tag) = (change.key.len(), Tag::of(change.record.as_ref()));
            let (_, given) =
                program.held.iter_mut().find(|it| it.0 == key).expect("it watches that");
            let highest = given.filter(|_| change.record.is_none()).map_or(tag, |it| it.1);
            if let Some((cursor, before)) = given.replace((change.cursor, highest)) {
                let may_be_lost =
                    before.epoch < self.oracle.first_epoch(self.watching.registers[key].shard);
                assert!(cursor != change.cursor, "program {index} was woken for nothing");
                let is_forgotten = change.record.is_none() && self.oracle.deleted(key) > before;
                assert!(
                    tag > before || is_forgotten || may_be_lost,
                    "program {index} got {tag:x?} after {before:x?}"
                );
            }
        }
        if changes.is_empty() {
            self.coverage.hit(Mark::WatchTimedOut);
            self.assert_told(index, began + timeout.expect("only a timeout gives no change"));
        } else {
            self.coverage.hit(Mark::WatchWoken);
            self.assert_told(index, now.saturating_sub(PROMISE));
        }
    }

    /// The program must hold, for each of its keys, the value that was current at this time or a later one.
    fn assert_told(&self, index: usize, time: Micros) {
        for &(key, given) in &self.watching.programs[index].held {
            let Register { shard, records, complete, .. } = &self.watching.registers[key];
            let is_due = |(at, tag): &&(Micros, Tag)| {
                *at < time && tag.epoch >= self.oracle.first_epoch(*shard)
            };
            let floor = complete.iter().filter(is_due).map(|it| it.1).max().unwrap_or(Tag::NONE);
            let is_current = |&(tag, cursor): &(Tag, Cursor)| {
                tag >= floor && given.is_some_and(|it| it.0 == cursor)
            };
            assert!(
                records.iter().any(is_current),
                "program {index} has {given:x?}, and missed {floor:x?}"
            );
        }
    }
}
