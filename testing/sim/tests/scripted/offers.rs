//! Writes that their senders have given up on, or have sent to a second node.

use pawl_client_core::DirectClient;
use pawl_core::{
    Ask, CallReply, Command, Contents, Failure, Forwarder, NodeId, Offer, OfferId, Operation,
    Outcome, Proposal, Relayed, Test, Value, Write,
};
use pawl_operator_core::{Goal, Step};
use pawl_sim::script::Round::{Query, Store};
use pawl_sim::script::*;

use crate::changes::{NO, UNCERTAIN, YES, forget, put_if, run, set, swap, with_a_limit};
use crate::moves::{COMMITTED, JOINT, NEW, NODES, PREPARING, X, Y, Z, moving};
use crate::{WRITTEN, redo_salvage, value};

const ALL_BUT_E: [NodeId; 4] = [A, B, C, D];

#[test]
fn a_write_whose_offer_is_never_accepted_stores_nothing() {
    for write in [set(0, "held"), swap("old", "held"), Write::new(KEY, 0, None)] {
        let mut shard = Script::serving(5, 4);
        let disks = shard.disks();
        offered(&mut shard, &write, &ALL);
        assert_eq!((shard.read(&ALL), shard.disks()), (value("old"), disks));
    }
}

/// The held write's node has the faster clock. E has promised nothing, and is asked first.
#[test]
fn an_acceptance_that_was_held_up_replaces_no_later_write() {
    for write in [set(0, "held"), put_if(Test::Present, "held"), Write::new(KEY, 0, None)] {
        for is_forgotten in [false, true] {
            let mut shard = Script::serving(5, 4);
            let (job, offer) = offered(shard.at_time(1 << 50), &write, &ALL_BUT_E);
            if is_forgotten {
                forget(&mut shard);
            }
            assert_eq!(run(&mut shard, set(0, "later"), &[E, D, C, B]), WRITTEN);

            shard.submit_to(job, acceptance(&write, &offer).into());
            shard.finish(job, &ALL);
            assert_eq!(shard.read(&ALL), value("later"));
        }
    }
}

#[test]
fn a_write_that_changes_nothing_shuts_out_one_that_was_given_up() {
    let mut shard = Script::serving(5, 4);
    shard.delete(0, &ALL);
    let lock = put_if(Test::Absent, "mine");
    let (job, offer) = offered(&mut shard, &lock, &ALL);
    let test = Test::Equals(b"mine"[..].into());
    let release = Write::of(KEY, 0, Command::PutIf { test, value: None, returns_old: false });
    assert_eq!(run(&mut shard, release, &ALL_BUT_E), NO);

    shard.submit_to(job, acceptance(&lock, &offer).into());
    shard.deliver_for(job, Store, &[E]);
    assert_eq!(run(&mut shard, put_if(Test::Absent, "another's"), &[E, A, B, C]), YES);
}

#[test]
fn a_write_that_changes_nothing_shuts_out_one_that_was_stored_before_the_others_restarted() {
    let (mut shard, write) = (Script::serving(5, 4), set(0, "held"));
    let (job, offer) = offered(&mut shard, &write, &ALL);
    shard.submit_to(job, acceptance(&write, &offer).into());
    shard.deliver_for(job, Store, &[E]);
    shard.lose_messages();
    for node in [A, B] {
        shard.restart(node, shard.disk(node));
        shard.recover(node, &ALL_BUT_E);
    }
    assert_eq!(run(&mut shard, swap("held", "taken back"), &ALL_BUT_E), NO);
    assert_eq!(run(&mut shard, swap("old", "new"), &[E, A, B, C]), YES);
}

#[test]
fn a_write_that_changes_nothing_shuts_out_one_on_a_disk_that_a_salvage_did_without() {
    let (mut shard, write) = (Script::serving(5, 4), swap("old", "held"));
    let (job, offer) = offered(&mut shard, &write, &ALL);
    shard.submit_to(job, acceptance(&write, &offer).into());
    shard.deliver_for(job, Store, &[E]);
    shard.lose_messages();
    shard.roll_back(&ALL, &shard.disks());
    assert_eq!(shard.operate(Goal::Salvage, &ALL_BUT_E), Step::Done);
    let take_back = swap("held", "taken back");
    assert_eq!(run(&mut shard, take_back, &ALL_BUT_E), NO);

    shard.roll_back(&ALL, &shard.disks());
    let mut redone = shard.clone();
    assert_eq!(shard.operate(Goal::Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&ALL), value("old"));
    redo_salvage(&mut redone);
    assert!(crate::is_lost(&mut redone, KEY));
}

/// Its store reaches E alone. The others have promised a higher bid, and have no room for its second attempt.
#[test]
fn a_write_that_fails_after_its_offer_keeps_its_reservation() {
    let (mut shard, write) = (Script::serving(5, 4), swap("old", "larger"));
    let (job, offer) = offered(&mut shard, &write, &ALL);
    shard.begin_change(put_if(Test::Always, "rival"), &ALL_BUT_E);
    shard.lose_messages();
    shard.submit_to(job, acceptance(&write, &offer).into());
    shard.deliver_for(job, Store, &[E]);
    ALL_BUT_E.into_iter().for_each(|node| shard.fill_memory(node));
    assert_eq!(shard.finish(job, &ALL_BUT_E), UNCERTAIN);

    assert_eq!(run(&mut shard, swap("larger", "back"), &ALL_BUT_E), NO);
    assert_eq!(run(&mut shard, swap("larger", "seen"), &[E, A, B, C]), NO);
}

/// The second coordinator has heard from every member, and so presumes that a write quorum is up.
#[test]
fn no_offer_is_made_until_a_write_quorum_has_reserved_it() {
    let (mut shard, write) = (Script::serving(5, 4), set(0, "held"));
    shard.after = Some(offered(&mut shard, &Write::new(b"other", 0, Some(b"")), &ALL).0);
    let job = shard.submit(Write { relayed: Some(Relayed::default()), ..write }.into());
    assert_eq!(shard.finish(job, &[A, B, C]), Outcome::Failed(Failure::NoQuorum));
}

#[test]
fn a_write_that_is_outbid_is_offered_again_with_its_attempt() {
    let (mut shard, write) = (Script::serving(5, 4), put_if(Test::Present, "second"));
    let (job, first) = offered(&mut shard, &write, &ALL);
    assert_eq!(run(&mut shard, swap("old", "rival"), &ALL), YES);
    shard.submit_to(job, acceptance(&write, &first).into());
    let Outcome::Offer(second) = shard.finish(job, &ALL) else { panic!("it was not offered") };
    assert_eq!(
        (&second.attempts[..], shard.read(&ALL)),
        (&[first.id.proposal][..], value("rival"))
    );

    shard.submit_to(job, acceptance(&write, &second).into());
    assert_eq!((shard.finish(job, &ALL), shard.read(&ALL)), (YES, value("second")));
}

/// The distant write's bid is ahead of the rival's clock, as it is once it has lost.
#[test]
fn a_rival_gives_way_to_an_offer_but_not_for_ever() {
    for rival in [set(0, "near"), put_if(Test::Present, "near")] {
        for is_accepted in [true, false] {
            let (mut shard, write) = (Script::serving(5, 4), swap("old", "far"));
            let (job, offer) = offered(shard.at_time(1 << 30), &write, &ALL);
            let rival = shard.at_time(0).submit(rival.clone().into());
            for _ in 0..10 {
                for round in [Query, Store] {
                    shard.deliver_for(rival, round, &ALL);
                }
                shard.retry(rival);
            }
            if is_accepted {
                shard.submit_to(job, acceptance(&write, &offer).into());
                assert_eq!(shard.finish(job, &ALL), YES);
            }
            assert!(shard.finish(rival, &ALL).is_success());
            assert_eq!(shard.read(&ALL), value("near"));
        }
    }
}

#[test]
fn an_inquiry_finds_an_attempt_that_others_have_built_on_unless_the_members_have_forgotten() {
    for is_forgotten in [false, true] {
        let (mut shard, write) = (Script::serving(5, 4), swap("old", "first"));
        let (job, offer) = offered(&mut shard, &write, &ALL);
        shard.submit_to(job, acceptance(&write, &offer).into());
        shard.deliver_for(job, Store, &[A]);
        assert_eq!(run(&mut shard, swap("first", "old"), &ALL), YES);
        if is_forgotten {
            forget(&mut shard);
        }
        let found =
            if is_forgotten { UNCERTAIN } else { Outcome::Resolved(Some(offer.id.proposal)) };
        assert_eq!(run(&mut shard, inquiry(&write, &offer), &ALL), found);
        assert_eq!(shard.read(&ALL), value("old"));
    }
}

/// As when flushes are slow: each inquiry stores the attempt's value under a new tag, and runs out of time.
#[test]
fn a_plain_write_is_known_by_its_value_once_the_members_have_forgotten_its_attempt() {
    for is_settled in [true, false] {
        let (mut shard, write) = (Script::serving(5, 4), set(0, "slow"));
        let (job, offer) = offered(&mut shard, &write, &ALL);
        shard.submit_to(job, acceptance(&write, &offer).into());
        shard.deliver_for(job, Store, &ALL);
        shard.lose_messages();
        let first = shard.begin_change(inquiry(&write, &offer), &ALL);
        shard.deliver_for(first, Store, &ALL);
        if is_settled {
            shard.finish(first, &ALL);
        }
        shard.lose_messages();
        forget(&mut shard);

        let found = run(&mut shard, inquiry(&write, &offer), &ALL);
        assert_eq!(found, Outcome::Resolved(Some(offer.id.proposal)));
        assert_eq!(shard.read(&ALL), value("slow"));
    }
}

/// None of these attempts was stored, and a rival has written "same" above them.
#[test]
fn no_other_write_is_known_by_its_value() {
    let mut of_another_user = set(0, "same");
    of_another_user.authorship.password += 1;
    for write in [set(0, "other"), of_another_user, swap("old", "same")] {
        let mut shard = Script::serving(5, 4);
        let (_, offer) = offered(&mut shard, &write, &ALL);
        assert_eq!(run(&mut shard, swap("old", "same"), &ALL), YES);
        forget(&mut shard);
        assert_eq!(run(&mut shard, inquiry(&write, &offer), &ALL), UNCERTAIN);
    }

    let (mut shard, delete) = (Script::serving(5, 4), Write::new(KEY, 0, None));
    let (_, offer) = offered(&mut shard, &delete, &ALL);
    assert_eq!(run(&mut shard, delete.clone(), &ALL), WRITTEN);
    forget(&mut shard);
    assert_eq!(run(&mut shard, inquiry(&delete, &offer), &ALL), UNCERTAIN);
}

#[test]
fn an_attempt_is_buried_before_an_inquiry_says_that_it_will_never_take_effect() {
    let (mut shard, write) = (Script::serving(5, 4), set(0, "buried"));
    let (job, offer) = offered(&mut shard, &write, &ALL);
    shard.submit_to(job, acceptance(&write, &offer).into());
    shard.deliver_for(job, Store, &[E]);

    assert_eq!(run(&mut shard, inquiry(&write, &offer), &ALL_BUT_E), Outcome::Resolved(None));
    assert_eq!(run(&mut shard, swap("buried", "seen"), &[E, B, C, D]), NO);
}

/// The inquiry is outbid, and must not take the settled record below its attempt for the last word.
#[test]
fn an_inquiry_that_is_outbid_is_answered_only_by_a_settled_record_above_its_attempt() {
    let (mut shard, write) = (Script::serving(5, 4), swap("old", "first"));
    let (job, offer) = offered(&mut shard, &write, &ALL);
    shard.submit_to(job, acceptance(&write, &offer).into());
    shard.deliver_for(job, Store, &[A]);
    let rival = shard.at_time(1 << 20).begin_change(swap("first", "second"), &ALL);
    let inquiry = shard.submit(inquiry(&write, &offer).into());
    shard.deliver_for(inquiry, Query, &ALL);
    assert_eq!(shard.finish(rival, &ALL), YES);
    assert_eq!(shard.finish(inquiry, &ALL), Outcome::Resolved(Some(offer.id.proposal)));
}

/// A real sender, whose first node completes the write and then fails before it answers.
#[test]
fn a_write_whose_answer_was_lost_is_not_made_again() {
    let (mut shard, mut sender) = (Script::serving(5, 4), Forwarder::new(pawl_core::DEADLINE));
    let first = sender.submit(0, A, 0, set(0, "once"), 0, 0).unwrap();
    let job = shard.submit(first.write.into());
    let acceptance = sender.on_answer(A, first.number, shard.finish(job, &ALL), 0, 0).unwrap();
    shard.submit_to(job, acceptance.write.into());
    assert_eq!(shard.finish(job, &ALL), WRITTEN);
    assert_eq!(run(&mut shard, swap("once", "later"), &ALL), YES);

    sender.on_link_failed(A);
    let (mut next, mut outcomes) =
        (sender.reroute(|_, _| Some(B), 0).pop().map(|it| it.1), Vec::new());
    let job = shard.begin_read();
    shard.finish(job, &ALL);
    while let Some(copy) = next {
        shard.submit_to(job, copy.write.into());
        next = sender.on_answer(B, copy.number, shard.finish(job, &ALL), 0, 0);
    }
    sender.take_outcomes(&mut outcomes);
    assert_eq!((outcomes, shard.read(&ALL)), (vec![(0, WRITTEN)], value("later")));
}

/// The real library, whose first node fails once the write is complete, or has reached one replica.
/// Another write then builds on it.
#[test]
fn nor_does_the_library_make_it_again() {
    for (write, answer) in [(set(0, "once"), WRITTEN), (swap("old", "once"), YES)] {
        for holders in [&ALL[..], &[A]] {
            let (mut shard, mut calls) = (Script::serving(5, 4), Vec::new());
            let coordinators = ALL.map(|_| shard.begin_read());
            coordinators.into_iter().for_each(|job| _ = shard.finish(job, &ALL));
            let mut library = DirectClient::new(vec![shard.membership().clone()], 1);
            ALL.into_iter().for_each(|node| library.on_connected(node));
            library.submit(0, 0, write.clone().into(), 0, &mut calls);

            let (mut has_failed, mut outcomes) = (false, Vec::new());
            while let Some((node, call)) = calls.pop() {
                let Ask::Run(Operation::Write(copy)) = call.ask else {
                    library.on_reply(node, call.id, CallReply::Pong, 0, &mut calls);
                    continue;
                };
                let is_acceptance = copy.relayed.as_ref().is_some_and(|it| it.accepts.is_some());
                let job = coordinators[usize::from(node)];
                shard.submit_to(job, Operation::Write(copy));
                if is_acceptance && !std::mem::replace(&mut has_failed, true) {
                    shard.finish(job, holders);
                    assert_eq!(run(&mut shard, swap("once", "later"), &ALL), YES);
                    library.on_disconnected(node, 0, &mut calls);
                } else {
                    let reply = CallReply::Ran(shard.finish(job, &ALL));
                    library.on_reply(node, call.id, reply, 0, &mut calls);
                }
                library.tick(0, &mut calls);
            }
            library.take_outcomes(&mut outcomes);
            assert_eq!((outcomes, shard.read(&ALL)), (vec![(0, answer.clone())], value("later")));
        }
    }
}

/// The new epoch knows nothing of what its records were built on.
#[test]
fn an_inquiry_is_answered_in_no_other_epoch() {
    let (mut shard, write) = (Script::serving(5, 4), set(0, "once"));
    let (job, offer) = offered(&mut shard, &write, &ALL);
    shard.submit_to(job, acceptance(&write, &offer).into());
    assert_eq!(shard.finish(job, &ALL), WRITTEN);
    shard.operate(Goal::Stop, &ALL);
    shard.operate(Goal::Resume, &ALL);
    assert_eq!(run(&mut shard, inquiry(&write, &offer), &ALL), Outcome::Failed(Failure::NoQuorum));
}

#[test]
fn a_delete_counts_what_it_removes_whichever_write_it_races() {
    let delete = Write::new(KEY, 0, None);
    for rival in [set(0, "new"), put_if(Test::Absent, "new")] {
        let mut shard = Script::serving(5, 4);
        shard.delete(0, &ALL);
        forget(&mut shard);
        let rival = shard.begin_change(rival, &ALL);
        let delete = shard.at_time(1000).begin_change(delete.clone(), &ALL);
        assert!(shard.finish(rival, &ALL).is_success());
        let counted = shard.finish(delete, &ALL);
        assert_eq!(counted, Outcome::Written { existed: shard.read(&ALL) == value("nil") });
    }

    let mut shard = with_a_limit();
    let jobs = [(); 2].map(|()| shard.begin_change(delete.clone(), &ALL));
    assert_eq!(
        jobs.map(|job| shard.finish(job, &ALL)),
        [WRITTEN, Outcome::Written { existed: false }]
    );
}

/// The first query meets both sides, and the second meets each at only one of the same replicas.
#[test]
fn a_delete_counts_what_it_removes_under_a_joint_membership() {
    let delete = Write::new(KEY, 0, None);
    for rival in [set(0, "new"), swap("old", "new"), delete.clone()] {
        for order in [[0, 1], [1, 0]] {
            let mut shard = moving(&NEW, &[], JOINT);
            shard.announce(&NODES);
            let jobs = [
                shard.begin_change(rival.clone(), &[A, B, X, Y]),
                shard.at_time(1000).begin_change(delete.clone(), &[B, C, Y, Z]),
            ];
            order.into_iter().for_each(|it| _ = shard.finish(jobs[it], &NODES));
            let [first, second] = jobs.map(|job| shard.outcome(job).cloned().unwrap());
            shard.finish_move(&NODES);
            let found = (first, second, shard.read(&NEW) != value("nil"));

            let in_turn = |writes: [&Write; 2]| {
                let mut contents =
                    Contents { version: 0, value: Some(Value::String(b"old"[..].into())) };
                let [first, second] = writes.map(|it| contents.apply(0, &it.command).outcome);
                (first, second, contents.value.is_some())
            };
            let (second, first, is_left) = in_turn([&delete, &rival]);
            assert!(
                [in_turn([&rival, &delete]), (first, second, is_left)].contains(&found),
                "{found:?}"
            );
        }
    }
}

#[test]
fn an_acceptance_that_was_held_up_through_a_move_replaces_no_later_write() {
    for number in [PREPARING, JOINT, COMMITTED] {
        let (mut shard, write) = (moving(&NEW, &[], number), set(0, "held"));
        shard.announce(&NODES);
        let (job, offer) = offered(shard.at_time(1 << 50), &write, &NODES);
        shard.finish_move(&NODES);
        assert_eq!(run(&mut shard, set(0, "later"), &[Z, Y]), WRITTEN);

        shard.update(job);
        shard.submit_to(job, acceptance(&write, &offer).into());
        shard.finish(job, &NEW);
        assert_eq!(shard.read(&NEW), value("later"));
    }
}

/// The `SET` begins just after the first `DEL`, and its query meets no promise.
#[test]
fn a_blind_write_does_not_hide_what_became_of_a_delete_that_it_raced() {
    let (mut shard, now) = (Script::serving(5, 4), 1 << 30);
    let blind = shard.at_time(now + 1000).begin_write(0, "new", &ALL);
    let delete = shard.at_time(now).begin_change(Write::new(KEY, 0, None), &ALL);
    assert!(shard.finish(blind, &ALL).is_success());
    assert_eq!(run(shard.at_time(now + 2000), Write::new(KEY, 0, None), &ALL), WRITTEN);
    assert_eq!(shard.finish(delete, &ALL), Outcome::Written { existed: false });
}

/// It names that counter as an attempt, and as an offer that it accepts.
#[test]
fn a_clients_wild_counter_reaches_no_replica_and_frees_no_held_write() {
    let (mut shard, write) = (Script::serving(5, 4), set(0, "held"));
    let (job, offer) = offered(&mut shard, &write, &ALL);
    let proposal = Proposal { counter: 1 << 61, ..offer.id.proposal };
    let forged = Offer { id: OfferId { proposal, ..offer.id }, ..offer.clone() };
    let other = Write::new(b"other", 0, None);
    for wild in [inquiry(&other, &forged), acceptance(&other, &forged)] {
        run(&mut shard, wild, &ALL);
    }
    forget(&mut shard);
    shard.restart(A, shard.disk(A));
    shard.recover(A, &[B, C]);
    assert_eq!(run(&mut shard, set(0, "later"), &ALL), WRITTEN);

    shard.submit_to(job, acceptance(&write, &offer).into());
    shard.finish(job, &ALL);
    assert_eq!(shard.read(&ALL), value("later"));
    for key in [KEY, b"other"] {
        let (_, next) = offered(&mut shard, &Write::new(key, 0, Some(b"next")), &ALL);
        assert!(next.id.proposal.counter < 1 << 30);
    }
}

#[test]
fn a_full_shard_answers_a_write_that_changes_nothing_and_still_shuts_out_a_late_one() {
    let mut shard = Script::serving(5, 4);
    let on_other = |write: Write| Write::of(b"other", 0, write.command);
    let lock = on_other(put_if(Test::Absent, "mine"));
    let (job, offer) = offered(&mut shard, &lock, &ALL);
    ALL.into_iter().for_each(|node| shard.fill_memory(node));
    assert_eq!(run(&mut shard, on_other(swap("mine", "free")), &ALL_BUT_E), NO);

    shard.submit_to(job, acceptance(&lock, &offer).into());
    shard.deliver_for(job, Store, &[E]);
    assert_eq!(run(&mut shard, on_other(swap("mine", "seen")), &[E, A, B, C]), NO);
}

pub fn offered(shard: &mut Script, write: &Write, nodes: &[NodeId]) -> (Job, Offer) {
    let job = shard.submit(Write { relayed: Some(Relayed::default()), ..write.clone() }.into());
    match shard.finish(job, nodes) {
        Outcome::Offer(offer) => (job, *offer),
        outcome => panic!("it ended as {outcome:?}"),
    }
}

pub fn acceptance(write: &Write, offer: &Offer) -> Write {
    let relayed = Relayed { accepts: Some(Box::new(offer.id)), attempts: offer.attempts.clone() };
    Write { last_epoch: Some(offer.period), relayed: Some(relayed), ..write.clone() }
}

fn inquiry(write: &Write, offer: &Offer) -> Write {
    let relayed = Relayed { accepts: None, attempts: vec![offer.id.proposal] };
    Write { last_epoch: Some(offer.period), relayed: Some(relayed), ..write.clone() }
}
