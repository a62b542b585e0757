//! `pawl retire`.

use anyhow::ensure;
use pawl_core::NodeId;

use crate::moves::{MoveArgs, Operation, Scope};

/// Move everything off a node, running or dead, and shut it out for good
///
/// It shows what it will move, and changes nothing until you agree. It succeeds only once a write
/// quorum of every shard has confirmed that it refuses the node's key. If it fails or is
/// interrupted, run it again. For a machine that another is to take the place of, use `pawl replace`.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    moves: MoveArgs,
    /// The node's number; may be repeated
    #[arg(long = "node", value_name = "I", required = true, value_delimiter = ',')]
    nodes: Vec<NodeId>,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let mut operation = Operation::open(&args.moves)?;
    let count = operation.manifest.nodes.len();
    for &node in &args.nodes {
        ensure!(
            usize::from(node) < count,
            "there is no node {node}: they run from 0 to {}",
            count - 1
        );
        let now = operation.manifest.node_named(node);
        ensure!(
            now == node || operation.manifest.is_retired(now),
            "the spare node-{node} has become node {now}. To retire that, give --node {now}"
        );
    }
    operation.intent.leaving.extend(&args.nodes);
    operation.carry_out(Scope::Leavers).map(drop)
}
