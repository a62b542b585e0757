//! `pawl user`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use pawl_core::{NodeId, ShardId, Subject};
use pawl_plan::OperatorFolder;
use pawl_trust::Role;

use crate::drain::{self, Cause, Holdup};
use crate::fleet::{Fleet, QUIET};
use crate::ledgers::is_initialised;
use crate::output::{eprintln, println};
use crate::revocation::{self, Confirmation};
use crate::survey::Survey;
use crate::{behind, words};

/// Add, rotate, remove and list the users that clients log in as
///
/// A change is signed, saved in the operator's folder and sent to the running nodes, which pass it
/// on to each other. No restart is needed. `remove` and `rotate --finish` succeed only once every
/// node has answered. They exit with 3 if a write quorum of every shard has confirmed the change, so that
/// the password can begin nothing new, but some node may yet hold what it began. If one fails, run it again.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a user, with a random password
    Add {
        #[command(flatten)]
        user: Named,
        #[arg(long)]
        role: RoleName,
        /// Allow only keys that begin with this; may be repeated [default: any key]
        #[arg(long = "prefix", value_name = "PREFIX")]
        prefixes: Vec<String>,
    },
    /// Give a user a new password; the old one works too until --finish
    Rotate {
        #[command(flatten)]
        user: Named,
        /// Retire the old password, and log out the connections that used it
        #[arg(long)]
        finish: bool,
    },
    /// Remove a user, and log out its connections
    Remove(Named),
    /// Show the users and what each may do
    ///
    /// It asks the nodes, since another copy of the operator's folder may have changed the users. If too few
    /// answer, it shows the last list that it knows of, and fails.
    List {
        /// The operator's folder, from `pawl plan` or `pawl dev`
        #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
        dir: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct Named {
    /// The user's name
    name: String,
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    dir: PathBuf,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum RoleName {
    /// May read.
    Reader,
    /// May read and write.
    Writer,
}

/// The command has done what it can, and must be run again. After a revocation, what the password began
/// may not have ended, but it can begin nothing more.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unconcluded(pub(crate) String);

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Add { user, role, prefixes } => {
            grant(&change(&user, Kind::Grant, |folder, name| {
                let role = match role {
                    RoleName::Reader => Role::Reader,
                    RoleName::Writer => Role::Writer,
                };
                folder.add_user(name, role, prefixes)?;
                Ok(format!(
                    "Added {name}. Its password is in {}",
                    folder.password_file(name).display()
                ))
            })?)
            .map(drop)
        }
        Command::Rotate { user, finish: false } => {
            let folder = change(&user, Kind::Grant, |folder, name| {
                folder.rotate_user(name)?;
                Ok(format!("The operator's list has a new password for {name}"))
            })?;
            let unaware = grant(&folder)?;
            ensure!(
                unaware.is_empty(),
                "too few members of {} have the new password, so the old one is still in its file.\n  \
                 Start or reconnect their nodes, and run this again.",
                words::list("shard", unaware)
            );
            folder.deliver_password(&user.name)?;
            println!(
                "The new password is in {}. Once every client has it, run `{}`.",
                folder.password_file(&user.name).display(),
                words::command(&format!("user rotate {} --finish", user.name), &folder.dir)
            );
            Ok(())
        }
        Command::Rotate { user, finish: true } => {
            let folder = change(&user, Kind::Revocation, |folder, name| {
                folder.finish_rotation(name)?;
                Ok(format!("The operator's list no longer has the old password of {name}"))
            })?;
            let is_reader = is_reader(&folder, &user.name);
            revoke(&folder, is_reader, &format!("user rotate {} --finish", user.name))?;
            Ok(folder.close_rotation(&user.name)?)
        }
        Command::Remove(user) => {
            let mut was_reader = false;
            let folder = change(&user, Kind::Revocation, |folder, name| {
                was_reader = is_reader(folder, name);
                folder.remove_user(name)?;
                Ok(format!("The operator's list no longer has {name}"))
            })?;
            revoke(&folder, was_reader, &format!("user remove {}", user.name))
        }
        Command::List { dir } => list(&dir),
    }
}

enum Kind {
    Grant,
    /// No other copy's list can undo it.
    Revocation,
}

/// Changes the list in the operator's folder. The nodes have yet to confirm it.
fn change(
    user: &Named,
    kind: Kind,
    edit: impl FnOnce(&mut OperatorFolder, &str) -> Result<String, pawl_trust::Error>,
) -> anyhow::Result<OperatorFolder> {
    let mut fleet = Fleet::connect_to_sign(&user.dir, Subject::Users)?;
    let edit = |folder: &mut OperatorFolder| edit(folder, &user.name);
    let done = match kind {
        Kind::Grant => fleet.sign(edit)?,
        Kind::Revocation => fleet.sign_unconfirmed(edit)?,
    };
    println!("{done}.");
    behind::mention(&fleet)?;
    let folder = OperatorFolder::open(&user.dir)?;
    if folder.manifest.insecure_clients {
        println!("This cluster was planned with --insecure-clients, so it asks nobody to log in.");
    }
    Ok(folder)
}

/// Sends a list that only adds rights. Undoing that could only deny service, so it needs no proof.
/// Gives the shards in which no read quorum has it, so that a write quorum may never hear of it.
fn grant(folder: &OperatorFolder) -> anyhow::Result<Vec<ShardId>> {
    let has_it = |survey: &Survey, node: NodeId| {
        survey.status(node).is_ok_and(|status| status.access_serial >= folder.access.serial)
    };
    let is_running = is_initialised(folder)?;
    let unaware = |survey: &Survey| {
        let is_aware = |shard| survey.membership(shard).is_read_quorum(|it| has_it(survey, it));
        Vec::from_iter(survey.roster.manifest.shard_ids().filter(|&it| is_running && !is_aware(it)))
    };
    let mut fleet = Fleet::connect_to_confirm(&folder.dir)?;
    fleet.wait_until(QUIET, |survey| unaware(survey).is_empty());
    let behind =
        Vec::from_iter(folder.manifest.active_node_ids().filter(|&it| !has_it(&fleet.survey, it)));
    if behind.is_empty() {
        println!("Every node has been told.");
    } else {
        println!(
            "Not reached: {}. A node learns of the change when it next meets a peer or the operator.",
            words::list("node", behind)
        );
    }
    Ok(unaware(&fleet.survey))
}

/// False for a user that has left the list, whose role is no longer known.
fn is_reader(folder: &OperatorFolder, name: &str) -> bool {
    folder.access.users.iter().any(|user| user.name == name && user.role == Role::Reader)
}

/// Sends a list that takes a right away, and fails unless the host can no longer give it back.
fn revoke(folder: &OperatorFolder, is_reader: bool, command: &str) -> anyhow::Result<()> {
    let (warning, again) =
        ("the old password may still work", words::command(command, &folder.dir));
    let Confirmation { unconfirmed_shards, unconfirmed_nodes } =
        revocation::confirm(folder, |status| status.access_serial >= folder.access.serial)
            .with_context(|| format!("{warning}. Mend what follows, and run `{again}` again"))?;
    let nodes = words::list("node", unconfirmed_nodes.iter().copied());
    ensure!(
        unconfirmed_shards.is_empty() || !unconfirmed_nodes.is_empty(),
        "{warning}: too few admitted members of {} serve to confirm the change.\n  {}, and run `{again}` again until it succeeds.",
        words::list("shard", unconfirmed_shards),
        revocation::remedy(folder, &[])
    );
    ensure!(
        unconfirmed_shards.is_empty(),
        "{warning}: no write quorum of {} confirmed the change, because {nodes} did not answer, or \
         restarted meanwhile.\n  Start or reconnect the missing nodes, and run `{again}` again \
         until it succeeds. In a clone-safe cluster, only nodes that have been admitted count.",
        words::list("shard", unconfirmed_shards)
    );
    if !folder.manifest.insecure_clients {
        println!(
            "The old password can begin no new request: a write quorum of every shard has confirmed it."
        );
        if let Err(holdup) = drain::conclude(folder, !is_reader && is_initialised(folder)?)? {
            return Err(Unconcluded(explain(folder, holdup, &again)).into());
        }
    }
    println!("The old password is revoked for good.");
    Ok(())
}

fn explain(folder: &OperatorFolder, Holdup { cause, nodes }: Holdup, again: &str) -> String {
    let nodes = words::list("node", nodes);
    let late_write = "A write that the old password began may still take effect";
    let (risk, remedy) = match cause {
        Cause::Silent => (
            format!(
                "Not reached: {nodes}. Such a node may still hold a connection or a write of the old password"
            ),
            "Start, reconnect or retire it".to_owned(),
        ),
        Cause::NotServing => (
            format!(
                "{late_write}, since not every replica and notary of {nodes} served throughout"
            ),
            revocation::remedy(folder, &[]),
        ),
        Cause::Undrained => (
            format!("{late_write}, since {nodes} could not finish all that was under way"),
            "See that every node reaches its peers and that every shard takes writes".to_owned(),
        ),
    };
    format!("{risk}.\n  {remedy}, and run `{again}` again until it succeeds.")
}

fn list(dir: &Path) -> anyhow::Result<()> {
    let mut fleet = behind::look_with_keys(dir)?;
    let has_served = is_initialised(fleet.folder())?;
    fleet.wait_until(QUIET, |survey| !has_served || survey.shards_out_of_sight().is_empty());
    let access = behind::newest_users(&fleet, &OperatorFolder::open(dir)?);
    for user in &access.users {
        let role = match user.role {
            Role::Reader => "reads",
            Role::Writer => "reads and writes",
        };
        let keys = if user.prefixes.is_empty() || user.prefixes.iter().any(|it| it.is_empty()) {
            "any key".to_owned()
        } else {
            format!("keys that begin with {}", user.prefixes.join(" or "))
        };
        let rotation = if user.is_rotating() { "; its old password still works" } else { "" };
        println!("{:<16} {role} {keys}{rotation}", user.name);
    }
    behind::mention(&fleet)?;
    let (survey, unseen) = (&fleet.survey, fleet.survey.shards_out_of_sight());
    let doubt = if !unseen.is_empty() {
        format!("too few members of {} answer", words::list("shard", unseen))
    } else if survey.present().any(|(_, it)| it.logged_access_version > access.version) {
        "the disks name a later one".to_owned()
    } else if survey.present().all(|(_, it)| it.access_serial != access.serial) {
        "no node has it".to_owned()
    } else {
        return Ok(());
    };
    ensure!(!has_served, "this list may not be the one in force: {doubt}");
    eprintln!("This list may not be the one in force: {doubt}.");
    Ok(())
}
