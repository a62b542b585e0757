//! `pawl resume`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use pawl_core::{Goal, Ledger};

use crate::drive::drive;
use crate::fleet::Fleet;
use crate::ledgers::Ledgers;
use crate::words;

const GRACE: Duration = Duration::from_secs(3);

/// Put a cluster back into service after `pawl stop`
///
/// Each shard needs a write quorum of running nodes, and one disk that matches the digest recorded
/// at the stop. The other disks may be old or empty. A digest is good for one resumption.
#[derive(clap::Args)]
pub struct Args {
    /// The operator's folder, from `pawl plan`
    #[arg(long, value_name = "D")]
    pub dir: PathBuf,
    /// How long to wait for a write quorum of every shard to start
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    pub wait: u32,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let mut fleet = Fleet::connect(&args.dir)?;
    let mut ledgers = Ledgers::lock(&fleet.folder)?;
    ensure!(
        ledgers.shards().iter().any(Ledger::is_initialised),
        "this cluster has never served: run `{}`",
        words::command("init", &fleet.folder)
    );
    fleet.muster(Duration::from_secs(args.wait.into()), GRACE);
    let shards = fleet.folder.manifest.shard_ids();
    drive(&mut fleet, &mut ledgers, Goal::Resume, shards)?;
    println!("Resumed: every shard serves.");
    Ok(())
}
