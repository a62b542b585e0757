//! The operator's procedures alone, given reports that a whole run seldom makes.

use pawl_core::{Membership, NodeId, QuorumRule, Record, Report, Side, Standing, Tag};
use pawl_operator_core::{Goal, Ledger, MoveStep, Mover, Obstacle, Procedure, Step};

const SERVING: Standing = Standing::Serving { epoch: 1, writable: true };
const RECOVERING: Standing = Standing::Recovering { percent: 0, lacks_witnesses: false };
const STRANDED: Standing = Standing::Recovering { percent: 0, lacks_witnesses: true };
const ALL: [NodeId; 3] = [0, 1, 2];

#[test]
fn a_reset_is_not_done_on_reports_from_before_its_vouch() {
    let (mut ledger, record) = (initialised(), Record::new(b"key", Tag::NONE, None));
    let mut reset = Procedure::reset(&at_rest(), 0, record);
    for standing in [SERVING, fenced(2, true), fenced(2, true), fenced(3, true)] {
        reset.step(&mut ledger, &reports(&ALL, standing));
    }
    assert!(ledger != initialised() && !ledger.is_resetting(), "it has vouched");
    assert_ne!(reset.step(&mut ledger, &reports(&ALL, SERVING)), Step::Done);
    let reopened = Standing::Serving { epoch: 3, writable: true };
    assert_eq!(reset.step(&mut ledger, &reports(&ALL, reopened)), Step::Done);
}

#[test]
fn a_resume_fences_nobody_while_no_disk_matches() {
    let (mut ledger, mut stop) = (initialised(), Procedure::new(&at_rest(), 0, Goal::Stop));
    stop.step(&mut ledger, &reports(&ALL, SERVING));
    assert_eq!(stop.step(&mut ledger, &reports(&ALL, fenced(2, true))), Step::Done);

    let mut rolled_back = reports(&ALL, STRANDED);
    rolled_back.iter_mut().for_each(|(_, report)| report.digest += 1);
    let step = Procedure::new(&at_rest(), 0, Goal::Resume).step(&mut ledger, &rolled_back);
    assert_eq!(step, Step::Blocked(Obstacle::NoMatchingDisk));
}

#[test]
fn a_salvage_carries_on_without_a_member_that_turns_up_late() {
    let (mut ledger, mut salvage) = (initialised(), Procedure::new(&at_rest(), 0, Goal::Salvage));
    salvage.step(&mut ledger, &reports(&[0, 1], STRANDED));
    let with_latecomer = [reports(&[0, 1], fenced(2, false)), reports(&[2], STRANDED)].concat();
    let Step::Send(orders) = salvage.step(&mut ledger, &with_latecomer) else { panic!("it ended") };
    assert_eq!(Vec::from_iter(orders.iter().map(|(node, _)| *node)), [0, 1]);
}

#[test]
fn a_move_is_done_only_once_a_write_quorum_serves() {
    let step = |up| Mover::new(0).step(&mut Ledger::default(), &at_rest(), &reports(up, SERVING));
    assert_eq!([step(&[0]), step(&[0, 1])], [MoveStep::Send(Vec::new()), MoveStep::Done]);
}

#[test]
fn a_move_waits_for_a_newcomer_only_if_it_could_keep_up() {
    let full = Standing::Serving { epoch: 0, writable: false };
    for (standing, waits) in [(RECOVERING, true), (STRANDED, false), (full, false)] {
        let reports = [reports(&[3, 4, 5, 6], SERVING), reports(&[7], standing)].concat();
        assert_eq!(is_new_side_ready(reports), !waits, "{standing:?}");
    }
}

#[test]
fn a_move_waits_for_all_of_the_new_disks_but_one_and_not_just_for_a_write_quorum() {
    assert!(!is_new_side_ready(reports(&[3, 4, 5], SERVING)));
}

/// The shard is on its way to nodes 3 to 7, of which any three write.
fn is_new_side_ready(mut reports: Vec<(NodeId, Report)>) -> bool {
    let new = Side::new(&[3, 4, 5, 6, 7], &[], QuorumRule::Counted { write: 3 }, |_| 0).unwrap();
    let preparing = at_rest().preparing_for(&new).unwrap();
    reports.iter_mut().for_each(|(_, report)| report.membership = preparing.number());
    matches!(Mover::new(0).step(&mut Ledger::default(), &preparing, &reports), MoveStep::Issue(_))
}

/// It has vouched for epoch 1.
fn initialised() -> Ledger {
    let (mut ledger, mut init) = (Ledger::default(), Procedure::new(&at_rest(), 0, Goal::Init));
    for standing in [STRANDED, Standing::Fenced { ballot: 1, intact: None, gathered: true }] {
        init.step(&mut ledger, &reports(&ALL, standing));
    }
    assert!(ledger.is_initialised());
    ledger
}

fn at_rest() -> Membership {
    Membership::counted(&ALL, 2).unwrap()
}

fn fenced(ballot: u64, gathered: bool) -> Standing {
    Standing::Fenced { ballot, intact: Some(1), gathered }
}

fn reports(nodes: &[NodeId], standing: Standing) -> Vec<(NodeId, Report)> {
    let report = Report {
        shard: 0,
        incarnation: 1,
        standing,
        membership: 0,
        obeyed: 0,
        lost_page_from: None,
        digest: 0,
        usage: Default::default(),
        highest_epoch: 0,
        lost: 0,
        kept_values: 0,
        written_epoch: 0,
        disk_epoch: 0,
        horizon_epoch: 0,
        keeping: Default::default(),
        has_kept: false,
        has_kept_unread: false,
        has_unread_files: false,
        outcomes: None,
        is_disk_behind: false,
        disk_progress: Default::default(),
        era: 0,
        fingerprint: 0,
    };
    nodes.iter().map(|&node| (node, report)).collect()
}
