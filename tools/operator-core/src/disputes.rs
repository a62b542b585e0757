//! Where another history disagrees with a salvage's base, and what a redo makes of that.
//!
//! The disks that missed a salvage are another *history*, which may have writes that it lost. Clients have since
//! acted on the base, and a record does not say what its writer had read. So neither history's value is taken for
//! being later. The higher version wins, since a version never goes down. Any other key is left `LOST`.

use std::collections::{BTreeMap, BTreeSet};

use pawl_core::{
    Content, Contents, Epoch, Finding, Inquiry, Kept, Key, Membership, NodeId, Record,
    RecordHeader, Report, Tag,
};

use super::disks::{Ask, Disk, Holding, compare};
use super::salvage::Salvage;
use super::{Brought, Ledger, Reports};

/// A register that a redone salvage changes.
#[derive(Clone, Debug)]
pub struct Dispute {
    /// Another history's higher version, or a bare tag. Its tag has yet to get the ballot.
    pub outcome: Record,
    /// If it is lost: what the base has, and then each other history, the latest first. Absence is a tombstone.
    pub had: Vec<Record>,
}

/// An error names a member that did not answer.
pub(super) struct Histories<'a> {
    pub ledger: &'a Ledger,
    pub salvage: &'a Salvage,
    pub reports: Reports<'a>,
    pub brought: &'a Brought,
    /// What was last so before this epoch is left out. That is the last restore, if the operator stays with it.
    pub since: Epoch,
    /// So is a history that a salvage before this one left out. The operator has said that those were right.
    pub first_mistake: Epoch,
}

/// Of a disk that a salvage lacked.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fate {
    /// Or blank, damaged or overwritten.
    Missing,
    InSight,
    /// The salvage's folder did not know its epoch. So that was a restore, whether or not it was meant as one.
    OfAnotherHistory,
}

/// What one history has of a key.
struct Side<'a> {
    record: RecordHeader,
    /// The last epoch in which that was so.
    epoch: Epoch,
    /// The salvage that the history missed. The base has missed none.
    missed: Epoch,
    holders: Vec<&'a Disk>,
}

impl Histories<'_> {
    /// The members that have what looks like a lost write or delete, on their own disks or on kept ones that no salvage has settled.
    pub fn members_with_more(&self, ask: &mut impl Ask) -> Result<Vec<NodeId>, NodeId> {
        let (disks, mut found) = (self.disks(false, ask)?, BTreeSet::new());
        compare(&disks, self.ledger, ask, |key, holdings| {
            let sides = self.sides(key, &holdings);
            // Tags say nothing of a base that this ledger never opened.
            let is_unknown = self.salvage.latest > self.ledger.last_epoch();
            let more = sides[1..]
                .iter()
                .filter(|it| is_unknown || it.may_be_lost_from(&sides[0], self.ledger));
            found.extend(more.flat_map(|it| &it.holders).map(|it| it.node));
        })?;
        Ok(Vec::from_iter(found))
    }

    /// The members whose disks from before a restore would change what a redo makes of some key.
    pub fn members_that_undo_a_restore(&self, ask: &mut impl Ask) -> Result<Vec<NodeId>, NodeId> {
        let restore = self.ledger.past.last_restore(self.salvage.latest);
        let disks = if restore > 0 { self.disks(true, ask)? } else { Vec::new() };
        if disks.iter().all(|it| it.epoch >= restore) {
            return Ok(Vec::new());
        }
        let found = self.changes(&disks, ask)?;
        let older = found.iter().flat_map(|it| &it.1).filter(|it| it.epoch < restore);
        let nodes = BTreeSet::from_iter(older.flat_map(|it| &it.holders).map(|it| it.node));
        Ok(Vec::from_iter(nodes))
    }

    /// The salvages before this one that a redo would undo in part, each with the members that have what it left out.
    pub fn salvages_undone_before(
        &self,
        ballot: Epoch,
        ask: &mut impl Ask,
    ) -> Result<BTreeMap<Epoch, BTreeSet<NodeId>>, NodeId> {
        let (disks, mut undone) = (self.disks(true, ask)?, BTreeMap::<_, BTreeSet<_>>::new());
        let found = self.changes(&disks, ask)?;
        for side in found.iter().flat_map(|it| &it.1).filter(|it| it.missed < ballot) {
            undone.entry(side.missed).or_default().extend(side.holders.iter().map(|it| it.node));
        }
        Ok(undone)
    }

    /// Says what has become of each [lacked](crate::lacked) disk that the redo is about.
    pub fn account_for_lacked(
        &self,
        membership: &Membership,
        ask: &mut impl Ask,
    ) -> Result<Vec<(Fate, Epoch, NodeId)>, NodeId> {
        let mut lacked = self.ledger.lacked_disks(|it| membership.is_replica(it));
        // Nothing says what such a salvage lacked, so it may have been any disk that is out of sight.
        let unknown = self.ledger.past.last_summarised_salvage();
        let away = membership.replicas().iter().filter(|&&node| {
            unknown > self.ledger.confirmed && self.reports.iter().all(|it| it.0 != node)
        });
        lacked.extend(away.map(|&node| (unknown, node)));
        lacked.retain(|it| it.0 > self.since && it.0 >= self.first_mistake);
        let kept = if lacked.is_empty() { Vec::new() } else { self.kept_disks(true, ask)? };
        // Most blank disks are just that, and the disks of a read quorum have every write.
        lacked.retain(|&(salvage, node)| {
            !(self.ledger.was_blank(salvage, node)
                && membership.is_read_quorum(|it| self.fate(salvage, it, &kept) == Fate::InSight))
        });
        Ok(lacked.into_iter().map(|it| (self.fate(it.0, it.1, &kept), it.0, it.1)).collect())
    }

    /// Of the disk that this node had at that salvage.
    fn fate(&self, salvage: Epoch, node: NodeId, kept: &[Disk]) -> Fate {
        let own = self.reports.iter().filter(|it| it.0 == node && !it.1.has_unread_files);
        // One that was kept sooner has been overwritten since.
        let before = self.ledger.past.epoch_before(salvage);
        let was_its_disk = |it: Kept| {
            let is_own = it.salvage > before || it.is_unread;
            self.brought.was_lacked_by(salvage, node, it).unwrap_or(is_own)
        };
        let kept = kept.iter().filter(|it| it.node == node && it.kept.is_some_and(was_its_disk));
        let epochs = own.map(|it| self.ledger.epoch_of(&it.1)).chain(kept.map(|it| it.epoch));
        let fates = epochs.map(|epoch| match epoch {
            _ if self.ledger.past.has_skipped(epoch) => Fate::OfAnotherHistory,
            _ if (1..salvage).contains(&epoch) => Fate::InSight,
            _ => Fate::Missing,
        });
        fates.fold(Fate::Missing, Fate::max)
    }

    pub fn disputes(&self, ask: &mut impl Ask) -> Result<Vec<Dispute>, NodeId> {
        let disks = self.disks(true, ask)?;
        let found = self.changes(&disks, ask)?;
        let mut values = fetch(&disks, found.iter().flat_map(|it| &it.1), ask)?;
        let disputes = found.iter().map(|(is_lost, sides)| {
            let mut had = Vec::from_iter(sides.iter().map(|it| self.record_of(it, &mut values)));
            let version = sides.iter().map(Side::version).max().unwrap_or(0);
            let lost = Tag::of_dispute(0, version);
            let lost = || Record::without_value(&sides[0].record.key, lost, Content::Value);
            let outcome = if *is_lost { lost() } else { had.remove(0) };
            Dispute { outcome, had }
        });
        Ok(disputes.collect())
    }

    /// For each key that a redo changes: whether it is lost, and all its sides if so, or else the winner.
    fn changes<'a>(
        &self,
        disks: &'a [Disk],
        ask: &mut impl Ask,
    ) -> Result<Vec<(bool, Vec<Side<'a>>)>, NodeId> {
        let mut found = Vec::new();
        let missed = |it: &Disk| self.ledger.past.salvage_that_may_have_lost(it.epoch, it.epoch);
        let redone = disks.iter().filter(|it| it.epoch > 0).filter_map(missed).max().unwrap_or(0);
        // A disk that was kept for an earlier salvage may be of a history that a restore was meant to end. So it
        // wins nothing, and counts only where it seems to have a lost write.
        let is_earlier = |side: &Side| {
            side.missed < redone
                && side.holders.iter().all(|it| it.kept.is_some_and(|it| !self.is_open(it)))
        };
        compare(disks, self.ledger, ask, |key, holdings| {
            let mut sides = self.sides(key, &holdings);
            let others = sides.split_off(1).into_iter();
            let others =
                others.filter(|it| !is_earlier(it) || it.may_be_lost_from(&sides[0], self.ledger));
            sides.extend(Vec::from_iter(others));
            match self.winner(key, &sides).filter(|&it| !is_earlier(&sides[it])) {
                Some(0) => {}
                Some(place) => found.push((false, vec![sides.swap_remove(place)])),
                None => found.push((true, sides)),
            }
        })?;
        Ok(found)
    }

    /// Whether the base comes out the same from these `replicas` alone as from them and this member.
    pub fn is_superfluous(
        &self,
        member: NodeId,
        replicas: &[NodeId],
        ask: &mut impl Ask,
    ) -> Result<bool, NodeId> {
        let salvage = self.salvage;
        if !salvage.epochs.contains_key(&member) {
            return Ok(true);
        }
        let mut is_same = replicas.iter().any(|it| salvage.epochs.get(it) == Some(&salvage.latest));
        let disks = if is_same { Disk::all_of(salvage, ask)? } else { Vec::new() };
        compare(&disks, self.ledger, ask, |key, holdings| {
            let base_of = |counts: &dyn Fn(NodeId) -> bool| {
                self.base(key, holdings.iter().filter(|it| counts(it.disk.node)))
            };
            let (all, rest) = (base_of(&|_| true), base_of(&|it| replicas.contains(&it)));
            is_same &= all.agrees_with(&rest) || all.holders.iter().all(|it| it.node != member);
        })?;
        Ok(is_same)
    }

    /// Whether no salvage has settled a kept disk: none could read it, or the one that overwrote it was cut short.
    fn is_open(&self, kept: Kept) -> bool {
        kept.is_unread || kept.salvage > self.ledger.last_epoch()
    }

    /// None, if they are all of one history.
    fn disks(&self, with_all_kept: bool, ask: &mut impl Ask) -> Result<Vec<Disk>, NodeId> {
        let mut kept = self.kept_disks(with_all_kept, ask)?;
        kept.retain(|it| !self.ledger.past.has_skipped(it.epoch));
        if kept.is_empty() && self.salvage.missed.is_empty() {
            return Ok(Vec::new());
        }
        Ok(Disk::all_of(self.salvage, ask)?.into_iter().chain(kept).collect())
    }

    fn kept_disks(&self, with_all_kept: bool, ask: &mut impl Ask) -> Result<Vec<Disk>, NodeId> {
        let is_wanted = |it: &Kept| with_all_kept || self.is_open(*it);
        let may_want_any = with_all_kept || self.ledger.last_ballot() > self.ledger.last_epoch();
        let has_any = |it: &Report| it.has_kept_unread || (it.has_kept && may_want_any);
        let mut names = Vec::from_iter(self.brought.names().filter(|_| with_all_kept));
        for &(node, _) in self.reports.iter().filter(|it| has_any(&it.1)) {
            let Some(Finding::Kept(all)) = ask(node, Inquiry::Kept) else { return Err(node) };
            names.extend(all.into_iter().filter(is_wanted).map(|it| (node, it)));
        }
        names.into_iter().map(|(node, kept)| Disk::kept_by(node, kept, self.ledger, ask)).collect()
    }

    /// The base, and then each history that disagrees with it, the latest first.
    fn sides<'a>(&self, key: &Key, holdings: &[Holding<'a>]) -> Vec<Side<'a>> {
        let base = self.base(key, holdings.iter());
        let removed_in = self.ledger.last_removal(key, Epoch::MAX).map_or(0, |it| it.tag().epoch);
        let mut by_salvage = BTreeMap::<_, Vec<_>>::new();
        // A reset or an erasure has ended whatever came before it, in every history.
        let later = holdings.iter().filter(|it| it.epoch() >= self.since);
        for holding in later.filter(|it| it.epoch() >= removed_in) {
            if let Some(missed) = self.salvage_missed_by(holding, base.epoch)
                && missed >= self.first_mistake
            {
                by_salvage.entry(missed).or_default().push(holding);
            }
        }
        let mut sides = vec![base];
        for (missed, holdings) in by_salvage.into_iter().rev() {
            let side = Side::of(key, missed, holdings, |it| (it.epoch(), it.record.tag));
            // A history that went on from this record has lost nothing of it. But if this one's epoch opened without
            // the other's record, its lower tag does not make it the earlier.
            let follows = |later: &Side| later.record.tag.epoch >= side.epoch;
            let has_had_it = |later: &Side| {
                later.record.tag.epoch < missed && later.record.tag >= side.record.tag
            };
            let was_never_written = side.record.tag == Tag::NONE;
            let is_earlier = |it: &Side| follows(it) && (was_never_written || has_had_it(it));
            if let Some(place) = sides.iter().position(|it| it.agrees_with(&side)) {
                sides[place].holders.extend(side.holders.iter().filter(|_| place > 0));
            } else if !sides.iter().any(is_earlier) {
                sides.push(side);
            }
        }
        sides
    }

    /// As the members will gather it.
    fn base<'a: 'h, 'h>(
        &self,
        key: &Key,
        holdings: impl Iterator<Item = &'h Holding<'a>>,
    ) -> Side<'a> {
        let latest = self.salvage.latest;
        let taken = holdings.filter(|it| {
            it.disk.kept.is_none() && self.salvage.takes(it.disk.node, it.record.tag.epoch)
        });
        let taken = taken.filter(|it| it.disk.epoch == latest || !it.record.tag.is_horizon());
        let mut base = Side::of(key, Epoch::MAX, taken.collect(), |it| (latest, it.record.tag));
        let removal = self.ledger.last_removal(key, Epoch::MAX);
        if let Some(removal) =
            removal.filter(|it| it.tag().epoch > latest && it.tag() > base.record.tag)
        {
            (base.record, base.holders) = (RecordHeader::of(&removal), Vec::new());
        }
        Side { epoch: latest.max(base.record.tag.epoch), ..base }
    }

    fn salvage_missed_by(&self, holding: &Holding, base: Epoch) -> Option<Epoch> {
        let (disk, epoch) = (holding.disk, holding.epoch());
        let missed =
            self.ledger.past.salvage_that_may_have_lost(epoch, epoch).filter(|&it| it <= base);
        match disk.kept {
            // The salvage that it was kept for may never have been vouched for.
            Some(kept) => missed.or((epoch >= self.salvage.latest).then_some(kept.salvage)),
            None => missed.filter(|_| self.salvage.missed.contains(&disk.node)),
        }
    }

    /// The place of the one side that has the highest version, unless a lower one may be of a later reset.
    fn winner(&self, key: &Key, sides: &[Side]) -> Option<usize> {
        let (place, highest) = sides.iter().enumerate().max_by_key(|it| it.1.version())?;
        let is_base = place == 0;
        // Another history has seen the resets up to its salvage, or else the base has not.
        let seen = if is_base {
            highest.record.first_tag.epoch
        } else {
            highest.epoch.max(highest.missed.saturating_sub(1))
        };
        let yields = |(other, side): (usize, &Side)| {
            let since = if other == 0 || is_base { seen } else { highest.epoch };
            // But its disk may be older than that history's end, and so than a reset that the base has been through.
            let mut missed_resets = self.ledger.unknown_resets_after(highest.epoch);
            other == place
                || (side.version() < highest.version()
                    && !missed_resets.any(|it| it <= side.epoch)
                    && !self.ledger.may_have_removed(key, since, side.epoch))
        };
        // The write of a revoked password may never have taken effect.
        let can_serve =
            is_base || !(highest.record.is_revoked || highest.record.content == Content::Bare);
        (can_serve && sides.iter().enumerate().all(yields)).then_some(place)
    }

    fn record_of(&self, side: &Side, values: &mut Values) -> Record {
        let RecordHeader { key, tag, content, .. } = &side.record;
        let fetched = side
            .holders
            .first()
            .and_then(|it| values.remove(&(it.node, it.kept.map(|it| it.salvage), key.clone())));
        let removal = || self.ledger.last_removal(key, Epoch::MAX).filter(|it| it.tag() == *tag);
        fetched.or_else(removal).unwrap_or_else(|| Record::without_value(key, *tag, *content))
    }
}

/// By member, kept disk and key.
type Values = BTreeMap<(NodeId, Option<Epoch>, Key), Record>;

/// From the first holder of each side.
fn fetch<'a>(
    disks: &[Disk],
    sides: impl Iterator<Item = &'a Side<'a>> + Clone,
    ask: &mut impl Ask,
) -> Result<Values, NodeId> {
    let mut values = Values::new();
    for disk in disks {
        let is_wanted = |it: &&Side| {
            // A tombstone has an author too, unless it only stands for a key that the disk lacks.
            let RecordHeader { content, tag, .. } = it.record;
            content != Content::Bare
                && (content == Content::Value || !(tag.is_horizon() || tag == Tag::NONE))
                && it.holders.first().is_some_and(|&it| std::ptr::eq(it, disk))
        };
        let keys = Vec::from_iter(sides.clone().filter(is_wanted).map(|it| it.record.key.clone()));
        for record in disk.values(&keys, ask)? {
            values.insert(
                (disk.node, disk.kept.map(|it| it.salvage), Key::new(record.key())),
                record,
            );
        }
    }
    Ok(values)
}

impl<'a> Side<'a> {
    /// The highest of these holdings.
    fn of(
        key: &Key,
        missed: Epoch,
        mut holdings: Vec<&Holding<'a>>,
        rank: impl Fn(&Holding) -> (Epoch, Tag),
    ) -> Side<'a> {
        let highest =
            holdings.iter().max_by_key(|it| (rank(it), it.record.content != Content::Bare));
        let never_written = || (RecordHeader::of(&Record::new(key, Tag::NONE, None)), 0);
        let (record, epoch) =
            highest.map_or_else(never_written, |it| (it.record.clone(), it.epoch()));
        holdings.retain(|it| (it.record.tag, it.record.content) == (record.tag, record.content));
        Side { record, epoch, missed, holders: holdings.iter().map(|it| it.disk).collect() }
    }

    fn version(&self) -> u64 {
        self.record.tag.version
    }

    fn agrees_with(&self, other: &Side) -> bool {
        let contents = |it: &Side| (it.version(), it.record.content, it.record.value_hash);
        contents(self) == contents(other)
    }

    /// A plain record that the base has since replaced, or a version from before a reset, is just what any old disk has, and no cause to ask.
    fn may_be_lost_from(&self, base: &Side, ledger: &Ledger) -> bool {
        let is_rival = self.version() >= base.version().max(1)
            && !base.record.tag.is_disputed()
            && !ledger.may_have_removed(&self.record.key, self.epoch, base.record.tag.epoch);
        self.record.tag > base.record.tag
            || self.epoch > base.record.tag.epoch
            || base.record.tag.is_horizon()
            || is_rival
    }
}

impl Dispute {
    /// Above every record and horizon of an earlier epoch.
    pub(super) fn in_ballot(outcome: &Record, ballot: Epoch) -> Record {
        let (key, version) = (outcome.key(), outcome.tag().version);
        if outcome.is_bare() {
            Record::without_value(key, Tag::of_dispute(ballot, version), Content::Value)
        } else {
            Contents::of(Some(outcome)).to_record(
                key,
                Tag::of_reset(ballot, version),
                outcome.authorship(),
            )
        }
    }
}
