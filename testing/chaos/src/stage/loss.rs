//! Whether the right registers were called lost, judged once the whole history is known.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;

use pawl_check::{Kind, Op, Outcome};
use pawl_load::{Ending, Sample};

use crate::findings::{Finding, Promise};

/// Every disk of some shards was rolled back.
pub struct Loss {
    /// The registers of those shards.
    pub keys: HashSet<u32>,
    /// What the disks forgot: from just before their snapshots until their nodes were dead.
    pub forgotten_ns: Range<u64>,
    /// When the true disks were back.
    pub until_ns: u64,
}

/// Four accounts of which registers are lost, in the order in which they were taken.
#[derive(Clone)]
pub struct Audit {
    pub listed_before: BTreeSet<u32>,
    pub counted: usize,
    pub refused: BTreeSet<u32>,
    pub listed_after: BTreeSet<u32>,
    pub during_ns: Range<u64>,
    /// Completes a sentence, as in "on old disks".
    pub when: String,
}

impl Loss {
    /// For each register that may be lost, when a read of it may begin and yet be refused.
    fn excuses(&self, ops: &[Op]) -> HashMap<u32, Range<u64>> {
        let forgotten =
            writes_during(ops, &self.forgotten_ns).filter(|key| self.keys.contains(key));
        let mut excuses: HashMap<_, _> =
            forgotten.map(|key| (key, self.forgotten_ns.start..self.until_ns)).collect();
        let mends = |op: &&Op| {
            (op.kind, op.outcome) == (Kind::Write, Outcome::Ok)
                && op.invoked_ns > self.forgotten_ns.end
        };
        for op in ops.iter().filter(mends) {
            excuses.entry(op.key).and_modify(|it| it.end = it.end.min(op.completed_ns));
        }
        excuses
    }
}

/// A request may get `LOST` only if its register's last write was forgotten by every disk, and
/// neither a new write nor a true disk has mended it. `refusals` has each one's key and beginning.
pub fn judge_refusals(refusals: &[(u32, u64)], losses: &[Loss], ops: &[Op]) -> Option<Finding> {
    let excuses: Vec<_> = losses.iter().map(|loss| loss.excuses(ops)).collect();
    let is_wrong = |(key, at_ns): &&(u32, u64)| {
        !excuses.iter().filter_map(|of| of.get(key)).any(|during| during.contains(at_ns))
    };
    let wrong: Vec<u32> = refusals.iter().filter(is_wrong).map(|&(key, _)| key).collect();
    let text = format!(
        "{} requests got LOST, {} of them for a register that should have been served{}",
        refusals.len(),
        wrong.len(),
        example(wrong.first())
    );
    (!refusals.is_empty()).then(|| Finding::new(Promise::WritesLast, wrong.is_empty(), text))
}

/// A sample's entry for [`judge_refusals`].
pub fn refusal(sample: &Sample) -> Option<(u32, u64)> {
    (sample.ending == Ending::Lost).then_some((sample.key, sample.due_ns))
}

impl Audit {
    pub fn judge(&self, ops: &[Op]) -> Finding {
        let Self { listed_before, counted, refused, listed_after, during_ns, when } = self;
        let written: HashSet<u32> = writes_during(ops, during_ns).collect();
        let mended = listed_before.difference(refused).chain(refused.difference(listed_after));
        let appeared = listed_after.difference(refused).chain(refused.difference(listed_before));
        let odd: Vec<_> = mended.filter(|key| !written.contains(key)).chain(appeared).collect();
        let text = format!(
            "{when}, {} registers were listed as lost, {counted} counted, {} refused and {} \
             listed again; writes explain all but {} of the differences{}",
            listed_before.len(),
            refused.len(),
            listed_after.len(),
            odd.len(),
            example(odd.first().copied())
        );
        let is_counted = (refused.len()..=listed_before.len()).contains(counted);
        let passed = !listed_after.is_empty() && odd.is_empty() && is_counted;
        Finding::new(Promise::RefusesPastTheBound, passed, text)
    }
}

/// The register of each write that may have taken effect in the period.
fn writes_during<'a>(ops: &'a [Op], period: &'a Range<u64>) -> impl Iterator<Item = u32> + 'a {
    let may_have = |op: &&Op| match (op.kind, op.outcome) {
        (Kind::Write, Outcome::Ok) => op.invoked_ns < period.end && op.completed_ns > period.start,
        (Kind::Write, Outcome::Uncertain) => op.invoked_ns < period.end,
        _ => false,
    };
    ops.iter().filter(may_have).map(|op| op.key)
}

fn example(key: Option<&u32>) -> String {
    key.map(|key| format!(", such as register {key}")).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(key: u32, at_ns: u64) -> Op {
        let (kind, outcome, completed_ns) = (Kind::Write, Outcome::Ok, at_ns + 1);
        Op { key, kind, outcome, version: 0, value: at_ns, invoked_ns: at_ns, completed_ns }
    }

    #[test]
    fn only_a_forgotten_write_excuses_lost_and_only_until_it_is_mended() {
        let losses = [Loss { keys: [1, 2, 3].into(), forgotten_ns: 10..20, until_ns: 50 }];
        let ops = [write(1, 5), write(2, 15), write(3, 15), write(3, 30), write(4, 15)];
        let is_excused =
            |key, at_ns| judge_refusals(&[(key, at_ns)], &losses, &ops).unwrap().passed;
        assert!(is_excused(2, 40) && is_excused(3, 25));
        assert!(!is_excused(1, 40), "it was written before the snapshot");
        assert!(!is_excused(3, 40), "it was written anew");
        assert!(!is_excused(2, 60), "the true disks are back");
        assert!(!is_excused(4, 40), "its shard kept its disks");
    }

    #[test]
    fn only_a_write_explains_a_difference_between_the_accounts() {
        let audit = Audit {
            listed_before: [1, 2].into(),
            counted: 2,
            refused: [1].into(),
            listed_after: [1].into(),
            during_ns: 10..20,
            when: String::new(),
        };
        let ops = [write(2, 15)];
        assert!(audit.judge(&ops).passed);
        assert!(!audit.judge(&[write(2, 5)]).passed);
        assert!(!Audit { counted: 3, ..audit.clone() }.judge(&ops).passed);
        assert!(!Audit { listed_after: [1, 2].into(), ..audit }.judge(&ops).passed);
    }
}
