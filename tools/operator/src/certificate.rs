//! `pawl certificate`.

use std::path::PathBuf;

use anyhow::Context;
use pawl_core::{NodeId, Subject};
use pawl_plan::OperatorFolder;

use crate::fleet::Fleet;
use crate::output::println;

/// Reissue the certificate that a node shows to clients, after it has moved to another machine
///
/// If the node does not answer at its old host, and that is not among the names given, the first name
/// becomes its address, and the other nodes are told. Make sure that the old machine is off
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

pub fn run(&Args { ref dir, node, ref hosts }: &Args) -> anyhow::Result<()> {
    let (folder, hosts) =
        (OperatorFolder::open(dir)?, Vec::from_iter(hosts.iter().map(String::as_str)));
    let path = folder.reissue_certificate(node, &hosts)?;
    folder.restore_node_folder(node)?;
    println!("Wrote {}. Copy it into the node's folder before the node starts.", path.display());

    let old = &folder.addresses[usize::from(node)].client.host;
    if hosts.contains(&old.as_str()) || folder.manifest.is_retired(node) {
        return Ok(());
    }
    let mut fleet = Fleet::connect_to_sign(dir, Subject::Cluster).context(
        "the node's new address cannot be signed now, so correct addresses.toml here and on every node",
    )?;
    if fleet.survey.status(node).is_ok() {
        println!("Node {node} still answers at {old}, so its address was not changed.");
        return Ok(());
    }
    fleet.sign(|folder| folder.relocate(node, hosts[0]))?;
    println!(
        "Node {node} has moved from {old} to {}. The other nodes need no edit and no restart.\n\
         Back up the operator's folder, and give the proxies the new clients/cluster.json.",
        hosts[0]
    );
    Ok(())
}
