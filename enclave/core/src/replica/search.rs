//! Looking for the records of which a member has only the bare tags.
//!
//! The tag came from a witness, so the peer that is searched need not be one. It supplies only
//! bytes, and may do so from a disk that nobody has verified: a tag names exactly one record.

use std::collections::BTreeMap;

use super::Context;
use super::pull::{Arrival, Progress, Puller};
use super::transfer::Target;
use crate::table::Table;
use crate::{
    Epoch, Key, Log, Membership, NodeId, Page, Pull, Record, Report, ShardId, Source, Tag,
};

#[derive(Clone, Hash)]
pub(super) struct Search {
    puller: Puller,
    epoch: Epoch,
    wanted: Vec<(Key, Tag)>,
    page_keys: usize,
}

impl Search {
    /// For all the bare tags of `table`, which is of this epoch.
    pub fn new(peer: NodeId, epoch: Epoch, table: &Table) -> Search {
        Search {
            puller: Puller::new(peer, Source::Any, 1),
            epoch,
            wanted: table.bare_tags().map(|bare| (Key::new(bare.key()), bare.tag())).collect(),
            page_keys: table.settings().page_keys,
        }
    }

    pub fn puller(&self) -> &Puller {
        &self.puller
    }

    pub fn poll(&mut self, context: &mut Context) -> Progress {
        let page = self.wanted.iter().rev().take(self.page_keys);
        let is_left = !self.wanted.is_empty();
        self.puller.poll(context, || is_left.then(|| Pull::Search(page.cloned().collect())))
    }

    pub fn on_page(&mut self, arrival: &mut Arrival, target: &mut impl Target) {
        let Some(Page::Found { covered, records }) = self.puller.accept(arrival) else { return };
        self.wanted.truncate(self.wanted.len().saturating_sub(covered.into()));
        for record in &records {
            mend(target, record, self.epoch, arrival.shard, arrival.log);
        }
    }
}

/// How many values each of the other members lacked when it was last seen to serve.
///
/// One that goes away is remembered. Otherwise a register that is lost for good would have every
/// member look for it again, and no node be ready, whenever any one was off.
#[derive(Clone, Default, Hash)]
pub(super) struct Lacks(BTreeMap<NodeId, u64>);

impl Lacks {
    pub fn note(&mut self, peers: &[(NodeId, Report)], membership: &Membership) {
        for (peer, report) in peers.iter().filter(|it| it.1.standing.serving_epoch().is_some()) {
            let is_empty = membership.is_notary(*peer) && report.kept_values == 0;
            self.0.insert(*peer, if is_empty { u64::MAX } else { report.lost });
        }
    }

    pub fn is_shown(&self, peer: NodeId, count: u64) -> bool {
        self.0.get(&peer).is_some_and(|&lacked| lacked >= count)
    }
}

/// Keeps `record` if it will do in place of a bare tag.
///
/// A disk keeps only a register's highest record, so a higher one may be all that is left. It will
/// do if it is of the current epoch or of the bare tag's own, for then it is only a write that has
/// come late. One of another epoch may be an old version that an abandoned salvage lifted. The record
/// is taken as unsettled: it is the bare tag that is known to be complete, and that passes to no other.
pub(super) fn mend(
    target: &mut impl Target,
    record: &Record,
    epoch: Epoch,
    shard: ShardId,
    log: &dyn Log,
) {
    let newest = target.known().newest(record.key());
    let Some(bare) = newest.filter(|it| it.is_bare() && !record.is_bare()).map(Record::tag) else {
        return;
    };
    let tag = record.tag();
    if tag == bare || (tag > bare && tag.epoch == epoch) {
        target.learn(record, false, shard, log);
    } else if is_same_write(tag, bare) {
        // A salvage has lifted one of the two.
        target.learn(&record.lifted(bare.epoch), false, shard, log);
    } else if tag > bare && tag.epoch == bare.epoch {
        // In its old epoch, a version that has been read could still lose to a lower one of this epoch.
        let late = if tag.version > 0 { record.lifted(epoch) } else { record.clone() };
        target.learn(&late, false, shard, log);
    }
}

fn is_same_write(one: Tag, other: Tag) -> bool {
    one == Tag { epoch: one.epoch, ..other }
}

/// The peer's side of a search.
pub(super) fn serve(table: &Table, wanted: &[(Key, Tag)]) -> Page {
    let (mut records, mut covered) = (Vec::new(), 0);
    for (key, tag) in wanted.iter().take(table.settings().page_keys) {
        let register = table.get(key);
        let candidates =
            register.iter().flat_map(|it| it.settled().into_iter().chain(it.unsettled()));
        let may_do = |it: &&Record| it.tag() >= *tag || is_same_write(it.tag(), *tag);
        records.extend(candidates.filter(|it| !it.is_bare()).find(may_do).cloned());
        covered += 1;
        if records.len() >= table.settings().page_values {
            break;
        }
    }
    Page::Found { covered, records }
}
