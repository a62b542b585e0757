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
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::table::Table;
use crate::{
    Authorship, Content, Fingerprint, Forgotten, Key, Membership, NodeId, PasswordId, Record,
    Report, Tag,
};

/// How many registers a member looks at for one reply. That many of the longest keys fit in a frame.
const PAGE: usize = 4096;

/// The operator's question about what a member would bring to a salvage. It changes nothing.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Inquiry {
    /// Of each bucket.
    Fingerprints,
    /// The records in these buckets, from after this key of the first.
    List {
        buckets: Vec<u16>,
        after: Option<Key>,
        /// Only those that revoked passwords wrote, or may have.
        only_revoked: bool,
        /// Those of [`Report::unsalvaged`], in place of the rest.
        of_unsalvaged: bool,
    },
    Records(Vec<Key>),
    Forgotten,
    /// The records that an erasure would remove, from after this key of this bucket.
    Matching {
        prefixes: crate::Prefixes,
        bucket: u16,
        after: Option<Key>,
    },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Finding {
    Fingerprints(Vec<Fingerprint>),
    /// With the question that gives the rest, if there is more.
    Records(Vec<RecordHeader>, Option<Inquiry>),
    Forgotten(Option<Arc<Forgotten>>),
}

/// A record without its value.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordHeader {
    pub key: Key,
    pub tag: Tag,
    /// Its tag before any salvage lifted it.
    pub first_tag: Tag,
    pub password: PasswordId,
    pub is_tombstone: bool,
}

/// A revoked password's write, which the shard may have dropped and a salvage may put in force.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Revival {
    pub record: RecordHeader,
    pub holders: Vec<NodeId>,
}

/// `reports` are of the members whose copies the salvage will use. The error names one that did not answer.
/// Only the buckets in which the copies differ are listed.
pub fn find_revivals(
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
    let unsalvaged = copies.iter().filter(|it| it.1.unsalvaged.is_some()).map(|it| *it.0);
    if !alike(whole).any(|nodes| may_be_dropped(&nodes)) && unsalvaged.clone().next().is_none() {
        return Ok(Vec::new());
    }

    let mut by_bucket = BTreeMap::<u16, Vec<_>>::new();
    for &node in copies.keys() {
        let Some(Finding::Fingerprints(all)) = ask(node, Inquiry::Fingerprints) else {
            return Err(node);
        };
        for (bucket, fingerprint) in (0..=u16::MAX).zip(all) {
            by_bucket.entry(bucket).or_default().push((node, fingerprint));
        }
    }
    let all_buckets = Vec::from_iter(by_bucket.keys().copied());
    // Of the members that have the same bucket, one lists it for all.
    let mut to_list = BTreeMap::<Vec<NodeId>, Vec<u16>>::new();
    for (bucket, fingerprints) in by_bucket {
        for nodes in alike(fingerprints).filter(|nodes| may_be_dropped(nodes)) {
            to_list.entry(nodes).or_default().push(bucket);
        }
    }
    let mut found = BTreeMap::new();
    let unsalvaged = unsalvaged.map(|node| ((vec![node], all_buckets.clone()), true));
    for ((nodes, buckets), of_unsalvaged) in
        to_list.into_iter().map(|it| (it, false)).chain(unsalvaged)
    {
        let revoked = Inquiry::List { buckets, after: None, only_revoked: true, of_unsalvaged };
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
        for keys in keys.chunks(PAGE) {
            let page = records(node, Inquiry::Records(keys.into()), &mut ask)?;
            theirs.extend(page.into_iter().map(|it| (it.key.clone(), it)));
        }
        found.retain_mut(|Revival { record, holders }| {
            let Some(other) = theirs.get(&record.key) else { return true };
            if other.first_tag == record.first_tag && !holders.contains(&node) {
                holders.push(node);
            }
            // A record that is higher only by a lift may yield to this one.
            !(other.tag > record.tag && other.first_tag > record.first_tag)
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

fn records(
    node: NodeId,
    first: Inquiry,
    ask: &mut impl FnMut(NodeId, Inquiry) -> Option<Finding>,
) -> Result<Vec<RecordHeader>, NodeId> {
    let (mut all, mut next) = (Vec::new(), Some(first));
    while let Some(inquiry) = next {
        let Some(Finding::Records(page, rest)) = ask(node, inquiry) else { return Err(node) };
        all.extend(page);
        next = rest;
    }
    Ok(all)
}

impl Inquiry {
    pub(crate) fn answer(
        self,
        table: &Table,
        forgotten: Option<&Arc<Forgotten>>,
        is_revoked: impl Fn(PasswordId) -> bool,
    ) -> Finding {
        match self {
            Inquiry::Forgotten => Finding::Forgotten(forgotten.cloned()),
            Inquiry::Matching { prefixes, mut bucket, mut after } => {
                let (mut found, mut room) = (Vec::new(), PAGE);
                while room > 0 && bucket < table.settings().buckets {
                    let (page, has_more) = table.page(bucket, after.as_deref(), room);
                    room -= page.len();
                    after = page.last().filter(|_| has_more).map(|it| Key::new(it.key()));
                    bucket += u16::from(!has_more);
                    let matching = page.iter().filter(|it| prefixes.would_remove(it));
                    found.extend(matching.map(|it| RecordHeader::of(&it.newest())));
                }
                let has_more = bucket < table.settings().buckets;
                let rest = has_more.then_some(Inquiry::Matching { prefixes, bucket, after });
                Finding::Records(found, rest)
            }
            Inquiry::Fingerprints => Finding::Fingerprints(table.fingerprints().collect()),
            Inquiry::Records(keys) => {
                let horizon = Some(table.horizon()).filter(|&it| it != Tag::NONE);
                let find = |key: &Key| {
                    table.newest(key).or_else(|| Some(Record::tombstone(key, horizon?)))
                };
                let held = keys.iter().take(PAGE).filter_map(find);
                Finding::Records(held.map(|it| RecordHeader::of(&it)).collect(), None)
            }
            Inquiry::List { mut buckets, mut after, only_revoked, of_unsalvaged } => {
                buckets.retain(|&bucket| bucket < table.settings().buckets);
                let (mut found, mut room) = (Vec::new(), PAGE);
                while room > 0 && !buckets.is_empty() {
                    let (page, has_more) = table.page(buckets[0], after.as_deref(), room);
                    room -= page.len();
                    after = page.last().filter(|_| has_more).map(|it| Key::new(it.key()));
                    if !has_more {
                        buckets.remove(0);
                    }
                    let wanted = page.iter().filter(|it| {
                        let author = it.packed().authorship();
                        let is_unknown =
                            author == Authorship::default() && is_write(it.newest_tag());
                        !only_revoked || is_revoked(author.password) || is_unknown
                    });
                    found.extend(wanted.map(|it| RecordHeader::of(&it.newest())));
                }
                let rest = (!buckets.is_empty()).then_some(Inquiry::List {
                    buckets,
                    after,
                    only_revoked,
                    of_unsalvaged,
                });
                Finding::Records(found, rest)
            }
        }
    }
}

/// The tombstones that members make have no author either.
fn is_write(tag: Tag) -> bool {
    !tag.is_horizon() && tag != Tag::LOWEST && tag != Tag::of_reset(tag.epoch, 0)
}

impl RecordHeader {
    pub(crate) fn of(record: &Record) -> RecordHeader {
        let (key, password) = (Key::new(record.key()), record.authorship().password);
        let is_tombstone = record.content() == Content::Tombstone;
        RecordHeader {
            key,
            tag: record.tag(),
            first_tag: record.first_tag(),
            password,
            is_tombstone,
        }
    }

    /// Whether it wins in a union. A lifted one yields to a higher version that outranks its first tag.
    pub fn replaces(&self, other: &RecordHeader) -> bool {
        let yields = |lifted: &RecordHeader, rival: &RecordHeader| {
            lifted.first_tag < rival.tag && lifted.tag.version < rival.tag.version
        };
        if self.tag > other.tag { !yields(self, other) } else { yields(other, self) }
    }
}
