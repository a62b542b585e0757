//! Who is in the cluster, and who holds each shard. The operator issues them in series, and
//! [`Lineage`] says which may replace which.

mod amendment;
mod machines;
mod weakness;
pub(crate) mod written;

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
    path::Path,
};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::legacy::log_of_manifest;
use pawl_core::{
    Cells, Defence, Epoch, EpochLog, Lineage, Membership, NodeId, QuorumRule, RackId, ShardId, Side,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::legacy::electorate::Electorate;
use crate::legacy::manifest::{Format1, Format2};
use crate::{
    Authority, ClusterId, Error, NodeAddresses, PublicKey, Sealed, Signable, Signed, Verified,
    files::{self, Header},
};
pub use amendment::Amendment;
pub use weakness::Weakness;
use written::Written;

/// One for each Redis Cluster slot.
pub const MAX_SHARDS: usize = 16384;
/// Of a manifest as it is sent. It leaves room in a frame.
pub const MAX_MANIFEST_BYTES: usize = 7 << 20;
const FORMAT: u32 = 6;
/// A shard of the most members takes under 2 KiB while it moves, and all may move at once.
const MAX_FILE_BYTES: u64 = MAX_SHARDS as u64 * (4 << 10);

/// It is checked when it is read and before it is signed, so every membership in it is sound.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Written", into = "Written")]
pub struct Manifest {
    pub cluster: ClusterId,
    /// A plan's is 0. Every party has that one or a later, so it is never sent.
    pub serial: u64,
    /// The serial of the one that it was made from, unless an earlier release made it.
    pub made_from: Option<u64>,
    /// Issued anew whenever the operator puts shards into service from their disks, which may be a restore.
    pub history: u64,
    /// See [`Lineage::ancestors`].
    pub ancestors: Vec<u64>,
    /// For copies of the operator's folder that have missed some.
    epochs: EpochLog,
    /// Format 3 had these in its place. They are kept because the signature covers them.
    skipped_epochs: Vec<Range<Epoch>>,
    /// The [`pawl_operator_core::Removals`], for the same copies.
    pub removals: Option<Sealed>,
    /// Whether the operator has chosen to do without a defence against clones. A small cluster on loopback has none
    /// either, but gets one once it has grown. Only the operator's folders read this.
    pub trusts_single_copies: bool,
    /// Whether clients may connect with neither TLS nor a password.
    pub insecure_clients: bool,
    /// The longest round trip between two sites, as the plan states it, or 0. It never changes.
    pub round_trip_ms: u16,
    /// A build that speaks no peer format this high is shut out.
    pub lowest_peer_format: u32,
    /// The key that may look at the cluster, and change nothing. Release 0.1 planned none.
    pub observer: Option<PublicKey>,
    /// `None` in a manifest from before cells, under which no process is admitted.
    pub cells: Option<Cells>,
    /// Formats 3 to 5 had this in their place. It is kept because the signature covers it.
    electorate: Option<Electorate>,
    /// Only during a rotation.
    pub spare_keys: Option<SpareKeys>,
    /// A random number for the last step of a rotation of keys, or 0. A copy of the operator's folder that has
    /// never had it lacks that step.
    pub rotation_step: u64,
    /// The ballot of the last planned stop, or 0. Nothing else tells another copy of the operator's folder that
    /// the nodes did not crash.
    pub last_stop: Epoch,
    /// Those of the nodes that were added or retired, so that every copy of the operator's folder can tell
    /// clients to refuse a retired one.
    pub client_keys: BTreeSet<ClientKey>,
    /// How often each [machine](pawl_core::Machines) has been given another host, if ever.
    pub relocations: BTreeMap<NodeId, u32>,
    /// Indexed by [`NodeId`]. A retired node keeps its place. A replacement swaps two entries.
    pub nodes: Vec<Member>,
    memberships: Vec<Membership>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Member {
    pub key: PublicKey,
    /// The host's name, if no rack was named. A shard's quorums follow it from its next move on.
    pub rack: String,
    /// Such a machine has no state folder. See also [`Manifest::is_notary_machine`].
    pub notary_only: bool,
    /// Such a node is in no shard, and its key opens nothing.
    pub retired: bool,
    /// Where to find a node that was added or has moved since the plan. An `addresses.toml` that was
    /// written later may say otherwise.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub addresses: Option<NodeAddresses>,
}

/// A second key for each node: first the one that it will show, and then the one that it has shown.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SpareKeys {
    /// Of the same set. The keys open links only at a node that trusts this one.
    pub operator: PublicKey,
    /// Indexed by [`NodeId`].
    pub nodes: Vec<PublicKey>,
}

/// A public key that a node has, or once had, for its certificate.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct ClientKey {
    /// Its [machine](pawl_core::Machines).
    pub node: NodeId,
    #[serde(with = "hex")]
    pub key: Vec<u8>,
}

impl Member {
    /// A node of the plan, which every `addresses.toml` lists.
    pub fn planned(key: PublicKey, rack: String, notary_only: bool) -> Member {
        Member { key, rack, notary_only, retired: false, addresses: None }
    }
}

/// One side of a shard, without its racks.
#[derive(Clone, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ShardEntry {
    pub replicas: Vec<NodeId>,
    pub notaries: Vec<NodeId>,
    pub rule: QuorumRule,
}

/// What a membership depends on in a node.
#[derive(Clone, Copy)]
pub struct Position {
    pub rack: RackId,
    pub notary_only: bool,
}

impl Signable for Manifest {
    const PURPOSE: &'static str = "manifest 2";
}

impl Signed<Manifest> {
    /// Unverified. It serves to skip a signature check, or the sending of a manifest.
    pub fn claimed_serial(&self) -> u64 {
        self.claimed().serial
    }

    /// Unverified. It serves only to refuse a manifest.
    pub fn claimed_lineage(&self) -> Lineage {
        self.claimed().lineage()
    }
}

impl Manifest {
    /// What a round of requests may take. With checks, a reply may wait for a second one, and a page always does.
    pub fn round_ms(&self) -> u16 {
        self.round_trip_ms.saturating_mul(if self.has_checks() { 2 } else { 1 })
    }

    pub fn new(
        cluster: ClusterId,
        insecure_clients: bool,
        nodes: Vec<Member>,
        shards: &[ShardEntry],
    ) -> Result<Manifest, String> {
        Ok(Manifest {
            cluster,
            serial: 0,
            made_from: None,
            history: 0,
            ancestors: Vec::new(),
            epochs: EpochLog::default(),
            skipped_epochs: Vec::new(),
            removals: None,
            trusts_single_copies: false,
            insecure_clients,
            round_trip_ms: 0,
            lowest_peer_format: 0,
            observer: None,
            cells: None,
            electorate: None,
            spare_keys: None,
            rotation_step: 0,
            last_stop: 0,
            client_keys: BTreeSet::new(),
            relocations: BTreeMap::new(),
            memberships: memberships(shards, &positions_of(&nodes))?,
            nodes,
        })
    }

    pub fn epochs(&self) -> Cow<'_, EpochLog> {
        match &self.skipped_epochs[..] {
            [] => Cow::Borrowed(&self.epochs),
            skipped => Cow::Owned(log_of_manifest(skipped, self.memberships.len())),
        }
    }

    pub fn generation(&self) -> Option<Epoch> {
        self.cells.as_ref().map(|it| it.generation)
    }

    /// `None` in a manifest from before cells that had no leases. Only the operator's folder knows its defence.
    pub fn defence(&self) -> Option<Defence> {
        let before_cells = self.electorate.as_ref().map(|_| Defence::Majority);
        self.cells.as_ref().map(|it| it.defence).or(before_cells)
    }

    fn has_checks(&self) -> bool {
        self.defence().is_some_and(|it| it != Defence::TrustSingleCopies)
    }

    pub fn set_cells(&mut self, cells: Cells) {
        (self.cells, self.electorate) = (Some(cells), None);
    }

    pub fn lineage(&self) -> Lineage {
        let last_epoch = self.skipped_epochs.last().map_or(self.epochs.last_epoch(), |it| it.end);
        let (serial, history, ancestors) = (self.serial, self.history, self.ancestors.clone());
        Lineage { serial, history, ancestors, last_epoch }
    }

    /// Whether it outranks this other manifest of its history, which its signer had not seen.
    pub fn passes_over(&self, serial: u64, history: u64) -> bool {
        self.history == history
            && self.made_from.is_some_and(|it| it < serial && serial < self.serial)
    }

    pub fn set_epochs(&mut self, epochs: EpochLog) {
        (self.epochs, self.skipped_epochs) = (epochs, Vec::new());
    }

    /// Release 0.4 could sign one that does not.
    pub fn fits_in_a_frame(&self) -> bool {
        borsh::object_length(self).is_ok_and(|bytes| bytes <= MAX_MANIFEST_BYTES)
    }

    pub fn node_ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        0..self.nodes.len() as NodeId
    }

    /// Those that have not been retired.
    pub fn active_node_ids(&self) -> impl Iterator<Item = NodeId> {
        self.node_ids().filter(|&node| !self.is_retired(node))
    }

    /// Also true of a node that it lacks, which only an abandoned history can have added.
    pub fn is_retired(&self, node: NodeId) -> bool {
        self.nodes.get(usize::from(node)).is_none_or(|member| member.retired)
    }

    /// Indexed by node, and equal for the nodes of one rack.
    pub fn rack_ids(&self) -> Vec<RackId> {
        positions_of(&self.nodes).iter().map(|node| node.rack).collect()
    }

    /// A side with the racks that this manifest gives its nodes, or the reason why it is unsound.
    pub fn side(
        &self,
        replicas: &[NodeId],
        notaries: &[NodeId],
        rule: QuorumRule,
    ) -> Result<Side, String> {
        let entry = ShardEntry { replicas: replicas.into(), notaries: notaries.into(), rule };
        entry.side(&positions_of(&self.nodes))
    }

    /// Panics if there is no such shard. It is checked when the manifest is signed.
    pub fn set_membership(&mut self, shard: ShardId, membership: Membership) {
        self.memberships[usize::from(shard)] = membership;
    }

    pub fn shard_ids(&self) -> impl Iterator<Item = ShardId> + use<> {
        0..self.memberships.len() as ShardId
    }

    /// Indexed by [`ShardId`]. The first replica is the slot map's primary, and has no other role.
    pub fn memberships(&self) -> &[Membership] {
        &self.memberships
    }

    /// Panics if there is no such shard.
    pub fn membership(&self, shard: ShardId) -> &Membership {
        &self.memberships[usize::from(shard)]
    }

    /// Empty if there is no such shard.
    pub fn replicas(&self, shard: ShardId) -> &[NodeId] {
        self.memberships.get(usize::from(shard)).map_or(&[], Membership::replicas)
    }

    pub fn load(path: &Path, authority: &Authority) -> Result<Verified<Manifest>, Error> {
        let text = files::read_within(path, MAX_FILE_BYTES)?;
        match files::parse_json::<Header>(path, &text)?.check_up_to(FORMAT, path)? {
            1 => verify::<Format1>(path, &text, authority)?.convert(|it| it.upgrade(path)),
            2 => verify::<Format2>(path, &text, authority)?.convert(|it| it.upgrade(path)),
            _ => verify(path, &text, authority),
        }
    }

    pub fn to_json(signed: &Signed<Manifest>) -> String {
        files::to_json_in(FORMAT, signed)
    }
}

fn verify<T: Signable + DeserializeOwned>(
    path: &Path,
    text: &str,
    authority: &Authority,
) -> Result<Verified<T>, Error> {
    let signed: Signed<T> = files::parse_json(path, text)?;
    signed.verify(authority).map_err(|cause| Error::Untrusted { path: path.into(), cause })
}

/// Takes each node's rack name, and whether it is a notary only. A rack's number is that of its
/// first node, so adding nodes at the end changes no existing membership.
pub fn positions<'a>(nodes: impl Iterator<Item = (&'a str, bool)>) -> Vec<Position> {
    let mut numbers = HashMap::new();
    let position = |(node, (rack, notary_only))| Position {
        rack: *numbers.entry(rack).or_insert(node),
        notary_only,
    };
    (0..=NodeId::MAX).zip(nodes).map(position).collect()
}

pub fn check_node_count(nodes: usize) -> Result<(), String> {
    let most = pawl_core::MAX_NODES;
    if nodes > most {
        return Err(format!(
            "a cluster may have {most} nodes, retired ones included, and that makes {nodes}"
        ));
    }
    Ok(())
}

fn positions_of(nodes: &[Member]) -> Vec<Position> {
    positions(nodes.iter().map(|node| (&*node.rack, node.notary_only)))
}

/// Refuses, with the reason, a list in which any shard is unsound or does not fit these nodes.
pub fn memberships(shards: &[ShardEntry], nodes: &[Position]) -> Result<Vec<Membership>, String> {
    for_each_shard(shards, |entry| entry.membership(nodes))
}

fn for_each_shard<T>(
    shards: &[T],
    membership: impl Fn(&T) -> Result<Membership, String>,
) -> Result<Vec<Membership>, String> {
    if !(1..=MAX_SHARDS).contains(&shards.len()) {
        return Err(format!("it has {} shards, and needs 1 to {MAX_SHARDS}", shards.len()));
    }
    let mut all = Vec::<Membership>::with_capacity(shards.len());
    for (shard, entry) in shards.iter().enumerate() {
        let mut next = membership(entry).map_err(|reason| format!("shard {shard}: {reason}"))?;
        all.last().into_iter().for_each(|before| next.share_with(before));
        all.push(next);
    }
    Ok(all)
}

impl ShardEntry {
    pub fn membership(&self, nodes: &[Position]) -> Result<Membership, String> {
        Membership::of(0, self.side(nodes)?, None).map_err(|cause| cause.to_string())
    }

    fn side(&self, nodes: &[Position]) -> Result<Side, String> {
        self.check_nodes(nodes)?;
        Side::new(&self.replicas, &self.notaries, self.rule, |node| nodes[usize::from(node)].rack)
            .map_err(|cause| cause.to_string())
    }

    fn check_nodes(&self, nodes: &[Position]) -> Result<(), String> {
        let ShardEntry { replicas, notaries, .. } = self;
        let is_unknown = |node: &&NodeId| usize::from(**node) >= nodes.len();
        if let Some(node) = replicas.iter().chain(notaries).find(is_unknown) {
            return Err(format!("it names node {node}, but there are only {} nodes", nodes.len()));
        }
        if let Some(node) = replicas.iter().find(|&&node| nodes[usize::from(node)].notary_only) {
            return Err(format!("node {node} is a notary only, and cannot hold a replica"));
        }
        Ok(())
    }
}
