//! Copying one peer's state: compare digests, index the buckets that differ, and fetch the records
//! that are missing. Recovery, catch-up and the operator's gathering all use it.
//!
//! There is no snapshot. When a transfer is done, then for each register there was a moment after
//! it began at which the peer was the `Source` asked for and held nothing that the target lacks.

use super::Context;
use crate::register::Register;
use crate::table::Table;
use crate::time::is_due;
use crate::{
    Digest, Key, Log, Message, Micros, NodeId, Page, Pull, Record, RoundId, Settings, ShardId,
    Source, Summary, Tag,
};

/// How long a first attempt waits for a page. Each failure doubles it, a few times.
const PATIENCE: Micros = 250_000;

/// Where a transfer puts what it learns.
pub(super) trait Target {
    fn known(&self) -> &Table;

    fn learn(&mut self, record: &Record, is_settled: bool, shard: ShardId, log: &dyn Log);

    /// Takes a whole bucket from the local disk, if the peer's digest vouches for it.
    fn reuse_bucket(&mut self, _bucket: u16, _digest: Digest) -> bool {
        false
    }

    /// A record that the peer has named and that need not cross the network.
    fn reusable(&self, key: &[u8], tag: Tag) -> Option<Record> {
        self.known().get(key)?.find(tag).cloned()
    }
}

pub(super) struct Arrival<'a> {
    pub from: NodeId,
    pub round: RoundId,
    pub page: Option<Page>,
    pub shard: ShardId,
    pub log: &'a dyn Log,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Progress {
    Running,
    Done,
    /// The peer is not the source that was asked for.
    Refused,
    TimedOut,
}

#[derive(Clone, Hash)]
pub(super) struct Transfer {
    pub peer: NodeId,
    source: Source,
    patience: Micros,
    page_values: usize,
    /// The buckets still to index; `None` until the digests have been compared.
    buckets: Option<Vec<u16>>,
    after: Option<Key>,
    missing: Vec<Key>,
    /// The round in flight, and when to give up on it.
    waiting: Option<(RoundId, Micros)>,
    refused: bool,
}

impl Transfer {
    pub fn new(peer: NodeId, source: Source, settings: &Settings, failures: u32) -> Transfer {
        Transfer {
            peer,
            source,
            patience: PATIENCE << failures.min(3),
            page_values: settings.page_values,
            buckets: None,
            after: None,
            missing: Vec::new(),
            waiting: None,
            refused: false,
        }
    }

    pub fn buckets_left(&self) -> Option<usize> {
        self.buckets.as_ref().map(Vec::len)
    }

    pub fn poll(&mut self, context: &mut Context) -> Progress {
        let is_overdue = |(_, deadline)| is_due(deadline, self.patience, context.now);
        if self.refused {
            return Progress::Refused;
        }
        if self.waiting.is_some_and(is_overdue) {
            return Progress::TimedOut;
        }
        if self.waiting.is_some() || context.log.is_backlogged() {
            return Progress::Running;
        }
        let pull = match &self.buckets {
            None => Pull::Digests,
            Some(_) if !self.missing.is_empty() => {
                let rest = self.missing.len().saturating_sub(self.page_values);
                Pull::Fetch { keys: self.missing.split_off(rest) }
            }
            Some(buckets) if buckets.is_empty() => return Progress::Done,
            Some(buckets) => Pull::Index { buckets: buckets.clone(), after: self.after.clone() },
        };
        let round = context.unique.draw();
        self.waiting = Some((round, context.now.saturating_add(self.patience)));
        context.out.send(
            self.peer,
            Message::Pull { round, shard: context.shard, source: self.source, pull },
        );
        Progress::Running
    }

    pub fn on_page(&mut self, arrival: Arrival, target: &mut impl Target) {
        let Arrival { from, round, page, shard, log } = arrival;
        if from != self.peer || self.waiting.take_if(|(awaited, _)| *awaited == round).is_none() {
            return;
        }
        match page {
            None => self.refused = true,
            Some(Page::Digests(theirs)) => {
                let ours: Vec<Digest> = target.known().digests().collect();
                self.refused = theirs.len() != ours.len();
                let pairs = (0..).zip(ours.into_iter().zip(theirs));
                let differing = pairs.filter(|&(bucket, (ours, theirs))| {
                    ours != theirs && !target.reuse_bucket(bucket, theirs)
                });
                self.buckets = Some(differing.map(|(bucket, _)| bucket).collect());
            }
            Some(Page::Index { summaries, finished, after }) => {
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
                for (record, is_settled) in records {
                    target.learn(&record, is_settled, shard, log);
                }
            }
        }
    }
}

/// The peer's side of a transfer.
pub(super) fn serve(table: &Table, pull: Pull) -> Page {
    match pull {
        Pull::Digests => Page::Digests(table.digests().collect()),
        Pull::Index { buckets, after } => index(table, &buckets, after),
        Pull::Fetch { keys } => {
            let mut records = Vec::new();
            for register in keys.iter().filter_map(|key| table.get(key)) {
                records.extend(register.settled().map(|record| (record.clone(), true)));
                records.extend(register.unsettled().last().map(|record| (record.clone(), false)));
            }
            Page::Records(records)
        }
    }
}

fn index(table: &Table, buckets: &[u16], mut after: Option<Key>) -> Page {
    let limit = table.settings().page_keys;
    let (mut summaries, mut finished) = (Vec::new(), 0);
    for &bucket in buckets.iter().take(table.settings().buckets.into()) {
        let (page, more) = table.page(bucket, after.take().as_deref(), limit);
        after = page.last().filter(|_| more).map(|last| Key::new(last.key()));
        summaries.extend(page.into_iter().map(summarise));
        finished += u16::from(!more);
        if more || summaries.len() >= limit {
            break;
        }
    }
    Page::Index { summaries, finished, after }
}

fn summarise(register: &Register) -> Summary {
    Summary {
        key: Key::new(register.key()),
        newest: register.newest().tag(),
        settled: Tag::of(register.settled()),
    }
}

/// Brings a register up to the peer's summary from records at hand. False if one must be fetched.
fn learn_locally(
    summary: &Summary,
    target: &mut impl Target,
    shard: ShardId,
    log: &dyn Log,
) -> bool {
    for (tag, is_settled) in [(summary.settled, true), (summary.newest, false)] {
        let register = target.known().get(&summary.key);
        let held = if is_settled {
            register.and_then(Register::settled)
        } else {
            register.map(Register::newest)
        };
        if tag > Tag::of(held) {
            let Some(record) = target.reusable(&summary.key, tag) else { return false };
            target.learn(&record, is_settled, shard, log);
        }
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_index_page_holds_many_buckets_but_not_a_whole_shard() {
        let table = crate::table::tests::filled(10_000);
        let pull = Pull::Index { buckets: (0..crate::BUCKETS).collect(), after: None };
        let Page::Index { summaries, .. } = serve(&table, pull) else { panic!("not an index") };
        let limit = table.settings().page_keys;
        assert!((limit..2 * limit).contains(&summaries.len()));
    }
}
