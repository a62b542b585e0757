//! Ends a loop's sleep at a given microsecond.
//!
//! A poll's own timeout is in whole milliseconds, and the kernel sets and cancels a timer for each sleep. A busy loop
//! sleeps many times before a deadline comes, so this timer is set only when it would otherwise be late.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use pawl_core::Micros;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

pub(super) const TIMER: Token = Token(usize::MAX - 1);

pub(super) struct Timer {
    file: OwnedFd,
    /// Until its event has come.
    set_for: Option<Micros>,
}

impl Timer {
    pub fn new(registry: &Registry) -> io::Result<Timer> {
        let file = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        registry.register(&mut SourceFd(&file.as_raw_fd()), TIMER, Interest::READABLE)?;
        Ok(Timer { file, set_for: None })
    }

    /// The poll will have an event at that time, or sooner.
    pub fn ring_by(&mut self, at: Micros, now: Micros) -> io::Result<()> {
        if self.set_for.is_none_or(|set| at < set) {
            // A wait of 0 would turn it off.
            let wait = Duration::from_micros(at.saturating_sub(now).clamp(1, pawl_core::MINUTE));
            let it_value = Timespec::try_from(wait).expect("it is short");
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.file, TimerfdTimerFlags::empty(), &once)?;
            self.set_for = Some(at);
        }
        Ok(())
    }

    pub fn on_event(&mut self) {
        self.set_for = None;
    }
}

#[cfg(test)]
mod tests {
    use mio::{Events, Poll};

    use super::*;

    #[test]
    fn it_rings_for_the_earliest_time_and_again_once_it_is_set_anew() {
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(1));
        let mut timer = Timer::new(poll.registry()).unwrap();
        for _ in 0..2 {
            for at in [pawl_core::MINUTE, 100, pawl_core::MINUTE] {
                timer.ring_by(at, 0).unwrap();
            }
            poll.poll(&mut events, Some(Duration::from_secs(30))).unwrap();
            assert_eq!(events.iter().next().map(|it| it.token()), Some(TIMER));
            timer.on_event();
        }
    }
}
