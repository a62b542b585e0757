//! The one clock that schedules, samples and histories share.

use std::sync::OnceLock;
use std::time::Duration;

use rustix::time::{ClockId, Timespec, clock_gettime};

/// Nanoseconds since the Unix epoch. The wall clock is read only once, so this never jumps.
pub fn now_ns() -> u64 {
    read_ns(ClockId::Monotonic) + boot_ns()
}

pub fn sleep_until(time_ns: u64) {
    std::thread::sleep(Duration::from_nanos(time_ns.saturating_sub(now_ns())));
}

static BOOT_NS: OnceLock<u64> = OnceLock::new();

/// When the monotonic clock read zero.
pub(crate) fn boot_ns() -> u64 {
    *BOOT_NS.get_or_init(|| read_ns(ClockId::Realtime) - read_ns(ClockId::Monotonic))
}

/// Makes this process agree exactly with another on the same machine. Call it before [`now_ns`].
pub(crate) fn adopt(boot_ns: u64) {
    assert!(BOOT_NS.set(boot_ns).is_ok(), "the clock has been read already");
}

pub(crate) fn to_monotonic(time_ns: u64) -> Timespec {
    let since_boot = Duration::from_nanos(time_ns - boot_ns());
    Timespec { tv_sec: since_boot.as_secs() as _, tv_nsec: since_boot.subsec_nanos() as _ }
}

pub(crate) fn thread_cpu_ns() -> u64 {
    read_ns(ClockId::ThreadCPUTime)
}

fn read_ns(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
