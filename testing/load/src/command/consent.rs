//! Asks before loading a cluster that somebody may depend on.

use std::io::{self, IsTerminal};

use anstream::eprint;
use anyhow::ensure;

use crate::workload::KEY_PREFIX;
use crate::{Target, other_data};

/// Succeeds if the target is known to hold only the load's own keys, or if the user says yes.
pub fn obtain(target: &Target) -> anyhow::Result<()> {
    let doubt = match other_data::find(target) {
        Ok(None) => return Ok(()),
        Ok(Some(key)) => format!("holds other data, such as the key \"{}\"", key.escape_ascii()),
        Err(error) => format!("may hold other data, since its keys cannot be listed ({error:#})"),
    };
    let warning = format!(
        "cluster {doubt}.\n\
         The load writes only keys that begin with \"{KEY_PREFIX}\", but it slows the cluster's\n\
         other clients, and its registers stay behind and take up memory."
    );
    ensure!(
        io::stdin().is_terminal(),
        "this {warning}\nNothing was written. To load it anyway, run this again with --yes."
    );
    eprint!("This {warning}\nType yes to load it anyway: ");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(answer.trim() == "yes", "the answer was not yes, so nothing was written");
    Ok(())
}
