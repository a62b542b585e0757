//! What the kernel allows this process, and what it has used.

use std::fs;

use rustix::param::{clock_ticks_per_second, page_size};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};

/// Raises the limit on open files as far as is allowed, and gives it.
pub fn raise_file_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the open-file limit");
    }
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Under the names that Redis's `INFO` has for them. Those that need `/proc` are left out if there is none.
pub fn facts(uptime_micros: u64) -> Vec<(&'static str, String)> {
    let (time, cpu) = (clock_gettime(ClockId::Realtime), clock_gettime(ClockId::ProcessCPUTime));
    let uptime_seconds = uptime_micros / 1_000_000;
    let mut facts = vec![
        ("process_id", std::process::id().to_string()),
        ("server_time_usec", (time.tv_sec * 1_000_000 + time.tv_nsec / 1_000).to_string()),
        ("uptime_in_seconds", uptime_seconds.to_string()),
        ("uptime_in_days", (uptime_seconds / 86_400).to_string()),
        ("used_cpu", format!("{}.{:09}", cpu.tv_sec, cpu.tv_nsec)),
    ];
    let stat = fs::read_to_string("/proc/self/stat").unwrap_or_default();
    // As proc(5) numbers them. The second is the program's name, in brackets.
    let field = |number: usize| -> Option<u64> {
        stat.rsplit_once(") ")?.1.split(' ').nth(number - 3)?.parse().ok()
    };
    let seconds = |ticks| format!("{:.6}", ticks as f64 / clock_ticks_per_second() as f64);
    facts.extend(field(14).map(|ticks| ("used_cpu_user", seconds(ticks))));
    facts.extend(field(15).map(|ticks| ("used_cpu_sys", seconds(ticks))));
    facts.extend(resident_bytes().map(|bytes| ("used_memory_rss", bytes.to_string())));
    facts
}

pub fn resident_bytes() -> Option<u64> {
    let pages: u64 =
        fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * page_size() as u64)
}
