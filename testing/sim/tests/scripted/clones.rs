//! A host that starts a node again while its earlier process is still running, under `--clone-safe`.

use pawl_core::{Cell, Cells, Defence, Membership, Micros, NodeId, Outcome, RackId, Voter};
use pawl_operator_core::{Mover, Step};
use pawl_sim::script::*;

use crate::moves::{NEW, NODES, OLD, X, Y, side};
use crate::{Goal, ONE_BIG_RACK, WRITTEN, value};

const SECOND: Micros = 1_000_000;

pub const DEFENCES: [Defence; 2] = [Defence::Majority, Defence::CloneSafe];

/// One cell, in which each node has a vote and a rack of its own.
pub fn defended(shard: Script, defence: Defence) -> Script {
    let cell = Cell::of_equals((0..).take(shard.disks().len()));
    shard.with_cells(Cells::new(defence, vec![cell]))
}

fn clone_safe(shard: Script) -> Script {
    defended(shard, Defence::CloneSafe)
}

pub fn serving(write_quorum: usize) -> Script {
    clone_safe(Script::serving(5, write_quorum))
}

/// Gives these nodes all the time that they could want to admit one another's processes.
pub fn admit(shard: &mut Script, nodes: &[NodeId]) {
    shard.poll_voters(nodes, 2 * SECOND);
}

/// The same, and they then recover.
pub fn heal(shard: &mut Script, nodes: &[NodeId]) {
    admit(shard, nodes);
    shard.connect(nodes);
}

/// The node is cloned, and the clone is admitted. Gives the earlier process, whose clock has stood still.
pub fn replace(shard: &mut Script, node: NodeId, nodes: &[NodeId]) -> Hidden {
    shard.stop_cell_clock(node);
    let earlier = shard.clone_node(node);
    heal(shard, nodes);
    earlier
}

/// A is replaced, and its new process helps to write "new", which B misses. The old one is then put back.
fn write_behind_the_back_of_a(shard: &mut Script) {
    let mut other = replace(shard, A, &ALL);
    assert_eq!(shard.write(0, "new", &[A, C, D, E]), WRITTEN);
    shard.swap(&mut other);
}

#[test]
fn with_no_defence_an_earlier_process_and_a_replica_that_missed_a_write_serve_the_old_value() {
    let mut shard = Script::serving(5, 4);
    write_behind_the_back_of_a(&mut shard);
    assert_eq!(shard.read(&[A, B]), value("old"));
}

#[test]
fn an_earlier_process_is_no_part_of_a_read_quorum() {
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
fn an_earlier_process_does_not_help_to_complete_a_write() {
    for order in [[A, C, D, E], [C, D, E, A]] {
        let mut shard = serving(4);
        let write = shard.begin_write(0, "new", &order);
        let mut other = replace(&mut shard, A, &ALL);
        shard.swap(&mut other);
        shard.deliver(Round::Store, &order);
        shard.deliver(Round::Confirm, &order);
        assert_ne!(shard.finish(write, &order), WRITTEN);
    }
}

#[test]
fn a_new_process_does_not_serve_until_all_the_other_voters_have_admitted_it() {
    let mut shard = serving(4);
    replace(&mut shard, A, &[A, C, D, E]);
    assert!(!shard.is_serving(A));
    heal(&mut shard, &ALL);
    assert!(shard.is_serving(A));
}

#[test]
fn past_the_bound_a_shard_reads_and_does_not_write() {
    for restarted in [&[A, B][..], &[A, B, C]] {
        let mut shard = serving(4);
        shard.roll_back(restarted, &[EMPTY; 3]);
        heal(&mut shard, &ALL);
        assert!(restarted.iter().all(|&node| !shard.is_serving(node)));
        assert_eq!(shard.read(&[D, E]), value("old"));
        assert_ne!(shard.write(0, "new", &ALL), WRITTEN);
    }
}

#[test]
fn an_earlier_process_admits_nobody() {
    let mut shard = serving(4);
    write_behind_the_back_of_a(&mut shard);
    replace(&mut shard, B, &ALL);
    assert!(!shard.is_serving(B));
}

#[test]
fn an_earlier_process_is_no_witness() {
    let mut shard = serving(3);
    let mut other = replace(&mut shard, B, &ALL);
    assert_eq!(shard.write(0, "new", &[A, B, C]), WRITTEN);
    shard.restart(A, EMPTY);
    admit(&mut shard, &ALL);
    shard.swap(&mut other);
    shard.recover(A, &[B, D, E]);
    assert!(!shard.is_serving(A));
}

#[test]
fn a_rack_is_admitted_by_the_other_racks() {
    let racks: [RackId; 8] = [0, 0, 0, 1, 2, 0, 1, 2];
    let voters = EVERYONE.map(|node| Voter { node, votes: 1, rack: racks[usize::from(node)] });
    let cell = Cell { nodes: EVERYONE.into(), voters: voters.into() };
    let cells = Cells::new(Defence::CloneSafe, vec![cell]);
    let mut shard = Script::with_notaries(ONE_BIG_RACK).with_cells(cells);
    let mut rack = [A, B, C, N1].map(|node| {
        shard.stop_cell_clock(node);
        shard.clone_node(node)
    });
    heal(&mut shard, &EVERYONE);
    assert_eq!(shard.write(0, "new", &[A, B, C, D, N1, N2]), WRITTEN);

    rack.iter_mut().for_each(|process| shard.swap(process));
    assert_eq!(shard.read(&[A, B, C, E, N1, N3]), None);
}

/// The earlier processes of A and B would go on serving.
#[test]
fn a_stop_does_not_count_a_process_that_was_never_admitted() {
    let mut shard = serving(4);
    shard.roll_back(&[A, B], &shard.disks());
    heal(&mut shard, &ALL);
    assert_ne!(shard.operate(Goal::Stop, &ALL), Step::Done);
    assert_eq!(shard.read(&[C, D]), value("old"));
}

/// The later process of A would go on serving, with E.
#[test]
fn a_stop_does_not_count_a_process_that_is_replaced_on_the_way_to_its_fence() {
    let (mut shard, reached) = (serving(4), [A, B, C, D]);
    let mut stop = shard.procedure(Goal::Stop);
    let fences = shard.next_orders(&mut stop, &reached);
    write_behind_the_back_of_a(&mut shard);
    shard.hand_over(&fences);
    assert_ne!(shard.carry_on(&mut stop, &reached), Step::Done);
}

#[test]
fn clones_that_reach_too_few_voters_put_nobody_out_of_service() {
    let mut shard = serving(4);
    for node in [A, B, C, D] {
        let mut first = shard.clone_node(node);
        admit(&mut shard, &[node, E]);
        shard.swap(&mut first);
    }
    heal(&mut shard, &ALL);
    assert_eq!(shard.write(0, "new", &ALL), WRITTEN);
}

/// Five replicas on six nodes. A is away for the move, and its memory is all that B has to recover from.
#[test]
fn a_member_that_was_away_for_a_move_has_not_restarted() {
    let first = Script::among(6, Membership::counted(&ALL, 4).unwrap()).initialise();
    let (mut shard, nodes) = (clone_safe(first), [A, B, C, D, E, 5]);
    let to = Membership::counted(&[A, B, C, D, 5], 4).unwrap();
    shard.issue(shard.membership().preparing_for(to.side()).unwrap());
    shard.finish_move(&nodes[1..]);
    assert!(shard.membership().moving().is_none());
    assert_eq!(shard.write(0, "new", &[B, C, D, 5]), WRITTEN);

    shard.restart(B, EMPTY);
    shard.announce(&nodes);
    admit(&mut shard, &nodes);
    shard.recover(B, &[A, 5]);
    assert_eq!(shard.read(&[A, B]), value("new"));
}

/// The earlier processes of X and Y would be a read quorum of the new side.
#[test]
fn processes_that_were_replaced_at_any_step_of_a_move_do_not_read_for_the_new_side() {
    for steps in 0..4 {
        let first = Membership::of(0, side(&OLD, &[]), None).unwrap();
        let mut shard = clone_safe(Script::among(NODES.len(), first).initialise());
        shard.issue(shard.membership().preparing_for(&side(&NEW, &[])).unwrap());
        assert!((0..steps).all(|_| shard.move_on(&mut Mover::new(0), &[&NODES])));
        shard.announce(&NODES);
        shard.connect(&NODES);
        let mut earlier = [X, Y].map(|node| replace(&mut shard, node, &NODES));
        assert_eq!(shard.write(0, "new", &NODES), WRITTEN);
        shard.finish_move(&NODES);
        assert_eq!(shard.read(&[X, Y]), value("new"));

        earlier.iter_mut().for_each(|process| shard.swap(process));
        [X, Y].into_iter().for_each(|node| shard.take_up_latest(node));
        assert_eq!(shard.read(&[X, Y]), None);
    }
}

/// The later process of A would go on writing to the old side alone, with C.
#[test]
fn a_move_does_not_count_an_earlier_process() {
    let first = Membership::of(0, side(&OLD, &[]), None).unwrap();
    let mut shard = clone_safe(Script::among(NODES.len(), first).initialise());
    shard.issue(shard.membership().preparing_for(&side(&NEW, &[])).unwrap());
    assert!(shard.move_on(&mut Mover::new(0), &[&NODES]));
    let mut other = replace(&mut shard, A, &NODES);
    shard.swap(&mut other);
    assert!(!shard.move_on(&mut Mover::new(0), &[&[A, B, X, Y]]));
}
