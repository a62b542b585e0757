//! What happened when, counted from the start of the load.

use std::time::Duration;

use pawl_load::{Recording, Stats};
use serde::Serialize;

use crate::monitor::Glance;
use crate::stage::{Heal, Mark, Notes};

#[derive(Serialize)]
pub struct Timeline {
    hit_shards: usize,
    marks: Vec<Mark>,
    heals: Vec<Heal>,
    /// These three have an entry for each whole second. A request counts when it was due.
    hit_reads: Vec<Stats>,
    other_reads: Vec<Stats>,
    writes: Vec<Stats>,
    glances: Vec<Glance>,
}

impl Timeline {
    pub fn new(load: &Recording, glances: Vec<Glance>, notes: &Notes, shards: usize) -> Self {
        let is_hit: Vec<bool> = (0..shards).map(|shard| notes.hit.contains(&shard)).collect();
        let whole_seconds = Duration::from_nanos(load.stop_ns - load.start_ns).as_secs();
        let series = |is_write, hit: Option<bool>| {
            let mut seconds = load.timeline(Duration::from_secs(1), |sample| {
                sample.class.is_write() == is_write
                    && hit.is_none_or(|hit| hit == is_hit[sample.shard(shards)])
            });
            seconds.truncate(whole_seconds as usize);
            seconds
        };
        Self {
            hit_shards: notes.hit.len(),
            marks: notes.marks.clone(),
            heals: notes.heals.clone(),
            hit_reads: series(false, Some(true)),
            other_reads: series(false, Some(false)),
            writes: series(true, None),
            glances,
        }
    }
}
