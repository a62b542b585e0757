//! The figures of one run, for people and as JSON.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use indicatif::{DecimalBytes, HumanCount};
use pawl_check::Verdict;
use serde::Serialize;

use super::Args;
use super::usage::Usage;
use crate::{Class, Latency, Options, Recording, Sample, Stats, Workload};

#[derive(Serialize)]
pub struct Report {
    #[serde(flatten)]
    observed: Option<Observed>,
    seconds: f64,
    /// By when requests ended, so that an overloaded server gets no credit for its backlog.
    served_per_s: f64,
    #[serde(flatten)]
    all: Group,
    ping: Stats,
    /// How late the generator itself was. Every latency includes it.
    lateness: Latency,
    /// `hit` and `other`, if the flags ask for them.
    groups: BTreeMap<&'static str, Group>,
    server: Option<Server>,
    error_example: Option<String>,
    corrupt_replies: usize,
    check: Option<Verdict>,
}

/// What only the process that ran the load can know.
#[derive(Serialize)]
pub struct Observed {
    seed: u64,
    workload: Workload,
    pub connections: u64,
    pub storm: Option<Storm>,
    pub read_back_error: Option<String>,
    #[serde(skip)]
    pub usage: Option<Usage>,
}

#[derive(Serialize)]
pub struct Storm {
    pub connections: u64,
    pub seconds: f64,
}

#[derive(Serialize)]
struct Group {
    read: Stats,
    write: Stats,
    read_timeline: Vec<Stats>,
    write_timeline: Vec<Stats>,
    /// When the last write to fail ended, which is about when writes came back.
    last_write_failure_s: Option<f64>,
}

#[derive(Serialize)]
struct Server {
    cores: f64,
    cpu_us_per_request: f64,
    rss_bytes: u64,
}

impl Observed {
    pub fn new(options: &Options) -> Self {
        let (seed, workload) = (options.seed, options.workload.clone());
        Self { seed, workload, connections: 0, storm: None, read_back_error: None, usage: None }
    }
}

impl Report {
    pub fn new(
        args: &Args,
        recording: &Recording,
        observed: Option<Observed>,
        check: Option<Verdict>,
    ) -> Self {
        let span = recording.start_ns..recording.stop_ns;
        let seconds = span.end.saturating_sub(span.start) as f64 / 1e9;
        let measured = |s: &Sample| span.contains(&s.due_ns);
        let served = |s: &&Sample| {
            s.class != Class::Ping && !s.ending.is_failure() && span.contains(&s.ended_ns())
        };
        let served_per_s = recording.samples.iter().filter(served).count() as f64 / seconds;

        let hit = |s: &Sample| {
            args.hit_nodes.contains(&s.node) || args.hit_shards.contains(&s.shard(args.shards))
        };
        let mut groups = BTreeMap::new();
        if !args.hit_nodes.is_empty() || !args.hit_shards.is_empty() {
            groups.insert("hit", Group::new(recording, |s| measured(s) && hit(s)));
            groups.insert("other", Group::new(recording, |s| measured(s) && !hit(s)));
        }
        let usage = observed.as_ref().and_then(|observed| observed.usage.as_ref());
        let server = usage.map(|usage| Server {
            cores: usage.cpu_seconds() / seconds,
            cpu_us_per_request: usage.cpu_seconds() / seconds / served_per_s * 1e6,
            rss_bytes: usage.rss_bytes(),
        });
        let lateness = recording.samples.iter().filter(|s| measured(s)).map(|s| s.lateness_us);
        Self {
            observed,
            seconds,
            served_per_s,
            all: Group::new(recording, measured),
            ping: recording.stats(|s| measured(s) && s.class == Class::Ping),
            lateness: lateness.map(u64::from).collect(),
            groups,
            server,
            error_example: recording.error_example.clone(),
            corrupt_replies: recording.corrupt_replies(),
            check,
        }
    }

    pub fn found_wrong_answer(&self) -> bool {
        self.corrupt_replies > 0 || self.check.as_ref().is_some_and(|c| !c.is_linearizable())
    }

    fn write_table(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rate = HumanCount(self.served_per_s as u64);
        writeln!(f, "{rate} requests a second for {:.1} s\n", self.seconds)?;
        writeln!(f, "                 served   failed   p50 ms   p99 ms p99.9 ms   max ms")?;
        write_row(f, "read", &self.all.read)?;
        write_row(f, "write", &self.all.write)?;
        write_row(f, "ping", &self.ping)?;
        for (name, group) in &self.groups {
            write_row(f, &format!("{name} read"), &group.read)?;
            write_row(f, &format!("{name} write"), &group.write)?;
        }
        let Latency { p50_us, p99_us, .. } = self.lateness;
        writeln!(f, "\ngenerator late by: p50 {p50_us} µs, p99 {p99_us} µs (included above)")
    }
}

impl Group {
    fn new(recording: &Recording, member: impl Fn(&Sample) -> bool) -> Self {
        let read = |s: &Sample| s.class == Class::Read && member(s);
        let write = |s: &Sample| s.class == Class::Write && member(s);
        let failed_writes = recording.samples.iter().filter(|s| s.ending.is_failure() && write(s));
        let last_failure_ns = failed_writes.map(|s| s.ended_ns() - recording.start_ns).max();
        Self {
            last_write_failure_s: last_failure_ns.map(|ns| ns as f64 / 1e9),
            read: recording.stats(read),
            write: recording.stats(write),
            read_timeline: recording.timeline(Duration::from_secs(1), read),
            write_timeline: recording.timeline(Duration::from_secs(1), write),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.seconds > 0.0 {
            self.write_table(f)?;
        }
        if let Some(Server { cores, cpu_us_per_request: each_us, rss_bytes }) = self.server {
            let rss = DecimalBytes(rss_bytes);
            writeln!(f, "servers: {cores:.2} cores, {each_us:.1} µs a request, {rss} resident")?;
        }
        if let Some(observed) = &self.observed {
            if let Some(Storm { connections, seconds }) = observed.storm {
                writeln!(f, "storm: {} connections in {seconds:.2} s", HumanCount(connections))?;
            }
            if let Some(error) = &observed.read_back_error {
                writeln!(f, "{error}")?;
            }
            writeln!(f, "seed: {}", observed.seed)?;
        }
        if let Some(example) = &self.error_example {
            writeln!(f, "one of the errors: {example}")?;
        }
        if self.corrupt_replies > 0 {
            writeln!(f, "CORRUPT: {} replies that no write explains", self.corrupt_replies)?;
            writeln!(f, "  (a false alarm if another program has written the workload's keys)")?;
        }
        match &self.check {
            Some(verdict) => writeln!(f, "{verdict}"),
            None => writeln!(f, "the history was not checked"),
        }
    }
}

fn write_row(f: &mut fmt::Formatter<'_>, name: &str, stats: &Stats) -> fmt::Result {
    let Stats { served, failed, endings, latency } = stats;
    if served + failed == 0 {
        return Ok(());
    }
    write!(f, "{name:<12}{served:>11}{failed:>9}")?;
    for time_us in [latency.p50_us, latency.p99_us, latency.p999_us, latency.max_us] {
        write!(f, "{:>9.3}", time_us as f64 / 1000.0)?;
    }
    endings.iter().try_for_each(|(ending, count)| write!(f, "  {ending:?} {count}"))?;
    writeln!(f)
}
