//! Makes an [`EpochLog`] of what ledgers of formats 1 and 2, and manifests of format 3, say about past epochs.
//!
//! Each shard had ballots of its own then, so there may be millions. The log has only summaries of them.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

use serde::Deserialize;

use crate::{
    Cause, Epoch, EpochLog, Era, FIRST_ERA, Ledger, Micros, Opening, ShardId, ShardRuns, date_of,
};

/// Ballots were counted, in 32 bits, until the release that also began to stamp disks.
pub(crate) const LAST_COUNTED_EPOCH: Epoch = u32::MAX as Epoch;
/// Set in the eras of commit 3fe51b93, which were hashes.
const HASHED: Era = 1 << 63;
/// The widest are kept. Nearly all the rest lie between the ballots of one command.
const MOST_GAPS: usize = 128;
/// A command gave out the ballots of one step within this time.
const ONE_STEP: Micros = 1_000_000;

/// The fields of a shard's ledger that the log has replaced.
#[derive(Deserialize)]
pub struct Conclusions {
    salvages: Option<Vec<Epoch>>,
    #[serde(default)]
    mended: Vec<Range<Epoch>>,
    #[serde(default)]
    skipped: Vec<Range<Epoch>>,
}

/// Both are indexed by shard. Release 0.4 took hashed eras for epochs, so those are found among them.
pub fn log_of_ledgers(ledgers: &[Ledger], conclusions: Vec<Conclusions>) -> EpochLog {
    let (mut opened, mut salvages, mut mended) = (Vec::new(), Vec::new(), Vec::new());
    let mut guessed = Vec::new();
    for (shard, (ledger, old)) in (0..).zip(ledgers.iter().zip(conclusions)) {
        let last = ledger.last_epoch();
        opened.extend(between(old.skipped, last));
        let epochs = old.salvages.unwrap_or_else(|| vec![ledger.era_began()]);
        // A copy that caught up added a range by a guess, and began its list of salvages at the end of that.
        for range in old.mended.iter().filter(|it| it.end < HASHED) {
            let is_guess =
                epochs.first().is_some_and(|&first| range.end <= first && first < HASHED);
            if is_guess { &mut guessed } else { &mut mended }.push((range.end, shard, range.start));
        }
        let epochs = epochs.into_iter().filter(|&it| it > FIRST_ERA);
        salvages.extend(epochs.map(|it| (epoch_of_era(it, last), shard, 0)));
    }
    let salvages = by_command(salvages, |first, to| (first, Cause::Rollback { to }));
    let mended = by_command(mended, |first, of| (first, Cause::Redo { of }));
    let guessed = by_command(guessed, |_, from| (from, Cause::Unknown));
    let opened = summaries(opened, Cause::Reset, ledgers.len());
    EpochLog::new(opened.chain(salvages).chain(mended).chain(guessed))
}

/// From the epochs that all of so many shards had skipped.
pub fn log_of_manifest(skipped: &[Range<Epoch>], shards: usize) -> EpochLog {
    let last = skipped.iter().map(|it| it.end).max().unwrap_or(0);
    EpochLog::new(summaries(between(skipped.to_vec(), last), Cause::Unknown, shards))
}

/// The latest epoch with which the era of `epoch` can have begun.
pub(crate) fn epoch_of_era(era: Era, epoch: Epoch) -> Epoch {
    match era {
        0 => epoch,
        HASHED.. => epoch.min(LAST_COUNTED_EPOCH),
        era => era,
    }
}

/// The epochs up to `last` that are in none of the gaps.
fn between(mut gaps: Vec<Range<Epoch>>, last: Epoch) -> Vec<Range<Epoch>> {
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

fn summaries(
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

/// Makes one entry of the epochs that one command opened in several shards. Each comes with its shard and
/// an earlier epoch, and `begin` is given the lowest of both, to choose the entry's first epoch and its cause.
fn by_command(
    mut epochs: Vec<(Epoch, ShardId, Epoch)>,
    begin: fn(Epoch, Epoch) -> (Epoch, Cause),
) -> Vec<Opening> {
    epochs.sort_unstable();
    let (mut openings, mut rest) = (Vec::new(), &epochs[..]);
    while let Some(&(first, ..)) = rest.first() {
        let mut shards = BTreeSet::new();
        let is_near = |epoch| {
            epoch == first
                || (first > LAST_COUNTED_EPOCH && date_of(epoch) - date_of(first) < ONE_STEP)
        };
        let count = rest.iter().take_while(|it| is_near(it.0) && shards.insert(it.1)).count();
        let (command, later) = rest.split_at(count);
        let (first, cause) = begin(first, command.iter().map(|it| it.2).fold(first, Epoch::min));
        let shards = ShardRuns::new(shards.into_iter().map(|it| (it, it)));
        openings.push(Opening::summary(first, command[count - 1].0, cause, shards));
        rest = later;
    }
    openings
}
