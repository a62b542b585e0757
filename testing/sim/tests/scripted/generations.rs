//! Processes that never get the manifest which ends their generation.

use pawl_core::Defence;
use pawl_operator_core::{Confirmations, Step};
use pawl_sim::script::*;

use crate::clones::{admit, defended};
use crate::{Goal, WRITTEN, value};

/// The host starts every node again, and the operator begins a generation among those. Gives the earlier processes.
fn begin_generation(shard: &mut Script) -> [Hidden; 5] {
    let earlier = ALL.map(|node| shard.clone_node(node));
    let next = shard.cells().with_new_generation(&shard.process_reports(&ALL), 0);
    shard.issue_cells(next, &ALL);
    admit(shard, &ALL);
    earlier
}

#[test]
fn a_process_of_an_ended_generation_recovers_into_no_later_epoch() {
    let mut shard = defended(Script::serving(5, 4), Defence::Majority);
    assert_eq!(shard.operate(Goal::Stop, &ALL), Step::Done);
    let [mut earlier, ..] = begin_generation(&mut shard);
    assert_eq!(shard.operate(Goal::Resume, &ALL), Step::Done);
    assert_eq!(shard.write(0, "new", &ALL), WRITTEN);
    shard.swap(&mut earlier);
    shard.recover(A, &[B, C, D, E]);
    assert!(!shard.is_serving(A));
}

#[test]
fn a_new_generation_joins_no_epoch_that_hidden_processes_still_serve() {
    let mut shard = defended(Script::serving(5, 4), Defence::Majority);
    let mut earlier = begin_generation(&mut shard);
    earlier[1..].iter_mut().for_each(|it| shard.swap(it));
    shard.recover(A, &[B, C, D, E]);
    assert!(!shard.is_serving(A));
    shard.swap(&mut earlier[0]);
    assert_eq!(shard.read(&ALL), value("old"));
}

#[test]
fn nor_does_it_confirm_a_revocation_for_that_epoch() {
    let mut shard = defended(Script::serving(5, 4), Defence::Majority);
    let (defence, all) = (Some(Defence::Majority), &|_| true);
    let every_node =
        Confirmations { defence, is_at_rest: false, has_kept_it: all, is_checked: all };
    let is_confirmed =
        |it: &Script| every_node.cover(it.membership(), &it.ledger, &it.reports(&ALL));
    assert!(is_confirmed(&shard));
    begin_generation(&mut shard);
    assert!(!is_confirmed(&shard));
    assert_eq!(shard.operate(Goal::Salvage, &ALL), Step::Done);
    assert!(is_confirmed(&shard));
}
