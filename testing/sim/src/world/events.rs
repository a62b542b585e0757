//! What can happen in a seeded run.

use pawl_core::{Ask, Message, Micros, NodeId, Order, ProcessId};

use super::direct::{Caller, ClientEvent};
use crate::cell_state::Signal;

#[derive(Debug)]

pub enum Event {
    At(NodeId, Stimulus),
    /// For this process of the node, if it still runs.
    AtProcess(NodeId, ProcessId, Stimulus),
    Replace {
        node: NodeId,
        unknown_to: NodeId,
    },
    AtClient(ClientEvent),
    Watch(super::watches::WatchEvent),
    Start(NodeId),
    Request,
    /// One that no other follows from.
    ExtraRequest,
    Fault,
    Split {
        side: Vec<NodeId>,
        until: Micros,
    },
    OperatorStep,
}

/// Something for one node to handle, if it is running.
#[derive(Clone, Debug)]
pub enum Stimulus {
    /// With the numbers of the sender's manifest and list of users, which a link would have delivered first.
    Message((NodeId, ProcessId), (usize, u64), Message),
    /// From the life with this number.
    Probe(NodeId, u32, Signal),
    /// To the life with this number.
    Echo(u32, NodeId, Signal),
    Manifest(usize),
    Users(u64),
    Order(Order),
    /// From a direct client, on a connection to the life with this number.
    Call(u32, Caller, Ask),
    /// Set by the life with this number, and void in any other.
    Timer(u32, Timer),
}

#[derive(Clone, Copy, Debug)]
pub enum Timer {
    Loaded,
    Poll,
    Tick,
    Flush,
}
