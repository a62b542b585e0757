//! The log of a node or a proxy, on standard error.
//!
//! Whoever reads standard error may stall, so only one thread ever writes to it. The others leave
//! their lines in a queue, and what does not fit there is dropped and counted.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, IsTerminal, Write};
use std::time::Duration;
use std::{mem, panic, process, thread};

use parking_lot::{Condvar, Mutex};
use tracing::level_filters::LevelFilter;

const MOST_QUEUED_BYTES: usize = 1 << 20;
/// How long a process that is ending waits for its last lines to be read.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

static QUEUE: Mutex<Queue> = Mutex::new(Queue { lines: Vec::new(), dropped: 0, is_written: true });
static CHANGED: Condvar = Condvar::new();

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The least severe events to log: error, warn, info, debug or trace
    #[arg(long, default_value = "info", value_name = "LEVEL")]
    log_level: LevelFilter,
    /// Log a JSON object on each line
    #[arg(long)]
    log_json: bool,
}

struct Queue {
    lines: Vec<u8>,
    dropped: u64,
    /// Whether all that was ever queued has left the process.
    is_written: bool,
}

/// Each write to it is one whole event.
struct Queued;

/// Runs a program with its log. If the log's reader has stalled by the end, this exits the process,
/// since the caller would hang in printing an error.
pub fn run<E: From<io::Error>>(
    args: &Args,
    program: impl FnOnce() -> Result<(), E>,
) -> Result<(), E> {
    thread::Builder::new().name("logging".into()).spawn(write_for_ever)?;
    let logger = tracing_subscriber::fmt()
        .with_writer(|| Queued)
        .with_max_level(args.log_level)
        .with_target(false)
        .log_internal_errors(false);
    if args.log_json {
        logger.json().flatten_event(true).init();
    } else {
        logger.with_ansi(io::stderr().is_terminal()).init();
    }
    // The usual hook would wait for standard error, and so keep a broken process from ending.
    panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (thread::current(), Backtrace::capture());
        let mut text = format!("thread '{}' {panic}\n", thread.name().unwrap_or("unnamed"));
        if trace.status() == BacktraceStatus::Captured {
            text += &trace.to_string();
        }
        Queued.write_all(text.as_bytes()).ok();
        flush();
    }));
    let outcome = program();
    if !flush() {
        process::exit(outcome.is_err().into());
    }
    outcome
}

/// False if the lines could not be written in time.
fn flush() -> bool {
    let mut queue = QUEUE.lock();
    CHANGED.wait_while_for(&mut queue, |queue| !queue.is_written, FLUSH_TIMEOUT);
    queue.is_written
}

fn write_for_ever() {
    loop {
        let mut queue = QUEUE.lock();
        queue.is_written = queue.lines.is_empty();
        CHANGED.notify_all();
        CHANGED.wait_while(&mut queue, |queue| queue.lines.is_empty());
        let (lines, dropped) = (mem::take(&mut queue.lines), mem::take(&mut queue.dropped));
        drop(queue);
        // Line by line, since a pipe that processes share keeps only short writes whole. A full
        // log disk must not stop a node.
        for line in lines.split_inclusive(|&byte| byte == b'\n') {
            io::stderr().write_all(line).ok();
        }
        if dropped > 0 {
            tracing::warn!(count = dropped, "dropped lines of the log, which was read too slowly");
        }
    }
}

impl Write for Queued {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = QUEUE.lock();
        if queue.lines.len() < MOST_QUEUED_BYTES {
            queue.lines.extend_from_slice(line);
            queue.is_written = false;
            CHANGED.notify_all();
        } else {
            queue.dropped += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
