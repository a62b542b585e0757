//! A member that has restarted, and knows nothing until enough witnesses have told it.
//!
//! Whatever an earlier incarnation helped to complete was held at one instant by a write quorum.
//! Any read quorum of the other members includes one of that quorum, and it holds the record or its
//! tag whenever it serves. A recovering member may have forgotten, so it is never a witness.

use super::Context;
use super::pull::{Arrival, Progress, Puller};
use super::rebuild::Rebuild;
use super::search::Search;
use super::serving::Serving;
use super::transfer::Transfer;
use crate::voters::Voters;
use crate::{Epoch, NodeId, Report, Source, Standing, serving_peers};

/// After this many failed passes, a member tries witnesses of the other kind, and so on in turn.
const FAILURES_WITH_ONE_KIND: u32 = 4;

#[derive(Clone, Hash)]
pub(super) struct Recovering {
    pub rebuild: Rebuild,
    /// The epoch that all the witnesses serve in.
    epoch: Epoch,
    stage: Stage,
}

#[derive(Clone, Hash)]
enum Stage {
    Copying(Copying),
    /// The witnesses have named every record, but some only by its tag.
    Searching {
        unsearched: Vec<NodeId>,
        search: Option<Search>,
    },
    Flushing,
}

#[derive(Clone, Default, Hash)]
struct Copying {
    /// The witnesses whose whole state has been copied.
    heard: Voters,
    transfer: Option<Transfer>,
    failures: u32,
    lacks_witnesses: bool,
}

impl Recovering {
    pub fn new(rebuild: Rebuild) -> Recovering {
        Recovering { rebuild, epoch: 0, stage: Stage::Copying(Copying::default()) }
    }

    pub fn lacks_witnesses(&self) -> bool {
        matches!(self.stage, Stage::Copying(Copying { lacks_witnesses: true, .. }))
    }

    /// Nearly all the work is in the pass over the first witness.
    pub fn standing(&self) -> Standing {
        let buckets = usize::from(self.rebuild.cached().settings().buckets);
        let percent = match &self.stage {
            Stage::Copying(Copying { heard, transfer, .. }) if heard.is_empty() => {
                let left = transfer.as_ref().and_then(Transfer::buckets_left).unwrap_or(buckets);
                (90 * (buckets - left) / buckets) as u8
            }
            Stage::Copying(_) => 90,
            Stage::Searching { .. } => 95,
            Stage::Flushing => 99,
        };
        Standing::Recovering { percent, lacks_witnesses: self.lacks_witnesses() }
    }

    pub fn on_page(&mut self, arrival: &mut Arrival) {
        match &mut self.stage {
            Stage::Copying(Copying { transfer: Some(transfer), .. }) => {
                transfer.on_page(arrival, &mut self.rebuild)
            }
            Stage::Searching { search: Some(search), .. } => {
                search.on_page(arrival, &mut self.rebuild)
            }
            _ => {}
        }
    }

    /// Returns the member's next state once recovery is complete.
    pub fn poll(&mut self, peers: &[(NodeId, Report)], context: &mut Context) -> Option<Serving> {
        self.copy(peers, context);
        self.search(context);
        // The static bound counts on a serving replica's disk to hold what its memory does.
        if !(matches!(self.stage, Stage::Flushing) && self.rebuild.is_flushed(context.log)) {
            return None;
        }
        let mut table = self.rebuild.take_concluded();
        // An earlier incarnation may have confirmed any record that is not settled yet.
        for record in table.select_unsettled(|_| true) {
            table.confirmations(record.key()).expect("it is unsettled").add_firm(record.tag());
        }
        Some(Serving::new(self.epoch, table))
    }

    fn copy(&mut self, peers: &[(NodeId, Report)], context: &mut Context) {
        let Stage::Copying(copying) = &mut self.stage else { return };
        while !context.membership.is_read_quorum(|node| copying.heard.contains(node)) {
            if copying.transfer.is_none() {
                let (epoch, serving) = serving_peers(peers);
                if epoch > self.epoch {
                    (self.epoch, self.rebuild) = (epoch, self.rebuild.restart());
                    *copying = Copying::default();
                }
                let serving = if epoch == self.epoch { serving } else { Vec::new() };
                copying.transfer = copying.choose_witness(serving, context).map(|peer| {
                    let puller = Puller::new(peer, Source::Serving { epoch }, copying.failures);
                    // The values that another notary still keeps are on too few disks.
                    let copies_values = !context.me.is_notary || context.membership.is_notary(peer);
                    let settings = self.rebuild.cached().settings();
                    let mut transfer = Transfer::new(puller, copies_values, settings);
                    // The first witness may have had only the tags of those values.
                    let keeps_values = peers.iter().any(|it| it.0 == peer && it.1.kept_values > 0);
                    if context.me.is_notary && keeps_values {
                        transfer.ignore_digests(settings);
                    }
                    transfer
                });
            }
            let Some(transfer) = &mut copying.transfer else { return };
            match transfer.poll(context) {
                Progress::Running => return,
                Progress::Refused | Progress::TimedOut => {
                    copying.failures = copying.failures.wrapping_add(1)
                }
                Progress::Done => copying.heard.insert(transfer.peer()),
            }
            copying.transfer = None;
        }
        let mut unsearched = Vec::new();
        if !context.me.is_notary {
            self.rebuild.mend_from_cache(self.epoch, context.me.shard, context.log);
            unsearched.extend(peers.iter().map(|&(peer, _)| peer));
            context.prefer(&mut unsearched, 0, |peer| context.membership.is_replica(peer));
            unsearched.reverse();
        }
        self.stage = Stage::Searching { unsearched, search: None };
    }

    /// Tries each peer once. What is still missing then is looked for while the replica serves.
    fn search(&mut self, context: &mut Context) {
        let Stage::Searching { unsearched, search } = &mut self.stage else { return };
        let proven = self.rebuild.proven();
        while let Some(&peer) = unsearched.last().filter(|_| proven.counts().bare > 0) {
            let current = search.get_or_insert_with(|| Search::new(peer, self.epoch, proven));
            if current.poll(context) == Progress::Running {
                return;
            }
            (_, *search) = (unsearched.pop(), None);
        }
        self.rebuild.conclude(context.me.shard, context.log);
        self.stage = Stage::Flushing;
    }
}

impl Copying {
    /// Starts only when the end is in sight, so that a disk which the operator may need as it is
    /// does not change while the shard is halted.
    fn choose_witness(&mut self, mut serving: Vec<NodeId>, context: &Context) -> Option<NodeId> {
        let Context { me, membership, .. } = context;
        serving.retain(|&peer| peer != me.node && !self.heard.contains(peer));
        // A member's own kind hold just the values that it needs.
        let wants_notaries =
            me.is_notary == (self.failures / FAILURES_WITH_ONE_KIND).is_multiple_of(2);
        let is_preferred = |peer| membership.is_notary(peer) == wants_notaries;
        context.prefer(&mut serving, self.failures as usize, is_preferred);
        let needed = membership.complete_read_quorum(|node| self.heard.contains(node), &serving);
        self.lacks_witnesses = needed.is_none();
        if self.lacks_witnesses {
            // Credit from a witness that has since restarted could still bring this member back,
            // after its report had helped to declare the shard halted. The records are kept.
            self.heard = Voters::default();
        }
        needed?.first().copied()
    }
}
