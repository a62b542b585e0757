//! The operator puts a register back to a lower version.

use pawl_core::{Action, DEADLINE, Failure, MAX_VERSION, NodeId, Order, Outcome, Record, Tag};
use pawl_operator_core::Goal::{Resume, Salvage, Stop};
use pawl_operator_core::{Obstacle, Procedure, Step};
use pawl_sim::Image;
use pawl_sim::script::*;

use crate::{ONE_BIG_RACK, WRITTEN, value};

#[test]
fn a_reset_outranks_the_highest_version() {
    let mut shard = frozen();
    assert_eq!(shard.write(4, "four", &EVERYONE), Outcome::Stale { version: MAX_VERSION });
    assert_eq!(shard.carry_on(&mut reset(&shard), &EVERYONE), Step::Done);

    assert_eq!(shard.read(&EVERYONE), value("three"));
    assert_eq!(shard.write(2, "two", &EVERYONE), Outcome::Stale { version: 3 });
    assert_eq!(shard.write(4, "four", &EVERYONE), WRITTEN);
}

#[test]
fn a_reset_cannot_be_replayed() {
    let mut shard = frozen();
    let (mut procedure, mut steps) = (reset(&shard), Vec::new());
    while steps.is_empty() || !shard.is_serving(A) {
        steps.push(shard.next_orders(&mut procedure, &EVERYONE));
        shard.obey(steps.last().unwrap(), &EVERYONE);
    }
    assert_eq!(shard.write(4, "four", &EVERYONE), WRITTEN);

    for orders in &steps {
        shard.obey(orders, &EVERYONE);
        assert_eq!(shard.read(&EVERYONE), value("four"));
    }
}

#[test]
fn a_reset_survives_a_salvage_that_finds_the_highest_version() {
    let mut shard = frozen();
    let before = shard.disks();
    assert_eq!(shard.carry_on(&mut reset(&shard), &EVERYONE), Step::Done);
    shard.roll_back(&EVERYONE, &shard.disks());
    shard.roll_back(&[A, B, E], &before);

    assert_eq!(shard.operate(Salvage, &EVERYONE), Step::Done);
    assert_eq!(shard.read(&EVERYONE), value("three"));
}

#[test]
fn a_reset_that_is_cut_short_leaves_resume_working() {
    for reached in [&[][..], &[A], &[N1], &EVERYONE] {
        let mut shard = frozen();
        let mut procedure = reset(&shard);
        let orders = withhold_record(&mut shard, &mut procedure);
        shard.obey(
            &Vec::from_iter(orders.into_iter().filter(|it| reached.contains(&it.0))),
            &EVERYONE,
        );

        assert_eq!(shard.operate(Resume, &EVERYONE), Step::Done);
        assert_eq!(shard.read(&EVERYONE), value("three"));
    }
}

#[test]
fn a_reset_does_not_spoil_a_planned_stop() {
    let mut shard = frozen();
    assert_eq!(shard.operate(Stop, &EVERYONE), Step::Done);

    // The operator dies before the vouch, if the reset gets that far.
    let mut procedure = reset(&shard);
    let mut ledger = shard.ledger.clone();
    while let Step::Send(orders) = procedure.step(&mut ledger, &shard.reports(&EVERYONE))
        && ledger.stopped().is_some()
    {
        shard.ledger = ledger.clone();
        shard.obey(&orders, &EVERYONE);
    }
    shard.roll_back(&EVERYONE, &shard.disks());
    assert_eq!(shard.operate(Resume, &EVERYONE), Step::Done);
}

#[test]
fn a_reset_that_is_cut_short_never_replaces_a_later_write() {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    shard.write(7, "seven", &EVERYONE);
    let mut procedure = reset(&shard);
    let fences = shard.next_orders(&mut procedure, &[D, E, N1, N2]);

    // Each notary is seen to be fenced, but never both at once, so the epoch goes on.
    shard.obey(&fences, &[N1]);
    let stale = shard.reports(&[N1]);
    shard.restart(N1, EMPTY);
    shard.recover(N1, &[N2, N3]);
    shard.obey(&fences, &[D, E, N2]);
    let reports = [stale, shard.reports(&[D, E, N2])].concat();
    let Step::Send(gather) = procedure.step(&mut shard.ledger, &reports) else { panic!() };
    shard.obey(&gather, &[D, E]);
    shard.restart(E, shard.disk(E));
    shard.recover(E, &[N1, N3]);
    assert_eq!(shard.write(8, "eight", &[A, B, C, E, N1, N3]), WRITTEN);

    shard.roll_back(&EVERYONE, &shard.disks());
    assert_eq!(shard.operate(Salvage, &EVERYONE), Step::Done);
    assert_eq!(shard.read(&EVERYONE), value("eight"));
}

/// A repeat of the write in force stores nothing, so it would leave no record to outrank the reset's.
#[test]
fn a_reset_that_is_cut_short_does_not_surface_after_a_later_answer() {
    for (version, written) in [(7, "seven"), (8, "eight")] {
        let (mut shard, hidden) = resumed_after_a_reset();
        assert_eq!(shard.write(version, written, &EVERYONE), WRITTEN);
        assert_eq!(salvage_with(&mut shard, hidden), value(written));
    }
}

#[test]
fn a_reset_that_is_cut_short_takes_effect_only_once() {
    let (mut shard, _) = resumed_after_a_reset();
    assert_eq!(shard.read(&EVERYONE), value("three"));
    assert_eq!(shard.write(4, "four", &EVERYONE), WRITTEN);
    assert_eq!(shard.operate(Stop, &EVERYONE), Step::Done);
    assert_eq!(shard.operate(Resume, &EVERYONE), Step::Done);
    assert_eq!(shard.read(&EVERYONE), value("four"));
}

#[test]
fn a_salvage_leaves_no_version_above_the_reset_that_it_puts_in_force() {
    let mut shard = frozen();
    shard.operate(Stop, &EVERYONE);
    shard.operate(Resume, &EVERYONE);
    let mut procedure = reset(&shard);
    withhold_record(&mut shard, &mut procedure);

    let disk = shard.disk(A);
    assert_eq!(salvage_with(&mut shard, disk), value("three"));
}

#[test]
fn only_a_command_that_will_put_it_in_force_follows_a_reset_that_was_cut_short() {
    let mut shard = frozen();
    let mut procedure = reset(&shard);
    withhold_record(&mut shard, &mut procedure);

    let mut other = Procedure::reset(shard.membership(), 0, Record::new(b"other", Tag::NONE, None));
    assert_eq!(shard.carry_on(&mut other, &EVERYONE), Step::Blocked(Obstacle::Resetting));
    assert_eq!(shard.operate(Stop, &EVERYONE), Step::Blocked(Obstacle::Resetting));
    assert_eq!(shard.carry_on(&mut reset_to(&shard, "again"), &EVERYONE), Step::Done);
    assert_eq!(shard.read(&EVERYONE), value("again"));
}

#[test]
fn a_finished_reset_shuts_out_one_that_was_cut_short() {
    let (mut shard, hidden) = resumed_after_a_reset();
    assert_eq!(shard.carry_on(&mut reset_to(&shard, "other"), &EVERYONE), Step::Done);
    assert_eq!(salvage_with(&mut shard, hidden), value("other"));
}

#[test]
fn the_record_of_a_reset_that_was_cut_short_is_no_sign_that_its_ballot_served() {
    let mut shard = frozen();
    let mut procedure = reset(&shard);
    let orders = withhold_record(&mut shard, &mut procedure);
    shard.obey(&orders, &EVERYONE);
    shard.restart(A, shard.disk(A));
    let (_, report) = shard.reports(&[A])[0];
    assert!(report.written_epoch < report.highest_epoch);
}

#[test]
fn a_request_waits_for_a_fresh_fence_and_is_told_of_a_halt_only_by_a_lasting_one() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.write(1, "one", &ALL), WRITTEN);
    let mut stop = Procedure::new(shard.membership(), 0, Stop);
    let fences = shard.next_orders(&mut stop, &ALL);
    shard.obey(&fences, &ALL);
    let halted = Outcome::Failed(Failure::Halted);
    assert_ne!(shard.write(2, "two", &ALL), halted);

    shard.wait(DEADLINE);
    shard.connect(&ALL);
    assert_eq!(shard.write(2, "two", &ALL), halted);
}

#[test]
fn a_request_is_told_of_no_halt_while_a_reset_waits_for_a_silent_member() {
    let mut shard = Script::serving(5, 4);
    let mut reset = Procedure::reset(shard.membership(), 0, Record::new(KEY, Tag::NONE, None));
    let (others, halted) = ([A, B, C, D], Outcome::Failed(Failure::Halted));
    for _ in 0..4 {
        let fences = shard.next_orders(&mut reset, &ALL);
        shard.obey(&fences, &others);
        shard.wait(DEADLINE / 2);
        shard.connect(&others);
    }
    let mut abandoned = shard.clone();
    assert_ne!(shard.write(2, "two", &others), halted);

    abandoned.wait(DEADLINE / 2);
    abandoned.connect(&others);
    assert_eq!(abandoned.write(2, "two", &others), halted);
}

fn frozen() -> Script {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    assert_eq!(shard.write(MAX_VERSION, "frozen", &EVERYONE), WRITTEN);
    shard
}

/// The reset of "seven" was cut short. Also returns an old disk of A, which alone had its record.
fn resumed_after_a_reset() -> (Script, Image) {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    assert_eq!(shard.write(7, "seven", &EVERYONE), WRITTEN);
    let mut procedure = reset(&shard);
    let mut orders = withhold_record(&mut shard, &mut procedure);
    orders.retain(|(node, _)| *node == A);
    shard.obey(&orders, &EVERYONE);
    let hidden = shard.disk(A);

    shard.restart(A, EMPTY);
    assert_eq!(shard.operate(Resume, &EVERYONE), Step::Done);
    (shard, hidden)
}

/// Salvages with `disk` as A's and the others' as they are, and reads.
fn salvage_with(shard: &mut Script, disk: Image) -> Option<String> {
    shard.roll_back(&EVERYONE, &shard.disks());
    shard.restart(A, disk);
    assert_eq!(shard.operate(Salvage, &EVERYONE), Step::Done);
    shard.read(&EVERYONE)
}

fn reset(shard: &Script) -> Procedure {
    reset_to(shard, "three")
}

/// The version is 3.
fn reset_to(shard: &Script, value: &str) -> Procedure {
    let record = Record::new(KEY, Tag { version: 3, ..Tag::NONE }, Some(value.as_bytes()));
    Procedure::reset(shard.membership(), 0, record)
}

/// Steps until the orders carry the record, and returns those undelivered.
fn withhold_record(shard: &mut Script, procedure: &mut Procedure) -> Vec<(NodeId, Order)> {
    loop {
        let orders = shard.next_orders(procedure, &EVERYONE);
        if orders.iter().any(
            |it| matches!(it.1.action, Action::Gather { ref resets, .. } if !resets.is_empty()),
        ) {
            return orders;
        }
        shard.obey(&orders, &EVERYONE);
    }
}
