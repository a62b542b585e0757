//! One scenario from start to verdict.

use std::fs;
use std::sync::atomic::AtomicBool;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anstream::eprintln;
use pawl_check::{History, Initial};
use pawl_load::{Ending, Load, Options, Recording, Target, Workload, clock, preload, read_back};

use crate::cluster::{Cluster, Plan, Ports};
use crate::findings::{Finding, Promise};
use crate::layout::{Layout, rack_name};
use crate::monitor::{self, Glance};
use crate::report::{Report, Setting, Timeline};
use crate::scenario::Scenario;
use crate::stage::{Notes, Stage, outage, undone, worst_cut};
use crate::{Args, evidence};

/// An error means that the trial could not begin, or its load broke. All else is a finding.
pub fn run(scenario: Scenario, args: &Args, interrupted: &AtomicBool) -> anyhow::Result<Report> {
    let shape = scenario.shape().unwrap_or(args.layout);
    let mut layout = Layout::new(shape, args.size, args.write_quorum.into());
    let workload = args.workload.as_deref().map_or(Ok(args.size.workload()), Workload::load)?;
    let workload = scenario.adapt(workload);
    let proxy_ports = Ports::find(args.proxies)?;
    let proxies = Vec::from_iter((0..args.proxies).map(|offset| proxy_ports.address(offset)));
    let way = scenario.way(args, &proxies);
    let setting = Setting::new(scenario, args, &layout, &workload, &way);
    eprintln!("{setting}");

    let cluster = Cluster::launch(&plan(scenario, args, &layout)?)?;
    layout.adopt(&cluster.status()?);
    let (shards, stem) = (layout.placement.len(), setting.file_stem());
    let keep_logs = || evidence::keep_logs(&args.out, &stem, &cluster);
    let target = Target::new(cluster.advertised_addresses().into());
    let mut options = Options { seed: args.seed, way, ..Options::new(target, workload) };
    let preloaded = preload(&options).inspect_err(|_| drop(keep_logs()))?;

    let start_proxy = |&address| cluster.start_proxy(address, options.workload.connections);
    let started = proxies.iter().map(start_proxy).collect::<anyhow::Result<Vec<_>>>();
    let _proxies = started.inspect_err(|_| drop(keep_logs()))?;
    let stage = Stage::new(&cluster, &layout, &options, args, interrupted);
    let (load, glances, mut notes) =
        play(scenario, stage, &options, args).inspect_err(|_| drop(keep_logs()))?;
    let mut findings = Vec::from_iter(worst_cut(&notes.demands, &load, shards));
    findings.append(&mut notes.findings);
    findings.extend(outage::judge(&notes.outages, &load, args.size));
    findings.extend(notes.demands.iter().map(|demand| demand.judge(&load, shards)));
    findings.extend(notes.undone.iter().map(|it| it.judge_shards(&load.samples, shards)));
    findings.extend(monitor::growth(&glances));
    let timeline = Timeline::new(&load, glances, &notes, shards);
    let failed_requests = evidence::failed_requests(&load, shards);

    let mut whole = Recording::merge(
        [load, preloaded].into_iter().chain(notes.sweeps).collect(),
        Duration::ZERO,
    );
    // The nodes that the load was first given may all have been retired.
    options.target.nodes =
        Vec::from_iter(cluster.active_nodes()?.into_iter().map(|it| cluster.client_address(it)));
    match read_back(&options, &whole.history) {
        Ok(sweep) => whole = Recording::merge(vec![whole, sweep], Duration::ZERO),
        Err(error) => findings.push(Finding::new(Promise::WritesLast, false, format!("{error:#}"))),
    }
    let corrupt_replies = whole.corrupt_replies();
    let lost = whole.samples.iter().filter(|sample| sample.ending == Ending::Lost).count();
    let mut history = History { initial: Initial::Empty, ..whole.history };
    history.ops.extend(notes.canary_ops);
    findings.extend(Finding::of_losses(lost + notes.canaries_lost));
    findings.extend(panics(&cluster));

    let mut lasting = history.clone();
    for it in &notes.undone {
        findings.extend(undone::judge_and_remove(&it.period_ns, &mut lasting));
    }
    let verdict = pawl_check::check(lasting);
    findings.splice(..0, Finding::of_history(&verdict, corrupt_replies));
    let report = Report::new(setting, findings, verdict, timeline);
    if !report.passed {
        let folder = keep_logs()?;
        report.save(&folder)?;
        fs::write(folder.join("failed-requests.csv"), failed_requests)?;
        history.save(&folder.join("history"))?;
    }
    Ok(report)
}

fn plan(scenario: Scenario, args: &Args, layout: &Layout) -> anyhow::Result<Plan> {
    let binary = args.binary.clone().map_or_else(std::env::current_exe, Ok)?;
    Ok(Plan {
        work_dir: args.work_dir.clone(),
        racks: layout.racks.iter().copied().map(rack_name).collect(),
        notaries: layout.has_notaries(),
        write_quorum: (!layout.is_by_rack()).then_some(layout.write_quorum),
        placement: Some(layout.placement.clone()).filter(|placement| !placement.is_empty()),
        base_port: args.base_port,
        clone_safe: args.clone_safe,
        trust_single_copies: args.trust_single_copies,
        proxied: scenario.proxied(layout),
        ..Plan::new(binary, layout.nodes, args.size.shards())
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
