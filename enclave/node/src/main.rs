//! The `pawl-node` program: the node and nothing else, for the enclave.
//!
//! `tests/boundary.rs` says what it may be made of.

use std::io::{self, Write};
use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches};
use pawl_node::{Args, VERSION};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    pawl_node::forbid_core_dumps();
    pawl_trust::use_built_in_resolver();
    let matches = Args::command().version(VERSION.as_str()).get_matches();
    let args = Args::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    let Err(error) = pawl_node::run(&args) else { return ExitCode::SUCCESS };
    // `eprintln!` would panic if the log's disk were full.
    writeln!(io::stderr(), "error: {error:#}").ok();
    ExitCode::FAILURE
}
