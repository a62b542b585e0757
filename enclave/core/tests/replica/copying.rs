use super::*;

const COPY: Action = Action::Copy { membership: 0 };

#[test]
fn an_order_of_a_move_is_ignored_under_another_membership() {
    let mut rig = Rig::serving(ME, &[]);
    rig.obey(3, Action::Confirm { membership: 1 });
    rig.obey(4, Action::Copy { membership: 1 });
    assert_eq!((rig.report().obeyed, rig.replica.is_copying()), (0, false));
}

#[test]
fn a_new_membership_ends_a_copy() {
    let mut rig = Rig::serving(ME, &[]);
    rig.obey(3, COPY);
    assert!(rig.replica.is_copying());
    assert!(rig.replica.adopt(&membership().preparing_for(membership().side()).unwrap()));
    assert!(!rig.replica.is_copying());
}

/// The operator repeats its order at every step, and a large copy takes many.
#[test]
fn only_a_higher_ballot_begins_a_copy_again() {
    let (mut rig, mut peers) = (Rig::serving(ME, &[]), [(1, Rig::serving(1, &[record(1)]))]);
    rig.obey(3, COPY);
    for _ in 0..10 {
        rig.obey(4, COPY);
        rig.obey(3, COPY);
        rig.exchange(&mut peers);
        assert_ne!(rig.report().obeyed, 3);
    }
    rig.obey(4, COPY);
    assert_eq!((rig.report().obeyed, rig.replica.is_copying()), (4, false));
}

#[test]
fn a_log_that_may_lack_records_does_not_count_for_a_copy() {
    let mut peers = [(1, Rig::serving(1, &[record(1)]))];
    let mut rig = Rig::serving(ME, &[record(1)]);
    rig.obey(3, COPY);
    for (may_lack_records, is_behind) in [(true, false), (false, true), (false, false)] {
        (rig.disk.may_lack_records, rig.disk.is_behind) = (may_lack_records, is_behind);
        (0..10).for_each(|_| rig.exchange(&mut peers));
        assert_eq!(rig.replica.is_copying(), may_lack_records || is_behind);
    }
}

#[test]
fn a_replica_asks_for_no_page_while_its_disk_is_behind() {
    let (mut rig, peers) = (Rig::recovering(ME, &[]), [1, 2].map(|it| (it, Rig::serving(it, &[]))));
    for is_backlogged in [true, false] {
        rig.disk.is_backlogged = is_backlogged;
        rig.poll(&peers);
        assert_eq!(rig.asked.is_empty(), is_backlogged);
    }
}

#[test]
fn compaction_counts_a_register_once_while_a_newer_record_is_copied_over_it() {
    let newer = Record::new(KEY, tag(2), Some(&[0; 100]));
    let mut peers = [1, 2].map(|it| (it, Rig::serving(it, std::slice::from_ref(&newer))));
    let mut rig = Rig::recovering(ME, &[record(1)]);
    while rig.disk.appended.get() == 0 {
        rig.exchange(&mut peers);
    }
    let usage = rig.replica.live_usage();
    assert!(!rig.replica.is_serving());
    assert_eq!((usage.registers, usage.bytes), (1, newer.size_bytes() as u64));
}

#[test]
fn a_replica_whose_disk_was_not_flushed_serves_only_once_that_is_made_good() {
    let mut peers = [1, 2].map(|it| (it, Rig::serving(it, &[record(1)])));
    let mut rig = Rig::recovering_at(ME, &[record(1)], 1);
    (0..20).for_each(|_| rig.exchange(&mut peers));
    assert!(!rig.replica.is_serving());
    rig.disk.appended.set(1);
    rig.exchange(&mut peers);
    assert!(rig.replica.is_serving());
}

#[test]
fn compaction_leaves_room_for_what_has_been_copied_so_far_and_none_for_a_notary() {
    let other = Record::new(b"other", tag(1), None);
    let mut peers = [1, 2].map(|it| (it, Rig::serving(it, std::slice::from_ref(&other))));
    for (disk, expected) in [(&[][..], (0, 1)), (&[record(1)], (2, 2))] {
        let mut rig = Rig::recovering(ME, disk);
        (0..3).for_each(|_| rig.exchange(&mut peers));
        assert_eq!((rig.report().usage.registers, rig.replica.live_usage().registers), expected);
    }

    let mut notary = Rig::serving(5, &[]);
    notary.store(&record(1));
    assert_eq!(notary.replica.live_usage().registers, 0);
}

#[test]
fn a_replica_turns_to_the_notaries_when_the_replicas_keep_failing_it() {
    let peers = [1, 2, 5, 6].map(|it| (it, Rig::serving(it, &[])));
    let mut rig = Rig::recovering(ME, &[]);
    let asks_a_notary = |_| membership().is_notary(rig.refuse_next_pull(&peers));
    assert_eq!((0..10).position(asks_a_notary), Some(4));
}

#[test]
fn a_replica_moves_on_from_a_witness_that_has_failed_it() {
    let peers = [1, 2].map(|it| (it, Rig::serving(it, &[])));
    let mut rig = Rig::recovering(ME, &[]);
    assert_ne!(rig.refuse_next_pull(&peers), rig.refuse_next_pull(&peers));
}

#[test]
fn a_replica_catches_up_from_each_peer_that_differs_in_turn() {
    let peers = [1, 2].map(|it| (it, Rig::serving(it, &[record(1)])));
    let mut rig = Rig::serving(ME, &[]);
    let first = rig.refuse_next_pull(&peers);
    rig.poll(&peers);
    rig.now += 5_000_000;
    assert_ne!(rig.refuse_next_pull(&peers), first);
}

#[test]
fn a_recovery_names_its_epoch_before_it_commits() {
    let mut rig = Rig::recovering(ME, &[]);
    rig.catch_up(&mut [1, 2].map(|node| (node, Rig::serving(node, &[record(1)]))));
    assert_eq!(rig.disk.committed_epoch.get(), EPOCH);
}

#[test]
fn only_a_salvage_has_the_disk_keep_its_unread_files() {
    use pawl_core::{Abandoned, Keep, Kept, Standing};
    for (keep, is_unread, is_kept) in [
        (Keep::Never, true, false),
        (Keep::IfUnread, false, false),
        (Keep::IfUnread, true, true),
        (Keep::Always, false, true),
    ] {
        let mut rig = Rig::recovering(ME, &[record(1)]);
        rig.disk.has_unread_files = is_unread;
        let abandoned = Abandoned { keep, ..Default::default() };
        rig.obey(EPOCH, Action::Fence { opened: 0, abandoned });
        assert_eq!(rig.disk.kept.get(), is_kept.then_some(Kept { salvage: EPOCH, is_unread }));
        let is_fenced = matches!(rig.report().standing, Standing::Fenced { .. });
        assert!(is_fenced, "it offers its records though its disk has yet to be kept");
    }
}
