//! A manifest as it is signed, stored and sent. Reading one back repeats every check.

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_core::{
    Cells, Epoch, EpochLog, Membership, MembershipNumber, MoveStage, NodeId, RackId, Side,
};
use serde::{Deserialize, Serialize};

use super::{
    ClientKey, Manifest, Member, Position, ShardEntry, SpareKeys, for_each_shard, positions_of,
};
use crate::legacy::electorate::Electorate;
use crate::legacy::manifest::Format2;
use crate::{ClusterId, PublicKey, Sealed};

/// Comes first in the signed bytes, where format 2 has the cluster's random name.
const MARK: [u8; 16] = *b"pawl manifest 6\n";
/// The same for a manifest from before cells.
const MARK_5: [u8; 16] = *b"pawl manifest 5\n";
/// And for one that says nothing in the fields of [`Format5`].
const MARK_4: [u8; 16] = *b"pawl manifest 4\n";
/// Nor in those of [`Format4`].
const MARK_3: [u8; 16] = *b"pawl manifest 3\n";

/// The fields that format 4 has added.
#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Format4 {
    epochs: EpochLog,
    trusts_single_copies: bool,
    client_keys: BTreeSet<ClientKey>,
    removals: Option<Sealed>,
    relocations: Vec<(NodeId, u32)>,
    made_from: Option<u64>,
}

/// The fields that format 5 has added.
#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Format5 {
    ancestors: Vec<u64>,
    rotation_step: u64,
    last_stop: Epoch,
}

#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Written {
    pub(crate) cluster: ClusterId,
    pub(crate) serial: u64,
    pub(crate) history: u64,
    /// The signed bytes have it last, if at all.
    #[serde(flatten)]
    #[borsh(skip)]
    pub(crate) format_4: Format4,
    /// And then this.
    #[serde(flatten)]
    #[borsh(skip)]
    pub(crate) format_5: Format5,
    /// And then this, which format 6 has added.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(skip)]
    pub(crate) cells: Option<Cells>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) skipped_epochs: Vec<Range<Epoch>>,
    pub(crate) insecure_clients: bool,
    #[serde(default)]
    pub(crate) round_trip_ms: u16,
    pub(crate) lowest_peer_format: u32,
    pub(crate) observer: Option<PublicKey>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) electorate: Option<Electorate>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) spare_keys: Option<SpareKeys>,
    pub(crate) nodes: Vec<Member>,
    pub(crate) shards: Vec<Shard>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub(crate) struct Shard {
    pub number: MembershipNumber,
    pub step: u32,
    #[serde(flatten)]
    pub sides: Sides,
}

#[derive(Clone, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub(crate) struct Sides {
    /// The side that reads use.
    #[serde(flatten)]
    side: RackedSide,
    #[serde(skip_serializing_if = "Option::is_none")]
    moving: Option<Move>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
struct Move {
    stage: MoveStage,
    other_side: RackedSide,
}

/// A side keeps the racks that it was made with, so renaming a node's rack changes no quorum until
/// its shards have moved.
#[derive(Clone, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
struct RackedSide {
    #[serde(flatten)]
    members: ShardEntry,
    /// Of the replicas, and then of the notaries.
    racks: Vec<RackId>,
}

impl RackedSide {
    fn of(side: &Side) -> RackedSide {
        let (replicas, notaries) = (side.replicas().into(), side.notaries().into());
        RackedSide {
            members: ShardEntry { replicas, notaries, rule: side.rule() },
            racks: side.members().iter().filter_map(|&node| side.rack(node)).collect(),
        }
    }

    fn side(&self, nodes: &[Position]) -> Result<Side, String> {
        let ShardEntry { replicas, notaries, rule } = &self.members;
        self.members.check_nodes(nodes)?;
        if self.racks.len() != replicas.len() + notaries.len() {
            return Err("it needs one rack for each member".into());
        }
        let seat = |node| replicas.iter().chain(notaries).take_while(|&&it| it != node).count();
        Side::new(replicas, notaries, *rule, |node| self.racks[seat(node)])
            .map_err(|cause| cause.to_string())
    }
}

impl Shard {
    pub(super) fn of(membership: &Membership) -> Shard {
        let sides = Sides {
            side: RackedSide::of(membership.side()),
            moving: membership
                .moving()
                .map(|(stage, it)| Move { stage, other_side: RackedSide::of(it) }),
        };
        Shard { number: membership.number(), step: membership.step(), sides }
    }

    pub(super) fn membership(&self, nodes: &[Position]) -> Result<Membership, String> {
        let moving = match &self.sides.moving {
            Some(Move { stage, other_side }) => Some((*stage, other_side.side(nodes)?)),
            None => None,
        };
        let membership = Membership::of(self.step, self.sides.side.side(nodes)?, moving);
        Ok(membership.map_err(|it| it.to_string())?.numbered(self.number))
    }
}

impl From<Manifest> for Written {
    fn from(manifest: Manifest) -> Written {
        Written {
            cluster: manifest.cluster,
            serial: manifest.serial,
            history: manifest.history,
            format_4: Format4 {
                epochs: manifest.epochs,
                trusts_single_copies: manifest.trusts_single_copies,
                client_keys: manifest.client_keys,
                removals: manifest.removals,
                made_from: manifest.made_from,
                relocations: manifest.relocations.into_iter().collect(),
            },
            format_5: Format5 {
                ancestors: manifest.ancestors,
                rotation_step: manifest.rotation_step,
                last_stop: manifest.last_stop,
            },
            skipped_epochs: manifest.skipped_epochs,
            insecure_clients: manifest.insecure_clients,
            round_trip_ms: manifest.round_trip_ms,
            lowest_peer_format: manifest.lowest_peer_format,
            observer: manifest.observer,
            cells: manifest.cells,
            electorate: manifest.electorate,
            spare_keys: manifest.spare_keys,
            shards: manifest.memberships.iter().map(Shard::of).collect(),
            nodes: manifest.nodes,
        }
    }
}

impl TryFrom<Written> for Manifest {
    type Error = String;

    fn try_from(written: Written) -> Result<Manifest, String> {
        super::check_node_count(written.nodes.len())?;
        let nodes = positions_of(&written.nodes);
        let manifest = Manifest {
            cluster: written.cluster,
            serial: written.serial,
            made_from: written.format_4.made_from,
            history: written.history,
            epochs: written.format_4.epochs,
            trusts_single_copies: written.format_4.trusts_single_copies,
            client_keys: written.format_4.client_keys,
            removals: written.format_4.removals,
            relocations: written.format_4.relocations.into_iter().collect(),
            ancestors: written.format_5.ancestors,
            rotation_step: written.format_5.rotation_step,
            last_stop: written.format_5.last_stop,
            skipped_epochs: written.skipped_epochs,
            insecure_clients: written.insecure_clients,
            round_trip_ms: written.round_trip_ms,
            lowest_peer_format: written.lowest_peer_format,
            observer: written.observer,
            cells: written.cells,
            electorate: written.electorate,
            spare_keys: written.spare_keys,
            memberships: for_each_shard(&written.shards, |shard| shard.membership(&nodes))?,
            nodes: written.nodes,
        };
        if let Some(cells) = &manifest.cells {
            cells.validate(&manifest.active_node_ids().collect()).map_err(|it| it.to_string())?;
        }
        manifest.check_machines()?;
        Ok(manifest)
    }
}

/// The signature covers what the file says, so it outlives changes to how peers send a membership.
/// One that fits an earlier format has that format's bytes, so that nodes can pass on what an earlier release signed.
impl BorshSerialize for Manifest {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let written = Written::from(self.clone());
        let format_5 = (&written, &written.format_4, &written.format_5);
        if let Some(cells) = &written.cells {
            return borsh::to_writer(writer, &(MARK, format_5, cells));
        }
        if written.format_5 != Format5::default() {
            return borsh::to_writer(writer, &(MARK_5, format_5));
        }
        match Format2::of(&written) {
            Some(old) => borsh::to_writer(writer, &old),
            None if written.format_4 == Format4::default() => {
                borsh::to_writer(writer, &(MARK_3, written))
            }
            None => borsh::to_writer(writer, &(MARK_4, &written, &written.format_4)),
        }
    }
}

impl BorshDeserialize for Manifest {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Manifest> {
        let written = match <[u8; 16]>::deserialize_reader(reader)? {
            MARK => {
                let (written, format_4, format_5, cells) =
                    BorshDeserialize::deserialize_reader(reader)?;
                Written { format_4, format_5, cells: Some(cells), ..written }
            }
            MARK_5 => {
                let (written, format_4, format_5) = BorshDeserialize::deserialize_reader(reader)?;
                Written { format_4, format_5, ..written }
            }
            MARK_4 => {
                let (written, format_4) = BorshDeserialize::deserialize_reader(reader)?;
                Written { format_4, ..written }
            }
            MARK_3 => Written::deserialize_reader(reader)?,
            name => Format2::deserialize_reader(&mut name.chain(reader))?.into(),
        };
        written
            .try_into()
            .map_err(|reason: String| io::Error::new(io::ErrorKind::InvalidData, reason))
    }
}
