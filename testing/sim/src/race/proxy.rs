//! The proxy beside a node of a race, and a node's side of its calls.

use pawl_client_core::DirectClient;
use pawl_core::{
    Advice, Ask, Call, CallReply, Micros, NodeId, Operation, Outcome, Settings, Ticket,
};

use super::NODES;
use super::forwarding::{Forwarding, Frame};
use crate::node::{Node, Sent};

pub struct Proxy {
    pub client: DirectClient,
    pub calls: Vec<(NodeId, Call)>,
}

impl Proxy {
    /// It is connected to every node.
    pub fn new(settings: &Settings, entropy: u64, now: Micros) -> Proxy {
        let mut client = DirectClient::new(settings.memberships.clone(), entropy);
        for node in 0..NODES {
            client.on_connected(node);
            client.on_welcome(node, Advice::default(), now);
        }
        Proxy { client, calls: Vec::new() }
    }

    pub fn submit(&mut self, ticket: Ticket, operation: Operation, now: Micros) {
        self.client.submit(ticket, 0, operation, now, &mut self.calls);
    }

    pub fn end_turn(&mut self, outcomes: &mut Vec<(Ticket, Outcome)>, now: Micros) {
        self.client.tick(now, &mut self.calls);
        self.client.before_sending();
        self.client.take_outcomes(outcomes);
    }
}

pub fn answer(
    (from, call): (NodeId, Call),
    node: &mut Node,
    forwarding: &mut Forwarding,
    settings: &Settings,
    now: Micros,
    out: &mut Sent,
) {
    let mut reply = |reply| forwarding.sent.push((from, Frame::Reply(call.id, Box::new(reply))));
    let membership = settings.membership(0);
    if membership.number() > call.edition {
        reply(CallReply::Moved(0, Box::new(membership.into())));
    }
    match call.ask {
        Ask::Ping => reply(CallReply::Pong),
        Ask::Run(operation) => {
            let ticket = forwarding.take_on_call(from, call.id);
            forwarding.submit(ticket, operation, &mut node.coordinator, now, out);
        }
        Ask::Epochs => {}
    }
}
