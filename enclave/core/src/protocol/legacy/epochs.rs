//! Makes an [`EpochLog`] of what manifests of format 3 say about past epochs.
//!
//! Each shard had ballots of its own then, so there may be millions. The log has only summaries of them.

use std::cmp::Reverse;
use std::ops::Range;

use crate::{Cause, Epoch, EpochLog, Opening, ShardId, ShardRuns};

/// The widest are kept. Nearly all the rest lie between the ballots of one command.
const MOST_GAPS: usize = 128;

/// From the epochs that all of so many shards had skipped.
pub fn log_of_manifest(skipped: &[Range<Epoch>], shards: usize) -> EpochLog {
    let last = skipped.iter().map(|it| it.end).max().unwrap_or(0);
    EpochLog::new(summaries(between(skipped.to_vec(), last), Cause::Unknown, shards))
}

/// The epochs up to `last` that are in none of the gaps.
pub fn between(mut gaps: Vec<Range<Epoch>>, last: Epoch) -> Vec<Range<Epoch>> {
    gaps.sort_unstable_by_key(|it| it.start);
    let (mut spans, mut next) = (Vec::new(), 1);
    for gap in gaps {
        spans.push(next..gap.start);
        next = next.max(gap.end);
    }
    spans.push(next.min(last.max(1))..last.saturating_add(1));
    spans.retain(|it| !it.is_empty());
    spans
}

pub fn summaries(
    mut spans: Vec<Range<Epoch>>,
    cause: Cause,
    shards: usize,
) -> impl Iterator<Item = Opening> {
    spans.sort_unstable_by_key(|it| it.start);
    close_gaps(&mut spans, 0);
    let mut widths = Vec::from_iter(spans.windows(2).map(|it| it[1].start - it[0].end));
    widths.sort_unstable_by_key(|&it| Reverse(it));
    close_gaps(&mut spans, widths.get(MOST_GAPS).copied().unwrap_or(0));
    let all = ShardRuns::new([(0, shards.saturating_sub(1) as ShardId)]);
    spans.into_iter().map(move |it| Opening::summary(it.start, it.end - 1, cause, all.clone()))
}

fn close_gaps(spans: &mut Vec<Range<Epoch>>, widest: u64) {
    spans.dedup_by(|next, span| {
        let is_near = next.start.saturating_sub(span.end) <= widest;
        if is_near {
            span.end = span.end.max(next.end);
        }
        is_near
    });
}
