//! What the operator has heard from each node.

use std::collections::BTreeSet;
use std::sync::Arc;

use pawl_core::{NodeId, Report, ShardId, ShardState, Standing};
use pawl_trust::OperatorFolder;
use pawl_wire::{Alarm, Status};

#[derive(Clone)]
pub(crate) struct Survey {
    pub folder: Arc<OperatorFolder>,
    /// Indexed by node.
    contacts: Vec<Contact>,
}

#[derive(Clone)]
pub(crate) enum Contact {
    Awaited,
    Answered(Box<Status>),
    Failed(String),
}

impl Survey {
    pub fn new(folder: &Arc<OperatorFolder>) -> Survey {
        let contacts = vec![Contact::Awaited; folder.addresses.len()];
        Survey { folder: Arc::clone(folder), contacts }
    }

    pub fn record(&mut self, node: NodeId, contact: Contact) {
        self.contacts[usize::from(node)] = contact;
    }

    pub fn has_failed(&self, node: NodeId) -> bool {
        matches!(self.contacts[usize::from(node)], Contact::Failed(_))
    }

    /// The node's status, or why there is none.
    pub fn status(&self, node: NodeId) -> Result<&Status, &str> {
        match &self.contacts[usize::from(node)] {
            Contact::Awaited => Err("it does not answer"),
            Contact::Answered(status) => Ok(status),
            Contact::Failed(cause) => Err(cause),
        }
    }

    pub fn present(&self) -> impl Iterator<Item = (NodeId, &Status)> {
        self.folder.manifest.node_ids().filter_map(|node| Some((node, self.status(node).ok()?)))
    }

    pub fn absent(&self) -> impl Iterator<Item = NodeId> {
        self.folder.manifest.node_ids().filter(|&node| self.status(node).is_err())
    }

    pub fn report(&self, node: NodeId, shard: ShardId) -> Option<&Report> {
        self.status(node).ok()?.report(shard)
    }

    /// One for each of the shard's replicas that can be reached.
    pub fn reports(&self, shard: ShardId) -> Vec<(NodeId, Report)> {
        let replicas = self.folder.manifest.replicas(shard).iter();
        replicas.filter_map(|&node| Some((node, *self.report(node, shard)?))).collect()
    }

    pub fn state(&self, shard: ShardId) -> ShardState {
        ShardState::of(self.folder.manifest.quorums, &self.reports(shard))
    }

    pub fn shards_in(&self, state: ShardState) -> Vec<ShardId> {
        self.folder.manifest.shard_ids().filter(|&shard| self.state(shard) == state).collect()
    }

    pub fn alarms(&self) -> BTreeSet<Alarm> {
        self.present().flat_map(|(_, status)| status.alarms.iter().copied()).collect()
    }

    pub fn is_complete(&self) -> bool {
        self.absent().next().is_none()
    }

    pub fn has_write_quorum(&self, shard: ShardId) -> bool {
        self.is_write_quorum(shard, |node| self.report(node, shard).is_some())
    }

    pub fn has_write_quorums(&self) -> bool {
        self.folder.manifest.shard_ids().all(|shard| self.has_write_quorum(shard))
    }

    /// The shards of which the nodes that count are not a write quorum.
    pub fn shards_without_write_quorum(&self, counts: impl Fn(NodeId) -> bool) -> Vec<ShardId> {
        let shards = self.folder.manifest.shard_ids();
        shards.filter(|&shard| !self.is_write_quorum(shard, &counts)).collect()
    }

    pub fn is_loading(&self) -> bool {
        let mut reports = self.present().flat_map(|(_, status)| &status.reports);
        reports.any(|report| report.standing == Standing::Loading)
    }

    fn is_write_quorum(&self, shard: ShardId, counts: impl Fn(NodeId) -> bool) -> bool {
        let manifest = &self.folder.manifest;
        let members = manifest.replicas(shard).iter().filter(|&&node| counts(node));
        members.count() >= manifest.quorums.write()
    }
}
