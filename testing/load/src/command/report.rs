//! The figures of one run, for people and as JSON.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use indicatif::{DecimalBytes, HumanCount};
use pawl_check::Verdict;
use serde::Serialize;

use super::Args;
use super::bill::Bill;
use super::usage::Usage;
use crate::{Class, Latency, Options, Recording, Sample, Stats, Way, Workload};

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
    costs: Bill,
    server: Option<Server>,
    error_example: Option<String>,
    corrupt_replies: usize,
    check: Option<Verdict>,
    #[serde(skip)]
    shows_each_second: bool,
}

/// What only the process that ran the load can know.
#[derive(Serialize)]
pub struct Observed {
    seed: u64,
    way: Way,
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
    versioned_write: Stats,
    plain_write: Stats,
    /// The second in which the served reads had the highest p99.
    worst_read_second: Option<WorstSecond>,
    read_timeline: Vec<Stats>,
    write_timeline: Vec<Stats>,
    /// The timelines count a request in the second that it was due, and these when it was served.
    read_throughput: Vec<usize>,
    write_throughput: Vec<usize>,
    read_refusals: Vec<Latency>,
    write_refusals: Vec<Latency>,
    /// When the last write to fail ended, which is about when writes came back.
    last_write_failure_s: Option<f64>,
}

#[derive(Serialize)]
struct WorstSecond {
    second: usize,
    p99_us: u64,
    /// The median of every second's p99, to compare it with.
    usual_p99_us: u64,
}

#[derive(Serialize)]
struct Server {
    cores: f64,
    cpu_us_per_request: f64,
    rss_bytes: u64,
}

impl Observed {
    pub fn new(options: &Options) -> Self {
        let (seed, way, workload) = (options.seed, options.way.clone(), options.workload.clone());
        Self {
            seed,
            way,
            workload,
            connections: 0,
            storm: None,
            read_back_error: None,
            usage: None,
        }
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
            costs: Bill::new(&recording.costs, seconds, served_per_s),
            server,
            error_example: recording.error_example.clone(),
            corrupt_replies: recording.corrupt_replies(),
            check,
            shows_each_second: args.each_second,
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
        write_row(f, "  PAWL.SET", &self.all.versioned_write)?;
        write_row(f, "  SET", &self.all.plain_write)?;
        write_row(f, "ping", &self.ping)?;
        for (name, group) in &self.groups {
            write_row(f, &format!("{name} read"), &group.read)?;
            write_row(f, &format!("{name} write"), &group.write)?;
        }
        if self.shows_each_second {
            let seconds = self.all.read_timeline.iter().zip(&self.all.write_timeline);
            for (second, (reads, writes)) in seconds.enumerate() {
                write_row(f, &format!("{second} s read"), reads)?;
                if writes.failed > 0 {
                    write_row(f, &format!("{second} s write"), writes)?;
                }
            }
        }
        writeln!(f)?;
        if let Some(WorstSecond { second, p99_us, usual_p99_us }) = self.all.worst_read_second {
            writeln!(
                f,
                "read p99: {p99_us} µs in the worst second ({second}), {usual_p99_us} µs in the median one"
            )?;
        }
        let Latency { p50_us, p99_us, .. } = self.lateness;
        writeln!(f, "generator late by: p50 {p50_us} µs, p99 {p99_us} µs (included above)")?;
        write!(f, "{}", self.costs)
    }
}

impl Group {
    fn new(recording: &Recording, member: impl Fn(&Sample) -> bool) -> Self {
        let read = |s: &Sample| s.class == Class::Read && member(s);
        let write = |s: &Sample| s.class.is_write() && member(s);
        let failed_writes = recording.samples.iter().filter(|s| s.ending.is_failure() && write(s));
        let last_failure_ns = failed_writes.map(|s| s.ended_ns() - recording.start_ns).max();
        let read_timeline = recording.timeline(Duration::from_secs(1), read);
        Self {
            last_write_failure_s: last_failure_ns.map(|ns| ns as f64 / 1e9),
            read: recording.stats(read),
            write: recording.stats(write),
            versioned_write: recording.stats(|s| s.class == Class::VersionedWrite && member(s)),
            plain_write: recording.stats(|s| s.class == Class::PlainWrite && member(s)),
            worst_read_second: WorstSecond::of(&read_timeline),
            read_timeline,
            write_timeline: recording.timeline(Duration::from_secs(1), write),
            read_throughput: recording.throughput(read),
            write_throughput: recording.throughput(write),
            read_refusals: recording.refusals(read),
            write_refusals: recording.refusals(write),
        }
    }
}

impl WorstSecond {
    fn of(timeline: &[Stats]) -> Option<Self> {
        let served = timeline.iter().enumerate().filter(|(_, stats)| stats.served > 0);
        let mut seconds: Vec<_> = served.map(|(at, stats)| (stats.latency.p99_us, at)).collect();
        seconds.sort_unstable();
        let &(p99_us, second) = seconds.last()?;
        Some(Self { second, p99_us, usual_p99_us: seconds[(seconds.len() - 1) / 2].0 })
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
            Some(verdict) if verdict.is_linearizable() => writeln!(f, "{verdict}"),
            Some(verdict) => {
                writeln!(f, "{verdict}")?;
                writeln!(
                    f,
                    "\nAn uncertain write of an earlier run can cause this, by taking effect late."
                )?;
                writeln!(
                    f,
                    "To tell, give `pawl check` the --history of that run and of every run since."
                )
            }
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
