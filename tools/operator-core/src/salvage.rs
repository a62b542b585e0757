//! What a salvage takes from each disk.
//!
//! A whole disk has all that its epoch opened with. So a salvage goes by the disks of the latest epoch in sight,
//! and takes from the others only what was written in that epoch or later. Anything else that they have was
//! left out when that epoch opened, and to add it now would undo a restore, a delete or a conditional write.
//!
//! A salvage that is *redone* is told that an earlier one left out too much. It takes the union of all disks.

use std::collections::BTreeMap;
use std::ops::Range;

use pawl_core::{Abandoned, Cause, Epoch, LeftOut, Membership, NodeId, Report};

use super::{Ledger, Reports};

#[derive(Clone, Debug, Hash)]
pub(super) struct Salvage {
    pub is_redone: bool,
    /// The last epoch that each member opened. 0 if its disk is blank, damaged or of another history.
    pub epochs: BTreeMap<NodeId, Epoch>,
    /// The highest of those.
    pub latest: Epoch,
    /// The members that may have what an earlier salvage lost, each with the first such salvage.
    pub missed: BTreeMap<NodeId, Epoch>,
    /// The same for the members' files that an earlier salvage could not read.
    pub unsalvaged: BTreeMap<NodeId, UnsalvagedFiles>,
    /// See [`Abandoned::horizons`].
    void_horizons: Vec<Range<Epoch>>,
    /// The skipped epochs of which each member may have records.
    skipped: BTreeMap<NodeId, Vec<Range<Epoch>>>,
}

#[derive(Clone, Debug, Hash)]
pub(super) struct UnsalvagedFiles {
    first_epoch: Epoch,
    pub missed: Epoch,
    pub left_out: LeftOut,
}

impl Salvage {
    pub fn new(
        ledger: &Ledger,
        membership: &Membership,
        reports: Reports,
        is_redone: bool,
    ) -> Salvage {
        let holds_any = |it: &Report| {
            it.usage.registers > 0 || ledger.epoch_of(it) > 0 || it.unsalvaged.is_some()
        };
        let reports = reports.iter().filter(|it| holds_any(&it.1));
        let ours = |epoch| if ledger.past.has_skipped(epoch) { 0 } else { epoch };
        let epochs =
            BTreeMap::from_iter(reports.clone().map(|it| (it.0, ours(ledger.epoch_of(&it.1)))));
        let latest = epochs.values().copied().max().unwrap_or(0);

        let missed = reports.clone().filter_map(|(node, it)| {
            // It is 0 for a damaged disk, which may have files of any age, such as those that a salvage could not read.
            let served = ledger.epoch_of(it);
            let last = if served == 0 { it.highest_epoch } else { served };
            let written = served.max(it.highest_epoch);
            (is_redone || !ledger.past.has_skipped(last)).then_some(())?;
            Some((*node, ledger.past.salvage_that_may_have_lost(written, served)?))
        });
        // What an epoch of this history opened with is never dropped, whatever the log says of earlier ones.
        let skipped = reports.clone().map(|(node, it)| {
            let mut gaps = ledger.past.gaps_after(if is_redone { epochs[node] } else { latest });
            gaps.retain(|gap| gap.start <= it.highest_epoch.max(it.horizon_epoch));
            (*node, gaps)
        });
        let unsalvaged = reports.clone().filter_map(|(node, it)| {
            let ((first_epoch, last), past) = (it.unsalvaged?, &ledger.past);
            let missed = past.salvage_that_may_have_lost(last, first_epoch)?;
            let (epochs, erased) = (past.gaps_after(first_epoch), past.erasures_after(first_epoch));
            let epochs = if past.has_skipped(first_epoch) { past.gaps_after(0) } else { epochs };
            Some((
                *node,
                UnsalvagedFiles { first_epoch, missed, left_out: LeftOut { epochs, erased } },
            ))
        });
        let (missed, skipped, unsalvaged) =
            (missed.collect(), skipped.collect(), unsalvaged.collect());
        let mut salvage = Salvage {
            is_redone,
            epochs,
            latest,
            missed,
            unsalvaged,
            skipped,
            void_horizons: Vec::new(),
        };
        salvage.void_horizons = salvage.mended(ledger, membership);
        salvage.void_horizons.extend(salvage.superseded());
        salvage.void_horizons.extend(salvage.mistake().map(|it| it..Epoch::MAX));
        salvage
    }

    pub fn abandoned_by(&self, member: NodeId) -> Abandoned {
        let epochs = self.skipped.get(&member).cloned().unwrap_or_default();
        let unsalvaged = self.takes_unsalvaged(member).map(|it| it.left_out.clone());
        Abandoned {
            epochs,
            horizons: self.void_horizons.clone(),
            unsalvaged,
            ..Abandoned::default()
        }
    }

    pub fn takes_unsalvaged(&self, member: NodeId) -> Option<&UnsalvagedFiles> {
        self.unsalvaged.get(&member).filter(|_| self.is_redone)
    }

    /// The latest epoch, and the members that hold something and have not opened it. `None` if there are none.
    pub fn outdated(&self) -> Option<(Epoch, Vec<NodeId>)> {
        let others = self.epochs.iter().filter(|it| *it.1 != self.latest && !self.is_redone);
        Some((self.latest, Vec::from_iter(others.map(|it| *it.0)))).filter(|it| !it.1.is_empty())
    }

    /// The disks whose records it takes whole have been through every reset and erasure up to this epoch.
    pub fn earliest(&self) -> Epoch {
        let files = self.unsalvaged.values().map(|it| it.first_epoch);
        self.epochs
            .values()
            .copied()
            .chain(files)
            .min()
            .filter(|_| self.is_redone)
            .unwrap_or(self.latest)
    }

    /// The salvage that is being redone. A horizon of its epoch or a later one cannot say whether a key was
    /// deleted or lost.
    pub fn mistake(&self) -> Option<Epoch> {
        let files = self.unsalvaged.values().map(|it| it.missed);
        self.missed.values().copied().chain(files).min().filter(|_| self.is_redone)
    }

    /// Whether the fence leaves this member its records of this epoch.
    pub fn keeps(&self, member: NodeId, epoch: Epoch) -> bool {
        !self.skipped[&member].iter().any(|gap| gap.contains(&epoch))
    }

    /// Whether this member's records of this epoch may be put in force.
    pub fn takes(&self, member: NodeId, epoch: Epoch) -> bool {
        self.is_redone || self.epochs.get(&member) == Some(&self.latest) || epoch >= self.latest
    }

    /// Whether a key that this member lacks counts as deleted, up to its horizon of this epoch.
    pub fn goes_by_horizon(&self, member: NodeId, horizon: Epoch) -> bool {
        let is_void = |it: &Range<Epoch>| it.contains(&horizon) && self.epochs[&member] < it.end;
        self.keeps(member, horizon) && !self.void_horizons.iter().any(is_void)
    }

    pub fn cause(&self, last_epoch: Epoch) -> Cause {
        match self.mistake() {
            Some(of) => Cause::Redo { of },
            None if self.latest < last_epoch => Cause::Rollback { to: self.latest },
            None => Cause::Salvage,
        }
    }

    /// A rollback may have mended a mistake, or have been one. If a read quorum has the disks that it went
    /// without, those are the ones that this salvage assumes to be right, and their deletes must stand.
    fn mended(&self, ledger: &Ledger, membership: &Membership) -> Vec<Range<Epoch>> {
        let mended = ledger.past.mended_after(self.earliest()).filter(|(epochs, cause)| {
            let is_within = |node| self.epochs.get(&node).is_some_and(|it| epochs.contains(it));
            matches!(cause, Cause::Redo { .. }) || !membership.is_read_quorum(is_within)
        });
        mended.map(|it| it.0).collect()
    }

    /// The epochs of the disks that missed a stop or a reset which another disk saw. That may have completed a write
    /// below their horizons.
    fn superseded(&self) -> Option<Range<Epoch>> {
        let is_before_mistake = |&it: &Epoch| self.mistake().is_none_or(|mistake| it < mistake);
        let epochs = self.epochs.values().copied().filter(|&it| it > 0 && self.is_redone);
        Some(epochs.clone().min()?..epochs.filter(is_before_mistake).max()?)
    }
}
