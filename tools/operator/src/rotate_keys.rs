//! `pawl rotate-keys`. [`pawl_operator_core::Rotation`] chooses each step, from the folder and the nodes' reports.

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{anyhow, bail, ensure};
use pawl_core::NodeId;
use pawl_operator_core::{KeyHolder, Ledger, RotationStep};
use pawl_plan::{Certifier, KeyReports as Reports, NEXT_REQUEST, OperatorFolder, read_authority};
use pawl_trust::KeyReport;

use crate::fleet::{Fleet, PACE};
use crate::key_reports::{self, KeyCallers};
use crate::ledgers::Ledgers;
use crate::output::println;
use crate::survey::Survey;
use crate::user::Unconcluded;
use crate::{Consent, behind, redo, words};

/// For a node to answer, or to see files that are in its folder.
const PATIENCE: Duration = Duration::from_secs(5);

/// Replace the keys of the operator, the nodes, their disks and digests, the observer and the clients' authority
///
/// The cluster serves throughout, and nothing restarts. Every node must be running.
///
/// Run it once to bring in the new keys. Give every client the new clients/ca.pem. Then run it with
/// --finish, which shuts the old keys out. Where a node runs from a copy of its folder, each of the two
/// stops with exit code 3 until you have copied the new files. If it is cut short, run it again.
///
/// Each step leaves the other copies of the operator's folder behind, and they then hand out no keys.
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
    /// If this copy of the operator's folder is refused as behind and the newest is lost, make this the newest.
    /// It takes the nodes' certificates, and drops the keys that they have dropped
    #[arg(long, conflicts_with_all = ["finish", "forget_disk_keys"])]
    accept_old_folder: bool,
    #[command(flatten)]
    consent: Consent,
}

struct Command {
    fleet: Fleet,
    callers: KeyCallers,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let folder = OperatorFolder::open(&args.dir)?;
    let certifier = match &args.authority {
        Some(_) if folder.manifest.insecure_clients => {
            bail!("this cluster was planned with --insecure-clients, so it shows no certificates")
        }
        Some(path) => Certifier::Company(read_authority(path)?),
        None if args.cluster_authority => Certifier::Cluster,
        None => Certifier::AsBefore,
    };
    if args.accept_old_folder {
        take_over(args, &certifier)
    } else if args.forget_disk_keys {
        forget_disk_keys(args)
    } else if !args.finish {
        begin(args, &certifier)
    } else if folder.rotation().is_none() && folder.has_rotated() {
        confirm_finish(args)
    } else {
        finish(args)
    }
}

/// `prepare` makes every refusal that can be foreseen, so that a dry run meets them too. It gives the command and
/// what it will do. Any other command may run while the question is open, so it is then called again.
fn agree(
    args: &Args,
    purpose: &str,
    prepare: impl Fn() -> anyhow::Result<(Command, String)>,
) -> anyhow::Result<Option<Command>> {
    let (command, effect) = prepare()?;
    println!("{effect}");
    if args.consent.is_given_already() {
        return Ok(Some(command));
    }
    drop(command);
    args.consent.ask(purpose)?.then(|| Ok(prepare()?.0)).transpose()
}

fn begin(args: &Args, certifier: &Certifier) -> anyhow::Result<()> {
    let prepare = || {
        let mut command = Command::connect(args)?;
        let folder = command.fleet.folder().clone();
        folder.check_certifier(certifier)?;
        if !folder.has_switched_keys() {
            command.rule_out_a_stop()?;
        }
        let effect = format!(
            "This {} new keys for the operator, {} nodes and their disks, the observer and the clients' \
             authority.\nCopies of the observer's folder stop working now. The other old keys work until --finish.",
            if folder.rotation().is_some() { "goes on bringing in the" } else { "brings in" },
            folder.manifest.active_node_ids().count()
        );
        Ok((command, effect))
    };
    let Some(mut command) = agree(args, "replace the keys", prepare)? else { return Ok(()) };
    command.fleet.sign(|it| it.claim_rotation())?;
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
    if !folder.uncertified_nodes().is_empty() {
        println!("  {}", how_to_certify(&folder));
    }
    println!("  {}", words::command("rotate-keys --finish", &args.dir));
    Ok(())
}

fn confirm_finish(args: &Args) -> anyhow::Result<()> {
    let mut command = Command::connect_to_running(args)?;
    command.check_with_every_node()?;
    // The last run may have been cut short before this.
    if args.consent.without_asking() {
        command.fleet.folder().publish_addresses()?;
    }
    // A node may have been given its earlier files again.
    command.confirm_end()?;
    println!("The last rotation has finished, and no other has begun.");
    Ok(())
}

fn finish(args: &Args) -> anyhow::Result<()> {
    let prepare = || {
        let command = Command::connect(args)?;
        let folder = command.fleet.folder();
        ensure!(
            folder.has_switched_keys(),
            "the new keys are not in use yet: first run this without --finish"
        );
        let uncertified = folder.uncertified_nodes();
        ensure!(
            uncertified.is_empty(),
            "there is no valid certificate for the new key of {}. Nothing was changed.\n  {}",
            words::list("node", uncertified),
            how_to_certify(folder)
        );
        let mut effect =
            "This shuts out the old keys for good. No backup of this folder from before the \
                          rotation can then command the cluster."
                .to_owned();
        if !folder.manifest.insecure_clients {
            effect += "\nA client that lacks the new clients/ca.pem can then open no connection.";
        }
        Ok((command, effect))
    };
    let Some(mut command) = agree(args, "shut out the old keys", prepare)? else { return Ok(()) };
    command.fleet.sign(|it| it.claim_rotation())?;
    let folder = command.drive(true)?;
    folder.end_rotation()?;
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

fn forget_disk_keys(args: &Args) -> anyhow::Result<()> {
    let prepare = || {
        let mut command = Command::connect(args)?;
        await_resealing(args, &mut command)?;
        let (survey, ledgers) = (&command.fleet.survey, Ledgers::read(command.fleet.folder())?);
        redo::refuse_to_drop_kept(
            survey,
            &ledgers,
            "without the old keys, no redo could read",
            |_, _| true,
        )
        .map_err(|refusal| anyhow!("{refusal}.\nNothing was changed."))?;
        let effect = "After this, a state folder from before the last rotation opens only with the \
                      enclave.json of its time.";
        Ok((command, effect.to_owned()))
    };
    let Some(mut command) = agree(args, "drop the old disk keys", prepare)? else { return Ok(()) };
    command.fleet.folder().forget_disk_keys()?;
    command.await_delivery(|_, it| !it.has_former_disk_keys())?;
    println!(
        "Every node has dropped its old disk keys. Back up this folder and the nodes' disks, and replace the folder's other copies."
    );
    Ok(())
}

fn await_resealing(args: &Args, command: &mut Command) -> anyhow::Result<()> {
    ensure!(
        command.fleet.folder().rotation().is_none(),
        "a rotation is under way: first run this with --finish"
    );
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
    Ok(())
}

fn take_over(args: &Args, certifier: &Certifier) -> anyhow::Result<()> {
    let prepare = || {
        let command = Command::connect_to_running(args)?;
        let reports = key_reports::of_present_nodes(&command.fleet);
        command.fleet.folder().check_takeover(certifier, &reports)?;
        let effect = "This makes this copy of the operator's folder the newest. No other will hand out keys, and \
                      what another has not yet given to the nodes is lost.";
        Ok((command, effect.to_owned()))
    };
    let Some(Command { mut fleet, .. }) = agree(args, "take over the keys", prepare)? else {
        return Ok(());
    };
    fleet.folder().take_over(certifier, &key_reports::of_present_nodes(&fleet))?;
    fleet.reread_folder()?;
    // Those of a rotation that only the lost copy could have gone on with.
    let (folder, deadline) = (fleet.folder().clone(), Instant::now() + PATIENCE);
    loop {
        let mut foreign = key_reports::of_present_nodes(&fleet);
        foreign.retain(|&node, it| {
            folder.has_missed_keys(node, it) || folder.lacks_certificate(node, it)
        });
        if foreign.is_empty() {
            break;
        }
        ensure!(Instant::now() < deadline, undelivered(&folder, &foreign));
        thread::sleep(4 * PACE);
        fleet.poll();
    }
    fleet.sign(|it| it.claim_rotation())?;
    folder.publish_addresses()?;
    println!("This copy is now the newest. Back it up, and replace the others.");
    if folder.rotation().is_some() {
        println!("\nIts rotation is still under way. Next:");
        if !folder.is_finishing_rotation() {
            println!("  {}", words::command("rotate-keys", &args.dir));
        }
        if !folder.manifest.insecure_clients {
            println!(
                "  Give every client this copy's clients/ca.pem. The lost one may have had another authority."
            );
        }
        if !folder.uncertified_nodes().is_empty() {
            println!("  {}", how_to_certify(&folder));
        }
        println!("  {}", words::command("rotate-keys --finish", &args.dir));
    }
    Ok(())
}

impl Command {
    /// Every step hands out the nodes' whole folders, so none is taken with one that is behind its node.
    fn connect(args: &Args) -> anyhow::Result<Command> {
        let mut command = Command::connect_to_running(args)?;
        command.check_with_every_node()?;
        command.fleet.folder().check_node_keys()?;
        Ok(command)
    }

    fn connect_to_running(args: &Args) -> anyhow::Result<Command> {
        let mut fleet = Fleet::connect_to_ask_and_sign(&args.dir, &args.consent)?;
        fleet.wait_until(PATIENCE, Survey::is_complete);
        Ok(Command { fleet, callers: KeyCallers::default() })
    }

    fn check_with_every_node(&mut self) -> anyhow::Result<()> {
        let nodes = Vec::from_iter(self.fleet.folder().manifest.active_node_ids());
        // A copy that is behind is told so first, since it could not replace the node that is away.
        if !self.fleet.survey.is_complete() {
            behind::refuse_old_keys(&self.fleet, &nodes)?;
        }
        let reports = self.reports()?;
        behind::refuse_by(&self.fleet, &reports, &nodes)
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
        ensure!(lacking.is_empty(), undelivered(self.fleet.folder(), &lacking));
        Ok(())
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

fn undelivered(folder: &OperatorFolder, lacking: &Reports) -> Unconcluded {
    let mut text = format!(
        "Waiting for the new files to reach {}.\n  Copy the files in {} into each node's own folder, \
         all but addresses.toml and state. Restart nothing.\n  Then run this again. The cluster serves \
         meanwhile, for as long as that takes.",
        words::list("node", lacking.keys().copied()),
        folder.dir.join("node-I").display()
    );
    for (node, refusal) in
        lacking.iter().filter_map(|(node, it)| Some((node, it.refusal.as_ref()?)))
    {
        text += &format!(
            "\n  Node {node} cannot use the files that it has: {}",
            refusal.escape_debug()
        );
    }
    Unconcluded(text)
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
