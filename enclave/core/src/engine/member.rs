//! A loop's part in its node's replicas: what reaches them, and what their answers wait for.

use super::{Host, Links, Origin, Step};
use crate::{Checked, Message, Position, Response, ShardId};

/// With a disk that hangs, resent stores would pile up without end.
const MAX_HELD: usize = 65_536;

impl<H: Host, L: Links> Step<'_, H, L> {
    #[inline]
    pub(super) fn serve(&mut self, from: Origin<L::Route>, shard: ShardId, message: &Message) {
        if let Some(refusal) =
            self.host.snapshot().and_then(|own| own.refusal((from.node, from.process), message))
        {
            return self.links.reply(from.route, refusal);
        }
        self.engine.coordinator.overhear(message);
        if self.engine.hints.on_message(from.route, message).is_some() {
            self.send_hints(shard);
        }
        if let Some(response) = self.host.receive(from.node, shard, message) {
            // Another thread may just have learnt a newer list from a witness, and put this replica into service.
            self.follow_access();
            self.respond(from.route, response);
        }
    }

    /// Sends the replies whose records the log has flushed.
    pub fn release_durable(&mut self) {
        let durable = self.host.durable();
        if durable < self.engine.awaited {
            return;
        }
        self.catch_up();
        let mut held = std::mem::take(&mut self.engine.held);
        for (route, response) in held.extract_if(.., |it| it.1.after <= durable) {
            self.answer(route, response.message);
        }
        self.engine.awaited = held.iter().map(|it| it.1.after).min().unwrap_or(Position::MAX);
        self.engine.held = held;
    }

    /// Tells the shard's followers what has settled, and asks to be told of its next news.
    pub fn send_hints(&mut self, shard: ShardId) {
        if self.engine.hints.has(shard, self.now) {
            let hints = self.host.listen(shard, |it| self.engine.hints.take(shard, it));
            hints.into_iter().flatten().for_each(|(route, hint)| self.links.reply(route, hint));
        }
    }

    pub(super) fn release_checked(&mut self) {
        while let Some(Checked { answer: (route, page), has_passed }) =
            self.engine.unchecked.release(&mut self.engine.coordinator, self.host, self.now)
        {
            self.links.reply(route, page.after_late_check(has_passed));
        }
    }

    #[inline]
    fn respond(&mut self, route: L::Route, response: Response) {
        if response.after == 0 || response.after <= self.host.durable() {
            self.answer(route, response.message);
        } else if self.engine.held.len() < MAX_HELD {
            self.engine.awaited = self.engine.awaited.min(response.after);
            self.engine.held.push((route, response));
        }
    }

    #[inline]
    fn answer(&mut self, route: L::Route, message: Message) {
        if message.needs_a_late_check() {
            self.engine.unchecked.hold((route, message), &mut self.engine.coordinator, self.now);
        } else {
            self.links.reply(route, message);
        }
    }
}
