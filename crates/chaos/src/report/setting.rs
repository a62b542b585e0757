//! What was run, in enough detail to run it again.

use std::fmt;

use pawl_bench::Workload;
use serde::Serialize;

use crate::Args;
use crate::layout::{Layout, Size};
use crate::scenario::Scenario;

#[derive(Serialize)]
pub struct Setting {
    scenario: String,
    summary: String,
    size: Size,
    seed: u64,
    write_quorum: usize,
    nodes: usize,
    shards: usize,
    workload: Workload,
}

impl Setting {
    pub fn new(scenario: Scenario, args: &Args, layout: &Layout, workload: &Workload) -> Self {
        Self {
            scenario: scenario.name(),
            summary: scenario.summary(),
            size: args.size,
            seed: args.seed,
            write_quorum: layout.write_quorum,
            nodes: layout.nodes,
            shards: layout.placement.len(),
            workload: workload.clone(),
        }
    }

    pub fn file_stem(&self) -> String {
        let Self { scenario, size, write_quorum, seed, .. } = self;
        format!("{scenario}-{size:?}-w{write_quorum}-seed{seed}").to_lowercase()
    }
}

impl fmt::Display for Setting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { scenario, seed, write_quorum, nodes, shards, workload, .. } = self;
        write!(
            f,
            "{scenario}: {nodes} nodes, {shards} shards, {} registers, {} requests/s, \
             write quorum {write_quorum}, seed {seed}",
            workload.keys(),
            workload.requests_per_s(),
        )
    }
}
