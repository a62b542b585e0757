//! Which reads of one key share a round of peeks.
//!
//! A read may join a round only until the first of its calls leaves, since every reply is then made
//! after the read began. So that a hot key's reads do find a round to join, a client has only a few
//! under way for one key, and holds the next back. The slower the replicas, the more reads gather in
//! it. So a hot key costs its replicas a few peeks from each client for each round trip, at most.

use hashbrown::HashMap;

use super::CallId;
use crate::Key;

/// With fewer, reads would wait where the replicas have time to spare.
const MOST_UNDER_WAY: u32 = 4;

#[derive(Clone, Default)]
pub(super) struct Rounds {
    of_keys: HashMap<Key, OfKey>,
    /// How many times calls have left.
    sendings: u64,
}

#[derive(Clone, Default)]
struct OfKey {
    under_way: u32,
    /// The round that began last, and the count of sendings then.
    newest: Option<(CallId, u64)>,
    held: Option<CallId>,
}

/// What is to become of a new read.
pub(super) enum Place {
    /// This round has made no call that has left.
    Join(CallId),
    Hold,
    Begin,
}

impl Rounds {
    pub fn place(&self, key: &Key) -> Place {
        let Some(of_key) = self.of_keys.get(key) else { return Place::Begin };
        match (of_key.newest, of_key.held) {
            (Some((id, sendings)), _) if sendings == self.sendings => Place::Join(id),
            (_, Some(id)) => Place::Join(id),
            _ if of_key.under_way >= MOST_UNDER_WAY => Place::Hold,
            _ => Place::Begin,
        }
    }

    pub fn on_held(&mut self, key: &Key, id: CallId) {
        self.of_keys.entry_ref(key).or_default().held = Some(id);
    }

    pub fn on_begun(&mut self, key: &Key, id: CallId) {
        let of_key = self.of_keys.entry_ref(key).or_default();
        of_key.under_way += 1;
        of_key.newest = Some((id, self.sendings));
        of_key.held.take_if(|held| *held == id);
    }

    /// Gives the round that has been waiting for this one to end, if there is one.
    pub fn on_ended(&mut self, key: &Key, id: CallId, had_begun: bool) -> Option<CallId> {
        let of_key = self.of_keys.get_mut(key)?;
        of_key.under_way -= u32::from(had_begun);
        of_key.held.take_if(|held| *held == id && !had_begun);
        let held = of_key.held.filter(|_| had_begun);
        if of_key.under_way == 0 && of_key.held.is_none() {
            self.of_keys.remove(key);
        }
        held
    }

    pub fn before_sending(&mut self) {
        self.sendings += 1;
    }
}
