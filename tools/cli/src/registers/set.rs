//! `pawl set`

use std::ffi::OsString;

use anyhow::Result;
use pawl_core::MAX_VERSION;
use pawl_operator::output::println;

use super::line::Register;
use super::target::{Target, run_once};

#[derive(clap::Args)]
pub struct Args {
    /// The register's name, up to 512 bytes
    key: OsString,
    /// Up to 4,096 bytes
    #[arg(required_unless_present = "delete")]
    value: Option<OsString>,
    /// Write only if this version is above the register's. It is safe to repeat: the same version and value get OK again
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=MAX_VERSION))]
    version: Option<u64>,
    /// Delete the register, as `pawl del` does
    #[arg(long, conflicts_with = "value")]
    delete: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<()> {
    write(&args.target, args.key, args.version, args.value)
}

/// Makes one attempt at the write and prints its outcome. With no value, it is a delete.
pub fn write(
    target: &Target,
    key: OsString,
    version: Option<u64>,
    value: Option<OsString>,
) -> Result<()> {
    let register = Register {
        key: key.into_encoded_bytes(),
        version: version.unwrap_or(0),
        value: value.map(OsString::into_encoded_bytes),
    };
    let client = target.connect()?;
    let (shard, write) = register.into_write(&client)?;
    run_once(&client, shard, write)?;
    println!("OK");
    Ok(())
}
