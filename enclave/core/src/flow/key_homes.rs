//! Which of a node's loops coordinates a key's writes.
//!
//! A write stays in the loop that read it, unless another loop has lately had a write of its key. Two loops would
//! outbid each other, where one lets the writes share rounds. A wrong answer from this table costs only time.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use xxhash_rust::xxh3::xxh3_64;

use crate::{GRANULE, MINUTE, Micros};

const PLACES: usize = 1 << 14;

/// Each place holds 16 bits of a key's hash, its loop in 16, and the millisecond at which that ends in 32.
pub struct KeyHomes(Box<[AtomicU64]>);

impl Default for KeyHomes {
    fn default() -> KeyHomes {
        KeyHomes((0..PLACES).map(|_| AtomicU64::new(0)).collect())
    }
}

impl KeyHomes {
    /// Gives the loop for a write that loop `me` has read. That loop keeps the key for at least `span` more.
    pub fn claim(&self, key: &[u8], me: u16, span: Micros, now: Micros) -> u16 {
        let hash = xxh3_64(key);
        let (place, mark, now) =
            (&self.0[hash as usize % PLACES], hash >> 48, (now / GRANULE) as u32);
        let (entry, span) = (place.load(Relaxed), (span / GRANULE) as u32);
        let left = Some((entry as u32).wrapping_sub(now))
            .filter(|&it| entry != 0 && Micros::from(it) < MINUTE / GRANULE);
        let home = match left {
            None => me,
            Some(_) if entry >> 48 == mark => (entry >> 32) as u16,
            // Otherwise the many cold keys would keep taking a hot key's place.
            Some(_) => return me,
        };
        let until = now.wrapping_add(span.max(left.unwrap_or(0)));
        place.store(mark << 48 | u64::from(home) << 32 | u64::from(until), Relaxed);
        home
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SPAN: Micros = 25 * GRANULE;

    #[test]
    fn a_key_stays_with_its_loop_for_as_long_as_its_writes_keep_coming() {
        let homes = KeyHomes::default();
        assert_eq!(homes.claim(b"hot", 2, SPAN, 0), 2);
        assert!((1..100).all(|it| homes.claim(b"hot", it as u16 % 3, SPAN, it * SPAN) == 2));
        assert_eq!(homes.claim(b"hot", 1, SPAN, 101 * SPAN), 1);
    }

    #[test]
    fn cold_keys_stay_where_they_were_read_and_displace_no_hot_one() {
        let homes = KeyHomes::default();
        homes.claim(b"hot", 2, SPAN, 0);
        let moved =
            |&it: &u32| homes.claim(&it.to_le_bytes(), it as u16 % 2, SPAN, 0) != it as u16 % 2;
        assert!((0..100_000).filter(moved).count() < 5);
        assert_eq!(homes.claim(b"hot", 1, SPAN, 0), 2);
    }

    #[test]
    fn a_short_claim_does_not_end_a_long_one() {
        let homes = KeyHomes::default();
        homes.claim(b"hot", 2, 10 * SPAN, 0);
        homes.claim(b"hot", 1, SPAN, 0);
        assert_eq!(homes.claim(b"hot", 1, SPAN, 9 * SPAN), 2);
    }
}
