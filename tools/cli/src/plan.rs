//! `pawl plan`.

use pawl_operator::command_line;
use pawl_operator::output::println;
use pawl_plan::{PlanArgs, Planned};

pub fn run(args: &PlanArgs) -> anyhow::Result<()> {
    let Planned { manifest, summary } = pawl_plan::plan(args)?;
    let (dir, nodes) = (args.dir.display(), manifest.nodes.len());
    println!("Planned in {dir}: {nodes} nodes and {} shards.", manifest.memberships().len());
    println!("{}", pawl_operator::racks(&manifest));
    summary.iter().for_each(|line| println!("{line}"));
    println!();
    println!("Keep {dir} secret, since it holds every key. Give each node only its own folder.");
    if !manifest.insecure_clients {
        println!("Clients need TLS and a password; both are in {dir}/clients.");
    }
    let node = command_line("node", &args.dir.join("node-I"));
    println!("\nNext:\n  {node}    for each I from 0 to {}", nodes - 1);
    println!("  {}", command_line("init", &args.dir));
    Ok(())
}
