//! `pawl init`.

use std::time::Duration;

use anyhow::ensure;
use pawl_operator_core::{Goal, Ledger, Step};

use crate::drive::{await_disks, drive, preflight, rehearse};
use crate::fleet::Fleet;
use crate::ledgers::Ledgers;
use crate::output::println;
use crate::{Start, words};

const GRACE: Duration = Duration::from_micros(pawl_core::HEALING);

/// Open a new cluster for service, once in its life
///
/// A node cannot tell a first start from a wiped disk, so it serves nothing until the operator
/// says which this is. Waits for all the nodes, but goes on without stragglers once every shard has
/// a write quorum. If it is interrupted, run it again.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub start: Start,
}

pub fn run(Args { start }: &Args) -> anyhow::Result<()> {
    let mut fleet = Fleet::connect(&start.dir)?;
    let mut ledgers = Ledgers::lock(fleet.folder())?;
    ensure!(
        !ledgers.has_missed_init(),
        "this machine has seen the cluster initialised, and {} is a copy of the operator's folder from before \
         that. Nothing was changed.\n  Use the newest copy, and the nodes' own disks. If those are gone, make a new \
         cluster with `pawl plan`.",
        start.dir.display()
    );
    if !ledgers.shards().iter().all(Ledger::is_initialised) {
        fleet.muster(start.patience(), GRACE);
        await_disks(&mut fleet, &ledgers, Goal::Init);
        preflight(&fleet.survey, &ledgers, Goal::Init)?;
    }
    let has_orders = |step: &Step| matches!(step, Step::Send(orders) if !orders.is_empty());
    ensure!(
        rehearse(&fleet.survey, &ledgers, Goal::Init).iter().any(|(_, step)| has_orders(step)),
        "this cluster has been initialised already, and nothing was changed. \
         If it does not serve, `{}` says what it needs",
        words::command("status", &fleet.folder().dir)
    );

    let shards = fleet.folder().manifest.shard_ids();
    drive(&mut fleet, &mut ledgers, Goal::Init, shards)?;
    println!("Initialised: every shard serves.");
    if !fleet.survey.is_complete() {
        let absent = words::list("node", fleet.survey.absent());
        println!("Not reached: {absent}. A node that starts later recovers from the others.");
    }
    Ok(())
}
