//! `pawl add`.

use std::path::PathBuf;

use pawl_core::{NodeId, Subject};
use pawl_plan::{NEXT_REQUEST, NewNode, REQUEST, node_dir};

use crate::certificate::how_to_install;
use crate::fleet::Fleet;
use crate::output::println;
use crate::{behind, words};

/// Make the keys and the folder of one more node
///
/// The node holds nothing until `pawl rebalance` or `pawl retire` moves shards to it. Those leave a spare
/// empty, for `pawl replace`. Node I has
/// the ports that it would have had in the plan. The other nodes need no restart.
/// If it is cut short, run it again, and it finishes that node.
#[derive(clap::Args)]
pub struct Args {
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    dir: PathBuf,
    #[command(flatten)]
    node: NewNode,
    /// Go on though too many voters are silent to show that this is the newest copy of the operator's folder
    #[arg(long)]
    accept_old_folder: bool,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let mut fleet = Fleet::connect_to_sign(&args.dir, Subject::Cluster)?;
    fleet.is_taken_for_newest = args.accept_old_folder;
    let reports = behind::refuse_old_keys(&fleet, &[])?;
    let new = NewNode { aliases: fleet.folder().shared_names(&reports), ..args.node.clone() };
    behind::claim_any_rotation(&mut fleet)?;
    // A spare is needed most when no shard has a write quorum. It holds nothing, so a rival manifest may undo it.
    let folder = match new.spare && !fleet.survey.meets_every_command(|_| true) {
        true => fleet.sign_unconfirmed(|it| it.add_node(&new))?,
        false => fleet.sign(|it| it.add_node(&new))?,
    };
    let node = folder.manifest.nodes.len() - 1;
    let dir = node_dir(&args.dir, node as NodeId);
    println!(
        "Added node {node}{}, in rack {}, with clients at {}. Its folder is {}.",
        if new.spare { " as a spare" } else { "" },
        folder.manifest.nodes[node].rack,
        folder.addresses[node].client,
        dir.display()
    );
    println!("{}", words::racks(&folder.manifest));
    for request in [REQUEST, NEXT_REQUEST].into_iter().filter(|it| dir.join(it).exists()) {
        println!(
            "Its folder has a request for a certificate, {request}. {}",
            how_to_install(&args.dir)
        );
    }
    println!("\nNext:\n  {}", words::command("node", &dir));
    if !new.spare {
        println!("  {}", words::command("rebalance", &args.dir));
    }
    Ok(())
}
