//! How the keeper's replacement gives way to a person's command on the same folder.
//!
//! The replacement holds one lock for as long as it runs. A command that finds it taken holds another while it waits,
//! and the replacement then has a moment to finish before it ends itself. That is as harmless as any crash.

use std::fs::File;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{io, process, thread};

use super::folder_in;
use crate::fleet::PACE;
use crate::output::eprintln;

const REPLACING: &str = "replacing.lock";
const WANTED: &str = "wanted.lock";
/// A replacement seldom takes longer.
const GRACE: Duration = Duration::from_micros(4 * pawl_core::TICK);

static IS_REPLACING: AtomicBool = AtomicBool::new(false);

/// For a replacement, until its process ends. False if another has it, or a command is waiting.
pub fn claim(dir: &Path) -> io::Result<bool> {
    let open = |name| File::create(folder_in(dir).join(name));
    let (replacing, wanted) = (open(REPLACING)?, open(WANTED)?);
    let is_wanted = move || wanted.try_lock().is_err() || wanted.unlock().is_err();
    if is_wanted() || replacing.try_lock().is_err() {
        return Ok(false);
    }
    IS_REPLACING.store(true, Relaxed);
    thread::Builder::new().spawn(move || {
        let (_held, mut unwanted_at) = (replacing, Instant::now());
        while unwanted_at.elapsed() < GRACE {
            thread::sleep(PACE);
            if !is_wanted() {
                unwanted_at = Instant::now();
            }
        }
        eprintln!("it has given way to another command");
        process::exit(1);
    })?;
    Ok(true)
}

/// Returns once no keeper is replacing a node from this folder, or one has failed to give way since it is frozen.
pub fn await_replacement(dir: &Path) {
    let open = |name| File::open(folder_in(dir).join(name));
    let (Ok(replacing), Ok(wanted)) = (open(REPLACING), open(WANTED)) else { return };
    let began = Instant::now();
    while !IS_REPLACING.load(Relaxed) && replacing.try_lock_shared().is_err() {
        if began.elapsed() > 2 * GRACE {
            return eprintln!("`pawl keep` is stuck in a replacement. It is safe to kill.");
        }
        wanted.try_lock_shared().ok();
        thread::sleep(PACE);
    }
}
