//! What the clients ask for: the customer's mix, at any rate and with any hot merchants.

use pawl_core::Micros;

use super::SECOND;
use crate::dice::Dice;

pub const MERCHANTS: u32 = 100_000;
/// A merchant's first register is its key version, and has half of the traffic. The others are plain.
pub const REGISTERS: u32 = 3;

#[derive(Clone, Debug)]
pub struct Traffic {
    pub reads_a_second: f64,
    pub writes_a_second: f64,
    /// The exponent of the merchants' popularity.
    pub zipf: f64,
    /// These share `hot_share` of the requests between them, and the rest go by popularity.
    pub hot: Vec<u32>,
    pub hot_share: f64,
}

pub enum Wish {
    Read(std::ops::Range<u32>),
    Write(u32),
}

impl Traffic {
    /// An eighth of the customer's load, times `factor`.
    pub fn usual(factor: f64) -> Traffic {
        let (reads_a_second, writes_a_second) = (14_286.0 * factor, 714.0 * factor);
        Traffic { reads_a_second, writes_a_second, zipf: 0.99, hot: Vec::new(), hot_share: 0.0 }
    }

    pub fn with_hot(self, hot: &[u32], hot_share: f64) -> Traffic {
        Traffic { hot: hot.into(), hot_share, ..self }
    }

    /// The time to the next request.
    pub(super) fn gap(&self, dice: &mut Dice) -> Micros {
        let mean = SECOND as f64 / (self.reads_a_second + self.writes_a_second);
        (-(1.0 - dice.fraction()).ln() * mean).round() as Micros
    }

    /// Registers are numbered merchant by merchant.
    pub(super) fn draw(&self, dice: &mut Dice) -> Wish {
        let merchant = if dice.chance(self.hot_share) {
            dice.pick(&self.hot)
        } else {
            dice.zipf(MERCHANTS, self.zipf) - 1
        };
        let first = merchant * REGISTERS;
        let one = first + dice.pick(&[0, 0, 1, 2]);
        if dice.chance(self.writes_a_second / (self.reads_a_second + self.writes_a_second)) {
            Wish::Write(one)
        } else if dice.chance(0.5) {
            Wish::Read(first..first + REGISTERS)
        } else {
            Wish::Read(one..one + 1)
        }
    }
}
