//! Runs many seeds at once, and names the one that fails.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Once;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{panic, thread};

use crate::{Coverage, simulate};

thread_local! {
    static SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// # Panics
/// At the first seed that fails.
pub fn sweep(seeds: Range<u64>, threads: usize) -> Coverage {
    name_the_seed_on_panic();
    let next = AtomicU64::new(seeds.start);
    let run_seeds = || {
        let mut coverage = Coverage::default();
        loop {
            let seed = next.fetch_add(1, Ordering::Relaxed);
            if seed >= seeds.end {
                return coverage;
            }
            SEED.set(Some(seed));
            let reached = panic::catch_unwind(|| simulate(seed, false)).unwrap_or_else(|failure| {
                next.store(seeds.end, Ordering::Relaxed);
                panic::resume_unwind(failure)
            });
            coverage = coverage.merge(reached);
        }
    };
    // The history checker is parallel. A pool of one keeps each seed's share on that seed's thread.
    let work = || {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build();
        pool.expect("a thread can be started").install(run_seeds)
    };
    thread::scope(|scope| {
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        let reached = workers.into_iter().map(|worker| worker.join().expect("a seed failed"));
        reached.fold(Coverage::default(), Coverage::merge)
    })
}

/// A release build aborts at a panic, so only a hook gets the chance.
fn name_the_seed_on_panic() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            report(info);
            if let Some(seed) = SEED.get() {
                eprintln!("To see it again: cargo run --release -p pawl-sim -- replay {seed}");
            }
        }));
    });
}
