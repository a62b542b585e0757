//! A placement that the operator wrote out, in the file that `--placement` names.

use std::path::Path;

use pawl_core::NodeId;
use serde::Deserialize;

use super::{PlanArgs, hosts::Site};
use crate::{Error, manifest::ShardEntry};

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
pub fn read(path: &Path, args: &PlanArgs, sites: &[Site]) -> Result<Vec<ShardEntry>, Error> {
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
    let entry = |(shard, given)| {
        let (replicas, notaries) = match given {
            Given::Replicas(replicas) => (replicas, Vec::new()),
            Given::Members { replicas, notaries } => (replicas, notaries),
        };
        let what = format!("shard {shard} has");
        agree(&what, "replicas", replicas.len(), Some(args.replicas))?;
        agree(&what, "notaries", notaries.len(), args.notaries)?;
        Ok(super::entry(args, sites, replicas, notaries))
    };
    given.into_iter().enumerate().map(entry).collect()
}
