//! Mutual TLS on the peer port, with raw public keys (RFC 7250) that the manifest pins.
//! With no certificates there is no expiry date for the host's clock to play with.

use std::{sync::Arc, time::Duration};

use pawl_core::NodeId;
use rustls::{
    ClientConfig, ClientConnection, CommonState, Connection, ServerConfig, ServerConnection,
    client::{AlwaysResolvesClientRawPublicKeys, Resumption},
    crypto::CryptoProvider,
    pki_types::UnixTime,
    server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage},
    sign::{CertifiedKey, SigningKey},
    time_provider::TimeProvider,
};

use super::{VERSIONS, pins::Pins};
use crate::{Authority, Error, KeyProof, Knock, Manifest, Member, PublicKey};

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
    /// The one that it shows in a handshake.
    pub shown: Option<PublicKey>,
    /// During a rotation, this may be a later one.
    newest_key: Arc<dyn SigningKey>,
    /// Indexed by node; none for a retired one.
    node_keys: Arc<[Vec<PublicKey>]>,
    members: Arc<Pins>,
    server: Arc<ServerConfig>,
    pub knock: Knock,
}

impl PeerTls {
    /// Of its `keys`, which are oldest first, it shows the one that the manifest has in use.
    pub(crate) fn new(
        manifest: &Manifest,
        authority: &Authority,
        keys: &[Arc<dyn SigningKey>],
        provider: Arc<CryptoProvider>,
    ) -> Result<PeerTls, Error> {
        let is_in_use = |key: &&Arc<dyn SigningKey>| {
            PublicKey::of(&***key).is_some_and(|key| manifest.nodes.iter().any(|it| it.key == key))
        };
        let newest_key = keys.last().ok_or(rustls::Error::NoCertificatesPresented)?;
        let key = keys.iter().find(is_in_use).unwrap_or(newest_key).clone();
        let shown = PublicKey::of(&*key);
        let spki = key.public_key().ok_or(rustls::Error::NoCertificatesPresented)?.to_vec();
        let own_key = Arc::new(CertifiedKey::new(vec![spki.into()], key));
        let spare = manifest.spare_keys.as_ref();
        let spare = spare.filter(|it| authority.trusted().admits_spare(it.operator));
        let keys_of = |(node, member): (usize, &Member)| {
            let keys = spare.and_then(|it| it.nodes.get(node)).into_iter().chain([&member.key]);
            Vec::from_iter(keys.copied().filter(|_| !member.retired))
        };
        let node_keys: Arc<[_]> = manifest.nodes.iter().enumerate().map(keys_of).collect();
        let nodes = (0..).zip(&*node_keys).flat_map(|(node, keys)| pins_of(node, keys));
        let operators = authority.operators().map(|key| (key, Identity::Operator));
        let observer = manifest.observer.map(|key| (key, Identity::Observer));
        let members = Arc::new(Pins::new(nodes.chain(operators).chain(observer)));

        let mut server = ServerConfig::builder_with_details(provider, Arc::new(NoClock))
            .with_protocol_versions(VERSIONS)?
            .with_client_cert_verifier(members.clone())
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(own_key.clone())));
        // Every link proves its keys afresh, and has no early data that a host could replay.
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        Ok(PeerTls {
            own_key,
            shown,
            newest_key: Arc::clone(newest_key),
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
        let keys = self.node_keys.get(usize::from(node)).filter(|keys| !keys.is_empty());
        let keys =
            keys.ok_or_else(|| Error::Request(format!("node {node} is not in the cluster")))?;
        let own_key = AlwaysResolvesClientRawPublicKeys::new(self.own_key.clone());
        let provider = Arc::clone(self.server.crypto_provider());
        let mut config = ClientConfig::builder_with_details(provider, Arc::new(NoClock))
            .with_protocol_versions(VERSIONS)?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Pins::new(pins_of(node, keys))))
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

    pub fn owner_of(&self, key: PublicKey) -> Option<Identity> {
        self.members.owner(&key.spki())
    }

    pub fn newest(&self) -> Option<PublicKey> {
        PublicKey::of(&*self.newest_key)
    }

    /// `proved` is the last key that this end has proved on the link. Gives a proof if it has a later one.
    pub fn prove(&self, link: &Connection, proved: &mut Option<PublicKey>) -> Option<KeyProof> {
        let newest = self.newest();
        (std::mem::replace(proved, newest) != newest).then_some(())?;
        KeyProof::new(&*self.newest_key, link)
    }
}

fn pins_of(node: NodeId, keys: &[PublicKey]) -> impl Iterator<Item = (PublicKey, Identity)> {
    keys.iter().map(move |&key| (key, Identity::Node(node)))
}

#[derive(Debug)]
struct NoClock;

impl TimeProvider for NoClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::ZERO))
    }
}
