//! The manifest's sealed record of resets and erasures. A folder that lacks the key does without it.

use pawl_operator_core::Removals;
use pawl_trust::{Manifest, Sealed};

use crate::{OperatorFolder, keys};

const PURPOSE: &str = "pawl resets and erasures 1";

impl OperatorFolder {
    pub fn seal(&self, removals: &Removals) -> Option<Sealed> {
        Some(Sealed::new(removals, PURPOSE, &self.digest_key().ok()?, keys::random()))
    }

    /// Those in this folder's manifest.
    pub fn removals(&self) -> Option<Removals> {
        self.removals_in(&self.manifest)
    }

    /// For the manifest that puts a rotation's keys into use. No folder keeps the old key after its end.
    pub(crate) fn reseal_removals(&self, manifest: &mut Manifest, digest_key: &[u8; 32]) {
        if let Some(removals) = self.removals_in(manifest) {
            manifest.removals = Some(Sealed::new(&removals, PURPOSE, digest_key, keys::random()));
        }
    }

    fn removals_in(&self, manifest: &Manifest) -> Option<Removals> {
        let opened = manifest.removals.as_ref()?.open(PURPOSE, &self.digest_keys().ok()?)?;
        borsh::from_slice(&opened).ok()
    }
}
