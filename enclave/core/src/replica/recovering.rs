//! A member that has restarted, and knows nothing until enough witnesses have told it.
//!
//! Whatever an earlier incarnation helped to complete was held at one instant by a write quorum.
//! Any read quorum of the other members includes one of that quorum, and it holds the record
//! whenever it serves. A recovering member may have forgotten, so it is never a witness.

use super::Context;
use super::pull::Arrival;
use super::rebuild::Rebuild;
use super::serving::Serving;
use super::witnesses::Witnesses;
use crate::{
    Epoch, Keeping, Kept, Log, NodeId, ProcessNumber, Report, ShardId, Standing, serving_peers,
};

#[derive(Clone, Hash)]
pub(super) struct Recovering {
    pub rebuild: Rebuild,
    /// The epoch that all the witnesses serve in.
    epoch: Epoch,
    stage: Stage,
}

#[derive(Clone, Hash)]
#[expect(clippy::large_enum_variant, reason = "a node has one for each shard, at most")]
enum Stage {
    /// What an earlier attempt proved goes back into the cache.
    Restarting,
    Copying(Witnesses),
    Concluding,
    Flushing,
}

impl Recovering {
    pub fn new(mut rebuild: Rebuild) -> Recovering {
        rebuild.may_defer = true;
        let mut recovering = Recovering { rebuild, epoch: 0, stage: Stage::Restarting };
        recovering.restart();
        recovering
    }

    /// Takes one turn at it. The rest follows as it is polled.
    fn restart(&mut self) {
        let is_done = self.rebuild.restart();
        self.stage = if is_done { Stage::Copying(Witnesses::default()) } else { Stage::Restarting };
    }

    pub fn wants_another_turn(&self) -> bool {
        matches!(self.stage, Stage::Restarting | Stage::Concluding)
    }

    pub fn lacks_witnesses(&self) -> bool {
        matches!(&self.stage, Stage::Copying(witnesses) if witnesses.are_too_few())
    }

    /// Whether it holds both what its disk had and what its peers have, and can go on to free the first.
    pub fn is_under_way(&self) -> bool {
        !(self.lacks_witnesses() || matches!(self.stage, Stage::Flushing))
    }

    /// The witnesses so far answered under another membership, and may be no quorum of this one.
    pub fn on_new_membership(&mut self) {
        self.forget_witnesses();
    }

    pub fn forget_witnesses(&mut self) {
        if let Stage::Copying(witnesses) = &mut self.stage {
            *witnesses = Witnesses::default();
        }
    }

    pub fn standing(&self) -> Standing {
        let percent = match &self.stage {
            Stage::Restarting => 0,
            Stage::Copying(it) => (it.percent() * 9 / 10) as u8,
            Stage::Concluding | Stage::Flushing => 99,
        };
        Standing::Recovering { percent, lacks_witnesses: self.lacks_witnesses() }
    }

    pub fn on_page(&mut self, arrival: &mut Arrival) {
        if let Stage::Copying(witnesses) = &mut self.stage {
            witnesses.on_page(arrival, &mut self.rebuild);
            self.rebuild.update_cache();
        }
    }

    /// Returns the member's next state once recovery is complete.
    pub fn poll(
        &mut self,
        peers: &[(NodeId, Report)],
        is_early: bool,
        process: Option<ProcessNumber>,
        context: &mut Context,
    ) -> Option<Serving> {
        if matches!(self.stage, Stage::Restarting) {
            self.restart();
        }
        self.copy(peers, is_early, context);
        if matches!(self.stage, Stage::Concluding)
            && self.rebuild.conclude(context.me.shard, context.log)
        {
            self.stage = Stage::Flushing;
        }
        // The static bound counts on a serving replica's disk to hold what its memory does, unless it is behind.
        if !(matches!(self.stage, Stage::Flushing) && self.rebuild.is_flushed(context.log)) {
            return None;
        }
        // First, since a salvage believes no horizon of a disk that names no epoch.
        self.rebuild.logged.serve_in(self.epoch, process, context.me.shard, context.log);
        if !context.log.commit(context.me.shard, self.rebuild.logged.stamp) {
            return None;
        }
        let mut table = self.rebuild.take_proven();
        // An earlier incarnation may have confirmed any record that is not settled yet.
        table.expose_unsettled();
        let mut serving = Serving::new(self.epoch, table, self.rebuild.logged);
        serving.promises.limits = self.rebuild.limits;
        serving.promises.promise_up_to_limits();
        Some(serving)
    }

    fn copy(&mut self, peers: &[(NodeId, Report)], is_early: bool, context: &mut Context) {
        let Stage::Copying(witnesses) = &self.stage else { return };
        let (epoch, _) = serving_peers(peers);
        let (keeping, shard) = (keeping_of(epoch, peers), context.me.shard);
        if !keep_if_wanted(&self.rebuild, keeping, shard, context.log) {
            return;
        }
        if epoch > self.epoch && witnesses.is_between_passes() {
            self.epoch = epoch;
            self.restart();
        }

        let Stage::Copying(witnesses) = &mut self.stage else { return };
        self.rebuild.update_cache();
        if !witnesses.poll(self.epoch, peers, self.rebuild.proven(), context) || is_early {
            return;
        }
        self.stage = Stage::Concluding;
    }
}

/// A disk that has missed a salvage may have the only copy of a write. False until such a disk has been kept.
pub(super) fn keep_if_wanted(
    disk: &Rebuild,
    keeping: Keeping,
    shard: ShardId,
    log: &dyn Log,
) -> bool {
    // The disk may be too full to go on until it has heard what the operator has given up.
    if keeping != Keeping::default() {
        log.review_kept(shard, keeping);
    }
    let stamp = disk.logged.stamp;
    let last = stamp.epoch.max(stamp.gathered).max(disk.cached().highest_epoch());
    let is_wanted = (last > 0 || log.has_unread_files()) && keeping.wants(last);
    !is_wanted || log.keep(shard, Kept { salvage: keeping.salvage, is_unread: false })
}

/// As the members that serve in this epoch have it.
pub(super) fn keeping_of(epoch: Epoch, peers: &[(NodeId, Report)]) -> Keeping {
    let serving = peers.iter().filter(|it| it.1.standing.serving_epoch() == Some(epoch));
    serving.map(|it| it.1.keeping).fold(Keeping::default(), Keeping::merged)
}
