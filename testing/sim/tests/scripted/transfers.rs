//! Recovery and catching up move only what differs, and in pages.

use pawl_core::{Key, Operation, Page, Pull, RangeAnswer, Standing};
use pawl_sim::script::Round::{Confirm, Settle, Store};
use pawl_sim::script::*;

use crate::value;

const MINUTE: u64 = 60_000_000;

#[test]
fn a_current_disk_costs_one_comparison_with_each_witness() {
    let mut shard = with_keys(6);
    let disk = shard.disk(A);
    shard.restart(A, disk.clone());
    shard.recover(A, &[B, C]);

    assert!(shard.is_serving(A));
    assert_eq!(shard.pulls, [Pull::Fingerprint, Pull::Fingerprint]);
    assert_eq!(shard.disk(A), disk);
}

#[test]
fn an_old_disk_fetches_and_logs_only_what_has_changed() {
    let mut shard = with_keys(6);
    let old = shard.disk(A);
    shard.write(0, "new", &ALL);
    shard.restart(A, old.clone());
    shard.recover(A, &[B, C]);

    assert_eq!(fetched(&shard), [vec![Key::new(KEY)]]);
    assert_eq!(crate::without_stamps(shard.disk(A).split_off(old.len())).len(), 1);
}

#[test]
fn an_empty_disk_is_filled_a_page_at_a_time() {
    let mut shard = with_keys(5);
    shard.restart(A, EMPTY);
    shard.recover_halfway(A, &[B, C]);

    let pages = fetched(&shard);
    assert!(pages.len() > 1 && pages.concat().len() == 6, "{pages:?}");
    let halfway = Standing::Recovering { percent: 90, lacks_witnesses: false };
    assert_eq!(shard.reports(&[A])[0].1.standing, halfway);
}

#[test]
fn a_write_that_only_one_witness_has_is_recovered_whichever_comes_first() {
    for (holder, keeps_disk) in [(B, true), (C, true), (B, false), (C, false)] {
        let mut shard = with_keys(40);
        shard.write(0, "new", &[A, holder, D, E]);
        shard.restart(A, if keeps_disk { shard.disk(A) } else { EMPTY });
        shard.recover(A, &[B, C]);
        assert_eq!(shard.read(&[A, if holder == B { C } else { B }]), value("new"));
    }
}

#[test]
fn a_recovery_misses_nothing_whoever_changes_the_digest_key_halfway() {
    for changed in [&[A][..], &[C], &[A, C]] {
        let mut shard = with_keys(40);
        shard.write(0, "new", &[A, C, D, E]);
        shard.restart(A, EMPTY);
        shard.recover_halfway(A, &[B, C]);
        changed.iter().for_each(|&node| shard.replace_digest_key(node));
        shard.recover(A, &[B, C]);
        assert_eq!(shard.read(&[A, B]), value("new"));

        let fingerprint = |shard: &Script, node| shard.reports(&[node])[0].1.fingerprint;
        assert_eq!(fingerprint(&shard, A) != fingerprint(&shard, D), changed.contains(&A));
        [A, C].into_iter().for_each(|node| shard.replace_digest_key(node));
        assert_eq!(fingerprint(&shard, A), fingerprint(&shard, C));
        assert_ne!(fingerprint(&shard, A), fingerprint(&shard, D));
    }
}

#[test]
fn usage_counts_the_newest_record_of_each_register() {
    let mut shard = with_keys(2);
    let usage = |shard: &Script| shard.reports(&[A])[0].1.usage;
    let before = usage(&shard);
    shard.write(0, "longer", &ALL);

    assert_eq!((before.registers, usage(&shard).registers), (3, 3));
    assert_eq!(usage(&shard).bytes - before.bytes, ("longer".len() - "old".len()) as u64);
}

#[test]
fn a_replica_that_missed_a_write_catches_up_and_then_keeps_quiet() {
    let mut shard = Script::serving(5, 4);
    shard.write(0, "new", &[A, B, C, D]);
    shard.wait(MINUTE);
    shard.connect(&[E, A]);
    assert_eq!(shard.disk(E), shard.disk(A));

    shard.pulls.clear();
    shard.wait(MINUTE);
    shard.connect(&ALL);
    assert_eq!(shard.pulls, []);
}

#[test]
fn an_abandoned_write_is_finished_at_the_second_sweep() {
    let mut shard = Script::serving(5, 4);
    shard.begin_write(0, "new", &ALL);
    shard.deliver(Store, &[A]);
    shard.lose_messages();

    assert_eq!([shard.sweep(A), shard.sweep(A)], [0, 1]);
    [Store, Confirm, Settle].into_iter().for_each(|round| shard.deliver(round, &[B, C, D, E, A]));
    assert_eq!(shard.read(&[D, E]), value("new"));
    assert_eq!(shard.sweep(A), 0);
}

/// These are in addition to the usual register.
fn with_keys(count: u8) -> Script {
    let mut shard = Script::serving(5, 4);
    for key in 0..count {
        let write = shard.submit(Operation::write(&[key], 0, Some(&[key])));
        shard.finish(write, &ALL);
    }
    shard
}

/// The keys of each page that had any.
fn fetched(shard: &Script) -> Vec<Vec<Key>> {
    let keys = |page: &Page| {
        let Page::Ranges(answers, _) = page else { return Vec::new() };
        let mut keys = Vec::new();
        for answer in answers {
            if let RangeAnswer::Records(difference) = answer {
                keys.extend(
                    difference.settled.records().unwrap().iter().map(|it| Key::new(it.key)),
                );
                keys.extend(difference.unsettled.iter().map(|it| Key::new(it.key())));
            }
        }
        keys
    };
    shard.pages.iter().map(keys).filter(|it| !it.is_empty()).collect()
}
