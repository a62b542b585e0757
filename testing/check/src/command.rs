//! `pawl check`.

use std::path::PathBuf;
use std::process::ExitCode;

use anstream::println;
use rayon::prelude::*;

use crate::{History, check};

/// Decide whether recorded histories are linearizable; exit 1 with a counterexample if not
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Histories recorded by `pawl bench`. Together they must hold every write of the period,
    /// and every earlier one that ended as uncertain, since that may take effect at any time
    #[arg(required = true)]
    pub histories: Vec<PathBuf>,
    /// How far the clocks of the recording machines may differ, in microseconds
    #[arg(long, default_value_t = 0, value_name = "MICROSECONDS")]
    pub clock_skew_us: u32,
    /// Print the verdict as JSON
    #[arg(long)]
    pub json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let parts: Vec<History> =
        args.histories.par_iter().map(|path| History::load(path)).collect::<Result<_, _>>()?;
    let verdict = check(History::merge(parts, u64::from(args.clock_skew_us) * 1000));
    if args.json {
        println!("{}", serde_json::to_string_pretty(&verdict)?);
    } else {
        println!("{verdict}");
    }
    Ok(if verdict.is_linearizable() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
