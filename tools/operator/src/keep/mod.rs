//! `pawl keep`.
//!
//! It only looks, as `pawl status` does, and holds no lock or turn. [`Silences`] and [`NoteTaker`] make its decisions.

mod lookout;
mod metrics;
mod news;
mod notes_file;
mod replacing;
mod right_of_way;
mod sightings;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use pawl_core::{Defence, Micros, NodeId};
use pawl_metrics::logging;
use pawl_operator_core::{DiskStatus, NoteTaker, Silences, Verdict};
use pawl_plan::OperatorFolder;
use signal_hook::consts::{SIGINT, SIGTERM, SIGXFSZ};

use self::lookout::Lookout;
use self::metrics::Meter;
use self::news::News;
pub(crate) use self::notes_file::NotesFile;
pub(crate) use self::replacing::Needless;
use self::replacing::Replacer;
pub(crate) use self::right_of_way::await_replacement;
use crate::fleet::Fleet;
use crate::replace;

/// A write is in the notes by the second round after it.
const ROUND: Duration = Duration::from_micros(pawl_core::TICK);

/// Replace dead nodes with spares, and note how far each disk has got, until it is stopped
///
/// It replaces a node that has answered nobody for two minutes, with a spare of the same rack if there is
/// one. Make spares with `pawl add --spare`. It leaves alone a rack that is wholly silent, and does nothing
/// while it may be the one that is cut off. It never readmits, salvages or restores.
///
/// Its notes let a salvage from this folder refuse disks that were rolled back.
///
/// Other commands work on the folder meanwhile. SIGTERM and Ctrl-C end it, and it may be killed at any time.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    dir: PathBuf,
    /// How long a node must have been silent. Allow for a reboot, since a replaced machine is shut out for good
    #[arg(long, default_value_t = 120, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    after: u32,
    /// Serve /metrics and /healthz at this address
    #[arg(long, value_name = "HOST:PORT")]
    metrics: Option<String>,
    #[command(flatten)]
    logging: logging::Args,
    /// For the process that makes one replacement
    #[arg(long, hide = true, requires = "machine")]
    replace: Option<NodeId>,
    #[arg(long, hide = true, requires = "replace")]
    machine: Option<NodeId>,
}

/// A failure that may last, and is logged when it begins or changes.
#[derive(Default)]
struct Trouble(Option<String>);

pub fn run(args: &Args) -> anyhow::Result<()> {
    match args.replace.zip(args.machine) {
        Some((node, machine)) => replacing::attempt(&args.dir, node, machine),
        None => logging::run(&args.logging, || keep(args)),
    }
}

fn keep(args: &Args) -> anyhow::Result<()> {
    let must_stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, Arc::clone(&must_stop))?;
    }
    signal_hook::flag::register(SIGXFSZ, Arc::default())?;
    ensure!(
        !OperatorFolder::asks_for_passphrase(&args.dir),
        "the operator's keys are encrypted, and the keeper asks nothing: set PAWL_PASSPHRASE_FILE"
    );
    let mut file = NotesFile::new(&args.dir, &OperatorFolder::open(&args.dir)?.manifest);
    file.prepare()?;
    let (published, mut meter) = (metrics::serve(args.metrics.as_deref())?, Meter::default());
    let (mut lookout, mut replacer) = (Lookout::open(&args.dir)?, Replacer::new(&args.dir));
    let (mut taker, mut unsaved) = (NoteTaker::default(), Trouble::default());
    let (mut silences, started) =
        (Silences::new(Micros::from(args.after) * 1_000_000), Instant::now());
    let mut news = News::default();
    tracing::info!(after_seconds = args.after, "the keeper has started");
    while !must_stop.load(Relaxed) {
        let began = Instant::now();
        let (fleet, ref survey) = lookout.poll();
        ensure!(
            survey.roster.manifest.defence() != Some(Defence::TrustSingleCopies),
            "this cluster trusts single copies, so nothing would shut out a replaced node that still runs, or \
             tell its disk from its successor's. It can have no keeper.\n  To change that, stop it, and resume \
             with --clone-safe or --no-clone-safe."
        );
        let noted = take_notes(fleet, &mut taker, &mut file);
        if unsaved.note("cannot save the notes", noted) == Some(true) {
            meter.noted_at = fleet.date();
        }

        let (nodes, now) = (sightings::of(survey), (began - started).as_micros() as Micros);
        let verdict = silences.judge(now, &nodes, survey.has_all_witnesses());
        let unfinished = replace::unfinished(survey).filter(|_| !verdict.is_cut_off);
        let due = Vec::from_iter(unfinished.into_iter().chain(verdict.overdue.iter().copied()));
        replacer.step(survey, &due, &mut meter);

        news.review(fleet);
        meter.spares = nodes.iter().filter(|it| it.is_spare && it.answers_keeper).count();
        log_changes(&meter.verdict, &verdict);
        meter.verdict = verdict;
        published.lock().expect("no holder panics").clone_from(&meter);
        thread::sleep(ROUND.saturating_sub(began.elapsed()));
    }
    Ok(())
}

fn log_changes(before: &Verdict, now: &Verdict) {
    match (before.is_cut_off, now.is_cut_off) {
        (false, true) => tracing::warn!("too few nodes answer or serve, so none is replaced"),
        (true, false) => tracing::info!("enough nodes answer and serve again"),
        _ => {}
    }
    for node in now.silent.iter().filter(|it| !before.silent.contains(it)) {
        tracing::warn!("node {node} is silent");
    }
}

/// Returns whether it has any new one.
fn take_notes(fleet: &Fleet, taker: &mut NoteTaker, file: &mut NotesFile) -> anyhow::Result<bool> {
    // What an earlier keeper or a second one has noted. A damaged file is replaced.
    taker.notes.merge(file.read().unwrap_or_default());
    let before = taker.notes.clone();
    for (node, status) in fleet.survey.present() {
        if let Some(disk) = DiskStatus::of(status) {
            // One fast clock cannot then date a disk too late.
            let by_node = status.unix_time.saturating_sub(fleet.round_trip(node));
            taker.observe(node, disk, fleet.asked_at(node).min(by_node));
        }
    }
    let has_news = taker.notes != before;
    file.save(&taker.notes, &fleet.survey.roster.manifest)?;
    Ok(has_news)
}

fn folder_in(dir: &Path) -> PathBuf {
    dir.join("keeper")
}

impl Trouble {
    fn note<T>(&mut self, what: &str, outcome: anyhow::Result<T>) -> Option<T> {
        let cause = outcome.as_ref().err().map(|error| format!("{error:#}"));
        if let Some(cause) = cause.as_ref().filter(|_| cause != self.0) {
            tracing::warn!(cause, "{what}");
        }
        self.0 = cause;
        outcome.ok()
    }
}
