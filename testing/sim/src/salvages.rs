//! Seeded chains of stops, resets, erasures, restores and salvages, over several shards and two folders.
//!
//! The ledgers, the log of epochs, the salvage's objections and the replicas are the real ones. After each step,
//! every register must hold what a plain map says. A salvage may ask only what the chain gives it cause to ask.

use std::collections::BTreeMap;
use std::sync::Arc;

use pawl_core::{EpochLog, Key, NodeId, Operation, Outcome, Prefixes, Record, Tag};
use pawl_operator_core::{
    Goal, Issuer, Ledger, Objection, Past, Procedure, Removals, SalvageChoices, Step,
};

use crate::Image;
use crate::dice::Dice;
use crate::script::{ALL, Script};

const SHARDS: usize = 3;
const LOST: &str = "LOST";
const STEPS: usize = 24;
/// Those that end in `v` have versions. An erasure takes one merchant.
const KEYS: [&str; 4] = ["a:p", "a:v", "b:p", "b:v"];

/// How often the chains came to what they are for.
#[derive(Debug, Default)]
pub struct Tally {
    pub catch_ups: u32,
    pub restores: u32,
    pub older_disks_asked_about: u32,
    pub older_disks_not_asked_about: u32,
    pub proven_losses: u32,
    pub keys_in_doubt: u32,
    pub registers_mended: u32,
}

/// By shard and key.
type Registers = BTreeMap<(usize, &'static str), Option<String>>;

#[derive(Clone, Default)]
struct Folder {
    ledgers: Vec<Ledger>,
    past: Arc<Past>,
}

/// What has led to the present state, in order.
#[derive(Clone, Copy, PartialEq)]
enum Event {
    /// With a number that no other event has.
    Opened {
        shard: usize,
        number: u64,
    },
    BackedUp(usize),
    Salvaged,
}

#[derive(Clone)]
struct Snapshot {
    folder: Folder,
    manifest: EpochLog,
    disks: Vec<Vec<Image>>,
    registers: Registers,
    events: Vec<Event>,
}

struct Chain<'a> {
    /// Their ledgers are those of the folder in use.
    shards: Vec<Script>,
    past: Arc<Past>,
    other: Folder,
    manifest: EpochLog,
    registers: Registers,
    events: Vec<Event>,
    /// A node that is off, and the events that it has seen.
    off: Option<(NodeId, Vec<Event>)>,
    snapshots: Vec<Snapshot>,
    /// Whether a folder has caught up without the other's resets and erasures.
    has_lacked_removals: bool,
    /// Gives each write its version and each command its date.
    counter: u64,
    dice: Dice,
    /// For the message of a failure.
    story: Vec<String>,
    tally: &'a mut Tally,
}

/// Panics if a register is wrong, or a salvage asks a false question or fails to ask a true one.
pub fn run(seed: u64, tally: &mut Tally) {
    let mut chain = Chain {
        shards: vec![Script::serving(5, 4); SHARDS],
        past: Arc::default(),
        other: Folder::default(),
        manifest: EpochLog::default(),
        registers: Registers::new(),
        events: Vec::new(),
        off: None,
        snapshots: Vec::new(),
        has_lacked_removals: false,
        counter: 10,
        dice: Dice::new(seed),
        story: vec![format!("seed {seed}")],
        tally,
    };
    chain.other = chain.save();
    for shard in 0..SHARDS {
        KEYS.into_iter().for_each(|key| chain.write(shard, key, false));
    }
    for _ in 0..STEPS {
        chain.back_up();
        match chain.dice.below(12) {
            0 | 1 => _ = chain.use_registers(),
            2 => chain.reset(),
            3 => chain.erase(),
            4 => chain.stop_and_resume(),
            5 => chain.restore(),
            6 => chain.switch_a_node(),
            7 | 8 => chain.change_hands(),
            9 | 10 => chain.salvage_within_the_bound(),
            _ => chain.make_and_mend_a_mistake(),
        }
        assert_eq!(chain.read(), chain.registers, "{:#?}", chain.story);
    }
}

impl Chain<'_> {
    /// Returns the registers that it has written.
    fn use_registers(&mut self) -> Registers {
        let mut written = Registers::new();
        for _ in 0..self.dice.below(8) {
            let (shard, key) = (self.dice.below(SHARDS), self.dice.pick(&KEYS));
            let deletes = self.dice.chance(0.4);
            self.write(shard, key, deletes);
            written.insert((shard, key), self.registers[&(shard, key)].clone());
        }
        if self.dice.chance(0.6) {
            self.story.push("forget tombstones".into());
            let nodes = self.running();
            for (shard, &node) in
                (0..SHARDS).flat_map(|it| nodes.iter().map(move |node| (it, node)))
            {
                let peers = Vec::from_iter(nodes.iter().copied().filter(|&it| it != node));
                self.shards[shard].collect(node, &peers);
            }
        }
        written
    }

    fn reset(&mut self) {
        let (shard, key) = (self.dice.below(SHARDS), self.dice.pick(&KEYS));
        let (version, value) = (key.ends_with('v').into(), format!("reset {}", self.counter));
        self.story.push(format!("{value} of {key} in {shard}"));
        let record =
            Record::new(key.as_bytes(), Tag { version, ..Tag::NONE }, Some(value.as_bytes()));
        self.open(&[shard], |it| Procedure::reset(it.membership(), 0, record.clone()));
        self.registers.insert((shard, key), Some(value));
    }

    fn erase(&mut self) {
        let shards = Vec::from_iter((0..SHARDS).filter(|_| self.dice.chance(0.7)));
        let prefix = self.dice.pick(&["a:", "b:"]);
        self.story.push(format!("erase {prefix} in {shards:?}"));
        self.open(&shards, |it| {
            Procedure::erase(it.membership(), 0, Prefixes::from_iter([prefix]))
        });
        for ((shard, key), value) in &mut self.registers {
            value.take_if(|_| shards.contains(shard) && key.starts_with(prefix));
        }
    }

    fn stop_and_resume(&mut self) {
        self.story.push("stop and resume".into());
        self.command(&every_shard(), |it| it.procedure(Goal::Stop));
        self.back_up();
        self.cut_power();
        self.open(&every_shard(), |it| it.procedure(Goal::Resume));
    }

    /// A node that is off keeps its disk.
    fn restore(&mut self) {
        let (number, backup) = self.pick_snapshot(|_| true);
        self.story.push(format!("restore snapshot {number}"));
        self.cut_power();
        self.roll_back(&self.running(), &backup);
        let is_stopped = backup.folder.ledgers[0].stopped().is_some();
        self.use_folder(backup.folder);
        (self.manifest, self.registers, self.events) =
            (backup.manifest, backup.registers, backup.events);
        if is_stopped {
            self.open(&every_shard(), |it| it.procedure(Goal::Resume));
        } else {
            assert_eq!(self.objections(SalvageChoices::default()), [], "{:#?}", self.story);
            self.salvage(SalvageChoices::default());
        }
        self.tally.restores += 1;
    }

    fn switch_a_node(&mut self) {
        if self.off.is_some() {
            return self.start_every_node();
        }
        let node = self.dice.pick(&ALL);
        self.story.push(format!("node {node} goes off"));
        self.off = Some((node, self.events.clone()));
    }

    fn change_hands(&mut self) {
        self.story.push("change hands".into());
        let current = self.save();
        // They may have been too large for the manifest.
        let removals =
            self.counter.is_multiple_of(2).then(|| Removals::of(&current.past, &current.ledgers));
        let mut folder = std::mem::replace(&mut self.other, current);
        if self.manifest.last_epoch() > folder.past.epochs.last_epoch() {
            let past = folder.past.with_epochs(self.manifest.clone());
            self.has_lacked_removals |= removals.is_none();
            folder.past = removals.unwrap_or_default().add_to(past, &mut folder.ledgers);
            self.tally.catch_ups += 1;
        }
        self.use_folder(folder);
        let nodes = self.running();
        for shard in &mut self.shards {
            shard.ledger.follow(&shard.reports(&nodes), false);
        }
    }

    /// Two disks are intact, and one of those may be of a node that has been off.
    fn salvage_within_the_bound(&mut self) {
        let mut seen = Vec::from_iter(self.off.take().map(|it| it.1));
        self.cut_power();
        let count = self.dice.below(4);
        for node in self.dice.nodes(count, ALL.len()) {
            let (number, snapshot) = self.pick_snapshot(|_| true);
            self.story.push(format!("node {node} has snapshot {number}"));
            self.roll_back(&[node], &snapshot);
            seen.push(snapshot.events);
        }
        let missed_a_salvage = seen.iter().any(|seen| {
            let shared = seen.iter().zip(&self.events).take_while(|(one, other)| one == other);
            self.events[shared.count()..].contains(&Event::Salvaged)
        });
        let of_other_histories = seen.iter().filter(|it| !self.events.starts_with(it)).count();
        let mut choices = SalvageChoices::default();
        for objection in self.objections(choices) {
            match objection.1 {
                Objection::OlderDisksHaveMore(_) if missed_a_salvage => choices.redo = Some(false),
                Objection::QuorumOfAnotherHistory if of_other_histories >= 2 => {
                    choices.keep_other_history = Some(false)
                }
                _ => panic!("a false question: {objection:?} after {:#?}", self.story),
            }
        }
        self.tally.older_disks_asked_about += u32::from(choices.redo.is_some());
        self.tally.older_disks_not_asked_about +=
            u32::from(missed_a_salvage && choices.redo.is_none());
        self.salvage(choices);
    }

    /// Every disk is old. Clients go on, and the salvage is then redone with a read quorum of the right disks.
    fn make_and_mend_a_mistake(&mut self) {
        self.start_every_node();
        let right = self.snapshot();
        let (number, wrong) = self.pick_snapshot(|it| right.is_after(it));
        self.story.push(format!("every node has snapshot {number}"));
        self.roll_back(&ALL, &wrong);
        let objections = self.objections(SalvageChoices::default());
        for event in &right.events[wrong.events.len()..] {
            if let &Event::Opened { shard, .. } = event {
                assert!(objections.contains(&(shard, Objection::ProvenLoss)), "{:#?}", self.story);
                self.tally.proven_losses += 1;
            }
        }
        let revive_deleted = self.has_lacked_removals;
        self.salvage(SalvageChoices { accept_loss: true, revive_deleted, ..Default::default() });
        let written = self.use_registers();
        if self.dice.chance(0.3) {
            self.change_hands();
        }

        let (before, count) = (self.read(), 2 + self.dice.below(3));
        let nodes = self.dice.nodes(count, ALL.len());
        self.story.push(format!("nodes {nodes:?} have the right disks"));
        self.cut_power();
        self.roll_back(&nodes, &right);
        self.registers = right.registers.into_iter().chain(written).collect();
        let objections = self.objections(SalvageChoices::default());
        for (lost, _) in self.registers.iter().filter(|(at, it)| before[at] != **it) {
            let is_asked = |it: &(usize, Objection)| {
                matches!(it.1, Objection::OlderDisksHaveMore(_)) && it.0 == lost.0
            };
            assert!(objections.iter().any(is_asked), "{lost:?} is lost unasked: {:#?}", self.story);
            self.tally.registers_mended += 1;
        }
        let redo =
            SalvageChoices { redo: Some(true), accept_loss: true, ..SalvageChoices::default() };
        self.salvage(redo);
        for ((shard, key), value) in self.read() {
            if value.as_deref() == Some(LOST) {
                self.tally.keys_in_doubt += 1;
                self.write(shard, key, false);
            }
        }
    }

    fn objections(&self, choices: SalvageChoices) -> Vec<(usize, Objection)> {
        let of_shard = |shard: usize| self.shards[shard].objections(choices, &self.running());
        (0..SHARDS)
            .flat_map(|shard| of_shard(shard).into_iter().map(move |it| (shard, it)))
            .collect()
    }

    fn salvage(&mut self, choices: SalvageChoices) {
        self.story.push(format!("salvage, with redo: {:?}", choices.redo));
        assert_eq!(self.objections(choices), [], "{:#?}", self.story);
        let nodes = self.running();
        self.open(&every_shard(), |it| it.clone().salvage_with(choices, &nodes));
        self.events.push(Event::Salvaged);
    }

    fn open(&mut self, shards: &[usize], procedure: impl Fn(&Script) -> Procedure) {
        self.command(shards, procedure);
        self.events
            .extend(shards.iter().map(|&shard| Event::Opened { shard, number: self.counter }));
        self.manifest = self.save().past.epochs.clone();
    }

    fn command(&mut self, shards: &[usize], procedure: impl Fn(&Script) -> Procedure) {
        self.counter += 1;
        let nodes = self.running();
        for &shard in shards {
            let shard = &mut self.shards[shard];
            shard.shared_issuer = Some(Issuer::new(self.counter * 1_000_000, 7));
            assert_eq!(
                shard.carry_on(&mut procedure(shard), &nodes),
                Step::Done,
                "{:#?}",
                self.story
            );
        }
    }

    fn write(&mut self, shard: usize, key: &'static str, deletes: bool) {
        self.counter += 1;
        let value = (!deletes).then(|| self.counter.to_string());
        self.story.push(format!("write {value:?} to {key} in {shard}"));
        let (version, nodes) = (if key.ends_with('v') { self.counter } else { 0 }, self.running());
        let write = Operation::write(key.as_bytes(), version, value.as_deref().map(str::as_bytes));
        let job = self.shards[shard].submit(write);
        assert!(self.shards[shard].finish(job, &nodes).is_success(), "{:#?}", self.story);
        self.registers.insert((shard, key), value);
    }

    fn read(&mut self) -> Registers {
        let (nodes, mut shards) = (self.running(), self.shards.clone());
        let read = |&(shard, key): &(usize, &'static str)| {
            let job = shards[shard].submit(Operation::Read { key: Key::new(key.as_bytes()) });
            let record = match shards[shard].finish(job, &nodes) {
                Outcome::Read(record) => record,
                Outcome::Failed(pawl_core::Failure::Lost) => {
                    return ((shard, key), Some(LOST.into()));
                }
                _ => panic!("a read failed"),
            };
            let value = record.as_ref().and_then(Record::value);
            ((shard, key), value.map(|it| String::from_utf8_lossy(it).into()))
        };
        self.registers.keys().map(read).collect()
    }

    fn running(&self) -> Vec<NodeId> {
        ALL.into_iter().filter(|&node| self.off.as_ref().is_none_or(|it| it.0 != node)).collect()
    }

    fn start_every_node(&mut self) {
        let Some((node, _)) = self.off.take() else { return };
        self.story.push(format!("node {node} comes back"));
        for shard in &mut self.shards {
            shard.restart(node, shard.disk(node));
            (0..3).for_each(|_| shard.connect(&ALL));
            assert!(shard.is_serving(node));
        }
    }

    fn cut_power(&mut self) {
        self.shards.iter_mut().for_each(|it| it.roll_back(&ALL, &it.disks()));
    }

    fn roll_back(&mut self, nodes: &[NodeId], snapshot: &Snapshot) {
        self.shards
            .iter_mut()
            .zip(&snapshot.disks)
            .for_each(|(it, disks)| it.roll_back(nodes, disks));
    }

    fn back_up(&mut self) {
        if self.off.is_none() {
            self.story.push(format!("snapshot {}", self.snapshots.len()));
            self.events.push(Event::BackedUp(self.snapshots.len()));
            let snapshot = self.snapshot();
            self.snapshots.push(snapshot);
        }
    }

    fn snapshot(&mut self) -> Snapshot {
        Snapshot {
            folder: self.save(),
            manifest: self.manifest.clone(),
            disks: self.shards.iter().map(Script::disks).collect(),
            registers: self.registers.clone(),
            events: self.events.clone(),
        }
    }

    fn pick_snapshot(&mut self, will_do: impl Fn(&Snapshot) -> bool) -> (usize, Snapshot) {
        let numbers = (0..self.snapshots.len()).filter(|&it| will_do(&self.snapshots[it]));
        let number = self.dice.pick(&Vec::from_iter(numbers));
        (number, self.snapshots[number].clone())
    }

    /// Returns a copy of the folder.
    fn save(&mut self) -> Folder {
        let mut ledgers = Vec::from_iter(self.shards.iter().map(|it| it.ledger.clone()));
        let folder = Folder { past: Arc::clone(&self.past).share(&mut ledgers), ledgers };
        self.use_folder(folder.clone());
        folder
    }

    fn use_folder(&mut self, folder: Folder) {
        self.past = folder.past;
        self.shards.iter_mut().zip(folder.ledgers).for_each(|(shard, it)| shard.ledger = it);
    }
}

impl Snapshot {
    fn is_after(&self, other: &Snapshot) -> bool {
        self.events.starts_with(&other.events)
    }
}

fn every_shard() -> Vec<usize> {
    (0..SHARDS).collect()
}
