//! `pawl del`

use std::ffi::OsString;

use anyhow::Result;
use pawl_core::MAX_VERSION;

use super::set;
use super::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// The register's name
    key: OsString,
    /// Delete only if this version is above the register's. A register that has a version needs this
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=MAX_VERSION))]
    version: Option<u64>,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<()> {
    set::write(&args.target, args.key, args.version, None)
}
