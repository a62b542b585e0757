use pawl_core::Failure;

use super::*;

#[test]
fn an_operation_waits_briefly_for_replicas_that_are_gone_and_longer_for_slow_ones() {
    let list = || Operation::List { bucket: 0 };
    for (operation, quorum) in [(read(), 2), (list(), 2), (write(), 4)] {
        assert_eq!(time_to_refusal(operation.clone(), quorum - 1, true), 400 * MILLISECOND);
        for (alive, are_others_cut_off) in [(quorum, true), (quorum - 1, false)] {
            let slow = time_to_refusal(operation.clone(), alive, are_others_cut_off);
            assert!((1_800 * MILLISECOND..2_000 * MILLISECOND).contains(&slow));
        }
    }
}

#[test]
fn a_shard_that_is_full_of_waiting_operations_leaves_room_for_others() {
    let mut rig = Rig::new(OUTSIDER);
    let fill = |rig: &mut Rig, shard| {
        let is_admitted = |&key: &u64| {
            let read = read_of(key << 8 | u64::from(shard));
            rig.coordinator.submit(0, shard, read, rig.now, &mut Vec::new());
            rig.outcome() != Some(Outcome::Failed(Failure::Overloaded))
        };
        (0..100_000).take_while(is_admitted).count()
    };
    let admitted = [0, 1, 2, 3, 4].map(|shard| fill(&mut rig, shard));
    assert_eq!(admitted, [8_192, 8_192, 8_192, 4_096, 2_048]);

    rig.now += 2_000 * MILLISECOND;
    rig.coordinator.tick(rig.now, &mut Vec::new());
    assert_eq!(rig.outcome(), Some(Outcome::Failed(Failure::NoQuorum)));
    assert_eq!(fill(&mut rig, 0), 8_192);
}

#[test]
fn several_shards_that_are_down_leave_room_for_another() {
    let mut rig = Rig::new(OUTSIDER);
    let mut is_admitted = |key: u64, shard: u16| {
        let read = read_of(key << 8 | u64::from(shard));
        rig.coordinator.submit(0, shard, read, rig.now, &mut Vec::new());
        rig.outcome() != Some(Outcome::Failed(Failure::Overloaded))
    };
    let taken = (0..40_000).filter(|&key| is_admitted(key, (key % 4) as u16)).count();
    assert_eq!(taken, 4 * 32_768 / 5 + 1);
    assert!((0..3_000).all(|key| is_admitted(key, 4)));
}

#[test]
fn reads_that_share_a_round_count_towards_that_limit() {
    let mut rig = Rig::new(OUTSIDER);
    (0..8_192).for_each(|_| rig.submit(read()));
    assert_eq!(rig.outcome(), None);
    rig.submit(read());
    assert_eq!(rig.outcome(), Some(Outcome::Failed(Failure::Overloaded)));
}

#[test]
fn an_operation_ends_though_the_clock_goes_back() {
    let mut rig = Rig::new(OUTSIDER);
    rig.submit(read());
    rig.coordinator.tick(0, &mut Vec::new());
    assert_eq!(rig.outcome(), Some(Outcome::Failed(Failure::NoQuorum)));
}

#[test]
fn a_shard_is_called_halted_only_when_the_members_that_are_not_stranded_are_no_read_quorum() {
    let mut rig = Rig::new(OUTSIDER);
    rig.submit(write());
    (0..3).for_each(|node| rig.reply(node, Err(Refusal::Stranded)));
    assert_eq!(rig.outcome(), None);
    rig.reply(3, Err(Refusal::Stranded));
    assert_eq!(rig.outcome(), Some(Outcome::Failed(Failure::Halted)));
}

/// Two refusals end a write early, but it takes four to prove the halt.
#[test]
fn a_shard_that_has_just_been_found_halted_is_called_so_though_a_member_is_slow() {
    for (pause, refusal, failure) in [
        (0, Refusal::Stranded, Failure::Halted),
        (0, Refusal::Recovering, Failure::NoQuorum),
        (2_000 * MILLISECOND, Refusal::Stranded, Failure::NoQuorum),
    ] {
        let mut rig = Rig::new(OUTSIDER);
        rig.submit(write());
        (0..4).for_each(|node| rig.reply(node, Err(Refusal::Stranded)));
        assert_eq!(rig.outcome(), Some(Outcome::Failed(Failure::Halted)));

        rig.now += pause;
        assert_eq!(write_with_two_slow_members(&mut rig, refusal), Outcome::Failed(failure));
    }
}

/// An open bug: see `journal/bug-halted-shard-says-tryagain.md`.
#[test]
#[should_panic(expected = "Failed(NoQuorum)")]
fn so_is_one_that_has_not_been_found_halted_yet() {
    let outcome = write_with_two_slow_members(&mut Rig::new(OUTSIDER), Refusal::Stranded);
    assert_eq!(outcome, Outcome::Failed(Failure::Halted));
}

/// Every member refuses, but two take half a second.
fn write_with_two_slow_members(rig: &mut Rig, refusal: Refusal) -> Outcome {
    let began = rig.now;
    rig.submit(write());
    loop {
        let repliers = if rig.now < began + 500 * MILLISECOND { 0..3 } else { 0..5 };
        let asked = rig.waiting();
        repliers.filter(|it| asked.contains(it)).for_each(|it| rig.reply(it, Err(refusal)));
        match rig.outcome() {
            Some(outcome) => return outcome,
            None => rig.wake(),
        }
    }
}

#[test]
fn a_node_that_is_cut_off_from_a_shard_refuses_only_what_cannot_take_effect() {
    let mut rig = Rig::new(OUTSIDER);
    rig.submit(write());
    rig.answer(&[0, 1, 2, 3], &unwritten(false));
    for (ticket, shard, operation) in [(1, 1, write()), (2, 1, read()), (3, 2, read())] {
        rig.coordinator.submit(ticket, shard, operation, rig.now, &mut rig.out);
    }
    rig.coordinator.refuse_waiting(|shard| shard == 1, rig.now, &mut rig.out);

    let mut outcomes = Vec::new();
    rig.coordinator.take_outcomes(&mut outcomes);
    assert_eq!(outcomes, [1, 2].map(|ticket| (ticket, Outcome::Failed(Failure::NoQuorum))));
}

/// The first `alive` replicas answer every request, but never with anything of use.
fn time_to_refusal(operation: Operation, alive: NodeId, are_others_cut_off: bool) -> Micros {
    let mut rig = Rig::new(OUTSIDER);
    (alive..5)
        .filter(|_| are_others_cut_off)
        .for_each(|node| rig.coordinator.on_unreachable(node, rig.now));
    rig.submit(operation);
    for _ in 0..100 {
        rig.wake();
        if let Some(outcome) = rig.outcome() {
            assert_eq!(outcome, Outcome::Failed(Failure::NoQuorum));
            break;
        }
        (0..alive).for_each(|node| rig.reply(node, Err(Refusal::Outdated)));
    }
    rig.now - START
}

#[test]
fn once_a_shard_is_known_to_be_down_its_requests_are_refused_promptly() {
    let mut rig = Rig::new(OUTSIDER);
    let mut time_to_refusal = |after| {
        rig.now += after;
        let began = rig.now;
        rig.submit(write());
        while rig.outcome() != Some(Outcome::Failed(Failure::NoQuorum)) {
            rig.waiting().into_iter().for_each(|node| rig.reply(node, Err(Refusal::Recovering)));
            rig.wake();
        }
        rig.now - began
    };
    assert_eq!(time_to_refusal(0), 400 * MILLISECOND);
    assert!(time_to_refusal(0) <= 150 * MILLISECOND);
    assert_eq!(time_to_refusal(400 * MILLISECOND), 400 * MILLISECOND);
}

/// Node 4 has just stopped. Node 3 was restarted while this coordinator had no work, and is slow to dial.
#[test]
fn an_old_failure_of_a_link_refuses_no_write_unless_the_node_is_still_away() {
    for is_away in [false, true] {
        let mut rig = Rig::new(OUTSIDER);
        rig.coordinator.on_unreachable(3, rig.now - 2_000 * MILLISECOND);
        rig.coordinator.on_unreachable(4, rig.now);
        let condition = pawl_core::Condition { is_away, ..Default::default() };
        rig.coordinator.on_advice(&[(3, condition)].into_iter().collect());
        rig.submit(write());
        rig.answer(&[0, 1, 2], &unwritten(false));
        while rig.coordinator.wake_at().is_some_and(|at| at < START + 600 * MILLISECOND) {
            rig.wake();
        }
        assert_eq!(rig.outcome(), is_away.then_some(Outcome::Failed(Failure::NoQuorum)));
        if !is_away {
            rig.answer(&[3], &unwritten(false));
            [STORED, Answer::Confirmed].iter().for_each(|it| rig.answer(&[0, 1, 2, 3], it));
            assert_eq!(rig.outcome(), Some(Outcome::Written { existed: false }));
        }
    }
}
