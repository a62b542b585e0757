//! What a salvage refuses without the operator's word, and what it does with old disks once it has that.

use pawl_core::{Entry, MINUTE, Operation, Prefixes, Record, Tag};
use pawl_operator_core::Goal::{Init, Resume, Salvage, Stop};
use pawl_operator_core::legacy;
use pawl_operator_core::{
    Issuer, Loss, Mistakes, Objection, Past, Procedure, Removals, SalvageChoices, Step,
    proof_of_loss,
};
use pawl_sim::Image;
use pawl_sim::script::*;
use serde_json::json;
use std::slice;
use std::sync::Arc;

use crate::tombstones::{ALL_BUT_E, OTHER, collect_among, put, registers};
use crate::{WRITTEN, mend, redo_salvage, reset_to_version_1, value, without_stamps};

#[test]
fn a_disk_is_intact_unless_it_is_blank_damaged_or_older_than_an_epoch_that_it_opened() {
    let mut shard = Script::serving(5, 4);
    let old = shard.disks();
    for goal in [Stop, Resume] {
        assert_eq!(shard.operate(goal, &ALL_BUT_E), Step::Done);
    }
    let loss = |it: &Script| {
        proof_of_loss(&it.ledger, &it.keeper.notes, it.membership(), &it.reports(&ALL))
    };
    shard.roll_back(&ALL, &shard.disks());
    shard.roll_back(&[B, C, D], &old);
    assert_eq!(loss(&shard), None, "E was only off");
    for disk in [without_stamps(shard.disk(E)), EMPTY] {
        shard.restart(E, disk);
        assert_eq!(loss(&shard), Some(Loss::TooFewIntact(vec![B, C, D, E])));
    }
    assert_eq!(shard.objections(SalvageChoices::default(), &ALL), [Objection::ProvenLoss]);
}

#[test]
fn a_write_that_a_stop_did_not_see_is_neither_revived_nor_asked_about() {
    let mut shard = Script::serving(5, 4);
    shard.begin_write(5, "abandoned", &ALL);
    shard.deliver(Round::Store, &[E]);
    shard.lose_messages();
    for goal in [Stop, Resume] {
        assert_eq!(shard.operate(goal, &ALL_BUT_E), Step::Done);
    }
    for nodes in [&ALL_BUT_E[..], &ALL] {
        shard.roll_back(&ALL, &shard.disks());
        assert_eq!(shard.objections(SalvageChoices::default(), nodes), []);
        assert_eq!(shard.operate(Salvage, nodes), Step::Done);
    }
    assert_eq!(shard.read(&[E, A]), value("old"));
}

#[test]
fn a_salvage_of_old_disks_repeats_an_erasure() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.write(9, "mistake", &ALL), WRITTEN);
    let old = shard.disks();
    reset_to_version_1(&mut shard);
    erase(&mut shard);
    shard.roll_back(&ALL, &old);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&ALL), value("nil"));
}

#[test]
fn a_write_that_a_mistake_lost_is_asked_about_unless_it_has_been_erased_since() {
    for is_erased in [false, true] {
        let mut shard = Script::serving(5, 4);
        assert_eq!(shard.write(1, "lost", &ALL), WRITTEN);
        let right = shard.disks();
        ALL.into_iter().for_each(|node| shard.restart(node, EMPTY));
        assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
        let mistaken = shard.disk(E);
        is_erased.then(|| erase(&mut shard));
        shard.roll_back(&ALL, &right);
        shard.restart(E, mistaken);
        let choices = SalvageChoices { accept_loss: true, ..SalvageChoices::default() };
        let expected = (!is_erased).then(|| Objection::OlderDisksHaveMore(ALL_BUT_E.into()));
        assert_eq!(shard.objections(choices, &ALL), Vec::from_iter(expected));
        assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
        assert_eq!(shard.read(&ALL), value("nil"));
    }
}

#[test]
fn a_redone_salvage_keeps_the_write_that_followed_an_erasure() {
    for is_by_another_folder in [false, true] {
        let mut shard = Script::serving(5, 4);
        assert_eq!(shard.write(9, "erased", &ALL), WRITTEN);
        let (wrong, mut copy) = (shard.disks(), shard.ledger.clone());
        erase(&mut shard);
        assert!(shard.write(1, "anew", &ALL).is_success());
        if is_by_another_folder {
            let signed = Arc::<Past>::default().share(slice::from_mut(&mut shard.ledger));
            Past::default().with_epochs(signed.epochs.clone()).share(slice::from_mut(&mut copy));
            copy.follow(&shard.reports(&ALL));
            shard.ledger = copy;
        }
        let right = shard.disks();
        shard.roll_back(&ALL, &wrong);
        assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
        shard.roll_back(&ALL, &shard.disks());
        shard.roll_back(&ALL_BUT_E, &right);
        mend(&mut shard);
        // The other folder knows only that something was erased, so it could not keep version 9 from coming back.
        assert_eq!(shard.read(&ALL), value("anew").filter(|_| !is_by_another_folder));
        assert_eq!(crate::is_lost(&mut shard, KEY), is_by_another_folder);
    }
}

#[test]
fn a_salvage_of_old_disks_repeats_every_reset_or_asks() {
    for (keys, is_asked) in [("aaaaaaaaaa", false), ("abcdefghij", true)] {
        let mut shard = Script::serving(5, 4);
        let (old, mut copy) = (shard.disks(), shard.ledger.clone());
        for key in keys.bytes() {
            let record = Record::new(&[key], Tag::NONE, Some(&[0; 4000]));
            let mut reset = Procedure::reset(shard.membership(), 0, record);
            assert_eq!(shard.carry_on(&mut reset, &ALL), Step::Done);
        }
        let signed = Arc::<Past>::default().share(slice::from_mut(&mut shard.ledger));
        Removals::of(&signed, slice::from_ref(&shard.ledger))
            .add_to(Past::default().with_epochs(signed.epochs.clone()), slice::from_mut(&mut copy));
        copy.follow(&shard.reports(&ALL));
        shard.roll_back(&ALL, &old);
        let choices = SalvageChoices { accept_loss: true, ..SalvageChoices::default() };
        assert_eq!(shard.objections(choices, &ALL), []);
        shard.ledger = copy;
        let expected = Vec::from_iter(is_asked.then_some(Objection::UndoesRemoval));
        assert_eq!(shard.objections(choices, &ALL), expected);
    }
}

#[test]
fn an_erased_version_does_not_win_if_an_earlier_release_made_the_erasure() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.write(9, "erased", &ALL), WRITTEN);
    let wrong = shard.disks();
    shard.shared_issuer = Some(Issuer::new(60 * MINUTE, 0));
    erase(&mut shard);
    upgrade(&mut shard, json!({"salvages": []}));
    assert!(shard.write(1, "anew", &ALL).is_success());
    let right = shard.disks();
    shard.roll_back(&ALL, &wrong);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    shard.roll_back(&ALL, &shard.disks());
    shard.roll_back(&[A, B, C], &right);
    mend(&mut shard);
    assert!(crate::is_lost(&mut shard, KEY));
}

#[test]
fn the_guess_of_a_ledger_that_caught_up_under_an_earlier_release_voids_no_true_horizon() {
    let mut shard = Script::serving(5, 4);
    let wrong = shard.disks();
    crate::mistaken_salvages::open_an_epoch(&mut shard);
    assert_eq!(shard.delete(0, &ALL), WRITTEN);
    collect_among(&mut shard, &ALL);
    let right = shard.disks();
    shard.roll_back(&ALL, &wrong);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    let mistake = shard.ledger.last_ballot();
    upgrade(&mut shard, json!({"mended": [{"start": 2, "end": mistake}]}));
    shard.roll_back(&ALL, &shard.disks());
    shard.roll_back(&[A, B, C], &right);
    crate::mend_and_import(&mut shard);
    assert_eq!(shard.read(&ALL), value("nil"));
}

#[test]
fn an_erasure_is_repeated_only_in_the_shards_that_it_reached() {
    let [mut reached, mut other] = [(); 2].map(|()| Script::serving(5, 4));
    let old = other.disks();
    erase(&mut reached);
    assert_eq!(other.operate(Stop, &ALL), Step::Done);
    other.shared_issuer = Some(Issuer::default().above(reached.ledger.last_ballot() - 1));
    assert_eq!(other.operate(Resume, &ALL), Step::Done);
    assert_eq!(other.ledger.last_ballot(), reached.ledger.last_ballot());
    let mut ledgers = [reached.ledger, other.ledger.clone()];
    Arc::<Past>::default().share(&mut ledgers);
    [_, other.ledger] = ledgers;
    other.roll_back(&ALL, &old);
    assert_eq!(other.operate(Salvage, &ALL), Step::Done);
    assert_eq!(other.read(&ALL), value("old"));
}

/// E is away while a key is deleted and forgotten, and recovers. It is then the only disk to have seen the mistake.
#[test]
fn a_key_that_a_mistake_lost_does_not_come_back_over_a_forgotten_delete() {
    for deleted in [OTHER, KEY] {
        let mut shard = Script::new(Script::serving(5, 4).membership().clone());
        assert_eq!(shard.operate(Init, &ALL), Step::Done);
        let wrong = shard.disks();
        put(&mut shard, KEY, Some("lost"), &ALL);
        let right = shard.disks();
        shard.roll_back(&ALL, &wrong);
        assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
        for key in [deleted, OTHER] {
            [Some("anew"), None].into_iter().for_each(|it| put(&mut shard, key, it, &ALL_BUT_E));
            collect_among(&mut shard, &ALL_BUT_E);
            assert_eq!(registers(&shard, A), 0);
        }
        shard.restart(E, EMPTY);
        shard.recover(E, &[A, B]);
        shard.compact(E);
        shard.roll_back(&ALL, &shard.disks());
        shard.roll_back(&ALL_BUT_E, &right);
        assert_lost_in_a_redo(shard);
    }
}

#[test]
fn a_deleted_key_is_still_in_doubt_once_an_earlier_redo_has_dropped_the_horizon() {
    for (is_cut_short, has_old_tombstone) in
        [(false, false), (true, false), (false, true), (true, true)]
    {
        let mut shard = Script::new(Script::serving(5, 4).membership().clone());
        assert_eq!(shard.operate(Init, &ALL), Step::Done);
        if has_old_tombstone {
            [Some("first"), None].into_iter().for_each(|it| put(&mut shard, KEY, it, &ALL));
        }
        let wrong = shard.disks();
        let [better, right] = [OTHER, KEY].map(|key| {
            put(&mut shard, key, Some("lost"), &ALL);
            shard.disks()
        });
        shard.roll_back(&ALL, &wrong);
        assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
        [Some("anew"), None].into_iter().for_each(|it| put(&mut shard, KEY, it, &ALL));
        collect_among(&mut shard, &ALL);
        shard.roll_back(&ALL, &shard.disks());
        shard.roll_back(&[D, E], &better);
        if is_cut_short {
            let mut redo = shard.salvage_with(crate::REDO, &ALL);
            let fences = shard.next_orders(&mut redo, &ALL);
            shard.obey(&fences, &ALL);
        } else {
            redo_salvage(&mut shard);
        }
        shard.roll_back(&ALL, &shard.disks());
        shard.roll_back(&[D, E], &right);
        assert_lost_in_a_redo(shard);
    }
}

#[test]
fn a_key_whose_delete_was_forgotten_before_the_salvage_is_in_doubt() {
    let mut shard = crate::tombstones::forgotten();
    shard.roll_back(&ALL, &shard.disks());
    assert_eq!(shard.operate(Salvage, &ALL_BUT_E), Step::Done);
    [Some("anew"), None].into_iter().for_each(|it| put(&mut shard, OTHER, it, &ALL_BUT_E));
    collect_among(&mut shard, &ALL_BUT_E);
    shard.roll_back(&ALL, &shard.disks());
    assert_lost_in_a_redo(shard);
}

#[test]
fn a_salvage_asks_about_a_forgotten_delete_that_a_mistake_has_undone() {
    let mut shard = Script::serving(5, 4);
    let wrong = shard.disks();
    assert_eq!(shard.delete(0, &ALL), WRITTEN);
    collect_among(&mut shard, &ALL);
    let right = shard.disks();
    shard.roll_back(&ALL, &wrong);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    shard.roll_back(&ALL, &shard.disks());
    shard.roll_back(&ALL_BUT_E, &right);
    mend(&mut shard);
    assert!(crate::is_lost(&mut shard, KEY));
}

#[test]
fn no_other_choice_redoes_a_salvage() {
    let mut shard = Script::serving(5, 4);
    let backups = shard.disks();
    assert_eq!(shard.write(0, "unwanted", &ALL), WRITTEN);
    let unrestored = shard.disks();
    shard.roll_back(&ALL, &backups);
    for goal in [Salvage, Stop] {
        assert_eq!(shard.operate(goal, &ALL), Step::Done);
    }
    shard.roll_back(&ALL, &shard.disks());
    shard.roll_back(&[E], &unrestored);
    let mut choices = SalvageChoices {
        redo: None,
        mistakes: Mistakes::Since(0),
        despite_stop: true,
        keep_other_history: Some(true),
        accept_loss: true,
        revive_deleted: true,
        despite_missing_disks: true,
    };
    assert_eq!(shard.objections(choices, &ALL), [Objection::OlderDisksHaveMore(vec![E])]);
    choices.redo = Some(false);
    let mut salvage = shard.salvage_with(choices, &ALL);
    assert_eq!(shard.carry_on(&mut salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&ALL), value("old"));
}

#[test]
fn files_that_a_mistake_could_not_read_count_as_having_missed_it() {
    let mut shard = Script::new(Script::serving(5, 4).membership().clone());
    assert_eq!(shard.operate(Init, &ALL), Step::Done);
    let wrong = shard.disks();
    assert!(shard.write(5, "unread", &ALL).is_success());
    let unread = shard.disks();
    shard.roll_back(&ALL, &wrong);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    let other = shard.submit(Operation::write(b"other", 1, Some(b"value")));
    assert!(shard.finish(other, &ALL).is_success());
    let mut erasure = Procedure::erase(shard.membership(), 0, Prefixes::from_iter(["gone:"]));
    assert_eq!(shard.carry_on(&mut erasure, &ALL), Step::Done);
    shard.roll_back(&ALL, &shard.disks());
    for node in ALL_BUT_E {
        let mended = without_stamps(unread[usize::from(node)].clone());
        shard.restart(node, [shard.disk(node), mended].concat());
    }
    mend(&mut shard);
    assert_eq!(shard.read(&ALL), value("unread"));
}

#[test]
fn a_salvage_asks_before_it_prefers_a_notarys_memory_of_a_mistake_to_every_disk() {
    let mut shard = Script::with_notaries([0, 0, 0, 1, 2]);
    let (right, members) = (shard.disks(), shard.membership().members().to_vec());
    members.iter().for_each(|&node| shard.restart(node, EMPTY));
    assert_eq!(shard.operate(Salvage, &members), Step::Done);
    NOTARIES[1..].iter().for_each(|&node| shard.restart(node, EMPTY));
    shard.roll_back(&ALL, &right);
    assert_eq!(shard.carry_on(&mut crate::salvage_as_asked(&shard), &members), Step::Done);
    assert!(crate::is_lost(&mut shard, KEY));
}

#[test]
fn a_damaged_disk_revives_no_key_that_was_deleted_in_the_latest_epoch() {
    let mut shard = Script::serving(5, 4);
    let damaged = without_stamps(shard.disk(E));
    assert_eq!(shard.delete(0, &ALL), WRITTEN);
    collect_among(&mut shard, &ALL);
    shard.roll_back(&ALL, &shard.disks());
    shard.restart(E, damaged);
    assert_eq!(shard.objections(SalvageChoices::default(), &ALL), []);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&ALL), value("nil"));
}

#[track_caller]
fn assert_lost_in_a_redo(mut shard: Script) {
    redo_salvage(&mut shard);
    assert!(crate::is_lost(&mut shard, KEY));
}

fn erase(shard: &mut Script) {
    let mut erasure = Procedure::erase(shard.membership(), 0, Prefixes::from_iter([KEY]));
    assert_eq!(shard.carry_on(&mut erasure, &ALL), Step::Done);
}

/// Leaves the ledger the past that it would have had from these conclusions of release 0.4.
fn upgrade(shard: &mut Script, conclusions: serde_json::Value) {
    let ledgers = slice::from_mut(&mut shard.ledger);
    Arc::<Past>::default().share(ledgers);
    let log = legacy::log_of_ledgers(ledgers, vec![serde_json::from_value(conclusions).unwrap()]);
    Past::default().with_epochs(log).share(ledgers);
}

#[test]
fn a_damaged_disk_of_a_mistaken_salvage_replaces_no_higher_version_unasked() {
    assert_asks_about_a_mistake_seen_by(|_, mistaken| without_stamps(mistaken));
}

#[test]
fn nor_does_a_whole_disk_that_had_begun_to_recover_from_the_mistake() {
    assert_asks_about_a_mistake_seen_by(|shard, _| {
        shard.recover(E, &[A, B]);
        let (epoch, mut disk) = (shard.ledger.last_ballot(), shard.disk(E));
        disk.retain(|it| !matches!(it.1, Entry::Stamp(stamp) if stamp.epoch == epoch));
        disk
    });
}

/// `disk_of_e` is given what E had after the mistake, and a shard in which E has then restarted on its first disk.
fn assert_asks_about_a_mistake_seen_by(disk_of_e: fn(&mut Script, Image) -> Image) {
    let mut shard = Script::serving(5, 4);
    let first = shard.disk(E);
    assert_eq!(shard.write(1, "one", &ALL), WRITTEN);
    [Stop, Resume].into_iter().for_each(|it| assert_eq!(shard.operate(it, &ALL), Step::Done));
    let old = shard.disks();
    assert_eq!(shard.write(3, "three", &ALL), WRITTEN);
    let right = shard.disks();
    shard.roll_back(&ALL, &old);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.write(2, "two", &ALL), WRITTEN);
    let mistaken = shard.disk(E);
    shard.restart(E, first);
    let disk = disk_of_e(&mut shard, mistaken);

    shard.roll_back(&ALL, &right);
    shard.restart(E, disk);
    let choices = SalvageChoices { accept_loss: true, ..SalvageChoices::default() };
    assert_eq!(shard.objections(choices, &ALL), [Objection::OlderDisksHaveMore(ALL_BUT_E.into())]);
    mend(&mut shard);
    assert_eq!(shard.read(&ALL), value("three"));
}
