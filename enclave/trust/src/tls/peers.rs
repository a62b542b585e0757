//! Mutual TLS on the peer port, with raw public keys (RFC 7250) that the manifest pins.
//! With no certificates there is no expiry date for the host's clock to play with.

use std::{sync::Arc, time::Duration};

use pawl_core::NodeId;
use rustls::{
    ClientConfig, ClientConnection, CommonState, ServerConfig, ServerConnection,
    client::{AlwaysResolvesClientRawPublicKeys, Resumption},
    crypto::CryptoProvider,
    pki_types::UnixTime,
    server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage},
    sign::{CertifiedKey, SigningKey},
    time_provider::TimeProvider,
};

use super::{VERSIONS, pins::Pins};
use crate::{Authority, Error, Knock, Manifest, PublicKey};

/// Who is at the other end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Identity {
    Node(NodeId),
    Operator,
    /// May look, and change nothing.
    Observer,
}

/// One party's means of making and accepting links. Cheap to clone.
#[derive(Clone)]
pub struct PeerTls {
    own_key: Arc<CertifiedKey>,
    /// Indexed by node; `None` for a retired one.
    node_keys: Arc<[Option<PublicKey>]>,
    members: Arc<Pins>,
    server: Arc<ServerConfig>,
    pub knock: Knock,
}

impl PeerTls {
    pub(crate) fn new(
        manifest: &Manifest,
        authority: &Authority,
        key: Arc<dyn SigningKey>,
        provider: Arc<CryptoProvider>,
    ) -> Result<PeerTls, Error> {
        let spki = key.public_key().ok_or(rustls::Error::NoCertificatesPresented)?.to_vec();
        let own_key = Arc::new(CertifiedKey::new(vec![spki.into()], key));
        let node_keys: Arc<[_]> =
            manifest.nodes.iter().map(|node| (!node.retired).then_some(node.key)).collect();
        let nodes = node_keys.iter().copied().zip(manifest.node_ids().map(Identity::Node));
        let others = [
            (Some(authority.operator), Identity::Operator),
            (manifest.observer, Identity::Observer),
        ];
        let members = nodes.chain(others).filter_map(|(key, owner)| Some((key?, owner)));
        let members = Arc::new(Pins::new(members));

        let mut server = ServerConfig::builder_with_details(provider, Arc::new(NoClock))
            .with_protocol_versions(VERSIONS)?
            .with_client_cert_verifier(members.clone())
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(own_key.clone())));
        // Every link proves its keys afresh, and has no early data that a host could replay.
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        Ok(PeerTls {
            own_key,
            node_keys,
            members,
            server: Arc::new(server),
            knock: Knock::of(authority),
        })
    }

    /// Begins a link whose handshake succeeds with any node of the manifest that is not retired,
    /// the operator or the observer.
    pub fn accept(&self) -> Result<ServerConnection, Error> {
        Ok(ServerConnection::new(self.server.clone())?)
    }

    /// Begins a link whose handshake succeeds with this node and no other.
    pub fn dial(&self, node: NodeId) -> Result<ClientConnection, Error> {
        let key = self.node_keys.get(usize::from(node)).and_then(Option::as_ref);
        let key =
            key.ok_or_else(|| Error::Request(format!("node {node} is not in the cluster")))?;
        let own_key = AlwaysResolvesClientRawPublicKeys::new(self.own_key.clone());
        let provider = Arc::clone(self.server.crypto_provider());
        let mut config = ClientConfig::builder_with_details(provider, Arc::new(NoClock))
            .with_protocol_versions(VERSIONS)?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Pins::new([(*key, Identity::Node(node))])))
            .with_client_cert_resolver(Arc::new(own_key));
        config.resumption = Resumption::disabled();
        Ok(ClientConnection::new(Arc::new(config), self.knock.as_server_name())?)
    }

    /// `None` until the handshake is complete: before that, a key is only a claim.
    pub fn identify(&self, connection: &CommonState) -> Option<Identity> {
        if connection.is_handshaking() {
            return None;
        }
        self.members.owner(connection.peer_certificates()?.first()?)
    }
}

#[derive(Debug)]
struct NoClock;

impl TimeProvider for NoClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::ZERO))
    }
}
