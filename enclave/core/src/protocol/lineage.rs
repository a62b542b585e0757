//! Which manifest, or which list of users, a node may take in place of its own.
//!
//! Each opening of a wholly halted cluster begins a history, and may be a restore. Its manifest lists the histories
//! that it takes the place of. A node takes a manifest of another history only if its own is on that list. An id is
//! drawn after all those that it lists, so no two histories can each replace the other, whatever any clock says.
//! A wrong clock can only keep a node out, until the operator lets it in.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Epoch;

/// Where a manifest or a list of users stands.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    pub serial: u64,
    /// A plan's is 0.
    pub history: u64,
    /// The histories that it takes the place of. Earlier releases listed none, and numbered theirs in order.
    /// The first here is the plan's, or the last of those.
    pub ancestors: Vec<u64>,
    pub last_epoch: Epoch,
}

impl Lineage {
    /// Whether the holder of the `other` manifest may take this one.
    ///
    /// Numbers must rise too. Otherwise a node would bring along a disk whose epochs pass for later ones of this history.
    pub fn follows(&self, other: &Lineage) -> bool {
        let has_higher_epochs = self.last_epoch.max(self.history) >= other.last_epoch;
        self.serial > other.serial
            && (self.history == other.history || (self.descends_from(other) && has_higher_epochs))
    }

    /// If so, nothing may pass between their holders.
    pub fn is_apart_from(&self, other: &Lineage) -> bool {
        self.history != other.history && !self.follows(other) && !other.follows(self)
    }

    /// Of a list of users that is signed under this manifest. Lists replace each other as manifests do.
    pub fn of_list(&self, serial: u64) -> Lineage {
        Lineage { serial, last_epoch: 0, ..self.clone() }
    }

    /// For a history that takes the place of this one, and of these others.
    pub fn ancestors_of_next(&self, others: impl IntoIterator<Item = u64>) -> Vec<u64> {
        let mut ancestors = self.ancestors.clone();
        for history in [self.history].into_iter().chain(others) {
            if !ancestors.contains(&history) {
                ancestors.push(history);
            }
        }
        ancestors
    }

    fn descends_from(&self, other: &Lineage) -> bool {
        let first = self.ancestors.first().unwrap_or(&self.history);
        self.ancestors.contains(&other.history)
            || (other.ancestors.is_empty() && other.history < *first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its id, serial and epoch are all issued at this time.
    fn opened(from: &Lineage, time: u64, others: &[u64]) -> Lineage {
        let ancestors = from.ancestors_of_next(others.iter().copied());
        Lineage { serial: time, history: time, ancestors, last_epoch: time }
    }

    #[test]
    fn neither_of_two_restores_replaces_the_other_until_one_is_ordered_to() {
        let backup = opened(&Lineage::default(), 10, &[]);
        let (fast, slow) = (opened(&backup, 90, &[]), opened(&backup, 20, &[]));
        assert!(
            fast.follows(&backup) && slow.follows(&backup) && slow.follows(&Lineage::default())
        );
        assert!(fast.is_apart_from(&slow) && !fast.follows(&slow));
        let ordered = opened(&slow, 91, &[fast.history]);
        assert!(ordered.follows(&fast) && ordered.follows(&slow));
        assert!(!Lineage { serial: 99, ..fast }.follows(&ordered));
    }

    #[test]
    fn a_history_that_went_on_after_its_backup_never_replaces_the_restore() {
        let backup = opened(&Lineage::default(), 10, &[]);
        let restored = opened(&backup, 20, &[]);
        let moved_on = Lineage { serial: 90, ..backup.clone() };
        assert!(moved_on.follows(&backup) && moved_on.is_apart_from(&restored));
        let later = Lineage { serial: 95, ..restored };
        assert!(later.follows(&moved_on));
        assert!(later.is_apart_from(&Lineage { last_epoch: 80, ..moved_on }));
        assert!(later.of_list(21).is_apart_from(&backup.of_list(50)));
        assert!(later.of_list(60).follows(&backup.of_list(50)));
    }

    #[test]
    fn the_histories_of_earlier_releases_come_before_the_one_that_was_upgraded() {
        let old =
            |time| Lineage { ancestors: Vec::new(), ..opened(&Lineage::default(), time, &[]) };
        let upgraded = opened(&old(50), 70, &[]);
        assert!(old(50).follows(&old(30)) && upgraded.follows(&old(30)));
        assert!(upgraded.is_apart_from(&old(60)));
        assert!(upgraded.is_apart_from(&opened(&old(30), 40, &[])));
    }
}
