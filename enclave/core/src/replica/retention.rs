//! Keeping tombstones for a peer that copies this member slowly.
//!
//! A transfer begins again if its source's horizon moves, which under deletes it does in every period. So one that
//! takes longer than a period ends only if the source waits for it.

use super::serving::Serving;
use crate::Micros;
use crate::flow::timing::is_due;

/// Any transfer may meet one move of the horizon.
const RESTARTS_BEFORE_A_HOLD: u8 = 2;

/// Whether a slow transfer has asked for a page within the last period.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) enum Hold {
    #[default]
    None,
    Asked,
    Until(Micros),
}

impl Hold {
    pub fn on_pull(&mut self, restarts: u8) {
        if restarts >= RESTARTS_BEFORE_A_HOLD {
            *self = Hold::Asked;
        }
    }

    pub fn poll(&mut self, period: Micros, now: Micros) {
        match *self {
            Hold::Asked => *self = Hold::Until(now.saturating_add(period)),
            Hold::Until(end) if is_due(end, period, now) => *self = Hold::None,
            _ => {}
        }
    }
}

impl Serving {
    pub(super) fn holds_horizon(&self) -> bool {
        self.hold != Hold::None && !self.quota.is_reached()
    }
}
