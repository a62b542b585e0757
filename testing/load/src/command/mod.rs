//! `pawl bench`: ask, preload, connect, measure, read back, check, report.

mod args;
mod bill;
mod consent;
mod report;
mod usage;

use std::ops::Range;
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anstream::{eprintln, print, println};
use anyhow::{Context, anyhow, ensure};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};

use crate::clock::{now_ns, sleep_until};
use crate::generator::Task;
use crate::load::{Home, NOTICE_NS};
use crate::{
    Costs, Ending, Load, Options, Recording, ServerCost, Target, Way, Workload, preload_share,
    read_back, subprocess,
};
pub use args::Args;
use report::{Observed, Report, Storm};
use usage::Usage;

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    if args.subprocess {
        subprocess::serve_parent()?;
        return Ok(ExitCode::SUCCESS);
    }
    let (mut recording, observed) = if args.merge.is_empty() {
        let mut options = args.options()?;
        options.target = options.target.discover()?;
        if !consent::obtain(&args.consent, &options.target)? {
            return Ok(ExitCode::SUCCESS);
        }
        let (recording, observed) = record(&args, &options)?;
        (recording, Some(observed))
    } else {
        let parts = args.merge.iter().map(|path| Recording::load(path));
        let skew = Duration::from_micros(args.clock_skew_us);
        (Recording::merge(parts.collect::<Result<_, _>>()?, skew), None)
    };
    if let Some(path) = &args.save {
        recording.save(path)?;
    }
    if let Some(path) = &args.history {
        recording.history.save(path)?;
    }
    let mut history = std::mem::take(&mut recording.history);
    let verdict = (!args.no_check && args.save.is_none()).then(|| pawl_check::check(&mut history));
    let report = Report::new(&args, &recording, observed, verdict);
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        print!("{report}");
    }
    if report.found_wrong_answer() && args.history.is_none() && args.save.is_none() {
        let file = tempfile::Builder::new().prefix("pawl-bench-").suffix(".history").tempfile()?;
        let path = file.into_temp_path().keep()?;
        history.save(&path)?;
        eprintln!("The history is in {}, for `pawl check`.", path.display());
    }
    Ok(if report.found_wrong_answer() { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

/// The history covers every phase, and the recording's span only the measured one.
fn record(args: &Args, options: &Options) -> anyhow::Result<(Recording, Observed)> {
    let mut observed = Observed::new(options);
    let mut recording = Recording::merge(Vec::new(), Duration::ZERO);
    let mut sweeps = Vec::new();
    if args.preload {
        let began = Instant::now();
        let sweep = preload_share(options, args.preloaders.get())?;
        let keys = HumanCount(sweep.stats(|_| true).served);
        sweeps.push(sweep);
        eprintln!("preloaded {keys} registers in {:.1?}", began.elapsed());
    }
    if !args.duration.is_zero() {
        recording = measure(args, options, &mut observed)?;
        match read_back(options, &recording.history) {
            Ok(sweep) => sweeps.push(sweep),
            // The run is still worth reporting if a fault has outlasted it.
            Err(error) => observed.read_back_error = Some(error.to_string()),
        }
    }
    for sweep in sweeps {
        recording.history.ops.extend(sweep.history.ops);
        recording.samples.extend(sweep.samples.iter().filter(|s| s.ending == Ending::Corrupt));
    }
    Ok((recording, observed))
}

fn measure(args: &Args, options: &Options, observed: &mut Observed) -> anyhow::Result<Recording> {
    let load = Load::connect(options)?;
    observed.connections = load.connections();
    let warmup_ns = args.start_at.map_or(now_ns() + NOTICE_NS, |time| time.as_nanos() as u64);
    ensure!(warmup_ns > now_ns(), "the time of --start-at passed before all was ready");
    let start_ns = warmup_ns + args.warmup.as_nanos() as u64;
    let stop_ns = start_ns + args.duration.as_nanos() as u64;
    load.schedule(warmup_ns, stop_ns);

    let costs = thread::scope(|scope| {
        let servers = scope.spawn(move || watch_servers(options, &(start_ns..stop_ns)));
        let storm = args.storm.map(|connections| {
            scope.spawn(move || storm(options, connections, start_ns.midpoint(stop_ns), stop_ns))
        });
        show_progress(&load, "warming up", start_ns)?;
        eprintln!("measuring over {} connections", HumanCount(observed.connections));
        let (counts_before, before) = (load.counts(), Usage::read(&args.pids)?);
        show_progress(&load, "measuring", stop_ns)?;
        let counts = load.counts();
        observed.usage = (!args.pids.is_empty()).then_some(Usage::read(&args.pids)?.since(&before));
        if let Some(storm) = storm {
            observed.storm = Some(storm.join().map_err(|_| anyhow!("the storm panicked"))??);
        }
        let mut costs = servers.join().map_err(|_| anyhow!("asking the servers panicked"))??;
        costs.load_cpu_ns = counts.cpu_ns - counts_before.cpu_ns;
        costs.library += counts.library - counts_before.library;
        anyhow::Ok(costs)
    })?;
    Ok(Recording { start_ns, costs, ..load.join()? })
}

/// Each load machine asks its own proxies. They share the nodes, so only machine 0 asks those.
fn watch_servers(options: &Options, span_ns: &Range<u64>) -> anyhow::Result<Costs> {
    thread::scope(|scope| {
        let ask_nodes = || ServerCost::watch(&options.target, span_ns);
        let nodes = (options.number == 0).then(|| scope.spawn(ask_nodes));
        let mut costs = Costs::default();
        if let Way::Proxy(addresses) = &options.way {
            costs.proxies = ServerCost::watch(&Target::proxies(addresses), span_ns)?;
            costs.proxies.iter().for_each(|proxy| costs.library += proxy.library);
        }
        if let Some(nodes) = nodes {
            costs.nodes = nodes.join().map_err(|_| anyhow!("asking the nodes panicked"))??;
        }
        Ok(costs)
    })
}

/// Opens connections that send nothing but their greeting, and holds them until `stop_ns`.
fn storm(
    options: &Options,
    connections: usize,
    start_ns: u64,
    stop_ns: u64,
) -> anyhow::Result<Storm> {
    let workload = Workload { connections, ..options.workload.clone() };
    let options = Options { way: Way::Stock, workload, spin: false, ..options.clone() };
    sleep_until(start_ns);
    let load =
        Load::launch(&options, Task::Workload, Home::Subprocesses).context("in the storm")?;
    let seconds = (now_ns() - start_ns) as f64 / 1e9;
    sleep_until(stop_ns);
    Ok(Storm { connections: load.connections(), seconds })
}

fn show_progress(load: &Load, phase: &'static str, until_ns: u64) -> anyhow::Result<()> {
    const REDRAW_NS: u64 = 200_000_000;
    let from_ns = now_ns();
    let style = ProgressStyle::with_template("{prefix} {wide_bar} {msg}")?;
    let bar = ProgressBar::new(until_ns.saturating_sub(from_ns)).with_style(style);
    bar.set_prefix(phase);
    while now_ns() < until_ns {
        let (served, failed) = load.progress();
        bar.set_message(format!("{} served, {} failed", HumanCount(served), HumanCount(failed)));
        bar.set_position(now_ns() - from_ns);
        sleep_until(until_ns.min(now_ns() + REDRAW_NS));
    }
    bar.finish_and_clear();
    Ok(())
}
