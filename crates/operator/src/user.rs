//! `pawl user`.

use std::path::{Path, PathBuf};

use anstream::println;
use pawl_trust::{OperatorFolder, Role};

use crate::fleet::Fleet;
use crate::words;

/// Add, rotate, remove and list the users that clients log in as
///
/// A change is signed, saved in the operator's folder and sent to the running nodes, which pass it
/// on to each other. No restart is needed.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a user, with a random password
    Add {
        #[command(flatten)]
        user: Named,
        #[arg(long)]
        role: Role,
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
    List {
        /// The operator's folder, from `pawl plan` or `pawl dev`
        #[arg(long, default_value = pawl_trust::DEFAULT_DIR, value_name = "D")]
        dir: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct Named {
    /// The user's name
    name: String,
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_trust::DEFAULT_DIR, value_name = "D")]
    dir: PathBuf,
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Add { user, role, prefixes } => change(&user, |folder, name| {
            folder.add_user(name, role, prefixes)?;
            Ok(format!("Added {name}. Its password is in {}", folder.password_file(name).display()))
        }),
        Command::Rotate { user, finish: false } => change(&user, |folder, name| {
            folder.rotate_user(name)?;
            Ok(format!(
                "The new password is in {}. Once every client has it, run `{}`",
                folder.password_file(name).display(),
                words::command(&format!("user rotate {name} --finish"), &folder.dir)
            ))
        }),
        Command::Rotate { user, finish: true } => change(&user, |folder, name| {
            folder.finish_rotation(name).map(|()| format!("Retired the old password of {name}"))
        }),
        Command::Remove(user) => change(&user, |folder, name| {
            folder.remove_user(name).map(|()| format!("Removed {name}"))
        }),
        Command::List { dir } => list(&dir),
    }
}

fn change(
    user: &Named,
    edit: impl FnOnce(&mut OperatorFolder, &str) -> Result<String, pawl_trust::Error>,
) -> anyhow::Result<()> {
    let mut folder = OperatorFolder::open(&user.dir)?;
    println!("{}.", edit(&mut folder, &user.name)?);
    if folder.manifest.insecure_clients {
        println!("This cluster was planned with --insecure-clients, so it asks nobody to log in.");
    }

    let survey = Fleet::connect(&user.dir)?.survey;
    let is_behind = |&node: &_| {
        !survey.status(node).is_ok_and(|status| status.access_serial >= folder.access.serial)
    };
    let behind: Vec<_> = folder.manifest.node_ids().filter(is_behind).collect();
    if behind.is_empty() {
        println!("Every node has the change.");
    } else {
        println!(
            "Not reached: {}. A node learns of the change when it next meets a peer or the operator.",
            words::list("node", behind)
        );
    }
    Ok(())
}

fn list(dir: &Path) -> anyhow::Result<()> {
    for user in &OperatorFolder::open(dir)?.access.users {
        let role = match user.role {
            Role::Reader => "reads",
            Role::Writer => "reads and writes",
        };
        let keys = match &user.prefixes[..] {
            [] => "any key".to_owned(),
            prefixes => format!("keys that begin with {}", prefixes.join(" or ")),
        };
        let rotation = if user.is_rotating() { "; its old password still works" } else { "" };
        println!("{:<16} {role} {keys}{rotation}", user.name);
    }
    Ok(())
}
