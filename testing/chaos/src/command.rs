//! `pawl chaos`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anstream::{eprintln, println};
use anyhow::ensure;
use clap::ValueEnum;
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::layout::{Shape, Size};
use crate::scenario::Scenario;
use crate::trial;

/// Roll back, kill, pause and cut off real nodes under checked load, and judge the five promises
///
/// The promises are those in the README. A disk is rolled back when an older copy is put in its
/// place, so a restarted replica does not trust its disk. It recovers from witnesses, which are other
/// replicas or notaries of its shard that are serving. A read quorum is enough of them to know what
/// is current, which by default means two.
///
/// If so many restart together that too few witnesses are left, the shard is past the bound on what
/// it can heal by itself, and must halt. The scenario then salvages it: it runs `pawl salvage`, which
/// rebuilds the shard from its disks.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Each runs on a cluster of its own [default: all, but `upgrade` only with --upgrade-to]
    pub(crate) scenarios: Vec<Scenario>,
    #[arg(long, default_value = "small")]
    pub(crate) size: Size,
    /// For the scenarios that have no layout of their own
    #[arg(long, default_value = "counted")]
    pub(crate) layout: Shape,
    /// How many of a shard's 5 replicas a write needs, in the layouts that declare no rack
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(3..=4))]
    pub(crate) write_quorum: u8,
    /// Plan clone-safe clusters. Only the scenarios that leave a write quorum running can then pass
    #[arg(long)]
    pub(crate) clone_safe: bool,
    /// Plan clusters with no defence against clones, which heal alone even if half of the nodes restart together
    #[arg(long, conflicts_with = "clone_safe")]
    pub(crate) trust_single_copies: bool,
    /// Fixes the faults and the load, though not how the processes interleave
    #[arg(long, default_value_t = 1)]
    pub(crate) seed: u64,
    /// How many times each scenario is played on its cluster. Every one must pass
    #[arg(long, default_value_t = 1, value_name = "N")]
    pub(crate) repeat: u32,
    /// How long `random` and `random-moves` go on
    #[arg(long, default_value_t = 30, value_name = "SECONDS")]
    pub(crate) duration: u64,
    /// A workload file, as for `pawl bench`, in place of the size's own
    #[arg(long, value_name = "FILE")]
    pub(crate) workload: Option<PathBuf>,
    /// Put the load through the client library, as this many instances
    #[arg(long, value_name = "COUNT")]
    pub(crate) instances: Option<usize>,
    /// Put the load through this many `pawl proxy` processes
    #[arg(long, default_value_t = 0, value_name = "COUNT", conflicts_with = "instances")]
    pub(crate) proxies: usize,
    /// Where each scenario's HTML and JSON reports go, and after a failure its logs and history
    #[arg(long, default_value = "chaos-reports", value_name = "DIR")]
    pub(crate) out: PathBuf,
    /// Where state folders and snapshots live meanwhile. Full size needs about 25 GB
    #[arg(long, default_value_os_t = std::env::temp_dir(), value_name = "DIR")]
    pub(crate) work_dir: PathBuf,
    /// The `pawl` program to test [default: this one]
    #[arg(long, value_name = "FILE")]
    pub(crate) binary: Option<PathBuf>,
    /// For `upgrade`: a `pawl` program whose peer format is later than that one's
    #[arg(long, value_name = "FILE")]
    pub(crate) upgrade_to: Option<PathBuf>,
    /// The first of three ports for each node [default: any that are free]
    #[arg(long, value_name = "P")]
    pub(crate) base_port: Option<u16>,
    /// Print each report as a line of JSON
    #[arg(long)]
    pub(crate) json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    // The first signal lets the trial remove its nodes and folders. A second one does not wait.
    let interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, interrupted.clone())?;
        signal_hook::flag::register(signal, interrupted.clone())?;
    }

    let can_play = |it: &Scenario| *it != Scenario::Upgrade || args.upgrade_to.is_some();
    ensure!(
        args.scenarios.iter().all(can_play),
        "`upgrade` needs a second build: see --upgrade-to"
    );
    let all = &Vec::from_iter(Scenario::value_variants().iter().copied().filter(can_play));
    let mut failed = Vec::new();
    for &scenario in if args.scenarios.is_empty() { all } else { &args.scenarios } {
        let report = trial::run(scenario, &args, &interrupted)?;
        let page = report.save(&args.out)?;
        if args.json {
            println!("{}", serde_json::to_string(&report)?);
        } else {
            println!("\n{report}Report: {}\n", page.display());
        }
        ensure!(!interrupted.load(Relaxed), "interrupted");
        failed.extend((!report.passed).then(|| scenario.name()));
    }
    if failed.is_empty() {
        return Ok(ExitCode::SUCCESS);
    }
    eprintln!("Failed: {}", failed.join(", "));
    Ok(ExitCode::FAILURE)
}
