//! Runs the real log, checkpointer and loader over a drive that fails each call in turn, and loses power.
//!
//! Whatever is left must load as some state that each shard once had, with that state's stamp, and as none
//! older than the last that was acknowledged.
//!
//! A seed fixes the work, the faults and what each power cut keeps. The writer has its own thread, so its calls
//! may fall differently among the checkpointer's from one run to the next. `PAWL_CRASH_SEEDS=N` tries N seeds.

mod drive;
mod history;
mod node;

use std::io::ErrorKind;
use std::time::Duration;

use parking_lot::Mutex;

use self::drive::Fault;
pub(crate) use self::drive::intercept;
use self::node::Node;
use crate::calls::Call;
use crate::load::in_parallel;

/// Takes a folder through everything that writes or renames a segment. Gives the number of calls.
fn run(seed: u64, fault: Option<Fault>) -> Result<usize, String> {
    let mut node = Node::new(seed, fault);
    node.fill();
    node.overwrite_until_a_shared_checkpoint_is_partly_dead();
    node = node.restart(false);
    node.write_to_a_full_disk();
    node = node.restart(true);
    node.rotate_key();
    node.recover_ahead_of_the_disk();
    node.finish().map_err(|flaw| format!("seed {seed}, {fault:?}: {flaw}"))
}

fn seeds(usual: u64) -> std::ops::Range<u64> {
    0..std::env::var("PAWL_CRASH_SEEDS").map_or(usual, |it| it.parse().unwrap())
}

fn assert_all_hold(runs: Vec<(u64, Option<Fault>)>) {
    let flaw = Mutex::new(None);
    in_parallel(runs.into_iter(), |(seed, fault)| {
        if flaw.lock().is_none()
            && let Err(found) = run(seed, fault)
        {
            *flaw.lock() = Some(found);
        }
    });
    flaw.into_inner().inspect(|flaw| panic!("{flaw}"));
}

#[test]
fn a_power_cut_at_any_step_leaves_every_shard_whole() {
    assert_all_hold(seeds(8).map(|seed| (seed, None)).collect());
}

#[test]
fn so_does_one_after_any_call_has_failed() {
    for seed in seeds(1) {
        let calls = run(seed, None).unwrap();
        let fault = |first| {
            let variant = first + seed as usize;
            let kind = [ErrorKind::Other, ErrorKind::StorageFull][variant / 3 % 2];
            Fault { first, calls: [1, 2, 4][variant % 3], kind }
        };
        assert_all_hold((0..calls).map(|first| (seed, Some(fault(first)))).collect());
    }
}

#[test]
fn so_do_starts_that_each_fail_to_read_other_files() {
    in_parallel(Vec::from_iter(seeds(12)).into_iter(), |seed| {
        let mut node = Node::new(seed, None);
        node.fill();
        node.overwrite_until_a_shared_checkpoint_is_partly_dead();
        let mut peers = node.shards();
        for _ in 0..6 {
            node = node.restart_with_unreadable_files(&mut peers);
        }
        node.finish().unwrap_or_else(|flaw| panic!("seed {seed}: {flaw}"));
    });
}

#[test]
fn a_partly_loaded_shard_gets_no_checkpoint() {
    let mut node = Node::new(0, None);
    node.fill();
    node.overwrite_and_spoil(false);
    assert!(!node.recover_for_long(), "it has a checkpoint");
}

#[test]
fn a_full_disk_frees_itself_though_a_segment_cannot_be_read() {
    free_a_spoilt_disk(true, |mut node| {
        node.write_once_records_are_freed(20);
        node
    });
}

#[test]
fn so_does_one_whose_start_could_not_read_it() {
    free_a_spoilt_disk(false, Node::recover_on_a_full_disk);
}

#[test]
fn a_power_cut_leaves_a_shard_whole_though_the_disk_has_no_room_for_it_twice() {
    frees_room_for_a_recovery(false, false);
}

#[test]
fn so_it_does_if_the_shard_has_a_horizon() {
    frees_room_for_a_recovery(true, false);
}

#[test]
fn so_it_does_if_only_the_unread_segments_have_that_horizon() {
    frees_room_for_a_recovery(true, true);
}

/// A known issue.
#[test]
#[should_panic = "it stays full"]
fn a_disk_with_no_room_for_a_shard_twice_frees_itself() {
    assert!(frees_room_for_a_recovery(false, false), "it stays full");
}

/// Panics if a power cut would spoil a shard.
fn frees_room_for_a_recovery(has_horizon: bool, spoils_both: bool) -> bool {
    let has_freed = seeds(4).map(|seed| {
        let mut node = Node::new(seed, None);
        node.forgets_keys = has_horizon;
        node.fill();
        node.overwrite_and_spoil(spoils_both);
        let (mut node, has_freed) = node.recover_with_no_room_for_both_states();
        node.write_to_a_full_disk();
        node.finish().unwrap_or_else(|flaw| panic!("seed {seed}: {flaw}"));
        has_freed
    });
    !Vec::from_iter(has_freed).contains(&false)
}

/// A known issue.
#[test]
#[should_panic = "it stays full"]
fn a_spoilt_disk_frees_itself_with_more_in_its_queue_than_in_its_reserve() {
    free_a_spoilt_disk(true, |mut node| {
        node.write_once_records_are_freed(1000);
        node
    });
}

fn free_a_spoilt_disk(spoils_both: bool, free: fn(Node) -> Node) {
    for seed in seeds(4) {
        let mut node = Node::new(seed, None);
        node.fill();
        node.overwrite_and_spoil(spoils_both);
        node = free(node);
        node.write_to_a_full_disk();
        node.finish().unwrap_or_else(|flaw| panic!("seed {seed}: {flaw}"));
    }
}

#[test]
fn a_full_disk_does_not_miss_the_frames_of_a_flush_that_failed() {
    for calls in [&[Call::Flush][..], &[Call::Truncate, Call::Flush]] {
        let mut node = Node::new(0, None);
        node.fill();
        node.fail_a_flush(calls);
        node.write_to_a_full_disk();
        node.finish().unwrap();
    }
}

#[test]
fn a_power_cut_while_a_full_disk_renews_its_segments_leaves_every_shard_whole() {
    for (seed, reads_fail) in seeds(2).flat_map(|it| [(it, false), (it, true)]) {
        let mut node = Node::new(seed, None);
        node.fill();
        node.overwrite_until_a_shared_checkpoint_is_partly_dead();
        node.renew_on_a_full_disk(reads_fail)
            .finish()
            .unwrap_or_else(|flaw| panic!("seed {seed}: {flaw}"));
    }
}

#[test]
fn a_new_key_replaces_even_segments_that_cannot_be_read() {
    let mut node = Node::new(0, None);
    node.fill();
    node.rotate_key_on_a_spoilt_disk();
    node.finish().unwrap();
}

#[test]
fn a_file_system_that_refuses_direct_writes_is_written_through_the_cache() {
    let mut node = Node::new(0, None);
    node.drive.lock().refuses_direct_writes = true;
    node.fill();
    node.finish().unwrap();
}

#[test]
fn the_checkpointer_soon_tries_again_however_long_a_failed_step_took() {
    let rest = Node::new(0, None).rest_on_a_full_disk(Duration::from_secs(2));
    assert!(rest < Duration::from_micros(pawl_core::HEALING), "it rested for {rest:?}");
}
