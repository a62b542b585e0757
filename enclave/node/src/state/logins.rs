//! What a node keeps for its clients' logins.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pawl_core::{Key, Operation};

pub(crate) struct Logins {
    key: [u8; 16],
    has_had_the_library: AtomicBool,
}

impl Logins {
    /// `entropy` must be freshly drawn at random.
    pub fn new(entropy: u128) -> Logins {
        Logins { key: entropy.to_le_bytes(), has_had_the_library: AtomicBool::new(false) }
    }

    /// A read whose only use is its quorum, which brings the latest list of users. A write that an outage catches
    /// leaves its register unreadable, and with it every login. So the key is one that no user can know.
    pub fn check(&self) -> Operation {
        Operation::Read { key: Key::new(&self.key) }
    }

    /// True only once.
    pub fn is_first_of_the_library(&self) -> bool {
        !self.has_had_the_library.swap(true, Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_two_processes_check_by_the_same_key() {
        assert_ne!(Logins::new(1).check(), Logins::new(2).check());
    }
}
