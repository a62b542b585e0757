//! What one manifest means to this node. Each event loop keeps a copy of its own, so that serving a
//! request takes no lock for it.

use std::sync::Arc;

use anyhow::ensure;
use pawl_core::{Membership, MoveStage, NodeId, Settings};
use pawl_trust::{Manifest, Roster};
use pawl_wire::{FORMAT_VERSION, Formats, Frame};

pub(crate) struct Layout {
    pub roster: Arc<Roster>,
    pub settings: Arc<Settings>,
    /// The frame that carries the manifest, encoded once for all links.
    pub announcement: Vec<u8>,
}

impl Layout {
    pub fn new(roster: Arc<Roster>, digest_key: [u8; 32]) -> Layout {
        let (manifest, mut announcement) = (&roster.manifest, Vec::new());
        pawl_wire::encode(&Frame::Manifest(Box::new(manifest.signed().clone())), &mut announcement);
        let settings = Arc::new(Settings::new(manifest.memberships().to_vec(), digest_key));
        Layout { roster, settings, announcement }
    }

    pub fn manifest(&self) -> &Manifest {
        &self.roster.manifest
    }

    pub fn serial(&self) -> u64 {
        self.manifest().serial
    }
}

/// Whether the node is only filling for a move, so that no quorum needs it yet.
pub(crate) fn is_newcomer(membership: &Membership, node: NodeId) -> bool {
    matches!(membership.moving(), Some((MoveStage::Preparing, _)))
        && !membership.side().members().contains(&node)
}

/// Fails if the manifest shuts this build out.
pub(crate) fn check_format(manifest: &Manifest) -> anyhow::Result<()> {
    ensure!(
        !Formats::under(manifest).is_empty(),
        "the manifest needs at least peer format {}, and this build speaks none above \
         {FORMAT_VERSION}; start a later release",
        manifest.lowest_peer_format
    );
    Ok(())
}
