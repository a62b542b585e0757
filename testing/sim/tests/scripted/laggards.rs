//! The operator's commands, when a source has fallen behind and every page takes a step.

use pawl_core::{Action, NodeId, Operation, Record, Tag};
use pawl_operator_core::Goal::{Resume, Salvage, Stop};
use pawl_operator_core::{Procedure, Step};
use pawl_sim::script::*;

use crate::{WRITTEN, value};

/// At two to a page, it takes more steps than this to copy them.
const REGISTERS: u8 = 250;

#[test]
fn a_stop_does_without_a_laggard_which_keeps_its_memory() {
    let mut shard = with_laggard(A);
    let mut stop = shard.procedure(Stop);
    assert!(crawl(&mut shard, &mut stop, &ALL) < 70);
    assert_eq!(shard.reports(&[A])[0].1.remembered_epoch(), Some(1));

    shard.roll_back(&ALL, &shard.disks());
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
    assert_eq!(shard.read(&[A, B]), value("new"));
}

#[test]
fn so_does_a_reset_though_its_fence_has_caught_a_write() {
    let mut shard = with_laggard(E);
    shard.begin_write(0, "caught", &ALL);
    shard.deliver(Round::Store, &[A, B]);
    shard.lose_messages();
    let mut reset = Procedure::reset(shard.membership(), 0, Record::new(b"other", Tag::NONE, None));
    assert!(crawl(&mut shard, &mut reset, &ALL) < 90);
    assert_eq!(shard.read(&[C, D]), value("caught"));
}

#[test]
fn a_laggard_that_was_left_out_takes_the_place_of_a_disk_that_fails() {
    let mut shard = with_laggard(A);
    let mut reset = Procedure::reset(shard.membership(), 0, Record::new(b"other", Tag::NONE, None));
    // By now it has left the laggard out once, and has yet to have the record flushed.
    while !shard.ledger.is_resetting() {
        let orders = shard.next_orders(&mut reset, &ALL);
        shard.hand_over(&orders);
        ALL.into_iter().for_each(|node| shard.copy_pages(node, 1));
    }
    shard.stall_disk(C);
    let mut gatherers = Vec::new();
    while gatherers.is_empty() {
        let orders = shard.next_orders(&mut reset, &ALL);
        shard.hand_over(&orders);
        ALL.into_iter().for_each(|node| shard.copy_pages(node, 1));
        let gathers = orders.iter().filter(|it| matches!(it.1.action, Action::Gather { .. }));
        gatherers.extend(gathers.map(|it| it.0));
    }
    assert_eq!(gatherers, [B, C, D, E]);
    reset.set_failing_disks([C]);
    crawl(&mut shard, &mut reset, &ALL);
    assert_eq!(shard.read(&[A, B]), value("new"));
}

#[test]
fn a_laggard_that_is_needed_is_waited_for_after_one_fresh_start() {
    let mut shard = with_laggard(A);
    let (mut stop, ballot) = (shard.procedure(Stop), shard.ledger.last_ballot());
    assert!(crawl(&mut shard, &mut stop, &[A, B, C, D]) > 200);
    assert_eq!(shard.ledger.last_ballot(), ballot + 2);
}

#[test]
fn a_laggard_is_needed_if_its_place_would_go_to_a_member_that_has_yet_to_copy() {
    let mut shard = with_laggard(A);
    shard.restart(E, EMPTY);
    let mut stop = shard.procedure(Stop);
    crawl_among(&mut shard, &mut stop, &ALL, &[A, B, C, D]);
    assert!(shard.ledger.matches_stop(&shard.reports(&[A])[0].1));
}

#[test]
fn a_long_copy_from_sources_that_agree_is_not_begun_again() {
    let mut shard = with_laggard(A);
    [A, B].into_iter().for_each(|node| shard.restart(node, EMPTY));
    let (mut stop, ballot) = (shard.procedure(Stop), shard.ledger.last_ballot());
    assert!(crawl(&mut shard, &mut stop, &ALL) > 200);
    assert_eq!(shard.ledger.last_ballot(), ballot + 1);
}

#[test]
fn a_salvage_reads_a_disk_that_differs_however_long_that_takes() {
    let mut shard = with_laggard(A);
    shard.roll_back(&[A], &shard.disks());
    [B, C, D, E].into_iter().for_each(|node| shard.restart(node, EMPTY));
    let mut salvage = shard.procedure(Salvage);
    assert!(crawl(&mut shard, &mut salvage, &ALL) > 200);
    assert_eq!(shard.read(&[B, C]), value("old"));
}

/// It serves, but has missed the last write of every register.
fn with_laggard(laggard: NodeId) -> Script {
    let mut shard = Script::serving_with_buckets(64);
    let rest = Vec::from_iter(ALL.into_iter().filter(|&node| node != laggard));
    for (version, nodes) in [(1, &ALL[..]), (2, &rest)] {
        for key in 0..REGISTERS {
            let job = shard.submit(Operation::write(&[key], version, Some(b"value")));
            shard.finish(job, nodes);
            assert!(shard.is_acknowledged(job));
        }
    }
    assert_eq!(shard.write(0, "new", &rest), WRITTEN);
    shard
}

/// Carries a command to its end, and counts the steps.
fn crawl(shard: &mut Script, procedure: &mut Procedure, nodes: &[NodeId]) -> usize {
    crawl_among(shard, procedure, nodes, nodes)
}

/// As [`crawl`], but only `copiers` get any page.
fn crawl_among(
    shard: &mut Script,
    procedure: &mut Procedure,
    nodes: &[NodeId],
    copiers: &[NodeId],
) -> usize {
    for steps in 0..2_000 {
        let reports = shard.reports(nodes);
        shard.tick(procedure);
        match procedure.step(&mut shard.ledger, &reports) {
            Step::Send(orders) => shard.hand_over(&orders),
            Step::Done => return steps,
            Step::Blocked(obstacle) => panic!("{obstacle}"),
        }
        copiers.iter().for_each(|&node| shard.copy_pages(node, 1));
    }
    panic!("it never ended");
}
