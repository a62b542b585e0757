//! How the kernel schedules a node's threads while each of its cores has a worker that polls.
//!
//! The log and the checkpoints then have no core of their own. Left to itself, the kernel either runs them in the middle
//! of a worker's turn, or keeps them waiting for its next tick, which is milliseconds away. So they run between turns:
//! the workers yield after each, and the other threads do not preempt them on waking. See journal/read-tail.md.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fs, thread};

use parking_lot::Mutex;
use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_setaffinity};

#[derive(Default)]
pub(crate) struct Scheduling {
    pollers: Mutex<Vec<Pid>>,
    is_cooperative: AtomicBool,
}

impl Scheduling {
    /// For a worker that has begun or ceased to poll.
    pub(super) fn on_polling(&self, polls: bool) {
        // The main thread keeps all the cores that the node has been given.
        if let Ok(cores) = sched_getaffinity(Some(getpid()))
            && let Some(threads) = threads()
        {
            self.arrange(gettid(), polls, &cores, &threads);
        }
    }

    /// For a worker that polls.
    pub(super) fn end_turn(&self) {
        if self.is_cooperative.load(Relaxed) {
            thread::yield_now();
        }
    }

    /// Failures are ignored, since only speed depends on this.
    fn arrange(&self, worker: Pid, polls: bool, cores: &CpuSet, threads: &[Pid]) {
        let mut pollers = self.pollers.lock();
        pollers.retain(|&it| it != worker);
        pollers.extend(polls.then_some(worker));
        let is_cooperative = pollers.len() >= cores.count() as usize;
        if !self.is_cooperative.swap(is_cooperative, Relaxed) && !is_cooperative {
            return;
        }
        sched_setaffinity(Some(worker), cores).ok();
        // Each keeps to one core, or the kernel would at times put two on the same.
        let numbers = (0..CpuSet::MAX_CPU).filter(|&it| cores.is_set(it));
        for (&poller, core) in pollers.iter().zip(numbers.cycle()) {
            let mut own = CpuSet::new();
            own.set(core);
            sched_setaffinity(Some(poller), if is_cooperative { &own } else { cores }).ok();
        }
        for &thread in threads {
            set_batch(thread, is_cooperative && !pollers.contains(&thread));
        }
    }
}

/// All but the main thread, whose policy a node that starts itself again would inherit.
/// `None` if `/proc` is that of another namespace, whose numbers are not ours.
fn threads() -> Option<Vec<Pid>> {
    let entries = fs::read_dir("/proc/self/task").ok()?.flatten();
    let ids = entries.filter_map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?));
    Some(Vec::from_iter(ids.filter(|&it| it != getpid()))).filter(|it| it.contains(&gettid()))
}

/// The thread keeps its niceness, and any real-time or idle policy. Neither the standard library nor `rustix` has these
/// calls.
#[allow(unsafe_code)]
fn set_batch(thread: Pid, is_batch: bool) {
    let (thread, policies) = (thread.as_raw_pid(), [libc::SCHED_OTHER, libc::SCHED_BATCH]);
    // SAFETY: The struct is all integers, and outlasts the call that reads it.
    unsafe {
        if policies.contains(&libc::sched_getscheduler(thread)) {
            libc::sched_setscheduler(thread, policies[usize::from(is_batch)], &std::mem::zeroed());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use rustix::process::{getpriority_process, nice};

    use super::*;

    fn parked_thread() -> Pid {
        let (sender, receiver) = mpsc::channel();
        thread::spawn(move || {
            nice(1).unwrap();
            sender.send(gettid()).unwrap();
            loop {
                thread::park();
            }
        });
        receiver.recv().unwrap()
    }

    fn policy_of(thread: Pid) -> i32 {
        let stat = fs::read_to_string(format!("/proc/self/task/{thread}/stat")).unwrap();
        stat.rsplit_once(") ").unwrap().1.split(' ').nth(38).unwrap().parse().unwrap()
    }

    #[test]
    fn threads_give_way_to_the_workers_only_while_those_poll_on_every_core() {
        let (all, mut cores) = (sched_getaffinity(None).unwrap(), CpuSet::new());
        (0..CpuSet::MAX_CPU).filter(|&it| all.is_set(it)).take(2).for_each(|it| cores.set(it));
        let workers: Vec<Pid> = (0..cores.count()).map(|_| parked_thread()).collect();
        let (log, scheduling) = (parked_thread(), Scheduling::default());
        let (usual, niceness) = (policy_of(log), getpriority_process(Some(log)));
        // A test that is itself run at idle priority stays so.
        let batch = if usual == libc::SCHED_OTHER { libc::SCHED_BATCH } else { usual };
        let set_polling = |worker, polls| {
            scheduling.arrange(worker, polls, &cores, &[&workers[..], &[log]].concat())
        };
        let cores_of = |&thread: &Pid| sched_getaffinity(Some(thread)).unwrap();

        for &worker in &workers {
            assert_eq!(policy_of(log), usual);
            set_polling(worker, true);
        }
        assert_eq!((policy_of(log), getpriority_process(Some(log))), (batch, niceness));
        assert!(workers.iter().all(|it| policy_of(*it) == usual && cores_of(it).count() == 1));
        assert!(workers.windows(2).all(|it| cores_of(&it[0]) != cores_of(&it[1])));

        set_polling(workers[0], false);
        assert_eq!(policy_of(log), usual);
        assert!(workers.iter().all(|it| cores_of(it) == cores));
    }
}
