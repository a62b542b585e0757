//! How a record of a revoked password spreads in a shard that is safe against clones.
//!
//! A replaced process may hold such a record, which no [clearing](crate::cell::clearing) has seen. A store does not show
//! which life sent it, but a page does. So a member takes the record from no store. It refuses, and copies
//! from the sender instead. If the sender is that member's latest life, its next store finds the record there.

use super::{Replica, State};
use crate::{Message, NodeId, PasswordId, Record, Refusal, Request, Response};

impl Replica {
    /// Comes before [`Replica::receive`], and takes its place if it gives a response.
    pub fn refuse_revoked(
        &mut self,
        from: NodeId,
        message: &Message,
        is_revoked: impl FnOnce(PasswordId) -> bool,
    ) -> Option<Response> {
        let Message::Request { round, request: Request::Store { record, .. }, .. } = message else {
            return None;
        };
        let State::Serving(serving) = &mut self.state else { return None };
        let is_suspect = serving.lives.is_some() && is_revoked(record.authorship().password);
        if !is_suspect || serving.has_settled(record) {
            return None;
        }
        // Whoever finishes a record and is outbid stores its value again under a new tag, and may do so many times.
        // So does a write that changes nothing.
        if serving.table().get(record.key()).is_some_and(|it| is_same_write(&it.newest(), record)) {
            return None;
        }
        if from != self.me.node && self.membership.contains(from) {
            serving.catch_up_with = Some(from);
        }
        let message = Message::Reply { round: *round, reply: Err(Refusal::Outdated) };
        Some(Response { message, after: 0 })
    }
}

fn is_same_write(one: &Record, other: &Record) -> bool {
    let terms = |it: &Record| (it.authorship(), it.tag().version, it.kind());
    terms(one) == terms(other) && one.value() == other.value()
}
