//! Seeded chains of writes, commands and outages, over several shards, two folders and their machines.
//!
//! The replicas, the procedures, the ledgers, the receipts and the manifests' lineage are the real ones. After each
//! step every register must hold what [`model`] allows. Within the static bound that is its right value, and after a
//! mistaken salvage and its redo it may also be `LOST`. A salvage may ask only what the chain gives it cause to ask.

mod clients;
mod commands;
mod desk;
mod lacked;
mod model;
mod nodes;
mod outages;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::ops::Range;

use clap::ValueEnum;
use pawl_core::{Epoch, Membership, Micros, NodeId, QuorumRule};
use rayon::prelude::*;

use self::desk::{Desk, Folder, Manifest};
use self::model::{Change, Model};
use self::nodes::Snapshot;
use crate::dice::Dice;
use crate::script::{EVERYONE, Script};

const NODES: [NodeId; 8] = EVERYONE;
const SHARDS: usize = 3;
const STEPS: usize = 24;
/// Those that end in `v` have versions. An erasure takes one merchant.
const KEYS: [&str; 4] = ["a:p", "a:v", "b:p", "b:v"];

/// What some chains must come to, or a check would hold only because nothing had put it to the test.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Met {
    UncertainWriteInForce,
    Move,
    OldFolderRefused,
    CatchUp,
    CommandCutShort,
    CutRemovalTookEffect,
    CutRemovalCameToNothing,
    OutageAtTheBound,
    SalvageBesideShardsThatServe,
    OlderDiskAskedAbout,
    OlderDiskNotAskedAbout,
    ProvenLoss,
    RedoOfAMistakeGivenUp,
    RedoAskedAboutARestore,
    RedoAskedAboutAnEarlierSalvage,
    RestoreWithoutTheFlag,
    RegisterMendedByRedo,
    RedoWithoutSnapshots,
    RedoAskedForADisk,
    MendedByLackedDisk,
    MendedByOldMachine,
    LackedDiskResumed,
    RecoveryAwaitedKeeping,
    MoveRefusedForAKeptDisk,
    TwoValuesOfOneVersion,
    LostRegister,
    RetiredVersionRefusedWhileLost,
    WriteToLostRegister,
    RestoreRefused,
    NewMachineRefused,
    RestoreUndidAMove,
    RestoreUndidAChangeOfUsers,
    RestoreDatedBeforeTheLostHistory,
    NodeOfLostHistoryReturned,
    NodeTakenOver,
    NodeKeptApart,
    LaterDiskOfLostHistoryRefused,
}

/// How often each was met. None is left out.
pub type Tally = BTreeMap<Met, u32>;

/// What has led to the present state, in order. No two events have the same number.
#[derive(Clone, PartialEq)]
enum Event {
    Opened { shard: usize, number: u64 },
    Removed(Change),
    BackedUp(usize),
    Salvaged(u64),
    Mistaken,
    Redone { keeps_writes_of_mistake: bool },
}

struct Chain<'a> {
    shards: Vec<Script>,
    /// By node.
    manifests: Vec<Manifest>,
    /// A node that is off, and the events that it has seen.
    off: Option<(NodeId, Vec<Event>)>,
    /// The nodes that have been off or blank for a salvage.
    lacked: BTreeSet<NodeId>,
    /// The one in use.
    desk: Desk,
    other: Desk,
    /// Whether some manifest has had no room for the resets and erasures.
    has_lacked_removals: bool,
    snapshots: Vec<Snapshot>,
    /// Those that restores have replaced.
    lost_folders: Vec<Folder>,
    model: Model,
    /// No attempt at the last mistaken salvage had a lower one, and no earlier salvage had one as high.
    first_ballot_of_mistake: Epoch,
    /// Since the last mistaken salvage.
    changes: Vec<Change>,
    events: Vec<Event>,
    last_number: u64,
    /// The true Unix time.
    now: Micros,
    dice: Dice,
    /// For the message of a failure.
    story: Vec<String>,
    tally: &'a mut Tally,
}

/// # Panics
/// At a broken promise, with the seed and all that its chain has done.
pub fn run(seeds: Range<u64>) -> Tally {
    let none = || Tally::from_iter(Met::value_variants().iter().map(|&it| (it, 0)));
    let play = |mut tally, seed| {
        Chain::new(seed, &mut tally).play();
        tally
    };
    seeds.into_par_iter().fold(none, play).reduce(none, |mut all, more| {
        more.into_iter().for_each(|(met, count)| *all.entry(met).or_default() += count);
        all
    })
}

impl Chain<'_> {
    fn new(seed: u64, tally: &mut Tally) -> Chain<'_> {
        let mut dice = Dice::new(seed);
        let shards = (0..SHARDS).map(|it| Script::among(NODES.len(), draw_members(&mut dice, it)));
        let shards = Vec::from_iter(shards.map(Script::initialise));
        let (memberships, ledgers) =
            shards.iter().map(|it| (it.membership().clone(), it.ledger.clone())).unzip();
        let desk = Desk::new(memberships, ledgers);
        Chain {
            shards,
            manifests: vec![desk.folder.manifest.clone(); NODES.len()],
            off: None,
            lacked: BTreeSet::new(),
            other: desk.clone(),
            desk,
            has_lacked_removals: false,
            snapshots: Vec::new(),
            lost_folders: Vec::new(),
            model: Model::default(),
            first_ballot_of_mistake: 0,
            changes: Vec::new(),
            events: Vec::new(),
            last_number: 0,
            now: 1_800_000_000_000_000,
            dice,
            story: vec![format!("seed {seed}")],
            tally,
        }
    }

    fn play(&mut self) {
        for shard in 0..SHARDS {
            KEYS.into_iter().for_each(|key| self.write((shard, key), false));
        }
        for _ in 0..STEPS {
            if self.off.is_none() {
                self.take_snapshot();
            }
            match self.dice.below(25) {
                0..=3 => self.use_registers(),
                4 => self.reset(),
                5 => self.erase(),
                6 => self.move_a_shard(),
                7 | 8 if self.off.is_some() => self.start_every_node(),
                7 | 8 => self.switch_a_node_off(),
                9 => {
                    let number = self.dice.below(self.snapshots.len());
                    self.restart_with_a_disk_of(number);
                }
                10 | 11 => self.change_hands(),
                12 => self.set_the_clock(),
                13 => self.stop_and_resume(),
                14 => self.lose_power_within_the_bound(true),
                15 => self.lose_power_within_the_bound(false),
                16 | 17 => self.restore(),
                18 => self.change_users(),
                19 => self.discard_kept_disks(),
                20 => self.give_up_a_mistake(),
                21 | 22 => self.lack_the_true_disk(),
                _ => self.make_and_mend_a_mistake(),
            }
            self.check_registers();
        }
    }

    fn change(&mut self, change: Change) {
        self.model.apply(&change);
        self.changes.push(change);
    }

    fn fresh_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    fn tell(&mut self, line: impl Into<String>) {
        self.story.push(line.into());
    }

    fn note(&mut self, met: Met) {
        *self.tally.entry(met).or_default() += 1;
    }

    fn note_if(&mut self, is_met: bool, met: Met) {
        if is_met {
            self.note(met);
        }
    }

    #[track_caller]
    fn require(&self, holds: bool, complaint: impl FnOnce() -> String) {
        if !holds {
            self.fail(complaint());
        }
    }

    #[track_caller]
    fn fail(&self, complaint: impl Display) -> ! {
        panic!("{}\nBut {complaint}", self.story.join("\n"))
    }
}

/// The first shard has notaries.
fn draw_members(dice: &mut Dice, shard: usize) -> Membership {
    let nodes = dice.nodes(if shard == 0 { 8 } else { 5 }, NODES.len());
    let membership =
        Membership::new(&nodes[..5], &nodes[5..], QuorumRule::Counted { write: 4 }, |it| it);
    membership.expect("the sizes are safe")
}
