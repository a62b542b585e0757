//! Wakes a poll at an exact time. The poll's own timeout and Tokio's timers count whole
//! milliseconds, which is several times the latency being measured.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

use crate::clock;

pub struct Alarm {
    timer: OwnedFd,
    set_for_ns: u64,
}

impl AsRawFd for Alarm {
    fn as_raw_fd(&self) -> RawFd {
        self.timer.as_raw_fd()
    }
}

impl Alarm {
    pub fn new() -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        Ok(Self { timer, set_for_ns: 0 })
    }

    /// The poll is edge-triggered and each setting makes a new edge, so the timer is never read.
    pub fn set(&mut self, time_ns: u64) -> io::Result<()> {
        if std::mem::replace(&mut self.set_for_ns, time_ns) != time_ns {
            let once = Itimerspec {
                it_interval: Timespec::default(),
                it_value: clock::to_monotonic(time_ns),
            };
            timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &once)?;
        }
        Ok(())
    }
}
