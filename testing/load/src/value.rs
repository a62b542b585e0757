//! Values that say which write made them, and that neither compress nor survive a wrong byte.
//!
//! A value is its write's id followed by noise drawn from the id, the key and the length. Anyone
//! can check one without having seen the write.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};

/// The id, and enough noise to tie it to a key.
pub const MIN_BYTES: usize = 16;

/// How many writers can work at once without sharing an id.
pub const WRITERS: usize = 8192;

/// Hands out one writer's ids. They follow the clock, so they also serve as versions that rise
/// across threads, machines and runs.
pub struct Ids {
    writer: u64,
    last_us: u64,
}

impl Ids {
    pub fn new(writer: usize) -> Self {
        assert!(writer < WRITERS);
        Self { writer: writer as u64, last_us: 0 }
    }

    pub fn next(&mut self, now_ns: u64) -> u64 {
        /// Counting from 2024 keeps an id a valid version, below 2^63, for thirty-five years.
        const ORIGIN_US: u64 = 1_704_067_200_000_000;
        self.last_us = (now_ns / 1000).saturating_sub(ORIGIN_US).max(self.last_us + 1);
        self.last_us * WRITERS as u64 + self.writer
    }
}

pub fn make(key: u32, id: u64, length: usize, out: &mut Vec<u8>) {
    out.clear();
    out.extend(id.to_le_bytes());
    out.resize(length, 0);
    let place = Xoshiro256PlusPlus::seed_from_u64(u64::from(key) << 32 | length as u64).next_u64();
    Xoshiro256PlusPlus::seed_from_u64(place ^ id).fill_bytes(&mut out[size_of::<u64>()..]);
}

/// The id of the write that made `value`, unless no write to this key could have.
pub fn identify(key: u32, value: &[u8], scratch: &mut Vec<u8>) -> Option<u64> {
    let id = u64::from_le_bytes(*value.get(..MIN_BYTES)?.first_chunk()?);
    make(key, id, value.len(), scratch);
    (value == scratch).then_some(id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_whole_value_under_its_own_key_is_recognised() {
        let (mut value, scratch) = (Vec::new(), &mut Vec::new());
        make(7, 99, 100, &mut value);
        assert_eq!(identify(7, &value, scratch), Some(99));
        assert_eq!(identify(8, &value, scratch), None);
        for at in 0..value.len() {
            assert_eq!(identify(7, &value[..at], scratch), None);
            let mut damaged = value.clone();
            damaged[at] ^= 1;
            assert_eq!(identify(7, &damaged, scratch), None);
        }
    }

    #[test]
    fn ids_differ_within_one_instant_and_rise_with_time() {
        let now_ns = 1_800_000_000_000_000_000;
        let (mut a, mut b) = (Ids::new(0), Ids::new(WRITERS - 1));
        let ids = [a.next(now_ns), b.next(now_ns), a.next(now_ns), b.next(now_ns + 5_000)];
        assert!(ids.is_sorted_by(|earlier, later| earlier < later));
    }
}
