//! Tells an ordinary resume or salvage from a restore.
//!
//! An old copy of the operator's folder with equally old disks is, byte for byte, a cluster that has just stopped.
//! So the machine that gives the commands keeps a receipt outside the folder, which says where each shard's ledger
//! stood when it was last saved. A folder that stands anywhere else opens halted shards only on the operator's word.
//! A vouch moves the ledger on before it is sent, so the receipt of a stop works once.

use pawl_core::Epoch;
use serde::{Deserialize, Serialize};

use crate::{Goal, Ledger};

/// The default is that of a machine which knows nothing of the cluster, and allows nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Receipt {
    /// Indexed by shard. A shard has two only while its ledger is being saved.
    shards: Vec<Vec<Position>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Position {
    epoch: Epoch,
    /// The ballot of the planned stop that ended it.
    stop: Option<Epoch>,
}

impl Receipt {
    /// Whether these ledgers may open shards from their disks, without the operator's word that this may be a restore.
    ///
    /// A shard that serves has shown the folder to be the newest, which is enough for a salvage. It cannot show
    /// that another shard's stop has never been resumed.
    pub fn allows(&self, goal: Goal, ledgers: &[Ledger], some_shard_serves: bool) -> bool {
        let is_at_stake = |ledger: &Ledger| match goal {
            Goal::Salvage => !some_shard_serves,
            _ => ledger.stopped().is_some(),
        };
        let is_known = |shard: usize, ledger| {
            self.shards.get(shard).is_some_and(|known| known.contains(&Position::of(ledger)))
        };
        ledgers.iter().enumerate().all(|(shard, it)| !is_at_stake(it) || is_known(shard, it))
    }

    /// Whether this machine has seen some shard go on from where these ledgers stand. It serves only to explain or to refuse.
    pub fn knows_later_than(&self, ledgers: &[Ledger]) -> bool {
        let mut shards = self.shards.iter().zip(ledgers);
        shards.any(|(known, ledger)| known.iter().min() > Some(&Position::of(ledger)))
    }

    /// On the operator's word, or because the shards serve in the epochs of these ledgers. It voids any other copy's.
    pub fn accept(&mut self, ledgers: &[Ledger]) {
        self.shards = ledgers.iter().map(|it| vec![Position::of(it)]).collect();
    }

    /// For ledgers that the nodes have shown to be old. The host could otherwise hide those nodes from the next try.
    pub fn revoke(&mut self, ledgers: &[Ledger]) {
        if self.allows(Goal::Salvage, ledgers, false) {
            self.shards.clear();
        }
    }

    /// The result must be on disk before the `new` ledgers are, or a crash in between would leave them with no receipt.
    pub fn before_saving(&mut self, old: &[Ledger], new: &[Ledger]) {
        self.shards.resize(new.len(), Vec::new());
        for (known, (old, new)) in self.shards.iter_mut().zip(old.iter().zip(new)) {
            let (old, new) = (Position::of(old), Position::of(new));
            if old != new {
                known.retain(|&it| it == old);
                known.push(new);
            }
        }
    }

    /// The result must be on disk before any order leaves. That holds too if nothing had to be saved, since the
    /// command that saved a vouch may have died just then, and this one will send it.
    pub fn after_saving(&mut self, saved: &[Ledger]) {
        for (known, ledger) in self.shards.iter_mut().zip(saved) {
            let position = Position::of(ledger);
            if known.contains(&position) {
                *known = vec![position];
            }
        }
    }
}

impl Position {
    fn of(ledger: &Ledger) -> Position {
        Position {
            epoch: ledger.last_epoch(),
            stop: ledger.stopped().map(|_| ledger.stop_ballot()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::Vouch;

    fn serving(epoch: Epoch) -> Ledger {
        let vouch = Vouch { epoch, members: Vec::new(), digest: 0, era: 1 };
        Ledger { vouch: Some(vouch), ..Ledger::default() }
    }

    fn stopped(epoch: Epoch, stop_ballot: Epoch) -> Ledger {
        Ledger { stopped: Some(0), stop_ballot, ..serving(epoch) }
    }

    fn save(receipt: &mut Receipt, old: &[Ledger], new: &[Ledger]) {
        receipt.before_saving(old, new);
        receipt.after_saving(new);
    }

    #[test]
    fn a_stop_is_resumed_once_and_only_where_it_was_made() {
        let (first, stop) = ([serving(1), serving(1)], [stopped(1, 5), stopped(1, 5)]);
        let (mut here, mut elsewhere) = (Receipt::default(), Receipt::default());
        elsewhere.accept(&first);
        save(&mut here, &first, &stop);
        assert!(here.allows(Goal::Resume, &stop, false));
        assert!(!elsewhere.allows(Goal::Resume, &stop, false));
        assert!(!Receipt::default().allows(Goal::Resume, &stop, false));

        let half = [serving(9), stopped(1, 5)];
        save(&mut here, &stop, &half);
        assert!(here.allows(Goal::Resume, &half, true));
        assert!(!here.allows(Goal::Resume, &stop, true) && here.knows_later_than(&stop));
        here.accept(&stop);
        assert!(here.allows(Goal::Resume, &stop, false));
    }

    #[test]
    fn a_salvage_of_every_shard_needs_a_machine_that_stands_where_the_folder_does() {
        let mut receipt = Receipt::default();
        assert!(!receipt.allows(Goal::Salvage, &[serving(5)], false));
        assert!(receipt.allows(Goal::Salvage, &[serving(5)], true));
        receipt.accept(&[serving(5)]);
        let allows = |ledger| receipt.allows(Goal::Salvage, &[ledger], false);
        assert_eq!([serving(1), serving(5), serving(9)].map(allows), [false, true, false]);
    }

    #[test]
    fn a_crash_around_a_save_needs_no_flag_and_the_retry_spends_the_receipt() {
        let (stop, vouched) = ([stopped(1, 5)], [serving(9)]);
        let mut receipt = Receipt::default();
        receipt.accept(&stop);
        receipt.before_saving(&stop, &vouched);
        assert!(receipt.allows(Goal::Resume, &stop, false));
        assert!(receipt.allows(Goal::Salvage, &vouched, false));
        save(&mut receipt, &vouched, &vouched);
        assert!(!receipt.allows(Goal::Resume, &stop, false));
    }

    #[test]
    fn a_folder_that_is_shown_to_be_old_loses_its_own_receipt_and_no_other() {
        let mut receipt = Receipt::default();
        receipt.accept(&[stopped(9, 10)]);
        receipt.revoke(&[stopped(1, 5)]);
        assert!(receipt.allows(Goal::Resume, &[stopped(9, 10)], false));
        receipt.revoke(&[stopped(9, 10)]);
        assert!(!receipt.allows(Goal::Resume, &[stopped(9, 10)], false));
    }

    #[test]
    fn an_old_folder_gains_no_receipt_by_being_saved() {
        let mut receipt = Receipt::default();
        receipt.accept(&[serving(9)]);
        save(&mut receipt, &[stopped(1, 5)], &[stopped(1, 5)]);
        assert!(!receipt.allows(Goal::Resume, &[stopped(1, 5)], false));
    }
}
