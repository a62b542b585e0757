//! What an engine needs of its process and of its links.

use std::sync::Arc;

use crate::{
    KeyHomes, Marks, Message, NodeId, Outbox, Outcome, OwnProcess, Position, ProcessId, Prospect,
    Relay, Replica, Response, Settings, ShardId, Ticket, Write,
};

/// Where a message came from.
#[derive(Clone, Copy)]
pub struct Origin<R> {
    pub node: NodeId,
    pub process: ProcessId,
    pub route: R,
}

/// What all the loops of a process share. Another loop may change any of it between two calls.
pub trait Host: OwnProcess {
    /// Gives each manifest's once, after the replicas have taken it up.
    fn take_newer_settings(&mut self) -> Option<Arc<Settings>>;
    fn access_version(&self) -> u64;
    /// How many drains the process has begun.
    fn drains(&self) -> u64;
    /// This loop has done its part in that one.
    fn on_drained(&mut self, drain: u64);
    fn is_stopping(&self) -> bool;

    /// Hands a message to this node's member of the shard, if it has one.
    fn receive(&mut self, from: NodeId, shard: ShardId, message: &Message) -> Option<Response>;
    /// Runs `action` on a serving member. [`Step::send_hints`](super::Step::send_hints) must follow its next news.
    fn listen<T>(&mut self, shard: ShardId, action: impl FnOnce(&mut Replica) -> T) -> Option<T>;
    fn durable(&self) -> Position;

    fn is_absent(&self, peer: NodeId) -> bool;
    fn is_cut_off_from(&self, shard: ShardId) -> bool;
    /// The peers that could write the shard, if some is better placed than this node. Otherwise none.
    fn better_writers(&self, shard: ShardId) -> Vec<(NodeId, Prospect)>;
    /// Where the writes of a contested register meet. It may be this node.
    fn first_writer(&self, shard: ShardId, except: Option<NodeId>) -> Option<NodeId>;
    /// With the number of loops that take writes. `None` if there is only one.
    fn key_homes(&self) -> Option<(&KeyHomes, u16)>;

    /// The loop has taken on a write that was forwarded to it.
    fn on_relayed(&mut self, _ticket: Ticket, _from: NodeId, _write: &Write) {}
    fn on_relayed_outcome(&mut self, _ticket: Ticket, _outcome: &Outcome) {}
}

/// One loop's links. Each keeps its order, and may lose its tail.
pub trait Links: Outbox + Marks {
    /// The way back to a message's sender.
    type Route: Copy + Ord;

    fn reply(&mut self, route: Self::Route, message: Message);
    /// Hands it to another loop of this node, unless it has come from one. Then it gives it back.
    fn pass_on(&mut self, to: u16, from: Origin<Self::Route>, relay: Relay) -> Option<Relay>;
    /// Sends every peer the list of users, ahead of all that follows.
    fn announce_access(&mut self);
    /// Closes the links that the newest manifest shuts out.
    fn follow_manifest(&mut self);
    /// Tells a peer that is stopping that it need wait no longer.
    fn dismiss(&mut self, route: Self::Route);
    fn has_link(&self, peer: NodeId) -> bool;
    /// Whether this loop's own requests go by that link, so that its end would count as a loss.
    fn sends_by(&self, route: Self::Route) -> bool;
}
