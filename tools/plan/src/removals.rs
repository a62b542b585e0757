//! The manifest's sealed record of resets and erasures. A folder that lacks the key does without it.

use pawl_core::Removals;
use pawl_trust::Sealed;

use crate::{OperatorFolder, keys};

const PURPOSE: &str = "pawl resets and erasures 1";

impl OperatorFolder {
    pub fn seal(&self, removals: &Removals) -> Option<Sealed> {
        Some(Sealed::new(removals, PURPOSE, &self.digest_key().ok()?, keys::random()))
    }

    /// Those in this folder's manifest.
    pub fn removals(&self) -> Option<Removals> {
        let opened = self.manifest.removals.clone()?.open(PURPOSE, &self.digest_key().ok()?)?;
        borsh::from_slice(&opened).ok()
    }
}
