//! The operator's numbers: ballots, and the serials of manifests and of lists of users.
//!
//! Nodes obey the highest. A counter would give each number again in every copy of the operator's folder, so
//! a number is a date in milliseconds, followed by random bits. It then outranks whatever any
//! copy has issued before, even one of which this copy knows nothing.

use pawl_core::Micros;

/// The rest of 63 bits hold the time until the year 2109.
const RANDOM_BITS: u32 = 21;

/// The default has neither clock nor entropy, and only counts. That is for an init, and for rehearsing a step.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Issuer {
    pub(super) unix_time: Micros,
    lead: Micros,
    random: u64,
    floor: u64,
}

impl Issuer {
    /// `entropy` must be freshly drawn at random.
    pub fn new(unix_time: Micros, entropy: u64) -> Issuer {
        Issuer { unix_time, lead: 0, random: entropy % (1 << RANDOM_BITS), floor: 0 }
    }

    /// Dates its numbers so far ahead of the clock.
    pub fn ahead_by(self, lead: Micros) -> Issuer {
        Issuer { lead, ..self }
    }

    /// Issues only numbers above `floor`. Shards whose last ballots differ then get the same one, whatever the clock says.
    pub fn above(self, floor: u64) -> Issuer {
        Issuer { floor, ..self }
    }

    /// `last` is the highest number of its kind that is known or in sight.
    pub fn after(self, last: u64) -> u64 {
        self.lowest().max(last.max(self.floor) + 1) + self.random
    }

    fn lowest(self) -> u64 {
        ((self.unix_time + self.lead) / 1000).min(u64::MAX >> (RANDOM_BITS + 1)) << RANDOM_BITS
    }
}

/// The date whose numbers this one ranks among, even if it was counted.
pub fn date_of(number: u64) -> Micros {
    (number >> RANDOM_BITS) * 1000
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Micros = 1_800_000_000_000_000;

    #[test]
    fn a_later_number_is_higher_though_its_issuer_knows_of_no_other() {
        let lost = Issuer::new(NOW, u64::MAX).after(7);
        assert!(Issuer::new(NOW + 1000, 0).after(7) > lost);
        assert_eq!((date_of(lost), date_of(7)), (NOW, 0));
    }

    #[test]
    fn two_copies_differ_at_one_instant_and_with_clocks_that_are_behind() {
        for last in [7, Issuer::new(2 * NOW, 0).after(0)] {
            let [one, other] = [1, 2].map(|entropy| Issuer::new(NOW, entropy).after(last));
            assert!(last < one && last < other && one != other);
        }
    }
}
