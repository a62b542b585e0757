//! A round's check passes, and the host holds its request up until the receiver has been replaced. The earlier
//! process then answers, and its reply counts.

use pawl_core::{Defence, Membership, NodeId, Operation, Outcome, Relayed, Write};
use pawl_operator_core::{Goal, Step};
use pawl_sim::script::Round::{Confirm, Query, Read, Store};
use pawl_sim::script::*;

use crate::changes::{run, set};
use crate::clones::{DEFENCES, defended, replace};
use crate::moves::{NEW, NODES, OLD, PREPARING, X, Y, side};
use crate::offers::{acceptance, offered};
use crate::tombstones::{OTHER, put};
use crate::{WRITTEN, value};

const ALL_BUT_B: [NodeId; 4] = [A, C, D, E];

fn serving(defence: Defence) -> Script {
    defended(Script::serving(5, 4), defence)
}

/// Has an earlier process take part in `step`, in the place of its successor.
fn with_earlier<T>(shard: &mut Script, it: &mut Hidden, step: impl FnOnce(&mut Script) -> T) -> T {
    shard.swap(it);
    let result = step(shard);
    shard.swap(it);
    result
}

/// A coordinator that has heard from every member, and so queries only those that it needs.
fn acquainted(shard: &mut Script) -> Job {
    let job = shard.submit(set(0, "old").into());
    assert_eq!(shard.finish(job, &ALL), WRITTEN);
    job
}

fn all_but(node: NodeId) -> Vec<NodeId> {
    ALL.into_iter().filter(|&it| it != node).collect()
}

#[test]
fn a_replaced_process_answers_only_the_reads_that_began_before_its_successor_was_admitted() {
    for mut shard in DEFENCES.map(serving) {
        let read = shard.begin_read();
        let mut a = replace(&mut shard, A, &ALL);
        let write = shard.submit(set(0, "new").into());
        assert_eq!(shard.finish(write, &ALL_BUT_B), WRITTEN);
        shard.swap(&mut a);
        shard.deliver_for(read, Read, &[A, B]);
        let Some(Outcome::Read(Some(record))) = shard.outcome(read) else { panic!("no answer") };
        assert_eq!(record.value(), Some(&b"old"[..]));
        assert_eq!(shard.read(&[A, B]), None);
    }
}

/// A is a holder, or also the decider. Its successor never gets the confirmation, and nobody gets the settle.
#[test]
fn the_successor_of_a_process_that_confirmed_exposes_the_record() {
    for (defence, home) in DEFENCES.into_iter().flat_map(|it| [(it, None), (it, Some(A))]) {
        let mut shard = serving(defence);
        shard.home = home;
        let write = shard.begin_write(0, "new", &ALL);
        shard.deliver(Store, &ALL_BUT_B);
        shard.deliver(Confirm, &[C, D, E]);
        let mut a = replace(&mut shard, A, &ALL);
        with_earlier(&mut shard, &mut a, |shard| shard.deliver(Confirm, &[A]));
        shard.lose_messages();
        assert!(shard.is_acknowledged(write));
        for readers in [[A, B], [A, C]] {
            assert_ne!(shard.read(&readers), value("old"));
        }
        assert_eq!(shard.read(&ALL), value("new"));
    }
}

/// The check of the query or the store would do for this, but the confirm round needs its own.
#[test]
fn a_store_at_a_replaced_process_is_never_confirmed() {
    for mut shard in DEFENCES.map(serving) {
        let write = shard.begin_write(0, "new", &ALL);
        let mut a = replace(&mut shard, A, &ALL);
        with_earlier(&mut shard, &mut a, |shard| shard.finish(write, &ALL_BUT_B));
        assert!(!shard.is_acknowledged(write));
    }
}

/// The earlier process hears of a limit that its successor has not copied.
#[test]
fn a_promise_from_a_replaced_process_makes_no_second_winner() {
    for mut shard in DEFENCES.map(serving) {
        shard.after = Some(acquainted(&mut shard));
        let high = shard.at_time(1_000).submit(set(7, "high").into());
        let asked @ [replaced, lagging] = shard.asked_by(high).try_into().unwrap();
        let mut earlier = replace(&mut shard, replaced, &ALL);

        let (low, holders) = (shard.submit(set(7, "low").into()), all_but(lagging));
        shard.bid(low, &holders);
        [Store, Confirm].into_iter().for_each(|it| shard.deliver_for(low, it, &holders));
        assert!(shard.is_acknowledged(low));
        with_earlier(&mut shard, &mut earlier, |shard| {
            shard.deliver_for(low, Round::Settle, &asked);
            shard.deliver_for(high, Query, &asked);
        });
        assert!(matches!(shard.finish(high, &ALL), Outcome::Stale { .. }));
        assert_eq!(shard.read(&ALL), value("low"));
    }
}

/// Of the two replicas that the later write asks, one has reserved nothing, and the other only by its predecessor.
#[test]
fn a_reservation_at_a_replaced_process_binds_its_successor() {
    for mut shard in DEFENCES.map(serving) {
        let coordinator = acquainted(&mut shard);
        let begin_later = |shard: &mut Script| {
            shard.after = Some(coordinator);
            shard.submit(set(0, "later").into())
        };
        let mut trial = shard.clone();
        let later = begin_later(&mut trial);
        let [replaced, lagging] = *trial.asked_by(later).first_chunk().unwrap();
        let holders = all_but(lagging);

        // An offer for another key has told the coordinator of the limit.
        let first = Write::new(OTHER, 0, Some(b"first"));
        shard.after = Some(offered(shard.at_time(1 << 50), &first, &holders).0);
        let write = Write { relayed: Some(Relayed::default()), ..set(0, "held") };
        let job = shard.at_time(1 << 50).submit(write.clone().into());
        let mut earlier = replace(&mut shard, replaced, &ALL);
        let outcome = with_earlier(&mut shard, &mut earlier, |it| it.finish(job, &holders));
        let Outcome::Offer(offer) = outcome else { panic!("it ended as {outcome:?}") };

        let later = begin_later(&mut shard);
        assert_eq!(shard.finish(later, &ALL), WRITTEN);
        shard.submit_to(job, acceptance(&write, &offer).into());
        shard.finish(job, &ALL);
        assert_eq!(shard.read(&ALL), value("later"));
    }
}

/// The earlier process of A counts its own promise, with B's. Both have missed "new", of a key that they lack.
#[test]
fn a_replaced_process_puts_no_horizon_on_its_disk() {
    for mut shard in DEFENCES.map(serving) {
        let mut a = replace(&mut shard, A, &ALL);
        put(&mut shard, OTHER, Some("new"), &ALL_BUT_B);
        for _ in 0..5 {
            let delete = shard.begin_change(Operation::write(b"gone", 0, None), &ALL[1..]);
            for round in [Store, Confirm, Round::Settle] {
                shard.deliver_for(delete, round, &ALL[1..]);
            }
            with_earlier(&mut shard, &mut a, |shard| shard.finish(delete, &[A]));
        }
        shard.swap(&mut a);
        shard.isolate_from_voters(A, &[]);
        shard.isolate_from_voters(B, &[C, D, E]);
        shard.collect(A, &[B]);

        shard.roll_back(&ALL, &shard.disks());
        shard.readmit(&ALL);
        assert_eq!(shard.operate(Goal::Salvage, &ALL), Step::Done);
        assert_eq!(crate::tombstones::get(&mut shard, OTHER, &ALL), value("new"));
    }
}

/// Each holder is replaced before the stop, so no process that confirms is ever fenced.
#[test]
fn a_write_that_is_confirmed_after_a_stop_is_in_the_next_epoch() {
    for mut shard in DEFENCES.map(serving) {
        let write = shard.begin_write(0, "new", &ALL);
        shard.deliver(Store, &ALL_BUT_B);
        let mut earlier = ALL_BUT_B.map(|node| replace(&mut shard, node, &ALL));
        for goal in [Goal::Stop, Goal::Resume] {
            assert_eq!(shard.operate(goal, &ALL), Step::Done);
        }
        earlier.iter_mut().for_each(|process| shard.swap(process));
        shard.deliver_for(write, Confirm, &ALL_BUT_B);
        assert!(shard.is_acknowledged(write));
        earlier.iter_mut().for_each(|process| shard.swap(process));
        assert_eq!(shard.read(&[A, B]), value("new"));
    }
}

#[test]
fn a_write_that_is_confirmed_after_its_shard_has_moved_is_on_the_new_side() {
    for defence in DEFENCES {
        let first = Membership::of(0, side(&OLD, &[]), None).unwrap();
        let mut shard = defended(Script::among(NODES.len(), first).initialise(), defence);
        shard.issue(shard.membership().preparing_for(&side(&NEW, &[])).unwrap());
        shard.announce(&NODES);
        shard.connect(&NODES);
        shard.behind = Some(PREPARING);
        let write = shard.begin_write(0, "new", &OLD);
        shard.deliver(Store, &[A, B]);
        let mut earlier = [A, B].map(|node| replace(&mut shard, node, &NODES));
        shard.finish_move(&NODES);
        assert!(shard.membership().moving().is_none());

        earlier.iter_mut().for_each(|process| shard.swap(process));
        shard.deliver_for(write, Confirm, &[A, B]);
        assert!(shard.is_acknowledged(write));
        earlier.iter_mut().for_each(|process| shard.swap(process));
        assert_ne!(shard.read(&[X, Y]), value("old"));
        assert_eq!(shard.read(&NEW), value("new"));
    }
}

/// The coordinator has been replaced, and gives up. Its successor has finished the same record meanwhile.
#[test]
fn a_replaced_coordinator_retracts_nothing_that_another_has_completed() {
    for mut shard in DEFENCES.map(serving) {
        shard.home = Some(A);
        let write = shard.begin_write(0, "new", &ALL);
        shard.deliver(Store, &ALL_BUT_B);
        shard.deliver(Confirm, &[C, D, E]);
        let mut a = replace(&mut shard, A, &ALL);
        let read = shard.submit(Operation::Read { key: pawl_core::Key::new(KEY) });
        while shard.outcome(read).is_none() {
            [Read, Query, Store, Confirm]
                .into_iter()
                .for_each(|it| shard.deliver_for(read, it, &ALL_BUT_B));
            shard.retry(read);
        }
        shard.lose_messages();
        with_earlier(&mut shard, &mut a, |shard| {
            shard.give_up(write);
            shard.deliver(Round::Retract, &ALL[1..]);
        });
        assert_ne!(shard.read(&[B, C]), value("old"));
        assert_eq!(run(&mut shard, set(0, "next"), &ALL), WRITTEN);
    }
}
