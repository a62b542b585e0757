//! What a node of a race does with the writes of a contested register. A real one does this in its `peers/exchange.rs`.

use std::collections::BTreeMap;

use pawl_core::{
    Call, CallId, CallReply, Coordinator, Forward, Forwarder, HandedOver, Micros, NodeId, OfferId,
    Operation, Outcome, Ticket,
};

use crate::node::Sent;

pub enum Frame {
    Write(Box<Forward>),
    Answer(u64, Outcome),
    Decline(OfferId),
    Call(Box<Call>),
    Reply(CallId, Box<CallReply>),
}

/// Who waits for an outcome, other than a client of this machine.
enum Sender {
    Peer(u64),
    Proxy(CallId),
}

pub struct Forwarding {
    me: NodeId,
    /// The replicas that serve, in order.
    pub writers: Vec<NodeId>,
    pub forwarder: Forwarder,
    pub sent: Vec<(NodeId, Frame)>,
    /// What has come from other machines, by its ticket. Those count down, and the clients' up.
    received: BTreeMap<Ticket, (NodeId, Sender)>,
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
                let ticket = self.take_on(from, Sender::Peer(forward.number));
                coordinator.submit(ticket, 0, forward.write.into(), now, out);
            }
            Frame::Answer(number, outcome) => {
                let offer = self.forwarder.offer_to_answer(number, &outcome);
                let next = self.forwarder.on_answer(from, number, outcome, 0, now);
                let frame = next.map(|it| Frame::Write(it.into())).or(offer.map(Frame::Decline));
                self.sent.extend(frame.map(|it| (from, it)));
            }
            Frame::Decline(offer) => coordinator.on_declined(offer, now, out),
            Frame::Call(_) | Frame::Reply(..) => unreachable!("those are of the proxies"),
        }
    }

    pub fn take_on_call(&mut self, from: NodeId, id: CallId) -> Ticket {
        self.take_on(from, Sender::Proxy(id))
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
        self.forwarder.take_outcomes(&mut outcomes);
        for (ticket, outcome) in outcomes.extract_if(.., |it| it.0 >= self.last_ticket) {
            self.sent.push(match self.received.remove(&ticket).expect("it has one outcome") {
                (to, Sender::Peer(number)) => (to, Frame::Answer(number, outcome)),
                (to, Sender::Proxy(id)) => (to, Frame::Reply(id, CallReply::Ran(outcome).into())),
            });
        }
        outcomes
    }

    fn take_on(&mut self, from: NodeId, sender: Sender) -> Ticket {
        self.last_ticket -= 1;
        self.received.insert(self.last_ticket, (from, sender));
        self.last_ticket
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
