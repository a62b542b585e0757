//! The operator's commands, when one member is slow, silent or cut off.

use pawl_core::{Entry, Micros, NodeId, Pull, Record, Standing, TICK, Tag};
use pawl_operator_core::Goal::{Resume, Salvage, Stop};
use pawl_operator_core::{Obstacle, Procedure, Step};
use pawl_sim::script::*;

use crate::{WRITTEN, value};

#[test]
fn a_reset_finishes_without_a_disk_that_hangs() {
    let mut shard = Script::serving(5, 4);
    shard.stall_disk(E);
    let mut reset = reset(&shard);
    assert_eq!(finish(&mut shard, &mut reset, &ALL), Step::Done);
    assert_eq!(shard.read(&[A, B]), value("reset"));
}

#[test]
fn slow_steps_do_not_lengthen_the_wait_for_a_late_member() {
    let mut shard = stopped();
    shard.restart(E, EMPTY);
    shard.stall_disk(E);
    let mut resume = shard.procedure(Resume);
    for seconds in 0..5 {
        resume.set_time(seconds * 1_000_000);
        let reports = shard.reports(&ALL);
        let Step::Send(orders) = resume.step(&mut shard.ledger, &reports) else {
            panic!("it ended")
        };
        assert_eq!(orders.iter().any(|(_, it)| it.action.is_vouch()), seconds == 4);
        shard.obey(&orders, &ALL);
    }
    assert_eq!(shard.read(&[A, B]), value("old"));
}

#[test]
fn a_command_leaves_out_a_member_that_is_cut_off() {
    for odd in [A, E] {
        let mut shard = Script::serving(5, 4);
        let others = ALL.into_iter().filter(|&node| node != odd);
        shard.cuts = others.flat_map(|node| [(node, odd), (odd, node)]).collect();
        for goal in [Stop, Resume] {
            let mut procedure = shard.procedure(goal);
            assert_eq!(finish(&mut shard, &mut procedure, &ALL), Step::Done, "{goal:?}");
        }
        assert_eq!(shard.read(&[B, C]), value("old"));
    }
}

#[test]
fn a_reset_begins_again_when_a_link_is_cut_after_its_fence() {
    let mut shard = Script::serving(5, 4);
    let mut reset = reset(&shard);
    let fences = shard.next_orders(&mut reset, &ALL);
    shard.obey(&fences, &ALL);
    shard.cuts = vec![(D, E), (E, D)];

    assert_eq!(finish(&mut shard, &mut reset, &ALL), Step::Done);
    assert_eq!(shard.read(&[A, B]), value("reset"));
}

#[test]
fn a_resume_does_without_pages_from_any_one_matching_disk() {
    for mute in ALL {
        let mut shard = stopped();
        resume_without_pages_from(&mut shard, mute, &ALL);
        assert_eq!(shard.read(&[D, E]), value("old"));

        let (mut shard, members) = stopped_with_notaries();
        resume_without_pages_from(&mut shard, mute, &members);
        assert_eq!(shard.read(&[D, E]), value("old"));
    }
}

#[test]
fn members_that_a_resume_cannot_do_without_turn_to_another_disk() {
    for mute in ALL {
        let (mut shard, mut members) = stopped_with_notaries();
        members.retain(|&node| node != NOTARIES[0]);
        resume_at_pace(&mut shard, mute, &members, TICK);
    }
    for mute in [A, B] {
        let mut shard = stopped();
        [C, D, E].into_iter().for_each(|node| shard.restart(node, EMPTY));
        resume_at_pace(&mut shard, mute, &[A, B, C, D], TICK);
        assert_eq!(shard.read(&[C, D]), value("old"));
    }
}

#[test]
fn a_resume_begins_again_when_its_copiers_are_cut_off_from_their_sources() {
    let (mut shard, members) = stopped_with_notaries();
    let mut resume = shard.procedure(Resume);
    for _fence_and_gather in 0..2 {
        let orders = shard.next_orders(&mut resume, &members);
        shard.hand_over(&orders);
    }
    shard.cuts = vec![(NOTARIES[0], B), (NOTARIES[1], C)];
    assert_eq!(finish(&mut shard, &mut resume, &members), Step::Done);
    assert_eq!(shard.read(&[D, E]), value("old"));
}

/// Nobody need be left out, since B and C have come to match. But only a new attempt names them as sources.
#[test]
fn so_it_does_when_they_are_cut_off_from_the_only_disk_that_matched() {
    let mut shard = stopped();
    [B, C, D, E].into_iter().for_each(|node| shard.restart(node, EMPTY));
    let mut resume = shard.procedure(Resume);
    for _fence_and_gather in 0..2 {
        let orders = shard.next_orders(&mut resume, &ALL);
        shard.hand_over(&orders);
    }
    shard.cuts = vec![(D, A), (E, A)];
    assert_eq!(finish(&mut shard, &mut resume, &ALL), Step::Done);
    assert_eq!(shard.read(&[C, D, E]), value("old"));
}

#[test]
fn a_resume_goes_on_when_a_link_between_matching_disks_is_cut() {
    let mut shard = stopped();
    let mut resume = shard.procedure(Resume);
    for _fence_and_gather in 0..2 {
        let orders = shard.next_orders(&mut resume, &ALL);
        shard.hand_over(&orders);
    }
    shard.cuts = vec![(D, E), (E, D)];
    assert_eq!(finish(&mut shard, &mut resume, &ALL), Step::Done);
    assert_eq!(shard.read(&[D, E]), value("old"));
}

/// No link is reported as broken.
fn resume_without_pages_from(shard: &mut Script, mute: NodeId, members: &[NodeId]) {
    resume_at_pace(shard, mute, members, 0);
}

/// The nodes' clocks move on by `pace` at each step.
fn resume_at_pace(shard: &mut Script, mute: NodeId, members: &[NodeId], pace: Micros) {
    let mut resume = shard.procedure(Resume);
    shard.cuts = members.iter().filter(|&&node| node != mute).map(|&node| (node, mute)).collect();
    for _ in 0..100 {
        let reports = shard.reports(members);
        shard.tick(&mut resume);
        shard.wait(pace);
        match resume.step(&mut shard.ledger, &reports) {
            Step::Send(orders) => shard.obey(&orders, members),
            end => return assert_eq!(end, Step::Done),
        }
    }
    panic!("it never ended without node {mute}");
}

fn stopped_with_notaries() -> (Script, Vec<NodeId>) {
    let mut shard = Script::with_notaries([0, 1, 2, 0, 1]);
    let members = shard.membership().members().to_vec();
    assert_eq!(shard.operate(Stop, &members), Step::Done);
    shard.roll_back(&members, &shard.disks());
    (shard, members)
}

fn stopped() -> Script {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.operate(Stop, &ALL), Step::Done);
    shard.roll_back(&ALL, &shard.disks());
    shard
}

#[test]
fn a_salvage_ends_when_it_cannot_copy_a_disk_that_it_has_shown() {
    let mut shard = Script::serving(5, 4);
    shard.roll_back(&ALL, &shard.disks());
    let mut salvage = shard.procedure(Salvage);
    let fences = shard.next_orders(&mut salvage, &ALL);
    shard.obey(&fences, &ALL);
    shard.cuts = vec![(D, E), (E, D)];
    assert_eq!(finish(&mut shard, &mut salvage, &ALL), Step::Blocked(Obstacle::Interrupted));
}

#[test]
fn a_salvage_does_without_the_end_of_a_cut_link_that_adds_nothing() {
    for (empty, last_holder) in [(A, E), (E, A)] {
        let mut shard = Script::serving(5, 4);
        assert_eq!(shard.write(0, "new", &[A, B, C, E]), WRITTEN);
        shard.roll_back(&ALL, &shard.disks());
        [empty, B, C].into_iter().for_each(|node| shard.restart(node, EMPTY));

        shard.cuts = vec![(D, last_holder), (last_holder, D)];
        assert_eq!(shard.operate(Salvage, &ALL), Step::Send(Vec::new()));
        shard.cuts = vec![(empty, last_holder), (last_holder, empty)];
        let mut salvage = shard.procedure(Salvage);
        assert_eq!(finish(&mut shard, &mut salvage, &ALL), Step::Done);
        assert_eq!(shard.read(&[B, C]), value("new"));
    }
}

#[test]
fn nobody_is_fenced_while_no_write_quorum_could_gather() {
    let mut shard = Script::serving(5, 4);
    shard.cuts = vec![(A, B), (B, A), (C, D), (D, C)];
    assert_eq!(shard.operate(Stop, &ALL), Step::Send(Vec::new()));
    assert!(ALL.iter().all(|&node| shard.is_serving(node)));
}

#[test]
fn a_salvage_goes_on_without_a_member_that_it_has_copied() {
    let mut shard = Script::serving(5, 4);
    [A, B, C, D].into_iter().for_each(|node| shard.restart(node, EMPTY));
    shard.restart(E, shard.disk(E));
    let mut salvage = shard.procedure(Salvage);
    for _fence_and_gather in 0..2 {
        let orders = shard.next_orders(&mut salvage, &ALL);
        shard.obey(&orders, &ALL);
    }

    assert_eq!(finish(&mut shard, &mut salvage, &[A, B, C, D]), Step::Done);
    assert_eq!(shard.read(&[A, B]), value("old"));
}

#[test]
fn only_a_salvage_waits_for_a_disk_that_the_others_can_do_without() {
    let mut shard = Script::serving(5, 4);
    shard.hang_in_loading(E);
    assert_eq!(shard.operate(Stop, &ALL), Step::Done);
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);

    shard.roll_back(&[A, B, C, D], &shard.disks());
    assert_eq!(shard.operate(Salvage, &ALL), Step::Send(Vec::new()));
}

#[test]
fn a_salvage_does_without_a_disk_that_hangs_while_it_is_read() {
    let mut shard = Script::serving(5, 4);
    shard.roll_back(&ALL, &shard.disks());
    shard.hang_in_loading(E);
    let mut salvage = shard.procedure(Salvage);
    salvage.set_failing_disks([E]);
    assert_eq!(shard.carry_on(&mut salvage, &ALL), Step::Done);
    assert_eq!(shard.write(0, "new", &[A, B, C, D]), WRITTEN);
}

#[test]
fn the_members_that_a_vouch_has_missed_follow_two_that_it_reached_and_fetch_nothing() {
    let mut shard = vouched_only_to_a_and_b();
    shard.pulls.clear();
    shard.connect(&ALL);
    assert!(ALL.iter().all(|&node| shard.is_serving(node)));
    assert!(
        shard
            .pulls
            .iter()
            .all(|pull| !matches!(pull, Pull::Ranges(questions, _) if !questions.is_empty()))
    );
}

#[test]
fn they_keep_their_claim_to_the_vouch_if_one_of_the_two_crashes_first() {
    let mut shard = vouched_only_to_a_and_b();
    shard.restart(A, shard.disk(A));
    shard.wait(10_000_000);
    shard.connect(&ALL);
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
    assert_eq!(shard.read(&[A, E]), value("old"));
}

fn vouched_only_to_a_and_b() -> Script {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.operate(Stop, &ALL), Step::Done);
    shard.roll_back(&ALL, &shard.disks());
    let vouch = shard.withhold_vouch(&mut shard.procedure(Resume), &ALL);
    shard.obey(&vouch, &[A, B]);
    shard
}

/// A node answers no survey while it holds a shard's lock.
#[test]
fn the_lifts_of_a_large_shard_are_undone_in_turns_which_show_as_progress() {
    let mut shard = Script::serving_with_buckets(64);
    shard.roll_back(&ALL, &shard.disks());
    crate::abandon_salvage(&mut shard);
    let (tag, ballot) = (Tag { epoch: 1, version: 1, ..Tag::NONE }, shard.ledger.last_ballot());
    let lifted = |key| (0, Entry::Keep(Record::new(&[key], tag, None).lifted(ballot)));
    ALL.into_iter().for_each(|node| shard.restart(node, Vec::from_iter((0..250).map(lifted))));

    let mut salvage = shard.procedure(Salvage);
    let fences = shard.next_orders(&mut salvage, &ALL);
    shard.obey(&fences, &ALL);
    assert!(take_turns(&mut shard, |it| matches!(it, Standing::Fenced { .. })) > 0);
    // The last turn may have yet to be flushed.
    shard.connect(&[A]);
    assert_eq!(crate::without_stamps(shard.disk(A)).len(), 2 * 250);
    assert_eq!(finish(&mut shard, &mut salvage, &ALL), Step::Done);
}

/// Polls the members until A's standing is this, and counts the polls.
fn take_turns(shard: &mut Script, is_done: impl Fn(Standing) -> bool) -> usize {
    let mut turns = 0;
    while let before = shard.reports(&[A])[0].1
        && !is_done(before.standing)
    {
        shard.connect(&ALL);
        let after = shard.reports(&[A])[0].1;
        assert!(after.obeyed > before.obeyed || is_done(after.standing));
        turns += 1;
    }
    turns
}

fn reset(shard: &Script) -> Procedure {
    Procedure::reset(shard.membership(), 0, Record::new(KEY, Tag::NONE, Some(b"reset")))
}

/// Allows for the steps in which a member that is late is still waited for.
fn finish(shard: &mut Script, procedure: &mut Procedure, nodes: &[NodeId]) -> Step {
    let steps = std::iter::repeat_with(|| shard.carry_on(procedure, nodes));
    steps.take(6).find(|step| !matches!(step, Step::Send(_))).expect("it never ended")
}
