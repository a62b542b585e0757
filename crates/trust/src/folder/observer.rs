//! The read-only credential. Its folder is enough by itself to look at the cluster.

use std::path::Path;

use serde::{Deserialize, Serialize};

use super::{MANIFEST, OBSERVER, OBSERVER_KEY};
use crate::{
    Addresses, Authority, Error, Manifest, NodeAddresses, Roster, Signed,
    files::{
        self,
        Visibility::{Public, Secret},
    },
    keys::PrivateKey,
};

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

impl Roster {
    /// Dials as [`Identity::Observer`](crate::Identity::Observer). `None` unless `dir` is an
    /// observer's folder.
    pub fn of_observer(dir: &Path) -> Result<Option<Roster>, Error> {
        let ObserverKey { authority, key } = match files::read_json(&dir.join(OBSERVER_KEY)) {
            Err(Error::Missing { .. }) => return Ok(None),
            other => other?,
        };
        let manifest = Manifest::load(&dir.join(MANIFEST), &authority)?;
        Roster::new(dir, authority, manifest, Addresses::load(dir)?.nodes, key.for_tls()?).map(Some)
    }
}
