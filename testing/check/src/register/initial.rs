//! What a register of unknown contents may have held when the history began.

use std::collections::{BTreeSet, HashSet};

use crate::{Kind, NIL, Op};

/// Stands for a value that the history never mentions.
const UNSEEN: u64 = u64::MAX;

/// A few (version, value) pairs, of which one explains the history if any pair at all does.
pub fn candidates(ops: &[Op]) -> BTreeSet<(u64, u64)> {
    let writes = || ops.iter().filter(|op| op.may_have_written());
    let answered = || ops.iter().filter(|op| op.outcome.is_ok());
    let written: HashSet<u64> = writes().map(|op| op.value).collect();
    let inherited = answered().find(|op| op.value != NIL && !written.contains(&op.value));
    let ceiling = answered().filter(|op| op.kind != Kind::Read).map(|op| op.version).min();
    let ceiling = ceiling.unwrap_or(u64::MAX);

    // A higher start explains more `STALE`s, until it shuts out a write. So it is enough to try
    // the versions at and just below each write.
    let early_writes = || writes().filter(|op| op.version <= ceiling);
    let versions = early_writes().map(|op| op.version).chain([ceiling]);
    let versions = versions.flat_map(|version| [version.saturating_sub(1), version]);
    match inherited {
        Some(read) => versions.map(|version| (version, read.value)).collect(),
        None => {
            let sent_again = early_writes().filter(|op| op.version > 0);
            versions
                .flat_map(|version| [(version, NIL), (version, UNSEEN)])
                .chain(sent_again.map(|op| (op.version, op.value)))
                .collect()
        }
    }
}
