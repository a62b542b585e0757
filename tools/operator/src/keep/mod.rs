//! `pawl keep`.
//!
//! It only looks, as `pawl status` does, and holds no lock or turn meanwhile.

mod lookout;
mod notes_file;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use pawl_core::Defence;
use pawl_metrics::logging;
use pawl_operator_core::{DiskStatus, NoteTaker};
use pawl_plan::OperatorFolder;
use signal_hook::consts::{SIGINT, SIGTERM, SIGXFSZ};

use self::lookout::Lookout;
pub(crate) use self::notes_file::NotesFile;
use crate::fleet::Fleet;

/// A write is in the notes by the second round after it.
const ROUND: Duration = Duration::from_micros(pawl_core::TICK);

/// Note how far each disk has got, until it is stopped
///
/// A salvage from this folder then refuses disks that were rolled back, and says up to what time the
/// others are known to be current. SIGTERM and Ctrl-C end it.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    dir: PathBuf,
    #[command(flatten)]
    logging: logging::Args,
}

/// A failure that may last, and is logged when it begins or changes.
#[derive(Default)]
struct Trouble(Option<String>);

pub fn run(args: &Args) -> anyhow::Result<()> {
    logging::run(&args.logging, || keep(args))
}

fn keep(args: &Args) -> anyhow::Result<()> {
    let must_stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, Arc::clone(&must_stop))?;
    }
    signal_hook::flag::register(SIGXFSZ, Arc::default())?;
    let folder = OperatorFolder::open(&args.dir)?;
    let mut file = NotesFile::new(&args.dir, &folder.manifest);
    file.prepare()?;
    let (mut lookout, mut taker) = (Lookout::open(&args.dir)?, NoteTaker::default());
    let mut unsaved = Trouble::default();
    tracing::info!("the keeper has started");
    while !must_stop.load(Relaxed) {
        let began = Instant::now();
        let fleet = lookout.poll();
        ensure!(
            fleet.survey.roster.manifest.defence() != Some(Defence::TrustSingleCopies),
            "this cluster trusts single copies, so nothing would shut out a replaced node that still runs, or \
             tell its disk from its successor's. It can have no keeper"
        );
        unsaved.note("cannot save the notes", take_notes(fleet, &mut taker, &mut file));
        thread::sleep(ROUND.saturating_sub(began.elapsed()));
    }
    Ok(())
}

fn take_notes(fleet: &Fleet, taker: &mut NoteTaker, file: &mut NotesFile) -> anyhow::Result<()> {
    for (node, status) in fleet.survey.present() {
        if let Some(status) = DiskStatus::of(status) {
            taker.observe(node, status, fleet.asked_at(node));
        }
    }
    file.save(&mut taker.notes, &fleet.survey.roster.manifest)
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
