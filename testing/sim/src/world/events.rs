//! What can happen in a seeded run.

use pawl_core::{Ask, Message, NodeId, Order};

use super::direct::{Caller, ClientEvent};

#[derive(Debug)]

pub enum Event {
    At(NodeId, Stimulus),
    AtClient(ClientEvent),
    Start(NodeId),
    Request,
    /// One that no other follows from.
    ExtraRequest,
    Fault,
    OperatorStep,
}

/// Something for one node to handle, if it is running.
#[derive(Clone, Debug)]
pub enum Stimulus {
    /// With the number of the sender's manifest, which a link would have delivered first.
    Message(NodeId, usize, Message),
    Manifest(usize),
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
