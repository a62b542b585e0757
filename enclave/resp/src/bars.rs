//! The keys on which one connection's pipeline has broken off.
//!
//! A cluster client sends a refused command again by itself, after the rest of its pipeline. So whatever
//! is behind that command on its keys must be refused too. A command is behind it unless the client can
//! have read the refusal before sending it.

use std::collections::HashMap;

use crate::refusal::Refusal;

/// Past this many, every key is barred.
const MAX_KEYS: usize = 1024;

#[derive(Default)]
pub struct Bars {
    /// By the key's hash.
    of_keys: HashMap<u64, Bar>,
    of_all: Option<Bar>,
}

#[derive(Clone, Copy, Default)]
struct Bar {
    /// The refusal has been given once this many of the pipeline's commands have been answered.
    given_after: u64,
    is_in_doubt: bool,
}

impl Bars {
    pub fn set(&mut self, key_hash: u64, given_after: u64, is_in_doubt: bool) {
        let bar = if self.of_keys.len() < MAX_KEYS || self.of_keys.contains_key(&key_hash) {
            self.of_keys.entry(key_hash).or_default()
        } else {
            self.of_all.get_or_insert_default()
        };
        bar.given_after = bar.given_after.max(given_after);
        bar.is_in_doubt |= is_in_doubt;
    }

    /// A write that is sent again outranks one that was left in doubt. A read would only miss it, so
    /// it is refused in words that no client takes as a reason to send it again.
    pub fn refusal(&self, key_hashes: impl Iterator<Item = u64>, writes: bool) -> Option<Refusal> {
        let bars = key_hashes.filter_map(|hash| self.of_keys.get(&hash)).chain(&self.of_all);
        let is_in_doubt = bars.map(|bar| bar.is_in_doubt).max()?;
        Some(if is_in_doubt && !writes { Refusal::BehindDoubt } else { Refusal::BehindRefusal })
    }

    /// For when no input is waiting. Says whether any bar is left.
    pub fn lift(&mut self, answered: u64) -> bool {
        self.of_keys.retain(|_, bar| bar.given_after > answered);
        self.of_all.take_if(|bar| bar.given_after <= answered);
        !self.of_keys.is_empty() || self.of_all.is_some()
    }
}
