//! Compares the disks key by key before a salvage, so that the operator is asked only if the answer matters.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use pawl_core::{
    Epoch, Finding, Fingerprint, Inquiry, Key, NodeId, Prefixes, RecordHeader, Report, Tag,
};

use super::salvage::Salvage;
use super::{Ledger, Reports};

pub(super) struct Disputes<'a, Ask> {
    ledger: &'a Ledger,
    salvage: &'a Salvage,
    reports: Reports<'a>,
    erasures: Vec<(Epoch, Prefixes)>,
    ask: Ask,
}

/// An error names a member that did not answer.
impl<'a, Ask: FnMut(NodeId, Inquiry) -> Option<Finding>> Disputes<'a, Ask> {
    pub fn new(ledger: &'a Ledger, salvage: &'a Salvage, reports: Reports<'a>, ask: Ask) -> Self {
        let oldest = salvage.missed.keys().map(|node| salvage.epochs[node]).min();
        let erasures = oldest.map(|it| ledger.past.erasures_after(it)).unwrap_or_default();
        Disputes { ledger, salvage, reports, erasures, ask }
    }

    /// The members that missed a salvage, and have a record or a delete that would be put in force if that were redone.
    pub fn older_disks_with_more(&mut self) -> Result<Vec<NodeId>, NodeId> {
        let salvage = self.salvage;
        let is_older = |node| salvage.missed.get(&node).is_some_and(|&it| it <= salvage.latest);
        let current = self.distinct(|node| salvage.epochs[&node] == salvage.latest);
        let current = Vec::from_iter(current.iter().map(|nodes| nodes[0]));
        let mut found = Vec::new();
        for nodes in self.distinct(is_older) {
            if self.has_records(nodes[0], &current, salvage.latest)?
                || self.has_deletes(nodes[0], &current, &current)?
            {
                found.extend(nodes);
            }
        }
        for (&node, files) in salvage.unsalvaged.iter().filter(|it| it.1.missed <= salvage.latest) {
            let listing = self.unsalvaged_listing(node)?;
            if self.lists_records(node, listing, files.missed, &current, salvage.latest)? {
                found.push(node);
            }
        }
        // A disk that is damaged, or had begun to recover, may have the records of a salvage whose epoch none names.
        for &(holder, Report { highest_epoch, .. }) in self.reports {
            if highest_epoch > salvage.latest
                && salvage.epochs.contains_key(&holder)
                && salvage.keeps(holder, highest_epoch)
            {
                let unnamed = salvage.latest + 1..=highest_epoch;
                let is_older =
                    |node| salvage.missed.get(&node).is_some_and(|it| unnamed.contains(it));
                for nodes in self.distinct(is_older) {
                    if self.has_records(nodes[0], &[holder], highest_epoch)? {
                        found.extend(nodes);
                    }
                }
            }
        }
        found.sort_unstable();
        found.dedup();
        Ok(found)
    }

    /// Whether the salvage comes out the same without this member, since the `replicas` have all that it would add.
    pub fn is_superfluous(&mut self, member: NodeId, replicas: &[NodeId]) -> Result<bool, NodeId> {
        let salvage = self.salvage;
        let Some(&epoch) = salvage.epochs.get(&member) else { return Ok(true) };
        let is_current = |node| replicas.contains(&node) && salvage.epochs[&node] == salvage.latest;
        let current = Vec::from_iter(self.distinct(is_current).iter().map(|nodes| nodes[0]));
        if current.is_empty() {
            return Ok(false);
        }
        let mut next = Some(self.listing(member, &current)?);
        while let Some(mut records) = self.next_page(member, &mut next)? {
            records.retain(|it| salvage.takes(member, it.tag.epoch));
            for &node in &current {
                let theirs = self.look_up(node, &records)?;
                let covers = |other: Tag, own: Tag| {
                    let counts = !other.is_horizon() || salvage.goes_by_horizon(node, other.epoch);
                    counts && other >= own && other.version >= own.version
                };
                records.retain(|it| !theirs.get(&it.key).is_some_and(|by| covers(by.tag, it.tag)));
            }
            if !records.is_empty() {
                return Ok(false);
            }
        }
        let others = Vec::from_iter(self.distinct(|it| it != member).iter().map(|nodes| nodes[0]));
        let is_outdated = epoch != salvage.latest && !salvage.is_redone;
        Ok(is_outdated || !self.has_deletes(member, &others, &current)?)
    }

    fn has_records(
        &mut self,
        older: NodeId,
        current: &[NodeId],
        latest: Epoch,
    ) -> Result<bool, NodeId> {
        let listing = self.listing(older, current)?;
        self.lists_records(older, listing, self.salvage.missed[&older], current, latest)
    }

    /// Whether the salvage `missed` may have lost some record in this listing.
    fn lists_records(
        &mut self,
        older: NodeId,
        listing: Inquiry,
        missed: Epoch,
        current: &[NodeId],
        latest: Epoch,
    ) -> Result<bool, NodeId> {
        let mut next = Some(listing);
        while let Some(mut records) = self.next_page(older, &mut next)? {
            records.retain(|it| it.tag.epoch < latest);
            for &node in current {
                let mut theirs = self.look_up(node, &records)?;
                lower_copies_since(Some(missed), theirs.values_mut());
                records.retain(|record| match theirs.get(&record.key) {
                    Some(absent) if absent.tag.is_horizon() && absent.tag.epoch >= missed => {
                        !is_plain_tombstone(record)
                    }
                    Some(other) if is_plain_tombstone(other) && is_plain_tombstone(record) => false,
                    Some(other) => other.first_tag != record.first_tag && record.replaces(other),
                    None => !is_plain_tombstone(record),
                });
            }
            if !records.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether it has forgotten the delete of a key that one of the `holders` has, and no `current` disk replaces.
    fn has_deletes(
        &mut self,
        older: NodeId,
        holders: &[NodeId],
        current: &[NodeId],
    ) -> Result<bool, NodeId> {
        let horizon =
            self.reports.iter().find(|it| it.0 == older).map_or(0, |it| it.1.horizon_epoch);
        if horizon == 0 || !self.salvage.goes_by_horizon(older, horizon) {
            return Ok(false);
        }
        let missed = self.salvage.missed.get(&older).copied();
        for &holder in holders {
            let mut next = Some(self.listing(holder, &[older])?);
            while let Some(mut records) = self.next_page(holder, &mut next)? {
                lower_copies_since(missed, &mut records);
                records.retain(|it| !it.is_tombstone && it.tag.epoch <= horizon);
                for &node in current.iter().chain([&older]).filter(|&&it| it != holder) {
                    let mut theirs = self.look_up(node, &records)?;
                    lower_copies_since(missed, theirs.values_mut());
                    let is_replaced =
                        |it: &RecordHeader| theirs.get(&it.key).is_some_and(|by| by.tag > it.tag);
                    records.retain(|it| is_replaced(it) == (node == older));
                }
                if !records.is_empty() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// The keys that a redone salvage would bring back, though a horizon that it does not go by says that
    /// they were deleted.
    pub fn keys_that_may_be_deleted(&mut self) -> Result<Vec<Key>, NodeId> {
        let (salvage, past) = (self.salvage, &self.ledger.past);
        let mut members = Vec::from_iter(self.distinct(|_| true).iter().map(|nodes| nodes[0]));
        members.sort_by_key(|node| Reverse(salvage.epochs[node]));
        let doubted = self.reports.iter().filter(|(node, it)| {
            // A member that copies another gets tombstones at that one's horizon, before it has the horizon itself.
            let is_doubted = |epoch| !salvage.goes_by_horizon(*node, epoch);
            members.contains(node)
                && salvage.epochs[node] > 0
                && [it.horizon_epoch, it.highest_epoch, salvage.epochs[node]]
                    .into_iter()
                    .any(is_doubted)
        });
        let doubted = Vec::from_iter(doubted.map(|it| it.0));
        if doubted.is_empty() {
            return Ok(Vec::new());
        }
        let (mut found, mut listings) = (BTreeSet::new(), Vec::new());
        for &holder in &members {
            listings.push((holder, self.listing(holder, &doubted)?));
        }
        for &holder in salvage.unsalvaged.keys() {
            listings.push((holder, self.unsalvaged_listing(holder)?));
        }
        let mut forgotten = BTreeMap::new();
        for &node in &doubted {
            let Some(Finding::Forgotten(keys)) = (self.ask)(node, Inquiry::Forgotten) else {
                return Err(node);
            };
            forgotten.extend(keys.map(|it| (node, it)));
        }
        for (holder, listing) in listings {
            let mut next = Some(listing);
            while let Some(mut records) = self.next_page(holder, &mut next)? {
                records.retain(|it| match it.tag.version {
                    0 => !it.is_tombstone,
                    _ => past.may_have_reset_after(it.tag.epoch),
                });
                // A disk that lacks a key says nothing against one of a later epoch that has it.
                let (mut held_in, mut lacked) = (BTreeMap::new(), BTreeSet::new());
                for &node in &members {
                    let (theirs, epoch) = (self.look_up(node, &records)?, salvage.epochs[&node]);
                    let forgotten = forgotten.get(&node);
                    // That has dropped the horizons and the hashes of the mistake before it.
                    let last_redo = past.last_redo_up_to(epoch);
                    records.retain(|record| {
                        let RecordHeader { key, tag, .. } = record;
                        let (stays, may_be_deleted) = match theirs.get(key) {
                            Some(absent) if absent.tag.is_horizon() && absent.tag > *tag => (
                                !salvage.goes_by_horizon(node, absent.tag.epoch),
                                !forgotten.is_some_and(|it| it.was_lost(key, *tag, absent.tag)),
                            ),
                            Some(same) if same.first_tag == record.first_tag => {
                                held_in.entry(key.clone()).or_insert(epoch);
                                return true;
                            }
                            Some(other) if !record.replaces(other) => return false,
                            Some(other) if !is_plain_tombstone(other) => return true,
                            // A redo, even one that was cut short, may have dropped its horizon, and
                            // put an older tombstone in place of a delete that was forgotten.
                            _ => (true, forgotten.is_some_and(|it| it.may_include(key, *tag))),
                        };
                        if (may_be_deleted || tag.epoch < last_redo)
                            && held_in.get(key).is_none_or(|&it| it <= epoch)
                        {
                            lacked.insert(key.clone());
                        }
                        stays
                    });
                }
                found.extend(records.into_iter().map(|it| it.key).filter(|it| lacked.contains(it)));
            }
        }
        Ok(found.into_iter().collect())
    }

    /// Groups the chosen members that hold the same, so that one can answer for the rest.
    fn distinct(&self, is_chosen: impl Fn(NodeId) -> bool) -> Vec<Vec<NodeId>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (node, report) in self.reports {
            if let Some(epoch) = self.salvage.epochs.get(node).filter(|_| is_chosen(*node)) {
                groups.entry((epoch, report.fingerprint)).or_default().push(*node);
            }
        }
        groups.into_values().collect()
    }

    /// Asks for the buckets in which `node` differs from any of the `others`.
    fn listing(&mut self, node: NodeId, others: &[NodeId]) -> Result<Inquiry, NodeId> {
        let (own, mut buckets) = (self.fingerprints(node)?, BTreeSet::new());
        for &other in others {
            let pairs = (0..=u16::MAX).zip(own.iter().zip(self.fingerprints(other)?));
            buckets.extend(pairs.filter(|(_, (own, theirs))| *own != theirs).map(|it| it.0));
        }
        Ok(Inquiry::List {
            buckets: Vec::from_iter(buckets),
            after: None,
            only_revoked: false,
            of_unsalvaged: false,
        })
    }

    fn unsalvaged_listing(&mut self, node: NodeId) -> Result<Inquiry, NodeId> {
        let buckets = (0..=u16::MAX).take(self.fingerprints(node)?.len()).collect();
        Ok(Inquiry::List { buckets, after: None, only_revoked: false, of_unsalvaged: true })
    }

    fn fingerprints(&mut self, node: NodeId) -> Result<Vec<Fingerprint>, NodeId> {
        match (self.ask)(node, Inquiry::Fingerprints) {
            Some(Finding::Fingerprints(all)) => Ok(all),
            _ => Err(node),
        }
    }

    /// A key that the member lacks comes as a tombstone at its horizon, if it has one.
    fn look_up(
        &mut self,
        node: NodeId,
        records: &[RecordHeader],
    ) -> Result<BTreeMap<Key, RecordHeader>, NodeId> {
        let keys = Vec::from_iter(records.iter().map(|it| it.key.clone()));
        let page =
            self.next_page(node, &mut (!keys.is_empty()).then_some(Inquiry::Records(keys)))?;
        Ok(page.into_iter().flatten().map(|it| (it.key.clone(), it)).collect())
    }

    /// Gives the records as the salvage will see them: without abandoned lifts and copies, other histories and what was erased.
    fn next_page(
        &mut self,
        node: NodeId,
        next: &mut Option<Inquiry>,
    ) -> Result<Option<Vec<RecordHeader>>, NodeId> {
        let Some(inquiry) = next.take() else { return Ok(None) };
        let of_unsalvaged = matches!(inquiry, Inquiry::List { of_unsalvaged: true, .. });
        let Some(Finding::Records(mut records, rest)) = (self.ask)(node, inquiry) else {
            return Err(node);
        };
        *next = rest;
        records.retain_mut(|it| {
            if of_unsalvaged {
                let left_out = &self.salvage.unsalvaged[&node].left_out;
                it.tag = if left_out.skips(it.tag) { it.first_tag } else { it.tag };
                return !left_out.skips(it.tag) && !left_out.erases(&it.key, it.tag);
            }
            if self.ledger.unvouched.contains(&it.tag.epoch)
                || !self.salvage.keeps(node, it.tag.epoch)
                || (is_copy(it) && !self.salvage.goes_by_horizon(node, it.tag.epoch))
            {
                it.tag = it.first_tag;
            }
            let mut erasures = self.erasures.iter().filter(|(epoch, _)| it.tag.epoch < *epoch);
            let is_ours = it.tag.epoch <= self.salvage.epochs[&node]
                || !self.ledger.past.has_skipped(it.tag.epoch);
            is_ours && !erasures.any(|(_, prefixes)| prefixes.matches(&it.key))
        });
        Ok(Some(records))
    }
}

/// As a redo of the salvage that some disk has `missed` would.
fn lower_copies_since<'r>(
    missed: Option<Epoch>,
    records: impl IntoIterator<Item = &'r mut RecordHeader>,
) {
    let Some(missed) = missed else { return };
    for copy in records.into_iter().filter(|it| is_copy(it) && it.tag.epoch >= missed) {
        copy.tag = copy.first_tag;
    }
}

/// No plain record is ever lifted.
fn is_copy(record: &RecordHeader) -> bool {
    record.tag.version == 0 && record.tag != record.first_tag
}

fn is_plain_tombstone(record: &RecordHeader) -> bool {
    record.is_tombstone && record.tag.version == 0
}
