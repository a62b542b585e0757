//! Which logins of direct clients have been checked against a quorum's list of users, and until when.
//!
//! Any read by a quorum does that for every login from before it began, so a storm of logins costs few.
//! The check lapses, since a node that is cut off would otherwise never learn of a revocation.
//!
//! A host can slow that clock, and a revocation cannot wait for a node that is retired or replaced. So where no
//! lease's check ends such a process's answers, each reply to a peek waits for a read that began after it was made.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use crate::{Check, Gate, INTERVAL, Key, Micros, Operation};

/// A node answers peeks only for this long after it began a read that a quorum answered, and a
/// revocation waits this out. It is longer than any read takes.
pub const LOGIN_LEASE: Micros = 3_000_000;
/// Early enough that one renewal can fail, and no peek has to wait.
const RENEWAL_INTERVAL: Micros = LOGIN_LEASE / 3;

#[derive(Default)]
pub struct Logins {
    key: [u8; 16],
    made: AtomicU64,
    checked: AtomicU64,
    /// When the read began that last renewed the lease.
    leased_at: AtomicU64,
    renew_at: AtomicU64,
}

impl Logins {
    /// `entropy` must be freshly drawn at random.
    pub fn new(entropy: u128) -> Logins {
        Logins { key: entropy.to_le_bytes(), ..Logins::default() }
    }

    /// A read whose only use is its quorum. A write that an outage catches leaves its register unreadable,
    /// and with it every login and peek. So the key is one that no user can know.
    pub fn check(&self) -> Operation {
        Operation::Read { key: Key::new(&self.key) }
    }

    /// Gives its number.
    pub fn count(&self) -> u64 {
        self.made.fetch_add(1, SeqCst) + 1
    }

    /// To be taken before a read begins, and given to [`Logins::on_read`] once it has been answered.
    pub fn latest(&self) -> u64 {
        self.made.load(SeqCst)
    }

    /// The list that the quorum brought has been published by now, so whoever sees this sees that too.
    pub fn on_read(&self, latest: u64, began: Micros) {
        if !self.is_checked(latest) {
            self.checked.fetch_max(latest, SeqCst);
        }
        // Every worker's every read comes here, so few of them write.
        if began >= self.leased_at.load(SeqCst) + INTERVAL {
            self.leased_at.fetch_max(began, SeqCst);
            self.renew_at.fetch_max(began + RENEWAL_INTERVAL, SeqCst);
        }
    }

    pub fn is_checked(&self, login: u64) -> bool {
        self.checked.load(SeqCst) >= login
    }

    /// What a reply that has just been made must wait for. A read passes that if it begins after a [`Logins::count`].
    pub fn next_check(&self) -> Check {
        self.latest() + 1
    }

    /// For those replies. They are given up once no read is under way that could check them.
    pub fn gate(&self, is_reading: bool) -> Gate {
        Gate { has_opened: true, is_leased: is_reading, passed: self.checked.load(SeqCst) }
    }

    pub fn is_leased(&self, now: Micros) -> bool {
        now < self.leased_at.load(SeqCst) + LOGIN_LEASE
    }

    /// Whether the caller is the one to make a read that renews the lease.
    pub fn claim_renewal(&self, now: Micros) -> bool {
        let put_off = |at| (now >= at).then_some(now + RENEWAL_INTERVAL);
        self.renew_at.fetch_update(SeqCst, SeqCst, put_off).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Micros = 100 * LOGIN_LEASE;

    #[test]
    fn no_two_processes_check_by_the_same_key() {
        assert_ne!(Logins::new(1).check(), Logins::new(2).check());
    }

    #[test]
    fn a_read_checks_only_the_logins_from_before_it_began() {
        let logins = Logins::default();
        let (earlier, latest, later) = (logins.count(), logins.latest(), logins.count());
        logins.on_read(latest, START);
        assert!(logins.is_checked(earlier) && !logins.is_checked(later));
    }

    #[test]
    fn a_reply_leaves_only_after_a_read_that_began_later() {
        let (logins, mut held) = (Logins::default(), crate::Unchecked::default());
        let earlier = logins.count();
        held.hold(logins.next_check(), ());
        let later = logins.count();
        let verdict =
            |is_reading| held.clone().release(logins.gate(is_reading)).map(|it| it.has_passed);
        logins.on_read(earlier, START);
        assert_eq!([verdict(true), verdict(false)], [None, Some(false)]);
        logins.on_read(later, START);
        assert_eq!(verdict(false), Some(true));
    }

    #[test]
    fn the_lease_runs_from_when_the_read_began_and_one_caller_renews_it() {
        let logins = Logins::default();
        assert!(!logins.is_leased(START));
        logins.on_read(0, START);
        assert!(
            logins.is_leased(START + LOGIN_LEASE - 1) && !logins.is_leased(START + LOGIN_LEASE)
        );
        let due = START + RENEWAL_INTERVAL;
        assert_eq!([due - 1, due, due].map(|now| logins.claim_renewal(now)), [false, true, false]);
    }
}
