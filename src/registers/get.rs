//! `pawl get`

use std::ffi::OsString;
use std::io::{Write, stdout};

use anyhow::{Context, Result};

use super::connection::Target;
use super::line::{Register, read_command, read_reply};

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
    let key = args.key.into_encoded_bytes();
    let (version, value) = args.target.connect(0)?.call(&read_command(&key), read_reply)?;
    let output = if args.json {
        Register { key, version, value }.to_line().into_bytes()
    } else {
        [value.context("that register holds no value")?, b"\n".into()].concat()
    };
    Ok(stdout().write_all(&output)?)
}
