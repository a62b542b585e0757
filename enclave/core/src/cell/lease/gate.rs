//! What a process may handle and answer, given the state of its lease.

use super::Check;
use crate::{Message, Micros, Refusal};

/// When a process may act, by its own clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Term {
    /// By then the lease of every earlier life of its node has ended.
    pub opens_at: Micros,
    pub ends_at: Micros,
    /// The latest check that has begun, and the latest that has passed.
    pub begun: Check,
    pub passed: Check,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gate {
    /// Until then none of its members serves: they obey no order and finish no recovery.
    pub has_opened: bool,
    pub is_leased: bool,
    pub(crate) passed: Check,
}

impl Term {
    /// Of every process in a cluster without leases.
    pub const ENDLESS: Term =
        Term { opens_at: 0, ends_at: Micros::MAX, begun: 0, passed: Check::MAX };
    pub(super) const NOT_BEGUN: Term =
        Term { opens_at: Micros::MAX, ends_at: 0, begun: 0, passed: 0 };
    pub(super) const OVER: Term = Term { opens_at: 0, ends_at: 0, begun: 0, passed: 0 };

    pub fn gate(self, now: Micros) -> Gate {
        Gate {
            has_opened: self.opens_at <= now,
            is_leased: now < self.ends_at,
            passed: self.passed,
        }
    }

    /// The check that an answer must wait for, if it was made before this term was taken. `None` without leases.
    pub fn next_check(self) -> Option<Check> {
        (self.passed != Check::MAX).then_some(self.begun + 1)
    }
}

impl Gate {
    pub fn is_open(self) -> bool {
        self.has_opened && self.is_leased
    }

    pub fn ends_wait_for(self, check: Check) -> bool {
        check <= self.passed || !self.is_leased
    }

    /// What to send back in place of handling a request, so that its sender turns elsewhere at once. A replaced
    /// sender's store must not land, since a revocation drains only the latest processes.
    #[inline]
    pub fn refusal(self, message: &Message, is_from_latest: bool) -> Option<Message> {
        let &Message::Request { round, .. } = message else { return None };
        // Before that the member refuses for itself, and can say whether its shard has halted.
        (self.has_opened && !(self.is_leased && is_from_latest))
            .then_some(Message::Reply { round, reply: Err(Refusal::Recovering) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Key, Request, Tag};

    #[test]
    fn a_request_is_refused_once_the_lease_has_ended() {
        let request = Request::Read { key: Key::new(b"key"), have: Tag::NONE };
        let message =
            Message::Request { round: Default::default(), shard: 0, membership: 0, request };
        let term = Term { ends_at: 10, ..Term::OVER };
        assert_eq!(
            [9, 10].map(|now| term.gate(now).refusal(&message, true).is_some()),
            [false, true]
        );
    }
}
