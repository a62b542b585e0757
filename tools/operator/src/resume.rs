//! `pawl resume`.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use pawl_core::ShardId;
use pawl_operator_core::{Goal, Ledger, Obstacle, Step};
use pawl_plan::{CLONE_SAFE_FORMAT, CloneGuard, OperatorFolder};
use pawl_trust::Roster;

use crate::drive::{advice, await_disks, drive, preflight, rehearse};
use crate::fleet::Fleet;
use crate::ledgers::{Ledgers, doubt_about_disks};
use crate::output::{eprintln, println};
use crate::{Start, Unread, cells, distrust, history, lost, moves, words};

const GRACE: Duration = Duration::from_micros(2 * pawl_core::CONNECT_WAIT);

/// Put a cluster back into service after `pawl stop`
///
/// Each shard needs a write quorum of running nodes, and one disk that matches the digest recorded
/// at the stop. The other disks may be old or empty. A digest is good for one resumption.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub start: Start,
    #[command(flatten)]
    pub unread: Unread,
    /// From now on, let no second copy of a node cause a wrong answer, as `pawl plan --clone-safe` does
    #[arg(long, conflicts_with = "no_clone_safe")]
    pub clone_safe: bool,
    /// From now on, let majorities admit and check, if there are 6 nodes or more. With fewer, this is --trust-single-copies
    #[arg(long)]
    pub no_clone_safe: bool,
    /// From now on, take your word that no node ever runs twice, as `pawl plan --trust-single-copies` does
    #[arg(long, conflicts_with = "clone_safe")]
    pub trust_single_copies: bool,
    /// Take this copy of the operator's folder for the newest, though this machine has no receipt for its stop.
    /// If it is a backup, that is a restore. If the nodes show it to be old, it is brought up to what they show and
    /// forgets its stop, so a shard that is halted then needs a salvage. Nodes that a restore has left behind give way to it
    #[arg(long)]
    pub accept_old_folder: bool,
    /// The folder of `pawl dev` holds the disks too, and may come to a new container on each run.
    #[arg(skip)]
    pub needs_no_receipt: bool,
    /// Go on though the disks name a later list of users than the nodes or this folder have
    #[arg(long)]
    pub revive_revoked: bool,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let &Args { ref start, ref unread, clone_safe, accept_old_folder, .. } = args;
    let has_chosen = clone_safe || args.no_clone_safe || args.trust_single_copies;
    if accept_old_folder {
        find_moved_nodes(&start.dir)?;
        let folder = OperatorFolder::open(&start.dir)?;
        folder.publish_addresses()?;
        distrust::renew(&folder)?;
        replace_lost_ledgers(start, has_chosen.then_some(clone_safe))?;
    }
    let mut fleet = Fleet::connect(&start.dir)?;
    let mut ledgers = Ledgers::lock(fleet.folder())?;
    ensure!(
        ledgers.shards().iter().any(Ledger::is_initialised),
        "this cluster has never served: run `{}`",
        words::command("init", &fleet.folder().dir)
    );
    let is_restore = ledgers.is_known_to_be_old(fleet.folder());
    if accept_old_folder && is_restore && fleet.survey.is_down() {
        eprintln!("{}", history::RESTORE);
    }
    let sees_all = fleet.survey.shards_out_of_sight().is_empty();
    if accept_old_folder && sees_all {
        history::allow_restore(&fleet, &mut ledgers)?;
    }
    if (accept_old_folder && sees_all) || (args.needs_no_receipt && !is_restore) {
        ledgers.take_as_newest()?;
    }
    if accept_old_folder {
        history::take_over(&mut fleet, &mut ledgers)?;
    }
    let deadline = Instant::now() + start.patience();
    // The defence against clones changes only while every shard is stopped. And a node that has yet to
    // start may show that a restore is a mistake.
    let is_plain = !has_chosen
        && !accept_old_folder
        && fleet.folder().clone_guard()? != CloneGuard::Undecided
        && ledgers.may_open(fleet.folder(), Goal::Resume, false);
    while is_plain && let Some(shards) = await_some_shards(&mut fleet, &ledgers, deadline) {
        history::catch_up(&mut fleet, &mut ledgers)?;
        refuse_mistakes(&mut fleet, &mut ledgers, args)?;
        open(&mut fleet, &mut ledgers, args, shards.clone())?;
        history::conclude(&mut fleet, &ledgers);
        println!("Back in service: {}. Waiting for the rest ...", words::list("shard", shards));
    }
    fleet.muster(deadline.saturating_duration_since(Instant::now()), GRACE);
    history::catch_up(&mut fleet, &mut ledgers)?;
    await_disks(&mut fleet, &ledgers, Goal::Resume);
    unread.apply(&mut fleet);
    history::catch_up(&mut fleet, &mut ledgers)?;
    let guard = choose_guard(&fleet, &ledgers, args)?;
    refuse_mistakes(&mut fleet, &mut ledgers, args)?;
    if let Some(guard) = guard {
        change_guard(&mut fleet, &ledgers, guard)?;
    }
    let shards = fleet.folder().manifest.shard_ids().collect();
    open(&mut fleet, &mut ledgers, args, shards).map_err(|failure| {
        // Some shards may have opened under it.
        let choice = "\nThe choice about clones is on record, and holds for the next resume.";
        anyhow!("{failure:#}{}", if has_chosen { choice } else { "" })
    })?;
    if let Some(guard) = guard {
        println!("{}", pawl_plan::second_copies(&fleet.folder().manifest, guard));
    }
    history::conclude(&mut fleet, &ledgers);
    let safety = if fleet.survey.is_clone_safe() { ", and is safe against clones" } else { "" };
    println!("Resumed: every shard serves{safety}.");
    lost::mention(&fleet.survey);
    Ok(())
}

/// Once no node has come for a while, gives the stopped shards that need not wait for the rest. It gives `None`
/// when every shard has a write quorum, or the time is up.
fn await_some_shards(
    fleet: &mut Fleet,
    ledgers: &Ledgers,
    deadline: Instant,
) -> Option<Vec<ShardId>> {
    let mut announced = None;
    loop {
        let (absent, left) =
            (fleet.survey.absent().count(), deadline.checked_duration_since(Instant::now())?);
        if fleet
            .wait_until(GRACE.min(left), |it| it.has_write_quorums() && it.has_majority_in_sight())
            || left < GRACE
        {
            return None;
        }
        let survey = &fleet.survey;
        if survey.absent().count() != absent {
            continue;
        }
        let can_begin = |(shard, step): &(ShardId, Step)| {
            ledgers.shards()[usize::from(*shard)].stopped().is_some()
                && matches!(step, Step::Send(orders) if !orders.is_empty())
        };
        let ready = rehearse(survey, ledgers, Goal::Resume).into_iter().filter(can_begin);
        let ready = Vec::from_iter(ready.map(|it| it.0));
        if !ready.is_empty()
            && cells::can_establish(survey, ledgers)
            && !ledgers.saved().is_behind(survey)
        {
            return Some(ready);
        }
        if absent > 0 && announced.replace(absent) != Some(absent) {
            eprintln!("Waiting for {} ...", words::list("node", survey.absent()));
        }
    }
}

/// Nodes may yet arrive, so this does not ask whether any shard could open now.
fn refuse_mistakes(fleet: &mut Fleet, ledgers: &mut Ledgers, args: &Args) -> anyhow::Result<()> {
    if ledgers.shards().iter().all(|it| it.stopped().is_none()) {
        return Ok(());
    }
    refuse_lost_revocations(fleet, args)?;
    history::confirm_if_restoring(fleet, ledgers, Goal::Resume, args.accept_old_folder)
}

fn refuse_lost_revocations(fleet: &mut Fleet, args: &Args) -> anyhow::Result<()> {
    if args.revive_revoked {
        return Ok(());
    }
    history::refuse_if_revocations_are_lost(fleet)
}

fn open(
    fleet: &mut Fleet,
    ledgers: &mut Ledgers,
    args: &Args,
    shards: Vec<ShardId>,
) -> anyhow::Result<()> {
    if !begin_history(fleet, ledgers, args)? {
        // More nodes may arrive meanwhile, and no shard may open outside a new history.
        cells::establish_any(fleet, ledgers, &shards)?;
        begin_history(fleet, ledgers, args)?;
    }
    drive(fleet, ledgers, Goal::Resume, shards)
}

/// Says whether any stopped shard can be resumed, and does nothing if not.
fn begin_history(fleet: &mut Fleet, ledgers: &mut Ledgers, args: &Args) -> anyhow::Result<bool> {
    let mut steps = rehearse(&fleet.survey, ledgers, Goal::Resume);
    steps.retain(|(_, step)| matches!(step, Step::Send(_)));
    let resumed = steps.iter().map(|&(shard, _)| &ledgers.shards()[usize::from(shard)]);
    let stops = resumed.filter(|it| it.stopped().is_some()).map(Ledger::stopped_at);
    let Some(time) = stops.min() else { return Ok(false) };
    refuse_lost_revocations(fleet, args)?;
    eprintln!("Resuming from {}.", words::planned_stop(time));
    history::begin(fleet, ledgers)?;
    Ok(true)
}

/// An old copy's `addresses.toml` outranks the newer manifest that it has been given. It may also have
/// been edited on purpose, so it yields only where a node answers at the manifest's address and not at its own.
fn find_moved_nodes(dir: &Path) -> anyhow::Result<()> {
    let fleet = Fleet::connect_despite_ledgers(dir)?;
    let mut signed = Roster::clone(&fleet.folder().roster);
    let mut moved = Vec::new();
    for node in fleet.survey.absent() {
        if let Some(other) = signed.with_other_addresses(node) {
            moved.push((node, other.addresses[usize::from(node)].client.host.clone()));
            signed = other;
        }
    }
    if moved.is_empty() {
        return Ok(());
    }
    let found = fleet.survey_through(signed)?;
    for (node, host) in moved.iter().filter(|(node, _)| found.status(*node).is_ok()) {
        fleet.folder().list_at(*node, host)?;
        println!("Node {node} has moved to {host}, and this folder now says so.");
    }
    Ok(())
}

/// Only a write quorum is sure to have a member that took part in the last epoch.
fn replace_lost_ledgers(start: &Start, clone_safe: Option<bool>) -> anyhow::Result<()> {
    let mut fleet = Fleet::connect_despite_ledgers(&start.dir)?;
    let mut ledgers = Ledgers::lock(fleet.folder())?;
    fleet.muster(start.patience(), GRACE);
    fleet.learn_from_nodes()?;
    let survey = &fleet.survey;
    if !ledgers.saved().is_behind(survey) {
        // A move that was called off before it began has left no sign.
        moves::forget_intent(fleet.folder())?;
        println!(
            "No node shows that this folder is an old copy, so it keeps its planned stop if it has one."
        );
        return Ok(());
    }
    // To catch up with such a disk would put its history in the place of the restored one.
    if let Some(nodes) = ledgers.saved().disks_in_doubt(survey)
        && ledgers.receipt.get().allows(Goal::Salvage, ledgers.shards(), false)
        && let Some(receipt) = ledgers.receipt.path()
    {
        bail!(
            "{}\n  This machine knows no later copy, so nothing was changed. If one has given a command \
             since and is lost, delete {} and run this again.",
            doubt_about_disks(survey, nodes),
            receipt.display()
        );
    }
    ensure!(
        survey.has_write_quorums(),
        "that needs a write quorum of every shard. Nothing was changed.\n  {}",
        advice(survey, Obstacle::NoWriteQuorum, "this again")
    );
    // Before cells, only the folder that made the choice had a record of it.
    let manifest = &survey.roster.manifest;
    if manifest.defence().is_none() {
        let is_off =
            manifest.trusts_single_copies || manifest.lowest_peer_format < CLONE_SAFE_FORMAT;
        let clone_safe = is_off.then_some(false).or(clone_safe).context(
            "no node remembers whether this cluster was clone-safe: add --clone-safe or \
             --no-clone-safe. Nothing was changed",
        )?;
        fleet.folder().set_clone_safe(clone_safe)?;
    }
    moves::forget_intent(fleet.folder())?;
    ledgers.catch_up(fleet.folder(), |shard, ledger| ledger.catch_up(&survey.reports(shard)))?;
    println!("This folder is now the newest. Back it up.");
    Ok(())
}

/// A change of the defence ends every process, so no shard may have an open epoch.
/// Gives `None` if it stays.
fn choose_guard(
    fleet: &Fleet,
    ledgers: &Ledgers,
    args: &Args,
) -> anyhow::Result<Option<CloneGuard>> {
    let folder = fleet.folder();
    let default = CloneGuard::default_for(&folder.manifest, &folder.addresses);
    let is_stopped = ledgers.shards().iter().all(|ledger| ledger.stopped().is_some());
    let asked = if args.clone_safe {
        Some(CloneGuard::CloneSafe)
    } else if args.trust_single_copies || (args.no_clone_safe && default != CloneGuard::Majority) {
        Some(CloneGuard::SingleCopies)
    } else {
        args.no_clone_safe.then_some(CloneGuard::Majority)
    };
    let guard = match (folder.clone_guard()?, asked) {
        (CloneGuard::Undecided, None) if is_stopped && default != CloneGuard::Undecided => default,
        (CloneGuard::Undecided, Some(guard @ CloneGuard::SingleCopies)) => guard,
        (current, Some(guard)) if guard != current => {
            ensure!(
                is_stopped,
                "that can change only across a planned stop: run `{}` first. Nothing was changed",
                words::command("stop", &folder.dir)
            );
            preflight(&fleet.survey, ledgers, Goal::Resume)
                .map_err(|refusal| anyhow!("{refusal}\nNothing was changed."))?;
            guard
        }
        _ => return Ok(None),
    };
    Ok(Some(guard))
}

fn change_guard(fleet: &mut Fleet, ledgers: &Ledgers, guard: CloneGuard) -> anyhow::Result<()> {
    cells::change_defence(fleet, guard)?;
    await_disks(fleet, ledgers, Goal::Resume);
    Ok(())
}
