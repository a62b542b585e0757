//! A node's part in letting one copy of the operator's folder give commands at a time.
//!
//! A node forgets its turns when it restarts. A command that has lost its turn finds its numbers outranked.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Micros;

/// A command renews its claim with every poll. This ends the claim of one that is paused or cut off.
pub const TURN_LEASE: Micros = 10_000_000;

/// Each has a turn of its own, so that a revocation never waits for a move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Subject {
    /// The manifest and the ledgers.
    Cluster,
    Users,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    pub subject: Subject,
    /// Names one copy of the operator's folder. Its commands share a turn, since they lock its files.
    pub folder: u64,
}

/// The claims that have been granted, each with its connection and its time.
pub struct Turns<L>(Vec<(Claim, L, Micros)>);

impl<L> Default for Turns<L> {
    fn default() -> Self {
        Turns(Vec::new())
    }
}

impl<L: PartialEq> Turns<L> {
    /// Grants or renews a turn, unless another folder has a recent claim by a connection that is still open.
    pub fn claim(
        &mut self,
        claim: Claim,
        link: L,
        now: Micros,
        is_open: impl Fn(&L) -> bool,
    ) -> bool {
        self.0.retain(|(_, it, at)| *it != link && now.abs_diff(*at) < TURN_LEASE && is_open(it));
        let is_granted = self.0.iter().all(|(it, ..)| it.subject != claim.subject || *it == claim);
        self.0.extend(is_granted.then_some((claim, link, now)));
        is_granted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ONE: Claim = Claim { subject: Subject::Cluster, folder: 1 };
    const OTHER: Claim = Claim { folder: 2, ..ONE };

    #[test]
    fn a_turn_lasts_until_every_command_of_its_folder_has_hung_up() {
        let mut turns = Turns::default();
        assert!(turns.claim(ONE, "move", 0, |_| true) && turns.claim(ONE, "add", 0, |_| true));
        assert!(turns.claim(Claim { subject: Subject::Users, ..OTHER }, "revoke", 0, |_| true));
        assert!(!turns.claim(OTHER, "stop", 0, |&link| link != "add"));
        assert!(turns.claim(OTHER, "stop", 0, |&link| link == "stop"));
        assert!(!turns.claim(ONE, "again", 0, |_| true));
    }

    #[test]
    fn a_turn_lapses_unless_it_is_renewed() {
        let mut turns = Turns::default();
        assert!(
            turns.claim(ONE, "a", 0, |_| true) && turns.claim(ONE, "a", TURN_LEASE - 1, |_| true)
        );
        assert!(!turns.claim(OTHER, "b", TURN_LEASE, |_| true));
        assert!(turns.claim(OTHER, "b", 2 * TURN_LEASE, |_| true));
    }
}
