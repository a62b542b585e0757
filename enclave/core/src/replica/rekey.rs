//! A member's change to a new digest key.
//!
//! It may come in any state, and in the middle of a transfer. Digests and fingerprints save work only where they
//! match, and those of two keys never do. So until its peers have changed too, a member only copies more.

use std::sync::Arc;

use super::{Crossing, Replica, State};
use crate::Settings;

impl Replica {
    /// Says whether the key was new to it. If so, this takes a pass over its registers.
    pub fn rekey(&mut self, settings: &Arc<Settings>) -> bool {
        if self.tables().0.settings().digest_key == settings.digest_key {
            return false;
        }
        // They hand each other whole segments, so all must change at once.
        let tables = match &mut self.state {
            State::Loading(table) => vec![table],
            State::Recovering(recovering) => recovering.rebuild.tables_mut().into(),
            State::Serving(serving) | State::Crossing(Crossing { serving, .. }) => {
                vec![&mut serving.table]
            }
            State::Fenced(fenced) => fenced.tables_mut(),
        };
        tables.into_iter().for_each(|table| table.rekey(settings));
        true
    }
}
