//! Whether a thread is so far behind that a client may have given up on the input that it now reads.
//!
//! A thread runs its tasks in the order in which they were woken, and looks at its sockets before it fires a timer.
//! So once a timer's task runs, each connection whose input came before that timer was due has had its turn.
//! That holds alike after a pause, on a starved core and behind a crowd. A task that another thread has just
//! spawned may be overtaken, so a new connection goes by its own age.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use pawl_core::{LONGEST_UNREAD, Micros};
use tokio::time::sleep_until;

use crate::connection::{instant, now};

/// One look at the sockets must find all that are ready, or the timer would overtake the rest.
pub(crate) const EVENTS_AT_ONCE: usize = 1 << 17;

/// Each beat wakes an idle proxy, with cold caches. A longer one would have writes
/// refused after shorter stalls. Tokio wakes twice for a timer unless it is due at a multiple of 64 ms.
const PERIOD: Micros = (LONGEST_UNREAD / 4).next_multiple_of(64_000);

/// All that recurs in an idle proxy waits for this, so that it shares one waking.
pub(crate) fn next_beat() -> Micros {
    (now() + 1).next_multiple_of(PERIOD)
}

#[derive(Default)]
pub(crate) struct Pulse {
    /// The input that came before this has been looked at.
    caught_up_at: AtomicU64,
    behind_at: AtomicU64,
}

impl Pulse {
    /// To be awaited again and again, on the thread that it is for.
    pub async fn beat(&self) {
        let due = next_beat();
        sleep_until(instant(due)).await;
        self.last_behind(now());
        self.caught_up_at.store(due, Relaxed);
    }

    /// When the thread was last found to be behind, which may be `now`. It is 0 if it never was.
    pub fn last_behind(&self, now: Micros) -> Micros {
        if now > self.caught_up_at.load(Relaxed) + LONGEST_UNREAD {
            self.behind_at.store(now, Relaxed);
        }
        self.behind_at.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use super::*;

    /// No single gap is long, as on a starved core.
    #[tokio::test]
    async fn a_thread_is_behind_until_its_queue_has_been_worked_off() {
        let pulse = Arc::new(Pulse::default());
        let beating = Arc::clone(&pulse);
        tokio::spawn(async move {
            loop {
                beating.beat().await;
            }
        });
        let is_behind = move || {
            let now = now();
            pulse.last_behind(now) == now
        };
        let turns = (0..300).map(|_| {
            let is_behind = is_behind.clone();
            tokio::spawn(async move {
                std::thread::sleep(Duration::from_micros(LONGEST_UNREAD / 200));
                is_behind()
            })
        });
        let last = Vec::from_iter(turns).pop().unwrap();
        assert!(last.await.unwrap());
        for _ in 0..300 {
            if !is_behind() {
                return;
            }
            sleep_until(instant(next_beat())).await;
        }
        panic!("it never caught up");
    }
}
