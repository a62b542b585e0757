//! Keeps a history that a restore has left behind from replacing the restored one.
//!
//! A restore is dated so that its manifest has the higher serial, but that rests on clocks. Neither of two
//! manifests shows which came later. The restored one is the one that serves, since a write quorum of each shard was taken from its rival.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Epoch, EpochLog};

/// Where a manifest stands.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Lineage {
    pub history: u64,
    pub last_epoch: Epoch,
}

impl Lineage {
    pub fn may_fork_from(self, other: Lineage) -> bool {
        self.history != other.history && self.last_epoch != other.last_epoch
    }

    /// Whether a node with this lineage has a `list` of users that would undo a later `history`, whose own list is
    /// the `current` one. A history is dated above every list before it, unless clocks have gone back.
    pub fn has_lost_list(self, list: u64, history: u64, current: u64) -> bool {
        self.history < history && list > history.max(current)
    }

    /// Whether the manifest with this lineage and this `log` went on without what the `other` has opened.
    pub fn forks_from(self, log: &EpochLog, other: Lineage) -> bool {
        let mut spans = log.openings().iter().map(|it| it.first..=it.last);
        // Every history has the first epoch, though no manifest need list it.
        self.may_fork_from(other)
            && other.last_epoch > 1
            && !spans.any(|it| it.contains(&other.last_epoch))
    }
}

/// Whether a fork with a higher serial may be handed to a node. See [`View::is_in_force`](crate::View::is_in_force).
pub fn fork_may_spread(is_in_force: bool, receiver_sees_all_serve: bool) -> bool {
    is_in_force && !receiver_sees_all_serve
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Cause, Opening, ShardRuns};

    #[test]
    fn a_fork_has_another_history_and_lacks_the_last_epoch() {
        let opening = |it| Opening::summary(it, it, Cause::Resume, ShardRuns::new([(0, 0)]));
        let log = EpochLog::new([10, 30].map(opening));
        let own = Lineage { history: 29, last_epoch: 30 };
        let forks = |(history, last_epoch)| own.forks_from(&log, Lineage { history, last_epoch });
        assert_eq!([(0, 0), (9, 10), (29, 40)].map(forks), [false; 3]);
        assert_eq!([(19, 20), (39, 40)].map(forks), [true; 2]);
    }
}
