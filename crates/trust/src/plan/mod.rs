//! `pawl plan`: decide a cluster's shape, then make its keys and folders.

mod hosts;
mod placement;
mod provision;

use std::path::{Path, PathBuf};

use pawl_core::{NodeId, Quorums};

use crate::{
    Error, Manifest, files,
    manifest::{MAX_SHARDS, check_placement},
};
use hosts::Site;

const DEFAULT_SHARDS: usize = 20;

#[derive(Clone, Debug, clap::Args)]
pub struct PlanArgs {
    /// Where to write the plan. An existing plan is never overwritten
    #[arg(long, value_name = "D")]
    pub dir: PathBuf,
    /// How many nodes, all on loopback [default: as many as --replicas]
    #[arg(long, value_name = "N", conflicts_with = "hosts")]
    pub nodes: Option<usize>,
    /// A file with a line for each node: its host, and optionally its rack
    #[arg(long, value_name = "FILE")]
    pub hosts: Option<PathBuf>,
    /// How many shards, up to 16384 [default: 20, or as many as --placement lists]
    #[arg(long, value_name = "S")]
    pub shards: Option<usize>,
    /// A JSON array with, for each shard, an array of node numbers
    #[arg(long, value_name = "FILE")]
    pub placement: Option<PathBuf>,
    /// Node I uses port P+3I for clients, the next for peers and the next for HTTP
    #[arg(long, value_name = "P", default_value_t = 7000)]
    pub base_port: u16,
    /// Replicas of each shard
    #[arg(long, default_value_t = 5)]
    pub replicas: usize,
    /// Replicas that must hold a write before it is acknowledged
    #[arg(long, default_value_t = 4)]
    pub write_quorum: usize,
    /// Let clients in with no TLS or password. Peers and disks stay protected
    #[arg(long)]
    pub insecure_clients: bool,
}

#[derive(Debug)]
pub struct Planned {
    pub manifest: Manifest,
    /// Sentences for the operator, about what this placement cannot withstand.
    pub warnings: Vec<String>,
}

impl PlanArgs {
    /// A plan on this machine, with the default quorums and secure clients.
    pub fn loopback(dir: &Path, nodes: usize, shards: usize, base_port: u16) -> PlanArgs {
        PlanArgs {
            dir: dir.into(),
            nodes: Some(nodes),
            hosts: None,
            shards: Some(shards),
            placement: None,
            base_port,
            replicas: 5,
            write_quorum: 4,
            insecure_clients: false,
        }
    }
}

/// Writes nothing unless all the arguments are sound.
pub fn plan(args: &PlanArgs) -> Result<Planned, Error> {
    let quorums = Quorums::new(args.replicas, args.write_quorum)?;
    let sites = match &args.hosts {
        Some(path) => hosts::from_file(path, args.base_port)?,
        None => hosts::on_loopback(args.nodes.unwrap_or(args.replicas), args.base_port)?,
    };
    if sites.len() < args.replicas {
        return Err(Error::Request(format!(
            "{} replicas need at least as many nodes, and there are {}: add nodes",
            args.replicas,
            sites.len()
        )));
    }
    let racks: Vec<&str> = sites.iter().map(|site| site.rack.as_str()).collect();
    let placement = place(args, &racks, quorums)?;
    let warnings = match args.hosts {
        Some(_) => placement::warnings(&placement, &racks, quorums),
        None => Vec::new(),
    };
    let layout = Layout { sites, quorums, placement, insecure_clients: args.insecure_clients };
    Ok(Planned { manifest: provision::write(&args.dir, layout)?, warnings })
}

/// A cluster that is decided, but has no keys yet.
struct Layout {
    sites: Vec<Site>,
    quorums: Quorums,
    placement: Vec<Vec<NodeId>>,
    insecure_clients: bool,
}

fn place(args: &PlanArgs, racks: &[&str], quorums: Quorums) -> Result<Vec<Vec<NodeId>>, Error> {
    let Some(path) = &args.placement else {
        let shards = args.shards.unwrap_or(DEFAULT_SHARDS);
        if !(1..=MAX_SHARDS).contains(&shards) {
            return Err(Error::Request(format!("--shards must be from 1 to {MAX_SHARDS}")));
        }
        return Ok(placement::on_ring(racks, shards, quorums.replicas()));
    };
    let invalid = |reason| Error::Request(format!("--placement {}: {reason}", path.display()));
    let placement: Vec<Vec<NodeId>> =
        serde_json::from_str(&read_argument(path)?).map_err(|cause| invalid(cause.to_string()))?;
    check_placement(&placement, racks.len(), quorums).map_err(invalid)?;
    match args.shards {
        Some(shards) if shards != placement.len() => {
            Err(invalid(format!("it lists {} shards, but --shards is {shards}", placement.len())))
        }
        _ => Ok(placement),
    }
}

/// Reads a file that a flag names, for which advice about `--dir` would mislead.
fn read_argument(path: &Path) -> Result<String, Error> {
    files::read(path).map_err(|error| match error {
        Error::Missing { path } => Error::Request(format!("there is no file {}", path.display())),
        other => other,
    })
}
