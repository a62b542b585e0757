//! The read-only credential. Its folder is enough by itself to look at the cluster.

use std::path::Path;

use pawl_trust::files::{
    self,
    Visibility::{Public, Secret},
};
use pawl_trust::tls::PROVIDER;
use pawl_trust::{
    Addresses, Authority, Error, Manifest, NodeAddresses, PrivateKey, Roster, Signed,
};
use serde::{Deserialize, Serialize};

use crate::folder::{MANIFEST, OBSERVER, OBSERVER_KEY};

#[derive(Serialize, Deserialize)]
pub(crate) struct ObserverKey {
    pub authority: Authority,
    pub key: PrivateKey,
}

impl ObserverKey {
    /// Writes the observer's folder into the plan in `dir`. The manifest must name this key.
    pub fn save(
        &self,
        dir: &Path,
        manifest: &Signed<Manifest>,
        nodes: Vec<NodeAddresses>,
    ) -> Result<(), Error> {
        let dir = dir.join(OBSERVER);
        files::create_dir(&dir, Secret)?;
        Addresses { listen: None, nodes }.save(&dir)?;
        files::write(&dir.join(MANIFEST), &Manifest::to_json(manifest), Public)?;
        files::write(&dir.join(OBSERVER_KEY), &files::to_json(self), Secret)
    }
}

/// Dials as [`Identity::Observer`](pawl_trust::Identity::Observer). `None` unless `dir` is an
/// observer's folder.
pub fn open_observer(dir: &Path) -> Result<Option<Roster>, Error> {
    let ObserverKey { authority, key } = match files::read_json(&dir.join(OBSERVER_KEY)) {
        Err(Error::Missing { .. }) => return Ok(None),
        other => other?,
    };
    let manifest = Manifest::load(&dir.join(MANIFEST), &authority)?;
    Roster::new(
        dir,
        authority,
        manifest,
        Addresses::load(dir)?.nodes,
        key.for_tls()?,
        PROVIDER.clone(),
    )
    .map(Some)
}

/// Keeps a newer manifest in the observer's folder, which would otherwise know only nodes that may all
/// be retired one day. The addresses go first, since they are taken to be as new as the manifest.
pub fn update_observer(roster: &Roster) -> Result<(), Error> {
    Addresses { listen: None, nodes: roster.listing() }.save(&roster.dir)?;
    files::write(&roster.dir.join(MANIFEST), &Manifest::to_json(roster.manifest.signed()), Public)
}
