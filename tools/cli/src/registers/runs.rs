//! Puts the lines of a large import in runs of one shard.
//!
//! A run goes to the same nodes, so it shares packets, and finds its shard in their processors' caches.
//! Each key's lines keep their order. `journal/large-recoveries.md` has what that gains.

use std::fs::File;
use std::io::{self, Read};
use std::time::{Duration, Instant};

use pawl_core::Value;
use pawl_resp::{shard_of, slot};
use rustix::event::{PollFd, PollFlags, poll};
use xxhash_rust::xxh3::xxh3_64;

use super::line::Register;

const FULL_BYTES: usize = 16 << 20;
/// With longer ones, the writes that are under way would keep only a few of the nodes busy.
const LONGEST_RUN: u32 = 512;
/// A slow pipe's lines wait no longer than this for others.
const LONGEST_WAIT: Duration = Duration::from_micros(pawl_core::INTERVAL);

pub struct Runs {
    shards: usize,
    held: Vec<Register>,
    bytes: usize,
}

/// An input that calls `release` before it would keep what it has given waiting for too long.
pub struct Prompt<'a, F> {
    input: &'a File,
    release: F,
    due_at: Instant,
}

impl Runs {
    pub fn new(shards: usize) -> Runs {
        Runs { shards, held: Vec::new(), bytes: 0 }
    }

    pub fn push(&mut self, register: Register) {
        self.bytes += size_of::<Register>() + register.key.len();
        self.bytes += match &register.value {
            Some(Value::String(bytes)) => bytes.len(),
            Some(Value::Hash(fields)) => fields.iter().map(|it| it.0.len() + it.1.len()).sum(),
            None => 0,
        };
        self.held.push(register);
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= FULL_BYTES
    }

    pub fn take(&mut self) -> impl Iterator<Item = Register> {
        let mut counts = vec![0; self.shards];
        self.held.sort_by_cached_key(|register| {
            let shard = shard_of(slot(&register.key), self.shards);
            counts[usize::from(shard)] += 1;
            // Shards with neighbouring numbers may have the same nodes.
            (counts[usize::from(shard)] / LONGEST_RUN, xxh3_64(&shard.to_le_bytes()) as u32)
        });
        self.bytes = 0;
        self.held.drain(..)
    }
}

impl<'a, F: FnMut() -> anyhow::Result<()>> Prompt<'a, F> {
    pub fn new(input: &'a File, release: F) -> Self {
        Prompt { input, release, due_at: Instant::now() }
    }

    fn has_more_in_time(&self) -> bool {
        let left = self.due_at.checked_duration_since(Instant::now());
        left.and_then(|it| it.try_into().ok()).is_some_and(|left| {
            poll(&mut [PollFd::new(self.input, PollFlags::IN)], Some(&left)) == Ok(1)
        })
    }
}

impl<F: FnMut() -> anyhow::Result<()>> Read for Prompt<'_, F> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if !self.has_more_in_time() {
            (self.release)().map_err(io::Error::other)?;
            self.due_at = Instant::now() + LONGEST_WAIT;
        }
        self.input.read(into)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::fd::OwnedFd;

    use super::*;

    #[test]
    fn lines_come_in_bounded_runs_and_each_keys_in_order() {
        let line =
            |it: u64| Register { key: (it % 999).to_string().into(), version: it, value: None };
        let mut runs = Runs::new(10);
        (0..20_000).for_each(|number| runs.push(line(number)));
        let mut taken = Vec::from_iter(runs.take());
        let shards = Vec::from_iter(taken.iter().map(|it| shard_of(slot(&it.key), 10)));
        let fewest = shards.len() / LONGEST_RUN as usize;
        assert!((fewest..=fewest + 10).contains(&shards.chunk_by(PartialEq::eq).count()));

        let mut given = Vec::from_iter((0..20_000).map(line));
        [&mut taken, &mut given].into_iter().for_each(|it| it.sort_by(|a, b| a.key.cmp(&b.key)));
        assert!(taken == given && runs.take().next().is_none());
    }

    #[test]
    fn lines_are_released_whenever_a_pipe_has_no_more() {
        let (reader, mut writer) = io::pipe().unwrap();
        let reader = File::from(OwnedFd::from(reader));
        let mut bytes = [0; 3];
        Prompt::new(&reader, || Ok(writer.write_all(b"x")?)).read_exact(&mut bytes).unwrap();
        assert_eq!(&bytes, b"xxx");
    }
}
