//! The epochs in which a Redis client's writes may run.
//!
//! A command does not say when it was sent, and the network can hold it for any time. All that is known is
//! that it is younger than its connection. So a connection writes only in the eras that it began in, and
//! nothing that was sent before a reset can run after it. No reply renews that, since more of a held
//! pipeline may follow any reply.
//!
//! Which came first is decided by counting. A server numbers its sightings of new epochs, and notes the count while
//! a connection is known not to have come yet.

use std::collections::HashMap;

use crate::{Epoch, Era, FIRST_ERA, NodeId, Period, ShardId};

/// What a node or a proxy has seen of each shard's epoch.
#[derive(Clone, Default)]
pub struct Epochs {
    /// By shard.
    latest: Vec<Sighting>,
    reported: HashMap<(NodeId, ShardId), Epoch>,
    sightings: Sightings,
}

/// How many times a server has seen a shard in another epoch.
pub type Sightings = u64;

#[derive(Clone, Copy)]
struct Sighting {
    period: Period,
    first_seen: Sightings,
    /// The era of the epoch before, and since when that has been known. This one's may be learnt later than
    /// its number, since a member of release 0.2 does not tell it.
    before: (Era, Sightings),
}

/// No reset opens the first era. Any other may have opened just before it was seen.
const UNSEEN: Sighting = Sighting { period: Period::FIRST, first_seen: 0, before: (FIRST_ERA, 0) };

/// What one connection may write in one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Binding {
    To(Period),
    /// The era that it began in has ended, or may have.
    Outdated,
}

impl Epochs {
    /// For a server that takes no connections yet, and has what [`Epochs::eras`] gave before it was restarted. An era
    /// cannot be known before it is drawn, so a list that is old or forged only has writes refused.
    pub fn knowing(eras: &[(ShardId, Era)]) -> Epochs {
        let mut epochs = Epochs::default();
        for &(shard, era) in eras {
            epochs.entry(shard).period.era = era;
        }
        epochs
    }

    /// Of the shards that have left their first.
    pub fn eras(&self) -> Vec<(ShardId, Era)> {
        let eras = (0..=ShardId::MAX).zip(self.latest.iter().map(|it| it.period.lasting_era()));
        eras.filter(|&(_, era)| era != FIRST_ERA).collect()
    }

    /// Takes up this epoch even if it is the lower, as it is after a restore from backups. A connection would
    /// otherwise name one that is lost, and write nothing.
    pub fn on_current(&mut self, shard: ShardId, period: Period) {
        let first_seen = self.sightings + 1;
        let entry = self.entry(shard);
        if period.matches(entry.period) {
            entry.period.advance_to(period);
        } else {
            let before = (entry.period.lasting_era(), entry.unreset_since());
            *entry = Sighting { period, first_seen, before };
            self.sightings += 1;
        }
    }

    /// A member reports that it serves in this epoch. It may lag behind the others, but it goes back from
    /// its own last report only if its shard has. Returns whether it has gone back.
    pub fn on_report(&mut self, node: NodeId, shard: ShardId, period: Period) -> bool {
        let before = self.reported.insert((node, shard), period.epoch);
        let has_gone_back = before > Some(period.epoch);
        if period.epoch >= self.entry(shard).period.epoch || has_gone_back {
            self.on_current(shard, period);
        }
        has_gone_back
    }

    fn entry(&mut self, shard: ShardId) -> &mut Sighting {
        let index = usize::from(shard);
        self.latest.resize(self.latest.len().max(index + 1), UNSEEN);
        &mut self.latest[index]
    }

    pub fn sightings(&self) -> Sightings {
        self.sightings
    }

    /// The epochs that may have opened a new era since it had made so many sightings. With no number, all but the first.
    pub fn news(&self, since: Option<Sightings>) -> Vec<(ShardId, Period)> {
        let is_news = |it: &Sighting| match since {
            Some(sightings) => it.unreset_since() > sightings,
            None => it.period != Period::FIRST,
        };
        let news = (0..=ShardId::MAX).zip(&self.latest).filter(|(_, it)| is_news(it));
        news.map(|(shard, it)| (shard, it.period)).collect()
    }

    /// An epoch that is out of date does no harm, since the coordinator checks it.
    pub fn binding(&self, shard: ShardId, connected_at: Sightings) -> Binding {
        match self.latest.get(usize::from(shard)).unwrap_or(&UNSEEN) {
            latest if latest.unreset_since() > connected_at => Binding::Outdated,
            latest => Binding::To(latest.period),
        }
    }
}

impl Sighting {
    /// No reset has opened an epoch between that sighting and this epoch's opening.
    fn unreset_since(&self) -> Sightings {
        let (era, known_since) = self.before;
        if era == self.period.era { known_since } else { self.first_seen }
    }
}
