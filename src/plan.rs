//! `pawl plan`.

use anstream::{eprintln, println};
use pawl_operator::command_line;
use pawl_trust::{PlanArgs, Planned};

pub fn run(args: &PlanArgs) -> anyhow::Result<()> {
    let Planned { manifest, warnings } = pawl_trust::plan(args)?;
    warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));

    let (dir, nodes, quorums) = (args.dir.display(), manifest.nodes.len(), manifest.quorums);
    println!(
        "Planned in {dir}: {nodes} nodes, {} shards of {} replicas; writes need {} and reads {}.",
        manifest.placement.len(),
        quorums.replicas(),
        quorums.write(),
        quorums.read()
    );
    println!("Keep {dir}/operator secret, and away from the nodes' hosts.");
    if !manifest.insecure_clients {
        println!("Clients need TLS and a password; both are in {dir}/clients.");
    }
    let node = command_line("node", &args.dir.join("node-I"));
    println!("\nNext:\n  {node}    for each I from 0 to {}", nodes - 1);
    println!("  {}", command_line("init", &args.dir));
    Ok(())
}
