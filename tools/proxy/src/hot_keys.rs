//! A bounded sample of the keys that one worker's clients name, for `PAWL.HOTKEYS`.
//!
//! It is taken as commands come. Reads of a hot key share their rounds, so the nodes see far fewer of them.

use std::collections::BTreeMap;

use pawl_core::{Key, MAX_KEY_BYTES, Micros, Recent, recent_rate};
use pawl_resp::HotKey;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const SAMPLE_KEYS: usize = 1_024;
/// A key with less than this share has too few places in the sample to tell it from chance.
const LEAST_PERCENT: f64 = 1.0;
const MOST_LISTED: usize = 10;

pub(crate) struct KeySample {
    reservoirs: Recent<Reservoir>,
    random: SmallRng,
}

/// Each key that it has seen is about as likely as any other to be in it.
#[derive(Default)]
struct Reservoir {
    keys: Vec<Key>,
    seen: u64,
    /// How many to pass over before it takes another. So most cost no random number.
    skip: u64,
}

impl Default for KeySample {
    fn default() -> KeySample {
        KeySample::seeded(rand::random())
    }
}

impl KeySample {
    fn seeded(seed: u64) -> KeySample {
        KeySample { reservoirs: Recent::default(), random: SmallRng::seed_from_u64(seed) }
    }

    pub fn add(&mut self, keys: &[&[u8]], now: Micros) {
        let reservoir = self.reservoirs.at(now);
        for key in keys.iter().filter(|key| key.len() <= MAX_KEY_BYTES) {
            reservoir.seen += 1;
            if reservoir.skip > 0 {
                reservoir.skip -= 1;
            } else if reservoir.keys.len() < SAMPLE_KEYS {
                reservoir.keys.push(Key::new(key));
            } else {
                reservoir.keys[self.random.random_range(..SAMPLE_KEYS)] = Key::new(key);
                let chance = SAMPLE_KEYS as f64 / reservoir.seen as f64;
                reservoir.skip = (1.0 - self.random.random::<f64>()).log(1.0 - chance) as u64;
            }
        }
    }
}

/// What the samples of several workers say together.
#[derive(Default)]
pub(crate) struct Tally {
    counts: BTreeMap<Key, f64>,
    seen: u64,
}

impl Tally {
    pub fn add(&mut self, sample: &KeySample, now: Micros) {
        for Reservoir { keys, seen, .. } in sample.reservoirs.parts(now) {
            self.seen += seen;
            for key in keys {
                *self.counts.entry(key.clone()).or_default() += *seen as f64 / keys.len() as f64;
            }
        }
    }

    pub fn hottest(self, now: Micros) -> Vec<HotKey> {
        let percent = |count: f64| 100.0 * count / self.seen as f64;
        let mut keys = Vec::from_iter(self.counts);
        keys.retain(|&(_, count)| percent(count) >= LEAST_PERCENT);
        keys.sort_by(|one, other| other.1.total_cmp(&one.1));
        let hot = |(key, count): (Key, f64)| HotKey {
            key,
            per_second: recent_rate(count as u64, now),
            percent: percent(count).round() as u64,
        };
        keys.into_iter().take(MOST_LISTED).map(hot).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Micros = 1_000_000;

    /// One key every 25 µs for 8 s, which is 40,000 a second.
    fn sample(seed: u64, key: impl Fn(u64) -> String) -> KeySample {
        let mut sample = KeySample::seeded(seed);
        (0..320_000).for_each(|index| sample.add(&[key(index).as_bytes()], 25 * index));
        sample
    }

    fn hottest(samples: &[&KeySample], now: Micros) -> Vec<HotKey> {
        let mut tally = Tally::default();
        samples.iter().for_each(|sample| tally.add(sample, now));
        tally.hottest(now)
    }

    #[test]
    fn a_hot_key_stands_out_with_its_rate_however_its_requests_are_spaced() {
        let patterns: [fn(u64) -> bool; 3] =
            [|it| it % 5 == 0, |it| it < 64_000, |it| it >= 256_000];
        for (seed, is_hot) in (0..).zip(patterns) {
            let sample = sample(seed, |it| if is_hot(it) { "hot".into() } else { it.to_string() });
            let [HotKey { key, per_second, percent }] = &hottest(&[&sample], 8 * SECOND)[..] else {
                panic!("only one key is hot")
            };
            assert_eq!(&**key, b"hot");
            assert!(
                per_second.abs_diff(8_000) < 1_200 && percent.abs_diff(20) <= 3,
                "{per_second}"
            );
            assert!(sample.reservoirs.parts(8 * SECOND).iter().all(|it| it.keys.len() == 1_024));
            assert!(hottest(&[&sample], 15 * SECOND).is_empty());
        }
    }

    #[test]
    fn a_quiet_worker_counts_for_less_than_a_busy_one() {
        let (busy, mut quiet) = (sample(1, |_| "busy".into()), KeySample::seeded(2));
        (0..8_000).for_each(|index| quiet.add(&[b"quiet"], 1_000 * index));
        let found = hottest(&[&quiet, &busy], 8 * SECOND);
        let found = found.iter().map(|it| (&*it.key, it.per_second));
        assert_eq!(Vec::from_iter(found), [(&b"busy"[..], 40_000), (b"quiet", 1_000)]);
    }
}
