//! Runs in which a store reply outlives its sender's memory.

mod testbed;

use pawl_core::{Generation, Message, NodeId, Outcome, Request};
use testbed::Testbed;

const A: NodeId = 0;
const B: NodeId = 1;
const C: NodeId = 2;
const D: NodeId = 3;
const E: NodeId = 4;
const CLIENT: NodeId = 5;

/// Fails if recovery does not wait for a write quorum to hear of the new generation.
#[test]
fn a_restart_is_remembered_when_its_witness_restarts_too() {
    let mut bed = a_stores_and_restarts();
    bed.is_held = |from, to, message| is_store(message) || (from == A && [C, D].contains(&to));
    bed.wait(150_000);
    bed.restart(B);
    bed.is_held = |from, to, message| is_store(message) || from == A || to == A || from == E;
    bed.wait(150_000);
    the_rest_store_and_the_write_is_read(bed);
}

/// Fails if a witness does not take the generation from the request that reads it.
#[test]
fn a_witness_that_missed_the_announcement_still_tells_of_the_restart() {
    let mut bed = a_stores_and_restarts();
    bed.is_held = |_, to, message| match message {
        Message::Announce { .. } => to == B,
        _ => is_store(message) && [B, E].contains(&to),
    };
    bed.wait(150_000);
    assert!(bed.is_serving(A));
    bed.is_held = |_, to, message| {
        matches!(message, Message::Announce { .. }) || (is_store(message) && to != B)
    };
    bed.wait(20_000);
    bed.is_held = |_, _, _| false;
    the_write_is_read_if_acknowledged(bed);
}

/// Fails if a generation is announced without being reserved first.
#[test]
fn a_generation_left_by_a_dead_incarnation_does_not_silence_its_successor() {
    let mut bed = Testbed::new(4, 1_000, 0);
    bed.is_held = |from, to, message| (claim(message) > 0 && to != B) || [D, E].contains(&from);
    for _ in 0..2 {
        bed.restart(A);
        bed.wait(200_000);
    }
    bed.wire.clear();
    bed.is_held = |from, to, _| (from, to) == (B, A);
    bed.is_hidden = |_, peer| peer == B;
    bed.restart(A);
    bed.wait(200_000);
    assert!(bed.is_serving(A));
    bed.nodes[usize::from(E)] = None;
    bed.submit(CLIENT, 0, true);
    bed.wait(200_000);
    assert_eq!(bed.outcomes, [(0, Outcome::Written { existed: false })]);
}

/// A's witnesses will be B and E, and B's will be C and D.
fn a_stores_and_restarts() -> Testbed {
    let mut bed = Testbed::new(4, 1_000, 0);
    bed.is_hidden = |viewer, peer| match viewer {
        A => ![B, E].contains(&peer),
        B => ![C, D].contains(&peer),
        _ => true,
    };
    bed.wait(50_000);
    bed.is_held = |_, to, message| is_store(message) && to != A;
    bed.submit(CLIENT, 0, true);
    bed.wait(10_000);
    bed.restart(A);
    bed
}

fn the_rest_store_and_the_write_is_read(mut bed: Testbed) {
    bed.is_held = |from, to, _| [A, E].contains(&from) || [A, E].contains(&to);
    bed.wait(20_000);
    the_write_is_read_if_acknowledged(bed);
}

/// The read can reach only A and E. Afterwards, with nothing held, the write must go through.
fn the_write_is_read_if_acknowledged(mut bed: Testbed) {
    let is_written = |(_, outcome): &(_, Outcome)| matches!(outcome, Outcome::Written { .. });
    let is_acknowledged = bed.outcomes.iter().any(is_written);
    bed.is_held =
        |from, to, message| is_store(message) || ![from, to].iter().all(|id| [A, E].contains(id));
    bed.submit(E, 0, false);
    bed.wait(20_000);
    let is_missed = bed.outcomes.contains(&(0, Outcome::Read(None)));
    assert!(!(is_acknowledged && is_missed), "an acknowledged write was lost");
    bed.is_held = |_, _, _| false;
    bed.wait(300_000);
    assert!(bed.outcomes.iter().any(is_written) && bed.is_serving(A) && bed.is_serving(B));
}

fn is_store(message: &Message) -> bool {
    matches!(message, Message::Request { request: Request::Store { .. }, .. })
}

fn claim(message: &Message) -> Generation {
    match message {
        Message::Announce { vectors, .. } => vectors.reserved.get(A.into()),
        _ => 0,
    }
}
