//! The operator backs up the ledger, and some day gives a command from the backup.
//!
//! If no member in sight shows a later epoch, nothing could tell, so the newest is used instead.

use pawl_core::{Epoch, NodeId, Report, ShardId, Standing};
use pawl_operator_core::{Goal, Ledger, Procedure, Step};

use super::World;
use crate::Mark;

#[derive(Clone, Default)]
pub struct Backups {
    /// Each with the last epoch that had been vouched for.
    copies: Vec<(Ledger, Epoch)>,
    /// The one that the next command is given from.
    mislaid: Option<(Ledger, Epoch)>,
    /// The ballots of salvages that have ordered a gathering, and have not been vouched for.
    pub unvouched: Vec<Epoch>,
    /// The highest that a lost ledger had issued.
    lost_ballot: Epoch,
}

impl World {
    pub fn back_up_ledger(&mut self, shard: ShardId) {
        let desk = self.desk(shard);
        if desk.running.is_none() {
            desk.backups.copies.push((desk.ledger.clone(), desk.vouched));
        }
    }

    pub fn mislay_ledger(&mut self, shard: ShardId) {
        self.back_up_ledger(shard);
        let copies = self.desk(shard).backups.copies.clone();
        let chosen = copies.get(self.dice.below(copies.len() + 1));
        self.desk(shard).backups.mislaid = chosen.cloned();
    }

    /// Tries the command from a backup first, if one has been mislaid. It must be refused. The operator
    /// then finds the newest ledger, or gives it up for lost.
    pub fn try_old_ledger(&mut self, shard: ShardId, goal: Goal, procedure: &Procedure) {
        let Some((copy, vouched)) = self.desk(shard).backups.mislaid.take() else { return };
        let reports = self.reports(shard, None);
        let latest = self.desk(shard).vouched;
        let shows = |epoch| reports.iter().any(|it| epochs_of(it).contains(&Some(epoch)));
        if self.is_calm || latest == vouched || !shows(latest) {
            return;
        }
        let mut ledger = copy.clone();
        let step = procedure.clone().step(&mut ledger, &reports);
        assert!(
            matches!(step, Step::Blocked(_)) && ledger == copy,
            "{goal:?} went on from the ledger of epoch {vouched} in epoch {latest}: {step:x?}"
        );
        self.coverage.hit(Mark::OldLedgerRefused);

        if !self.has_loose_ends(shard) && self.dice.chance(0.5) {
            self.trace(format_args!("the newest ledger of shard {shard} is lost"));
            ledger.catch_up(&reports);
            let desk = self.desk(shard);
            let lost_ballot = desk.ledger.last_ballot().max(desk.backups.lost_ballot);
            (desk.ledger, desk.backups) = (ledger, Backups { lost_ballot, ..Backups::default() });
            self.coverage.hit(Mark::LedgerLost);
        }
    }

    /// The ledger in use may be refused only for an order of a lost one, which no member showed when it caught up.
    pub fn catch_up_again(&mut self, shard: ShardId, reports: &[(NodeId, Report)]) {
        assert!(!self.has_loose_ends(shard), "a ledger with unfinished work was refused");
        let desk = self.desk(shard);
        let unseen = desk.ledger.last_ballot() + 1..=desk.backups.lost_ballot;
        desk.ledger.catch_up(reports);
        let is_explained = unseen.contains(&desk.ledger.last_ballot());
        assert!(is_explained, "the newest ledger was taken for an old one");
    }

    /// No member can say what a command that was cut short has left behind.
    fn has_loose_ends(&mut self, shard: ShardId) -> bool {
        let desk = self.desk(shard);
        desk.ledger.is_resetting() || !desk.backups.unvouched.is_empty()
    }
}

fn epochs_of((_, report): &(NodeId, Report)) -> [Option<Epoch>; 2] {
    let remembered = match report.standing {
        Standing::Fenced { intact, .. } => intact,
        standing => standing.serving_epoch(),
    };
    [remembered, Some(report.highest_epoch)]
}
