//! What a session needs from the node or the proxy that runs it.

use pawl_core::{CellId, Membership, Micros, NodeId, Operation, Outcome, Period, Route, ShardId};
use pawl_trust::Access;

use crate::{Binding, Diagnostics, Refusal, Replicas, Sightings, WatchRequest};

/// From how many shards a node is cut off, when its clients would do better at any node that is not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Isolation {
    None,
    /// It hands out no slot map.
    Partial,
    /// It is of no use to any client, and turns them all away.
    Total,
}

pub trait Server {
    /// Starts an operation. Its one outcome comes later, through [`crate::Session::complete`].
    fn submit(&mut self, ticket: u32, shard: ShardId, operation: Operation);

    /// Starts a watch. Its one answer comes later, through [`crate::Session::end_watch`].
    fn begin_watch(&mut self, _request: WatchRequest) -> Result<(), Refusal> {
        Err(Refusal::TooManyWatches)
    }

    /// Whether the next command on registers is refused, since there is too much to do.
    fn shed(&mut self) -> bool {
        false
    }

    /// The same for one that has [waited for its turn](Server::on_queued).
    fn shed_queued(&mut self) -> bool {
        false
    }

    /// Whether it has so many deep pipelines that it will shed them if it is slow.
    fn is_crowded(&self) -> bool {
        false
    }

    /// The next so many operations are one command's. If it refuses one for want of memory, it must refuse them all.
    fn on_beginning(&mut self, _operations: usize) {}

    /// If not, a connection that has a command under way begins no other read, or no other write.
    fn has_memory_to_spare(&self, _for_a_write: bool) -> bool {
        true
    }

    /// Whether the server is stopping, and could not finish another command on registers before it exits.
    /// Those that have not started are then refused, so that all that have been read are answered.
    fn is_out_of_time(&self) -> bool {
        false
    }

    /// Why the next command on registers cannot be submitted yet, in one line. A node's
    /// `CLUSTERDOWN` is passed on as it is.
    fn refuse_as_unconnected(&mut self) -> Option<String> {
        None
    }

    fn now(&self) -> Micros {
        0
    }

    /// See [`crate::Epochs::binding`].
    fn binding(&self, _shard: ShardId, _connected_at: Sightings) -> Binding {
        Binding::To(Period::FIRST)
    }

    /// `None` for a server that takes no direct clients.
    fn replicas(&mut self) -> Option<&mut dyn Replicas> {
        None
    }

    /// Who may connect now, or `None` if anyone may do anything.
    fn access(&self) -> Option<&Access> {
        None
    }

    /// If not, it can count no reply, whichever members answer.
    fn is_admitted(&self) -> bool {
        true
    }

    /// Whether it knows that it is out of touch with the nodes that would tell it of a new password.
    fn may_lack_users(&self) -> bool {
        false
    }

    /// Counts a login that was refused.
    fn on_wrong_password(&mut self) {}

    /// Hears of each refusal of access, once.
    fn on_denied(&mut self, _denial: crate::Denial) {}

    /// Counts a command that has been taken, whatever becomes of it.
    fn on_command(&mut self) {}

    /// Hears once of the keys of each command on registers that has been taken.
    fn on_keys(&mut self, _keys: &[&[u8]]) {}

    /// `None` for a server whose clients may not see each other's keys.
    fn diagnostics(&self) -> Option<&dyn Diagnostics> {
        None
    }

    /// Operations have been taken on that wait for earlier ones on their keys. Each is later given to
    /// [`Server::submit_queued`], or shares an outcome, or is refused.
    fn on_queued(&mut self, _operations: usize) {}

    fn submit_queued(&mut self, ticket: u32, shard: ShardId, operation: Operation) {
        self.submit(ticket, shard, operation);
    }

    /// The outcome that the session is being given does for another read too.
    fn on_shared_outcome(&mut self, _outcome: &Outcome) {}

    /// The latest `operations` are of a command that `began` with others, and must end by that command's deadline.
    fn date_back(&mut self, _operations: usize, _began: Micros) {}

    /// Whether it knows that no read of `shard` can be answered. This is only ever reported.
    fn is_down(&self, _shard: ShardId) -> bool {
        false
    }

    fn isolation(&self) -> Isolation {
        Isolation::None
    }

    fn shard_count(&self) -> usize;

    fn identity(&self) -> Identity<'_>;

    fn is_proxy(&self) -> bool {
        matches!(self.identity(), Identity::Proxy { .. })
    }

    /// Names and values for `INFO`, which puts each in the section that Redis has it in, or else in `pawl`.
    fn facts(&self) -> Vec<(&'static str, String)>;
}

/// What a server is, which decides the slot map that it hands out.
pub enum Identity<'a> {
    Node(&'a dyn Topology),
    /// A proxy names only itself, at the address that this client reaches it by.
    Proxy {
        host: &'a str,
        port: u16,
    },
}

/// The cluster as one of its nodes sees it.
pub trait Topology: Server {
    fn node_count(&self) -> usize;

    fn this_node(&self) -> NodeId;

    fn membership(&self, shard: ShardId) -> &Membership;

    /// Whether clients should be sent to `node`.
    fn is_live(&self, node: NodeId) -> bool;

    /// Whether `node` is busy recovering or is cut off, and should be sent clients only for want of another.
    fn is_last_resort(&self, _node: NodeId) -> bool {
        false
    }

    /// How many registers hold a value in this node's copy of `shard`, if it has one.
    fn keys_in(&self, _shard: ShardId) -> u64 {
        0
    }

    /// The host and the port at which clients reach `node`.
    fn client_address(&self, node: NodeId) -> (String, u16);

    fn client_addresses(&self) -> Vec<(String, u16)> {
        (0..self.node_count() as NodeId).map(|node| self.client_address(node)).collect()
    }

    fn cell_of(&self, _node: NodeId) -> CellId {
        0
    }

    fn route(&self, shard: ShardId) -> Route {
        Route::of(self.membership(shard), |node| self.cell_of(node))
    }
}
