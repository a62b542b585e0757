//! The epochs in which a Redis client's writes may run.
//!
//! A command does not say when it was sent, and the network can hold it for any time. All that is known is
//! that it is younger than its connection. So a connection writes only in the epochs that it began in, and
//! nothing that was sent before a reset can run after it. No reply renews that, since more of a held
//! pipeline may follow any reply.

use std::collections::HashMap;

use pawl_core::{Epoch, LONGEST_UNREAD, Micros, NodeId, ShardId};

/// What a node or a proxy has seen of each shard's epoch.
#[derive(Clone, Default)]
pub struct Epochs {
    /// By shard: the latest, and when it was first seen.
    latest: Vec<(Epoch, Micros)>,
    reported: HashMap<(NodeId, ShardId), Epoch>,
}

/// No reset opens the first epoch. Any other may have opened just before it was seen.
const UNSEEN: (Epoch, Micros) = (1, 0);

/// What one connection may write in one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Binding {
    /// The connection is too young to carry a write that its client has given up on.
    Free,
    To(Epoch),
    /// The epoch that it began in has ended.
    Outdated,
}

impl Epochs {
    fn on_seen(&mut self, shard: ShardId, epoch: Epoch, now: Micros) {
        if epoch > self.entry(shard).0 {
            self.on_current(shard, epoch, now);
        }
    }

    /// Takes up this epoch even if it is the lower, as it is after a restore from backups. A connection that
    /// named the higher one would be let through the resets that follow.
    pub fn on_current(&mut self, shard: ShardId, epoch: Epoch, now: Micros) {
        let (entry, epoch) = (self.entry(shard), epoch.max(UNSEEN.0));
        if epoch != entry.0 {
            *entry = (epoch, now);
        }
    }

    /// A member reports that it serves in this epoch. It may lag behind the others, but it goes back from
    /// its own last report only if its shard has.
    pub fn on_report(&mut self, node: NodeId, shard: ShardId, epoch: Epoch, now: Micros) {
        match self.reported.insert((node, shard), epoch) {
            Some(before) if before > epoch => self.on_current(shard, epoch, now),
            _ => self.on_seen(shard, epoch, now),
        }
    }

    fn entry(&mut self, shard: ShardId) -> &mut (Epoch, Micros) {
        let index = usize::from(shard);
        self.latest.resize(self.latest.len().max(index + 1), UNSEEN);
        &mut self.latest[index]
    }

    /// By shard. It may end before the last.
    pub fn latest(&self) -> Vec<Epoch> {
        self.latest.iter().map(|&(epoch, _)| epoch).collect()
    }

    /// An epoch that was seen while the connection was young had opened before its client could give up on
    /// any write. One that is out of date does no harm, since the coordinator checks it.
    pub fn binding(&self, shard: ShardId, connected_at: Micros, now: Micros) -> Binding {
        let young_until = connected_at + LONGEST_UNREAD;
        match *self.latest.get(usize::from(shard)).unwrap_or(&UNSEEN) {
            _ if now <= young_until => Binding::Free,
            (_, changed_at) if changed_at > young_until => Binding::Outdated,
            (epoch, _) => Binding::To(epoch),
        }
    }
}
