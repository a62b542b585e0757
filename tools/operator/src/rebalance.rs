//! `pawl rebalance`.

use anyhow::ensure;
use pawl_core::NOTARIES;

use crate::moves::{MoveArgs, Operation, Scope};
use crate::output::println;

/// Move shards until the nodes have even shares, while the cluster serves
///
/// It also makes cells and spreads each shard over the racks as `pawl plan` would. It shows what it will move, and
/// changes nothing until you agree. If it is interrupted every shard goes on serving, and running
/// it again carries on.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    moves: MoveArgs,
    /// With 3, give every shard notaries, and quorums by rack if its replicas span three named
    /// racks. With 0, take the notaries away and count quorums
    #[arg(long, value_name = "N")]
    notaries: Option<usize>,
    /// Name or rename the rack of each node that is not retired, in order
    #[arg(long, value_name = "R0,R1,...", value_delimiter = ',')]
    racks: Vec<String>,
    /// Call off the moves that have not reached their handover, and finish the others. This also
    /// calls off a retirement that is under way
    #[arg(long, conflicts_with_all = ["notaries", "racks"])]
    abandon: bool,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    ensure!(matches!(args.notaries, None | Some(0 | NOTARIES)), "--notaries must be 0 or 3");
    let mut operation = Operation::open(&args.moves)?;
    if args.abandon {
        return operation.abandon();
    }
    if !args.racks.is_empty() {
        operation.name_racks(&args.racks)?;
    }
    operation.intent.notaries = args.notaries.or(operation.intent.notaries);
    if operation.carry_out(Scope::Everything)? {
        println!("Balanced: the shares are as even as the racks allow.");
    }
    Ok(())
}
