//! The operator's orders, and the record of them that makes a retry safe.

use std::collections::{BTreeMap, BTreeSet};

use pawl_core::{
    Abandoned, Action, Cause, Contents, Digest, Epoch, Era, FIRST_ERA, Fingerprint, Incarnation,
    Membership, Micros, NodeId, Prefixes, Record, Report, Standing, StoredRecord, Tag,
};
use serde::{Deserialize, Serialize};

use super::lacked::Lacks;
use super::past::ShardPast;
use super::salvage::Salvage;
use super::{Goal, Issuer, Reports};
use crate::legacy::{LAST_COUNTED_EPOCH, epoch_of_era};

/// A salvage's order carries every reset that is kept, and must fit in a frame. Past this, the oldest go.
const MOST_RESET_BYTES: usize = 2 << 20;

/// What the operator's folder keeps for one shard. It must be on disk before any order from the
/// step that changed it is sent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ledger {
    /// The last ballot used.
    pub(super) ballot: Epoch,
    /// The state at a planned stop, until a vouch spends it.
    pub(super) stopped: Option<Digest>,
    /// How many values that state lacked, which its digest does not show. Release 0.2 did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) lost_at_stop: Option<u64>,
    /// The ballot of that stop. 0 if that is not known.
    #[serde(default)]
    pub(super) stop_ballot: Epoch,
    /// Its Unix time, or 0. The ballot may be dated ahead of that.
    #[serde(default)]
    pub(super) stop_time: Micros,
    /// Of that state, since a host can forge a match for the digest. Release 0.2 did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) fingerprint_at_stop: Option<Fingerprint>,
    pub(crate) vouch: Option<Vouch>,
    /// The ballots of salvages that ordered a gathering, and have not been vouched for.
    #[serde(default)]
    pub(super) unvouched: Vec<Epoch>,
    /// The ballot of the last salvage that this copy began, unless that was a redo. 0 if there has been none since
    /// it caught up.
    #[serde(default)]
    pub(super) salvage_begun: Epoch,
    /// The operator has allowed the next opening to be a restore. A command that is run again need not say so.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_restoring: bool,
    /// As it caught up, a member had stamped the last epoch. An `init` only counts, so its number does not show that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) has_seen_stamps: bool,
    /// A reset whose record may be on some disk. Every gathering adds it, until one is vouched for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) reset: Option<StoredRecord>,
    /// The same for an erasure.
    #[serde(default, skip_serializing_if = "Prefixes::is_empty")]
    pub(super) erasure: Prefixes,
    /// The last reset of each key that has been put in force, oldest first. A salvage adds those that its disks missed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) past_resets: Vec<StoredRecord>,
    /// The epochs of the other resets, each with that of the reset or the erasure which has made it needless.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) replaced_resets: BTreeMap<Epoch, Epoch>,
    /// The replicas whose disks each salvage [lacked](crate::lacked).
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) lacked: BTreeMap<Epoch, Lacks>,
    /// The operator has said that the salvages up to this ballot were right.
    #[serde(default)]
    pub(super) confirmed: Epoch,
    #[serde(default, skip_serializing_if = "ShardPast::is_shared")]
    pub(super) past: ShardPast,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Vouch {
    pub epoch: Epoch,
    /// Empty if another copy of the ledger made it. Its epoch is then only the highest that was seen.
    pub members: Vec<(NodeId, Incarnation)>,
    pub digest: Digest,
    /// 0 if another copy made it, and no member said.
    #[serde(default)]
    pub era: Era,
}

impl Ledger {
    /// Whether the shard has no open epoch, so that no replaced process can have anything of it to serve.
    pub fn is_at_rest(&self) -> bool {
        !self.is_initialised() || self.stopped().is_some()
    }

    pub fn is_initialised(&self) -> bool {
        self.vouch.is_some()
    }

    /// Whether a member shows something that this ledger has not ordered. A ledger is saved before
    /// its orders are sent, so it is then an old copy, and what it says may no longer be so.
    pub fn is_behind(&self, report: &Report) -> bool {
        let may_have_written = |epoch| {
            epoch <= self.last_epoch()
                || self.unvouched.contains(&epoch)
                || (self.is_resetting() && epoch <= self.ballot)
        };
        report.opened_epoch() > self.last_epoch()
            || report.written_epoch > self.last_epoch()
            // A salvage would take that disk for its base, though a restore by a slow clock may have left it behind.
            || report.disk_epoch > self.last_epoch().max(self.past.last_epoch())
            || report.obeyed_ballot() > self.ballot
            || !may_have_written(report.highest_epoch)
    }

    /// Whether only this member's disk says so. That may instead be left from before a restore, whose clock was
    /// behind and so gave it lower epochs. Nothing tells the two apart.
    pub fn is_behind_only_by_disk(&self, report: &Report) -> bool {
        let has_obeyed =
            matches!(report.standing, Standing::Fenced { .. } | Standing::Serving { .. })
                && report.obeyed_ballot() > self.ballot;
        self.is_behind(report) && report.opened_epoch() <= self.last_epoch() && !has_obeyed
    }

    /// Takes up what another copy has ordered of a shard in which a read quorum serves.
    pub fn follow(&mut self, reports: Reports) {
        let opened = reports.iter().map(|it| it.1.opened_epoch());
        let latest = opened.fold(self.past.last_opened(None), Epoch::max);
        // What serves is the last epoch. A higher one, here or on a disk, is of a history that a restore has left behind.
        if latest != self.last_epoch() {
            let mut reports = reports.to_vec();
            reports.retain(|(_, it)| it.highest_epoch.max(it.disk_epoch) <= latest);
            self.vouch = None;
            self.catch_up(&reports);
        }
        self.past.extend_to(self.last_epoch(), self.era_began());
        self.ballot = reports.iter().map(|it| it.1.obeyed_ballot()).fold(self.ballot, Epoch::max);
    }

    /// Brings an old copy up to what the members show, and never back. It forgets the stop, the vouch
    /// and any reset under way, since each may have been carried out long ago or undone by a restore.
    pub fn catch_up(&mut self, reports: Reports) {
        let highest =
            |of: fn(&Report) -> Epoch| reports.iter().map(|it| of(&it.1)).fold(0, Epoch::max);
        // No record is made under a ballot until the epochs before it have ended.
        let epoch = self
            .last_epoch()
            .max(self.past.last_opened(None))
            .max(highest(Report::opened_epoch))
            .max(highest(|it| it.highest_epoch));
        let serving = reports.iter().filter(|it| it.1.standing.serving_epoch() == Some(epoch));
        let era = serving.map(|it| it.1.era).max().unwrap_or(0);
        let vouch = Vouch { epoch, members: Vec::new(), digest: 0, era };
        // A later reset is of a history that a restore has left behind, and a salvage would repeat it.
        self.past_resets.retain(|it| it.0.tag().epoch <= epoch);
        *self = Ledger {
            ballot: epoch.max(self.ballot).max(highest(Report::obeyed_ballot)),
            vouch: (epoch > 0).then_some(vouch),
            has_seen_stamps: epoch > 0 && highest(|it| it.disk_epoch) == epoch,
            // The last may have been under way when the copy was made.
            unvouched: self.unvouched.iter().copied().filter(|&it| it < self.ballot).collect(),
            past_resets: std::mem::take(&mut self.past_resets),
            replaced_resets: std::mem::take(&mut self.replaced_resets),
            lacked: std::mem::take(&mut self.lacked),
            confirmed: self.confirmed,
            past: std::mem::take(&mut self.past),
            ..Ledger::default()
        };
        self.past.extend_to(epoch, self.era_began());
        let on_disks = highest(|it| it.disk_epoch);
        self.past.extend_to(on_disks, on_disks);
    }

    /// Whether a member's newest records are of an epoch that another copy of the ledger opened, and that
    /// this one went on without. A salvage drops those.
    pub fn is_of_another_history(&self, report: &Report) -> bool {
        let epoch = report.highest_epoch;
        let is_in_use =
            self.epoch_of(report) > epoch && !self.past.has_skipped(self.epoch_of(report));
        self.past.has_skipped(epoch) && !self.unvouched.contains(&epoch) && !is_in_use
    }

    /// On the operator's word, salvages take the records of all earlier histories from now on.
    pub fn merge_histories(&mut self, reports: Reports) {
        let epochs = reports.iter().flat_map(|(_, it)| [it.disk_epoch, it.highest_epoch]);
        self.past.merge_histories(&Vec::from_iter(epochs));
    }

    /// On the operator's word that the disks may be backups. No redo then takes what they lack without asking.
    pub fn allow_restore(&mut self) {
        self.is_restoring = true;
    }

    /// Whether that word is waiting for the next opening.
    pub fn may_be_restoring(&self) -> bool {
        self.is_restoring
    }

    /// The ballot of the last salvage that is known to have begun, other than a redo. 0 if there was none.
    pub(super) fn last_salvage_begun(&self) -> Epoch {
        match self.salvage_begun {
            // Another copy or an earlier release may have begun one. A redo that changed nothing then counts too.
            0 => self.unvouched.iter().copied().fold(self.past.last_plain_salvage(), Epoch::max),
            ballot => ballot,
        }
    }

    /// Whether this member waits for the vouch that is on record.
    pub fn owes_vouch(&self, node: NodeId, report: &Report) -> bool {
        self.vouch.as_ref().is_some_and(|vouch| {
            matches!(report.standing, Standing::Fenced { ballot, .. } if ballot == vouch.epoch)
                && vouch.members.contains(&(node, report.incarnation))
        })
    }

    /// No order has had a higher one.
    pub fn last_ballot(&self) -> Epoch {
        self.ballot
    }

    /// Whether a reset or an erasure has been decided, and has yet to be put in force.
    pub fn is_resetting(&self) -> bool {
        self.reset.is_some() || !self.erasure.is_empty()
    }

    /// The last that was vouched for, or 0.
    pub(crate) fn last_epoch(&self) -> Epoch {
        self.vouch.as_ref().map_or(0, |vouch| vouch.epoch)
    }

    /// The last epoch that this member, or else some write quorum, is known to have stamped on its disk. 0 if none.
    pub fn last_stamped(&self, member: Option<NodeId>) -> Epoch {
        let took_part =
            |it: &&Vouch| member.is_none_or(|node| it.members.iter().any(|it| it.0 == node));
        let last = self.vouch.as_ref().filter(took_part).map(|_| self.last_opened());
        last.filter(|&it| it > LAST_COUNTED_EPOCH || self.has_seen_stamps)
            .unwrap_or_else(|| self.past.last_opened(member))
    }

    /// The last epoch whose opening state this member holds. Its vouch may never have arrived.
    pub(super) fn epoch_of(&self, report: &Report) -> Epoch {
        self.epoch_opened_by(report.disk_epoch, report.last_gathering())
    }

    /// The same for a disk with this stamp.
    pub(super) fn epoch_opened_by(&self, served: Epoch, gathered: Epoch) -> Epoch {
        if gathered == self.last_opened() { gathered.max(served) } else { served }
    }

    /// Without an era, the vouch's epoch is only a guess from the disks, and may be of a command that was cut short.
    fn last_opened(&self) -> Epoch {
        let vouch = self.vouch.as_ref().filter(|it| it.era != 0);
        vouch.map_or_else(|| self.past.last_opened(None), |it| it.epoch)
    }

    /// Only a salvage could take a record of a skipped epoch for true.
    pub(super) fn fence(
        &self,
        salvage: Option<&Salvage>,
        member: NodeId,
        reports: Reports,
    ) -> Action {
        let epochs = salvage.map(|it| it.skipped_by(member)).unwrap_or_default();
        let keep = salvage.map_or_else(|| self.keep_of(member, reports), |it| it.keep_of(member));
        let abandoned = Abandoned { salvages: self.unvouched.clone(), epochs, keep };
        Action::Fence { opened: self.last_opened(), abandoned }
    }

    pub(super) fn vouch_action(&self, vouch: &Vouch) -> Action {
        Action::Vouch { digest: vouch.digest, era: vouch.era, keeping: self.keeping() }
    }

    /// The records that a gathering adds. A past reset keeps its tag, so it replaces no later write.
    pub(super) fn resets(&self, salvage: Option<&Salvage>, ballot: Epoch) -> Vec<Record> {
        let was_missed =
            |epoch| salvage.is_some_and(|it| epoch > it.latest) && !self.past.has_skipped(epoch);
        let past = self.past_resets.iter().filter(|it| was_missed(it.0.tag().epoch));
        past.map(|it| it.0.clone()).chain(self.pending_reset(ballot)).collect()
    }

    /// Whether the disks have missed a reset or an erasure that this ledger cannot repeat.
    pub(super) fn lacks_a_reset(&self, salvage: &Salvage) -> bool {
        let are_old = salvage.latest < self.last_stamped(None);
        self.unknown_resets_after(salvage.latest).next().is_some()
            || (are_old && self.past.hides_resets(salvage.latest, Epoch::MAX))
    }

    /// Whether this key may have been reset or erased after the first epoch, up to the last.
    pub(super) fn may_have_removed(&self, key: &[u8], after: Epoch, last: Epoch) -> bool {
        after < last
            && (self.last_removal(key, last).is_some_and(|it| it.tag().epoch > after)
                || self.unknown_resets_after(after).any(|it| it <= last)
                || self.past.hides_resets(after, last))
    }

    /// The record that this key's last known reset or erasure left, up to this epoch. One under way is the last of all.
    pub(super) fn last_removal(&self, key: &[u8], last: Epoch) -> Option<Record> {
        let resets = self.past_resets.iter().map(|it| &it.0).filter(|it| it.key() == key);
        let resets = resets.filter(|it| !self.past.has_skipped(it.tag().epoch)).cloned();
        let erasures = self.past.erasures_after(0).chain([(Epoch::MAX, &self.erasure)]);
        let erasures = erasures.filter(|it| it.1.matches(key));
        let all = resets
            .chain(self.pending_reset(Epoch::MAX).filter(|it| it.key() == key))
            .chain(erasures.map(|(epoch, _)| Record::new(key, Tag::of_reset(epoch, 0), None)));
        all.filter(|it| it.tag().epoch <= last).max_by_key(Record::tag)
    }

    /// The epochs of the later resets and erasures of which this ledger does not have the keys.
    pub(super) fn unknown_resets_after(&self, epoch: Epoch) -> impl Iterator<Item = Epoch> {
        let is_kept = |epoch| {
            self.past_resets.iter().any(|it| it.0.tag().epoch == epoch)
                || self.replaced_resets.get(&epoch).is_some_and(|&by| !self.past.has_skipped(by))
        };
        self.past.other_resets_after(epoch).filter(move |&it| !is_kept(it))
    }

    pub(super) fn erasures(
        &self,
        salvage: Option<&Salvage>,
        ballot: Epoch,
    ) -> Vec<(Epoch, Prefixes)> {
        let missed = salvage.into_iter().flat_map(|it| self.past.erasures_after(it.latest));
        let mut erased = Vec::from_iter(missed.map(|(epoch, prefixes)| (epoch, prefixes.clone())));
        erased.extend((!self.erasure.is_empty()).then(|| (ballot, self.erasure.clone())));
        erased
    }

    /// No salvage or reset has opened a later epoch.
    pub(crate) fn era_began(&self) -> Epoch {
        self.vouch.as_ref().map_or(0, |it| epoch_of_era(it.era, it.epoch))
    }

    /// For a copy that has caught up from halted members: a gathering that some disks have finished, if it
    /// cannot tell whether that was vouched for. With it come the members that hold something and missed it.
    pub fn gathering_in_doubt(&self, reports: Reports) -> Option<(Epoch, Vec<NodeId>)> {
        self.vouch.as_ref().filter(|it| it.era == 0)?;
        let gatherings = reports.iter().map(|it| it.1.last_gathering());
        let ballot = gatherings.filter(|&it| !self.past.has_skipped(it)).max()?;
        let is_in_doubt =
            ballot >= self.last_epoch() && reports.iter().all(|it| self.epoch_of(&it.1) != ballot);
        let missed = reports
            .iter()
            .filter(|(_, it)| it.last_gathering() != ballot && it.usage.registers > 0);
        Some((ballot, Vec::from_iter(missed.map(|it| it.0))))
            .filter(|it| is_in_doubt && !it.1.is_empty())
    }

    /// On the operator's word that such a gathering was right, it counts as having opened an epoch.
    pub fn accept_gathering(&mut self, reports: Reports) {
        if let Some(((ballot, _), vouch)) =
            self.gathering_in_doubt(reports).zip(self.vouch.as_mut())
        {
            (vouch.epoch, vouch.era) = (ballot, ballot);
            self.past.extend_to(ballot, ballot);
        }
    }

    fn pending_reset(&self, epoch: Epoch) -> Option<Record> {
        let StoredRecord(record) = self.reset.as_ref()?;
        let tag = Tag::of_reset(epoch, record.tag().version);
        Some(Contents::of(Some(record)).to_record(record.key(), tag, record.authorship()))
    }

    /// The era of the epoch that this ballot opens. A salvage begins one too, since its disks may have a
    /// reset that this ledger does not know of.
    pub(super) fn next_era(&self, goal: Goal, ballot: Epoch) -> Era {
        match &self.vouch {
            None => FIRST_ERA,
            Some(last) if !self.is_resetting() && last.era != 0 && goal != Goal::Salvage => {
                last.era
            }
            Some(_) => ballot,
        }
    }

    pub(super) fn record_vouch(
        &mut self,
        vouch: Vouch,
        membership: &Membership,
        salvage: Option<&Salvage>,
        has_outcomes: bool,
    ) {
        // The shard is about to move on, so from here an old digest would be a way to roll it back.
        self.stopped = None;
        let mut absent = BTreeSet::from_iter(membership.members().iter().copied());
        absent.retain(|node| vouch.members.iter().all(|it| it.0 != *node));
        if let Some(salvage) = salvage {
            self.record_lacked(vouch.epoch, salvage, membership);
            self.past.extend_to(salvage.latest, salvage.latest);
            self.past.record(
                vouch.epoch,
                salvage.cause(self.last_epoch(), has_outcomes),
                absent.clone(),
            );
        }
        if std::mem::take(&mut self.is_restoring) && salvage.is_some() {
            self.past.record(vouch.epoch, Cause::Restore, absent.clone());
        }
        if self.is_resetting() {
            self.past.record(vouch.epoch, Cause::Reset, absent);
        } else if salvage.is_none() {
            self.past.record(vouch.epoch, Cause::Resume, absent);
        }
        let erased = std::mem::take(&mut self.erasure);
        self.replace_resets(vouch.epoch, |key| erased.matches(key));
        self.past.record_erasure(vouch.epoch, erased);
        if let Some(reset) = self.pending_reset(vouch.epoch) {
            self.reset = None;
            self.keep_reset(reset);
        }
        self.unvouched.retain(|&ballot| ballot != vouch.epoch);
        self.vouch = Some(vouch);
    }

    pub(super) fn keep_reset(&mut self, reset: Record) {
        let epoch = reset.tag().epoch;
        self.replace_resets(epoch, |key| key == reset.key());
        if let Err(place) = self.past_resets.binary_search_by_key(&epoch, |it| it.0.tag().epoch) {
            self.past_resets.insert(place, StoredRecord(reset));
        }
        while self.past_resets.iter().map(|it| it.0.size_bytes()).sum::<usize>() > MOST_RESET_BYTES
        {
            self.past_resets.remove(0);
        }
    }

    fn replace_resets(&mut self, by: Epoch, matches: impl Fn(&[u8]) -> bool) {
        let replaced =
            self.past_resets.extract_if(.., |it| it.0.tag().epoch < by && matches(it.0.key()));
        self.replaced_resets.extend(replaced.map(|it| (it.0.tag().epoch, by)));
    }

    pub(super) fn next_ballot(&mut self, issuer: Issuer) -> Epoch {
        self.ballot = issuer.after(self.ballot);
        self.ballot
    }

    /// The Unix time of the planned stop that is on record, if that is known.
    pub fn stopped_at(&self) -> Option<Micros> {
        self.stopped.and((self.stop_time > 0).then_some(self.stop_time))
    }

    /// The ballot of that stop, or 0.
    pub fn stop_ballot(&self) -> Epoch {
        self.stopped.map_or(0, |_| self.stop_ballot)
    }

    /// Whether a replica holds all that a planned stop recorded.
    pub fn matches_stop(&self, report: &Report) -> bool {
        self.stopped == Some(report.digest)
            && self.fingerprint_at_stop.is_none_or(|it| it == report.fingerprint)
            && self.lost_at_stop.is_none_or(|it| report.lost <= it)
    }

    /// Whether a resume needs no other disk. Disks that lack values may lack different ones. And without
    /// a fingerprint, a host may have forged the match by dropping writes that another disk has.
    pub(super) fn proves_whole(&self, report: &Report) -> bool {
        self.matches_stop(report) && report.lost == 0 && self.fingerprint_at_stop.is_some()
    }

    /// Whether a stop is on record and none of these members has its state. A salvage that was cut short
    /// may have changed their disks, and then nothing is known.
    pub fn lacks_stopped_state(&self, reports: Reports) -> bool {
        self.stopped.is_some()
            && self.unvouched.iter().all(|&ballot| ballot < self.stop_ballot)
            && !reports.iter().any(|(_, report)| self.matches_stop(report))
    }

    /// Whether a write quorum has been seen to leave this epoch, so that no read quorum can serve in it.
    pub fn has_ended(&self, epoch: Epoch) -> bool {
        epoch < self.last_epoch() || self.stopped.is_some() || self.is_resetting()
    }

    /// The digest recorded by a planned stop that has not been resumed.
    pub fn stopped(&self) -> Option<Digest> {
        self.stopped
    }
}
