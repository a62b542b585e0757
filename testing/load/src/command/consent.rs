//! Asks before loading a cluster that somebody may depend on.

use anstream::eprintln;
use pawl_operator::Consent;

use crate::workload::KEY_PREFIX;
use crate::{Target, other_data};

/// Whether to go ahead. No yes is needed if the target is known to hold only the load's own keys.
pub fn obtain(consent: &Consent, target: &Target) -> anyhow::Result<bool> {
    if consent.is_given_already() {
        return Ok(true);
    }
    let doubt = match other_data::find(target) {
        Ok(None) => return Ok(consent.without_asking()),
        Ok(Some(key)) => format!("holds other data, such as the key \"{}\"", key.escape_ascii()),
        Err(error) => format!("may hold other data, since its keys cannot be listed ({error:#})"),
    };
    eprintln!(
        "This cluster {doubt}.\n\
         The load writes only keys that begin with \"{KEY_PREFIX}\", but it slows the cluster's\n\
         other clients, and its registers stay behind and take up memory."
    );
    consent.ask("load it anyway")
}
