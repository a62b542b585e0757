//! What ends `pawl dev`.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::flag;
use signal_hook::iterator::Signals;
use signal_hook::low_level::emulate_default_handler;

/// One request may come as several signals. `timeout` signals its command and then its process group, and
/// a wrapper may pass on a Ctrl-C that the terminal has delivered already.
const ECHO_TIME: Duration = Duration::from_secs(1);

/// Gives a flag that the first signal raises, to ask for a planned stop. A second Ctrl-C does not wait
/// for that. A hang-up never counts as one, since a terminal that is closed brings two.
pub fn watch() -> io::Result<Arc<AtomicBool>> {
    let is_ending = Arc::<AtomicBool>::default();
    let mut interruptions = Signals::new([SIGINT, SIGTERM])?;
    for signal in [SIGINT, SIGTERM].into_iter().chain((!is_under_nohup()).then_some(SIGHUP)) {
        flag::register(signal, Arc::clone(&is_ending))?;
    }
    thread::Builder::new().spawn(move || {
        let mut first_at = None;
        for signal in interruptions.forever() {
            if first_at.get_or_insert_with(Instant::now).elapsed() > ECHO_TIME {
                emulate_default_handler(signal).expect("both signals are known");
            }
        }
    })?;
    Ok(is_ending)
}

/// Whether this process was started with hang-ups ignored, so as to outlive its terminal.
fn is_under_nohup() -> bool {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    let ignored = ignored.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
    ignored.is_some_and(|mask| mask & (1 << (SIGHUP - 1)) != 0)
}
