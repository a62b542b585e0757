//! What a direct client and a node say to each other.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Advice, Key, Membership, MembershipNumber, Micros, NodeId, Operation, Outcome, Period, Reading,
    Record, ShardId,
};

/// Never used for two operations by one client. Replies repeat it, and may come in any order.
pub type CallId = u64;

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

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Call {
    pub id: CallId,
    pub shard: ShardId,
    /// The one that the client has. A node that has a newer sends it, and then answers.
    pub membership: MembershipNumber,
    pub ask: Ask,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Ask {
    /// What the node's own replica says of a register. That alone proves nothing. A large value is
    /// left out unless it is wanted.
    Peek { key: Key, wants_value: bool },
    /// The node is to coordinate this, as it would for a Redis client.
    Run(Operation),
    /// A versioned write that a `Run` of the same call may follow. There is no reply, and it may be dropped.
    Announce(Operation),
    /// What the node has seen of every shard's epoch.
    Epochs,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum CallReply {
    /// `None` unless the node has a serving replica. A node answers its peeks in order.
    Peeked(Option<Peeked>),
    /// A second reply to a peek that met a write, once that write has ended.
    FollowUp(Peeked),
    Ran(Outcome),
    /// The shard's membership, ahead of the reply to a call that named an older one.
    Moved(ShardId, Box<Membership>),
    /// Each node's host and client port, once nodes have been added since this connection was last told.
    /// It comes unasked, and ahead of any `Moved`. So a client that has heard of a replica knows where to look for it.
    Addresses(Vec<(String, u16)>),
    /// Ahead of a reply, if the node's advice is not what it last gave on this connection. Until
    /// the first, all is well.
    Advice(Advice),
    /// An epoch that has opened, and the least age of its era, for each shard that has left its first. It may be
    /// out of date, so it ranks no write.
    Epochs(Vec<(ShardId, (Period, Micros))>),
    /// The password of this connection has been revoked, so the node refuses all that it is sent from now on.
    Revoked,
    /// These registers have just settled. It comes unasked, for a few seconds after a follow of the shard.
    Hint(ShardId, Vec<Key>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Peeked<R = Record> {
    pub epoch: Period,
    pub membership: MembershipNumber,
    pub reading: Reading<R>,
    /// The replica has exposed a record that it does not know to be complete, and will follow up.
    pub is_settling: bool,
    /// The client's user may not write, so its writes must go to a node to be refused.
    pub is_read_only: bool,
}

impl<R> Peeked<R> {
    pub fn map<'a, T>(&'a self, convert: impl Fn(&'a R) -> T) -> Peeked<T> {
        let Peeked { epoch, membership, is_settling, is_read_only, .. } = *self;
        let reading = self.reading.map(convert);
        Peeked { epoch, membership, reading, is_settling, is_read_only }
    }
}
