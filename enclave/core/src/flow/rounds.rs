//! Which requests of one key share a round. The client and the coordinator both go by this.
//!
//! A request may join a round only until the first of its messages leaves, since every reply is then
//! made after the request began. So that a hot key's requests do find a round to join, only a few of
//! one key are under way at a time, and the next is held back. The slower the replicas, the more gather
//! in it. So a hot key costs its replicas a few rounds from each sender in each round trip, at most.

use hashbrown::HashMap;
use hashbrown::hash_map::EntryRef;
use smallvec::SmallVec;

use crate::Key;

/// With fewer, reads would wait where the replicas have time to spare.
const READS_UNDER_WAY: usize = 4;

/// The owner's name for a round. It must not be used again until the round has ended.
type Id = u64;

#[derive(Clone)]
pub struct Rounds {
    most_under_way: usize,
    of_keys: HashMap<Key, OfKey>,
    /// How many times messages have left.
    sendings: u64,
}

#[derive(Clone, Default)]
struct OfKey {
    under_way: SmallVec<[Id; 2]>,
    /// The round that began last, and the count of sendings then.
    newest: Option<(Id, u64)>,
    held: Option<Id>,
}

/// What is to become of a new request.
pub enum Place {
    /// No message of this round has left.
    Join(Id),
    Hold,
    Begin,
}

impl Rounds {
    pub fn of_reads() -> Rounds {
        Rounds { most_under_way: READS_UNDER_WAY, of_keys: HashMap::new(), sendings: 0 }
    }

    /// One at a time, since each write that is under way holds up the register's readers.
    pub fn of_writes() -> Rounds {
        Rounds { most_under_way: 1, ..Rounds::of_reads() }
    }
    pub fn place(&self, key: &Key) -> Place {
        let Some(of_key) = self.of_keys.get(key) else { return Place::Begin };
        match (of_key.newest, of_key.held) {
            (Some((id, sendings)), _) if sendings == self.sendings => Place::Join(id),
            (_, Some(id)) => Place::Join(id),
            _ if of_key.under_way.len() >= self.most_under_way => Place::Hold,
            _ => Place::Begin,
        }
    }

    pub fn under_way(&self, key: &Key) -> &[Id] {
        self.of_keys.get(key).map_or(&[], |it| &it.under_way)
    }

    pub fn on_held(&mut self, key: &Key, id: Id) {
        self.of_keys.entry_ref(key).or_default().held = Some(id);
    }

    pub fn on_begun(&mut self, key: &Key, id: Id) {
        let of_key = self.of_keys.entry_ref(key).or_default();
        of_key.under_way.push(id);
        of_key.newest = Some((id, self.sendings));
        of_key.held.take_if(|held| *held == id);
    }

    /// Gives the round that has been waiting for this one to end, if there is one.
    pub fn on_ended(&mut self, key: &Key, id: Id, had_begun: bool) -> Option<Id> {
        let EntryRef::Occupied(mut entry) = self.of_keys.entry_ref(key) else { return None };
        let of_key = entry.get_mut();
        of_key.under_way.retain(|it| *it != id);
        of_key.newest.take_if(|(newest, _)| *newest == id);
        of_key.held.take_if(|held| *held == id);
        let held = of_key.held.filter(|_| had_begun);
        if of_key.under_way.is_empty() && of_key.held.is_none() {
            entry.remove();
        }
        held
    }

    pub fn before_sending(&mut self) {
        self.sendings += 1;
    }
}
