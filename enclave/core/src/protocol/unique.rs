//! Numbers that are never used twice, without a counter on disk for the host to roll back.

/// Names one run of one replica, from a start to the next loss of its memory.
pub type Incarnation = u128;

/// Names a round of requests. Replies echo it, so one that is late or replayed matches nothing.
pub type RoundId = u128;

/// Counts up from a random 128-bit origin. Two such runs overlap with negligible probability.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Unique {
    origin: u128,
    drawn: u64,
}

impl Unique {
    pub fn new(entropy: u128) -> Unique {
        Unique { origin: entropy, drawn: 0 }
    }

    pub fn draw(&mut self) -> u128 {
        self.draw_labelled(0)
    }

    /// A fresh number from which [`Unique::label`] gets `label` back, to save a lookup table.
    pub fn draw_labelled(&mut self, label: u32) -> u128 {
        self.drawn += 1;
        self.origin.wrapping_add(u128::from(self.drawn) << 32 | u128::from(label))
    }

    /// How many have been drawn.
    pub fn drawn(&self) -> u64 {
        self.drawn
    }

    /// How many had been drawn once this one was. `None` if it was not drawn here.
    pub fn ordinal(&self, number: u128) -> Option<u64> {
        u64::try_from(number.wrapping_sub(self.origin) >> 32).ok().filter(|&it| it <= self.drawn)
    }

    pub fn label(&self, number: u128) -> u32 {
        number.wrapping_sub(self.origin) as u32
    }
}
