//! Touches each of a list of registers once, as fast as the cluster allows.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::bail;
use indicatif::{ProgressBar, ProgressStyle};
use pawl_check::{History, Kind};

use crate::generator::Task;
use crate::load::Home;
use crate::{Ending, Load, Options, Recording, Way, clock};

/// For how long it goes on when every request is told to try again. An overloaded node refuses much of what it is sent.
const PATIENCE: Duration = Duration::from_secs(10);

/// Writes every register of the workload. Fails unless each one is acknowledged in the end.
pub fn preload(options: &Options) -> anyhow::Result<Recording> {
    preload_share(options, 1)
}

/// Does this load's part of a [`preload`] that the loads numbered below `loads` make together.
pub fn preload_share(options: &Options, loads: usize) -> anyhow::Result<Recording> {
    let keys = (0..options.workload.keys()).skip(options.number % loads).step_by(loads);
    sweep(options, "preloading", Task::Write, keys.collect())
}

/// Reads every register that `history` tried to write, so that a lost write shows even if the load
/// never looked at it again. Fails unless each one is answered in the end.
pub fn read_back(options: &Options, history: &History) -> anyhow::Result<Recording> {
    let writes = history.ops.iter().filter(|op| op.kind == Kind::Write);
    let mut keys: Vec<u32> = writes.map(|op| op.key).collect();
    keys.sort_unstable();
    keys.dedup();
    sweep(options, "reading back", Task::Read, keys)
}

/// Tries to read each of the registers once.
pub fn read_once(options: &Options, keys: Vec<u32>) -> anyhow::Result<Recording> {
    begin(options, Task::Read(keys))?.join()
}

fn begin(options: &Options, task: Task) -> anyhow::Result<Load> {
    let mut options = Options { way: Way::Stock, pipeline: 16, spin: false, ..options.clone() };
    options.workload.connections = 256;
    let load = Load::launch(&options, task, Home::HereIfItFits)?;
    load.schedule(clock::now_ns(), u64::MAX);
    Ok(load)
}

/// Goes over the registers that failed again, for as long as that helps. A second attempt at a
/// write is a new write, with its own id.
fn sweep(
    options: &Options,
    activity: &'static str,
    task: fn(Vec<u32>) -> Task,
    mut keys: Vec<u32>,
) -> anyhow::Result<Recording> {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {human_pos}/{human_len}")?;
    let bar = ProgressBar::new(keys.len() as u64).with_style(style).with_message(activity);
    let (mut passes, mut helped_at) = (Vec::new(), Instant::now());
    while !keys.is_empty() {
        let (before, left) = (bar.position(), keys.len());
        let load = begin(options, task(keys))?;
        while !load.is_finished() {
            bar.set_position(before + load.progress().0);
            thread::sleep(Duration::from_millis(20));
        }
        let pass = load.join()?;
        // A corrupt reply is a finding to report, which another try must not paper over.
        let again = |ending: Ending| ending.is_failure() && ending != Ending::Corrupt;
        keys = pass.samples.iter().filter(|s| again(s.ending)).map(|s| s.key).collect();
        if keys.len() < left {
            helped_at = Instant::now();
        } else if helped_at.elapsed() >= PATIENCE
            || pass.samples.iter().all(|s| s.ending != Ending::TryAgain)
        {
            let endings = pass.stats(|_| true).endings;
            let example = pass.error_example.unwrap_or_default();
            bail!("{activity} failed for {left} registers: {endings:?} {example}");
        }
        passes.push(pass);
    }
    bar.finish_and_clear();
    Ok(Recording::merge(passes, Duration::ZERO))
}
