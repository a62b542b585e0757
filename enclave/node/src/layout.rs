//! What one manifest means to this node. Each event loop keeps a copy of its own, so that serving a
//! request takes no lock for it.

use std::sync::{Arc, OnceLock};

use anyhow::ensure;
use pawl_core::{Membership, MoveStage, NodeId, Settings};
use pawl_resp::ClientMap;
use pawl_trust::{Amendment, Enclave, Manifest, Roster};
use pawl_wire::{FORMAT_VERSION, Formats, Frame};

/// A link that has been idle for more manifests than this is sent the whole of the newest.
const AMENDMENTS_KEPT: usize = 32;

#[derive(Clone)]
pub(crate) struct Layout {
    pub roster: Arc<Roster>,
    /// As it was when it gave the roster its keys.
    pub enclave: Arc<dyn Enclave>,
    /// Rises with each new manifest, and each change of this node's keys or of a peer's address.
    pub edition: u64,
    pub settings: Arc<Settings>,
    /// The frame that carries the manifest, encoded once for all links.
    pub announcement: Vec<u8>,
    /// Made for the first client that logs in.
    pub client_map: OnceLock<Arc<ClientMap>>,
    /// The frames of the amendments that lead up to it, with no gap, each with the serial that it amends.
    amendments: Vec<(u64, Arc<[u8]>)>,
}

impl Layout {
    pub fn new(roster: Arc<Roster>, enclave: Arc<dyn Enclave>) -> Layout {
        let (manifest, mut announcement) = (&roster.manifest, Vec::new());
        pawl_wire::encode(&Frame::Manifest(Box::new(manifest.signed().clone())), &mut announcement);
        let digest_key = roster.digest_key_in(&*enclave);
        let other_digest_keys = enclave.digest_keys().into_iter().filter(|&it| it != digest_key);
        let settings = Arc::new(Settings {
            digest_key,
            other_digest_keys: other_digest_keys.collect(),
            deadline: pawl_core::deadline_for(manifest.round_ms()),
            ..Settings::new(manifest.memberships().to_vec(), enclave.first_digest_key())
        });
        Layout {
            roster,
            enclave,
            edition: 0,
            settings,
            announcement,
            client_map: OnceLock::new(),
            amendments: Vec::new(),
        }
    }

    /// The roster must have the same manifest.
    pub fn rekeyed(&self, roster: Roster) -> Layout {
        let (roster, client_map) = (Arc::new(roster), OnceLock::new());
        Layout { roster, client_map, edition: self.edition + 1, ..self.clone() }
    }

    pub fn followed_by(&self, roster: Roster) -> Layout {
        let mut next = Layout::new(Arc::new(roster), Arc::clone(&self.enclave));
        next.edition = self.edition + 1;
        if let Some(amendment) = Amendment::between(self.manifest(), next.roster.manifest.signed())
        {
            let mut frame = Vec::new();
            pawl_wire::encode(&Frame::Amendment(Box::new(amendment)), &mut frame);
            let first = self.amendments.len().saturating_sub(AMENDMENTS_KEPT - 1);
            next.amendments =
                [&self.amendments[first..], &[(self.serial(), frame.into())]].concat();
        }
        next
    }

    /// The frames that bring a node from that manifest to this one, if they are all at hand.
    pub fn amendments_since(&self, serial: u64) -> Option<impl Iterator<Item = &[u8]>> {
        let first = self.amendments.iter().position(|&(amended, _)| amended == serial)?;
        Some(self.amendments[first..].iter().map(|(_, frame)| &**frame))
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
