//! An import and the checkpoint that follows it, at full size, on a modelled disk and clock.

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
    limit: Option<u64>,
}

#[derive(Debug, Default)]
struct Run {
    seconds: u64,
    refused_bytes: u64,
    was_hurried: bool,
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
            assert!(Some(model.log_bytes) < model.limit);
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
        };
        self.limit = Some(sizes.limit(self.limit));
        sizes
    }

    /// Says whether the log took it.
    fn overwrite(&mut self, bytes: u64) -> bool {
        let fits = Some(self.log_bytes + bytes) <= self.limit;
        self.log_bytes += if fits { bytes } else { 0 };
        fits
    }

    /// Until every shard has a checkpoint. `rate` gives the bytes that are overwritten in each second.
    fn checkpoint(&mut self, rate: impl Fn(u64) -> u64) -> Run {
        assert!(self.measure().is_checkpoint_due());
        let (mut run, mut ms) = (Run::default(), 0);
        let (mut began_ms, mut part_bytes, mut headroom_bytes) = (0, 0, 0);
        while self.checkpoint_bytes < self.data_bytes {
            ms += 1;
            let bytes = rate(ms / 1000) / 1000;
            run.refused_bytes += if self.overwrite(bytes) { 0 } else { bytes };
            let (sizes, elapsed_ms) = (self.measure(), ms - began_ms);
            let speed = sizes.speed(headroom_bytes, Duration::from_millis(elapsed_ms));
            let is_due = elapsed_ms * speed as u64 >= part_bytes * 1000;
            run.was_hurried |= sizes.is_near_limit();
            if (is_due || sizes.is_near_limit()) && elapsed_ms * DISK_BYTES_PER_MS >= part_bytes {
                let speed = part_bytes * 1000 / elapsed_ms;
                run.fastest_bytes_per_second = run.fastest_bytes_per_second.max(speed);
                (part_bytes, headroom_bytes) = (sizes.part_bytes(), sizes.headroom_bytes());
                self.checkpoint_bytes += part_bytes;
                began_ms = ms;
            }
        }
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
fn a_checkpoint_keeps_pace_with_the_writes_and_leaves_a_third_of_the_slack() {
    for rate in [5 * MB, 10 * MB, 30 * MB] {
        let mut model = Model::imported(LARGE_DISK_BYTES);
        let run = model.checkpoint(|_| rate);
        assert!(run.refused_bytes == 0 && !run.was_hurried, "{run:?}");
        assert!(run.fastest_bytes_per_second < 11 * rate, "{run:?}");
        let percent_left = 100 * model.measure().headroom_bytes() / (DATA_BYTES / 4);
        assert!((33..40).contains(&percent_left), "{percent_left}% at {rate}");
    }
}

#[test]
fn a_surge_that_the_disk_can_match_is_never_refused() {
    for from_second in (0..200).step_by(20) {
        let rate = |second| if second < from_second { 4 * MB } else { 50 * MB };
        let run = Model::imported(LARGE_DISK_BYTES).checkpoint(rate);
        assert_eq!(run.refused_bytes, 0, "from second {from_second}");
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
fn an_import_does_not_hurry_the_checkpoint_that_would_slow_it() {
    let mut model = Model::imported(LARGE_DISK_BYTES);
    let before_bytes = model.measure().headroom_bytes();
    let speed = model.import(30 * MB).speed(before_bytes, Duration::from_millis(100));
    assert_eq!(speed as u64, 16 * MB);
}

#[test]
fn the_slack_leaves_room_for_the_checkpoint_on_a_disk_of_just_over_twice_the_data() {
    for spare_bytes in [80 * MB, 300 * MB, 700 * MB, 1_200 * MB] {
        for restarts in [false, true] {
            let mut model = Model::imported(2 * DATA_BYTES + spare_bytes);
            while model.overwrite(MB) {
                model.measure();
            }
            assert!(model.log_bytes > DATA_BYTES + spare_bytes - 3 * SEGMENT_BYTES);
            model.limit.take_if(|_| restarts);
            model.checkpoint(|_| 100 * MB);
            assert!(model.measure().free_bytes > SEGMENT_BYTES);
        }
    }
}
