//! What a chain's clients do, and the check of every register against the model.

use pawl_core::{Command, Failure, Key, Operation, Outcome, Record, Tag, Test, Write};

use super::model::{Change, Held, Place};
use super::{Chain, KEYS, Met, SHARDS};
use crate::script::{Round, Script};

/// No chain gets this far.
const HIGHEST_VERSION: u64 = 100;

impl Chain<'_> {
    pub(super) fn use_registers(&mut self) {
        for _ in 0..self.dice.below(8) {
            let place = (self.dice.below(SHARDS), self.dice.pick(&KEYS));
            match self.dice.below(10) {
                0..=3 => self.write(place, false),
                4..=6 => self.write(place, true),
                7 => self.leave_uncertain(place),
                8 => self.read(place),
                _ => self.set_if_absent((place.0, KEYS[0])),
            }
        }
        if self.dice.chance(0.5) {
            self.tell("forget tombstones");
            for shard in 0..SHARDS {
                let members = self.members(shard);
                for &node in &members {
                    let peers = Vec::from_iter(members.iter().copied().filter(|&it| it != node));
                    self.shards[shard].collect(node, &peers);
                }
            }
        }
        if self.dice.chance(0.2) {
            let node = self.dice.pick(&self.running());
            self.tell(format!("node {node} writes a checkpoint"));
            self.shards.iter_mut().for_each(|it| it.compact(node));
        }
    }

    pub(super) fn write(&mut self, place: Place, deletes: bool) {
        let mut held = self.next_write(place, deletes);
        let may_be_lost = self.model.0[&place].may_be_lost;
        let mut outcome = self.ask(place, put(place, &held));
        // A lost register keeps the higher version of two histories.
        while may_be_lost && !outcome.is_success() && (1..HIGHEST_VERSION).contains(&held.version) {
            held.version += 1;
            outcome = self.ask(place, put(place, &held));
        }
        self.tell(format!("write {held:?} to {place:?}"));
        self.require(outcome.is_success(), || format!("it got {outcome:?}"));
        self.note_if(may_be_lost, Met::WriteToLostRegister);
        self.change(Change::Acknowledged(place, held));
    }

    /// Every register holds what the model allows, and refuses what has been retired. No client learns of it.
    pub(super) fn check_registers(&mut self) {
        for (place, register) in self.model.0.clone() {
            let found = self.look(place);
            self.require(register.allows(found.as_ref()), || {
                format!("{place:?} has {found:?}, and not {register:?}")
            });
            self.note_if(found.is_none(), Met::LostRegister);
            self.note_if(found.iter().any(|it| *it != register.sure), Met::UncertainWriteInForce);
            if register.may_be_lost && register.sure.version > 1 {
                let retired =
                    Held { version: register.sure.version - 1, value: Some("retired".into()) };
                let outcome = finish(
                    &mut self.shards[place.0].clone(),
                    put(place, &retired),
                    &self.running(),
                );
                self.require(!outcome.is_success(), || format!("{place:?} took {retired:?}"));
                self.note_if(found.is_none(), Met::RetiredVersionRefusedWhileLost);
            }
            // Once it has been mended, nothing but another mistake may lose it.
            self.model.at(place).may_be_lost &= found.is_none() || !register.uncertain.is_empty();
        }
    }

    /// What a read would give. `None` stands for `LOST`.
    pub(super) fn look(&self, place: Place) -> Option<Held> {
        self.found(finish(&mut self.shards[place.0].clone(), read(place), &self.running()))
    }

    fn read(&mut self, place: Place) {
        let outcome = self.ask(place, read(place));
        let found = self.found(outcome);
        self.tell(format!("read {found:?} from {place:?}"));
        let register = &self.model.0[&place];
        self.require(register.allows(found.as_ref()), || format!("it may be {register:?}"));
        if let Some(held) = found.filter(|it| *it != register.sure) {
            self.changes.push(Change::Acknowledged(place, held.clone()));
            self.model.at(place).note_read(held);
        }
    }

    /// The write is stored on one member, and its coordinator dies.
    fn leave_uncertain(&mut self, place: Place) {
        let deletes = self.dice.chance(0.3);
        let (held, members) = (self.next_write(place, deletes), self.members(place.0));
        let (node, shard) = (self.dice.pick(&members), &mut self.shards[place.0]);
        let job = shard.submit(put(place, &held));
        shard.deliver_for(job, Round::Query, &members);
        shard.deliver_for(job, Round::Store, &[node]);
        shard.lose_messages();
        self.tell(format!("{held:?} for {place:?} is uncertain, and reaches node {node} at most"));
        self.change(Change::Uncertain(place, held));
    }

    /// If it fails, it changes nothing. A redo must not take that for a write.
    fn set_if_absent(&mut self, place: Place) {
        let (held, register) = (self.next_write(place, false), self.model.0[&place].clone());
        let value = held.value.as_ref().map(|it| it.as_bytes().into());
        let command = Command::PutIf { test: Test::Absent, value, returns_old: false };
        let outcome = self.ask(place, Write::of(place.1.as_bytes(), 0, command).into());
        self.tell(format!("write {held:?} to {place:?} if it is absent: {outcome:?}"));
        let is_right = match outcome {
            Outcome::Changed { count: 1, .. } => register.allows(Some(&Held::default())),
            Outcome::Changed { .. } => {
                register.uncertain.iter().chain([&register.sure]).any(|it| it.value.is_some())
            }
            _ => register.may_be_lost,
        };
        self.require(is_right, || format!("it may be {register:?}"));
        if matches!(outcome, Outcome::Changed { count: 1, .. }) {
            self.change(Change::Acknowledged(place, held));
        }
    }

    /// Versions rise in small steps, so that two histories often use the same ones.
    fn next_write(&mut self, place: Place, deletes: bool) -> Held {
        let next = self.model.at(place).highest_version() + 1 + self.dice.below(2) as u64;
        // A value may come back, so that two histories agree by chance.
        let number = if self.dice.chance(0.3) { 0 } else { self.fresh_number() };
        let value = (!deletes).then(|| number.to_string());
        Held { version: if place.1.ends_with('v') { next } else { 0 }, value }
    }

    fn ask(&mut self, place: Place, operation: Operation) -> Outcome {
        let nodes = self.running();
        finish(&mut self.shards[place.0], operation, &nodes)
    }

    fn found(&self, outcome: Outcome) -> Option<Held> {
        match outcome {
            Outcome::Read(record) => Some(Held {
                version: Tag::of(record.as_ref()).version,
                value: record
                    .as_ref()
                    .and_then(Record::value)
                    .map(|it| String::from_utf8_lossy(it).into()),
            }),
            Outcome::Failed(Failure::Lost) => None,
            // A read says `LOST` only once every member has answered.
            Outcome::Failed(Failure::NoQuorum) if self.off.is_some() => None,
            other => self.fail(format!("a read got {other:?}")),
        }
    }
}

fn finish(shard: &mut Script, operation: Operation, nodes: &[u16]) -> Outcome {
    let job = shard.submit(operation);
    shard.finish(job, nodes)
}

fn read(place: Place) -> Operation {
    Operation::Read { key: Key::new(place.1.as_bytes()) }
}

fn put(place: Place, held: &Held) -> Operation {
    Operation::write(place.1.as_bytes(), held.version, held.value.as_deref().map(str::as_bytes))
}
