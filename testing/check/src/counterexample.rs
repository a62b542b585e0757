//! Cuts a register's bad history down to the few operations that contradict each other.

use std::collections::HashSet;
use std::fmt;

use serde::Serialize;

use crate::register::{Anomaly, decide};
use crate::{Initial, Kind, NIL, Op, Outcome};

#[derive(Clone, Debug, Serialize)]
pub struct Counterexample {
    pub anomaly: Anomaly,
    /// In the order in which they began. No write that is left out could reconcile them.
    pub ops: Vec<Op>,
}

impl Counterexample {
    /// `ops` are all those of one register that [`decide`] rejects, in the order they began.
    pub(crate) fn shrink(ops: &[Op], initial: Initial) -> Self {
        let writes: Vec<usize> = (0..ops.len()).filter(|&i| ops[i].kind == Kind::Write).collect();
        let shown = |kept: &[usize]| with_writes(ops, &writes, kept, sources(ops, kept));
        // What is shown must fail by itself, and still fail beside every write that might excuse it.
        let judge = |kept: &[usize]| {
            let shown = shown(kept);
            let anomaly = decide(&shown, initial).err()?;
            decide(&with_writes(ops, &writes, kept, excuses(&shown)), initial).err()?;
            Some(anomaly)
        };

        let mut kept: Vec<usize> = (0..ops.len()).collect();
        let mut stride = kept.len();
        while stride > 1 {
            stride = stride.div_ceil(2);
            let mut end = kept.len();
            while end > 0 {
                let start = end.saturating_sub(stride);
                let fewer = [&kept[..start], &kept[end..]].concat();
                if judge(&fewer).is_some() {
                    kept = fewer;
                }
                end = start;
            }
        }

        Self { anomaly: judge(&kept).expect("only failing subsets were kept"), ops: shown(&kept) }
    }

    /// Whether it shows an answer that ignores a write acknowledged before the request began.
    pub fn loses_a_write(&self) -> bool {
        let mut saved = self.ops.iter().filter(|op| op.kind == Kind::Write && op.outcome.is_ok());
        let Some(last) = self.ops.last() else { return false };
        self.anomaly == Anomaly::NoOrder
            && saved.any(|w| w.completed_ns < last.invoked_ns && w.value != last.value)
    }
}

/// The kept operations and those writes that are `wanted`, in their original order.
/// Only a kept delete has its count, since a count needs other writes to explain it.
fn with_writes(
    ops: &[Op],
    writes: &[usize],
    kept: &[usize],
    wanted: impl Fn(&Op) -> bool,
) -> Vec<Op> {
    let mut all = kept.to_vec();
    all.extend(writes.iter().filter(|&&i| wanted(&ops[i]) && ops[i].outcome != Outcome::Absent));
    all.sort();
    all.dedup();
    let op = |i: usize| match ops[i].outcome {
        Outcome::Deleted if kept.binary_search(&i).is_err() => {
            Op { outcome: Outcome::Ok, ..ops[i] }
        }
        _ => ops[i],
    };
    all.into_iter().map(op).collect()
}

/// Picks the writes that the kept values came from.
fn sources(ops: &[Op], kept: &[usize]) -> impl Fn(&Op) -> bool {
    let values: HashSet<u64> = kept.iter().map(|&i| ops[i].value).collect();
    move |write| write.value != NIL && values.contains(&write.value)
}

/// Picks the writes whose absence could make an answer look wrong: its source, a delete for a
/// read of nil, a value for a count of 1, a rival for its version, or a higher version for a `STALE`.
fn excuses(shown: &[Op]) -> impl Fn(&Op) -> bool {
    let not_deletes = shown.iter().filter(|op| op.value != NIL || op.found_nil());
    let has_count = shown.iter().any(|op| op.outcome == Outcome::Deleted);
    let values: HashSet<u64> = not_deletes.map(|op| op.value).collect();
    let versions: HashSet<u64> = shown.iter().map(|op| op.version).collect();
    let stale = shown.iter().filter(|op| op.outcome == Outcome::Stale).map(|op| op.version).min();
    move |write| {
        let outranks = stale.is_some_and(|version| write.version >= version);
        values.contains(&write.value)
            || has_count && write.version == 0 && write.value != NIL
            || write.version > 0 && (outranks || versions.contains(&write.version))
    }
}

impl fmt::Display for Counterexample {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(first) = self.ops.first() else { return Ok(()) };
        let reason = match self.anomaly {
            Anomaly::Phantom => "a read returned a value that was refused or never written",
            Anomaly::NoOrder => "no order of these operations gives these answers",
            Anomaly::ReusedValue => "the recorder gave two different writes one value",
        };
        write!(f, "register {}: {reason} (ms after {} ns)", first.key, first.invoked_ns)?;
        let ms = |time_ns: u64| (time_ns - first.invoked_ns) as f64 / 1e6;
        self.ops.iter().try_for_each(|op| {
            write!(f, "\n  {:>12.3} to {:>12.3}  {op}", ms(op.invoked_ns), ms(op.completed_ns))
        })
    }
}
