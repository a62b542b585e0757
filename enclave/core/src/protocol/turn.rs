//! A node's part in letting one copy of the operator's folder give commands at a time.
//!
//! A node forgets its turns when it restarts. A command that has lost its turn finds its numbers outranked.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Micros;

/// A command renews its claim with every poll. This ends the claim of one that is paused or cut off.
pub const TURN_LEASE: Micros = 10_000_000;
/// How far an operator's clock may be from the nodes'.
pub const MOST_CLOCK_ERROR: Micros = 30 * 60_000_000;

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

/// Unix times that each holder of a turn leaves with the nodes, for the next. Each is 0 if there is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dates {
    pub poll: Micros,
    /// The nodes hear this before anything is signed under it.
    pub signature: Micros,
}

pub struct Turns<L> {
    /// Each with its connection and its time.
    granted: Vec<(Claim, L, Micros)>,
    latest_poll: Micros,
    /// By subject.
    latest_signatures: [Micros; 2],
}

impl<L> Default for Turns<L> {
    fn default() -> Self {
        Turns { granted: Vec::new(), latest_poll: 0, latest_signatures: [0; 2] }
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
        self.granted
            .retain(|(_, it, at)| *it != link && now.abs_diff(*at) < TURN_LEASE && is_open(it));
        let is_granted =
            self.granted.iter().all(|(it, ..)| it.subject != claim.subject || *it == claim);
        self.granted.extend(is_granted.then_some((claim, link, now)));
        is_granted
    }

    /// Notes a holder's dates, and returns the latest before them. The next holder signs above those,
    /// and so outranks what this one has saved and not sent, whatever their clocks say.
    pub fn swap_dates(&mut self, subject: Subject, dates: Dates, unix_time: Micros) -> Dates {
        let signature = &mut self.latest_signatures[subject as usize];
        let before = Dates { poll: self.latest_poll, signature: *signature };
        *signature = before.signature.max(dates.signature);
        if dates.poll <= unix_time + MOST_CLOCK_ERROR {
            self.latest_poll = before.poll.max(dates.poll);
        }
        before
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
    fn a_holder_is_told_the_latest_date_that_was_not_far_ahead() {
        let mut turns = Turns::<()>::default();
        let dates = [70, 10, 11 + MOST_CLOCK_ERROR, 80, 0];
        let swap = |poll| turns.swap_dates(ONE.subject, Dates { poll, signature: 0 }, 10).poll;
        assert_eq!(dates.map(swap), [0, 70, 70, 70, 80]);
    }

    #[test]
    fn a_holder_is_told_the_date_of_the_latest_signature_on_its_subject() {
        use Subject::{Cluster, Users};
        let mut turns = Turns::<()>::default();
        let claims = [(Cluster, 70), (Users, 90), (Cluster, 0), (Cluster, 0)];
        let swap = |(it, signature)| turns.swap_dates(it, Dates { poll: 99, signature }, 10);
        assert_eq!(claims.map(swap).map(|it| it.signature), [0, 0, 70, 70]);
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
