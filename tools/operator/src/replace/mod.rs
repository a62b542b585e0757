//! `pawl replace`.
//!
//! A replacement is one manifest, and the nodes do the rest. So a command that is cut short has either changed
//! nothing, or left nothing that the next command does not hand out.

mod conditions;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{anyhow, bail, ensure};
use pawl_core::{NodeId, ProcessState, Subject};
use pawl_plan::OperatorFolder;
use pawl_trust::Manifest;

pub(crate) use self::conditions::can_replace;
use self::conditions::{
    can_admit, can_do_without, choose_spare, recovers, shards_of, trusts_single_copies,
};
use crate::fleet::Fleet;
use crate::ledgers::Ledgers;
use crate::output::println;
use crate::survey::Survey;
use crate::{Consent, command_log, distrust, words};

/// For a spare that has just been started, or is starting afresh, to answer.
const START: Duration = Duration::from_micros(pawl_core::HEALING);
/// For nodes that run to hear of one another.
const GRACE: Duration = Duration::from_micros(pawl_core::HEALING / 4);
const ADMISSION: Duration = Duration::from_micros(2 * pawl_core::HEALING);

/// Give a node's shards, vote and number to a spare, and shut its machine out for good
///
/// The node may be running or dead. This works even if its shards take no writes, as long as they can be read.
/// The spare goes on running from its own folder. Make one with `pawl add --spare`.
///
/// It changes nothing until you agree. If it is interrupted, run it again.
#[derive(clap::Args)]
pub struct Args {
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    dir: PathBuf,
    /// The node's number, or that of the folder which it runs from
    #[arg(long, value_name = "I")]
    node: NodeId,
    /// The spare [default: one of the node's rack, or else any. For a notary machine, none in a rack that has replicas]
    #[arg(long, value_name = "J")]
    with: Option<NodeId>,
    #[command(flatten)]
    consent: Consent,
    /// Go on though its shards are halted or stopped, so that a salvage or a resume has enough nodes. They must
    /// then do without this node's disk
    #[arg(long)]
    despite_halt: bool,
    /// How long to wait for the spare to recover the shards
    #[arg(long, default_value_t = 600, value_name = "SECONDS")]
    wait: u32,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let known = OperatorFolder::open(&args.dir)?;
    let mut fleet = Fleet::connect_to_ask_and_sign(&args.dir, &args.consent)?;
    let lock = Ledgers::lock(fleet.folder())?;
    let node = number_of(&fleet.folder().manifest, args.node)?;
    if is_made_already(&mut fleet, &known.manifest, node, args)? {
        let now = fleet.folder().manifest.machine_of(node);
        println!(
            "The machine node-{} has been replaced already, so no spare is used.\n\
             Node {node} is now node-{now}. To replace that machine too, give --node {now}.",
            args.node
        );
        if !args.consent.without_asking() {
            return Ok(());
        }
    } else {
        if fleet.folder().manifest.spares().any(|it| args.with.is_none_or(|named| named == it)) {
            fleet.wait_until(START, |survey| choose_spare(survey, node, args.with).is_ok());
        }
        fleet.wait_until(GRACE, |survey| check(survey, node, args).is_ok());
        let unchanged = |cause| anyhow!("{cause}.\nNothing was changed.");
        let spare = check(&fleet.survey, node, args).map_err(unchanged)?;
        report(&fleet.survey, node, spare);
        crate::redo::advise_keeping_folder(&fleet.survey, lock.shards(), node);
        if !args.consent.ask("replace it")? {
            return Ok(());
        }
        if !args.consent.is_given_already() {
            fleet.go_ahead();
            check(&fleet.survey, node, args).map_err(unchanged)?;
            choose_spare(&fleet.survey, node, Some(spare)).map_err(unchanged)?;
        }
        sign(&mut fleet, node, spare)?;
    }
    await_admission(&mut fleet, node)?;
    let folder = fleet.folder().clone();
    drop((lock, fleet));
    conclude(&folder, node, args)
}

/// For a command that nobody watches. Gives the spare, once it has been admitted. It changes nothing if the node
/// answers, or `machine` no longer has its number.
pub(crate) fn replace_silent(
    dir: &Path,
    node: NodeId,
    machine: NodeId,
) -> anyhow::Result<Option<NodeId>> {
    let mut fleet = Fleet::connect_to_sign(dir, Subject::Cluster)?;
    let _lock = Ledgers::lock(fleet.folder())?;
    let manifest = &fleet.folder().manifest;
    if manifest.machine_of(node) != machine || manifest.is_retired(node) {
        return Ok(None);
    }
    // The manifest that gave it the number may have left this folder only now.
    let grace = if machine == node { Duration::ZERO } else { GRACE };
    if fleet.wait_until(grace, |survey| is_present(survey, node)) {
        fleet.folder().publish_addresses()?;
        return Ok(None);
    }
    let spare = can_replace(&fleet.survey, node)?;
    sign(&mut fleet, node, spare)?;
    await_admission(&mut fleet, node)?;
    Ok(Some(spare))
}

/// The node of a replacement that the surveyor's folder has, and no node in sight.
pub(crate) fn unfinished(survey: &Survey) -> Option<NodeId> {
    let (last, newest) = (
        survey.cells()?.machines.replacements.last()?,
        survey.present().map(|(_, it)| it.manifest_serial).max()?,
    );
    (newest < last.serial).then_some(last.node)
}

/// What to tell a person about the nodes that do not answer.
pub(crate) fn advice(survey: &Survey) -> String {
    let dir = &survey.roster.dir;
    let has_spare = survey.roster.manifest.spares().any(|it| survey.status(it).is_ok());
    let first = match has_spare {
        true => String::new(),
        false => format!("`{}`, start that node, and run ", words::command("add --spare", dir)),
    };
    format!("For each that is lost, run {first}`{} --node I`.", words::command("replace", dir))
}

/// A spare's own number goes on naming its machine.
fn number_of(manifest: &Manifest, named: NodeId) -> anyhow::Result<NodeId> {
    let count = manifest.nodes.len();
    ensure!(
        usize::from(named) < count,
        "there is no node {named}: they run from 0 to {}",
        count - 1
    );
    let mut all = manifest.cells.iter().flat_map(|it| &it.machines.replacements);
    let node = all.find(|it| it.spare == named).map_or(named, |it| it.node);
    ensure!(!manifest.is_retired(node), "node {node} has been retired");
    ensure!(!manifest.is_spare(node), "node {node} is a spare: `pawl retire` shuts it out");
    Ok(node)
}

/// So that a command which is run twice, or from two copies of the folder, uses one spare. `known` is the manifest
/// that this copy had.
fn is_made_already(
    fleet: &mut Fleet,
    known: &Manifest,
    node: NodeId,
    args: &Args,
) -> anyhow::Result<bool> {
    let machine = fleet.folder().manifest.machine_of(node);
    let is_news = known.machine_of(node) != machine;
    match args.with {
        _ if machine == args.node => Ok(false),
        Some(spare) if spare == machine => Ok(true),
        Some(_) if !is_news => Ok(false),
        _ if !fleet.wait_until(START, |survey| is_present(survey, node)) => Ok(false),
        Some(_) => bail!(
            "another command has replaced node {node}, which now runs from node-{machine}. Nothing was changed"
        ),
        None => Ok(true),
    }
}

fn is_present(survey: &Survey, node: NodeId) -> bool {
    survey.process_state(node).is_some_and(|it| it != ProcessState::Replaced)
}

/// Gives the spare.
fn check(survey: &Survey, node: NodeId, args: &Args) -> anyhow::Result<NodeId> {
    let spare = choose_spare(survey, node, args.with)?;
    let is_running = is_present(survey, node);
    ensure!(
        !(is_running && trusts_single_copies(survey)),
        "node {node} is running, and this cluster trusts that no node runs twice: stop it first"
    );
    let status = words::command("status", &survey.roster.dir);
    match can_do_without(survey, node) {
        Err(cause) if is_running => bail!("{cause}. See `{status}`"),
        Err(cause) if !args.despite_halt => bail!(
            "{cause}. See `{status}`.\n  If a salvage, a resume or a readmission lacks nodes, and this one \
             is lost for good, add --despite-halt"
        ),
        _ => {}
    }
    ensure!(
        !is_running || can_admit(survey, node),
        "without node {node}, too few voters would be left to admit the spare. First bring back or replace {}",
        words::list("node", survey.absent())
    );
    Ok(spare)
}

fn report(survey: &Survey, node: NodeId, spare: NodeId) {
    let (roster, shards) = (&survey.roster, shards_of(survey, node).count());
    let [old, new] = [node, spare].map(|it| {
        let (place, machine) = (usize::from(it), roster.manifest.machine_of(it));
        let rack = roster.manifest.nodes[place].rack.escape_debug();
        format!("node-{machine}, at {} in rack {rack}", roster.addresses[place].client)
    });
    println!("The spare {new}, will become node {node}, and recover its part in {shards} shards.");
    let state = if is_present(survey, node) { "is running" } else { "does not answer" };
    println!("The machine {old}, {state}. It will be shut out for good.");
    let mut after = Manifest::clone(&roster.manifest);
    if after.replace(node, spare).is_ok() && after.weaknesses() != roster.manifest.weaknesses() {
        let mut losses = Vec::from_iter(after.weaknesses().iter().map(|it| it.1.name()));
        losses.sort_unstable();
        losses.dedup();
        losses.iter().for_each(|it| {
            println!("Afterwards some shards will be less safe from a {it}'s loss.")
        });
    }
    if trusts_single_copies(survey) {
        println!(
            "This ASSUMES that node {node} is off and stays off, and that no other copy of the operator's folder \
             is replacing it.\nIf that is false, retired values may be served again."
        );
    } else if !can_admit(survey, node) {
        println!("Too few voters answer to admit the spare, so it will need `pawl readmit`.");
    }
}

/// It needs no write quorum, since the cell orders rival replacements.
fn sign(fleet: &mut Fleet, node: NodeId, spare: NodeId) -> anyhow::Result<()> {
    let (folder, machine) = (fleet.folder(), fleet.folder().manifest.machine_of(node));
    let keys = folder.client_keys_of(node..=node)?;
    command_log::note_shards(shards_of(&fleet.survey, node));
    fleet.change_manifest(|manifest| {
        manifest.client_keys.extend(keys);
        match manifest.machine_of(node) == machine {
            true => manifest.replace(node, spare),
            false => Err("another command has just run: run this again".into()),
        }
        .map_err(pawl_trust::Error::Request)
    })?;
    fleet.poll();
    Ok(())
}

/// It returns as soon as the spare answers, if no voters could admit it.
fn await_admission(fleet: &mut Fleet, node: NodeId) -> anyhow::Result<()> {
    fleet.folder().publish_addresses()?;
    let machine = fleet.folder().manifest.machine_of(node);
    let is_in = |survey: &Survey| match survey.process_state(node) {
        Some(ProcessState::Admitted) => true,
        state => state.is_some() && !can_admit(survey, node),
    };
    fleet.wait_until(ADMISSION, is_in);
    fleet.learn_from_nodes()?;
    refuse_if_outranked(&fleet.survey, node, machine)?;
    ensure!(
        is_in(&fleet.survey),
        "the manifest gives node {node} to the machine node-{machine}, but that {}.\n  Start or reconnect it, \
         and run this again.",
        if is_present(&fleet.survey, node) { "has not been admitted" } else { "does not answer" }
    );
    Ok(())
}

fn refuse_if_outranked(survey: &Survey, node: NodeId, machine: NodeId) -> anyhow::Result<()> {
    ensure!(
        survey.roster.manifest.machine_of(node) == machine,
        "another command has changed the manifest, and node-{machine} is not node {node} there. See `{}`",
        words::command("status", &survey.roster.dir)
    );
    Ok(())
}

/// It holds up no other command.
fn conclude(folder: &OperatorFolder, node: NodeId, args: &Args) -> anyhow::Result<()> {
    let (manifest, machine) = (&folder.manifest, folder.manifest.machine_of(node));
    println!("Node {node} now runs from {}.", folder.dir_of(node).display());
    words::weaknesses(manifest, &args.dir).iter().for_each(|it| println!("{it}"));
    // The old machine has the spare's number.
    distrust::explain(folder, "the old machine", &BTreeSet::from([machine]))?;
    let mut fleet = Fleet::look(&args.dir)?;
    let status = words::command("status", &args.dir);
    if can_do_without(&fleet.survey, node).is_err() && args.despite_halt {
        println!("`{status}` says what its shards need next.");
        return Ok(());
    }
    if !can_admit(&fleet.survey, node)
        && fleet.survey.waiting_in(&fleet.survey.cell_of(node)).contains(&node)
    {
        bail!(
            "too few voters answer to admit node {node}.\n  Make sure that the old machine is off and that no \
             node is running twice, and run `{}`.",
            words::command("readmit", &args.dir)
        );
    }
    let lacking = |survey: &Survey| {
        let is_whole = |&shard: &_| {
            survey.serving(shard).contains(&node) && !survey.disks_behind(shard).contains(&node)
        };
        Vec::from_iter(shards_of(survey, node).filter(|it| !is_whole(it)))
    };
    fleet.wait_until(Duration::from_secs(args.wait.into()), |survey| {
        survey.roster.manifest.machine_of(node) != machine
            || !lacking(survey).iter().any(|&it| recovers(survey, it, node))
    });
    refuse_if_outranked(&fleet.survey, node, machine)?;
    let lacking = lacking(&fleet.survey);
    ensure!(
        lacking.is_empty(),
        "node {node} has yet to recover {}. See `{status}`",
        words::some("shard", lacking)
    );
    // Its peers may still be dialling the old machine.
    fleet.wait_until(GRACE, |survey| survey.all_broken_links().is_empty());
    println!("It has recovered its shards, and no earlier machine of node {node} is let in again.");
    Ok(())
}
