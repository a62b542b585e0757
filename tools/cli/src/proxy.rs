//! `pawl proxy`.

use pawl_metrics::logging;

/// Serve the Redis protocol to programs on this machine, through Pawl's own client
///
/// Any Redis client works with it, with no TLS, password or special settings. A dead node fails
/// no read or PAWL.SET, though it can leave a plain SET that races another write uncertain.
/// Whoever can reach the port acts as the user that the proxy logs in as. SIGTERM and Ctrl-C make
/// it answer the requests in hand and exit.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    proxy: pawl_proxy::Args,
    #[command(flatten)]
    logging: logging::Args,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    logging::run(&args.logging, || pawl_proxy::run(&args.proxy))
}
