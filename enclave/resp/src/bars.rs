//! The keys on which one connection's pipeline has broken off.
//!
//! A cluster client sends a refused command again by itself, after the rest of its pipeline. So whatever
//! is behind that command on its keys must be refused too. A command is behind it unless the client can
//! have read the refusal before sending it. One that is still on its way could not be told from that, so a
//! refusal is withheld until the input has paused.

use std::collections::HashMap;

use pawl_core::{Micros, TARGET};

use crate::command::Keyed;
use crate::refusal::Refusal;

/// Past this many, every key is barred.
const MAX_KEYS: usize = 1024;
/// A client that sends a pipeline a command at a time leaves shorter gaps than this.
const PAUSE: Micros = 2 * TARGET;
/// A connection that many callers share may never pause.
const LONGEST_WITHHELD: Micros = 5 * PAUSE;

#[derive(Default)]
pub struct Bars {
    /// By the key's hash.
    of_keys: HashMap<u64, Bar>,
    of_all: Option<Bar>,
    /// A bar has been set since replies last left.
    is_new: bool,
    withheld_since: Option<Micros>,
}

#[derive(Clone, Copy)]
struct Bar {
    /// The refusal has been given once this many of the pipeline's commands have been answered.
    given_after: u64,
    /// What the commands that have failed have in common.
    kind: Kind,
}

/// Reads may run in any order among themselves, and versioned writes end the same in any order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Read,
    Versioned,
    Other,
}

impl Bars {
    pub fn set(&mut self, key_hash: u64, given_after: u64, kind: Kind) {
        let new = Bar { given_after, kind };
        let bar = if self.of_keys.len() < MAX_KEYS || self.of_keys.contains_key(&key_hash) {
            self.of_keys.entry(key_hash).or_insert(new)
        } else {
            self.of_all.get_or_insert(new)
        };
        bar.given_after = bar.given_after.max(given_after);
        if bar.kind != kind {
            bar.kind = Kind::Other;
        }
        self.is_new = true;
    }

    pub fn withhold_until(&mut self, heard_at: Micros, now: Micros) -> Option<Micros> {
        let since = self.is_new.then(|| *self.withheld_since.get_or_insert(now))?;
        let until = (heard_at + PAUSE).min(since + LONGEST_WITHHELD);
        if now >= until {
            (self.is_new, self.withheld_since) = (false, None);
        }
        self.is_new.then_some(until)
    }

    /// ioredis sends each command that gets `TRYAGAIN` to a node of its own. So where the order matters,
    /// the refusal is one that no client takes as a reason to send the command again.
    pub fn refusal(&self, key_hashes: impl Iterator<Item = u64>, kind: Kind) -> Option<Refusal> {
        let bars = key_hashes.filter_map(|hash| self.of_keys.get(&hash)).chain(&self.of_all);
        let needs_order = bars.map(|bar| bar.kind != kind || kind == Kind::Other).max()?;
        Some(if needs_order { Refusal::OutOfOrder } else { Refusal::BehindRefusal })
    }

    /// For when no input is waiting. Says whether any bar is left.
    pub fn lift(&mut self, answered: u64) -> bool {
        self.of_keys.retain(|_, bar| bar.given_after > answered);
        self.of_all.take_if(|bar| bar.given_after <= answered);
        !self.of_keys.is_empty() || self.of_all.is_some()
    }
}

impl From<Keyed> for Kind {
    fn from(command: Keyed) -> Kind {
        match command {
            Keyed::VersionedSet | Keyed::VersionedDel => Kind::Versioned,
            _ if command.writes() => Kind::Other,
            _ => Kind::Read,
        }
    }
}
