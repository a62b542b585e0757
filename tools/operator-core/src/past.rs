//! What has been done to a shard, and all that is derived from it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::{Cause, Epoch, EpochLog, FIRST_ERA, NodeId, Opening, Prefixes, ShardId, ShardRuns};
use serde::{Deserialize, Serialize};

use super::Ledger;

/// The facts that the ledgers of all shards share.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Past {
    pub epochs: EpochLog,
    /// The latest that this folder knows of, oldest first.
    pub(super) erasures: Vec<Erasure>,
}

#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub(super) struct Erasure {
    /// That it opened. A resume that finishes an erasure opens the same in shards which that never reached.
    pub epoch: Epoch,
    shards: ShardRuns,
    prefixes: Prefixes,
}

/// One shard's view of the past. Only what has yet to be [shared](Past::share) is stored with the shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct ShardPast {
    #[serde(skip)]
    shard: ShardId,
    #[serde(skip)]
    shared: Arc<Past>,
    recent: Past,
}

impl Past {
    /// Takes in what these ledgers have recorded since the last call, and gives them all the result.
    /// They are indexed by shard.
    pub fn share(mut self: Arc<Past>, ledgers: &mut [Ledger]) -> Arc<Past> {
        if ledgers.iter().any(|it| !it.past.is_shared()) {
            let mut openings = self.epochs.openings().to_vec();
            let erasures = [self.erasures.clone(), recent_erasures(ledgers)].concat();
            for (shard, ledger) in (0..).zip(ledgers.iter_mut()) {
                let shards = || ShardRuns::new([(shard, shard)]);
                let recent = std::mem::take(&mut ledger.past.recent).epochs;
                let recent = recent.openings().iter().cloned();
                openings.extend(recent.map(|it| Opening { shards: shards(), ..it }));
            }
            self = Arc::new(Past { epochs: EpochLog::new(openings), erasures: latest(erasures) });
        }
        for (shard, ledger) in (0..).zip(ledgers) {
            (ledger.past.shard, ledger.past.shared) = (shard, Arc::clone(&self));
        }
        self
    }

    /// For a copy of the folder that catches up, and takes the manifest's record in place of its own.
    pub fn with_epochs(&self, epochs: EpochLog) -> Arc<Past> {
        Arc::new(Past { epochs, erasures: self.erasures.clone() })
    }

    pub(super) fn with_erasures(&self, more: Vec<Erasure>) -> Arc<Past> {
        let erasures = latest([self.erasures.clone(), more].concat());
        Arc::new(Past { epochs: self.epochs.clone(), erasures })
    }
}

/// Has each prefix of an epoch once, however many shards it was erased from.
fn recent_erasures(ledgers: &[Ledger]) -> Vec<Erasure> {
    let mut by_prefix = BTreeMap::<_, Vec<(ShardId, ShardId)>>::new();
    for (shard, ledger) in (0..).zip(ledgers) {
        let erasures = ledger.past.recent.erasures.iter();
        for key in erasures.flat_map(|it| it.prefixes.iter().map(|prefix| (it.epoch, prefix))) {
            let runs = by_prefix.entry(key).or_default();
            let run = runs.pop_if(|run| run.1 + 1 == shard);
            runs.push((run.map_or(shard, |it| it.0), shard));
        }
    }
    let mut by_shards = BTreeMap::<_, Vec<_>>::new();
    for ((epoch, prefix), runs) in by_prefix {
        by_shards.entry((epoch, runs)).or_default().push(prefix);
    }
    Vec::from_iter(by_shards.into_iter().map(|((epoch, runs), prefixes)| Erasure {
        epoch,
        shards: ShardRuns::new(runs),
        prefixes: Prefixes::from_iter(prefixes),
    }))
}

/// In order, and with those joined that differ only in their shards, which finish at different steps of a command.
fn joined(mut erasures: Vec<Erasure>) -> Vec<Erasure> {
    erasures.sort_by_key(|it| it.epoch);
    let mut joined = Vec::<Erasure>::new();
    for it in erasures {
        let mut of_epoch = joined.iter_mut().rev().take_while(|other| other.epoch == it.epoch);
        match of_epoch.find(|other| other.prefixes == it.prefixes) {
            Some(alike) => alike.shards = ShardRuns::union([&alike.shards, &it.shards].into_iter()),
            None => joined.push(it),
        }
    }
    joined
}

/// A salvage's order carries them, and must fit in a frame.
fn latest(erasures: Vec<Erasure>) -> Vec<Erasure> {
    let mut erasures = joined(erasures);
    let mut bytes = 0;
    let too_old = erasures.iter().rfind(|it| {
        bytes +=
            2 * size_of::<Epoch>() + it.prefixes.iter().map(Prefixes::size_bytes).sum::<usize>();
        bytes > 2 * Prefixes::MAX_BYTES
    });
    let too_old = too_old.map(|it| it.epoch);
    erasures.retain(|it| Some(it.epoch) > too_old);
    erasures
}

impl ShardPast {
    pub fn is_shared(&self) -> bool {
        self.recent == Past::default()
    }

    pub fn record(&mut self, epoch: Epoch, cause: Cause, absent: BTreeSet<NodeId>) {
        self.add(epoch, epoch, cause, Some(absent));
    }

    pub fn record_erasure(&mut self, epoch: Epoch, prefixes: Prefixes) {
        if !prefixes.is_empty() {
            let shards = ShardRuns::new([(self.shard, self.shard)]);
            self.recent.erasures.push(Erasure { epoch, shards, prefixes });
        }
    }

    /// Another copy of the folder has opened `epoch`, and may have died before it told the manifest. Every salvage
    /// and reset begins an era, so only resumes have followed `era_began`.
    pub fn extend_to(&mut self, epoch: Epoch, era_began: Epoch) {
        let unknown_to = if era_began == FIRST_ERA { 0 } else { era_began };
        for (last, cause) in [(unknown_to, Cause::Unknown), (epoch, Cause::Resume)] {
            let known = self.last_epoch();
            if last > known {
                self.add(known + 1, last, cause, None);
            }
        }
    }

    /// Makes every earlier epoch a part of this history. The restore that left each of these `epochs` behind
    /// then counts as a salvage that lost their writes.
    pub fn merge_histories(&mut self, epochs: &[Epoch]) {
        let gaps = self.gaps_after(0);
        for gap in gaps.iter().filter(|gap| epochs.iter().any(|it| gap.contains(it))) {
            self.add(gap.end, gap.end, Cause::Rollback { to: gap.start - 1 }, None);
            // This folder does not know what was reset there.
            self.add(gap.start - 1, gap.end - 1, Cause::Reset, None);
        }
        if let Some((first, last)) = gaps.first().zip(gaps.last()) {
            // It begins at an epoch that was opened, or a salvage that follows would seem to have had later disks.
            self.add(first.start - 1, last.end - 1, Cause::Resume, None);
        }
    }

    /// The last epoch that was surely opened, and on this member if one is named. 0 if there is none.
    pub fn last_opened(&self, member: Option<NodeId>) -> Epoch {
        let took_part = |absent: &BTreeSet<NodeId>| member.is_none_or(|it| !absent.contains(&it));
        self.since(0).rfind(|it| it.absent.as_ref().is_some_and(took_part)).map_or(0, |it| it.last)
    }

    /// Whether the shard went on without this epoch. A record in it is of a command that was cut short, or of a
    /// history that a restore has left behind.
    pub fn has_skipped(&self, epoch: Epoch) -> bool {
        let mut later = self.since(epoch).peekable();
        later.peek().is_some()
            && later.all(|it| it.first > epoch)
            && self.since(0).any(|it| it.first < epoch)
    }

    /// The epochs above this one that it has skipped.
    pub fn gaps_after(&self, epoch: Epoch) -> Vec<Range<Epoch>> {
        let mut spans = Vec::from_iter(self.since(epoch).map(|it| (it.first, it.last)));
        spans.sort_unstable();
        let (mut gaps, mut next) = (Vec::new(), spans.first().map_or(0, |it| it.0));
        for (first, last) in spans {
            gaps.extend((next < first).then_some(next..first));
            next = next.max(last + 1);
        }
        gaps
    }

    /// The first salvage that may have lost a write of the epoch `written`, of those after the epoch `served`.
    /// One that had a whole disk of a later epoch has not, since that epoch opened with every complete write.
    pub fn salvage_that_may_have_lost(&self, written: Epoch, served: Epoch) -> Option<Epoch> {
        let (mut before, mut found) = (0, None);
        for it in self.since(served + 1) {
            let may_have_lost = match it.cause {
                Cause::Resume | Cause::Reset | Cause::Restore => false,
                // A salvage that put a reset in force follows that entry, in the same epoch.
                Cause::Salvage => before <= written || before == it.first,
                Cause::Rollback { to } => it.first > served && to <= written,
                Cause::Redo { .. } => it.first > served,
                Cause::Unknown => true,
            };
            let epoch = may_have_lost.then_some(it.first.max(served + 1));
            (before, found) = (before.max(it.first), found.into_iter().chain(epoch).min());
        }
        found
    }

    /// 0 if there is none.
    pub fn last_salvage(&self) -> Epoch {
        self.since(0).rfind(|it| it.cause.may_be_salvage()).map_or(0, |it| it.last)
    }

    /// The salvages that surely opened later epochs, each with the members of any shard that did not.
    pub fn salvages_after(&self, epoch: Epoch) -> impl Iterator<Item = (Epoch, &BTreeSet<NodeId>)> {
        let salvages = self.since(epoch.saturating_add(1)).filter(|it| it.cause.may_be_salvage());
        salvages.filter_map(|it| Some((it.last, it.absent.as_ref()?)))
    }

    /// The last epoch of a summary that may stand for a salvage, or 0.
    pub fn last_summarised_salvage(&self) -> Epoch {
        let summary = self.since(0).rfind(|it| it.cause.may_be_salvage() && it.absent.is_none());
        summary.map_or(0, |it| it.last)
    }

    /// The last epoch before this one that may have been opened, or 0.
    pub fn epoch_before(&self, epoch: Epoch) -> Epoch {
        self.since(0).map(|it| it.last).filter(|&it| it < epoch).fold(0, Epoch::max)
    }

    /// The last salvage that is not known to have been a redo, or 0. An earlier release gave one command's shards
    /// different ballots, of which this is the first.
    pub fn last_plain_salvage(&self) -> Epoch {
        let ballots = self.since(0).filter_map(|it| match it.cause {
            Cause::Resume | Cause::Reset | Cause::Restore | Cause::Redo { .. } => None,
            Cause::Salvage | Cause::Rollback { .. } => Some(it.first),
            Cause::Unknown => Some(it.last),
        });
        ballots.fold(0, Epoch::max)
    }

    /// The last salvage up to this epoch that the operator allowed to be a restore, or 0.
    pub fn last_restore(&self, last: Epoch) -> Epoch {
        let restore = self.since(0).rfind(|it| it.cause == Cause::Restore && it.last <= last);
        restore.map_or(0, |it| it.last)
    }

    /// The erasures of this history after this epoch, oldest first.
    pub fn erasures_after(&self, epoch: Epoch) -> impl Iterator<Item = (Epoch, &Prefixes)> {
        // A summary may span the epochs that a restore has left behind.
        let is_ours = |epoch| self.since(epoch).any(|it| it.last == epoch && it.absent.is_some());
        let ours = self.erasures_since(epoch + 1).filter(move |it| is_ours(it.epoch));
        ours.map(|it| (it.epoch, &it.prefixes))
    }

    /// The later epochs that resets or erasures surely opened, but for the erasures that this folder keeps.
    pub fn other_resets_after(&self, epoch: Epoch) -> impl Iterator<Item = Epoch> {
        let resets =
            self.since(epoch + 1).filter(|it| it.cause == Cause::Reset && it.absent.is_some());
        let is_kept = |epoch| self.erasures_since(epoch).any(|it| it.epoch == epoch);
        resets.map(|it| it.last).filter(move |&it| !is_kept(it))
    }

    /// Whether a summary of the epochs after the first, up to the last, may stand for a reset.
    pub fn hides_resets(&self, after: Epoch, last: Epoch) -> bool {
        let mut summaries =
            self.since(after + 1).filter(|it| it.absent.is_none() && it.first <= last);
        summaries.any(|it| matches!(it.cause, Cause::Reset | Cause::Unknown))
    }

    fn erasures_since(&self, epoch: Epoch) -> impl Iterator<Item = &Erasure> {
        let shared = &self.shared.erasures;
        let shared = shared[shared.partition_point(|it| it.epoch < epoch)..].iter();
        let recent = self.recent.erasures.iter().filter(move |it| it.epoch >= epoch);
        shared.filter(|it| it.shards.contains(self.shard)).chain(recent)
    }

    pub fn last_epoch(&self) -> Epoch {
        let shared = self.shared.epochs.since(self.shard, 0).next_back();
        shared.map_or(0, |it| it.last).max(self.recent.epochs.last_epoch())
    }

    fn since(&self, epoch: Epoch) -> impl DoubleEndedIterator<Item = &Opening> {
        let recent = self.recent.epochs.openings().iter().filter(move |it| it.last >= epoch);
        self.shared.epochs.since(self.shard, epoch).chain(recent)
    }

    fn add(&mut self, first: Epoch, last: Epoch, cause: Cause, absent: Option<BTreeSet<NodeId>>) {
        let shards = ShardRuns::new([(self.shard, self.shard)]);
        let earlier = self.recent.epochs.openings().iter().cloned();
        self.recent.epochs =
            EpochLog::new(earlier.chain([Opening { first, last, cause, shards, absent }]));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_erasure_is_recorded_alike_in_whatever_order_its_shards_finish() {
        let recorded = |steps: &[&[usize]]| {
            let mut ledgers = vec![Ledger::default(); 4];
            let mut past = Arc::<Past>::default().share(&mut ledgers);
            for &step in steps {
                for &shard in step {
                    ledgers[shard].past.record_erasure(7, Prefixes::from_iter([&b"m:"[..]]));
                }
                past = past.share(&mut ledgers);
            }
            past
        };
        let at_once = recorded(&[&[0, 1, 2, 3]]);
        assert_eq!(at_once.erasures.len(), 1);
        assert_eq!(recorded(&[&[0, 2], &[3], &[1]]), at_once);
        assert_eq!(at_once.with_erasures(recorded(&[&[1]]).erasures.clone()), at_once);
    }
}
