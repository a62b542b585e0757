//! The part of the report that says who spent how much CPU, and held how many connections.

use std::fmt;

use serde::Serialize;

use crate::{Costs, LibraryCounts, ServerCost};

#[derive(Serialize)]
pub struct Bill {
    load: Cpu,
    proxies: Option<Servers>,
    nodes: Option<Servers>,
    library: Option<LibraryCounts>,
}

#[derive(Serialize)]
struct Cpu {
    cores: f64,
    cpu_us_per_request: f64,
}

#[derive(Serialize)]
struct Servers {
    /// Of those that answered throughout.
    #[serde(flatten)]
    cpu: Cpu,
    cores_of_each: Vec<Option<f64>>,
    connections_of_each: Vec<Option<u64>>,
}

impl Bill {
    pub fn new(costs: &Costs, seconds: f64, served_per_s: f64) -> Self {
        let cores = |cpu_ns: u64| cpu_ns as f64 / 1e9 / seconds;
        let cpu = |cores| Cpu { cores, cpu_us_per_request: cores / served_per_s * 1e6 };
        let servers = |all: &[ServerCost]| {
            (!all.is_empty()).then(|| Servers {
                cpu: cpu(cores(all.iter().filter_map(|it| it.cpu_ns).sum())),
                cores_of_each: all.iter().map(|it| it.cpu_ns.map(cores)).collect(),
                connections_of_each: all.iter().map(|it| it.connections).collect(),
            })
        };
        Self {
            load: cpu(cores(costs.load_cpu_ns)),
            proxies: servers(&costs.proxies),
            nodes: servers(&costs.nodes),
            library: Some(costs.library).filter(|counts| *counts != LibraryCounts::default()),
        }
    }
}

impl fmt::Display for Bill {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "load: {}", self.load)?;
        self.proxies.iter().try_for_each(|proxies| writeln!(f, "proxies: {proxies}"))?;
        self.nodes.iter().try_for_each(|nodes| writeln!(f, "nodes: {nodes}"))?;
        if let Some(counts) = self.library {
            let counts = counts.named().map(|(name, n)| format!("{n} {}", name.replace('_', " ")));
            writeln!(f, "library: {}", counts.collect::<Vec<_>>().join(", "))?;
        }
        Ok(())
    }
}

impl fmt::Display for Cpu {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.2} cores, {:.1} µs a request", self.cores, self.cpu_us_per_request)
    }
}

impl fmt::Display for Servers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let busiest = self.cores_of_each.iter().flatten().fold(0.0, |most, &it| it.max(most));
        write!(f, "{}, the busiest {busiest:.2} cores", self.cpu)?;
        let connections = self.connections_of_each.iter().flatten();
        if let Some((fewest, most)) = connections.clone().min().zip(connections.max()) {
            write!(f, ", {fewest} to {most} connections each")?;
        }
        match self.cores_of_each.iter().filter(|cores| cores.is_none()).count() {
            0 => Ok(()),
            unknown => write!(f, " (without {unknown} that did not answer throughout)"),
        }
    }
}
