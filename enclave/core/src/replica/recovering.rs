//! A member that has restarted, and knows nothing until enough witnesses have told it.
//!
//! Whatever an earlier incarnation helped to complete was held at one instant by a write quorum.
//! Any read quorum of the other members includes one of that quorum, and it holds the record or its
//! tag whenever it serves. A recovering member may have forgotten, so it is never a witness.

use super::Context;
use super::pull::{Arrival, Progress};
use super::rebuild::Rebuild;
use super::search::Search;
use super::serving::Serving;
use super::witnesses::Witnesses;
use crate::{Epoch, NodeId, Report, Standing, serving_peers};

#[derive(Clone, Hash)]
pub(super) struct Recovering {
    pub rebuild: Rebuild,
    /// The epoch that all the witnesses serve in.
    epoch: Epoch,
    stage: Stage,
}

#[derive(Clone, Hash)]
enum Stage {
    Copying(Witnesses),
    /// The witnesses have named every record, but some only by its tag.
    Searching {
        unsearched: Vec<NodeId>,
        search: Option<Search>,
    },
    Flushing,
}

impl Recovering {
    pub fn new(rebuild: Rebuild) -> Recovering {
        Recovering { rebuild, epoch: 0, stage: Stage::Copying(Witnesses::default()) }
    }

    pub fn lacks_witnesses(&self) -> bool {
        matches!(&self.stage, Stage::Copying(witnesses) if witnesses.are_too_few())
    }

    /// The witnesses so far answered under another membership, and may be no quorum of this one.
    pub fn on_new_membership(&mut self) {
        if let Stage::Copying(witnesses) = &mut self.stage {
            *witnesses = Witnesses::default();
        }
    }

    pub fn standing(&self) -> Standing {
        let percent = match &self.stage {
            Stage::Copying(it) => (it.percent(self.rebuild.cached().settings()) * 9 / 10) as u8,
            Stage::Searching { .. } => 95,
            Stage::Flushing => 99,
        };
        Standing::Recovering { percent, lacks_witnesses: self.lacks_witnesses() }
    }

    pub fn on_page(&mut self, arrival: &mut Arrival) {
        match &mut self.stage {
            Stage::Copying(witnesses) => witnesses.on_page(arrival, &mut self.rebuild),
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
        table.expose_unsettled();
        Some(Serving::new(self.epoch, table))
    }

    fn copy(&mut self, peers: &[(NodeId, Report)], context: &mut Context) {
        let Stage::Copying(witnesses) = &mut self.stage else { return };
        let (epoch, _) = serving_peers(peers);
        if epoch > self.epoch && witnesses.is_between_passes() {
            (self.epoch, self.rebuild) = (epoch, self.rebuild.restart());
            *witnesses = Witnesses::default();
        }

        if !witnesses.poll(self.epoch, peers, self.rebuild.cached().settings(), context) {
            return;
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
        while let Some(&peer) = unsearched.last().filter(|_| proven.totals().bare > 0) {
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
