//! The host swaps the whole folder while the log is being shrunk, or written afresh.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread;

use pawl_disk::Folder;
use tempfile::tempdir;

use crate::store::{KEY, Store, copy_files, files, wait_until};

#[test]
fn a_swap_while_checkpoints_are_written_is_made_good() {
    assert_every_swap_is_made_good("checkpointer", |store, _| {
        (0..5).for_each(|round| store.write((0..300).map(|it| it + it % 10 / 9 * 1000 * round), 2))
    });
}

#[test]
fn a_swap_while_the_log_is_written_afresh_is_made_good() {
    assert_every_swap_is_made_good("log-writer", |store, state| {
        store.write(0..200, 2);
        fs::remove_file(&files(state)[0]).unwrap();
    });
}

/// The swap comes at each of that thread's first steps in turn, which are to begin a file or to end a
/// flush. What takes the folder's place is an older copy, or nothing.
fn assert_every_swap_is_made_good(thread: &'static str, prepare: fn(&Store, &Path)) {
    let swaps = thread::scope(|scope| {
        let cases = (1..=4).flat_map(|step| [(step, false), (step, true)]);
        let runs = cases.map(|case| scope.spawn(move || run(thread, prepare, case)));
        Vec::from_iter(runs).into_iter().map(|it| usize::from(it.join().unwrap())).sum::<usize>()
    });
    assert!(swaps >= 2, "only {swaps} runs came to their swap");
}

/// Says whether the work lasted until that step.
fn run(thread: &'static str, prepare: fn(&Store, &Path), (step, is_empty): (usize, bool)) -> bool {
    let root = tempdir().unwrap();
    let [state, other, gone] = ["state", "other", "gone"].map(|name| root.path().join(name));
    let steps_left = Arc::new(AtomicUsize::new(usize::MAX));
    let count_step = {
        let (state, other, gone, left) =
            (state.clone(), other.clone(), gone.clone(), Arc::clone(&steps_left));
        move || {
            if thread::current().name() == Some(thread) && left.fetch_sub(1, SeqCst) == 1 {
                fs::rename(&state, &gone).unwrap();
                // The writer may have made the folder again already.
                fs::rename(&other, &state).ok();
            }
        }
    };
    let on_new_file = count_step.clone();
    let draw_salt = move || {
        on_new_file();
        rand::random()
    };
    let store = Store::open_with(Folder::lock(&state, KEY, draw_salt).unwrap(), count_step);
    (0..3).for_each(|part| store.write(100 * part..100 * (part + 1), 1));
    if !is_empty {
        copy_files(&state, &other);
    }
    prepare(&store, &state);

    steps_left.store(step, SeqCst);
    let checkpointer = store.checkpoint();
    let holds_all = || {
        let copy = tempdir().unwrap();
        let found = fs::read_dir(&state).into_iter().flatten().flatten();
        found.for_each(|file| drop(fs::copy(file.path(), copy.path().join(file.file_name()))));
        Store::open(copy.path()).records() == store.records()
    };
    let is_small = || store.log.disk_bytes() < 2 * store.live_bytes() + (1 << 20);
    wait_until(|| is_small() && store.log.is_whole() && holds_all());
    steps_left.store(usize::MAX, SeqCst);
    wait_until(|| store.log.is_whole() && holds_all());
    drop(checkpointer);
    gone.exists()
}
