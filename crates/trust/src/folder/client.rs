//! A plan's folder, as a client reads it.

use std::{path::Path, sync::Arc};

use rustls::{ClientConfig, ClientConnection, pki_types::ServerName};

use super::{CLIENT_CA, CLIENT_OPERATOR, MANIFEST, password_file};
use crate::{Address, Addresses, Error, Manifest, Verified, files, tls};

/// What Pawl's own tools need in order to connect as a client. It reads no private key.
#[derive(Clone)]
pub struct ClientSettings {
    pub manifest: Manifest,
    /// Each node's client port.
    pub addresses: Vec<Address>,
    /// `None` if the cluster takes insecure clients.
    pub tls: Option<Arc<ClientConfig>>,
    pub user: String,
    /// `None` if the cluster takes insecure clients.
    pub password: Option<String>,
}

impl ClientSettings {
    /// Settings for the user `writer`.
    pub fn load(dir: &Path) -> Result<ClientSettings, Error> {
        ClientSettings::load_as(dir, "writer")
    }

    pub fn load_as(dir: &Path, user: &str) -> Result<ClientSettings, Error> {
        // The manifest can turn TLS off, and every host has a copy that it could edit and pass on.
        let authority = files::read_json(&dir.join(CLIENT_OPERATOR))?;
        let manifest = Verified::<Manifest>::load(&dir.join(MANIFEST), &authority)?.into_body();
        let nodes = Addresses::load_for(dir, manifest.nodes.len())?.nodes;
        let addresses = nodes.into_iter().map(|node| node.client).collect();
        let (tls, password) = if manifest.insecure_clients {
            (None, None)
        } else {
            let password = files::read(&password_file(dir, user))?.trim().to_owned();
            (Some(tls::clients::client_config(&dir.join(CLIENT_CA))?), Some(password))
        };
        Ok(ClientSettings { manifest, addresses, tls, user: user.to_owned(), password })
    }

    /// Begins a TLS session with the node at this address, if the cluster uses TLS.
    pub fn start_tls(&self, address: &Address) -> Result<Option<ClientConnection>, Error> {
        let Some(config) = &self.tls else { return Ok(None) };
        let name = ServerName::try_from(address.host.clone())
            .map_err(|_| Error::Request(format!("{:?} is not a host name", address.host)))?;
        Ok(Some(ClientConnection::new(config.clone(), name)?))
    }
}
