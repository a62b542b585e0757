//! `pawl certificate`.

use std::path::PathBuf;

use anstream::println;
use pawl_core::NodeId;
use pawl_plan::OperatorFolder;

/// Reissue the certificate that a node shows to clients, after it has moved to another machine
///
/// Peers know a node by its key and need no new certificate. Make sure that the old machine is off
/// before the new one starts: two running copies of one node can give stale reads.
#[derive(clap::Args)]
pub struct Args {
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    dir: PathBuf,
    /// The node's number
    #[arg(long, value_name = "I")]
    node: NodeId,
    /// A name or address that clients reach it by; may be repeated
    #[arg(long = "host", value_name = "HOST", required = true)]
    hosts: Vec<String>,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let hosts: Vec<_> = args.hosts.iter().map(String::as_str).collect();
    let path = OperatorFolder::open(&args.dir)?.reissue_certificate(args.node, &hosts)?;
    println!(
        "Wrote {}. Copy it into the node's folder before the node starts.\n\
         If its address has changed, correct addresses.toml here and on every node.",
        path.display()
    );
    Ok(())
}
