//! What a direct client and a node say to each other. Its bytes are given by `pawl-resp`.

use crate::{Advice, Key, Micros, NodeId, Operation, Outcome, Period, Route, ShardId};

/// Never used for two operations by one client. Replies repeat it, and may come in any order.
pub type CallId = u64;

/// A node takes only so many calls at a time from one connection. With the largest hashes, that is about 64 MB.
pub const MAX_CALLS: usize = 4_096;

/// A listing has no limit on its length, so a node takes only so many at a time from one connection.
/// This is what four of the longest `PAWL.SCAN`s ask for.
pub const MAX_LISTINGS: usize = 256;

/// Where a client's calls go. Each must reach its node at most once, and only by the connection that
/// was open when it was made. Once that has failed, the client may use the call's id there again.
pub trait Calls {
    fn send(&mut self, to: NodeId, call: Call);
}

impl Calls for Vec<(NodeId, Call)> {
    fn send(&mut self, to: NodeId, call: Call) {
        self.push((to, call));
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Call {
    pub id: CallId,
    pub shard: ShardId,
    /// Of the shard's [`Route`] that the client has. A node that has a newer sends it, and then answers.
    pub edition: u64,
    pub ask: Ask,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Ask {
    /// The node is to answer at once, which shows that it is alive and brings its advice.
    Ping,
    /// The node is to coordinate this, as it would for a Redis client.
    Run(Operation),
    /// What the node has seen of every shard's epoch.
    Epochs,
    /// A call of a later release.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum CallReply {
    Pong,
    Ran(Outcome),
    /// The shard's route, ahead of the reply to a call that named an older one.
    Moved(ShardId, Box<Route>),
    /// Each node's host and client port, once nodes have been added since this connection was last told.
    /// It comes unasked, and ahead of any `Moved`. So a client that has heard of a replica knows where to look for it.
    Addresses(Vec<(String, u16)>),
    /// Ahead of a reply, if the node's advice is not what it last gave on this connection. Until
    /// the first, all is well.
    Advice(Advice),
    /// An epoch that has opened, and an age of 0, for each shard that has left its first. It then comes unasked for
    /// those that enter a new era. It may be out of date, so it ranks no write.
    Epochs(Vec<(ShardId, (Period, Micros))>),
    /// The password of this connection has been revoked, so the node refuses all that it is sent from now on.
    Revoked,
    /// These registers have just settled. It comes unasked, for a few seconds after a follow of the shard.
    Hint(ShardId, Vec<Key>),
    /// The node does not know the call, and has done nothing.
    Unsupported,
    /// A message of a later release, which is skipped.
    Unknown,
}
