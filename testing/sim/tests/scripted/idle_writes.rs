//! Writes that change nothing: what they store, and what a salvage makes of that.

use pawl_core::{Authorship, Command, Outcome, Relayed, Test, Write};
use pawl_operator_core::{Goal, Step};
use pawl_sim::Image;
use pawl_sim::script::*;

use crate::changes::{NO, forget, put_if, run, set, swap};
use crate::horizons::raise_horizons;
use crate::offers::{acceptance, offered};
use crate::tombstones::{collect_among, registers};
use crate::{WRITTEN, is_lost, redo_salvage, value};

const NOT_FOUND: Outcome = Outcome::Written { existed: false };

#[test]
fn a_failed_condition_stores_nothing_unless_an_offer_is_outstanding() {
    let (mut shard, write) = (Script::serving(5, 4), set(0, "new"));
    let (job, offer) = offered(&mut shard, &write, &ALL);
    shard.submit_to(job, acceptance(&write, &offer).into());
    assert_eq!(shard.finish(job, &ALL), WRITTEN);
    let disks = shard.disks();
    for key in [b"one", b"one", b"two"] {
        forget(&mut shard);
        let command = Command::PutIf { test: Test::Present, value: None, returns_old: false };
        assert_eq!(run(&mut shard, relayed(Write::of(key, 0, command)), &ALL), NO);
    }
    assert_eq!(shard.disks(), disks);
}

#[test]
fn a_delete_that_finds_nothing_is_the_last_write_once_it_is_accepted() {
    let mut shard = Script::serving(5, 4);
    for (time, outcome) in [(1, WRITTEN), (2, NOT_FOUND)] {
        let authorship = Authorship { time, ..Authorship::default() };
        let delete = Write { authorship, ..Write::new(KEY, 0, None) };
        let (job, offer) = offered(&mut shard, &delete, &ALL);
        assert_eq!(last_written_at(&mut shard), time - 1);
        shard.submit_to(job, acceptance(&delete, &offer).into());
        assert_eq!((shard.finish(job, &ALL), last_written_at(&mut shard)), (outcome, time));
    }
}

#[test]
fn a_full_shard_answers_a_delete_of_a_key_that_it_lacks_and_does_not_grow() {
    let (mut shard, delete) = (Script::serving(5, 4), Write::new(b"absent", 0, None));
    ALL.into_iter().for_each(|node| shard.fill_memory(node));
    for delete in [relayed(delete.clone()), delete] {
        assert_eq!((run(&mut shard, delete, &ALL), registers(&shard, A)), (NOT_FOUND, 1));
    }
}

#[test]
fn a_failed_condition_buries_nothing_that_a_mistaken_salvage_lost() {
    for before in [Some("old"), None] {
        for lost in [Some("lost"), None] {
            for has_horizons in [false, true] {
                let mut shard = Script::serving(5, 4);
                let [wrong, right] = [before, lost].map(|it| disks_with(&mut shard, it));
                salvage(&mut shard, &wrong);
                if has_horizons {
                    raise_horizons(&mut shard, &ALL);
                }
                for _ in 0..2 {
                    fail_above_an_offer(&mut shard, swap("no such value", "new"));
                }
                assert_mended(shard, &right, before == lost);
            }
        }
    }
}

#[test]
fn nor_does_it_bring_back_what_its_register_had_replaced() {
    let mut shard = Script::serving(5, 4);
    let [older, wrong] = ["older", "kept"].map(|it| disks_with(&mut shard, Some(it)));
    salvage(&mut shard, &wrong);
    fail_above_an_offer(&mut shard, put_if(Test::Absent, "new"));
    shard.roll_back(&ALL, &shard.disks());
    shard.roll_back(&[D, E], &older);
    redo_salvage(&mut shard);
    assert!(is_lost(&mut shard, KEY));
}

fn relayed(write: Write) -> Write {
    Write { relayed: Some(Relayed::default()), ..write }
}

fn last_written_at(shard: &mut Script) -> u64 {
    let read = shard.begin_read();
    let Outcome::Read(Some(record)) = shard.finish(read, &ALL) else { panic!("no record") };
    record.authorship().time
}

/// A delete is forgotten.
fn disks_with(shard: &mut Script, value: Option<&str>) -> Vec<Image> {
    assert!(run(shard, Write::new(KEY, 0, value.map(str::as_bytes)), &ALL).is_success());
    collect_among(shard, &ALL);
    shard.disks()
}

fn salvage(shard: &mut Script, disks: &[Image]) {
    shard.roll_back(&ALL, disks);
    assert_eq!(shard.operate(Goal::Salvage, &ALL), Step::Done);
}

fn fail_above_an_offer(shard: &mut Script, write: Write) {
    offered(shard, &set(0, "never accepted"), &ALL);
    let disks = shard.disks();
    assert_eq!(run(shard, write, &ALL), NO);
    assert_ne!(shard.disks(), disks);
}

#[track_caller]
fn assert_mended(mut shard: Script, right: &[Image], are_equal: bool) {
    shard.roll_back(&ALL, &shard.disks());
    shard.roll_back(&[D, E], right);
    redo_salvage(&mut shard);
    assert_eq!(
        (shard.read(&ALL), is_lost(&mut shard, KEY)),
        (value("nil").filter(|_| are_equal), !are_equal)
    );
}
