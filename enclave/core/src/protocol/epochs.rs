//! The epochs in which a Redis client's writes may run.
//!
//! A command does not say when it was sent, and the network can hold it for any time. All that is known is
//! that it is younger than its connection. So a connection writes only in the eras that it began in, and
//! nothing that was sent before a reset can run after it. No reply renews that, since more of a held
//! pipeline may follow any reply.

use std::collections::HashMap;

use crate::{Epoch, Era, FIRST_ERA, LONGEST_UNREAD, Micros, NodeId, Period, ShardId};

/// Enough for a connection that has just come. A proxy dates an era by an age from another machine's clock, so a
/// greater one would let their drift add up.
const GREATEST_AGE: Micros = LONGEST_UNREAD;

/// What a node or a proxy has seen of each shard's epoch.
#[derive(Clone, Default)]
pub struct Epochs {
    /// By shard.
    latest: Vec<Sighting>,
    reported: HashMap<(NodeId, ShardId), Epoch>,
}

#[derive(Clone, Copy)]
struct Sighting {
    period: Period,
    first_seen: Micros,
    /// The era of the epoch before, and since when that has been known. This one's may be learnt later than
    /// its number, since a member of release 0.2 does not tell it.
    before: (Era, Micros),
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
    /// otherwise name one that is lost, and write nothing. Its era had begun by `since`.
    pub fn on_current(&mut self, shard: ShardId, period: Period, since: Micros) {
        let entry = self.entry(shard);
        if period.matches(entry.period) {
            entry.period.advance_to(period);
        } else {
            let before = (entry.period.lasting_era(), entry.unreset_since());
            *entry = Sighting { period, first_seen: since, before };
        }
        entry.first_seen = entry.first_seen.min(since);
    }

    /// A member reports that it serves in this epoch. It may lag behind the others, but it goes back from
    /// its own last report only if its shard has. Returns whether it has gone back.
    pub fn on_report(&mut self, node: NodeId, shard: ShardId, period: Period, now: Micros) -> bool {
        let before = self.reported.insert((node, shard), period.epoch);
        let has_gone_back = before > Some(period.epoch);
        if period.epoch >= self.entry(shard).period.epoch || has_gone_back {
            self.on_current(shard, period, now);
        }
        has_gone_back
    }

    fn entry(&mut self, shard: ShardId) -> &mut Sighting {
        let index = usize::from(shard);
        self.latest.resize(self.latest.len().max(index + 1), UNSEEN);
        &mut self.latest[index]
    }

    /// By shard, each with an age that its era has reached. It may end before the last. An era that was known
    /// before a restart may have begun just before that.
    pub fn latest(&self, started_at: Micros, now: Micros) -> Vec<(Period, Micros)> {
        let age = |it: &Sighting| now.saturating_sub(it.unreset_since().max(started_at));
        self.latest.iter().map(|it| (it.period, age(it).min(GREATEST_AGE))).collect()
    }

    /// An epoch that is out of date does no harm, since the coordinator checks it.
    pub fn binding(&self, shard: ShardId, connected_at: Micros) -> Binding {
        match self.latest.get(usize::from(shard)).unwrap_or(&UNSEEN) {
            latest if latest.unreset_since() > connected_at => Binding::Outdated,
            latest => Binding::To(latest.period),
        }
    }
}

impl Sighting {
    /// No reset has opened an epoch between that time and this epoch's opening.
    fn unreset_since(&self) -> Micros {
        let (era, known_since) = self.before;
        if era == self.period.era { known_since.min(self.first_seen) } else { self.first_seen }
    }
}
