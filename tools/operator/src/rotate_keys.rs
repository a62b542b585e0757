//! `pawl rotate-keys`. [`pawl_operator_core::Rotation`] chooses each step, from the folder and the nodes' reports.

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use pawl_core::{NodeId, Subject};
use pawl_operator_core::{KeyHolder, Ledger, RotationStep};
use pawl_plan::{Certifier, Missed, NEXT_REQUEST, OperatorFolder, read_authority};
use pawl_trust::KeyReport;

use crate::fleet::{Fleet, PACE};
use crate::key_reports::{self, KeyCallers, Reports, refuse_if_behind};
use crate::ledgers::Ledgers;
use crate::output::println;
use crate::survey::Survey;
use crate::user::Unconcluded;
use crate::{Consent, words};

/// For a node to answer, or to see files that are in its folder.
const PATIENCE: Duration = Duration::from_secs(5);

/// Replace the keys of the operator, the nodes, their disks and digests, the observer and the clients' authority
///
/// The cluster serves throughout, and nothing restarts. Every node must be running.
///
/// Run it once to bring in the new keys. Give every client the new clients/ca.pem. Then run it with
/// --finish, which shuts the old keys out. Where a node runs from a copy of its folder, each of the two
/// stops with exit code 3 until you have copied the new files. If it is cut short, run it again.
/// See docs/keys.md.
#[derive(clap::Args)]
pub struct Args {
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    dir: PathBuf,
    /// Shut out the old keys, once every client has the new clients/ca.pem
    #[arg(long, group = "step")]
    finish: bool,
    /// Have your own authority certify the nodes to clients from now on. FILE has its root certificate
    #[arg(long, value_name = "FILE", group = "step")]
    authority: Option<PathBuf>,
    /// Go back to an authority that Pawl makes
    #[arg(long, group = "step")]
    cluster_authority: bool,
    /// After a rotation, drop the keys that open the state folders from before it
    #[arg(long, group = "step")]
    forget_disk_keys: bool,
    #[command(flatten)]
    consent: Consent,
}

struct Command {
    fleet: Fleet,
    callers: KeyCallers,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let folder = OperatorFolder::open(&args.dir)?;
    if args.forget_disk_keys {
        forget_disk_keys(args, &folder)
    } else if args.finish {
        finish(args, &folder)
    } else {
        begin(args, &folder)
    }
}

fn begin(args: &Args, folder: &OperatorFolder) -> anyhow::Result<()> {
    let certifier = match &args.authority {
        Some(_) if folder.manifest.insecure_clients => {
            bail!("this cluster was planned with --insecure-clients, so it shows no certificates")
        }
        Some(path) => Certifier::Company(read_authority(path)?),
        None if args.cluster_authority => Certifier::Cluster,
        None => Certifier::AsBefore,
    };
    folder.check_node_keys()?;
    println!(
        "This {} new keys for the operator, {} nodes and their disks, the observer and the clients' \
         authority.\nCopies of the observer's folder stop working now. The other old keys work until --finish.",
        if folder.rotation().is_some() { "goes on bringing in the" } else { "brings in" },
        folder.manifest.active_node_ids().count()
    );
    if !args.consent.ask("replace the keys")? {
        return Ok(());
    }
    if folder.rotation().is_some() && !matches!(certifier, Certifier::AsBefore) {
        // This needs only the nodes that run, so that a copy which was behind can then replace a dead one.
        let reports = key_reports::of_running_nodes(&args.dir)?;
        if !folder.witnesses_of(Missed::ChangeOfAuthority, &reports).is_empty() {
            folder.learn_authority(certifier, &reports)?;
            println!(
                "Another copy had changed the authority, and this one now has too.\n\nNext:\n  {}",
                words::command("rotate-keys --finish", &args.dir)
            );
            return Ok(());
        }
    }
    let mut command = Command::connect(args)?;
    command.fleet.folder().begin_rotation(certifier)?;
    let folder = command.drive(false)?;

    println!(
        "The new keys are in use. Back up this folder, and replace its other copies.\n\nNext:"
    );
    println!("  Give the people on call the new observer folder.");
    if !folder.manifest.insecure_clients {
        println!(
            "  Give every client the new clients/ca.pem. The library and the proxy need no restart, but \
             a stock client may."
        );
    }
    if !folder.uncertified_nodes()?.is_empty() {
        println!("  {}", how_to_certify(&folder));
    }
    println!("  {}", words::command("rotate-keys --finish", &args.dir));
    Ok(())
}

fn finish(args: &Args, folder: &OperatorFolder) -> anyhow::Result<()> {
    if folder.rotation().is_none() && folder.has_rotated() {
        // The last run may have been cut short before this.
        if args.consent.without_asking() {
            folder.publish_addresses()?;
        }
        // This copy of the folder may be behind, and a node may have been given its earlier files again.
        Command::connect(args)?.confirm_end()?;
        println!("The last rotation has finished, and no other has begun.");
        return Ok(());
    }
    ensure!(
        folder.has_switched_keys(),
        "the new keys are not in use yet: first run this without --finish"
    );
    let uncertified = folder.uncertified_nodes()?;
    ensure!(
        uncertified.is_empty(),
        "there is no valid certificate for the new key of {}. Nothing was changed.\n  {}",
        words::list("node", uncertified),
        how_to_certify(folder)
    );
    println!(
        "This shuts out the old keys for good. No backup of this folder from before the rotation can then command the cluster."
    );
    if !folder.manifest.insecure_clients {
        println!("A client that lacks the new clients/ca.pem can then open no connection.");
    }
    if !args.consent.ask("shut out the old keys")? {
        return Ok(());
    }
    let folder = Command::connect(args)?.drive(true)?;
    folder.end_rotation()?;
    // Another copy may have finished first, and gone on. This one must then replace no other.
    Command::connect(args).context("the rotation has finished in this folder too")?;
    println!(
        "Every node has shut out the old keys. Back up this folder, and replace its other copies."
    );
    if !folder.manifest.insecure_clients {
        println!(
            "Give every client the new clients/ca.pem and clients/cluster.json. Until it has them, it \
             trusts the old certificates."
        );
    }
    if !folder.replaces_digest_key() {
        println!("An earlier release began this rotation, so the digest key stays until the next.");
    }
    println!(
        "The nodes keep their old disk keys, so that earlier snapshots open. To drop those, run `{}`.",
        words::command("rotate-keys --forget-disk-keys", &args.dir)
    );
    Ok(())
}

fn forget_disk_keys(args: &Args, folder: &OperatorFolder) -> anyhow::Result<()> {
    ensure!(folder.rotation().is_none(), "a rotation is under way: first run this with --finish");
    folder.check_node_keys()?;
    println!(
        "After this, a state folder from before the last rotation opens only with the enclave.json of its time."
    );
    if !args.consent.ask("drop the old disk keys")? {
        return Ok(());
    }
    let mut command = Command::connect(args)?;
    // A node with files from the middle of a rotation seals its disk with the old key.
    command.confirm_end()?;
    let busy =
        command.await_reports(|_, it| !it.needs_former_disk_keys || !it.has_former_disk_keys())?;
    if !busy.is_empty() {
        bail!(Unconcluded(format!(
            "Nothing was changed, since the disk of {} is still being sealed with its new key. Run this \
             again later. If `{}` shows an alarm, mend that first.\n  A file that a node could not read \
             may need the old key too. If its log speaks of unread files, mend or remove them, and restart it.",
            words::list("node", busy.into_keys()),
            words::command("status", &args.dir)
        )));
    }
    command.fleet.folder().forget_disk_keys()?;
    command.await_delivery(|_, it| !it.has_former_disk_keys())?;
    println!(
        "Every node has dropped its old disk keys. Back up this folder and the nodes' disks, and replace the folder's other copies."
    );
    Ok(())
}

impl Command {
    /// Every step hands out the nodes' whole folders, so none is taken with one that is behind its node.
    fn connect(args: &Args) -> anyhow::Result<Command> {
        let mut fleet = Fleet::connect_to_sign(&args.dir, Subject::Cluster)?;
        fleet.wait_until(PATIENCE, |survey| survey.absent().next().is_none());
        let (folder, reports) = (fleet.folder().clone(), key_reports::of_present_nodes(&fleet));
        // Once this copy has ended the rotation, nothing can correct its authority.
        refuse_if_behind(&folder, &reports, &[Missed::ChangeOfAuthority])?;
        let finished = folder.witnesses_of(Missed::EndOfRotation, &reports);
        let mut command = Command { fleet, callers: KeyCallers::default() };
        if args.finish && !finished.is_empty() {
            // This much needs no other node, so that a copy which was behind can then replace a dead one.
            folder.drop_old_keys()?;
            if finished.into_iter().eq(folder.manifest.active_node_ids()) {
                // Nothing is left to hand out.
                return Ok(command);
            }
        }
        // The same, so that it can rebuild one. No node dropped them until every disk was sealed afresh.
        let forgetful = folder.witnesses_of(Missed::ForgottenDiskKeys, &reports);
        if args.forget_disk_keys && forgetful.iter().any(|it| !reports[it].has_former_disk_keys()) {
            folder.forget_disk_keys()?;
            println!("Another copy had dropped the old disk keys, and this one now has too.");
        }
        let mut changes = vec![Missed::BeginningOfRotation];
        changes.extend((!args.finish).then_some(Missed::EndOfRotation));
        changes.extend((!args.forget_disk_keys).then_some(Missed::ForgottenDiskKeys));
        changes.push(Missed::NewCertificate);
        // A node may have been given this folder's files only just now.
        let deadline = Instant::now() + PATIENCE;
        while let Err(refusal) = refuse_if_behind(&folder, &command.reports()?, &changes) {
            ensure!(Instant::now() < deadline, refusal);
            thread::sleep(4 * PACE);
        }
        Ok(command)
    }

    /// Returns the folder as it then is.
    fn drive(&mut self, finish: bool) -> anyhow::Result<OperatorFolder> {
        let mut stepped_at = Instant::now();
        loop {
            self.fleet.reread_folder()?;
            if self.fleet.folder().has_switched_keys() && !self.fleet.folder().has_new_access() {
                self.fleet.sign(OperatorFolder::endorse_access)?;
            }
            let (reports, folder) = (self.reports()?, self.fleet.folder().clone());
            let Some(rotation) = folder.rotation() else {
                bail!("another command has finished the rotation");
            };
            let is_up_to_date = |node| {
                self.fleet.survey.status(node).is_ok_and(|it| {
                    (it.manifest_serial, it.access_serial)
                        == (folder.manifest.serial, folder.access.serial)
                })
            };
            let issued = folder.check_node_keys()?;
            let nodes = Vec::from_iter(issued.iter().map(|(&node, &key)| KeyHolder {
                trusted: reports[&node].trusted(key),
                is_up_to_date: is_up_to_date(node),
            }));
            match rotation.step(folder.listed_keys(), &nodes, finish) {
                RotationStep::HandOut => {
                    let behind = reports.into_keys().filter(|&node| !is_up_to_date(node));
                    ensure!(stepped_at.elapsed() < PATIENCE, needs_every_node(&folder, behind));
                    self.fleet.learn_from_nodes()?;
                    self.fleet.hand_out()?;
                    thread::sleep(PACE);
                    continue;
                }
                RotationStep::Sign(listed) => {
                    let is_switch = listed.in_use != folder.listed_keys().in_use;
                    let _ledgers = is_switch.then(|| self.rule_out_a_stop()).transpose()?;
                    self.fleet.sign(|it| it.list_keys(listed))?
                }
                RotationStep::Deliver(trusted) if trusted.next.is_some() => {
                    folder.add_next_keys()?;
                    let issued = folder.check_node_keys()?;
                    self.await_delivery(|node, it| it.trusted(issued[&node]).trusts(rotation.new))?;
                }
                RotationStep::Deliver(trusted) => {
                    folder.drop_old_keys()?;
                    self.await_delivery(|node, it| it.trusted(issued[&node]) == trusted)?;
                }
                RotationStep::Done => {
                    // A node that has started from half of the last files has the new keys already.
                    // Clients are about to be given a ca.pem with only the newest authority.
                    self.await_delivery(|_, it| {
                        !finish || (it.refusal.is_none() && folder.shows_newest_authority(it))
                    })?;
                    folder.renew_observer()?;
                    return Ok(OperatorFolder::open(&folder.dir)?);
                }
            }
            stepped_at = Instant::now();
        }
    }

    /// A stop is recorded under the digest key in use, and no disk would match it under the next. Another copy of
    /// the folder may hold one for any shard that does not serve. The lock keeps this copy from making one.
    fn rule_out_a_stop(&mut self) -> anyhow::Result<Ledgers> {
        let ledgers = Ledgers::lock(self.fleet.folder())?;
        let is_stopped = ledgers.shards().iter().any(|it| it.stopped().is_some());
        let is_new = !ledgers.shards().iter().any(Ledger::is_initialised);
        ensure!(
            !is_stopped && (is_new || self.fleet.wait_until(PATIENCE, Survey::has_all_witnesses)),
            "the new keys cannot be put into use while a shard is stopped or halted.\n  Do what `{}` \
             says, and run this again.",
            words::command("status", &self.fleet.folder().dir)
        );
        Ok(ledgers)
    }

    /// Fails unless every node trusts this folder's keys and no others, and has a certificate from its authority.
    fn confirm_end(&mut self) -> anyhow::Result<()> {
        let folder = self.fleet.folder().clone();
        self.await_delivery(|_, it| {
            (it.operator, it.next_operator) == (folder.authority.operator, None)
                && folder.shows_newest_authority(it)
        })
    }

    /// Fails, with what the operator must do, unless the nodes come to have the files that were written here.
    fn await_delivery(
        &mut self,
        has_them: impl Fn(NodeId, &KeyReport) -> bool,
    ) -> anyhow::Result<()> {
        let lacking = self.await_reports(has_them)?;
        if lacking.is_empty() {
            return Ok(());
        }
        let mut text = format!(
            "Waiting for the new files to reach {}.\n  Copy the files in {} into each node's own folder, \
             all but addresses.toml and state. Restart nothing.\n  Then run this again. The cluster serves \
             meanwhile, for as long as that takes.",
            words::list("node", lacking.keys().copied()),
            self.fleet.folder().dir.join("node-I").display()
        );
        for (node, refusal) in
            lacking.iter().filter_map(|(node, it)| Some((node, it.refusal.as_ref()?)))
        {
            text += &format!(
                "\n  Node {node} cannot use the files that it has: {}",
                refusal.escape_debug()
            );
        }
        bail!(Unconcluded(text))
    }

    /// Returns the reports that are still not as wanted when the time is up.
    fn await_reports(
        &mut self,
        is_wanted: impl Fn(NodeId, &KeyReport) -> bool,
    ) -> anyhow::Result<Reports> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let mut reports = self.reports()?;
            reports.retain(|&node, report| !is_wanted(node, report));
            if reports.is_empty() || Instant::now() >= deadline {
                return Ok(reports);
            }
            thread::sleep(4 * PACE);
        }
    }

    /// Of every node that is not retired.
    fn reports(&mut self) -> anyhow::Result<Reports> {
        let (deadline, mut reports) = (Instant::now() + PATIENCE, Reports::new());
        loop {
            // This also keeps the turn.
            self.fleet.poll();
            let folder = self.fleet.folder();
            let silent = folder.manifest.active_node_ids().filter(|it| !reports.contains_key(it));
            let silent = Vec::from_iter(silent);
            ensure!(Instant::now() < deadline, needs_every_node(folder, silent.iter().copied()));
            reports.extend(self.callers.ask(&self.fleet, silent.iter().copied()));
            if silent.iter().all(|node| reports.contains_key(node)) {
                return Ok(reports);
            }
            thread::sleep(PACE);
        }
    }
}

fn needs_every_node(folder: &OperatorFolder, nodes: impl Iterator<Item = NodeId>) -> String {
    format!(
        "a rotation needs every node, and has not heard from {}.\n  Start, reconnect or retire \
         what `{}` shows to be away, and run this again.",
        words::list("node", nodes),
        words::command("status", &folder.dir)
    )
}

fn how_to_certify(folder: &OperatorFolder) -> String {
    if !folder.has_company_authority() {
        return "Run this without --finish, which issues them.".into();
    }
    format!(
        "Have your authority sign each node-I/{NEXT_REQUEST}, and run `{} --install FILE...`.",
        words::command("certificate", &folder.dir)
    )
}
