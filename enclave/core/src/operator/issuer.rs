//! The operator's numbers: ballots, and the serials of manifests and of lists of users.
//!
//! Nodes obey the highest. A counter would give each number again in every copy of the operator's folder, so
//! a number is the operator's clock in milliseconds, followed by random bits. It then outranks whatever any
//! copy has issued before, even one of which this copy knows nothing.

use crate::Micros;

/// The rest of 63 bits hold the time until the year 2109.
const RANDOM_BITS: u32 = 21;

/// The default has neither clock nor entropy, and only counts. That is for an init, and for rehearsing a step.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Issuer {
    lowest: u64,
    random: u64,
}

impl Issuer {
    /// `entropy` must be freshly drawn at random.
    pub fn new(unix_time: Micros, entropy: u64) -> Issuer {
        let milliseconds = (unix_time / 1000).min(u64::MAX >> (RANDOM_BITS + 1));
        Issuer { lowest: milliseconds << RANDOM_BITS, random: entropy % (1 << RANDOM_BITS) }
    }

    /// `last` is the highest number of its kind that is known or in sight.
    pub fn after(self, last: u64) -> u64 {
        self.lowest.max(last + 1) + self.random
    }
}

/// The Unix time at which a number was issued. `None` for one that was counted.
pub fn issued_at(number: u64) -> Option<Micros> {
    (number > u32::MAX.into()).then(|| (number >> RANDOM_BITS) * 1000)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Micros = 1_800_000_000_000_000;

    #[test]
    fn a_later_number_is_higher_though_its_issuer_knows_of_no_other() {
        let lost = Issuer::new(NOW, u64::MAX).after(7);
        assert!(Issuer::new(NOW + 1000, 0).after(7) > lost);
        assert_eq!((issued_at(lost), issued_at(7)), (Some(NOW), None));
    }

    #[test]
    fn two_copies_differ_at_one_instant_and_with_clocks_that_are_behind() {
        for last in [7, Issuer::new(2 * NOW, 0).after(0)] {
            let [one, other] = [1, 2].map(|entropy| Issuer::new(NOW, entropy).after(last));
            assert!(last < one && last < other && one != other);
        }
    }
}
