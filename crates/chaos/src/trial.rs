//! One scenario from start to verdict.

use std::fs;
use std::sync::atomic::AtomicBool;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anstream::eprintln;
use pawl_bench::{Load, Options, Recording, Target, Workload, clock, preload, read_back};
use pawl_check::{History, Initial};

use crate::Args;
use crate::cluster::{Cluster, Members, Plan};
use crate::findings::{Finding, Promise};
use crate::layout::Layout;
use crate::monitor::{self, Glance};
use crate::report::{Report, Setting, Timeline};
use crate::scenario::Scenario;
use crate::stage::{Notes, Stage};

/// An error means that the trial could not begin. What goes wrong later is a finding.
pub fn run(scenario: Scenario, args: &Args, interrupted: &AtomicBool) -> anyhow::Result<Report> {
    let layout = Layout::new(args.size, args.write_quorum.into());
    let workload = args.workload.as_deref().map_or(Ok(args.size.workload()), Workload::load)?;
    let workload = scenario.adapt(workload);
    let setting = Setting::new(scenario, args, &layout, &workload);
    eprintln!("{setting}");

    let cluster = Cluster::launch(&plan(scenario, args, &layout)?)?;
    let target = Target::new(cluster.nodes().map(|node| cluster.client_address(node)).collect());
    let options = Options { seed: args.seed, ..Options::new(target, workload) };
    let preloaded = preload(&options)?.history;

    let stage = Stage::new(&cluster, &layout, args, interrupted);
    let (load, glances, mut notes) = play(scenario, stage, &options, args)?;
    let mut findings = std::mem::take(&mut notes.findings);
    findings.extend(notes.demands.iter().map(|demand| demand.judge(&load, layout.placement.len())));
    findings.extend(monitor::growth(&glances));
    let timeline = Timeline::new(&load, glances, &notes, layout.placement.len());

    let mut corrupt_replies = load.corrupt_replies();
    let mut history = History { initial: Initial::Empty, ..load.history };
    history.ops.extend(preloaded.ops);
    match read_back(&options, &history) {
        Ok(sweep) => {
            corrupt_replies += sweep.corrupt_replies();
            history.ops.extend(sweep.history.ops);
        }
        Err(error) => findings.push(Finding::new(Promise::WritesLast, false, format!("{error:#}"))),
    }
    history.ops.extend(notes.canary_ops);
    findings.extend(panics(&cluster));

    let verdict = pawl_check::check(history);
    findings.splice(..0, Finding::of_history(&verdict, corrupt_replies));
    if findings.iter().any(|finding| !finding.passed) {
        let evidence = args.out.join(setting.file_stem());
        fs::create_dir_all(&evidence)?;
        for node in cluster.nodes() {
            fs::write(evidence.join(format!("node-{node}.log")), cluster.log(node))?;
        }
    }
    Ok(Report::new(setting, findings, verdict, timeline))
}

fn plan(scenario: Scenario, args: &Args, layout: &Layout) -> anyhow::Result<Plan> {
    let binary = args.binary.clone().map_or_else(std::env::current_exe, Ok)?;
    Ok(Plan {
        work_dir: args.work_dir.clone(),
        write_quorum: Some(layout.write_quorum),
        placement: Some(
            layout
                .placement
                .iter()
                .cloned()
                .map(|replicas| Members { replicas, notaries: Vec::new() })
                .collect(),
        ),
        base_port: args.base_port,
        proxied: scenario.proxied(layout),
        ..Plan::new(binary, layout.nodes, layout.placement.len())
    })
}

fn play(
    scenario: Scenario,
    mut stage: Stage,
    options: &Options,
    args: &Args,
) -> anyhow::Result<(Recording, Vec<Glance>, Notes)> {
    let load = Load::connect(options)?;
    let origin_ns = clock::now_ns() + 100_000_000;
    load.schedule(origin_ns, u64::MAX);
    clock::sleep_until(origin_ns);
    stage.origin_ns = origin_ns;

    let interval = Duration::from_millis(args.duration.max(250));
    let (cluster, (watching, stop)) = (stage.cluster, mpsc::channel());
    thread::scope(|scope| {
        let monitor = scope.spawn(move || monitor::watch(cluster, origin_ns, interval, stop));
        let played = (0..args.repeat)
            .try_for_each(|_| stage.wait(1).and_then(|()| scenario.play(&mut stage, args)));
        if let Err(error) = played.and_then(|()| stage.close()) {
            stage.find(None, false, format!("the scenario could not go on: {error:#}"));
        }
        drop(watching);
        Ok((load.stop()?, monitor.join().expect("it only looks"), stage.into_notes()))
    })
}

fn panics(cluster: &Cluster) -> impl Iterator<Item = Finding> {
    cluster.nodes().filter_map(|node| {
        let log = cluster.log(node);
        let words: Vec<&str> = log[log.find("panicked")?..].lines().take(2).collect();
        Some(Finding::new(None, false, format!("node {node} {}", words.join(" "))))
    })
}
