//! What a node of a race does with the writes of a contested register. A real one does this in its `peers/exchange.rs`.

use std::collections::BTreeMap;

use pawl_core::{
    Coordinator, Forward, Forwarder, HandedOver, Micros, NodeId, OfferId, Operation, Outcome,
    Ticket,
};

use crate::node::Sent;

pub enum Frame {
    Write(Box<Forward>),
    Answer(u64, Outcome),
    Decline(OfferId),
}

pub struct Forwarding {
    me: NodeId,
    /// The replicas that serve, in order.
    pub writers: Vec<NodeId>,
    pub forwarder: Forwarder,
    pub sent: Vec<(NodeId, Frame)>,
    /// The peer and the number of each write that has come, by its ticket. Those count down, and the clients' up.
    received: BTreeMap<Ticket, (NodeId, u64)>,
    last_ticket: Ticket,
}

impl Forwarding {
    pub fn new(me: NodeId, deadline: Micros) -> Forwarding {
        let (forwarder, (writers, sent, received)) = (Forwarder::new(deadline), Default::default());
        Forwarding { me, writers, forwarder, sent, received, last_ticket: Ticket::MAX }
    }

    pub fn submit(
        &mut self,
        ticket: Ticket,
        operation: Operation,
        coordinator: &mut Coordinator,
        now: Micros,
        out: &mut Sent,
    ) {
        match (operation, self.peer(now)) {
            (Operation::Write(write), Some(peer)) if coordinator.is_contested(&write, now) => {
                self.forward(HandedOver { ticket, peer, shard: 0, write, began: now })
            }
            (operation, _) => coordinator.submit(ticket, 0, operation, now, out),
        }
    }

    pub fn receive(
        &mut self,
        from: NodeId,
        frame: Frame,
        coordinator: &mut Coordinator,
        now: Micros,
        out: &mut Sent,
    ) {
        match frame {
            Frame::Write(forward) => {
                self.last_ticket -= 1;
                self.received.insert(self.last_ticket, (from, forward.number));
                coordinator.submit(self.last_ticket, 0, forward.write.into(), now, out);
            }
            Frame::Answer(number, outcome) => {
                let offer = self.forwarder.offer_to_answer(number, &outcome);
                let next = self.forwarder.on_answer(from, number, outcome, 0, now);
                let frame = next.map(|it| Frame::Write(it.into())).or(offer.map(Frame::Decline));
                self.sent.extend(frame.map(|it| (from, it)));
            }
            Frame::Decline(offer) => coordinator.on_declined(offer, now, out),
        }
    }

    /// Gives the outcomes of this node's own clients.
    pub fn end_turn(
        &mut self,
        coordinator: &mut Coordinator,
        now: Micros,
        out: &mut Sent,
    ) -> Vec<(Ticket, Outcome)> {
        self.forwarder.tick(now);
        for write in coordinator.hand_over(|_| self.peer(now), now, out) {
            self.forward(write);
        }
        let other_than = |failed, _| self.writers.iter().copied().find(|&it| it != failed);
        let copies = self.forwarder.reroute(other_than, now);
        self.sent.extend(copies.into_iter().map(|(peer, it)| (peer, Frame::Write(it.into()))));

        let mut outcomes = Vec::new();
        coordinator.take_outcomes(&mut outcomes);
        for (ticket, outcome) in outcomes.extract_if(.., |it| it.0 >= self.last_ticket) {
            let (peer, number) = self.received.remove(&ticket).expect("it has one outcome");
            self.sent.push((peer, Frame::Answer(number, outcome)));
        }
        self.forwarder.take_outcomes(&mut outcomes);
        outcomes
    }

    fn peer(&self, now: Micros) -> Option<NodeId> {
        let shunned = self.forwarder.shunned(now);
        self.writers.iter().copied().find(|&it| Some(it) != shunned).filter(|&it| it != self.me)
    }

    fn forward(&mut self, HandedOver { ticket, peer, shard, write, began }: HandedOver) {
        let forward = self.forwarder.submit(ticket, peer, shard, write, 0, began);
        self.sent.extend(forward.map(|it| (peer, Frame::Write(it.into()))));
    }
}
