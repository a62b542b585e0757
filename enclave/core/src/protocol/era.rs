//! What tells a write that was sent before a reset from one that was sent after it.
//!
//! An epoch's number cannot. A resume changes it and resets nothing, and an old copy of the operator's
//! ledger gives the same numbers out again.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Epoch;

/// Names the time from one reset of a shard to the next. Each reset draws one that nobody could have known
/// before, and so does a salvage, which cannot rule one out. It is 0 where it is not known.
pub type Era = u64;

/// Of a shard that has never been reset or salvaged.
pub const FIRST_ERA: Era = 1;

/// An epoch, with the era that it is in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Period {
    pub epoch: Epoch,
    pub era: Era,
}

impl Period {
    /// No reset opens it, so a write may name it without having seen it.
    pub const FIRST: Period = Period { epoch: 1, era: FIRST_ERA };

    pub fn shares_era_with(self, other: Period) -> bool {
        self.era == other.era && self.era != 0
    }

    /// Whether they are one epoch, for all that is known of their eras.
    pub fn matches(self, other: Period) -> bool {
        self.epoch == other.epoch && (self.era == other.era || self.era == 0 || other.era == 0)
    }

    /// Takes up a later epoch, or news of this one's era, and says whether that was a change.
    pub fn advance_to(&mut self, seen: Period) -> bool {
        let is_news = seen.epoch > self.epoch
            || (seen.epoch == self.epoch && ![0, self.era].contains(&seen.era));
        if is_news {
            *self = seen;
        }
        is_news
    }

    /// What its era is called in later epochs. If it was vouched for without one, that is its own number.
    pub fn lasting_era(self) -> Era {
        if self.era == 0 { self.epoch } else { self.era }
    }

    pub fn without_era(self) -> Period {
        self.epoch.into()
    }
}

impl From<Epoch> for Period {
    fn from(epoch: Epoch) -> Period {
        Period { epoch, era: 0 }
    }
}
