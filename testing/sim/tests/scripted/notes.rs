//! What the keeper's notes let a salvage refuse, and what they must not.

use pawl_core::{Membership, NodeId, Report, Standing, TICK};
use pawl_operator_core::Goal::{Resume, Salvage, Stop};
use pawl_operator_core::{DiskStatus, Loss, Notes, Objection, SalvageChoices, Step, proof_of_loss};
use pawl_sim::Image;
use pawl_sim::script::*;

use crate::WRITTEN;

const NONE: [NodeId; 0] = [];

fn noted() -> Script {
    let mut shard = Script::new(Membership::counted(&ALL, 4).unwrap()).with_one_cell().initialise();
    shard.take_notes(&ALL);
    shard
}

fn write_and_note(shard: &mut Script, version: u64) {
    assert_eq!(shard.write(version, "later", &ALL), WRITTEN);
    shard.take_notes(&ALL);
}

/// Every node restarts on these disks, and the operator admits the new processes, as a salvage does.
fn power_cut(shard: &mut Script, disks: &[Image]) {
    shard.roll_back(&ALL, disks);
    shard.readmit(&ALL);
    shard.poll_voters(&ALL, TICK);
    shard.connect(&ALL);
    shard.take_notes(&ALL);
}

fn restart_and_recover(shard: &mut Script, node: NodeId, disk: Image) {
    shard.restart(node, disk);
    shard.poll_voters(&ALL, 8 * TICK);
    shard.connect(&ALL);
    assert!(shard.is_serving(node));
}

fn rolled_back(shard: &Script) -> Vec<NodeId> {
    let mut reports = shard.reports(shard.membership().replicas());
    reports.retain(|(node, it)| shard.keeper.notes.is_rolled_back(&shard.ledger, *node, it));
    reports.into_iter().map(|it| it.0).collect()
}

fn current_until(shard: &Script) -> Option<u64> {
    shard.keeper.notes.current_until(&shard.ledger, shard.membership(), &shard.reports(&ALL))
}

#[test]
fn old_disks_are_refused_however_often_they_are_started() {
    let mut shard = noted();
    let mut disks = shard.disks();
    write_and_note(&mut shard, 5);
    for _ in 0..4 {
        power_cut(&mut shard, &disks);
        assert_eq!(shard.objections(SalvageChoices::default(), &ALL), [Objection::ProvenLoss]);
        assert_eq!(current_until(&shard), None);
        // Nor does a salvage that was cut short make them look new.
        let (mut salvage, is_gathered) = (shard.procedure(Salvage), |it: &(NodeId, Report)| {
            matches!(it.1.standing, Standing::Fenced { gathered: true, .. })
        });
        while !shard.reports(&ALL).iter().all(is_gathered) {
            let orders = shard.next_orders(&mut salvage, &ALL);
            shard.obey(&orders, &ALL);
        }
        disks = shard.disks();
    }
}

#[test]
fn a_read_quorum_of_true_disks_is_enough_and_is_dated() {
    let mut shard = noted();
    let old = shard.disks();
    write_and_note(&mut shard, 5);
    let (mut disks, time) = (shard.disks(), current_until(&shard));
    assert!(time.is_some());
    disks[..3].clone_from_slice(&old[..3]);
    power_cut(&mut shard, &disks);
    assert_eq!((rolled_back(&shard), current_until(&shard)), (vec![A, B, C], time));
    assert_eq!(shard.objections(SalvageChoices::default(), &ALL), []);

    shard.restart(D, old[usize::from(D)].clone());
    let (notes, reports) = (&shard.keeper.notes, shard.reports(&ALL));
    let loss = proof_of_loss(&shard.ledger, notes, shard.membership(), &reports);
    assert_eq!(loss, Some(Loss::TooFewIntact(vec![A, B, C, D])));
}

#[test]
fn a_disk_that_has_recovered_is_true_though_its_new_log_is_shorter() {
    let mut shard = noted();
    let old = shard.disk(A);
    (1..20).for_each(|version| write_and_note(&mut shard, version));
    let before = shard.disks();
    restart_and_recover(&mut shard, A, old);
    restart_and_recover(&mut shard, B, EMPTY);
    let mut cut = shard.clone();
    power_cut(&mut cut, &shard.disks());
    assert_eq!(rolled_back(&cut), NONE, "the keeper has not seen the new processes");

    write_and_note(&mut shard, 20);
    power_cut(&mut shard, &before);
    assert_eq!(rolled_back(&shard), ALL, "the earlier processes had longer logs");
}

#[test]
fn a_recovery_that_is_cut_short_leaves_a_true_disk_true() {
    let mut shard = noted();
    (1..20).for_each(|version| write_and_note(&mut shard, version));
    shard.begin_write(20, "unsettled", &ALL);
    shard.deliver(Round::Store, &[B, C]);
    shard.lose_messages();
    let before = shard.disk(A);
    shard.restart(A, before.clone());
    shard.poll_voters(&ALL, 8 * TICK);
    shard.recover_halfway(A, &[B, C]);
    assert!(!shard.is_serving(A) && shard.disk(A).len() > before.len());
    let disks = shard.disks();
    power_cut(&mut shard, &disks);
    assert_eq!(rolled_back(&shard), NONE);
}

#[test]
fn only_what_is_flushed_is_noted() {
    let mut shard = noted();
    shard.stall_disk(A);
    write_and_note(&mut shard, 5);
    write_and_note(&mut shard, 6);
    let disks = shard.disks();
    power_cut(&mut shard, &disks);
    assert_eq!(rolled_back(&shard), NONE);
}

#[test]
fn a_log_that_is_never_all_flushed_is_noted_by_a_later_status_of_the_same_process() {
    let mut shard = noted();
    let old = shard.disks();
    assert_eq!(shard.write(5, "later", &ALL), WRITTEN);
    let reports = &[shard.reports(&[A])[0].1];
    power_cut(&mut shard, &old);
    let is_noted = |statuses: &[(u128, u64, u64)]| {
        let mut shard = shard.clone();
        for &(process, appended, flushed) in statuses {
            shard.keeper.observe(A, DiskStatus { process, reports, appended, flushed }, 0);
        }
        rolled_back(&shard) == [A]
    };
    assert!(is_noted(&[(1, 10, 5), (1, 20, 9), (1, 30, 10)]));
    assert!(!is_noted(&[(1, 10, 5), (1, 20, 9)]));
    assert!(!is_noted(&[(1, 10, 5), (2, 20, 15)]));
}

#[test]
fn a_shard_that_has_left_a_node_and_come_back_is_not_behind_its_old_note() {
    let counted = |nodes: &[NodeId]| Membership::counted(nodes, 4).unwrap();
    let (nodes, elsewhere) = ([A, B, C, D, E, N1], [B, C, D, E, N1]);
    let mut shard = Script::among(nodes.len(), counted(&ALL)).with_one_cell().initialise();
    (1..20).for_each(|version| write_and_note(&mut shard, version));
    for replicas in [elsewhere, ALL] {
        shard.issue(shard.membership().preparing_for(counted(&replicas).side()).unwrap());
        shard.finish_move(&nodes);
    }
    assert!(shard.is_serving(A) && shard.membership().moving().is_none());
    assert_eq!((rolled_back(&shard), current_until(&shard)), (vec![], None));
}

#[test]
fn a_disk_that_is_behind_its_memory_gets_no_note() {
    let mut shard = noted();
    write_and_note(&mut shard, 5);
    shard.keeper = Default::default();
    shard.restart(A, EMPTY);
    shard.defer_recovered_records(A);
    shard.poll_voters(&ALL, 8 * TICK);
    shard.connect(&ALL);
    assert!(shard.is_serving(A));
    shard.take_notes(&[A]);
    assert!(shard.keeper.notes.is_empty());
}

#[test]
fn the_notes_of_an_earlier_epoch_count_no_longer() {
    let mut shard = noted();
    let old = shard.disks();
    write_and_note(&mut shard, 5);
    power_cut(&mut shard, &old);
    assert_eq!(shard.operate(Salvage, &[A, B, C, D]), Step::Done);
    shard.roll_back(&ALL, &shard.disks());
    assert_eq!(rolled_back(&shard), NONE, "that loss has been accepted");
}

#[test]
fn a_disk_that_has_gathered_a_stop_is_true() {
    let mut shard = noted();
    let old = shard.disk(A);
    write_and_note(&mut shard, 5);
    shard.restart(A, old);
    shard.poll_voters(&ALL, 8 * TICK);
    let mut stop = shard.procedure(Stop);
    let fences = shard.next_orders(&mut stop, &ALL);
    shard.hand_over(&fences);
    assert_eq!(shard.carry_on(&mut stop, &ALL), Step::Done);
    let disks = shard.disks();
    power_cut(&mut shard, &disks);
    assert_eq!(rolled_back(&shard), NONE);
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
}

#[test]
fn two_keepers_keep_the_later_note_in_either_order_and_through_a_file() {
    let mut shard = noted();
    let earlier = shard.keeper.notes.clone();
    write_and_note(&mut shard, 5);
    let later = shard.keeper.notes.clone();
    for (mut one, other) in [(earlier.clone(), later.clone()), (later.clone(), earlier)] {
        one.merge(other);
        assert_eq!(one, later);
    }
    let text = serde_json::to_string(&later).unwrap();
    assert_eq!(serde_json::from_str::<Notes>(&text).unwrap(), later);
}

#[test]
fn a_salvage_that_goes_by_a_manifest_from_before_a_noted_move_is_refused() {
    let counted = |nodes: &[NodeId]| Membership::counted(nodes, 4).unwrap();
    let (nodes, before) = ([A, B, C, D, E, N1, N2], counted(&ALL));
    let mut shard = Script::among(nodes.len(), before.clone()).with_one_cell().initialise();
    write_and_note(&mut shard, 5);
    // The disks of the two that leave are as they were last noted, and are a read quorum of the old membership.
    let old = shard.reports(&ALL);
    let judge = |shard: &Script| {
        let (notes, ledger) = (&shard.keeper.notes, &shard.ledger);
        (proof_of_loss(ledger, notes, &before, &old), notes.current_until(ledger, &before, &old))
    };
    assert!(matches!(judge(&shard), (None, Some(_))));

    let after = [C, D, E, N1, N2];
    shard.issue(before.preparing_for(counted(&after).side()).unwrap());
    shard.finish_move(&nodes);
    assert_eq!(shard.write(6, "later", &after), WRITTEN);
    shard.take_notes(&after);
    assert_eq!(judge(&shard), (Some(Loss::FromBeforeMove), None));
}

#[test]
fn the_time_of_a_fast_clock_does_not_outlast_it() {
    let mut shard = noted();
    let reports = shard.reports(&ALL);
    let mut note_at = |time| {
        for (node, report) in &reports {
            let reports = &[*report];
            shard.keeper.observe(
                *node,
                DiskStatus { process: 1, reports, appended: 0, flushed: 0 },
                time,
            );
        }
        shard.keeper.notes.clone()
    };
    let (fast, corrected) = (note_at(u64::MAX), note_at(7));
    assert_eq!(current_until(&shard), Some(7));
    for (mut one, other) in [(fast.clone(), corrected.clone()), (corrected.clone(), fast)] {
        one.merge(other);
        assert_eq!(one, corrected);
    }
}
