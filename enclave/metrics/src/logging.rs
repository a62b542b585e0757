//! The log of a node or a proxy, on standard error.

use std::io::{self, IsTerminal};

use tracing::level_filters::LevelFilter;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The least severe events to log: error, warn, info, debug or trace
    #[arg(long, default_value = "info", value_name = "LEVEL")]
    log_level: LevelFilter,
    /// Log a JSON object on each line
    #[arg(long)]
    log_json: bool,
}

pub fn start(args: &Args) {
    let logger = tracing_subscriber::fmt()
        .with_writer(io::stderr)
        .with_max_level(args.log_level)
        .with_target(false)
        // Reporting a failure to log would panic, and a full log disk must not stop a node.
        .log_internal_errors(false);
    if args.log_json {
        logger.json().flatten_event(true).init();
    } else {
        logger.with_ansi(io::stderr().is_terminal()).init();
    }
}
