//! `pawl observer`.

use std::path::PathBuf;

use pawl_core::Subject;
use pawl_plan::OBSERVER;

use crate::fleet::Fleet;
use crate::output::println;
use crate::revocation::confirm_manifest;
use crate::{behind, words};

/// Make a new read-only folder for the people on call, and shut out all copies of the last one
///
/// Use it if a copy has leaked, or if the cluster was planned by release 0.1.0 and has no such
/// folder. It succeeds only once a write quorum of every shard has confirmed the change. If it
/// fails, run it again.
#[derive(clap::Args)]
pub struct Args {
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    dir: PathBuf,
}

pub fn run(Args { dir }: &Args) -> anyhow::Result<()> {
    let mut fleet = Fleet::connect_to_sign(dir, Subject::Cluster)?;
    behind::refuse_old_keys(&fleet, &[])?;
    let folder = fleet.sign_unconfirmed(|it| it.replace_observer())?;
    drop(fleet);
    let unconfirmed = confirm_manifest(&folder, "the old folder may still work")?;
    println!("The new read-only folder is {}.", dir.join(OBSERVER).display());
    if !unconfirmed.is_empty() {
        let nodes = words::list("node", unconfirmed);
        println!("Not reached, and open to the old folder until they hear from a peer: {nodes}.");
    }
    Ok(())
}
