//! The requests that one link has taken, and has brought no reply to.
//!
//! A coordinator cannot tell a slow request from a lost one, so it sends it again. But an open link loses nothing. On a
//! narrow one each copy would make the next request late, and the queue would outlast the load that began it.

use hashbrown::HashSet;
use pawl_core::{Answer, DEADLINE, Message, Micros, Request, RoundId};

/// A peer that has too many replies waiting drops some, so nothing is remembered for long.
const GENERATION: Micros = DEADLINE;

#[derive(Clone, Default)]
pub(crate) struct OwedReplies {
    /// Those of this generation, and of the last.
    rounds: [HashSet<RoundId>; 2],
    ages_at: Micros,
}

impl OwedReplies {
    /// For each message that is to be sent. False if it is a copy of a request that is still owed a reply.
    pub fn admit(&mut self, message: &Message, now: Micros) -> bool {
        let Message::Request { round, request, .. } = message else { return true };
        // A confirmation is short, and a write would be left in doubt if its dropped reply were not asked for again.
        // A listing asks again only for a page that it knows to be lost.
        if matches!(request, Request::Confirm { .. } | Request::List { .. }) {
            return true;
        }
        if now >= self.ages_at {
            self.ages_at = now + GENERATION;
            self.rounds = [HashSet::new(), std::mem::take(&mut self.rounds[0])];
        }
        !self.rounds[1].contains(round) && self.rounds[0].insert(*round)
    }

    pub fn on_received(&mut self, message: &Message) {
        if let Message::Reply { round, reply } = message
            && !matches!(reply, Ok((_, Answer::Confirmed)))
            && !self.rounds[0].remove(round)
        {
            self.rounds[1].remove(round);
        }
    }
}

#[cfg(test)]
mod tests {
    use pawl_core::{Key, Parent, Record, Refusal, Tag};

    use super::*;

    #[test]
    fn a_request_is_sent_again_only_after_its_reply_or_a_long_time() {
        let (key, limits) = (Key::new(b"key"), Default::default());
        let record = Record::new(&key, Tag::NONE, None);
        for request in [
            Request::Store { epoch: 1, record, parent: Parent::None, limits },
            Request::Read { key: key.clone(), have: Tag::NONE },
            Request::Query { key, version: 0, size_bytes: 0, prepare: None },
            Request::Follow { since: None, interest: Default::default(), wants_hints: false },
        ] {
            let ask = |round| Message::Request {
                round,
                shard: 0,
                membership: 0,
                request: request.clone(),
            };
            let mut owed = OwedReplies::default();
            assert_eq!([1, 2, 1].map(|it| owed.admit(&ask(it), 0)), [true, true, false]);
            owed.on_received(&Message::Reply { round: 1, reply: Err(Refusal::Recovering) });
            assert_eq!([1, 2].map(|it| owed.admit(&ask(it), GENERATION)), [true, false]);
            assert!(owed.admit(&ask(2), 2 * GENERATION));
        }
    }
}
