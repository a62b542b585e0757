//! `pawl get`

use std::ffi::OsString;
use std::io::{Write, stdout};

use anyhow::{Context, Result};
use pawl_core::Operation;

use super::line::{Line, Register};
use super::target::{Target, locate, run_once};

#[derive(clap::Args)]
pub struct Args {
    /// The register's name
    key: OsString,
    /// Print the line that `pawl export` would, which shows the version and is safe for any bytes
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<()> {
    let client = args.target.connect()?;
    let (shard, key) = locate(&client, args.key.as_encoded_bytes())?;
    let outcome = run_once(&client, shard, Operation::Read { key: key.clone() })?;
    let register = Register::from_read(&key, outcome);
    let output = if args.json {
        Line { register: Some(register), ..Line::default() }.to_json().into_bytes()
    } else {
        [register.value.context("that register holds no value")?, b"\n".into()].concat()
    };
    Ok(stdout().write_all(&output)?)
}
