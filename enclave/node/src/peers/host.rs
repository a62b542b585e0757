//! The node, as one event loop's engine sees it.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use pawl_core::{
    CrashVector, Drainable, KeyHomes, Log, Message, NodeId, Outcome, OwnProcess, Position,
    Prospect, Replica, Response, Settings, ShardId, Snapshot, Ticket, Write,
};
use pawl_wire::Lane;

use crate::audit::{Attempt, Source};
use crate::layout::Layout;
use crate::state::{Mail, Node, ProcessHandle};

pub(crate) struct Host {
    node: Arc<Node>,
    lane: Lane,
    /// The engine's. The node's replicas have this one or a newer.
    pub layout: Arc<Layout>,
    process: ProcessHandle,
    /// What the audit log is to say of the writes that peers have forwarded.
    attempts: HashMap<Ticket, (NodeId, Attempt)>,
}

impl Host {
    pub(super) fn new(node: &Arc<Node>, lane: Lane) -> Host {
        Host {
            node: Arc::clone(node),
            lane,
            layout: node.adopted_layout(),
            process: ProcessHandle::new(node),
            attempts: HashMap::new(),
        }
    }

    fn wake_listeners(&self, shard: ShardId) {
        let is_listener = self.node.shards.take_listeners(shard);
        for (index, worker) in self.node.workers.iter().enumerate() {
            if is_listener(index) {
                worker.mailbox.post(Mail::News(shard));
            }
        }
    }
}

impl OwnProcess for Host {
    #[inline]
    fn snapshot(&mut self) -> Option<&Arc<Snapshot>> {
        self.process.snapshot()
    }

    fn merge(&mut self, vector: &CrashVector) {
        self.process.merge(vector)
    }
}

impl pawl_core::Host for Host {
    #[inline]
    fn take_newer_settings(&mut self) -> Option<Arc<Settings>> {
        (self.node.layout_edition() > self.layout.edition).then(|| {
            self.layout = self.node.adopted_layout();
            Arc::clone(&self.layout.settings)
        })
    }

    fn access_version(&self) -> u64 {
        self.node.access_version()
    }

    fn drains(&self) -> u64 {
        self.node.drains()
    }

    fn on_drained(&mut self, drain: u64) {
        self.node.mailbox(self.lane).drained.store(drain, SeqCst);
    }

    fn is_stopping(&self) -> bool {
        self.node.is_stopping.load(SeqCst)
    }

    #[inline]
    fn receive(&mut self, from: NodeId, shard: ShardId, message: &Message) -> Option<Response> {
        let response = self.node.shards.receive(from, shard, message);
        if response.is_none() {
            self.wake_listeners(shard);
        }
        response
    }

    fn listen<T>(&mut self, shard: ShardId, action: impl FnOnce(&mut Replica) -> T) -> Option<T> {
        let Lane::Worker(worker) = self.lane else { return None };
        self.node.shards.listen(shard, worker.into(), action)
    }

    fn durable(&self) -> Position {
        self.node.shards.log.durable()
    }

    fn is_absent(&self, peer: NodeId) -> bool {
        self.node.reach.is_absent(peer)
    }

    fn is_cut_off_from(&self, shard: ShardId) -> bool {
        self.node.reach.is_cut_off_from(shard)
    }

    fn better_writers(&self, shard: ShardId) -> Vec<(NodeId, Prospect)> {
        let is_needed = self.node.must_forward(shard, self.layout.settings.membership(shard));
        if is_needed { self.node.forward_targets(shard) } else { Vec::new() }
    }

    fn first_writer(&self, shard: ShardId, except: Option<NodeId>) -> Option<NodeId> {
        self.node.first_writer(shard, except)
    }

    fn key_homes(&self) -> Option<(&KeyHomes, u16)> {
        let workers = self.node.workers.len() as u16;
        (workers > 1).then_some((&self.node.key_homes, workers))
    }

    fn on_relayed(&mut self, ticket: Ticket, from: NodeId, write: &Write) {
        self.node.relayed_writes.fetch_add(1, SeqCst);
        if from != self.node.id {
            self.node.was_forwarded_to.store(true, SeqCst);
            let attempt = self.node.audit_log.as_ref().map(|_| (from, Attempt::of(write)));
            self.attempts.extend(attempt.map(|it| (ticket, it)));
        }
    }

    fn on_relayed_outcome(&mut self, ticket: Ticket, outcome: &Outcome) {
        if let Some(log) = &self.node.audit_log
            && let Some((peer, attempt)) = self.attempts.remove(&ticket)
        {
            log.add(attempt.end(outcome, Some(Source::Peer(peer))));
        }
        self.node.relayed_writes.fetch_sub(1, SeqCst);
    }
}
