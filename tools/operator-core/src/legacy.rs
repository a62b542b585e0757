//! Makes an [`EpochLog`] of what ledgers of formats 1 and 2, say about past epochs.
//!
//! Each shard had ballots of its own then, so there may be millions. The log has only summaries of them.

use std::collections::BTreeSet;
use std::ops::Range;

use pawl_core::legacy::{between, summaries};
use pawl_core::{Cause, Epoch, EpochLog, Era, FIRST_ERA, Micros, Opening, ShardId, ShardRuns};
use serde::Deserialize;

use crate::{Ledger, date_of};

/// Ballots were counted, in 32 bits, until the release that also began to stamp disks.
pub const LAST_COUNTED_EPOCH: Epoch = u32::MAX as Epoch;
/// Set in the eras of commit 3fe51b93, which were hashes.
const HASHED: Era = 1 << 63;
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

/// The latest epoch with which the era of `epoch` can have begun.
pub(crate) fn epoch_of_era(era: Era, epoch: Epoch) -> Epoch {
    match era {
        0 => epoch,
        HASHED.. => epoch.min(LAST_COUNTED_EPOCH),
        era => era,
    }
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

/// Completes a ledger that was read from format 1. Release 0.2 vouched with no era, and servers know
/// such an epoch's era by the epoch's own number.
pub fn upgrade_ledger(ledger: &mut Ledger) {
    if let Some(vouch) = ledger.vouch.as_mut().filter(|it| it.era == 0 && !it.members.is_empty()) {
        vouch.era = vouch.epoch;
    }
}
