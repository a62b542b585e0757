//! A member's side of hints: it passes each key that settles to the peers that asked for it.

use std::collections::BTreeMap;

use super::{FeedPosition, Listeners};
use crate::{Message, Micros, Replica, Request, ShardId};

/// `T` is the way back to a peer.
#[derive(Clone)]
pub struct Hints<T> {
    listeners: Listeners<T>,
    /// How far each shard's feed has been passed on.
    sent: BTreeMap<ShardId, Option<FeedPosition>>,
}

impl<T> Default for Hints<T> {
    fn default() -> Self {
        Hints { listeners: Listeners::default(), sent: BTreeMap::new() }
    }
}

impl<T: Copy + Ord> Hints<T> {
    /// Gives the message's shard if it asks for hints. [`Hints::take`] must then be called before the
    /// replica answers, so that nothing settles unseen between the answer and the first hint.
    #[inline]
    pub fn on_message(&mut self, from: T, message: &Message) -> Option<ShardId> {
        let Message::Request {
            shard,
            request: Request::Follow { interest, wants_hints: true, .. },
            ..
        } = message
        else {
            return None;
        };
        self.listeners.listen(from, *shard, interest);
        self.sent.entry(*shard).or_default();
        Some(*shard)
    }

    /// Whether somebody still listens to the shard.
    pub fn has(&mut self, shard: ShardId, now: Micros) -> bool {
        if self.listeners.age(now) {
            self.sent.retain(|&shard, _| self.listeners.has(shard));
        }
        self.sent.contains_key(&shard)
    }

    /// The hints for what has settled since the last call.
    pub fn take(&mut self, shard: ShardId, replica: &mut Replica) -> Vec<(T, Message)> {
        let Some(sent) = self.sent.get_mut(&shard) else { return Vec::new() };
        let keys = replica.settled_since(sent);
        let hints = self.listeners.hints(shard, &keys);
        hints.map(|(to, keys)| (to, Message::Hint { shard, keys })).collect()
    }
}
