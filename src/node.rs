//! `pawl node`.

use std::{io, process, thread};

use crate::logging;

/// Run one node in the foreground
///
/// It serves nothing from its disk until its peers have confirmed it. SIGTERM and Ctrl-C make it
/// answer the requests in hand and exit. To stop all the nodes, use `pawl stop`.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    node: pawl_node::Args,
    #[command(flatten)]
    logging: logging::Args,
    /// Exit when standard input closes, so as not to outlive `pawl dev` however it ends
    #[arg(long, hide = true)]
    tethered: bool,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    logging::start(&args.logging);
    if args.tethered {
        thread::spawn(|| {
            io::copy(&mut io::stdin(), &mut io::sink()).ok();
            process::exit(1);
        });
    }
    pawl_node::run(&args.node)
}
