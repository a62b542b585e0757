//! `pawl resume`.

use std::time::Duration;

use anstream::println;
use anyhow::ensure;
use pawl_core::{Goal, Ledger};

use crate::drive::drive;
use crate::fleet::Fleet;
use crate::ledgers::Ledgers;
use crate::{Start, lost, words};

const GRACE: Duration = Duration::from_secs(3);

/// Put a cluster back into service after `pawl stop`
///
/// Each shard needs a write quorum of running nodes, and one disk that matches the digest recorded
/// at the stop. The other disks may be old or empty. A digest is good for one resumption.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub start: Start,
}

pub fn run(Args { start }: &Args) -> anyhow::Result<()> {
    let mut fleet = Fleet::connect(&start.dir)?;
    let mut ledgers = Ledgers::lock(fleet.folder())?;
    ensure!(
        ledgers.shards().iter().any(Ledger::is_initialised),
        "this cluster has never served: run `{}`",
        words::command("init", &fleet.folder().dir)
    );
    fleet.muster(start.patience(), GRACE);
    let shards = fleet.folder().manifest.shard_ids();
    drive(&mut fleet, &mut ledgers, Goal::Resume, shards)?;
    println!("Resumed: every shard serves.");
    lost::mention(&fleet.survey);
    Ok(())
}
