//! `pawl stop`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{anyhow, bail};
use pawl_core::NodeId;
use pawl_operator_core::{Goal, Ledger};
use pawl_plan::OperatorFolder;
use pawl_wire::Dismissal;

use crate::caller::Errand;
use crate::drive::{await_start, drive_procedures, procedures, reopen};
use crate::fleet::{Fleet, PACE};
use crate::ledgers::Ledgers;
use crate::machine::ReceiptFile;
use crate::output::{eprintln, println};
use crate::survey::Survey;
use crate::words;

/// Lets a node that is restarting, or is behind a slow link, take part.
const GRACE: Duration = Duration::from_micros(4 * pawl_core::TICK);
const EXIT_TIMEOUT: Duration = Duration::from_micros(pawl_core::HEALING);

/// Stop the whole cluster, so that `pawl resume` can prove that nothing was lost
///
/// Freezes each shard, records a digest of its state in the operator's folder, and tells the nodes
/// to exit. It needs a write quorum of every shard. If it is interrupted, run it again, or run
/// `pawl resume` to go back into service.
#[derive(clap::Args)]
pub struct Args {
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    pub dir: PathBuf,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let left = stop(&args.dir, false)?;
    println!("Stopped, with every shard's digest on record.");
    if !left.is_empty() {
        println!("Not seen to exit, and safe to kill: {}.", words::list("node", left));
    }
    // It may only have found an earlier stop, and that may be a backup's.
    let folder = OperatorFolder::open(&args.dir)?;
    let (receipt, ledgers) = (ReceiptFile::open(&folder), Ledgers::read(&folder)?);
    match receipt.path().filter(|_| receipt.get().allows(Goal::Resume, &ledgers, false)) {
        Some(path) => println!("The receipt for one resume is {}.", path.display()),
        None => println!("This machine has no receipt for that stop, so a resume here will ask."),
    }
    println!("To carry on, start the nodes and run `{}`.", words::command("resume", &args.dir));
    Ok(())
}

/// For a caller that ends the nodes whatever comes of it. Returns those that were not seen to exit.
///
/// A reset that was cut short is put in force first, since there will be nobody left to resume from.
pub fn quietly(dir: &Path) -> anyhow::Result<Vec<NodeId>> {
    stop(dir, true)
}

fn stop(dir: &Path, is_last_chance: bool) -> anyhow::Result<Vec<NodeId>> {
    let mut fleet = Fleet::connect(dir)?;
    let mut ledgers = Ledgers::lock(fleet.folder())?;
    // Answers from before the lock could show a shard serving that another command has since stopped.
    fleet.poll();
    fleet.wait_until(GRACE, Survey::is_complete);
    let mut resetting = Vec::from_iter(fleet.folder().manifest.shard_ids());
    resetting.retain(|&shard| ledgers.shards()[usize::from(shard)].is_resetting());
    if is_last_chance && !resetting.is_empty() {
        reopen(&mut fleet, &mut ledgers, resetting)?;
    }
    let procedures = procedures(&fleet.survey, Goal::Stop, fleet.folder().manifest.shard_ids());
    let is_on_record = ledgers.shards().iter().all(|ledger| ledger.stopped().is_some());
    await_start(&mut fleet, &ledgers, Goal::Stop, &procedures).map_err(|refusal| {
        let note = if is_on_record { " An earlier stop is on record." } else { "" };
        anyhow!("{refusal}\nNothing was changed.{note}")
    })?;
    if fleet.folder().manifest.spare_keys.is_some() && !fleet.folder().has_switched_keys() {
        // Another copy may have saved the switch to the new keys, and never sent it. It must not take effect
        // after this stop, which no disk would match under the new digest key.
        fleet.change_manifest(|_| Ok(()))?;
    }

    let served =
        Vec::from_iter(procedures.keys().copied().filter(|&it| fleet.survey.has_witnesses(it)));
    if let Err(failure) = drive_procedures(&mut fleet, &mut ledgers, Goal::Stop, procedures) {
        if !is_last_chance && !served.is_empty() && reopen(&mut fleet, &mut ledgers, served).is_ok()
        {
            bail!("{failure}\nThe shards that were serving are back in service.");
        }
        let resume = words::command("resume", dir);
        bail!("{failure}\nShards may be frozen. `{resume}` puts them back into service.");
    }

    if let Err(error) = publish(&mut fleet, &ledgers) {
        eprintln!("Warning: the other copies of this folder will not learn of the stop: {error:#}");
    }

    let mut left: Vec<_> = fleet.survey.absent().collect();
    left.extend(dismiss(&mut fleet, &ledgers));
    Ok(left)
}

/// A node that starts again cannot tell a planned stop from a crash. Without this, another copy of the folder
/// would salvage the shards, and so throw away the proof that nothing was lost.
fn publish(fleet: &mut Fleet, ledgers: &Ledgers) -> anyhow::Result<()> {
    let stop = ledgers.shards().iter().map(Ledger::last_ballot).fold(0, u64::max);
    if fleet.folder().manifest.last_stop != stop {
        fleet.change_manifest(|manifest| {
            manifest.last_stop = stop;
            Ok(())
        })?;
    }
    let serial = fleet.folder().manifest.serial;
    fleet.wait_until(GRACE, |survey| {
        survey.present().all(|(node, it)| {
            (it.manifest_serial >= serial && it.has_saved_both) || survey.is_unwritable(node)
        })
    });
    Ok(())
}

/// Orders the running processes to exit, and returns the nodes of those that were not seen to.
fn dismiss(fleet: &mut Fleet, ledgers: &Ledgers) -> Vec<NodeId> {
    let ballots = Vec::from_iter(ledgers.shards().iter().map(Ledger::last_ballot));
    let order = |process| Errand::Dismissal(Dismissal { process, ballots: ballots.clone() });
    let mut running: BTreeMap<_, _> =
        fleet.survey.present().map(|(node, it)| (node, it.incarnation)).collect();
    let deadline = Instant::now() + EXIT_TIMEOUT;
    while !running.is_empty() && Instant::now() < deadline {
        let orders = running.iter().map(|(&node, &process)| (node, order(process)));
        fleet.deliver(orders.collect());
        running.retain(|&node, &mut process| !fleet.survey.has_exited(node, process));
        thread::sleep(PACE);
    }
    running.into_keys().collect()
}
