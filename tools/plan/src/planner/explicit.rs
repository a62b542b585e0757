//! A placement that the operator wrote out, in the file that `--placement` names.

use std::path::Path;

use pawl_core::{NOTARIES, NodeId};
use pawl_trust::{
    Error,
    manifest::{Position, ShardEntry},
};
use serde::Deserialize;

use super::{Groups, PlanArgs, Wanted, hosts::Site, placement};

#[derive(Deserialize)]
#[serde(
    untagged,
    deny_unknown_fields,
    expecting = r#"each shard must look like [0,1,2,3,4] or {"replicas": [0,1,2,3,4], "notaries": [5,6,7]}"#
)]
enum Given {
    Replicas(Vec<NodeId>),
    Members {
        replicas: Vec<NodeId>,
        #[serde(default)]
        notaries: Vec<NodeId>,
    },
}

/// Refuses a file that contradicts the other flags. Whether each shard is sound is checked later.
pub fn read(
    path: &Path,
    args: &PlanArgs,
    sites: &[Site],
    nodes: &[Position],
) -> Result<(Groups, Vec<ShardEntry>), Error> {
    let invalid = |reason| Error::Request(format!("--placement {}: {reason}", path.display()));
    let given: Vec<Given> = serde_json::from_str(&super::read_argument(path)?)
        .map_err(|cause| invalid(cause.to_string()))?;
    let agree = |what: &str, flag: &str, found: usize, asked: Option<usize>| match asked {
        Some(asked) if asked != found => {
            Err(invalid(format!("{what} {found} {flag}, but --{flag} is {asked}")))
        }
        _ => Ok(()),
    };
    agree("it lists", "shards", given.len(), args.shards)?;
    let adds_notaries = args.notaries == Some(NOTARIES) && super::wants_notaries(args, nodes)?;
    let (cells, placed) = cells_and_notaries(&given, adds_notaries, args, sites, nodes);
    let mut placed = placed.into_iter();
    let entry = |(shard, given)| {
        let (replicas, notaries) = match given {
            Given::Replicas(replicas) => (replicas, placed.next().unwrap_or_default()),
            Given::Members { replicas, notaries } => (replicas, notaries),
        };
        let what = format!("shard {shard} has");
        agree(&what, "replicas", replicas.len(), Some(args.replicas))?;
        agree(&what, "notaries", notaries.len(), args.notaries)?;
        Ok(super::entry(args, sites, replicas, notaries))
    };
    Ok((cells, given.into_iter().enumerate().map(entry).collect::<Result<_, Error>>()?))
}

/// The cells that best keep each shard together, and notaries for each plain array in turn if it gets any.
fn cells_and_notaries(
    given: &[Given],
    adds_notaries: bool,
    args: &PlanArgs,
    sites: &[Site],
    nodes: &[Position],
) -> (Groups, Vec<Vec<NodeId>>) {
    let (mut plain, mut whole, mut has_notaries) = (Vec::new(), Vec::new(), adds_notaries);
    let existing = |all: &[NodeId]| {
        Vec::from_iter(all.iter().copied().filter(|&node| usize::from(node) < nodes.len()))
    };
    for given in given {
        match given {
            Given::Replicas(replicas) => plain.push(existing(replicas)),
            Given::Members { replicas, notaries } => {
                has_notaries |= !notaries.is_empty();
                whole.push([existing(replicas), existing(notaries)].concat());
            }
        }
    }
    let wanted = Wanted {
        replicas: args.replicas,
        notaries: if has_notaries { NOTARIES } else { 0 },
        has_named_racks: super::has_named_racks(sites),
    };
    let cells = super::divide(nodes, wanted, plain.iter().chain(&whole).map(Vec::as_slice));
    let notaries = adds_notaries.then(|| placement::notaries_for(nodes, &cells, &wanted, &plain));
    (cells, notaries.unwrap_or_default())
}
