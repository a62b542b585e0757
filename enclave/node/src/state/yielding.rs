//! Lets threads that answer clients go ahead of bulk work, when that has every core.
//!
//! A thread that wakes may otherwise wait for the kernel's next tick, which is often 4 ms. To lower the
//! priority of bulk work instead would leave it holding shards' locks without a core.

use std::cell::Cell;
use std::thread;
use std::time::{Duration, Instant};

/// Beyond this, a thread gives away no more than half its time. On cores that are never idle, it would
/// otherwise lose a whole time slice for each small step.
const BURST: Duration = Duration::from_micros(pawl_core::BEAT);

thread_local! {
    /// When the thread will have had as much time as it has given away.
    static EVEN_AT: Cell<Instant> = Cell::new(Instant::now());
}

/// To be called between short steps, with no lock held.
pub(crate) fn give_way() {
    give_way_by(thread::yield_now);
}

fn give_way_by(pause: impl FnOnce()) {
    let now = Instant::now();
    if EVEN_AT.get() < now + BURST {
        pause();
        EVEN_AT.set(EVEN_AT.get().max(now) + 2 * now.elapsed());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_loses_a_slice_at_each_yield_keeps_half_its_time() {
        let (began, slice, mut given) = (Instant::now(), BURST / 5, Duration::ZERO);
        while given < 4 * BURST {
            give_way_by(|| {
                thread::sleep(slice);
                given += slice;
            });
        }
        assert!(began.elapsed() + BURST >= 2 * (given - slice));
    }
}
