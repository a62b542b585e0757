//! A host that starts a node again while its earlier life is still running.

use pawl_client_core::DirectClient;
use pawl_core::{
    Action, CallReply, Key, Membership, Micros, NodeId, Operation, Order, Outcome, Report,
    ShardState, Standing,
};
use pawl_operator_core::{Mover, Obstacle, Step};
use pawl_sim::script::*;

use crate::moves::{NEW, NODES, OLD, PREPARING, X, Y, side};
use crate::{Goal, ONE_BIG_RACK, WRITTEN, value};

const SECOND: Micros = 1_000_000;
const NOT_ADMITTED: Step = Step::Blocked(Obstacle::NotAdmitted);

fn clone_safe(mut shard: Script) -> Script {
    shard.is_clone_safe = true;
    shard.initialise()
}

pub fn serving(write_quorum: usize) -> Script {
    clone_safe(Script::new(Membership::counted(&ALL, write_quorum).unwrap()))
}

/// A is cloned, and its new life helps to write "new", which B misses. The old life is then put back.
fn write_behind_the_back_of_a(shard: &mut Script) -> Hidden {
    let mut other = shard.clone_node(A);
    shard.recover(A, &[B, C, D, E]);
    assert_eq!(shard.write(0, "new", &[A, C, D, E]), WRITTEN);
    shard.swap(&mut other);
    other
}

/// Gives the members all the time that they could want.
fn heal(shard: &mut Script, nodes: &[NodeId]) {
    for _ in 0..3 {
        shard.wait(6 * SECOND);
        shard.connect(nodes);
    }
}

fn rack_shard() -> Script {
    let mut shard = Script::with_notaries(ONE_BIG_RACK);
    shard.is_clone_safe = true;
    assert_eq!(shard.operate(Goal::Stop, &EVERYONE), Step::Done);
    shard
}

fn standing(shard: &Script, node: NodeId) -> Standing {
    shard.reports(&[node])[0].1.standing
}

#[test]
fn by_default_an_earlier_life_and_a_replica_that_missed_a_write_serve_the_old_value() {
    let mut shard = Script::serving(5, 4);
    write_behind_the_back_of_a(&mut shard);
    assert_eq!(shard.read(&[A, B]), value("old"));
}

#[test]
fn an_earlier_life_is_no_part_of_a_read_quorum() {
    for order in [[A, B], [B, A]] {
        let mut shard = serving(4);
        write_behind_the_back_of_a(&mut shard);
        let read = shard.begin_read();
        shard.deliver(Round::Read, &order);
        assert!(matches!(shard.finish(read, &order), Outcome::Failed(_)));
        assert_eq!(shard.read(&[A, B, C]), value("new"));
    }
}

#[test]
fn an_earlier_life_is_no_part_of_a_direct_read() {
    for order in [[A, B], [B, A]] {
        let mut shard = serving(4);
        write_behind_the_back_of_a(&mut shard);
        let (mut client, mut calls) =
            (DirectClient::new(vec![shard.membership().clone()], 1), vec![]);
        order.into_iter().for_each(|node| client.on_connected(node));
        client.submit(0, 0, Operation::Read { key: Key::new(KEY) }, 0, &mut calls);
        let (id, mut outcomes) = (calls[0].1.id, Vec::new());
        for node in order.into_iter().chain(order) {
            client.on_reply(node, id, CallReply::Peeked(shard.peek(node)), 0, &mut calls);
        }
        client.take_outcomes(&mut outcomes);
        assert_eq!(outcomes, []);
    }
}

#[test]
fn an_earlier_life_does_not_help_to_complete_a_write() {
    for order in [[A, C, D, E], [C, D, E, A]] {
        let mut shard = serving(4);
        let write = shard.begin_write(0, "new", &order);
        let mut other = shard.clone_node(A);
        shard.recover(A, &[B, C, D, E]);
        shard.swap(&mut other);
        shard.deliver(Round::Store, &order);
        shard.deliver(Round::Confirm, &order);
        assert_ne!(shard.finish(write, &order), WRITTEN);
    }
}

#[test]
fn a_new_life_does_not_serve_until_a_write_quorum_of_the_others_has_admitted_it() {
    let mut shard = serving(4);
    shard.clone_node(A);
    shard.recover(A, &[C, D, E]);
    assert!(matches!(standing(&shard, A), Standing::Unadmitted { .. }));
    shard.wait(SECOND);
    shard.recover(A, &[B, C, D, E]);
    assert!(shard.is_serving(A));
}

#[test]
fn a_life_that_does_not_serve_admits_nobody() {
    let mut shard = serving(4);
    shard.roll_back(&[A, B], &shard.disks());
    shard.recover(B, &[A, C, D, E]);
    shard.recover(A, &[B, C, D, E]);
    assert!(!shard.is_serving(A) && !shard.is_serving(B));
}

#[test]
fn an_earlier_life_admits_nobody() {
    for order in [[A, C, D, E], [C, D, E, A]] {
        let mut shard = serving(4);
        write_behind_the_back_of_a(&mut shard);
        shard.clone_node(B);
        shard.recover(B, &order);
        assert!(!shard.is_serving(B));
    }
}

/// A is outlived after it has enrolled B, and the other admitters say so.
#[test]
fn an_admitter_stops_counting_once_it_is_known_to_be_outlived() {
    let mut shard = clone_safe(Script::new(Membership::counted(&Vec::from_iter(0..7), 5).unwrap()));
    let (rest, spare) = ([C, D, E, 5], 6);
    shard.restart(B, EMPTY);
    shard.enrol_at_only(B, &[A, C, D], A);
    shard.clone_node(A);
    shard.recover(A, &[&rest[..], &[spare]].concat());
    shard.recover(B, &rest);
    assert!(!shard.is_serving(B));
}

#[test]
fn an_earlier_life_is_no_witness() {
    let mut shard = serving(3);
    let mut other = shard.clone_node(B);
    shard.recover(B, &[C, D, E]);
    assert_eq!(shard.write(0, "new", &[A, B, C]), WRITTEN);
    shard.swap(&mut other);

    shard.restart(A, EMPTY);
    shard.enrol(A, &[C, D, E]);
    shard.recover(A, &[B, D, E]);
    assert_ne!(shard.read(&[A, D, E]), value("old"));
}

#[test]
fn a_witness_stops_counting_once_it_is_known_to_be_outlived() {
    let mut shard = serving(3);
    shard.restart(A, EMPTY);
    shard.enrol(A, &[B, C, D, E]);
    shard.recover_halfway(A, &[B, C, D]);
    shard.clone_node(B);
    shard.recover(B, &[C, D, E]);
    shard.recover(A, &[C, D]);
    assert!(!shard.is_serving(A));
}

#[test]
fn a_witness_must_have_heard_of_the_life_that_it_answers() {
    let mut shard = serving(3);
    shard.clone_node(A);
    shard.enrol(A, &[C, D, E]);
    shard.recover_unannounced(A, &[B, D, E]);
    assert!(!shard.is_serving(A));
}

/// Its roll would otherwise pass it off as the later one.
#[test]
fn a_life_that_hears_of_a_later_one_stops_serving() {
    let mut shard = serving(4);
    write_behind_the_back_of_a(&mut shard);
    shard.recover(A, &[B]);
    assert_eq!(shard.read(&[A, B]), None);
}

#[test]
fn a_life_that_is_outlived_begins_again_after_a_pause() {
    let mut shard = serving(4);
    write_behind_the_back_of_a(&mut shard);
    for (pause, serves) in [(0, false), (SECOND / 2, false), (4 * SECOND, true)] {
        shard.wait(pause);
        shard.connect(&ALL);
        assert_eq!(shard.is_serving(A), serves);
    }
    assert_eq!(shard.read(&[A, B]), value("new"));
}

#[test]
fn a_rack_is_admitted_by_the_rest_of_its_shard() {
    let mut shard = rack_shard();
    assert_eq!(shard.operate(Goal::Resume, &EVERYONE), Step::Done);
    let mut rack = [A, B, C, N1].map(|node| shard.clone_node(node));
    shard.connect(&EVERYONE);
    assert_eq!(shard.write(0, "new", &[A, B, C, D, N1, N2]), WRITTEN);

    rack.iter_mut().for_each(|life| shard.swap(life));
    assert_eq!(shard.read(&[A, B, C, E, N1, N3]), None);
}

#[test]
fn a_planned_stop_can_turn_the_rolls_on_and_off() {
    let mut shard = Script::serving(5, 4);
    for (is_clone_safe, is_stale) in [(true, false), (false, true)] {
        shard.is_clone_safe = is_clone_safe;
        assert_eq!(shard.operate(Goal::Stop, &ALL), Step::Done);
        assert_eq!(shard.operate(Goal::Resume, &ALL), Step::Done);
        shard.write(0, "old", &ALL);
        let mut other = write_behind_the_back_of_a(&mut shard);
        assert_eq!(shard.read(&[A, B]) == value("old"), is_stale);
        shard.swap(&mut other);
    }
}

/// E misses the vouch of one resumption, and the stop after it.
#[test]
fn a_member_that_waits_for_an_old_vouch_may_yet_serve_the_epoch_without_rolls() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.operate(Goal::Stop, &ALL), Step::Done);
    let vouches = shard.withhold_vouch(&mut shard.procedure(Goal::Resume), &ALL);
    shard.obey(&vouches, &[A, B, C, D]);
    assert_eq!(shard.operate(Goal::Stop, &[A, B, C, D]), Step::Done);
    let mut unsure = shard.reports(&ALL);
    unsure.retain(|(_, report)| shard.ledger.may_yet_serve(report));
    assert_eq!(Vec::from_iter(unsure.iter().map(|it| it.0)), [E]);
    shard.obey(&vouches, &[E]);
    assert!(shard.is_serving(E));
}

/// The earlier lives of A and B would go on serving.
#[test]
fn a_stop_does_not_count_a_life_that_was_never_admitted() {
    let mut shard = serving(4);
    shard.roll_back(&[A, B], &shard.disks());
    assert_eq!(shard.operate(Goal::Stop, &ALL), NOT_ADMITTED);
    assert_eq!(shard.read(&[C, D]), value("old"));
}

/// The later life of A would go on serving, with E.
#[test]
fn a_stop_does_not_count_an_earlier_life() {
    let mut shard = serving(4);
    write_behind_the_back_of_a(&mut shard);
    assert_eq!(shard.next_orders(&mut shard.procedure(Goal::Stop), &[A, B, C, D]), []);
}

#[test]
fn a_stop_does_not_count_a_life_that_is_outlived_on_the_way_to_its_fence() {
    let (mut shard, reached) = (serving(4), [A, B, C, D]);
    let mut stop = shard.procedure(Goal::Stop);
    let fences = shard.next_orders(&mut stop, &reached);
    write_behind_the_back_of_a(&mut shard);
    shard.obey(&fences, &reached);
    assert_eq!(shard.carry_on(&mut stop, &reached), NOT_ADMITTED);
}

#[test]
fn past_the_bound_a_shard_reads_and_waits_for_the_operator() {
    let mut shard = serving(4);
    shard.roll_back(&[A, B, C], &[EMPTY; 3]);
    shard.connect(&ALL);
    assert_eq!(shard.read(&ALL), value("old"));
    assert_ne!(shard.write(0, "new", &ALL), WRITTEN);

    assert_eq!(shard.readmit(&[A], &ALL), NOT_ADMITTED);
    assert!(shard.is_serving(A) && !shard.is_serving(B));
    assert_eq!(shard.readmit(&[B], &ALL), Step::Done);
    assert_eq!(shard.read(&[A, B]), value("old"));
    assert_eq!(shard.write(0, "new", &ALL), WRITTEN);
}

#[test]
fn readmission_resumes_a_shard_that_restarts_have_left_frozen() {
    let mut shard = serving(4);
    let fences = shard.next_orders(&mut shard.procedure(Goal::Stop), &ALL);
    shard.obey(&fences, &ALL);
    shard.roll_back(&[A, B], &[EMPTY; 2]);
    assert_eq!(shard.operate(Goal::Resume, &ALL), NOT_ADMITTED);
    assert_eq!(shard.readmit(&[A], &ALL), Step::Done);
    assert_eq!(shard.read(&[A, B]), value("old"));
}

/// A write quorum could otherwise admit a lower life of A after it.
#[test]
fn a_life_is_not_readmitted_until_a_read_quorum_has_enrolled_it() {
    let mut shard = serving(4);
    shard.restart(A, EMPTY);
    shard.enrol_at_only(A, &[C, D], C);
    shard.recover_unannounced(A, &[C, D]);
    assert_eq!(shard.next_orders(&mut shard.readmission(&[A]), &ALL[..4]), []);
}

/// Only C and D know of the new life of A, and they forget it.
#[test]
fn a_life_that_is_readmitted_hears_of_those_that_were_before_it() {
    let mut shard = serving(4);
    shard.restart(A, EMPTY);
    shard.readmit(&[A], &[A, C, D]);
    shard.roll_back(&[C, D], &[EMPTY; 4]);
    assert_eq!(shard.readmit(&[C, D], &[B, C, D, E]), Step::Done);
    let life_of_a = |node| shard.peek(node).unwrap().roll.unwrap().of(A);
    assert_eq!(life_of_a(C), life_of_a(A));
}

/// C and D enrolled A, and have since been replaced by lives that never heard of it.
#[test]
fn a_readmission_does_not_rest_on_enrollers_that_were_readmitted_before_it() {
    let mut shard = serving(4);
    shard.wait(SECOND);
    shard.restart(A, EMPTY);
    shard.enrol(A, &[C, D]);
    shard.roll_back(&[C, D], &[EMPTY; 4]);
    assert_eq!(shard.readmit(&[C, D], &[B, C, D, E]), Step::Done);
    let orders = shard.next_orders(&mut shard.readmission(&[A]), &[A, B, C, D]);
    shard.obey(&orders, &[A]);

    // The command is over, and a clone is admitted under a lower number.
    shard.turn_clocks_back();
    let mut other = shard.clone_node(A);
    shard.recover(A, &[B, C, D, E]);
    shard.swap(&mut other);
    shard.wait(10 * SECOND);
    shard.enrol(A, &[B, E]);
    shard.recover(A, &[B, E]);
    assert!(!shard.is_serving(A));
}

#[test]
fn members_wait_for_a_vouch_that_is_late() {
    for early in [[A, D], [N1, N2]] {
        let mut shard = rack_shard();
        let mut resume = shard.procedure(Goal::Resume);
        let vouches = shard.withhold_vouch(&mut resume, &EVERYONE);
        shard.obey(&vouches, &early);
        heal(&mut shard, &EVERYONE);
        assert_eq!(shard.carry_on(&mut resume, &EVERYONE), Step::Done);
    }
}

#[test]
fn a_stop_that_has_frozen_only_some_members_can_be_resumed() {
    let mut shard = serving(4);
    let fences = shard.next_orders(&mut shard.procedure(Goal::Stop), &ALL);
    shard.obey(&fences, &[A, B]);
    heal(&mut shard, &ALL);
    assert_eq!(shard.operate(Goal::Resume, &ALL), Step::Done);
}

#[test]
fn clones_that_reach_no_read_quorum_put_nobody_out_of_service() {
    let mut shard = serving(4);
    for node in [A, B, C, D] {
        let mut first = shard.clone_node(node);
        shard.enrol(node, &[E]);
        shard.swap(&mut first);
    }
    heal(&mut shard, &ALL);
    assert_eq!(shard.write(0, "new", &ALL), WRITTEN);
}

/// Only C hears of the short lives of A, and is then cut off for a time.
#[test]
fn a_life_that_died_unadmitted_does_not_outrank_the_next() {
    let mut shard = serving(3);
    for _ in 0..2 {
        shard.restart(A, EMPTY);
        shard.enrol_at_only(A, &[B, C, D], C);
    }
    shard.restart(A, EMPTY);
    heal(&mut shard, &[A, B, D, E]);
    shard.wait(SECOND);
    shard.recover(A, &[C]);
    assert!(shard.is_serving(A));
}

/// Every node has Preparing, the newcomers have recovered, and Committed has been issued.
fn moving_to(replicas: &[NodeId]) -> Script {
    let first = Membership::of(0, side(&OLD, &[]), None).unwrap();
    let mut shard = clone_safe(Script::among(NODES.len(), first));
    prepare_for(&mut shard, replicas);
    shard
}

fn prepare_for(shard: &mut Script, replicas: &[NodeId]) {
    shard.issue(shard.membership().preparing_for(&side(replicas, &[])).unwrap());
    assert!(shard.move_on(&mut Mover::new(0), &[&NODES]));
    // The nodes never hear of Joint, so that no earlier copy hides a flaw in the one that counts.
    let committed = Some((pawl_core::MoveStage::Committed, side(replicas, &[])));
    shard.issue(Membership::of(shard.membership().step() + 1, side(&OLD, &[]), committed).unwrap());
}

/// Gives the latest membership to hidden lives, and reads from them.
fn read_from(mut shard: Script, nodes: [NodeId; 2], mut lives: [Hidden; 2]) -> Option<String> {
    lives.iter_mut().for_each(|life| shard.swap(life));
    nodes.into_iter().for_each(|node| shard.take_up_latest(node));
    shard.read(&nodes)
}

/// The old side admits the later lives of X and Y, so neither earlier one hears of them.
#[test]
fn a_life_that_has_not_copied_does_not_cross_to_the_new_side() {
    let mut shard = moving_to(&NEW);
    [X, Y].into_iter().for_each(|node| shard.take_up_latest(node));
    let earlier = [X, Y].map(|node| shard.clone_node(node));
    shard.connect(&NODES);
    shard.behind = Some(PREPARING);
    assert_eq!(shard.write(0, "new", &OLD), WRITTEN);
    shard.finish_move(&NODES);
    assert_eq!(shard.read(&[X, Y]), value("new"));
    assert_eq!(read_from(shard, [X, Y], earlier), None);
}

/// Five replicas on seven nodes.
fn five_of_seven() -> Script {
    clone_safe(Script::among(7, Membership::counted(&ALL, 4).unwrap()))
}

/// A whole move, of which only `nodes` hear.
fn move_among(shard: &mut Script, replicas: &[NodeId], nodes: &[NodeId]) {
    let to = Membership::counted(replicas, 4).unwrap();
    shard.issue(shard.membership().preparing_for(to.side()).unwrap());
    shard.finish_move(nodes);
    assert!(shard.membership().moving().is_none());
}

#[test]
fn a_member_that_was_away_for_a_move_has_not_restarted() {
    for moves in [&[5][..], &[5, 6]] {
        let (mut shard, last) = (five_of_seven(), moves[moves.len() - 1]);
        for &newcomer in moves {
            move_among(&mut shard, &[A, B, C, D, newcomer], &[B, C, D, E, 5, 6]);
        }
        assert_eq!(shard.write(0, "new", &[B, C, D, last]), WRITTEN);
        let (mut worse, nodes) = (shard.clone(), [A, B, C, D, last]);

        shard.restart(B, EMPTY);
        shard.announce(&nodes);
        heal(&mut shard, &nodes);
        assert_eq!(shard.read(&[A, B]), value("new"));

        worse.roll_back(&[B, C, D], &[EMPTY; 4]);
        worse.announce(&nodes);
        heal(&mut worse, &nodes);
        assert_eq!(worse.readmit(&[B, C, D], &nodes), Step::Done);
        assert_eq!(worse.read(&[A, B]), value("new"));
    }
}

#[test]
fn a_fenced_member_sponsors_one_that_was_away_for_a_move() {
    for is_sent_a_fence in [false, true] {
        let (mut shard, nodes) = (five_of_seven(), [A, B, C, D, 5]);
        move_among(&mut shard, &nodes, &[B, C, D, E, 5]);
        assert_eq!(shard.write(0, "new", &nodes[1..]), WRITTEN);
        shard.take_up_latest(A);
        let fenced = if is_sent_a_fence { &nodes[..] } else { &nodes[1..] };
        let fences = shard.next_orders(&mut shard.procedure(Goal::Stop), fenced);
        assert_eq!(fences.len(), fenced.len());
        shard.hand_over(&fences);

        shard.roll_back(&[B, C, D], &[EMPTY; 4]);
        shard.announce(&nodes);
        heal(&mut shard, &nodes);
        assert_eq!(shard.readmit(&[B, C, D], &nodes), Step::Done);
        assert_eq!(shard.read(&[A, B]), value("new"));
    }
}

#[test]
fn a_member_that_finds_no_sponsor_takes_its_fence_in_the_end() {
    let (mut shard, nodes) = (five_of_seven(), [A, B, C, D, 5]);
    move_among(&mut shard, &nodes, &[B, C, D, E, 5]);
    shard.take_up_latest(A);
    let fences = shard.next_orders(&mut shard.procedure(Goal::Stop), &nodes);
    shard.hand_over(&fences);
    shard.wait(5_000_000);
    shard.hand_over(&fences);
    assert!(matches!(standing(&shard, A), Standing::Fenced { intact: None, .. }));
}

#[test]
fn a_life_that_was_fenced_on_the_old_side_sponsors_nobody() {
    let mut shard = preparing();
    let fences = shard.next_orders(&mut shard.procedure(Goal::Stop), &NODES);
    shard.obey(&fences, &[X]);
    move_behind_the_backs_of_x_and_y(&mut shard);
    heal(&mut shard, &[X, Y]);
    assert!(!shard.is_serving(Y));
}

#[test]
fn a_sponsor_tells_an_earlier_life_that_it_has_been_outlived() {
    let mut shard = moving_to(&NEW);
    shard.take_up_latest(X);
    let mut earlier = shard.clone_node(X);
    shard.connect(&NODES);
    shard.finish_move(&NODES);
    shard.swap(&mut earlier);
    shard.take_up_latest(X);
    shard.connect(&[X, Y]);
    assert!(!shard.is_serving(X));
}

/// The earlier life of A takes Handover as a leaver, and has never heard of the later lives of X and Y.
#[test]
fn a_leaver_sponsors_nobody() {
    let mut shard = preparing();
    let mut earlier = [A, X, Y].map(|node| {
        let life = shard.clone_node(node);
        heal(&mut shard, &NODES);
        life
    });
    assert_eq!(shard.write(0, "new", &OLD), WRITTEN);
    let mut mover = Mover::new(0);
    assert!((0..3).all(|_| shard.move_on(&mut mover, &[&NODES])));
    earlier.iter_mut().for_each(|life| shard.swap(life));
    [A, X, Y].into_iter().for_each(|node| shard.take_up_latest(node));
    [X, Y].into_iter().for_each(|node| shard.connect(&[A, node]));
    assert!(shard.is_serving(A) && !shard.is_serving(X));
}

/// The earlier life of E sees the same side before and after, and that of A is from the side in between.
#[test]
fn a_life_that_has_missed_a_move_and_the_move_back_sponsors_nobody() {
    let (mut shard, nodes) = (five_of_seven(), [A, B, C, D, E, 5]);
    let mut earlier_e = shard.clone_node(E);
    move_among(&mut shard, &[A, B, C, D, 5], &nodes);
    let mut earlier_a = shard.clone_node(A);
    heal(&mut shard, &[A, B, C, D, 5]);
    assert_eq!(shard.write(0, "new", &[A, B, C, D]), WRITTEN);
    move_among(&mut shard, &ALL, &nodes);

    [&mut earlier_a, &mut earlier_e].into_iter().for_each(|life| shard.swap(life));
    [A, E].into_iter().for_each(|node| shard.take_up_latest(node));
    heal(&mut shard, &[A, E]);
    assert_eq!(shard.read(&[A, E]), None);
    assert!(!shard.is_serving(A));

    shard.roll_back(&[B, C, D], &[EMPTY; 4]);
    shard.announce(&ALL);
    heal(&mut shard, &ALL);
    assert!(shard.is_serving(E) && standing(&shard, A).is_stranded());
}

#[test]
fn a_shard_has_not_halted_while_a_sponsor_may_be_out_of_sight() {
    let (mut shard, nodes) = (five_of_seven(), [A, B, C, D, 5]);
    move_among(&mut shard, &nodes, &[B, C, D, E, 5]);
    shard.roll_back(&[B, C, D], &[EMPTY; 4]);
    shard.announce(&nodes);
    let state_among = |shard: &mut Script, nodes: &[NodeId]| {
        heal(shard, nodes);
        ShardState::of(shard.membership(), &shard.reports(nodes))
    };
    assert_eq!(state_among(&mut shard, &nodes[..4]), ShardState::Unavailable);
    assert!(!shard.is_serving(A));
    shard.restart(5, EMPTY);
    shard.announce(&nodes);
    assert_eq!(state_among(&mut shard, &nodes), ShardState::Halted);
    assert!(standing(&shard, A).is_stranded());
}

/// The newcomers have recovered, and Joint has not been issued.
fn preparing() -> Script {
    let first = Membership::of(0, side(&OLD, &[]), None).unwrap();
    let mut shard = clone_safe(Script::among(NODES.len(), first));
    shard.issue(shard.membership().preparing_for(&side(&NEW, &[])).unwrap());
    shard.announce(&NODES);
    heal(&mut shard, &NODES);
    shard
}

/// X and Y are cloned, and the shard takes a write and moves to them. Their earlier lives are then put back.
fn move_behind_the_backs_of_x_and_y(shard: &mut Script) {
    let mut earlier = [X, Y].map(|node| shard.clone_node(node));
    heal(shard, &NODES);
    assert_eq!(shard.write(0, "new", &OLD), WRITTEN);
    shard.finish_move(&NODES);
    assert_eq!(shard.read(&[X, Y]), value("new"));
    earlier.iter_mut().for_each(|life| shard.swap(life));
    [X, Y].into_iter().for_each(|node| shard.take_up_latest(node));
}

#[test]
fn a_life_that_waits_for_its_vouch_does_not_cross_to_the_new_side() {
    let mut shard = preparing();
    assert_eq!(shard.operate(Goal::Stop, &NODES), Step::Done);
    let vouches = shard.withhold_vouch(&mut shard.procedure(Goal::Resume), &NODES);
    shard.obey(&vouches, &OLD);
    move_behind_the_backs_of_x_and_y(&mut shard);
    shard.obey(&vouches, &[X, Y]);
    assert_eq!(shard.read(&[X, Y]), None);
}

#[test]
fn a_fenced_life_does_not_bring_its_memory_to_the_new_side() {
    let mut shard = preparing();
    let fences = shard.next_orders(&mut shard.procedure(Goal::Stop), &NODES);
    shard.obey(&fences, &[X, Y]);
    move_behind_the_backs_of_x_and_y(&mut shard);
    shard.operate(Goal::Resume, &[X, Y]);
    assert_eq!(shard.read(&[X, Y]), None);
}

#[test]
fn a_copy_for_a_move_that_was_abandoned_is_no_good_for_the_next() {
    let mut shard = preparing();
    assert!(shard.move_on(&mut Mover::new(0), &[&NODES]));
    let (mut mover, mut handed_over) = (Mover::new(0), shard.clone());
    assert!((0..2).all(|_| handed_over.move_on(&mut mover, &[&NODES])));
    let earlier = [X, Y].map(|node| handed_over.clone_node(node));
    shard.ledger = handed_over.ledger;
    shard.issue(shard.membership().abandoned().unwrap());
    shard.announce(&NODES);
    assert_eq!(shard.write(0, "new", &OLD), WRITTEN);

    shard.issue(shard.membership().preparing_for(&side(&NEW, &[])).unwrap());
    assert!((0..3).all(|_| shard.move_on(&mut Mover::new(0), &[&NODES])));
    assert_eq!(read_from(shard, [X, Y], earlier), None);
}

/// The operator records Handover and dies, and two nodes then restart one after the other.
#[test]
fn a_life_that_was_admitted_by_both_sides_crosses_to_the_new_one() {
    let mut shard = moving_to(&NEW);
    assert!(shard.move_on(&mut Mover::new(0), &[&NODES]));
    for node in [X, Y] {
        shard.restart(node, shard.disk(node));
        heal(&mut shard, &NODES);
    }
    shard.announce(&NODES);
    assert_eq!(shard.read(&[X, Y]), value("old"));
}

/// B can copy nothing, since it could not log it.
#[test]
fn a_life_with_a_full_disk_crosses_to_the_new_side() {
    let mut shard = moving_to(&[A, B, X]);
    shard.refuse_writes(B);
    assert!(shard.move_on(&mut Mover::new(0), &[&NODES]));
    shard.announce(&[B]);
    assert!(shard.is_serving(B), "it needs no sponsor");
    shard.finish_move(&NODES);
    assert!(shard.membership().moving().is_none() && shard.is_serving(B));
    assert_eq!(shard.read(&[B, X]), value("old"));
}

/// X is told to copy, but the only members that it hears are itself and Y, of the new side.
#[test]
fn an_earlier_life_does_not_cross_without_word_from_a_read_quorum() {
    let mut shard = moving_to(&NEW);
    [X, Y].into_iter().for_each(|node| shard.take_up_latest(node));
    let mut earlier = [X, Y].map(|node| shard.clone_node(node));
    shard.connect(&NODES);
    earlier.iter_mut().for_each(|life| shard.swap(life));
    let action = Action::Copy { membership: shard.membership().number() };
    let order = |(node, Report { incarnation, .. })| {
        (node, Order { shard: 0, incarnation, ballot: 99, action: action.clone() })
    };
    let orders = Vec::from_iter(shard.reports(&[X, Y]).into_iter().map(order));
    shard.obey(&orders, &[X, Y]);
    earlier.iter_mut().for_each(|life| shard.swap(life));

    shard.behind = Some(PREPARING);
    assert_eq!(shard.write(0, "new", &OLD), WRITTEN);
    shard.finish_move(&NODES);
    assert_eq!(read_from(shard, [X, Y], earlier), None);
}

/// The link between A and B is cut, so only three can enrol A. The others write all the while.
#[test]
fn a_life_behind_a_cut_link_is_readmitted_to_a_shard_that_writes() {
    let mut shard = serving(4);
    shard.restart(A, shard.disk(A));
    heal(&mut shard, &[A, C, D, E]);
    heal(&mut shard, &[B, C, D, E]);
    assert!(matches!(standing(&shard, A), Standing::Unadmitted { .. }));
    assert_eq!(shard.write(0, "new", &[B, C, D, E]), WRITTEN);

    let mut readmit = shard.readmission(&[A]);
    let orders = shard.next_orders(&mut readmit, &ALL);
    shard.obey(&orders, &[A, C, D, E]);
    assert_eq!(shard.read(&[A, C]), value("new"));
    assert_eq!(shard.carry_on(&mut readmit, &ALL), Step::Done);
}

/// C is dead, so the old side needs B, which would begin again and find too few to admit it.
#[test]
fn a_handover_waits_for_the_copy_of_a_member_that_it_cannot_do_without() {
    let mut shard = moving_to(&[A, B, X]);
    shard.behind = Some(PREPARING);
    assert_eq!(shard.write(0, "new", &[A, C]), WRITTEN);
    shard.refuse_writes(B);
    assert!(!shard.move_on(&mut Mover::new(0), &[&[A, B, X]]));
}

/// The later life of A would go on writing to the old side alone, with C.
#[test]
fn a_move_does_not_count_an_earlier_life() {
    let (mut shard, mut mover) = (moving_to(&NEW), Mover::new(0));
    let mut other = shard.clone_node(A);
    shard.recover(A, &[B, C]);
    shard.wait(SECOND);
    shard.connect(&[B, X, Y]);
    shard.swap(&mut other);
    shard.announce(&[A, B, X, Y]);
    assert_eq!(shard.step_move(&mut mover, &shard.reports(&[A, B, X, Y])), []);
}
