//! A host that has watched a digest change, and drops from a disk some writes whose changes cancel.

use pawl_core::{Digest, Entry, Key, NodeId, Operation, Outcome, Report};
use pawl_operator_core::Goal::{Resume, Stop};
use pawl_operator_core::{Goal, Obstacle, Step};
use pawl_sim::script::*;

use crate::value;

#[test]
fn a_resume_refuses_a_disk_that_lacks_writes_which_cancel() {
    let (mut shard, victims) = watched(|report| report.digest);
    assert_eq!(shard.operate(Stop, &ALL), Step::Done);
    let (true_disks, before) = (shard.disks(), report(&shard, A));
    ALL.into_iter().for_each(|node| restart_without(&mut shard, node, &victims));
    assert_eq!(report(&shard, A).digest, before.digest);
    assert_eq!(shard.operate(Resume, &ALL), Step::Blocked(Obstacle::NoMatchingDisk));

    // The forged disks are neither the source, nor a cache of it.
    shard.roll_back(&[E], &true_disks);
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
    assert_eq!(ALL.map(|node| report(&shard, node).usage), [before.usage; 5]);
}

#[test]
fn changes_to_a_fingerprint_show_no_writes_that_cancel() {
    let (mut shard, victims) = watched(|report| report.fingerprint);
    assert_eq!(shard.operate(Stop, &ALL), Step::Done);
    let before = report(&shard, A);
    restart_without(&mut shard, A, &victims);
    assert_ne!(report(&shard, A).fingerprint, before.fingerprint);
}

#[test]
fn a_recovery_fetches_the_writes_that_cancel() {
    let (mut shard, victims) = watched(|report| report.digest);
    restart_without(&mut shard, A, &victims);
    shard.recover(A, &[B, C]);
    assert!(shard.is_serving(A));
    assert_eq!(report(&shard, A).usage, report(&shard, B).usage);
}

#[test]
fn a_stop_that_recorded_no_fingerprint_is_resumed_by_its_digest() {
    let mut shard = Script::serving(5, 4);
    stop_without_fingerprint(&mut shard);
    shard.restart(A, shard.disk(A));
    [B, C, D, E].into_iter().for_each(|node| shard.restart(node, EMPTY));
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
    assert_eq!(shard.read(&[D, E]), value("old"));
}

#[test]
fn one_true_disk_mends_those_that_are_forged_to_match_a_stop_by_release_0_2() {
    let (mut shard, victims) = watched(|report| report.digest);
    stop_without_fingerprint(&mut shard);
    let whole = report(&shard, E).usage;
    shard.restart(E, shard.disk(E));
    [A, B, C, D].into_iter().for_each(|node| restart_without(&mut shard, node, &victims));
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
    assert_eq!(ALL.map(|node| report(&shard, node).usage), [whole; 5]);
}

/// A known issue, which journal/bug-digest-cancels.md describes.
#[test]
#[should_panic(expected = "forged disks were resumed")]
fn a_stop_by_release_0_2_is_guarded_against_writes_that_cancel() {
    let (mut shard, victims) = watched(|report| report.digest);
    stop_without_fingerprint(&mut shard);
    ALL.into_iter().for_each(|node| restart_without(&mut shard, node, &victims));
    assert_ne!(shard.operate(Resume, &ALL), Step::Done, "forged disks were resumed");
}

#[test]
fn a_salvage_does_not_take_a_true_disk_for_a_copy_of_a_forged_one() {
    let (mut shard, victims) = watched(|report| report.digest);
    let whole = report(&shard, E).usage;
    // A stamp would tell it from the others too.
    shard.restart(E, crate::without_stamps(shard.disk(E)));
    [A, B, C, D].into_iter().for_each(|node| restart_without(&mut shard, node, &victims));

    // Either end of the cut would do if the digests were believed, and the later is left out first.
    shard.cuts = vec![(D, E), (E, D)];
    assert_eq!(shard.operate(Goal::Salvage, &ALL), Step::Done);
    assert_eq!(report(&shard, A).usage, whole);
}

#[test]
fn members_that_gather_one_digest_and_two_fingerprints_record_no_stop() {
    let mut shard = Script::serving(5, 4);
    let stop = operate_with(&mut shard, Stop, &[A], |report| report.fingerprint ^= 1);
    assert_eq!((stop, shard.ledger.stopped()), (Step::Blocked(Obstacle::Interrupted), None));
}

/// Leaves the ledger as release 0.2 wrote it.
fn stop_without_fingerprint(shard: &mut Script) {
    assert_eq!(shard.operate(Stop, &ALL), Step::Done);
    let ledger = serde_json::to_string(&shard.ledger).unwrap();
    let fingerprint = report(shard, A).fingerprint.to_string();
    assert!(ledger.contains(&fingerprint));
    shard.ledger = serde_json::from_str(&ledger.replace(&fingerprint, "null")).unwrap();
}

/// Runs a command, with this change to each report of `nodes`.
fn operate_with(shard: &mut Script, goal: Goal, nodes: &[NodeId], change: fn(&mut Report)) -> Step {
    let mut procedure = shard.procedure(goal);
    for _ in 0..20 {
        let mut reports = shard.reports(&ALL);
        nodes.iter().for_each(|&node| change(&mut reports[usize::from(node)].1));
        match procedure.step(&mut shard.ledger, &reports) {
            Step::Send(orders) => shard.obey(&orders, &ALL),
            end => return end,
        }
    }
    panic!("the command does not end")
}

/// Makes more writes than a digest has bits, and finds some whose changes to what is `seen` cancel.
fn watched(seen: fn(Report) -> Digest) -> (Script, Vec<Key>) {
    let mut shard = Script::serving_with_buckets(1);
    let mut basis: Vec<(Digest, Vec<Key>)> = Vec::new();
    for index in 0..=Digest::BITS {
        let (key, before) = (Key::new(&index.to_le_bytes()), seen(report(&shard, A)));
        let job = shard.submit(Operation::write(&key, 1, Some(b"value")));
        assert_eq!(shard.finish(job, &ALL), Outcome::Written { existed: false });

        let (mut change, mut keys) = (before ^ seen(report(&shard, A)), vec![key]);
        for (known, its_keys) in &basis {
            if change ^ known < change {
                change ^= known;
                let both = keys.iter().chain(its_keys);
                keys =
                    both.filter(|it| keys.contains(it) != its_keys.contains(it)).cloned().collect();
            }
        }
        if change == 0 {
            return (shard, keys);
        }
        basis.push((change, keys));
    }
    unreachable!("there are more changes than bits")
}

fn restart_without(shard: &mut Script, node: NodeId, keys: &[Key]) {
    let mut disk = shard.disk(node);
    disk.retain(
        |(_, entry)| !matches!(entry, Entry::Keep(it) if keys.contains(&Key::new(it.key()))),
    );
    shard.restart(node, disk);
}

fn report(shard: &Script, node: NodeId) -> Report {
    shard.reports(&[node])[0].1
}
