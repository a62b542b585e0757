//! Finds the writes of revoked passwords that a salvage could bring back.
//!
//! A write that reached one disk, and that the shard then dropped, looks like any other record on that disk.
//! But no true disk has it. A salvage assumes that a read quorum of the disks is true, so a record can be such a
//! write only if the replicas that lack it are a read quorum. It may as well be an acknowledged write that those
//! disks have lost, so the operator is asked.
//!
//! Releases before 0.4 recorded no authors, so any write of theirs may be a revoked password's. They stamped no
//! disks either, and a stamped disk has such a write only if an epoch has since opened with it.

use std::collections::{BTreeMap, BTreeSet};

use pawl_core::{
    Finding, Fingerprint, INQUIRY_KEYS, Inquiry, Membership, NodeId, RecordHeader, Report,
};

use super::disks::{outline, records};

/// A revoked password's write, which the shard may have dropped and a salvage may put in force.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Revival {
    pub record: RecordHeader,
    pub holders: Vec<NodeId>,
}

/// `reports` are of the members whose copies the salvage will use. The error names one that did not answer.
/// Only the buckets in which the copies differ are listed.
pub(super) fn find_revivals(
    membership: &Membership,
    reports: &[(NodeId, Report)],
    mut ask: impl FnMut(NodeId, Inquiry) -> Option<Finding>,
) -> Result<Vec<Revival>, NodeId> {
    let remembers = |report: &Report| report.remembered_epoch().is_some();
    let copies = reports.iter().filter(|it| membership.is_replica(it.0) || remembers(&it.1));
    let copies = BTreeMap::from_iter(copies.map(|(node, report)| (*node, report)));
    let may_be_dropped = |holders: &[NodeId]| {
        let lacks = |node| membership.is_replica(node) && !holders.contains(&node);
        holders.len() < copies.len()
            && membership.is_read_quorum(lacks)
            && !holders.iter().any(|node| remembers(copies[node]))
    };
    let whole = copies.iter().map(|(&node, report)| (node, report.fingerprint));
    if !alike(whole).any(|nodes| may_be_dropped(&nodes)) {
        return Ok(Vec::new());
    }

    let mut by_bucket = BTreeMap::<u16, Vec<_>>::new();
    for &node in copies.keys() {
        let all = outline(node, None, &mut ask)?.fingerprints;
        for (bucket, fingerprint) in (0..=u16::MAX).zip(all) {
            by_bucket.entry(bucket).or_default().push((node, fingerprint));
        }
    }
    // Of the members that have the same bucket, one lists it for all.
    let mut to_list = BTreeMap::<Vec<NodeId>, Vec<u16>>::new();
    for (bucket, fingerprints) in by_bucket {
        for nodes in alike(fingerprints).filter(|nodes| may_be_dropped(nodes)) {
            to_list.entry(nodes).or_default().push(bucket);
        }
    }
    let mut found = BTreeMap::new();
    for (nodes, buckets) in to_list {
        let revoked = Inquiry::List { kept: None, buckets, after: None, only_revoked: true };
        for record in records(nodes[0], revoked, &mut ask)? {
            let entry = found.entry((record.key.clone(), record.first_tag, record.tag));
            entry.or_insert(Revival { record, holders: Vec::new() }).holders.extend(&nodes);
        }
    }
    let mut found = Vec::from_iter(found.into_values());

    // Another member may have the same write, lifted or under another author, or one that beats it.
    for &node in copies.keys() {
        found.retain(|it| may_be_dropped(&it.holders));
        let unknown = found.iter().filter(|it| !it.holders.contains(&node));
        let keys = Vec::from_iter(BTreeSet::from_iter(unknown.map(|it| it.record.key.clone())));
        let mut theirs = BTreeMap::new();
        for keys in keys.chunks(INQUIRY_KEYS) {
            let page = records(node, Inquiry::Records(keys.into()), &mut ask)?;
            theirs.extend(page.into_iter().map(|it| (it.key.clone(), it)));
        }
        found.retain_mut(|Revival { record, holders }| {
            let Some(other) = theirs.get(&record.key) else { return true };
            if other.first_tag == record.first_tag && !holders.contains(&node) {
                holders.push(node);
            }
            other.tag <= record.tag || other.first_tag == record.first_tag
        });
    }
    found.retain(|Revival { record, holders }| {
        let is_unstamped = holders.iter().all(|node| copies[node].disk_epoch == 0);
        may_be_dropped(holders) && (record.password != 0 || is_unstamped)
    });
    found.dedup_by(|a, b| {
        (&a.record.key, a.record.first_tag) == (&b.record.key, b.record.first_tag)
    });
    Ok(found)
}

/// Groups the members that have the same fingerprint.
fn alike(
    all: impl IntoIterator<Item = (NodeId, Fingerprint)>,
) -> impl Iterator<Item = Vec<NodeId>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    all.into_iter().for_each(|(node, it)| groups.entry(it).or_default().push(node));
    groups.into_values()
}
