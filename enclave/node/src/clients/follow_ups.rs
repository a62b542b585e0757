//! The peeks of one worker's clients that met a write, and are owed a second reply when it ends.

use pawl_core::{BRIEF_WAIT, Key, Micros, Peeked, ShardId, Tag};

use crate::state::Shards;

#[derive(Default)]
pub(super) struct FollowUps(Vec<Watched>);

/// A client's slot, and its session's ticket.
pub(super) type Caller = (usize, u32);

/// However many clients read a hot register, it is looked up once.
struct Watched {
    shard: ShardId,
    key: Key,
    tag: Tag,
    until: Micros,
    callers: Vec<Caller>,
}

impl FollowUps {
    pub fn add(&mut self, caller: Caller, shard: ShardId, key: Key, tag: Tag, now: Micros) {
        match self.0.iter_mut().find(|watched| watched.tag == tag && watched.key == key) {
            Some(watched) => watched.callers.push(caller),
            None => {
                // By then the client has asked a node to coordinate its read, which will finish the write.
                let (until, callers) = (now + BRIEF_WAIT / 2, vec![caller]);
                self.0.push(Watched { shard, key, tag, until, callers });
            }
        }
    }

    pub fn deadline(&self) -> Option<Micros> {
        self.0.first().map(|oldest| oldest.until)
    }

    /// Those that are due, each with its reply unless it is too late. For the others, `worker` will
    /// be woken when their shards next hear the end of a write.
    pub fn take_due(
        &mut self,
        shards: &Shards,
        worker: usize,
        now: Micros,
    ) -> Vec<(Vec<Caller>, Option<Peeked>)> {
        let mut due = Vec::new();
        self.0.retain_mut(|watched| {
            let peeked = shards.follow_up(watched.shard, &watched.key, watched.tag, worker);
            let is_waiting = peeked.is_none() && now < watched.until;
            due.extend((!is_waiting).then(|| (std::mem::take(&mut watched.callers), peeked)));
            is_waiting
        });
        due
    }
}
