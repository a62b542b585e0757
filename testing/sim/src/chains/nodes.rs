//! What the host does to a chain's nodes, and how they come by the operator's manifest.

use pawl_core::NodeId;

use super::desk::{Folder, Manifest};
use super::model::Model;
use super::{Chain, Event, Met, NODES};
use crate::Image;
use crate::script::{EMPTY, Script};

/// Of every node and the operator's folder, at one instant.
#[derive(Clone)]
pub struct Snapshot {
    pub folder: Folder,
    manifests: Vec<Manifest>,
    /// By shard, and then by node.
    disks: Vec<Vec<Image>>,
    /// By shard, whether some node has kept a disk from before a salvage.
    pub has_kept: Vec<bool>,
    pub model: Model,
    pub events: Vec<Event>,
}

impl Chain<'_> {
    pub(super) fn running(&self) -> Vec<NodeId> {
        NODES.into_iter().filter(|&node| self.off.as_ref().is_none_or(|it| it.0 != node)).collect()
    }

    /// Those that run.
    pub(super) fn members(&self, shard: usize) -> Vec<NodeId> {
        let mut nodes = self.running();
        nodes.retain(|&node| self.shards[shard].membership().contains(node));
        nodes
    }

    pub(super) fn switch_a_node_off(&mut self) {
        let node = self.dice.pick(&NODES);
        self.tell(format!("node {node} goes off"));
        self.off = Some((node, self.events.clone()));
    }

    pub(super) fn start_every_node(&mut self) {
        if let Some((node, _)) = self.off.take() {
            self.tell(format!("node {node} comes back"));
            self.shards.iter_mut().for_each(|it| it.restart(node, it.disk(node)));
            self.await_recoveries();
        }
    }

    /// The others serve meanwhile.
    pub(super) fn restart_with_a_disk_of(&mut self, number: usize) {
        self.start_every_node();
        let node = self.dice.pick(&NODES);
        self.give_an_old_disk(node, number);
        self.await_recoveries();
    }

    pub(super) fn await_recoveries(&mut self) {
        self.admit_nodes();
        for shard in 0..self.shards.len() {
            let members = self.members(shard);
            (0..3).for_each(|_| self.shards[shard].connect(&members));
            let all_serve = members.iter().all(|&it| self.shards[shard].is_serving(it));
            self.require(all_serve, || format!("{:#?}", self.shards[shard].reports(&members)));
        }
    }

    pub(super) fn cut_power(&mut self) {
        self.cut_power_of(&NODES);
    }

    pub(super) fn cut_power_of(&mut self, nodes: &[NodeId]) {
        self.tell(format!("the power fails at nodes {nodes:?}"));
        self.shards.iter_mut().for_each(|it| it.roll_back(nodes, &it.disks()));
    }

    pub(super) fn roll_back(&mut self, nodes: &[NodeId], number: usize) {
        self.tell(format!("nodes {nodes:?} have snapshot {number}"));
        for &node in nodes {
            let Snapshot { manifests, disks, .. } = &self.snapshots[number];
            let (manifest, disks) = (manifests[usize::from(node)].clone(), disks.iter());
            let disks = Vec::from_iter(disks.map(|it| it[usize::from(node)].clone()));
            self.install(node, manifest, disks);
        }
    }

    /// Or else only their segments are old, since the host may mix the files of a state folder.
    pub(super) fn give_an_old_disk(&mut self, node: NodeId, number: usize) {
        let manifest = self.manifests[usize::from(node)].clone();
        self.roll_back(&[node], number);
        // A node reads no segments that were written under a later manifest than it has.
        let is_readable =
            self.manifests[usize::from(node)].lineage.serial <= manifest.lineage.serial;
        if is_readable && self.dice.chance(0.4) {
            self.tell("but for its manifest");
            self.install(node, manifest, self.shards.iter().map(|it| it.disk(node)).collect());
        }
    }

    /// The snapshot's number.
    pub(super) fn take_snapshot(&mut self) -> usize {
        let number = self.snapshots.len();
        self.tell(format!("snapshot {number}"));
        self.events.push(Event::BackedUp(number));
        self.snapshots.push(Snapshot {
            folder: self.desk.folder.clone(),
            manifests: self.manifests.clone(),
            disks: self.shards.iter().map(Script::disks).collect(),
            has_kept: self
                .shards
                .iter()
                .map(|it| it.reports(&NODES).iter().any(|it| it.1.has_kept))
                .collect(),
            model: self.model.clone(),
            events: self.events.clone(),
        });
        number
    }

    /// Gives the folder's manifest to every node that runs. The operator takes over or empties those that refuse it.
    pub(super) fn admit_nodes(&mut self) {
        self.hand_out();
        let own = self.desk.folder.manifest.lineage.clone();
        let apart = self.nodes_apart().into_iter().map(|it| &self.manifests[usize::from(it)]);
        let apart = apart.filter(|it| it.lineage.last_epoch <= own.last_epoch);
        let (histories, serials): (Vec<_>, Vec<_>) =
            apart.map(|it| (it.lineage.history, it.lineage.serial.max(it.list))).unzip();
        if let Some(serial) = serials.into_iter().max().filter(|_| self.dice.chance(0.7)) {
            self.tell("take over the nodes of other histories");
            let issuer = self.issuer_of_history(serial);
            self.desk.begin_history(issuer, &histories);
            self.hand_out();
            self.note(Met::NodeTakenOver);
        }
        for node in self.nodes_apart() {
            self.tell(format!("node {node} is of another history, and is emptied"));
            self.install(node, self.desk.folder.manifest.clone(), vec![EMPTY; self.shards.len()]);
            self.note(Met::NodeKeptApart);
        }
        self.empty_disks_in_doubt();
    }

    /// After a restore by a slow clock, a disk of the lost history may have a later epoch than the ledger. It could as
    /// well be a colleague's, so commands refuse and name its node, and the operator empties it.
    fn empty_disks_in_doubt(&mut self) {
        for node in self.running() {
            let mut shards = self.shards.iter().zip(&self.desk.folder.ledgers);
            if shards
                .any(|(shard, it)| shard.reports(&[node]).iter().any(|(_, own)| it.is_behind(own)))
            {
                let mut folders =
                    self.snapshots.iter().map(|it| &it.folder).chain(&self.lost_folders);
                let has_cause = folders.any(|it| it.is_dated_after(&self.desk.folder));
                self.require(has_cause, || {
                    format!("node {node} shows the newest folder to be old")
                });
                self.tell(format!("node {node} has a later epoch, and is emptied"));
                self.install(
                    node,
                    self.desk.folder.manifest.clone(),
                    vec![EMPTY; self.shards.len()],
                );
                self.note(Met::LaterDiskOfLostHistoryRefused);
            }
        }
    }

    /// Whatever the clocks have said, a node of this history takes it, and one of another never replaces it.
    pub(super) fn hand_out(&mut self) {
        let own = self.desk.folder.manifest.clone();
        for (shard, membership) in self.shards.iter_mut().zip(&own.memberships) {
            if shard.membership() != membership {
                shard.issue(membership.clone());
            }
        }
        for node in self.nodes_apart() {
            let held = &self.manifests[usize::from(node)];
            let (takes_it, is_ancestor) = (own.may_replace(held), own.is_made_from(held));
            self.require(!takes_it || held.list <= own.list, || {
                format!("node {node} spreads its users")
            });
            self.require(takes_it || !is_ancestor, || format!("node {node} refuses the manifest"));
            self.require(!held.lineage.follows(&own.lineage), || {
                format!("node {node} spreads its manifest")
            });
            if takes_it {
                self.shards.iter_mut().for_each(|it| it.impose(node));
                self.manifests[usize::from(node)] = own.clone();
                self.note_if(!is_ancestor, Met::NodeOfLostHistoryReturned);
            }
        }
    }

    fn nodes_apart(&self) -> Vec<NodeId> {
        let (own, mut nodes) = (&self.desk.folder.manifest, self.running());
        nodes.retain(|&node| {
            let held = &self.manifests[usize::from(node)];
            (&held.lineage, held.list) != (&own.lineage, own.list)
        });
        nodes
    }

    pub(super) fn install(&mut self, node: NodeId, manifest: Manifest, disks: Vec<Image>) {
        for ((shard, membership), disk) in
            self.shards.iter_mut().zip(&manifest.memberships).zip(disks)
        {
            shard.restart_under(membership.number(), node, disk);
        }
        self.manifests[usize::from(node)] = manifest;
    }
}
