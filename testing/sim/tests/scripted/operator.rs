//! Ways in which a host might turn the operator's commands into a rollback.

use pawl_core::{Action, Membership, Order, ShardState};
use pawl_operator_core::Goal::{Init, Resume, Salvage, Stop};
use pawl_operator_core::{Obstacle, Step};
use pawl_sim::script::*;

use crate::{WRITTEN, value};

#[test]
fn init_works_once_even_if_the_host_empties_every_disk() {
    let mut shard = Script::serving(5, 4);
    ALL.into_iter().for_each(|node| shard.restart(node, EMPTY));

    assert_eq!(shard.operate(Init, &ALL), Step::Blocked(Obstacle::AlreadyInitialised));
    assert_eq!(shard.read(&ALL), None);
}

#[test]
fn init_from_a_blank_ledger_spares_a_shard_with_data() {
    let mut shard = Script::serving(5, 4);
    shard.roll_back(&ALL, &shard.disks());
    shard.ledger = Default::default();

    assert_eq!(shard.operate(Init, &ALL), Step::Blocked(Obstacle::AlreadyInitialised));
}

#[test]
fn a_command_needs_a_write_quorum() {
    let mut shard = Script::new(Membership::counted(&ALL, 4).unwrap());
    let obstacle = Obstacle::NoWriteQuorum;
    assert_eq!(shard.operate(Init, &[A, B, C]), Step::Blocked(obstacle));
}

#[test]
fn one_matching_disk_is_enough_to_resume() {
    let mut shard = Script::serving(5, 4);
    let before = shard.disks();
    shard.write(0, "new", &[B, C, D, E]);
    assert_eq!(shard.operate(Stop, &ALL), Step::Done);
    assert_eq!(shard.read(&ALL), None);
    let stopped = shard.disks();

    shard.roll_back(&ALL, &before);
    assert_eq!(shard.operate(Resume, &ALL), Step::Blocked(Obstacle::NoMatchingDisk));

    shard.roll_back(&[A], &stopped);
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
    assert_eq!(shard.read(&[D, E]), value("new"));
}

#[test]
fn a_stop_checks_that_its_fences_still_stand() {
    let mut shard = Script::serving(5, 4);
    let before = shard.disks();
    let mut stop = shard.procedure(Stop);
    let fences = shard.next_orders(&mut stop, &ALL);

    // Each replica says that it is fenced, restarts, and recovers. So they are never fenced together.
    let mut replies = Vec::new();
    for node in ALL {
        shard.obey(&fences, &[node]);
        replies.extend(shard.reports(&[node]));
        shard.restart(node, EMPTY);
        shard.connect(&ALL);
    }
    assert_eq!(shard.write(0, "new", &ALL), WRITTEN);
    stop.step(&mut shard.ledger, &replies);

    shard.roll_back(&ALL, &before);
    let resumed = shard.operate(Resume, &ALL);
    assert_eq!(shard.read(&ALL), None);
    assert_eq!(resumed, Step::Blocked(Obstacle::NotRemembered));
}

#[test]
fn a_stop_takes_its_state_from_a_read_quorum_that_remembers() {
    let mut shard = Script::serving(5, 4);
    let before = shard.disks();
    shard.write(0, "new", &[A, B, C, D]);
    shard.roll_back(&[A, B, C], &before);

    assert_eq!(shard.operate(Stop, &[A, B, C, E]), Step::Blocked(Obstacle::NotRemembered));
    assert_eq!(shard.operate(Stop, &ALL), Step::Done);
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
    assert_eq!(shard.read(&[A, E]), value("new"));
}

#[test]
fn a_stop_that_was_cut_short_can_be_resumed() {
    // After the fences, and after the gathering.
    for steps in [1, 2] {
        let mut shard = Script::serving(5, 4);
        let mut stop = shard.procedure(Stop);
        for _ in 0..steps {
            let orders = shard.next_orders(&mut stop, &ALL);
            shard.obey(&orders, &ALL);
        }
        assert_eq!(shard.state(), ShardState::Halted);

        assert_eq!(shard.operate(Resume, &ALL), Step::Done);
        assert_eq!(shard.read(&[A, E]), value("old"));
    }
}

#[test]
fn a_vouch_spends_the_digest_before_it_is_sent() {
    let mut shard = Script::serving(5, 4);
    shard.operate(Stop, &ALL);
    let stopped = shard.disks();
    let vouch = shard.withhold_vouch(&mut shard.procedure(Resume), &ALL);

    // The host hides the outcome from the operator, lets a write through, and restores the disks.
    shard.obey(&vouch, &ALL);
    assert_eq!(shard.write(0, "new", &ALL), WRITTEN);
    shard.roll_back(&ALL, &stopped);

    let resumed = shard.operate(Resume, &ALL);
    assert_eq!(shard.read(&ALL), None);
    assert_eq!(resumed, Step::Blocked(Obstacle::NotRemembered));
}

#[test]
fn one_salvage_never_vouches_twice() {
    // Members that have restarted are also refused as not those that were shown. Fenced ones are still the same.
    for have_restarted in [true, false] {
        let mut shard = Script::serving(5, 4);
        let before = shard.disks();
        shard.roll_back(&ALL, &before);
        let mut salvage = shard.procedure(Salvage);
        let vouch = shard.withhold_vouch(&mut salvage, &ALL);

        shard.obey(&vouch, &ALL);
        assert_eq!(shard.write(0, "new", &ALL), WRITTEN);
        if have_restarted {
            shard.roll_back(&ALL, &before);
        } else {
            assert_eq!(shard.operate(Stop, &ALL), Step::Done);
        }

        let end = shard.carry_on(&mut salvage, &ALL);
        assert_eq!(shard.read(&ALL), None);
        assert_eq!(end, Step::Blocked(Obstacle::Interrupted));
    }
}

#[test]
fn a_retry_delivers_the_vouch_that_was_recorded() {
    let mut shard = Script::serving(5, 4);
    shard.operate(Stop, &ALL);
    let lost = shard.withhold_vouch(&mut shard.procedure(Resume), &ALL);

    assert_eq!(shard.next_orders(&mut shard.procedure(Resume), &ALL), lost);
}

#[test]
fn orders_replayed_after_a_restart_do_nothing() {
    let mut shard = Script::new(Membership::counted(&ALL, 4).unwrap());
    let mut init = shard.procedure(Init);
    let mut recording = Vec::new();
    for _fence_gather_vouch in 0..3 {
        let orders = shard.next_orders(&mut init, &ALL);
        shard.obey(&orders, &ALL);
        recording.push(orders);
    }
    assert!(shard.is_serving(A));
    shard.write(0, "new", &ALL);

    recording.iter().for_each(|orders| shard.obey(orders, &ALL));
    assert_eq!(shard.read(&ALL), value("new"));

    ALL.into_iter().for_each(|node| shard.restart(node, EMPTY));
    recording.iter().for_each(|orders| shard.obey(orders, &ALL));
    assert_eq!(shard.read(&ALL), None);
}

#[test]
fn a_salvage_loses_nothing_with_three_of_five_disks_rolled_back() {
    let mut shard = Script::serving(5, 4);
    let before = shard.disks();
    shard.write(0, "new", &[A, B, C, D]);
    shard.roll_back(&[A, B, C], &before);
    shard.roll_back(&[D, E], &shard.disks());

    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&[A, E]), value("new"));
}

#[test]
fn a_salvage_leaves_alone_a_shard_that_can_heal() {
    let mut shard = Script::serving(5, 4);
    shard.roll_back(&[A, B, C], &shard.disks());

    assert_eq!(shard.next_orders(&mut shard.procedure(Salvage), &ALL), []);
}

#[test]
fn a_forgotten_fence_around_one_replica_lapses() {
    let mut shard = Script::serving(5, 4);
    shard.wait(60_000_000);
    let fences = shard.next_orders(&mut shard.procedure(Stop), &ALL);
    shard.obey(&fences, &[A]);
    shard.connect(&ALL);
    assert!(!shard.is_serving(A));

    shard.wait(5_000_000);
    shard.connect(&ALL);
    assert!(shard.is_serving(A));
}

#[test]
fn it_lapses_as_soon_after_the_clock_has_gone_back() {
    let mut shard = Script::serving(5, 4);
    shard.wait(4_000_000);
    let fences = shard.next_orders(&mut shard.procedure(Stop), &ALL);
    shard.obey(&fences, &[A]);
    shard.turn_clocks_back();
    shard.connect(&ALL);
    assert!(!shard.is_serving(A));

    shard.wait(5_000_000);
    shard.connect(&ALL);
    assert!(shard.is_serving(A));
}

#[test]
fn fenced_members_do_not_give_up_their_memory_on_reports_from_before_the_fence() {
    let mut shard = Script::serving(5, 4);
    let fences = shard.next_orders(&mut shard.procedure(Stop), &ALL);
    shard.obey(&fences, &ALL);

    // They wake from a pause, and each still believes that the others serve.
    shard.wait(6_000_000);
    for node in ALL {
        shard.recover(node, &Vec::from_iter(ALL.into_iter().filter(|&peer| peer != node)));
    }
    assert_eq!(shard.operate(Resume, &ALL), Step::Done);
    assert_eq!(shard.read(&[A, E]), value("old"));
}

#[test]
fn a_salvage_that_loses_a_member_does_not_go_on_with_other_disks() {
    let mut shard = Script::serving(5, 4);
    let old = shard.disks();
    assert!(shard.write(1, "only on E", &ALL).is_success());
    shard.roll_back(&ALL, &shard.disks());
    shard.roll_back(&[A, B, C, D], &old);
    let mut salvage = shard.procedure(Salvage);
    let fences = shard.next_orders(&mut salvage, &ALL);
    shard.obey(&fences, &ALL);

    let end = shard.carry_on(&mut salvage, &[A, B, C, D]);
    assert_eq!(end, Step::Blocked(Obstacle::Interrupted));
}

#[test]
fn a_stop_tries_again_when_a_member_restarts_or_goes_away() {
    for reachable in [&ALL[..], &[A, B, C, D]] {
        let mut shard = Script::serving(5, 4);
        let mut stop = shard.procedure(Stop);
        let fences = shard.next_orders(&mut stop, &ALL);
        shard.obey(&fences, &ALL);
        shard.restart(E, EMPTY);

        assert_eq!(shard.carry_on(&mut stop, reachable), Step::Done);
    }
}

#[test]
fn a_replica_serves_only_what_it_has_gathered_and_the_vouch_names() {
    let mut shard = Script::serving(5, 4);
    let fences = shard.next_orders(&mut shard.procedure(Stop), &ALL);
    let (fence, digest) = (&fences[0].1, shard.reports(&[A])[0].1.digest);
    let mut order = |ballot, action| {
        shard.obey(&[(A, Order { ballot, action, ..fence.clone() })], &[A]);
        shard.is_serving(A)
    };
    let gather = Action::Gather {
        sources: vec![A],
        base: None,
        resets: Vec::new(),
        erased: Default::default(),
        may_open: true,
        any_will_do: false,
    };

    assert!(!order(3, Action::Fence { opened: 0, abandoned: Default::default() }));
    assert!(!order(2, gather.clone()));
    let vouch =
        |digest| Action::Vouch { digest, era: pawl_core::FIRST_ERA, keeping: Default::default() };
    assert!(!order(3, vouch(digest)));
    assert!(!order(3, gather));
    assert!(!order(3, vouch(!digest)));
    assert!(!order(2, vouch(digest)));
    assert!(!order(3, Action::Fence { opened: 0, abandoned: Default::default() }));
    assert!(order(3, vouch(digest)));
    assert!(order(3, Action::Fence { opened: 0, abandoned: Default::default() }));
}

#[test]
fn a_replica_does_not_gather_from_one_that_is_fenced_under_another_ballot() {
    let mut shard = Script::serving(5, 4);
    let mut stop = shard.procedure(Stop);
    let fences = shard.next_orders(&mut stop, &ALL);
    shard.obey(&fences, &ALL);
    let gathers = shard.next_orders(&mut stop, &ALL);
    let later_fences = shard.next_orders(&mut shard.procedure(Stop), &ALL);
    shard.obey(&later_fences, &[E]);
    shard.obey(&gathers, &ALL);

    let standing = shard.reports(&[A])[0].1.standing;
    assert!(matches!(standing, pawl_core::Standing::Fenced { gathered: false, .. }));
}

#[test]
fn a_member_stops_asking_a_source_that_has_restarted() {
    let mut shard = Script::serving(5, 4);
    shard.roll_back(&ALL, &shard.disks());
    let mut salvage = shard.procedure(Salvage);
    let fences = shard.next_orders(&mut salvage, &ALL);
    shard.obey(&fences, &ALL);
    let gathers = shard.next_orders(&mut salvage, &ALL);
    shard.restart(E, shard.disk(E));
    shard.obey(&gathers, &ALL);

    shard.connect(&[A]);
    assert!(shard.is_quiet());
    assert_eq!(shard.operate(Salvage, &ALL), Step::Done);
    assert_eq!(shard.read(&ALL), value("old"));
}
