//! What a failed trial leaves behind, in a folder that no later trial overwrites.

use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};

use anstream::eprintln;
use pawl_load::Recording;

use crate::cluster::Cluster;

/// A halted cluster fails millions of requests, and the first ones tell the story.
const FAILURES_LISTED: usize = 1_000_000;

/// Makes the folder, with each node's log in it.
pub fn keep_logs(out: &Path, stem: &str, cluster: &Cluster) -> anyhow::Result<PathBuf> {
    fs::create_dir_all(out)?;
    let folder =
        tempfile::Builder::new().prefix(&format!("{stem}-failed-")).tempdir_in(out)?.keep();
    for node in cluster.nodes() {
        fs::write(folder.join(format!("node-{node}.log")), cluster.log(node))?;
    }
    eprintln!("The evidence is in {}", folder.display());
    Ok(folder)
}

/// A table of the load's requests that failed, timed like the report's events.
pub fn failed_requests(load: &Recording, shards: usize) -> String {
    let mut failed: Vec<_> = load.samples.iter().filter(|s| s.ending.is_failure()).collect();
    failed.sort_by_key(|sample| sample.due_ns);
    let mut table = String::from("due_s,latency_us,node,shard,register,class,ending\n");
    for s in failed.into_iter().take(FAILURES_LISTED) {
        let (due_s, shard) = ((s.due_ns - load.start_ns) as f64 / 1e9, s.shard(shards));
        let (latency, node, key) = (s.latency_us, s.node, s.key);
        writeln!(table, "{due_s:.4},{latency},{node},{shard},{key},{:?},{:?}", s.class, s.ending)
            .expect("a string takes every write");
    }
    table
}
