//! A replica that has restarted, and knows nothing until enough witnesses have told it.
//!
//! Whatever an earlier incarnation helps to complete is stored by a write quorum, and any
//! `witnesses()` other replicas include one of it. Either that one stores before it is read, and
//! passes the record on, or after, and its reply voids the earlier incarnation's. A recovering
//! replica may have forgotten, so it is never a witness.

use super::Context;
use super::announcement::Announcement;
use super::rebuild::Rebuild;
use super::serving::Serving;
use super::transfer::{Arrival, Progress, Transfer};
use crate::quorum::Voters;
use crate::{Epoch, NodeId, Report, Source, Standing, serving_peers};

#[derive(Clone, Hash)]
pub(super) struct Recovering {
    pub rebuild: Rebuild,
    pub announcement: Announcement,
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
            announcement: Announcement::default(),
            epoch: 0,
            heard: Voters::default(),
            transfer: None,
            failures: 0,
            lacks_witnesses: false,
        }
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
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
                Progress::Failed => self.failures = self.failures.wrapping_add(1),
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
        // An earlier incarnation may have acknowledged any record that is not settled yet.
        for record in table.select_unsettled(|_| true) {
            table.expose(record.key(), record.tag());
        }
        Some(Serving::new(self.epoch, table, self.announcement.vectors))
    }

    /// Starts only when the end is in sight, so that a disk which the operator may need as it is
    /// does not change while the shard is halted.
    fn choose_witness(
        &mut self,
        peers: &[(NodeId, Report)],
        context: &mut Context,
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
            return None;
        }
        let asker = self.announcement.poll(epoch, self.rebuild.cached().settings(), context)?;
        // Spreads the work over the witnesses, and moves on from one that has failed.
        let turn = usize::from(context.shard) + usize::from(context.node) + self.failures as usize;
        let (peer, settings) = (unheard[turn % unheard.len()], self.rebuild.cached().settings());
        Some(Transfer::new(peer, Source::Serving { epoch, asker }, settings, self.failures))
    }

    fn witnesses(&self) -> usize {
        self.rebuild.cached().settings().quorums.witnesses()
    }
}
