//! Runs part of a load in a copy of this program, to get past the limit on open files.
//!
//! The parent sends the job as a line of JSON. After that the two take turns: the parent sends the
//! schedule, and the child its new counts, until the child says that its recording follows.

use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use anyhow::{Context, anyhow};
use borsh::BorshDeserialize;

use crate::generator::{self, Control, Counts, Job};
use crate::{Recording, clock};

/// The child's side, which `pawl bench --subprocess` runs. It ends when its parent does.
pub fn serve_parent() -> anyhow::Result<()> {
    let (mut input, mut output) = (io::stdin().lock(), BufWriter::new(io::stdout().lock()));
    let mut line = String::new();
    input.read_line(&mut line)?;
    let (boot_ns, job): (u64, Job) = serde_json::from_str(&line)?;
    clock::adopt(boot_ns);
    let control = Arc::new(Control::default());
    let generator = thread::spawn({
        let control = control.clone();
        move || generator::run(&job, &control)
    });
    loop {
        let (start_ns, stop_ns) = BorshDeserialize::deserialize_reader(&mut input)?;
        // A lane that has failed sets the stop to 0, and that must stand.
        control.stop_ns.fetch_min(stop_ns, Relaxed);
        control.start_ns.store(start_ns, Relaxed);
        let finished = generator.is_finished();
        borsh::to_writer(&mut output, &(control.take_counts(), finished))?;
        output.flush()?;
        if finished {
            let recording = generator.join().map_err(|_| anyhow!("a load thread panicked"))??;
            return Ok(recording.write_to(&mut output)?);
        }
    }
}

/// The parent's side: does what [`generator::run`] does, in a child.
pub(crate) fn run(job: &Job, control: &Control) -> anyhow::Result<Recording> {
    let mut child = Command::new(std::env::current_exe()?)
        .args(["bench", "--subprocess"])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .context("cannot start a load process")?;
    let mut output = child.stdin.take().expect("stdin is piped");
    let mut input = BufReader::new(child.stdout.take().expect("stdout is piped"));
    let mut converse = move || {
        writeln!(output, "{}", serde_json::to_string(&(clock::boot_ns(), job))?)?;
        loop {
            let schedule = (control.start_ns.load(Relaxed), control.stop_ns.load(Relaxed));
            output.write_all(&borsh::to_vec(&schedule)?)?;
            let (counts, finished): (Counts, bool) =
                BorshDeserialize::deserialize_reader(&mut input)?;
            control.add(counts);
            if finished {
                return Recording::read_from(&mut input);
            }
            thread::sleep(Duration::from_millis(20));
        }
    };
    let recording = converse();
    drop(converse);
    child.wait()?;
    recording.context("a load process failed")
}
