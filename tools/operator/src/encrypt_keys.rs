//! `pawl encrypt-keys`.

use std::path::PathBuf;

use pawl_plan::{OperatorFolder, Passphrase};

use crate::output::println;

/// Encrypt the operator's keys with a passphrase, or change that passphrase
///
/// Every operator's command then asks for it. With no terminal, name a file that holds it in
/// PAWL_PASSPHRASE_FILE, or put it in PAWL_PASSPHRASE. To change it that way, give the new one in
/// PAWL_NEW_PASSPHRASE_FILE or PAWL_NEW_PASSPHRASE. Nothing can recover a lost passphrase.
#[derive(clap::Args)]
pub struct Args {
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    dir: PathBuf,
    /// Store the keys in the clear again
    #[arg(long)]
    decrypt: bool,
}

pub fn run(&Args { ref dir, decrypt }: &Args) -> anyhow::Result<()> {
    let folder = OperatorFolder::open(dir)?;
    if decrypt {
        folder.set_passphrase(None)?;
        println!("The operator's keys are now in the clear.");
        return Ok(());
    }
    folder.set_passphrase(Some(Passphrase::choose(folder.has_passphrase())?))?;
    println!(
        "The operator's keys are encrypted. Earlier copies and backups of this folder are not changed: if \
         one may have leaked, run `pawl rotate-keys`.\n\
         The nodes' keys and the clients' passwords in this folder are still in the clear."
    );
    Ok(())
}
