//! `pawl reset`.

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::{anyhow, bail, ensure};
use pawl_core::{Authorship, Contents, MAX_KEY_BYTES, MAX_VERSION, Tag, Value};
use pawl_operator_core::{Goal, Procedure};

use crate::drive::{await_start, drive_procedures, reopen};
use crate::fleet::Fleet;
use crate::ledgers::Ledgers;
use crate::output::println;
use crate::{Consent, NewValue, words};

/// Put a register back to a lower version, after a mistake has raised it too far
///
/// No client can do this, and a host cannot replay it. The register's whole shard refuses requests
/// for the moment that it takes. It changes nothing until you agree.
#[derive(clap::Args)]
pub struct Args {
    /// The register's name
    key: OsString,
    #[command(flatten)]
    new: NewValue,
    /// The version to put in force. With 0 the register is a plain one again
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(..=MAX_VERSION))]
    version: u64,
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    dir: PathBuf,
    #[command(flatten)]
    consent: Consent,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let (key, version) = (args.key.as_encoded_bytes(), args.version);
    let value = args.new.parse()?;
    ensure!(key.len() <= MAX_KEY_BYTES, "a key has at most {MAX_KEY_BYTES} bytes");

    let mut fleet = Fleet::connect_to_ask(&args.dir, &args.consent)?;
    let mut ledgers = Ledgers::lock(fleet.folder())?;
    let shard = pawl_resp::shard_of(pawl_resp::slot(key), ledgers.shards().len());
    let resume = words::command("resume", &args.dir);
    ensure!(
        ledgers.shards()[usize::from(shard)].stopped().is_none(),
        "shard {shard} was stopped as planned: run `{resume}` first"
    );
    println!(
        "The register {:?} will have {} and {}, whatever it has now.\n\
         Clients that have seen a higher version will see it go back.\n\
         All of shard {shard} will refuse requests for a moment.",
        args.key,
        if version == 0 { "no version".to_owned() } else { format!("version {version}") },
        match &value {
            None => "no value".to_owned(),
            Some(Value::String(bytes)) => format!("a {}-byte value", bytes.len()),
            Some(Value::Hash(fields)) => format!("a {}-field hash", fields.len()),
        },
    );
    if !args.consent.ask("reset it")? {
        return Ok(());
    }

    // The answer may have taken a while, and the first step acts on the survey as it stands.
    fleet.poll_afresh();
    let authorship = Authorship { password: 0, time: UNIX_EPOCH.elapsed()?.as_micros() as u64 };
    let record = Contents { version, value }.to_record(key, Tag::NONE, authorship);
    let procedures =
        [(shard, Procedure::reset(fleet.survey.membership(shard), shard, record))].into();
    await_start(&mut fleet, &ledgers, Goal::Reset, &procedures)
        .map_err(|refusal| anyhow!("{refusal}\nNothing was changed."))?;
    if let Err(failure) = drive_procedures(&mut fleet, &mut ledgers, Goal::Reset, procedures) {
        let state = match reopen(&mut fleet, &mut ledgers, vec![shard]) {
            Ok(()) => "The shard is back in service.".to_owned(),
            Err(_) => format!("If the shard is frozen, `{resume}` puts it back into service."),
        };
        bail!(
            "{failure}\n{state} Once it serves, the reset has taken effect or never will: read the \
             register to see which."
        );
    }
    crate::history::conclude(&mut fleet, &ledgers);
    println!("Reset: shard {shard} serves again.");
    Ok(())
}
