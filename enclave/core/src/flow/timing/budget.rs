//! Limits hedges to a share of the traffic. When every node is slow, every request is late, and
//! sending each of them again would turn an overload into a collapse.

use super::{DEADLINE, Micros};

const REQUESTS_PER_HEDGE: u64 = 10;
/// Enough hedges to see a quiet client through a fault until advice of it comes.
const RESERVE: u64 = 16 * REQUESTS_PER_HEDGE;

#[derive(Clone)]
pub struct Budget {
    /// A request earns one.
    credits: u64,
    halved_at: Micros,
}

impl Default for Budget {
    fn default() -> Budget {
        Budget { credits: RESERVE, halved_at: 0 }
    }
}

impl Budget {
    /// Savings above the reserve fade, so that a long calm does not pay for a long storm. Time alone
    /// earns nothing, because there may be tens of thousands of clients that are nearly idle.
    pub fn on_request(&mut self, now: Micros) {
        if now.abs_diff(self.halved_at) >= DEADLINE {
            (self.credits, self.halved_at) =
                (self.credits.min(self.credits.midpoint(RESERVE)), now);
        }
        self.credits += 1;
    }

    pub fn halve(&mut self) {
        self.credits /= 2;
    }

    /// False if there is no room for this many more calls.
    pub fn spend(&mut self, calls: usize) -> bool {
        let left = self.credits.checked_sub(calls as u64 * REQUESTS_PER_HEDGE);
        left.map(|left| self.credits = left).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ten_requests_earn_a_hedge_once_the_reserve_is_spent() {
        let mut budget = Budget::default();
        assert!(budget.spend(16));
        for _ in 0..10 {
            assert!(!budget.spend(1));
            budget.on_request(0);
        }
        assert!(budget.spend(1));
    }
}
