//! What a salvage lists of a revoked password's writes.

use pawl_core::{Authorship, Entry, NodeId, PasswordId, Record, Tag, Write};
use pawl_operator_core::Goal::Salvage;
use pawl_operator_core::Step;
use pawl_sim::Image;
use pawl_sim::script::*;

use crate::mistaken_salvages::open_an_epoch;
use crate::{WRITTEN, value};

const REVOKED: PasswordId = 7;
const AUTHORSHIP: Authorship = Authorship { password: REVOKED, time: 1 };

#[test]
fn a_write_that_the_shard_dropped_is_listed_if_its_old_disk_is_used() {
    let (mut shard, old) = with_a_dropped_write();
    shard.roll_back(&ALL, &shard.disks());
    assert_eq!(listed(&shard, &ALL), []);

    shard.restart(E, old);
    assert_eq!(listed(&shard, &ALL), [(2, vec![E])]);
    assert_eq!(listed(&shard, &[A, B, C, D]), []);
    assert_eq!(shard.revivals(crate::REDO, REVOKED + 1, &ALL), []);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&ALL), value("two"));
}

#[test]
fn a_redo_does_not_let_it_win_from_an_old_disk_or_a_mended_file() {
    for is_a_mended_file in [false, true] {
        let (mut shard, old) = with_a_dropped_write();
        shard.roll_back(&ALL, &shard.disks());
        assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
        crate::unread_files::cut_power_and_mend(&mut shard, E, old.clone());
        (!is_a_mended_file).then(|| shard.restart(E, old));
        assert_eq!(listed(&shard, &ALL), []);
        shard.revoke(REVOKED);
        crate::redo_salvage(&mut shard);
        assert!(crate::is_lost(&mut shard, KEY));
    }
}

#[test]
fn it_is_not_listed_if_one_disk_has_a_later_write() {
    let (mut shard, old) = with_a_dropped_write();
    let before = shard.disks();
    assert_eq!(shard.write(3, "three", &ALL), WRITTEN);
    shard.restart(A, shard.disk(A));
    shard.roll_back(&[B, C, D], &before);
    shard.restart(E, old);
    assert_eq!(listed(&shard, &ALL), []);
}

#[test]
fn an_acknowledged_write_is_listed_only_if_a_read_quorum_lacks_it_and_nobody_remembers_it() {
    let mut shard = Script::serving(5, 4);
    let job = begin_revoked_write(&mut shard);
    assert!(shard.finish(job, &[A, B, C, D]).is_success());
    let disks = shard.disks();
    shard.roll_back(&[B, C, E], &disks);
    shard.restart(D, EMPTY);
    assert_eq!(listed(&shard, &ALL), []);
    shard.roll_back(&[A], &disks);
    assert_eq!(listed(&shard, &ALL), [(2, vec![A, B, C])]);
    shard.roll_back(&[D], &disks);
    assert_eq!(listed(&shard, &ALL), []);
}

#[test]
fn a_write_with_no_author_is_listed_unless_a_stamped_disk_has_it() {
    let mut shard = Script::serving(5, 4);
    let old = shard.disks();
    assert!(shard.write(1, "one", &ALL).is_success());
    let disk = shard.disk(E);
    shard.roll_back(&ALL, &old);
    shard.restart(E, disk.clone());
    assert_eq!(listed(&shard, &ALL), []);
    shard.restart(E, crate::without_stamps(disk));
    assert_eq!(listed(&shard, &ALL), [(1, vec![E])]);
}

#[test]
fn a_write_that_the_salvage_would_drop_is_not_listed() {
    let (mut shard, old) = with_a_dropped_write();
    open_an_epoch(&mut shard);
    shard.roll_back(&ALL, &shard.disks());
    shard.restart(E, old);
    assert_eq!(listed(&shard, &ALL), []);
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&ALL), value("one"));
}

#[test]
fn a_list_of_several_pages_is_whole() {
    for buckets in [1, 4] {
        let (mut shard, count) = (Script::serving_with_buckets(buckets), 9000_u32);
        let tag = Tag { epoch: 1, version: 1, ..Tag::NONE };
        let record = |it: u32| Record::written(&it.to_be_bytes(), tag, Some(b"v"), AUTHORSHIP);
        shard.roll_back(&ALL, &shard.disks());
        shard.restart(E, (0..count).map(|it| (0, Entry::Keep(record(it)))).collect());
        let keys =
            shard.revivals(crate::REDO, REVOKED, &ALL).into_iter().map(|it| it.record.key.to_vec());
        assert!(keys.eq((0..count).map(u32::to_be_bytes)));
    }
}

#[test]
fn a_replaced_process_cannot_finish_a_revoked_write_in_a_clone_safe_cluster() {
    let mut shard = with_a_revoked_write_at_e();
    let mut first = shard.clone_node(E);
    crate::clones::heal(&mut shard, &ALL);
    shard.revoke(REVOKED);
    shard.swap(&mut first);
    finish_by_sweeps(&mut shard);
    assert_eq!(shard.read(&[A, B]), value("one"));
}

#[test]
fn the_latest_life_still_finishes_it() {
    let mut shard = with_a_revoked_write_at_e();
    shard.revoke(REVOKED);
    finish_by_sweeps(&mut shard);
    assert_eq!(shard.read(&[A, B]), value("two"));
}

fn with_a_revoked_write_at_e() -> Script {
    let mut shard = crate::clones::serving(4);
    assert!(shard.write(1, "one", &ALL).is_success());
    // Their next catch-ups of their own are then seconds away.
    shard.connect(&ALL);
    let job = begin_revoked_write(&mut shard);
    shard.deliver(Round::Store, &[E]);
    shard.give_up(job);
    shard.lose_messages();
    shard
}

/// E tries twice, and the others may copy from it in between.
fn finish_by_sweeps(shard: &mut Script) {
    assert_eq!((shard.sweep(E), shard.sweep(E)), (0, 1));
    for _ in 0..2 {
        for round in [Round::Store, Round::Confirm, Round::Settle] {
            shard.deliver(round, &ALL);
        }
        [A, B, C, D].into_iter().for_each(|node| shard.recover(node, &[E]));
        shard.sweep(E);
    }
}

/// Version 2 reaches only E, which drops it in a recovery. Also gives the disk that E had before.
fn with_a_dropped_write() -> (Script, Image) {
    let mut shard = Script::serving(5, 4);
    assert!(shard.write(1, "one", &ALL).is_success());
    open_an_epoch(&mut shard);
    let job = begin_revoked_write(&mut shard);
    shard.deliver(Round::Store, &[E]);
    shard.give_up(job);
    shard.lose_messages();
    let old = shard.disk(E);
    shard.restart(E, old.clone());
    shard.recover(E, &[A, B, C, D]);
    assert_eq!(shard.read(&[D, E]), value("one"));
    (shard, old)
}

fn begin_revoked_write(shard: &mut Script) -> Job {
    let job =
        shard.submit(Write { authorship: AUTHORSHIP, ..Write::new(KEY, 2, Some(b"two")) }.into());
    shard.deliver(Round::Query, &ALL);
    job
}

/// Versions, and the members that have them.
fn listed(shard: &Script, nodes: &[NodeId]) -> Vec<(u64, Vec<NodeId>)> {
    shard
        .revivals(crate::REDO, REVOKED, nodes)
        .into_iter()
        .map(|it| (it.record.tag.version, it.holders))
        .collect()
}
