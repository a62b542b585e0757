//! The fences of a command that has failed, which arrive once the operator has been told that all is well.

use pawl_core::{Action, ShardState};
use pawl_operator_core::Goal::{Resume, Stop};
use pawl_operator_core::Step;
use pawl_sim::script::*;

use crate::{WRITTEN, value};

#[test]
fn a_resume_calls_off_the_fences_of_a_stop_that_failed() {
    for mut shard in [Script::serving(5, 4), Script::with_notaries([0, 1, 2, 3, 4])] {
        let all = shard.membership().members().to_vec();
        let held = shard.next_orders(&mut shard.procedure(Stop), &all);
        assert_eq!(shard.operate(Resume, &all), Step::Done);

        shard.obey(&held, &all);
        assert!(all.iter().all(|&node| shard.is_serving(node)));
        assert_eq!(shard.write(0, "new", &all), WRITTEN);

        assert_eq!(shard.operate(Stop, &all), Step::Done);
        assert_eq!(shard.operate(Resume, &all), Step::Done);
        assert_eq!(shard.read(&all), value("new"));
    }
}

#[test]
fn a_resume_is_not_done_until_a_write_quorum_would_refuse_them() {
    let mut shard = Script::serving(5, 4);
    let held = shard.next_orders(&mut shard.procedure(Stop), &ALL);
    let mut resume = shard.procedure(Resume);
    let confirms = shard.next_orders(&mut resume, &ALL);
    assert!(confirms.iter().all(|(_, order)| matches!(order.action, Action::Confirm { .. })));

    shard.obey(&confirms, &[A, B, C]);
    let confirms = shard.next_orders(&mut resume, &ALL);
    shard.obey(&confirms, &[D]);
    assert_eq!(shard.carry_on(&mut resume, &[A, B, C, D]), Step::Done);

    shard.obey(&held, &ALL);
    assert_eq!(shard.state(), ShardState::Serving);
}

#[test]
fn fences_that_overtake_the_resume_leave_it_to_open_an_epoch() {
    let mut shard = Script::serving(5, 4);
    let held = shard.next_orders(&mut shard.procedure(Stop), &ALL);
    let mut resume = shard.procedure(Resume);
    let confirms = shard.next_orders(&mut resume, &ALL);

    shard.obey(&confirms, &[A]);
    shard.obey(&held, &ALL);
    assert_eq!(shard.state(), ShardState::Halted);
    assert_eq!(shard.carry_on(&mut resume, &ALL), Step::Done);
    shard.obey(&confirms, &ALL);
    assert_eq!(shard.read(&[D, E]), value("old"));
}
