//! Copying one peer's state: compare digests, index the buckets that differ, and fetch the records
//! that are missing. Recovery, catch-up and the operator's gathering all use it.
//!
//! There is no snapshot. When a transfer is done, then for each register there was a moment after
//! it began at which the peer was the `Source` asked for and held no tag that the target lacks,
//! nor the value of a tag that the target has bare.
//!
//! One page is in flight at a time, so the further off the peer is, the more registers a page names. Its
//! size in bytes stays about that of a short page of the largest values, and its pull's that of the longest keys.

use super::Context;
use super::pull::{Arrival, Progress, Puller};
use crate::register::Register;
use crate::table::Table;
use crate::timing::GRANULE;
use crate::{
    Content, Fingerprint, Key, Limits, Log, MAX_HASH_BYTES, MAX_KEY_BYTES, MAX_VALUE_BYTES, Micros,
    NodeId, Page, Pull, Record, Settings, ShardId, Summary, Tag,
};

/// A page stands for one short page for each time that its round trip takes this long.
const SHORT_TRIP: Micros = 2 * GRANULE;
const MOST_PAGES_IN_ONE: Micros = 32;

/// Where a transfer puts what it learns.
pub(super) trait Target {
    fn known(&self) -> &Table;

    fn learn(&mut self, record: &Record, is_settled: bool, shard: ShardId, log: &dyn Log);

    /// A gathering has no use for them, since no promise outlasts its epoch.
    fn learn_limits(&mut self, _limits: Limits) {}

    /// Takes from the local disk the buckets that the peer's fingerprints vouch for, and says which those are.
    fn reuse_buckets(&mut self, theirs: &[Fingerprint]) -> Vec<bool> {
        vec![false; theirs.len()]
    }

    /// Whether a register of the peer's is of any interest.
    fn wants(&self, _summary: &Summary) -> bool {
        true
    }

    /// A whole record that the peer has named and that need not cross the network.
    fn reusable(&self, key: &[u8], tag: Tag) -> Option<Record> {
        self.known().whole_record(key, tag)
    }
}

#[derive(Clone, Hash)]
pub(super) struct Transfer {
    puller: Puller,
    page_values: usize,
    /// The buckets still to index; `None` until the digests have been compared.
    buckets: Option<Vec<u16>>,
    after: Option<Key>,
    missing: Vec<Key>,
    /// The keys of the fetch in flight for which its page may have no room, in their order.
    unpromised: Vec<Key>,
    /// How many records like those of the last page would fill one. Keys beyond that would be sent in vain.
    page_holds: usize,
}

impl Transfer {
    pub fn new(puller: Puller, settings: &Settings) -> Transfer {
        Transfer {
            puller,
            page_values: settings.page_values,
            buckets: None,
            after: None,
            missing: Vec::new(),
            unpromised: Vec::new(),
            page_holds: settings.page_values,
        }
    }

    pub fn peer(&self) -> NodeId {
        self.puller.peer
    }

    pub fn puller(&self) -> &Puller {
        &self.puller
    }

    pub fn buckets_left(&self) -> Option<usize> {
        self.buckets.as_ref().map(Vec::len)
    }

    /// Whether it has compared digests and has more to ask, with no page on its way.
    pub fn is_between_pages(&self) -> bool {
        let has_more = self.buckets_left().is_some_and(|left| left > 0 || !self.missing.is_empty());
        has_more && self.puller.is_idle()
    }

    pub fn poll(&mut self, context: &mut Context) -> Progress {
        let distance = context.out.distance_to(self.puller.peer);
        let pages = (distance / SHORT_TRIP).clamp(1, MOST_PAGES_IN_ONE) as u8;
        self.puller.poll(context, || match &self.buckets {
            None => Some(Pull::Fingerprints),
            Some(_) if !self.missing.is_empty() => {
                let most = self.page_holds.min(usize::from(pages) * self.page_values);
                let mut bytes = 0;
                let fits = |key: &&Key| {
                    bytes += key.len();
                    bytes <= self.page_values * MAX_KEY_BYTES
                };
                let count = self.missing.iter().rev().take(most).take_while(fits).count();
                let keys = self.missing.split_off(self.missing.len() - count.max(1));
                self.unpromised = keys.iter().skip(promised(self.page_values)).cloned().collect();
                Some(Pull::Fetch { keys })
            }
            Some(buckets) if buckets.is_empty() => None,
            Some(buckets) => {
                Some(Pull::Index { buckets: buckets.clone(), after: self.after.clone(), pages })
            }
        })
    }

    pub fn on_page(&mut self, arrival: &mut Arrival, target: &mut impl Target) {
        let (shard, log) = (arrival.shard, arrival.log);
        match self.puller.accept(arrival) {
            None | Some(Page::Enrolled | Page::WithRoll(..)) => {}
            Some(Page::Fingerprints(theirs, limits)) => {
                target.learn_limits(limits);
                self.compare(theirs, target)
            }
            Some(Page::Index { mut summaries, finished, after }) => {
                summaries.retain(|summary| target.wants(summary));
                for summary in summaries {
                    if !learn_locally(&summary, target, shard, log) {
                        self.missing.push(summary.key);
                    }
                }
                if let Some(buckets) = &mut self.buckets {
                    buckets.drain(..buckets.len().min(finished.into()));
                }
                self.after = after;
            }
            // These are the peer's registers as they are now, so they supersede its summaries.
            Some(Page::Records(records)) => {
                let is_last = |key: &Key| records.last().is_some_and(|it| it.0.key() == &**key);
                let covered = self.unpromised.iter().position(is_last).map_or(0, |last| last + 1);
                self.missing.extend(std::mem::take(&mut self.unpromised).into_iter().skip(covered));
                let bytes = records.iter().map(|it| it.0.size_bytes()).sum::<usize>().max(1);
                self.page_holds = promised(self.page_values)
                    .max(self.page_values * MAX_VALUE_BYTES * records.len() / bytes);
                for (record, is_settled) in records {
                    target.learn(&record, is_settled, shard, log);
                }
            }
        }
    }

    fn compare(&mut self, theirs: Vec<Fingerprint>, target: &mut impl Target) {
        let count = target.known().settings().buckets;
        self.puller.is_refused = theirs.len() != usize::from(count);
        let reused = target.reuse_buckets(&theirs[..theirs.len().min(count.into())]);
        let differing = (0..count).zip(theirs).filter(|&(bucket, theirs)| {
            let has_tags =
                target.known().bucket_matches(bucket, theirs) || reused[usize::from(bucket)];
            // A fingerprint says nothing of values.
            !has_tags || target.known().has_bare_tags(target.known().bucket_range(bucket))
        });
        self.buckets = Some(differing.map(|(bucket, _)| bucket).collect());
    }
}

/// Brings a register up to the peer's summary from what is at hand. False if it takes a fetch.
fn learn_locally(
    summary: &Summary,
    target: &mut impl Target,
    shard: ShardId,
    log: &dyn Log,
) -> bool {
    let &Summary { ref key, newest, settled, content } = summary;
    let wants_value = content == Content::Value;
    let held = target.known().get(key);
    let settled_rank =
        |it: Register| (it.settled_tag(), it.settled_content() != Some(Content::Bare));
    if (settled, wants_value) > held.map_or((Tag::NONE, true), settled_rank) {
        // A summary does not show that a salvage has lifted a record, as it may any that has a version.
        let is_shown = content == Content::Bare || (!wants_value && settled.version == 0);
        let stand_in = || is_shown.then(|| Record::without_value(key, settled, content));
        let Some(record) = target.reusable(key, settled).or_else(stand_in) else {
            return false;
        };
        target.learn(&record, true, shard, log);
    }
    // An unsettled record is whole, so it is also wanted in place of its own bare tag.
    let held = target.known().get(key);
    if (newest, newest > settled) > held.map_or((Tag::NONE, true), |it| it.rank()) {
        let Some(record) = target.reusable(key, newest) else { return false };
        target.learn(&record, false, shard, log);
    }
    true
}

/// A page covers at least so many of a fetch's keys. It has room for them even if all are the largest hashes.
fn promised(page_values: usize) -> usize {
    (page_values * MAX_VALUE_BYTES).div_ceil(MAX_HASH_BYTES)
}

/// The peer's side of a fetch.
pub(super) fn fetch(table: &Table, keys: &[Key]) -> Page {
    let (page_values, mut records, mut bytes) = (table.settings().page_values, Vec::new(), 0);
    for (place, key) in keys.iter().enumerate() {
        if place >= promised(page_values) && bytes >= page_values * MAX_VALUE_BYTES {
            break;
        }
        let Some(register) = table.get(key) else { continue };
        let settled = register.settled().map(|it| (it, true));
        for (record, is_settled) in
            settled.into_iter().chain(register.unsettled().last().map(|it| (it.clone(), false)))
        {
            bytes += record.size_bytes();
            records.push((record, is_settled));
        }
    }
    Page::Records(records)
}

/// The peer's side of an index, with up to so many short `pages` in one.
pub(super) fn index(table: &Table, buckets: &[u16], mut after: Option<Key>, pages: u8) -> Page {
    let settings = table.settings();
    let (mut summaries, mut finished, mut bytes) = (Vec::new(), 0, 0);
    let buckets = &buckets[..buckets.len().min(settings.buckets.into())];
    while let Some(&bucket) = buckets.get(usize::from(finished)) {
        let (page, more) = table.page(bucket, after.take().as_deref(), settings.page_keys);
        after = page.last().filter(|_| more).map(|last| Key::new(last.key()));
        bytes += page.iter().map(|it| it.key().len() + 2 * size_of::<Tag>()).sum::<usize>();
        summaries.extend(page.iter().map(summarise));
        finished += u16::from(!more);
        let is_full = summaries.len() >= usize::from(pages) * settings.page_keys
            || (pages > 1 && bytes >= settings.page_values * MAX_VALUE_BYTES);
        if is_full {
            break;
        }
    }
    Page::Index { summaries, finished, after }
}

fn summarise(register: &Register) -> Summary {
    Summary {
        key: Key::new(register.key()),
        newest: register.newest_tag(),
        settled: register.settled_tag(),
        content: register.settled_content().unwrap_or(Content::Bare),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_index_page_holds_many_buckets_but_not_a_whole_shard() {
        let table = crate::table::tests::filled(10_000);
        let buckets = Vec::from_iter(0..crate::BUCKETS);
        let Page::Index { summaries, .. } = index(&table, &buckets, None, 1) else {
            panic!("not an index")
        };
        let limit = table.settings().page_keys;
        assert!((limit..2 * limit).contains(&summaries.len()));
    }
}
