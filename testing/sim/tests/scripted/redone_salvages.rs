//! What a redo makes of two histories, and the disks that are kept for it.

use pawl_core::{Action, Failure, NodeId, Order, Outcome, Prefixes, Record, Tag, Test, Write};
use pawl_operator_core::Goal::{Resume, Salvage, Stop};
use pawl_operator_core::{Mistakes, Objection, Procedure, Removals, SalvageChoices, Step};
use pawl_sim::Image;
use pawl_sim::script::*;

use crate::changes::{put_if, run};
use crate::mistaken_salvages::open_an_epoch;
use crate::tombstones::{ALL_BUT_E, OTHER, collect_among, get, put};
use crate::{REDO, WRITTEN, is_lost, redo_salvage, value};

const LOST: Outcome = Outcome::Failed(Failure::Lost);
const NO_REDO: SalvageChoices = SalvageChoices { redo: Some(false), ..REDO };

/// A version, and a value or a delete.
type Written = Option<(u64, Option<&'static str>)>;

#[test]
fn equal_keys_stay_the_higher_version_wins_and_the_rest_are_lost() {
    let set = |version, text| Some((version, Some(text)));
    for (lost, since, expected) in [
        (None, None, value("old")),
        (set(0, "same"), set(0, "same"), value("same")),
        (Some((0, None)), Some((0, None)), value("nil")),
        (set(0, "lost"), None, None),
        (Some((0, None)), None, None),
        (None, set(0, "since"), None),
        (set(0, "lost"), Some((0, None)), None),
        (set(2, "lost"), None, value("lost")),
        (set(2, "lost"), set(0, "since"), value("lost")),
        (Some((2, None)), set(1, "since"), value("nil")),
        (set(2, "lost"), set(3, "since"), value("since")),
        (set(2, "same"), set(2, "same"), value("same")),
        (set(2, "lost"), set(2, "since"), None),
    ] {
        for forgets_deletes in [false, true] {
            let mut shard = two_histories(lost, since, forgets_deletes);
            redo_salvage(&mut shard);
            let found = (shard.read(&ALL), is_lost(&mut shard, KEY));
            assert_eq!(found, (expected.clone(), expected.is_none()), "{lost:?} and {since:?}");
        }
    }
}

/// Rivals outbid its store, and then its second query, which finds a tag with no value.
#[test]
fn a_plain_write_mends_a_lost_register_though_it_is_outbid() {
    let mut shard = two_histories(Some((0, Some("lost"))), None, false);
    redo_salvage(&mut shard);
    let slow = shard.begin_write(0, "mended", &ALL);
    assert_eq!(run(shard.at_time(1 << 30), put_if(Test::Absent, "rival"), &ALL), LOST);
    shard.deliver_for(slow, Round::Store, &ALL);
    assert_eq!(run(shard.at_time(1 << 31), put_if(Test::Absent, "rival"), &ALL), LOST);
    assert!(shard.finish(slow, &ALL).is_success());
    assert_eq!(shard.read(&ALL), value("mended"));
}

/// E is off through the restore, and comes back with a version from after the backup.
#[test]
fn a_redo_undoes_a_restore_only_on_the_operators_word() {
    for has_recovered in [false, true] {
        let mut shard = Script::serving(5, 4);
        let backup = shard.disks();
        assert_eq!(shard.write(2, "after the backup", &ALL), WRITTEN);
        shard.roll_back(&ALL_BUT_E, &backup);
        shard.ledger.allow_restore();
        assert_eq!(shard.operate(Salvage, &ALL_BUT_E), Step::Done);
        if has_recovered {
            shard.restart(E, shard.disk(E));
            shard.connect(&ALL);
        }
        shard.roll_back(&ALL, &shard.disks());
        assert_eq!(shard.objections(REDO, &ALL), [Objection::RedoUndoesRestore(vec![E])]);
        for (keeps, expected) in [(false, "old"), (true, "after the backup")] {
            let mut shard = shard.clone();
            let choices = SalvageChoices { keep_other_history: Some(keeps), ..REDO };
            assert_eq!(shard.objections(choices, &ALL), []);
            let mut salvage = shard.salvage_with(choices, &ALL);
            assert_eq!(shard.carry_on(&mut salvage, &ALL), Step::Done);
            assert_eq!(shard.read(&ALL), value(expected));
        }
    }
}

/// The restore is an ordinary salvage, as without `--accept-old-folder` or under an earlier release. E is off through it.
#[test]
fn a_redo_undoes_no_salvage_before_the_last_unasked() {
    for (has_recovered, is_elsewhere) in
        [(false, false), (true, false), (false, true), (true, true)]
    {
        let mut shard = Script::serving(5, 4);
        let backup = shard.disks();
        assert_eq!(shard.write(2, "after the backup", &ALL), WRITTEN);
        shard.roll_back(&ALL_BUT_E, &backup);
        assert_eq!(shard.operate(Salvage, &ALL_BUT_E), Step::Done);
        let restore = shard.ledger.last_ballot();
        if has_recovered {
            shard.restart(E, shard.disk(E));
            shard.connect(&ALL);
        }
        shard.roll_back(&ALL, &shard.disks());

        // The last salvage is of another shard, or is cut short as soon as it has its ballot.
        let mut other = shard.clone();
        other.step(&mut other.procedure(Salvage), &ALL_BUT_E);
        if !is_elsewhere {
            shard.ledger = other.ledger.clone();
        }
        let last = Mistakes::last_of(&[shard.ledger.clone(), other.ledger]);
        let asked = shard.objections(SalvageChoices { mistakes: last, ..REDO }, &ALL);
        assert_eq!(asked, [Objection::RedoUndoesEarlierSalvage(restore, vec![E])]);

        for (since, expected) in [(last.first(), "old"), (restore, "after the backup")] {
            let mut shard = shard.clone();
            let choices = SalvageChoices { mistakes: Mistakes::Since(since), ..REDO };
            assert_eq!(shard.objections(choices, &ALL), []);
            let mut salvage = shard.salvage_with(choices, &ALL);
            assert_eq!(shard.carry_on(&mut salvage, &ALL), Step::Done);
            assert_eq!(shard.read(&ALL), value(expected));
        }
    }
}

#[test]
fn a_redo_is_not_itself_taken_for_the_last_salvage() {
    let mut shard = two_histories(Some((2, Some("lost"))), None, false);
    let last = |it: &Script| Mistakes::last_of(std::slice::from_ref(&it.ledger));
    let choices = SalvageChoices { mistakes: last(&shard), ..REDO };
    assert_eq!(shard.objections(choices, &ALL), []);
    let mut salvage = shard.salvage_with(choices, &ALL);
    let orders = shard.next_orders(&mut salvage, &ALL);
    assert_eq!(last(&shard), choices.mistakes);
    shard.obey(&orders, &ALL);
    assert_eq!(shard.carry_on(&mut salvage, &ALL), Step::Done);
    assert_eq!((last(&shard), shard.read(&ALL)), (choices.mistakes, value("lost")));
}

#[test]
fn a_key_that_the_other_history_never_had_is_not_in_dispute() {
    let (mut shard, right) = mistaken(None, false);
    put(&mut shard, OTHER, Some("new"), &ALL);
    cut_power_with(&mut shard, &[D, E], &right);
    redo_salvage(&mut shard);
    assert_eq!(get(&mut shard, OTHER, &ALL), value("new"));
}

#[test]
fn nor_is_one_of_which_it_has_only_an_earlier_write() {
    let mut shard = Script::serving(5, 4);
    let old = shard.disks();
    put(&mut shard, KEY, Some("later"), &ALL);
    cut_power_with(&mut shard, &[], &old);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    cut_power_with(&mut shard, &[D, E], &old);
    redo_salvage(&mut shard);
    assert_eq!(shard.read(&ALL), value("later"));
}

#[test]
fn nor_is_a_write_that_a_stop_left_out() {
    let mut shard = Script::serving(5, 4);
    shard.begin_write(5, "abandoned", &ALL);
    shard.deliver(Round::Store, &[E]);
    shard.lose_messages();
    [Stop, Resume].into_iter().for_each(|it| assert_eq!(shard.operate(it, &ALL_BUT_E), Step::Done));
    cut_power_with(&mut shard, &[], &[]);
    redo_salvage(&mut shard);
    assert_eq!(shard.read(&ALL), value("old"));
}

#[test]
fn the_operator_is_given_what_each_history_had() {
    let shard = two_histories(Some((2, Some("lost"))), Some((2, None)), false);
    let [dispute] = shard.disputes(REDO, &ALL).try_into().unwrap();
    let had = Vec::from_iter(dispute.had.iter().map(|it| (it.tag().version, it.value())));
    assert_eq!(had, [(2, None), (2, Some(&b"lost"[..]))]);
}

#[test]
fn a_lost_key_refuses_a_retired_version_and_takes_its_own() {
    for version in [1, 2] {
        let mut shard = two_histories(Some((version, Some("lost"))), Some((version, None)), false);
        redo_salvage(&mut shard);
        (0..version).for_each(|lower| assert_eq!(shard.write(lower, "retired", &ALL), LOST));
        assert_eq!(shard.clone().write(version + 1, "next", &ALL), WRITTEN);
        assert_eq!(shard.write(version, "lost", &ALL), WRITTEN);
        assert_eq!(shard.write(version, "other", &ALL), Outcome::Stale { version });
        assert_eq!(shard.read(&ALL), value("lost"));
    }
}

#[test]
fn a_lost_key_passes_no_condition_and_is_known_to_be_lost_while_a_member_is_away() {
    let mut shard = two_histories(Some((0, Some("lost"))), None, false);
    redo_salvage(&mut shard);
    assert_eq!(run(&mut shard, put_if(Test::Absent, "mine"), &ALL_BUT_E), LOST);
    let read = shard.begin_read();
    assert_eq!(shard.finish(read, &[A, B]), LOST);
    assert_eq!(shard.write(0, "anew", &ALL_BUT_E), WRITTEN);
}

#[test]
fn a_lost_key_stays_lost_whichever_disks_return() {
    let mut shard = two_histories(Some((0, Some("lost"))), None, false);
    let before = shard.disks();
    redo_salvage(&mut shard);
    shard.roll_back(&[E], &before);
    shard.recover(E, &[A, B]);
    put(&mut shard, OTHER, None, &ALL);
    collect_among(&mut shard, &ALL);
    open_an_epoch(&mut shard);
    for choices in [SalvageChoices::default(), NO_REDO, REDO] {
        cut_power_with(&mut shard, &[A, B, E], &before);
        salvage(&mut shard, choices);
        assert!(is_lost(&mut shard, KEY));
    }
}

#[test]
fn a_version_does_not_win_over_one_that_may_follow_a_reset() {
    for knows_the_reset in [true, false] {
        let (mut shard, right) = mistaken(Some((9, Some("too high"))), false);
        let mut copy = shard.ledger.clone();
        crate::reset_to_version_1(&mut shard);
        if !knows_the_reset {
            copy.follow(&shard.reports(&ALL));
            shard.ledger = copy;
        }
        cut_power_with(&mut shard, &[D, E], &right);
        assert_eq!(shard.objections(SalvageChoices::default(), &ALL), []);
        redo_salvage(&mut shard);
        assert_eq!(shard.read(&ALL), value("reset").filter(|_| knows_the_reset));
        assert_eq!(is_lost(&mut shard, KEY), !knows_the_reset);
        assert_eq!(shard.write(8, "eight", &ALL), if knows_the_reset { WRITTEN } else { LOST });
    }
}

#[test]
fn a_redo_that_is_cut_short_at_any_step_can_be_run_again() {
    for (lost, expected) in [((2, Some("lost")), value("lost")), ((0, None), None)] {
        for steps in 1.. {
            let mut shard = two_histories(Some(lost), None, true);
            let (mut redo, mut is_vouched) = (shard.salvage_with(REDO, &ALL), false);
            for _ in 0..steps {
                let orders = shard.next_orders(&mut redo, &ALL);
                is_vouched = orders[0].1.action.is_vouch();
                shard.obey(&orders[..if is_vouched { 0 } else { ALL.len() }], &ALL);
            }
            cut_power_with(&mut shard, &[], &[]);
            redo_salvage(&mut shard);
            assert_eq!(shard.read(&ALL), expected, "after {steps} steps");
            if is_vouched {
                break;
            }
        }
    }
}

#[test]
fn outcomes_that_take_many_orders_all_arrive() {
    let mut shard = Script::serving_with_buckets(64);
    let (wrong, keys) = (shard.disks(), Vec::from_iter((0..100).map(|it| [it])));
    for key in &keys {
        assert!(run(&mut shard, Write::new(key, 1, Some(&[key[0]; 4000])), &ALL).is_success());
    }
    let right = shard.disks();
    cut_power_with(&mut shard, &ALL, &wrong);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    cut_power_with(&mut shard, &[E], &right);
    redo_salvage(&mut shard);
    for key in keys {
        assert_eq!(get(&mut shard, &key, &[A, B]).unwrap().as_bytes(), [key[0]; 4000]);
    }
}

#[test]
fn a_disk_that_has_recovered_from_the_mistake_is_kept_for_a_redo_and_not_asked_about() {
    let mut shard = rejoined();
    cut_power_with(&mut shard, &[], &[]);
    assert_eq!(shard.objections(SalvageChoices::default(), &ALL), []);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(redone(shard), value("lost"));
}

#[test]
fn so_is_one_that_was_left_out_by_a_mistaken_answer() {
    let mut shard = two_histories(Some((2, Some("lost"))), None, false);
    let objections = shard.objections(SalvageChoices::default(), &ALL);
    assert_eq!(objections, [Objection::OlderDisksHaveMore(vec![D, E])]);
    salvage(&mut shard, NO_REDO);
    assert_eq!((shard.read(&ALL), keepers(&shard)), (value("old"), vec![D, E]));
    assert_eq!(redone(shard), value("lost"));
}

#[test]
fn a_disk_that_was_kept_for_an_earlier_salvage_wins_nothing_and_disputes_no_later_write() {
    for version in [0, 2] {
        let (mut shard, unrestored) = mistaken(Some((version, Some("unwanted"))), false);
        shard.roll_back(&[E], &unrestored);
        shard.recover(E, &[A, B]);
        put(&mut shard, KEY, Some("since"), &ALL);
        let right = shard.disks();
        cut_power_with(&mut shard, &[], &[]);
        assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
        cut_power_with(&mut shard, &[A, B], &right);
        redo_salvage(&mut shard);
        assert_eq!(shard.read(&ALL), value("since").filter(|_| version == 0));
    }
}

/// The first redo finds the key equal, and so leaves it a tag below that of the value in between.
#[test]
fn a_second_mistake_does_not_pass_an_older_value_off_as_the_later() {
    for first in [Some("old"), None] {
        let mut shard = Script::serving(5, 4);
        let [wrong, between, right] = [first, Some("between"), first].map(|text| {
            write(&mut shard, Some((0, text)), false);
            shard.disks()
        });
        let mut right = right;
        for wrong in [wrong, between] {
            cut_power_with(&mut shard, &ALL, &wrong);
            assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
            cut_power_with(&mut shard, &[D, E], &right);
            redo_salvage(&mut shard);
            // Without the disks that the first redo has kept.
            right = shard.disks();
            right.iter_mut().for_each(|disk| disk.retain(|it| it.0 == 0));
        }
        assert!(is_lost(&mut shard, KEY));
    }
}

#[test]
fn no_disk_is_kept_that_missed_only_a_resume() {
    let mut shard = Script::serving(5, 4);
    let old = shard.disks();
    open_an_epoch(&mut shard);
    cut_power_with(&mut shard, &[D, E], &old);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert!(keepers(&shard).is_empty());
}

#[test]
fn kept_disks_go_only_at_the_operators_word() {
    let ways: [fn(&mut Script); 2] = [
        |shard| {
            cut_power_with(shard, &[], &[]);
            salvage(shard, NO_REDO);
        },
        |shard| {
            let (incarnation, ballot) =
                (shard.reports(&[A])[0].1.incarnation, shard.ledger.last_ballot());
            shard.obey(
                &[(A, Order { shard: 0, incarnation, ballot, action: Action::Discard })],
                &ALL,
            );
        },
    ];
    for discard in ways {
        let mut shard = rejoined();
        erase(&mut shard);
        assert_eq!(keepers(&shard), [E]);
        discard(&mut shard);
        assert!(keepers(&shard).is_empty());
    }
}

#[test]
fn a_later_salvage_brings_back_nothing_that_a_restore_of_running_nodes_dropped() {
    let mut shard = Script::serving(5, 4);
    let (backup, folder) = (shard.disks(), shard.ledger.clone());
    write(&mut shard, Some((2, Some("dropped"))), false);
    let later = shard.disks();
    shard.ledger = folder;
    cut_power_with(&mut shard, &ALL, &backup);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);

    cut_power_with(&mut shard, &[D, E], &later);
    let unsaid = SalvageChoices::default();
    assert_eq!(shard.objections(unsaid, &ALL), [Objection::OlderDisksHaveMore(vec![D, E])]);
    salvage(&mut shard, NO_REDO);
    assert_eq!(shard.read(&ALL), value("old"));
}

/// So it is with a salvage by release 0.5.0, and with a folder whose manifest had no room for the record.
#[test]
fn a_salvage_with_no_record_gets_one_before_a_move_can_hide_what_it_lacked() {
    let mut shard = Script::serving(5, 4);
    cut_power_with(&mut shard, &[], &[]);
    assert_eq!(shard.operate(Salvage, &ALL_BUT_E), Step::Done);
    let ledgers = std::slice::from_mut(&mut shard.ledger);
    Removals::default().add_to(Default::default(), ledgers);
    let once_it_has_left = |shard: &Script| shard.ledger.lacked_disks(|it| it != E).len();
    assert_eq!(once_it_has_left(&shard), 0);
    assert_eq!(shard.operate(Stop, &ALL_BUT_E), Step::Done);
    assert_eq!(once_it_has_left(&shard), 1);
}

#[test]
fn a_blank_disk_counts_as_blank_though_the_salvage_left_it_out_for_a_cut_link() {
    let mut shard = Script::serving(5, 4);
    let right = shard.disks();
    cut_power_with(&mut shard, &[E], &vec![EMPTY; 5]);
    shard.cuts = Vec::from_iter(ALL_BUT_E.map(|it| (it, E)));
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    cut_power_with(&mut shard, &[A, B], &right);
    assert_eq!(shard.objections(REDO, &ALL), []);
}

#[test]
fn a_redo_asks_for_a_disk_that_was_blank_unless_it_has_a_read_quorum_of_others() {
    let mut shard = Script::serving(5, 4);
    let right = shard.disks();
    cut_power_with(&mut shard, &[C, D, E], &vec![EMPTY; 5]);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    cut_power_with(&mut shard, &[C], &right);
    let lacks = |shard: &Script| {
        shard.objections(REDO, &ALL).into_iter().find_map(|it| match it {
            Objection::RedoLacksDisks(_, nodes) => Some(nodes),
            _ => None,
        })
    };
    assert_eq!(lacks(&shard), Some(vec![D, E]));
    shard.roll_back(&[D], &right);
    assert_eq!(lacks(&shard), None);
}

#[test]
fn a_disk_that_has_missed_an_erasure_too_is_kept() {
    let (mut shard, right) = mistaken(Some((2, Some("lost"))), false);
    erase(&mut shard);
    open_an_epoch(&mut shard);
    shard.roll_back(&[E], &right);
    shard.recover(E, &[A, B]);
    assert!(shard.is_serving(E) && keepers(&shard) == [E]);
}

#[test]
fn a_lift_that_an_earlier_release_never_vouched_for_is_undone() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.write(3, "three", &ALL), WRITTEN);
    cut_power_with(&mut shard, &[], &[]);
    crate::abandon_salvage(&mut shard);
    let retired = Record::new(KEY, Tag { epoch: 1, version: 2, ..Tag::NONE }, Some(b"two"));
    let lifted = vec![(0, pawl_core::Entry::Keep(retired.lifted(shard.ledger.last_ballot())))];
    cut_power_with(&mut shard, &[], &[]);
    shard.restart(E, lifted);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&[A, E]), value("three"));
}

#[test]
fn one_that_it_did_vouch_for_stands() {
    let (mut shard, _) = mistaken(None, false);
    let revived = Record::new(KEY, Tag { epoch: 1, version: 2, ..Tag::NONE }, Some(b"two"));
    let lifted = vec![(0, pawl_core::Entry::Keep(revived.lifted(shard.ledger.last_ballot())))];
    cut_power_with(&mut shard, &[], &[]);
    shard.restart(E, lifted);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&[A, B]), value("two"));
}

/// A salvage has lost this write. Also returns the disks that have it.
fn mistaken(lost: Written, forgets_deletes: bool) -> (Script, Vec<Image>) {
    let mut shard = Script::serving(5, 4);
    let wrong = shard.disks();
    write(&mut shard, lost, forgets_deletes);
    let right = shard.disks();
    cut_power_with(&mut shard, &ALL, &wrong);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    (shard, right)
}

/// The shard is halted, and D and E have the disks that the mistake went without.
fn two_histories(lost: Written, since: Written, forgets_deletes: bool) -> Script {
    let (mut shard, right) = mistaken(lost, forgets_deletes);
    write(&mut shard, since, forgets_deletes);
    cut_power_with(&mut shard, &[D, E], &right);
    shard
}

/// E was away for a mistaken salvage, with the only copy of version 2, and has recovered since.
fn rejoined() -> Script {
    let (mut shard, right) = mistaken(Some((2, Some("lost"))), false);
    shard.roll_back(&[E], &right);
    shard.recover(E, &[A, B]);
    assert_eq!(shard.read(&[A, E]), value("old"));
    shard
}

fn write(shard: &mut Script, written: Written, forgets_deletes: bool) {
    if let Some((version, text)) = written {
        assert!(run(shard, Write::new(KEY, version, text.map(str::as_bytes)), &ALL).is_success());
    }
    forgets_deletes.then(|| collect_among(shard, &ALL));
}

/// These nodes come back on those disks, and the rest on their own.
fn cut_power_with(shard: &mut Script, nodes: &[NodeId], disks: &[Image]) {
    shard.roll_back(&ALL, &shard.disks());
    shard.roll_back(nodes, disks);
}

fn salvage(shard: &mut Script, choices: SalvageChoices) {
    let mut salvage = shard.salvage_with(choices, &ALL);
    assert_eq!(shard.carry_on(&mut salvage, &ALL), Step::Done);
}

fn redone(mut shard: Script) -> Option<String> {
    cut_power_with(&mut shard, &[], &[]);
    redo_salvage(&mut shard);
    shard.read(&ALL)
}

fn erase(shard: &mut Script) {
    let mut erasure = Procedure::erase(shard.membership(), 0, Prefixes::from_iter([OTHER]));
    assert_eq!(shard.carry_on(&mut erasure, &ALL), Step::Done);
}

fn keepers(shard: &Script) -> Vec<NodeId> {
    shard.reports(&ALL).iter().filter(|it| it.1.has_kept).map(|it| it.0).collect()
}
