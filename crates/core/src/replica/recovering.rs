//! A replica that has restarted, and knows nothing until enough witnesses have told it.
//!
//! Whatever an earlier incarnation helped to complete was held at one instant by a write quorum.
//! Any `witnesses()` other replicas include one of that quorum, and it holds the record whenever
//! it serves. A recovering replica may have forgotten, so it is never a witness.

use super::Context;
use super::rebuild::Rebuild;
use super::serving::Serving;
use super::transfer::{Arrival, Progress, Transfer};
use crate::quorum::Voters;
use crate::{Epoch, NodeId, Report, Source, Standing, serving_peers};

#[derive(Clone, Hash)]
pub(super) struct Recovering {
    pub rebuild: Rebuild,
    /// The epoch that all of `heard` serve in.
    epoch: Epoch,
    /// The witnesses whose whole state has been copied.
    heard: Voters,
    transfer: Option<Transfer>,
    failures: u32,
    lacks_witnesses: bool,
}

impl Recovering {
    pub fn new(rebuild: Rebuild) -> Recovering {
        Recovering {
            rebuild,
            epoch: 0,
            heard: Voters::default(),
            transfer: None,
            failures: 0,
            lacks_witnesses: false,
        }
    }

    pub fn lacks_witnesses(&self) -> bool {
        self.lacks_witnesses
    }

    pub fn standing(&self) -> Standing {
        let buckets = usize::from(self.rebuild.cached().settings().buckets);
        let left = self.transfer.as_ref().and_then(Transfer::buckets_left).unwrap_or(buckets);
        let done = self.heard.count() * buckets + buckets - left;
        let percent = (100 * done / (self.witnesses() * buckets)).min(99) as u8;
        Standing::Recovering { percent, lacks_witnesses: self.lacks_witnesses }
    }

    pub fn on_page(&mut self, arrival: Arrival) {
        if let Some(transfer) = &mut self.transfer {
            transfer.on_page(arrival, &mut self.rebuild);
        }
    }

    /// Returns the replica's next state once recovery is complete.
    pub fn poll(&mut self, peers: &[(NodeId, Report)], context: &mut Context) -> Option<Serving> {
        while self.heard.count() < self.witnesses() {
            if self.transfer.is_none() {
                self.transfer = self.choose_witness(peers, context);
            }
            let transfer = self.transfer.as_mut()?;
            match transfer.poll(context) {
                Progress::Running => return None,
                Progress::Refused | Progress::TimedOut => {
                    self.failures = self.failures.wrapping_add(1)
                }
                Progress::Done => self.heard.insert(transfer.peer),
            }
            self.transfer = None;
            if self.heard.count() == self.witnesses() {
                self.rebuild.conclude(context.shard, context.log);
            }
        }
        // The static bound counts on a serving replica's disk to hold what its memory does.
        if !self.rebuild.is_flushed(context.log) {
            return None;
        }
        let mut table = self.rebuild.take_concluded();
        // An earlier incarnation may have confirmed any record that is not settled yet.
        for record in table.select_unsettled(|_| true) {
            table.confirmations(record.key()).expect("it is unsettled").add_firm(record.tag());
        }
        Some(Serving::new(self.epoch, table))
    }

    /// Starts only when the end is in sight, so that a disk which the operator may need as it is
    /// does not change while the shard is halted.
    fn choose_witness(
        &mut self,
        peers: &[(NodeId, Report)],
        context: &Context,
    ) -> Option<Transfer> {
        let (epoch, mut unheard) = serving_peers(peers);
        if epoch > self.epoch {
            *self = Recovering { epoch, ..Recovering::new(self.rebuild.restart()) };
        }
        unheard.retain(|&peer| {
            epoch == self.epoch && peer != context.node && !self.heard.contains(peer)
        });
        self.lacks_witnesses = self.heard.count() + unheard.len() < self.witnesses();
        if self.lacks_witnesses {
            // Credit from a witness that has since restarted could still bring this replica back,
            // after its report had helped to declare the shard halted. The records are kept.
            self.heard = Voters::default();
            return None;
        }
        // Spreads the work over the witnesses, and moves on from one that has failed.
        let turn = usize::from(context.shard) + usize::from(context.node) + self.failures as usize;
        let (peer, settings) = (unheard[turn % unheard.len()], self.rebuild.cached().settings());
        Some(Transfer::new(peer, Source::Serving { epoch }, settings, self.failures))
    }

    fn witnesses(&self) -> usize {
        self.rebuild.cached().settings().quorums.witnesses()
    }
}
