//! `pawl plan`: decide a cluster's shape, then make its keys and folders.

mod addition;
mod cells;
mod explicit;
mod hosts;
mod hosts_file;
mod placement;
mod provision;
mod racks;
mod relocation;
mod summary;

use std::{
    collections::HashSet,
    path::{Path, PathBuf},
};

use pawl_core::{LONGEST_ROUND_TRIP_MS, NOTARIES, NodeId, QuorumRule};
use pawl_trust::{
    Error, Manifest, files,
    manifest::{self, MAX_SHARDS, Position, ShardEntry},
};

use crate::{CloneGuard, Passphrase};
pub use addition::NewNode;
pub use cells::{CELL_SIZES, Divider, Groups, cell_for, even_homes, nearest_home, with_voters};
use hosts::Site;
pub(crate) use hosts::check_host;
pub use placement::Wanted;
pub use racks::{Placed, check_racks};
pub use summary::second_copies;

/// Each of 100 nodes then holds 25 or 26 replicas, and every shard has as many slots. See journal/status-changes.md.
const DEFAULT_SHARDS: usize = 512;
/// A cluster on one machine is for trying things out.
const LOOPBACK_SHARDS: usize = 20;
/// Quorums go by rack only if the operator has named this many for a shard's replicas.
const RACKS_FOR_QUORUMS: usize = 3;

#[derive(Clone, Debug, clap::Args)]
pub struct PlanArgs {
    /// Where to write the plan. An existing plan is never overwritten
    #[arg(long, value_name = "D")]
    pub dir: PathBuf,
    /// How many nodes, all on loopback [default: as many as --racks names, or as --replicas]
    #[arg(long, value_name = "N", conflicts_with = "hosts")]
    pub nodes: Option<usize>,
    /// The rack of each node on loopback
    #[arg(long, value_name = "R0,R1,...", value_delimiter = ',', conflicts_with = "hosts")]
    pub racks: Vec<String>,
    /// A file with a line for each node: its host, then optionally its rack, then `notary` if it is
    /// to hold no replicas
    #[arg(long, value_name = "FILE")]
    pub hosts: Option<PathBuf>,
    /// How many shards, up to 16384 [default: 512 with --hosts, otherwise 20, or as many as --placement lists]
    #[arg(long, value_name = "S")]
    pub shards: Option<usize>,
    /// A JSON array with, for each shard, its replicas as in [0,1,2,3,4], or
    /// {"replicas": [0,1,2,3,4], "notaries": [5,6,7]}. The first form gets notaries only with
    /// --notaries 3
    #[arg(long, value_name = "FILE")]
    pub placement: Option<PathBuf>,
    /// Node I uses port P+3I for clients, the next for peers and the next for HTTP
    #[arg(long, value_name = "P", default_value_t = 7000)]
    pub base_port: u16,
    /// Give every host the ports P, P+1 and P+2. A second node on one host takes the next three
    // It gains one firewall rule and one pod template for all nodes. It is off because clients of plans that
    // are made by script expect P+3I. Turn it on for Kubernetes. See journal/packages.md.
    #[arg(long, requires = "hosts", conflicts_with_all = ["nodes", "racks"])]
    pub same_ports: bool,
    /// Replicas of each shard
    #[arg(long, default_value_t = 5)]
    pub replicas: usize,
    /// Notaries of each shard, 0 or 3 [default: 3 if there are three more nodes than --replicas]
    #[arg(long, value_name = "N")]
    pub notaries: Option<usize>,
    /// Use counted quorums, in which a write needs W replicas [default: quorums by rack for a shard
    /// that has notaries and spans three named racks, else all replicas but one]
    #[arg(long, value_name = "W")]
    pub write_quorum: Option<usize>,
    /// The longest round trip between two nodes, or a client and a node. State it if it is over 100 ms. It
    /// may be up to 600, and gives every request twelve such round trips more
    #[arg(long, value_name = "MS", default_value_t = 0, hide_default_value = true)]
    pub round_trip_ms: u16,
    /// Let clients in with no TLS or password. Peers and disks stay protected
    #[arg(long)]
    pub insecure_clients: bool,
    /// Let two voters do for each check, in place of a majority, so that reads go on with more nodes off. A
    /// cell then heals by itself from the restart of only one voter or one rack, and otherwise needs
    /// `pawl readmit` [default: on for five nodes on separate hosts; larger clusters go by majorities]
    // It gains fewer packets and a shorter wait for each round. It is off from six nodes up, because a cell then
    // needs a person after restarts that it would have healed from. Turn it on if reads matter more. See
    // journal/planning-cells.md.
    #[arg(long)]
    pub clone_safe: bool,
    /// Give your word that no node ever runs twice. The cluster then asks no voter, and never needs
    /// `pawl readmit`. If a running node is replaced, it may serve stale values
    // It gains the packets of every check, and healing without the operator when half of a cell restarts. It is
    // off because an orchestrator breaks that word unasked. Turn it on only if nothing can start a node while
    // its last process may be running. See journal/planning-cells.md.
    #[arg(long, conflicts_with = "clone_safe")]
    pub trust_single_copies: bool,
    /// Encrypt the operator's keys with a passphrase from the start, as `pawl encrypt-keys` does
    // It keeps a stolen folder or backup from commanding the cluster. It is off because every command then needs
    // the passphrase, and a lost one loses the cluster. Turn it on in production. See journal/keys.md.
    #[arg(long)]
    pub encrypt_keys: bool,
}

#[derive(Debug)]
pub struct Planned {
    pub manifest: Manifest,
    /// Sentences for the operator, about what this plan survives and what it does not.
    pub summary: Vec<String>,
}

impl PlanArgs {
    /// A plan on this machine, with the command line's defaults.
    pub fn loopback(dir: &Path, nodes: usize, shards: usize, base_port: u16) -> PlanArgs {
        PlanArgs {
            dir: dir.into(),
            nodes: Some(nodes),
            racks: Vec::new(),
            hosts: None,
            shards: Some(shards),
            placement: None,
            base_port,
            same_ports: false,
            replicas: 5,
            notaries: None,
            write_quorum: None,
            round_trip_ms: 0,
            insecure_clients: false,
            clone_safe: false,
            trust_single_copies: false,
            encrypt_keys: false,
        }
    }
}

/// Writes nothing unless all the arguments are sound.
pub fn plan(args: &PlanArgs) -> Result<Planned, Error> {
    if args.round_trip_ms > LONGEST_ROUND_TRIP_MS {
        let reason = format!("--round-trip-ms must be at most {LONGEST_ROUND_TRIP_MS}");
        return Err(Error::Request(reason));
    }
    let sites = sites(args)?;
    let nodes = manifest::positions(sites.iter().map(|site| (site.rack(), site.notary_only)));
    let (cells, shards) = match &args.placement {
        Some(path) => explicit::read(path, args, &sites, &nodes)?,
        None => place(args, &sites, &nodes)?,
    };
    manifest::memberships(&shards, &nodes)
        .map_err(|reason| Error::Request(format!("this plan is refused. In {reason}")))?;
    let may_hide_a_rack =
        !has_named_racks(&sites) && shards.iter().any(|it| !it.notaries.is_empty());
    let layout = Layout {
        sites,
        cells,
        shards,
        insecure_clients: args.insecure_clients,
        round_trip_ms: args.round_trip_ms,
        guard: (args.clone_safe.then_some(CloneGuard::CloneSafe))
            .or(args.trust_single_copies.then_some(CloneGuard::SingleCopies)),
    };
    let passphrase = args.encrypt_keys.then(|| Passphrase::choose(false)).transpose()?;
    let (manifest, guard) = provision::write(&args.dir, layout, passphrase)?;
    let mut summary = summary::describe(&manifest, guard);
    summary.extend(may_hide_a_rack.then(|| summary::UNNAMED_RACKS.into()));
    summary.extend(summary::distance(&manifest));
    Ok(Planned { summary, manifest })
}

/// A cluster that is decided, but has no keys yet.
struct Layout {
    sites: Vec<Site>,
    cells: Groups,
    shards: Vec<ShardEntry>,
    insecure_clients: bool,
    round_trip_ms: u16,
    /// `None` for the default.
    guard: Option<CloneGuard>,
}

fn sites(args: &PlanArgs) -> Result<Vec<Site>, Error> {
    let sites = match &args.hosts {
        Some(path) => hosts::from_file(path, args.base_port, args.same_ports)?,
        None => {
            let implied = if args.racks.is_empty() { args.replicas } else { args.racks.len() };
            hosts::on_loopback(args.nodes.unwrap_or(implied), &args.racks, args.base_port)?
        }
    };
    let holders = sites.iter().filter(|site| !site.notary_only).count();
    if holders < args.replicas {
        return Err(Error::Request(format!(
            "{} replicas need at least as many nodes that can hold one, and there are {holders}: add nodes",
            args.replicas
        )));
    }
    Ok(sites)
}

fn place(
    args: &PlanArgs,
    sites: &[Site],
    nodes: &[Position],
) -> Result<(Groups, Vec<ShardEntry>), Error> {
    let default = if args.hosts.is_some() { DEFAULT_SHARDS } else { LOOPBACK_SHARDS };
    let shards = args.shards.unwrap_or(default);
    if !(1..=MAX_SHARDS).contains(&shards) {
        return Err(Error::Request(format!("--shards must be from 1 to {MAX_SHARDS}")));
    }
    let notaries = if wants_notaries(args, nodes)? { NOTARIES } else { 0 };
    let wanted =
        Wanted { replicas: args.replicas, notaries, has_named_racks: has_named_racks(sites) };
    let cells = divide(nodes, wanted, []);
    let entry = |replicas, notaries| entry(args, sites, replicas, notaries);
    let shards = placement::place_in_cells(nodes, &cells, shards, &wanted, entry);
    Ok((cells, shards))
}

/// `placed` has the members that the operator has chosen, if any.
fn divide<'a>(
    nodes: &[Position],
    wanted: Wanted,
    placed: impl IntoIterator<Item = &'a [NodeId]>,
) -> Groups {
    let all = Vec::from_iter(0..nodes.len() as NodeId);
    Divider::new(nodes, &all, wanted, placed).balance(vec![all])
}

fn has_named_racks(sites: &[Site]) -> bool {
    sites.iter().any(|site| site.named_rack.is_some())
}

fn wants_notaries(args: &PlanArgs, nodes: &[Position]) -> Result<bool, Error> {
    let has_room = nodes.len() >= args.replicas + NOTARIES;
    let notary_only = nodes.iter().position(|node| node.notary_only);
    let reason = match (args.notaries, notary_only) {
        (None, None) => return Ok(has_room),
        (Some(0), None) => return Ok(false),
        (Some(NOTARIES) | None, _) if has_room => return Ok(true),
        (Some(NOTARIES) | None, _) => format!(
            "{} replicas and {NOTARIES} notaries need a node each, and there are {}: add nodes",
            args.replicas,
            nodes.len()
        ),
        (Some(0), Some(node)) => {
            format!("node {node} is a notary only, so with --notaries 0 it would hold nothing")
        }
        (Some(other), _) => format!("--notaries must be 0 or {NOTARIES}, not {other}"),
    };
    Err(Error::Request(reason))
}

/// Chooses the quorum rule for these members.
fn entry(
    args: &PlanArgs,
    sites: &[Site],
    replicas: Vec<NodeId>,
    notaries: Vec<NodeId>,
) -> ShardEntry {
    let named_rack = |node: &NodeId| sites.get(usize::from(*node))?.named_rack.as_ref();
    let racks: HashSet<_> = replicas.iter().filter_map(named_rack).collect();
    let rule = match args.write_quorum {
        Some(write) => QuorumRule::Counted { write },
        None => default_rule(&replicas, &notaries, racks.len()),
    };
    ShardEntry { replicas, notaries, rule }
}

fn default_rule(replicas: &[NodeId], notaries: &[NodeId], named_racks: usize) -> QuorumRule {
    if !notaries.is_empty() && named_racks >= RACKS_FOR_QUORUMS {
        QuorumRule::ByRack
    } else {
        QuorumRule::Counted { write: replicas.len().saturating_sub(1) }
    }
}

/// Reads a file that a flag names, for which advice about `--dir` would mislead.
fn read_argument(path: &Path) -> Result<String, Error> {
    let text = files::read(path).map_err(|error| match error {
        Error::Missing { path } => Error::Request(format!("there is no file {}", path.display())),
        other => other,
    })?;
    Ok(text.trim_start_matches('\u{feff}').into())
}
