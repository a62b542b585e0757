//! A member's change to a new digest key.
//!
//! It may come in any state, and in the middle of a transfer. Digests and fingerprints save work only where they
//! match, and those of two keys never do. So until its peers have changed too, a member only copies more.

use std::sync::Arc;

use super::logged::Logged;
use super::{Fenced, Recovering, Replica, State};
use crate::{Log, ScanPosition, Settings, Tag};

impl Replica {
    /// Says whether the key was new to it. If so, this takes two passes over its registers.
    pub fn rekey(&mut self, settings: &Arc<Settings>, log: &dyn Log) -> bool {
        if self.tables().0.settings().digest_key == settings.digest_key {
            return false;
        }
        // They hand each other whole segments, so all must change at once.
        let tables = match &mut self.state {
            State::Loading(table) => vec![table],
            State::Recovering(recovering) => recovering.rebuild.tables_mut(),
            State::Serving(serving) => {
                vec![&mut serving.table]
            }
            State::Fenced(fenced) => {
                fenced.before_rekeying();
                fenced.tables_mut()
            }
        };
        tables.into_iter().for_each(|table| table.rekey(settings));
        if !self.me.is_notary {
            self.rekey_stamp(settings, log);
        }
        true
    }

    /// Whether the next start may need a former digest key, to tell that this replica's disk is whole.
    pub fn needs_former_digest_key(&self, log: &dyn Log) -> bool {
        !self.logged().is_some_and(|logged| logged.is_restamped(self.own(log)))
    }

    /// A host that knows a stamp's key can drop records whose hashes cancel, and the disk would pass for whole.
    fn rekey_stamp(&mut self, settings: &Settings, log: &dyn Log) {
        let (mut recounted, mut next) = (Logged::new(settings), ScanPosition::default());
        let (mut records, mut has_ended) = (Vec::new(), false);
        while !has_ended {
            has_ended = self.scan(&mut next, &mut records).is_some();
            records.drain(..).for_each(|it| recounted.note(it.key(), Tag::NONE, it.tag()));
        }
        match &mut self.state {
            State::Loading(_) => {}
            State::Recovering(Recovering { rebuild, .. })
            | State::Fenced(Fenced { rebuild, .. }) => rebuild.logged.rekey(recounted),
            State::Serving(serving) => {
                serving.logged.rekey(recounted);
                serving.logged.restamp(self.me.shard, log);
            }
        }
    }
}
