//! A placement that the operator wrote out, in the file that `--placement` names.

use std::path::Path;

use pawl_core::{NOTARIES, NodeId};
use pawl_trust::{
    Error,
    manifest::{Position, ShardEntry},
};
use serde::Deserialize;

use super::{PlanArgs, hosts::Site, placement};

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
) -> Result<Vec<ShardEntry>, Error> {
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
    let mut placed = place_notaries(&given, args, sites, nodes)?.into_iter();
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
    given.into_iter().enumerate().map(entry).collect()
}

/// Notaries for each plain array in turn, if they were asked for.
fn place_notaries(
    given: &[Given],
    args: &PlanArgs,
    sites: &[Site],
    nodes: &[Position],
) -> Result<Vec<Vec<NodeId>>, Error> {
    if args.notaries != Some(NOTARIES) || !super::wants_notaries(args, nodes)? {
        return Ok(Vec::new());
    }
    let exists = |node: &NodeId| usize::from(*node) < nodes.len();
    let plain = given.iter().filter_map(|given| match given {
        Given::Replicas(replicas) => Some(replicas.iter().copied().filter(exists).collect()),
        Given::Members { .. } => None,
    });
    Ok(placement::notaries_for(nodes, super::has_named_racks(sites), &Vec::from_iter(plain)))
}
