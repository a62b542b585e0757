//! Periods that a scenario undoes, by putting back every disk as it was before and salvaging.
//!
//! Nothing promises that a write survives this. So the history forks: it must be linearizable up to
//! the end of such a period, and also as a whole without the answers that were given in it.

use std::collections::BTreeSet;
use std::ops::Range;

use pawl_check::{History, Kind, Op, Outcome, check};
use pawl_load::Sample;

use crate::findings::{Finding, Promise};

/// A second spell of service, on disks that know nothing of the first.
pub struct Undone {
    pub first_spell_began_ns: u64,
    /// The shards that `pawl status` showed serving in the first spell.
    pub resumed: Vec<usize>,
    pub period_ns: Range<u64>,
}

impl Undone {
    /// Nothing may be undone of a shard that served in the first spell, as status or the load saw it.
    pub fn judge_shards(&self, samples: &[Sample], shard_count: usize) -> Finding {
        let answering = |during: Range<u64>| -> BTreeSet<usize> {
            let answers = samples.iter().filter(|it| !it.ending.is_failure());
            answers
                .filter(|it| during.contains(&it.ended_ns()))
                .map(|it| it.shard(shard_count))
                .collect()
        };
        let mut first = answering(self.first_spell_began_ns..self.period_ns.start);
        first.extend(&self.resumed);
        let second = answering(self.period_ns.clone());
        let [first, second, both] = [first.len(), second.len(), (&first & &second).len()];
        let text = format!(
            "{first} shards served after the first resume, {second} after the second, and {both} after both"
        );
        Finding::new(Promise::WritesLast, both == 0, text)
    }
}

/// Judges the history up to the end of `period_ns`, and then takes that period's answers out of it.
pub fn judge_and_remove(period_ns: &Range<u64>, history: &mut History) -> Vec<Finding> {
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
            && (op.outcome.is_ok() || op.outcome == Outcome::Stale))
    });
    let removed = before - history.ops.len();
    let date = |finding: Finding| Finding {
        text: format!("up to the rollback that undid {removed} answers, {}", finding.text),
        ..finding
    };
    Finding::of_history(&verdict, 0).into_iter().map(date).collect()
}

#[cfg(test)]
mod tests {
    use pawl_load::{Class, Ending};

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
        judge_and_remove(&(10..20), &mut history).iter().all(|it| it.passed)
            && check(history).is_linearizable()
    }

    #[test]
    fn only_what_was_written_in_the_period_may_be_forgotten_after_it() {
        assert!(passes(&[(Kind::Write, 3, 12), (Kind::Read, 3, 15), (Kind::Read, 2, 25)]));
        assert!(!passes(&[(Kind::Read, 1, 15)]));
        assert!(!passes(&[(Kind::Write, 3, 12), (Kind::Read, 2, 15)]));
        assert!(!passes(&[(Kind::Read, 1, 25)]));
        assert!(!passes(&[(Kind::Write, 3, 22), (Kind::Read, 2, 25)]));
    }

    #[test]
    fn no_shard_may_serve_in_both_spells() {
        let passes = |resumed: &[usize], answers: &[(u16, u64)]| {
            let answer = |&(slot, due_ns): &(u16, u64)| Sample {
                due_ns,
                latency_us: 0,
                lateness_us: 0,
                key: 0,
                slot,
                node: 0,
                class: Class::PlainWrite,
                ending: Ending::Ok,
            };
            let undone =
                Undone { first_spell_began_ns: 5, resumed: resumed.into(), period_ns: 10..20 };
            undone.judge_shards(&Vec::from_iter(answers.iter().map(answer)), 2).passed
        };
        assert!(passes(&[0], &[(16_383, 2), (0, 7), (16_383, 15), (0, 25)]));
        assert!(!passes(&[], &[(0, 7), (0, 15)]));
        assert!(!passes(&[0], &[(0, 15)]));
    }
}
