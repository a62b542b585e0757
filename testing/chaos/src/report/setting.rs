//! What was run, in enough detail to run it again.

use std::fmt;

use pawl_load::{Way, Workload};
use serde::Serialize;

use crate::Args;
use crate::layout::{Layout, Shape, Size};
use crate::scenario::Scenario;

#[derive(Serialize)]
pub struct Setting {
    scenario: String,
    summary: String,
    size: Size,
    seed: u64,
    layout: Shape,
    /// `None` where quorums go by rack.
    write_quorum: Option<usize>,
    /// The rule in words.
    quorums: String,
    clone_safe: bool,
    trust_single_copies: bool,
    nodes: usize,
    shards: usize,
    workload: Workload,
    way: Way,
}

impl Setting {
    pub fn new(
        scenario: Scenario,
        args: &Args,
        layout: &Layout,
        workload: &Workload,
        way: &Way,
    ) -> Self {
        let write_quorum = (!layout.is_by_rack()).then_some(layout.write_quorum);
        let rule =
            write_quorum.map_or("quorums by rack".into(), |w| format!("write quorum {w} of 5"));
        Self {
            scenario: scenario.name(),
            summary: scenario.summary(),
            size: args.size,
            seed: args.seed,
            layout: layout.shape,
            write_quorum,
            quorums: if layout.has_notaries() { rule + " with notaries" } else { rule },
            clone_safe: args.clone_safe,
            trust_single_copies: args.trust_single_copies,
            nodes: layout.nodes,
            shards: args.size.shards(),
            workload: workload.clone(),
            way: way.clone(),
        }
    }

    pub fn file_stem(&self) -> String {
        let Self { scenario, size, layout, write_quorum, seed, .. } = self;
        let rule = write_quorum.map_or(format!("{layout:?}"), |count| format!("w{count}"));
        let way = match self.way {
            Way::Stock => "",
            Way::Library { .. } => "-library",
            Way::Proxy(_) => "-proxies",
        };
        let safety = if self.clone_safe {
            "-clone-safe"
        } else if self.trust_single_copies {
            "-single-copies"
        } else {
            ""
        };
        format!("{scenario}-{size:?}-{rule}{safety}{way}-seed{seed}").to_lowercase()
    }
}

impl fmt::Display for Setting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { scenario, seed, quorums, nodes, shards, workload, .. } = self;
        write!(
            f,
            "{scenario}: {nodes} nodes, {shards} shards, {} registers, {} requests/s, \
             {quorums}, seed {seed}",
            workload.keys(),
            workload.requests_per_s(),
        )?;
        if self.clone_safe {
            write!(f, ", clone-safe")?;
        } else if self.trust_single_copies {
            write!(f, ", trusting single copies")?;
        }
        match &self.way {
            Way::Library { instances } => write!(f, ", {instances} instances of the library"),
            Way::Proxy(proxies) => write!(f, ", {} proxies", proxies.len()),
            Way::Stock => Ok(()),
        }
    }
}
