//! `pawl set`

use std::ffi::{OsStr, OsString};

use anyhow::{Result, ensure};
use pawl_core::{Command, MAX_VALUE_BYTES, MAX_VERSION, Outcome, Test, Value, Write};
use pawl_operator::NewValue;
use pawl_operator::output::println;
use pawl_resp::Refusal;

use super::target::{Target, locate, run_once};

#[derive(clap::Args)]
pub struct Args {
    /// The register's name, up to 512 bytes
    key: OsString,
    #[command(flatten)]
    new: NewValue,
    /// Replace the whole register, only if this version is above its own. It is safe to repeat: the same version and value get OK again
    #[arg(long, value_name = "N", group = "condition", value_parser = clap::value_parser!(u64).range(1..=MAX_VERSION))]
    version: Option<u64>,
    /// Fail if the register holds a value
    #[arg(long, group = "condition", conflicts_with = "field")]
    if_absent: bool,
    /// Fail unless the register holds a value
    #[arg(long, group = "condition", conflicts_with = "field")]
    if_present: bool,
    /// Fail unless the register holds this value
    #[arg(long, value_name = "OLD", group = "condition", conflicts_with = "field")]
    if_equals: Option<OsString>,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<()> {
    let test = match args.if_equals {
        Some(old) => Some(equals(old)?),
        None => args.if_absent.then_some(Test::Absent).or(args.if_present.then_some(Test::Present)),
    };
    let command = match (args.new.parse()?, test) {
        (Some(Value::Hash(fields)), _) if args.version.is_none() => {
            Command::SetFields { fields, overwrites: true }
        }
        (value, None) => Command::Put(value),
        (string, Some(test)) => Command::PutIf {
            test,
            value: string.map(|it| it.as_bytes().into()),
            returns_old: false,
        },
    };
    write(&args.target, &args.key, args.version, command)
}

pub fn equals(old: OsString) -> Result<Test> {
    ensure!(old.len() <= MAX_VALUE_BYTES, Refusal::ArgumentTooLarge(old.len()));
    Ok(Test::Equals(old.into_encoded_bytes().into()))
}

/// Makes one attempt at the write and prints its outcome.
pub fn write(target: &Target, key: &OsStr, version: Option<u64>, command: Command) -> Result<()> {
    let client = target.connect()?;
    let (shard, key) = locate(&client, key.as_encoded_bytes())?;
    let is_conditional = matches!(command, Command::PutIf { .. });
    let outcome = run_once(&client, shard, Write::of(&key, version.unwrap_or(0), command).into())?;
    ensure!(
        !(is_conditional && matches!(outcome, Outcome::Changed { count: 0, .. })),
        "the condition does not hold, so nothing was written"
    );
    println!("OK");
    Ok(())
}
