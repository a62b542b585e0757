//! A copy of the operator's folder and the machine that it is used on.
//!
//! The rules are the shipped ones: the receipt, the lineage, the ledgers and their numbers. This file stands in
//! for the files that keep them, and calls them in the order of `pawl-operator`'s `history` module.

use std::collections::BTreeSet;
use std::sync::Arc;

use pawl_core::{EpochLog, Lineage, Membership, Micros, NodeId, Report, ShardId};
use pawl_operator_core::{Issuer, Ledger, Past, Receipt, Removals, date_of};

const DATE_MARGIN: Micros = 10_000;

#[derive(Clone, Default)]
pub struct Manifest {
    pub lineage: Lineage,
    /// The serial of the list of users that goes with it.
    pub list: u64,
    pub memberships: Vec<Membership>,
    epochs: EpochLog,
    removals: Removals,
    /// The serials of this one and of all that it was truly made from. Only the checks go by it.
    pedigree: Vec<u64>,
}

#[derive(Clone)]
pub struct Folder {
    pub manifest: Manifest,
    pub ledgers: Vec<Ledger>,
    past: Arc<Past>,
    /// Stands for its last stop or opening, in the checks.
    pub edition: u64,
}

#[derive(Clone, Default)]
pub struct Machine {
    pub receipt: Receipt,
    histories: BTreeSet<u64>,
    last_date: Micros,
    /// How far its clock is behind.
    pub slow_by: Micros,
    /// Of the folder that it last took for the newest.
    pub edition: Option<u64>,
}

#[derive(Clone)]
pub struct Desk {
    pub folder: Folder,
    pub machine: Machine,
}

impl Manifest {
    /// By the shipped rules.
    pub fn may_replace(&self, held: &Manifest) -> bool {
        (self.lineage.follows(&held.lineage) || self.lineage == held.lineage)
            && !self.lineage.of_list(self.list).is_apart_from(&held.lineage.of_list(held.list))
    }

    /// In truth.
    pub fn is_made_from(&self, other: &Manifest) -> bool {
        self.pedigree.starts_with(&other.pedigree) && other.list <= self.list
    }
}

impl Folder {
    /// Whether it has a later epoch of some shard, as a lost history may after a restore by a slow clock.
    pub fn is_dated_after(&self, other: &Folder) -> bool {
        let last =
            |of: &Folder, shard| of.past.epochs.since(shard, 0).next_back().map(|it| it.last);
        (0..self.ledgers.len() as ShardId).any(|shard| last(self, shard) > last(other, shard))
    }
}

impl Desk {
    /// As `pawl init` leaves it.
    pub fn new(memberships: Vec<Membership>, mut ledgers: Vec<Ledger>) -> Desk {
        let past = Arc::<Past>::default().share(&mut ledgers);
        let manifest = Manifest { memberships, ..Manifest::default() };
        let folder = Folder { manifest, ledgers, past, edition: 0 };
        let mut desk = Desk { folder, machine: Machine::default() };
        desk.take_as_newest();
        desk
    }

    pub fn issuer(&self, now: Micros, entropy: u64) -> Issuer {
        let ballots = self.folder.ledgers.iter().map(Ledger::last_ballot);
        Issuer::new(now - self.machine.slow_by, entropy).above(ballots.fold(0, u64::max))
    }

    /// For a command that begins a history. It is above all that the machine has issued, and above this `number`.
    pub fn issuer_of_history(&self, now: Micros, entropy: u64, number: u64) -> Issuer {
        let date = self.machine.last_date.max(date_of(number)) + DATE_MARGIN;
        self.issuer(now, entropy).ahead_by(date.saturating_sub(now - self.machine.slow_by))
    }

    pub fn save(&mut self, mut ledgers: Vec<Ledger>) {
        let Desk { folder, machine } = self;
        folder.past = Arc::clone(&folder.past).share(&mut ledgers);
        machine.receipt.before_saving(&folder.ledgers, &ledgers);
        machine.receipt.after_saving(&ledgers);
        let dates = ledgers.iter().map(|it| date_of(it.last_ballot()));
        machine.last_date = dates.fold(machine.last_date, Micros::max);
        folder.ledgers = ledgers;
    }

    pub fn take_as_newest(&mut self) {
        self.machine.receipt.accept(&self.folder.ledgers);
        self.machine.edition = Some(self.folder.edition);
    }

    /// Takes the place of the folder's history, of those that the machine has seen, and of these `others`.
    pub fn begin_history(&mut self, issuer: Issuer, others: &[u64]) {
        let lineage = &mut self.folder.manifest.lineage;
        let history = issuer.after(lineage.history);
        let seen = self.machine.histories.iter().copied().filter(|&it| it < history);
        lineage.ancestors = lineage.ancestors_of_next(seen.chain(others.iter().copied()));
        lineage.history = history;
        self.sign_users(issuer.above(history));
        self.publish_epochs(issuer, true);
    }

    pub fn sign_users(&mut self, issuer: Issuer) {
        let list = &mut self.folder.manifest.list;
        *list = issuer.after(*list);
        self.machine.last_date = self.machine.last_date.max(date_of(*list));
    }

    /// The manifest may have no room for the resets and erasures.
    pub fn publish_epochs(&mut self, issuer: Issuer, has_room: bool) {
        let Folder { manifest, ledgers, past, .. } = &mut self.folder;
        manifest.removals =
            if has_room { Removals::of(past, ledgers) } else { Removals::default() };
        (manifest.epochs, manifest.lineage.last_epoch) =
            (past.epochs.clone(), past.epochs.last_epoch());
        self.sign(issuer);
    }

    pub fn sign(&mut self, issuer: Issuer) {
        let Manifest { lineage, pedigree, .. } = &mut self.folder.manifest;
        lineage.serial = issuer.after(lineage.serial);
        pedigree.push(lineage.serial);
        self.machine.histories.insert(lineage.history);
        self.machine.last_date = self.machine.last_date.max(date_of(lineage.serial));
    }

    /// From a cluster in which every shard serves, and whose manifest follows this folder's.
    pub fn catch_up(&mut self, manifest: &Manifest, reports: &[Vec<(NodeId, Report)>]) {
        let folder = &mut self.folder;
        let mut ledgers = folder.ledgers.clone();
        if manifest.lineage.history > folder.manifest.lineage.history
            || manifest.epochs.last_epoch() > folder.past.epochs.last_epoch()
        {
            let past = folder.past.with_epochs(manifest.epochs.clone());
            folder.past = manifest.removals.clone().add_to(past, &mut ledgers);
        }
        ledgers.iter_mut().zip(reports).for_each(|(it, reports)| it.follow(reports));
        folder.manifest = manifest.clone();
        self.machine.histories.insert(manifest.lineage.history);
        self.save(ledgers);
    }
}
