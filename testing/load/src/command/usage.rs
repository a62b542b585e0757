//! What the server processes cost, as the kernel counts it.

use std::collections::BTreeMap;
use std::io::ErrorKind;

use anyhow::Context;
use rustix::param::{clock_ticks_per_second, page_size};

pub struct Usage(BTreeMap<u32, Process>);

#[derive(Clone, Copy, Default)]
struct Process {
    cpu_ticks: u64,
    rss_pages: u64,
}

impl Usage {
    /// Leaves out processes that have ended, since a fault may have killed them.
    pub fn read(pids: &[u32]) -> anyhow::Result<Self> {
        let mut processes = BTreeMap::new();
        for &pid in pids {
            let stat = match std::fs::read_to_string(format!("/proc/{pid}/stat")) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                stat => stat?,
            };
            processes.insert(pid, parse(&stat).context("cannot make sense of /proc")?);
        }
        Ok(Self(processes))
    }

    /// The CPU time spent since `earlier`, and the memory held now.
    pub fn since(mut self, earlier: &Self) -> Self {
        for (pid, process) in &mut self.0 {
            let before = earlier.0.get(pid).copied().unwrap_or_default();
            process.cpu_ticks = process.cpu_ticks.saturating_sub(before.cpu_ticks);
        }
        self
    }

    pub fn cpu_seconds(&self) -> f64 {
        self.0.values().map(|p| p.cpu_ticks).sum::<u64>() as f64 / clock_ticks_per_second() as f64
    }

    pub fn rss_bytes(&self) -> u64 {
        self.0.values().map(|p| p.rss_pages).sum::<u64>() * page_size() as u64
    }
}

fn parse(stat: &str) -> Option<Process> {
    // Fields are numbered as in proc_pid_stat(5). The second, the name, may hold spaces.
    let after_name = stat.rsplit_once(')')?.1;
    let field = |number: usize| after_name.split_whitespace().nth(number - 3)?.parse::<u64>().ok();
    Some(Process { cpu_ticks: field(14)? + field(15)?, rss_pages: field(24)? })
}
