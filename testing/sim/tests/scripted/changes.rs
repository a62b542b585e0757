//! Changes: each version has one winner, and a condition holds at the moment when its write takes effect.

use pawl_core::{Command, Failure, Fields, MEMORY, NodeId, Outcome, Test, Write};
use pawl_operator_core::{Goal, Step};
use pawl_sim::script::Round::{Confirm, Query, Store};
use pawl_sim::script::*;

use crate::moves::{COMMITTED, JOINT, NEW, NODES, PREPARING, X, Y, Z, moving};
use crate::{WRITTEN, value};

pub const YES: Outcome = Outcome::Changed { count: 1, old: None };
pub const NO: Outcome = Outcome::Changed { count: 0, old: None };
pub const UNCERTAIN: Outcome = Outcome::Failed(Failure::Uncertain);
pub const LOST_THE_RACE: Outcome = Outcome::Stale { version: 7 };

#[test]
fn a_version_has_one_winner_whichever_is_stored_first() {
    for first in 0..2 {
        let mut shard = Script::serving(5, 4);
        let jobs = race(&mut shard, &ALL);
        assert_eq!(shard.finish(jobs[first], &ALL), WRITTEN);
        assert_eq!(shard.finish(jobs[1 - first], &ALL), LOST_THE_RACE);
        assert_eq!(shard.read(&ALL), value(["low", "high"][first]));
    }
}

#[test]
fn a_change_outranks_the_record_that_it_was_built_on() {
    let mut shard = with_a_limit();
    assert_eq!(run(shard.at_time(1000), set(0, "ahead"), &ALL), WRITTEN);

    assert_eq!(run(&mut shard, swap("ahead", "new"), &ALL), YES);
    assert_eq!(shard.read(&ALL), value("new"));
}

#[test]
fn a_blind_write_does_not_slip_between_a_changes_query_and_its_store() {
    for is_forgotten in [false, true] {
        let mut shard = Script::serving(5, 4);
        let blind = shard.begin_write(0, "blind", &ALL);
        let change = shard.at_time(1000).begin_change(swap("old", "swapped"), &ALL);
        if is_forgotten {
            forget(&mut shard);
        }
        assert_eq!(shard.finish(blind, &ALL), WRITTEN);
        assert_ne!(shard.finish(change, &ALL), YES);
        assert_eq!(shard.read(&ALL), value("blind"));
    }
}

#[test]
fn a_condition_fails_only_on_a_complete_record() {
    let mut shard = Script::serving(5, 4);
    shard.begin_write(0, "half", &ALL);
    shard.deliver(Store, &[A]);
    shard.lose_messages();

    assert_eq!(run(&mut shard, swap("old", "new"), &[A, B, C, D]), NO);
    assert_eq!(shard.read(&[D, E]), value("half"));
}

#[test]
fn an_uncertain_conditional_set_takes_no_effect_after_its_repeat_has_failed() {
    for is_forgotten in [false, true] {
        let mut shard = with_a_limit();
        for (time, write) in [(1000, swap("old", "free")), (2000, swap("free", "mine"))] {
            shard.home = Some(A);
            let job = shard.at_time(time).begin_change(write, &ALL);
            shard.deliver(Store, &[A]);
            shard.lose_messages();
            shard.give_up(job);
            assert_eq!(shard.outcome(job), Some(&UNCERTAIN));
        }
        if is_forgotten {
            forget(&mut shard);
        }
        assert_eq!(run(shard.at_time(3000), swap("free", "mine"), &[B, C, D, E]), NO);
        shard.home = Some(A);
        assert_eq!(run(shard.at_time(4000), swap("mine", "late"), &ALL), NO);
        assert_eq!(shard.read(&ALL), value("old"));
    }
}

#[test]
fn a_change_that_must_raise_the_limit_is_refused_if_too_many_disks_have_failed() {
    for failed in ALL.windows(2) {
        let mut shard = Script::serving(5, 4);
        failed.iter().for_each(|&node| shard.refuse_writes(node));
        let job = shard.submit(set(1, "new").into());
        assert_eq!(shard.finish(job, &ALL), Outcome::Failed(Failure::NoQuorum));
    }
}

#[test]
fn a_forgotten_promise_is_kept() {
    let mut shard = Script::serving(5, 4);
    let jobs = race(&mut shard, &ALL);
    forget(&mut shard);
    assert_low_wins_for_good(shard, jobs, &ALL, D);
}

/// D never restarts, so it is not enough that the record go only to incarnations that promised it.
#[test]
fn a_promise_is_kept_through_a_restart() {
    let mut shard = Script::serving(5, 4);
    let jobs = race(&mut shard, &[A, B, C, D]);
    for (node, witnesses) in [(A, [D, E]), (B, [A, E]), (C, [B, E])] {
        shard.restart(node, EMPTY);
        shard.recover(node, &witnesses);
    }
    assert_low_wins_for_good(shard, jobs, &[A, B, C, E], D);
}

/// Only A and B are asked for promises, and they have a limit that nobody else has.
#[test]
fn nothing_is_promised_above_the_complete_limit() {
    let mut shard = Script::serving(5, 4);
    let [low, high] = [(); 2].map(|()| {
        shard.home = Some(A);
        let job = shard.begin_write(0, "old", &ALL);
        shard.finish(job, &ALL);
        job
    });
    shard.begin_write(7, "abandoned", &[A, B]);
    let jobs = [(low, "low"), (high, "high")].map(|(coordinator, value)| {
        shard.after = Some(coordinator);
        shard.begin_change(set(7, value), &ALL)
    });
    for node in [A, B] {
        shard.restart(node, EMPTY);
        shard.recover(node, &[C, E]);
    }
    assert_low_wins_for_good(shard, jobs, &[A, B, C, E], D);
}

/// A and B leave.
#[test]
fn a_promise_is_kept_through_a_move() {
    let mut shard = moving(&[C, X, Y], &[], PREPARING);
    shard.announce(&NODES);
    shard.connect(&[A, B, C, X, Y]);
    let jobs = race(&mut shard, &[A, B]);
    shard.lose_messages();
    shard.finish_move(&NODES);
    jobs.into_iter().for_each(|job| shard.update(job));
    assert_low_wins_for_good(shard, jobs, &[C, X], Y);
}

#[test]
fn the_new_side_does_not_acknowledge_again_what_the_old_side_has_outbid() {
    let mut shard = moving(&NEW, &[], JOINT);
    shard.announce(&NODES);
    shard.home = Some(A);
    let warm = shard.submit(set(0, "old").into());
    shard.finish(warm, &NODES);
    let low = shard.begin_change(set(7, "low"), &[A, B, X, Y]);
    shard.after = Some(warm);
    let high = shard.begin_change(set(7, "high"), &[A, B]);
    shard.deliver_for(low, Store, &[X, Y]);
    shard.deliver_for(high, Store, &[Z]);
    shard.lose_messages();
    shard.finish_move(&NODES);
    shard.update(low);
    assert_ne!(shard.finish(low, &[X, Y]), run(&mut shard, set(7, "high"), &[Z, Y]));
}

#[test]
fn an_attempt_that_others_have_built_on_is_not_applied_again() {
    for is_forgotten in [false, true] {
        let mut shard = Script::serving(5, 4);
        shard.delete(0, &ALL);
        let first = shard.begin_change(set_field("first"), &ALL);
        shard.deliver_for(first, Store, &[A]);
        for name in 0..20 {
            assert_eq!(run(&mut shard, set_field(&name.to_string()), &ALL), YES);
        }
        if is_forgotten {
            forget(&mut shard);
        }
        assert_eq!(shard.finish(first, &ALL), if is_forgotten { UNCERTAIN } else { YES });
    }
}

/// A blind write has hidden that another change won. A blind attempt would have had no condition to break.
#[test]
fn a_change_does_not_claim_to_have_come_just_before_a_blind_write() {
    let mut shard = Script::serving(5, 4);
    let loser = shard.begin_change(swap("old", "loser"), &ALL);
    assert_eq!(run(&mut shard, swap("old", "winner"), &ALL), YES);
    forget(&mut shard);
    assert_eq!(run(shard.at_time(MEMORY), set(0, "blind"), &ALL), WRITTEN);
    assert_eq!(shard.finish(loser, &ALL), UNCERTAIN);
}

#[test]
fn a_plain_write_of_a_register_that_has_changes_goes_as_one_too() {
    let mut shard = Script::serving(5, 4);
    let loser = shard.begin_change(swap("old", "loser"), &ALL);
    assert_eq!(run(&mut shard, swap("old", "winner"), &ALL), YES);
    assert_eq!(run(&mut shard, set(0, "plain"), &ALL), WRITTEN);
    assert_eq!(shard.finish(loser, &ALL), NO);
}

#[test]
fn a_reader_rewrites_a_record_that_it_cannot_finish_and_never_returns_a_lower_one() {
    let mut shard = Script::serving(5, 4);
    let [low, _] = race(&mut shard, &[B, C, D, E]);
    shard.deliver_for(low, Store, &[A]);
    shard.lose_messages();
    shard.restart(B, EMPTY);
    shard.recover(B, &[A, C]);

    let read = shard.begin_read();
    shard.deliver_for(read, Round::Read, &[A, B]);
    shard.deliver_for(read, Store, &ALL);
    shard.restart(A, EMPTY);
    shard.recover(A, &[C, D]);
    shard.bid(read, &[A, C, D, E]);
    [Store, Confirm, Round::Settle].into_iter().for_each(|it| shard.deliver_for(read, it, &ALL));
    assert!(
        matches!(shard.outcome(read), Some(Outcome::Read(Some(it))) if it.value() == Some(b"low"))
    );
    assert_eq!(shard.read(&[D, E]), value("low"));
}

#[test]
fn a_later_epoch_cannot_tell_a_write_that_its_attempt_had_no_effect() {
    let mut shard = Script::serving(5, 4);
    let slow = shard.begin_change(swap("old", "slow"), &ALL);
    shard.deliver_for(slow, Store, &[A]);
    assert_eq!(run(shard.at_time(1000), swap("slow", "next"), &ALL), YES);
    shard.deliver_for(slow, Store, &ALL);
    for goal in [Goal::Stop, Goal::Resume] {
        assert_eq!(shard.operate(goal, &ALL), Step::Done);
    }
    assert_eq!(run(shard.at_time(10_000_000), swap("next", "last"), &ALL), YES);

    assert_eq!(shard.finish(slow, &ALL), UNCERTAIN);
}

/// A write of version 6 has promises for that alone, so it may not rewrite the "low" that it finds.
#[test]
fn a_promise_is_for_one_version() {
    for has_bid_already in [false, true] {
        let mut shard = Script::serving(5, 4);
        assert_eq!(shard.write(5, "five", &ALL), WRITTEN);
        let [low, high] = race(&mut shard, &[B, C, D, E]);
        let blocked = shard.at_time(1000).submit(set(6, "six").into());
        if has_bid_already {
            shard.deliver_for(blocked, Query, &[B, C]);
        }
        shard.deliver_for(low, Store, &[A]);
        shard.bid(blocked, &ALL);

        assert_eq!(shard.finish(high, &ALL), WRITTEN);
        assert_eq!(shard.finish(blocked, &ALL), LOST_THE_RACE);
        assert_eq!(shard.read(&ALL), value("high"));
    }
}

#[test]
fn a_write_that_is_overtaken_learns_who_won_its_version_unless_the_members_have_forgotten() {
    for (holders, outcome) in [(&[A][..], WRITTEN), (&[], LOST_THE_RACE)] {
        for is_forgotten in [false, true] {
            let mut shard = Script::serving(5, 4);
            let slow = shard.begin_change(set(7, "slow"), &ALL);
            shard.deliver_for(slow, Store, holders);
            assert_ne!(run(shard.at_time(1000), set(7, "quick"), &ALL), outcome);
            assert_eq!(shard.write(8, "eight", &ALL), WRITTEN);
            if is_forgotten {
                forget(&mut shard);
            }
            let outcome = if is_forgotten { UNCERTAIN } else { outcome.clone() };
            assert_eq!(shard.finish(slow, &ALL), outcome);
        }
    }
}

/// The new side has taken the winner's record only if it was written under Joint.
#[test]
fn a_write_that_is_overtaken_in_a_move_learns_who_won_only_if_the_new_side_saw_that() {
    let both = [A, B, X, Y];
    for (number, nodes, outcome) in
        [(PREPARING, &both[..2], UNCERTAIN), (COMMITTED, &both, LOST_THE_RACE)]
    {
        let mut shard = moving(&[C, X, Y], &[], number);
        shard.announce(&NODES);
        shard.connect(&[A, B, C, X, Y]);
        let [slow, quick] = race(&mut shard, nodes);
        assert_eq!(shard.finish(quick, nodes), WRITTEN);
        assert_eq!(shard.write(8, "eight", nodes), WRITTEN);
        shard.lose_messages();
        shard.finish_move(&NODES);
        shard.update(slow);
        assert_eq!(shard.finish(slow, &[C, X, Y]), outcome);
    }
}

/// The new epoch knows nothing of what its records were built on.
#[test]
fn a_change_in_doubt_goes_on_in_no_other_epoch() {
    let mut shard = Script::serving(5, 4);
    shard.delete(0, &ALL);
    let first = shard.begin_change(set_field("first"), &ALL);
    shard.deliver_for(first, Store, &[A]);
    assert_eq!(run(&mut shard, set_field("second"), &ALL), YES);
    shard.deliver_for(first, Store, &ALL);
    shard.operate(Goal::Stop, &ALL);
    shard.operate(Goal::Resume, &ALL);

    assert_eq!(shard.finish(first, &ALL), UNCERTAIN);
}

/// D and E each have the record that would have won, and are away when the other is put in force.
#[test]
fn a_salvage_does_not_replace_the_winner_that_an_earlier_vouch_chose() {
    for writes in [[set(7, "low"), set(7, "high")], [swap("old", "low"), swap("old", "high")]] {
        let mut shard = Script::serving(5, 3);
        let [low, high] = writes.map(|write| shard.begin_change(write, &[C, D, E]));
        shard.deliver_for(low, Store, &[A]);
        shard.deliver_for(high, Store, &[D, E]);
        shard.lose_messages();
        for nodes in [&[A, B, C][..], &[D, E, A, B, C]] {
            shard.roll_back(&ALL, &shard.disks());
            assert_eq!(shard.operate(Goal::Salvage, nodes), Step::Done);
            assert_eq!(shard.read(nodes), value("low"));
        }
    }
}

/// The vouch reaches only A, B and C, and nothing is flushed after it. A second salvage may be cut short too.
#[test]
fn the_winner_stands_though_no_disk_has_heard_of_the_vouch() {
    for is_cut_short in [false, true] {
        let mut shard = Script::serving(5, 3);
        let writes = [swap("old", "low"), swap("old", "high")];
        let [low, high] = writes.map(|write| shard.begin_change(write, &[C, D, E]));
        shard.deliver_for(low, Store, &[A]);
        shard.deliver_for(high, Store, &[D, E]);
        shard.lose_messages();
        shard.roll_back(&ALL, &shard.disks());
        let vouch = shard.withhold_vouch(&mut shard.procedure(Goal::Salvage), &[A, B, C]);
        let disks = shard.disks();
        shard.obey(&vouch, &[A, B, C]);
        assert_eq!(shard.read(&[A, B, C]), value("low"));

        shard.roll_back(&ALL, &disks);
        if is_cut_short {
            let mut salvage = shard.procedure(Goal::Salvage);
            for _ in 0..2 {
                let orders = shard.next_orders(&mut salvage, &[A, B, C]);
                shard.obey(&orders, &[A, B, C]);
            }
            shard.roll_back(&ALL, &shard.disks());
        }
        assert_eq!(shard.operate(Goal::Salvage, &[D, E, A, B, C]), Step::Done);
        assert_eq!(shard.read(&ALL), value("low"));
    }
}

/// The same, under a copy of the ledger that cannot tell whether there was a vouch, and so asks.
#[test]
fn the_winner_stands_under_a_ledger_that_has_caught_up_from_halted_members() {
    let mut shard = Script::serving(5, 3);
    let writes = [swap("old", "low"), swap("old", "high")];
    let [low, high] = writes.map(|write| shard.begin_change(write, &[C, D, E]));
    shard.deliver_for(low, Store, &[A]);
    shard.deliver_for(high, Store, &[D, E]);
    shard.lose_messages();
    shard.roll_back(&ALL, &shard.disks());
    let copy = shard.ledger.clone();
    let vouch = shard.withhold_vouch(&mut shard.procedure(Goal::Salvage), &[A, B, C]);
    let disks = shard.disks();
    shard.obey(&vouch, &[A, B, C]);
    assert_eq!(shard.read(&[A, B, C]), value("low"));

    shard.roll_back(&ALL, &disks);
    let reports = shard.reports(&ALL);
    assert_eq!(shard.ledger.gathering_in_doubt(&reports), None);
    shard.ledger = copy;
    shard.ledger.catch_up(&reports);
    assert_eq!(shard.ledger.gathering_in_doubt(&reports), Some((vouch[0].1.ballot, vec![D, E])));
    shard.ledger.accept_gathering(&reports);
    assert_eq!(shard.operate(Goal::Salvage, &[D, E, A, B, C]), Step::Done);
    assert_eq!(shard.read(&ALL), value("low"));
}

/// The salvage of A, B and C gathers, and is never vouched for. So the change that they lack is not passed over.
#[test]
fn a_gathering_without_a_vouch_makes_no_disk_outdated() {
    let mut shard = Script::serving(5, 3);
    let old = shard.disks();
    assert_eq!(run(&mut shard, swap("old", "new"), &ALL), YES);
    shard.roll_back(&ALL, &shard.disks());
    shard.roll_back(&[A, B, C], &old);
    let mut salvage = shard.procedure(Goal::Salvage);
    for _ in 0..2 {
        let orders = shard.next_orders(&mut salvage, &[A, B, C]);
        shard.obey(&orders, &[A, B, C]);
    }
    shard.roll_back(&ALL, &shard.disks());
    assert_eq!(shard.operate(Goal::Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&ALL), value("new"));
}

#[test]
fn a_disk_is_behind_until_it_names_the_epoch_that_its_replica_recovered_in() {
    let mut shard = Script::serving(5, 4);
    shard.operate(Goal::Stop, &[A, B, C, D]);
    shard.operate(Goal::Resume, &[A, B, C, D]);
    shard.restart(E, shard.disk(E));
    shard.stall_disk(E);
    shard.recover(E, &[A, B, C, D]);
    assert!(shard.is_serving(E) && shard.reports(&[E])[0].1.is_disk_behind);
}

#[test]
fn a_salvage_asks_about_changes_and_blind_writes_from_before_a_mistaken_one() {
    for write in [swap("old", "new"), set(0, "new")] {
        let mut shard = Script::serving(5, 4);
        let wrong = shard.disks();
        assert!(run(&mut shard, write, &ALL).is_success());
        let right = shard.disks();
        shard.roll_back(&ALL, &wrong);
        assert_eq!(shard.operate(Goal::Salvage, &ALL), Step::Done);

        shard.roll_back(&ALL, &shard.disks());
        shard.roll_back(&[A, B], &right);
        let mut restored = shard.clone();
        assert_eq!(restored.operate(Goal::Salvage, &ALL), Step::Done);
        assert_eq!(restored.read(&ALL), value("old"));
        assert!(!shard.objections(Default::default(), &ALL).is_empty());
        crate::mend_and_import(&mut shard);
        assert_eq!(shard.read(&ALL), value("new"));
    }
}

#[test]
fn only_the_first_change_after_a_quiet_spell_waits_for_the_limit() {
    let mut shard = Script::serving(5, 4);
    shard.home = Some(A);
    let first = shard.begin_change(set(7, "seven"), &ALL);
    assert_eq!(shard.finish(first, &ALL), WRITTEN);

    shard.after = Some(first);
    let second = shard.submit(set(8, "eight").into());
    shard.deliver_for(second, Query, &[A, B]);
    [Store, Confirm].into_iter().for_each(|round| shard.deliver_for(second, round, &ALL));
    assert!(shard.is_acknowledged(second));
}

/// A shard whose next change is promised in its first query.
pub fn with_a_limit() -> Script {
    let mut shard = Script::serving(5, 4);
    assert_eq!(run(&mut shard, Write::of(b"other", 0, set_field("a").command), &ALL), YES);
    shard
}

/// Two writes of version 7 that `nodes` have promised, neither of which has seen the other.
pub fn race(shard: &mut Script, nodes: &[NodeId]) -> [Job; 2] {
    ["low", "high"].map(|value| shard.begin_change(set(7, value), nodes))
}

/// The lower write ends first. The higher one's record then lands on one member, where a later write finds it.
#[track_caller]
fn assert_low_wins_for_good(
    mut shard: Script,
    [low, high]: [Job; 2],
    quorum: &[NodeId],
    other: NodeId,
) {
    assert_eq!(shard.finish(low, quorum), WRITTEN);
    shard.deliver_for(high, Store, &[other]);
    assert_eq!(run(&mut shard, set(7, "high"), &[&[other], &quorum[1..]].concat()), LOST_THE_RACE);
}

/// The first of `nodes` is heard first.
pub fn run(shard: &mut Script, write: Write, nodes: &[NodeId]) -> Outcome {
    let job = shard.submit(write.into());
    shard.deliver_for(job, Query, &nodes[..1]);
    shard.finish(job, nodes)
}

/// Has every member drop what it remembers of the changes so far.
pub fn forget(shard: &mut Script) {
    for _ in 0..2 {
        shard.wait(MEMORY);
        ALL.iter().for_each(|&node| shard.connect(&[node]));
    }
}

pub fn set(version: u64, value: &str) -> Write {
    Write::new(KEY, version, Some(value.as_bytes()))
}

pub fn put_if(test: Test, value: &str) -> Write {
    Write::of(
        KEY,
        0,
        Command::PutIf { test, value: Some(value.as_bytes().into()), returns_old: false },
    )
}

pub fn swap(old: &str, new: &str) -> Write {
    put_if(Test::Equals(old.as_bytes().into()), new)
}

fn set_field(name: &str) -> Write {
    let fields = Fields::new([(name.as_bytes(), &b"value"[..])]).unwrap();
    Write::of(KEY, 0, Command::SetFields { fields, overwrites: true })
}
