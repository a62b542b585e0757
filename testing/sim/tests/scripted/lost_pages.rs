//! The operator's commands, when some members' pages are lost and no link is reported as broken.

use pawl_core::{NodeId, Record, Tag};
use pawl_operator_core::Goal::{Resume, Stop};
use pawl_operator_core::{Procedure, Step};
use pawl_sim::script::*;

use crate::{WRITTEN, value};

const FOUR: [NodeId; 4] = [A, B, C, D];

#[test]
fn a_stop_does_without_a_source_whose_pages_are_lost_which_keeps_its_memory() {
    for mute in ALL {
        let mut shard = Script::serving(5, 4);
        let stop = shard.procedure(Stop);
        assert!(finishes(&mut shard, stop, &[mute], &ALL));
        assert!(shard.reports(&[mute])[0].1.remembered_epoch().is_some());
    }
}

#[test]
fn a_reset_does_without_a_whole_rack_of_them() {
    let mut shard = Script::with_notaries([0, 1, 2, 0, 1]);
    let members = shard.membership().members().to_vec();
    let record = Record::new(KEY, Tag::NONE, Some(b"reset"));
    let reset = Procedure::reset(shard.membership(), 0, record);
    assert!(finishes(&mut shard, reset, &[A, D], &members));
    assert_eq!(shard.read(&[B, C]), value("reset"));
}

#[test]
fn one_that_a_write_quorum_needs_copies_from_the_others() {
    for mute in FOUR {
        let mut shard = Script::serving(5, 4);
        let (stop, resume) = (shard.procedure(Stop), shard.procedure(Resume));
        assert!(finishes(&mut shard, stop, &[mute], &FOUR));
        shard.roll_back(&ALL, &shard.disks());
        shard.restart(D, EMPTY);
        assert!(finishes(&mut shard, resume, &[mute], &FOUR));
        assert_eq!(shard.read(&[C, D]), value("old"));
    }
}

#[test]
fn a_resume_reopens_what_a_stop_has_left_frozen() {
    let mut shard = Script::serving(5, 4);
    let fences = shard.next_orders(&mut shard.procedure(Stop), &ALL);
    shard.hand_over(&fences);
    let resume = shard.procedure(Resume);
    assert!(finishes(&mut shard, resume, &[A], &ALL));
    assert_eq!(shard.write(0, "new", &ALL), WRITTEN);
}

#[test]
fn the_sources_are_still_a_read_quorum() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.write(0, "new", &[A, C, D, E]), WRITTEN);
    [C, D].into_iter().for_each(|node| shard.restart(node, EMPTY));
    let stop = shard.procedure(Stop);
    assert!(!finishes(&mut shard, stop, &[A], &FOUR));

    shard.cuts.clear();
    assert_eq!(shard.operate(Resume, &FOUR), Step::Done);
    assert_eq!(shard.read(&[B, C]), value("new"));
}

#[test]
fn only_one_member_is_made_to_forget() {
    let mut shard = Script::serving(5, 4);
    let stop = shard.procedure(Stop);
    assert!(!finishes(&mut shard, stop, &FOUR, &FOUR));
    let reports = shard.reports(&FOUR);
    assert_eq!(reports.iter().filter(|it| it.1.remembered_epoch().is_none()).count(), 1);
}

/// Within ten seconds.
fn finishes(shard: &mut Script, mut procedure: Procedure, mute: &[NodeId], up: &[NodeId]) -> bool {
    shard.cuts = up.iter().flat_map(|&node| mute.iter().map(move |&it| (node, it))).collect();
    for _ in 0..333 {
        shard.wait(30_000);
        shard.tick(&mut procedure);
        let reports = shard.reports(up);
        match procedure.step(&mut shard.ledger, &reports) {
            Step::Send(orders) => shard.obey(&orders, up),
            end => return end == Step::Done,
        }
        shard.lose_messages();
    }
    false
}
