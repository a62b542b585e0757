//! The operator's commands, when a member answers them but takes no fence, or keeps restarting.

use pawl_core::Membership;
use pawl_core::{Record, Tag};
use pawl_operator_core::{Goal, Obstacle, Procedure, SalvageChoices, Step, missing_disks};
use pawl_sim::script::*;

use crate::value;

const STEADY: [pawl_core::NodeId; 4] = [A, B, C, D];

#[test]
fn a_reset_does_without_a_member_that_takes_no_fence() {
    assert_reset_ends(|_| {});
}

#[test]
fn a_reset_does_without_a_member_that_keeps_restarting() {
    assert_reset_ends(|shard| shard.restart(E, EMPTY));
}

#[test]
fn an_unsteady_member_takes_part_if_the_rest_are_too_few() {
    let mut shard = Script::serving(5, 4);
    let mut reset = reset(&shard);
    reset.note_unsteady([D, E]);
    assert_eq!(shard.carry_on(&mut reset, &ALL), Step::Done);
}

fn assert_reset_ends(after_each_step: impl Fn(&mut Script)) {
    let mut shard = Script::serving(5, 4);
    let mut reset = reset(&shard);
    let has_vouched = (0..200).any(|_| {
        let orders = shard.next_orders(&mut reset, &ALL);
        shard.obey(&orders, &STEADY);
        after_each_step(&mut shard);
        orders.iter().any(|it| it.1.action.is_vouch())
    });
    assert!(has_vouched);
    assert_eq!(shard.read(&STEADY), value("reset"));
}

fn reset(shard: &Script) -> Procedure {
    Procedure::reset(shard.membership(), 0, Record::new(KEY, Tag::NONE, Some(b"reset")))
}

#[test]
fn a_member_that_restarted_once_takes_the_place_of_one_that_takes_no_fence() {
    for noted in [[D, E], [E, D]] {
        let mut shard = Script::serving(5, 4);
        let mut stop = shard.procedure(Goal::Stop);
        stop.note_unsteady(noted);
        let is_done = (0..200).any(|_| match shard.step(&mut stop, &ALL) {
            Step::Send(mut orders) => {
                orders.retain(|it| it.0 != E);
                shard.obey(&orders, &[A, B, C, D]);
                false
            }
            end => end == Step::Done,
        });
        assert!(is_done, "{noted:?}");
    }
}

#[test]
fn a_salvage_does_without_a_member_that_restarts_only_if_its_disk_adds_nothing() {
    for (is_last_copy, has_begun) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut shard = Script::serving(5, 4);
        let old = shard.disks();
        assert!(shard.write(1, "new", &ALL).is_success());
        shard.roll_back(&ALL, &shard.disks());
        shard.roll_back(if is_last_copy { &[A, B, C, D] } else { &[A, B, C] }, &old);
        let mut salvage =
            SalvageChoices::default().procedure(shard.membership(), 0, &shard.reports(&ALL));
        if has_begun {
            let fences = shard.next_orders(&mut salvage, &ALL);
            shard.obey(&fences, &ALL);
        }
        shard.restart(E, EMPTY);
        let end = (shard.carry_on(&mut salvage, &ALL), shard.read(&[A, B]));
        let refused = (Step::Blocked(Obstacle::Interrupted), None);
        assert_eq!(end, if is_last_copy { refused } else { (Step::Done, value("new")) });
    }
}

#[test]
fn an_early_yes_leaves_out_only_a_node_that_is_off_or_a_disk_that_adds_nothing() {
    for is_last_copy in [false, true] {
        let mut shard = Script::serving(5, 4);
        let old = shard.disks();
        assert!(shard.write(1, "new", &ALL).is_success());
        shard.roll_back(&ALL, &shard.disks());
        shard.roll_back(if is_last_copy { &STEADY } else { &[A, B, C] }, &old);
        let missing = |whole: &[_], running: &[_]| {
            missing_disks(shard.membership(), &shard.reports(whole), running)
        };
        let seen = Some(shard.reports(&[E])[0].1);
        assert!(missing(&STEADY, &[]).is_empty(), "it is off");
        assert_eq!(missing(&STEADY, &[(E, None)]), [E], "it runs, and has not shown its disk");
        assert_eq!(missing(&STEADY, &[(E, seen)]) == [E], is_last_copy, "it has gone away");
        assert!(missing(&ALL, &[(E, None)]).is_empty(), "it is back");
    }
}

#[test]
fn an_early_yes_takes_no_older_disk_for_the_one_that_it_has_seen() {
    for is_last_copy in [false, true] {
        let mut shard =
            Script::new(Membership::counted(&ALL, 4).unwrap()).with_one_cell().initialise();
        let old = shard.disks();
        assert!(shard.write(1, "new", &ALL).is_success());
        let new = shard.disks();
        shard.roll_back(&ALL, &new);
        shard.roll_back(if is_last_copy { &STEADY } else { &[A, B, C] }, &old);
        let running = [(E, Some(shard.reports(&[E])[0].1))];
        let own = usize::from(E);
        for (disk, is_older) in [(&new[own], false), (&old[own], true), (&EMPTY, true)] {
            shard.restart(E, disk.clone());
            let missing = missing_disks(shard.membership(), &shard.reports(&ALL), &running);
            assert_eq!(missing == [E], is_older && is_last_copy);
        }
    }
}

#[test]
fn a_disk_that_differs_is_superfluous_unless_it_has_a_write_or_a_delete_of_its_own() {
    let mut shard = Script::serving(5, 4);
    let first = shard.disks();
    assert!(shard.write(0, "new", &ALL).is_success());
    let second = shard.disks();
    assert!(shard.delete(0, &ALL).is_success());
    crate::tombstones::collect_among(&mut shard, &ALL);
    let ages = [first, second, shard.disks()];
    for (own, others) in (0..3).flat_map(|own| (0..3).map(move |others| (own, others))) {
        shard.roll_back(&STEADY, &ages[others]);
        shard.roll_back(&[E], &ages[own]);
        let expected = if own > others { &ALL[..] } else { &STEADY };
        assert_eq!(shard.without_superfluous(&[E]), expected, "{own} beside {others}");
    }
    assert_eq!(shard.without_superfluous(&[E, D]), STEADY, "a write quorum stays");
}
