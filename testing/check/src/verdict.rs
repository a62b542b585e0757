//! The judgement on a whole history.

use std::borrow::BorrowMut;
use std::fmt;

use rayon::prelude::*;
use serde::Serialize;

use crate::{Counterexample, History, Op, Outcome, register};

const MAX_COUNTEREXAMPLES: usize = 5;

#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    pub operations: usize,
    pub refused: usize,
    pub uncertain: usize,
    pub registers: usize,
    /// How many registers are not linearizable.
    pub violations: usize,
    /// From the few least busy of those registers.
    pub counterexamples: Vec<Counterexample>,
}

/// Decides whether each register of the history is linearizable, on all cores.
/// A history that is only lent comes back sorted.
pub fn check(mut history: impl BorrowMut<History>) -> Verdict {
    let &mut History { initial, ref mut ops } = history.borrow_mut();
    ops.par_sort_unstable_by_key(|op| (op.key, op.invoked_ns));
    let registers = || ops.par_chunk_by(|a, b| a.key == b.key);
    let count = |is: fn(Outcome) -> bool| ops.par_iter().filter(|op| is(op.outcome)).count();

    let mut broken: Vec<&[Op]> =
        registers().filter(|ops| register::decide(ops, initial).is_err()).collect();
    broken.sort_by_key(|ops| ops.len());
    Verdict {
        operations: ops.len(),
        refused: count(|it| it == Outcome::Refused),
        uncertain: count(Outcome::is_uncertain),
        registers: registers().count(),
        violations: broken.len(),
        counterexamples: broken
            .par_iter()
            .take(MAX_COUNTEREXAMPLES)
            .map(|ops| Counterexample::shrink(ops, initial))
            .collect(),
    }
}

impl Verdict {
    pub fn is_linearizable(&self) -> bool {
        self.violations == 0
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { operations, refused, uncertain, registers, violations, .. } = self;
        match violations {
            0 => write!(f, "linearizable: {registers} registers")?,
            _ => write!(f, "NOT LINEARIZABLE: {violations} of {registers} registers")?,
        }
        write!(f, ", {operations} operations ({refused} refused, {uncertain} uncertain)")?;
        self.counterexamples.iter().try_for_each(|example| write!(f, "\n\n{example}"))
    }
}
