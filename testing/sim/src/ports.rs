//! What a simulated node's engine acts on. The node has one loop, and its links are whatever its driver makes of them.

use std::sync::Arc;

use pawl_core::{
    CrashVector, Host, KeyHomes, Links, Log, Marks, Message, NodeId, Origin, Outbox, OwnProcess,
    Position, Prospect, Relay, Replica, Response, Settings, ShardId, Snapshot, Source,
};

use crate::cell_state::CellState;
use crate::disk::Disk;

pub struct Parts<'a> {
    pub replicas: &'a mut [Option<Replica>],
    pub disk: &'a Disk,
    pub cell_state: &'a mut CellState,

    pub writers: &'a [NodeId],
    pub newer_settings: Option<Arc<Settings>>,
}

pub struct Wires<'a>(pub &'a mut dyn Outbox);

impl OwnProcess for Parts<'_> {
    fn snapshot(&mut self) -> Option<&Arc<Snapshot>> {
        self.cell_state.snapshot()
    }

    fn merge(&mut self, vector: &CrashVector) {
        self.cell_state.merge(vector)
    }
}

impl Host for Parts<'_> {
    fn take_newer_settings(&mut self) -> Option<Arc<Settings>> {
        self.newer_settings.take()
    }

    fn access_version(&self) -> u64 {
        0
    }

    fn drains(&self) -> u64 {
        0
    }

    fn on_drained(&mut self, _: u64) {}

    fn is_stopping(&self) -> bool {
        false
    }

    fn receive(&mut self, from: NodeId, shard: ShardId, message: &Message) -> Option<Response> {
        let wants_witness = matches!(message, Message::Pull { source: Source::Serving { .. }, .. });
        let replica = self.replicas[usize::from(shard)].as_mut()?;
        let response = replica.receive(from, message.clone(), self.disk)?;
        let has_answered = match &response.message {
            Message::Reply { reply, .. } => reply.is_ok(),
            Message::Page { page, .. } => wants_witness && page.is_some(),
            _ => false,
        };
        assert!(replica.is_serving() || !has_answered, "a replica answered while not serving");
        Some(response)
    }

    fn listen<T>(&mut self, shard: ShardId, action: impl FnOnce(&mut Replica) -> T) -> Option<T> {
        self.replicas[usize::from(shard)].as_mut().map(action)
    }

    fn durable(&self) -> Position {
        self.disk.durable()
    }

    fn is_absent(&self, _: NodeId) -> bool {
        false
    }

    fn is_cut_off_from(&self, _: ShardId) -> bool {
        false
    }

    fn better_writers(&self, _: ShardId) -> Vec<(NodeId, Prospect)> {
        Vec::new()
    }

    fn first_writer(&self, _: ShardId, except: Option<NodeId>) -> Option<NodeId> {
        self.writers.iter().copied().find(|&it| Some(it) != except)
    }

    fn key_homes(&self) -> Option<(&KeyHomes, u16)> {
        None
    }
}

impl Outbox for Wires<'_> {
    fn send(&mut self, to: NodeId, message: Message) {
        self.0.send(to, message)
    }

    fn send_unhurried(&mut self, to: NodeId, message: Message) {
        self.0.send_unhurried(to, message)
    }
}

impl Marks for Wires<'_> {
    fn send_marks(&mut self) {}

    fn await_marks(&mut self) -> bool {
        false
    }

    fn drop_undialled(&mut self) {}
}

impl Links for Wires<'_> {
    type Route = NodeId;

    fn reply(&mut self, route: NodeId, message: Message) {
        self.0.send(route, message)
    }

    fn pass_on(&mut self, _: u16, _: Origin<NodeId>, relay: Relay) -> Option<Relay> {
        Some(relay)
    }

    fn announce_access(&mut self) {}

    fn follow_manifest(&mut self) {}

    fn dismiss(&mut self, _: NodeId) {}

    fn has_link(&self, _: NodeId) -> bool {
        true
    }

    fn sends_by(&self, _: NodeId) -> bool {
        true
    }
}
