//! An import and the checkpoint that follows it, at full size, on a modelled disk and clock.

use std::collections::VecDeque;

use super::*;

const MB: u64 = 1_000_000;
const DATA_BYTES: u64 = 5_000 * MB;
const RECORD_BYTES: u64 = 125;
const SEGMENT_BYTES: u64 = 16 << 20;
const DISK_BYTES_PER_MS: u64 = 400_000;
const LARGE_DISK_BYTES: u64 = 10 * DATA_BYTES;

struct Model {
    disk_bytes: u64,
    data_bytes: u64,
    log_bytes: u64,
    checkpoint_bytes: u64,
    limit: Option<Limit>,
}

#[derive(Debug, Default)]
struct Run {
    seconds: u64,
    refused_bytes: u64,
    was_hurried: bool,
    longest_delay: Duration,
    /// What the log took in each second.
    logged_bytes: Vec<u64>,
    /// From the start of one segment to the start of the next.
    fastest_bytes_per_second: u64,
}

impl Model {
    /// The log holds all the data.
    fn imported(disk_bytes: u64) -> Model {
        let mut model =
            Model { disk_bytes, data_bytes: 0, log_bytes: 0, checkpoint_bytes: 0, limit: None };
        while model.data_bytes < DATA_BYTES {
            model.import(MB);
            assert!(model.overwrite(0) && model.delay().is_zero());
        }
        model
    }

    fn import(&mut self, bytes: u64) -> Sizes {
        self.data_bytes += bytes;
        self.log_bytes += bytes;
        self.measure()
    }

    fn measure(&mut self) -> Sizes {
        let folder_bytes = self.log_bytes + self.checkpoint_bytes;
        let sizes = Sizes {
            needed_bytes: self.data_bytes,
            registers: self.data_bytes / RECORD_BYTES,
            log_bytes: self.log_bytes,
            folder_bytes,
            largest_bytes: SEGMENT_BYTES,
            free_bytes: self.disk_bytes.checked_sub(folder_bytes).expect("the disk has room"),
            milestones: vec![Milestone {
                work_bytes: self.data_bytes.saturating_sub(self.checkpoint_bytes),
                freed_bytes: 0,
            }],
        };
        self.limit = Some(sizes.limit(self.limit));
        sizes
    }

    /// Says whether the log took it.
    fn overwrite(&mut self, bytes: u64) -> bool {
        let fits = Some(self.log_bytes + bytes) <= self.limit.map(|it| it.refusing_bytes);
        self.log_bytes += if fits { bytes } else { 0 };
        fits
    }

    fn delay(&self) -> Duration {
        self.limit.unwrap().delay(self.log_bytes)
    }

    /// Until every shard has a checkpoint. `rate` gives the bytes that are overwritten in each second.
    fn checkpoint(&mut self, rate: impl Fn(u64) -> u64) -> Run {
        self.checkpoint_beside(u64::MAX, rate)
    }

    /// The same, but the writer stops while `window_bytes` are not acknowledged.
    fn checkpoint_beside(&mut self, window_bytes: u64, rate: impl Fn(u64) -> u64) -> Run {
        let mut unacknowledged = VecDeque::new();
        assert!(self.measure().is_checkpoint_due());
        let (mut run, mut ms) = (Run::default(), 0);
        let (mut began_ms, mut part_bytes, mut headroom_bytes) = (0, 0, 0);
        while self.checkpoint_bytes < self.data_bytes {
            ms += 1;
            let delay = self.delay();
            run.longest_delay = run.longest_delay.max(delay);
            unacknowledged.retain(|&(at_ms, _)| Duration::from_millis(ms - at_ms) < delay);
            let open_bytes = window_bytes - unacknowledged.iter().map(|it| it.1).sum::<u64>();
            let bytes = open_bytes.min(rate(ms / 1000) / 1000);
            run.logged_bytes.resize(ms as usize / 1000 + 1, 0);
            if self.overwrite(bytes) {
                run.logged_bytes[ms as usize / 1000] += bytes;
                unacknowledged.push_back((ms, bytes));
            } else {
                run.refused_bytes += bytes;
            }
            let (sizes, elapsed_ms) = (self.measure(), ms - began_ms);
            let speed =
                sizes.speed(self.limit.unwrap(), headroom_bytes, Duration::from_millis(elapsed_ms));
            let is_due = speed.is_none_or(|it| elapsed_ms * it as u64 >= part_bytes * 1000);
            run.was_hurried |= speed.is_none();
            if is_due && elapsed_ms * DISK_BYTES_PER_MS >= part_bytes {
                let speed = part_bytes * 1000 / elapsed_ms;
                run.fastest_bytes_per_second = run.fastest_bytes_per_second.max(speed);
                (part_bytes, headroom_bytes) = (sizes.part_bytes(), sizes.headroom_bytes());
                self.checkpoint_bytes += part_bytes;
                began_ms = ms;
            }
        }
        run.logged_bytes.pop();
        Run { seconds: ms / 1000, ..run }
    }
}

#[test]
fn few_writes_leave_a_checkpoint_at_its_gentlest() {
    for rate in [0, 6_000 * RECORD_BYTES] {
        let run = Model::imported(LARGE_DISK_BYTES).checkpoint(|_| rate);
        assert!(run.fastest_bytes_per_second <= 16 * MB && run.seconds < 320, "{run:?}");
        assert_eq!(run.refused_bytes, 0);
    }
}

#[test]
fn a_checkpoint_keeps_one_pace_with_the_writes_and_leaves_a_tenth_of_the_slack() {
    for rate in [5 * MB, 10 * MB, 30 * MB] {
        let mut model = Model::imported(LARGE_DISK_BYTES);
        let run = model.checkpoint(|_| rate);
        assert!(run.refused_bytes == 0 && !run.was_hurried, "{run:?}");
        assert!(run.fastest_bytes_per_second < 5 * rate && run.longest_delay.is_zero(), "{run:?}");
        let percent_left = 100 * model.measure().headroom_bytes() / (DATA_BYTES / 4);
        assert!((10..13).contains(&percent_left), "{percent_left}% at {rate}");
    }
}

#[test]
fn a_surge_that_the_disk_can_match_is_never_refused() {
    for from_second in (0..200).step_by(20) {
        let rate = |second| if second < from_second { 4 * MB } else { 50 * MB };
        let run = Model::imported(LARGE_DISK_BYTES).checkpoint(rate);
        assert_eq!(
            (run.refused_bytes, run.longest_delay),
            (0, Duration::ZERO),
            "from second {from_second}"
        );
    }
}

#[test]
fn writes_that_outrun_the_disk_are_held_back_at_the_slack() {
    let mut model = Model::imported(LARGE_DISK_BYTES);
    let run = model.checkpoint(|_| 200 * MB);
    assert!(run.was_hurried && run.refused_bytes > 0 && run.seconds < 14, "{run:?}");
    assert!(model.log_bytes <= DATA_BYTES / 4 * 5);
}

#[test]
fn a_writer_that_outruns_the_disk_is_slowed_evenly_and_never_refused() {
    for window_bytes in [MB, 4 * MB, 24 * MB] {
        let mut model = Model::imported(LARGE_DISK_BYTES);
        let run = model.checkpoint_beside(window_bytes, |_| 400 * MB);
        assert!(run.refused_bytes == 0 && !run.longest_delay.is_zero(), "{run:?}");
        assert!(run.logged_bytes.iter().all(|&it| it > 1000 * DISK_BYTES_PER_MS / 12), "{run:?}");
        assert!(model.log_bytes <= DATA_BYTES / 4 * 5);
    }
}

#[test]
fn writes_that_do_not_slow_down_are_still_taken_in_every_second() {
    let run = Model::imported(LARGE_DISK_BYTES).checkpoint(|_| 400 * MB);
    assert!(run.refused_bytes > 0, "{run:?}");
    assert!(run.logged_bytes.iter().all(|&it| it > 1000 * DISK_BYTES_PER_MS / 13), "{run:?}");
}

#[test]
fn a_node_that_starts_with_little_room_delays_no_write_until_it_uses_that() {
    let mut model = Model::imported(2 * DATA_BYTES + 300 * MB);
    (model.log_bytes, model.limit) = (DATA_BYTES + 250 * MB, None);
    model.measure();
    assert!(model.overwrite(MB) && model.delay().is_zero());
}

#[test]
fn an_import_uses_no_headroom() {
    let mut model = Model::imported(LARGE_DISK_BYTES);
    let before_bytes = model.measure().headroom_bytes();
    let speed =
        model.import(30 * MB).speed(model.limit.unwrap(), before_bytes, Duration::from_millis(100));
    assert_eq!(speed.unwrap() as u64, 16 * MB);
}

#[test]
fn checkpoints_keep_up_with_an_import_only_if_its_log_would_be_slow_to_load() {
    let speed = |sizes: &Sizes| sizes.speed_for_growth(DATA_BYTES, Duration::from_secs(1));
    let sizes = Model::imported(LARGE_DISK_BYTES).import(30 * MB);
    assert_eq!(speed(&sizes), Some(120e6));
    assert_eq!(speed(&Sizes { registers: DATA_BYTES / 4096, ..sizes }), None);
}

#[test]
fn the_slack_leaves_room_for_the_checkpoint_on_a_disk_of_just_over_twice_the_data() {
    for spare_bytes in [80 * MB, 300 * MB, 700 * MB, 1_200 * MB] {
        for restarts in [false, true] {
            let mut model = Model::imported(2 * DATA_BYTES + spare_bytes);
            while model.log_bytes + MB <= model.limit.unwrap().bytes {
                model.log_bytes += MB;
                model.measure();
            }
            assert!(model.log_bytes > DATA_BYTES + spare_bytes - 3 * SEGMENT_BYTES);
            model.limit.take_if(|_| restarts);
            model.checkpoint(|_| 100 * MB);
            assert!(model.measure().free_bytes > SEGMENT_BYTES);
        }
    }
}

#[test]
fn early_milestones_that_free_little_do_not_use_up_the_ration() {
    let at = |done_bytes: u64, before: Limit| {
        let steps = (1..=50).map(|it| it * 100 * MB).filter(|&it| it > done_bytes);
        let milestone =
            |(index, bytes)| Milestone { work_bytes: bytes - done_bytes, freed_bytes: index * MB };
        let milestones = &Vec::from_iter((0..).zip(steps).map(milestone));
        let log_bytes = before.refusing_bytes.max(DATA_BYTES);
        before.next(DATA_BYTES / 4 * 5, log_bytes, Schedule { milestones, data_bytes: DATA_BYTES })
    };
    let mut limit = at(0, Limit::default());
    for done_bytes in (1..500).map(|it| it * 10 * MB) {
        let next = at(done_bytes, limit);
        assert_eq!(next.ration, limit.ration);
        limit = next;
    }
}
