//! Periods that a scenario undoes, by putting back every disk as it was before and salvaging.
//!
//! Nothing promises that a write survives this. So the history forks: it must be linearizable up to
//! the end of such a period, and also as a whole without the answers that were given in it.

use std::ops::Range;

use pawl_check::{History, Kind, Op, Outcome, check};

use crate::findings::{Finding, Promise};

/// Judges the history up to the end of `period_ns`, and then takes that period's answers out of it.
pub fn judge_and_remove(period_ns: &Range<u64>, history: &mut History) -> Finding {
    let as_known_then = |op: &Op| match op.kind {
        _ if op.completed_ns < period_ns.end => Some(*op),
        Kind::Write if op.invoked_ns < period_ns.end => {
            Some(Op { outcome: Outcome::Uncertain, ..*op })
        }
        _ => None,
    };
    let ops = history.ops.iter().filter_map(as_known_then).collect();
    let verdict = check(History { initial: history.initial, ops });

    let before = history.ops.len();
    history.ops.retain(|op| {
        !(period_ns.contains(&op.completed_ns)
            && matches!(op.outcome, Outcome::Ok | Outcome::Stale))
    });
    let removed = before - history.ops.len();
    let text = format!("up to the rollback that undid {removed} answers, {verdict}");
    Finding::new(Promise::Linearizable, verdict.is_linearizable(), text)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A value is written before the period. Each later step is a kind, a value and a time.
    fn passes(steps: &[(Kind, u64, u64)]) -> bool {
        let op = |&(kind, value, at): &(Kind, u64, u64)| Op {
            key: 0,
            kind,
            outcome: Outcome::Ok,
            version: 0,
            value,
            invoked_ns: at,
            completed_ns: at + 1,
        };
        let ops = [(Kind::Write, 1, 0), (Kind::Write, 2, 5)].iter().chain(steps).map(op).collect();
        let mut history = History { ops, ..History::default() };
        judge_and_remove(&(10..20), &mut history).passed && check(history).is_linearizable()
    }

    #[test]
    fn only_what_was_written_in_the_period_may_be_forgotten_after_it() {
        assert!(passes(&[(Kind::Write, 3, 12), (Kind::Read, 3, 15), (Kind::Read, 2, 25)]));
        assert!(!passes(&[(Kind::Read, 1, 15)]));
        assert!(!passes(&[(Kind::Write, 3, 12), (Kind::Read, 2, 15)]));
        assert!(!passes(&[(Kind::Read, 1, 25)]));
        assert!(!passes(&[(Kind::Write, 3, 22), (Kind::Read, 2, 25)]));
    }
}
