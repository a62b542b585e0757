//! Files that a salvage could not read, and that are mended before the next.

use pawl_core::{NodeId, Prefixes};
use pawl_operator_core::Goal::{Resume, Salvage, Stop};
use pawl_operator_core::{Objection, Procedure, SalvageChoices, Step, proof_of_loss};
use pawl_sim::Image;
use pawl_sim::script::*;

use crate::tombstones::collect_among;
use crate::{WRITTEN, is_lost, mend, redo_salvage, value};

#[test]
fn a_redo_takes_their_write_though_the_mistake_has_erased_since() {
    for erases in [false, true] {
        let mut shard = Script::serving(5, 4);
        assert_eq!(shard.write(2, "retired", &ALL), WRITTEN);
        let wrong = shard.disks();
        assert_eq!(shard.write(5, "lost", &ALL), WRITTEN);
        let unread = shard.disk(A);
        shard.roll_back(&ALL, &wrong);
        assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
        erases.then(|| erase(&mut shard, b"other"));
        cut_power_and_mend(&mut shard, A, unread);
        assert_eq!(shard.objections(choices(None), &ALL), [Objection::OlderDisksHaveMore(vec![A])]);
        assert_eq!(shard.objections(choices(Some(true)), &ALL), []);
        assert_eq!(shard.without_superfluous(&[A]), ALL);
        redo_salvage(&mut shard);
        assert_eq!(shard.read(&ALL), value("lost"));
    }
}

#[test]
fn a_key_that_only_they_have_is_lost_if_a_later_horizon_hides_it() {
    for is_redone in [false, true] {
        let (mut shard, unread) = with_a_lost_key();
        erase(&mut shard, b"other");
        cut_power_and_mend(&mut shard, A, unread);
        assert_eq!(shard.objections(choices(None), &ALL), [Objection::OlderDisksHaveMore(vec![A])]);
        let mut salvage = shard.salvage_with(choices(Some(is_redone)), &ALL);
        assert_eq!(shard.carry_on(&mut salvage, &ALL), Step::Done);
        assert_eq!(shard.read(&ALL), value("nil").filter(|_| !is_redone));
        assert_eq!(is_lost(&mut shard, KEY), is_redone);
    }
}

#[test]
fn a_key_that_was_erased_since_stays_erased_even_if_a_redo_is_cut_short() {
    let (mut shard, unread) = with_a_lost_key();
    erase(&mut shard, KEY);
    cut_power_and_mend(&mut shard, A, unread);
    assert_eq!(shard.objections(choices(None), &ALL), []);
    let mut redo = shard.salvage_with(crate::REDO, &ALL);
    let fences = shard.next_orders(&mut redo, &ALL);
    shard.obey(&fences, &ALL);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&ALL), value("nil"));
}

#[test]
fn a_redo_finds_a_delete_that_they_have_forgotten() {
    redo_after_a_lost_delete(Script::serving(5, 4));
}

#[test]
fn it_does_so_after_an_earlier_salvage() {
    let mut shard = Script::serving(5, 4);
    shard.roll_back(&ALL, &shard.disks());
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    redo_after_a_lost_delete(shard);
}

fn redo_after_a_lost_delete(mut shard: Script) {
    let wrong = shard.disks();
    assert_eq!(shard.delete(0, &ALL), WRITTEN);
    collect_among(&mut shard, &ALL);
    shard.compact(A);
    let unread = shard.disk(A);
    shard.roll_back(&ALL, &wrong);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&ALL), value("old"));
    cut_power_and_mend(&mut shard, A, unread);
    mend(&mut shard);
    assert!(is_lost(&mut shard, KEY));
}

#[test]
fn a_redo_revives_no_key_whose_delete_was_forgotten_before_the_salvage() {
    let mut shard = Script::serving(5, 4);
    let unread = shard.disk(A);
    assert_eq!(shard.delete(0, &ALL), WRITTEN);
    collect_among(&mut shard, &ALL);
    shard.roll_back(&ALL, &shard.disks());
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    for node in ALL {
        shard.restart(node, with_unread(&shard, node, unread.clone()));
    }
    assert_eq!(shard.objections(choices(None), &ALL), []);
    redo_salvage(&mut shard);
    assert_eq!(shard.read(&ALL), value("nil"));
}

#[test]
fn a_disk_with_such_files_is_whole_and_matches_a_stop() {
    let (mut shard, unread) = with_a_lost_key();
    assert_eq!(shard.operate(Stop, &ALL), Step::Done);
    for node in ALL {
        shard.restart(node, with_unread(&shard, node, unread.clone()));
    }
    assert_eq!(
        proof_of_loss(&shard.ledger, &shard.keeper.notes, shard.membership(), &shard.reports(&ALL)),
        None
    );
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
    assert_eq!(shard.read(&ALL), value("nil"));
}

/// A salvage has done without the files that this returns, which alone had the key.
fn with_a_lost_key() -> (Script, Image) {
    let mut shard = Script::new(Script::serving(5, 4).membership().clone());
    assert_eq!(shard.operate(pawl_operator_core::Goal::Init, &ALL), Step::Done);
    let wrong = shard.disks();
    assert!(shard.write(0, "lost", &ALL).is_success());
    let unread = shard.disk(A);
    shard.roll_back(&ALL, &wrong);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    (shard, unread)
}

pub fn cut_power_and_mend(shard: &mut Script, node: NodeId, unread: Image) {
    shard.roll_back(&ALL, &shard.disks());
    shard.restart(node, with_unread(shard, node, unread));
}

fn with_unread(shard: &Script, node: NodeId, unread: Image) -> Image {
    let kept = pawl_core::Kept { salvage: shard.ledger.last_ballot(), is_unread: true };
    pawl_sim::kept::with_kept(shard.disk(node), kept, &unread)
}

fn choices(redo: Option<bool>) -> SalvageChoices {
    SalvageChoices { redo, ..crate::REDO }
}

fn erase(shard: &mut Script, prefix: &[u8]) {
    let mut erasure = Procedure::erase(shard.membership(), 0, Prefixes::from_iter([prefix]));
    assert_eq!(shard.carry_on(&mut erasure, &ALL), Step::Done);
}
