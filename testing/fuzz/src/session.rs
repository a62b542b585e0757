//! A node or a proxy that ends each operation at once, and a session with it.

use std::sync::Arc;

use pawl_core::{
    Advice, Condition, Failure, Key, Membership, NodeId, Operation, Outcome, ShardId,
};
use pawl_resp::{
    CommandOutline, Diagnostics, HotKey, Identity, Replicas, Server, Session, SlowCommand, Topology,
};
use pawl_trust::{Access, PasswordHash, Role, User};

/// What every listing holds.
pub const KEYS: [&[u8]; 7] = [b"", b"a", b"a*", b"a\\b", b"ab", b"b?[", b"{a}b"];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// Anyone may do anything.
    Open,
    /// The cluster has no user at all.
    Locked,
    /// The client has logged in as a user who may only read, and only keys that begin with `a`.
    Restricted,
    Proxy,
    /// It has reached no node yet, so it knows of no shard.
    UnconnectedProxy,
}

/// Passes each piece to a new session, and returns the replies to the last.
pub fn serve<'a>(pieces: impl Iterator<Item = &'a [u8]>, kind: Kind) -> Vec<u8> {
    let reader = User {
        name: "reader".into(),
        role: Role::Reader,
        prefixes: ["a".into()].into(),
        password: PasswordHash::of(b"secret"),
        previous_password: None,
    };
    let (access, login): (_, &[u8]) = match kind {
        Kind::Locked => (Some(Access::default()), b""),
        Kind::Restricted => (Some(Access { users: vec![reader], ..Access::default() }), b"AUTH secret\r\n"),
        _ => (None, b""),
    };
    let membership = Membership::counted(&[0, 1, 2], 2).unwrap();
    let advice = Arc::new(Advice::from_iter([(1, Condition::AWAY)]));
    let mut node =
        Node { kind, access, membership, advice, tickets: Vec::new(), watch: None };
    let (mut session, mut out) = (Session::new(1), Vec::new());

    for piece in [login].into_iter().chain(pieces) {
        out.clear();
        session.receive(piece, &mut node, &mut out);
        while !session.is_idle() {
            out.clear();
            if let Some((ticket, outcome)) = node.tickets.pop() {
                session.complete(ticket, outcome, &mut node, &mut out);
            } else if let Some(answer) = node.watch.take() {
                session.end_watch(Ok(answer), &mut node, &mut out);
            } else {
                session.resume(&mut node, &mut out);
            }
        }
    }
    out
}

struct Node {
    kind: Kind,
    access: Option<Access>,
    membership: Membership,
    advice: Arc<Advice>,
    tickets: Vec<(u32, Outcome)>,
    watch: Option<pawl_core::WatchAnswer>,
}

impl Node {
    fn is_proxy(&self) -> bool {
        matches!(self.kind, Kind::Proxy | Kind::UnconnectedProxy)
    }

    fn assert_exists(&self, shard: ShardId) {
        assert!(usize::from(shard) < self.shard_count(), "there is no such shard");
    }

    fn assert_may_read(&self, key: &[u8]) {
        assert!(self.kind != Kind::Locked, "a stranger read a register");
        assert!(self.kind != Kind::Restricted || key.starts_with(b"a"), "a user left its prefix");
    }
}

impl Replicas for Node {
    fn check_of_logins(&self) -> Operation {
        Operation::Read { key: Key::new(&[1; 16]) }
    }

    fn map(&self) -> Arc<pawl_resp::ClientMap> {
        pawl_resp::ClientMap::of(self).into()
    }

    fn readable_shard(&self) -> ShardId {
        0
    }

    fn advice(&self) -> &Arc<Advice> {
        &self.advice
    }

    fn epochs(&self, _: Option<u64>) -> (Vec<(ShardId, pawl_core::Period)>, u64) {
        (vec![(0, pawl_core::Period::FIRST)], 0)
    }

    fn on_direct_login(&mut self) {
        assert!(self.kind != Kind::Locked, "a stranger logged in");
    }
}

impl Server for Node {
    fn replicas(&mut self) -> Option<&mut dyn Replicas> {
        if self.is_proxy() { None } else { Some(self) }
    }

    fn refuse_as_unconnected(&mut self) -> Option<String> {
        (self.kind == Kind::UnconnectedProxy).then(|| "no node answers".into())
    }

    fn submit(&mut self, ticket: u32, shard: ShardId, operation: Operation) {
        self.assert_exists(shard);
        match &operation {
            // A welcome or a password's refusal begins with this read, whose value is not shown.
            read if *read == self.check_of_logins() => {}
            _ if self.kind == Kind::Locked => panic!("a stranger started an operation"),
            Operation::Read { key } => self.assert_may_read(key),
            write if write.is_write() => assert!(self.kind != Kind::Restricted, "a reader wrote"),
            _ => {}
        }
        let outcome = match operation {
            _ if shard == 2 => Outcome::Failed(Failure::Overloaded),
            Operation::Read { .. } if shard == 1 => Outcome::Failed(Failure::Lost),
            Operation::Read { .. } => Outcome::Read(None),
            Operation::Write(write) if write.only_seeks_epoch() => Outcome::Epoch(1.into()),
            Operation::Write(write) if matches!(write.command, pawl_core::Command::Put(_)) => Outcome::Written { existed: true },
            Operation::Write(_) => Outcome::Changed { count: 1, old: None },
            Operation::Inspect { .. } => Outcome::Inspected { record: None, user: None },
            Operation::Follow(follow) => Outcome::Followed(Box::new(pawl_core::Followed { bookmarks: follow.bookmarks, keys: Some(KEYS.map(Key::new).into()) })),
            Operation::List { .. } => Outcome::Listed(KEYS.map(Key::new).into_iter().collect()),
        };
        self.tickets.push((ticket, outcome));
    }

    fn begin_watch(&mut self, request: pawl_resp::WatchRequest) -> Result<(), pawl_resp::Refusal> {
        assert!((1..=pawl_resp::MAX_KEYS).contains(&request.keys.len()));
        let change = |(shard, key, _): (ShardId, Key, _)| {
            self.assert_exists(shard);
            self.assert_may_read(&key);
            let change = pawl_core::Change { key, cursor: pawl_core::Cursor::of(None), record: None };
            if shard == 2 { Err((shard, Failure::NoQuorum)) } else { Ok(change) }
        };
        self.watch = Some(request.keys.into_iter().map(change).collect());
        Ok(())
    }

    fn shed(&mut self) -> bool {
        self.tickets.len() >= 8
    }

    fn access(&self) -> Option<&Access> {
        self.access.as_ref()
    }

    fn shard_count(&self) -> usize {
        if self.kind == Kind::UnconnectedProxy { 0 } else { 3 }
    }

    fn identity(&self) -> Identity<'_> {
        if self.is_proxy() {
            Identity::Proxy { host: "localhost", port: 6379 }
        } else {
            Identity::Node(self)
        }
    }

    fn facts(&self) -> Vec<(&'static str, String)> {
        Vec::new()
    }

    fn diagnostics(&self) -> Option<&dyn Diagnostics> {
        if self.is_proxy() { Some(self) } else { None }
    }
}

impl Diagnostics for Node {
    fn slow_commands(&self) -> Vec<SlowCommand> {
        let (key, client_name) = (Key::new(&[b'\n'; 200]), "".into());
        let command = CommandOutline { name: "mget", key, other_keys: 1, client_address: None, client_name };
        vec![SlowCommand { id: 0, unix_seconds: 1, took: 2, command, route: "asked no node".into() }; 3]
    }

    fn forget_slow_commands(&self) {}

    fn slow_threshold(&self) -> i64 {
        -1
    }

    fn set_slow_threshold(&self, _: i64) {}

    fn hot_keys(&self) -> Vec<HotKey> {
        KEYS.map(|key| HotKey { key: Key::new(key), per_second: 1, percent: 14 }).into()
    }
}

impl Topology for Node {
    fn node_count(&self) -> usize {
        3
    }

    fn this_node(&self) -> NodeId {
        0
    }

    fn membership(&self, shard: ShardId) -> &Membership {
        self.assert_exists(shard);
        &self.membership
    }

    fn is_live(&self, node: NodeId) -> bool {
        node != 1
    }

    fn client_address(&self, node: NodeId) -> (String, u16) {
        ("localhost".to_owned(), node)
    }
}
