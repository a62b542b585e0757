//! The proxy beside a node of a race, and a node's side of its calls.

use std::collections::BTreeMap;

use pawl_client_core::DirectClient;
use pawl_core::{
    Advice, Ask, Call, CallId, CallReply, Micros, NodeId, Operation, Outcome, Settings, Ticket,
};

use super::NODES;

use crate::node::{Node, Sent};

/// The tickets of calls begin here, above those of a node's own clients.
const FIRST_TICKET: Ticket = 1 << 40;

pub enum Frame {
    Call(Box<Call>),
    Reply(CallId, Box<CallReply>),
}

/// The proxies that wait for a node.
#[derive(Default)]
pub struct Callers {
    waiting: BTreeMap<Ticket, (NodeId, CallId)>,
    count: Ticket,
    pub sent: Vec<(NodeId, Frame)>,
}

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

impl Callers {
    pub fn answer(
        &mut self,
        (from, call): (NodeId, Call),
        node: &mut Node,

        settings: &Settings,
        now: Micros,
        out: &mut Sent,
    ) {
        let mut reply = |reply| self.sent.push((from, Frame::Reply(call.id, Box::new(reply))));
        let membership = settings.membership(0);
        if membership.number() > call.edition {
            reply(CallReply::Moved(0, Box::new(membership.into())));
        }
        match call.ask {
            Ask::Ping => reply(CallReply::Pong),
            Ask::Run(operation) => {
                self.count += 1;
                self.waiting.insert(FIRST_TICKET + self.count, (from, call.id));
                node.submit((FIRST_TICKET + self.count, 0, operation), now, out);
            }
            Ask::Epochs | Ask::Unknown => {}
        }
    }

    /// Takes the calls' outcomes out of `outcomes`, and sends them.
    pub fn reply(&mut self, outcomes: &mut Vec<(Ticket, Outcome)>) {
        for (ticket, outcome) in outcomes.extract_if(.., |it| it.0 >= FIRST_TICKET) {
            let (to, id) = self.waiting.remove(&ticket).expect("it has one outcome");
            self.sent.push((to, Frame::Reply(id, CallReply::Ran(outcome).into())));
        }
    }
}
