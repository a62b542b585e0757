//! Which node and which loop coordinate a write, and both ends of one that is [forwarded](crate::Forwarder).

use std::cmp::Reverse;

use super::{Host, Links, Origin, Step};
use crate::{
    Failure, Forward, HandedOver, Message, NodeId, Outcome, Relay, SLOW_ROUND, ShardId, Ticket,
    Write,
};

/// Marks the coordinator's tickets for the writes that were forwarded to it. No client's ticket has this bit.
const RELAYED: Ticket = 1 << 63;

impl<H: Host, L: Links> Step<'_, H, L> {
    /// The node to forward a write to, if this loop is not to coordinate it. That is this node itself, if the key's
    /// writes are in another of its loops.
    pub(super) fn peer_for(&mut self, shard: ShardId, write: &Write) -> Option<NodeId> {
        let (me, has_room) = (self.engine.node, self.engine.forwarder.has_room());
        let peer = if has_room && self.engine.coordinator.is_contested(write, self.now) {
            self.host.first_writer(shard, self.engine.forwarder.shunned(self.now))
        } else {
            let peers = self.host.better_writers(shard).into_iter();
            // What waits for a dial may be dropped.
            let best = peers
                .min_by_key(|&(peer, prospect)| Reverse((prospect, self.links.has_link(peer))));
            best.map(|(peer, _)| peer)
        };
        peer.filter(|&it| it != me)
            .or_else(|| (has_room && self.home_of(write) != self.engine.number).then_some(me))
    }

    /// Forwards the writes that keep being outbid here, and those that their peers have failed.
    pub(super) fn redirect_writes(&mut self) {
        let (forwarder, me, now) = (&self.engine.forwarder, self.engine.node, self.now);
        let peer_for = |shard| {
            let peer = self.host.first_writer(shard, forwarder.shunned(now));
            peer.filter(|&it| forwarder.has_room() && it != me)
        };
        for HandedOver { ticket, peer, shard, write, began } in
            self.engine.coordinator.hand_over(peer_for, now, self.links)
        {
            let version = self.engine.announced_version;
            let forward = self.engine.forwarder.submit(ticket, peer, shard, write, version, began);
            self.forward(peer, forward);
        }
        let other_than = |failed, shard| self.host.first_writer(shard, Some(failed));
        for (peer, forward) in self.engine.forwarder.reroute(other_than, now) {
            self.forward(peer, Some(forward));
        }
    }

    pub(super) fn forward(&mut self, peer: NodeId, forward: Option<Forward>) {
        if let Some(forward) = forward {
            // The peer can compare versions only once it knows all that this node does.
            self.follow_access();
            self.links.send(peer, Message::Relay(Relay::Write(Box::new(forward))));
        }
    }

    pub(super) fn on_relay(&mut self, from: Origin<L::Route>, relay: Relay) {
        let home = match &relay {
            Relay::Write(forward) => self.home_of(&forward.write),
            Relay::Decline(offer) => self.loop_named(offer.coordinator()),
            Relay::Outcome(..) => self.engine.number,
        };
        let is_here = home == self.engine.number;
        match if is_here { Some(relay) } else { self.links.pass_on(home, from, relay) } {
            Some(Relay::Write(forward)) => self.take_on(from, *forward),
            Some(Relay::Outcome(number, outcome)) => self.on_outcome(from.node, number, *outcome),
            Some(Relay::Decline(offer)) => {
                self.engine.coordinator.on_declined(*offer, self.now, self.links)
            }
            None => {}
        }
    }

    /// Takes the outcomes of the forwarded writes out of `outcomes`, and sends them.
    pub(super) fn answer_relayed(&mut self, outcomes: &mut Vec<(Ticket, Outcome)>) {
        if self.engine.relayed.is_empty() {
            return;
        }
        for (ticket, outcome) in outcomes.extract_if(.., |(it, _)| *it & RELAYED != 0) {
            let (route, number) = self.engine.relayed.remove((ticket ^ RELAYED) as usize);
            self.host.on_relayed_outcome(ticket, &outcome);
            self.links.reply(route, Message::Relay(Relay::Outcome(number, Box::new(outcome))));
        }
    }

    /// An acceptance goes to the loop of its offer. Any other would take it for a new write, which would then wait
    /// behind the offer.
    fn home_of(&mut self, write: &Write) -> u16 {
        let Some((homes, _)) = self.host.key_homes() else { return self.engine.number };
        if let Some(offer) = write.accepts() {
            return self.loop_named(offer.coordinator());
        }
        let is_slow = self.engine.coordinator.has_rivals(&write.key, self.now);
        let span = if is_slow { self.engine.settings.deadline } else { SLOW_ROUND };
        homes.claim(&write.key, self.engine.number, span, self.now)
    }

    /// The offer may be of an earlier process, which had more loops.
    fn loop_named(&self, number: u16) -> u16 {
        self.host.key_homes().map_or(self.engine.number, |(_, loops)| number % loops)
    }

    /// A forwarded write is treated as a client's would be, but is not forwarded again.
    fn take_on(&mut self, from: Origin<L::Route>, forward: Forward) {
        let Forward { number, shard, access_version, write } = forward;
        let ticket = RELAYED | self.engine.relayed.insert((from.route, number)) as Ticket;
        self.host.on_relayed(ticket, from.node, &write);
        let is_sound =
            usize::from(shard) < self.engine.settings.memberships.len() && write.relayed.is_some();
        let refusal = if is_sound && (from.node == self.engine.node || !self.host.is_stopping()) {
            self.refusal(shard, true, access_version)
        } else {
            Some(Failure::NoQuorum)
        };
        match refusal {
            Some(failure) => self.engine.refused.push((ticket, Outcome::Failed(failure))),
            None => {
                self.engine.coordinator.submit(ticket, shard, write.into(), self.now, self.links)
            }
        }
    }

    fn on_outcome(&mut self, from: NodeId, number: u64, outcome: Outcome) {
        let (forwarder, round_trip) = (&mut self.engine.forwarder, self.links.distance_to(from));
        let offer = forwarder.offer_to_answer(number, &outcome);
        match (forwarder.on_answer(from, number, outcome, round_trip, self.now), offer) {
            (None, Some(offer)) => {
                self.links.send(from, Message::Relay(Relay::Decline(Box::new(offer))))
            }
            (again, _) => self.forward(from, again),
        }
    }
}
