//! Runs that are spelled out step by step. Seeds find some of these once in a million, or never.
//!
//! Unless it says otherwise, each begins with five serving replicas that hold "old".
//! `testing/mutations/run` takes rules out of the protocol and sees these tests fail.

mod admissions;
mod cells;
mod changes;
mod checkpoints;
mod clones;
mod collection_in_moves;
mod comparisons;
mod deciders;
mod delayed_requests;
mod doubts;
mod epochs;
mod eras;
mod failing_disks;
mod fenced_notaries;
mod fingerprints;
mod gates;
mod generations;
mod histories;
mod horizons;
mod idle_writes;
mod incomplete_disks;
mod kept_values;
mod laggards;
mod late_orders;
mod late_writes;
mod listings;
mod long_watches;
mod lost_pages;
mod lost_registers;
mod mended_mistakes;
mod mistaken_salvages;
mod move_steps;
mod moves;
mod notary_quorums;
mod notes;
mod objections;
mod offers;
mod old_ledgers;
mod old_memberships;
mod operator;
mod outages;
mod reads_and_writes;
mod redone_salvages;
mod removed_rules;
mod resets;
mod revivals;
mod stamp_keys;
mod stragglers;
mod tombstones;
mod transfers;
mod unread_files;
mod unsteady_members;
mod watches;

use pawl_core::{Entry, NodeId, Outcome, RackId, Record, Tag};
use pawl_operator_core::{Goal, Mistakes, Objection, Procedure, SalvageChoices, Step};
use pawl_sim::script::{ALL, Job, KEY, Script};

const WRITTEN: Outcome = Outcome::Written { existed: true };
/// A, B and C share a rack, so D and E are a write quorum of the replicas.
const ONE_BIG_RACK: [RackId; 5] = [0, 0, 0, 1, 2];

fn without_stamps(mut disk: pawl_sim::Image) -> pawl_sim::Image {
    disk.retain(|(_, entry)| !matches!(entry, Entry::Stamp(_)));
    disk
}

fn value(text: &str) -> Option<String> {
    Some(text.into())
}

/// A read at `readers` must not miss a write of "new" that has been acknowledged. Ends by letting
/// the write through, which shows that the run left the shard able to work.
#[track_caller]
fn assert_never_missed(mut shard: Script, write: Job, readers: &[NodeId]) {
    let is_missed = shard.read(readers) == value("old");
    assert!(!(is_missed && shard.is_acknowledged(write)), "a read missed an acknowledged write");

    let members = shard.membership().members().to_vec();
    shard.wait(10_000_000);
    shard.connect(&members);
    assert_eq!(shard.finish(write, &members), WRITTEN);
    assert_eq!(shard.read(readers), value("new"));
}

/// Puts "reset" in force at version 1.
fn reset_to_version_1(shard: &mut Script) {
    let members = shard.membership().members().to_vec();
    let record = Record::new(KEY, Tag { version: 1, ..Tag::NONE }, Some(b"reset"));
    let mut reset = Procedure::reset(shard.membership(), 0, record);
    assert_eq!(shard.carry_on(&mut reset, &members), Step::Done);
}

/// What the operator says with `--redo`.
const REDO: SalvageChoices = SalvageChoices {
    redo: Some(true),
    mistakes: Mistakes::Since(0),
    despite_stop: false,
    keep_other_history: None,
    accept_loss: false,
    revive_deleted: false,
    despite_missing_disks: false,
};

fn redo_salvage(shard: &mut Script) {
    let members = shard.membership().members().to_vec();
    redo_among(shard, &members);
}

fn redo_among(shard: &mut Script, nodes: &[NodeId]) {
    let mut redo = shard.salvage_with(REDO, nodes);
    assert_eq!(shard.carry_on(&mut redo, nodes), Step::Done);
}

fn is_lost(shard: &mut Script, key: &[u8]) -> bool {
    let read = shard.submit(pawl_core::Operation::Read { key: pawl_core::Key::new(key) });
    let members = shard.membership().members().to_vec();
    shard.finish(read, &members) == Outcome::Failed(pawl_core::Failure::Lost)
}

/// The operator gives `--redo` only if the salvage asks.
fn salvage_as_asked(shard: &Script) -> Procedure {
    let objections = shard.objections(SalvageChoices::default(), shard.membership().members());
    let is_asked = objections.iter().any(|it| matches!(it, Objection::OlderDisksHaveMore(_)));
    let choices = SalvageChoices { redo: is_asked.then_some(true), ..SalvageChoices::default() };
    let disputes = shard.disputes(choices, shard.membership().members());
    choices.procedure(shard.membership(), 0, &[]).resolving(&disputes)
}

/// As `pawl lost --export 2` and `pawl import` do, after a redo that has left the key lost.
#[track_caller]
fn mend_and_import(shard: &mut Script) {
    let members = shard.membership().members().to_vec();
    let disputes = shard.disputes(REDO, &members);
    let had = &disputes.iter().find(|it| it.outcome.key() == KEY).expect("it is in dispute").had[1];
    redo_salvage(shard);
    assert!(is_lost(shard, KEY));
    let import = shard.submit(pawl_core::Operation::write(KEY, had.tag().version, had.value()));
    assert!(shard.finish(import, &members).is_success());
}

fn mend(shard: &mut Script) {
    assert_eq!(shard.carry_on(&mut salvage_as_asked(shard), &ALL), Step::Done);
}

/// Every member gathers, and the operator never takes the step that would vouch.
fn abandon_salvage(shard: &mut Script) {
    let members = &shard.membership().members().to_vec();
    let mut salvage = shard.procedure(Goal::Salvage);
    for _ in 0..30 {
        let ledger = shard.ledger.clone();
        let orders = shard.next_orders(&mut salvage, members);
        if orders.iter().any(|it| it.1.action.is_vouch()) {
            return shard.ledger = ledger;
        }
        shard.obey(&orders, members);
    }
    panic!("the salvage never gathered");
}
