//! How a notary finds out that it may forget the values which it has had to keep.
//!
//! A settle usually says that the record is on enough disks. One that is made during an outage does
//! not, so afterwards the notary goes through what it has kept, and asks the replicas.

use super::Context;
use super::pull::{Arrival, Progress, Puller};
use crate::table::Table;
use crate::timing::is_due;
use crate::voters::Voters;
use crate::{Epoch, Key, Micros, NodeId, Page, Pull, Report, Standing, Tag};

/// The pause between one pass over the shard and the next.
const INTERVAL: Micros = 1_000_000;

#[derive(Clone, Default, Hash)]
pub(super) struct Release {
    /// Too few replicas take writes, so every value that comes now has to be kept.
    pub is_in_outage: bool,
    /// The records that the replicas are being asked about, each with those that have flushed it.
    batch: Vec<(Key, Tag, Voters)>,
    /// One for each replica whose answer is awaited, and whether it has been asked yet.
    pullers: Vec<(Puller, bool)>,
    next_bucket: u16,
    next_pass_at: Micros,
}

impl Release {
    pub fn poll(
        &mut self,
        table: &mut Table,
        epoch: Epoch,
        peers: &[(NodeId, Report)],
        context: &mut Context,
    ) {
        let membership = context.membership;
        let is_up = |node| {
            let standing = Standing::Serving { epoch, writable: true };
            peers.iter().any(|(peer, report)| (*peer, report.standing) == (node, standing))
        };
        self.is_in_outage = !membership.has_enough_disks(is_up);
        self.poll_replicas(context);
        if !self.pullers.is_empty() {
            return;
        }
        for (key, tag, flushed) in self.batch.drain(..) {
            if membership.has_enough_disks(|node| flushed.contains(node)) {
                table.forget_value(&key, tag);
            }
        }
        if !self.is_in_outage && is_due(self.next_pass_at, INTERVAL, context.now) {
            self.choose_batch(table, context.now);
        }
        if !self.batch.is_empty() {
            let members = membership.members().iter();
            let replicas = members.filter(|&&node| membership.is_replica(node) && is_up(node));
            let puller = |&node| (Puller::new(node, context.serving_in(epoch), 1), false);
            self.pullers = replicas.map(puller).collect();
            self.poll_replicas(context);
        }
    }

    pub fn on_page(&mut self, arrival: &mut Arrival) {
        let page = self.pullers.iter_mut().find_map(|(puller, _)| puller.accept(arrival));
        let Some(Page::Flushed(answers)) = page else { return };
        for ((_, _, flushed), _) in self.batch.iter_mut().zip(answers).filter(|(_, has)| *has) {
            flushed.insert(arrival.from);
        }
    }

    fn poll_replicas(&mut self, context: &mut Context) {
        let question =
            || Pull::Flushed(self.batch.iter().map(|(key, tag, _)| (key.clone(), *tag)).collect());
        self.pullers.retain_mut(|(puller, is_asked)| {
            let next = || (!std::mem::replace(is_asked, true)).then(question);
            puller.poll(context, next) == Progress::Running
        });
    }

    fn choose_batch(&mut self, table: &Table, now: Micros) {
        let settings = table.settings();
        while self.batch.len() < settings.page_keys && self.next_bucket < settings.buckets {
            let kept = table.settled_values(self.next_bucket).take(settings.page_keys);
            self.batch.extend(kept.map(|it| (Key::new(it.key()), it.tag(), Voters::default())));
            self.next_bucket += 1;
        }
        if self.next_bucket == settings.buckets {
            (self.next_bucket, self.next_pass_at) = (0, now.saturating_add(INTERVAL));
        }
    }
}

/// A replica's side. The page must be held back until all that the replica has logged is flushed.
pub(super) fn serve(table: &Table, records: &[(Key, Tag)]) -> Page {
    let has = |(key, tag): &(Key, Tag)| {
        table.newest(key).is_some_and(|newest| newest.rank() >= (*tag, true))
    };
    Page::Flushed(records.iter().map(has).collect())
}
