//! Reads the disks of a salvage side by side, key by key, where they differ.

use std::collections::BTreeMap;

use pawl_core::{
    DiskOutline, Epoch, Finding, INQUIRY_VALUES, Inquiry, Kept, Key, NodeId, Record, RecordHeader,
};

use super::Ledger;
use super::salvage::Salvage;

/// So many buckets' keys are in memory at once.
const BUCKETS_AT_ONCE: usize = 16;

/// A member's own copy, or a disk that it has kept.
pub(super) struct Disk {
    pub node: NodeId,
    pub kept: Option<Kept>,
    /// The last that it opened. 0 if it is damaged or of another history.
    pub epoch: Epoch,
    outline: DiskOutline,
}

/// What one disk says of one key.
#[derive(Clone)]
pub(super) struct Holding<'a> {
    pub disk: &'a Disk,
    /// A key that a whole disk lacks is a tombstone at its horizon.
    pub record: RecordHeader,
}

/// Each error names a member that did not answer.
pub(super) trait Ask: FnMut(NodeId, Inquiry) -> Option<Finding> {}

impl<T: FnMut(NodeId, Inquiry) -> Option<Finding>> Ask for T {}

impl Holding<'_> {
    /// The last epoch in which the key is known to have been so.
    pub fn epoch(&self) -> Epoch {
        self.disk.epoch.max(self.record.tag.epoch)
    }
}

impl Disk {
    /// The members' own.
    pub fn all_of(salvage: &Salvage, ask: &mut impl Ask) -> Result<Vec<Disk>, NodeId> {
        let disk = |(&node, &epoch)| {
            Ok(Disk { node, kept: None, epoch, outline: outline(node, None, ask)? })
        };
        salvage.epochs.iter().map(disk).collect()
    }

    pub fn kept_by(
        node: NodeId,
        kept: Kept,
        ledger: &Ledger,
        ask: &mut impl Ask,
    ) -> Result<Disk, NodeId> {
        let outline = outline(node, Some(kept.salvage), ask)?;
        let epoch = ledger.epoch_opened_by(outline.epoch, outline.gathered);
        Ok(Disk { node, kept: Some(kept), epoch, outline })
    }

    /// In the order of the keys. It must have them all.
    pub fn values(&self, keys: &[Key], ask: &mut impl Ask) -> Result<Vec<Record>, NodeId> {
        let mut all = Vec::new();
        for keys in keys.chunks(INQUIRY_VALUES) {
            match ask(self.node, Inquiry::Values { kept: self.name(), keys: keys.into() }) {
                Some(Finding::Values(page)) if page.len() == keys.len() => all.extend(page),
                _ => return Err(self.node),
            }
        }
        Ok(all)
    }

    fn name(&self) -> Option<Epoch> {
        self.kept.map(|it| it.salvage)
    }

    fn is_like(&self, other: &Disk, buckets: &[u16]) -> bool {
        let of =
            |disk: &Disk, bucket: u16| disk.outline.fingerprints.get(usize::from(bucket)).copied();
        buckets.iter().all(|&bucket| of(self, bucket) == of(other, bucket))
    }

    /// As a fence would leave it. `None` if it cannot say: it is damaged and lacks the key, or has another history's record.
    fn holding(
        &self,
        key: &Key,
        listed: Option<&RecordHeader>,
        ledger: &Ledger,
    ) -> Option<Holding<'_>> {
        let is_foreign = |epoch| epoch > self.epoch && ledger.past.has_skipped(epoch);
        let absent = || RecordHeader::of(&Record::new(key, self.outline.horizon, None));
        let mut record = listed.cloned().or_else(|| (self.epoch > 0).then(absent))?;
        if ledger.unvouched.contains(&record.tag.epoch) || is_foreign(record.tag.epoch) {
            record.tag = record.first_tag;
        }
        (!is_foreign(record.tag.epoch)).then_some(Holding { disk: self, record })
    }
}

/// Gives `visit` what the disks hold of each key, except in the buckets in which they are all alike.
pub(super) fn compare<'a>(
    disks: &'a [Disk],
    ledger: &Ledger,
    ask: &mut impl Ask,
    mut visit: impl FnMut(&Key, Vec<Holding<'a>>),
) -> Result<(), NodeId> {
    let Some(first) = disks.first() else { return Ok(()) };
    let buckets = (0..=u16::MAX).take(first.outline.fingerprints.len());
    let differs = |&bucket: &u16| disks.iter().any(|it| !it.is_like(first, &[bucket]));
    for buckets in Vec::from_iter(buckets.filter(differs)).chunks(BUCKETS_AT_ONCE) {
        // Of the disks that are alike here, the first lists for all.
        let lister = |disk: &Disk| disks.iter().take_while(|it| !it.is_like(disk, buckets)).count();
        let listers = Vec::from_iter(disks.iter().map(lister));
        let mut keys = BTreeMap::<Key, BTreeMap<usize, RecordHeader>>::new();
        for (place, disk) in disks.iter().enumerate().filter(|it| listers[it.0] == it.0) {
            let (kept, buckets) = (disk.name(), buckets.into());
            let all = Inquiry::List { kept, buckets, after: None, only_revoked: false };
            for record in records(disk.node, all, ask)? {
                keys.entry(record.key.clone()).or_default().insert(place, record);
            }
        }
        for (key, listed) in &keys {
            let holdings = disks.iter().zip(&listers);
            visit(
                key,
                holdings.filter_map(|(it, by)| it.holding(key, listed.get(by), ledger)).collect(),
            );
        }
    }
    Ok(())
}

pub(super) fn outline(
    node: NodeId,
    kept: Option<Epoch>,
    ask: &mut impl Ask,
) -> Result<DiskOutline, NodeId> {
    match ask(node, Inquiry::Outline { kept }) {
        Some(Finding::Outline(outline)) => Ok(outline),
        _ => Err(node),
    }
}

/// All the pages of the answer.
pub(super) fn records(
    node: NodeId,
    first: Inquiry,
    ask: &mut impl Ask,
) -> Result<Vec<RecordHeader>, NodeId> {
    let (mut all, mut next) = (Vec::new(), Some(first));
    while let Some(inquiry) = next {
        let Some(Finding::Records(page, rest)) = ask(node, inquiry) else { return Err(node) };
        all.extend(page);
        next = rest;
    }
    Ok(all)
}
