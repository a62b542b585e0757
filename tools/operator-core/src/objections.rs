//! When a salvage must not go ahead without the operator's word.

use std::collections::BTreeSet;

use pawl_core::{Epoch, Finding, Inquiry, Membership, NodeId, Report, ShardId};

use super::disputes::{Dispute, Fate, Histories};
use super::links::shows_all;
use super::revival::{Revival, find_revivals};
use super::salvage::Salvage;
use super::{Brought, Goal, Ledger, Notes, Procedure, Reports};

/// What the operator has said. Each answers one objection, and none implies another.
#[derive(Clone, Copy, Debug, Default)]
pub struct SalvageChoices {
    /// Whether an earlier salvage was made from the wrong disks.
    pub redo: Option<bool>,
    pub mistakes: Mistakes,
    pub despite_stop: bool,
    /// Whether a restore was a mistake, so that the writes which it left behind are wanted.
    pub keep_other_history: Option<bool>,
    pub accept_loss: bool,
    pub revive_deleted: bool,
    /// The disks that a salvage lacked, and that this redo lacks too, are gone.
    pub despite_missing_disks: bool,
}

/// The salvages that a redo is about. No disk can tell a mistake from a restore, so only the operator's word does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistakes {
    /// The cluster's last salvage, which had this ballot. Nothing has been said of earlier ones.
    Last(Epoch),
    /// Every salvage from this ballot on. The earlier ones were right.
    Since(Epoch),
}

impl Mistakes {
    /// Of all the shards' ledgers, since the last salvage may have been of only some, or cut short.
    pub fn last_of(ledgers: &[Ledger]) -> Mistakes {
        Mistakes::Last(ledgers.iter().map(Ledger::last_salvage_begun).fold(0, Epoch::max))
    }

    /// The ballot of the first.
    pub fn first(self) -> Epoch {
        let (Mistakes::Last(ballot) | Mistakes::Since(ballot)) = self;
        ballot
    }
}

impl Default for Mistakes {
    /// Every salvage is then in doubt.
    fn default() -> Mistakes {
        Mistakes::Last(Epoch::MAX)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Objection {
    /// These replicas match a planned stop. A union would spoil them even if it were never vouched for, and a resume
    /// would overwrite the others. Only the operator knows whether what was stopped came of a mistaken salvage.
    SpoilsStop(Vec<NodeId>),
    /// One such disk is a node that was away for a restore. A read quorum may be the true disks.
    QuorumOfAnotherHistory,
    /// These members have records that an earlier salvage left out, or that have been deleted since. One guess
    /// would destroy the only copies of acknowledged writes, and the other would undo a restore or a delete.
    OlderDisksHaveMore(Vec<NodeId>),
    /// These members missed a gathering, and the ledger cannot tell whether it was vouched for. One guess would
    /// replace a conditional write that clients have read, and the other would drop acknowledged ones.
    GatheringInDoubt(Vec<NodeId>),
    /// These members have what a salvage left out that may have been a restore. If it was one, a redo
    /// would undo it. If not, they may have the only copies of acknowledged writes.
    RedoUndoesRestore(Vec<NodeId>),
    /// The same for the salvage of this ballot, which came before the one that the operator calls a mistake.
    RedoUndoesEarlierSalvage(Epoch, Vec<NodeId>),
    /// The salvage of this ballot lacked these nodes' disks, and so does the redo. They may have the very writes that it is for.
    RedoLacksDisks(Epoch, Vec<NodeId>),
    /// See [`proof_of_loss`].
    ProvenLoss,
    /// Every disk has missed a reset or an erasure that the ledger cannot repeat, or may have.
    UndoesRemoval,
}

/// Why a salvage's assumption is known to be false.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Loss {
    /// A stop leaves its state on a write quorum of disks, so a read quorum of intact ones would have a match.
    NoDiskMatchesStop,
    /// No read quorum is left without these replicas, which are blank, damaged, older than an epoch that they opened,
    /// or behind their notes.
    TooFewIntact(Vec<NodeId>),
    /// The keeper has seen the shard serve under a later membership than the folder or any node in sight has.
    FromBeforeMove,
}

impl SalvageChoices {
    /// `reports` are of the members whose copies the salvage will use. The error names one that did not answer.
    pub fn objections(
        self,
        ledger: &Ledger,
        notes: &Notes,
        membership: &Membership,
        reports: Reports,
        brought: &Brought,
        mut ask: impl FnMut(NodeId, Inquiry) -> Option<Finding>,
    ) -> Result<Vec<Objection>, NodeId> {
        let mut found = Vec::new();
        if !self.despite_stop {
            found.extend(
                any(spoilt_matches(ledger, membership, reports)).map(Objection::SpoilsStop),
            );
        }
        let is_other =
            |node| reports.iter().any(|it| it.0 == node && ledger.is_of_another_history(&it.1));
        if self.keep_other_history.is_none() && membership.is_read_quorum(is_other) {
            found.push(Objection::QuorumOfAnotherHistory);
        }
        if !self.accept_loss {
            found.extend(
                proof_of_loss(ledger, notes, membership, reports).map(|_| Objection::ProvenLoss),
            );
        }

        let (untold, (ledger, salvage)) = (ledger, self.rehearse(ledger, reports));
        let has_registers = reports.iter().any(|it| it.1.usage.registers > 0);
        if !self.revive_deleted && has_registers && untold.lacks_a_reset(&salvage) {
            found.push(Objection::UndoesRemoval);
        }
        let histories = self.histories(&ledger, &salvage, reports, brought);
        if self.redo == Some(true) {
            let lacked = histories.account_for_lacked(membership, &mut ask)?;
            let missing =
                lacked.iter().filter(|it| it.0 == Fate::Missing && !self.despite_missing_disks);
            for disks in Vec::from_iter(missing).chunk_by(|one, next| one.1 == next.1) {
                let nodes = disks.iter().map(|it| it.2).collect();
                found.push(Objection::RedoLacksDisks(disks[0].1, nodes));
            }
            if self.keep_other_history.is_none() {
                let mut members = histories.members_that_undo_a_restore(&mut ask)?;
                members.extend(
                    lacked.iter().filter(|it| it.0 == Fate::OfAnotherHistory).map(|it| it.2),
                );
                let members = Vec::from_iter(BTreeSet::from_iter(members));
                found.extend(any(members).map(Objection::RedoUndoesRestore));
            }
        }
        if let Mistakes::Last(last) = self.mistakes
            && self.redo == Some(true)
            && self.keep_other_history != Some(true)
        {
            let undone = histories.salvages_undone_before(last, &mut ask)?.into_iter();
            let later = undone.filter(|it| it.0 > ledger.past.last_restore(salvage.latest));
            found.extend(later.map(|(ballot, members)| {
                Objection::RedoUndoesEarlierSalvage(ballot, Vec::from_iter(members))
            }));
        }
        if self.redo.is_none() {
            found.extend(
                any(histories.members_with_more(&mut ask)?).map(Objection::OlderDisksHaveMore),
            );
            found.extend(
                ledger.gathering_in_doubt(reports).map(|it| Objection::GatheringInDoubt(it.1)),
            );
        }
        Ok(found)
    }

    /// What a redo changes in its base. Its [procedure](Procedure::resolving) must be given these.
    pub fn disputes(
        self,
        ledger: &Ledger,
        reports: Reports,
        brought: &Brought,
        mut ask: impl FnMut(NodeId, Inquiry) -> Option<Finding>,
    ) -> Result<Vec<Dispute>, NodeId> {
        if self.redo != Some(true) {
            return Ok(Vec::new());
        }
        let (ledger, salvage) = self.rehearse(ledger, reports);
        self.histories(&ledger, &salvage, reports, brought).disputes(&mut ask)
    }

    /// The writes of revoked passwords that the salvage could bring back.
    pub fn revivals(
        self,
        ledger: &Ledger,
        membership: &Membership,
        reports: Reports,
        ask: impl FnMut(NodeId, Inquiry) -> Option<Finding>,
    ) -> Result<Vec<Revival>, NodeId> {
        let mut found = find_revivals(membership, reports, ask)?;
        if !found.is_empty() {
            let (_, salvage) = self.rehearse(ledger, reports);
            found.retain(|it| {
                it.holders.iter().any(|&node| salvage.takes(node, it.record.tag.epoch))
            });
        }
        Ok(found)
    }

    /// The `reports` less those of the `unwanted` members that add nothing, key by key. Those go in the order
    /// given, while a write quorum is left that has no `failing` disk.
    pub fn without_superfluous(
        self,
        ledger: &Ledger,
        membership: &Membership,
        reports: Reports,
        unwanted: &[NodeId],
        failing: &[NodeId],
        mut ask: impl FnMut(NodeId, Inquiry) -> Option<Finding>,
    ) -> Result<Vec<(NodeId, Report)>, NodeId> {
        let (ledger, salvage) = self.rehearse(ledger, reports);
        let none = Brought::default();
        let histories = self.histories(&ledger, &salvage, reports, &none);
        let mut kept = reports.to_vec();
        for &member in unwanted {
            let rest = Vec::from_iter(kept.iter().copied().filter(|it| it.0 != member));
            let can_flush = |node| !failing.contains(&node) && rest.iter().any(|it| it.0 == node);
            let replicas = rest.iter().filter(|it| membership.is_replica(it.0) && it.1.lost == 0);
            if kept.iter().any(|it| it.0 == member && shows_all(&it.1))
                && membership.is_write_quorum(can_flush)
                && histories.is_superfluous(
                    member,
                    &Vec::from_iter(replicas.map(|it| it.0)),
                    &mut ask,
                )?
            {
                kept = rest;
            }
        }
        Ok(kept)
    }

    /// Records in the ledger what they say of the past. That must be saved before the salvage begins.
    pub fn tell(self, ledger: &mut Ledger, reports: Reports) {
        if self.keep_other_history == Some(true) {
            ledger.merge_histories(reports);
        }
        if self.redo == Some(false) {
            ledger.accept_gathering(reports);
            ledger.confirm(ledger.last_epoch());
        }
    }

    /// `shown` are the copies that the objections were about, less any that are superfluous.
    pub fn procedure(self, membership: &Membership, shard: ShardId, shown: Reports) -> Procedure {
        Procedure {
            redo: self.redo,
            shown: shown.to_vec(),
            ..Procedure::new(membership, shard, Goal::Salvage)
        }
    }

    fn histories<'a>(
        self,
        ledger: &'a Ledger,
        salvage: &'a Salvage,
        reports: Reports<'a>,
        brought: &'a Brought,
    ) -> Histories<'a> {
        let stays_with_restore = self.redo == Some(true) && self.keep_other_history == Some(false);
        let since = if stays_with_restore { ledger.past.last_restore(salvage.latest) } else { 0 };
        let first_mistake = match self.mistakes {
            Mistakes::Since(first) if self.redo == Some(true) => first,
            _ => 0,
        };
        Histories { ledger, salvage, reports, brought, since, first_mistake }
    }

    fn rehearse(self, ledger: &Ledger, reports: Reports) -> (Ledger, Salvage) {
        let mut ledger = ledger.clone();
        self.tell(&mut ledger, reports);
        let salvage = Salvage::new(&ledger, reports);
        (ledger, salvage)
    }
}

/// A node that was only off when an epoch opened has an intact disk, however old.
pub fn proof_of_loss(
    ledger: &Ledger,
    notes: &Notes,
    membership: &Membership,
    reports: Reports,
) -> Option<Loss> {
    if ledger.lacks_stopped_state(reports) {
        return Some(Loss::NoDiskMatchesStop);
    }
    if reports.first().is_some_and(|it| notes.has_moved_on(ledger, it.1.shard, membership)) {
        return Some(Loss::FromBeforeMove);
    }
    let last_opened = ledger.last_stamped(None);
    let may_be_intact = |(node, it): &(NodeId, Report)| {
        if membership.is_notary(*node) {
            it.remembered_epoch().is_some_and(|epoch| epoch >= last_opened)
        } else if notes.is_rolled_back(ledger, *node, it) {
            false
        } else if last_opened == 0 {
            // The disks may be of a release that made no stamps, and left no trace of an empty shard.
            let is_empty = |it: &Report| it.usage.registers == 0;
            it.last_gathering() > 0 || !is_empty(it) || reports.iter().all(|it| is_empty(&it.1))
        } else {
            // Any read quorum has a member that opened the last epoch, even if it is not known which.
            it.last_gathering() >= ledger.last_stamped(Some(*node)).max(1)
                && reports.iter().any(|it| it.1.last_gathering() >= last_opened)
        }
    };
    let (intact, others): (Vec<(NodeId, Report)>, Vec<_>) =
        reports.iter().partition(|it| may_be_intact(it));
    let others = others.iter().map(|it| it.0).filter(|&node| membership.is_replica(node));
    let has_quorum = membership.is_read_quorum(|node| intact.iter().any(|it| it.0 == node));
    any(others.collect()).filter(|_| !has_quorum).map(Loss::TooFewIntact)
}

fn spoilt_matches(ledger: &Ledger, membership: &Membership, reports: Reports) -> Vec<NodeId> {
    let any_differs =
        reports.iter().any(|(_, it)| it.digest != 0 && Some(it.digest) != ledger.stopped());
    let replicas = reports.iter().filter(|it| any_differs && membership.is_replica(it.0));
    replicas.filter(|it| ledger.matches_stop(&it.1)).map(|it| it.0).collect()
}

fn any<T>(found: Vec<T>) -> Option<Vec<T>> {
    (!found.is_empty()).then_some(found)
}
