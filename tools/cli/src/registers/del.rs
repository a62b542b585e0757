//! `pawl del`

use std::ffi::OsString;

use anyhow::Result;
use pawl_core::{Command, MAX_VERSION};

use super::set;
use super::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// The register's name
    key: OsString,
    /// Delete only if this version is above the register's. A register that has a version needs this
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=MAX_VERSION))]
    version: Option<u64>,
    /// Fail unless the register holds this value
    #[arg(long, value_name = "OLD", conflicts_with = "version")]
    if_equals: Option<OsString>,
    /// Delete only this field of a hash. Give it once for each field
    #[arg(long, value_name = "NAME", conflicts_with_all = ["version", "if_equals"])]
    field: Vec<OsString>,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<()> {
    let names = Vec::from_iter(args.field.iter().map(|name| Box::from(name.as_encoded_bytes())));
    pawl_resp::check_names(&names)?;
    let command = match args.if_equals {
        Some(old) => Command::PutIf { test: set::equals(old)?, value: None, returns_old: false },
        None if names.is_empty() => Command::Put(None),
        None => Command::DeleteFields(names),
    };
    set::write(&args.target, &args.key, args.version, command)
}
