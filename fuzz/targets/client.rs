//! A client's bytes, in pieces of any size, through the parser and a whole session.

#![no_main]

use libfuzzer_sys::fuzz_target;
use pawl_core::{Failure, Membership, NodeId, Operation, Outcome, ShardId};
use pawl_resp::{Server, Session, client::parse_reply};
use pawl_trust::Access;

fuzz_target!(|input: &[u8]| {
    let [setting, input @ ..] = input else { return };
    let access = (setting & 1 == 1).then(|| Access { serial: 1, users: Vec::new() });
    let is_locked = access.is_some();
    let membership = Membership::counted(&[0, 1, 2], 2).unwrap();
    let (mut node, mut session, mut out) =
        (Node { access, membership, tickets: Vec::new() }, Session::new(1), Vec::new());

    for piece in input.chunks(1 << (setting >> 4)) {
        session.receive(piece, &mut node, &mut out);
        while !session.is_idle() {
            assert!(!is_locked || node.tickets.is_empty(), "a stranger started an operation");
            out.clear();
            match node.tickets.pop() {
                Some((ticket, outcome)) => session.complete(ticket, outcome, &mut node, &mut out),
                None => session.resume(&mut node, &mut out),
            }
        }
        out.clear();
    }
    // Pawl's own tools parse what a node sends them.
    parse_reply(input).ok();
});

struct Node {
    access: Option<Access>,
    membership: Membership,
    tickets: Vec<(u32, Outcome)>,
}

impl Server for Node {
    fn submit(&mut self, ticket: u32, shard: ShardId, operation: Operation) {
        let outcome = match operation {
            _ if shard == 2 => Outcome::Failed(Failure::Overloaded),
            Operation::Read { .. } if shard == 1 => Outcome::Failed(Failure::Lost),
            Operation::Read { .. } => Outcome::Read(None),
            Operation::Write { .. } => Outcome::Written { existed: true },
            Operation::List { .. } => Outcome::Listed(Vec::new()),
        };
        self.tickets.push((ticket, outcome));
    }

    fn shed(&mut self) -> bool {
        self.tickets.len() >= 8
    }

    fn access(&self) -> Option<&Access> {
        self.access.as_ref()
    }

    fn on_wrong_password(&mut self) {}

    fn shard_count(&self) -> usize {
        3
    }

    fn node_count(&self) -> usize {
        3
    }

    fn this_node(&self) -> NodeId {
        0
    }

    fn membership(&self, _: ShardId) -> &Membership {
        &self.membership
    }

    fn is_live(&self, node: NodeId) -> bool {
        node != 1
    }

    fn client_address(&self, node: NodeId) -> (String, u16) {
        ("localhost".to_owned(), node)
    }

    fn facts(&self) -> Vec<(&'static str, String)> {
        Vec::new()
    }
}
