//! Orders one version above 0.
//!
//! A version has one value, its *winner*, however often that is sent and whatever else is. Every `OK` and
//! every read of the version shows the winner. `STALE` needs a higher version, or another winner of this one.

use super::span::{NEVER, Waiting};
use super::{Event, Role, deadline};
use crate::NIL;

/// What an order of the versions so far leaves to the later ones. More is better in both.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Progress {
    /// The deadline of the `STALE` answers that no write explains yet.
    pub unexplained: u64,
    /// How many `GET`s of nil have been placed.
    pub nil_reads: usize,
}

/// Places `events`, which are sorted by value, ahead of operations that end at `later`. If no answer shows
/// the winner, any uncertain write may be it, or none. So this takes and gives each order that no other betters.
pub fn place(
    events: &[Event],
    later: u64,
    orders: &[Progress],
    nil_reads: &Waiting,
) -> Vec<Progress> {
    let answers = || events.iter().filter(|it| it.role != Role::Stale && it.span.end != NEVER);
    let stale_by = |events: &[Event]| deadline(events.iter().filter(|it| it.role == Role::Stale));
    let mut next = Vec::new();
    for order in orders {
        let unexplained = order.unexplained.min(stale_by(events));
        let nil_deadline = nil_reads.deadline_after(order.nil_reads);
        let in_force_by = later.min(unexplained).min(nil_deadline).min(deadline(answers()));
        if answers().next().is_none() {
            next.push(Progress { unexplained, ..*order });
        }
        for winner in events.chunk_by(|a, b| a.value == b.value) {
            let (value, unexplained) = (winner[0].value, stale_by(winner));
            let limit = later.min(unexplained).min(if value == NIL { NEVER } else { nil_deadline });
            if winner.iter().any(|it| it.role == Role::Write && it.span.start <= in_force_by)
                && answers().all(|it| it.value == value && it.span.start <= limit)
            {
                let placed = if value == NIL { nil_reads.begun_by(limit) } else { 0 };
                next.push(Progress { unexplained, nil_reads: order.nil_reads.max(placed) });
            }
        }
    }
    next.sort_unstable_by(|a, b| b.cmp(a));
    next.dedup_by(|worse, better| worse.nil_reads <= better.nil_reads);
    next
}
