//! What a salvage takes from each disk.
//!
//! A whole disk has all that its epoch opened with. So a salvage has one *base:* the disks of the latest epoch in
//! sight. It takes from the others only what was written in that epoch or later. Anything else that they have was
//! left out when that epoch opened, and to add it now would undo a restore, a delete or a conditional write.
//!
//! A salvage that is *redone* gathers the same, and then adds the outcomes of its [disputes](super::disputes).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use pawl_core::{Base, Cause, Epoch, Keep, NodeId, Report};

use super::{Ledger, Reports};

#[derive(Clone, Debug, Hash)]
pub(super) struct Salvage {
    /// The last epoch that each member opened. 0 if its disk is blank, damaged or of another history.
    pub epochs: BTreeMap<NodeId, Epoch>,
    /// The highest of those.
    pub latest: Epoch,
    /// The members that may have what was lost by a salvage which another disk has seen.
    pub missed: BTreeSet<NodeId>,
    /// The members that show all that is on their disks.
    pub read_whole: BTreeSet<NodeId>,
    /// The members whose disks a restore has left behind, or an earlier salvage has lacked.
    left_behind: BTreeSet<NodeId>,
    /// The skipped epochs of which each member may have records.
    skipped: BTreeMap<NodeId, Vec<Range<Epoch>>>,
}

impl Salvage {
    pub fn new(ledger: &Ledger, reports: Reports) -> Salvage {
        let past = &ledger.past;
        let read_whole =
            reports.iter().filter(|it| !it.1.has_unread_files).map(|it| it.0).collect();
        let holds_any = |it: &Report| it.usage.registers > 0 || ledger.epoch_of(it) > 0;
        let reports = reports.iter().filter(|it| holds_any(&it.1));
        let ours = |epoch| if past.has_skipped(epoch) { 0 } else { epoch };
        let epochs =
            BTreeMap::from_iter(reports.clone().map(|it| (it.0, ours(ledger.epoch_of(&it.1)))));
        let latest = epochs.values().copied().max().unwrap_or(0);
        // A disk that is damaged, or had begun to recover, may have the records of a salvage whose epoch none names.
        let last_seen = reports.clone().map(|it| ours(it.1.highest_epoch)).fold(latest, Epoch::max);

        let (mut missed, mut left_behind) = (BTreeSet::new(), BTreeSet::new());
        for (node, report) in reports.clone() {
            // It is 0 for a damaged disk, which may have files of any age.
            let served = ledger.epoch_of(report);
            let lost_by =
                ledger.past.salvage_that_may_have_lost(served.max(report.highest_epoch), served);
            if past.has_skipped(if served == 0 { report.highest_epoch } else { served }) {
                left_behind.insert(*node);
            } else if lost_by.is_some_and(|it| it <= last_seen) {
                missed.insert(*node);
            }
        }
        let mut lacked = ledger.lacked_disks(|_| true);
        lacked.retain(|(salvage, node)| epochs.get(node).is_some_and(|it| it < salvage));
        left_behind.extend(lacked.iter().map(|it| it.1));
        // What an epoch of this history opened with is never dropped, whatever the log says of earlier ones.
        let skipped = reports.map(|(node, it)| {
            let mut gaps = past.gaps_after(latest);
            gaps.retain(|gap| gap.start <= it.highest_epoch.max(it.horizon_epoch));
            (*node, gaps)
        });
        Salvage { skipped: skipped.collect(), epochs, latest, missed, read_whole, left_behind }
    }

    /// Of the `members` that it takes. It has seen the whole of any other disk in sight that is blank.
    pub fn among(ledger: &Ledger, members: Reports, in_sight: Reports) -> Salvage {
        let (mut salvage, all) = (Salvage::new(ledger, members), Salvage::new(ledger, in_sight));
        let blank = all.read_whole.iter().filter(|it| !all.epochs.contains_key(it));
        salvage.read_whole.extend(blank);
        salvage
    }

    pub fn skipped_by(&self, member: NodeId) -> Vec<Range<Epoch>> {
        self.skipped.get(&member).cloned().unwrap_or_default()
    }

    /// A disk that is about to lose a history is kept first.
    pub fn keep_of(&self, member: NodeId) -> Keep {
        let is_other = self.missed.contains(&member) || self.left_behind.contains(&member);
        if is_other { Keep::Always } else { Keep::IfUnread }
    }

    pub fn base(&self, outcomes: usize) -> Base {
        let outdated = self.epochs.iter().filter(|it| *it.1 != self.latest).map(|it| *it.0);
        Base { epoch: self.latest, outdated: outdated.collect(), outcomes: outcomes as u64 }
    }

    /// Whether this member's records of this epoch are gathered.
    pub fn takes(&self, member: NodeId, epoch: Epoch) -> bool {
        self.epochs.get(&member) == Some(&self.latest) || epoch >= self.latest
    }

    pub fn cause(&self, last_epoch: Epoch, has_outcomes: bool) -> Cause {
        match self.latest {
            latest if has_outcomes => Cause::Redo { of: latest },
            latest if latest < last_epoch => Cause::Rollback { to: latest },
            _ => Cause::Salvage,
        }
    }
}
