//! A node that ends each operation at once, and a session with it.

use pawl_core::{Failure, Key, Membership, NodeId, Operation, Outcome, Peeked, ShardId, Tag};
use pawl_resp::{Identity, Replicas, Server, Session, Topology};
use pawl_trust::Access;

/// Passes each piece to a new session. If `is_locked`, the cluster has no user at all.
pub fn serve<'a>(pieces: impl Iterator<Item = &'a [u8]>, is_locked: bool) {
    let access = is_locked.then(|| Access { serial: 1, users: Vec::new() });
    let membership = Membership::counted(&[0, 1, 2], 2).unwrap();
    let mut node = Node { access, membership, tickets: Vec::new(), watches: Vec::new() };
    let (mut session, mut out) = (Session::new(1), Vec::new());

    for piece in pieces {
        session.receive(piece, &mut node, &mut out);
        while !session.is_idle() {
            assert!(!is_locked || node.tickets.is_empty(), "a stranger started an operation");
            out.clear();
            if let Some((ticket, outcome)) = node.tickets.pop() {
                session.complete(ticket, outcome, &mut node, &mut out);
            } else if let Some(ticket) = node.watches.pop() {
                session.follow_up(
                    ticket,
                    (ticket % 2 == 0).then(|| peeked(false)),
                    &node,
                    &mut out,
                );
            } else {
                session.resume(&mut node, &mut out);
            }
        }
        out.clear();
    }
}

fn peeked(is_settling: bool) -> Peeked {
    Peeked {
        epoch: 1,
        membership: 0,
        reading: Default::default(),
        is_settling,
        is_read_only: false,
    }
}

struct Node {
    access: Option<Access>,
    membership: Membership,
    tickets: Vec<(u32, Outcome)>,
    watches: Vec<u32>,
}

impl Replicas for Node {
    fn readable_shard(&self) -> ShardId {
        0
    }

    fn peek(&mut self, shard: ShardId, _: &[u8], wants_value: bool) -> Option<Peeked> {
        (shard != 2).then(|| peeked(wants_value))
    }

    fn watch(&mut self, ticket: u32, _: ShardId, _: Key, _: Tag) {
        self.watches.push(ticket);
    }
}

impl Server for Node {
    fn replicas(&mut self) -> Option<&mut dyn Replicas> {
        Some(self)
    }

    fn submit(&mut self, ticket: u32, shard: ShardId, operation: Operation) {
        assert!(shard < 3, "an operation is for a shard that does not exist");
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

    fn shard_count(&self) -> usize {
        3
    }

    fn identity(&self) -> Identity<'_> {
        Identity::Node(self)
    }

    fn facts(&self) -> Vec<(&'static str, String)> {
        Vec::new()
    }
}

impl Topology for Node {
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
}
