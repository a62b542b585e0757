//! Which logins of direct clients have been checked against a quorum's list of users.
//!
//! Any read by a quorum does that for every login from before it began, so a storm of logins costs few.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

#[derive(Default)]
pub(crate) struct Logins {
    made: AtomicU64,
    checked: AtomicU64,
}

impl Logins {
    /// Gives its number.
    pub fn count(&self) -> u64 {
        self.made.fetch_add(1, SeqCst) + 1
    }

    /// To be taken before a read begins, and given to [`Logins::on_read`] once it has been answered.
    pub fn latest(&self) -> u64 {
        self.made.load(SeqCst)
    }

    /// The list that the quorum brought has been published by now, so whoever sees this sees that too.
    pub fn on_read(&self, latest: u64) {
        if !self.is_checked(latest) {
            self.checked.fetch_max(latest, SeqCst);
        }
    }

    pub fn is_checked(&self, login: u64) -> bool {
        self.checked.load(SeqCst) >= login
    }
}
